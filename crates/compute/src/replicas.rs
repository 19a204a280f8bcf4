//! Chooses the storage node for a request.

use std::{
    collections::BTreeMap,
    hash::{BuildHasher, Hash},
};

use foldhash::quality::FixedState;
use veract_protocol::{Height, LaneId, NodeId, NodeStatus, ProcessId, Registry, SECOND};
use veract_state_machine::Instant;

/// Time for which other replicas are preferred to one that failed.
const AVOIDANCE_PERIOD: u64 = 10 * SECOND;
/// Leaders are spared if they are at most one in this many replicas.
const MIN_REPLICAS_PER_LEADER: usize = 3;

/// A unit prefers the same node in all lanes, which keeps connections few. Each unit has its own
/// order of the nodes, so that the units spread evenly over whichever nodes are eligible.
pub struct ReplicaSelector {
    unit: NodeId,
    /// The last known leader of the machine's own lane.
    pub leader: Option<NodeId>,
    /// The last reported leader of each lane that the machine polls.
    pub lane_leaders: BTreeMap<LaneId, NodeId>,
    /// The certified height in the last status of the machine's lane leader.
    pub leader_height: Height,
    avoided_until: BTreeMap<(LaneId, NodeId), Instant>,
    /// The nodes that are catching up. They are avoided in every lane.
    lagging_until: BTreeMap<NodeId, Instant>,
    /// The storage nodes of the other sites that lanes have left.
    lost_nodes: Vec<NodeId>,
}

impl ReplicaSelector {
    pub fn new(unit: NodeId) -> Self {
        let (lane_leaders, avoided_until, lagging_until, lost_nodes) = Default::default();
        Self {
            unit,
            leader: None,
            lane_leaders,
            leader_height: 0,
            avoided_until,
            lagging_until,
            lost_nodes,
        }
    }

    /// Avoids the storage nodes of the sites that `registry` newly shows as lost, and returns them. The
    /// other nodes' heights stood still because of that loss, so they are no longer avoided.
    pub fn avoid_lost_sites(&mut self, registry: &Registry, now: Instant) -> Vec<NodeId> {
        let site = registry.get_site(self.unit);
        let mut lost = registry.get_replicas(LaneId::CONTROL).to_vec();
        lost.retain(|node| registry.is_in_lost_site(*node) && registry.get_site(*node) != site);
        let previous = std::mem::replace(&mut self.lost_nodes, lost.clone());
        lost.retain(|node| !previous.contains(node));
        if !lost.is_empty() {
            self.avoided_until.clear();
            lost.iter().for_each(|node| self.set_lagging(*node, true, now));
            self.leader.take_if(|leader| lost.contains(leader));
        }
        lost
    }

    /// Returns the remaining time for which `node` is avoided in `lane`.
    pub fn get_penalty(&self, lane: LaneId, node: NodeId, now: Instant) -> u64 {
        let until = self.avoided_until.get(&(lane, node)).max(self.lagging_until.get(&node));
        until.map_or(0, |until| until.saturating_sub(now))
    }

    pub fn avoid_node(&mut self, lane: LaneId, node: NodeId, now: Instant) {
        self.avoided_until.insert((lane, node), now + AVOIDANCE_PERIOD);
    }

    pub fn set_lagging(&mut self, node: NodeId, is_lagging: bool, now: Instant) {
        match is_lagging {
            true => self.lagging_until.insert(node, now + AVOIDANCE_PERIOD),
            false => self.lagging_until.remove(&node),
        };
    }

    /// Whether several nodes of this unit's site are catching up, as all do after its isolation.
    fn is_site_lagging(&self, registry: &Registry, now: Instant) -> bool {
        let site = registry.get_site(self.unit);
        let lagging = self.lagging_until.iter().filter(|(_, until)| now < **until);
        site.is_some() && lagging.filter(|(node, _)| registry.get_site(**node) == site).count() > 1
    }

    /// Iterates over `nodes` from a position that depends on this unit, without regard to failures.
    pub fn rotate_nodes<'a>(
        &self,
        nodes: &'a [NodeId],
    ) -> impl Iterator<Item = NodeId> + Clone + use<'a> {
        let (front, back) = nodes.split_at(usize::from(self.unit.0) % nodes.len().max(1));
        back.iter().chain(front).copied()
    }

    /// Returns the validators of `lane` that have the best rank, in this unit's order.
    ///
    /// The best have not failed, are in this unit's site unless that lags, and lead no lane. If all have
    /// failed, the best is the one that failed first. A suspended unit stays in a site that lags: no
    /// message waits for it, and its reads would slow the sites that work.
    pub fn list_preferred(&self, registry: &Registry, lane: LaneId, now: Instant) -> Vec<NodeId> {
        let replicas = registry.get_validators(lane);
        let is_suspended =
            registry.get_node(self.unit).is_ok_and(|node| node.status == NodeStatus::Suspended);
        let (site, is_site_lagging) =
            (registry.get_site(self.unit), self.is_site_lagging(registry, now));
        let spares_leaders =
            registry.get_replicas(lane).len() >= MIN_REPLICAS_PER_LEADER * self.lane_leaders.len();
        let get_rank = |node: NodeId| {
            let is_remote = registry.get_site(node) != site;
            (
                is_suspended && is_site_lagging && is_remote,
                self.get_penalty(lane, node, now),
                is_remote != is_site_lagging,
                spares_leaders && self.lane_leaders.values().any(|leader| *leader == node),
            )
        };
        // The lane stays in an earlier set while its next replicas are down.
        let former = match replicas.iter().all(|node| self.get_penalty(lane, *node, now) > 0) {
            true => registry.list_former_replicas(lane),
            false => Vec::new(),
        };
        let ranked =
            Vec::from_iter(replicas.iter().chain(&former).map(|node| (get_rank(*node), *node)));
        let best_rank = ranked.iter().map(|(rank, _)| *rank).min();
        let best = ranked.into_iter().filter(|(rank, _)| Some(*rank) == best_rank);
        let mut nodes = Vec::from_iter(best.map(|(_, node)| node));
        nodes.sort_by_cached_key(|node| compute_score((self.unit, *node)));
        nodes
    }

    /// Returns the holders of the checkpoint objects of `process`, the best first.
    ///
    /// Most are in one site. A unit outside it is a substitute, perhaps because that site is lost, so it
    /// asks those last: each would cost a timeout.
    pub fn rank_holders(
        &self,
        registry: &Registry,
        process: ProcessId,
        now: Instant,
    ) -> Vec<NodeId> {
        let holders = registry.get_object_holders(process);
        let main_site = holders.first().and_then(|holder| registry.get_site(*holder));
        let mut ranking = Vec::from_iter(self.rotate_nodes(&holders));
        ranking.sort_by_key(|holder| {
            let site = registry.get_site(*holder);
            let lanes = [LaneId::CONTROL, registry.get_lane(process.shard())];
            let penalties = lanes.map(|lane| self.get_penalty(lane, *holder, now));
            (penalties, site != registry.get_site(self.unit), site == main_site)
        });
        ranking
    }
}

/// The rendezvous score of `pair`. No other node needs to compute the same.
fn compute_score(pair: impl Hash) -> u64 {
    FixedState::default().hash_one(pair)
}

#[cfg(test)]
mod tests {
    use veract_protocol::{
        AdministratorCommand, MembershipChange, NodeRole, Parameters, RegistryChange,
        SiteAssignment,
        testing::{build_genesis, derive_key},
    };

    use super::*;

    const LANE: LaneId = LaneId(0);

    fn list_nodes(registry: &Registry, role: NodeRole) -> Vec<NodeId> {
        registry.nodes().iter().filter(|node| node.role == role).map(|node| node.id).collect()
    }

    fn apply_change(registry: &Registry, change: RegistryChange) -> Registry {
        registry.apply_record(&registry.build_record(change)).unwrap()
    }

    /// Each of the three sites has consecutive ids: 160 compute units and 32 storage nodes.
    fn build_registry() -> Registry {
        let registry = Registry::new(build_genesis(Parameters::default(), 3, 480, 96)).unwrap();
        let roles = [NodeRole::Scheduler, NodeRole::Compute, NodeRole::Storage];
        let roles = roles.map(|role| list_nodes(&registry, role));
        let assignments = (0..3).map(|site| SiteAssignment {
            site: Some(format!("site-{site}")),
            nodes: (roles.iter())
                .flat_map(|nodes| nodes.chunks(nodes.len() / 3).nth(site).unwrap().to_vec())
                .collect(),
        });
        let (key, change) =
            (derive_key("administrator"), MembershipChange::SetSites(assignments.collect()));
        let command = AdministratorCommand::sign(registry.network_id(), &key, 0, change);
        apply_change(&registry, RegistryChange::Membership(command))
    }

    /// Returns the most units that prefer one node. With `site_node` it counts only that node's site.
    fn count_units_per_node(registry: &Registry, site_node: Option<NodeId>) -> usize {
        let mut unit_counts = BTreeMap::<_, usize>::new();
        for unit in list_nodes(registry, NodeRole::Compute) {
            let replica = ReplicaSelector::new(unit).list_preferred(registry, LANE, 0)[0];
            assert_eq!(registry.get_site(replica), registry.get_site(unit));
            if site_node.is_none_or(|node| registry.get_site(node) == registry.get_site(unit)) {
                *unit_counts.entry(replica).or_default() += 1;
            }
        }
        *unit_counts.values().max().unwrap()
    }

    #[test]
    fn units_spread_evenly_over_the_replicas_of_their_site() {
        let (registry, key) = (build_registry(), derive_key("administrator"));
        let change = MembershipChange::SetValidatorCount(u16::MAX);
        let command = AdministratorCommand::sign(registry.network_id(), &key, 1, change);
        let registry = apply_change(&registry, RegistryChange::Membership(command));
        let max_count = count_units_per_node(&registry, None);
        assert!(max_count <= 15, "one replica serves {max_count} units, and the mean is 5");
    }

    #[test]
    fn units_of_a_lanes_site_spread_evenly_over_its_two_validators() {
        let registry = build_registry();
        let member = registry.get_committee(veract_protocol::ShardId(0))[0];
        let max_count = count_units_per_node(&registry, Some(member));
        assert!(max_count <= 100, "one validator serves {max_count} units, and the mean is 80");
    }

    #[test]
    fn unit_outside_the_main_site_of_the_holders_asks_another_site_first() {
        let registry = build_registry();
        for byte in 0..4 {
            let mut process = ProcessId([0; 24]);
            process.0[1] = byte;
            let main_site = registry.get_site(registry.get_object_holders(process)[0]);
            for unit in list_nodes(&registry, NodeRole::Compute) {
                let first = ReplicaSelector::new(unit).rank_holders(&registry, process, 0)[0];
                assert_eq!(
                    registry.get_site(first) == main_site,
                    registry.get_site(unit) == main_site
                );
            }
        }
    }

    #[test]
    fn unit_avoids_the_validators_of_a_lost_site_although_the_others_have_stalled() {
        let registry = build_registry();
        let site = registry.get_lane_site(LANE);
        let (suspended, others): (Vec<_>, Vec<_>) = (list_nodes(&registry, NodeRole::Compute))
            .into_iter()
            .partition(|unit| registry.get_site(*unit) == site);
        let mut selector = ReplicaSelector::new(others[0]);
        let (lost, working): (Vec<_>, Vec<_>) = (registry.get_validators(LANE).iter())
            .partition(|validator| registry.get_site(**validator) == site);
        working.iter().for_each(|validator| selector.avoid_node(LANE, *validator, 0));
        assert_eq!(selector.avoid_lost_sites(&registry, 0), []);
        assert!(lost.contains(&selector.list_preferred(&registry, LANE, 0)[0]));
        let registry =
            apply_change(&registry, RegistryChange::Liveness { suspended, resumed: Vec::new() });
        assert_eq!(selector.avoid_lost_sites(&registry, 1).len(), 32);
        assert!(working.contains(&selector.list_preferred(&registry, LANE, 1)[0]));
        assert_eq!(selector.avoid_lost_sites(&registry, 2), []);
    }

    #[test]
    fn only_a_suspended_unit_stays_in_a_site_that_lags() {
        let registry = build_registry();
        let unit = list_nodes(&registry, NodeRole::Compute)[0];
        let mut selector = ReplicaSelector::new(unit);
        for replica in selector.list_preferred(&registry, LANE, 0) {
            selector.set_lagging(replica, true, 0);
        }
        let is_local = |registry: &Registry| {
            registry.get_site(selector.list_preferred(registry, LANE, 0)[0])
                == registry.get_site(unit)
        };
        assert!(!is_local(&registry));
        let suspension = RegistryChange::Liveness { suspended: vec![unit], resumed: Vec::new() };
        assert!(is_local(&apply_change(&registry, suspension)));
    }
}
