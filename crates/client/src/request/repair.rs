//! Asks committees to deliver what colluding units have displaced or withheld, and finds what they
//! have forged.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use veract_packets::{MAX_REPAIRED_PROCESSES, Request, Response};
use veract_protocol::{Error, ProcessId, ReportQuery, Slot, limits::MAX_BATCH_ITEMS};
use veract_verifier::{Level, RefutedMessages};

use super::Requester;
use crate::timing::Backoff;
use crate::{ClientError, Result};

/// The requests in flight, each of which goes to a whole committee.
const MAX_CONCURRENT_REQUESTS: usize = 32;
/// A committee without a threshold of answers in this time gets no further request in one call.
const MEMBER_TIMEOUT: Duration = Duration::from_secs(2);

type SourceSlot = (ProcessId, Slot);

/// Divides the ascending `slots` into requests, each for a few processes of one shard.
fn split_requests(slots: BTreeSet<SourceSlot>) -> Vec<Vec<SourceSlot>> {
    let (mut requests, mut process_count) = (Vec::<Vec<SourceSlot>>::new(), 0);
    for (process, slot) in slots {
        let previous = requests.last().and_then(|request| request.last()).map(|last| last.0);
        process_count += usize::from(previous != Some(process));
        match requests.last_mut() {
            Some(request)
                if request[0].0.shard() == process.shard()
                    && request.len() < MAX_BATCH_ITEMS
                    && process_count <= MAX_REPAIRED_PROCESSES =>
            {
                request.push((process, slot))
            }
            _ => {
                requests.push(vec![(process, slot)]);
                process_count = 1;
            }
        }
    }
    requests
}

impl Requester {
    /// Returns the messages in the certified `slots` of `process` that their sources never sent. It makes
    /// no request unless this client's registry has disputes, so a long-lived client refreshes that first.
    pub async fn find_refuted_messages(
        &self,
        process: ProcessId,
        slots: RangeInclusive<Slot>,
        level: Level,
    ) -> veract_verifier::Result<RefutedMessages> {
        if !self.registry().has_disputes() {
            return Ok(RefutedMessages::default());
        }
        self.run_verifier(move |verifier| verifier.find_refuted_messages(process, slots, level))
            .await
    }

    /// Asks the committees once to attest what `slots` have sent and the log lacks, and the pending timer
    /// after a process's last slot. No message can get a second slot by that. Returns the slots that no
    /// threshold of a committee has reported as complete, which include those that this call has repaired.
    pub async fn request_repair(&self, slots: &[SourceSlot]) -> Result<Vec<SourceSlot>> {
        for (process, _) in slots {
            self.resolve_process_lane(*process).await?;
        }
        let registry = self.refresh_registry().await?;
        // Such a committee is often one that a conviction has just replaced, which the next call finds.
        let silent_committees = &Mutex::new(BTreeSet::new());
        let ask_committee = |mut slots: Vec<SourceSlot>| {
            let registry = registry.clone();
            async move {
                let (shard, deadline) = (slots[0].0.shard(), Instant::now() + MEMBER_TIMEOUT);
                let committee = registry.get_committee(shard).to_vec();
                if silent_committees.lock().contains(&committee) {
                    return slots;
                }
                let ask_member = |member| {
                    let request = Request::RepairOutboxes(slots.clone());
                    let (requester, lane) = (self.clone(), registry.get_lane(shard));
                    // The request continues once the threshold has answered.
                    tokio::spawn(async move { requester.request_node(member, lane, request).await })
                };
                let members = committee.iter().copied();
                let pending = stream::FuturesUnordered::from_iter(members.map(ask_member));
                let answers = pending.take_until(tokio::time::sleep_until(deadline.into()));
                let answers = answers.filter_map(|response| {
                    std::future::ready(match response {
                        Ok(Ok(Response::UnrepairedSlots(slots))) => {
                            Some(BTreeSet::from_iter(slots))
                        }
                        _ => None,
                    })
                });
                let answers: Vec<_> = answers.take(registry.get_threshold(shard)).collect().await;
                if answers.len() == registry.get_threshold(shard) {
                    slots.retain(|slot| answers.iter().any(|answer| answer.contains(slot)));
                } else if Instant::now() >= deadline {
                    silent_committees.lock().insert(committee);
                }
                slots
            }
        };
        let requests = stream::iter(split_requests(slots.iter().copied().collect()));
        Ok(requests.map(ask_committee).buffered(MAX_CONCURRENT_REQUESTS).concat().await)
    }

    /// Repairs `process` from `first_slot` to its last slot, which it returns. It fails once no slot has
    /// become complete within the client's timeout.
    pub async fn repair_process(&self, process: ProcessId, first_slot: Slot) -> Result<Slot> {
        // One replica may be stale, and the repair would then omit the latest slots.
        let query = ReportQuery {
            nonce: veract_protocol::generate_nonce(),
            process: Some(process),
            message_id: None,
        };
        let last_slot = self.read_reports(query).await?.get_last_slot();
        if last_slot == 0 {
            return Err(ClientError::Rejected(Error::UnknownProcess(process)));
        }
        if first_slot > last_slot {
            return Err(ClientError::Rejected(Error::SlotBeyondHead {
                slot: first_slot,
                last_slot,
            }));
        }
        let mut unrequested = (first_slot..=last_slot).map(|slot| (process, slot));
        let (mut slots, mut progressed_at) = (Vec::new(), Instant::now());
        loop {
            slots.extend(unrequested.by_ref().take(MAX_BATCH_ITEMS - slots.len()));
            let Some(&(_, first_slot)) = slots.first() else { return Ok(last_slot) };
            if progressed_at.elapsed() >= self.timeout() {
                let cause =
                    format!("the repair of process {process} has not passed slot {first_slot}");
                return Err(ClientError::Timeout { timeout: self.timeout(), cause });
            }
            let remaining = self.request_repair(&slots).await?;
            match remaining.len() < slots.len() {
                true => progressed_at = Instant::now(),
                false => {
                    tokio::time::sleep(Backoff::Recovery.get_delay(progressed_at.elapsed())).await
                }
            }
            slots = remaining;
        }
    }
}

#[cfg(test)]
mod tests {
    use veract_protocol::{Hash, ShardId};

    use super::*;

    #[test]
    fn requests_have_one_shard_and_respect_both_limits() {
        let build_id = |shard, index: u8| ProcessId::new(ShardId(shard), Hash([index; 32]));
        let many_processes = (0..17).map(|index| (build_id(0, index), 1));
        let many_slots = (1..=5_000).map(|slot| (build_id(1, 0), slot));
        let requests = split_requests(many_processes.chain(many_slots).collect());
        assert_eq!(Vec::from_iter(requests.iter().map(Vec::len)), [16, 1, 4_096, 904]);
    }
}
