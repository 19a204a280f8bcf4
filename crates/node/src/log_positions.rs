//! Detects a data directory that was emptied or rolled back by other means than `veract restore`.
//!
//! A storage node keeps the committed position of each of its Raft logs in a file beside its key.
//! Without it, a tier whose data directories are all rolled back would pass its restart gate.

use std::collections::BTreeMap;
use std::error::Error;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use veract_config::{ConfigError, read_optional_file};
use veract_log_store::{LaneLog, Store};
use veract_protocol::{
    Hash, Height, LaneId, NetworkId, NodeId, NodeStatus, Registry, Term, decode, encode,
    hash_object,
};

use crate::error::ignore_invalid_file;

const FILE_VERSION: u8 = 1;
const FILE_EXTENSION: &str = "positions";
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const MIN_WRITE_INTERVAL: Duration = Duration::from_secs(1);

/// The term and height of a block of each log. A recovery raises the term, so these only ascend.
type Positions = BTreeMap<LaneId, (Term, Height)>;

fn compute_checksum(network_id: NetworkId, positions: &Positions) -> Hash {
    hash_object(&encode(&(network_id, positions)))
}

fn get_position(log: &LaneLog, height: Height) -> (Term, Height) {
    (log.get_term(height).unwrap_or_default(), height)
}

/// Returns whether `log` ends before the saved term and height of `position`.
pub fn is_log_behind(log: &LaneLog, position: (Term, Height)) -> bool {
    get_position(log, log.get_last_height()) < position
}

/// Returns whether a log that `node_id` replicates ends before the position in the file beside
/// `key_file`, and keeps that file current from now on.
pub(crate) fn track_log_positions(
    store: &Arc<Store>,
    registry: &Arc<Registry>,
    node_id: NodeId,
    key_file: &Path,
) -> Result<bool, ConfigError> {
    let path = key_file.with_added_extension(FILE_EXTENSION);
    let saved = read_log_positions(registry.network_id(), key_file)?;
    // A draining node votes until its lanes have moved.
    let is_draining =
        registry.get_node(node_id).is_ok_and(|node| node.status == NodeStatus::Draining);
    let (mut positions, mut is_rolled_back) = (saved.clone(), false);
    // The position of a lane that the node has left may be that of an earlier disk. It would make this
    // disk look rolled back once the lane returns.
    positions.retain(|lane, position| {
        let is_replica = is_draining || registry.get_replicas(*lane).contains(&node_id);
        let is_behind = is_log_behind(&store.open_lane(*lane), *position);
        is_rolled_back |= is_replica && is_behind;
        is_replica || !is_behind
    });
    if is_rolled_back {
        tracing::warn!(?path, "the data directory lacks blocks that this node has stored");
    }
    start_writer(store.clone(), registry.clone(), path, saved, positions);
    Ok(is_rolled_back)
}

/// Returns the term and height that each log of the node with `key_file` has reached on any disk.
/// A file that is damaged, as after a power loss during its write, or of another version is ignored.
pub fn read_log_positions(
    network_id: NetworkId,
    key_file: &Path,
) -> Result<Positions, ConfigError> {
    let path = key_file.with_added_extension(FILE_EXTENSION);
    Ok(ignore_invalid_file(read_positions(network_id, &path))?.unwrap_or_default())
}

fn read_positions(network_id: NetworkId, path: &Path) -> Result<Positions, ConfigError> {
    let Some(bytes) = read_optional_file(path)? else { return Ok(Positions::new()) };
    match decode::<(u8, Positions, Hash)>(&bytes) {
        Ok((FILE_VERSION, positions, checksum))
            if checksum == compute_checksum(network_id, &positions) =>
        {
            Ok(positions)
        }
        _ => Err(ConfigError::InvalidFile {
            path: path.to_owned(),
            reason: "it is damaged, or of another version or network".to_owned(),
        }),
    }
}

/// Starts the thread that updates the file at `path`, which holds `saved`, starting from `positions`.
fn start_writer(
    store: Arc<Store>,
    registry: Arc<Registry>,
    path: PathBuf,
    mut saved: Positions,
    mut positions: Positions,
) {
    let mut has_failed = false;
    std::thread::spawn(move || {
        loop {
            let is_raft_log =
                |lane: &LaneId| registry.parameters().get_committing_lane(*lane) == *lane;
            for lane in store.list_lane_ids().into_iter().filter(is_raft_log) {
                let log = store.open_lane(lane);
                let position = positions.entry(lane).or_default();
                *position = get_position(&log, log.get_committed_height()).max(*position);
            }
            if positions == saved {
                std::thread::sleep(POLL_INTERVAL);
                continue;
            }
            match save_positions(&store, registry.network_id(), &positions, &path) {
                Ok(()) => (saved, has_failed) = (positions.clone(), false),
                Err(_) if has_failed => {}
                Err(error) => {
                    tracing::warn!(?path, %error, "cannot save the log positions that reveal a rollback");
                    has_failed = true;
                }
            }
            std::thread::sleep(MIN_WRITE_INTERVAL);
        }
    });
}

fn save_positions(
    store: &Store,
    network_id: NetworkId,
    positions: &Positions,
    path: &Path,
) -> Result<(), Box<dyn Error>> {
    // A follower learns that a block is committed before its own copy is durable.
    store.sync()?;
    let bytes = encode(&(FILE_VERSION, positions, compute_checksum(network_id, positions)));
    // A write in place commits no file system journal, which would delay the log's own fsyncs.
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(&bytes, 0)?;
    if file.metadata()?.len() > bytes.len() as u64 {
        file.set_len(bytes.len() as u64)?;
    }
    Ok(file.sync_data()?)
}

#[cfg(test)]
mod tests {
    use veract_log_store::{MemoryDisk, StoreOptions};
    use veract_protocol::{Parameters, testing::build_genesis};

    use super::*;

    #[test]
    fn position_of_an_earlier_disk_is_dropped_for_a_lane_that_the_node_has_left() {
        let parameters = Parameters { replication_factor: Some(1), ..Parameters::default() };
        let registry = Arc::new(Registry::new(build_genesis(parameters, 2, 3, 5)).unwrap());
        let (network_id, lane) = (registry.network_id(), LaneId(0));
        for node in registry.get_replicas(LaneId::CONTROL) {
            let directory = tempfile::tempdir().unwrap();
            let key_file = directory.path().join("node.key");
            let disk = Arc::new(MemoryDisk::new(1));
            let store = Store::open(disk, network_id, StoreOptions::for_simulation()).unwrap();
            let saved = Positions::from([(lane, (Term(1), 9))]);
            let path = key_file.with_added_extension(FILE_EXTENSION);
            save_positions(&store, network_id, &saved, &path).unwrap();
            let is_replica = registry.get_replicas(lane).contains(node);
            assert_eq!(
                track_log_positions(&store, &registry, *node, &key_file).unwrap(),
                is_replica
            );
            let is_updated = (0..600).any(|_| {
                std::thread::sleep(POLL_INTERVAL);
                (read_log_positions(network_id, &key_file).unwrap() == saved) == is_replica
            });
            assert!(is_updated, "node {node}");
        }
    }
}
