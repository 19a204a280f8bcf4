//! Messages: what clients, processes and timers send to a process.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Body, CascadeId, Creator, Domain, Hash, MessageId, NetworkId, ProcessId, PublicKey, Result,
    SecretKey, ShardId, Signature, Slot, Spawn, Timestamp, hash_value,
};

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

impl ChannelPosition {
    /// No process is in this shard, because a shard count has 16 bits.
    const CORRECTION_SHARD: ShardId = ShardId(u16::MAX);

    /// Returns the position of the correction with `message_id`: the only one of a channel whose
    /// source is derived from that id. So the state that admits a delivery once does so for a correction.
    pub fn for_correction(target_shard: ShardId, message_id: MessageId) -> Self {
        let source = ProcessId::new(Self::CORRECTION_SHARD, message_id.into());
        Self { source, target_shard, is_timer: false, sequence: 1 }
    }

    pub fn is_correction(&self) -> bool {
        self.source.shard() == Self::CORRECTION_SHARD
    }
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

    /// Like [`Self::get_channel_position`], for a message with `message_id` that may be a correction.
    pub fn get_filled_position(
        &self,
        message_id: MessageId,
        is_correction: bool,
    ) -> Option<ChannelPosition> {
        match is_correction {
            true => Some(ChannelPosition::for_correction(self.target().shard(), message_id)),
            false => self.get_channel_position(),
        }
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
        self.body()?.spawn()
    }

    /// The module of a spawn or upgrade.
    pub fn module(&self) -> Option<Hash> {
        self.body()?.module()
    }

    /// Returns the approximate size of this message's entry, for queue and batch budgets.
    pub fn estimate_size(&self) -> usize {
        256 + self.body().map_or(0, Body::count_variable_bytes)
    }

    pub fn compute_id(&self) -> MessageId {
        MessageId(hash_value(self.domain(), &MessageContent(self)).0)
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
