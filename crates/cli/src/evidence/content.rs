//! Payloads and outputs in words, through the interface descriptions of their modules.

use std::collections::BTreeMap;

use serde_json::Value;
use veract_gateway::view::decode_text;
use veract_interface::{Interface, Role};
use veract_protocol::{Action, Bytes, Hash, Message, Slot, Status};
use veract_verifier::Excerpt;

use super::auction::describe_auction_message;
use crate::display::{format_bytes, format_status};

pub struct Decoder(BTreeMap<Hash, Interface>);

impl Decoder {
    pub fn new(modules: &BTreeMap<Hash, Bytes>) -> Self {
        let parse_interface =
            |(hash, bytes): (&Hash, &Bytes)| Some((*hash, Interface::from_module(bytes).ok()??));
        Self(modules.iter().filter_map(parse_interface).collect())
    }

    fn decode_bytes(&self, module: Option<Hash>, role: Role, bytes: &[u8]) -> Option<Value> {
        self.0.get(&module?)?.decode(role, bytes).ok()
    }

    pub fn decode_payload(&self, message: &Message, module: Option<Hash>) -> Option<Value> {
        match message.body()?.action() {
            Action::Message => self.decode_bytes(module, Role::Message, message.payload()),
            Action::Spawn(spawn) => {
                self.decode_bytes(Some(spawn.module), Role::Init, message.payload())
            }
            _ => None,
        }
    }

    /// Describes all of `message`, which `module` executed.
    pub fn describe_message(&self, message: &Message, module: Option<Hash>) -> String {
        let Some(body) = message.body() else { return "a timer".to_owned() };
        let payload = match self.decode_payload(message, module) {
            Some(value) => format!("the value {value}"),
            None if body.payload.is_empty() => "no payload".to_owned(),
            None => match decode_text(&body.payload) {
                Some(text) => format!("the text {}", Value::from(text)),
                None => format!("the bytes {}", format_bytes(&body.payload)),
            },
        };
        let action = match body.action() {
            Action::Message => return describe_auction_message(message, module).unwrap_or(payload),
            Action::Spawn(spawn) => match spawn.controller {
                Some(controller) => {
                    format!("a spawn of module {} under controller {controller}", spawn.module)
                }
                None => format!("a spawn of module {}", spawn.module),
            },
            Action::Upgrade(module) => format!("an upgrade to module {module}"),
            Action::SetController(Some(controller)) => {
                format!("a change of controller to {controller}")
            }
            Action::SetController(None) => "the removal of the controller".to_owned(),
            Action::Retire => "a retirement".to_owned(),
            Action::Reply { status, .. } => {
                format!("a reply with status {}", format_status(*status))
            }
        };
        if body.payload.is_empty() { action } else { format!("{action}, with {payload}") }
    }

    /// `module` is `None` unless the slot ran that module's message handler.
    pub fn describe_outcome(
        &self,
        module: Option<Hash>,
        slot: Slot,
        status: Status,
        output: &Excerpt,
    ) -> String {
        let (text, omission) = (format_bytes(&output.bytes), output.format_omission());
        if status == Status::Deferred {
            return format!("deferred in slot {slot}, to run in a later one");
        }
        if status == Status::NotSpawnedYet {
            return format!(
                "had no code in slot {slot}; the message is kept, and runs if a process spawns that id, which this report does not cover"
            );
        }
        if status.is_failure() {
            return format!("failed in slot {slot} ({}) {text}{omission}", format_status(status));
        }
        let value =
            output.get_whole().and_then(|bytes| self.decode_bytes(module, Role::Output, bytes));
        match value {
            _ if output.size == 0 => format!("executed in slot {slot}, without output"),
            Some(value) => format!("{value}, in slot {slot}"),
            None if decode_text(&output.bytes).is_some() => {
                format!("{}{omission}, in slot {slot}", Value::from(text))
            }
            None => format!("{text}{omission}, in slot {slot}"),
        }
    }
}
