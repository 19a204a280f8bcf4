//! Decides when a unit starts to follow the shards of its new committee memberships.
//!
//! The first messages of a shard all need loads, which take the lane's thread and storage's time from
//! other messages. So a shard starts at once only if its committee lacks a threshold without this unit.
//! The others start in steps, each after the loads of the last (journal/decisions/committee-loss.md).

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream::FuturesUnordered};
use veract_packets::{Request, Response};
use veract_protocol::{MILLISECOND, NodeId, Result, SECOND, ShardId};
use veract_state_machine::{Address, Instant};

use crate::{
    storage::{self, unpack_response},
    tasks::Io,
};

/// A unit joins the shards that no threshold needs in about this many steps.
const STEP_COUNT: usize = 8;
/// A step starts after this time even if the loads of the lane never end.
const STEP_TIMEOUT: u64 = 10 * SECOND;
/// A recovery with fewer pending work items is so cheap that the next step does not wait for its loads.
const MIN_LARGE_RECOVERY_ITEMS: usize = 256;
const CHECK_INTERVAL: u64 = 250 * MILLISECOND;
/// Messages may be waiting for the first check of a shard, so its timeout is short.
const FIRST_CHECK_TIMEOUT: u64 = 200 * MILLISECOND;
const CHECK_TIMEOUT: u64 = 750 * MILLISECOND;

/// What a check of the other members has found.
pub enum MemberCheck {
    /// These shards lack a threshold of active members.
    Needed(Vec<ShardId>),
    /// The check of `shards` has ended.
    Finished { shards: Vec<ShardId>, has_saturated_member: bool },
}

#[derive(Default)]
pub struct JoinQueue {
    /// The shards that the unit does not follow yet, and whether a check of each has ended.
    deferred: BTreeMap<ShardId, bool>,
    /// The shards to follow at the next flush.
    needed: Vec<ShardId>,
    /// The size of a step, from the most shards that were deferred together.
    step_size: usize,
    step_started_at: Instant,
    /// Whether the last recovery had fewer than [`MIN_LARGE_RECOVERY_ITEMS`].
    is_last_recovery_small: bool,
    /// Whether the next check is the first, and the registry is that of the node's start.
    is_registry_cached: bool,
    has_saturated_member: bool,
    check_count: usize,
    next_check: Instant,
}

impl JoinQueue {
    pub fn new(is_registry_cached: bool) -> Self {
        Self { is_registry_cached, ..Self::default() }
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.deferred.keys().copied()
    }

    /// Replaces the deferred shards by the ascending `shards`, and starts the check of the new ones.
    pub fn set_shards(&mut self, io: &Io, shards: &[ShardId]) {
        self.deferred.retain(|shard, _| shards.binary_search(shard).is_ok());
        let added = shards.iter().copied().filter(|shard| !self.deferred.contains_key(shard));
        let added = Vec::from_iter(added);
        if !added.is_empty() {
            self.deferred.extend(added.iter().map(|shard| (*shard, false)));
            self.step_size = self.deferred.len().div_ceil(STEP_COUNT);
            self.start_check(io, added, FIRST_CHECK_TIMEOUT);
        }
    }

    pub fn handle_check(&mut self, now: Instant, check: MemberCheck) {
        match check {
            MemberCheck::Needed(mut shards) => self.needed.append(&mut shards),
            MemberCheck::Finished { shards, has_saturated_member } => {
                self.has_saturated_member = has_saturated_member;
                (self.check_count, self.next_check) = (self.check_count - 1, now + CHECK_INTERVAL);
                for shard in shards {
                    self.deferred.entry(shard).and_modify(|is_checked| *is_checked = true);
                }
            }
        }
    }

    /// Whether a member that serves a deferred shard is saturated. Loads would take its storage's time.
    pub fn has_saturated_member(&self) -> bool {
        self.has_saturated_member && !self.deferred.is_empty()
    }

    pub fn record_recovery(&mut self, pending_work_item_count: usize) {
        self.is_last_recovery_small = pending_work_item_count < MIN_LARGE_RECOVERY_ITEMS;
    }

    /// Returns the shards to follow now. `is_idle` tells whether the lane has finished its last step, and has time for another.
    pub fn take_due_shards(&mut self, io: &Io, now: Instant, is_idle: bool) -> Vec<ShardId> {
        let mut shards = std::mem::take(&mut self.needed);
        shards.retain(|shard| self.deferred.remove(shard).is_some());
        io.count("compute_urgent_joins", shards.len() as u64);
        let is_checked = self.deferred.values().all(|is_checked| *is_checked);
        if shards.is_empty() && is_checked && self.is_step_due(now, is_idle) {
            let count = if self.is_last_recovery_small { usize::MAX } else { self.step_size };
            shards.extend(std::iter::from_fn(|| Some(self.deferred.pop_first()?.0)).take(count));
        }
        if !shards.is_empty() {
            self.step_started_at = now;
        }
        if self.get_deadline().is_some_and(|deadline| deadline <= now) {
            self.start_check(io, self.shards().collect(), CHECK_TIMEOUT);
        }
        shards
    }

    /// Returns how many of `shard_count` shards the unit may now start to follow on standby.
    pub fn take_standby_step(&mut self, now: Instant, is_idle: bool, shard_count: usize) -> usize {
        if !(self.deferred.is_empty() && self.is_step_due(now, is_idle)) {
            return 0;
        }
        self.step_started_at = now;
        shard_count.div_ceil(STEP_COUNT)
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        let next_check = (self.check_count == 0).then_some(self.next_check);
        let deadline = if self.needed.is_empty() { next_check } else { Some(0) };
        deadline.filter(|_| !self.deferred.is_empty())
    }

    fn is_step_due(&self, now: Instant, is_idle: bool) -> bool {
        is_idle || self.is_last_recovery_small || now >= self.step_started_at + STEP_TIMEOUT
    }

    fn start_check(&mut self, io: &Io, shards: Vec<ShardId>, timeout: u64) {
        self.check_count += 1;
        let is_registry_cached = std::mem::take(&mut self.is_registry_cached);
        io.start_task(async move |io| {
            if is_registry_cached {
                storage::wait_for_registry(&io).await;
            }
            check_members(io, shards, timeout).await
        });
    }
}

/// Reports each of `shards` as soon as fewer than a threshold of its other members can be active.
///
/// A member that claims a shard falsely delays it until the other one finds its messages ignored.
async fn check_members(io: Io, shards: Vec<ShardId>, timeout: u64) {
    let registry = io.registry();
    let list_other_members = |shard: ShardId| {
        let members = registry.get_committee(shard).iter().copied();
        BTreeSet::from_iter(members.filter(|member| *member != io.identity.node_id))
    };
    let mut candidates =
        BTreeMap::from_iter(shards.iter().map(|shard| (*shard, list_other_members(*shard))));
    let members = BTreeSet::from_iter(candidates.values().flatten().copied());
    let fetch = async |member| (member, fetch_shards(&io, member, timeout).await);
    let mut responses = FuturesUnordered::from_iter(members.into_iter().map(fetch));
    let mut has_saturated_member = false;
    loop {
        let needed =
            candidates.extract_if(.., |shard, units| units.len() < registry.get_threshold(*shard));
        io.emit_event(MemberCheck::Needed(needed.map(|(shard, _)| shard).collect()));
        let Some((member, response)) = responses.next().await else { break };
        let MemberShards { active, is_saturated, .. } = response.unwrap_or_default();
        has_saturated_member |= is_saturated;
        for (_, units) in candidates.iter_mut().filter(|(shard, _)| !active.contains(shard)) {
            units.remove(&member);
        }
    }
    io.emit_event(MemberCheck::Finished { shards, has_saturated_member });
}

/// The fields of [`Response::Shards`].
#[derive(Default)]
pub struct MemberShards {
    pub active: BTreeSet<ShardId>,
    pub deferred: BTreeSet<ShardId>,
    pub is_saturated: bool,
}

pub async fn fetch_shards(io: &Io, unit: NodeId, timeout: u64) -> Result<MemberShards> {
    let response =
        io.send_request(Address::for_node(unit, io.lane), Request::ListShards, timeout).await?;
    unpack_response!(response, Response::Shards { active, deferred, is_saturated } => MemberShards {
        active: active.into_iter().collect(),
        deferred: deferred.into_iter().collect(),
        is_saturated,
    })
}
