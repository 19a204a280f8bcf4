//! The shards that a unit follows without a committee membership: those that it is about to get, and for a moment
//! those that it has lost. It does a member's work for them, but sends no attestation.

use std::collections::BTreeMap;

use veract_protocol::{Height, MILLISECOND, NodeId, SECOND, ShardId};
use veract_state_machine::Instant;

/// Outlasts an election in the control lane, and the time for which a suspended unit's heartbeats
/// must arrive before its return is planned.
const LEASE: u64 = 5 * SECOND;
/// Time between leaving two shards. Freeing one shard's states occupies the lane's thread.
const LEAVE_INTERVAL: u64 = 100 * MILLISECOND;
/// Units leave their shards in this many groups, so that a committee's members do not pause together.
const LEAVE_GROUP_COUNT: u64 = 7;
/// Beyond this many missed blocks, recovering a shard again is faster than executing them.
const MAX_CATCH_UP_BLOCKS: Height = 32_768;

struct Lease {
    /// Whether the unit had the committee membership before, and may thus have been away for any time.
    is_former_committee_membership: bool,
    expires_at: Instant,
    /// The lane's certified height at the last request to prepare.
    requested_height: Option<Height>,
    is_prepared: bool,
}

pub struct Standby {
    leases: BTreeMap<ShardId, Lease>,
    duration: u64,
    next_leave: Instant,
}

impl Standby {
    pub fn new(unit: NodeId) -> Self {
        let offset = u64::from(unit.0) % LEAVE_GROUP_COUNT * LEAVE_INTERVAL / LEAVE_GROUP_COUNT;
        Self { leases: BTreeMap::new(), duration: LEASE + offset, next_leave: 0 }
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.leases.keys().copied()
    }

    pub fn has_shard(&self, shard: ShardId) -> bool {
        self.leases.contains_key(&shard)
    }

    /// `is_former_committee_membership` matters only if `shard` has no lease yet.
    pub fn renew_lease(
        &mut self,
        now: Instant,
        shard: ShardId,
        is_former_committee_membership: bool,
    ) {
        let lease = Lease {
            is_former_committee_membership,
            expires_at: 0,
            requested_height: None,
            is_prepared: false,
        };
        self.leases.entry(shard).or_insert(lease).expires_at = now + self.duration;
    }

    pub fn remove_lease(&mut self, shard: ShardId) {
        self.leases.remove(&shard);
    }

    /// Returns whether `shard` is prepared: it `has_reached` the `certified_height` of an earlier call
    /// by the next one. That height is `None` while the lane's leader is unknown.
    pub fn check_prepared(
        &mut self,
        shard: ShardId,
        certified_height: Option<Height>,
        has_reached: impl FnOnce(Height) -> bool,
    ) -> bool {
        let Some(lease) = self.leases.get_mut(&shard) else { return false };
        let previous_height = std::mem::replace(&mut lease.requested_height, certified_height);
        lease.is_prepared = lease.is_prepared || previous_height.is_some_and(has_reached);
        lease.is_prepared
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.leases.values().map(|lease| lease.expires_at.max(self.next_leave)).min()
    }

    /// Returns a shard to leave. `get_lag` returns the number of blocks by which its feed is behind.
    pub fn pop_expired_shard(
        &mut self,
        now: Instant,
        get_lag: impl Fn(ShardId) -> Height,
    ) -> Option<ShardId> {
        let is_due = |shard: &ShardId, lease: &mut Lease| {
            lease.expires_at.max(self.next_leave) <= now
                || (lease.is_former_committee_membership && get_lag(*shard) > MAX_CATCH_UP_BLOCKS)
        };
        let (shard, _) = self.leases.extract_if(.., is_due).next()?;
        self.next_leave = now + LEAVE_INTERVAL;
        Some(shard)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_are_left_one_at_a_time_and_a_former_committee_membership_far_behind_at_once() {
        let mut standby = Standby::new(NodeId(0));
        (0..3).for_each(|shard| standby.renew_lease(0, ShardId(shard), shard == 1));
        let mut pop_shard = |now, lag| standby.pop_expired_shard(now, |_| lag).map(|shard| shard.0);
        assert_eq!(pop_shard(1, MAX_CATCH_UP_BLOCKS), None);
        assert_eq!([1, 1].map(|now| pop_shard(now, MAX_CATCH_UP_BLOCKS + 1)), [Some(1), None]);
        let times = [LEASE, LEASE, LEASE + LEAVE_INTERVAL];
        assert_eq!(times.map(|now| pop_shard(now, 0)), [Some(0), None, Some(2)]);
    }
}
