//! Accepts connections, and routes each to a link or serves it as a client.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tokio::net::TcpStream;

use super::Endpoint;
use crate::error::{Refusal, TransportError};
use crate::quota::QuotaSlot;
use crate::socket::{accept_stream, bind_listener};

impl Endpoint {
    /// Starts accepting connections on `address`, and returns the bound address.
    pub fn listen(self: &Arc<Self>, address: SocketAddr) -> io::Result<SocketAddr> {
        let _runtime_guard = self.client_runtime.enter();
        let listener = bind_listener(address)?;
        let bound_address = listener.local_addr()?;
        let endpoint = self.clone();
        tokio::spawn(async move {
            loop {
                let (stream, address) = accept_stream(&listener).await;
                let slot = endpoint.handshake_quota.admit_connection(address.ip());
                let endpoint = endpoint.clone();
                tokio::spawn(async move {
                    if let Err(error) = endpoint.route_connection(stream, address, slot).await {
                        endpoint.counters.failed_handshakes.fetch_add(1, Ordering::Relaxed);
                        tracing::debug!(%address, %error, "inbound handshake failed");
                    }
                });
            }
        });
        Ok(bound_address)
    }

    async fn route_connection(
        self: &Arc<Self>,
        stream: TcpStream,
        address: SocketAddr,
        handshake_slot: QuotaSlot,
    ) -> Result<(), TransportError> {
        let request = tokio::select! {
            request = self.acceptor.read_request(stream) => request?,
            () = handshake_slot.wait_for_eviction() => return Err(TransportError::Evicted),
        };
        drop(handshake_slot);
        let Some(key) = request.peer_key else {
            self.serve_client(request.accept(0).await?.receiver, address).await;
            return Ok(());
        };
        match self.handler.find_node(&key).filter(|&node| node != self.node) {
            Some(node) => self.get_or_create_link(node).offer_request(request),
            None => {
                request.refuse(Refusal::UnregisteredKey).await;
                return Err(TransportError::Refused(Refusal::UnregisteredKey));
            }
        }
        Ok(())
    }
}
