//! Interface descriptions: the types of a module's payloads, stored in one of its custom sections.
//! With one, a client converts between JSON and the binary encoding. `docs/interfaces.md` specifies both.

mod compatibility;
mod decode;
mod display;
mod encode;
mod json;
mod number;
mod types;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use serde_json::Value;
use wasmparser::{Parser, Payload};

pub use compatibility::{IncompatibleUpgrade, check_upgrade};
pub use json::{BYTES_MEMBER_NAME, JsonText};
pub use types::Type;

/// The name of the custom section.
pub const SECTION_NAME: &str = "veract:interface";
/// Version 2 adds the types `char`, `set` and `map`.
const VERSION: u64 = 2;
const MAX_SECTION_BYTES: usize = 256 << 10;

/// A description or value that is refused, with the path and the cause.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{}: {}", escape_line_breaks(.path), escape_line_breaks(.cause))]
pub struct InterfaceError {
    /// Such as `message.Bid.amount`.
    path: String,
    cause: String,
}

/// A module chooses its names, which must not add lines to an error.
fn escape_line_breaks(text: &str) -> String {
    text.replace('\n', "\\n")
}

type Result<T> = std::result::Result<T, InterfaceError>;

impl InterfaceError {
    /// Keeps the start of `cause`, which may quote a megabyte of input.
    fn new(cause: impl ToString) -> Self {
        Self { path: String::new(), cause: cause.to_string().chars().take(400).collect() }
    }

    /// Returns the same error as seen from the parent of `name`.
    fn within(self, name: impl std::fmt::Display) -> Self {
        let separator = if self.path.is_empty() { "" } else { "." };
        Self { path: format!("{name}{separator}{}", self.path), ..self }
    }
}

/// Whether an upgrade can take the state of `module`.
pub fn can_export_state(module: &[u8]) -> bool {
    implements_method(module, "export_state", "write_state")
}

/// Whether an upgrade to `module` can succeed.
pub fn can_migrate(module: &[u8]) -> bool {
    implements_method(module, "migrate", "read_state_size")
}

/// Whether `module` imports the `host_function` that `method` needs. The guest SDK always does, but it
/// links the error text of a default method only if that is used.
fn implements_method(module: &[u8], method: &str, host_function: &str) -> bool {
    let has_import =
        Parser::new(0).parse_all(module).map_while(std::result::Result::ok).any(|payload| {
            let Payload::ImportSection(section) = payload else { return false };
            section.into_imports().flatten().any(|import| import.name == host_function)
        });
    let error = format!("this process does not implement {method}");
    has_import && !module.windows(error.len()).any(|bytes| bytes == error.as_bytes())
}

/// What a payload is for.
#[derive(Clone, Copy, Debug)]
pub enum Role<'a> {
    Init,
    Message,
    /// The output of a successful message.
    Output,
    Query,
    /// The output of the successful query with this payload.
    Answer(&'a [u8]),
    /// The data of an event with this tag.
    Event(&'a str),
}

/// A valid description. A payload without a type is plain bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(transparent)]
pub struct Interface(Description);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Description {
    version: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    init: Option<Type>,
    #[serde(skip_serializing_if = "Option::is_none")]
    message: Option<Type>,
    #[serde(skip_serializing_if = "Option::is_none")]
    output: Option<Type>,
    #[serde(skip_serializing_if = "Option::is_none")]
    query: Option<Type>,
    /// By the name of a variant of `query`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    answers: BTreeMap<String, Type>,
    /// By tag.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    events: BTreeMap<String, Type>,
}

impl Interface {
    /// Returns the description in `module`, if it has one. It does not validate the module.
    pub fn from_module(module: &[u8]) -> Result<Option<Self>> {
        Self::find_section(module)?.map(Self::parse).transpose()
    }

    /// Returns the contents of the custom section of `module`, without parsing them.
    pub fn find_section(module: &[u8]) -> Result<Option<&[u8]>> {
        let payloads = Parser::new(0).parse_all(module).map_while(std::result::Result::ok);
        let mut sections = payloads.filter_map(|payload| match payload {
            Payload::CustomSection(section) if section.name() == SECTION_NAME => {
                Some(section.data())
            }
            _ => None,
        });
        match (sections.next(), sections.next()) {
            (section, None) => Ok(section),
            _ => Err(InterfaceError::new("the module has two such sections").within(SECTION_NAME)),
        }
    }

    /// Parses and checks the contents of the custom section.
    pub fn parse(section: &[u8]) -> Result<Self> {
        Description::parse(section).map(Self).map_err(|error| error.within(SECTION_NAME))
    }

    /// Returns the payload for `value`. For a user's text use [`Self::encode_text`], because parsing
    /// it into a `Value` rounds numbers and drops repeated keys.
    pub fn encode(&self, role: Role, value: &Value) -> Result<Vec<u8>> {
        self.encode_text(role, &value.to_string().parse().map_err(InterfaceError::new)?)
    }

    /// Returns the payload for `text`, or refuses it if the payload would mean anything else.
    pub fn encode_text(&self, role: Role, text: &JsonText) -> Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.convert(role, |value_type| {
            encode::encode_value(value_type, text.get_root(), encode::ItemOrder::Given, &mut bytes)
        })?;
        Ok(bytes)
    }

    /// Returns the value of `payload`, which must hold exactly one.
    pub fn decode(&self, role: Role, payload: &[u8]) -> Result<Value> {
        self.convert(role, |value_type| decode::decode_payload(value_type, payload))
    }

    /// Like [`Self::decode`], and also returns the type of the value.
    pub fn decode_with_type(&self, role: Role, payload: &[u8]) -> Result<(Value, &Type)> {
        self.convert(role, |value_type| {
            Ok((decode::decode_payload(value_type, payload)?, value_type))
        })
    }

    fn convert<'a, T>(
        &'a self,
        role: Role,
        convert: impl FnOnce(&'a Type) -> Result<T>,
    ) -> Result<T> {
        let Description { init, message, output, query, answers, events, .. } = &self.0;
        let (name, value_type) = match role {
            Role::Init => ("init", init.as_ref()),
            Role::Message => ("message", message.as_ref()),
            Role::Output => ("output", output.as_ref()),
            Role::Query => ("query", query.as_ref()),
            Role::Event(tag) => ("event", events.get(tag)),
            Role::Answer(payload) => {
                let query = self.decode(Role::Query, payload)?;
                let variant = query.as_str().or_else(|| Some(query.as_object()?.keys().next()?));
                ("answer", variant.and_then(|name| answers.get(name)))
            }
        };
        let value_type =
            value_type.ok_or_else(|| InterfaceError::new("the interface has no type for it"));
        value_type.and_then(convert).map_err(|error| error.within(name))
    }
}

impl Description {
    fn parse(section: &[u8]) -> Result<Self> {
        #[derive(Deserialize)]
        struct Versioned {
            version: u64,
        }
        if section.len() > MAX_SECTION_BYTES {
            let size = section.len();
            return Err(InterfaceError::new(format!(
                "size is {size} bytes, above the limit of {MAX_SECTION_BYTES}"
            )));
        }
        let Versioned { version } = serde_json::from_slice(section).map_err(InterfaceError::new)?;
        if !(1..=VERSION).contains(&version) {
            return Err(InterfaceError::new(format!(
                "version is {version}, expected 1 to {VERSION}"
            )));
        }
        let description: Self = serde_json::from_slice(section).map_err(InterfaceError::new)?;
        description.check_types()?;
        Ok(description)
    }

    fn check_types(&self) -> Result<()> {
        let Self { init, message, output, query, answers, events, .. } = self;
        for (name, value_type) in
            [("init", init), ("message", message), ("output", output), ("query", query)]
        {
            value_type
                .iter()
                .try_for_each(|value_type| value_type.check(1))
                .map_err(|error| error.within(name))?;
        }
        for (name, types) in [("answers", answers), ("events", events)] {
            types::check_members(types.iter(), 1).map_err(|error| error.within(name))?;
        }
        let variants = if let Some(Type::Enum(variants)) = query { &variants[..] } else { &[] };
        let variant_names: BTreeSet<_> = variants.iter().map(|(name, _)| name).collect();
        match answers.keys().find(|name| !variant_names.contains(name)) {
            Some(name) => Err(InterfaceError::new(format!("{name:?} is not a variant of query"))
                .within("answers")),
            None => Ok(()),
        }
    }
}
