//! Compute units that restart with intact, damaged, old and foreign local states.

use std::fs;
use std::path::Path;
use std::process::Command;

use veract_cluster::{Cluster, LocalNode};
use veract_protocol::NodeRole;

use crate::load::Load;
use crate::monitoring::fetch_path;
use crate::support::*;

pub fn get_counter(unit: &LocalNode, name: &str) -> u64 {
    let (metrics, prefix) =
        (fetch_path(unit, "/metrics").1, format!("veract_compute_{name}_total"));
    let lines = metrics.lines().filter(|line| line.starts_with(&prefix));
    lines.map(|line| line.rsplit_once(' ').unwrap().1.parse::<u64>().unwrap()).sum()
}

fn wait_for_counter(units: &[LocalNode], name: &str) {
    wait_until(name, || units.iter().all(|unit| get_counter(unit, name) > 0));
}

fn restart_units(cluster: &Cluster, units: &[LocalNode], change_disks: impl FnOnce()) {
    units.iter().for_each(|unit| cluster.kill_node(&unit.name).unwrap());
    change_disks();
    units.iter().for_each(|unit| cluster.start_node(&unit.name).unwrap());
    cluster.wait_until_ready(TEST_TIMEOUT).unwrap();
}

pub fn copy_directory(source: &Path, target: &Path) {
    _ = fs::remove_dir_all(target);
    assert!(Command::new("cp").arg("-r").args([source, target]).status().unwrap().success());
}

#[test]
fn units_under_load_restart_with_any_local_states() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let mut units = cluster.nodes();
    units.retain(|node| node.role == NodeRole::Compute);
    let directories = Vec::from_iter(units.iter().map(|unit| unit.data_directory.join("states")));
    let backup = cluster.directory().0.join("old-states");
    let load = Load::start(&cluster);
    wait_for_counter(&units, "local_writes");
    wait_until("a restart uses the local states", || {
        restart_units(&cluster, &units, || copy_directory(&directories[0], &backup));
        load.wait_for_progress();
        let is_used = units.iter().all(|unit| get_counter(unit, "local_restores") > 0);
        wait_for_counter(&units, "local_writes");
        is_used
    });
    assert!(units.iter().all(|unit| get_counter(unit, "failed_local_reads") == 0));

    restart_units(&cluster, &units, || {
        copy_directory(&directories[0], &directories[1]);
        copy_directory(&backup, &directories[0]);
        let journal = directories[2].join("database/0.jnl");
        let mut bytes = fs::read(&journal).unwrap();
        bytes.iter_mut().take(1 << 16).skip(500).step_by(100).for_each(|byte| *byte ^= 1);
        fs::write(journal, &bytes[..bytes.len().min(1 << 16)]).unwrap();
    });
    load.wait_for_progress();
    wait_for_counter(&units[1..2], "failed_local_reads");
    assert_eq!(get_counter(&units[1], "local_restores"), 0);
    wait_for_counter(&units, "local_writes");
    load.finish_and_verify(&cluster);
}
