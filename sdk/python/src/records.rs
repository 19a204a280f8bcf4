//! Builds the classes of `veract.records`, whose fields have the same order.

use veract_client::{Answer, Cascade, Cursor, DryRun, SlotInterfaces, SlotMarks};
use veract_interface::{Interface, Role};
use veract_protocol::{
    Bytes, DryRunAnswer, ExecutionResult, FiredTimer, Hash, HashedEntry, Message, Outcome,
    ProcessEvent, Status,
};

use crate::interface::decode_payload;
use crate::value::{Value, record};

/// Returns `None` for a payload that has no type, or does not match it.
fn decode_optionally(interface: Option<&Interface>, role: Role, payload: &[u8]) -> Option<Value> {
    decode_payload(interface?, role, payload).ok()
}

/// Returns a record of a subclass of `Outcome`. The output of a failure is its text.
fn build_outcome<const N: usize>(
    class_name: &'static str,
    outcome: &Outcome,
    (interface, role): (Option<&Interface>, Role),
    fields: [Value; N],
) -> Value {
    let Outcome { status, fuel_used, ref output } = *outcome;
    let json = decode_optionally(interface.filter(|_| status == Status::Success), role, output);
    let base = [Value::from_serde(status), output.clone().into(), json.into(), fuel_used.into()];
    Value::Record(class_name, base.into_iter().chain(fields).collect())
}

fn build_timer(timer: &FiredTimer) -> Value {
    let fields = [timer.wake_time.into(), timer.payload.clone().into()];
    build_outcome("Timer", &timer.outcome, (None, Role::Output), fields)
}

fn build_event(ProcessEvent { tag, data }: &ProcessEvent, interface: Option<&Interface>) -> Value {
    record!(Event(tag.clone(), data.clone(), decode_optionally(interface, Role::Event(tag), data)))
}

/// `described` has the interface and role of the payload.
pub fn build_entry(
    entry: &HashedEntry,
    described: Option<(&Interface, Role)>,
    marks: &SlotMarks,
) -> Value {
    let sender = match &entry.message {
        Message::Client(message) => Value::from(message.sender),
        message => message.source().into(),
    };
    let payload = entry.message.payload();
    record!(Entry(
        entry.process(),
        entry.slot,
        entry.message_id(),
        entry.timestamp,
        Cursor::from(entry).to_string(),
        sender,
        entry.message.body().map_or("timer", |body| body.action().name()).to_owned(),
        Bytes::copy_from_slice(payload),
        described.and_then(|(interface, role)| decode_payload(interface, role, payload).ok()),
        entry.message.body().and_then(|body| Some(body.deferral()?.sender)),
        marks.is_refuted(entry.process(), entry.slot),
    ))
}

/// A feed of many processes has its own cursor, and names the module.
pub fn build_result(
    result: &ExecutionResult,
    interfaces: &SlotInterfaces,
    feed_fields: Option<(String, Hash)>,
    is_refuted: Option<bool>,
) -> Value {
    let (cursor, module) = feed_fields.unzip();
    let events = interfaces.list_events(result);
    let fields = [
        result.process.into(),
        result.slot.into(),
        result.message_id.into(),
        cursor.unwrap_or_else(|| Cursor::from(result).to_string()).into(),
        events.map(|(event, interface)| build_event(event, interface)).collect(),
        result.timers.iter().map(build_timer).collect(),
        module.into(),
        is_refuted.into(),
    ];
    let output_type = (interfaces.get_output_interface(), Role::Output);
    build_outcome("Result", &result.outcome, output_type, fields)
}

/// `interfaces` decode the final result of `entry`.
pub fn build_cascade(entry: &HashedEntry, cascade: &Cascade, interfaces: &SlotInterfaces) -> Value {
    let marks = &cascade.marks;
    let build_marked = |result: &ExecutionResult, interfaces: &SlotInterfaces| {
        build_result(result, interfaces, None, marks.is_refuted(result.process, result.slot))
    };
    let (messages, undescribed) = (cascade.messages(), SlotInterfaces::default());
    let descendants = messages.iter().skip(1).map(|message| {
        record!(Hop(
            message.process,
            message.message_id,
            message.parent.map(|index| messages[index].message_id),
            message.depth,
            message.timestamp,
            message.result().map(|result| build_marked(result, &undescribed)),
        ))
    });
    record!(Cascade(
        build_entry(entry, None, marks),
        cascade.find_final_result().map(|result| build_marked(result, interfaces)),
        Value::from_iter(descendants),
        cascade.is_settled(),
        cascade.count_failures(),
        cascade.count_early_messages(),
    ))
}

pub fn build_answer(
    answer: &Answer<Outcome>,
    interface: Option<&Interface>,
    query: &[u8],
) -> Value {
    build_outcome("Answer", &answer.value, (interface, Role::Answer(query)), [answer.slot.into()])
}

pub fn build_dry_run(
    answer: &Answer<DryRun, DryRunAnswer>,
    interface: Option<&Interface>,
) -> Value {
    let DryRun { timestamp, outcome, outbox, timers, events } = &answer.value;
    let outbox = outbox.iter().map(|(target, body)| {
        record!(SentMessage(
            *target,
            body.action().name().to_owned(),
            Bytes::copy_from_slice(&body.payload)
        ))
    });
    let fields = [
        answer.slot.into(),
        (*timestamp).into(),
        events.iter().map(|event| build_event(event, interface)).collect(),
        timers.iter().map(build_timer).collect(),
        outbox.collect(),
    ];
    build_outcome("DryRun", outcome, (interface, Role::Output), fields)
}
