//! Messages: what clients, processes and timers send to a process.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    CascadeId, Domain, Hash, MessageId, NetworkId, Payload, ProcessId, PublicKey, Result,
    SecretKey, ShardId, Signature, Slot, Timestamp, VM_VERSION, ensure, hash_value, hash_values,
    limits::{MAX_FUEL_PER_MESSAGE, MAX_MEMORY_PAGES, MAX_PAYLOAD_BYTES, check_limit},
};

/// Resource limits of a process, fixed at spawn.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProcessLimits {
    /// In WebAssembly pages of 64 KiB.
    pub memory_pages: u32,
    pub fuel_per_message: u64,
}

impl Default for ProcessLimits {
    fn default() -> Self {
        Self { memory_pages: MAX_MEMORY_PAGES, fuel_per_message: 2_000_000_000 }
    }
}

/// Who spawns a process, with the values that make the spawn unique.
#[derive(Clone, Copy, Debug, BorshSerialize)]
pub enum Creator {
    Key { key: PublicKey, nonce: u64 },
    Process { process: ProcessId, slot: Slot, outbox_index: u16 },
}

/// The parameters of a new process.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Spawn {
    pub module: Hash,
    pub vm_version: u8,
    pub limits: ProcessLimits,
    /// The client key that spawned this process or its first ancestor. Fairness is per owner.
    pub owner: PublicKey,
}

impl Spawn {
    pub fn new(module: Hash, owner: PublicKey) -> Self {
        Self { module, vm_version: VM_VERSION, limits: ProcessLimits::default(), owner }
    }

    pub fn derive_process_id(&self, shard: ShardId, creator: Creator, payload: &[u8]) -> ProcessId {
        ProcessId::new(shard, hash_value(Domain::ProcessId, &(creator, self, payload)))
    }
}

/// The content of a message. With `spawn`, `payload` is the new process's init payload.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Body {
    pub spawn: Option<Box<Spawn>>,
    pub payload: Payload,
}

impl Body {
    pub fn from_payload(payload: impl Into<Payload>) -> Self {
        Self { spawn: None, payload: payload.into() }
    }

    fn validate(&self, target: ProcessId, creator: Creator) -> Result<()> {
        check_limit("payload size in bytes", self.payload.len(), MAX_PAYLOAD_BYTES)?;
        let Some(spawn) = &self.spawn else { return Ok(()) };
        ensure!(
            spawn.vm_version == VM_VERSION,
            Malformed,
            "unknown vm_version {}",
            spawn.vm_version
        );
        check_limit("memory_pages", spawn.limits.memory_pages, MAX_MEMORY_PAGES)?;
        check_limit("fuel_per_message", spawn.limits.fuel_per_message, MAX_FUEL_PER_MESSAGE)?;
        if let Creator::Key { key, .. } = creator {
            ensure!(spawn.owner == key, Malformed, "owner {} is not the sender {key}", spawn.owner);
        }
        let expected = spawn.derive_process_id(target.shard(), creator, &self.payload);
        ensure!(target == expected, Malformed, "spawn target is {target}, expected {expected}");
        Ok(())
    }
}

/// A message signed by a client key. The signature covers the message id.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ClientMessage {
    pub sender: PublicKey,
    pub target: ProcessId,
    pub nonce: u64,
    pub expires_at: Timestamp,
    pub body: Body,
    pub signature: Signature,
}

impl ClientMessage {
    pub fn sign(
        network_id: NetworkId,
        key: &SecretKey,
        target: ProcessId,
        nonce: u64,
        expires_at: Timestamp,
        body: Body,
    ) -> Self {
        let (sender, signature) = (key.public_key(), Signature([0; 64]));
        let mut message = Self { sender, target, nonce, expires_at, body, signature };
        message.signature = key.sign(network_id, message.compute_id().into());
        message
    }

    pub fn compute_id(&self) -> MessageId {
        MessageId(hash_value(Domain::ClientMessage, &self.content()).0)
    }

    /// Everything but the signature.
    fn content(&self) -> impl BorshSerialize {
        (&self.sender, &self.target, self.nonce, self.expires_at, &self.body)
    }

    /// Checks the rules that need neither a signature nor any state.
    pub fn validate(&self, shard_count: u16) -> Result<()> {
        check_shard(self.target, shard_count)?;
        self.body.validate(self.target, Creator::Key { key: self.sender, nonce: self.nonce })
    }
}

/// A message from a process's outbox.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Delivery {
    pub source: ProcessId,
    pub source_slot: Slot,
    /// Index in the outbox of `source_slot`, from 0.
    pub outbox_index: u16,
    pub target: ProcessId,
    /// Position on the channel from `source` to the shard of `target`, from 1.
    pub sequence: u64,
    pub cascade: CascadeId,
    pub body: Body,
}

/// The message that wakes an idle process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Timer {
    pub process: ProcessId,
    /// The slot whose execution set the timer.
    pub source_slot: Slot,
    pub wake_time: Timestamp,
}

/// A position that the log of `target_shard` fills at most once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash)]
pub struct ChannelPosition {
    pub source: ProcessId,
    pub target_shard: ShardId,
    pub is_timer: bool,
    /// A delivery's `sequence` or a timer's `source_slot`.
    pub sequence: u64,
}

/// Anything that takes a slot.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Client(Box<ClientMessage>),
    Delivery(Delivery),
    Timer(Timer),
}

impl Message {
    pub fn target(&self) -> ProcessId {
        match self {
            Self::Client(message) => message.target,
            Self::Delivery(delivery) => delivery.target,
            Self::Timer(timer) => timer.process,
        }
    }

    /// The process whose committee attests this message; `None` for a client message.
    pub fn source(&self) -> Option<ProcessId> {
        match self {
            Self::Client(_) => None,
            Self::Delivery(delivery) => Some(delivery.source),
            Self::Timer(timer) => Some(timer.process),
        }
    }

    /// Returns `None` for a client message.
    pub fn get_channel_position(&self) -> Option<ChannelPosition> {
        let (is_timer, sequence) = match self {
            Self::Client(_) => return None,
            Self::Delivery(delivery) => (false, delivery.sequence),
            Self::Timer(timer) => (true, timer.source_slot),
        };
        Some(ChannelPosition {
            source: self.source()?,
            target_shard: self.target().shard(),
            is_timer,
            sequence,
        })
    }

    /// The lowest timestamp that this message's entry may have: a timer's wake time, otherwise 0.
    pub fn minimum_timestamp(&self) -> Timestamp {
        match self {
            Self::Timer(timer) => timer.wake_time,
            _ => 0,
        }
    }

    pub fn body(&self) -> Option<&Body> {
        match self {
            Self::Client(message) => Some(&message.body),
            Self::Delivery(delivery) => Some(&delivery.body),
            Self::Timer(_) => None,
        }
    }

    pub fn payload(&self) -> &[u8] {
        self.body().map_or(&[], |body| &body.payload)
    }

    pub fn spawn(&self) -> Option<&Spawn> {
        self.body()?.spawn.as_deref()
    }

    /// Returns the approximate size of this message's entry, for queue and batch budgets.
    pub fn estimate_size(&self) -> usize {
        256 + self.payload().len()
    }

    pub fn compute_id(&self) -> MessageId {
        MessageId(hash_value(self.domain(), &MessageContent(self)).0)
    }

    /// Returns [`Message::compute_id`] of each of `messages`, in less time.
    pub fn compute_ids<'a>(messages: impl ExactSizeIterator<Item = &'a Self>) -> Vec<Hash> {
        hash_values(messages.map(|message| (message.domain(), MessageContent(message))))
    }

    fn domain(&self) -> Domain {
        match self {
            Self::Client(_) => Domain::ClientMessage,
            Self::Delivery(_) => Domain::Delivery,
            Self::Timer(_) => Domain::Timer,
        }
    }

    /// Returns the cascade that this message, whose id is `message_id`, starts or continues.
    pub fn get_cascade(&self, message_id: MessageId) -> CascadeId {
        match self {
            Self::Delivery(delivery) => delivery.cascade,
            _ => CascadeId::new(self.target(), message_id),
        }
    }

    /// Checks the rules that need neither a signature nor any state.
    pub fn validate(&self, shard_count: u16) -> Result<()> {
        for process in [Some(self.target()), self.source()].into_iter().flatten() {
            check_shard(process, shard_count)?;
        }
        match self {
            Self::Client(message) => message.validate(shard_count),
            Self::Delivery(Delivery {
                source, source_slot, outbox_index, target, body, ..
            }) => {
                let (process, slot, outbox_index) = (*source, *source_slot, *outbox_index);
                body.validate(*target, Creator::Process { process, slot, outbox_index })
            }
            Self::Timer(_) => Ok(()),
        }
    }
}

/// Encodes what a message's id covers.
struct MessageContent<'a>(&'a Message);

impl BorshSerialize for MessageContent<'_> {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        match self.0 {
            Message::Client(message) => message.content().serialize(writer),
            Message::Delivery(delivery) => delivery.serialize(writer),
            Message::Timer(timer) => timer.serialize(writer),
        }
    }
}

fn check_shard(process: ProcessId, shard_count: u16) -> Result<()> {
    if process.shard().0 < shard_count {
        Ok(())
    } else {
        Err(crate::Error::UnknownProcess(process))
    }
}

impl From<ClientMessage> for Message {
    fn from(message: ClientMessage) -> Self {
        Self::Client(Box::new(message))
    }
}
