//! Authenticated, framed connections.
//!
//! A connection is TLS 1.3 with raw Ed25519 public keys (RFC 7250), a hello that carries the wire
//! version and network id, and then length-prefixed frames whose content this crate never reads.
//!
//! - A client opens connections with a [`Connector`], and gets a [`FrameSender`] and a
//!   [`FrameReceiver`] for each.
//! - A node owns one [`Endpoint`], which listens, dials other nodes on demand, enforces client
//!   quotas, and reports frames and disconnects to a [`Handler`].

mod budget;
mod datagram;
mod endpoint;
mod entropy;
mod error;
mod frame;
mod handshake;
mod quota;
mod receiver;
mod resolver;
mod sender;
mod session;
mod socket;
mod tls;

pub use endpoint::{
    Contact, Endpoint, EndpointOptions, EndpointStatistics, Handler, Limits, LinkHistory,
};
pub use error::{Refusal, TransportError};
pub use handshake::{Connector, WIRE_VERSION};
pub use quota::{Quota, QuotaSlot};
pub use receiver::FrameReceiver;
pub use resolver::{resolve_address, wait_for_first_lookup};
pub use sender::FrameSender;
pub use socket::{accept_stream, bind_listener};
