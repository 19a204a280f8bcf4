//! Serves one connection of a client or the operator under the endpoint's limits.

use std::convert::Infallible;
use std::net::SocketAddr;

use tokio::time::{Instant, MissedTickBehavior, interval_at};
use veract_machine::Peer;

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
