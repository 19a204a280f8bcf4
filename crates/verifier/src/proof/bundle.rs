//! Dispute bundles: all that an offline verifier needs to reproduce one state.

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashSet;
use serde::Serialize;
use veract_protocol::{
    self as protocol, Bytes, ExecutionResult, Hash, HashedEntry, Message, MessageId, Parent,
    ProcessId, Slot, Status, ensure,
};
use veract_vm::Process;

use super::{
    BundleStart, Compressed, Context, MAX_EXPANDED_BYTES, Refutations, TrustedState,
    refutations::find_refutations, segment::SegmentBounds,
};
use crate::{
    CodeHistory, Cursor, Error, Evidence, Level, LogDetail, RefutedMessages, Result, SlotEffects,
    VerifiedMessage, Verifier,
    error::build_invalid_proof,
    evidence::{SlotSummary, list_schedulers},
};

/// At the level `segment`, a larger log is left out in favour of a start that the committee attests.
const MAX_PREFERRED_LOG_BYTES: u64 = 48 << 20;

/// Claims that `process` has `state_root` after `slot`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Bundle {
    pub process: ProcessId,
    pub slot: Slot,
    pub state_root: Hash,
    /// The state from which `segment` starts.
    pub start: BundleStart,
    pub segment: Compressed,
}

/// The state that a bundle reproduces, and the result of its last slot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct BundleVerdict {
    pub level: Level,
    pub process: ProcessId,
    pub slot: Slot,
    pub log_hash: Hash,
    pub state_root: Hash,
    /// The slot of the trusted checkpoint; 0 for the empty state.
    pub start_slot: Slot,
    pub message_id: MessageId,
    pub status: Status,
    /// The guest's output, with invalid UTF-8 replaced.
    pub output: String,
    #[serde(skip)]
    pub raw_output: Bytes,
    /// The number of messages that the slot sent. The bundle says nothing else about them.
    #[serde(skip)]
    pub sent_count: usize,
    #[serde(flatten)]
    pub effects: SlotEffects,
    #[serde(flatten)]
    pub code: CodeHistory,
    /// Those up to `slot` that the file proves. Its writer may have omitted any.
    #[serde(flatten)]
    pub refuted: Option<RefutedMessages>,
    /// `None` at the level `full`.
    #[serde(skip)]
    pub trusted_state: Option<TrustedState>,
    /// About the message in `slot`.
    #[serde(skip)]
    pub evidence: Box<Evidence>,
}

impl BundleVerdict {
    pub(super) fn get_position(&self) -> (ProcessId, Cursor) {
        (self.process, Cursor { slot: self.slot, log_hash: self.log_hash })
    }
}

pub(super) struct ReplayedMessage {
    /// Its parent and depth are not set.
    pub summary: VerifiedMessage,
    pub children: Vec<MessageId>,
}

pub(super) struct BundleReplay {
    pub verdict: BundleVerdict,
    pub fuel_used: u64,
    /// The requested messages that the segment holds.
    pub messages: Vec<ReplayedMessage>,
    /// About the requested first message, if the segment holds it.
    pub evidence: Option<Evidence>,
    /// The requested messages that the segment's slots have sent, or set as timers.
    pub sent_ids: Vec<MessageId>,
    refutations: Option<Bytes>,
}

impl BundleReplay {
    /// Verifies the segment's refutations of messages up to `last_slot`, if it has any.
    pub fn verify_refutations(
        &self,
        mut context: Context,
        last_slot: Slot,
    ) -> Result<Option<RefutedMessages>> {
        let Some(object) = &self.refutations else { return Ok(None) };
        context.spend_fuel(self.fuel_used)?;
        Refutations::from_object(object)?
            .verify(context, (self.verdict.process, last_slot))
            .map(Some)
    }
}

/// Bounds of one export, besides the memory limit of the verifier's VM.
#[derive(Clone, Copy, Debug)]
pub struct ExportLimits {
    pub max_log_bytes: u64,
    pub max_fuel: u64,
}

impl Default for ExportLimits {
    fn default() -> Self {
        Self { max_log_bytes: MAX_EXPANDED_BYTES, max_fuel: u64::MAX }
    }
}

impl ReplayedMessage {
    fn new(entry: &HashedEntry, result: &ExecutionResult, state: &Process) -> Self {
        let summary = VerifiedMessage::new(entry, result, state);
        Self { summary, children: result.outbox.iter().map(|(_, child)| *child).collect() }
    }
}

impl Bundle {
    pub(super) fn verify(&self, context: Context) -> Result<BundleVerdict> {
        let replay = self.verify_messages(context, &HashSet::default(), None)?;
        let refuted = replay.verify_refutations(context, self.slot)?;
        Ok(BundleVerdict { refuted, ..replay.verdict })
    }

    /// Verifies the bundle, and also reports on those of `message_ids` and `first_id` that it holds.
    pub(super) fn verify_messages(
        &self,
        context: Context,
        message_ids: &HashSet<MessageId>,
        first_id: Option<MessageId>,
    ) -> Result<BundleReplay> {
        let replay = self.replay(context, message_ids, first_id)?;
        let (claimed, replayed) = (self.state_root, replay.verdict.state_root);
        ensure!(
            claimed == replayed,
            InvalidProof,
            "the bundle claims state root {claimed}, and replay gives {replayed}"
        );
        Ok(replay)
    }

    fn replay(
        &self,
        context: Context,
        message_ids: &HashSet<MessageId>,
        first_id: Option<MessageId>,
    ) -> Result<BundleReplay> {
        let Self { process, slot, .. } = *self;
        let trusted_state = self.start.verify(context.registry, process)?;
        let start = (trusted_state.as_ref())
            .map(|state| Parent { slot: state.slot, state_root: state.state_root });
        let segment = self.segment.expand(context.max_expanded_bytes)?;
        if let Some(state) = &trusted_state {
            self.start.check_convictions(context, state, &segment)?;
        }
        let (schedulers, refutations) = (list_schedulers(&segment.log), find_refutations(&segment));
        let (mut messages, mut summaries, mut sent_ids) = (Vec::new(), Vec::new(), Vec::new());
        let observe = |entry: &HashedEntry, result: &ExecutionResult, state: &Process| {
            summaries.push(SlotSummary::new(result, state));
            if message_ids.contains(&result.message_id) {
                messages.push(ReplayedMessage::new(entry, result, state));
            }
            let timer = state.timer().filter(|timer| timer.source_slot == entry.slot);
            let timer_id = timer.map(|timer| Message::Timer(timer).compute_id());
            let all_ids = result.outbox.iter().map(|(_, id)| *id).chain(timer_id);
            sent_ids.extend(all_ids.filter(|id| message_ids.contains(id)));
        };
        let bounds = SegmentBounds { process, start, last_slot: slot };
        let end = segment.replay_with_observer(context, bounds, LogDetail::Provenance, observe)?;
        let result =
            end.last_result.ok_or_else(|| build_invalid_proof("the bundle has no entries"))?;
        let build_evidence = |index| {
            let get_module = |hash| end.objects.get(&hash).cloned();
            Evidence::new(&end.entries, &summaries, index, schedulers[index], get_module)
        };
        let first_index = end.entries.iter().position(|entry| Some(entry.message_id()) == first_id);
        let effects = SlotEffects::new(&result, usize::MAX);
        let ExecutionResult { log_hash, message_id, outcome, outbox, .. } = result;
        let start_slot = start.map_or(0, |start| start.slot);
        let verdict = BundleVerdict {
            level: Level::from_start_slot(start_slot),
            process,
            slot,
            log_hash,
            state_root: end.state.get_state_root(),
            start_slot,
            message_id,
            status: outcome.status,
            output: String::from_utf8_lossy(&outcome.output).into_owned(),
            raw_output: outcome.output,
            sent_count: outbox.len(),
            effects,
            code: (&end.state).into(),
            refuted: None,
            trusted_state,
            evidence: build_evidence(end.entries.len() - 1).into(),
        };
        let evidence = first_index.map(build_evidence);
        let fuel_used = end.fuel_used;
        Ok(BundleReplay { verdict, fuel_used, messages, evidence, sent_ids, refutations })
    }
}

pub(super) fn is_too_large<T>(result: &Result<T>) -> bool {
    matches!(result, Err(Error::Source(protocol::Error::LimitExceeded { .. })))
}

impl Verifier<'_> {
    /// Builds and verifies the bundle for `slot` of `process`; by default, for its last slot.
    pub fn export_bundle(
        &self,
        process: ProcessId,
        slot: Option<Slot>,
        level: Level,
    ) -> Result<(Bundle, BundleVerdict)> {
        let slot = self.resolve_slot(process, slot)?;
        let (bundle, replay) = self.export_slots(process, &[slot], level)?.remove(0);
        Ok((bundle, replay.verdict))
    }

    /// Builds and verifies bundles that replay the ascending `slots`. There is one, unless other
    /// senders' messages make it too large. Each slot then gets its own, without those messages.
    pub(super) fn export_slots(
        &self,
        process: ProcessId,
        slots: &[Slot],
        level: Level,
    ) -> Result<Vec<(Bundle, BundleReplay)>> {
        let (first_slot, last_slot) = (slots[0], slots[slots.len() - 1]);
        let checkpoints = match level {
            Level::Segment => self.list_checkpoints(process, 1..first_slot)?,
            Level::Full => Vec::new(),
        };
        let (state, checkpoint) = self.restore_latest(process, &checkpoints)?;
        let start = checkpoint.cloned().map_or(BundleStart::Empty, BundleStart::Checkpoint);
        let max_log_bytes = self.export_limits.max_log_bytes;
        let export_whole = |max_log_bytes| {
            Ok(vec![self.build_bundle(&state, start.clone(), last_slot, max_log_bytes)?])
        };
        if level == Level::Full {
            return export_whole(max_log_bytes);
        }
        let whole = export_whole(max_log_bytes.min(MAX_PREFERRED_LOG_BYTES));
        if !is_too_large(&whole) {
            return whole;
        }
        let (mut later_state, mut file_bytes) = (state.fork(), 0);
        let export_slot = |&slot: &Slot| {
            let start = match slot - 1 == state.slot() {
                true => start.clone(),
                false => self.attest_start(&mut later_state, slot - 1)?,
            };
            let (bundle, replay) = self.build_bundle(&later_state, start, slot, max_log_bytes)?;
            file_bytes += bundle.segment.data.len() as u64;
            protocol::limits::check_limit(
                "size of all segments in bytes",
                file_bytes,
                2 * max_log_bytes,
            )
            .map_err(Error::Source)?;
            Ok((bundle, replay))
        };
        // Without the committee, a large file is better than none.
        slots
            .iter()
            .map(export_slot)
            .collect::<Result<_>>()
            .or_else(|_| export_whole(max_log_bytes))
    }

    fn build_bundle(
        &self,
        state: &Process,
        start: BundleStart,
        slot: Slot,
        max_log_bytes: u64,
    ) -> Result<(Bundle, BundleReplay)> {
        let parents = start.list_checkpoints().into_iter();
        let records =
            parents.filter_map(|parent| self.prove_unrevoked(state.id(), parent).transpose());
        let records = records.collect::<Result<_>>()?;
        let segment =
            self.build_bounded_segment(state, records, slot, LogDetail::Provenance, max_log_bytes)?;
        let bundle = Bundle { process: state.id(), slot, state_root: Hash::ZERO, start, segment };
        let replay =
            self.with_proof_context(|context| bundle.replay(context, &HashSet::default(), None))?;
        Ok((Bundle { state_root: replay.verdict.state_root, ..bundle }, replay))
    }
}
