//! After `accept-data-loss`, gives up the deleted blocks of the files that the archive has lost.
//! Empty nodes would wait for those blocks for ever, and may be needed for a majority.
//!
//! A **pass** asks the holders for `k` fragments' first chunks of each file with deleted blocks. No cache takes part.

use std::collections::BTreeMap;

use veract_log_store::{ArchiveFile, ArchiveLoss};
use veract_protocol::{Height, LaneId};
use veract_state_machine::{Instant, TaskKind};

use crate::{
    download::{Download, Downloads, Purpose},
    error::Result,
    peers::Peers,
    round::{RETRY_INTERVAL, Round, STEP_TIMEOUT},
    task::TaskResult,
    version::Version,
};

/// A file of which every read has lacked fragments, although a majority responds.
struct FailingFile {
    file: ArchiveFile,
    first_failure_at: Instant,
    last_failure_at: Instant,
}

/// The check of one lane's files, in their order.
#[derive(Default)]
struct LaneCheck {
    /// The current pass has read the files up to this height.
    checked_height: Height,
    /// By first height.
    failing_files: BTreeMap<Height, FailingFile>,
    /// `Instant::MAX` while a task or a download runs.
    due_at: Instant,
    /// Whether the node was behind its gate when the operator consented.
    was_gated: bool,
}

#[derive(Default)]
pub struct LossCheck {
    lanes: BTreeMap<LaneId, LaneCheck>,
}

impl LaneCheck {
    /// Returns the next deleted block of the current pass.
    fn find_next_height(&self, round: &Round, lane: LaneId) -> Option<Height> {
        let deleted = round.archive.store.open_lane(lane).get_deleted_heights();
        let heights = deleted.into_iter().find(|heights| *heights.end() > self.checked_height)?;
        Some((self.checked_height + 1).max(*heights.start()))
    }

    /// Gives up the failing files once each has failed for `STEP_TIMEOUT`, and starts another pass.
    fn finish_pass(&mut self, round: &mut Round, lane: LaneId, uncataloged_height: Option<Height>) {
        (self.checked_height, self.due_at) = (0, round.now + RETRY_INTERVAL);
        let is_lost =
            |file: &FailingFile| file.last_failure_at >= file.first_failure_at + STEP_TIMEOUT;
        if self.failing_files.is_empty() || !self.failing_files.values().all(is_lost) {
            return;
        }
        let files = Vec::from_iter(self.failing_files.values().map(|failing| failing.file));
        let mut loss = ArchiveLoss::new(&files, uncataloged_height);
        self.due_at = Instant::MAX;
        round.spawn_resumable(
            move |archive| Ok(archive.store.open_lane(lane).give_up_deleted_segments(&mut loss)?),
            move |result| TaskResult::LossRecorded(lane, result),
        );
    }
}

impl LossCheck {
    /// The operator's consent lasts until a pass finds no lost file, or until this node has passed its gate.
    pub fn advance(&mut self, round: &mut Round) {
        for lane in round.registry.parameters().lanes() {
            if round.archive.store.open_lane(lane).take_loss_acceptance() {
                let was_gated = !round.replica.is_current;
                self.lanes.entry(lane).or_insert(LaneCheck { was_gated, ..LaneCheck::default() });
            }
            let Some(check) = self.lanes.get_mut(&lane).filter(|check| round.now >= check.due_at)
            else {
                continue;
            };
            let height = check.find_next_height(round, lane);
            if check.was_gated && round.replica.is_current
                || height.is_none() && check.failing_files.is_empty()
            {
                self.lanes.remove(&lane);
            } else if let Some(height) = height {
                check.due_at = Instant::MAX;
                round.spawn(TaskKind::Background, move |archive| {
                    let version = archive.get_catalog().find_version(&archive.disk, lane, height);
                    TaskResult::LossVersionFound(lane, version)
                });
            } else {
                check.finish_pass(round, lane, None);
            }
        }
    }

    /// `is_catalog_lost` says whether an accepted loss in the log of cuts keeps the catalog from naming further files.
    pub fn start_download(
        &mut self,
        round: &mut Round,
        (peers, downloads): (&Peers, &mut Downloads),
        lane: LaneId,
        version: Result<Option<Version>>,
        is_catalog_lost: bool,
    ) {
        let check = self.get_check(lane);
        match version {
            Ok(Some(version)) => downloads.start(Download::new(
                round,
                peers,
                Purpose::LossCheck,
                version,
                0..1,
                None,
            )),
            Ok(None) if !check.failing_files.is_empty() => {
                let height = check.find_next_height(round, lane).filter(|_| is_catalog_lost);
                check.finish_pass(round, lane, height)
            }
            Ok(None) | Err(_) => check.due_at = round.now + RETRY_INTERVAL,
        }
    }

    pub fn finish_download(&mut self, round: &Round, peers: &Peers, download: &Download) {
        let (file, now) = (download.version.file, round.now);
        let check = self.get_check(file.lane);
        let previous = check.failing_files.remove(&file.first_height);
        if !download.has_succeeded() {
            if !download.is_loss_conclusive(round, peers) {
                return check.due_at = now + RETRY_INTERVAL;
            }
            let first_failure_at = previous.map_or(now, |previous| previous.first_failure_at);
            let failing = FailingFile { file, first_failure_at, last_failure_at: now };
            check.failing_files.insert(file.first_height, failing);
        }
        (check.checked_height, check.due_at) = (file.last_height, 0);
    }

    /// A further pass follows. After a failure, it finds any neighbor that the salvage has shown to be lost.
    pub fn finish_task(&mut self, round: &Round, lane: LaneId, result: Result<()>) {
        let check = self.get_check(lane);
        check.due_at = round.now + RETRY_INTERVAL;
        match result {
            Ok(()) => check.failing_files.clear(),
            Err(error) => tracing::warn!(%lane, %error, "the lost files cannot be given up yet"),
        }
    }

    fn get_check(&mut self, lane: LaneId) -> &mut LaneCheck {
        self.lanes.get_mut(&lane).expect("a check stays while its task or download runs")
    }
}
