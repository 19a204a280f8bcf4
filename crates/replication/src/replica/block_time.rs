//! Derives block time from the voters' wall clocks, so that no minority of all voters moves it.

use std::ops::RangeInclusive;

use veract_protocol::{Timestamp, limits::MAX_TIMESTAMP_SKEW};
use veract_state_machine::Context;

use super::{Replica, messaging::Peer};

impl Peer {
    /// Advances `time`, which is from the peer's last header, by the age of that header.
    pub(super) fn extrapolate_time<C>(&self, context: &Context<C>, time: Timestamp) -> Timestamp {
        time.saturating_add(context.now.saturating_sub(self.received_instant))
    }
}

impl Replica {
    /// Returns the time of a block that began now: the leader's, or before one is known the local
    /// wall clock. The result is never below the time of the last block.
    pub fn get_block_time<C>(&self, context: &Context<C>) -> Timestamp {
        let time = self.block_clock.read_time(context.now).unwrap_or(context.wall_time);
        time.max(self.get_last_block_time())
    }

    pub fn get_last_block_time(&self) -> Timestamp {
        self.log().get_last_metadata().map_or(0, |previous| previous.time)
    }

    /// Keeps block time at or above `time`, which a block of another log of this node has.
    pub fn set_minimum_time(&mut self, time: Timestamp) {
        self.block_clock.minimum_time = time;
    }

    /// On the leader, returns whether block time is ahead of the wall clocks.
    pub fn is_block_time_ahead(&self) -> bool {
        self.block_clock.is_ahead(MAX_TIMESTAMP_SKEW)
    }

    /// Makes a log that restarts with its block time ahead resume `duration` after its last block.
    pub fn set_max_unrecorded_time(&mut self, duration: u64) {
        self.block_clock.max_unrecorded_time = duration;
    }

    /// Sets the block clock at the start of a term. Returns false if the time cannot be determined.
    pub(super) fn start_block_clock<C>(&mut self, context: &Context<C>) -> bool {
        if self.block_clock.read_time(context.now).is_none() {
            let peers = self.list_connected_voters().filter(|peer| peer.header.block_time > 0);
            let peer_time =
                peers.map(|peer| peer.extrapolate_time(context, peer.header.block_time)).max();
            let median = self.estimate_median_time(context);
            let has_silent_voter =
                self.list_connected_voters().count() + 1 < self.membership.get_voters().len();
            if let Some(time) = peer_time {
                self.block_clock.follow_leader(context.now, time, context.wall_time);
            } else if has_silent_voter && median.end() - median.start() > MAX_TIMESTAMP_SKEW {
                tracing::warn!(lane = %self.lane, "cannot lead until the clocks of a majority of all voters agree");
                return false;
            }
        }
        self.update_block_clock(context);
        true
    }

    pub(super) fn update_block_clock<C>(&mut self, context: &Context<C>) {
        let median = self.estimate_median_time(context);
        self.block_clock.follow_median(context.now, median, self.get_last_block_time());
    }

    fn list_connected_voters(&self) -> impl Iterator<Item = &Peer> {
        self.membership.get_voters().iter().filter_map(|node| self.get_connected_peer(*node))
    }

    /// Returns the wall clocks of this node and of the voters that it hears, in ascending order.
    fn list_wall_times<C>(&self, context: &Context<C>) -> Vec<Timestamp> {
        let peer_times = self
            .list_connected_voters()
            .map(|peer| peer.extrapolate_time(context, peer.header.wall_time));
        let mut times = Vec::from_iter(peer_times.chain([context.wall_time]));
        times.sort_unstable();
        times
    }

    /// Returns the range of the median of all voters' wall clocks, whatever the silent ones show. A
    /// majority has reached its start, and a majority has not passed its end.
    fn estimate_median_time<C>(&self, context: &Context<C>) -> RangeInclusive<Timestamp> {
        let times = self.list_wall_times(context);
        let majority = raft::majority(self.membership.get_voters().len().max(times.len()));
        match times.len().checked_sub(majority) {
            Some(index) => times[index]..=times[majority - 1],
            None => 0..=Timestamp::MAX,
        }
    }
}
