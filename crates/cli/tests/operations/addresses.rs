//! Address families, and changes of addresses.

use std::fs;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, TcpListener, TcpStream};
use std::process::Stdio;

use veract_protocol::testing::{TestNetwork, build_descriptor, build_genesis, derive_key};
use veract_protocol::{
    AdministratorCommand, Hash, LaneId, MembershipChange, NodeRole, Parameters, RegistryChange,
    RegistryUpdate, ShardId,
};
use veract_verifier::{Proof, ProofFile};

use crate::load::Load;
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

#[test]
fn nodes_move_under_load_after_the_administrator_key_is_rotated() {
    let directory = ClusterDirectory::new();
    let path = directory.path();
    run_json(path, "cluster up --dir . --schedulers 1 --compute 3 --storage 3");
    let cluster = directory.open_cluster().unwrap();
    let load = Load::start(&cluster);
    let new_key = run_json(path, "key generate --out new.key")["public_key"].clone();
    for _ in 0..2 {
        assert_eq!(
            run_json(path, "network rotate-administrator new.key")["administrator"],
            new_key
        );
    }
    let arguments = "network set-address storage-0 --host 127.0.0.1";
    assert_failure(path, arguments, 2, "is not the administrator key");
    fs::rename(path.join("new.key"), path.join("administrator.key")).unwrap();
    let taken_port = cluster.find_node("storage-1").unwrap().address.replace("127.0.0.1:", "");
    assert_failure(path, &format!("{arguments} --port {taken_port}"), 2, "is in use");

    let ports = veract_cluster::reserve_port_pairs(path, 3).unwrap();
    for (name, port) in ["storage-0", "scheduler-0", "compute-0"].into_iter().zip(ports) {
        run_json(path, &format!("network set-address {name} --host 127.0.0.1 --port {port}"));
        cluster.kill_node(name).unwrap();
        run_json(path, "cluster up --dir .");
        assert!(TcpStream::connect((Ipv4Addr::LOCALHOST, port.get())).is_ok());
        load.wait_for_progress();
    }
    // Progress now needs the three nodes that have moved.
    ["storage-1", "compute-1"].iter().for_each(|name| cluster.kill_node(name).unwrap());
    load.finish_and_verify(&cluster);
}

#[test]
fn registry_that_a_replaced_administrator_key_forged_is_disclosed_or_refused() {
    check_forged_registry(1, 1);
}

#[test]
fn one_known_storage_node_does_not_confirm_a_forged_registry() {
    check_forged_registry(3, 2);
}

/// The forger replaces `replaced_count` of the `storage_count` nodes, and has the keys of the others.
fn check_forged_registry(storage_count: usize, replaced_count: usize) {
    let mut network =
        TestNetwork::from_genesis(build_genesis(Parameters::default(), 1, 3, storage_count));
    let change_membership = |network: &mut TestNetwork, change| {
        let (registry, key) = (&network.registry, derive_key("administrator"));
        let command = AdministratorCommand::sign(
            registry.network_id(),
            &key,
            registry.command_count(),
            change,
        );
        network.change_registry(RegistryChange::Membership(command), None)
    };
    let mut forged = network.clone();
    let rotation = MembershipChange::SetAdministrator(derive_key("successor").public_key());
    let rotation = change_membership(&mut network, rotation);

    let originals = forged.registry.get_replicas(LaneId::CONTROL)[..replaced_count].to_vec();
    let changes = (storage_count..).zip(originals).flat_map(|(index, original)| {
        [
            MembershipChange::Add(build_descriptor(NodeRole::Storage, index)),
            MembershipChange::Remove(original),
        ]
    });
    let updates = Vec::from_iter(changes.map(|change| change_membership(&mut forged, change)));
    let module = RegistryChange::Module(Hash::ZERO);
    let last = forged.change_registry(module, None);
    let records = updates.iter().chain([&last]).flat_map(|update| update.records.clone()).collect();
    let spawn = forged.sign_spawn(&derive_key("client"), ShardId(0), Hash::ZERO, b"");
    let file = ProofFile {
        network_id: forged.registry.network_id(),
        registry_update: Some(RegistryUpdate { base_version: 0, records, ..last }),
        proof: Proof::Assignment(forged.append_messages(vec![spawn.into()]).into()),
    };

    let directory = tempfile::tempdir().unwrap();
    let (path, network_file) = (directory.path(), directory.path().join("network.toml"));
    fs::write(path.join("forged"), file.encode()).unwrap();
    fs::write(&network_file, toml::to_string(network.registry.genesis()).unwrap()).unwrap();
    let verdict = run_json(path, "verify --offline --file forged");
    assert!(verdict["also_trusts"].as_str().unwrap().contains("past administrator key"));
    veract_config::write_registry_updates(&network_file, &[rotation]).unwrap();
    assert_failure(path, "verify --offline --file forged", 1, "forged with an administrator key");
}
