//! A network with one stale storage node, and processes that have changed since it became stale.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use serde_json::Value;
use veract_client::{Client, get_wall_time};
use veract_cluster::{Cluster, LocalNode};
use veract_gateway::view::Base64;
use veract_protocol::policy::{PolicyAction, PolicyCommand};
use veract_protocol::{NodeRole, SecretKey, encode, generate_nonce, hash_object};

use crate::restore_inputs::remove_registry_files;
use crate::support::*;

// The files with the ports that a caller cannot reach.
pub const ALL: &str = "all.ports";
pub const HEALTHY: &str = "healthy.ports";
pub const WITHOUT_LEADER: &str = "without-leader.ports";
pub const ONLY_STALE: &str = "only-stale.ports";

/// Mounts a file system of its own on a node's data directory, and runs the node.
const MOUNT_SCRIPT: &str = r#"mount -t tmpfs -o size=400m data "$0" && exec "$@""#;
/// Less than a node's reserve remains beside it.
const FILLER_BYTES: &str = "280M";
const GUEST: &str = r#"import { schema } from "veract";
export default class Account {
  static interface = { message: schema.enum({ VARIANTS }) };
  handleMessage() {}
}"#;

#[derive(Clone, Copy, PartialEq)]
pub enum Fault {
    /// A follower is cut off from all other nodes.
    Isolation,
    /// The disk of the leader of lane 0 is full.
    FullDisk,
    /// The leader of the control lane is cut off, and all other nodes are restored from a backup.
    MissedRestore,
}

pub struct StaleNetwork {
    /// Each node exits when its standard input closes.
    nodes: BTreeMap<String, Child>,
    pub cluster: Cluster,
    pub stale_name: String,
    directory: ClusterDirectory,
    values: BTreeMap<&'static str, String>,
    /// The ids of what only the abandoned history has.
    lost_ids: Vec<String>,
}

impl StaleNetwork {
    pub fn start(fault: Fault) -> Self {
        let directory = ClusterDirectory::new();
        let cluster =
            Cluster::open_or_create(Path::new(EXECUTABLE), directory.path(), &SMALL_LAYOUT);
        inject_fault(&mut Command::new(EXECUTABLE), directory.path(), "partition");
        let (nodes, stale_name, values, lost_ids) = Default::default();
        let mut network =
            Self { nodes, cluster: cluster.unwrap(), stale_name, directory, values, lost_ids };
        for node in network.cluster.nodes() {
            network.start_node(&node, fault == Fault::FullDisk && node.role == NodeRole::Storage);
        }
        wait_for_healthy_status(network.path());
        network.spawn_processes();
        let leaders = ["0", "control"].map(|lane| network.find_leader(ALL, lane).unwrap());
        network.stale_name = match fault {
            Fault::Isolation => {
                network.list_storage_names().find(|name| !leaders.contains(name)).unwrap()
            }
            Fault::FullDisk => leaders[0].clone(),
            Fault::MissedRestore => leaders[1].clone(),
        };
        match fault {
            Fault::Isolation => network.isolate_stale_node(),
            Fault::FullDisk => network.fill_disk(),
            Fault::MissedRestore => network.restore_other_nodes(),
        }
        // A node with a disk of its own sees other files there.
        let pid = network.nodes[&network.stale_name].id();
        let stale_directory = format!("/proc/{pid}/root{}", network.path().display());
        std::os::unix::fs::symlink(stale_directory, network.path().join("stale")).unwrap();
        network.change_processes();
        let leader = network.find_leader(HEALTHY, "0").unwrap();
        network.write_ports(WITHOUT_LEADER, |node| node.name == leader);
        network.write_ports(ONLY_STALE, |node| {
            node.role == NodeRole::Storage && node.name != network.stale_name
        });
        network
    }

    pub fn path(&self) -> &Path {
        self.directory.path()
    }

    /// Builds `veract ARGUMENTS --json`, which cannot reach the ports in `port_file`.
    pub fn build_partitioned_command(&self, port_file: &str, arguments: &str) -> Command {
        let mut command = build_command(self.path(), &format!("{arguments} --json"));
        set_partition(&mut command, port_file);
        command
    }

    pub fn fill_template(&self, template: &str) -> String {
        let nonce = (generate_nonce() >> 32).to_string();
        let mut text =
            template.replace("{nonce}", &nonce).replace("{stale_name}", &self.stale_name);
        if text.contains("{controlled}") {
            let spawn = "spawn example:stress --shard 0 --wait --key writer.key --controller self";
            text = text.replace("{controlled}", &self.run_step(spawn, "process"));
        }
        if text.contains("{signed_message}") {
            let (client, key) =
                (Client::new(self.cluster.registry().clone()), SecretKey::generate());
            let message = client.sign_message(&key, self.values["written"].parse().unwrap(), "");
            text = text.replace("{signed_message}", &format_base64(encode(&message)));
        }
        self.values
            .iter()
            .fold(text, |text, (name, value)| text.replace(&format!("{{{name}}}"), value))
    }

    pub fn has_lost_id(&self, text: &str) -> bool {
        self.lost_ids.iter().any(|id| text.contains(id))
    }

    fn start_node(&mut self, node: &LocalNode, has_own_disk: bool) {
        let arguments =
            format!("node --config nodes/{}/node.toml --exit-on-stdin-close", node.name);
        let mut command = build_command(self.path(), &arguments);
        if has_own_disk {
            fs::create_dir_all(&node.data_directory).unwrap();
            command = Command::new("unshare");
            command.args(["-rm", "sh", "-c", MOUNT_SCRIPT]).arg(&node.data_directory);
            command.arg(EXECUTABLE).args(arguments.split(' ')).current_dir(self.path());
        } else {
            set_partition(&mut command, &format!("{}.ports", node.name));
        }
        let child = command
            .stdin(Stdio::piped())
            .stderr(fs::File::create(self.path().join(format!("{}.log", node.name))).unwrap())
            .spawn()
            .unwrap();
        self.nodes.insert(node.name.clone(), child);
    }

    /// Runs a command without the stale node, and returns the text of its result's `field`.
    fn run_step(&self, template: &str, field: &str) -> String {
        let arguments = self.fill_template(template);
        let output = self.build_partitioned_command(HEALTHY, &arguments).output().unwrap();
        assert!(output.status.success(), "veract {arguments}: {output:?}");
        let result: Value = serde_json::from_slice(&output.stdout).unwrap();
        result[field].to_string().trim_matches('"').to_owned()
    }

    fn find_leader(&self, port_file: &str, lane: &str) -> Option<String> {
        let output = self.build_partitioned_command(port_file, "network status").output().unwrap();
        let status: Value = serde_json::from_slice(&output.stdout).ok()?;
        let has_name = |item: &&Value| item["lane"].to_string().trim_matches('"') == lane;
        Some(status["lanes"].as_array()?.iter().find(has_name)?["leader"].as_str()?.to_owned())
    }

    fn list_storage_names(&self) -> impl Iterator<Item = String> + use<> {
        let nodes = self.cluster.nodes().into_iter();
        nodes.filter(|node| node.role == NodeRole::Storage).map(|node| node.name)
    }

    fn write_ports(&self, port_file: &str, is_unreachable: impl Fn(&LocalNode) -> bool) {
        let nodes = self.cluster.nodes().into_iter().filter(is_unreachable);
        let addresses = nodes.flat_map(|node| [node.address, node.http_url]);
        let ports = addresses.map(|address| format!(":{} ", address.rsplit(':').next().unwrap()));
        fs::write(self.path().join(port_file), String::from_iter(ports)).unwrap();
    }

    fn spawn_processes(&mut self) {
        for (file, variants) in [
            ("first.js", "Ping: schema.u32"),
            ("second.js", "Ping: schema.u32, Deposit: schema.u32"),
            ("incompatible.js", "Ping: schema.u32, Withdraw: schema.u32"),
        ] {
            fs::write(self.path().join(file), GUEST.replace("VARIANTS", variants)).unwrap();
        }
        fs::write(self.path().join("empty"), "").unwrap();
        fs::write(self.path().join("counter.wasm"), veract_examples::COUNTER.bytes).unwrap();
        fs::write(self.path().join("stress.wasm"), veract_examples::STRESS.bytes).unwrap();
        let spawn = "spawn --shard 0 --wait";
        for (name, arguments, field) in [
            ("owner", "key generate --out user.key".to_owned(), "public_key"),
            ("other_owner", "key generate --out writer.key".to_owned(), "public_key"),
            ("process", format!("{spawn} example:stress --key user.key"), "process"),
            (
                "retired",
                format!("{spawn} example:stress --key user.key --controller self"),
                "process",
            ),
            ("upgraded", format!("{spawn} first.js --key user.key --controller self"), "process"),
            ("written", format!("{spawn} stress.wasm --key writer.key"), "process"),
        ] {
            self.values.insert(name, self.run_step(&arguments, field));
        }
        let administrator = veract_config::read_key_file(&self.path().join("administrator.key"));
        let action = PolicyAction::SetAdmitted(SecretKey::generate().public_key(), true);
        let history_id = self.cluster.registry().history_id();
        let command = PolicyCommand::sign(history_id, &administrator.unwrap(), 0, action);
        self.values.insert("signed_command", format_base64(encode(&command)));
        self.values.insert("module", hash_object(veract_examples::STRESS.bytes).to_string());
    }

    fn change_processes(&mut self) {
        self.run_step("spawn example:stress --shard 0 --key user.key --wait", "process");
        self.run_step("upgrade {upgraded} second.js --key user.key --wait", "slot");
        self.run_step("retire {retired} --key user.key --wait", "slot");
        // Its payload is no command, so the guest fails.
        self.run_step("send {process} --key user.key --data invalid", "slot");
        let message = self.run_step("send {process} --key user.key --wait", "message_id");
        let time = get_wall_time().to_string();
        self.values.extend([("message", message), ("slot", "3".to_owned()), ("time", time)]);
    }

    fn isolate_stale_node(&self) {
        self.write_ports(HEALTHY, |node| node.name == self.stale_name);
        for LocalNode { name, .. } in self.cluster.nodes() {
            let is_stale = name == self.stale_name;
            self.write_ports(&format!("{name}.ports"), |other| {
                is_stale != (other.name == self.stale_name)
            });
        }
    }

    fn fill_disk(&self) {
        let directory = self.cluster.find_node(&self.stale_name).unwrap().data_directory;
        let pid = self.nodes[&self.stale_name].id();
        let filler = format!("/proc/{pid}/root{}/filler", directory.display());
        let status = Command::new("fallocate").args(["-l", FILLER_BYTES, &filler]).status();
        assert!(status.unwrap().success());
        self.write_ports(HEALTHY, |node| node.name == self.stale_name);
        wait_until("the lane has another leader", || {
            self.run_step("send {written} --key writer.key", "slot");
            self.find_leader(HEALTHY, "0").is_some_and(|leader| leader != self.stale_name)
        });
    }

    fn restore_other_nodes(&mut self) {
        let backup = format!("backup --config nodes/{}/node.toml --out saved", self.stale_name);
        wait_until("the backup succeeds", || {
            build_command(self.path(), &backup).output().unwrap().status.success()
        });
        // The abandoned log and registry are longer than the recovered ones.
        for _ in 0..4 {
            let action = "policy limit {other_owner} --processes {nonce} --key administrator.key";
            self.run_step(action, "registry_version");
            self.lost_ids.push(self.run_step("send {process} --key user.key --wait", "message_id"));
        }
        let spawn = "spawn example:counter --shard 0 --key user.key --wait";
        self.lost_ids.push(self.run_step(spawn, "process"));
        self.isolate_stale_node();
        let mut others = self.cluster.nodes();
        others.retain(|node| node.name != self.stale_name);
        for node in &others {
            let mut child = self.nodes.remove(&node.name).unwrap();
            child.kill().and_then(|()| child.wait()).unwrap();
            fs::remove_dir_all(&node.data_directory).unwrap();
        }
        remove_registry_files(self.path());
        for node in others.iter().filter(|node| node.role == NodeRole::Storage) {
            let config = format!("--config nodes/{}/node.toml", node.name);
            self.run_step(&format!("restore saved {config}"), "");
            self.run_step(&format!("network accept-data-loss {config} --yes"), "");
        }
        others.iter().for_each(|node| self.start_node(node, false));
        wait_until("the restored network settles messages", || {
            // A running node waits for the missing member until the loss is accepted once more.
            for node in others.iter().filter(|node| node.role == NodeRole::Storage) {
                let accept = format!(
                    "network accept-data-loss --config nodes/{}/node.toml --yes",
                    node.name
                );
                self.build_partitioned_command(HEALTHY, &accept).output().unwrap();
            }
            let send = self.fill_template("send {written} --key writer.key --wait --timeout 5");
            self.build_partitioned_command(HEALTHY, &send).output().unwrap().status.success()
        });
    }
}

impl Drop for StaleNetwork {
    fn drop(&mut self) {
        for child in self.nodes.values_mut() {
            _ = child.kill().and_then(|()| child.wait());
        }
    }
}

/// [`inject_fault`] has compiled the library.
pub fn set_partition(command: &mut Command, port_file: &str) {
    command.env("LD_PRELOAD", "./host_faults.so").env("HOST_FAULT", "partition");
    command.env("HOST_FAULT_PATH", port_file);
}

fn format_base64(bytes: Vec<u8>) -> String {
    serde_json::json!(Base64(bytes.into())).as_str().unwrap().to_owned()
}
