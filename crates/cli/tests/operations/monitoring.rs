//! The HTTP endpoints and logs that operators watch.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;

use veract_cluster::LocalNode;

use crate::support::*;
use crate::user::User;

fn connect_http(node: &LocalNode) -> TcpStream {
    TcpStream::connect(node.http_url.trim_start_matches("http://")).unwrap()
}

/// Returns the status code and the body.
pub fn fetch_path(node: &LocalNode, path: &str) -> (u16, String) {
    let (mut stream, mut response) = (connect_http(node), String::new());
    stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
    stream.read_to_string(&mut response).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head.split(' ').nth(1).unwrap().parse().unwrap(), body.to_owned())
}

fn assert_valid_metrics(text: &str) {
    let (mut family, mut seen_lines) = ("", BTreeSet::new());
    for line in text.lines().filter(|line| !line.starts_with("# HELP ")) {
        let (key, value) = line.rsplit_once(' ').unwrap();
        assert!(seen_lines.insert(key), "duplicate {line}");
        match key.strip_prefix("# TYPE ") {
            Some(name) => family = name,
            None => assert!(
                key.split('{')
                    .next()
                    .and_then(|name| name.strip_prefix(family))
                    .is_some_and(|suffix| ["", "_bucket", "_sum", "_count"].contains(&suffix))
                    && value.parse::<f64>().is_ok(),
                "{line}"
            ),
        }
        assert!(
            family.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_'),
            "{family}"
        );
    }
    assert!(
        text.contains(
            "# HELP veract_rounds_total Rounds of the machine.\n# TYPE veract_rounds_total"
        )
    );
    assert!(seen_lines.contains(r#"veract_rounds_total{lane="control"}"#));
}

#[test]
fn every_node_serves_health_readiness_metrics_and_the_api() {
    let cluster = start_cluster(SMALL_LAYOUT);
    for node in cluster.nodes() {
        for path in ["/health", "/status", "/v1/genesis"] {
            assert_eq!(fetch_path(&node, path).0, 200, "{} {path}", node.name);
        }
        wait_until("/ready succeeds", || fetch_path(&node, "/ready").0 == 200);
        assert_valid_metrics(&fetch_path(&node, "/metrics").1);
        let log = std::fs::read_to_string(&node.log_file).unwrap();
        let first_event: serde_json::Value =
            serde_json::from_str(log.lines().next().unwrap()).unwrap();
        assert!(first_event["message"].is_string());
    }
    let status = wait_for_healthy_status(&cluster.directory().0);
    assert!(status["lanes"].as_array().unwrap().iter().all(|lane| lane["height"] != 0), "{status}");

    cluster.kill_all_nodes().unwrap();
    cluster.start_node("storage-0").unwrap();
    let node = cluster.find_node("storage-0").unwrap();
    wait_until("the node listens", || TcpStream::connect(&node.address).is_ok());
    assert_eq!((fetch_path(&node, "/health").0, fetch_path(&node, "/ready").0), (200, 503));
}

#[test]
fn unfinished_requests_cannot_lock_out_the_http_server() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let node = cluster.find_node("compute-0").unwrap();
    let config = std::fs::read_to_string(&node.config).unwrap();
    std::fs::write(&node.config, config + "max_http_connections = 8").unwrap();
    cluster.restart_all_nodes().unwrap();
    let mut slow_streams: Vec<_> = (0..100).map(|_| connect_http(&node)).collect();
    slow_streams[99].write_all(b"GET /hea").unwrap();
    assert_eq!(fetch_path(&node, "/health").0, 200);
    assert_eq!(slow_streams[0].read(&mut [0]).unwrap(), 0);
}

#[test]
fn metrics_count_damage_to_the_write_ahead_log() {
    let cluster = start_cluster(SMALL_LAYOUT);
    User::new(&cluster).spawn_process("example:counter");
    let node = cluster.find_node("storage-0").unwrap();
    let fetch_damage_count = || -> u64 {
        let metrics = fetch_path(&node, "/metrics").1;
        let prefix = "veract_disk_damage_detections_total ";
        metrics.lines().find_map(|line| line.strip_prefix(prefix)).unwrap().parse().unwrap()
    };
    assert_eq!(fetch_damage_count(), 0);
    for entry in std::fs::read_dir(node.data_directory.join("wal")).unwrap() {
        // The node may rename a spare file meanwhile.
        if let Ok(file) = File::options().write(true).open(entry.unwrap().path()) {
            file.write_all_at(b"damage", 20).unwrap();
        }
    }
    wait_until("the metrics count the damage", || fetch_damage_count() > 0);
}
