//! Rebuilds the cascade of any stored message from storage and the committees.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use foldhash::HashSet;
use futures::stream::{self, Stream, StreamExt};
use veract_protocol::limits::MAX_BATCH_ITEMS;
use veract_protocol::wire::Request;
use veract_protocol::{
    Error, LaneId, MessageId, NodeId, ProcessId, Slot, ensure, get_encoded_size,
};

use super::{Conflict, POLL_INTERVAL, Requester, expect_response};
use crate::attestation::ResultBatch;
use crate::cascade::CascadeTracker;
use crate::{AssignedMessage, Cascade, ClientError, Result};

/// Time without an answer after which all members are asked again, so that a silent member does
/// not prevent the retry of one that failed. It exceeds a unit's replay time for one read.
const RESULT_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(6);

impl Requester {
    /// Returns the cascade of `root` as far as it is scheduled; see [`Cascade::is_settled`].
    pub async fn trace(&self, root: &AssignedMessage) -> Result<Cascade> {
        self.follow_cascade(root, false).await
    }

    /// Waits until the cascade of `root`, which any client may have submitted, is settled.
    pub async fn wait_for_settlement(&self, root: &AssignedMessage) -> Result<Cascade> {
        let cascade = self.follow_cascade(root, true).await?;
        if cascade.is_settled() {
            return Ok(cascade);
        }
        let cause = cascade.describe_pending(self.timeout);
        Err(ClientError::Unsettled {
            message_id: root.entry().message_id(),
            slot: root.slot(),
            cause,
        })
    }

    /// Asks `unit` for the results of `slots` in `lane`, until it has sent all of them or fails.
    pub(crate) fn fetch_results(
        &self,
        unit: NodeId,
        lane: LaneId,
        mut slots: Vec<(ProcessId, Slot)>,
    ) -> impl Stream<Item = Arc<ResultBatch>> + Send + Unpin {
        slots.sort_unstable();
        slots.dedup();
        Box::pin(stream::unfold(slots, move |mut slots| async move {
            let batch =
                self.request_results(unit, lane, slots.chunks(MAX_BATCH_ITEMS).next()?).await;
            let batch = batch
                .inspect_err(|error| tracing::debug!(%unit, %error, "result request failed"))
                .ok()?;
            let received: HashSet<_> =
                batch.results().map(|result| (result.process, result.slot)).collect();
            slots.retain(|slot| !received.contains(slot));
            Some((batch, slots))
        }))
    }

    /// Returns a verified batch with at least one of the ascending `slots`.
    async fn request_results(
        &self,
        unit: NodeId,
        lane: LaneId,
        slots: &[(ProcessId, Slot)],
    ) -> Result<Arc<ResultBatch>, Error> {
        let response = self.request_node(unit, lane, Request::GetResults(slots.to_vec())).await?;
        let attested = expect_response!(response, Results)?;
        let is_useful = attested
            .batch
            .values()
            .any(|result| slots.binary_search(&(result.process, result.slot)).is_ok());
        ensure!(is_useful, Malformed, "response has none of the requested results");
        let leaves = attested.verify(&self.registry())?;
        let reservation = self.shared.pull_budget.reserve_bytes(get_encoded_size(&attested))?;
        Ok(ResultBatch::new(attested, leaves, reservation))
    }

    async fn follow_cascade(
        &self,
        root: &AssignedMessage,
        waits_for_slots: bool,
    ) -> Result<Cascade> {
        let (entry, started_at) = (root.entry(), Instant::now());
        let mut tracker = CascadeTracker::new(
            entry.process(),
            entry.message_id(),
            self.get_recent_registry().await.version(),
        );
        let mut progressed_at = started_at;
        while !tracker.cascade().is_settled() && tracker.cascade().check_size().is_ok() {
            let Some(remaining) = self.timeout.checked_sub(started_at.elapsed()) else { break };
            let pending: Vec<_> = tracker
                .list_pending()
                .map(|message| (message.process, message.message_id))
                .collect();
            let slots = match tracker.attested_count() {
                0 => vec![Some(root.slot())],
                _ => self.find_slots(&pending).await?,
            };
            let scheduled: Vec<_> = pending
                .iter()
                .zip(slots)
                .filter_map(|((_, id), slot)| Some((*id, slot?)))
                .collect();
            if scheduled.is_empty() && !waits_for_slots {
                break;
            }
            if self.with_timeout(remaining).collect_results(&mut tracker, scheduled).await {
                progressed_at = Instant::now();
            } else {
                // The next hop of a running cascade takes far less than the poll interval.
                tokio::time::sleep(POLL_INTERVAL.min(progressed_at.elapsed() / 2)).await;
                tracker.apply_registry(&*self.get_recent_registry().await);
            }
        }
        tracker.cascade().check_root(entry).map_err(ClientError::InvalidAnswer)?;
        Ok(tracker.into_cascade())
    }

    /// Asks every committee member at once, and returns true as soon as all of `scheduled` are attested.
    async fn collect_results(
        &self,
        tracker: &mut CascadeTracker,
        mut scheduled: Vec<(MessageId, Slot)>,
    ) -> bool {
        let registry = self.registry();
        let mut requests = BTreeMap::<(NodeId, LaneId), Vec<_>>::new();
        for (message_id, slot) in &scheduled {
            let Some(message) = tracker.find_pending(*message_id) else { continue };
            for destination in message.list_missing_signers(&registry) {
                requests.entry(destination).or_default().push((message.process, *slot));
            }
        }
        let mut batches = stream::SelectAll::new();
        for ((unit, lane), slots) in requests {
            batches.push(self.fetch_results(unit, lane, slots));
        }
        while let Ok(Some(batch)) = tokio::time::timeout(RESULT_TIMEOUT, batches.next()).await {
            for result in batch.results() {
                if tracker.find_pending(result.message_id).is_some()
                    && let Some(earlier) = tracker.add_result(&registry, &result)
                {
                    self.report_conflict(Conflict::Results([earlier, result]));
                }
            }
            scheduled.retain(|(message_id, _)| tracker.find_pending(*message_id).is_some());
            if scheduled.is_empty() {
                return true;
            }
        }
        false
    }
}
