//! Overloads that must end by themselves.

pub mod overload;
mod senders;

use veract_protocol::{LaneAddition, MILLISECOND, SECOND};
use veract_sim::{CascadeLoad, Layout, World};

use crate::support::Simulation;

#[test]
fn channel_drains_a_burst_under_steady_load_while_another_owner_uses_its_lane() {
    const INTERVAL: u64 = 50 * MILLISECOND;
    const MESSAGES_PER_INTERVAL: u64 = 300;
    // With these round trips, the steady load is several times the smallest window per round trip.
    let layout = Layout { network_delay: 20 * MILLISECOND, ..Layout::default() };
    let Simulation { mut world, mut workload, process, .. } = Simulation::with_layout(1, layout);
    let target = workload.stress[2];
    let registry = world.oracle.registry().clone();
    assert_eq!(registry.get_lane(target.shard()), registry.get_lane(process.shard()));
    let key = veract_protocol::testing::derive_key("neighbor");
    let neighbor = veract_examples::PlannedSpawn::new(
        &veract_examples::STRESS,
        key.public_key(),
        process.shard(),
        0,
        Vec::new(),
    );
    world.submit_messages([neighbor.sign(
        registry.network_id(),
        &key,
        world.get_time() + 60 * SECOND,
    )]);
    world.wait_until_settled();

    let (mut expected_slot, mut backlogs) = (world.oracle.get_last_slot(target), Vec::new());
    for step in 0..80 {
        let counts = if step == 20 { &[4_000; 6][..] } else { &[MESSAGES_PER_INTERVAL] };
        for count in counts {
            let message =
                workload.sign_message(&world, process, format!("fanout {count} {target} "));
            world.submit_messages([message]);
            expected_slot += count;
        }
        let message = workload.sign_message(&world, neighbor.process, "relay 1");
        world.submit_messages([message]);
        world.run_for(INTERVAL);
        backlogs.push(expected_slot - world.oracle.get_last_slot(target));
    }
    let [before, after] = [10..20, 70..80].map(|steps| *backlogs[steps].iter().max().unwrap());
    assert!(after <= before + MESSAGES_PER_INTERVAL, "backlog by step: {backlogs:?}");
    world.heal_and_verify();
}

/// The added lanes lengthen the poll interval, and leave each lane a budget of two unconfirmed deliveries.
#[test]
fn lane_whose_unconfirmed_deliveries_exceed_their_budget_keeps_up_with_its_load() {
    let mut layout =
        Layout { compute_count: 7, compute_memory_bytes: 64 << 10, ..Layout::default() };
    (layout.parameters.lane_count, layout.parameters.shard_count) = (1, 1);
    let world = &mut World::new(1, layout.with_validators(3));
    world.run_for(2 * SECOND);
    world.add_lanes(LaneAddition {
        lane_count: 6,
        shards_per_lane: 3,
        committee_size: 3,
        committee_threshold: 2,
    });
    world.run_for(5 * SECOND);
    let mut load = CascadeLoad::spawn_processes(world);
    load.run_load(world, 50, 5 * SECOND);
    let p99 = load.measure_p99(world, 50);
    assert!(p99 < 1_000, "the p99 is {p99} ms");
    world.heal_and_verify();
}
