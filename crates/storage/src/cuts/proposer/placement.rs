//! Decides which lanes need another leader, and which nodes may lead.
//!
//! Only the cut leader's own measurements and the reports of storage nodes count, so no client can
//! steer a lane. A move that does not help is undone for its victim, and not repeated for a while.

use std::collections::{BTreeMap, BTreeSet};

use veract_protocol::{
    Backoff, LaneId, LaneValidators, LeaderInstance, MILLISECOND, NodeId, Registry, SECOND, SiteId,
    compute_moving_average,
};
use veract_replication::{
    Replica,
    timing::{HEARTBEAT_INTERVAL, RETRY_INTERVAL, STABILITY_PERIOD},
};

use super::{
    leader_instances::select_leaders,
    leader_monitor::{AVERAGE_WEIGHT, LeaderMonitor},
    stalling_leaders::StallingLeaders,
    validator_selection::ValidatorSelector,
};
use crate::{
    Context,
    clock::Uptime,
    exclusion::{Exclusion, create_periods},
    outage_timer::OutageTimer,
};

/// The silence after which a leader has failed.
pub const LEADER_TIMEOUT: u64 = 7 * HEARTBEAT_INTERVAL;
/// The timeout doubles with each further leader of its lane that fails within `TRIAL_PERIOD`: the cause
/// is then the lane's load.
const LEADER_BACKOFF: Backoff = Backoff::new(LEADER_TIMEOUT, 16 * LEADER_TIMEOUT);
/// The leaders have this long, and two commits, to stop and to have their blocks cut.
pub const STOP_TIMEOUT: u64 = 2 * LEADER_TIMEOUT;
/// A leader is slow when its excess delay is above `SLOW_FACTOR * reference + SLOW_MARGIN`. The
/// reference is the other leaders' median, or the queueing of the cuts if that is longer.
const SLOW_FACTOR: u64 = 3;
const SLOW_MARGIN: u64 = 50 * MILLISECOND;
/// How long a leader must be slow, or out of reach of its workers, before its lane moves. While its
/// reports are later than `STOP_TIMEOUT` and its delay is `n` times the limit, time counts `n`-fold.
const POOR_SERVICE_PERIOD: u64 = 2 * SECOND;
/// A successor that is no better within this time shows that its predecessor was not the cause.
const TRIAL_PERIOD: u64 = 2 * POOR_SERVICE_PERIOD;
/// The exclusion of a leader that has failed, and the wait after a move that did not help.
const FAILURE_BACKOFF: Backoff = create_periods(5 * SECOND);
/// The exclusion of a leader that has served poorly. Unlike a restart, that tends to last.
const POOR_SERVICE_BACKOFF: Backoff = create_periods(60 * SECOND);

/// Why a planned generation is due.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MoveReason {
    /// A leader serves its lane poorly, or is drained. The lane moves even if that voids blocks.
    Required,
    /// A lane was added or can have a leader again, or one in its site, or other validators, or one node has too many
    /// lanes, or a leader stalls.
    Optional,
}

/// What outlasts a lane's leaders.
#[derive(Clone, Default)]
struct LaneHistory {
    selected_at: Uptime,
    /// The weighted time for which the leader's service has been poor.
    poor_time: u64,
    /// The previous leader, if it lost the lane for poor service or for stalls.
    displaced_leader: Option<NodeId>,
    /// Active after a move that did not help.
    ineffective_moves: Exclusion,
    /// The consecutive leaders that have failed during their trial.
    quick_failure_count: u32,
    outage: OutageTimer,
    /// The leaders that the lane has left because it had unserved shards, and when.
    avoided_leaders: BTreeMap<NodeId, Uptime>,
}

#[derive(Default)]
pub struct Placement {
    pub validators: ValidatorSelector,
    pub stalls: StallingLeaders,
    /// Indexed by lane.
    histories: Vec<LaneHistory>,
    exclusions: BTreeMap<NodeId, Exclusion>,
    /// The nodes that remember an exclusion, which may be of an earlier term.
    remembered_exclusions: BTreeSet<NodeId>,
    /// The processes that could lead, fastest first, and since when each has kept up.
    candidates: Vec<LeaderInstance>,
    candidate_times: BTreeMap<NodeId, Uptime>,
    /// The lanes that have better leaders, and since when that list is unchanged.
    misplaced_lanes: (Vec<usize>, Uptime),
    /// The site of each lane, and until when a leader follows a change of those without a wait.
    lane_sites: (Vec<Option<SiteId>>, Uptime),
    /// Since when a next generation would have other validators.
    validators_outdated_since: Option<Uptime>,
    /// Active after an optional move that the leaders did not complete.
    abandoned_moves: Exclusion,
    /// The moving average of the age of the oldest uncertified cut, and of the oldest unchecked push.
    average_commit_wait: u64,
}

fn get_median(mut values: Vec<u64>) -> Option<u64> {
    let index = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable(index).1)
}

/// Keeps the `candidates` that are `is_preferred`, if those are more than half.
fn retain_if_majority(
    candidates: &mut Vec<LeaderInstance>,
    is_preferred: impl Fn(&LeaderInstance) -> bool,
) {
    if 2 * candidates.iter().filter(|item| is_preferred(item)).count() > candidates.len() {
        candidates.retain(is_preferred);
    }
}

/// Whether half of the replicas in `site` are `candidates`. The first of them to catch up would
/// otherwise get all of that site's lanes.
fn is_site_available(registry: &Registry, candidates: &[LeaderInstance], site: SiteId) -> bool {
    let is_inside = |node: NodeId| registry.get_site(node) == Some(site);
    2 * candidates.iter().filter(|item| is_inside(item.node)).count()
        >= registry.get_replicas(LaneId::CUTS).iter().filter(|node| is_inside(**node)).count()
}

/// Returns the median round trip from this node to the replicas of each site.
fn measure_sites(registry: &Registry, replica: &Replica) -> BTreeMap<Option<SiteId>, u64> {
    let mut sites = BTreeMap::<_, Vec<u64>>::new();
    for node in replica.replicas() {
        sites.entry(registry.get_site(node)).or_default().extend(replica.get_round_trip(node));
    }
    sites.into_iter().map(|(site, times)| (site, get_median(times).unwrap_or(0))).collect()
}

/// Returns for each lane the weight of the present time: 0 unless its leader serves it far worse than
/// the other leaders do theirs. A leader `is_replaceable` if its site stays available without it.
fn weigh_poor_service(
    registry: &Registry,
    replica: &Replica,
    monitors: &[LeaderMonitor],
    commit_wait: u64,
    is_replaceable: impl Fn(NodeId) -> bool,
) -> Vec<u64> {
    let round_trips = measure_sites(registry, replica);
    // On a saturated tier, chance decides which leader falls behind, and a move only adds work.
    let queueing = commit_wait.saturating_sub(round_trips.values().copied().max().unwrap_or(0));
    // Distance is no fault, and it varies among nodes that have no site.
    let get_excess = |monitor: &LeaderMonitor| {
        let round_trip = round_trips.get(&registry.get_site(monitor.leader.node));
        monitor.get_delay().saturating_sub(2 * round_trip.unwrap_or(&0))
    };
    let compute_weight = |monitor: &LeaderMonitor| {
        let peers = monitors.iter().filter(|other| other.leader.node != monitor.leader.node);
        let get_typical =
            |measure: &dyn Fn(_) -> u64| get_median(peers.clone().map(measure).collect());
        let limit = SLOW_FACTOR * get_typical(&get_excess).unwrap_or(0).max(queueing) + SLOW_MARGIN;
        // A lane outside its site is slower than after a burst, and for longer.
        let is_poor = get_excess(monitor) > limit && is_replaceable(monitor.leader.node)
            || u64::from(monitor.unserved_shard_count)
                > SLOW_FACTOR * get_typical(&|peer| peer.unserved_shard_count.into()).unwrap_or(0);
        // Credits keep the delay of a burst below that, and a slow machine's grows without bound.
        let is_severe = monitor.report_delay >= STOP_TIMEOUT;
        u64::from(is_poor).max(if is_severe { get_excess(monitor) / limit } else { 0 })
    };
    monitors.iter().map(compute_weight).collect()
}

impl Placement {
    pub fn new(lane_count: usize) -> Self {
        let mut placement = Self::default();
        placement.set_lane_count(lane_count);
        placement
    }

    pub fn set_lane_count(&mut self, lane_count: usize) {
        self.histories.resize_with(lane_count, LaneHistory::default);
        self.stalls.set_lane_count(lane_count);
    }

    pub fn get_leader_timeout(&self, index: usize) -> u64 {
        let failure_count = self.histories[index].quick_failure_count;
        LEADER_BACKOFF.get_delay(failure_count.saturating_sub(1))
    }

    /// Excludes `leader`, which has failed in the lane with `index`.
    pub fn record_failure(&mut self, now: Uptime, index: usize, leader: NodeId) {
        if !self.is_excluded(now, leader) {
            let history = &mut self.histories[index];
            let is_quick = now < history.selected_at + TRIAL_PERIOD;
            history.quick_failure_count =
                if is_quick { history.quick_failure_count + 1 } else { 0 };
        }
        self.exclusions.entry(leader).or_default().add_fault(now, FAILURE_BACKOFF);
    }

    /// Starts the trial of the new leader of the lane with `index`.
    pub fn record_leader_instance(&mut self, now: Uptime, index: usize) {
        (self.histories[index].selected_at, self.histories[index].poor_time) = (now, 0);
        self.histories[index].outage.restart_timeout();
        self.stalls.begin_tenure(now, index);
    }

    /// Records the lanes that leave a stalling node in a move from the `current` to the `next` leaders.
    /// A successor that then serves poorly shows that the lane is the cause, as after any other move.
    pub fn record_stall_moves(
        &mut self,
        context: &mut Context,
        replica: &Replica,
        (current, next): (&[LeaderInstance], &[LeaderInstance]),
    ) {
        for (index, (old, new)) in current.iter().zip(next).enumerate() {
            if old.node != new.node
                && self.stalls.report_move(context, replica, index, (old.node, new.node))
            {
                self.histories[index].displaced_leader = Some(old.node);
            }
        }
    }

    pub fn record_abandoned_move(&mut self, now: Uptime) {
        self.abandoned_moves.add_fault(now, FAILURE_BACKOFF);
    }

    pub fn update_candidates(&mut self, now: Uptime, replica: &Replica) {
        self.candidates = replica.list_candidates();
        self.remembered_exclusions =
            replica.replicas().filter(|node| replica.is_excluded(*node)).collect();
        let get_time = |node| (node, self.candidate_times.get(&node).copied().unwrap_or(now));
        self.candidate_times = self.candidates.iter().map(|item| get_time(item.node)).collect();
    }

    /// Excludes the leaders whose service has been poor for a period. `elapsed` is the time since the
    /// last call.
    pub fn judge_service(
        &mut self,
        context: &mut Context,
        (now, elapsed): (Uptime, u64),
        replica: &mut Replica,
        monitors: &[LeaderMonitor],
    ) {
        self.average_commit_wait = compute_moving_average(
            self.average_commit_wait,
            replica.get_commit_wait() + replica.get_local_delay(),
            AVERAGE_WEIGHT,
        );
        let registry = &context.registry;
        let is_replaceable = |leader: NodeId| {
            let mut others = self.candidates.clone();
            others.retain(|other| other.node != leader && !self.is_excluded(now, other.node));
            registry.get_site(leader).is_none_or(|site| is_site_available(registry, &others, site))
        };
        let weights = weigh_poor_service(
            registry,
            replica,
            monitors,
            self.average_commit_wait,
            is_replaceable,
        );
        for ((history, monitor), weight) in self.histories.iter_mut().zip(monitors).zip(weights) {
            let leader = monitor.leader.node;
            history.poor_time = if weight == 0 { 0 } else { history.poor_time + weight * elapsed };
            let is_on_trial = now < history.selected_at + TRIAL_PERIOD;
            history.displaced_leader.take_if(|node| *node != leader && !is_on_trial);
            if history.poor_time < POOR_SERVICE_PERIOD
                || history.ineffective_moves.is_active(now)
                || self.exclusions.get(&leader).is_some_and(|backoff| backoff.is_active(now))
            {
                continue;
            }
            if let Some(predecessor) = history.displaced_leader.take_if(|node| *node != leader) {
                self.exclusions.remove(&predecessor);
                replica.exclude_node(context, predecessor, 0);
                history.ineffective_moves.add_fault(now, FAILURE_BACKOFF);
            } else {
                tracing::info!(%leader, delay = monitor.get_delay(), unserved_shard_count = monitor.unserved_shard_count, "a lane leader serves poorly");
                history.displaced_leader = Some(leader);
                let exclusion = self.exclusions.entry(leader).or_default();
                replica.exclude_node(
                    context,
                    leader,
                    exclusion.add_fault(now, POOR_SERVICE_BACKOFF),
                );
                context.count("storage_poor_lane_leaders", 1);
            }
        }
        self.rotate_unserved_lanes(context, now, replica, monitors);
    }

    /// Moves the lanes whose outage lasts, also if the other leaders serve theirs no better.
    fn rotate_unserved_lanes(
        &mut self,
        context: &mut Context,
        now: Uptime,
        replica: &mut Replica,
        monitors: &[LeaderMonitor],
    ) {
        for (index, monitor) in
            monitors.iter().enumerate().filter(|(_, monitor)| monitor.reported_head.is_some())
        {
            let (history, leader) = (&mut self.histories[index], monitor.leader.node);
            let is_served = monitor.unserved_shard_count == 0;
            if is_served {
                let is_active = history.outage.is_avoidance_active(now);
                history.avoided_leaders.retain(|node, _| is_active && *node != leader);
            }
            if history.outage.check_service(now, is_served).is_none() {
                continue;
            }
            tracing::info!(lane = index, %leader, "a lane with unserved shards tries another leader");
            context.count("storage_unserved_lane_moves", 1);
            history.avoided_leaders.insert(leader, now);
            let (named, lane) = (self.validators.named(), LaneId(index as u16));
            let nodes = self.candidates.iter().map(|candidate| candidate.node);
            let nodes = nodes.filter(|node| self.validators.can_lead(now, named, lane, *node));
            let (excluded, others): (Vec<_>, Vec<_>) =
                nodes.partition(|node| self.is_excluded(now, *node));
            // An excluded node may be the only one that the workers reach.
            if others.iter().all(|node| self.histories[index].avoided_leaders.contains_key(node)) {
                for node in excluded {
                    self.exclusions.remove(&node);
                    replica.exclude_node(context, node, 0);
                }
            }
        }
    }

    /// Returns why the lanes should move from `current` to the proposed `leaders` and `validators`, if they should.
    pub fn find_move_reason(
        &mut self,
        now: Uptime,
        registry: &Registry,
        current: &[LeaderInstance],
        (leaders, validators): (&[LeaderInstance], &LaneValidators),
    ) -> Option<MoveReason> {
        let mut pairs = current.iter().zip(leaders);
        let fills_vacancy = pairs.clone().any(|(old, new)| old.is_vacant() && !new.is_vacant());
        // The validators of an added lane report within a moment, so one generation suffices.
        let adds_lanes =
            leaders.len() > current.len() && !leaders.iter().any(LeaderInstance::is_vacant);
        let is_moved = |(old, new): (&LeaderInstance, &LeaderInstance)| {
            old.node != new.node && !old.is_vacant() && !new.is_vacant()
        };
        let moved =
            (0..current.len()).filter(|index| is_moved((&current[*index], &leaders[*index])));
        // A working leader is better than none, whatever its validators are.
        let is_outdated = validators != self.validators.named()
            && pairs.all(|(old, new)| old.is_vacant() || !new.is_vacant());
        let outdated_since = self.validators_outdated_since.unwrap_or(now);
        self.validators_outdated_since = is_outdated.then_some(outdated_since);
        let current = Vec::from_iter(current.iter().map(|leader| leader.node));
        let members = registry.get_replicas(LaneId::CUTS);
        let is_displaced = |node| self.is_excluded(now, node) || !members.contains(&node);
        let is_avoided =
            |index: usize| self.histories[index].avoided_leaders.contains_key(&current[index]);
        if moved.clone().any(|index| is_displaced(current[index]) || is_avoided(index)) {
            return Some(MoveReason::Required);
        }
        let count_lanes = |node| leaders.iter().filter(|leader| leader.node == node).count();
        let is_misplaced = |index: &usize| {
            let (old, new) = (current[*index], leaders[*index].node);
            let site = registry.get_lane_site(LaneId(*index as u16));
            site.is_some() && registry.get_site(old) != site && registry.get_site(new) == site
                || current.iter().filter(|node| **node == old).count() > 2 * count_lanes(new)
        };
        let ends_stalls = moved.clone().any(|index| self.stalls.is_move_due(index));
        let misplaced = Vec::from_iter(moved.filter(is_misplaced));
        if misplaced != self.misplaced_lanes.0 {
            self.misplaced_lanes = (misplaced, now);
        }
        // The registry has already waited for the site, and each hop crosses sites until the leader follows.
        let lanes = registry.parameters().lanes();
        let sites = Vec::from_iter(lanes.map(|lane| registry.get_lane_site(lane)));
        if sites != self.lane_sites.0 {
            let has_moved = sites.iter().zip(&self.lane_sites.0).any(|(new, old)| new != old);
            self.lane_sites = (sites, if has_moved { now + STABILITY_PERIOD } else { 0 });
        }
        // Each move pauses all lanes, so one that would leave some lanes for a second move still waits.
        let follows_registry = now < self.lane_sites.1
            && leaders
                .iter()
                .zip(&self.lane_sites.0)
                .all(|(leader, site)| registry.get_site(leader.node) == *site);
        let (lanes, since) = &self.misplaced_lanes;
        let is_due = !lanes.is_empty() && (now >= since + STABILITY_PERIOD || follows_registry)
            || is_outdated && now >= outdated_since + STABILITY_PERIOD
            || ends_stalls
            || fills_vacancy
            || adds_lanes;
        (is_due && !self.abandoned_moves.is_active(now)).then_some(MoveReason::Optional)
    }

    /// Returns the leaders of a next generation, or `None` while too few nodes could lead. `current`
    /// is empty before the first. Excluded nodes are chosen only if that generation `is_urgent`, or if
    /// a lane has no other ready one among its `validators`. A lane without two of those gets no leader.
    pub fn choose_leaders(
        &self,
        now: Uptime,
        registry: &Registry,
        replica: &Replica,
        (current, validators): (&[NodeId], &LaneValidators),
        is_urgent: bool,
    ) -> Option<Vec<LeaderInstance>> {
        let mut candidates = self.candidates.clone();
        candidates.retain(|candidate| !self.is_excluded(now, candidate.node));
        if candidates.is_empty() && is_urgent {
            candidates.clone_from(&self.candidates);
        }
        let members = registry.get_replicas(LaneId::CUTS);
        // After a restart of the whole tier, the first replica past its gate would get every lane.
        // The others pass theirs with the next repetition of their poll.
        let expected_count = if current.is_empty() { members.len() } else { members.len() / 2 + 1 };
        if candidates.is_empty() || now < RETRY_INTERVAL && candidates.len() < expected_count {
            return None;
        }
        if self.validators.is_status_pending(now, &self.candidates) {
            return None;
        }
        // Nodes often fail together. One rollback then replaces all that have just fallen silent.
        retain_if_majority(&mut candidates, |item| replica.has_answered_recently(item.node));
        let is_stable = |candidate: &LeaderInstance| {
            current.contains(&candidate.node)
                || now >= self.candidate_times[&candidate.node] + STABILITY_PERIOD
        };
        retain_if_majority(&mut candidates, is_stable);
        let can_lead = |lane, node| self.validators.can_lead(now, validators, lane, node);
        let is_available = |lane, site| {
            let mut nodes = candidates.iter().map(|candidate| candidate.node);
            is_site_available(registry, &candidates, site)
                && (!validators.is_named()
                    || nodes
                        .any(|node| registry.get_site(node) == Some(site) && can_lead(lane, node)))
        };
        // Without its own site, a lane goes where its workers are about to go.
        let select_site =
            |lane| registry.list_lane_sites(lane).find(|site| is_available(lane, *site));
        let sites = Vec::from_iter(registry.parameters().lanes().map(select_site));
        let is_in_site = |lane: LaneId, node| {
            let (index, site) = (usize::from(lane.0), registry.get_site(node));
            sites[index].is_none_or(|selected| site == Some(selected))
                || current.get(index) == Some(&node) && site == registry.get_lane_site(lane)
        };
        let avoided = BTreeSet::from_iter(
            self.histories.iter().flat_map(|history| history.avoided_leaders.keys()),
        );
        let preferred = BTreeSet::from_iter(candidates.iter().map(|candidate| candidate.node));
        let rank_node = |lane: LaneId, node| {
            let index = usize::from(lane.0);
            let is_suspect = avoided.contains(&node) && current.get(index) != Some(&node);
            // Among a few validators, one that would otherwise be passed over may be the only choice.
            let drawbacks = (!preferred.contains(&node))
                .then(|| (!replica.has_answered_recently(node), self.is_excluded(now, node)));
            let avoided_at = self.histories[index].avoided_leaders.get(&node);
            // A node's own report comes last, so it overrides no measurement.
            let stall_rank =
                self.stalls.rank_node(replica, index, current.get(index).copied(), node);
            (
                !can_lead(lane, node),
                drawbacks,
                avoided_at,
                !is_in_site(lane, node),
                is_suspect,
                stall_rank,
            )
        };
        let current =
            Vec::from_iter((0..self.histories.len()).map(|index| current.get(index).copied()));
        let pool = if validators.is_named() { &self.candidates } else { &candidates };
        let leaders = select_leaders(&current, pool, replica.get_leader_instance().node, rank_node);
        let confirm_leader =
            |(lane, leader): (LaneId, LeaderInstance)| match validators.get_lane(lane) {
                Some(nodes) if !can_lead(lane, leader.node) => LeaderInstance::new_vacant(nodes[0]),
                _ => leader,
            };
        Some(registry.parameters().lanes().zip(leaders).map(confirm_leader).collect())
    }

    fn is_excluded(&self, now: Uptime, node: NodeId) -> bool {
        self.remembered_exclusions.contains(&node)
            || self.exclusions.get(&node).is_some_and(|backoff| backoff.is_active(now))
    }
}
