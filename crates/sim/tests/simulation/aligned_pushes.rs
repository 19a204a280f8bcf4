//! How long the blocks of busy lanes wait for their certificates.

use veract_protocol::SECOND;
use veract_sim::{CascadeLoad, Layout, World};

/// Pushes are 8 ms apart. A block waits 4 ms for its push, 2 ms for the cut and 3 ms for the votes.
#[test]
fn block_waits_for_the_push_of_its_own_lane_only() {
    let layout = Layout { storage_count: 40, ..Layout::create_standard_size() };
    let mut world = World::new(1, layout);
    world.run_for(SECOND);
    let mut load = CascadeLoad::spawn_processes(&mut world);
    load.run_load(&mut world, 6_000, SECOND / 5);
    world.counters.clear();
    load.run_load(&mut world, 6_000, SECOND / 4);
    let latency = world.get_count("storage_certification_microseconds")
        / world.get_count("storage_certified_blocks");
    println!("mean latency {latency} us");
    assert!(latency < 10_000, "a block waits {latency} us on average");
}
