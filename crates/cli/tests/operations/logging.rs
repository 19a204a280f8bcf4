//! Nodes whose standard error nobody reads.

use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};

use crate::load::Load;
use crate::support::*;

#[test]
fn nodes_serve_and_stop_while_their_standard_error_is_full() {
    let cluster = start_cluster(SMALL_LAYOUT);
    cluster.kill_all_nodes().unwrap();
    let (_reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(b"x").is_ok() {}
    writer.set_nonblocking(false).unwrap();
    let start_node = |node: &veract_cluster::LocalNode| {
        let mut command = Command::new(EXECUTABLE);
        command.args(["node", "--exit-on-stdin-close", "--config"]).arg(&node.config);
        command.env("VERACT_LOG", "debug").stdin(Stdio::piped());
        command.stderr(OwnedFd::from(writer.try_clone().unwrap())).spawn().unwrap()
    };
    let children = Vec::from_iter(cluster.nodes().iter().map(start_node));
    wait_for_healthy_status(cluster.network_file().parent().unwrap());
    Load::start(&cluster).finish_and_verify(&cluster);
    for child in &children {
        assert!(Command::new("kill").arg(child.id().to_string()).status().unwrap().success());
    }
    for mut child in children {
        wait_until("the node has exited", || child.try_wait().unwrap().is_some());
    }
}
