//! Rebuilds the lanes from the manifests and the write-ahead log, and notes whether records are lost.

use std::collections::{BTreeMap, BTreeSet};

use veract_protocol::LaneId;

use crate::StoreOptions;
use crate::disk::Placement;
use crate::error::{Result, StoreError};
use crate::files::Files;
use crate::lane::{LaneState, Manifest, Operation, list_sealed_lanes, scan_recent_segments};
use crate::wal::{DamagePolicy, RecoveredLog, StoredLog, Wal};

/// An empty file that says that the store may lack changes which were durable.
pub const DAMAGE_MARKER_NAME: &str = "store.damaged";

type LaneStates = BTreeMap<LaneId, LaneState>;

/// Returns the state of every lane, and the log that continues it. After an error no record has
/// been changed.
pub(crate) fn recover_lanes(files: &Files, options: &StoreOptions) -> Result<(LaneStates, Wal)> {
    let mut manifests = BTreeMap::new();
    for lane in list_sealed_lanes(files)? {
        manifests.insert(lane, Manifest::read(files, lane)?);
    }
    let stored_log = StoredLog::open(files)?;
    let (mut states, mut log) = replay_log(files, &manifests, &stored_log, DamagePolicy::Skip)?;
    let mut incomplete_lanes = BTreeSet::from_iter(states.iter().filter_map(|(lane, state)| {
        let has_lost_manifest = manifests.contains_key(lane) && state.is_empty();
        (has_lost_manifest || state.has_missing_blocks()).then_some(*lane)
    }));
    if log.is_damaged {
        incomplete_lanes.extend(list_lanes_behind_last_cut(&states));
    }
    if log.is_damaged && !incomplete_lanes.is_empty() {
        // Later records depend on a lost one. Only a prefix of all changes is then consistent.
        drop(states);
        (states, log) = replay_log(files, &manifests, &stored_log, DamagePolicy::Stop)?;
        tracing::warn!(?incomplete_lanes, "write-ahead log is damaged; dropping later records");
    } else if log.is_damaged {
        tracing::warn!("write-ahead log is damaged; no later record depends on the lost ones");
    } else if !incomplete_lanes.is_empty() {
        tracing::warn!(?incomplete_lanes, "a manifest or write-ahead log file is lost");
    }
    if log.is_damaged || !incomplete_lanes.is_empty() {
        files.damage_counter.record_damage();
        files.create_writer(DAMAGE_MARKER_NAME, Placement::Primary)?.commit()?;
    }
    // An interrupted seal leaves one older copy, which must not outlast the records of its blocks.
    for (lane, manifest) in &manifests {
        match manifest.scrub(files, *lane, 0) {
            // A node with a full disk still starts, to serve reads. The scrub retries.
            Err(StoreError::Full) => {}
            result => result?,
        }
    }
    let wal = Wal::open(files, options, &stored_log, log)?;
    states.values().for_each(|state| state.finish_replay(&wal));
    Ok((states, wal))
}

fn replay_log(
    files: &Files,
    manifests: &BTreeMap<LaneId, Manifest>,
    stored_log: &StoredLog,
    policy: DamagePolicy,
) -> Result<(LaneStates, RecoveredLog)> {
    let mut states: LaneStates = (manifests.iter())
        .map(|(&lane, manifest)| (lane, LaneState::from_manifest(lane, manifest.clone())))
        .collect();
    let scan_sealed_blocks = |max_bytes, visit: &mut dyn FnMut(&[u8])| {
        manifests.keys().try_for_each(|lane| scan_recent_segments(files, *lane, max_bytes, visit))
    };
    let log = stored_log.replay(files, policy, &scan_sealed_blocks, |position, payload| {
        let (lane, operation, body) = Operation::parse_record(payload)?;
        let state = states.entry(lane).or_insert_with(|| LaneState::new(lane));
        state.replay(position, operation, body)
    })?;
    Ok((states, log))
}

/// Returns the lanes that lack blocks which the last unsealed cut covers.
fn list_lanes_behind_last_cut(states: &LaneStates) -> impl Iterator<Item = LaneId> {
    let heads = states.get(&LaneId::CUTS).map(LaneState::list_last_heads).unwrap_or_default();
    (heads.into_iter())
        .filter(|head| {
            !states.get(&head.lane).is_some_and(|state| state.has_root(head.height, head.root))
        })
        .map(|head| head.lane)
}
