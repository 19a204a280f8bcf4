//! The verifying client. It trusts the genesis file and checks every proof and signature against it.
//!
//! - [`Client`] submits messages, one at a time or through [`Client::open_stream`].
//! - [`Requester`], to which a client dereferences, reads logs, states and cascades, and writes to
//!   the control lane.
//!
//! ```no_run
//! # use veract_protocol::{Genesis, SecretKey};
//! # async fn run(genesis: Genesis, module: Vec<u8>) -> veract_client::Result<()> {
//! let client = veract_client::Client::connect(genesis).await?;
//! let key = SecretKey::generate();
//! let module = client.upload_module_as(&key, module).await?;
//! let process = client.spawn(&key, module, None, "").await?;
//! let (assigned, cascade) = client.settle(client.sign_message(&key, process, "hello")).await?;
//! println!("slot {} caused {} messages", assigned.slot(), cascade.messages().len());
//! let answer = client.query(process, None, "count").await?;
//! println!("{:?}", answer.value.output);
//! # Ok(())
//! # }
//! ```

mod attestation;
mod budget;
mod cascade;
mod client;
mod control;
mod described;
mod dispatcher;
mod error;
mod progress;
mod pruning;
mod request;
mod signer;
mod slot_marks;
mod stream;
mod submitter;
mod timing;
mod transfer;

pub use attestation::AttestedResult;
pub use budget::ClientLimits;
pub use cascade::{Cascade, CascadeMessage, MAX_CASCADE_MESSAGES, MAX_CASCADE_OUTPUT_BYTES};
pub use client::Client;
pub use described::{LogInterfaces, ModuleInterfaces, SlotInterfaces, WarningHandler};
pub use error::{ClientError, ErrorKind, Result};
pub use request::{
    Answer, DEFAULT_TIMEOUT, DryRun, FeedCursor, FeedItem, LogEntries, LogReader, NetworkSource,
    ProcessFeed, ProcessPage, ProcessSearch, ProofReceipt, Requester, ResultLink, ResultPage,
    ResultReader,
};
pub use signer::{Signer, SignerError};
pub use slot_marks::SlotMarks;
pub use stream::{AssignedMessage, Completion, Event, EventKind, StreamOptions};
pub use submitter::{EventReceiver, Submitter};
pub use timing::get_wall_time;
pub use transfer::OwnerTransfer;
pub use veract_packets::{FeedRow, ProcessFilter, ResultFilter};
pub use veract_verifier::{
    Cursor, FileHistory, HistoryChange, LogDivergence, RefutedMessage, RefutedMessages,
};
