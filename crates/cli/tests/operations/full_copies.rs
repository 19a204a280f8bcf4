//! Drains and removals beside a damaged segment that no scrub has reached.

use std::fs;

use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::support::*;

/// Damages a segment of `storage-0`, and erases each other disk after `command` has succeeded for it.
fn check_shrink_to_damaged_node(storage_count: usize, command: &str) {
    let directory = ClusterDirectory::new();
    let path = directory.path();
    run_json(
        path,
        &format!("cluster up --dir . --schedulers 1 --compute 3 --storage {storage_count}"),
    );
    run_json(path, "key generate --out client.key");
    let spawned = run_json(path, "spawn example:counter --key client.key --wait");
    let process = spawned["process"].as_str().unwrap();
    let cluster = directory.open_cluster().unwrap();
    let nodes = cluster.nodes();
    let get_data_directory =
        |name: &str| &nodes.iter().find(|node| node.name == name).unwrap().data_directory;
    let get_segment_path = |number: u32| {
        get_data_directory("storage-0").join(format!("lane-0/segments/{number:010}.segment"))
    };
    // The scrub counts compressed bytes.
    let (mut random, mut payload) = (StdRng::seed_from_u64(0), vec![0; 1_000_000]);
    while !get_segment_path(5).exists() {
        random.fill_bytes(&mut payload);
        fs::write(path.join("payload"), &payload).unwrap();
        run_json(path, &format!("send {process} --key client.key --data-file payload"));
    }
    // The restart moves the scrub back to the first segment.
    cluster.kill_node("storage-0").unwrap();
    let mut bytes = fs::read(get_segment_path(2)).unwrap();
    let offset = bytes.len() / 2;
    bytes[offset] ^= 1;
    fs::write(get_segment_path(2), bytes).unwrap();
    cluster.start_node("storage-0").unwrap();
    cluster.wait_until_ready(TEST_TIMEOUT).unwrap();

    for name in (1..storage_count).map(|index| format!("storage-{index}")) {
        run_json(path, &format!("network {command} {name} --timeout 90"));
        cluster.kill_node(&name).unwrap();
        fs::remove_dir_all(get_data_directory(&name)).unwrap();
    }
    run_json(path, &format!("verify {process} --level full"));
}

#[test]
fn removals_wait_for_the_repair_of_a_damaged_full_copy() {
    check_shrink_to_damaged_node(3, "remove-node");
}

#[test]
fn drained_node_repairs_the_only_remaining_copy() {
    check_shrink_to_damaged_node(2, "drain-node");
}

#[test]
fn removal_without_waiting_needs_an_intact_full_copy() {
    check_shrink_to_damaged_node(2, "remove-node --no-wait");
}
