//! Finds the messages in a log that their sources never sent.
//!
//! The network stores no marks, which colluders could sign too. Each reader derives them: the registry
//! and an entry's attestations tell whether it is disputed, and the replay of its source decides.
//! That replay starts at slot 1, because the same colluders may have signed any checkpoint.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Range, RangeInclusive},
};

use serde::Serialize;
use veract_protocol::{
    self as protocol, CascadeId, HashedEntry, Message, MessageId, NodeId, ProcessId, Registry,
    Slot, ensure,
};
use veract_vm::Process;

use crate::{
    Error, Level, LogDetail, Result, TrustedState, Verifier,
    deferred_copies::{DeferredCopies, DeferredCopy, may_copy_disputed},
    parallel::{map_parallel, stream_pages},
};

/// One read covers the slots of earlier originals that are at most this far apart.
const MAX_SLOT_GAP: u64 = 64;

/// A scheduled delivery or timer that the replay of its source does not yield, or a deferred copy of one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RefutedMessage {
    pub slot: Slot,
    pub message_id: MessageId,
    /// The cascade that it names, to which all messages that followed from it belong.
    pub cascade: CascadeId,
    /// The process and slot that it names as its sender.
    pub source: ProcessId,
    pub source_slot: Slot,
    pub attesters: Vec<NodeId>,
    /// For a deferred copy, the slot of the forged message, which the three fields above describe.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub original_slot: Option<Slot>,
}

impl RefutedMessage {
    /// Describes `entry`, unless it is a client's message.
    pub(crate) fn from_entry(entry: &HashedEntry, attesters: Vec<NodeId>) -> Option<Self> {
        let (source, source_slot) = match &entry.message {
            Message::Client(_) => return None,
            Message::Delivery(delivery) => (delivery.source, delivery.source_slot),
            Message::Timer(timer) => (timer.process, timer.source_slot),
        };
        let (slot, message_id) = (entry.slot, entry.message_id());
        let cascade = entry.message.get_cascade(message_id);
        Some(Self {
            slot,
            message_id,
            cascade,
            source,
            source_slot,
            attesters,
            original_slot: None,
        })
    }
}

/// The refuted messages of one log, in slot order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct RefutedMessages {
    pub refuted_slots: Vec<Slot>,
    pub refuted_messages: Vec<RefutedMessage>,
    /// The disputed messages without a verdict: only a checkpoint yields them, or a file does not
    /// replay their sources from slot 1.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub disputed_slots: Vec<Slot>,
    /// The checkpoints that yield them. If those are true, so are the messages.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub trusted_source_states: Vec<TrustedState>,
}

impl RefutedMessages {
    pub(crate) fn new(
        mut refuted_messages: Vec<RefutedMessage>,
        mut disputed_slots: Vec<Slot>,
        trusted_source_states: Vec<TrustedState>,
    ) -> Self {
        refuted_messages.sort_unstable_by_key(|message| message.slot);
        disputed_slots.sort_unstable();
        let refuted_slots = refuted_messages.iter().map(|message| message.slot).collect();
        Self { refuted_slots, refuted_messages, disputed_slots, trusted_source_states }
    }

    /// Returns `None` if the message in `slot` is disputed, and has no verdict.
    pub fn is_refuted(&self, slot: Slot) -> Option<bool> {
        let is_decided = self.disputed_slots.binary_search(&slot).is_err();
        is_decided.then(|| self.refuted_slots.binary_search(&slot).is_ok())
    }
}

/// Whether [`Verifier::find_refuted_messages`] can list `message` under `registry`.
pub fn may_be_refuted(registry: &Registry, message: &Message) -> bool {
    registry.may_be_disputed(message) || may_copy_disputed(registry, message)
}

/// Adds the `copies` of the `refuted` messages to them, and those of the `undecided` slots to these.
pub(crate) fn extend_verdicts(
    copies: DeferredCopies,
    refuted: &mut Vec<RefutedMessage>,
    undecided: &mut Vec<Slot>,
) {
    let mut messages =
        BTreeMap::from_iter(refuted.drain(..).map(|message| (message.slot, message)));
    let mut slots = BTreeSet::from_iter(undecided.drain(..));
    for (slot, DeferredCopy { message_id, cascade, copied_slots }) in copies.into_copies() {
        if copied_slots.iter().all(|slot| messages.contains_key(slot)) {
            let copied = messages[&copied_slots[0]].clone();
            let original_slot = copied.original_slot.or(Some(copied.slot));
            let copy = RefutedMessage { slot, message_id, cascade, original_slot, ..copied };
            messages.insert(slot, copy);
        } else if copied_slots
            .iter()
            .any(|slot| slots.contains(slot) || messages.contains_key(slot))
        {
            slots.insert(slot);
        }
    }
    undecided.extend(slots.into_iter().filter(|slot| !messages.contains_key(slot)));
    refuted.extend(messages.into_values());
}

/// The verdicts on the disputed messages of one source. A true one is in no list.
#[derive(Default)]
struct SourceVerdicts {
    refuted: Vec<RefutedMessage>,
    undecided_slots: Vec<Slot>,
    trusted_states: Vec<TrustedState>,
}

impl Verifier<'_> {
    /// Returns the refuted messages in the certified `slots` of `process`. It reads nothing unless the
    /// registry has disputes. At the level `Segment`, a message that a checkpoint yields stays disputed.
    pub fn find_refuted_messages(
        &self,
        process: ProcessId,
        slots: RangeInclusive<Slot>,
        level: Level,
    ) -> Result<RefutedMessages> {
        let first_slot = *slots.start();
        let mut found = self.find_refuted_with_originals(process, slots, level, true)?;
        found.refuted_slots.retain(|slot| *slot >= first_slot);
        found.refuted_messages.retain(|message| message.slot >= first_slot);
        found.disputed_slots.retain(|slot| *slot >= first_slot);
        Ok(found)
    }

    /// Like [`Self::find_refuted_messages`], with the earlier slots that the deferred copies in `slots` repeat.
    /// A file cannot relate a copy to a message that was kept until a spawn, and so omits `with_kept_messages`.
    pub(crate) fn find_refuted_with_originals(
        &self,
        process: ProcessId,
        slots: RangeInclusive<Slot>,
        level: Level,
        with_kept_messages: bool,
    ) -> Result<RefutedMessages> {
        if !self.get_registry().has_disputes() {
            return Ok(RefutedMessages::default());
        }
        let (mut disputed, mut copies) = self.list_disputed_and_copies(process, slots)?;
        if let Some(spawn_slot) = copies.find_releasing_spawn().filter(|_| with_kept_messages) {
            std::thread::scope(|scope| {
                let read_page = |slots| self.read_entries(process, slots, LogDetail::Entries);
                for page in stream_pages(scope, self.thread_count, 1..spawn_slot, read_page) {
                    let page = page?;
                    disputed.extend(self.list_disputed(process, &page)?);
                    page.iter().for_each(|entry| copies.add_early_entry(entry));
                }
                Ok::<_, Error>(())
            })?;
        }
        let mut sources = BTreeMap::<_, Vec<_>>::new();
        for message in disputed {
            sources.entry(message.source).or_default().push(message);
        }
        let judge_source = |(source, disputed)| self.judge_source(source, disputed, level);
        let mut all = SourceVerdicts::default();
        for verdicts in map_parallel(self.thread_count, sources.into_iter(), judge_source) {
            let SourceVerdicts { refuted, undecided_slots, trusted_states } = verdicts?;
            all.refuted.extend(refuted);
            all.undecided_slots.extend(undecided_slots);
            all.trusted_states.extend(trusted_states);
        }
        extend_verdicts(copies, &mut all.refuted, &mut all.undecided_slots);
        Ok(RefutedMessages::new(all.refuted, all.undecided_slots, all.trusted_states))
    }

    /// Reads `slots`, and then the earlier slots from which their copies descend.
    fn list_disputed_and_copies(
        &self,
        process: ProcessId,
        slots: RangeInclusive<Slot>,
    ) -> Result<(Vec<RefutedMessage>, DeferredCopies)> {
        let (registry, first_slot) = (self.get_registry(), *slots.start());
        let (mut disputed, mut copies) = (Vec::new(), DeferredCopies::default());
        let (mut copied_slots, mut ranges) = (BTreeSet::new(), vec![slots]);
        // Empty while `slots` are read.
        let mut selected_slots = BTreeSet::new();
        while !ranges.is_empty() {
            let mut next_slots = BTreeSet::new();
            let is_selected = |slot| selected_slots.is_empty() || selected_slots.contains(&slot);
            let mut add_page = |page: Vec<HashedEntry>| {
                let found = self.list_disputed(process, &page)?;
                disputed.extend(found.into_iter().filter(|message| is_selected(message.slot)));
                for entry in page.iter().filter(|entry| is_selected(entry.slot)) {
                    if entry.message.spawn().is_some()
                        || may_copy_disputed(&registry, &entry.message)
                    {
                        let copied_slot = copies.add_entry(entry).filter(|slot| *slot < first_slot);
                        next_slots.extend(copied_slot.filter(|slot| copied_slots.insert(*slot)));
                    }
                }
                Ok::<_, Error>(())
            };
            for slots in ranges {
                std::thread::scope(|scope| {
                    let read_page = |slots| self.read_entries(process, slots, LogDetail::Entries);
                    let slots = *slots.start()..slots.end().saturating_add(1);
                    stream_pages(scope, self.thread_count, slots, read_page)
                        .try_for_each(|page| add_page(page?))
                })?;
            }
            ranges = Vec::from_iter(next_slots.iter().copied())
                .chunk_by(|left, right| right - left <= MAX_SLOT_GAP)
                .map(|run| run[0]..=run[run.len() - 1])
                .collect();
            selected_slots = next_slots;
        }
        Ok((disputed, copies))
    }

    /// Returns the disputed messages among the consecutive `entries` of `process`.
    pub(crate) fn list_disputed(
        &self,
        process: ProcessId,
        entries: &[HashedEntry],
    ) -> Result<Vec<RefutedMessage>> {
        let registry = self.get_registry();
        let mut candidates =
            entries.iter().filter(|entry| registry.may_be_disputed(&entry.message));
        let Some(first) = candidates.next() else { return Ok(Vec::new()) };
        let mut slots = first.slot..candidates.next_back().unwrap_or(first).slot + 1;
        let mut disputed = Vec::new();
        while !slots.is_empty() {
            for (entry, attesters) in self.read_attested_entries(process, &slots)? {
                if slots.contains(&entry.slot) && registry.is_disputed(&entry.message, &attesters) {
                    disputed.extend(RefutedMessage::from_entry(&entry, attesters));
                }
                slots.start += 1;
            }
        }
        Ok(disputed)
    }

    /// Returns a non-empty prefix of `slots`, each entry with its checked attesters.
    fn read_attested_entries(
        &self,
        process: ProcessId,
        slots: &Range<Slot>,
    ) -> Result<Vec<(HashedEntry, Vec<NodeId>)>> {
        self.with_registry(|registry| {
            let page = self.fetch_page(process, slots, LogDetail::Provenance)?;
            let attesters = page.list_attesters();
            let entries = page.verify(registry, process, slots.start, true)?;
            ensure!(!entries.is_empty(), InvalidProof, "the log ends before slot {}", slots.start);
            Ok(entries.into_iter().zip(attesters).collect())
        })
    }

    /// Replays `source` from slot 1 if a checkpoint does not yield one of its `disputed` messages.
    fn judge_source(
        &self,
        source: ProcessId,
        mut disputed: Vec<RefutedMessage>,
        level: Level,
    ) -> Result<SourceVerdicts> {
        let mut unsent_ids = BTreeSet::from_iter(disputed.iter().map(|message| message.message_id));
        let (mut trusted_states, mut trusting_slots) = (Vec::new(), BTreeSet::<Slot>::new());
        for run in self.group_source_slots(source, &disputed, level)? {
            let (mut state, trusted) = self.load_state(source, run[0] - 1, level)?;
            trusting_slots.extend(run.iter().filter(|_| trusted.is_some()));
            trusted_states.extend(trusted);
            let replay_entry = |state: &mut Process, entry: &HashedEntry| {
                let outbox = self.apply_entry(state, entry)?.result.outbox;
                let timer = state.timer().map(|timer| Message::Timer(timer).compute_id());
                Ok::<_, Error>(outbox.into_iter().map(|(_, id)| id).chain(timer))
            };
            self.read_until(
                &mut state,
                run[run.len() - 1],
                LogDetail::Entries,
                1,
                |state, page| {
                    for entry in page {
                        replay_entry(state, entry)?.for_each(|id| _ = unsent_ids.remove(&id));
                    }
                    Ok(())
                },
            )?;
        }
        let is_unsent = |message: &RefutedMessage| unsent_ids.contains(&message.message_id);
        let undecided =
            disputed.iter().filter(|message| trusting_slots.contains(&message.source_slot));
        if undecided.clone().any(is_unsent) {
            return self.judge_source(source, disputed, Level::Full);
        }
        let undecided_slots = undecided.map(|message| message.slot).collect();
        disputed.retain(is_unsent);
        trusted_states.dedup();
        Ok(SourceVerdicts { refuted: disputed, undecided_slots, trusted_states })
    }

    /// Returns the source slots of `messages` that `source` has, in ascending runs of one replay each.
    pub(crate) fn group_source_slots(
        &self,
        source: ProcessId,
        messages: &[RefutedMessage],
        level: Level,
    ) -> Result<Vec<Vec<Slot>>> {
        let mut slots = BTreeSet::from_iter(messages.iter().map(|message| message.source_slot));
        let last_slot = self.confirm_last_slot(source, slots.last().copied().unwrap_or(0))?;
        slots.retain(|slot| (1..=last_slot).contains(slot));
        // A gap beyond this is cheaper to skip by a checkpoint than to replay.
        let max_gap = match level {
            Level::Segment => self.get_registry().parameters().checkpoint_slots,
            Level::Full => Slot::MAX,
        };
        let slots = Vec::from_iter(slots);
        Ok(slots.chunk_by(|left, right| right - left <= max_gap).map(<[_]>::to_vec).collect())
    }

    /// Returns the last slot of `process`. If it precedes `slot`, a storage majority has confirmed that.
    fn confirm_last_slot(&self, process: ProcessId, slot: Slot) -> Result<Slot> {
        match self.get_last_slot_from(process, slot) {
            Err(Error::Source(protocol::Error::SlotBeyondHead { last_slot, .. })) => Ok(last_slot),
            Err(Error::Source(protocol::Error::UnknownProcess(_))) => Ok(0),
            result => result,
        }
    }

    /// Checks that no message of `corrections` has another slot in `slots` of `process`.
    pub(crate) fn check_corrections(
        &self,
        process: ProcessId,
        slots: Range<Slot>,
        corrections: &BTreeSet<MessageId>,
    ) -> Result<()> {
        if corrections.is_empty() {
            return Ok(());
        }
        let mut seen_ids = BTreeSet::new();
        let mut check_entry = |entry: &HashedEntry| {
            let (message_id, slot) = (entry.message_id(), entry.slot);
            ensure!(
                !corrections.contains(&message_id) || seen_ids.insert(message_id),
                Inadmissible,
                "slot {slot} repeats message {message_id}"
            );
            Ok(())
        };
        std::thread::scope(|scope| {
            let read_page = |slots| self.read_entries(process, slots, LogDetail::Entries);
            stream_pages(scope, self.thread_count, slots, read_page)
                .try_for_each(|page| page?.iter().try_for_each(&mut check_entry))
        })
    }
}
