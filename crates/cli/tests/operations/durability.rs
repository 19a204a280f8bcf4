//! A power loss right after a command loses no file that the command reported as written.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use tempfile::TempDir;
use veract_cluster::Layout;

use crate::support::*;
use crate::user::{MINIMAL_LAYOUT, User, wait_for_checkpoint};

/// Runs commands with `log_syncs.c` preloaded.
struct SyncRecorder(TempDir);

impl SyncRecorder {
    fn build() -> Self {
        let directory = TempDir::new().unwrap();
        let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operations/log_syncs.c");
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", "-o", "log_syncs.so", source]).current_dir(&directory);
        assert!(compiler.status().unwrap().success());
        Self(directory)
    }

    /// Requires that a command syncs `output`, which it creates, and everything in it. Returns the
    /// lines of the sync log.
    fn assert_durable(&self, directory: &Path, arguments: &str, output: &str) -> Vec<String> {
        let log_file = self.0.path().join(output.replace('/', "-"));
        let mut command = build_command(directory, arguments);
        command.env("LD_PRELOAD", self.0.path().join("log_syncs.so")).env("SYNC_LOG", &log_file);
        let result = command.output().unwrap();
        assert!(result.status.success(), "veract {arguments}: {result:?}");
        let log = fs::read_to_string(log_file).unwrap_or_default();
        let log = Vec::from_iter(log.lines().map(str::to_owned));
        let missing = list_unsynced_paths(&directory.join(output), &log);
        assert!(missing.is_empty(), "veract {arguments} did not sync {missing:?}");
        log
    }
}

/// Lists the files and directories at or below `path` that a power loss after `log` could lose.
fn list_unsynced_paths(path: &Path, log: &[String]) -> BTreeSet<PathBuf> {
    let (metadata, name) = (path.metadata().unwrap(), path.file_name().unwrap().to_str().unwrap());
    let parent_inode = path.parent().unwrap().metadata().unwrap().ino();
    let has_entry = log.contains(&format!("entry {parent_inode} {name}"));
    let has_content = metadata.is_dir()
        || metadata.len() == 0
        || log.contains(&format!("file {} {}", metadata.ino(), metadata.len()));
    let children = fs::read_dir(path).into_iter().flatten();
    let mut paths: BTreeSet<_> =
        children.flat_map(|entry| list_unsynced_paths(&entry.unwrap().path(), log)).collect();
    if !(has_entry && has_content) && name != "store.lock" {
        paths.insert(path.to_owned());
    }
    paths
}

#[test]
fn commands_sync_their_files_and_directories_before_they_report_success() {
    let (recorder, directory) = (SyncRecorder::build(), ClusterDirectory::new());
    let path = directory.path();
    run_json(path, "cluster up --dir . --schedulers 2 --compute 3 --storage 1");
    let inventory = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/v1/inventory.toml");
    fs::copy(inventory, path.join("other.toml")).unwrap();
    recorder.assert_durable(path, "network init other.toml --out networks/other", "networks");
    recorder.assert_durable(path, "key generate --out keys/users/user.key", "keys");
    recorder.assert_durable(path, "new projects/ledger", "projects");

    let options = "--key keys/users/user.key --wait";
    let spawned = run_json(path, &format!("spawn example:counter {options}"));
    let process = spawned["process"].as_str().unwrap();
    recorder.assert_durable(path, &format!("send {process} {options} --out receipt"), "receipt");
    recorder.assert_durable(path, &format!("dispute export {process} --out bundle"), "bundle");

    // A membership change creates the cached registry that a backup copies.
    run_json(path, "network remove-node scheduler-1 --no-wait");
    wait_until("the registry is cached", || path.join("data/storage-0/network.registry").exists());
    let backup = "backup --config nodes/storage-0/node.toml --out backups/monday";
    let log = recorder.assert_durable(path, backup, "backups");
    let (backup_directory, record_name) = (path.join("backups/monday"), "backup.toml");
    assert!(backup_directory.join("network.registry").exists());
    let record = backup_directory.join(record_name);
    let record_line = format!("file {} ", record.metadata().unwrap().ino());
    let record_index = log.iter().rposition(|line| line.starts_with(&record_line)).unwrap();
    assert_eq!(list_unsynced_paths(&backup_directory, &log[..record_index]), [record].into());

    run_json(path, "cluster down --dir .");
    fs::remove_dir_all(path.join("data/storage-0")).unwrap();
    let restore = "restore backups/monday --config nodes/storage-0/node.toml";
    recorder.assert_durable(path, restore, "data/storage-0");
}

/// A kill can fall between the rename of a file and the fsync of its directory.
#[test]
fn restarted_node_syncs_the_names_that_it_finds() {
    let cluster = start_cluster(Layout { checkpoint_slots: Some(2), ..MINIMAL_LAYOUT });
    let (recorder, user) = (SyncRecorder::build(), User::new(&cluster));
    wait_for_checkpoint(&user);
    cluster.kill_all_nodes().unwrap();
    let log_file = recorder.0.path().join("log");
    let mut command = build_command(
        user.directory,
        "node --config nodes/storage-0/node.toml --exit-on-stdin-close",
    );
    command.env("LD_PRELOAD", recorder.0.path().join("log_syncs.so")).env("SYNC_LOG", &log_file);
    let mut node = command.stdin(Stdio::piped()).stderr(Stdio::null()).spawn().unwrap();
    wait_for_report(&cluster, "storage-0");
    node.wait().unwrap();
    let inode = user.directory.join("data/storage-0/objects/packs").metadata().unwrap().ino();
    assert!(
        fs::read_to_string(log_file).unwrap().contains(&format!("entry {inode} 0000000000.pack"))
    );
}

#[test]
fn failed_fsync_evicts_the_pages_of_its_file() {
    let cluster = start_cluster(MINIMAL_LAYOUT);
    let path = &cluster.directory().0;
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/operations/failed_sync.c");
    for arguments in ["-shared -fPIC -o failed_sync.so", "-o check_eviction"] {
        let mut compiler = Command::new("cc");
        assert!(
            compiler
                .args(arguments.split(' '))
                .arg(source)
                .current_dir(path)
                .status()
                .unwrap()
                .success()
        );
    }
    let mut backup = build_command(
        path,
        "backup --config nodes/storage-0/node.toml --out saved --allow-incomplete",
    );
    assert_eq!(
        backup.env("LD_PRELOAD", "./failed_sync.so").output().unwrap().status.code(),
        Some(3)
    );
    let file = fs::read_dir(path.join("saved/wal")).unwrap().next().unwrap().unwrap().path();
    assert_eq!(
        Command::new(path.join("check_eviction")).arg(file).status().unwrap().code(),
        Some(0)
    );
}
