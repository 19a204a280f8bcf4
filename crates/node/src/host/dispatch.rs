//! Turns a connection's frames into machine inputs, on that connection's task.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use veract_packets::{Envelope, Packet};
use veract_protocol::limits::MAX_FRAME_BYTES;
use veract_protocol::{NodeId, PublicKey, decode, encode};
use veract_state_machine::{Address, Machine, Peer, Role};
use veract_transport::{Contact, Handler, TransportError};

use super::Host;
use super::client_filter::{is_client_frame, is_registry_offer};
use super::event_loop::has_time_for_frames;
use super::inbox::Event;
use super::lane::Lane;

/// Microseconds that a prepared packet may wait while later frames of its read are prepared.
const MAX_DISPATCH_DELAY: u64 = 200;

pub(super) struct Dispatcher<R: Role>(pub Arc<Host<R>>);

impl<R: Role> Handler for Dispatcher<R> {
    fn find_node(&self, key: &PublicKey) -> Option<NodeId> {
        let registry = self.0.get_registry();
        registry.find_node_by_key(key).filter(|node| node.can_connect()).map(|node| node.id)
    }

    fn find_contact(&self, id: NodeId) -> Option<Contact> {
        let registry = self.0.get_registry();
        let node = registry.get_node(id).ok().filter(|node| node.can_connect())?;
        Some(Contact { address: node.address.clone(), key: node.public_key })
    }

    fn find_runtime(&self, node: NodeId) -> Option<Handle> {
        self.0.event_loops.find_hop_runtime(self.0.get_registry().get_node(node).ok()?)
    }

    fn handle_frames(
        &self,
        source: Peer,
        frames: Vec<Bytes>,
    ) -> BoxFuture<'_, Result<(), TransportError>> {
        Box::pin(self.dispatch_frames(source, frames))
    }

    fn has_time_for_frames(&self, byte_count: usize) -> bool {
        has_time_for_frames(byte_count)
    }

    fn handle_datagrams(&self, frames: Vec<(NodeId, Bytes)>) {
        let mut pending = PendingLanes(Vec::new());
        for (node, frame) in frames {
            let peer = Peer::Node(node);
            if let Ok(envelope) = decode_envelope(peer, &frame)
                && let Some(lane) = self.0.find_receiver(peer, &envelope)
                && let Some(permit) =
                    lane.capacity.try_reserve(self.0.select_queue(peer), frame.len())
            {
                lane.accept_envelope(peer, envelope, Some(permit));
                pending.insert(lane);
            } else {
                self.0.rejected_packet_count.fetch_add(1, Ordering::Relaxed);
            }
        }
        pending.run_or_request_rounds();
    }

    fn build_first_frame(&self, node: NodeId) -> Option<Bytes> {
        self.0.build_certificates_frame(node)
    }

    fn handle_key_refusal(&self, node: NodeId) {
        self.0.refusing_nodes.lock().insert(node);
    }

    fn handle_disconnect(&self, peer: Peer) {
        self.0.cancel_certificate_query_request(peer);
        self.0.notify_lanes(|| Event::Disconnect(peer));
    }
}

impl<R: Role> Dispatcher<R> {
    fn apply_registry_offer(&self, frame: &[u8]) -> Result<(), TransportError> {
        let describe =
            |error: veract_protocol::Error| TransportError::MalformedFrame(error.to_string());
        if let Envelope { packet: Packet::Registry(update), .. } =
            decode(frame).map_err(describe)?
            && self.0.accepts_offers.load(Ordering::Relaxed)
        {
            let registry = self.0.get_registry().apply_offered_update(&update).map_err(describe)?;
            self.0.publish_registry(Arc::new(registry));
        }
        Ok(())
    }

    async fn dispatch_frames(&self, peer: Peer, frames: Vec<Bytes>) -> Result<(), TransportError> {
        let mut pending = PendingLanes(Vec::new());
        let mut dispatch_time = self.0.read_clock() + MAX_DISPATCH_DELAY;
        for frame in frames {
            if self.0.accept_monitoring_frame(peer, &frame) {
                continue;
            }
            if matches!(peer, Peer::Client(_)) && is_registry_offer(&frame) {
                self.apply_registry_offer(&frame)?;
                continue;
            }
            if !pending.0.is_empty() && self.0.read_clock() >= dispatch_time {
                pending.request_rounds();
                dispatch_time = self.0.read_clock() + MAX_DISPATCH_DELAY;
            }
            let mut envelope = decode_within_budget(peer, &frame).await?;
            let target_lane = envelope.target_lane;
            if self.0.accept_certificate_query_packet(peer, &envelope.packet) {
                continue;
            }
            let Some(lane) = self.0.find_receiver(peer, &envelope) else {
                // The registry may be about to add it, and a node's closed connection causes a failover.
                if matches!(peer, Peer::Node(_)) {
                    self.0.rejected_packet_count.fetch_add(1, Ordering::Relaxed);
                    continue;
                }
                let reason = format!("lane {target_lane} does not exist");
                return Err(TransportError::MalformedFrame(reason));
            };
            let queue = self.0.select_queue(peer);
            let mut permit = lane.capacity.try_reserve(queue, frame.len());
            if permit.is_none() {
                pending.request_rounds();
                // No budget covers a client's decoded packet while it waits.
                let kept = Some(envelope).filter(|_| !matches!(peer, Peer::Client(_)));
                permit = Some(lane.capacity.reserve(queue, frame.len()).await);
                envelope = match kept {
                    Some(envelope) => envelope,
                    None => decode_within_budget(peer, &frame).await?,
                };
            }
            lane.accept_envelope(peer, envelope, permit);
            pending.insert(lane);
        }
        // A round on a worker would delay the frames of other nodes, without a standby.
        if !matches!(peer, Peer::Node(_)) {
            pending.run_or_request_rounds();
        }
        Ok(())
    }
}

/// A packet can take eight times the size of its frame. So a node decodes only this much of its
/// clients' large frames at a time.
static DECODING_BUDGET: Semaphore = Semaphore::const_new(MAX_FRAME_BYTES);
const MAX_UNBUDGETED_FRAME_BYTES: usize = 256 << 10;

async fn decode_within_budget(peer: Peer, frame: &[u8]) -> Result<Envelope, TransportError> {
    let _permit = match matches!(peer, Peer::Client(_)) && frame.len() > MAX_UNBUDGETED_FRAME_BYTES
    {
        true => Some(DECODING_BUDGET.acquire_many(frame.len() as u32).await),
        false => None,
    };
    decode_envelope(peer, frame)
}

fn decode_envelope(peer: Peer, frame: &[u8]) -> Result<Envelope, TransportError> {
    if matches!(peer, Peer::Client(_)) && !is_client_frame(frame) {
        return Err(TransportError::MalformedFrame("not a packet that clients send".to_owned()));
    }
    decode(frame).map_err(|error| TransportError::MalformedFrame(error.to_string()))
}

/// Lanes with queued events that no thread has been told about. Dropping it requests their rounds.
struct PendingLanes<R: Role>(Vec<Arc<Lane<R>>>);

impl<R: Role> PendingLanes<R> {
    fn insert(&mut self, lane: Arc<Lane<R>>) {
        if self.0.iter().all(|other| other.id != lane.id) {
            self.0.push(lane);
        }
    }

    fn request_rounds(&mut self) {
        self.0.drain(..).for_each(|lane| lane.request_round());
    }

    /// Runs one lane on this thread, in parallel with the others on theirs.
    fn run_or_request_rounds(mut self) {
        if let Some(last_lane) = self.0.pop() {
            self.request_rounds();
            last_lane.run_or_request_round();
        }
    }
}

impl<R: Role> Drop for PendingLanes<R> {
    fn drop(&mut self) {
        self.request_rounds();
    }
}

impl<R: Role> Lane<R> {
    /// Prepares and queues a packet. A request that fails preparation is answered with the error.
    pub(super) fn accept_envelope(
        &self,
        peer: Peer,
        Envelope { source_lane, target_lane, packet }: Envelope,
        permit: Option<OwnedSemaphorePermit>,
    ) {
        let from = Address { peer, lane: source_lane };
        let request_id = if let Packet::Request { id, .. } = packet { Some(id) } else { None };
        let error = match R::Machine::prepare(&self.host.get_registry(), target_lane, from, packet)
        {
            Ok(input) => return self.push_event(Event::Input { from, input, permit }),
            Err(error) => error,
        };
        tracing::debug!(peer = ?from.peer, lane = %target_lane, %error, "packet rejected");
        self.host.rejected_packet_count.fetch_add(1, Ordering::Relaxed);
        if let Some(id) = request_id.filter(|_| from.peer != Peer::Node(self.host.node_id)) {
            let packet = Packet::Response { id, response: Box::new(Err(error)) };
            let envelope = Envelope { source_lane: target_lane, target_lane: source_lane, packet };
            self.host.endpoint().send_frames([(from.peer, encode(&envelope).into())]);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use veract_packets::Request;
    use veract_protocol::LaneId;

    use super::*;

    #[tokio::test]
    async fn only_large_frames_of_clients_wait_for_the_decoding_budget() {
        let [small, large] = [1, MAX_UNBUDGETED_FRAME_BYTES].map(|size| {
            let request = Box::new(Request::SubmitFraudProof(vec![0; size].into()));
            let (lane, packet) = (LaneId::CONTROL, Packet::Request { id: 0, request });
            encode(&Envelope { source_lane: lane, target_lane: lane, packet })
        });
        let used_bytes = (MAX_FRAME_BYTES - large.len() + 1) as u32;
        let permit = DECODING_BUDGET.acquire_many(used_bytes).await.unwrap();
        for (peer, frame) in [(Peer::Client(0), &small), (Peer::Node(NodeId(0)), &large)] {
            assert!(matches!(decode_within_budget(peer, frame).now_or_never(), Some(Ok(_))));
        }
        let mut decoding = Box::pin(decode_within_budget(Peer::Client(0), &large));
        assert!(decoding.as_mut().now_or_never().is_none());
        drop(permit);
        assert!(decoding.await.is_ok());
    }
}
