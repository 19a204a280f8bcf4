//! The attested results of one process, in slot order.

use std::ops::RangeInclusive;
use std::time::Duration;

use veract_packets::Request;
use veract_protocol::limits::MAX_BATCH_ITEMS;
use veract_protocol::{
    Attested, Error, ExecutionResult, Hash, HashedEntry, ProcessId, Registry, RegistryVersion,
    Slot, Timestamp,
};
use veract_verifier::Cursor;

use super::failover::Failover;
use super::position::LogPosition;
use super::{Conflict, Requester};
use crate::attestation::find_quorum;
use crate::timing::Backoff;
use crate::{AttestedResult, ClientError, Result, SlotMarks};

/// The results of consecutive slots, all signed by the same threshold of one committee.
#[derive(Clone, Debug, Default)]
pub struct ResultPage {
    pub results: Vec<AttestedResult>,
    /// The last certified slot, as far as storage has reported it.
    pub last_slot: Slot,
    /// Absent in an empty page.
    pub link: Option<ResultLink>,
    /// The results whose messages are refuted.
    pub marks: SlotMarks,
    /// The matching statements of every counted signer.
    pub(super) attestations: Vec<AttestedResult>,
}

/// With the slot and message id of a page's first result, the preimage of its log hash. It proves
/// which history the page continues.
#[derive(Clone, Copy, Debug)]
pub struct ResultLink {
    pub previous: Hash,
    pub timestamp: Timestamp,
    pub flags: veract_protocol::EntryFlags,
}

impl ResultPage {
    /// Returns the signed batches from which another client can verify the page.
    pub fn build_proofs(&self) -> Vec<Attested<ExecutionResult>> {
        AttestedResult::build_proofs(&self.attestations)
    }
}

/// Reads consecutive pages of results, and checks that each continues the history of the previous
/// one. A failed or cancelled call leaves the position unchanged.
pub struct ResultReader {
    position: LogPosition,
    end_slot: Slot,
    /// The highest certified slot that is known.
    head_slot: Slot,
    has_marks: bool,
}

impl ResultReader {
    /// Continues after `cursor`. Reads then fail unless the log contains it.
    pub fn seek_after(&mut self, cursor: Cursor) {
        self.position.seek_after(cursor);
    }

    /// Leaves out the search for refuted messages, for a caller that only passes proofs on.
    pub fn skip_marks(&mut self) {
        self.has_marks = false;
    }

    /// The position to store with the pages that have been returned.
    pub fn cursor(&self) -> Option<Cursor> {
        self.position.cursor()
    }

    /// Returns the next page, or `None` at the end of the range or of the log. A range with a last
    /// slot ends early only if a majority confirms that the log does.
    pub async fn read_page(&mut self) -> Result<Option<ResultPage>> {
        let page = self.read_known_page().await?;
        if page.is_some() || self.position.next_slot > self.end_slot {
            return Ok(page);
        }
        let Some(last_slot) = self.position.find_omitted_slots(self.end_slot).await? else {
            return Ok(None);
        };
        self.head_slot = last_slot;
        Box::pin(self.read_known_page()).await
    }

    /// Returns the next page up to the highest head that a replica has reported.
    async fn read_known_page(&mut self) -> Result<Option<ResultPage>> {
        let LogPosition { ref requester, process, next_slot, .. } = self.position;
        if next_slot > self.end_slot {
            return Ok(None);
        }
        let head_slot = match self.position.read_last_slot().await? {
            0 => requester.get_head(process).await?.slot,
            head_slot => head_slot,
        };
        self.head_slot = self.head_slot.max(head_slot);
        if next_slot > self.head_slot {
            return Ok(None);
        }
        let last_slot =
            (next_slot + MAX_BATCH_ITEMS as u64 - 1).min(self.end_slot).min(self.head_slot);
        // A result names no predecessor, so the entry of the first one links the page to the cursor.
        let read_entry = async {
            let entry = requester.read_entry(process, next_slot).await?;
            self.position.check_entry(&entry).map(|()| entry)
        };
        let (entry, page) = tokio::try_join!(
            read_entry,
            requester.request_result_page(process, next_slot, last_slot)
        )?;
        let last_result = &page.results[page.results.len() - 1];
        check_log_hash(&page.results[0], &entry)?;
        if last_result.slot > next_slot {
            check_log_hash(last_result, &requester.read_entry(process, last_result.slot).await?)?;
        }
        let mut marks = SlotMarks::default();
        if self.has_marks {
            let results = page.results.iter().map(|result| &**result).collect();
            marks = Box::pin(requester.find_result_marks(results)).await;
        }
        self.position.seek_after(Cursor::from(&**last_result));
        let link =
            ResultLink { previous: entry.previous, timestamp: entry.timestamp, flags: entry.flags };
        Ok(Some(ResultPage { last_slot: self.head_slot, link: Some(link), marks, ..page }))
    }

    /// Like [`Self::read_page`], but waits at the end of the log for further slots.
    pub async fn wait_for_page(&mut self) -> Result<Option<ResultPage>> {
        while self.position.next_slot <= self.end_slot {
            if self.head_slot > 0 && self.position.next_slot > self.head_slot {
                self.position.wait_for_slot().await?;
            }
            if let Some(page) = self.read_known_page().await? {
                return Ok(Some(page));
            }
            tokio::time::sleep(Backoff::Recovery.get_delay(Duration::ZERO)).await;
        }
        Ok(None)
    }

    /// The highest certified slot that a call has seen.
    pub fn head_slot(&self) -> Slot {
        self.head_slot
    }
}

impl Requester {
    /// Returns a reader that pages through the results of `slots` of `process`.
    pub fn open_results(
        &self,
        process: ProcessId,
        slots: RangeInclusive<Slot>,
    ) -> Result<ResultReader> {
        let (next_slot, end_slot) = slots.into_inner();
        if next_slot == 0 || next_slot > end_slot {
            let reason = format!(
                "slot range {next_slot} to {end_slot} must be ascending and start at 1 or later"
            );
            return Err(ClientError::Rejected(Error::Malformed(reason)));
        }
        let position = LogPosition::new(self.clone(), process, next_slot);
        Ok(ResultReader { position, end_slot, head_slot: 0, has_marks: true })
    }

    /// Returns the results of a non-empty prefix of the certified slots `first_slot..=last_slot`.
    async fn request_result_page(
        &self,
        process: ProcessId,
        first_slot: Slot,
        mut last_slot: Slot,
    ) -> Result<ResultPage> {
        let (initial, shard) = (self.get_recent_registry().await, process.shard());
        // The same members answer each page, and so continue their replay of the previous one.
        let list_members = || {
            self.refresh_old_registry();
            self.peers().order_nodes(self.registry().get_committee(shard), process.0[23].into())
        };
        'range: loop {
            let slots: Vec<_> = (first_slot..=last_slot).map(|slot| (process, slot)).collect();
            let request = Request::GetResults(slots.clone());
            let mut failover = Failover::new(
                self,
                initial.get_lane(shard),
                request,
                initial.get_threshold(shard),
                list_members,
            );
            let mut replies: Vec<Vec<AttestedResult>> = Vec::new();
            loop {
                let (member, response) = failover.receive_response().await?;
                let mut results: Vec<_> =
                    match response.and_then(|response| self.verify_results(response, &slots)) {
                        Ok(batch) => batch.results().collect(),
                        Err(error) => {
                            failover.record_failure(member, error);
                            continue;
                        }
                    };
                results.retain(|result| {
                    result.process == process && (first_slot..=last_slot).contains(&result.slot)
                });
                results.sort_by_key(|result| result.slot);
                if results[0].slot > first_slot {
                    // A unit answers with the results that it has cached, if there are any.
                    last_slot = results[0].slot - 1;
                    continue 'range;
                }
                failover.record_success(member);
                let find_conflict = |earlier: &Vec<AttestedResult>| {
                    let mut pairs = earlier.iter().zip(&results);
                    let (left, right) = pairs.find(|(left, right)| {
                        left.slot == right.slot && !left.agrees_with(right)
                    })?;
                    Some(Conflict::Results([left.clone(), right.clone()]))
                };
                let conflict = replies.iter().find_map(find_conflict);
                let has_conflict =
                    conflict.map(|conflict| self.report_conflict(conflict)).is_some();
                replies.push(results);
                let page = count_replies(&self.registry(), initial.version(), &replies, first_slot);
                if !page.results.is_empty() {
                    return Ok(page);
                }
                if has_conflict {
                    let error = Error::InvalidProof(
                        "committee members signed different results".to_owned(),
                    );
                    failover.record_failure(member, error);
                }
            }
        }
    }
}

/// Refuses a `result` of another log than that of the certified `entry`.
pub(super) fn check_log_hash(result: &ExecutionResult, entry: &HashedEntry) -> Result<()> {
    let (signed, stored) = (result.log_hash, entry.log_hash());
    if signed == stored {
        return Ok(());
    }
    Err(ClientError::InvalidAnswer(Error::InvalidProof(format!(
        "the committee signed log hash {signed} for slot {}, but storage has {stored}",
        entry.slot
    ))))
}

/// Returns the longest run from `first_slot` on in which each slot has the same quorum among `replies`.
/// An honest member's reply is about one history, so the whole run is.
fn count_replies(
    registry: &Registry,
    since_version: RegistryVersion,
    replies: &[Vec<AttestedResult>],
    first_slot: Slot,
) -> ResultPage {
    let (mut page, mut first_signers) = (ResultPage::default(), None);
    for (index, slot) in (first_slot..).enumerate() {
        let statements = replies
            .iter()
            .filter_map(|reply| reply.get(index))
            .filter(|result| result.slot == slot);
        let accepted = statements.clone().find_map(|candidate| {
            let matching = statements.clone().filter(|other| other.agrees_with(candidate));
            let has_signed = |unit| matching.clone().any(|other| other.signer() == unit);
            let signers =
                find_quorum(registry, candidate.process.shard(), since_version, has_signed)
                    .filter(|signers| {
                        signers == first_signers.get_or_insert_with(|| signers.clone())
                    })?;
            page.attestations
                .extend(matching.filter(|other| signers.contains(&other.signer())).cloned());
            Some(candidate.clone())
        });
        let Some(result) = accepted else { break };
        page.results.push(result);
    }
    page
}
