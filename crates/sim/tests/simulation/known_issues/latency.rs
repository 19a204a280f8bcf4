//! The networks for which the random seeds use a slower reference than a new network.

use veract_examples::chain;
use veract_protocol::{MembershipChange, NodeId, SECOND, ShardId, testing::derive_key};
use veract_sim::{CascadeLoad, Layout, World};

/// Returns the p99 of a new network of `layout`, and that of one after `change_network`.
fn measure_p99_change(layout: Layout, change_network: impl Fn(&mut World)) -> [u64; 2] {
    [false, true].map(|is_changed| {
        let world = &mut World::new(1, layout.clone());
        if is_changed {
            change_network(world);
        }
        // Leaders move to their sites first.
        world.run_for(15 * SECOND);
        let p99 = CascadeLoad::spawn_processes(world).measure_p99(world, 50);
        world.heal_and_verify();
        p99
    })
}

#[test]
fn idle_processes_of_other_owners_do_not_slow_a_unit_with_little_memory() {
    let mut layout = Layout {
        compute_count: 3,
        compute_memory_bytes: 64 << 10,
        task_delay: 4_000,
        has_local_states: true,
        ..Layout::default()
    };
    (layout.parameters.lane_count, layout.parameters.shard_count) = (3, 9);
    let [normal_p99, p99] = measure_p99_change(layout, |world| {
        let network_id = world.oracle.registry().network_id();
        for index in 0..36 {
            let key = derive_key(&format!("owner {index}"));
            let spawn = chain::plan_process(key.public_key(), ShardId(index % 9), 0);
            world.submit_messages([spawn.sign(network_id, &key, world.get_time() + 60 * SECOND)]);
        }
    });
    expect_failure!(assert!(2 * p99 <= 3 * normal_p99, "{p99} ms, normally {normal_p99} ms"));
}

/// Each of the unit's lanes gets an equal share of its memory.
#[test]
fn empty_added_lanes_do_not_slow_a_unit_with_little_memory() {
    let mut layout = Layout {
        compute_count: 3,
        compute_memory_bytes: 128 << 10,
        task_delay: 4_000,
        has_local_states: true,
        ..Layout::default()
    };
    (layout.parameters.lane_count, layout.parameters.shard_count) = (1, 1);
    let [normal_p99, p99] = measure_p99_change(layout, |world| {
        world.add_lanes(veract_protocol::LaneAddition {
            lane_count: 15,
            shards_per_lane: 1,
            committee_size: 3,
            committee_threshold: 2,
        });
    });
    expect_failure!(assert!(2 * p99 <= 3 * normal_p99, "{p99} ms, normally {normal_p99} ms"));
}

/// Site 0 keeps a lane with one unit, although site 1 has a scheduler and a threshold of units.
#[test]
fn lane_leaves_a_site_that_has_too_few_units_for_good() {
    let mut layout =
        Layout { scheduler_count: 3, compute_count: 6, storage_count: 5, ..Layout::default() };
    (layout.parameters.lane_count, layout.parameters.shard_count) = (2, 4);
    let [normal_p99, p99] = measure_p99_change(layout.with_three_regions(), |world| {
        for node in [NodeId(2), NodeId(3)] {
            world.change_membership(MembershipChange::Drain(node));
            world.run_for(5 * SECOND);
        }
    });
    expect_failure!(assert!(2 * p99 <= 3 * normal_p99, "{p99} ms, normally {normal_p99} ms"));
}
