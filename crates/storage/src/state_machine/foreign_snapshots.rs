//! Snapshots of other validators. No certificate covers one, so a new validator stores it only if it
//! equals what follows from the snapshot of a second validator (journal/decisions/new-validators.md).

use veract_log_store::{LaneLog, RowFileWriter, RowFiles};
use veract_protocol::{
    Error, Height, LaneId, NodeId, Registry, Result,
    admission::{LaneSnapshot, LaneState, RowKey},
    decode, ensure,
};

use super::{LaneStateMachine, READABLE_SNAPSHOT_VERSIONS, SNAPSHOT_VERSION, Snapshot};
use crate::reader::convert_store_error;

/// Decodes a snapshot of `lane`, whose last block must be committed in `log`.
pub(crate) fn decode_foreign_snapshot(
    log: &LaneLog,
    lane: LaneId,
    bytes: &[u8],
) -> Result<LaneSnapshot> {
    let Snapshot { version, root, state, .. } = decode(bytes)?;
    let height = state.metadata().height;
    ensure!(
        height <= log.get_committed_height(),
        Unavailable,
        "block {height} is not committed here"
    );
    ensure!(
        READABLE_SNAPSHOT_VERSIONS.contains(&version)
            && state.metadata().lane == lane
            && log.get_root(height).map_err(convert_store_error)? == root,
        Inadmissible,
        "the snapshot at height {height} is not of the blocks of lane {lane}"
    );
    Ok(state)
}

impl LaneStateMachine {
    /// Starts from `snapshot`, which may be false. The result only serves to check another snapshot.
    pub(crate) fn from_foreign_snapshot(
        log: LaneLog,
        registry: &Registry,
        node: NodeId,
        (snapshot, row_files): (LaneSnapshot, RowFiles),
    ) -> Result<Self> {
        let (lane, height) = (snapshot.metadata().lane, snapshot.metadata().height);
        let previous_term = log.get_term(height.saturating_sub(1)).unwrap_or_default();
        let state = LaneState::from_snapshot(registry, snapshot).with_previous_term(previous_term);
        Self::from_snapshot(log, registry, lane, node, Some((state, Vec::new(), row_files)))
    }

    /// Applies the committed blocks up to `height`, which no other thread removes. So it prepares a
    /// second state machine for a lane that is in use. Blocking, and repeatable after an error.
    pub(crate) fn replay_to_height(&mut self, height: Height) -> Result<()> {
        self.replay_blocks(height.min(self.log.get_committed_height()))
    }

    /// Makes `other` the stored snapshot of the lane if it equals this state, unless that one is later.
    /// It writes the rows anew, because the comparison covers no index or filter of the other's files.
    pub(crate) fn store_matching_snapshot(
        self,
        (other, other_files): (LaneSnapshot, RowFiles),
    ) -> Result<()> {
        let (lane, height, log) = (self.lane(), self.last_height(), &self.log);
        let sides = [(self.state.export_snapshot(), self.row_files()), (other, &other_files)];
        let sides = sides.map(|(state, files)| (state, files.scan_rows(0, RowKey::MIN)));
        let find_common = |mut writer: Option<&mut RowFileWriter>| {
            let mut store_row =
                |row| writer.as_mut().map_or(Ok(()), |writer| writer.append_row(&row));
            let state =
                LaneSnapshot::find_common(sides, |row| store_row(row).map_err(convert_store_error));
            state?.ok_or_else(|| {
                Error::Inadmissible(format!(
                    "two validators of lane {lane} differ in its state at height {height}"
                ))
            })
        };
        if log.read_snapshot().ok().flatten().is_some_and(|(own_height, _)| own_height >= height) {
            return find_common(None).map(drop);
        }
        let root = log.get_root(height).map_err(convert_store_error)?;
        let build_snapshot = |writer: &mut RowFileWriter| {
            let state = find_common(Some(writer))?;
            Ok(Snapshot { version: SNAPSHOT_VERSION, root, state, registry_records: Vec::new() })
        };
        log.write_snapshot_value(height, build_snapshot, convert_store_error).map(drop)
    }
}
