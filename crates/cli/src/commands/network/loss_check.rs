//! Refuses a loss of blocks on which other lanes may depend.
//!
//! After `accept-data-loss` each log continues from its best copy. Only `veract restore` can shorten
//! the other logs to fit it.

use std::cell::OnceCell;

use anyhow::anyhow;
use veract_cluster::fetch_reports;
use veract_config::{BackupRecord, LaneReport, NodeReport};
use veract_protocol::{LaneId, NodeId, NodeRole, Registry, get_term_epoch};

use crate::commands::restore::format_lanes;
use crate::failure::{CommandResult, Failure};

pub(super) struct LossCheck<'a> {
    registry: &'a Registry,
    /// `None` if the node that gets the consent is stopped.
    own_report: Option<&'a NodeReport>,
    /// Present if that node was restored, and has not caught up since.
    backup: Option<&'a BackupRecord>,
    peer_reports: OnceCell<Vec<NodeReport>>,
}

impl<'a> LossCheck<'a> {
    pub fn new(
        registry: &'a Registry,
        own_report: Option<&'a NodeReport>,
        backup: Option<&'a BackupRecord>,
    ) -> Self {
        Self { registry, own_report, backup, peer_reports: OnceCell::new() }
    }

    /// Fails if one of `gated_lanes` may lose slots whose messages another lane keeps.
    pub fn check_deliveries(&self, gated_lanes: &[LaneId]) -> CommandResult {
        let parameters = self.registry.parameters();
        // A cut covers a delivery only together with its source slot.
        if parameters.has_cuts() || parameters.lane_count == 1 {
            return Ok(());
        }
        if let Some(record) = self.backup {
            let is_missing = |lane: &LaneId| record.get_height(*lane).is_none();
            let missing_lanes = Vec::from_iter(parameters.lanes().filter(is_missing));
            if !missing_lanes.is_empty() {
                return Err(describe_refusal(format!(
                    "this node was restored without a backup of lanes {}",
                    format_lanes(&missing_lanes)
                )));
            }
            if !self.has_unrestored_replica(record) {
                return Ok(());
            }
        }
        let is_lossy = |lane: &LaneId| gated_lanes.contains(lane) && self.can_lose_blocks(*lane);
        match &Vec::from_iter(parameters.lanes().filter(is_lossy))[..] {
            [] => Ok(()),
            lossy_lanes => Err(describe_refusal(format!(
                "too few running replicas of lanes {} have intact disks, and other lanes may hold \
                 messages from their lost slots",
                format_lanes(lossy_lanes)
            ))),
        }
    }

    /// Fails if the control lane is among `gated_lanes`, and lacks a record that a data lane needs.
    pub fn check_registry_version(&self, gated_lanes: &[LaneId]) -> CommandResult {
        let get_version = |lane: LaneId| {
            let reports = self.list_replicas(lane);
            reports
                .map(|(_, report)| report.get_gauge("storage_registry_version"))
                .max()
                .unwrap_or(0)
        };
        let stored_version = get_version(LaneId::CONTROL);
        match self.registry.parameters().lanes().find(|lane| get_version(*lane) > stored_version) {
            Some(lane) if gated_lanes.contains(&LaneId::CONTROL) => Err(describe_refusal(format!(
                "lane {lane} needs registry version {}, and the control lane of the running nodes \
                 ends at version {stored_version}",
                get_version(lane)
            ))),
            _ => Ok(()),
        }
    }

    /// Whether a running replica of a data lane is neither restored nor past a recovery that
    /// followed the backup of `record`.
    fn has_unrestored_replica(&self, record: &BackupRecord) -> bool {
        self.registry.parameters().lanes().any(|lane| {
            self.list_replicas(lane).any(|(node, report)| {
                self.registry.get_replicas(lane).contains(&node)
                    && has_intact_disk(report)
                    && get_term_epoch(report.get_gauge("replication_term")) < record.created_at
            })
        })
    }

    /// Whether some quorum of `lane` has no running member with an intact disk.
    fn can_lose_blocks(&self, lane: LaneId) -> bool {
        let memberships =
            self.list_replicas(lane).map(|(_, report)| report.get_gauge("replication_membership"));
        let sets = self.registry.get_replica_sets(lane);
        sets.get(memberships.max().unwrap_or(0) as usize).is_none_or(|members| {
            let replicas = self.list_replicas(lane);
            let intact =
                replicas.filter(|(node, report)| members.contains(node) && has_intact_disk(report));
            2 * intact.count() < members.len()
        })
    }

    /// Returns what each running storage node reports of `lane`.
    fn list_replicas(&self, lane: LaneId) -> impl Iterator<Item = (NodeId, &LaneReport)> {
        let peer_reports = self.peer_reports.get_or_init(|| {
            let own_id = self.own_report.map(|report| report.node_id);
            let peers = self.registry.nodes().iter().filter(|node| {
                node.role == NodeRole::Storage && node.can_connect() && Some(node.id) != own_id
            });
            let urls = Vec::from_iter(peers.map(|node| node.http_url.as_str()));
            fetch_reports(&urls, self.registry.network_id()).into_iter().flatten().collect()
        });
        peer_reports.iter().chain(self.own_report).filter_map(move |node| {
            Some((node.node_id, node.lanes.iter().find(|report| report.lane == lane)?))
        })
    }
}

/// A refilling disk gets a certificate only when it has caught up.
fn has_intact_disk(report: &LaneReport) -> bool {
    report.get_gauge("replication_certified_height") > 0
        && report.get_gauge("replication_has_old_disk") == 0
}

fn describe_refusal(cause: String) -> Failure {
    Failure::check_failed(anyhow!(
        "{cause}. Start the missing nodes if you can. Otherwise stop all nodes, run `veract backup \
         --allow-incomplete` on each storage node that has data, and restore the whole network from \
         all backups together; see \"After a loss\" in docs/operations.md"
    ))
}
