//! After `accept-data-loss`, gives up a lane's deleted blocks if the archive has lost some of them.
//! Empty nodes would wait for those blocks for ever, and may be needed for a majority.

use std::collections::BTreeMap;

use veract_log_store::{IoErrorClass, StoreError};
use veract_protocol::{Height, LaneId};
use veract_state_machine::{Instant, TaskKind};

use crate::{
    archive::Archive,
    error::{ArchiveError, Result},
    peers::Peers,
    round::{RETRY_INTERVAL, Round, STEP_TIMEOUT},
    task::TaskResult,
};

/// The check of one lane's files, in their order.
struct LaneCheck {
    /// A block of the next file.
    height: Height,
    /// Since when every read of that block has lacked fragments, although a majority responds.
    failing_since: Option<Instant>,
    /// `Instant::MAX` while a task runs.
    due_at: Instant,
    /// Whether the node was behind its gate when the operator consented.
    was_gated: bool,
}

#[derive(Default)]
pub struct LossCheck {
    lanes: BTreeMap<LaneId, LaneCheck>,
}

/// Reads the deleted block at `height`, and returns the height after its file. Blocking.
fn read_file(archive: &Archive, lane: LaneId, height: Height) -> Result<Height> {
    archive.store.open_lane(lane).read_block_run(height..=height, 1)?;
    let version = archive.get_catalog().find_version(&archive.disk, lane, height)?;
    Ok(version.ok_or(StoreError::Archived { lane, height })?.file.last_height + 1)
}

impl LossCheck {
    /// The operator's consent lasts for one read of each file, or until this node has passed its gate.
    pub fn advance(&mut self, round: &mut Round) {
        for lane in round.registry.parameters().lanes() {
            let log = round.archive.store.open_lane(lane);
            if log.take_loss_acceptance() {
                self.lanes.entry(lane).or_insert(LaneCheck {
                    height: 1,
                    failing_since: None,
                    due_at: 0,
                    was_gated: !round.replica.is_current,
                });
            }
            let Some(check) = self.lanes.get_mut(&lane).filter(|check| round.now >= check.due_at)
            else {
                continue;
            };
            let deleted = log
                .get_deleted_heights()
                .into_iter()
                .find(|heights| *heights.end() >= check.height);
            let height = deleted.as_ref().map_or(0, |heights| check.height.max(*heights.start()));
            check.due_at = Instant::MAX;
            if check.was_gated && round.replica.is_current || deleted.is_none() {
                self.lanes.remove(&lane);
            } else if check.failing_since.is_some_and(|since| round.now >= since + STEP_TIMEOUT) {
                round.spawn(TaskKind::Background, move |archive| {
                    let result = archive.store.open_lane(lane).give_up_deleted_segments();
                    TaskResult::LossChecked(lane, result.map(|()| height).map_err(Into::into))
                });
            } else {
                round.spawn_resumable(
                    move |archive| read_file(archive, lane, height),
                    move |result| TaskResult::LossChecked(lane, result),
                );
            }
        }
    }

    /// Returns whether the lane's deleted blocks have been given up.
    pub fn finish_task(
        &mut self,
        round: &Round,
        peers: &Peers,
        lane: LaneId,
        result: Result<Height>,
    ) -> bool {
        let check = self.lanes.get_mut(&lane).expect("a check stays while its task runs");
        let is_lost = matches!(
            result,
            Err(ArchiveError::Store(StoreError::Io { class: IoErrorClass::MissingFragments, .. }))
        ) && peers.has_majority(round);
        check.failing_since = is_lost.then(|| check.failing_since.unwrap_or(round.now));
        (check.height, check.due_at) =
            result.map_or((check.height, round.now + RETRY_INTERVAL), |height| (height, 0));
        round.archive.store.open_lane(lane).get_deleted_height() == 0
    }
}
