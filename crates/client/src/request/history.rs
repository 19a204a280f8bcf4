//! Detects a registry that a recovery has abandoned. A storage node that has missed the recovery
//! still serves it, with valid certificates.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::{join_all, pending};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use veract_packets::{Request, Response};
use veract_protocol::{
    Certificate, Error, LaneId, NodeId, NodeRole, RESTORE_REMEDY, RecoveryEpoch, Registry,
    RegistryUpdate, Signed, get_term_epoch,
};

use super::failover::Failover;
use super::{Requester, expect_response};
use crate::{ClientError, Result};

/// How long a client that makes requests uses its history before it asks a majority again.
const HISTORY_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// If no majority of the storage nodes has answered after this long, some workers are asked too.
const WORKER_QUERY_DELAY: Duration = Duration::from_millis(250);
const QUERIED_WORKER_COUNT: usize = 8;

/// What a client knows about the history of its registry.
pub(super) struct HistoryCheck(Mutex<HistoryState>);

struct HistoryState {
    /// The caller's registry, until a majority has confirmed the history. The records after it may
    /// be a stale replica's, so their loss is no failure.
    unconfirmed_base: Option<Arc<Registry>>,
    started_at: Option<Instant>,
    /// The registry of a recovery that has lost a record on which this client relies.
    replacement: Option<Arc<Registry>>,
    /// The highest epoch that a worker has shown since a majority last answered.
    observed_epoch: RecoveryEpoch,
}

impl HistoryCheck {
    pub fn new(base: Arc<Registry>) -> Self {
        let unconfirmed_base = Some(base);
        Self(Mutex::new(HistoryState {
            unconfirmed_base,
            started_at: None,
            replacement: None,
            observed_epoch: 0,
        }))
    }
}

impl Requester {
    /// Adopts the registry of a recovery that this client has missed, and returns whether there was
    /// one. Fails if it has lost a record of `base`, the registry on which the caller already relies.
    pub async fn adopt_later_history(&self, base: &Registry) -> Result<bool, Error> {
        let Some(later) = Box::pin(self.find_later_history()).await else { return Ok(false) };
        if !later.is_compatible_with(base) {
            return Err(Error::Unavailable(describe_loss(&later, base)));
        }
        self.adopt_registry(later);
        Ok(true)
    }

    /// Like [`Self::adopt_later_history`], for the records on which this client relies. If one is lost,
    /// every later request fails too, until the caller adopts the recovered registry.
    pub async fn check_history(&self) -> Result<bool> {
        let Some(later) = Box::pin(self.find_later_history()).await else { return Ok(false) };
        let base = self.shared.history.0.lock().unconfirmed_base.clone();
        if later.is_compatible_with(&base.unwrap_or_else(|| self.registry())) {
            self.adopt_registry(later);
        } else {
            self.shared.history.0.lock().replacement = Some(later);
        }
        self.require_kept_history().map(|()| true)
    }

    /// Fails once [`Self::check_history`] has found that this client's registry is abandoned.
    pub(crate) fn require_kept_history(&self) -> Result<()> {
        let Some(later) = self.find_replacement() else { return Ok(()) };
        let cause = describe_loss(&later, &self.registry());
        Err(ClientError::InvalidAnswer(Error::InvalidProof(cause)))
    }

    /// Fails while a worker has shown a recovery that no storage node which this client reaches knows of.
    pub(super) fn require_observed_epoch(&self) -> Result<()> {
        let epoch = self.shared.history.0.lock().observed_epoch;
        if epoch == 0 || epoch <= self.registry().recovery_epoch() {
            return Ok(());
        }
        let cause =
            format!("the storage nodes that respond have missed the recovery of epoch {epoch}");
        Err(ClientError::Timeout { timeout: self.timeout, cause })
    }

    /// Records that a majority has shown no later recovery than that of this client's registry.
    pub(super) fn record_confirmed_history(&self) {
        let mut state = self.shared.history.0.lock();
        (state.unconfirmed_base, state.started_at) = (None, Some(Instant::now()));
        state.observed_epoch = 0;
    }

    /// Starts [`Self::check_history`] in the background, if `is_doubtful` or the last check is old.
    pub(super) fn start_history_check(&self, is_doubtful: bool) {
        let mut state = self.shared.history.0.lock();
        let is_recent = |time: Instant| time.elapsed() < HISTORY_CHECK_INTERVAL;
        if is_doubtful || !state.started_at.is_some_and(is_recent) {
            state.started_at = Some(Instant::now());
            let requester = self.clone();
            tokio::spawn(async move { requester.check_history().await });
        }
    }

    fn find_replacement(&self) -> Option<Arc<Registry>> {
        let later = self.shared.history.0.lock().replacement.clone()?;
        (later.recovery_epoch() > self.registry().recovery_epoch()).then_some(later)
    }

    /// Returns a verified registry with a later recovery epoch than this client's. It asks a majority
    /// of the control lane's replicas, or those that respond within a look-up's timeout.
    pub(super) async fn find_later_history(&self) -> Option<Arc<Registry>> {
        let query_workers = async {
            tokio::time::sleep(WORKER_QUERY_DELAY).await;
            self.query_worker_epochs().await;
            pending().await
        };
        tokio::select! {
            biased;
            later = self.query_replica_histories() => later,
            later = query_workers => later,
        }
    }

    /// Raises `observed_epoch` to that of the certificates which some workers hold.
    async fn query_worker_epochs(&self) {
        let (requester, registry) = (self.with_lookup_timeout(1), self.registry());
        let nodes = registry.nodes().iter();
        let mut workers = Vec::from_iter(
            nodes.filter(|node| node.role != NodeRole::Storage && node.can_connect()),
        );
        workers.shuffle(&mut rand::rng());
        let query_worker = async |node: NodeId| {
            let request = Request::GetControlCertificate;
            if let Ok(Response::Certificate(Some(certificate))) =
                requester.request_node(node, LaneId::CONTROL, request).await
                && has_storage_vote(&registry, &certificate)
            {
                let epoch = &mut self.shared.history.0.lock().observed_epoch;
                *epoch = get_term_epoch(certificate.vote.term).max(*epoch);
            }
        };
        join_all(workers.iter().take(QUERIED_WORKER_COUNT).map(|node| query_worker(node.id))).await;
    }

    async fn query_replica_histories(&self) -> Option<Arc<Registry>> {
        if let Some(later) = self.find_replacement() {
            return Some(later);
        }
        let (requester, known) = (self.with_lookup_timeout(1), self.registry());
        let (lane, epoch) = (LaneId::CONTROL, known.recovery_epoch());
        let majority = known.get_replicas(lane).len() / 2 + 1;
        let request = Request::GetRegistry { after_version: known.version().saturating_sub(1) };
        // A former replica's key could forge a history.
        let list_replicas = || {
            let mut replicas = self.list_leader_first(lane);
            replicas.retain(|node| known.get_replicas(lane).contains(node));
            replicas
        };
        let mut failover = Failover::new(&requester, lane, request, majority, list_replicas);
        let mut response_count = 0;
        while response_count < majority {
            let Ok((node, response)) = failover.receive_response().await else {
                // A concurrent check may have ended this one.
                return self.find_replacement();
            };
            let may_be_later = match response.and_then(|answer| expect_response!(answer, Registry))
            {
                Ok(Some(update)) if get_update_epoch(&update) > epoch => true,
                Ok(Some(update)) => {
                    // The first replica may have lacked these records, such as a conviction.
                    if let Ok(next) = self.registry().apply_update(&update) {
                        self.adopt_registry(Arc::new(next));
                    }
                    false
                }
                // The later history may have fewer records.
                Ok(None) => known.version() > 0,
                Err(error) => {
                    failover.record_failure(node, error);
                    continue;
                }
            };
            if may_be_later && let Some(later) = self.load_later_history(node, &known).await {
                return Some(Arc::new(later));
            }
            failover.record_success(node);
            response_count += 1;
        }
        self.record_confirmed_history();
        None
    }

    /// Verifies the registry of `node` from genesis, and returns it if its epoch is above that of `known`.
    async fn load_later_history(&self, node: NodeId, known: &Registry) -> Option<Registry> {
        let requester = self.with_lookup_timeout(3);
        let mut registry = Registry::new(known.genesis().clone()).ok()?;
        while registry.recovery_epoch() <= known.recovery_epoch() {
            let request = Request::GetRegistry { after_version: registry.version() };
            let response = requester.request_node(node, LaneId::CONTROL, request).await.ok()?;
            let update = expect_response!(response, Registry).ok()??;
            if get_update_epoch(&update) <= known.recovery_epoch() {
                return None;
            }
            let next = registry.apply_update(&update).ok()?;
            if next.version() == registry.version() {
                return None;
            }
            registry = next;
        }
        Some(registry)
    }
}

/// Returns the recovery epoch that the certificate of `update` claims.
fn get_update_epoch(update: &RegistryUpdate) -> RecoveryEpoch {
    get_term_epoch(update.proof.lane_proof.certificate.certificate.vote.term)
}

/// Whether an admitted storage node has signed `certificate`, whose replica set `registry` may lack.
fn has_storage_vote(registry: &Registry, certificate: &Certificate) -> bool {
    let is_admitted = |node: NodeId| registry.get_node(node).is_ok_and(|node| node.can_connect());
    let mut admitted = certificate.signatures.iter().filter(|(signer, _)| is_admitted(*signer));
    admitted.next().is_some_and(|&(signer, signature)| {
        Signed { statement: certificate.vote, signer, signature }.verify(registry).is_ok()
    })
}

fn describe_loss(later: &Registry, known: &Registry) -> String {
    format!(
        "the recovery of epoch {} has lost version {} of this program's registry; {RESTORE_REMEDY}",
        later.recovery_epoch(),
        known.version()
    )
}
