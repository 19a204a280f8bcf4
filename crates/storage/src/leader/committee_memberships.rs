//! Chooses the liveness changes that move committee memberships, and when they take effect.
//!
//! A committee that has lost its threshold gets substitutes at once. Every other change waits until
//! the units that gain committee memberships follow their shards with the states loaded.

use std::collections::{BTreeMap, BTreeSet};

use veract_packets::Packet;
use veract_protocol::{
    LaneId, NodeId, NodeRole, Registry, RegistryChange, RegistryVersion, SECOND, ShardId,
};
use veract_state_machine::Address;

use crate::Context;
use crate::clock::Uptime;

/// A change takes effect after this long even if a unit is not prepared.
const PREPARATION_TIMEOUT: u64 = 30 * SECOND;
/// Several intervals between requests.
const READINESS_VALIDITY: u64 = SECOND;
/// About one in this many compute units loads states for its return at a time.
const RETURN_GROUP_COUNT: usize = 50;
/// An urgent change of more units is not minimized, because each trial computes a whole placement.
const MAX_MINIMIZED_UNIT_COUNT: usize = 8;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LivenessChange {
    pub suspended: BTreeSet<NodeId>,
    pub resumed: BTreeSet<NodeId>,
}

impl LivenessChange {
    pub fn to_registry_change(&self) -> RegistryChange {
        let [suspended, resumed] =
            [&self.suspended, &self.resumed].map(|ids| ids.iter().copied().collect());
        RegistryChange::Liveness { suspended, resumed }
    }

    pub fn preview_registry(&self, registry: &Registry) -> Option<Registry> {
        registry.apply_record(&registry.build_record(self.to_registry_change())).ok()
    }
}

fn list_shards(registry: &Registry) -> impl Iterator<Item = ShardId> + use<> {
    (0..registry.parameters().shard_count).map(ShardId)
}

/// Returns the shards whose committee lacks a threshold of members outside `failed`.
pub fn list_stalled_shards(registry: &Registry, failed: &BTreeSet<NodeId>) -> Vec<ShardId> {
    let is_stalled = |shard: &ShardId| {
        let members = registry.get_committee(*shard).iter();
        members.filter(|member| !failed.contains(member)).count() < registry.get_threshold(*shard)
    };
    list_shards(registry).filter(is_stalled).collect()
}

/// Returns a change after which fewer shards are stalled, if there is one. It suspends only those
/// of `failed` without which a shard stays stalled, and resumes the `returned` units only if that does not suffice.
pub fn find_urgent_change(
    registry: &Registry,
    failed: &BTreeSet<NodeId>,
    returned: &BTreeSet<NodeId>,
) -> Option<LivenessChange> {
    let initial_count = list_stalled_shards(registry, failed).len();
    let (mut change, mut next) = (LivenessChange::default(), registry.clone());
    loop {
        let (stalled, previous) = (list_stalled_shards(&next, failed), change.clone());
        let members = stalled.iter().flat_map(|shard| next.get_committee(*shard));
        change.suspended.extend(members.filter(|member| failed.contains(member)));
        if change == previous && !stalled.is_empty() {
            change.resumed.clone_from(returned);
        }
        if change == previous {
            return (stalled.len() < initial_count)
                .then(|| remove_needless_suspensions(registry, failed, change, &next));
        }
        next = change.preview_registry(registry)?;
    }
}

/// Removes from `change`, which leads to `next`, the suspensions that no threshold needs. Each makes
/// the working units load and execute more shards just when they are fewest (journal/decisions/committee-loss.md).
fn remove_needless_suspensions(
    registry: &Registry,
    failed: &BTreeSet<NodeId>,
    mut change: LivenessChange,
    next: &Registry,
) -> LivenessChange {
    let has_same_sites = |lane| next.get_lane_site(lane) == registry.get_lane_site(lane);
    let has_survivor = |shard| registry.get_committee(shard).iter().any(|id| !failed.contains(id));
    // The units of a lost site leave and return together. A committee in which every member has to
    // load its states should not wait for the slower of two.
    if change.suspended.len() > MAX_MINIMIZED_UNIT_COUNT
        || !list_shards(registry).all(has_survivor)
        || !registry.parameters().lanes().all(has_same_sites)
    {
        return change;
    }
    let stalled_count = list_stalled_shards(next, failed).len();
    for unit in change.suspended.clone() {
        let mut smaller = change.clone();
        smaller.suspended.remove(&unit);
        let preview = smaller.preview_registry(registry);
        if preview.is_some_and(|next| list_stalled_shards(&next, failed).len() <= stalled_count) {
            change = smaller;
        }
    }
    change
}

/// Returns those of the `returned` units whose return is prepared next.
///
/// A unit that returns before the others of its lane would become their substitute. So would one of a
/// lost site, for all lanes of that site.
pub fn select_return_group(registry: &Registry, returned: BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    let has_moved_lane = |unit: &NodeId| {
        let sites = registry.get_node_lanes(*unit).iter().map(|lane| registry.get_lane_site(*lane));
        sites.flatten().any(|site| Some(site) != registry.get_site(*unit))
    };
    let unit_count = registry.nodes().iter().filter(|node| node.role == NodeRole::Compute).count();
    let mut group = BTreeSet::new();
    for lane in registry.parameters().lanes() {
        if group.len() < unit_count.div_ceil(RETURN_GROUP_COUNT) {
            group
                .extend(returned.iter().filter(|id| registry.get_node_lanes(**id).contains(&lane)));
        }
    }
    if group.is_empty() || returned.iter().any(has_moved_lane) { returned } else { group }
}

/// A change that waits for its units.
struct Plan {
    change: LivenessChange,
    registry_version: RegistryVersion,
    /// The committee memberships that each unit gains.
    new_committee_memberships: BTreeMap<(NodeId, LaneId), Vec<ShardId>>,
    /// A plan inherits this from the one that it replaces.
    started_at: Uptime,
}

#[derive(Default)]
pub struct Handover {
    plan: Option<Plan>,
    /// When each unit last reported that it can serve a shard.
    prepared_at: BTreeMap<(NodeId, ShardId), Uptime>,
}

impl Handover {
    pub fn handle_prepared(&mut self, now: Uptime, unit: NodeId, shards: &[ShardId]) {
        for shard in shards {
            self.prepared_at.entry((unit, *shard)).and_modify(|time| *time = now);
        }
    }

    /// Asks the units that gain committee memberships through `change` to prepare. Returns whether it may take effect.
    pub fn prepare_change(
        &mut self,
        context: &mut Context,
        now: Uptime,
        change: &LivenessChange,
    ) -> bool {
        let registry = context.registry.clone();
        if *change == LivenessChange::default() {
            *self = Self::default();
            return false;
        }
        let is_current =
            |plan: &mut Plan| plan.change == *change && plan.registry_version == registry.version();
        let started_at = self.plan.as_ref().map_or(now, |plan| plan.started_at);
        let plan = self.plan.take_if(is_current).unwrap_or_else(|| Plan {
            change: change.clone(),
            registry_version: registry.version(),
            new_committee_memberships: list_new_committee_memberships(&registry, change),
            started_at,
        });
        let mut is_prepared = true;
        for (&(unit, lane), shards) in &plan.new_committee_memberships {
            context.send(Address::for_node(unit, lane), Packet::PrepareShards(shards.clone()));
            for shard in shards {
                let prepared_at = *self.prepared_at.entry((unit, *shard)).or_default();
                is_prepared &= prepared_at > 0 && now < prepared_at + READINESS_VALIDITY;
            }
        }
        if is_prepared || now >= plan.started_at + PREPARATION_TIMEOUT {
            if !is_prepared {
                tracing::warn!(
                    ?change,
                    "moving committee memberships to compute units that are not prepared"
                );
            }
            *self = Self::default();
            return true;
        }
        self.plan = Some(plan);
        false
    }
}

fn list_new_committee_memberships(
    registry: &Registry,
    change: &LivenessChange,
) -> BTreeMap<(NodeId, LaneId), Vec<ShardId>> {
    let mut committee_memberships = BTreeMap::<_, Vec<_>>::new();
    let Some(next) = change.preview_registry(registry) else { return committee_memberships };
    for shard in list_shards(registry) {
        let is_new = |unit: &&NodeId| {
            !registry.get_committee(shard).contains(unit) && !change.suspended.contains(unit)
        };
        for unit in next.get_committee(shard).iter().filter(is_new) {
            committee_memberships.entry((*unit, registry.get_lane(shard))).or_default().push(shard);
        }
    }
    committee_memberships
}
