//! Messages between replicas. They use Borsh, so no peer bytes reach the protobuf parser.

use std::{io, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use veract_log_store::NodePosition;
use veract_protocol::{
    Certificate, Error, GenerationNumber, Hash, HashedBlock, Height, LaneId, NodeId, RecoveryEpoch,
    Result, Signature, Term, Timestamp, encode, ensure, limits::check_limit,
};

use crate::{
    gate::PollAnswer,
    incarnation::{Incarnation, IncarnationMap},
    later_sets::{KnownSets, SetsVersion},
    log::{MAX_BATCH_BLOCKS, Position},
};

const FORMAT_VERSION: u8 = 5;
/// Bounds terms and heights, so that arithmetic on them cannot overflow.
const MAX_COUNTER: u64 = 1 << 62;

/// The sender's state, attached to every message.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Header {
    pub incarnation: Incarnation,
    pub incarnations_digest: u64,
    /// Empty in an append, and when the receiver's last message had the same digest.
    pub incarnations: IncarnationMap,
    pub wall_time: Timestamp,
    /// The time that a block would get now; 0 until the sender has led or followed a leader.
    pub block_time: Timestamp,
    pub certified_height: Height,
    /// In the log of cuts, the generation at `certified_height`.
    pub certified_generation: GenerationNumber,
    pub is_ready: bool,
    pub can_lead: bool,
    /// Whether it could lead, demoted or not. It then does so if no other replica can.
    pub is_operational: bool,
    /// Recent microseconds from a write to the handling of its fsync; 0 on an idle lane.
    pub sync_latency: u32,
    /// Microseconds in which the sender reacts and hears from a majority, as its probes measure them.
    pub delay: u32,
    pub wakeups: WakeupReport,
    pub other_roles: OtherRoles,
}

/// The microseconds for which the threads of a replica's node wait for a core.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct WakeupReport {
    #[borsh(serialize_with = "write_logarithm", deserialize_with = "read_logarithm")]
    pub latency: u32,
    /// The highest recent `latency`, which decays.
    #[borsh(serialize_with = "write_logarithm", deserialize_with = "read_logarithm")]
    pub peak: u32,
}

/// Every vote has a header, so these values take one byte, at a precision of 9%.
const STEPS_PER_DOUBLING: f64 = 8.0;

fn write_logarithm(value: &u32, writer: &mut impl io::Write) -> io::Result<()> {
    (((f64::from(*value) + 1.0).log2() * STEPS_PER_DOUBLING).round() as u8).serialize(writer)
}

fn read_logarithm(reader: &mut impl io::Read) -> io::Result<u32> {
    let step_count = u8::deserialize_reader(reader)?;
    Ok((f64::from(step_count) / STEPS_PER_DOUBLING).exp2() as u32 - 1)
}

impl Header {
    /// Returns the measure by which the sender compares with other replicas, in microseconds.
    pub fn get_latency(&self) -> u64 {
        u64::from(self.sync_latency) + u64::from(self.delay)
    }
}

/// What a replica's node leads besides the replica's own log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OtherRoles {
    /// Whether it leads a lane under cuts.
    pub leads_lane: bool,
    /// Whether it leads the other one of the log of cuts and the control lane.
    pub leads_shared_log: bool,
    /// Whether it has lost a lane for poor service, and so should get no other role for now.
    pub is_excluded: bool,
}

impl OtherRoles {
    pub(crate) fn is_empty(self) -> bool {
        self == Self::default()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum CampaignKind {
    PreElection,
    Election,
    /// An election that the leader asked for, so voters ignore its lease.
    Transfer,
}

/// A message that belongs to one Raft term. An election vote elects a leader; a vote certifies a block.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum RaftBody {
    /// The message's blocks follow `previous`.
    Append {
        previous: Position,
        certificate: Option<Arc<Certificate>>,
    },
    /// The sender durably matches the leader up to `height`.
    Acknowledgement {
        height: Height,
        votes: Vec<(Height, Signature)>,
    },
    Rejection {
        height: Height,
        hint: Position,
    },
    Heartbeat {
        certificate: Option<Arc<Certificate>>,
        needs_response: bool,
    },
    /// The sender `is_waiting` if it has the next blocks, but its application defers them.
    HeartbeatResponse {
        is_waiting: bool,
    },
    /// A large append follows, which may delay every later message by `duration` microseconds.
    LeaseExtension {
        duration: u32,
    },
    ElectionVoteRequest {
        kind: CampaignKind,
        last: Position,
    },
    ElectionVote {
        is_pre_election: bool,
        is_granted: bool,
        candidate: Incarnation,
    },
    /// `stall_move_count` is that of the receiver's [`veract_state_machine::StallHistory`].
    TimeoutNow {
        stall_move_count: u8,
    },
    /// The receiver counts as excluded for the next `duration` microseconds, also in later terms.
    Exclusion {
        duration: u64,
    },
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum Body {
    Raft {
        term: Term,
        body: RaftBody,
    },
    /// Asks the receiver to record the header's incarnation durably and to report its state.
    Poll {
        round: u64,
        sets_version: SetsVersion,
        /// The lowest recovery epoch that the receiver's node should start for the sender, or 0.
        required_epoch: RecoveryEpoch,
    },
    PollAnswer {
        incarnation: Incarnation,
        round: u64,
        answer: PollAnswer,
        /// Present if their version is above the poll's.
        later_sets: Option<Box<KnownSets>>,
    },
    /// The receiver's incarnation is below the one in the header's map.
    Superseded,
    /// Replica set `membership` is certified, and the receiver or the sender is in no set from it on.
    Removed {
        membership: u32,
    },
    RepairRequest {
        lane: LaneId,
        first_height: Height,
        last_height: Height,
    },
    /// The message's blocks are a prefix of the requested range.
    RepairResponse {
        spanning_nodes: Vec<(NodePosition, Hash)>,
    },
    /// The message encloses encoded messages instead of blocks, and its own header is unused.
    Relay(RelayBody),
    /// Asks for an answer with `sent_at`, a time on the sender's clock. Both headers are unused.
    Probe {
        sent_at: u64,
    },
    ProbeAnswer {
        sent_at: u64,
    },
    /// Precedes the answer to poll `round` if the sender is past its gate, and follows a leader or
    /// leads a quorum that is past its gates.
    Serving {
        round: u64,
    },
    Outline(OutlineBody),
}

/// A step in the transfer of an encoded [`veract_log_store::LaneOutline`].
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum OutlineBody {
    /// Leader to follower: a copy of each of these lanes that ends below its height needs the outline.
    Offer(Vec<(LaneId, Height)>),
    Request {
        lane: LaneId,
        offset: u64,
    },
    Part {
        description: OutlineDescription,
        offset: u64,
        bytes: Bytes,
    },
    /// Answers a request for a base: the refill starts at height 1.
    NoBase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct OutlineDescription {
    pub lane: LaneId,
    pub height: Height,
    /// The size and hash of the encoding.
    pub byte_count: u64,
    pub hash: Hash,
}

/// A step on the path of an append through a relay.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(crate) enum RelayBody {
    /// Leader to relay: one append, for the relay and for the nodes of both lists.
    Forward { immediate: Vec<NodeId>, deferred: Vec<NodeId> },
    /// Relay to follower: appends of `leader`.
    Forwarded { leader: NodeId },
}

/// A decoded and validated message, with its blocks hashed.
#[derive(Debug)]
pub struct Prepared {
    pub(crate) header: Header,
    pub(crate) body: Body,
    pub(crate) blocks: Vec<Arc<HashedBlock>>,
    /// The messages inside a [`Body::Relay`], encoded and decoded.
    pub(crate) enclosed: Vec<(Bytes, Prepared)>,
}

pub(crate) fn encode_message(header: &Header, body: &Body, blocks: &[Bytes]) -> Bytes {
    let lengths: Vec<u32> = blocks.iter().map(|block| block.len() as u32).collect();
    let mut bytes = encode(&(FORMAT_VERSION, header, body, lengths));
    bytes.reserve_exact(blocks.iter().map(Bytes::len).sum());
    blocks.iter().for_each(|block| bytes.extend_from_slice(block));
    bytes.into()
}

pub(crate) fn decode_message(lane: LaneId, bytes: Bytes) -> Result<Prepared> {
    decode_layer(lane, bytes, false)
}

fn decode_layer(lane: LaneId, mut bytes: Bytes, is_enclosed: bool) -> Result<Prepared> {
    let version = bytes.first();
    ensure!(
        version == Some(&FORMAT_VERSION),
        Malformed,
        "replication format is {version:?}, expected {FORMAT_VERSION}"
    );
    let mut remainder = &bytes[1..];
    let (header, body, lengths) = <(Header, Body, Vec<u32>)>::deserialize(&mut remainder)
        .map_err(|error| Error::Malformed(error.to_string()))?;
    let is_append = matches!(body, Body::Raft { body: RaftBody::Append { .. }, .. });
    ensure!(is_append || !is_enclosed, Malformed, "an enclosed message is not an append");
    check_limit("block count", lengths.len(), MAX_BATCH_BLOCKS)?;
    let declared_bytes: u64 = lengths.iter().copied().map(u64::from).sum();
    let block_bytes = remainder.len();
    ensure!(
        declared_bytes == block_bytes as u64,
        Malformed,
        "blocks have {block_bytes} bytes, expected {declared_bytes}"
    );

    bytes = bytes.slice(bytes.len() - block_bytes..);
    let mut message = Prepared { header, body, blocks: Vec::new(), enclosed: Vec::new() };
    for part in lengths.into_iter().map(|length| bytes.split_to(length as usize)) {
        match message.body {
            Body::Relay(_) => {
                message.enclosed.push((part.clone(), decode_layer(lane, part, true)?))
            }
            _ => message.blocks.push(Arc::new(HashedBlock::decode(part)?)),
        }
    }
    message.validate(lane)?;
    Ok(message)
}

impl Prepared {
    pub fn is_repair_request(&self) -> bool {
        matches!(self.body, Body::RepairRequest { .. })
    }

    /// The blocks that this message, or one that it encloses, asks the replica to append.
    pub fn appended_blocks(&self) -> impl Iterator<Item = &HashedBlock> {
        let messages = [self].into_iter().chain(self.enclosed.iter().map(|(_, message)| message));
        let appends = messages.filter(|message| matches!(message.body, Body::Raft { .. }));
        appends.flat_map(|message| &message.blocks).map(Arc::as_ref)
    }

    /// Refuses the values on which the `raft` crate would panic or overflow.
    fn validate(&self, lane: LaneId) -> Result<()> {
        match &self.body {
            Body::Raft { term, body } => {
                ensure!(
                    (1..=MAX_COUNTER).contains(&term.0),
                    Malformed,
                    "term {term} is outside 1..={MAX_COUNTER}"
                );
                match body {
                    RaftBody::Append { previous, .. } => {
                        self.validate_append(lane, *term, *previous)
                    }
                    RaftBody::Rejection { height, hint } => {
                        check_limit("rejection hint", hint.height, *height)
                    }
                    _ => Ok(()),
                }
            }
            Body::PollAnswer { answer, later_sets, .. } => {
                let mut sets = later_sets.iter().flat_map(|known| &known.sets);
                ensure!(sets.all(|set| !set.is_empty()), Malformed, "a replica set is empty");
                check_limit("reported term", answer.term.0, MAX_COUNTER)
            }
            _ => Ok(()),
        }
    }

    fn validate_append(&self, lane: LaneId, term: Term, mut previous: Position) -> Result<()> {
        ensure!(
            previous.height <= MAX_COUNTER && (previous.height == 0) == (previous.term == Term(0)),
            Malformed,
            "no block can have {previous:?}"
        );
        for block in &self.blocks {
            let metadata = &block.metadata;
            ensure!(
                metadata.lane == lane
                    && metadata.height == previous.height + 1
                    && (previous.term.max(Term(1))..=term).contains(&metadata.term),
                Malformed,
                "{metadata:?} cannot follow {previous:?} in term {term} of lane {lane}"
            );
            previous = Position { term: metadata.term, height: metadata.height };
        }
        Ok(())
    }
}
