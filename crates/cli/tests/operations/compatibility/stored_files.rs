//! The files that a node would ignore or rebuild if it could not read them, so that a network that
//! starts does not show that they are read.

use std::sync::Arc;

use tempfile::TempDir;
use veract_config::{BackupRecord, read_initial_commands, read_registry};
use veract_log_store::{DirectoryDisk, LaneLog, Store, StoreOptions};
use veract_node::read_log_positions;
use veract_protocol::{
    EntryFlags, LaneId, MembershipChange, NodeId, Record, Registry, RegistryChange,
    admission::{LaneState, ShardSnapshot},
};
use veract_storage::LaneStateMachine;

use super::*;

/// A copy of the data directory of a fixture's `storage-0`.
struct StoredNode {
    directory: TempDir,
    registry: Registry,
}

impl StoredNode {
    fn new(fixture: &Path) -> Self {
        let directory = TempDir::new().unwrap();
        copy_directory(&fixture.join("data/storage-0"), directory.path());
        Self { directory, registry: read_registry(&fixture.join("network.toml")).unwrap() }
    }

    fn open_store(&self) -> Arc<Store> {
        let disk = Arc::new(DirectoryDisk::open(self.directory.path(), &[]).unwrap());
        Store::open(disk, self.registry.network_id(), StoreOptions::default()).unwrap()
    }

    fn get_lane_file(&self, lane: LaneId, name: &str) -> PathBuf {
        self.directory.path().join(format!("lane-{lane}/{name}"))
    }

    fn open_state_machine(&self, log: LaneLog, lane: LaneId) -> LaneStateMachine {
        LaneStateMachine::open(log, &self.registry, lane, NodeId(0)).unwrap()
    }
}

/// Returns the parts of the shards of `state`, except for the controllers if `version` is 3.
fn export_parts(state: &LaneState, version: u8) -> Vec<ShardSnapshot> {
    let parts = state.shards().iter().flat_map(|shard| shard.export_snapshot());
    let mut parts = Vec::from_iter(parts);
    parts.retain(|part| version > 3 || !matches!(part, ShardSnapshot::Controllers(_)));
    for part in &mut parts {
        match part {
            ShardSnapshot::Heads(items) => items.sort_by_key(|item| item.0),
            ShardSnapshot::Channels(items) => items.sort(),
            ShardSnapshot::ClientMessages(items) => items.sort(),
            _ => {}
        }
    }
    parts
}

#[test]
fn released_admission_snapshots_are_read_and_equal_the_state_of_their_blocks() {
    for (name, version) in [("v4", 3), ("v5", 4), ("v6", 4)] {
        let (fixture, expected) = read_fixture(name);
        let ControlledProcess { process, controller } = expected.snapshot.unwrap();
        let node = StoredNode::new(&fixture);
        let (store, lane) = (node.open_store(), node.registry.get_lane(process.shard()));
        let log = store.open_lane(lane);
        let (height, bytes) = log.read_snapshot().unwrap().unwrap();
        assert_eq!(bytes[0], version);

        let stored = node.open_state_machine(log.clone(), lane).state;
        assert_eq!(stored.metadata().height, height, "the snapshot of {name} is ignored");
        let shard = stored.get_shard(process.shard()).unwrap();
        assert!(shard.is_named_controller(process, controller).unwrap());
        let mut rebuilt = LaneState::new(&node.registry, lane);
        for height in 1..=height {
            rebuilt.apply_block(log.read_block(height).unwrap().without_evidence()).unwrap();
        }
        // These versions lack the first spawn's slot, so the stored head only bounds it.
        let mut expected_parts = export_parts(&rebuilt, version);
        for part in &mut expected_parts {
            let ShardSnapshot::Heads(heads) = part else { continue };
            for (process, head) in heads {
                let stored_head =
                    stored.get_shard(process.shard()).unwrap().get_head(*process).unwrap();
                assert!(stored_head.get_spawn_slots(head.slot + 1).contains(&head.spawn_slot));
                (head.spawn_slot, head.is_spawn_slot_exact) = (head.slot, false);
            }
        }
        assert_eq!(export_parts(&stored, version), expected_parts);
    }
}

#[test]
fn older_admission_snapshots_are_rebuilt_from_their_blocks() {
    for (name, lane, version) in [("v1", LaneId(1), 1), ("v3-closed", LaneId(0), 2)] {
        let node = StoredNode::new(&get_fixture_path(name));
        let store = node.open_store();
        let log = store.open_lane(lane);
        let (height, bytes) = log.read_snapshot().unwrap().unwrap();
        assert_eq!(bytes[0], version);
        let mut state_machine = node.open_state_machine(log, lane);
        assert_eq!(state_machine.state.metadata().height, 0);
        state_machine.replay_log().unwrap();
        assert!(state_machine.state.metadata().height >= height);
    }
}

#[test]
fn released_closed_genesis_and_its_site_command_apply() {
    let fixture = get_fixture_path("v3-closed");
    let registry = read_registry(&fixture.join("network.toml")).unwrap();
    assert!(!registry.policy().is_admitted(&PublicKey([1; 32])));
    let command =
        read_initial_commands(&fixture.join("nodes/storage-0/node.toml")).unwrap().remove(0);
    let record = registry.build_record(RegistryChange::Membership(command));
    assert_eq!(registry.apply_record(&record).unwrap().nodes()[0].site.as_deref(), Some("site"));
}

#[test]
fn released_data_loss_override_for_a_segment_applies() {
    for (fixture, expected) in ["v4", "v5", "v6", "v7"].map(read_fixture) {
        let shard = expected.snapshot.unwrap().process.shard();
        // Each copy is opened once, because another test's fork can inherit its lock for a moment.
        let lost_counts = [false, true].map(|has_data_loss_override| {
            let (node, name) = (StoredNode::new(&fixture), "accepted-losses");
            let lane = node.registry.get_lane(shard);
            fs::remove_file(node.get_lane_file(lane, "segments/0000000000.segment")).unwrap();
            if has_data_loss_override {
                fs::copy(fixture.join(name), node.get_lane_file(lane, name)).unwrap();
            }
            node.open_store().open_lane(lane).count_lost_segments()
        });
        assert_eq!(lost_counts, [1, 0]);
    }
}

#[test]
fn released_log_positions_and_backup_records_are_read() {
    for (fixture, _) in ["v4", "v5", "v6", "v7"].map(read_fixture) {
        let registry = read_registry(&fixture.join("network.toml")).unwrap();
        let key_file = fixture.join("nodes/storage-0/node.key");
        assert!(!read_log_positions(registry.network_id(), &key_file).unwrap().is_empty());
        let backup = fixture.join("backup-files");
        assert_eq!(BackupRecord::read(&backup).unwrap().network_id, registry.network_id());
        assert!(BackupRecord::read_data_loss_override(&backup).unwrap().is_some());
        let key = BackupRecord::read_node_key(&backup).unwrap().unwrap();
        assert_eq!(registry.find_node_by_key(&key).unwrap().id, NodeId(0));
    }
}

#[test]
fn released_logs_have_the_later_entry_flags_state_roots_and_registry_changes() {
    for (name, has_version_5) in [("v4", false), ("v5", true), ("v6", true)] {
        let node = StoredNode::new(&read_fixture(name).0);
        let store = node.open_store();
        let (mut flags, mut state_roots) = (Vec::new(), Vec::new());
        for log in [0, 1].map(|lane| store.open_lane(LaneId(lane))) {
            for height in 1..=log.get_last_height() {
                let block = log.read_block(height).unwrap();
                flags.extend(block.entries().map(|entry| entry.flags));
                state_roots.extend(block.records.iter().filter_map(|record| match record {
                    Record::Checkpoint(counted) => Some(counted.checkpoint.state_root),
                    _ => None,
                }));
            }
        }
        let has_flag = |flag| flags.iter().any(|flags| flags.contains(flag));
        assert!(has_flag(EntryFlags::PAUSED) && has_flag(EntryFlags::SCALED_LIMITS));
        assert!(has_flag(EntryFlags::CHECKED_INTERFACE) && has_flag(EntryFlags::ARRIVAL_ORDER));
        assert_eq!(has_flag(EntryFlags::VERSION_5), has_version_5);

        let roots = store.get_objects(&state_roots).unwrap();
        let has_root = |version| roots.iter().flatten().any(|root| root[1] == version);
        assert_eq!((has_root(4), has_root(5)), (true, has_version_5));

        let changes =
            node.registry.get_records_after(0).filter_map(|record| match &record.change {
                RegistryChange::Recovery(_) => Some("recovery"),
                RegistryChange::Restore(_) => Some("restore"),
                RegistryChange::Membership(command) => match command.change {
                    MembershipChange::SetSitesV2(_) => Some("set_sites_v2"),
                    MembershipChange::Convict(_) => Some("convict"),
                    _ => None,
                },
                _ => None,
            });
        let expected: &[_] = match name {
            "v5" => &["restore", "set_sites_v2", "convict"],
            _ => &["recovery"],
        };
        assert_eq!(Vec::from_iter(changes), expected);
    }
}

#[test]
fn modules_that_86597d0_uploaded_are_listed() {
    let registry = read_registry(&read_fixture("v4").0.join("network.toml")).unwrap();
    let mut hashes = Vec::from_iter(registry.list_modules().map(|hash| hash.to_string()));
    hashes.sort();
    // Its builds of the counter, auction, ledger and stress examples.
    let expected = [
        "0e7b8a2603066bc0c4ae9abb1f5436258a24179ad25c186d44f2b1a5f6435694",
        "27d4792a6264bd9f5a6f86d5336cc9c52bf176d47464bc5844ce2af811bf47c3",
        "aef29c98a1d6d64cdb76ee7b88a050d19593e38ca701df8859f53ad47c4b973e",
        "f23cf6cb7320fde2eebf173ef8d901ed221b5932edbe9d0feff2cb92d7166ef5",
    ];
    assert_eq!(hashes, expected);
}
