//! The answers of all nodes and lanes at one moment.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use serde::de::DeserializeOwned;
use veract_client::{Client, get_wall_time};
use veract_packets::{LaneStatus, Request, Response, SUBSCRIPTION_LEASE};
use veract_protocol::{
    Error, LaneId, Node, NodeId, NodeRole, Registry, RegistryVersion, ReportQuery, ShardId,
};
use veract_transport::{Connector, TransportError};

use crate::Observation;
use crate::assessment::sanitize_text;

/// It covers a handshake and a request across continents. Killed nodes fail at once.
pub(crate) const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);
/// Bounds the JSON that an untrusted node makes its callers parse.
const MAX_JSON_BYTES: usize = 4 << 20;

#[derive(Clone, Debug)]
pub struct Answer {
    pub observation: Observation,
    /// Microseconds by which the node's clock is ahead of the caller's. The round trip is the width.
    pub clock_offset: RangeInclusive<i64>,
}

#[derive(Clone, Debug)]
pub struct StatusScan {
    pub registry: Arc<Registry>,
    /// For each node that may connect: its answer, or why there is none.
    pub answers: BTreeMap<NodeId, Result<Answer, String>>,
    /// The status from the leader of each lane that has one.
    pub lanes: BTreeMap<LaneId, LaneStatus>,
    /// The lanes whose leaders hear enough workers, although the caller lacks the answers of some.
    pub served_lanes: BTreeSet<LaneId>,
    /// The control lane's last registry version, if the caller or a node has a later one.
    pub truncated_version: Option<RegistryVersion>,
    /// The caller's wall clock at the end of the status scan.
    pub time: u64,
}

impl StatusScan {
    /// Asks every node and lane. It needs no quorum, and takes a few seconds at most.
    pub async fn collect(caller: &Client) -> Self {
        let status_scan = Self::collect_once(caller).await;
        let client = &caller.with_timeout(ANSWER_TIMEOUT);
        // After a failure the status scan stands, and its users see that its registry is old.
        let _ = tokio::time::timeout(2 * ANSWER_TIMEOUT, status_scan.update_registry(client)).await;
        let registry = client.registry();
        if registry.nodes().len() > status_scan.registry.nodes().len() {
            return Self::collect_once(caller).await;
        }
        let mut status_scan = Self { registry: registry.clone(), ..status_scan };
        status_scan.answers.retain(|id, _| registry.get_node(*id).is_ok_and(Node::can_connect));
        status_scan.truncated_version = status_scan.find_truncated_version(client).await;
        status_scan
    }

    /// Every version in the status scan was certified before this call, so only a restore can have lost it.
    async fn find_truncated_version(&self, client: &Client) -> Option<RegistryVersion> {
        let version = self.get_reported_version().max(self.registry.version());
        let leader = self.lanes.get(&LaneId::CONTROL)?.leader?;
        let request = Request::GetRegistry { after_version: version.checked_sub(1)? };
        let answer = client.request_node(leader, LaneId::CONTROL, request).await;
        let Ok(Response::Registry(None)) = answer else { return None };
        // That node may have been deposed.
        let query = ReportQuery {
            nonce: veract_protocol::generate_nonce(),
            process: None,
            message_id: None,
        };
        let stored_version = client.read_reports(query).await.ok()?.get_registry_version();
        (stored_version < version).then_some(stored_version)
    }

    /// Asks the storage nodes that reported a later version. A search for the control lane's leader
    /// would take seconds in exactly the outages that the status scan has to report.
    async fn update_registry(&self, client: &Client) {
        for (node, answer) in self.list_answers().filter(|(node, _)| node.role == NodeRole::Storage)
        {
            while let registry = client.registry()
                && registry.version() < answer.observation.report.registry_version
                && let request = (Request::GetRegistry { after_version: registry.version() })
                && let Ok(Response::Registry(Some(update))) =
                    client.request_node(node.id, LaneId::CONTROL, request).await
                && let Ok(next) = registry.apply_update(&update)
                && next.version() > registry.version()
            {
                client.adopt_registry(Arc::new(next));
            }
        }
    }

    async fn collect_once(client: &Client) -> Self {
        client.resolve_node_addresses().await;
        let client = &client.with_timeout(ANSWER_TIMEOUT);
        let (registry, start_time) = (client.registry(), Instant::now());
        let ask_node = async |node: &Node| {
            let deadline = Instant::now() + ANSWER_TIMEOUT;
            let answer = match fetch_answer(client, node.id).await {
                Err(reason) => {
                    Err(find_version_mismatch(&registry, node, deadline).await.unwrap_or(reason))
                }
                answer => answer,
            };
            (node.id, answer)
        };
        let ask_lane = async |lane| Some((lane, client.get_lane_status(lane).await.ok()?));
        let (answers, lanes) = tokio::join!(
            join_all(registry.nodes().iter().filter(|node| node.can_connect()).map(ask_node)),
            join_all(registry.parameters().lanes().chain([LaneId::CONTROL]).map(ask_lane)),
        );
        let lanes = lanes.into_iter().flatten().collect();
        let answers = answers.into_iter().collect();
        let (served_lanes, time) = (BTreeSet::new(), get_wall_time());
        let status_scan =
            Self { registry, answers, lanes, served_lanes, truncated_version: None, time };
        Self {
            served_lanes: status_scan.find_served_lanes(client, start_time).await,
            ..status_scan
        }
    }

    /// Workers dial the storage nodes, so one that the caller cannot reach may still work. A leader
    /// counts a failed unit until its lease ends, so it is asked again that long after `start_time`.
    async fn find_served_lanes(&self, client: &Client, start_time: Instant) -> BTreeSet<LaneId> {
        let has_all_workers = |answer: &Answer, lane: LaneId| {
            let mut reports = answer.observation.report.lanes.iter();
            reports.any(|report| report.lane == lane && report.condition.has_all_workers)
        };
        let mut lanes_by_leader = BTreeMap::<NodeId, Vec<LaneId>>::new();
        for lane in self.registry.parameters().lanes() {
            if let Some(leader) = self.lanes.get(&lane).and_then(|status| status.leader)
                && self.find_answer(leader).is_some_and(|answer| has_all_workers(answer, lane))
                && self.lacks_worker_answers(lane)
            {
                lanes_by_leader.entry(leader).or_default().push(lane);
            }
        }
        let ask_leader = async |(leader, mut lanes): (NodeId, Vec<LaneId>)| {
            let lease_end = start_time + Duration::from_micros(SUBSCRIPTION_LEASE);
            tokio::time::sleep_until(lease_end.into()).await;
            let answer = fetch_answer(client, leader).await;
            lanes.retain(|lane| answer.as_ref().is_ok_and(|answer| has_all_workers(answer, *lane)));
            lanes
        };
        join_all(lanes_by_leader.into_iter().map(ask_leader)).await.into_iter().flatten().collect()
    }

    pub(crate) fn find_holder(&self, shard: ShardId) -> Option<NodeId> {
        let holders = &self.lanes.get(&self.registry.get_lane(shard))?.holders;
        Some((*holders.get(self.registry.parameters().get_shard_index(shard))?)?.scheduler)
    }

    /// Whether a shard of `lane` lacks the answer of its holder, or of a threshold of its committee.
    fn lacks_worker_answers(&self, lane: LaneId) -> bool {
        let has_answer = |node: &NodeId| self.find_answer(*node).is_some();
        self.registry.parameters().get_shards(lane).any(|shard| {
            let members = self.registry.get_committee(shard).iter().copied();
            members.filter(has_answer).count() < self.registry.get_threshold(shard)
                || self.find_holder(shard).is_some_and(|holder| !has_answer(&holder))
        })
    }

    /// Whether `node` has just failed to connect to `peer`, which has answered and was running then.
    pub(crate) fn has_failed_dial(&self, node: NodeId, peer: NodeId) -> bool {
        let (Some(answer), Some(peer_answer)) = (self.find_answer(node), self.find_answer(peer))
        else {
            return false;
        };
        answer.observation.unreachable_peers.iter().any(|&(other, age_ms)| {
            other == peer && peer_answer.observation.was_running_for(age_ms)
        })
    }

    /// Returns the latest registry version that any node reports.
    pub fn get_reported_version(&self) -> u64 {
        let versions =
            self.list_answers().map(|(_, answer)| answer.observation.report.registry_version);
        versions.max().unwrap_or(0)
    }

    /// Returns the nodes that answered.
    pub fn list_answers(&self) -> impl Iterator<Item = (&Node, &Answer)> {
        self.registry.nodes().iter().filter_map(|node| Some((node, self.find_answer(node.id)?)))
    }

    pub(crate) fn get_name(&self, node: NodeId) -> String {
        self.registry
            .get_node(node)
            .map_or_else(|_| format!("node {node}"), |node| node.name.clone())
    }

    /// Returns the name of the leader of `lane` in the last seconds, which latencies describe. A slow
    /// leader is soon replaced, and its successor must not get the blame.
    pub(crate) fn find_responsible_leader(&self, lane: LaneId) -> Option<String> {
        let replicas = self.list_answers().filter(|(node, _)| node.role == NodeRole::Storage);
        let replicas =
            Vec::from_iter(replicas.map(|(node, answer)| (node.id, &answer.observation)));
        let find_term = |(node, observation): &(NodeId, &Observation)| {
            let replica = observation.report.find_replica(lane)?;
            replica.is_leader.then_some((replica.term, *node))
        };
        let leader = match lane {
            LaneId::CUTS => replicas.iter().filter_map(find_term).max()?.1,
            _ => self.lanes.get(&lane)?.leader?,
        };
        let has_moved = |observation: &Observation| observation.moved_lanes.contains(&lane);
        let predecessor = replicas.iter().find(|(node, other)| *node != leader && has_moved(other));
        let is_new = self.find_answer(leader).is_some_and(|answer| has_moved(&answer.observation));
        let silent = || {
            let mut replicas = self.get_active_replicas(lane).iter().copied();
            replicas.find(|node| is_new && self.find_answer(*node).is_none())
        };
        Some(self.get_name(predecessor.map(|(node, _)| *node).or_else(silent).unwrap_or(leader)))
    }

    /// Returns the replica set that the ready replicas of `lane` have reached, or else the latest.
    pub(crate) fn get_active_replicas(&self, lane: LaneId) -> &[NodeId] {
        let answers = self.list_answers().filter(|(node, _)| node.role == NodeRole::Storage);
        let replicas =
            answers.filter_map(|(_, answer)| answer.observation.report.find_replica(lane));
        let memberships = (replicas.filter(|replica| !replica.is_gated))
            .map(|replica| (replica.membership, replica.is_changing_membership));
        let active = match memberships.max() {
            Some((membership, true)) => {
                self.registry.get_replica_sets(lane).get(membership as usize)
            }
            _ => None,
        };
        active.map_or(self.registry.get_replicas(lane), Vec::as_slice)
    }

    /// Returns the schedulers that hold a shard of `lane` and answered, each once.
    pub(crate) fn list_holders(&self, lane: LaneId) -> BTreeMap<NodeId, &Observation> {
        let holders =
            self.lanes.get(&lane).into_iter().flat_map(|status| status.holders.iter().flatten());
        let find_observation = |node| Some((node, &self.find_answer(node)?.observation));
        holders.filter_map(|holder| find_observation(holder.scheduler)).collect()
    }

    /// Returns the leader of `lane` if the compute unit `unit` lacks blocks that it certified seconds ago.
    pub(crate) fn find_feed_lag(&self, unit: NodeId, lane: LaneId) -> Option<NodeId> {
        let leader = self.lanes.get(&lane)?.leader?;
        let heights = &self.find_answer(leader)?.observation.earlier_heights;
        let (_, earlier_height) = heights.iter().find(|(other, _)| *other == lane)?;
        let reports = &self.find_answer(unit)?.observation.report.lanes;
        let report = reports.iter().find(|report| report.lane == lane)?;
        (report.condition.compute?.feed_height? < *earlier_height).then_some(leader)
    }

    pub(crate) fn find_answer(&self, node: NodeId) -> Option<&Answer> {
        self.answers.get(&node)?.as_ref().ok()
    }
}

/// Whether `reason`, the failure of an answer, is that of a node with another wire version.
pub fn is_version_mismatch(reason: &str) -> bool {
    reason.starts_with("the peer uses wire version")
}

/// A request follows its hello at once, so a node that refuses the hello can also break the pipe.
/// This handshake waits for the node's own hello.
async fn find_version_mismatch(
    registry: &Registry,
    node: &Node,
    deadline: Instant,
) -> Option<String> {
    let connector = Connector::anonymous(registry.network_id());
    let connection = connector.connect(&node.address, node.public_key);
    match tokio::time::timeout_at(deadline.into(), connection).await {
        Ok(Err(error @ TransportError::VersionMismatch { .. })) => Some(error.to_string()),
        _ => None,
    }
}

/// Asks the process that proves the key of `node` at its registered address.
pub async fn fetch_answer(client: &Client, node: NodeId) -> Result<Answer, String> {
    let send_time = get_wall_time();
    let observation: Observation = fetch_json(client, node, Request::GetObservation).await?;
    let get_offset = |time: u64| (observation.time as i64).saturating_sub(time as i64);
    let clock_offset = get_offset(get_wall_time())..=get_offset(send_time);
    Ok(Answer { observation, clock_offset })
}

pub(crate) async fn fetch_json<T: DeserializeOwned>(
    client: &Client,
    node: NodeId,
    request: Request,
) -> Result<T, String> {
    let reason = match client.request_node(node, LaneId::CONTROL, request).await {
        Ok(Response::Json(json)) if json.len() <= MAX_JSON_BYTES => {
            match serde_json::from_slice(&json) {
                Ok(value) => return Ok(value),
                Err(error) => format!("invalid answer: {error}"),
            }
        }
        Ok(_) => format!("the answer is not JSON of at most {MAX_JSON_BYTES} bytes"),
        Err(Error::Unavailable(reason)) => reason,
        Err(error) => error.to_string(),
    };
    Err(sanitize_text(&reason))
}
