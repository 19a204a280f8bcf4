//! Who sent a message, when, and between which other messages.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, RangeInclusive};

use foldhash::HashMap;
use veract_protocol::{
    Bytes, Controller, ExecutionResult, Hash, HashedEntry, LogPage, Message, NodeId, ProcessId,
    Slot, Status, ensure,
};
use veract_vm::Process;

use crate::{Excerpt, LogDetail, Result, Verifier, error::build_invalid_proof};

/// Rivals on each side of a message.
const MAX_RIVAL_COUNT: usize = 3;
/// Slots on each side of a message that are read from the network in search of its rivals, and the
/// signed messages on each side that are examined in a file.
const SEARCHED_SLOT_COUNT: Slot = 32;
/// Every slot of a replay keeps this much of its output.
const MAX_ANSWER_BYTES: usize = 100;

/// What a verified log says about one of its entries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Evidence {
    pub entry: HashedEntry,
    /// The scheduler that signed the entry's slot and timestamp.
    pub scheduler: NodeId,
    /// The process's module at that slot, unless it was not spawned.
    pub module: Option<Hash>,
    /// The other client messages in `searched_slots`, in slot order.
    pub neighbors: Vec<Neighbor>,
    /// The nearest of `neighbors` before and after the entry that did not fail.
    pub rivals: Vec<Neighbor>,
    /// The first output of each cascade from the start of `searched_slots` on, whoever has started it.
    pub answers: BTreeMap<Slot, Excerpt>,
    /// The slots in which rivals were sought.
    pub searched_slots: RangeInclusive<Slot>,
    /// The slots whose outcomes were replayed. Earlier ones are trusted, and later ones unknown.
    pub replayed_slots: RangeInclusive<Slot>,
    /// The bytes of the modules of the entry and its neighbors, which may describe their payloads.
    pub modules: BTreeMap<Hash, Bytes>,
}

/// A client message near the one that the evidence is about.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Neighbor {
    pub entry: HashedEntry,
    /// That of the last replayed copy if the message was deferred, like `status`.
    pub module: Option<Hash>,
    pub status: Status,
    /// The first replayed slot of this process in the message's cascade that has an output.
    pub answer: Option<(Slot, Excerpt)>,
}

impl Deref for Neighbor {
    type Target = HashedEntry;

    fn deref(&self) -> &HashedEntry {
        &self.entry
    }
}

/// What evidence needs of one replayed slot.
pub(crate) struct SlotSummary {
    status: Status,
    output: Excerpt,
    module: Option<Hash>,
}

impl SlotSummary {
    pub fn new(result: &ExecutionResult, state: &Process) -> Self {
        let output = Excerpt::new(&result.outcome.output, MAX_ANSWER_BYTES);
        Self { status: result.outcome.status, output, module: state.module() }
    }
}

/// Returns the scheduler of each entry of `page`. It is proved once the page's provenance is.
pub(crate) fn list_schedulers(page: &LogPage) -> Vec<NodeId> {
    let runs = page.provenance.iter();
    runs.flat_map(|run| run.positions.items.iter().map(|_| run.header.scheduler)).collect()
}

/// Whether `message` is a client's, or a deferred copy of one. A cascade has only one such message.
fn is_from_key(message: &Message) -> bool {
    let sender = message.body().and_then(|body| body.deferral()).map(|deferral| deferral.sender);
    matches!(message, Message::Client(_)) || matches!(sender, Some(Controller::Key(_)))
}

impl Evidence {
    /// `entries` are consecutive, with one summary each. `scheduler` is that of the one at `index`.
    pub(crate) fn new(
        entries: &[HashedEntry],
        summaries: &[SlotSummary],
        index: usize,
        scheduler: NodeId,
        get_module: impl Fn(Hash) -> Option<Bytes>,
    ) -> Self {
        let is_signed = |index: &usize| {
            let message = &entries[*index].message;
            matches!(message, Message::Client(_)) && message.spawn().is_none()
        };
        let limit = SEARCHED_SLOT_COUNT as usize;
        let first_index =
            (0..index).rev().filter(is_signed).nth(limit).map_or(0, |index| index + 1);
        let end_index =
            (index + 1..entries.len()).filter(is_signed).nth(limit).unwrap_or(entries.len());
        let get_cascade = |entry: &HashedEntry| entry.message.get_cascade(entry.message_id());
        let (mut answers, mut signed_summaries) = (HashMap::default(), HashMap::default());
        for (entry, summary) in entries.iter().zip(summaries).skip(first_index) {
            let has_key_sender = is_from_key(&entry.message);
            if has_key_sender {
                signed_summaries.insert(get_cascade(entry), summary);
            }
            if (summary.status == Status::Success || has_key_sender) && summary.output.size > 0 {
                answers.entry(get_cascade(entry)).or_insert((entry.slot, &summary.output));
            }
        }
        let copy_answer = |(slot, output): &(Slot, &Excerpt)| (*slot, Excerpt::clone(output));
        let build_neighbor = |index: usize| {
            let (entry, cascade) = (entries[index].clone(), get_cascade(&entries[index]));
            let SlotSummary { module, status, .. } = *signed_summaries[&cascade];
            Neighbor { entry, module, status, answer: answers.get(&cascade).map(copy_answer) }
        };
        let indexes = (first_index..end_index).filter(is_signed).filter(|other| *other != index);
        let (neighbors, module) =
            (Vec::from_iter(indexes.map(build_neighbor)), summaries[index].module);
        let hashes =
            BTreeSet::from_iter(neighbors.iter().flat_map(|other| other.module).chain(module));
        let mut evidence = Self {
            entry: entries[index].clone(),
            scheduler,
            module,
            neighbors,
            rivals: Vec::new(),
            answers: answers.values().map(copy_answer).collect(),
            searched_slots: entries[first_index].slot..=entries[end_index - 1].slot,
            replayed_slots: entries[0].slot..=entries[entries.len() - 1].slot,
            modules: hashes
                .into_iter()
                .filter_map(|hash| Some((hash, get_module(hash)?)))
                .collect(),
        };
        evidence.rivals = evidence.select_rivals(|neighbor| !neighbor.status.is_failure());
        evidence
    }

    /// Returns the nearest neighbors on each side that `is_counted` accepts, in slot order. A
    /// module may also reject a message through its output, which only its callers know.
    pub fn select_rivals(&self, is_counted: impl Fn(&Neighbor) -> bool) -> Vec<Neighbor> {
        let counted = Vec::from_iter(self.neighbors.iter().filter(|other| is_counted(other)));
        let index = counted.partition_point(|other| other.slot < self.entry.slot);
        let nearest = counted.into_iter().take(index + MAX_RIVAL_COUNT);
        nearest.skip(index.saturating_sub(MAX_RIVAL_COUNT)).cloned().collect()
    }
}

impl Verifier<'_> {
    /// Checks the log around `slot`, and replays it from the previous checkpoint.
    pub fn collect_evidence(&self, process: ProcessId, slot: Slot) -> Result<Evidence> {
        let slot = self.resolve_slot(process, Some(slot))?;
        let scheduler = self.with_registry(|registry| {
            let page = self.fetch_page(process, &(slot..slot + 1), LogDetail::Provenance)?;
            let scheduler = list_schedulers(&page).first().copied();
            let entries = page.verify(registry, process, slot, true)?;
            (scheduler.filter(|_| !entries.is_empty()))
                .ok_or_else(|| build_invalid_proof(format!("the log has no slot {slot}")))
        })?;
        let first_slot = slot.saturating_sub(SEARCHED_SLOT_COUNT).max(1);
        let last_slot =
            self.get_last_slot(process)?.clamp(slot, slot.saturating_add(SEARCHED_SLOT_COUNT));
        let checkpoints = self.list_checkpoints(process, 1..first_slot)?;
        let (mut state, _) = self.restore_latest(process, &checkpoints)?;
        let replayed_slots = state.slot() + 1..=last_slot;
        self.advance_state(&mut state, first_slot - 1)?;
        let (mut entries, mut summaries) = (Vec::new(), Vec::new());
        self.read_until(&mut state, last_slot, LogDetail::Entries, 1, |state, page| {
            for entry in page {
                let result = self.apply_entry(state, entry)?.result;
                summaries.push(SlotSummary::new(&result, state));
                entries.push(entry.clone());
            }
            Ok(())
        })?;
        let index = (slot - first_slot) as usize;
        ensure!(index < entries.len(), InvalidProof, "the log has no slot {slot}");
        let get_module = |hash| self.fetch_blob(hash).ok();
        let evidence = Evidence::new(&entries, &summaries, index, scheduler, get_module);
        Ok(Evidence { replayed_slots, ..evidence })
    }
}
