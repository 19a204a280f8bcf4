//! Compares a proof file with the network's current history, which a recovery or a rollback of all
//! disks may have replaced.

use std::sync::Arc;

use futures::{StreamExt, future::select_ok, stream};
use veract_packets::Request;
use veract_protocol::{LaneId, NodeStatus, Registry};
use veract_verifier::{FileHistory, Verdict};

use super::Requester;
use super::connection::TrafficClass;
use crate::{ClientError, Result};

const CONCURRENT_CHECK_COUNT: usize = 16;

impl Requester {
    /// Like [`Self::get_current_registry`], also after a recovery that has lost records of this
    /// client's registry. It fails at once if every storage node refuses its connection.
    pub async fn load_current_history(&self) -> Result<Arc<Registry>> {
        self.probe_storage().await?;
        if let Some(later) = Box::pin(self.find_later_history()).await {
            self.adopt_registry(later);
        }
        let requester = self.with_lookup_timeout(3);
        requester.refresh_registry().await?;
        requester.get_current_registry().await
    }

    /// Fails if no storage node completes a handshake, as for a reader who is offline.
    pub async fn probe_storage(&self) -> Result<()> {
        let (timeout, known) = (self.with_lookup_timeout(3).timeout, self.registry());
        let class = TrafficClass::from_request(&Request::GetStatus);
        let replicas = known.get_replicas(LaneId::CONTROL).iter();
        let probes = select_ok(replicas.map(|replica| self.get_connection(*replica, class)));
        let cause = match tokio::time::timeout(timeout, probes).await {
            Ok(Ok(_)) => return Ok(()),
            Ok(Err(error)) => error.to_string(),
            Err(_) => "no storage node has answered".to_owned(),
        };
        Err(ClientError::Timeout { timeout, cause })
    }

    /// Returns what has become of a valid file. `verdict` and `file_registry` come from
    /// [`veract_verifier::verify_file_for_reader`].
    pub async fn find_file_history(
        &self,
        file_registry: &Registry,
        verdict: &Verdict,
    ) -> FileHistory {
        if self.probe_storage().await.is_err() {
            return FileHistory::from_registries(file_registry, &self.registry());
        }
        let is_confirmed = self.load_current_history().await.is_ok();
        let registry = self.registry();
        let is_prefix =
            !file_registry.is_later_than(&registry) && file_registry.is_compatible_with(&registry);
        let has_same_epoch = file_registry.recovery_epoch() == registry.recovery_epoch();
        match FileHistory::from_registries(file_registry, &registry) {
            FileHistory::Ended if is_confirmed => self.find_ended_history(&registry, verdict).await,
            // A rollback of every host leaves no record of a recovery.
            FileHistory::Unchecked if is_confirmed && has_same_epoch => {
                match self.with_lookup_timeout(3).compare_slots(verdict).await {
                    FileHistory::Lost => FileHistory::Lost,
                    FileHistory::Kept if is_prefix => FileHistory::Current,
                    _ => FileHistory::Unconfirmed,
                }
            }
            history => history.without_confirmation(verdict),
        }
    }

    async fn find_ended_history(&self, registry: &Registry, verdict: &Verdict) -> FileHistory {
        if let Verdict::FraudProof(fraud) = verdict {
            let is_convicted = |id: &_| {
                registry.get_node(*id).is_ok_and(|node| node.status == NodeStatus::Convicted)
            };
            let is_kept = !fraud.culprits.is_empty() && fraud.culprits.iter().all(is_convicted);
            return if is_kept { FileHistory::Kept } else { FileHistory::Ended };
        }
        self.compare_slots(verdict).await
    }

    /// Returns `Kept` or `Lost` for the slots of `verdict`, and `Ended` if a look-up fails.
    async fn compare_slots(&self, verdict: &Verdict) -> FileHistory {
        let mut checks = stream::iter(verdict.list_positions())
            .map(|(process, cursor)| self.check_cursor(process, cursor))
            .buffer_unordered(CONCURRENT_CHECK_COUNT);
        let mut history = FileHistory::Kept;
        while let Some(check) = checks.next().await {
            match check {
                Ok(()) => {}
                Err(ClientError::HistoryChanged(_)) => return FileHistory::Lost,
                Err(_) => history = FileHistory::Ended,
            }
        }
        history
    }
}
