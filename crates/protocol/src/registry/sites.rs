//! Sites: groups of nodes that are close to each other and may fail together.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{MembershipChange, Node, NodeStatus, Registry};
use crate::{LaneId, NodeId, NodeRole, Parameters, Result, ensure, limits::check_limit};

/// The number of distinct site names in a network's history.
const MAX_SITE_COUNT: usize = 1_024;
const MAX_SITE_NAME_LENGTH: usize = 64;

/// The index of a site's name, in order of first use. It is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SiteId(pub u16);

/// Placement treats the nodes without a site as one more site.
pub(super) type Site = Option<SiteId>;

/// Puts `nodes` into `site`, or with `None` removes their site.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SiteAssignment {
    pub site: Option<String>,
    pub nodes: Vec<NodeId>,
}

impl Registry {
    pub fn get_site(&self, id: NodeId) -> Option<SiteId> {
        self.nodes.get(usize::from(id.0))?.site_id
    }

    /// Returns the site in which the committees of `lane` work: its own, or its fallback site
    /// while its own has too few active compute units.
    pub fn get_lane_site(&self, lane: LaneId) -> Option<SiteId> {
        self.placement.lane_sites.get(usize::from(lane.0))?.current
    }

    /// Returns the site in which `lane` works, and then those to which it could move.
    pub fn list_lane_sites(&self, lane: LaneId) -> impl Iterator<Item = SiteId> {
        let sites = self.placement.lane_sites.get(usize::from(lane.0));
        sites
            .into_iter()
            .flat_map(|sites| [sites.current, sites.fallback, sites.home])
            .map_while(|site| site)
    }

    /// Whether lanes have left the site of `node`, because too few of its compute units work.
    pub fn is_in_lost_site(&self, node: NodeId) -> bool {
        let (site, mut lanes) = (self.get_site(node), self.placement.lane_sites.iter());
        site.is_some() && lanes.any(|sites| sites.home == site && sites.current != site)
    }

    pub fn get_site_name(&self, site: SiteId) -> Option<&str> {
        self.site_names.get(usize::from(site.0)).map(String::as_str)
    }

    /// Whether replicas are placed by sites under version 1 of the rule, with which the loss of a
    /// minority site can stop a lane.
    pub fn has_outdated_site_placement(&self) -> bool {
        self.parameters().replication_factor.is_some() && !self.placement.avoids_minority_sites
    }

    /// Returns the change that applies `assignments` under the current placement rule.
    pub fn build_site_change(&self, assignments: Vec<SiteAssignment>) -> MembershipChange {
        match self.has_outdated_site_placement() {
            true => MembershipChange::SetSitesV2(assignments),
            false => MembershipChange::SetSites(assignments),
        }
    }

    pub(super) fn assign_site(&mut self, site: Option<&str>, ids: &[NodeId]) -> Result<()> {
        let site_id = site.map(|name| self.register_site(name)).transpose()?;
        for id in ids {
            self.get_node(*id)?;
            let node = &mut Arc::make_mut(&mut self.nodes)[usize::from(id.0)];
            (node.site, node.site_id) = (site.map(str::to_owned), site_id);
        }
        Ok(())
    }

    fn register_site(&mut self, name: &str) -> Result<SiteId> {
        if let Some(index) = self.site_names.iter().position(|known| known == name) {
            return Ok(SiteId(index as u16));
        }
        let is_allowed = |byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_' | b'.');
        ensure!(
            (1..=MAX_SITE_NAME_LENGTH).contains(&name.len()) && name.bytes().all(is_allowed),
            Malformed,
            "site {name:?} must be 1 to {MAX_SITE_NAME_LENGTH} lowercase letters, digits, '-', '_' or '.'"
        );
        check_limit("site count", self.site_names.len() + 1, MAX_SITE_COUNT)?;
        Arc::make_mut(&mut self.site_names).push(name.to_owned());
        Ok(SiteId(self.site_names.len() as u16 - 1))
    }
}

/// Where one lane works.
#[derive(Clone, Copy, Debug)]
pub(super) struct LaneSites {
    pub home: Site,
    /// Supplies the substitutes when `home` is lost. It equals `home` if no other site has lanes.
    pub fallback: Site,
    pub current: Site,
}

/// Returns the members of `role` by site.
pub(super) fn group_members(nodes: &[Node], role: NodeRole) -> BTreeMap<Site, Vec<NodeId>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for node in nodes.iter().filter(|node| node.role == role && node.is_member()) {
        groups.entry(node.site_id).or_default().push(node.id);
    }
    groups
}

/// Returns the number of lanes of each site that gets any; nothing if lanes have no sites.
pub(super) fn count_lanes_by_site(
    parameters: &Parameters,
    nodes: &[Node],
) -> BTreeMap<Site, usize> {
    let [schedulers, units, storage] = [NodeRole::Scheduler, NodeRole::Compute, NodeRole::Storage]
        .map(|role| group_members(nodes, role));
    let [scheduler_total, unit_total] =
        [&schedulers, &units].map(|groups| groups.values().map(Vec::len).sum::<usize>());
    for min_unit_count in [usize::from(parameters.committee_threshold), 1] {
        // A site's weight is the smaller of its shares of schedulers and of compute units.
        let get_weight = |site: &Site| {
            let unit_count =
                Some(units.get(site)?.len()).filter(|count| *count >= min_unit_count)?;
            let weight =
                (schedulers.get(site)?.len() * unit_total).min(unit_count * scheduler_total);
            Some((*site, weight as u64))
        };
        let weights: Vec<_> = storage.keys().filter_map(get_weight).collect();
        let counts = apportion_lanes(&weights, parameters.lane_count);
        // Otherwise a few nodes would serve every lane while most are idle.
        let has_half = |groups: &BTreeMap<Site, Vec<NodeId>>, total: usize| {
            2 * counts.keys().map(|site| groups[site].len()).sum::<usize>() >= total
        };
        if counts.keys().any(Option::is_some)
            && has_half(&schedulers, scheduler_total)
            && has_half(&units, unit_total)
        {
            return counts;
        }
    }
    BTreeMap::new()
}

/// Divides `lane_count` lanes in proportion to `weights`, by the Sainte-Laguë method.
fn apportion_lanes(weights: &[(Site, u64)], lane_count: u16) -> BTreeMap<Site, usize> {
    let mut counts = BTreeMap::new();
    for _ in 0..lane_count {
        let get_divisor = |site| 2 * counts.get(site).map_or(0, |count| *count as u64) + 1;
        let best = weights.iter().min_by(|(first, first_weight), (second, second_weight)| {
            (second_weight * get_divisor(first)).cmp(&(first_weight * get_divisor(second)))
        });
        let Some((site, _)) = best else { break };
        *counts.entry(*site).or_default() += 1;
    }
    counts
}

/// Gives each lane a site. A lane keeps its `previous` one while that has room in `counts`.
pub(super) fn assign_lane_sites(
    parameters: &Parameters,
    nodes: &[Node],
    counts: &BTreeMap<Site, usize>,
    previous: &[LaneSites],
    has_replica: impl Fn(LaneId, Site) -> bool,
) -> Vec<LaneSites> {
    let mut remaining = counts.clone();
    let kept: Vec<_> = (parameters.lanes())
        .map(|lane| {
            let home = previous.get(usize::from(lane.0))?.home;
            *remaining.get_mut(&home).filter(|count| **count > 0 && has_replica(lane, home))? -= 1;
            Some(home)
        })
        .collect();
    let count_units = |site: Site, max_status: NodeStatus| {
        let units = nodes.iter().filter(|node| node.role == NodeRole::Compute);
        units.filter(|node| node.site_id == site && node.status <= max_status).count()
    };
    let is_working: BTreeMap<Site, bool> = (counts.keys())
        .map(|site| {
            let member_count = count_units(*site, NodeStatus::Suspended);
            let required_count = member_count.min(parameters.committee_threshold.into());
            (*site, count_units(*site, NodeStatus::Active) >= required_count)
        })
        .collect();
    let mut next_indexes = BTreeMap::<Site, usize>::new();
    let assign_sites = |(lane, kept): (LaneId, Option<Site>)| {
        let home = kept.unwrap_or_else(|| {
            let (site, count) = (remaining.iter_mut().filter(|(_, count)| **count > 0))
                .min_by_key(|(site, count)| (!has_replica(lane, **site), Reverse(**count)))
                .expect("the counts add up to the lane count");
            *count -= 1;
            *site
        });
        // The lanes of one site take the other sites in turn.
        let index = next_indexes.entry(home).or_default();
        let others = counts.keys().copied().filter(|site| *site != home);
        let fallback = others.cycle().nth(*index).unwrap_or(home);
        *index += 1;
        let current = if !is_working[&home] && is_working[&fallback] { fallback } else { home };
        LaneSites { home, fallback, current }
    };
    parameters.lanes().zip(kept).map(assign_sites).collect()
}

/// Returns how many of each lane's `replica_count` replicas each site of `storage` holds. Where the
/// sites allow it, each holds a minority. Within that bound, nodes get equal loads. With
/// `avoids_minority_sites`, the excess goes to a site with at least half of the nodes if it has room.
pub(super) fn count_replicas_by_site(
    storage: &BTreeMap<Site, Vec<NodeId>>,
    lane_count: u16,
    replica_count: usize,
    avoids_minority_sites: bool,
) -> Vec<BTreeMap<Site, usize>> {
    let node_count: usize = storage.values().map(Vec::len).sum();
    let minority = (replica_count - 1) / 2;
    let mut totals: BTreeMap<Site, usize> = storage.keys().map(|site| (*site, 0)).collect();
    let count_lane_replicas = |_| {
        let mut counts: BTreeMap<Site, usize> = storage.keys().map(|site| (*site, 0)).collect();
        for _ in 0..replica_count {
            let get_excess = |site| {
                let excess = (counts[site] + 1).saturating_sub(minority);
                let is_avoided = avoids_minority_sites && 2 * storage[site].len() < node_count;
                (is_avoided && excess > 0, excess)
            };
            let candidates = storage.iter().filter(|(site, ids)| counts[*site] < ids.len());
            let best = candidates.min_by(|(first, first_ids), (second, second_ids)| {
                (get_excess(*first), (totals[*first] + 1) * second_ids.len())
                    .cmp(&(get_excess(*second), (totals[*second] + 1) * first_ids.len()))
            });
            let Some((site, _)) = best else { break };
            *counts.entry(*site).or_default() += 1;
            *totals.entry(*site).or_default() += 1;
        }
        counts
    };
    (0..lane_count).map(count_lane_replicas).collect()
}
