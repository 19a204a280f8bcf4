//! Leader discovery, and requests to the storage nodes of a lane.

use rand::seq::SliceRandom;
use std::sync::Arc;
use veract_packets::{LaneStatus, Packet, Request, Response};

use futures::future::BoxFuture;
use veract_protocol::{ClientMessage, Error, LaneId, NodeId, ProcessId, Registry, ShardId};

use super::connection::TrafficClass;
use super::failover::Failover;
use super::{Requester, expect_response};
use crate::{ClientError, Result};

/// Nodes that must lack an item, or send an invalid answer, before a request fails.
const MAX_FAILED_NODES: usize = 3;

/// A new client sends its first requests to this many replicas, and so to a near one.
const FIRST_CONTACT_COUNT: usize = 3;

/// Checks a response under a registry and extracts its content.
pub(super) trait Verify<T>: Fn(&Registry, Response) -> Result<T, Error> {}

impl<T, F: Fn(&Registry, Response) -> Result<T, Error>> Verify<T> for F {}

impl Requester {
    /// Returns the status of `lane` from the replica that leads it. A status is not signed.
    pub async fn get_lane_status(&self, lane: LaneId) -> Result<LaneStatus> {
        Ok(self.find_leader(lane).await?.1)
    }

    pub(crate) async fn find_leader(&self, lane: LaneId) -> Result<(NodeId, LaneStatus)> {
        self.check_lane(lane)?;
        let mut failover =
            Failover::new(self, lane, Request::GetStatus, 1, || self.list_leader_first(lane));
        loop {
            let (node, response) = failover.receive_response().await?;
            match response.and_then(|response| expect_response!(response, Status)) {
                Ok(status) if status.leader == Some(node) => {
                    self.shared.leaders.lock().insert(lane, node);
                    self.observe_registry_version(status.registry_version);
                    return Ok((node, status));
                }
                Ok(status) => {
                    failover.record_failure(node, Error::NotLeader { leader: status.leader })
                }
                Err(error) => failover.record_failure(node, error),
            }
        }
    }

    /// Returns the status from the first of `list_nodes` that knows a leader. It may lag a little,
    /// and saves a client that knows no leader the round trips to it.
    pub(super) async fn get_follower_status(
        &self,
        lane: LaneId,
        list_nodes: impl Fn() -> Vec<NodeId>,
    ) -> Result<LaneStatus> {
        let verify = |_: &Registry, response| {
            let status = expect_response!(response, Status)?;
            // Only a validator knows the holders.
            match status.leader {
                Some(leader) if lane == LaneId::CONTROL || !status.holders.is_empty() => {
                    Ok((leader, status))
                }
                leader => Err(Error::NotLeader { leader }),
            }
        };
        let request = match lane != LaneId::CONTROL && self.registry().has_validator_subsets() {
            true => Request::GetHolders,
            false => Request::GetStatus,
        };
        let (_, (leader, status)) = self.request_storage(lane, request, list_nodes, verify).await?;
        self.shared.leaders.lock().insert(lane, leader);
        Ok(status)
    }

    /// Returns the status of the presumed leader, or with `avoids_leader` of a random replica. If that
    /// is silent another answers, so the call never waits for an election.
    pub(crate) async fn poll_lane_status(
        &self,
        lane: LaneId,
        avoids_leader: bool,
    ) -> Result<LaneStatus> {
        let list_nodes =
            || if avoids_leader { self.list_replicas(lane) } else { self.list_leader_first(lane) };
        let status = self.get_follower_status(lane, list_nodes).await?;
        // A new client is about to load the registry itself.
        if self.has_recent_registry() {
            self.observe_registry_version(status.registry_version);
        }
        Ok(status)
    }

    /// Gives the leader of `lane` the `messages` that their scheduler has not assigned.
    pub(crate) async fn escalate_messages(&self, lane: LaneId, messages: Vec<ClientMessage>) {
        let Ok((leader, _)) = self.find_leader(lane).await else { return };
        let send_packet = async {
            let connection = self.get_connection(leader, TrafficClass::Bulk);
            connection.await?.send_packet(lane, Packet::Submit { messages, watch: false }).await
        };
        let outcome = tokio::time::timeout(self.timeout, send_packet).await;
        tracing::debug!(%lane, %leader, ?outcome, "escalated messages");
    }

    /// Returns the lane of `process`, and refuses an id outside the shard space.
    pub(super) async fn resolve_process_lane(&self, process: ProcessId) -> Result<LaneId> {
        let registry = self.load_shard(process.shard()).await?;
        if process.shard().0 >= registry.parameters().shard_count {
            return Err(ClientError::Rejected(Error::UnknownProcess(process)));
        }
        Ok(registry.get_lane(process.shard()))
    }

    /// Returns a registry that has `shard`, or else the current one. The network may have added it.
    pub(crate) async fn load_shard(&self, shard: ShardId) -> Result<Arc<Registry>> {
        match self.registry() {
            registry if shard.0 < registry.parameters().shard_count => Ok(registry),
            _ => self.load_current_registry().await,
        }
    }

    /// The future is boxed because it reads reports, which can resolve a shard.
    fn load_current_registry(&self) -> BoxFuture<'_, Result<Arc<Registry>>> {
        Box::pin(self.get_current_registry())
    }

    /// Asks the leader of `lane`, whose answers are the freshest, and other replicas if it fails.
    pub(super) async fn request_leader_first<T>(
        &self,
        lane: LaneId,
        request: Request,
        verify: impl Verify<T>,
    ) -> Result<T> {
        self.check_lane(lane)?;
        let leader = self.discover_leader(lane).await;
        // A lagging replica's answer to these is valid, but misses the caller's own recent writes.
        let needs_leader = matches!(request, Request::GetHeads(_) | Request::GetRegistry { .. });
        let repetition = needs_leader.then(|| request.clone());
        let (responder, answer) =
            self.request_storage(lane, request, || self.list_leader_first(lane), &verify).await?;
        if leader.is_none_or(|leader| leader == responder) {
            return Ok(answer);
        }
        if leader == self.get_cached_leader(lane) {
            self.shared.leaders.lock().remove(&lane);
        }
        let ask_current_leader = async {
            let (request, leader) = (repetition?, self.discover_leader(lane).await?);
            let response = self.with_lookup_timeout(1).request_node(leader, lane, request).await;
            verify(&self.registry(), response.ok()?).ok()
        };
        Ok(ask_current_leader.await.unwrap_or(answer))
    }

    /// Asks a random replica, which spreads large reads, and the leader if the answer `is_empty`.
    pub(super) async fn request_any_replica<T>(
        &self,
        lane: LaneId,
        request: Request,
        verify: impl Verify<T>,
        is_empty: impl Fn(&T) -> bool,
    ) -> Result<T> {
        self.check_lane(lane)?;
        let (responder, answer) = self
            .request_storage(lane, request.clone(), || self.list_replicas(lane), &verify)
            .await?;
        if is_empty(&answer) && self.get_cached_leader(lane) != Some(responder) {
            return self.request_leader_first(lane, request, verify).await;
        }
        Ok(answer)
    }

    /// Returns the first answer of `list_nodes` that passes `verify`, with its sender.
    pub(super) async fn request_storage<T>(
        &self,
        lane: LaneId,
        request: Request,
        list_nodes: impl Fn() -> Vec<NodeId>,
        verify: impl Verify<T>,
    ) -> Result<(NodeId, T)> {
        let is_first_contact = matches!(
            request,
            Request::GetStatus | Request::GetHolders | Request::GetRegistry { .. }
        ) && self.shared.leaders.lock().is_empty();
        let attempt_count = if is_first_contact { FIRST_CONTACT_COUNT } else { 1 };
        let mut failover = Failover::new(self, lane, request, attempt_count, &list_nodes);
        loop {
            let (node, response) = failover.receive_response().await?;
            let (verdict, error) = match response.map(|response| verify(&self.registry(), response))
            {
                Ok(Ok(answer)) => return Ok((node, answer)),
                Ok(Err(error @ Error::StaleRegistry(_))) => {
                    self.start_registry_refresh();
                    (None, error)
                }
                Ok(Err(Error::NotFound(item))) | Err(Error::NotFound(item)) => {
                    (Some(ClientError::NotFound(item.clone())), Error::NotFound(item))
                }
                Ok(Err(error)) | Err(error) if error.is_retryable() => (None, error),
                Ok(Err(error)) => (Some(ClientError::InvalidAnswer(error.clone())), error),
                Err(error) => return Err(ClientError::Rejected(error)),
            };
            if let Some(verdict) = verdict
                && failover.exclude_node(node)
                    >= MAX_FAILED_NODES.min(self.registry().get_replicas(lane).len() / 2 + 1)
            {
                return Err(verdict);
            }
            failover.record_failure(node, error);
        }
    }

    /// Returns the validators, then the rest of the latest replica set, which forwards reads to them,
    /// and then the nodes of earlier sets that the lane may still use.
    pub(super) fn list_replicas(&self, lane: LaneId) -> Vec<NodeId> {
        // Neighbouring ids often fail together.
        let mut replicas = self.registry().get_replicas(lane).to_vec();
        replicas.shuffle(&mut rand::rng());
        let mut replicas = self.peers().order_nodes(&replicas, 0);
        let registry = self.registry();
        if registry.has_validator_subsets() {
            replicas.sort_by_key(|node| !registry.get_validators(lane).contains(node));
        }
        replicas.extend(registry.list_former_replicas(lane));
        replicas
    }

    pub(super) fn list_leader_first(&self, lane: LaneId) -> Vec<NodeId> {
        let (mut replicas, leader) = (self.list_replicas(lane), self.get_cached_leader(lane));
        if leader.is_some() {
            replicas.sort_by_key(|replica| Some(*replica) != leader);
        } else {
            // One replica of each site comes first.
            let (registry, mut sites) = (self.registry(), foldhash::HashSet::default());
            replicas.sort_by_cached_key(|replica| {
                let is_former = !registry.get_replicas(lane).contains(replica);
                let is_validator = registry.get_validators(lane).contains(replica);
                (is_former, !is_validator, !sites.insert(registry.get_site(*replica)))
            });
        }
        replicas
    }

    /// Returns `None` if no leader answers soon. Any replica then still serves what it has.
    pub(super) async fn discover_leader(&self, lane: LaneId) -> Option<NodeId> {
        self.check_cached_leader(lane).await;
        if let Some(leader) = self.get_cached_leader(lane) {
            return Some(leader);
        }
        let search = self.shared.leader_searches.lock().entry(lane).or_default().clone();
        let find_leader = async {
            let _guard = search.lock().await;
            match self.get_cached_leader(lane) {
                None => Some(self.find_leader(lane).await.ok()?.0),
                cached => cached,
            }
        };
        // Boxed, so that this rare path does not enlarge the future of every read.
        let timeout = self.with_lookup_timeout(1).timeout;
        tokio::time::timeout(timeout, Box::pin(find_leader)).await.ok()?
    }

    pub(crate) fn get_cached_leader(&self, lane: LaneId) -> Option<NodeId> {
        self.shared.leaders.lock().get(&lane).copied()
    }

    pub(super) fn check_lane(&self, lane: LaneId) -> Result<()> {
        match self.registry().get_replicas(lane) {
            [] => {
                Err(ClientError::Rejected(Error::Malformed(format!("lane {lane} does not exist"))))
            }
            _ => Ok(()),
        }
    }
}
