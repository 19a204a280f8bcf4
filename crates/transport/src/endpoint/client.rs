//! Serves one connection of a client or the operator under the endpoint's limits.

use std::convert::Infallible;
use std::net::SocketAddr;

use tokio::time::{Instant, MissedTickBehavior, interval_at};
use veract_state_machine::Peer;

use super::Endpoint;
use crate::error::TransportError;
use crate::quota::QuotaSlot;
use crate::receiver::FrameReceiver;
use crate::sender::FrameSender;

/// Bytes that one client may deliver before the other tasks of its thread get a turn.
const TIME_SLICE_BYTES: usize = 32 << 10;

impl Endpoint {
    pub(super) async fn serve_client(
        &self,
        peer: Peer,
        mut receiver: FrameReceiver,
        address: SocketAddr,
    ) {
        let slot = self.client_quota.admit_connection(address.ip());
        receiver.decoder.limit = self.limits.max_client_frame_bytes;
        receiver.decoder.reservation = self.client_budget.create_reservation();
        let reservation = self.client_budget.create_reservation();
        let sender = receiver.create_sender(self.limits.client_queue_bytes, reservation);
        self.clients.write().insert(peer, sender.clone());

        let error = tokio::select! {
            Err(error) = self.read_client_frames(peer, &mut receiver, &sender, &slot) => error,
            () = slot.wait_for_eviction() => TransportError::Evicted,
        };
        tracing::debug!(%address, %error, "client disconnected");
        sender.close_with(error);
        self.clients.write().remove(&peer);
        self.handler.handle_disconnect(peer);
    }

    async fn read_client_frames(
        &self,
        peer: Peer,
        receiver: &mut FrameReceiver,
        sender: &FrameSender,
        slot: &QuotaSlot,
    ) -> Result<Infallible, TransportError> {
        let period = self.limits.client_frame_timeout;
        let mut checks = interval_at(Instant::now() + period, period);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut is_frame_overdue, mut sent_bytes, mut slice_bytes) = (false, 0, 0);
        loop {
            tokio::select! {
                biased;
                frames = receiver.receive_batch() => {
                    let frames = frames?;
                    is_frame_overdue = false;
                    slot.record_activity();
                    slice_bytes += frames.iter().map(|frame| frame.len() + 1).sum::<usize>();
                    // A client that does not read its responses gets no more work done.
                    sender.wait_until_drained(self.limits.client_queue_bytes / 8).await?;
                    self.deliver_frames(peer, frames).await?;
                    receiver.decoder.release_frames();
                    if slice_bytes >= TIME_SLICE_BYTES {
                        slice_bytes = 0;
                        tokio::task::yield_now().await;
                    }
                }
                _ = checks.tick() => {
                    if std::mem::replace(&mut sent_bytes, sender.get_sent_bytes()) != sent_bytes {
                        slot.record_activity();
                    }
                    self.check_client_timeouts(is_frame_overdue, slot)?;
                    is_frame_overdue = receiver.decoder.has_partial_frame();
                }
            }
        }
    }

    fn check_client_timeouts(
        &self,
        is_frame_overdue: bool,
        slot: &QuotaSlot,
    ) -> Result<(), TransportError> {
        let (operation, timeout) = if is_frame_overdue {
            ("frame read", self.limits.client_frame_timeout)
        } else if slot.get_idle_time() >= self.limits.client_idle_timeout {
            ("idle connection", self.limits.client_idle_timeout)
        } else {
            return Ok(());
        };
        Err(TransportError::Timeout { operation, timeout })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use futures::future::BoxFuture;
    use tokio::runtime::Handle;
    use veract_protocol::{Bytes, NetworkId, NodeId, PublicKey, SecretKey};

    use super::*;
    use crate::{Connector, Contact, EndpointOptions, Handler, Limits};

    struct DiscardingHandler;

    impl Handler for DiscardingHandler {
        fn find_node(&self, _: &PublicKey) -> Option<NodeId> {
            None
        }

        fn find_contact(&self, _: NodeId) -> Option<Contact> {
            None
        }

        fn handle_frames(
            &self,
            _: Peer,
            _: Vec<Bytes>,
        ) -> BoxFuture<'_, Result<(), TransportError>> {
            Box::pin(async { Ok(()) })
        }

        fn handle_disconnect(&self, _: Peer) {}
    }

    #[tokio::test]
    async fn client_that_sends_a_frame_byte_by_byte_times_out() {
        let (network_id, key) = (NetworkId([0; 32]), SecretKey::generate());
        let options = EndpointOptions {
            network_id,
            node: NodeId(0),
            key: &key,
            limits: Limits {
                client_frame_timeout: Duration::from_millis(100),
                ..Limits::default()
            },
            node_runtime: Handle::current(),
            worker_runtime: Handle::current(),
            client_runtime: Handle::current(),
        };
        let endpoint = Endpoint::new(options, Arc::new(DiscardingHandler));
        let address = endpoint.listen(([127, 0, 0, 1], 0).into()).unwrap().to_string();
        let connection = Connector::anonymous(network_id).connect(&address, key.public_key()).await;
        let (_sender, receiver) = connection.unwrap();
        let write_bytes =
            |bytes: &[u8]| receiver.session.write_all(receiver.session.encrypt(bytes).unwrap());
        write_bytes(&2000u32.to_le_bytes()).await.unwrap();
        let mut sent_count = 0;
        while write_bytes(&[0]).await.is_ok() {
            sent_count += 1;
            assert!(sent_count < 1000, "the connection is still open");
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }
}
