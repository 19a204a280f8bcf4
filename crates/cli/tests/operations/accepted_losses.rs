//! A network goes on after an operator has accepted the loss of every copy of a segment.

use std::fs;
use std::sync::Arc;

use tokio::runtime::Runtime;
use veract_client::Client;
use veract_cluster::{Cluster, Layout};
use veract_log_store::{DirectoryDisk, ObjectRepository, OfflineObjects};
use veract_node::{CheckpointCopier, CopySources};
use veract_protocol::{LaneId, ProcessId};

use crate::rollbacks::list_unready_reasons;
use crate::support::*;
use crate::user::{MINIMAL_LAYOUT, User, wait_for_checkpoint};

const DATA_LOSS_OVERRIDE_COMMAND: &str =
    "network accept-data-loss --config nodes/storage-0/node.toml --yes";

#[test]
fn units_become_ready_after_an_accepted_loss_of_segments() {
    continue_after_segment_loss(MINIMAL_LAYOUT, |user| {
        user.spawn_process("example:counter --wait")
    });
}

#[test]
fn storage_node_becomes_ready_after_an_accepted_loss_of_a_checkpoint_record() {
    let layout = Layout { checkpoint_slots: Some(2), ..MINIMAL_LAYOUT };
    continue_after_segment_loss(layout, wait_for_checkpoint);
}

#[test]
fn backup_keeps_a_checkpoint_whose_slot_is_in_an_accepted_loss() {
    let cluster = start_cluster(Layout { checkpoint_slots: Some(2), ..MINIMAL_LAYOUT });
    let user = User::new(&cluster);
    let process = user.spawn_process("example:counter --wait");
    let lane = get_lane(&cluster, &process);
    let neighbor = spawn_in_lane(&cluster, &user, lane);
    // Slot 2 is in the first segment. Its checkpoint is recorded after that segment is sealed.
    kill_units(&cluster);
    (0..2).for_each(|_| drop(user.run_lines(&format!("send {process} --timeout 90"))));
    seal_first_segment(&cluster, &user, &neighbor);
    run_json(user.directory, "cluster up --dir . --timeout 90");
    let arguments = format!("verify {process} --level segment");
    wait_until("the checkpoint counts", || user.run_lines(&arguments)[0]["start_slot"] == 2);
    let state = user.run_lines(&format!("state {process} --slot 2")).remove(0);
    let state_root = state["state_root"].as_str().unwrap().parse().unwrap();
    run_json(user.directory, "cluster down --dir .");
    accept_loss_of_first_segment(&cluster, &user, lane);
    wait_until("the lanes are ready", || {
        list_unready_reasons(&cluster, "storage-0").is_some_and(|reasons| reasons.is_empty())
    });

    let backup = run_json(user.directory, "backup --config nodes/storage-0/node.toml --out saved");
    assert_eq!(backup["has_all_checkpoints"], true);
    let disk = Arc::new(DirectoryDisk::open(&user.directory.join("saved"), &[]).unwrap());
    let objects = OfflineObjects::open(disk, cluster.registry().network_id()).unwrap();
    assert!(objects.get_objects(&[state_root]).unwrap()[0].is_some());
}

#[test]
fn only_start_of_the_slots_after_an_accepted_loss_outlives_a_retirement() {
    let cluster = start_cluster(Layout { checkpoint_slots: Some(2), ..MINIMAL_LAYOUT });
    let user = User::new(&cluster);
    let (path, process) = (user.directory, user.spawn_process("example:counter --controller self"));
    seal_first_segment(&cluster, &user, &process);
    (0..4).for_each(|_| drop(user.run_lines(&format!("send {process} --wait --timeout 90"))));
    assert_eq!(user.run_lines(&format!("retire {process}"))[0]["slot"], 46);
    user.run_lines(&format!("send {process}"));
    let verify = |options: &str| {
        user.run_lines(&format!("verify {process} --level segment{options}")).remove(0)
    };
    wait_until("the retirement counts", || verify("")["start_slot"] == 46);
    let expected_root = verify(" --slot 45")["state_root"].clone();
    run_json(path, "cluster down --dir .");
    accept_loss_of_first_segment(&cluster, &user, get_lane(&cluster, &process));
    wait_until("the lanes are ready", || {
        list_unready_reasons(&cluster, "storage-0").is_some_and(|reasons| reasons.is_empty())
    });

    // A copy takes exactly the states that a collection keeps.
    let network_id = cluster.registry().network_id();
    let disk = Arc::new(DirectoryDisk::open(&path.join("kept"), &[]).unwrap());
    let (objects, runtime) =
        (OfflineObjects::open(disk, network_id).unwrap(), Runtime::new().unwrap());
    let _runtime_guard = runtime.enter();
    let (client, shard) =
        (Client::new(cluster.registry().clone()), process.parse::<ProcessId>().unwrap().shard());
    CheckpointCopier::new(&client, &objects)
        .copy_shard(shard, CopySources::AllNodes, |_, _| Ok(true))
        .unwrap();
    drop(objects);
    cluster.kill_node("storage-0").unwrap();
    fs::remove_dir_all(path.join("data/storage-0/objects")).unwrap();
    fs::rename(path.join("kept/objects"), path.join("data/storage-0/objects")).unwrap();
    cluster.start_node("storage-0").unwrap();
    let report = verify(" --slot 45");
    assert_eq!(report["state_root"], expected_root);
    assert!(report["start_slot"].as_u64() < Some(44), "{report}");

    // The log is so short that a unit looks for that checkpoint only after a read has failed.
    run_json(path, "cluster up --dir . --timeout 90");
    let state = user.run_lines(&format!("state {process} --slot 45 --timeout 2")).remove(0);
    assert_eq!(state["state_root"], expected_root);

    let report = run_json(path, "audit");
    assert_eq!((&report["is_complete"], &report["violation_count"]), (&false.into(), &0.into()));
    assert_eq!(report["lost_blocks"][0]["first_height"], 1, "{report}");
    let [replayed_count, skipped_count] =
        ["slot_count", "skipped_slot_count"].map(|key| report[key].as_u64().unwrap());
    assert!(replayed_count >= 3 && replayed_count + skipped_count == 47, "{report}");
}

#[test]
fn backup_and_restore_report_the_heights_of_an_accepted_loss() {
    let cluster = start_cluster(MINIMAL_LAYOUT);
    let user = User::new(&cluster);
    let (path, process) = (user.directory, user.spawn_process("example:counter --wait"));
    let (lane, config) = (get_lane(&cluster, &process), "--config nodes/storage-0/node.toml");
    kill_units(&cluster);
    seal_first_segment(&cluster, &user, &process);
    let intact = run_json(path, &format!("backup {config} --out monday"));
    accept_loss_of_first_segment(&cluster, &user, lane);
    user.run_lines(&format!("send {process} --timeout 90"));
    let backup = run_json(path, &format!("backup {config} --out tuesday"));
    assert_eq!(backup["lost_heights"][lane.to_string()][0][0], 1, "{backup}");
    assert_eq!(intact["lost_heights"], serde_json::json!({}));

    run_json(path, "cluster down --dir .");
    fs::remove_file(path.join(format!("data/storage-0/lane-{lane}/snapshot"))).unwrap();
    assert_failure(path, &format!("backup {config} --out wednesday"), 1, "has no snapshot after");
    let arguments = format!("restore monday tuesday {config}");
    assert_failure(path, &arguments, 1, "which the backup monday holds");
    let incomplete_arguments = format!("{arguments} --allow-incomplete");
    let arguments = format!("restore tuesday {config}");
    for arguments in [&incomplete_arguments, &arguments] {
        fs::remove_dir_all(path.join("data/storage-0")).unwrap();
        assert_eq!(run_json(path, arguments)["lost_heights"], backup["lost_heights"]);
    }
    fs::remove_dir_all(path.join("data/storage-0")).unwrap();
    let text = String::from_utf8(build_command(path, &arguments).output().unwrap().stdout).unwrap();
    assert!(text.contains(&format!("lane {lane}, heights 1 to ")), "{text}");
}

#[test]
fn units_become_ready_after_an_accepted_loss_of_a_segment_and_its_index() {
    let cluster = start_cluster(MINIMAL_LAYOUT);
    let user = User::new(&cluster);
    let (path, process) = (user.directory, user.spawn_process("example:counter --wait"));
    let lane = get_lane(&cluster, &process);
    kill_units(&cluster);
    seal_first_segment(&cluster, &user, &process);
    cluster.kill_node("storage-0").unwrap();
    fs::remove_dir_all(path.join(format!("data/storage-0/lane-{lane}/index"))).unwrap();
    accept_loss_of_first_segment(&cluster, &user, lane);
    run_json(path, "cluster up --dir . --timeout 90");

    // No slot of this process is in the lost segment.
    let neighbor = spawn_in_lane(&cluster, &user, lane);
    assert_eq!(user.run_lines(&format!("send {neighbor} --wait --timeout 90"))[0]["slot"], 2);

    (0..2).for_each(|_| seal_first_segment(&cluster, &user, &process));
    let third_segment =
        path.join(format!("data/storage-0/lane-{lane}/segments/0000000002.segment"));
    wait_until("the second segment is committed", || third_segment.exists());
    assert_eq!(user.run_lines(&format!("log {neighbor} --timeout 90")).len(), 2);
    wait_until("the status names the lost blocks", || {
        let status = user.build_command("network status").output().unwrap();
        String::from_utf8_lossy(&status.stdout).contains("blocks_lost")
    });
    wait_until("the status names the process that cannot settle", || {
        let status = user.build_command("network status").output().unwrap();
        let text = String::from_utf8_lossy(&status.stdout);
        text.contains(r#""can_settle":false"#) && text.contains("process_stalled")
    });
}

#[test]
fn empty_disks_are_refilled_after_an_accepted_loss() {
    for replication_factor in [None, Some(3)] {
        let cluster = start_cluster(Layout { replication_factor, ..SMALL_LAYOUT });
        let user = User::new(&cluster);
        let (path, process) = (user.directory, user.spawn_process("example:counter --wait"));
        let lane = get_lane(&cluster, &process);
        seal_first_segment(&cluster, &user, &process);
        accept_loss_of_first_segment(&cluster, &user, lane);
        run_json(path, "cluster up --dir . --timeout 90");
        let neighbor = spawn_in_lane(&cluster, &user, lane);
        for name in list_storage_names(&cluster) {
            cluster.kill_node(&name).unwrap();
            fs::remove_dir_all(path.join("data").join(name)).unwrap();
            run_json(path, "cluster up --dir . --timeout 90");
        }
        assert_eq!(user.run_lines(&format!("send {neighbor} --wait --timeout 90"))[0]["slot"], 2);
        assert_eq!(user.run_lines(&format!("verify {neighbor}"))[0]["valid"], true);
        let backup = run_json(path, "backup --config nodes/storage-0/node.toml --out saved");
        // An empty node derives the first block of a generation itself, and keeps it.
        let lost_heights = &backup["lost_heights"][lane.to_string()][0];
        let [first, last] = [0, 1].map(|index| lost_heights[index].as_u64().unwrap());
        assert!(first < 10 && last > 20, "{backup}");
    }
}

#[test]
fn module_in_an_accepted_loss_can_be_uploaded_again() {
    let cluster = start_cluster(MINIMAL_LAYOUT);
    let user = User::new(&cluster);
    user.spawn_process("example:counter --wait");
    for index in 0..10 {
        // A custom section of 4 MiB with an empty name.
        let section = [&[0, 0x80, 0x80, 0x80, 2, 0][..], &vec![index; (4 << 20) - 1]].concat();
        let module = [veract_examples::COUNTER.bytes, &section].concat();
        fs::write(user.directory.join("large.wasm"), module).unwrap();
        user.spawn_process("large.wasm --timeout 90");
    }
    wait_for_seal(&cluster, LaneId::CONTROL);
    accept_loss_of_first_segment(&cluster, &user, LaneId::CONTROL);
    run_json(user.directory, "cluster up --dir . --timeout 90");
    let report = run_json(user.directory, "audit");
    assert!(report["skipped_slot_count"].as_u64() > Some(0), "{report}");
    let process = user.spawn_process("example:counter --wait --timeout 90");
    assert_eq!(user.run_lines(&format!("verify {process}"))[0]["valid"], true);
}

fn list_storage_names(cluster: &Cluster) -> Vec<String> {
    let names = cluster.nodes().into_iter().map(|node| node.name);
    names.filter(|name| name.starts_with("storage")).collect()
}

pub fn get_lane(cluster: &Cluster, process: &str) -> LaneId {
    cluster.registry().get_lane(process.parse::<ProcessId>().unwrap().shard())
}

pub fn spawn_in_lane(cluster: &Cluster, user: &User, lane: LaneId) -> String {
    let mut processes = std::iter::repeat_with(|| user.spawn_process("example:counter --wait"));
    processes.find(|process| get_lane(cluster, process) == lane).unwrap()
}

fn kill_units(cluster: &Cluster) {
    (0..3).for_each(|index| cluster.kill_node(&format!("compute-{index}")).unwrap());
}

/// Sends messages to `process` until its lane has a sealed segment and a snapshot.
fn seal_first_segment(cluster: &Cluster, user: &User, process: &str) {
    fs::write(user.directory.join("payload"), vec![0; 1 << 20]).unwrap();
    let arguments = format!("send {process} --data-file payload --timeout 90");
    (0..40).for_each(|_| drop(user.run_lines(&arguments)));
    wait_for_seal(cluster, get_lane(cluster, process));
}

fn wait_for_seal(cluster: &Cluster, lane: LaneId) {
    // The segment's file exists before the manifest commits it. Its removal until then is no loss.
    let names = [format!("manifests/{lane}.manifest"), format!("lane-{lane}/snapshot")];
    for node in list_storage_names(cluster) {
        let data = cluster.directory().0.join("data").join(node);
        wait_until("a manifest and a snapshot exist", || {
            names.iter().all(|name| data.join(name).exists())
        });
    }
}

/// Leaves the storage nodes starting, with the saved acceptance.
fn accept_loss_of_first_segment(cluster: &Cluster, user: &User, lane: LaneId) {
    let names = list_storage_names(cluster);
    let get_directory = |name| user.directory.join(format!("data/{name}/lane-{lane}"));
    for name in &names {
        cluster.kill_node(name).unwrap();
        fs::remove_file(get_directory(name).join("segments/0000000000.segment")).unwrap();
    }
    names.iter().for_each(|name| cluster.start_node(name).unwrap());
    wait_until("the nodes have saved the acceptance", || {
        let mut waiting =
            names.iter().filter(|name| !get_directory(name).join("accepted-losses").exists());
        let accept_loss = |name| {
            let arguments =
                format!("network accept-data-loss --config nodes/{name}/node.toml --yes");
            user.build_command(&arguments).output().unwrap();
        };
        waiting.clone().for_each(accept_loss);
        waiting.next().is_none()
    });
    names.iter().for_each(|name| cluster.kill_node(name).unwrap());
    names.iter().for_each(|name| cluster.start_node(name).unwrap());
}

fn continue_after_segment_loss(layout: Layout, create_process: fn(&User) -> String) {
    let cluster = start_cluster(layout);
    let user = User::new(&cluster);
    let (path, process) = (user.directory, create_process(&user));
    // No cursor covers the blocks that are lost.
    kill_units(&cluster);
    let lane = get_lane(&cluster, &process);
    seal_first_segment(&cluster, &user, &process);
    accept_loss_of_first_segment(&cluster, &user, lane);
    user.run_lines(&format!("send {process} --timeout 90"));

    run_json(path, "cluster up --dir . --timeout 90");
    let neighbor = spawn_in_lane(&cluster, &user, lane);

    run_json(path, "backup --config nodes/storage-0/node.toml --out saved");
    run_json(path, "cluster down --dir .");
    fs::remove_dir_all(path.join("data/storage-0")).unwrap();
    run_json(path, "restore saved --config nodes/storage-0/node.toml");
    run_json(path, DATA_LOSS_OVERRIDE_COMMAND);
    run_json(path, "cluster up --dir . --timeout 90");
    let marker = path.join("data/storage-0").join(veract_node::REFILL_MARKER_NAME);
    wait_until("the node has checked all its objects", || marker.exists());
    assert_eq!(user.run_lines(&format!("send {neighbor} --wait --timeout 90"))[0]["slot"], 2);
    run_json(path, "cluster down --dir .");
}

/// The units' last full cursors are in the lost segment, so they execute every process from slot 1.
#[test]
fn process_with_a_checkpoint_after_an_accepted_loss_executes_again() {
    let cluster = start_cluster(Layout { checkpoint_slots: Some(2), ..MINIMAL_LAYOUT });
    let user = User::new(&cluster);
    let (path, process) = (user.directory, user.spawn_process("example:counter --wait"));
    seal_first_segment(&cluster, &user, &process);
    (0..4).for_each(|_| drop(user.run_lines(&format!("send {process} --wait --timeout 90"))));
    let get_start_slot =
        || user.run_lines(&format!("verify {process} --level segment"))[0]["start_slot"].clone();
    wait_until("the checkpoint counts", || get_start_slot().as_u64() > Some(41));
    kill_units(&cluster);
    accept_loss_of_first_segment(&cluster, &user, get_lane(&cluster, &process));
    run_json(path, "cluster up --dir . --timeout 90");
    assert!(get_start_slot().as_u64() > Some(41));
    let output =
        user.build_command(&format!("send {process} --wait --timeout 10")).output().unwrap();
    expect_failure!(assert!(output.status.success()));
}
