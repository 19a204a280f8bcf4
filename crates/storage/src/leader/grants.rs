//! Decides which scheduler should hold each shard: failover, failback and backoff.
//!
//! These timeouts affect only availability. The position of a grant in the log decides who may bind a slot.

use std::collections::{BTreeMap, BTreeSet};

use veract_packets::{Packet, SCHEDULER_HEARTBEAT_INTERVAL};
use veract_protocol::{
    Backoff, Grant, Hash, Height, LaneId, MILLISECOND, NodeId, NodeStatus, Registry, SECOND,
    ShardId,
    admission::{ActiveGrant, LaneState},
};
use veract_state_machine::Address;

use super::service::ServiceMonitor;
use crate::{
    Context,
    clock::Uptime,
    exclusion::{Exclusion, PROBATION},
    penalties::Penalties,
};

/// Time without a heartbeat or proposal after which a grant's shards are offered again.
const GRANT_TIMEOUT: u64 = 6 * SCHEDULER_HEARTBEAT_INTERVAL;
/// Time that a scheduler has to find a new leader, or to load the state of a new grant.
const GRACE_PERIOD: u64 = SECOND;
/// Heartbeats and requests queue behind proposals on their way in, some far longer than the median. So
/// grants and offers time out later by this multiple of that queue's delay.
const INBOUND_DELAY_FACTOR: u64 = 4;
const OFFER_TIMEOUT: u64 = 400 * MILLISECOND;
/// A holder that keeps ignoring escalations has its next fault within this time.
const RECENT_FAULT_PERIOD: u64 = 5 * SECOND;
/// The exclusion of an unreachable scheduler.
const OUTAGE_BACKOFF: Backoff = Backoff::new(SECOND, 8 * SECOND);
/// Time of uninterrupted heartbeats after which a home takes its shards back from a working holder.
/// A scheduler that was paused first has to read the obsolete packets in its sockets.
const FAILBACK_DELAY: u64 = SECOND;
/// A working holder hands shards over only while fewer grants than this are offered or not yet adopted.
/// Each interrupts its shards for a commit, and this leader sends their state.
const MAX_CONCURRENT_HANDOVERS: usize = 2;
/// A scheduler is penalized at this many false proposals without an admitted one between them. An
/// honest one can have a few, for example if the leader's index cannot check its correction.
const MAX_FALSE_PROPOSAL_COUNT: u32 = 5;

#[derive(Default)]
struct SchedulerHealth {
    /// The start of the current run of heartbeats.
    live_since: Uptime,
    /// Zero after a fault.
    live_until: Uptime,
    exclusion: Exclusion,
    last_fault_at: Uptime,
    /// Until then, other substitutes are preferred.
    suspected_until: Uptime,
    /// When it last accepted an offer.
    requested_at: Option<Uptime>,
    /// Those since its last admitted proposal.
    false_proposal_count: u32,
}

struct Offer {
    scheduler: NodeId,
    shards: Vec<ShardId>,
    expires_at: Uptime,
    is_accepted: bool,
}

impl Offer {
    fn has_any_shard(&self, shards: &[ShardId]) -> bool {
        self.shards.iter().any(|shard| shards.contains(shard))
    }
}

#[derive(Default)]
pub struct GrantManager {
    schedulers: BTreeMap<NodeId, SchedulerHealth>,
    /// When each active grant times out; `None` once it has ended.
    deadlines: BTreeMap<Hash, Option<Uptime>>,
    offers: Vec<Offer>,
    /// The unanswered offers whose shards have had no holder since. They can still be accepted, because
    /// a first connection to another region takes longer than an offer lasts.
    expired_offers: Vec<Offer>,
    /// The working grants that their scheduler has not confirmed yet.
    unconfirmed: BTreeSet<Hash>,
    /// The scheduler whose grant a refusal ended last, and how many of its grants in a row.
    pub last_refusals: Option<(NodeId, u64)>,
    /// The last scheduler with a proposal that no delay explains, and the number of such proposals.
    pub false_proposals: Option<(NodeId, u64)>,
    /// The schedulers whose penalty for false proposals is due.
    pub false_schedulers: BTreeSet<NodeId>,
    /// The shards whose holder is still receiving their state. A move would discard that work.
    pub loading_shards: BTreeSet<ShardId>,
    /// The homes whose shards stay with a substitute only because that is faster.
    pub standby_homes: BTreeSet<NodeId>,
    pub service: ServiceMonitor,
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
        let has_found_leader = now < GRACE_PERIOD && !self.schedulers.contains_key(&scheduler);
        let health = self.schedulers.entry(scheduler).or_default();
        if health.live_until == 0 || now >= health.live_until + GRANT_TIMEOUT / 2 {
            health.live_since = now;
        }
        health.live_until = now + GRANT_TIMEOUT / 2;
        let held =
            || state.grants().iter().filter(|(_, active)| active.grant.scheduler == scheduler);
        for (hash, active) in held() {
            if has_found_leader {
                self.deadlines.insert(*hash, Some(now + GRANT_TIMEOUT));
            }
            // The grants of one block share an epoch, so a heartbeat confirms them only together.
            let epoch = active.grant.epoch;
            let grant_count = held().filter(|(_, other)| other.grant.epoch == epoch).count();
            if epochs.iter().filter(|reported| **reported == epoch).count() >= grant_count {
                self.confirm_grant(now, *hash);
            }
        }
    }

    pub fn handle_disconnect(&mut self, now: Uptime, state: &LaneState, node: NodeId) {
        let is_working = |(hash, active): (&Hash, &ActiveGrant)| {
            active.grant.scheduler == node && self.is_grant_working(hash)
        };
        if self.is_live_for(now, node, 0)
            || self.offers.iter().any(|offer| offer.scheduler == node)
            || state.grants().iter().any(is_working)
        {
            self.exclude_scheduler(now, state, node);
        }
    }

    /// Returns whether `shards` are on offer to `scheduler`. Each offer is accepted once.
    pub fn accept_request(&mut self, now: Uptime, scheduler: NodeId, shards: &[ShardId]) -> bool {
        let is_match = |offer: &mut Offer| {
            offer.scheduler == scheduler && offer.shards == shards && !offer.is_accepted
        };
        let current = self.offers.extract_if(.., is_match).next();
        let find_expired = || self.expired_offers.extract_if(.., is_match).next();
        let Some(offer) = current.or_else(find_expired) else { return false };
        let health = self.schedulers.entry(scheduler).or_default();
        health.requested_at = Some(now);
        if now >= offer.expires_at {
            health.exclusion.end_period(now);
        }
        self.offers.retain(|other| !other.has_any_shard(shards));
        self.expired_offers.retain(|other| !other.has_any_shard(shards));
        self.offers.push(Offer { is_accepted: true, expires_at: now + GRACE_PERIOD, ..offer });
        true
    }

    pub fn begin_grant(&mut self, now: Uptime, grant: &Grant) {
        self.offers.retain(|offer| offer.shards != grant.shards);
        self.deadlines.insert(grant.compute_hash(), Some(now + GRACE_PERIOD));
        self.unconfirmed.insert(grant.compute_hash());
    }

    /// Drops the offers of an ended generation, and awaits the holders of the successors in `state`.
    /// The successor of a scheduler that has failed ends at once.
    pub fn begin_generation(&mut self, now: Uptime, state: &LaneState) {
        self.offers.clear();
        self.expired_offers.clear();
        for (hash, active) in state.grants() {
            let health = self.schedulers.get(&active.grant.scheduler);
            let has_failed = health.is_some_and(|health| health.live_until == 0);
            self.deadlines.insert(*hash, (!has_failed).then_some(now + GRACE_PERIOD));
        }
    }

    pub fn is_grant_working(&self, grant: &Hash) -> bool {
        self.deadlines.get(grant).is_some_and(Option::is_some)
    }

    /// Whether `scheduler` has just accepted an offer. It then reaches this leader, even if it ends each grant at once.
    pub fn has_recent_request(&self, now: Uptime, scheduler: NodeId) -> bool {
        let requested_at = self.schedulers.get(&scheduler).and_then(|health| health.requested_at);
        requested_at.is_some_and(|time| now < time + GRACE_PERIOD)
    }

    pub fn has_recent_fault(&self, now: Uptime, scheduler: NodeId) -> bool {
        let fault_time = self.schedulers.get(&scheduler).map_or(0, |health| health.last_fault_at);
        fault_time > 0 && now < fault_time + RECENT_FAULT_PERIOD
    }

    pub fn confirm_grant(&mut self, now: Uptime, grant: Hash) {
        self.unconfirmed.remove(&grant);
        if let Some(Some(deadline)) = self.deadlines.get_mut(&grant) {
            *deadline = (now + GRANT_TIMEOUT).max(*deadline);
        }
    }

    /// Marks a grant that its scheduler can no longer use, through no fault of its own.
    pub fn end_grant(&mut self, grant: Hash) {
        self.deadlines.insert(grant, None);
    }

    /// Ends a grant whose proposal is inadmissible. A late proposal is too, so a home keeps its
    /// shards, but a substitute is replaced.
    pub fn handle_refusal(&mut self, now: Uptime, grant: Hash, scheduler: NodeId) {
        if self.deadlines.insert(grant, None).flatten().is_some() {
            self.schedulers.entry(scheduler).or_default().suspected_until = now + PROBATION;
            let earlier = self.last_refusals.filter(|(last, _)| *last == scheduler);
            self.last_refusals = Some((scheduler, earlier.map_or(1, |(_, count)| count + 1)));
        }
    }

    pub fn record_false_proposal(&mut self, grant: Hash, scheduler: NodeId) {
        if self.is_grant_working(&grant) {
            self.false_proposals =
                Some((scheduler, self.false_proposals.map_or(1, |(_, count)| count + 1)));
            let count = &mut self.schedulers.entry(scheduler).or_default().false_proposal_count;
            *count = count.saturating_add(1);
            self.false_schedulers.extend((*count >= MAX_FALSE_PROPOSAL_COUNT).then_some(scheduler));
        }
    }

    pub fn record_admitted_proposal(&mut self, scheduler: NodeId) {
        self.schedulers.entry(scheduler).and_modify(|health| health.false_proposal_count = 0);
    }

    /// Ends the grants and offers of `scheduler`.
    pub fn revoke_grants(&mut self, now: Uptime, state: &LaneState, scheduler: NodeId) {
        let health = self.schedulers.entry(scheduler).or_default();
        (health.live_until, health.last_fault_at) = (0, now);
        health.suspected_until = now + PROBATION;
        self.offers.retain(|offer| offer.scheduler != scheduler);
        let held = state.grants().iter().filter(|(_, active)| active.grant.scheduler == scheduler);
        self.deadlines.extend(held.map(|(hash, _)| (*hash, None)));
    }

    /// Offers each shard that has no working holder, whose holder is slow, or whose home has returned.
    pub fn send_offers(
        &mut self,
        context: &mut Context,
        leader: NodeId,
        (now, inbound_delay): (Uptime, u64),
        state: &LaneState,
        penalties: &mut Penalties,
    ) {
        let (registry, lane) = (context.registry.clone(), state.metadata().lane);
        let margin = INBOUND_DELAY_FACTOR * inbound_delay;
        self.expire_offers(now, margin, state);
        let holders = self.find_working_holders(context, now, margin, state);
        self.expired_offers.retain(|offer| {
            now < offer.expires_at + GRACE_PERIOD
                && !offer.shards.iter().any(|shard| holders.contains_key(shard))
        });
        self.service.run_timers(context, &holders, penalties);
        let offered: BTreeSet<_> =
            self.offers.iter().flat_map(|offer| offer.shards.iter().copied()).collect();
        let get_exclusion = |scheduler: &NodeId| {
            self.schedulers
                .get(scheduler)
                .map_or(0, |health| health.exclusion.get_remaining_time(now))
                .max(penalties.get_remaining_exclusion(context.now, *scheduler))
                .max(self.service.is_unfit(context.now, *scheduler).into())
                .max(self.is_in_lost_site(&registry, now, lane, *scheduler).into())
        };
        let is_in_site = |node: &NodeId| {
            registry.get_lane_site(lane).is_none_or(|site| registry.get_site(*node) == Some(site))
        };
        // A grant ends as a whole, so one never mixes the shards of two homes.
        let mut groups = BTreeMap::<(NodeId, Option<NodeId>), Vec<ShardId>>::new();
        let mut standby_homes = BTreeSet::new();
        for shard in registry.parameters().get_shards(lane).filter(|shard| !offered.contains(shard))
        {
            let (home, holder) = (registry.get_home(shard), holders.get(&shard).copied());
            if holder.is_some() && self.loading_shards.contains(&shard) {
                continue;
            }
            let delay = if holder.as_ref().is_some_and(is_in_site) { FAILBACK_DELAY } else { 0 };
            let available_home =
                home.filter(|home| self.is_live_for(now, *home, delay) && get_exclusion(home) == 0);
            // A lane that works in its fallback site returns as a whole, when its committees do. Its
            // leader goes first, so that the state of a grant crosses no link between sites.
            // Only cuts move a leader to its lane's site.
            let is_closer = |home: &NodeId, holder: NodeId| {
                is_in_site(home)
                    && (is_in_site(&leader)
                        || !registry.parameters().has_cuts()
                        || registry.get_site(holder) != registry.get_site(leader))
            };
            // A return does not relieve a holder that has no other shard.
            let can_keep = |home: NodeId, holder: NodeId| {
                self.service.is_return_risky(context.now, home, holder)
                    && is_in_site(&holder)
                    && holders.values().filter(|other| **other == holder).count() == 1
                    && registry.get_home_shards(holder).is_empty()
            };
            if let Some((home, holder)) = home.zip(holder)
                && (self.service.is_excluded(context.now, home)
                    || available_home.is_some() && can_keep(home, holder))
            {
                standby_homes.insert(home);
            }
            // A new leader has no score of the home yet.
            let is_worse = |home: NodeId, holder: NodeId| {
                self.service.list_faster_successors(context.now, home).contains(&holder)
            };
            let target = available_home
                .filter(|home| {
                    holder.is_none_or(|holder| {
                        holder == *home
                            || is_closer(home, holder)
                                && !can_keep(*home, holder)
                                && !is_worse(*home, holder)
                    })
                })
                .or(holder.filter(|holder| !self.service.is_on_trial(*holder)))
                .or_else(|| {
                    // A second shard would double the load of a scheduler that has one.
                    let is_idle = |scheduler: &NodeId| {
                        registry.get_node_lanes(*scheduler).contains(&lane)
                            && !holders.values().any(|holder| holder == scheduler)
                            && !self.offers.iter().any(|offer| offer.scheduler == *scheduler)
                            && !groups.keys().any(|(target, _)| target == scheduler)
                            && registry.get_home_shards(*scheduler).is_empty()
                    };
                    let (faster, latencies) = holder.or(home).map_or_else(Default::default, |id| {
                        let successors = self.service.wakeups.list_successors(context.now, id);
                        let faster = self.service.list_faster_successors(context.now, id);
                        (faster, BTreeMap::from_iter(successors))
                    });
                    // Busy ones keep their ranking, so that they share the shards.
                    let get_rank = |scheduler: &NodeId| {
                        let is_idle = is_idle(scheduler);
                        let latency = latencies.get(scheduler).filter(|_| is_idle);
                        (!faster.contains(scheduler), !is_idle, *latency.unwrap_or(&u32::MAX))
                    };
                    let substitute =
                        self.select_substitute(&registry, now, shard, get_exclusion, get_rank);
                    substitute.filter(|other| holder.is_none() || get_exclusion(other) == 0)
                });
            if let Some(target) = target.filter(|_| target != holder) {
                groups.entry((target, home)).or_default().push(shard);
            }
        }
        self.standby_homes = standby_homes;
        for ((scheduler, home), shards) in groups {
            // A holder outside the lane's site adds a long trip to each hop, so it does not wait.
            let can_wait = |shard| holders.get(shard).is_some_and(is_in_site);
            if self.offers.len() + self.unconfirmed.len() >= MAX_CONCURRENT_HANDOVERS
                && shards.iter().all(can_wait)
            {
                continue;
            }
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

    /// Revokes the grants of an unreachable `scheduler`, and gives it no others for a time.
    fn exclude_scheduler(&mut self, now: Uptime, state: &LaneState, scheduler: NodeId) {
        self.schedulers.entry(scheduler).or_default().exclusion.add_fault(now, OUTAGE_BACKOFF);
        self.revoke_grants(now, state, scheduler);
    }

    /// Whether `scheduler` has sent heartbeats for the last `duration`.
    fn is_live_for(&self, now: Uptime, scheduler: NodeId, duration: u64) -> bool {
        self.schedulers
            .get(&scheduler)
            .is_some_and(|health| (health.live_since + duration..health.live_until).contains(&now))
    }

    /// Whether `scheduler` is silent, and `lane` has left its site because the compute units there are too.
    fn is_in_lost_site(
        &self,
        registry: &Registry,
        now: Uptime,
        lane: LaneId,
        scheduler: NodeId,
    ) -> bool {
        let home_site = registry.list_lane_sites(lane).last();
        home_site != registry.get_lane_site(lane)
            && home_site == registry.get_site(scheduler)
            && !self.is_live_for(now, scheduler, 0)
    }

    fn expire_offers(&mut self, now: Uptime, margin: u64, state: &LaneState) {
        while let Some(offer) = self.offers.iter().find(|offer| now >= offer.expires_at + margin) {
            let scheduler = offer.scheduler;
            let is_unanswered =
                |offer: &mut Offer| offer.scheduler == scheduler && !offer.is_accepted;
            self.expired_offers.extend(self.offers.extract_if(.., is_unanswered));
            self.exclude_scheduler(now, state, scheduler);
        }
    }

    /// Ends the grants that timed out `margin` ago, and returns the holders under the others.
    fn find_working_holders(
        &mut self,
        context: &Context,
        now: Uptime,
        margin: u64,
        state: &LaneState,
    ) -> BTreeMap<ShardId, NodeId> {
        let registry = &*context.registry;
        self.deadlines.retain(|hash, _| state.grants().contains_key(hash));
        self.unconfirmed.retain(|hash| self.deadlines.get(hash).is_some_and(Option::is_some));
        let mut holders = BTreeMap::new();
        for (hash, active) in state.grants() {
            let Grant { lane, scheduler, shards, .. } = &active.grant;
            let is_active =
                registry.get_node(*scheduler).is_ok_and(|node| node.status == NodeStatus::Active);
            // A new leader gives no grace period to a scheduler that the registry shows as lost.
            let is_lost = !self.schedulers.contains_key(scheduler)
                && self.is_in_lost_site(registry, now, *lane, *scheduler);
            let deadline = self.deadlines.entry(*hash).or_insert(Some(GRACE_PERIOD));
            let has_ended = deadline
                .take_if(|deadline| !is_active || is_lost || now >= *deadline + margin)
                .is_some();
            if has_ended && is_active && !is_lost {
                self.service.record_failure(context.now, *scheduler);
                tracing::info!(%lane, %scheduler, ?shards, "a grant has timed out");
            }
            if deadline.is_some() {
                holders.extend(shards.iter().map(|shard| (*shard, *scheduler)));
            } else if has_ended && !self.is_live_for(now, *scheduler, 0) {
                self.exclude_scheduler(now, state, *scheduler);
            }
        }
        holders
    }

    /// Returns the first scheduler in the shard's ranking that is not excluded, and if possible not
    /// suspected, and then least by `get_rank`. If all are excluded, returns a live one whose exclusion ends first, since any scheduler
    /// is better than none. Only homes and holders send heartbeats, so if none is live, all are tried in turn.
    fn select_substitute<R: Ord>(
        &self,
        registry: &Registry,
        now: Uptime,
        shard: ShardId,
        get_exclusion: impl Fn(&NodeId) -> u64,
        get_rank: impl Fn(&NodeId) -> R,
    ) -> Option<NodeId> {
        let home = registry.get_home(shard);
        if home.is_some_and(|home| now < GRACE_PERIOD && !self.schedulers.contains_key(&home)) {
            return None;
        }
        let ranking = registry.rank_schedulers(shard);
        let is_suspected = |scheduler: &NodeId| {
            self.schedulers.get(scheduler).is_some_and(|health| now < health.suspected_until)
        };
        let substitute = ranking
            .iter()
            .copied()
            .filter(|scheduler| Some(*scheduler) != home && get_exclusion(scheduler) == 0)
            .min_by_key(|scheduler| (is_suspected(scheduler), get_rank(scheduler)));
        let live = self.list_live_schedulers(now).filter(|live| ranking.contains(live));
        substitute.or_else(|| live.min_by_key(get_exclusion)).or_else(|| {
            let faults =
                ranking.iter().filter_map(|id| Some((self.schedulers.get(id)?.last_fault_at, *id)));
            let (last_fault_at, scheduler) = faults.min()?;
            (now >= last_fault_at + OFFER_TIMEOUT).then_some(scheduler)
        })
    }
}
