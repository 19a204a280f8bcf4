//! Turns a command's input into a message. A spawn's shard and the encoding of JSON also depend on
//! the network, which may have changed when the command is repeated.

use anyhow::anyhow;
use veract_client::Client;
use veract_interface::{Interface, Role};
use veract_protocol::{Body, Bytes, Creator, Hash, ProcessId, Registry, ShardId, Spawn, encode};

use crate::failure::{Classify, CommandResult};
use crate::json_payload::{encode_value, require_interface};

/// What a message takes from the state of the network.
#[derive(Clone, Copy, PartialEq, Eq)]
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
    /// The interface of `module` encodes `value`; by default that of the process's current module.
    Json {
        process: ProcessId,
        value: veract_interface::JsonText,
        module: Option<Hash>,
    },
    Spawn {
        spawn: Spawn,
        payload: Bytes,
        scheduler: Option<String>,
        shard: Option<ShardId>,
        committee_size: Option<u8>,
    },
}

pub struct Content {
    pub target: ProcessId,
    pub body: Body,
    /// Present if it has encoded the payload.
    pub interface: Option<Interface>,
}

impl MessageTemplate {
    pub fn encode(&self) -> Vec<u8> {
        match self {
            Self::Body(process, body) => encode(&(0_u8, process, body)),
            Self::Json { process, value, module } => {
                encode(&(1_u8, process, value.as_str(), module))
            }
            Self::Spawn { spawn, payload, scheduler, shard, committee_size } => {
                let body = Body::from_spawn(spawn.clone(), payload.clone());
                encode(&(2_u8, body, scheduler, shard)).into_iter().chain(*committee_size).collect()
            }
        }
    }

    /// `seed` selects among the shards, or among the home shards of a scheduler.
    pub async fn find_current_binding(&self, client: &Client, seed: u64) -> CommandResult<Binding> {
        Ok(match self {
            Self::Body(..) => Binding::None,
            Self::Json { module: Some(module), .. } => Binding::Module(*module),
            Self::Json { process, .. } => {
                client.find_module(*process, None).await?.map_or(Binding::None, Binding::Module)
            }
            Self::Spawn { shard: Some(shard), .. } => Binding::Shard(*shard),
            Self::Spawn { committee_size: Some(size), .. } => {
                Binding::Shard(client.resolve_committee_shard(*size, seed).await?)
            }
            Self::Spawn { scheduler, .. } => {
                Binding::Shard(client.resolve_shard(scheduler.as_deref(), seed).await?)
            }
        })
    }

    /// Returns the binding for a `nonce` of the caller's choice. It refuses one that the network can
    /// change, because an earlier copy with other bytes may still be in flight.
    pub async fn find_fixed_binding(&self, client: &Client, nonce: u64) -> CommandResult<Binding> {
        if let Self::Spawn { scheduler: None, shard: None, committee_size: None, .. } = self {
            let shard_count = client.registry().genesis().parameters.shard_count;
            return Ok(Binding::Shard(ShardId((nonce % u64::from(shard_count)) as u16)));
        }
        let (option, change) = match (self, self.find_current_binding(client, nonce).await?) {
            (Self::Json { process, module: None, .. }, Binding::Module(module))
                if !process.is_immutable() =>
            {
                (format!("--interface {module}"), "an upgrade would encode the payload differently")
            }
            (Self::Spawn { shard: None, .. }, Binding::Shard(shard)) => (
                format!("--shard {shard}"),
                "a change of schedulers or lanes would choose another shard",
            ),
            (_, binding) => return Ok(binding),
        };
        Err(anyhow!(
            "nothing was sent: a retry with this --nonce could run twice, because {change}. For a \
             new message, add {option} to every attempt"
        ))
        .or_invalid_input()
    }

    pub async fn build_content(
        &self,
        client: &Client,
        binding: Binding,
        nonce: u64,
    ) -> CommandResult<Content> {
        let (target, body, interface) = match self {
            Self::Body(process, body) => (*process, body.clone(), None),
            Self::Json { process, value, .. } => {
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
                let Binding::Shard(shard) = binding else {
                    return Err(anyhow!("--nonce {nonce} names no shard")).or_invalid_input();
                };
                let creator = Creator::Key { key: spawn.owner, nonce };
                let process = spawn.derive_process_id(shard, creator, payload);
                (process, Body::from_spawn(spawn.clone(), payload.clone()), None)
            }
        };
        Ok(Content { target, body, interface })
    }
}
