//! Frames of a simulated network. An input is a sender byte, a receiver byte and an envelope.

use veract_packets::{Envelope, Packet};
use veract_protocol::{LaneId, NodeId, Registry, SECOND, decode, encode};
use veract_sim::{Layout, Workload, World};
use veract_state_machine::{Address, Peer};

/// The height at which the recorded block reads start.
pub const FIRST_READ_HEIGHT: u64 = 10;
/// A connection that the simulator's own client does not use.
const CLIENT: Peer = Peer::Client(u64::MAX);

/// Returns the same network on every call, so that recorded frames refer to its grants and logs.
pub fn start_network(prepare: impl FnOnce(&mut World)) -> (World, Workload) {
    let mut world = World::new(0, Layout::default());
    prepare(&mut world);
    let mut workload = Workload::spawn_processes(&mut world);
    let [source, target] = [workload.stress[0], workload.stress[1]];
    let messages: Vec<_> = (0..70)
        .map(|_| workload.sign_message(&world, source, format!("send {target} echo")))
        .collect();
    messages.chunks(2).for_each(|chunk| {
        world.submit_messages(chunk.to_vec());
        world.run_for(SECOND / 10);
    });
    (world, workload)
}

pub fn encode_input(from: Address, to: Address, packet: Packet) -> Vec<u8> {
    let peers = [from.peer, to.peer].map(|peer| match peer {
        Peer::Node(id) => id.0 as u8,
        _ => u8::MAX,
    });
    encode(&(peers, Envelope { source_lane: from.lane, target_lane: to.lane, packet }))
}

/// Returns the sender, receiver and packet of `input`, if the node runtime would deliver it.
///
/// # Panics
/// If `input` decodes but is not the canonical encoding of its value.
pub fn decode_input(registry: &Registry, input: &[u8]) -> Option<(Address, Address, Packet)> {
    let [sender, receiver, frame @ ..] = input else { return None };
    let envelope: Envelope = decode(frame).ok()?;
    assert_eq!(encode(&envelope), frame, "the envelope has two encodings");
    let Envelope { source_lane, target_lane, packet } = envelope;
    let has_lane = |lane| {
        [LaneId::CONTROL, LaneId::CUTS].contains(&lane)
            || registry.parameters().lanes().any(|other| other == lane)
    };
    let peer =
        registry.get_node(NodeId((*sender).into())).map_or(CLIENT, |node| Peer::Node(node.id));
    let receiver = registry.nodes()[usize::from(*receiver) % registry.nodes().len()].id;
    (has_lane(source_lane) && has_lane(target_lane)).then(|| {
        (Address { peer, lane: source_lane }, Address::for_node(receiver, target_lane), packet)
    })
}
