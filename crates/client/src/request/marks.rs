//! Tells which entries and results of a page belong to refuted messages.

use futures::{StreamExt, stream};
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};
use veract_packets::{EntryRange, Request};
use veract_protocol::{
    CascadeId, Entry, ExecutionResult, HashedEntry, LaneId, ProcessId, Registry, Slot,
    limits::MAX_BATCH_ITEMS,
};
use veract_verifier::{Level, RefutedMessages, may_be_refuted};

use super::{Requester, expect_response};
use crate::SlotMarks;

/// A search may replay a source, and a gateway searches for anonymous callers.
const MAX_CONCURRENT_SEARCHES: usize = 8;
/// The searches of one page take this part of the timeout, since a stranger decides how slow a source is.
const SEARCH_TIMEOUT_DIVISOR: u32 = 6;

static SEARCH_PERMITS: Semaphore = Semaphore::const_new(MAX_CONCURRENT_SEARCHES);

impl Requester {
    /// Returns the marks of the certified `entries`. It makes no request unless the registry has disputes.
    pub async fn find_entry_marks(&self, entries: &[HashedEntry]) -> SlotMarks {
        if entries.iter().all(|entry| entry.message.source().is_none()) {
            return SlotMarks::default();
        }
        let registry = self.get_recent_registry().await;
        if !registry.has_disputes() {
            return SlotMarks::default();
        }
        let candidates = entries.iter().filter(|entry| may_be_refuted(&registry, &entry.message));
        self.search_slots(candidates.map(|entry| (entry.process(), entry.slot)).collect()).await
    }

    /// Like [`Self::find_entry_marks`], for attested `results`.
    pub async fn find_result_marks(&self, mut results: Vec<&ExecutionResult>) -> SlotMarks {
        let registry = self.get_recent_registry().await;
        if !registry.has_disputes() {
            return SlotMarks::default();
        }
        // Only a client's message and a timer start a cascade.
        results.retain(|result| {
            result.cascade != CascadeId::new(result.process, result.message_id)
                || registry.may_have_disputes(result.process)
        });
        results.sort_unstable_by_key(|result| (result.process, result.slot));
        let (get_lane, mut slots) =
            (|result: &ExecutionResult| registry.get_lane(result.process.shard()), Vec::new());
        for results in results.chunk_by(|left, right| get_lane(left) == get_lane(right)) {
            slots.extend(self.list_candidates(&registry, get_lane(results[0]), results).await);
        }
        self.search_slots(slots).await
    }

    /// Returns the slots of the ascending `results`, without those whose entries rule out a dispute.
    /// One request reads the entries of many processes, where a search reads those of one.
    async fn list_candidates(
        &self,
        registry: &Registry,
        lane: LaneId,
        results: &[&ExecutionResult],
    ) -> Vec<(ProcessId, Slot)> {
        let runs =
            Vec::from_iter(results.chunk_by(|left, right| {
                (left.process, left.slot + 1) == (right.process, right.slot)
            }));
        let (mut remaining, mut slots) = (&runs[..], Vec::new());
        while !remaining.is_empty() {
            let batch = &remaining[..remaining.len().min(MAX_BATCH_ITEMS)];
            let mut answers = self.request_entries(lane, batch).await.unwrap_or_default();
            answers
                .resize(if answers.is_empty() { batch.len() } else { answers.len() }, Vec::new());
            for (run, entries) in batch.iter().zip(answers) {
                for (index, result) in run.iter().enumerate() {
                    let is_undisputed =
                        entries.get(index).is_some_and(|Entry { message, .. }| {
                            message.compute_id() == result.message_id
                                && !may_be_refuted(registry, message)
                        });
                    slots.extend((!is_undisputed).then_some((result.process, result.slot)));
                }
                remaining = &remaining[1..];
            }
        }
        slots
    }

    /// Returns the unverified entries of a prefix of `runs`.
    async fn request_entries(
        &self,
        lane: LaneId,
        runs: &[&[&ExecutionResult]],
    ) -> crate::Result<Vec<Vec<Entry>>> {
        let build_range = |run: &&[&ExecutionResult]| {
            let &ExecutionResult { process, slot: last_slot, log_hash, .. } = run[run.len() - 1];
            EntryRange { process, first_slot: run[0].slot, last_slot, log_hash }
        };
        let request = Request::ReadEntries(runs.iter().map(build_range).collect());
        let verify = |_: &Registry, response| expect_response!(response, Entries);
        self.request_any_replica(lane, request, verify, |answers| answers.iter().all(Vec::is_empty))
            .await
    }

    /// A search that fails only leaves its `slots` undecided, so that no other log keeps one from being read.
    async fn search_slots(&self, mut slots: Vec<(ProcessId, Slot)>) -> SlotMarks {
        slots.sort_unstable();
        let deadline = Instant::now() + self.timeout / SEARCH_TIMEOUT_DIVISOR;
        let searches = slots.chunk_by(|left, right| left.0 == right.0).map(|slots| {
            let ((process, first_slot), (_, last_slot)) = (slots[0], slots[slots.len() - 1]);
            async move { (slots, self.search_range(process, first_slot, last_slot, deadline).await) }
        });
        let mut searches =
            stream::iter(Vec::from_iter(searches)).buffer_unordered(MAX_CONCURRENT_SEARCHES);
        let mut marks = SlotMarks::default();
        while let Some((slots, found)) = searches.next().await {
            let verdicts = slots.iter().map(|&(process, slot)| {
                ((process, slot), found.as_ref().ok().and_then(|found| found.is_refuted(slot)))
            });
            marks.verdicts.extend(verdicts.filter(|(_, verdict)| *verdict != Some(false)));
            marks.failures.extend(found.err());
        }
        marks
    }

    async fn search_range(
        &self,
        process: ProcessId,
        first_slot: Slot,
        last_slot: Slot,
        deadline: Instant,
    ) -> Result<RefutedMessages, String> {
        let describe_failure = |cause: &dyn std::fmt::Display| {
            format!(
                "slots {first_slot} to {last_slot} of process {process} were not checked for refuted messages: {cause}"
            )
        };
        let search = async {
            let permit = SEARCH_PERMITS.acquire().await.expect("the semaphore is never closed");
            // The closure owns the permit, because it finishes its slot after the caller has left.
            let search = self.run_verifier(move |verifier| {
                let _permit = permit;
                verifier.set_replay_deadline(deadline.into_std());
                verifier.find_refuted_messages(process, first_slot..=last_slot, Level::Segment)
            });
            Box::pin(search).await.map_err(|error| describe_failure(&error))
        };
        let timeout_cause = "the search timed out; a longer timeout or a verification decides them";
        timeout_at(deadline, search).await.unwrap_or_else(|_| Err(describe_failure(&timeout_cause)))
    }
}
