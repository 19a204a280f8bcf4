//! Reads of deleted blocks that share a node's cache.

use std::collections::BTreeSet;

use veract_packets::{Packet, Request, Response};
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

/// A read of blocks needs at least one retry for each file, and fails after 64 retries.
#[test]
fn page_that_spans_too_many_files_is_read_in_smaller_parts() {
    const FILE_COUNT: usize = 65;
    let mut simulation = Simulation::with_layout(8, Layout::default().with_deletion(SECOND));
    let (node, lane) = (simulation.world.list_nodes(NodeRole::Storage)[0], simulation.lane);
    let count_files = |simulation: &Simulation| {
        let files = simulation.world.archive.complete_versions.values().map(|version| version.file);
        BTreeSet::from_iter(files.filter(|file| file.lane == lane).map(|file| file.first_height))
            .len()
    };
    while count_files(&simulation) < FILE_COUNT {
        archive_files(&mut simulation, 1);
    }
    let last_height = simulation.world.oracle.get_lane_blocks(lane).len() as u64;
    send_messages_until(&mut simulation, |world| {
        world.get_deleted_height(node, lane) >= last_height
    });

    let world = &mut simulation.world;
    world.recorded_packets = Some(Vec::new());
    let request = Request::ReadBlocks { first_height: 1, last_height };
    world.send_from_client(node, lane, Packet::Request { id: u64::MAX, request: request.into() });
    world.run_for(5 * SECOND);
    let mut packets = world.recorded_packets.take().unwrap().into_iter();
    let response = packets.find_map(|(.., packet)| match packet {
        Packet::Response { id: u64::MAX, response } => Some(*response),
        _ => None,
    });
    let Some(Ok(Response::Blocks(Some(page)))) = response else {
        panic!("progress: expected a page of blocks 1 to {last_height}, got {response:?}");
    };
    assert!((1..last_height).contains(&(page.blocks.len() as u64)), "{} blocks", page.blocks.len());
    for (bytes, expected) in page.blocks.iter().zip(world.oracle.get_lane_blocks(lane)) {
        assert!(bytes == expected.bytes(), "block {}", expected.height());
    }
}
