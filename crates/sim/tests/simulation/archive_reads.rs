//! Reads of deleted blocks that share a node's cache.

use veract_protocol::{MILLISECOND, NodeRole, SECOND};
use veract_sim::{Fault, Layout, StateDamage};

use crate::{
    archive::{archive_files, send_messages_until},
    support::Simulation,
};

/// Returns the fetches with which emptied units load all stress processes at once.
fn count_fetches(read_cache_bytes: usize) -> u64 {
    let mut layout = Layout::default().with_deletion(SECOND);
    layout.archive.as_mut().unwrap().read_cache_bytes = read_cache_bytes;
    let mut simulation = Simulation::with_layout(8, layout);
    let (processes, lane) = (simulation.workload.stress.clone(), simulation.lane);
    for process in processes.iter().rev() {
        simulation.process = *process;
        archive_files(&mut simulation, 2);
    }
    let nodes = simulation.world.list_nodes(NodeRole::Storage);
    let height = simulation.world.oracle.get_lane_blocks(lane).len() as u64;
    send_messages_until(&mut simulation, |world| {
        nodes.iter().all(|node| world.get_deleted_height(*node, lane) >= height)
    });
    let world = &mut simulation.world;
    let (units, first_count) =
        (world.list_nodes(NodeRole::Compute), world.get_count("archive_reads"));
    units.iter().for_each(|unit| world.damage_local_states(*unit, StateDamage::Empty));
    world.inject_fault(Fault::Kill(units), MILLISECOND);
    for process in processes {
        simulation.process = process;
        simulation.send_command("");
    }
    simulation.world.wait_until_settled();
    simulation.world.get_count("archive_reads") - first_count
}

#[test]
fn concurrent_loads_of_deleted_logs_fetch_few_chunks_again() {
    let [min_count, count] = [1 << 20, 24 << 10].map(count_fetches);
    println!("{min_count} fetches with a large cache, and {count} with a small one");
    assert!(min_count > 0);
    assert!(count <= 2 * min_count);
}
