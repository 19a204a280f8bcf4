//! Payloads that are given and shown as JSON, through the interface description of their module.

use anyhow::{Context, anyhow};
use serde::Serialize;
use serde_json::Value;
use veract_client::{Client, LogInterfaces, SlotInterfaces, WarningHandler};
use veract_interface::{Interface, JsonText, Role};
use veract_protocol::{
    Bytes, ExecutionResult, HashedEntry, Outcome, ProcessEvent, ProcessId, Slot, Status,
};

use crate::failure::{Classify, CommandResult, Failure};
use crate::output::Output;

pub enum PayloadInput {
    Bytes(Bytes),
    Json(JsonText),
}

impl PayloadInput {
    /// Returns the init payload for `module`.
    pub fn encode_for_module(self, module: &[u8]) -> CommandResult<Bytes> {
        match self {
            Self::Bytes(bytes) => Ok(bytes),
            Self::Json(value) => {
                let interface =
                    require_interface(Interface::from_module(module).or_invalid_input()?)?;
                encode_value(&interface, Role::Init, &value)
            }
        }
    }

    /// Returns the payload for `process` after `slot`, and the interface if the input was JSON.
    pub async fn encode_for_process(
        self,
        client: &Client,
        process: ProcessId,
        slot: Option<Slot>,
        role: Role<'_>,
    ) -> CommandResult<(Bytes, Option<Interface>)> {
        match self {
            Self::Bytes(bytes) => Ok((bytes, None)),
            Self::Json(value) => {
                let interface = require_interface(client.read_interface(process, slot).await?)?;
                Ok((encode_value(&interface, role, &value)?, Some(interface)))
            }
        }
    }
}

pub fn require_interface(interface: Option<Interface>) -> CommandResult<Interface> {
    interface.ok_or_else(|| {
        Failure::invalid_input(anyhow!(
            "the module has no interface description; it takes --data, --data-hex or --data-file"
        ))
    })
}

pub fn encode_value(interface: &Interface, role: Role, value: &JsonText) -> CommandResult<Bytes> {
    let payload =
        interface.encode_text(role, value).context("--data-json does not match the interface");
    payload.map(Bytes::from).or_invalid_input()
}

/// The parts of a result that an interface describes.
#[derive(Default)]
pub struct DecodedEffects {
    pub output: Option<Value>,
    /// The tag and data of each event.
    events: Vec<(String, Option<Value>)>,
}

impl DecodedEffects {
    /// `role` is that of the output. The output of a failure is its text, and is never decoded.
    pub fn new(
        interface: Option<&Interface>,
        role: Role,
        outcome: &Outcome,
        events: &[ProcessEvent],
    ) -> Self {
        let output = (interface.filter(|_| outcome.status == Status::Success))
            .and_then(|interface| interface.decode(role, &outcome.output).ok());
        Self {
            output,
            events: events.iter().map(|event| decode_event((event, interface))).collect(),
        }
    }

    pub fn from_slot(interfaces: &SlotInterfaces, result: &ExecutionResult) -> Self {
        let effects =
            Self::new(interfaces.get_output_interface(), Role::Output, &result.outcome, &[]);
        Self { events: interfaces.list_events(result).map(decode_event).collect(), ..effects }
    }

    /// Returns `view` with `output_json`, and with `data_json` in each of its `events`.
    pub fn annotate(&self, view: &impl Serialize) -> Value {
        let mut value = serde_json::json!(view);
        if let Some(output) = &self.output {
            value["output_json"] = output.clone();
        }
        let views = value.get_mut("events").and_then(Value::as_array_mut).into_iter().flatten();
        for (view, (_, data)) in views.zip(&self.events) {
            data.iter().for_each(|data| view["data_json"] = data.clone());
        }
        value
    }

    /// Returns one line for each decoded part.
    pub fn format_lines(&self) -> impl Iterator<Item = String> {
        let events = self
            .events
            .iter()
            .filter_map(|(tag, data)| Some(format!("event {tag:?}: {}", data.as_ref()?)));
        self.output.iter().map(|output| format!("output: {output}")).chain(events)
    }
}

/// Prints the cause for which payloads are not decoded.
pub fn build_warning_handler(output: Output) -> Option<WarningHandler> {
    Some(Box::new(move |cause| output.print_progress(format_args!("warning: {cause}"))))
}

/// Returns the value of each payload that its module's interface describes.
pub async fn decode_payloads(
    interfaces: &mut LogInterfaces,
    entries: &[HashedEntry],
) -> CommandResult<Vec<Option<Value>>> {
    let mut values = Vec::with_capacity(entries.len());
    for entry in entries {
        let described = interfaces.describe_entry(entry).await?;
        let payload = entry.message.payload();
        values.push(described.and_then(|(interface, role)| interface.decode(role, payload).ok()));
    }
    Ok(values)
}

fn decode_event(
    (ProcessEvent { tag, data }, interface): (&ProcessEvent, Option<&Interface>),
) -> (String, Option<Value>) {
    (tag.clone(), interface.and_then(|interface| interface.decode(Role::Event(tag), data).ok()))
}
