//! The content of a client message or delivery.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize, de::EnumExt};
use bytes::Bytes;

use crate::{
    Controller, Creator, Hash, Payload, ProcessId, Result, Spawn, Status, Timestamp, ensure,
    limits::{
        MAX_ATTACHMENT_BYTES, MAX_FUEL_PER_MESSAGE, MAX_MEMORY_PAGES, MAX_PAYLOAD_BYTES,
        check_limit,
    },
};

/// The first byte of a body that has a [`ReplyRequest`]. No [`Action`] has this tag.
const REPLY_REQUEST_TAG: u8 = 0x80;
/// The first byte of a body that has a [`Deferral`], which precedes any request.
const DEFERRAL_TAG: u8 = 0x81;

/// What a message asks of its target.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Action {
    Message,
    /// The payload is the init payload.
    Spawn(Spawn),
    /// Replaces the module. The payload is the argument of the migration.
    Upgrade(Hash),
    /// `None` makes the process immutable.
    SetController(Option<Controller>),
    /// Discards the memory and the timers. Every later message fails.
    Retire,
    /// The outcome of a message that had a [`ReplyRequest`]. The payload is its output.
    Reply {
        status: Status,
        attachment: Bytes,
    },
}

impl Action {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Message => "message",
            Self::Spawn(_) => "spawn",
            Self::Upgrade(_) => "upgrade",
            Self::SetController(_) => "set_controller",
            Self::Retire => "retire",
            Self::Reply { .. } => "reply",
        }
    }
}

/// Makes the target's VM send the outcome of the message back, whatever the target's code does.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplyRequest {
    pub is_failure_only: bool,
    /// The reply repeats it.
    pub attachment: Bytes,
}

/// Marks the copy of a message that the VM sends to the message's own target, to handle it later.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Deferral {
    /// The sender of the original, whom the guest sees and a reply reaches.
    pub sender: Controller,
    /// The message's position in its queue of deferred messages.
    pub sequence: u64,
    /// That of the original's slot. The guest sees it, and only the timers that were due then fire before the copy.
    pub timestamp: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Header {
    deferral: Option<Deferral>,
    reply_request: Option<ReplyRequest>,
    action: Action,
}

/// The content of a message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Body {
    /// `None` exactly for [`Action::Message`] without a reply request or deferral, which needs no allocation.
    header: Option<Box<Header>>,
    pub payload: Payload,
}

impl Body {
    pub fn new(action: Action, payload: impl Into<Payload>) -> Self {
        let is_plain = matches!(action, Action::Message);
        let header = (!is_plain).then(|| Header::new(action));
        Self { header, payload: payload.into() }
    }

    #[inline]
    pub fn from_payload(payload: impl Into<Payload>) -> Self {
        Self { header: None, payload: payload.into() }
    }

    pub fn from_spawn(spawn: Spawn, payload: impl Into<Payload>) -> Self {
        Self::new(Action::Spawn(spawn), payload)
    }

    pub fn set_reply_request(&mut self, request: ReplyRequest) {
        self.get_or_create_header().reply_request = Some(request);
    }

    pub fn set_deferral(&mut self, deferral: Deferral) {
        self.get_or_create_header().deferral = Some(deferral);
    }

    fn get_or_create_header(&mut self) -> &mut Header {
        self.header.get_or_insert_with(|| Header::new(Action::Message))
    }

    #[inline]
    pub fn deferral(&self) -> Option<Deferral> {
        self.header.as_ref()?.deferral
    }

    /// Whether it is only a payload.
    #[inline]
    pub fn is_plain(&self) -> bool {
        self.header.is_none()
    }

    /// Whether only the target's controller may send it.
    pub fn is_control(&self) -> bool {
        matches!(self.action(), Action::Upgrade(_) | Action::SetController(_) | Action::Retire)
    }

    #[inline]
    pub fn is_upgrade(&self) -> bool {
        matches!(self.action(), Action::Upgrade(_))
    }

    #[inline]
    pub fn action(&self) -> &Action {
        self.header.as_ref().map_or(&Action::Message, |header| &header.action)
    }

    #[inline]
    pub fn reply_request(&self) -> Option<&ReplyRequest> {
        self.header.as_ref()?.reply_request.as_ref()
    }

    #[inline]
    pub fn spawn(&self) -> Option<&Spawn> {
        if let Action::Spawn(spawn) = self.action() { Some(spawn) } else { None }
    }

    /// The module of a spawn or upgrade.
    #[inline]
    pub fn module(&self) -> Option<Hash> {
        match self.action() {
            Action::Spawn(Spawn { module, .. }) | Action::Upgrade(module) => Some(*module),
            _ => None,
        }
    }

    /// The attachment of a reply or reply request.
    #[inline]
    pub fn attachment(&self) -> Option<&Bytes> {
        match self.action() {
            Action::Reply { attachment, .. } => Some(attachment),
            _ => Some(&self.reply_request()?.attachment),
        }
    }

    /// Returns the size of the payload and the attachment.
    #[inline]
    pub fn count_variable_bytes(&self) -> usize {
        self.payload.len() + self.attachment().map_or(0, Bytes::len)
    }

    pub(crate) fn validate(&self, target: ProcessId, creator: Creator) -> Result<()> {
        check_limit("payload size in bytes", self.payload.len(), MAX_PAYLOAD_BYTES)?;
        if self.deferral().is_some() {
            ensure!(
                matches!(creator, Creator::Process { process, .. } if process == target)
                    && self.spawn().is_none(),
                Malformed,
                "a deferred copy must be from a process to itself, and no spawn"
            );
        }
        if let Some(attachment) = self.attachment() {
            check_limit("attachment size in bytes", attachment.len(), MAX_ATTACHMENT_BYTES)?;
            ensure!(
                matches!(creator, Creator::Process { .. }),
                Malformed,
                "a client message cannot be a reply or request one"
            );
            ensure!(
                self.reply_request().is_none() || !matches!(self.action(), Action::Reply { .. }),
                Malformed,
                "a reply cannot request a reply"
            );
        }
        let Some(spawn) = self.spawn() else { return Ok(()) };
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

impl BorshSerialize for Body {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match &self.header {
            None => 0_u8.serialize(writer)?,
            Some(header) => header.write_to(writer)?,
        }
        self.payload.serialize(writer)
    }
}

impl BorshDeserialize for Body {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let header = match u8::deserialize_reader(reader)? {
            0 => None,
            tag => Some(Header::read_from(reader, tag)?),
        };
        Ok(Self { header, payload: Payload::deserialize_reader(reader)? })
    }
}

impl Header {
    fn new(action: Action) -> Box<Self> {
        Box::new(Self { deferral: None, reply_request: None, action })
    }

    #[cold]
    fn write_to(&self, writer: &mut impl io::Write) -> io::Result<()> {
        if let Some(deferral) = &self.deferral {
            (DEFERRAL_TAG, deferral).serialize(writer)?;
        }
        if let Some(request) = &self.reply_request {
            (REPLY_REQUEST_TAG, request).serialize(writer)?;
        }
        self.action.serialize(writer)
    }

    /// Reads the header whose first byte was `tag`.
    #[cold]
    fn read_from(reader: &mut impl io::Read, tag: u8) -> io::Result<Box<Self>> {
        let (deferral, tag) = match tag {
            DEFERRAL_TAG => {
                (Some(Deferral::deserialize_reader(reader)?), u8::deserialize_reader(reader)?)
            }
            _ => (None, tag),
        };
        let (reply_request, action) = if tag == REPLY_REQUEST_TAG {
            (Some(ReplyRequest::deserialize_reader(reader)?), Action::deserialize_reader(reader)?)
        } else {
            (None, Action::deserialize_variant(reader, tag)?)
        };
        Ok(Box::new(Self { deferral, reply_request, action }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{PublicKey, decode, encode};

    const KEY: PublicKey = PublicKey([1; 32]);
    const PROCESS: ProcessId = ProcessId([0; 24]);

    fn add_request(mut body: Body, attachment_bytes: usize) -> Body {
        let attachment = vec![7; attachment_bytes].into();
        body.set_reply_request(ReplyRequest { is_failure_only: true, attachment });
        body
    }

    fn add_deferral(mut body: Body) -> Body {
        body.set_deferral(Deferral { sender: Controller::Key(KEY), sequence: 3, timestamp: 4 });
        body
    }

    fn build_reply() -> Body {
        Body::new(Action::Reply { status: Status::Trapped, attachment: "a".into() }, "")
    }

    #[test]
    fn every_body_round_trips() {
        let spawn = Spawn::new(Hash::ZERO, KEY);
        let controller = Some(Controller::Process(PROCESS));
        for action in [
            Action::Message,
            Action::Spawn(Spawn { controller, ..spawn.clone() }),
            Action::Spawn(spawn),
            Action::Upgrade(Hash::ZERO),
            Action::SetController(controller),
            Action::Retire,
            build_reply().action().clone(),
        ] {
            let body = Body::new(action, "payload");
            for body in [add_request(body.clone(), 3), body] {
                for body in [add_deferral(body.clone()), body] {
                    assert_eq!(decode(&encode(&body)), Ok(body));
                }
            }
        }
    }

    #[test]
    fn only_processes_send_replies_and_requests() {
        let client = Creator::Key { key: KEY, nonce: 0 };
        let process = Creator::Process { process: PROCESS, slot: 1, outbox_index: 0 };
        let other_process =
            Creator::Process { process: ProcessId([1; 24]), slot: 1, outbox_index: 0 };
        let build_request = |size| add_request(Body::from_payload(""), size);
        for (body, creator, is_valid) in [
            (build_reply(), process, true),
            (build_reply(), client, false),
            (add_request(build_reply(), 0), process, false),
            (build_request(MAX_ATTACHMENT_BYTES), process, true),
            (build_request(MAX_ATTACHMENT_BYTES + 1), process, false),
            (build_request(0), client, false),
            (add_deferral(build_reply()), process, true),
            (add_deferral(Body::from_payload("")), client, false),
            (add_deferral(Body::from_payload("")), other_process, false),
            (add_deferral(Body::new(Action::Retire, "")), process, true),
            (add_deferral(Body::new(Action::Retire, "")), other_process, false),
        ] {
            assert_eq!(body.validate(PROCESS, creator).is_ok(), is_valid, "{body:?} {creator:?}");
        }
    }
}
