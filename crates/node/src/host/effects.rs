//! Performs the effects of one round.

use std::collections::BTreeMap;
use std::slice;
use std::sync::Arc;

use bytes::Bytes;
use veract_packets::{Envelope, Packet, Request, Response};
use veract_protocol::{NodeId, encode};
use veract_state_machine::{Effect, Machine, Peer, Role, TaskKind};

use super::batch_writer::{Envelopes, count_batch_items, has_large_batches};
use super::inbox::Event;
use super::lane::Lane;
use super::pool::get_nice_increment;

type Completion<R> = <<R as Role>::Machine as Machine>::Completion;

/// Whether `packet` is one of many small packets between nodes that exchange little else. Such
/// packets are public, harmless if repeated or reordered, and retried or fetched if lost.
fn is_datagram_packet(packet: &Packet) -> bool {
    match packet {
        Packet::Deliver(_)
        | Packet::TentativeBlock { .. }
        | Packet::Results(_)
        | Packet::UnorderedReplication(_) => true,
        Packet::Request { request, .. } => {
            matches!(**request, Request::PollChannels(_))
        }
        Packet::Response { response, .. } => {
            matches!(**response, Ok(Response::ChannelAnswers(_)))
        }
        _ => false,
    }
}

/// The encoded envelopes of one round.
#[derive(Default)]
struct Frames {
    for_connections: Vec<(Peer, Bytes)>,
    for_datagrams: BTreeMap<NodeId, Vec<Bytes>>,
}

impl<R: Role> Lane<R> {
    /// Frames are written last, so each peer costs one system call and tasks overlap with the writes.
    pub(super) fn perform_effects(
        self: &Arc<Self>,
        effects: Vec<Effect<Completion<R>>>,
        counters: &mut BTreeMap<&'static str, u64>,
    ) {
        let (mut frames, mut source_lane) = (Frames::default(), self.id);
        let mut batches = has_large_batches(&effects).then(Envelopes::new);
        for effect in effects {
            match effect {
                Effect::Send(to, packet) => {
                    let envelope = Envelope { source_lane, target_lane: to.lane, packet };
                    match batches.as_mut().filter(|_| count_batch_items(&envelope.packet) > 0) {
                        Some(batches) => batches.push((to.peer, envelope)),
                        None => self.route_envelope([to.peer], envelope, &mut frames),
                    }
                }
                Effect::Broadcast(nodes, packet) => {
                    let envelope = Envelope { source_lane, target_lane: source_lane, packet };
                    self.route_envelope(nodes.into_iter().map(Peer::Node), envelope, &mut frames);
                }
                Effect::SendLocal(machine, message) => {
                    let lane = self.host.get_or_start_lane(machine);
                    lane.push_event(Event::Completion(message));
                    lane.request_round();
                }
                Effect::SelectLane(lane) => source_lane = lane,
                Effect::Spawn(kind, task) => self.spawn_task(kind, task),
                Effect::PublishRegistry(registry) => self.host.publish_registry(registry),
                Effect::Count(name, amount) => *counters.entry(name).or_default() += amount,
                Effect::Halt(reason) => return self.host.halt(reason),
            }
        }
        if let Some(batches) = batches {
            let lane = self.clone();
            self.batch_writer.write_envelopes(batches, move |batches| lane.send_batches(batches));
        }
        self.send_frames(frames);
    }

    fn send_batches(&self, batches: Envelopes) {
        let mut frames = Frames::default();
        for (peer, envelope) in batches {
            self.route_envelope([peer], envelope, &mut frames);
        }
        self.send_frames(frames);
    }

    /// The frames to one node share a datagram if its path takes that size.
    fn send_frames(&self, Frames { mut for_connections, for_datagrams }: Frames) {
        for (node, frames) in for_datagrams {
            let send_datagram = |frames: &[Bytes]| self.host.endpoint().send_datagram(node, frames);
            if frames.len() == 1 || !send_datagram(&frames) {
                let unsent =
                    frames.into_iter().filter(|frame| !send_datagram(slice::from_ref(frame)));
                for_connections.extend(unsent.map(|frame| (Peer::Node(node), frame)));
            }
        }
        if !for_connections.is_empty() {
            self.host.endpoint().send_frames(for_connections);
        }
    }

    /// Encodes `envelope` once for all `peers`. A packet to this node bypasses the network.
    fn route_envelope(
        &self,
        peers: impl IntoIterator<Item = Peer>,
        envelope: Envelope,
        frames: &mut Frames,
    ) {
        let frame = Bytes::from(encode(&envelope));
        let is_datagram =
            is_datagram_packet(&envelope.packet) && self.host.endpoint().is_sending_datagrams();
        for peer in peers {
            if peer != Peer::Node(self.host.node_id) {
                match peer {
                    Peer::Node(node) if is_datagram => {
                        frames.for_datagrams.entry(node).or_default().push(frame.clone())
                    }
                    _ => frames.for_connections.push((peer, frame.clone())),
                }
            } else if let Some(lane) = self.host.find_receiver(peer, &envelope) {
                lane.accept_envelope(peer, envelope.clone(), None);
                lane.request_round();
            }
        }
    }

    fn spawn_task(
        self: &Arc<Self>,
        kind: TaskKind,
        task: Box<dyn FnOnce() -> Completion<R> + Send>,
    ) {
        let lane = self.clone();
        let run_task = move || {
            lane.push_event(Event::Completion(task()));
            // A round must not run at a lowered priority.
            if get_nice_increment(kind) > 0 {
                lane.request_round()
            } else {
                lane.run_or_request_round()
            }
        };
        self.host.pools.spawn_task(kind, Box::new(run_task));
    }
}
