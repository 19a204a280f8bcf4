//! Replicas that an earlier release has placed so that the loss of a minority site stops a lane.

use std::collections::BTreeSet;

use veract_protocol::{LaneId, NodeId, Registry, SiteId};

use crate::assessment::format_list;
use crate::{Problem, ProblemKind, Severity};

/// Only the administrator changes replica sets, so the nodes cannot apply the current rule themselves.
pub(crate) fn describe_outdated_placement(registry: &Registry) -> Option<Problem> {
    let members = registry.get_replicas(LaneId::CONTROL);
    let sites: Option<BTreeSet<SiteId>> = members.iter().map(|id| registry.get_site(*id)).collect();
    let sites = sites.filter(|_| registry.has_outdated_site_placement())?;
    let has_half = |site: SiteId, nodes: &[NodeId]| {
        2 * nodes.iter().filter(|id| registry.get_site(**id) == Some(site)).count() >= nodes.len()
    };
    // Without such a site the two rules are equal.
    let large_site = *sites.iter().find(|site| has_half(**site, members))?;
    let needs_minority_site = |lane: &LaneId| {
        let replicas = registry.get_replicas(*lane);
        sites.iter().any(|site| !has_half(*site, members) && has_half(*site, replicas))
    };
    let lanes = Vec::from_iter(registry.parameters().lanes().filter(needs_minority_site));
    let node_id = members.iter().find(|id| registry.get_site(**id) == Some(large_site))?;
    let (site_name, node) =
        (registry.get_site_name(large_site)?, registry.get_node(*node_id).ok()?);
    (!lanes.is_empty()).then(|| Problem {
        severity: Severity::Notice,
        kind: ProblemKind::PlacementOutdated,
        nodes: Vec::new(),
        cause: format!(
            "the loss of a site with a minority of the storage nodes would stop lanes {}, whose \
             replicas an earlier release has placed",
            format_list(lanes.iter().map(LaneId::to_string))
        ),
        remedy: format!(
            "Run `veract network set-site {site_name}={}`, which moves some replicas to {site_name}.",
            node.name
        ),
    })
}
