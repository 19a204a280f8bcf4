//! The shards that a unit follows without a seat: those that it is about to get, and for a moment
//! those that it has lost. It does a member's work for them, but sends no attestation.

use std::collections::BTreeMap;

use veract_machine::Instant;
use veract_protocol::{Height, MILLISECOND, NodeId, SECOND, ShardId};

/// Outlasts an election in the control lane, and the time for which a suspended unit's heartbeats
/// must arrive before its return is planned.
const LEASE: u64 = 5 * SECOND;
/// Time between leaving two shards. Freeing one shard's states occupies the lane's thread.
const LEAVE_INTERVAL: u64 = 100 * MILLISECOND;
/// Units leave their shards in this many groups, so that a committee's members do not pause together.
const LEAVE_GROUP_COUNT: u64 = 7;

struct Lease {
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

    pub fn renew_lease(&mut self, now: Instant, shard: ShardId) {
        let lease = Lease { expires_at: 0, requested_height: None, is_prepared: false };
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

    pub fn pop_expired_shard(&mut self, now: Instant) -> Option<ShardId> {
        let is_due = |_: &ShardId, lease: &mut Lease| lease.expires_at.max(self.next_leave) <= now;
        let (shard, _) = self.leases.extract_if(.., is_due).next()?;
        self.next_leave = now + LEAVE_INTERVAL;
        Some(shard)
    }
}
