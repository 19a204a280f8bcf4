//! Turns a command's input into a message. A spawn's shard and the encoding of JSON also depend on
//! the network, which may have changed when the command is repeated.

use std::collections::BTreeSet;

use veract_client::Client;
use veract_interface::{Interface, Role};
use veract_protocol::limits::{DEFAULT_TTL, MAX_TTL};
use veract_protocol::{
    Body, Bytes, Creator, Hash, ProcessId, Registry, RegistryChange, ShardId, Slot, Spawn,
    Timestamp, encode,
};

use crate::failure::{Classify, CommandResult};
use crate::json_payload::{PayloadInput, encode_value, require_interface};

/// What a message takes from the state of the network.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Binding {
    None,
    Shard(ShardId),
    /// The module whose interface encodes the payload.
    Module(Hash),
}

impl Binding {
    /// Returns every binding that any template can have had under `registry`.
    pub fn list_all(registry: &Registry) -> impl Iterator<Item = Self> {
        let shards = (0..registry.parameters().shard_count).map(ShardId).map(Self::Shard);
        [Self::None].into_iter().chain(shards).chain(registry.list_modules().map(Self::Module))
    }

    pub fn encode(self) -> Vec<u8> {
        match self {
            Self::None => Vec::new(),
            Self::Shard(shard) => encode(&shard),
            Self::Module(module) => encode(&module),
        }
    }
}

/// The part of a message that the command's arguments and files decide.
pub enum MessageTemplate {
    Body(ProcessId, Body),
    Json(ProcessId, veract_interface::JsonText),
    Spawn { spawn: Spawn, payload: Bytes, scheduler: Option<String> },
}

pub struct Content {
    pub target: ProcessId,
    pub body: Body,
    /// Present if it has encoded the payload.
    pub interface: Option<Interface>,
}

impl MessageTemplate {
    pub fn from_input(process: ProcessId, input: PayloadInput) -> Self {
        match input {
            PayloadInput::Bytes(bytes) => Self::Body(process, Body::from_payload(bytes)),
            PayloadInput::Json(value) => Self::Json(process, value),
        }
    }

    pub fn encode(&self) -> Vec<u8> {
        match self {
            Self::Body(process, body) => encode(&(0_u8, process, body)),
            Self::Json(process, value) => encode(&(1_u8, process, value.as_str())),
            Self::Spawn { spawn, payload, scheduler } => {
                encode(&(2_u8, Body::from_spawn(spawn.clone(), payload.clone()), scheduler))
            }
        }
    }

    /// `seed` selects among the home shards of a scheduler.
    pub async fn find_current_binding(&self, client: &Client, seed: u64) -> CommandResult<Binding> {
        Ok(match self {
            Self::Json(process, _) => {
                client.find_module(*process, None).await?.map_or(Binding::None, Binding::Module)
            }
            Self::Spawn { scheduler: Some(name), .. } => {
                Binding::Shard(client.resolve_shard(Some(name), seed).await?)
            }
            _ => Binding::None,
        })
    }

    /// Returns each binding that an earlier attempt with `seed` and `expires_at` can have found.
    pub async fn list_earlier_bindings(
        &self,
        client: &Client,
        seed: u64,
        expires_at: Timestamp,
    ) -> CommandResult<BTreeSet<Binding>> {
        match self {
            Self::Json(process, _) if process.is_immutable() => Ok(BTreeSet::new()),
            Self::Json(process, _) => list_modules(client, *process, expires_at).await,
            Self::Spawn { scheduler: Some(name), .. } => list_shards(client, name, seed).await,
            _ => Ok([Binding::None].into()),
        }
    }

    pub async fn build_content(
        &self,
        client: &Client,
        binding: Binding,
        nonce: u64,
    ) -> CommandResult<Content> {
        let (target, body, interface) = match self {
            Self::Body(process, body) => (*process, body.clone(), None),
            Self::Json(process, value) => {
                let interface = require_interface(match binding {
                    Binding::Module(module) => {
                        Interface::from_module(&client.get_blob(module).await?)
                            .or_invalid_input()?
                    }
                    _ => None,
                })?;
                let payload = encode_value(&interface, Role::Message, value)?;
                (*process, Body::from_payload(payload), Some(interface))
            }
            Self::Spawn { spawn, payload, .. } => {
                let shard = match binding {
                    Binding::Shard(shard) => shard,
                    _ => client.derive_shard(None, nonce)?,
                };
                let creator = Creator::Key { key: spawn.owner, nonce };
                let process = spawn.derive_process_id(shard, creator, payload);
                (process, Body::from_spawn(spawn.clone(), payload.clone()), None)
            }
        };
        Ok(Content { target, body, interface })
    }
}

/// Returns the home shard of `scheduler` that `seed` selects in each version of the registry.
async fn list_shards(
    client: &Client,
    scheduler: &str,
    seed: u64,
) -> CommandResult<BTreeSet<Binding>> {
    let current = client.get_current_registry().await?;
    let derive_shard = |registry: &Registry| {
        Client::new(registry.clone()).derive_shard(Some(scheduler), seed).ok().map(Binding::Shard)
    };
    let mut registry = Registry::new(current.genesis().clone()).or_check_failed()?;
    let mut shards = BTreeSet::from_iter(derive_shard(&registry));
    for update in client.get_registry_history(current.version()).await? {
        let known_count = (registry.version() - update.base_version) as usize;
        for record in &update.records[known_count..] {
            registry = registry.apply_record(record).or_check_failed()?;
            if matches!(
                record.change,
                RegistryChange::Membership(_) | RegistryChange::Conviction(_)
            ) {
                shards.extend(derive_shard(&registry));
            }
        }
    }
    Ok(shards)
}

/// Returns the modules that `process` may have run while a message with `expires_at` could be signed.
async fn list_modules(
    client: &Client,
    process: ProcessId,
    expires_at: Timestamp,
) -> CommandResult<BTreeSet<Binding>> {
    let start_time = expires_at.saturating_sub(MAX_TTL + DEFAULT_TTL);
    let last_slot = client.get_head(process).await?.slot;
    let (mut slot, mut end_slot) = (1, last_slot + 1);
    while slot < end_slot {
        let middle = slot.midpoint(end_slot);
        let page = client.read_log(process, middle..=middle, false).await?;
        match page.entries.first().is_some_and(|entry| entry.timestamp < start_time) {
            true => slot = middle + 1,
            false => end_slot = middle,
        }
    }
    let mut modules = BTreeSet::new();
    if slot > 1 {
        modules.extend(client.find_module(process, Some(slot - 1)).await?);
    }
    while slot <= last_slot {
        let entries = client.read_log(process, slot..=last_slot, false).await?.entries;
        modules.extend(entries.iter().filter_map(|entry| entry.message.body()?.module()));
        match entries.last().filter(|last| last.timestamp <= expires_at) {
            Some(last) => slot = last.slot + 1,
            None => slot = Slot::MAX,
        }
    }
    let registry = client.refresh_registry().await?;
    Ok(modules
        .into_iter()
        .filter(|module| registry.has_module(*module))
        .map(Binding::Module)
        .collect())
}
