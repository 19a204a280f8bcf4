//! Replacing nodes under load.

use veract_cluster::Layout;
use veract_config::{apply_registry_file, read_key_file};
use veract_transport::{Connector, TransportError};

use crate::load::Load;
use crate::support::*;

fn replace_one_node_of_each_role(layout_arguments: &str) {
    let directory = ClusterDirectory::new();
    let path = directory.path();
    run_json(path, &format!("cluster up --dir . --schedulers 2 --compute 3 {layout_arguments}"));
    let cluster = directory.open_cluster().unwrap();
    let load = Load::start(&cluster);
    for role in ["storage", "scheduler", "compute"] {
        run_json(
            path,
            &format!("network add-node --role {role} --host 127.0.0.1 --name new-{role}"),
        );
        run_json(path, "cluster up --dir .");
        load.wait_for_progress();
        let removed = run_json(path, &format!("network remove-node {role}-0 --timeout 90"));
        assert_eq!(removed["status"], "removed");
        load.wait_for_progress();
        cluster.kill_node(&format!("{role}-0")).unwrap();
    }

    // The new nodes must be able to start while the storage tier is down.
    directory.open_cluster().unwrap().kill_all_nodes().unwrap();
    let status = run_json(path, "cluster up --dir .");
    assert_eq!(status["nodes"].as_array().unwrap().len(), cluster.nodes().len());
    // Progress without these three shows that the new nodes do their share of the work.
    for name in ["storage-1", "scheduler-1", "compute-1"] {
        cluster.kill_node(name).unwrap();
    }
    load.finish_and_verify(&cluster);
}

#[test]
fn history_verifies_from_genesis_after_replacing_a_node_of_each_role() {
    replace_one_node_of_each_role("--storage 3");
}

#[test]
fn nodes_are_replaceable_under_partial_replication() {
    replace_one_node_of_each_role("--storage 4 --replication-factor 3");
}

#[test]
fn node_with_an_operators_key_starts_from_the_genesis_file_alone() {
    let directory = ClusterDirectory::new();
    let path = directory.path();
    run_json(path, "cluster up --dir . --schedulers 1 --compute 3 --storage 3");
    let key = run_json(path, "key generate --out nodes/acme/node.key")["public_key"].clone();
    let key = key.as_str().unwrap();
    run_json(
        path,
        &format!("network add-node --role storage --host 127.0.0.1 --name acme --public-key {key}"),
    );
    // The node gets its own copy of the genesis file, with no registry file beside it.
    std::fs::copy(path.join("network.toml"), path.join("nodes/acme/network.toml")).unwrap();
    let config_file = path.join("nodes/acme/node.toml");
    let config = std::fs::read_to_string(&config_file).unwrap();
    assert!(config.contains("../../network.toml"));
    std::fs::write(config_file, config.replace("../../network.toml", "network.toml")).unwrap();
    run_json(path, "cluster up --dir .");
    assert_eq!(wait_for_healthy_status(path)["lanes"][0]["ready_replica_count"], 4);
}

/// Every other storage node that the old disk names has been removed.
#[test]
fn survivor_with_an_old_disk_adopts_the_registry_of_the_nodes_that_replaced_its_peers() {
    let directory = ClusterDirectory::new();
    let path = directory.path();
    run_json(path, "cluster up --dir . --schedulers 1 --compute 3 --storage 3");
    let cluster = directory.open_cluster().unwrap();
    let data_directory = cluster.find_node("storage-2").unwrap().data_directory;
    cluster.kill_node("storage-2").unwrap();
    std::fs::rename(&data_directory, path.join("old-disk")).unwrap();
    for index in 0..2 {
        run_json(
            path,
            &format!("network add-node --role storage --host 127.0.0.1 --name new-{index}"),
        );
        run_json(path, "cluster up --dir .");
        run_json(path, &format!("network remove-node storage-{index} --timeout 90"));
        cluster.kill_node(&format!("storage-{index}")).unwrap();
    }
    cluster.kill_node("storage-2").unwrap();
    std::fs::remove_dir_all(&data_directory).unwrap();
    std::fs::rename(path.join("old-disk"), &data_directory).unwrap();
    // Its copy of the genesis file has no registry file beside it.
    std::fs::copy(path.join("network.toml"), path.join("nodes/storage-2/network.toml")).unwrap();
    let config_file = path.join("nodes/storage-2/node.toml");
    let config = std::fs::read_to_string(&config_file).unwrap();
    assert!(config.contains("../../network.toml"));
    std::fs::write(config_file, config.replace("../../network.toml", "network.toml")).unwrap();
    run_json(path, "cluster up --dir . --timeout 60");
    assert_eq!(wait_for_healthy_status(path)["lanes"][0]["ready_replica_count"], 3);
}

#[test]
fn invalid_changes_name_their_cause_and_change_nothing() {
    let cluster = start_cluster(Layout { scheduler_count: 1, ..SMALL_LAYOUT });
    let directory = &cluster.directory().0;
    for (arguments, expected_text) in [
        ("remove-node scheduler-0", "needs at least 1"),
        ("drain-node compute-0", "needs at least 3"),
        ("remove-node absent", "no node is named"),
        ("add-node --role compute --host 127.0.0.1 --name storage-0", "is in use"),
        ("add-node --role database --host 127.0.0.1", "expected one of"),
    ] {
        assert_failure(directory, &format!("network {arguments}"), 2, expected_text);
    }
    let registry = tokio::runtime::Runtime::new()
        .unwrap()
        .block_on(veract_client::Client::new(cluster.registry().clone()).refresh_registry());
    assert_eq!(registry.unwrap().command_count(), 0);
}

#[test]
fn restarted_node_refuses_a_removed_key_while_storage_is_down() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let directory = cluster.directory();
    run_json(&directory.0, "network remove-node scheduler-1 --no-wait");
    std::fs::remove_file(directory.0.join("network.registry")).unwrap();
    let cache_file =
        cluster.find_node("compute-0").unwrap().data_directory.join("network.registry");
    wait_until("the removal is cached", || {
        let registry = apply_registry_file(cluster.registry().clone(), &cache_file).unwrap();
        !registry.find_node_by_name("scheduler-1").unwrap().can_connect()
    });
    cluster.kill_all_nodes().unwrap();
    cluster.start_node("compute-0").unwrap();

    let (runtime, registry) = (tokio::runtime::Runtime::new().unwrap(), cluster.registry());
    let unit = registry.find_node_by_name("compute-0").unwrap();
    let connect_as = |name| {
        let key = read_key_file(&directory.node_key_file(name)).unwrap();
        let connector = Connector::authenticated(registry.network_id(), &key);
        runtime
            .block_on(async { connector.connect(&unit.address, unit.public_key).await.map(drop) })
    };
    wait_until("the unit listens", || connect_as("scheduler-0").is_ok());
    assert!(matches!(connect_as("scheduler-1"), Err(TransportError::Refused(_))));
}
