//! Payloads that are given and shown as JSON, through the interface description of their module.

use std::collections::HashMap;
use std::time::Instant;

use anyhow::{Context, anyhow};
use serde::Serialize;
use serde_json::Value;
use veract_client::{Client, FeedRow};
use veract_interface::{Interface, JsonText, Role};
use veract_protocol::{
    Action, Bytes, ExecutionResult, Hash, HashedEntry, Outcome, ProcessEvent, ProcessId, Slot,
    Status,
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
        Self { output, events: decode_events(interface, events) }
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

/// Decodes the payloads of one process's entries, which it gets in slot order.
pub struct LogDecoder<'a> {
    client: &'a Client,
    output: Output,
    interface: Option<Interface>,
    /// Whether the module may have changed since `interface` was read.
    is_stale: bool,
    /// Set after a failed read. The delay keeps an outage from costing a timeout for each entry.
    retry_at: Option<Instant>,
}

impl<'a> LogDecoder<'a> {
    pub fn new(client: &'a Client, output: Output) -> Self {
        Self { client, output, interface: None, is_stale: true, retry_at: None }
    }

    /// Returns the value of each payload that its module's interface describes.
    pub async fn decode_payloads(&mut self, entries: &[HashedEntry]) -> Vec<Option<Value>> {
        let mut values = Vec::with_capacity(entries.len());
        for entry in entries {
            let payload = entry.message.payload();
            let role = match entry.message.body().map(|body| body.action()) {
                Some(Action::Spawn(_)) => Some(Role::Init),
                Some(Action::Message) => Some(Role::Message),
                _ => None,
            };
            self.is_stale |= entry.message.module().is_some();
            values.push(match role.filter(|_| !payload.is_empty()) {
                Some(role) => (self.get_interface(entry.process(), entry.slot).await)
                    .and_then(|interface| interface.decode(role, payload).ok()),
                None => None,
            });
        }
        values
    }

    /// Appends the effects of consecutive `results` to `decoded`, or of a prefix if it fails. It reads
    /// their entries, because those show the upgrades.
    pub async fn decode_results(
        &mut self,
        results: &[&ExecutionResult],
        decoded: &mut Vec<DecodedEffects>,
    ) -> veract_client::Result<()> {
        let (Some(first), Some(last)) = (results.first(), results.last()) else {
            return Ok(());
        };
        let mut reader = self.client.open_log(first.process, first.slot..=last.slot);
        let mut results = results.iter();
        while let Some(page) = reader.wait_for_page().await? {
            for (entry, result) in page.entries.iter().zip(&mut results) {
                decoded.push(self.decode_result(entry, result).await);
            }
        }
        Ok(())
    }

    async fn decode_result(
        &mut self,
        entry: &HashedEntry,
        result: &ExecutionResult,
    ) -> DecodedEffects {
        let &ExecutionResult { process, slot, .. } = result;
        let mut old_events = Vec::new();
        if entry.message.module().is_some() {
            if let timer_events @ [_, ..] = get_timer_events(result) {
                old_events =
                    decode_events(self.get_interface(process, slot - 1).await, timer_events);
            }
            self.is_stale = true;
        }
        let is_message = entry.message.body().is_some_and(|body| *body.action() == Action::Message);
        decode_slot(self.get_interface(process, slot).await, result, is_message, old_events)
    }

    /// Returns the interface after `slot`. It is read again only if `is_stale`, or at `retry_at`.
    async fn get_interface(&mut self, process: ProcessId, slot: Slot) -> Option<&Interface> {
        self.is_stale |= self.retry_at.take_if(|time| *time <= Instant::now()).is_some();
        if std::mem::take(&mut self.is_stale) {
            let result = self.client.read_interface(process, Some(slot)).await;
            self.interface = result.unwrap_or_else(|error| {
                self.output.print_progress(format_args!(
                    "warning: payloads from slot {slot} on are not decoded for now: {error}"
                ));
                self.retry_at = Some(Instant::now() + self.client.timeout());
                None
            });
        }
        self.interface.as_ref()
    }
}

/// Decodes the results of many processes, with the modules that they name.
pub struct FeedDecoder<'a> {
    client: &'a Client,
    output: Output,
    interfaces: HashMap<Hash, Option<Interface>>,
    /// When each module whose download has failed is requested again.
    retry_times: HashMap<Hash, Instant>,
}

impl<'a> FeedDecoder<'a> {
    pub fn new(client: &'a Client, output: Output) -> Self {
        Self { client, output, interfaces: HashMap::new(), retry_times: HashMap::new() }
    }

    pub async fn decode_row(&mut self, row: &FeedRow) -> DecodedEffects {
        let mut old_events = Vec::new();
        if let Some(module) = row.previous_module {
            old_events =
                decode_events(self.get_interface(module).await, get_timer_events(&row.result));
        }
        decode_slot(self.get_interface(row.module).await, &row.result, row.is_message, old_events)
    }

    async fn get_interface(&mut self, module: Hash) -> Option<&Interface> {
        let is_retry_due =
            self.retry_times.get(&module).is_some_and(|time| *time <= Instant::now());
        if is_retry_due || !self.interfaces.contains_key(&module) {
            let bytes = self.client.get_blob(module).await.map_err(anyhow::Error::from);
            match bytes {
                Ok(_) => self.retry_times.remove(&module),
                Err(_) => self.retry_times.insert(module, Instant::now() + self.client.timeout()),
            };
            let interface = bytes.and_then(|bytes| Ok(Interface::from_module(&bytes)?));
            let interface = interface.unwrap_or_else(|error| {
                self.output.print_progress(format_args!(
                    "warning: the results of module {module} are not decoded: {error}"
                ));
                None
            });
            self.interfaces.insert(module, interface);
        }
        self.interfaces[&module].as_ref()
    }
}

/// The timers in an upgrade's slot ran the old module, and the migration the new one.
fn get_timer_events(result: &ExecutionResult) -> &[ProcessEvent] {
    let count = result.timers.iter().map(|timer| usize::from(timer.event_count)).sum();
    result.events.get(..count).unwrap_or_default()
}

/// `old_events` are the first events of `result`, which another module has emitted.
fn decode_slot(
    interface: Option<&Interface>,
    result: &ExecutionResult,
    is_message: bool,
    old_events: Vec<(String, Option<Value>)>,
) -> DecodedEffects {
    let new_events = &result.events[old_events.len()..];
    let mut effects = DecodedEffects::new(interface, Role::Output, &result.outcome, new_events);
    effects.events.splice(..0, old_events);
    effects.output.take_if(|_| !is_message);
    effects
}

fn decode_events(
    interface: Option<&Interface>,
    events: &[ProcessEvent],
) -> Vec<(String, Option<Value>)> {
    let decode_event = |ProcessEvent { tag, data }: &ProcessEvent| {
        (tag.clone(), interface.and_then(|interface| interface.decode(Role::Event(tag), data).ok()))
    };
    events.iter().map(decode_event).collect()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use veract_protocol::{Parameters, Registry, testing::build_genesis};

    use super::*;

    #[tokio::test]
    async fn feed_decoder_requests_a_module_again_after_a_timeout() {
        const TIMEOUT: Duration = Duration::from_millis(200);
        let silent_node = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut genesis = build_genesis(Parameters::default(), 1, 3, 1);
        for node in &mut genesis.nodes {
            node.address = silent_node.local_addr().unwrap().to_string();
        }
        let client = Client::new(Registry::new(genesis).unwrap()).with_timeout(TIMEOUT);
        let mut decoder = FeedDecoder::new(&client, Output { json: true });
        for attempt in 0..2 {
            let started_at = Instant::now();
            assert!(decoder.get_interface(Hash::ZERO).await.is_none());
            assert!(started_at.elapsed() >= TIMEOUT / 2, "attempt {attempt} made no request");
            tokio::time::sleep(TIMEOUT).await;
        }
    }
}
