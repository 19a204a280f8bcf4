//! Reads that miss nothing which was certified before they began. Every refusal that depends on
//! the network's state rests on one.

use std::sync::Arc;
use std::time::{Duration, Instant};

use veract_packets::Request;
use veract_protocol::{
    Error, LaneId, ProcessId, RESTORE_REMEDY, RecoveryEpoch, Registry, RegistryVersion,
    ReportCollector, ReportQuery, ReportQuorum, Slot,
};

use super::failover::Failover;
use super::{Requester, expect_response};
use crate::timing::Backoff;
use crate::{ClientError, Result};

/// The time between the election of a recovery's leader and the append of its records.
const RECOVERY_APPEND_ALLOWANCE: Duration = Duration::from_secs(1);

impl Requester {
    /// Returns the reports of a majority of the replicas of the lane that `query` selects.
    pub async fn read_reports(&self, query: ReportQuery) -> Result<ReportQuorum> {
        let lane = match query.process {
            Some(process) => self.resolve_process_lane(process).await?,
            None => LaneId::CONTROL,
        };
        let majority = self.registry().get_replicas(lane).len() / 2 + 1;
        let mut failover = Failover::new(self, lane, Request::GetReport(query), majority, || {
            self.list_leader_first(lane)
        });
        let mut collector = ReportCollector::new(query);
        loop {
            let (node, response) = failover.receive_response().await?;
            let registry = self.registry();
            let report = response.and_then(|response| expect_response!(response, Report));
            match report.and_then(|report| collector.add_report(&registry, *report)) {
                Ok(()) => failover.record_success(node),
                Err(error) => {
                    if let Error::StaleRegistry(_) = error {
                        self.start_registry_refresh();
                    }
                    failover.record_failure(node, error);
                }
            }
            if let Some(quorum) = collector.find_quorum(&registry) {
                self.shared.leaders.lock().extend(quorum.get_leader().map(|node| (lane, node)));
                return Ok(quorum);
            }
        }
    }

    /// Returns a registry with every change that was certified before this call. Unlike
    /// [`Self::refresh_registry`], it needs a majority of the storage nodes.
    ///
    /// Restored replicas report the registry of their backup until their first leader has appended
    /// the later records. A shorter registry is therefore a loss only if it persists under a leader.
    pub async fn get_current_registry(&self) -> Result<Arc<Registry>> {
        let started_at = Instant::now();
        let (mut leader_seen_at, mut doubtful_version) = (None, None);
        loop {
            let query = ReportQuery {
                nonce: veract_protocol::generate_nonce(),
                process: None,
                message_id: None,
            };
            let (known, queried_at) = (self.registry(), Instant::now());
            let (known_epoch, known_version) = (known.recovery_epoch(), known.version());
            let quorum = self.read_reports(query).await?;
            let (epoch, stored_version) = quorum.get_registry_position();
            if epoch > self.registry().recovery_epoch() {
                if !self.check_history().await? {
                    self.wait_for_recovery_record(epoch, started_at).await?;
                }
                (leader_seen_at, doubtful_version) = (None, None);
                continue;
            } else if self.registry().recovery_epoch() != known_epoch {
                // `known_version` is of the history before a recovery that another task has adopted.
                continue;
            } else if stored_version >= known_version {
                if let Some(version) = doubtful_version {
                    self.compare_registry_record(version).await?;
                }
                let registry = self.wait_for_registry(stored_version).await?;
                self.record_confirmed_history();
                return Ok(registry);
            }
            doubtful_version = Some(known_version);
            let cause = format!(
                "the network's registry ends at version {stored_version}, and this program has \
                 version {known_version}"
            );
            leader_seen_at =
                quorum.get_leader().map(|_| leader_seen_at.unwrap_or_else(Instant::now));
            match leader_seen_at {
                Some(seen_at) if queried_at >= seen_at + RECOVERY_APPEND_ALLOWANCE => {
                    let cause = format!("{cause}; {RESTORE_REMEDY}");
                    return Err(ClientError::InvalidAnswer(Error::InvalidProof(cause)));
                }
                None if started_at.elapsed() >= self.timeout => {
                    let cause = format!(
                        "{cause}; the control lane has no leader, and a recovery may still append \
                         the later records"
                    );
                    return Err(ClientError::Timeout { timeout: self.timeout, cause });
                }
                _ => tokio::time::sleep(Backoff::Recovery.get_delay(started_at.elapsed())).await,
            }
        }
    }

    /// Pauses while the leader of `epoch` appends the records that it keeps, which precede its own.
    async fn wait_for_recovery_record(
        &self,
        epoch: RecoveryEpoch,
        started_at: Instant,
    ) -> Result<()> {
        if started_at.elapsed() >= self.timeout {
            let cause = format!("the registry has no record of the recovery of epoch {epoch} yet");
            return Err(ClientError::Timeout { timeout: self.timeout, cause });
        }
        tokio::time::sleep(Backoff::Recovery.get_delay(started_at.elapsed())).await;
        Ok(())
    }

    /// Fails unless the network has this client's record of `version`. A recovery may have appended
    /// another record under that version.
    async fn compare_registry_record(&self, version: RegistryVersion) -> Result<()> {
        let update = self.get_registry_update(version - 1).await?;
        update.map(drop).ok_or_else(|| ClientError::Timeout {
            timeout: self.timeout,
            cause: format!("the replica that answered lacks registry version {version}"),
        })
    }

    /// Checks one replica's claim that the log of `process` ends at `last_slot`, before `slot`.
    /// Returns the last slot if the log has reached `slot` after all, and otherwise refuses it.
    pub(super) async fn require_slot(
        &self,
        process: ProcessId,
        slot: Slot,
        last_slot: Slot,
    ) -> Result<Slot> {
        let build_error = |last_slot| match last_slot {
            0 => Error::UnknownProcess(process),
            _ => Error::SlotBeyondHead { slot, last_slot },
        };
        let query = ReportQuery {
            nonce: veract_protocol::generate_nonce(),
            process: Some(process),
            message_id: None,
        };
        let requester = self.with_lookup_timeout(3);
        match requester.read_reports(query).await.map(|quorum| quorum.get_last_slot()) {
            Ok(last_slot) if last_slot >= slot => Ok(last_slot),
            Ok(last_slot) => Err(ClientError::Rejected(build_error(last_slot))),
            Err(ClientError::Timeout { cause, .. }) => Err(ClientError::NotFound(format!(
                "{}; no majority confirms this: {cause}",
                build_error(last_slot)
            ))),
            Err(error) => Err(error),
        }
    }
}
