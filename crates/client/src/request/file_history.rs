//! Compares a proof file with the network's current history, which a recovery or a rollback of all
//! disks may have replaced.

use std::sync::Arc;

use futures::{FutureExt, StreamExt, future::select_ok, stream};
use veract_packets::Request;
use veract_protocol::{LaneId, NodeStatus, Registry};
use veract_verifier::{FileHistory, Verdict};

use super::Requester;
use crate::{ClientError, Result};

const CONCURRENT_CHECK_COUNT: usize = 16;

impl Requester {
    /// Like [`Self::get_current_registry`], also after a recovery that has lost records of this
    /// client's registry. It fails at once if every storage node refuses its connection.
    pub async fn load_current_history(&self) -> Result<Arc<Registry>> {
        let (requester, known) = (self.with_lookup_timeout(3), self.registry());
        let probes = known.get_replicas(LaneId::CONTROL).iter().map(|replica| {
            requester.request_node(*replica, LaneId::CONTROL, Request::GetStatus).boxed()
        });
        select_ok(probes).await.map_err(|error| ClientError::Timeout {
            timeout: requester.timeout,
            cause: error.to_string(),
        })?;
        if let Some(later) = Box::pin(self.find_later_history()).await {
            self.adopt_registry(later);
        }
        requester.refresh_registry().await?;
        requester.get_current_registry().await
    }

    /// Returns what has become of a valid file. `verdict` and `file_registry` come from
    /// [`veract_verifier::verify_file_for_reader`].
    pub async fn find_file_history(
        &self,
        file_registry: &Registry,
        verdict: &Verdict,
    ) -> FileHistory {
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
                    _ => FileHistory::Unchecked,
                }
            }
            history => history,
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
