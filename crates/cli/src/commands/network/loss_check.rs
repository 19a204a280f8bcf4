//! Refuses a loss of blocks on which other lanes may depend.
//!
//! After `accept-data-loss` each log continues from its best copy. Only `veract restore` can shorten
//! the other logs to fit it.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use veract_client::get_wall_time;
use veract_cluster::fetch_reports;
use veract_config::{BackupRecord, NodeReport, format_lane};
use veract_protocol::{
    Height, LaneId, NodeId, NodeRole, RecoveryEpoch, Registry, SECOND, Term, get_term_epoch,
};
use veract_state_machine::ReplicaCondition;

use crate::commands::backup::list_all_lanes;
use crate::commands::restore::format_lanes;
use crate::failure::{CommandResult, Failure};

/// If this host's clock is further ahead of the others, its data loss override has to be repeated once it runs.
const MAX_CLOCK_SKEW_SECONDS: u64 = 10;
/// A node that is starting gets this long to report its logs.
const REPORT_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub(super) struct LossCheck<'a> {
    registry: &'a Registry,
    /// `None` if the node that gets the data loss override is stopped.
    own_report: Option<&'a NodeReport>,
    /// Present if that node was restored, and has not caught up since.
    backup: Option<&'a BackupRecord>,
    /// The term and height that each log of that node has reached, also on an earlier disk.
    positions: BTreeMap<LaneId, (Term, Height)>,
    peer_reports: OnceCell<Vec<NodeReport>>,
}

impl<'a> LossCheck<'a> {
    pub fn new(
        registry: &'a Registry,
        own_report: Option<&'a NodeReport>,
        backup: Option<&'a BackupRecord>,
        key_file: &Path,
    ) -> CommandResult<Self> {
        let positions = veract_node::read_log_positions(registry.network_id(), key_file)?;
        Ok(Self { registry, own_report, backup, positions, peer_reports: OnceCell::new() })
    }

    /// Returns the epoch of the last recovery that the files of this host show. Those may be lost, so
    /// unless a data lane runs or a restore awaits `own_lanes`, every recovery before the present counts.
    pub fn get_known_epoch(&self, own_lanes: &[LaneId]) -> RecoveryEpoch {
        let logged_epochs = self.positions.values().map(|(term, _)| get_term_epoch(*term));
        let parameters = self.registry.parameters();
        let is_running =
            |lane| self.list_replicas(lane).any(|(_, replica)| has_intact_disk(replica));
        let past_epoch = (!parameters.has_cuts()
            && !self.is_restore_pending(own_lanes)
            && !parameters.lanes().any(is_running))
        .then(|| (get_wall_time() / SECOND).saturating_sub(MAX_CLOCK_SKEW_SECONDS));
        logged_epochs.chain(past_epoch).fold(self.registry.recovery_epoch(), RecoveryEpoch::max)
    }

    /// Whether the control lane has finished a restore that some data lanes have not, including all
    /// among `own_lanes`. A lane that has gone on since may have lost slots again.
    fn is_restore_pending(&self, own_lanes: &[LaneId]) -> bool {
        let control =
            self.list_replicas(LaneId::CONTROL).filter(|(_, replica)| replica.was_restored);
        let restored_nodes = Vec::from_iter(control.map(|(node, _)| node));
        let is_pending = |lane: &LaneId| {
            self.list_replicas(*lane).any(|(node, replica)| {
                restored_nodes.contains(&node)
                    && self.registry.get_replicas(*lane).contains(&node)
                    && replica.has_old_disk
            })
        };
        let (pending, others): (Vec<_>, Vec<_>) =
            self.registry.parameters().lanes().partition(is_pending);
        !pending.is_empty() && !others.iter().any(|lane| own_lanes.contains(lane))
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
        }
        let is_lossy = |lane: &LaneId| {
            (gated_lanes.contains(lane) || self.awaits_recovery(*lane))
                && !self.is_closed(*lane)
                && self.can_lose_blocks(*lane)
                && self.backup.is_none_or(|record| self.has_unrestored_replica(record, *lane))
        };
        match &Vec::from_iter(parameters.lanes().filter(is_lossy))[..] {
            [] => Ok(()),
            lossy_lanes => Err(describe_refusal(format!(
                "too few running replicas of lanes {} have intact disks, and other lanes may hold \
                 messages from their lost slots{}",
                format_lanes(lossy_lanes),
                self.describe_stopped_replicas(lossy_lanes)
            ))),
        }
    }

    /// Returns a sentence that names the replicas of `lanes` which do not respond, if there are any.
    fn describe_stopped_replicas(&self, lanes: &[LaneId]) -> String {
        let is_stopped = |id: NodeId, lane: LaneId| {
            self.registry.get_replicas(lane).contains(&id)
                && self.list_replicas(lane).all(|(node, _)| node != id)
        };
        let nodes = self.registry.nodes().iter();
        let stopped = nodes.filter(|node| lanes.iter().any(|lane| is_stopped(node.id, *lane)));
        match &Vec::from_iter(stopped.map(|node| node.name.as_str()))[..] {
            [] => String::new(),
            names => format!(
                ". These nodes do not respond, and may hold those slots: {}",
                names.join(", ")
            ),
        }
    }

    /// Fails if the control lane is among `gated_lanes`, and lacks a record that a data lane needs.
    pub fn check_registry_version(&self, gated_lanes: &[LaneId]) -> CommandResult {
        let get_version = |lane: LaneId| {
            self.list_replicas(lane).map(|(_, replica)| replica.registry_version).max().unwrap_or(0)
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

    /// Whether a data lane runs on, unless it does so from a restore that followed the backup of
    /// `record`, and in which this node's copy of `restored_lane` has not grown yet.
    fn has_unrestored_replica(&self, record: &BackupRecord, restored_lane: LaneId) -> bool {
        let own_replica = self.own_report.and_then(|report| report.find_replica(restored_lane));
        let is_refilled = own_replica.is_some_and(has_intact_disk);
        let lost_position = self.positions.get(&restored_lane).filter(|_| !is_refilled);
        let min_epoch = lost_position.map_or(0, |(term, _)| get_term_epoch(*term) + 1);
        let min_epoch = min_epoch.max(record.created_at);
        self.registry.parameters().lanes().any(|lane| {
            let is_member = |node: &NodeId, replica: &ReplicaCondition| {
                let sets = self.registry.get_replica_sets(lane).iter();
                self.registry.get_replicas(lane).contains(node)
                    || sets.skip(replica.membership as usize).any(|set| set.contains(node))
            };
            let intact = (self.list_replicas(lane))
                .filter(|(node, replica)| is_member(node, replica) && has_intact_disk(*replica));
            let intact = Vec::from_iter(intact.map(|(_, replica)| replica));
            !intact.is_empty()
                && (intact.iter().any(|replica| get_term_epoch(replica.term) < min_epoch)
                    || !intact.iter().any(|replica| replica.was_restored))
        })
    }

    /// Whether `lane` was added and never opened, and so has no slot.
    fn is_closed(&self, lane: LaneId) -> bool {
        let mut control_replicas = self.list_replicas(LaneId::CONTROL);
        let range = self.registry.parameters().get_closed_range();
        range.is_some_and(|range| lane != LaneId::CONTROL && lane.0 >= range.first_lane)
            && control_replicas
                .all(|(_, replica)| replica.registry_version <= self.registry.version())
    }

    /// Whether `lane` is gated on an old disk. A recovery of any other lane may let it continue.
    fn awaits_recovery(&self, lane: LaneId) -> bool {
        self.list_replicas(lane).any(|(_, replica)| replica.is_gated && replica.has_old_disk)
    }

    /// Whether some quorum of `lane` has no running member with an intact disk.
    fn can_lose_blocks(&self, lane: LaneId) -> bool {
        let memberships = self.list_replicas(lane).map(|(_, replica)| replica.membership);
        let sets = self.registry.get_replica_sets(lane);
        sets.get(memberships.max().unwrap_or(0) as usize).is_none_or(|members| {
            let intact = (self.list_replicas(lane))
                .filter(|(node, replica)| members.contains(node) && has_intact_disk(*replica));
            2 * intact.count() < members.len()
        })
    }

    /// Fails if the other checks have missed a log, because its running node did not report it.
    pub fn check_reports(&self) -> CommandResult {
        let mut reports = self.peer_reports.get().into_iter().flatten().chain(self.own_report);
        match reports.find_map(|report| Some((report, find_unreported_log(self.registry, report)?)))
        {
            None => Ok(()),
            Some((NodeReport { name, .. }, lane)) => Err(Failure::unavailable(anyhow!(
                "{name} runs, but does not report its log of lane {}. Repeat this command once it \
                 has started, or stop it if it is unresponsive or of another release",
                format_lane(lane)
            ))),
        }
    }

    /// Returns what each running storage node reports of `lane`.
    fn list_replicas(&self, lane: LaneId) -> impl Iterator<Item = (NodeId, ReplicaCondition)> {
        let peer_reports = self.peer_reports.get_or_init(|| {
            let own_id = self.own_report.map(|report| report.node_id);
            let peers = self.registry.nodes().iter().filter(|node| {
                node.role == NodeRole::Storage && node.can_connect() && Some(node.id) != own_id
            });
            let urls = Vec::from_iter(peers.map(|node| node.http_url.as_str()));
            let fetch_all = || {
                Vec::from_iter(
                    fetch_reports(&urls, self.registry.network_id()).into_iter().flatten(),
                )
            };
            wait_for_logs(self.registry, fetch_all, Vec::as_slice)
        });
        let reports = peer_reports.iter().chain(self.own_report);
        reports.filter_map(move |report| Some((report.node_id, report.find_replica(lane)?)))
    }
}

/// Repeats `fetch` for up to [`REPORT_TIMEOUT`], until the reports in its result have all Raft logs.
pub(super) fn wait_for_logs<T>(
    registry: &Registry,
    fetch: impl Fn() -> T,
    list_reports: impl Fn(&T) -> &[NodeReport],
) -> T {
    let start_time = Instant::now();
    loop {
        let result = fetch();
        if start_time.elapsed() >= REPORT_TIMEOUT
            || list_reports(&result)
                .iter()
                .all(|node| find_unreported_log(registry, node).is_none())
        {
            return result;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

fn find_unreported_log(registry: &Registry, report: &NodeReport) -> Option<LaneId> {
    let mut logs = list_all_lanes(registry).into_iter().filter(|lane| {
        report.role == NodeRole::Storage
            && registry.parameters().get_committing_lane(*lane) == *lane
    });
    let is_unreported = |lane: &LaneId| {
        report.lanes.iter().any(|own| own.lane == *lane && own.condition.replica.is_none())
    };
    logs.find(is_unreported)
}

/// A refilling disk gets a certificate only when it has caught up.
fn has_intact_disk(replica: ReplicaCondition) -> bool {
    replica.certified_height > 0 && !replica.has_old_disk
}

fn describe_refusal(cause: String) -> Failure {
    Failure::check_failed(anyhow!(
        "{cause}. Start the missing nodes if you can. Otherwise stop all nodes, run `veract backup \
         --allow-incomplete` on each storage node that has data, and restore the whole network from \
         all backups together; see \"After a loss\" in docs/operations.md"
    ))
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use veract_protocol::testing::{build_genesis, derive_key};
    use veract_protocol::{AdministratorCommand, MembershipChange, Parameters, RegistryChange};
    use veract_state_machine::LaneCondition;

    use super::*;

    fn build_registry() -> Registry {
        let parameters = Parameters {
            lane_count: 2,
            shard_count: 2,
            replication_factor: Some(3),
            ..Parameters::default()
        };
        Registry::new(build_genesis(parameters, 2, 3, 3)).unwrap()
    }

    /// Returns the check of a stopped node whose only running peer reports `replicas`.
    fn build_check(
        registry: &Registry,
        replicas: impl IntoIterator<Item = (LaneId, Option<ReplicaCondition>)>,
    ) -> LossCheck<'_> {
        let lanes = Vec::from_iter(replicas.into_iter().map(|(lane, replica)| {
            let condition = LaneCondition { replica, ..LaneCondition::default() };
            json!({ "lane": lane, "condition": condition, "gauges": {}, "counters": {} })
        }));
        let report = json!({
            "name": "", "role": NodeRole::Storage, "node_id": registry.get_replicas(LaneId(0))[0],
            "network_id": registry.network_id(), "software_version": "", "uptime_ms": 0,
            "registry_version": 0, "ready": false, "lanes": lanes,
        });
        LossCheck {
            registry,
            own_report: None,
            backup: None,
            positions: BTreeMap::new(),
            peer_reports: vec![serde_json::from_value(report).unwrap()].into(),
        }
    }

    #[test]
    fn log_that_a_running_node_does_not_report_is_not_taken_for_an_empty_one() {
        let registry = build_registry();
        for replica in [None, Some(ReplicaCondition::default())] {
            let check =
                build_check(&registry, [(LaneId(0), replica), (LaneId::NODE_REQUESTS, None)]);
            assert_eq!(check.check_reports().is_ok(), replica.is_some());
        }
    }

    #[test]
    fn only_a_lane_that_was_opened_can_lose_slots() {
        let apply_change = |registry: &Registry, change| {
            let (id, key) = (registry.history_id(), derive_key("administrator"));
            let command = AdministratorCommand::sign(id, &key, registry.command_count(), change);
            registry
                .apply_record(&registry.build_record(RegistryChange::Membership(command)))
                .unwrap()
        };
        let registry = build_registry();
        let addition = veract_config::plan_lane_addition(&registry, Some(1));
        let closed = apply_change(&registry, MembershipChange::AddLanes(addition));
        let opened = apply_change(&closed, MembershipChange::OpenLanes);
        let check_lane = |registry: &Registry| {
            let check = build_check(registry, [(LaneId(2), Some(ReplicaCondition::default()))]);
            check.check_deliveries(&[LaneId(2)]).map_err(|failure| failure.error.to_string())
        };
        assert_eq!(check_lane(&closed), Ok(()));
        let refusal = check_lane(&opened).unwrap_err();
        assert!(refusal.contains("may hold those slots: storage-1, storage-2."), "{refusal}");
    }

    #[test]
    fn data_loss_override_joins_only_a_restore_that_its_own_lanes_have_not_finished() {
        let registry = build_registry();
        let get_known_epoch = |pending_lanes: &[LaneId], own_lanes: &[LaneId]| {
            let pending = ReplicaCondition { has_old_disk: true, ..Default::default() };
            let control = ReplicaCondition { was_restored: true, ..Default::default() };
            let replicas = pending_lanes.iter().map(|lane| (*lane, Some(pending)));
            let replicas = replicas.chain([(LaneId::CONTROL, Some(control))]);
            build_check(&registry, replicas).get_known_epoch(own_lanes)
        };
        assert_eq!(get_known_epoch(&[LaneId(0)], &[LaneId(0), LaneId::CONTROL]), 0);
        assert!(get_known_epoch(&[], &[LaneId(0), LaneId::CONTROL]) > 0);
        assert!(get_known_epoch(&[LaneId(1)], &[LaneId(0), LaneId::CONTROL]) > 0);
        assert!(get_known_epoch(&[], &[LaneId::CONTROL]) > 0);
    }
}
