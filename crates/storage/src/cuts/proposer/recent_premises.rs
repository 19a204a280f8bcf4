//! The premises that every replica can check without the archive.

use veract_protocol::{BlockGraph, BlockId, Cut, Height, LaneId};

use crate::cuts::{followed_lane::FollowedLane, log::LaneGraph};

/// Like [`LaneGraph`], without the blocks more than `max_age` below the heads of the `last` cut.
///
/// A replica that checks the next cut has deleted only blocks under `last`, and keeps that many of
/// their hashes. So the limit binds only the leader, and older logs replay as before. A follower takes
/// an unreadable hash as equal, so the leader must not.
pub struct RecentPremises<'a> {
    pub lanes: &'a [FollowedLane],
    pub last: &'a Cut,
    pub max_age: Option<Height>,
}

impl RecentPremises<'_> {
    /// Whether this node cannot compare `premise` with its block, which is too old or unreadable.
    pub fn is_expired(&self, premise: &BlockId) -> bool {
        let lane = self.lanes.get(usize::from(premise.lane.0));
        self.is_too_old(premise) || lane.is_some_and(|lane| lane.lacks_hash(premise.height))
    }

    fn is_too_old(&self, premise: &BlockId) -> bool {
        let head = self.last.heads.get(usize::from(premise.lane.0));
        head.zip(self.max_age)
            .is_some_and(|(head, max_age)| head.height.saturating_sub(premise.height) > max_age)
    }
}

impl BlockGraph for RecentPremises<'_> {
    fn get_premises(&self, lane: LaneId, height: Height) -> Option<&[BlockId]> {
        self.lanes[usize::from(lane.0)].get_premises(height)
    }

    fn has_block(&self, id: &BlockId) -> bool {
        !self.is_expired(id) && LaneGraph(self.lanes).has_block(id)
    }
}
