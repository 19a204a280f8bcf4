//! Decides which scheduler should hold each shard: failover, failback and backoff.
//!
//! These timeouts affect only availability. The position of a grant in the log decides who may bind a slot.

use std::collections::{BTreeMap, BTreeSet};

use veract_machine::Address;
use veract_protocol::{
    Grant, Hash, Height, MILLISECOND, NodeId, NodeStatus, Registry, SECOND, ShardId,
    admission::LaneState,
    wire::{Packet, SCHEDULER_HEARTBEAT_INTERVAL},
};

use super::Uptime;
use crate::Context;

/// Time without a heartbeat or proposal after which a grant's shards are offered again.
const GRANT_TIMEOUT: u64 = 6 * SCHEDULER_HEARTBEAT_INTERVAL;
/// Repeated timeouts suggest that the leader is the slow party, and each failover adds to its load.
/// So each timeout within this period of the last lengthens the next, up to a limit.
const TIMEOUT_MEMORY: u64 = 10 * SECOND;
const MAX_TIMEOUT_EXTENSION: u64 = 5 * GRANT_TIMEOUT;
/// Time that a scheduler has to find a new leader, or to load the state of a new grant.
const GRACE_PERIOD: u64 = SECOND;
const OFFER_TIMEOUT: u64 = 400 * MILLISECOND;
/// A scheduler's backoff starts again from its minimum after this long without a fault.
const FAULT_MEMORY: u64 = 60 * SECOND;

#[derive(Clone, Copy)]
pub enum Fault {
    Unreachable,
    IgnoredMessage,
}

impl Fault {
    /// Returns the time for which a scheduler gets no shards after `earlier_count` recent faults.
    fn get_backoff(self, earlier_count: u32) -> u64 {
        match self {
            Self::Unreachable => SECOND << earlier_count.min(3),
            Self::IgnoredMessage => (10 * SECOND) << earlier_count.min(8),
        }
    }
}

#[derive(Default)]
struct SchedulerHealth {
    live_until: Uptime,
    excluded_until: Uptime,
    /// Recent faults, indexed by [`Fault`].
    fault_counts: [u32; 2],
    last_fault_at: Uptime,
}

struct Offer {
    scheduler: NodeId,
    shards: Vec<ShardId>,
    expires_at: Uptime,
    is_accepted: bool,
}

#[derive(Default)]
pub struct GrantManager {
    schedulers: BTreeMap<NodeId, SchedulerHealth>,
    /// When each active grant times out; `None` once it has ended.
    deadlines: BTreeMap<Hash, Option<Uptime>>,
    offers: Vec<Offer>,
    timeout_extension: u64,
    last_timeout: Uptime,
}

impl GrantManager {
    pub fn list_live_schedulers(&self, now: Uptime) -> impl Iterator<Item = NodeId> {
        self.schedulers.iter().filter(move |(_, health)| now < health.live_until).map(|(id, _)| *id)
    }

    pub fn handle_heartbeat(
        &mut self,
        now: Uptime,
        state: &LaneState,
        scheduler: NodeId,
        epochs: &[Height],
    ) {
        self.schedulers.entry(scheduler).or_default().live_until = now + GRANT_TIMEOUT / 2;
        let held =
            || state.grants().iter().filter(|(_, active)| active.grant.scheduler == scheduler);
        for (hash, active) in held() {
            // The grants of one block share an epoch, so a heartbeat confirms them only together.
            let epoch = active.grant.epoch;
            let grant_count = held().filter(|(_, other)| other.grant.epoch == epoch).count();
            if epochs.iter().filter(|reported| **reported == epoch).count() >= grant_count {
                self.confirm_grant(now, *hash);
            }
        }
    }

    pub fn handle_disconnect(&mut self, now: Uptime, state: &LaneState, node: NodeId) {
        let is_live = self.schedulers.get(&node).is_some_and(|health| now < health.live_until);
        if is_live || self.offers.iter().any(|offer| offer.scheduler == node) {
            self.penalize_scheduler(now, state, node, Fault::Unreachable);
        }
    }

    /// Returns whether `shards` are on offer to `scheduler`. Each offer is accepted once.
    pub fn accept_request(&mut self, now: Uptime, scheduler: NodeId, shards: &[ShardId]) -> bool {
        let is_match = |offer: &&mut Offer| {
            offer.scheduler == scheduler && offer.shards == shards && !offer.is_accepted
        };
        let Some(offer) = self.offers.iter_mut().find(is_match) else { return false };
        (offer.is_accepted, offer.expires_at) = (true, now + GRACE_PERIOD);
        true
    }

    pub fn begin_grant(&mut self, now: Uptime, grant: &Grant) {
        self.offers.retain(|offer| offer.shards != grant.shards);
        self.deadlines.insert(grant.compute_hash(), Some(now + GRACE_PERIOD));
    }

    pub fn confirm_grant(&mut self, now: Uptime, grant: Hash) {
        if let Some(Some(deadline)) = self.deadlines.get_mut(&grant) {
            *deadline = (now + GRANT_TIMEOUT).max(*deadline);
        }
    }

    /// Marks a grant that its scheduler can no longer use.
    pub fn end_grant(&mut self, grant: Hash) {
        self.deadlines.insert(grant, None);
    }

    /// Ends the grants and offers of `scheduler`, and gives it no others for a time.
    pub fn penalize_scheduler(
        &mut self,
        now: Uptime,
        state: &LaneState,
        scheduler: NodeId,
        fault: Fault,
    ) {
        let health = self.schedulers.entry(scheduler).or_default();
        if now > health.excluded_until + FAULT_MEMORY {
            health.fault_counts.fill(0);
        }
        // A fault during an exclusion continues the same outage, so it does not double the backoff.
        let fault_count = &mut health.fault_counts[fault as usize];
        *fault_count = (*fault_count + u32::from(now >= health.excluded_until)).max(1);
        health.excluded_until =
            health.excluded_until.max(now + fault.get_backoff(*fault_count - 1));
        (health.live_until, health.last_fault_at) = (0, now);
        self.offers.retain(|offer| offer.scheduler != scheduler);
        for (hash, _) in
            state.grants().iter().filter(|(_, active)| active.grant.scheduler == scheduler)
        {
            self.end_grant(*hash);
        }
    }

    /// Offers each shard that has no working holder, or whose home has returned.
    pub fn send_offers(&mut self, context: &mut Context, now: Uptime, state: &LaneState) {
        let (registry, lane) = (context.registry.clone(), state.metadata().lane);
        self.expire_offers(now, state);
        let holders = self.find_working_holders(&registry, now, state);
        let offered: BTreeSet<_> =
            self.offers.iter().flat_map(|offer| offer.shards.iter().copied()).collect();
        // A grant ends as a whole, so one never mixes the shards of two homes.
        let mut groups = BTreeMap::<(NodeId, Option<NodeId>), Vec<ShardId>>::new();
        for shard in registry.parameters().get_shards(lane).filter(|shard| !offered.contains(shard))
        {
            let (home, holder) = (registry.get_home(shard), holders.get(&shard).copied());
            let available_home = home.filter(|home| self.is_available(now, *home));
            let target =
                available_home.or(holder).or_else(|| self.select_substitute(&registry, now, shard));
            if let Some(target) = target.filter(|_| target != holder) {
                groups.entry((target, home)).or_default().push(shard);
            }
        }
        for ((scheduler, home), shards) in groups {
            tracing::info!(%lane, %scheduler, ?home, ?shards, "offering shards");
            let is_failover = home.is_some_and(|home| home != scheduler);
            context.count(
                if is_failover { "storage_failover_offers" } else { "storage_home_offers" },
                1,
            );
            context.send(Address::for_node(scheduler, lane), Packet::Offer(shards.clone()));
            self.offers.push(Offer {
                scheduler,
                shards,
                expires_at: now + OFFER_TIMEOUT,
                is_accepted: false,
            });
        }
    }

    fn is_available(&self, now: Uptime, scheduler: NodeId) -> bool {
        self.schedulers
            .get(&scheduler)
            .is_some_and(|health| (health.excluded_until..health.live_until).contains(&now))
    }

    fn expire_offers(&mut self, now: Uptime, state: &LaneState) {
        while let Some(offer) = self.offers.iter().find(|offer| now >= offer.expires_at) {
            self.penalize_scheduler(now, state, offer.scheduler, Fault::Unreachable);
        }
    }

    /// Ends the grants that have timed out, and returns the holders under the others.
    fn find_working_holders(
        &mut self,
        registry: &Registry,
        now: Uptime,
        state: &LaneState,
    ) -> BTreeMap<ShardId, NodeId> {
        self.deadlines.retain(|hash, _| state.grants().contains_key(hash));
        if now >= self.last_timeout + TIMEOUT_MEMORY {
            self.timeout_extension = 0;
        }
        let (mut holders, mut has_timed_out) = (BTreeMap::new(), false);
        for (hash, active) in state.grants() {
            let Grant { scheduler, shards, .. } = &active.grant;
            let is_active =
                registry.get_node(*scheduler).is_ok_and(|node| node.status == NodeStatus::Active);
            let deadline = self.deadlines.entry(*hash).or_insert(Some(GRACE_PERIOD));
            deadline.take_if(|_| !is_active);
            has_timed_out |=
                deadline.take_if(|deadline| now >= *deadline + self.timeout_extension).is_some();
            if deadline.is_some() {
                holders.extend(shards.iter().map(|shard| (*shard, *scheduler)));
            }
        }
        if has_timed_out {
            self.last_timeout = now;
            self.timeout_extension =
                MAX_TIMEOUT_EXTENSION.min(self.timeout_extension + GRANT_TIMEOUT);
        }
        holders
    }

    /// Returns the first scheduler in the shard's ranking that is not excluded. If all are, returns
    /// a live one whose exclusion ends first, since any scheduler is better than none. Only homes
    /// and holders send heartbeats, so if none is live, all are tried in turn.
    fn select_substitute(
        &self,
        registry: &Registry,
        now: Uptime,
        shard: ShardId,
    ) -> Option<NodeId> {
        let home = registry.get_home(shard);
        if home.is_some_and(|home| now < GRACE_PERIOD && !self.schedulers.contains_key(&home)) {
            return None;
        }
        let ranking = registry.rank_schedulers(shard);
        let get_exclusion = |scheduler: &NodeId| {
            self.schedulers.get(scheduler).map_or(0, |health| health.excluded_until)
        };
        let substitute = ranking
            .iter()
            .copied()
            .find(|scheduler| Some(*scheduler) != home && get_exclusion(scheduler) <= now);
        let live = self.list_live_schedulers(now).filter(|live| ranking.contains(live));
        substitute.or_else(|| live.min_by_key(get_exclusion)).or_else(|| {
            let faults =
                ranking.iter().filter_map(|id| Some((self.schedulers.get(id)?.last_fault_at, *id)));
            let (last_fault_at, scheduler) = faults.min()?;
            (now >= last_fault_at + OFFER_TIMEOUT).then_some(scheduler)
        })
    }
}
