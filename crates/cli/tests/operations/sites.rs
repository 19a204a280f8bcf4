//! Sites from the inventory and from commands.

use serde_json::Value;
use veract_cluster::reserve_port_pairs;

use crate::load::Load;
use crate::support::*;

/// Returns the sites that `network status` shows for its `nodes` or `lanes`.
fn list_sites(directory: &ClusterDirectory, key: &str) -> Vec<String> {
    let output = build_command(directory.path(), "network status --json").output().unwrap();
    let status: Value = serde_json::from_slice(&output.stdout).unwrap();
    let rows = status[key].as_array().unwrap().iter();
    rows.map(|row| row["site"].as_str().unwrap_or("none").to_owned()).collect()
}

#[test]
fn sites_of_the_inventory_apply_at_the_first_start_and_change_under_load() {
    let directory = ClusterDirectory::new();
    let path = directory.path();
    let mut ports = reserve_port_pairs(path, 9).unwrap().into_iter();
    let mut inventory = String::from("admission = 'open'\n");
    for site in ["EU", "us", "asia"] {
        for (role, port) in ["scheduler", "compute", "storage"].into_iter().zip(&mut ports) {
            inventory += &format!(
                "[[nodes]]\nrole = '{role}'\nhosts = ['127.0.0.1']\nport = {port}\nsite = '{site}'\n"
            );
        }
    }
    std::fs::write(path.join("inventory.toml"), inventory).unwrap();
    run_json(path, "network init inventory.toml --out .");
    run_json(path, "cluster up --dir .");
    let expected = ["eu", "eu", "eu", "us", "us", "us", "asia", "asia", "asia"];
    wait_until("the sites are recorded", || list_sites(&directory, "nodes") == expected);
    assert_eq!(list_sites(&directory, "lanes")[..3], ["asia", "eu", "us"]);

    let cluster = directory.open_cluster().unwrap();
    let load = Load::start(&cluster);
    run_json(path, "network add-node --role compute --host 127.0.0.1 --site eu");
    run_json(path, "cluster up --dir .");
    load.wait_for_progress();
    assert_failure(path, "network set-site eu=compute-9", 2, "no node is named");
    assert_failure(path, "network set-site e/u=compute-0", 2, "lowercase letters");
    let result = run_json(path, "network set-site US=compute-2 =scheduler-2,storage-2");
    assert_eq!(result["lane_sites"], serde_json::json!(["eu", "eu", "us"]));
    assert_eq!(list_sites(&directory, "nodes")[6..], ["none", "us", "none", "eu"]);
    load.finish_and_verify(&cluster);
}

#[test]
fn sites_need_the_key_of_an_existing_administrator() {
    let directory = ClusterDirectory::new();
    let path = directory.path();
    let key = run_json(path, "key generate --out own.key")["public_key"].clone();
    let groups = ["scheduler", "compute", "storage"].map(|role| {
        format!("[[nodes]]\nrole = '{role}'\nhosts = ['host.test']\ncount = 3\nsite = 'eu'\n")
    });
    let inventory = format!("administrator = {key}\n{}", groups.concat());
    std::fs::write(path.join("inventory.toml"), inventory).unwrap();
    assert_failure(path, "network init inventory.toml", 2, "--administrator-key");
    let result = run_json(path, "network init inventory.toml --administrator-key own.key");
    assert_eq!(result["nodes"][0]["site"], "eu");
    assert!(!path.join("network/administrator.key").exists());
}
