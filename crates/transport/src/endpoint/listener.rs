//! Accepts connections, and routes each to a link or serves it as a client.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tokio::net::TcpStream;
use veract_protocol::PublicKey;
use veract_state_machine::Peer;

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
        let find_runtime =
            |key: &PublicKey| self.handler.find_node(key).map(|node| self.select_runtime(node));
        let request = tokio::select! {
            request = self.acceptor.read_request(stream, find_runtime) => request?,
            () = handshake_slot.wait_for_eviction() => return Err(TransportError::Evicted),
        };
        drop(handshake_slot);
        match self.identify_peer(request.peer_key) {
            Some(Peer::Node(node)) => self.get_or_create_link(node).offer_request(request),
            Some(peer) => self.serve_client(peer, request.accept(0).await?.receiver, address).await,
            None => {
                request.refuse(Refusal::UnregisteredKey).await;
                return Err(TransportError::Refused(Refusal::UnregisteredKey));
            }
        }
        Ok(())
    }

    /// A peer without a key is a client, and one that holds this node's own key is its operator.
    fn identify_peer(&self, key: Option<PublicKey>) -> Option<Peer> {
        let Some(key) = key else {
            return Some(Peer::Client(
                self.counters.accepted_clients.fetch_add(1, Ordering::Relaxed),
            ));
        };
        let node = self.handler.find_node(&key)?;
        Some(if node == self.node { Peer::Operator } else { Peer::Node(node) })
    }
}
