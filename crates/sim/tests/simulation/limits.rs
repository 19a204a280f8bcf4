//! Oversized lists, long registries and full disks.

use veract_packets::{Packet, Request};
use veract_protocol::{CascadeId, LaneId, MILLISECOND, NodeRole, SECOND, limits::MAX_BATCH_ITEMS};
use veract_sim::Fault;

use crate::support::Simulation;

/// Exports one page of memory and an empty handler.
const EMPTY_MODULE: &[u8] =
    b"\0asm\x01\0\0\0\x01\x06\x01\x60\x02\x7f\x7f\0\x03\x02\x01\0\x05\x03\x01\0\x01\
    \x07\x1a\x02\x06memory\x02\0\x0dveract_handle\0\0\x0a\x04\x01\x02\0\x0b";

#[test]
fn watch_list_above_the_limit_is_rejected() {
    let Simulation { mut world, home, lane, .. } = Simulation::new(1);
    for (count, expected_rejections) in [(MAX_BATCH_ITEMS, 0), (MAX_BATCH_ITEMS + 1, 2)] {
        let initial_count = world.get_count("sim_rejected_packets");
        for build_packet in [Packet::Watch, Packet::Unwatch] {
            world.send_from_client(home, lane, build_packet(vec![CascadeId([0; _]); count]));
        }
        world.run_for(10 * MILLISECOND);
        assert_eq!(world.get_count("sim_rejected_packets") - initial_count, expected_rejections);
    }
}

#[test]
fn restarted_node_fetches_a_long_registry_in_pages() {
    let Simulation { mut world, home, .. } = Simulation::new(2);
    let leader = world.find_leader(LaneId::CONTROL).unwrap();
    let version = world.oracle.registry().version() + MAX_BATCH_ITEMS as u64;
    for index in 0..MAX_BATCH_ITEMS as u16 {
        let custom_section = [&[0, 3, 0][..], &index.to_le_bytes()].concat();
        let request = Request::UploadModule([EMPTY_MODULE, &custom_section].concat().into());
        world.send_from_client(
            leader,
            LaneId::CONTROL,
            Packet::Request { id: 0, request: request.into() },
        );
    }
    world.wait_until("the uploads", 20 * SECOND, |world| {
        world.get_registry_version(home) == Some(version)
    });
    world.run_for(SECOND);
    world.recorded_packets = Some(Vec::new());
    world.inject_fault(Fault::Kill(vec![home]), MILLISECOND);
    world.wait_until("the update", 2 * SECOND, |world| {
        world.get_registry_version(home) == Some(version)
    });
    let record_counts = world.recorded_packets.iter().flatten().map(|(.., packet)| match packet {
        Packet::Registry(update) => update.records.len(),
        _ => 0,
    });
    assert_eq!(record_counts.max(), Some(MAX_BATCH_ITEMS));
}

#[test]
fn storage_tier_that_restarts_on_full_disks_passes_the_gate_with_its_reserve() {
    for (free_bytes, has_reserve) in [(60 << 10, true), (0, false)] {
        let mut simulation = Simulation::new(3);
        let (lane, world) = (simulation.lane, &mut simulation.world);
        let nodes = world.list_nodes(NodeRole::Storage);
        nodes.iter().for_each(|node| _ = world.start_fault(Fault::FullDisk(*node, free_bytes)));
        world.inject_fault(Fault::Kill(nodes.clone()), 100 * MILLISECOND);
        world.run_for(10 * SECOND);
        if has_reserve {
            world.wait_until("the restart gate", SECOND, |world| {
                nodes
                    .iter()
                    .all(|node| world.get_gauge(*node, lane, "replication_is_gated") == Some(0))
            });
        }
        world.end_all_faults();
        simulation.assign_command("", 10 * SECOND);
        simulation.heal_and_verify();
    }
}
