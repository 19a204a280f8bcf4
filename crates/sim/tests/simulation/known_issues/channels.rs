//! Storage nodes and schedulers keep every channel in memory.

use veract_examples::chain;
use veract_packets::Packet;
use veract_protocol::{SECOND, admission::ShardSnapshot, limits::MAX_TTL, testing::derive_key};
use veract_sim::{Fault, Layout};

use crate::support::Simulation;

/// The state that a new holder receives shows what the lane's leader has in memory.
#[test]
fn channels_that_are_idle_for_longer_than_any_expiry_leave_the_memory() {
    const SOURCE_COUNT: usize = 1_000;
    let mut layout = Layout { compute_count: 3, storage_count: 1, ..Layout::default() };
    layout.parameters.lane_count = 1;
    let mut simulation = Simulation::with_layout(1, layout);
    let Simulation { world, workload, process, home, .. } = &mut simulation;
    let (key, network_id) = (derive_key("sources"), world.oracle.registry().network_id());
    for index in 0..SOURCE_COUNT as u64 {
        let source = chain::plan_process(key.public_key(), process.shard(), index);
        let spawn = source.sign(network_id, &key, world.get_time() + 60 * SECOND);
        let message = workload.sign_message(world, source.process, chain::encode_route([&source]));
        world.submit_messages([spawn, message]);
    }
    world.wait_until_settled();
    world.run_for(MAX_TTL + 10 * SECOND);
    world.recorded_packets = Some(Vec::new());
    world.start_fault(Fault::Kill(vec![*home]));
    assert!(simulation.is_assigned_within(2 * SECOND));
    let packets = simulation.world.recorded_packets.take().unwrap().into_iter();
    let channel_counts = packets.map(|(.., packet)| match packet {
        Packet::Snapshot { part: ShardSnapshot::Channels(channels), .. } => channels.len(),
        _ => 0,
    });
    let channel_count: usize = channel_counts.sum();
    expect_failure!(assert!(channel_count < SOURCE_COUNT, "{channel_count} channels"));
}
