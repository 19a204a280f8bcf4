//! Checks that a backup has all that its base has, so that the base can be deleted.

use std::path::Path;

use anyhow::anyhow;
use veract_config::format_lane;
use veract_log_store::{LaneLog, StoreImage};
use veract_protocol::{Hash, Height, LaneId, Registry, Term, get_term_epoch};
use veract_storage::{LanePrefix, Prefix};

use super::{list_all_lanes, open_backup};
use crate::failure::{Classify, CommandResult, Failure};

/// Where one lane of the base ends.
pub(super) struct BaseEnd {
    lane: LaneId,
    /// The term and height of the last block that counts. A block of a later term may replace uncommitted ones.
    position: (Option<Term>, Height),
    committed_height: Height,
    committed_root: Hash,
}

pub(super) fn read_base_ends(base: &Path, registry: &Registry) -> CommandResult<Vec<BaseEnd>> {
    let (record, image) = open_backup(base, registry.network_id())?;
    let lanes =
        list_all_lanes(registry).into_iter().filter(|lane| record.get_height(*lane).is_some());
    let copies = Vec::from_iter(lanes.map(|lane| (&image, lane, None)));
    let prefix = Prefix::select(&copies, registry).or_check_failed()?;
    let read_end = |(&lane, selected): (&LaneId, &LanePrefix)| {
        let committed_height = selected.log.get_committed_height();
        // Under cuts, the log of cuts decides which later blocks of a data lane count.
        let is_raft_log =
            registry.parameters().get_committing_lane(lane) == lane || !prefix.has_generation();
        let height = if is_raft_log { selected.log.get_last_height() } else { committed_height };
        let position = (selected.log.get_term(height), height);
        let committed_root = selected.log.get_root(committed_height).or_check_failed()?;
        Ok(BaseEnd { lane, position, committed_height, committed_root })
    };
    prefix.lanes.iter().map(read_end).collect()
}

impl BaseEnd {
    pub fn check_image(&self, image: &StoreImage) -> CommandResult {
        let log = image.store().open_lane(self.lane);
        if get_position(&log) >= self.position
            && log.get_root(self.committed_height) == Ok(self.committed_root)
        {
            return Ok(());
        }
        let get_epoch = |(term, _): (Option<Term>, Height)| term.map(get_term_epoch);
        let remedy = match get_epoch(get_position(&log)) > get_epoch(self.position) {
            true => {
                "A restore or an accepted loss has left them out of the network, so the base may \
                     have their only copy. Keep the base, and leave out --base once"
            }
            false => "Keep the base, and back up another node or leave out --base",
        };
        Err(Failure::check_failed(anyhow!(
            "the node lacks blocks of lane {} that the base has up to height {}. {remedy}",
            format_lane(self.lane),
            self.position.1
        )))
    }
}

fn get_position(log: &LaneLog) -> (Option<Term>, Height) {
    (log.get_term(log.get_last_height()), log.get_last_height())
}
