//! Detects a registry that a recovery has abandoned. A storage node that has missed the recovery
//! still serves it, with valid certificates.

use std::sync::Arc;

use veract_packets::Request;
use veract_protocol::{
    LaneId, NodeId, RESTORE_REMEDY, RecoveryEpoch, Registry, RegistryUpdate, Result, ensure,
    get_term_epoch,
};

use super::failover::Failover;
use super::{Requester, expect_response};

impl Requester {
    /// Adopts the registry of a recovery that this client has missed, and returns whether there was
    /// one. Fails if it has lost a record of `base`, the registry on which the caller already relies.
    pub async fn adopt_later_history(&self, base: &Registry) -> Result<bool> {
        let Some(later) = Box::pin(self.find_later_history()).await else { return Ok(false) };
        ensure!(
            later.is_compatible_with(base),
            Unavailable,
            "the recovery of epoch {} has lost version {} of this program's registry; {RESTORE_REMEDY}",
            later.recovery_epoch(),
            base.version()
        );
        self.adopt_registry(Arc::new(later));
        Ok(true)
    }

    /// Returns a verified registry with a later recovery epoch than this client's. It asks a majority
    /// of the control lane's replicas, or those that respond within a look-up's timeout.
    pub(super) async fn find_later_history(&self) -> Option<Registry> {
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
            let (node, response) = failover.receive_response().await.ok()?;
            let may_be_later = match response.and_then(|answer| expect_response!(answer, Registry))
            {
                Ok(Some(update)) => get_update_epoch(&update) > epoch,
                // The later history may have fewer records.
                Ok(None) => known.version() > 0,
                Err(error) => {
                    failover.record_failure(node, error);
                    continue;
                }
            };
            if may_be_later && let Some(later) = self.load_later_history(node, &known).await {
                return Some(later);
            }
            failover.record_success(node);
            response_count += 1;
        }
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
