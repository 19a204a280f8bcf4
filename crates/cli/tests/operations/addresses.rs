//! Address families, and changes of addresses.

use std::fs;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, TcpListener, TcpStream};
use std::process::Stdio;

use crate::support::*;

#[test]
fn node_registered_by_name_listens_on_both_address_families() {
    let directory = ClusterDirectory::new();
    let path = directory.path();
    let port = veract_cluster::reserve_port_pairs(path, 1).unwrap()[0].get();
    // The other nodes never start, and the node does not resolve its own name.
    let inventory = format!(
        "[[nodes]]\nrole = 'scheduler'\nhosts = ['scheduler.invalid']\nport = {port}\n\
         [[nodes]]\nrole = 'storage'\nhosts = ['127.0.0.1']\nport = {}\n\
         [[nodes]]\nrole = 'compute'\nhosts = ['127.0.0.1']\nport = PORT\ncount = 3\n",
        port + 2
    );
    let compute_port = veract_cluster::reserve_port_pairs(path, 1).unwrap()[0].to_string();
    fs::write(path.join("inventory.toml"), inventory.replace("PORT", &compute_port)).unwrap();
    run_json(path, "network init inventory.toml --out .");
    let mut command =
        build_command(path, "node --config nodes/scheduler-0/node.toml --exit-on-stdin-close");
    let mut node = command.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    let loopbacks = [IpAddr::from(Ipv4Addr::LOCALHOST), Ipv6Addr::LOCALHOST.into()];
    for ip in loopbacks.into_iter().filter(|ip| TcpListener::bind((*ip, 0)).is_ok()) {
        wait_until(&format!("the node listens on {ip}"), || {
            [port, port + 1].iter().all(|port| TcpStream::connect((ip, *port)).is_ok())
        });
    }
    node.wait().unwrap();
}
