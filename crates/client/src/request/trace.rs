//! Rebuilds the cascade of any stored message from storage and the committees.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use foldhash::HashSet;
use futures::stream::{self, BoxStream, SelectAll, Stream, StreamExt};
use veract_packets::{Request, Response};
use veract_protocol::limits::MAX_BATCH_ITEMS;
use veract_protocol::{
    Error, LaneId, MessageId, NodeId, ProcessId, Slot, ensure, get_encoded_size,
};

use super::{Conflict, Requester, expect_response};
use crate::attestation::ResultBatch;
use crate::cascade::CascadeTracker;
use crate::timing::Backoff;
use crate::{AssignedMessage, Cascade, ClientError, Result};

/// The slots that one unit is asked for.
type ResultRequest = (NodeId, Vec<(ProcessId, Slot)>);

enum Fetched {
    Batch(Arc<ResultBatch>),
    End(ResultRequest),
}

/// One call that follows a cascade. If it ends before the settlement, it saves its progress.
struct Trace<'a> {
    requester: &'a Requester,
    /// `None` only after the settlement.
    tracker: Option<CascadeTracker>,
    fetches: SelectAll<BoxStream<'a, Fetched>>,
    /// What `fetches` ask for. Asking again would make a unit replay again.
    requested: HashSet<(NodeId, (ProcessId, Slot))>,
}

impl Requester {
    /// Returns the cascade of `root` as far as it is scheduled; see [`Cascade::is_settled`].
    /// It fails if stored messages still lack results at the timeout, since they may have settled.
    pub async fn trace(&self, root: &AssignedMessage) -> Result<Cascade> {
        let (cascade, timeout_error) = self.trace_partially(root).await?;
        timeout_error.map_or(Ok(cascade), Err)
    }

    /// Like [`Self::trace`], but returns the results that have arrived beside the error of a timeout.
    pub async fn trace_partially(
        &self,
        root: &AssignedMessage,
    ) -> Result<(Cascade, Option<ClientError>)> {
        let (mut cascade, has_timed_out) = self.follow_cascade(root, false).await?;
        self.add_marks(root, &mut cascade).await;
        let timeout_error = has_timed_out.then(|| ClientError::Timeout {
            timeout: self.timeout,
            cause: "the trace lacks results of stored messages, which may have run".to_owned(),
        });
        Ok((cascade, timeout_error))
    }

    /// Waits until the cascade of `root`, which any client may have submitted, is settled.
    pub async fn wait_for_settlement(&self, root: &AssignedMessage) -> Result<Cascade> {
        let (mut cascade, _) = self.follow_cascade(root, true).await?;
        if cascade.is_settled() {
            self.add_marks(root, &mut cascade).await;
            return Ok(cascade);
        }
        let cause = cascade.describe_pending(self.timeout);
        Err(ClientError::Unsettled {
            message: None,
            message_id: root.entry().message_id(),
            slot: root.slot(),
            cause,
        })
    }

    async fn add_marks(&self, root: &AssignedMessage, cascade: &mut Cascade) {
        if root.entry().message.source().is_some() || self.registry().has_disputes() {
            let results = cascade.messages().iter().filter_map(|message| message.result());
            cascade.marks = Box::pin(self.find_result_marks(results.collect())).await;
        }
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
        self.verify_results(response, slots)
    }

    /// Returns the batch in `response`, if it is signed and has one of the ascending `slots`.
    pub(super) fn verify_results(
        &self,
        response: Response,
        slots: &[(ProcessId, Slot)],
    ) -> Result<Arc<ResultBatch>, Error> {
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

    /// Returns the cascade, and whether the timeout has ended the call.
    async fn follow_cascade(
        &self,
        root: &AssignedMessage,
        waits_for_slots: bool,
    ) -> Result<(Cascade, bool)> {
        let (entry, started_at) = (root.entry(), Instant::now());
        let registry = self.get_recent_registry().await;
        let tracker =
            self.progress().resume_cascade(&registry, entry.process(), entry.message_id());
        let mut trace = Trace {
            requester: self,
            tracker: Some(tracker),
            fetches: SelectAll::new(),
            requested: HashSet::default(),
        };
        let mut progressed_at = started_at;
        let has_timed_out = loop {
            let tracker = trace.tracker();
            if tracker.cascade().is_settled() || tracker.cascade().check_size().is_err() {
                break false;
            }
            let Some(remaining) = self.timeout.checked_sub(started_at.elapsed()) else {
                break true;
            };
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
                break false;
            }
            trace.request_results(&scheduled);
            // A member that has failed is asked again without waiting for a silent one.
            let timeout = remaining.min(self.with_lookup_timeout(1).timeout);
            if tokio::time::timeout(timeout, trace.collect_results(scheduled)).await == Ok(true) {
                progressed_at = Instant::now();
            } else {
                // The next hop of a running cascade takes far less than the shortest backoff.
                let stalled_time = progressed_at.elapsed();
                tokio::time::sleep(Backoff::Recovery.get_delay(stalled_time).min(stalled_time / 2))
                    .await;
                trace.tracker().apply_registry(&*self.get_recent_registry().await);
            }
        };
        trace.tracker().cascade().check_root(entry).map_err(ClientError::InvalidAnswer)?;
        let cascade = match trace.tracker.take_if(|tracker| tracker.cascade().is_settled()) {
            Some(tracker) => tracker.into_cascade(),
            None => trace.tracker().cascade().clone(),
        };
        Ok((cascade, has_timed_out))
    }
}

impl Trace<'_> {
    fn tracker(&mut self) -> &mut CascadeTracker {
        self.tracker.as_mut().expect("the cascade is not returned yet")
    }

    /// Asks every committee member at once for those of `scheduled` that it was not asked for.
    fn request_results(&mut self, scheduled: &[(MessageId, Slot)]) {
        let (Some(tracker), registry) = (&self.tracker, self.requester.registry()) else { return };
        let mut requests = BTreeMap::<(NodeId, LaneId), Vec<_>>::new();
        for (message_id, slot) in scheduled {
            let Some(message) = tracker.find_pending(*message_id) else { continue };
            for (unit, lane) in message.list_missing_signers(&registry) {
                if self.requested.insert((unit, (message.process, *slot))) {
                    requests.entry((unit, lane)).or_default().push((message.process, *slot));
                }
            }
        }
        for ((unit, lane), slots) in requests {
            let batches = self.requester.fetch_results(unit, lane, slots.clone());
            let end = stream::iter([Fetched::End((unit, slots))]);
            self.fetches.push(batches.map(Fetched::Batch).chain(end).boxed());
        }
    }

    /// Returns true as soon as all of `scheduled` are attested, and false once no fetch is left.
    async fn collect_results(&mut self, mut scheduled: Vec<(MessageId, Slot)>) -> bool {
        while !scheduled.is_empty() {
            match self.fetches.next().await {
                None => break,
                Some(Fetched::End((unit, slots))) => {
                    slots.into_iter().for_each(|slot| _ = self.requested.remove(&(unit, slot)));
                }
                Some(Fetched::Batch(batch)) => {
                    self.apply_batch(&batch);
                    let tracker = self.tracker();
                    scheduled.retain(|(message_id, _)| tracker.find_pending(*message_id).is_some());
                    if scheduled.is_empty() {
                        // The slowest members' results are no longer needed.
                        self.fetches.clear();
                        self.requested.clear();
                        return true;
                    }
                }
            }
        }
        false
    }

    fn apply_batch(&mut self, batch: &Arc<ResultBatch>) {
        let (requester, registry) = (self.requester, self.requester.registry());
        let tracker = self.tracker();
        tracker.discard_earlier_history(&registry);
        for result in batch.results() {
            if tracker.find_pending(result.message_id).is_some()
                && let Some(earlier) = tracker.add_result(&registry, &result)
            {
                requester.report_conflict(Conflict::Results([earlier, result]));
            }
        }
    }
}

impl Drop for Trace<'_> {
    fn drop(&mut self) {
        self.tracker
            .take()
            .into_iter()
            .for_each(|tracker| self.requester.progress().save_cascade(tracker));
    }
}
