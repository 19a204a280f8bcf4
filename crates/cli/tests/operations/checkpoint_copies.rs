//! Checkpoints follow their holders to new disks, new nodes and backups.

use std::cmp::Reverse;
use std::fs;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use veract_client::Client;
use veract_cluster::{Cluster, Layout};
use veract_log_store::{MemoryDisk, OfflineObjects};
use veract_node::{CheckpointCopier, CopySources};
use veract_protocol::{NodeRole, ShardId};

use crate::proxy::start_proxy;
use crate::rollbacks::{list_names, list_unready_reasons};
use crate::support::*;
use crate::user::{User, wait_for_checkpoint};

/// Returns a process whose checkpoint at slot 2 no compute unit can store again.
pub fn create_idle_process(cluster: &Cluster, user: &User) -> String {
    let process = wait_for_checkpoint(user);
    (0..3).for_each(|index| cluster.kill_node(&format!("compute-{index}")).unwrap());
    process
}

/// A checkpoint counts once one holder has it, which may be `storage-0`. This copies it to `storage-1`.
pub fn copy_checkpoints_to_second_node(cluster: &Cluster, user: &User) {
    cluster.kill_node("storage-1").unwrap();
    _ = fs::remove_file(
        user.directory.join("data/storage-1").join(veract_node::REFILL_MARKER_NAME),
    );
    cluster.start_node("storage-1").unwrap();
    wait_for_storage_nodes(user, 3);
}

fn assert_checkpoint_is_used(user: &User, process: &str) {
    assert_eq!(user.run_lines(&format!("verify {process} --level segment"))[0]["start_slot"], 2);
}

#[test]
fn checkpoint_survives_the_replacement_of_each_disk_in_turn() {
    let cluster = start_cluster(Layout { checkpoint_slots: Some(2), ..SMALL_LAYOUT });
    let user = User::new(&cluster);
    let process = create_idle_process(&cluster, &user);
    copy_checkpoints_to_second_node(&cluster, &user);
    for name in ["storage-0", "storage-1", "storage-2"] {
        cluster.kill_node(name).unwrap();
        fs::remove_dir_all(user.directory.join("data").join(name)).unwrap();
        cluster.start_node(name).unwrap();
        wait_for_storage_nodes(&user, 3);
        let packs = user.directory.join("data").join(name).join("objects/packs");
        assert!(packs.exists(), "{name} is ready without its checkpoints");
    }
    assert_checkpoint_is_used(&user, &process);
}

/// Starts a network whose only storage node answers after `round_trip`.
fn start_behind_proxy(parameters: &str, round_trip: Duration) -> ClusterDirectory {
    let directory = ClusterDirectory::new();
    let path = directory.path();
    let roles = ["storage", "scheduler", "compute", "compute", "compute"];
    let ports = veract_cluster::reserve_port_pairs(path, roles.len() + 1).unwrap();
    let groups = roles.iter().zip(&ports).map(|(role, port)| {
        format!("[[nodes]]\nrole = '{role}'\nhosts = ['127.0.0.1']\nport = {port}\n")
    });
    let inventory =
        format!("admission = 'open'\n[parameters]\n{parameters}\n") + &String::from_iter(groups);
    fs::write(path.join("inventory.toml"), inventory).unwrap();
    run_json(path, "network init inventory.toml --out .");
    let [registered, hidden] =
        [0, roles.len()].map(|index| SocketAddr::from(([127, 0, 0, 1], ports[index].get())));
    let config_file = path.join("nodes/storage-0/node.toml");
    let config = fs::read_to_string(&config_file).unwrap();
    assert!(config.contains(&registered.to_string()), "{config}");
    fs::write(config_file, config.replace(&registered.to_string(), &hidden.to_string())).unwrap();
    start_proxy(registered.port(), hidden, round_trip, Default::default(), Default::default());
    run_json(path, "cluster up --dir . --timeout 30");
    directory
}

/// The answers of a busy node are as late as these. One round trip per shard would take 51 s.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_disk_is_ready_after_far_fewer_round_trips_than_it_has_shards() {
    const ROUND_TRIP: Duration = Duration::from_millis(200);
    start_behind_proxy("shard_count = 256", ROUND_TRIP);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn backup_takes_far_fewer_round_trips_than_it_has_shards() {
    const ROUND_TRIP: Duration = Duration::from_millis(200);
    let directory = start_behind_proxy("shard_count = 256", ROUND_TRIP);
    let started_at = Instant::now();
    let backup =
        run_json(directory.path(), "backup --config nodes/storage-0/node.toml --out saved");
    let duration = started_at.elapsed();
    assert_eq!(backup["has_all_checkpoints"], true);
    assert!(duration < 128 * ROUND_TRIP, "the backup has taken {duration:?}");
    println!("the backup has taken {duration:?}");
}

#[test]
fn refilling_node_is_not_ready_until_the_only_source_of_a_checkpoint_returns() {
    refill_while_only_source_is_down(|cluster, user, source| {
        cluster.start_node(source).unwrap();
        wait_for_storage_nodes(user, 5);
        true
    });
}

#[test]
fn refilling_node_is_not_ready_until_the_only_source_of_a_checkpoint_is_removed() {
    refill_while_only_source_is_down(|_, user, source| {
        run_json(user.directory, &format!("network remove-node {source} --timeout 90"));
        false
    });
}

#[test]
fn refilling_node_does_not_wait_for_the_freed_checkpoint_of_a_retired_process() {
    let layout = Layout { storage_count: 5, checkpoint_slots: Some(2), ..SMALL_LAYOUT };
    let cluster = start_cluster(layout);
    let (user, registry) = (User::new(&cluster), cluster.registry());
    let process = user.spawn_process("example:counter --controller self");
    (0..2).for_each(|_| drop(user.run_lines(&format!("send {process} --wait"))));
    let wait_for_start = |slot: u64| {
        let arguments = format!("verify {process} --level segment");
        wait_until("the checkpoint counts", || user.run_lines(&arguments)[0]["start_slot"] == slot);
    };
    wait_for_start(2);
    let names = list_names(&cluster, &[NodeRole::Storage]);
    let get_directory = |name: &str| user.directory.join("data").join(name);
    // The nodes lose that checkpoint, as in a collection, and the units keep their states.
    names.iter().for_each(|name| cluster.kill_node(name).unwrap());
    for name in &names {
        _ = fs::remove_dir_all(get_directory(name).join("objects"));
        cluster.start_node(name).unwrap();
    }
    wait_for_storage_nodes(&user, 5);
    user.run_lines(&format!("retire {process} --timeout 90"));
    user.run_lines(&format!("send {process}"));
    wait_for_start(4);
    (0..3).for_each(|index| cluster.kill_node(&format!("compute-{index}")).unwrap());

    let holders = registry.get_object_holders(process.parse().unwrap());
    let mut holders =
        Vec::from_iter(holders.iter().map(|id| &registry.get_node(*id).unwrap().name));
    holders.sort_by_key(|name| get_pack_size(&user, name));
    let (emptied, stopped) = (holders[0], holders[1]);
    [emptied, stopped].iter().for_each(|name| cluster.kill_node(name).unwrap());
    fs::remove_dir_all(get_directory(emptied)).unwrap();
    cluster.start_node(emptied).unwrap();
    let url = cluster.find_node(emptied).unwrap().http_url;
    wait_until("the emptied holder is ready", || {
        veract_cluster::fetch_report(&url, registry.network_id()).is_ok_and(|report| report.ready)
    });
    assert!(get_pack_size(&user, emptied) > 0);
}

/// `end_outage` gets the source's name, and returns whether the checkpoint is available afterwards.
fn refill_while_only_source_is_down(end_outage: impl Fn(&Cluster, &User, &str) -> bool) {
    let layout = Layout { storage_count: 5, checkpoint_slots: Some(2), ..SMALL_LAYOUT };
    let cluster = start_cluster(layout);
    let (user, registry) = (User::new(&cluster), cluster.registry());
    let process = create_idle_process(&cluster, &user);
    let holders = registry.get_object_holders(process.parse().unwrap());
    let [holder, source] = [0, 1].map(|index| registry.get_node(holders[index]).unwrap());
    let get_path = |name: &str, file: &str| user.directory.join("data").join(name).join(file);
    let saved_objects = user.directory.join("saved-objects");

    // No running node ever has the objects, so none can copy them before `source` is down.
    cluster.kill_all_nodes().unwrap();
    let mut names = list_names(&cluster, &[NodeRole::Storage]);
    names.sort_by_key(|name| Reverse(get_pack_size(&user, name)));
    fs::rename(get_path(&names[0], "objects"), &saved_objects).unwrap();
    for name in &names {
        _ = fs::remove_dir_all(get_path(name, "objects"));
        cluster.start_node(name).unwrap();
    }
    wait_for_storage_nodes(&user, 5);
    cluster.kill_node(&source.name).unwrap();
    _ = fs::remove_dir_all(get_path(&source.name, "objects"));
    fs::rename(saved_objects, get_path(&source.name, "objects")).unwrap();

    cluster.kill_node(&holder.name).unwrap();
    fs::remove_dir_all(user.directory.join("data").join(&holder.name)).unwrap();
    cluster.start_node(&holder.name).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::new(registry.clone()) });
    let fetch_observation = || {
        let answer = runtime.block_on(veract_health::fetch_answer(&client, holder.id));
        answer.ok().map(|answer| answer.observation)
    };
    wait_until("the holder has made its first attempts", || {
        fetch_observation().is_some_and(|observation| {
            assert!(!observation.report.ready, "the holder is ready without the checkpoint");
            let repair = observation.object_repair.unwrap_or_default();
            repair.is_refilling && repair.unavailable_sources.contains(&source.id)
        })
    });
    let is_available = end_outage(&cluster, &user, &source.name);
    wait_until("the holder is ready", || {
        fetch_observation().is_some_and(|observation| observation.report.ready)
    });
    assert_eq!(get_pack_size(&user, &holder.name) > 0, is_available);
}

/// Returns the size of the first pack of the storage node `name`, or 0 if it has none.
fn get_pack_size(user: &User, name: &str) -> u64 {
    let path = user.directory.join(format!("data/{name}/objects/packs/0000000000.pack"));
    fs::metadata(path).map_or(0, |pack| pack.len())
}

#[test]
fn removal_waits_until_the_checkpoints_are_on_other_nodes() {
    remove_only_holder(|_, _| ());
}

#[test]
fn removal_waits_for_the_checkpoints_of_a_node_that_was_briefly_down() {
    remove_only_holder(|cluster, name| {
        cluster.kill_node(name).unwrap();
        run_json(&cluster.directory().0, &format!("network drain-node {name} --timeout 90"));
        // The outage makes the new holder's retry interval longer than a removal.
        std::thread::sleep(std::time::Duration::from_secs(7));
        cluster.start_node(name).unwrap();
        wait_until("the node answers", || list_unready_reasons(cluster, name).is_some());
    });
}

/// The node that is drained has the only copy, and is a holder until then. `disturb_node` gets its name.
fn remove_only_holder(disturb_node: impl Fn(&Cluster, &str)) {
    let layout = Layout { storage_count: 4, checkpoint_slots: Some(2), ..SMALL_LAYOUT };
    let cluster = start_cluster(layout);
    let (user, registry) = (User::new(&cluster), cluster.registry());
    let process = create_idle_process(&cluster, &user);
    let holders = registry.get_object_holders(process.parse().unwrap());
    let mut names = Vec::from_iter(holders.iter().map(|id| &registry.get_node(*id).unwrap().name));
    let get_pack =
        |name: &str| user.directory.join(format!("data/{name}/objects/packs/0000000000.pack"));
    // On a loaded machine, a slow holder may have missed the upload.
    names.sort_by_key(|name| Reverse(fs::metadata(get_pack(name)).map_or(0, |pack| pack.len())));
    names[1..].iter().for_each(|name| _ = fs::remove_file(get_pack(name)));
    disturb_node(&cluster, names[0]);
    run_json(user.directory, &format!("network remove-node {} --timeout 90", names[0]));
    cluster.kill_node(names[0]).unwrap();
    assert_checkpoint_is_used(&user, &process);
}

/// Waits until `count` storage nodes have caught up in every lane.
fn wait_for_storage_nodes(user: &User, count: u64) {
    wait_until("the storage nodes have caught up", || {
        let output = user.build_command("network status").output().unwrap();
        let status: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        let is_complete = |lane: &serde_json::Value| lane["ready_replica_count"] == count;
        status["lanes"].as_array().is_some_and(|lanes| lanes.iter().all(is_complete))
    });
}

/// Returns a running storage node without objects, which is no holder of the idle `process`.
fn prepare_node_without_objects(cluster: &Cluster, user: &User, process: &str) -> String {
    let (registry, names) = (cluster.registry(), list_names(cluster, &[NodeRole::Storage]));
    let holders = &registry.get_object_holders(process.parse().unwrap())[..3];
    let is_holder = |name: &str| holders.contains(&registry.find_node_by_name(name).unwrap().id);
    let name = names.iter().find(|name| !is_holder(name)).unwrap();
    // On a loaded machine, the node may have got a copy in place of a slow holder.
    cluster.kill_node(name).unwrap();
    _ = fs::remove_dir_all(user.directory.join("data").join(name).join("objects"));
    cluster.start_node(name).unwrap();
    wait_for_storage_nodes(user, names.len() as u64);
    name.clone()
}

#[test]
fn backup_of_one_node_of_five_keeps_every_checkpoint() {
    let layout = Layout { storage_count: 5, checkpoint_slots: Some(2), ..SMALL_LAYOUT };
    let cluster = start_cluster(layout);
    let (user, registry) = (User::new(&cluster), cluster.registry());
    let process = wait_for_checkpoint(&user);
    let state = user.run_lines(&format!("state {process} --slot 2")).remove(0);
    let state_root = state["state_root"].as_str().unwrap().parse().unwrap();
    (0..3).for_each(|index| cluster.kill_node(&format!("compute-{index}")).unwrap());
    let source = prepare_node_without_objects(&cluster, &user, &process);
    run_json(user.directory, &format!("backup --config nodes/{source}/node.toml --out saved"));
    assert!(!user.directory.join("data").join(source).join("objects/packs").exists());
    let names = list_names(&cluster, &[NodeRole::Storage]);
    cluster.kill_all_nodes().unwrap();
    fs::remove_dir_all(user.directory.join("data")).unwrap();
    for name in &names {
        let config = format!("--config nodes/{name}/node.toml");
        run_json(user.directory, &format!("restore saved {config}"));
        run_json(user.directory, &format!("network accept-data-loss {config} --yes"));
        cluster.start_node(name).unwrap();
    }
    wait_for_storage_nodes(&user, 5);
    let has_root_object = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(registry.clone());
        client.get_objects(process.parse().unwrap(), &[state_root]).await.is_ok()
    });
    assert!(has_root_object);
}

/// An issue in `docs/known-issues.md` or the README.
#[test]
fn backup_of_one_node_of_a_stopped_network_keeps_every_checkpoint() {
    let layout = Layout { storage_count: 4, checkpoint_slots: Some(2), ..SMALL_LAYOUT };
    let cluster = start_cluster(layout);
    let user = User::new(&cluster);
    let process = create_idle_process(&cluster, &user);
    let source = prepare_node_without_objects(&cluster, &user, &process);
    cluster.kill_all_nodes().unwrap();
    run_json(user.directory, &format!("backup --config nodes/{source}/node.toml --out saved"));
    expect_failure!(assert!(user.directory.join("saved/objects/packs").exists()));
}

/// One process at a time takes about five round trips.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn checkpoints_of_many_processes_share_their_round_trips() {
    const ROUND_TRIP: Duration = Duration::from_millis(100);
    const PROCESS_COUNT: u32 = 16;
    let directory =
        start_behind_proxy("lane_count = 1\nshard_count = 1\ncheckpoint_slots = 2", ROUND_TRIP);
    let user = User { directory: directory.path() };
    run_json(user.directory, "key generate --out user.key");
    std::thread::scope(|scope| {
        (0..PROCESS_COUNT).for_each(|_| _ = scope.spawn(|| wait_for_checkpoint(&user)));
    });
    let registry = veract_config::read_registry(&user.directory.join("network.toml")).unwrap();
    let objects =
        OfflineObjects::open(Arc::new(MemoryDisk::new(1)), registry.network_id()).unwrap();
    let client = Client::new(registry);
    client.refresh_registry().await.unwrap();
    let started_at = Instant::now();
    let outcome = tokio::task::block_in_place(|| {
        CheckpointCopier::new(&client, &objects).copy_shard(
            ShardId(0),
            CopySources::Holders,
            |_, _| Ok(true),
        )
    });
    let duration = started_at.elapsed();
    assert!(outcome.unwrap().copied_bytes > 0);
    assert!(duration < 2 * ROUND_TRIP * PROCESS_COUNT, "the copy has taken {duration:?}");
    println!("the copy has taken {duration:?}");
}
