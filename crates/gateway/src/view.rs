//! The readable JSON forms of protocol values. The command line prints the same forms.

use serde::Serialize;
use utoipa::ToSchema;
use veract_client::{Answer, Cascade, CascadeMessage, Cursor, DryRun, SlotMarks};
use veract_protocol::{
    Action, Body, Bytes, Controller, DryRunAnswer, ExecutionResult, FiredTimer, Hash, HashedEntry,
    Message, MessageId, Outcome, ProcessEvent, ProcessId, Status,
};

pub use crate::encoding::Base64;

/// Returns `bytes` as text if they are UTF-8 without NUL characters.
pub fn decode_text(bytes: &[u8]) -> Option<&str> {
    str::from_utf8(bytes).ok().filter(|text| !text.contains('\0'))
}

#[derive(Serialize, ToSchema)]
pub struct BodyView {
    /// The payload if it is text; otherwise null.
    payload: Option<String>,
    payload_base64: Base64,
    /// The module of a spawn or upgrade; otherwise null.
    #[schema(value_type = Option<String>)]
    module: Option<Hash>,
    /// `message`, `spawn`, `upgrade`, `set_controller`, `retire` or `reply`.
    action: &'static str,
    /// The key or process that a spawn or `set_controller` names; absent if it names none.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    controller: Option<Controller>,
    /// In a reply, the status of the message that it answers.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    reply_status: Option<Status>,
    /// Present in a reply, and in a message that requests one.
    #[serde(skip_serializing_if = "Option::is_none")]
    attachment_base64: Option<Base64>,
    /// In the copy of a message that a pause deferred, the key or process that sent the original.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    deferred_from: Option<Controller>,
}

impl From<&Body> for BodyView {
    fn from(body: &Body) -> Self {
        let (controller, reply_status) = match *body.action() {
            Action::Spawn(ref spawn) => (spawn.controller, None),
            Action::SetController(controller) => (controller, None),
            Action::Reply { status, .. } => (None, Some(status)),
            Action::Message | Action::Upgrade(_) | Action::Retire => (None, None),
        };
        Self {
            payload: decode_text(&body.payload).map(str::to_owned),
            payload_base64: Base64(body.payload.to_vec().into()),
            module: body.module(),
            action: body.action().name(),
            controller,
            reply_status,
            attachment_base64: body.attachment().cloned().map(Base64),
            deferred_from: body.deferral().map(|deferral| deferral.sender),
        }
    }
}

/// A message's position in its target's log.
#[derive(Serialize, ToSchema)]
pub struct AssignmentView {
    #[schema(value_type = String)]
    process: ProcessId,
    slot: u64,
    #[schema(value_type = String)]
    message_id: MessageId,
    timestamp: u64,
    #[schema(value_type = String)]
    log_hash: Hash,
}

impl From<&HashedEntry> for AssignmentView {
    fn from(entry: &HashedEntry) -> Self {
        let (process, message_id, log_hash) =
            (entry.process(), entry.message_id(), entry.log_hash());
        Self { process, slot: entry.slot, message_id, timestamp: entry.timestamp, log_hash }
    }
}

#[derive(Serialize, ToSchema)]
#[serde(tag = "kind", rename_all = "snake_case")]
enum SenderView {
    Client { sender: String },
    Delivery { sender: String, source_slot: u64 },
    Timer { source_slot: u64, wake_time: u64 },
}

#[derive(Serialize, ToSchema)]
pub struct EntryView {
    #[serde(flatten)]
    assignment: AssignmentView,
    /// The position from which a reader continues after this slot.
    #[schema(value_type = String)]
    cursor: Cursor,
    /// Present if a false message had displaced this one, which may thus follow later ones of its sender.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_correction: bool,
    /// Present if the message is refuted, and null if that is undecided.
    #[serde(skip_serializing_if = "is_unmarked")]
    is_refuted: Option<bool>,
    #[serde(flatten)]
    sender: SenderView,
    #[serde(flatten)]
    body: BodyView,
}

fn is_unmarked(is_refuted: &Option<bool>) -> bool {
    *is_refuted == Some(false)
}

impl EntryView {
    pub fn new(entry: &HashedEntry, marks: &SlotMarks) -> Self {
        let sender = match &entry.message {
            Message::Client(message) => SenderView::Client { sender: message.sender.to_string() },
            Message::Delivery(delivery) => SenderView::Delivery {
                sender: delivery.source.to_string(),
                source_slot: delivery.source_slot,
            },
            Message::Timer(timer) => {
                SenderView::Timer { source_slot: timer.source_slot, wake_time: timer.wake_time }
            }
        };
        let body = entry.message.body().unwrap_or(&Body::from_payload(Bytes::new())).into();
        let is_correction = entry.flags.is_correction();
        let is_refuted = marks.is_refuted(entry.process(), entry.slot);
        Self {
            assignment: entry.into(),
            cursor: entry.into(),
            is_correction,
            is_refuted,
            sender,
            body,
        }
    }
}

#[derive(Serialize, ToSchema)]
pub struct OutcomeView {
    /// `success`, or why the message had no effect.
    #[schema(value_type = String)]
    status: Status,
    fuel_used: u64,
    /// The output if it is text; otherwise null.
    output: Option<String>,
    output_base64: Base64,
}

impl From<&Outcome> for OutcomeView {
    fn from(Outcome { status, fuel_used, output }: &Outcome) -> Self {
        Self {
            status: *status,
            fuel_used: *fuel_used,
            output: decode_text(output).map(str::to_owned),
            output_base64: Base64(output.clone()),
        }
    }
}

#[derive(Serialize, ToSchema)]
struct TimerView {
    wake_time: u64,
    payload_base64: Base64,
    #[serde(flatten)]
    outcome: OutcomeView,
    /// The messages that it sent. Those of a slot's timers precede those of its message.
    message_count: u16,
    /// The events that it emitted, in the same order.
    event_count: u16,
}

impl From<&FiredTimer> for TimerView {
    fn from(timer: &FiredTimer) -> Self {
        Self {
            wake_time: timer.wake_time,
            payload_base64: Base64(timer.payload.clone()),
            outcome: (&timer.outcome).into(),
            message_count: timer.message_count,
            event_count: timer.event_count,
        }
    }
}

#[derive(Serialize, ToSchema)]
struct EventView {
    tag: String,
    /// The data if it is text; otherwise null.
    data: Option<String>,
    data_base64: Base64,
}

/// The outcomes and events of all transactions of one slot.
#[derive(Serialize, ToSchema)]
pub struct EffectsView {
    #[serde(flatten)]
    outcome: OutcomeView,
    /// The first of `timers` that failed, or else the first.
    #[serde(skip_serializing_if = "Option::is_none")]
    timer: Option<TimerView>,
    /// The timers that fired before the message; absent if none did.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    timers: Vec<TimerView>,
    events: Vec<EventView>,
}

impl EffectsView {
    fn new(outcome: &Outcome, timers: &[FiredTimer], events: &[ProcessEvent]) -> Self {
        let convert_event = |ProcessEvent { tag, data }: &ProcessEvent| EventView {
            tag: tag.clone(),
            data: decode_text(data).map(str::to_owned),
            data_base64: Base64(data.clone()),
        };
        Self {
            outcome: outcome.into(),
            timer: FiredTimer::find_principal(timers).map(Into::into),
            timers: timers.iter().map(Into::into).collect(),
            events: events.iter().map(convert_event).collect(),
        }
    }
}

impl From<&ExecutionResult> for EffectsView {
    fn from(result: &ExecutionResult) -> Self {
        Self::new(&result.outcome, &result.timers, &result.events)
    }
}

/// One line of a results feed.
#[derive(Serialize, ToSchema)]
pub struct SlotResultView {
    slot: u64,
    #[schema(value_type = String)]
    message_id: MessageId,
    #[schema(value_type = String)]
    log_hash: Hash,
    /// The position from which a reader continues after this slot.
    cursor: String,
    #[serde(flatten)]
    effects: EffectsView,
    /// The number of messages that the slot sent.
    outbox_count: usize,
    /// Present if the message is refuted, and null if that is undecided.
    #[serde(skip_serializing_if = "is_unmarked")]
    is_refuted: Option<bool>,
}

impl SlotResultView {
    pub fn new(result: &ExecutionResult, marks: &SlotMarks) -> Self {
        let ExecutionResult { slot, message_id, log_hash, .. } = *result;
        Self {
            slot,
            message_id,
            log_hash,
            cursor: Cursor::from(result).to_string(),
            effects: result.into(),
            outbox_count: result.outbox.len(),
            is_refuted: marks.is_refuted(result.process, slot),
        }
    }
}

/// A result in the feed of an owner or a module. Its `cursor` is that of the whole feed.
#[derive(Serialize, ToSchema)]
pub struct FeedItemView {
    #[schema(value_type = String)]
    process: ProcessId,
    /// The module of the process after the slot, or that of a failed spawn.
    #[schema(value_type = String)]
    module: Hash,
    /// The name of the example of which `module` is this release's build.
    #[serde(skip_serializing_if = "Option::is_none")]
    module_name: Option<&'static str>,
    /// In the slot of a successful upgrade, the replaced module. It ran the slot's timers.
    #[schema(value_type = Option<String>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    previous_module: Option<Hash>,
    #[serde(flatten)]
    result: SlotResultView,
}

impl From<&veract_client::FeedItem> for FeedItemView {
    fn from(item: &veract_client::FeedItem) -> Self {
        let veract_client::FeedRow { module, previous_module, ref result, .. } = item.row;
        let view = SlotResultView {
            cursor: item.build_cursor().to_string(),
            is_refuted: item.is_refuted,
            ..SlotResultView::new(result, &SlotMarks::default())
        };
        let module_name = veract_examples::find_module_by_hash(module).map(|example| example.name);
        Self { process: result.process, module, module_name, previous_module, result: view }
    }
}

#[derive(Serialize, ToSchema)]
struct ResultView {
    slot: u64,
    #[serde(flatten)]
    effects: EffectsView,
    /// The node ids of the compute units that attested the result.
    signers: Vec<u16>,
}

#[derive(Serialize, ToSchema)]
struct CascadeMessageView {
    #[schema(value_type = String)]
    message_id: MessageId,
    #[schema(value_type = String)]
    process: ProcessId,
    /// The message whose execution sent this one; null for the first.
    #[schema(value_type = Option<String>)]
    parent: Option<MessageId>,
    depth: usize,
    /// That of its slot, in microseconds since the Unix epoch; only in a trace with timestamps.
    #[serde(skip_serializing_if = "Option::is_none")]
    timestamp: Option<u64>,
    /// Present if the message is refuted, and null if that is undecided.
    #[serde(skip_serializing_if = "is_unmarked")]
    is_refuted: Option<bool>,
    /// Null until the committee's threshold has attested it.
    result: Option<ResultView>,
}

#[derive(Serialize, ToSchema)]
pub struct CascadeView {
    settled: bool,
    message_count: usize,
    /// The slots in which the message or a timer failed. A cascade with failures also settles.
    failure_count: usize,
    /// The messages with the status `not_spawned_yet`, which run only if a process spawns their target.
    early_message_count: usize,
    /// The number of messages on the longest causal chain.
    depth: usize,
    /// In depth-first order.
    messages: Vec<CascadeMessageView>,
}

impl From<&Cascade> for CascadeView {
    fn from(cascade: &Cascade) -> Self {
        let convert_message = |message: &CascadeMessage| CascadeMessageView {
            message_id: message.message_id,
            process: message.process,
            parent: message.parent.map(|index| cascade.messages()[index].message_id),
            depth: message.depth,
            timestamp: message.timestamp,
            is_refuted: (message.result()).map_or(Some(false), |result| {
                cascade.marks.is_refuted(result.process, result.slot)
            }),
            result: message.result().map(|result| ResultView {
                slot: result.slot,
                effects: result.into(),
                signers: message
                    .attestations()
                    .iter()
                    .map(|attestation| attestation.signer().0)
                    .collect(),
            }),
        };
        let messages: Vec<_> =
            cascade.list_depth_first().into_iter().map(convert_message).collect();
        Self {
            settled: cascade.is_settled(),
            message_count: messages.len(),
            failure_count: cascade.count_failures(),
            early_message_count: cascade.count_early_messages(),
            depth: cascade.get_depth(),
            messages,
        }
    }
}

/// The point of the log that an answer is about, and who signed the answer.
#[derive(Serialize, ToSchema)]
pub(crate) struct AnswerView {
    slot: u64,
    #[schema(value_type = String)]
    log_hash: Hash,
    signers: Vec<u16>,
}

impl<T, S> From<&Answer<T, S>> for AnswerView {
    fn from(answer: &Answer<T, S>) -> Self {
        let signers = answer.statements.iter().map(|signed| signed.signer.0).collect();
        Self { slot: answer.slot, log_hash: answer.log_hash, signers }
    }
}

#[derive(Serialize, ToSchema)]
pub struct StateView {
    #[serde(flatten)]
    answer: AnswerView,
    #[schema(value_type = String)]
    state_root: Hash,
}

impl From<&Answer<Hash>> for StateView {
    fn from(answer: &Answer<Hash>) -> Self {
        Self { answer: answer.into(), state_root: answer.value }
    }
}

#[derive(Serialize, ToSchema)]
pub struct QueryView {
    #[serde(flatten)]
    answer: AnswerView,
    #[serde(flatten)]
    outcome: OutcomeView,
}

impl From<&Answer<Outcome>> for QueryView {
    fn from(answer: &Answer<Outcome>) -> Self {
        Self { answer: answer.into(), outcome: (&answer.value).into() }
    }
}

#[derive(Serialize, ToSchema)]
struct SentMessageView {
    #[schema(value_type = String)]
    target: ProcessId,
    #[serde(flatten)]
    body: BodyView,
}

#[derive(Serialize, ToSchema)]
pub struct DryRunView {
    #[serde(flatten)]
    answer: AnswerView,
    /// The time at which the message has run, in microseconds since the Unix epoch.
    timestamp: u64,
    #[serde(flatten)]
    effects: EffectsView,
    outbox: Vec<SentMessageView>,
}

impl From<&Answer<DryRun, DryRunAnswer>> for DryRunView {
    fn from(answer: &Answer<DryRun, DryRunAnswer>) -> Self {
        let outbox = answer
            .value
            .outbox
            .iter()
            .map(|(target, body)| SentMessageView { target: *target, body: body.into() });
        Self {
            answer: answer.into(),
            timestamp: answer.value.timestamp,
            effects: EffectsView::new(
                &answer.value.outcome,
                &answer.value.timers,
                &answer.value.events,
            ),
            outbox: outbox.collect(),
        }
    }
}
