//! Joins and leaves shards as the registry and the control lane's leader require.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;

use veract_packets::{Packet, Response, UnitReport};
use veract_protocol::{NodeStatus, Registry, Result, ShardId, limits::check_limit};
use veract_state_machine::{Address, Instant, Peer};

use super::{LaneUnit, build_sink};
use crate::{
    Context,
    checkpoint::rebuild_checkpoints,
    committee_memberships::{list_served_lanes, list_served_shards},
    cursor::{Recovery, recover_shards},
    options::LaneBudget,
    site::SiteState,
    storage,
};

/// Taking over more pending work items in one flush would delay the lane's other shards. With fewer, a
/// stalled shard would wait for many flushes of a busy lane.
const PENDING_WORK_ITEMS_PER_FLUSH: usize = 2_048;

impl LaneUnit {
    /// Adapts the followed shards and the budget to `registry`, if its version is new.
    pub(super) fn apply_registry(&mut self, now: Instant, registry: &Registry) {
        let (unit, version) = (self.io.identity.node_id, registry.version());
        let previous_version = self.registry_version.replace(version);
        if previous_version == Some(version) {
            return;
        }
        self.executor.outbox.apply_registry(now, registry);
        let (followed, served) =
            (self.subscription.list_shards(), list_served_shards(registry, unit, self.io.lane));
        let deferred = Vec::from_iter(self.join_queue.shards());
        let is_new_committee_membership = |shard: &ShardId| {
            (followed.binary_search(shard).is_err() && deferred.binary_search(shard).is_err())
                || self.standby.has_shard(*shard)
        };
        let new_committee_memberships: Vec<_> =
            served.iter().copied().filter(is_new_committee_membership).collect();
        let can_return =
            registry.get_node(unit).is_ok_and(|node| node.status <= NodeStatus::Suspended);
        for &shard in &followed {
            let committee = registry.get_committees(shard).last();
            if served.binary_search(&shard).is_ok() {
                self.standby.remove_lease(shard);
                if committee.map(|committee| committee.version) > previous_version {
                    self.io.count("compute_committee_changes", 1);
                    self.executor.outbox.resend_from_shard(shard);
                }
            } else if can_return && self.standby.has_shard(shard) {
                continue;
            } else if !can_return || self.recovering.contains_key(&shard) {
                self.leave_shard(now, shard);
            } else {
                self.standby.renew_lease(now, shard, true);
                self.executor.outbox.add_former_committee_membership(now, shard);
            }
        }
        for (conviction_version, conviction) in registry.convictions() {
            let Some((process, slot)) = conviction.revoked_checkpoint else { continue };
            let is_new = Some(*conviction_version) > previous_version;
            if is_new && registry.get_lane(process.shard()) == self.io.lane {
                self.executor.discard_revoked_state(process, slot);
                self.reads.discard_process(process);
            }
            if new_committee_memberships.contains(&process.shard())
                || (is_new && served.contains(&process.shard()))
            {
                self.io.start_task(|io| rebuild_checkpoints(io, process));
            }
        }
        let lost_nodes = self.io.replicas.lock().avoid_lost_sites(registry, now);
        lost_nodes.into_iter().for_each(|node| self.tasks.handle_disconnect(Peer::Node(node)));
        self.executor.outbox.follow_lane_sites(now, registry);
        self.executor.resend_forks(now, &new_committee_memberships);
        let is_unfollowed = |shard: &ShardId| followed.binary_search(shard).is_err();
        let unfollowed = Vec::from_iter(served.into_iter().filter(is_unfollowed));
        self.join_queue.set_shards(&self.io, &unfollowed);
        self.update_budget(registry);
        self.executor.apply_policy(registry);
    }

    /// Follows `shards`, and tells the control lane's `leader` which of them this unit can serve.
    pub(super) fn prepare_shards(
        &mut self,
        context: &mut Context,
        leader: Address,
        mut shards: Vec<ShardId>,
    ) {
        let registry = context.registry.clone();
        self.apply_registry(context.now, &registry);
        shards.sort_unstable();
        let lane_shards = registry.parameters().get_shards(self.io.lane);
        let mut shards: Vec<_> =
            lane_shards.filter(|shard| shards.binary_search(shard).is_ok()).collect();
        // If it still has the committee membership, its registry is behind the leader's, which asks again.
        shards.retain(|shard| !registry.get_committee(*shard).contains(&self.io.identity.node_id));
        let (shard_count, is_idle) = (shards.len(), self.is_idle_for_join(context));
        let (mut shards, unfollowed): (Vec<_>, Vec<_>) =
            shards.into_iter().partition(|shard| self.standby.has_shard(*shard));
        let join_limit = match unfollowed.is_empty() {
            true => 0,
            false => self.join_queue.take_standby_step(context.now, is_idle, shard_count),
        };
        shards.extend(unfollowed.into_iter().take(join_limit));
        shards.iter().for_each(|shard| self.standby.renew_lease(context.now, *shard, false));
        self.join_shards(shards.clone());
        self.update_budget(&registry);
        let is_subscribed = self.subscription.get_unready_reason().is_none();
        let certified_height = is_subscribed.then(|| self.subscription.certified_height());
        shards.retain(|shard| {
            self.standby.check_prepared(*shard, certified_height, |height| {
                self.preloader.is_finished(*shard)
                    && self.subscription.get_height(*shard) >= Some(height)
                    && !self.executor.has_pending_load(*shard, height)
            })
        });
        let unit = self.io.identity.node_id;
        let is_suspended =
            registry.get_node(unit).is_ok_and(|node| node.status == NodeStatus::Suspended);
        if is_suspended && self.subscription.has_leader() {
            self.site.start_probe(&self.io);
        }
        let report = match self.site.get_state(&registry, unit, context.now) {
            SiteState::Current => UnitReport::Prepared(shards),
            SiteState::Lagging => UnitReport::SiteLagging,
            SiteState::Unknown => return,
        };
        context.send(leader, Packet::UnitReport(report));
    }

    pub(super) fn list_states(
        &self,
        registry: &Registry,
        shards: &[ShardId],
        first_index: u32,
    ) -> Result<Response> {
        check_limit(
            "shard count",
            shards.len(),
            registry.parameters().get_shards(self.io.lane).count(),
        )?;
        Ok(self.executor.list_states(shards, first_index))
    }

    pub(super) fn list_shards(&self, context: &Context) -> Response {
        let sources = self.executor.outbox.iterate_ignored_sources();
        let stalled = BTreeSet::from_iter(sources.map(|(process, _)| process.shard()));
        let recovered = self.subscription.heights().map(|(shard, _)| shard);
        let active =
            recovered.filter(|shard| !(self.standby.has_shard(*shard) || stalled.contains(shard)));
        Response::Shards {
            active: active.collect(),
            deferred: self.join_queue.shards().collect(),
            is_saturated: context.is_saturated(),
        }
    }

    /// Starts to follow the deferred shards that a threshold needs, or else the next step of them.
    pub(super) fn join_due_shards(&mut self, context: &Context) {
        if self.join_queue.shards().next().is_some() {
            let is_idle = self.is_idle_for_join(context);
            let shards = self.join_queue.take_due_shards(&self.io, context.now, is_idle);
            self.join_shards(shards);
        }
    }

    fn is_idle_for_join(&self, context: &Context) -> bool {
        self.recovering.is_empty() && self.preloader.is_idle() && self.may_preload(context)
    }

    /// Whether loads that no message waits for would delay none.
    pub(super) fn may_preload(&self, context: &Context) -> bool {
        context.has_spare_time()
            && self.executor.has_few_loads()
            && !self.join_queue.has_saturated_member()
    }

    pub(super) fn add_recovery(&mut self, (number, recovery): (u64, Recovery)) {
        self.join_queue.record_recovery(recovery.pending_work_items.len());
        self.recoveries.push_back((number, recovery));
    }

    pub(super) fn leave_expired_shard(&mut self, context: &Context) {
        let get_lag = |shard| {
            let height = self.subscription.get_height(shard);
            height.map_or(0, |height| self.subscription.certified_height().saturating_sub(height))
        };
        if let Some(shard) = self.standby.pop_expired_shard(context.now, get_lag) {
            self.leave_shard(context.now, shard);
            self.update_budget(&context.registry);
        }
    }

    /// Takes over some pending work items of the oldest finished recovery, and then starts its shards.
    pub(super) fn continue_recovery(&mut self, context: &mut Context) {
        let Some((number, recovery)) = self.recoveries.front_mut() else { return };
        let first_index =
            recovery.pending_work_items.len().saturating_sub(PENDING_WORK_ITEMS_PER_FLUSH);
        let mut process_count = 0;
        for (process, pending_work, head) in recovery.pending_work_items.drain(first_index..) {
            if self.recovering.get(&process.shard()) == Some(number) {
                self.executor.add_pending_work(process, pending_work, head);
                process_count += 1;
            }
        }
        context.count("compute_recovered_processes", process_count);
        let Some((number, Recovery { height, own_cursors, .. })) =
            self.recoveries.pop_front_if(|_| first_index == 0)
        else {
            return;
        };
        let recovered = self.recovering.extract_if(.., |_, other| *other == number);
        let shards: Vec<_> = recovered.map(|(shard, _)| shard).collect();
        tracing::info!(lane = %self.io.lane, shard_count = shards.len(), height, "recovered shards");
        context.count("compute_recovered_shards", shards.len() as u64);
        self.cursors.adopt_cursors(context.now, own_cursors);
        self.preloader.add_shards(&shards);
        self.warm_up.add_shards(&self.io, &shards);
        let mut sink = build_sink(context.now, &mut self.executor, &mut self.cursors);
        self.subscription.start_shards(&shards, height, &mut sink);
    }

    /// Divides the memory budget, and tells the tasks which shards are on standby.
    fn update_budget(&mut self, registry: &Registry) {
        let unit = self.io.identity.node_id;
        let standby_shards: BTreeSet<_> = self.standby.shards().collect();
        let mut lanes = BTreeSet::from_iter(list_served_lanes(registry, unit));
        if !standby_shards.is_empty() {
            lanes.extend(registry.get_node_lanes(unit).iter().chain([&self.io.lane]));
        }
        // A lane that only answers reads uses just the snapshot part of its share.
        let share_count = match lanes.contains(&self.io.lane) {
            true => lanes.len(),
            false => registry.parameters().lane_count.into(),
        };
        let budget = LaneBudget::new(self.memory_budget_bytes / share_count);
        self.executor.set_budget(budget);
        self.reads.set_budget(budget);
        *self.io.standby_shards.lock() = standby_shards;
    }

    /// Starts to follow those of `shards` that are new.
    fn join_shards(&mut self, mut shards: Vec<ShardId>) {
        let followed = self.subscription.list_shards();
        shards.retain(|shard| followed.binary_search(shard).is_err());
        shards.iter().for_each(|shard| self.subscription.add_shard(*shard));
        self.unstarted.append(&mut shards);
    }

    /// Starts the recovery of the joined shards, unless this unit waits for the storage of its site.
    pub(super) fn start_recovery(&mut self, context: &Context) {
        let site = self.site.get_state(&context.registry, self.io.identity.node_id, context.now);
        self.subscription.is_paused = site != SiteState::Current;
        if self.subscription.is_paused || self.unstarted.is_empty() {
            return;
        }
        let mut shards = std::mem::take(&mut self.unstarted);
        shards.sort_unstable();
        self.join_count += 1;
        let number = self.join_count;
        self.recovering.extend(shards.iter().map(|shard| (*shard, number)));
        let has_asked_other_site = self.has_asked_other_site.clone();
        self.io.start_task(async move |io| {
            // A unit may learn of its site, and of its committee memberships there, from a lagging
            // replica, and even during the wait of its first check of the members.
            if io.registry().get_site(io.identity.node_id).is_some()
                && !has_asked_other_site.load(Relaxed)
            {
                storage::wait_for_registry(&io).await;
                has_asked_other_site.store(true, Relaxed);
            }
            let (registry, unit) = (io.registry(), io.identity.node_id);
            let is_followed = |shard: &ShardId| {
                registry.get_committee(*shard).contains(&unit)
                    || io.standby_shards.lock().contains(shard)
            };
            if shards.iter().any(is_followed) {
                let recovery = recover_shards(&io, &shards).await;
                io.emit_event((number, recovery));
            }
        });
    }

    fn leave_shard(&mut self, now: Instant, shard: ShardId) {
        self.io.count("compute_shards_left", 1);
        self.recovering.remove(&shard);
        self.unstarted.retain(|other| *other != shard);
        self.standby.remove_lease(shard);
        self.preloader.remove_shard(shard);
        self.warm_up.remove_shard(shard);
        self.subscription.remove_shard(shard);
        self.cursors.remove_shard(now, shard, &self.executor);
        self.executor.remove_shard(shard);
    }
}
