//! The timeouts of grants follow what the lane leader knows about the network.

use veract_protocol::{LaneId, MILLISECOND, NodeRole, SECOND, ShardId};
use veract_sim::{CascadeLoad, CutKind, Fault, Layout, World};
use veract_state_machine::Peer;

/// The lanes' new leaders would otherwise wait a second for the schedulers of that site.
#[test]
fn new_leader_does_not_wait_for_the_schedulers_of_a_lost_site() {
    let mut layout = Layout { scheduler_count: 12, compute_count: 18, ..Layout::default() };
    (layout.storage_count, layout.parameters.lane_count) = (9, 3);
    layout.parameters.shard_count = 12;
    let layout = layout.with_three_regions();
    let (nodes, world) = (layout.list_site_nodes(2), &mut World::new(1, layout));
    world.run_for(6 * SECOND);
    let has_lost_holder =
        |world: &World, shard| nodes.contains(&world.oracle.get_grant(shard).unwrap().scheduler);
    let shard = (0..12).map(ShardId).find(|shard| has_lost_holder(world, *shard)).unwrap();
    let lane = world.oracle.registry().get_lane(shard);
    let (site, epoch) =
        (world.oracle.registry().get_lane_site(lane), world.oracle.get_grant(shard).unwrap().epoch);
    world.start_fault(world.build_isolation(&nodes));
    world.wait_until("a successor in another site", 10 * SECOND, |world| {
        world.oracle.get_grant(shard).unwrap().epoch > epoch
            && world.oracle.registry().get_lane_site(lane) != site
    });
    let time = world.wait_until("failover", 5 * SECOND, |world| !has_lost_holder(world, shard));
    assert!(time < SECOND / 2, "the failover took {time} µs");
}

#[test]
fn leader_with_an_inbound_queue_does_not_replace_a_late_scheduler() {
    let mut layout = Layout::default();
    layout.parameters.lane_count = 1;
    let world = &mut World::new(1, layout);
    world.run_for(4 * SECOND);
    let mut load = CascadeLoad::spawn_processes(world);
    load.run_load(world, 1_000, SECOND);
    let (leader, schedulers) =
        (world.find_leader(LaneId(0)).unwrap(), world.list_nodes(NodeRole::Scheduler));
    for delay in [50, 100, 150].map(|delay| delay * MILLISECOND) {
        schedulers.iter().for_each(|source| world.limit_link(*source, leader, u64::MAX, delay));
        load.run_load(world, 1_000, SECOND / 4);
    }
    let (sources, targets) = ([Peer::Node(schedulers[0])].into(), [Peer::Node(leader)].into());
    let stall = Fault::Partition { sources, targets, is_symmetric: false, kind: CutKind::Stall };
    world.inject_fault(stall.clone(), SECOND / 2);
    load.run_load(world, 1_000, SECOND);
    assert_eq!(world.get_count("storage_failover_offers"), 0);
    world.start_fault(stall);
    load.run_load(world, 1_000, 3 * SECOND / 2);
    assert!(world.get_count("storage_failover_offers") > 0, "a silent scheduler keeps its shards");
}
