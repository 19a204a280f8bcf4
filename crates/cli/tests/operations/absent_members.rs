//! A storage tier whose added nodes have not started, or whose members are lost.

use std::fs;
use std::time::Duration;

use veract_client::Client;
use veract_cluster::Layout;
use veract_protocol::{LaneId, NodeRole, ProcessId};

use crate::support::*;
use crate::user::{MINIMAL_LAYOUT, User};

#[tokio::test]
async fn lane_is_reachable_while_all_hosts_of_its_next_replicas_are_down() {
    let directory = ClusterDirectory::new();
    let path = directory.path();
    let roles = [["storage"; 3], ["compute"; 3]].concat().into_iter().chain(["scheduler"; 4]);
    let ports = veract_cluster::reserve_port_pairs(path, 10).unwrap();
    let format_node = |(role, port)| {
        format!("[[nodes]]\nrole = '{role}'\nhosts = ['127.0.0.1']\nport = {port}\n")
    };
    let nodes: String = roles.zip(ports).map(format_node).collect();
    let parameters = "[parameters]\nlane_count = 4\nshard_count = 4\nreplication_factor = 3\n";
    fs::write(path.join("inventory.toml"), format!("{parameters}{nodes}")).unwrap();
    run_json(path, "network init inventory.toml --out .");
    run_json(path, "cluster up --dir .");
    run_json(path, "policy open --key administrator.key");
    let original = directory.open_cluster().unwrap();
    (0..3).for_each(|_| drop(run_json(path, "network add-node --role storage --host 127.0.0.1")));
    let registry = directory.open_cluster().unwrap().registry().clone();
    let has_only_added_nodes = |lane: &LaneId| {
        let active = original.registry().get_replicas(*lane);
        registry.get_replicas(*lane).iter().all(|node| !active.contains(node))
    };
    let lane = registry.parameters().lanes().find(has_only_added_nodes).unwrap();
    let client = Client::new(registry).with_timeout(Duration::from_secs(10));
    let status = client.get_lane_status(lane).await;
    assert!(status.is_ok(), "{status:?}");

    // Workers that start now know no leader.
    for node in original.nodes().iter().filter(|node| node.role != NodeRole::Storage) {
        original.kill_node(&node.name).unwrap();
        original.start_node(&node.name).unwrap();
    }
    let user = User::new(&original);
    let spawn_in_lane = |is_moving: bool| {
        let mut processes =
            std::iter::repeat_with(|| user.spawn_process("example:stress --wait --timeout 90"));
        let get_lane =
            |id: &str| original.registry().get_lane(id.parse::<ProcessId>().unwrap().shard());
        processes.find(|id| (get_lane(id) == lane) == is_moving).unwrap()
    };
    let payload = hex::encode(format!("send {} echo kept", spawn_in_lane(true)));
    user.run_lines(&format!(
        "send {} --wait --timeout 90 --data-hex {payload}",
        spawn_in_lane(false)
    ));
}

#[tokio::test(flavor = "multi_thread")]
async fn last_running_storage_node_is_not_drained_and_serves_if_it_was() {
    let cluster = start_cluster(MINIMAL_LAYOUT);
    let user = User::new(&cluster);
    let (path, process) = (user.directory, user.spawn_process("example:counter --wait"));
    run_json(path, "network add-node --role storage --host 127.0.0.1");
    assert_failure(path, "network drain-node storage-0 --no-wait", 3, "was not drained");

    let client = Client::new(cluster.registry().clone());
    let registry = client.get_current_registry().await.unwrap();
    let key = veract_config::read_key_file(&path.join("administrator.key")).unwrap();
    let change = veract_protocol::MembershipChange::Drain(
        registry.find_node_by_name("storage-0").unwrap().id,
    );
    let command =
        veract_protocol::AdministratorCommand::sign(registry.history_id(), &key, 1, change);
    client.change_membership(command).await.unwrap();
    assert_eq!(user.run_lines(&format!("log {process}")).len(), 1);
    assert_eq!(user.run_lines(&format!("send {process} --wait"))[0]["slot"], 2);
}

/// The restarted node cannot rule out that only it and the lost ones stored a block.
#[test]
fn restart_beside_two_lost_members_of_five_has_two_remedies_that_lose_nothing() {
    for has_keys in [true, false] {
        let cluster = start_cluster(Layout { storage_count: 5, ..SMALL_LAYOUT });
        let user = User::new(&cluster);
        let (path, process) = (user.directory, user.spawn_process("example:counter --wait"));
        for name in ["storage-3", "storage-4"] {
            cluster.kill_node(name).unwrap();
            fs::remove_dir_all(path.join("data").join(name)).unwrap();
        }
        let send = format!("send {process} --wait --timeout 90");
        assert_eq!(user.run_lines(&send)[0]["slot"], 2);
        cluster.kill_node("storage-0").unwrap();
        cluster.start_node("storage-0").unwrap();
        wait_for_report(&cluster, "storage-0");
        if has_keys {
            cluster.start_all_nodes().unwrap();
        } else {
            let accept = "network accept-data-loss --config nodes/storage-0/node.toml";
            assert_failure(path, accept, 2, "may hold later slots: storage-3, storage-4");
            let result = run_json(path, &format!("{accept} --yes"));
            assert_eq!(result["unchecked_nodes"], serde_json::json!(["storage-3", "storage-4"]));
        }
        cluster.wait_until_ready(TEST_TIMEOUT).unwrap();
        assert_eq!(user.run_lines(&send)[0]["slot"], 3);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn drained_node_serves_objects_after_a_restart() {
    let cluster = start_cluster(Layout { storage_count: 4, ..SMALL_LAYOUT });
    let path = &cluster.directory().0;
    run_json(path, "network drain-node storage-0");
    cluster.kill_node("storage-0").unwrap();
    cluster.start_node("storage-0").unwrap();
    let client = Client::new(cluster.registry().clone());
    let node = cluster.registry().find_node_by_name("storage-0").unwrap().id;
    wait_until("the drained node answers", || {
        let request = veract_packets::Request::GetObjects(Vec::new());
        let response = client.request_node(node, LaneId::CONTROL, request);
        tokio::task::block_in_place(|| futures::executor::block_on(response)).is_ok()
    });
    assert_eq!(run_json(path, "network remove-node storage-0")["status"], "removed");
}
