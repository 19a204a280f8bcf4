//! Keeps a reader off a deposed or isolated replica, which still answers from its last block.

use std::time::Duration;

use tokio::time::Instant;
use veract_packets::{LaneStatus, Request};
use veract_protocol::{Hash, Height, LaneId, ProcessId, ReportQuery};

use super::failover::Failover;
use super::{Requester, expect_response};
use crate::Result;

/// How long a client uses a lane's leader before it asks a majority again.
pub(super) const LEADER_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// The last search for a lane's leader.
pub(super) struct LeaderCheck {
    pub attempted_at: Instant,
    /// The start of the last check that a majority has answered, and the highest height in it.
    confirmation: Option<(Instant, Height)>,
}

impl Default for LeaderCheck {
    fn default() -> Self {
        Self { attempted_at: Instant::now(), confirmation: None }
    }
}

impl Requester {
    /// Adopts the leader of `lane` that a majority knew at most `max_age` ago, and returns a height
    /// that the lane had then. It fails if this client reaches only a minority.
    pub(super) async fn confirm_leader(&self, lane: LaneId, max_age: Duration) -> Result<Height> {
        let called_at = Instant::now();
        let find_confirmation = || {
            let (started_at, height) = self.shared.leader_checks.lock().get(&lane)?.confirmation?;
            (started_at + max_age > called_at).then_some(height)
        };
        if let Some(height) = find_confirmation() {
            return Ok(height);
        }
        // Concurrent calls share one check, but none waits for another's whole timeout.
        let search = self.shared.leader_searches.lock().entry(lane).or_default().clone();
        let lookup = self.with_lookup_timeout(1);
        let guard = tokio::time::timeout(lookup.timeout, search.lock()).await;
        if let Some(height) = find_confirmation() {
            return Ok(height);
        }
        let started_at = Instant::now();
        self.shared.leader_checks.lock().entry(lane).or_default().attempted_at = started_at;
        let height = match lookup.read_majority_status(lane).await {
            Ok(status) => {
                self.shared.leaders.lock().extend(status.leader.map(|leader| (lane, leader)));
                status.height
            }
            Err(_) => {
                drop(guard);
                // Reports cost signatures, but also give a quorum while an earlier replica set is active.
                let mut shards = self
                    .registry()
                    .parameters()
                    .get_shards(lane)
                    .filter(|_| lane != LaneId::CONTROL);
                let process = shards.next().map(|shard| ProcessId::new(shard, Hash::ZERO));
                self.read_reports(ReportQuery {
                    nonce: veract_protocol::generate_nonce(),
                    process,
                    message_id: None,
                })
                .await?;
                0
            }
        };
        self.shared.leader_checks.lock().entry(lane).or_default().confirmation =
            Some((started_at, height));
        Ok(height)
    }

    /// Confirms the leader of `lane` if that is due. Without a majority, any replica still serves what it has.
    pub(super) async fn check_cached_leader(&self, lane: LaneId) {
        {
            let mut checks = self.shared.leader_checks.lock();
            let check = checks.entry(lane).or_default();
            if check.attempted_at.elapsed() < LEADER_CHECK_INTERVAL {
                return;
            }
            check.attempted_at = Instant::now();
        }
        _ = Box::pin(self.with_lookup_timeout(1).confirm_leader(lane, Duration::ZERO)).await;
    }

    /// Returns the status with the highest height among a majority of the replicas of `lane`.
    async fn read_majority_status(&self, lane: LaneId) -> Result<LaneStatus> {
        let majority = self.registry().get_replicas(lane).len() / 2 + 1;
        let list_nodes = || self.list_leader_first(lane);
        let mut failover = Failover::new(self, lane, Request::GetStatus, majority, list_nodes);
        let mut statuses = Vec::new();
        while statuses.len() < majority {
            let (node, response) = failover.receive_response().await?;
            match response.and_then(|response| expect_response!(response, Status)) {
                Ok(status) => {
                    failover.record_success(node);
                    self.observe_registry_version(status.registry_version);
                    statuses.push(status);
                }
                Err(error) => failover.record_failure(node, error),
            }
        }
        let get_rank = |status: &LaneStatus| (status.height, status.leader.is_some());
        Ok(statuses.into_iter().max_by_key(get_rank).expect("a majority is not empty"))
    }
}
