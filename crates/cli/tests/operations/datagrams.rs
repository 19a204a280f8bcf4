//! Nodes that send datagrams.

use veract_config::NodeConfig;

use crate::load::Load;
use crate::monitoring::fetch_path;
use crate::support::*;

#[test]
fn datagrams_are_enabled_under_load_and_survive_a_failover() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let load = Load::start(&cluster);
    for node in cluster.nodes() {
        let text = std::fs::read_to_string(&node.config).unwrap();
        let text = text.replace("[settings]\n", "[settings]\nsend_datagrams = true\n");
        std::fs::write(&node.config, text).unwrap();
        assert_eq!(NodeConfig::read(&node.config).unwrap().settings.send_datagrams, Some(true));
        cluster.kill_node(&node.name).unwrap();
        cluster.start_node(&node.name).unwrap();
        cluster.wait_until_ready(TEST_TIMEOUT).unwrap();
    }
    cluster.kill_node("scheduler-0").unwrap();
    load.finish_and_verify(&cluster);
    let metrics = fetch_path(&cluster.find_node("scheduler-1").unwrap(), "/metrics").1;
    let get_value = |name| metrics.lines().find_map(|line| line.strip_prefix(name)).unwrap().trim();
    assert_ne!(get_value("veract_received_datagrams_total"), "0");
    assert_eq!(get_value("veract_invalid_datagrams_total"), "0");
}
