//! Finds which messages have a slot, without trusting any one replica.
//!
//! Only a certified entry shows a slot. A majority is asked, so that a stale replica hides none.

use std::{collections::BTreeSet, ops::RangeInclusive};

use futures::future::join_all;
use veract_packets::{Request, Response};
use veract_protocol::{
    HashedEntry, Height, LaneId, MessageId, NodeId, ProcessId, Result, SECOND, Slot, ensure,
    limits::MAX_BATCH_ITEMS,
};
use veract_state_machine::{Instant, TaskKind};

use crate::{
    storage::{self, REQUEST_TIMEOUT, unpack_response},
    tasks::Io,
    validator_majority::request_from_majority,
};

/// The time in which one repair reads proofs. The requester names the remaining slots again.
const PROOF_TIMEOUT: u64 = SECOND;
const MAX_CONCURRENT_PROOFS: usize = 32;
/// Storage hashes a whole proposal for each proof. From this entry count on, one feed proves all of them.
const MIN_LARGE_PROPOSAL_ENTRIES: u16 = 128;
/// One proof covers the slots of a target that are at most this far apart.
const MAX_SLOT_GAP: u64 = 16;

/// A target, and the id of a message to it.
pub type MessageKey = (ProcessId, MessageId);

/// Returns the ids of those `messages` into `lane` whose slots are proven. Earlier ones are proven first.
pub async fn find_scheduled(io: &Io, lane: LaneId, messages: Vec<MessageKey>) -> Vec<MessageId> {
    let (mut scheduled, deadline) = (Vec::new(), io.now() + PROOF_TIMEOUT);
    for messages in messages.chunks(MAX_BATCH_ITEMS) {
        let mut unproven = BTreeSet::from_iter(messages.iter().map(|(_, id)| *id));
        let request = Request::FindSlots(messages.to_vec());
        for (replica, response) in request_from_majority(io, lane, request).await {
            let Response::Slots(slots) = response else { continue };
            let mut run_count = 1;
            while io.now() < deadline {
                let claims =
                    messages.iter().zip(&slots).filter(|((_, id), _)| unproven.contains(id));
                let runs = group_claims(claims.filter_map(|(key, slot)| Some((key.0, (*slot)?))));
                let read_run = |(target, slots)| read_ids(io, replica, target, slots, deadline);
                let proofs = join_all(runs.into_iter().take(run_count).map(read_run)).await;
                let (ids, previous_count) =
                    (proofs.into_iter().flatten().flatten(), scheduled.len());
                scheduled.extend(ids.filter(|id| unproven.remove(id)));
                run_count = match scheduled.len() - previous_count {
                    0 => break,
                    // Concurrent proofs would read the same large block.
                    proven_count if proven_count > MAX_CONCURRENT_PROOFS * run_count => 1,
                    _ => MAX_CONCURRENT_PROOFS.min(2 * run_count),
                };
            }
            // It may be slow on purpose, so the next repair reads another replica's proofs first.
            if io.now() >= deadline {
                storage::avoid_replica(io, lane, replica);
                return scheduled;
            }
        }
    }
    scheduled
}

/// Whether a certified entry shows that `process` has a slot after `slot`.
pub async fn has_later_slot(io: &Io, process: ProcessId, slot: Slot) -> bool {
    storage::read_entries(io, TaskKind::Read, process, slot + 1..=slot + 1).await.is_ok()
}

/// Whether a certified entry shows that `slot` of `process` is in a block up to `max_height`.
pub async fn is_certified_by(io: &Io, process: ProcessId, slot: Slot, max_height: Height) -> bool {
    let request =
        Request::ReadLog { process, first_slot: slot, last_slot: slot, with_provenance: false };
    for (_, response) in request_from_majority(io, io.lane, request).await {
        let Response::Log(page) = response else { continue };
        let Some(anchor) = &page.anchor else { continue };
        let is_covered = anchor.proof.header.metadata.height <= max_height;
        let verify_page = move |io: &Io| page.verify(&io.registry(), process, slot, false);
        if is_covered
            && io
                .run_on_worker(TaskKind::Read, verify_page)
                .await
                .is_ok_and(|page| !page.is_empty())
        {
            return true;
        }
    }
    false
}

/// Returns runs of the claimed slots of each target, in the order of their first claims.
fn group_claims(
    claims: impl Iterator<Item = (ProcessId, Slot)>,
) -> Vec<(ProcessId, RangeInclusive<Slot>)> {
    let mut claims = Vec::from_iter(claims.zip(0_usize..));
    claims.sort_unstable();
    let mut runs =
        Vec::from_iter(claims.chunk_by(|(left, _), (right, _)| {
            left.0 == right.0 && right.1 - left.1 <= MAX_SLOT_GAP
        }));
    runs.sort_by_cached_key(|run| run.iter().map(|(_, index)| *index).min());
    let describe_run = |run: &[((ProcessId, Slot), _)]| {
        let (((target, first_slot), _), ((_, last_slot), _)) = (run[0], run[run.len() - 1]);
        (target, first_slot..=last_slot)
    };
    runs.into_iter().map(describe_run).collect()
}

/// Returns the message ids in the certified `slots` of `target`, or in those read before `deadline`, and the
/// shard's others in the blocks of large proposals.
async fn read_ids(
    io: &Io,
    replica: NodeId,
    target: ProcessId,
    slots: RangeInclusive<Slot>,
    deadline: Instant,
) -> Result<Vec<MessageId>> {
    let (lane, mut ids) = (io.registry().get_lane(target.shard()), Vec::new());
    let (mut first_slot, last_slot) = slots.into_inner();
    while first_slot <= last_slot && io.now() < deadline {
        let request =
            Request::ReadLog { process: target, first_slot, last_slot, with_provenance: false };
        let response =
            storage::request_from_node(io, lane, replica, request, REQUEST_TIMEOUT).await?;
        let page = unpack_response!(response, Response::Log(page) => page)?;
        io.count("compute_repair_proofs", 1);
        let anchor = page.anchor.as_ref();
        let large_anchor =
            anchor.filter(|anchor| anchor.slice.entries.leaf_count >= MIN_LARGE_PROPOSAL_ENTRIES);
        if let Some(height) = large_anchor.map(|anchor| anchor.proof.header.metadata.height)
            && let Ok(feed) =
                storage::read_feed(io, lane, replica, vec![target.shard()], height..=height).await
        {
            ids.extend(
                feed.blocks.iter().flat_map(|block| &block.entries).map(HashedEntry::message_id),
            );
        }
        let verify_page = move |io: &Io| page.verify(&io.registry(), target, first_slot, false);
        let entries = io.run_on_worker(TaskKind::Read, verify_page).await?;
        ensure!(!entries.is_empty(), InvalidProof, "process {target} lacks slot {first_slot}");
        first_slot += entries.len() as u64;
        ids.extend(entries.iter().map(HashedEntry::message_id));
    }
    Ok(ids)
}
