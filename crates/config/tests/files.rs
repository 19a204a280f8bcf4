//! Operator files as users save them.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::PermissionsExt;

use tempfile::TempDir;
use veract_config::*;
use veract_protocol::{NodeId, NodeRole, Registry, SecretKey, ShardId};

const SMALL_INVENTORY: &str = r#"
[[nodes]]
role = "storage"
hosts = ["a.example", "192.0.2.1", "2001:db8::1"]

[[nodes]]
role = "compute"
hosts = ["localhost"]
count = 3

[[nodes]]
role = "scheduler"
hosts = ["a.example"]
"#;

fn initialize_network(inventory: impl AsRef<[u8]>) -> (TempDir, Result<Registry>) {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("inventory.toml");
    fs::write(&path, inventory).unwrap();
    let output = NetworkDirectory(directory.path().join("out"));
    (directory, Inventory::read(&path).and_then(|inventory| output.initialize_network(&inventory)))
}

#[test]
fn generated_files_agree_with_the_genesis_file() {
    let operator_key = SecretKey::generate().public_key();
    let inventory = format!("{SMALL_INVENTORY}name = 'acme'\npublic_key = '{operator_key}'");
    let (directory, registry) = initialize_network(inventory);
    let output = NetworkDirectory(directory.path().join("out"));
    let registry = registry.unwrap();
    for node in registry.nodes() {
        let config = NodeConfig::read(&output.node_config_file(&node.name)).unwrap();
        assert_eq!(
            read_registry(&config.network_file).unwrap().network_id(),
            registry.network_id()
        );
        assert_eq!(config.listen_address.ip().is_loopback(), node.role == NodeRole::Compute);
        assert!(node.address.ends_with(&format!(":{}", config.listen_address.port())));
        if node.name == "acme" {
            assert!(node.public_key == operator_key && !config.key_file.exists());
            assert_eq!(node.address, "a.example:7402");
        } else {
            assert_eq!(read_key_file(&config.key_file).unwrap().public_key(), node.public_key);
            assert_eq!(config.key_file.metadata().unwrap().permissions().mode() & 0o777, 0o600);
        }
    }
    assert_eq!(registry.nodes()[2].http_url, "http://[2001:db8::1]:7401");
}

#[test]
fn inventory_may_have_a_byte_order_mark_crlf_or_utf16() {
    let text = format!("\u{feff}{}", SMALL_INVENTORY.replace('\n', "\r\n"));
    let utf16: Vec<u8> = text.encode_utf16().flat_map(u16::to_le_bytes).collect();
    for bytes in [text.into_bytes(), utf16] {
        assert_eq!(initialize_network(bytes).1.unwrap().nodes().len(), 7);
    }
}

#[test]
fn invalid_inventory_names_the_cause_and_writes_nothing() {
    let cases = [
        ("prot = 1", "line 14: unknown field `prot`"),
        ("port = 7401", "port 7401 of a.example"),
        ("port = 65535", "out of range"),
        ("count = 60000", "node count is 60006, above the limit of 20000"),
        ("name = '../escape'", "must start with a letter or digit"),
        ("name = 'Storage-0'", "name Storage-0 is in use"),
        ("name = 'x'\ncount = 2", "need a group of one node"),
        ("public_key = 'abc'", "64 hexadecimal digits"),
        ("[parameters]\nreplication_factor = 4", "3 storage nodes and needs at least 4"),
        ("[parameters]\nlane_count = 2\nshard_count = 3", "multiple of lane_count 2"),
        ("[[nodes]]\nrole = 'compute'\nhosts = ['b.example:80']", "without port"),
    ];
    for (suffix, expected) in cases {
        let (directory, result) = initialize_network(format!("{SMALL_INVENTORY}{suffix}"));
        let message = result.unwrap_err().to_string();
        assert!(message.contains(expected), "{suffix:?} gave {message:?}");
        assert!(!directory.path().join("out").exists());
    }
}

/// Initializes 1,000 nodes whose schedulers and compute units share `host_count` hosts in each of `sites`.
fn initialize_thousand_nodes(host_count: usize, sites: &[&str], suffix: &str) -> Registry {
    let mut inventory = String::new();
    for site in sites {
        let site_line = if site.is_empty() { String::new() } else { format!("site = '{site}'") };
        let groups =
            [("storage", "disk", 100), ("scheduler", "shared", 400), ("compute", "shared", 500)];
        for (role, prefix, node_count) in groups {
            let node_count = node_count / sites.len();
            let host_count = host_count.min(node_count);
            let hosts =
                Vec::from_iter((0..host_count).map(|index| format!("{prefix}{site}{index}")));
            let count = node_count / host_count;
            inventory += &format!(
                "[[nodes]]\nrole = '{role}'\nhosts = {hosts:?}\ncount = {count}\n{site_line}\n"
            );
        }
    }
    let registry = initialize_network(inventory + suffix).1.unwrap();
    let addresses: BTreeSet<_> = registry.nodes().iter().map(|node| &node.address).collect();
    assert_eq!(addresses.len(), 1000);
    registry
}

#[test]
fn thousand_nodes_get_distinct_addresses_and_every_scheduler_gets_shards() {
    for (host_count, suffix) in [(500, ""), (50, "[parameters]\nshard_count = 800")] {
        let registry = initialize_thousand_nodes(host_count, &[""], suffix);
        assert_eq!(
            (registry.parameters().lane_count, registry.parameters().shard_count),
            (20, 800)
        );
        let mut schedulers =
            registry.nodes().iter().filter(|node| node.role == NodeRole::Scheduler);
        assert!(schedulers.all(|node| registry.get_home_shards(node.id).len() == 2));
    }
}

#[test]
fn crowded_hosts_get_one_active_scheduler_or_two_units_of_different_committees() {
    for sites in [&[""][..], &["east", "west"]] {
        let registry = initialize_thousand_nodes(100 / sites.len(), sites, "");
        assert_eq!(registry.parameters().shard_count, 40);
        let get_host = |id: &NodeId| registry.get_node(*id).unwrap().address.split(':').next();
        let mut roles = BTreeMap::<_, Vec<_>>::new();
        for shard in (0..40).map(ShardId) {
            let committee = registry.get_committee(shard);
            assert_eq!(BTreeSet::from_iter(committee.iter().map(get_host)).len(), 3);
            for id in committee.iter().chain(&registry.get_home(shard)) {
                roles.entry(get_host(id)).or_default().push(registry.get_node(*id).unwrap().role);
            }
        }
        let expected = BTreeSet::from([vec![NodeRole::Scheduler], vec![NodeRole::Compute; 2]]);
        assert_eq!((roles.len(), roles.into_values().collect()), (100, expected));
    }
}

#[test]
fn key_file_is_never_overwritten_or_quoted_and_must_be_private() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("keys/user.key");
    let key = read_or_create_key_file(&path).unwrap();
    let result = create_key_file(&path, &SecretKey::generate());
    assert!(matches!(result, Err(ConfigError::AlreadyExists(_))));
    assert_eq!(read_or_create_key_file(&path).unwrap().to_seed(), key.to_seed());

    let secret = hex::encode(key.to_seed());
    assert!(!read_registry(&path).unwrap_err().to_string().contains(&secret));
    fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
    assert!(read_key_file(&path).unwrap_err().to_string().contains("chmod 600"));
}

#[test]
fn example_inventory_describes_the_standard_cluster() {
    let registry = initialize_network(include_str!("../../../deploy/inventory.toml")).1.unwrap();
    assert_eq!((registry.nodes().len(), registry.genesis().parameters), (14, Default::default()));
}

#[test]
fn file_with_more_values_than_any_network_needs_is_refused_before_it_is_parsed() {
    for item in ["1,", "{a=1},", "{a.a.a.a.a.a=1},", "[[[[1]]]],"] {
        let text = format!("nodes = [{}]", item.repeat((2 << 20) / item.len()));
        let error = initialize_network(text).1.unwrap_err().to_string();
        assert!(error.contains("count of keys and values"), "{error}");
    }
    let node = r#"{role="compute",hosts=["a.b.c.d"],count=1,name="a",port=1,site="a"},"#;
    let text = format!("nodes = [{}]", node.repeat(20_000));
    let error = initialize_network(text).1.unwrap_err().to_string();
    assert!(error.contains("port 1 of a.b.c.d"), "{error}");
}
