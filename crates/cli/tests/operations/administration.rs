//! The administrator's commands when they are repeated, concurrent or ahead of some nodes.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::Duration;

use veract_cluster::reserve_port_pairs;
use veract_config::{NodeConfig, read_key_file, read_registry};

use crate::support::*;

fn start_in_directory() -> ClusterDirectory {
    let directory = ClusterDirectory::with_auditor();
    run_json(directory.path(), "cluster up --dir . --schedulers 1 --compute 3 --storage 3");
    directory
}

fn count_saved_commands(path: &Path) -> u64 {
    read_registry(&path.join("network.toml")).unwrap().command_count()
}

#[test]
fn repeated_command_writes_the_registry_file_that_the_first_attempt_did_not() {
    let directory = start_in_directory();
    let path = directory.path();
    for arguments in [
        "network add-node --role compute --host 127.0.0.1 --name extra",
        "network remove-node extra --no-wait",
    ] {
        run_json(path, arguments);
        let expected_count = count_saved_commands(path);
        fs::remove_file(path.join("network.registry")).unwrap();
        run_json(path, arguments);
        assert_eq!(count_saved_commands(path), expected_count, "{arguments}");
    }
}

#[test]
fn concurrent_commands_add_nodes_with_their_own_names_and_files() {
    let directory = start_in_directory();
    let path = directory.path();
    let add_node = || run_json(path, "network add-node --role scheduler --host 127.0.0.1");
    let results = std::thread::scope(|scope| {
        [(); 4].map(|()| scope.spawn(add_node)).map(|thread| thread.join().unwrap())
    });
    let names = BTreeSet::from_iter(results.iter().map(|result| result["name"].as_str().unwrap()));
    assert_eq!(names.len(), results.len());
    let registry = read_registry(&path.join("network.toml")).unwrap();
    for name in names {
        let (node, files) =
            (registry.find_node_by_name(name).unwrap(), path.join("nodes").join(name));
        let config = NodeConfig::read(&files.join("node.toml")).unwrap();
        assert_eq!(read_key_file(&config.key_file).unwrap().public_key(), node.public_key);
        assert!(node.address.ends_with(&format!(":{}", config.listen_address.port())));
    }
}

#[test]
fn rolling_restart_waits_for_a_member_that_its_first_node_list_lacked() {
    let directory = start_in_directory();
    // `cluster restart` would wait for the added node itself.
    let script = r#""$VERACT" network add-node --role compute --host 127.0.0.1 --name extra &&
        rm -r network.registry nodes/extra && "$VERACT" cluster restart --dir . "$VERACT_NODE""#;
    let arguments = "network restart compute-0 compute-1 --timeout 15 --command";
    let mut command = build_command(directory.path(), arguments);
    let output = command.arg(script).env("VERACT", EXECUTABLE).output().unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(3), "{stderr}");
    assert!(stderr.contains("extra is not ready"), "{stderr}");
    assert!(!stderr.contains("Restarting compute-1"), "{stderr}");
}

#[test]
fn added_node_does_not_exit_on_the_registry_of_one_lagging_replica() {
    let directory = start_in_directory();
    let path = directory.path();
    directory.open_cluster().unwrap().pause_node("storage-0").unwrap();
    // These uploads fill the paused node's sockets, so that they do not hold the addition.
    run_json(path, "key generate --out client.key");
    for index in 0..16 {
        let padding_section =
            [b"\0\x80\x80\x38\0".as_slice(), &vec![index; (0x38 << 14) - 1]].concat();
        fs::write(
            path.join("large.wasm"),
            [veract_examples::COUNTER.bytes, &padding_section].concat(),
        )
        .unwrap();
        run_json(path, "spawn large.wasm --key client.key");
    }
    run_json(path, "network add-node --role compute --host 127.0.0.1 --name extra");
    let cluster = directory.open_cluster().unwrap();
    fs::remove_file(path.join("network.registry")).unwrap();
    cluster.kill_node("storage-1").unwrap();
    cluster.kill_node("storage-2").unwrap();
    cluster.resume_node("storage-0").unwrap();
    cluster.start_node("extra").unwrap();
    // The node asks the only running replica meanwhile.
    std::thread::sleep(Duration::from_secs(3));

    cluster.start_node("storage-1").unwrap();
    cluster.start_node("storage-2").unwrap();
    cluster.wait_until_ready(TEST_TIMEOUT).unwrap();
}

#[test]
fn command_that_precedes_the_nodes_own_records_the_sites_of_the_inventory() {
    let directory = ClusterDirectory::with_auditor();
    let path = directory.path();
    let roles = ["scheduler", "compute", "compute", "compute", "storage"];
    let groups =
        roles.iter().zip(reserve_port_pairs(path, roles.len()).unwrap()).map(|(role, port)| {
            format!(
                "[[nodes]]\nrole = '{role}'\nhosts = ['127.0.0.1']\nport = {port}\nsite = 'eu'\n"
            )
        });
    fs::write(path.join("inventory.toml"), String::from_iter(groups)).unwrap();
    run_json(path, "network init inventory.toml --out .");
    // Without its copy, the storage node is as late as it can be.
    let (site_file, moved_file) = (path.join("nodes/storage-0/sites.command"), path.join("moved"));
    fs::rename(&site_file, &moved_file).unwrap();
    run_json(path, "cluster up --dir .");
    fs::rename(&moved_file, &site_file).unwrap();

    run_json(path, "network add-node --role compute --host 127.0.0.1");
    let registry = read_registry(&path.join("network.toml")).unwrap();
    assert_eq!(registry.get_site_name(veract_protocol::SiteId(0)), Some("eu"));
}

#[test]
fn client_with_only_the_genesis_file_connects_through_a_drained_node() {
    let directory = ClusterDirectory::with_auditor();
    let path = directory.path();
    run_json(path, "cluster up --dir . --schedulers 1 --compute 3 --storage 1");
    run_json(path, "key generate --out user.key");
    let spawned = run_json(path, "spawn example:counter --key user.key");
    run_json(path, "network add-node --role storage --host 127.0.0.1 --name new-storage");
    run_json(path, "cluster up --dir .");
    run_json(path, "network drain-node storage-0 --timeout 90");
    // The drained node may learn late that it has left the control lane, so every attempt counts.
    for index in 0..20 {
        std::thread::sleep(Duration::from_millis(250));
        // A new directory has no `network.registry`, which would name the new node.
        let client_directory = path.join(format!("client-{index}"));
        fs::create_dir(&client_directory).unwrap();
        fs::copy(path.join("network.toml"), client_directory.join("network.toml")).unwrap();
        let process = spawned["process"].as_str().unwrap();
        run_json(&client_directory, &format!("send {process} --key ../user.key"));
    }
}

#[test]
fn policy_commands_of_the_administrator_create_the_registry_file() {
    let directory = start_in_directory();
    let path = directory.path();
    let registry_file = path.join("network.registry");
    run_json(path, "key generate --out user.key");
    let user = read_key_file(&path.join("user.key")).unwrap().public_key();
    assert!(!registry_file.exists());
    for arguments in
        ["policy close".to_owned(), format!("policy admit {user}"), format!("policy revoke {user}")]
    {
        let result = run_json(path, &format!("{arguments} --key administrator.key"));
        let saved_version = read_registry(&path.join("network.toml")).unwrap().version();
        assert!(saved_version >= result["registry_version"].as_u64().unwrap(), "{arguments}");
        fs::remove_file(&registry_file).unwrap();
    }
}

#[test]
fn unwritable_registry_file_fails_no_command_and_no_repetition() {
    let directory = start_in_directory();
    let path = directory.path();
    let add_node = "network add-node --role compute --host 127.0.0.1 --name extra";
    run_json(path, add_node);
    run_json(path, "key generate --out new.key");
    let rotate_key = "network rotate-administrator new.key";
    for arguments in [
        "policy open --key administrator.key",
        add_node,
        "network set-address extra --host 127.0.0.1",
        "network drain-node extra --no-wait",
        "network remove-node extra --no-wait",
        rotate_key,
        rotate_key,
    ] {
        // Unlike file permissions, a file size limit also applies to root.
        let script = format!(r#"trap '' XFSZ; ulimit -f 0; exec "$0" {arguments}"#);
        let mut command = std::process::Command::new("/bin/sh");
        command.args(["-c", &script, EXECUTABLE]).current_dir(path);
        let output = command.env("VERACT_NETWORK", "network.toml").output().unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success(), "{arguments}: {stderr}");
        assert!(stderr.contains("the registry file is not updated"), "{arguments}: {stderr}");
    }
}

#[test]
fn registry_file_is_readable_by_anyone_under_any_umask() {
    use std::os::unix::fs::PermissionsExt;
    let directory = start_in_directory();
    let script = r#"umask 077; exec "$0" policy close --key administrator.key"#;
    let mut command = std::process::Command::new("/bin/sh");
    command.args(["-c", script, EXECUTABLE]).current_dir(directory.path());
    assert!(command.env("VERACT_NETWORK", "network.toml").output().unwrap().status.success());
    let metadata = directory.path().join("network.registry").metadata().unwrap();
    assert_eq!(metadata.permissions().mode() & 0o777, 0o644);
}

#[test]
fn reader_whose_registry_records_were_lost_gives_no_verdict_on_a_later_file() {
    let directory = crate::backup::start_network();
    let path = directory.path();
    let spawned = run_json(path, "spawn example:counter --key user.key --wait");
    crate::backup::run_documented_commands(path, "## Backups");
    run_json(path, "policy close --key administrator.key");
    let lost_registry = fs::read(path.join("network.registry")).unwrap();
    run_json(path, "cluster down --dir .");
    crate::restore_inputs::remove_registry_files(path);
    crate::backup::run_documented_commands(path, "### Restoring the whole network");
    let process = spawned["process"].as_str().unwrap();
    run_json(path, &format!("send {process} --key user.key --out later.assignment"));
    run_json(path, "verify --file later.assignment");
    fs::write(path.join("network.registry"), lost_registry).unwrap();
    assert_failure(path, "verify --file later.assignment", 3, "rename that registry file");
}

#[test]
fn added_node_gets_the_data_root_and_the_settings_of_most_nodes() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let path = &cluster.directory().0;
    let add_node = |options: &str| {
        let added = run_json(
            path,
            &format!("network add-node --role scheduler --host 127.0.0.1 --name {options}"),
        );
        veract_config::NodeConfig::read(added["config"].as_str().unwrap().as_ref()).unwrap()
    };
    assert!(add_node("first").data_directory.ends_with("first/../../data/first"));
    for node in cluster.nodes() {
        let own_setting = if node.name == "compute-0" { "thread_count = 3" } else { "" };
        let text =
            std::fs::read_to_string(&node.config).unwrap().replace("../../data", "/var/lib/veract");
        std::fs::write(&node.config, format!("{text}speculation = false\n{own_setting}")).unwrap();
    }
    let config = add_node("second");
    assert_eq!(config.data_directory.to_str(), Some("/var/lib/veract/second"));
    assert_eq!((config.settings.speculation, config.settings.thread_count), (Some(false), None));
    let config = add_node("third --data-directory /srv");
    assert_eq!(config.data_directory.to_str(), Some("/srv/third"));
    for node in cluster.nodes() {
        let text = std::fs::read_to_string(&node.config).unwrap();
        std::fs::write(&node.config, text.replace("/var/lib/veract", "../../data")).unwrap();
    }
}
