//! What nodes and clients send each other. Any packet may be lost, so senders retry.

mod audit;
mod credit;
mod cuts;
mod distrust;
mod result_feed;
mod units;
mod validators;

use std::sync::Arc;

pub use audit::AuditorReport;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
pub use credit::Credit;
pub use cuts::*;
pub use distrust::{Distrust, DistrustList};
pub use result_feed::*;
pub use units::*;
pub use validators::*;

use veract_protocol::{
    AdministratorCommand, Assignment, Attested, BlockRange, CascadeId, CertifiedGrant, Checkpoint,
    ClientMessage, CountedCheckpoint, Cursor, DryRunAnswer, Entry, Error, ExecutionResult, Feed,
    FeedBlock, Hash, Height, LaneId, LanePrefix, LogPage, MAX_PATCH_COUNT, Message, MessageId,
    NodeId, ObjectPatch, ProcessId, Proposal, PublicKey, RecordProof, RegistryUpdate,
    RegistryVersion, ShardId, Signed, Slot, StateAnswer, Term, Timestamp,
    admission::{Head, MessagePage, PageKey, Row, RowKey, ShardSnapshot},
    limits::{MAX_BATCH_ITEMS, deserialize_list},
    policy::{MeterReading, PolicyCommand, UploadSignature},
};

/// One frame: a packet from the sender's machine for `source_lane` to the receiver's for `target_lane`.
///
/// A packet about a process, shard or cascade goes to that shard's lane, at nodes of every role.
/// Clients set `source_lane` to `target_lane`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Envelope {
    pub source_lane: LaneId,
    pub target_lane: LaneId,
    pub packet: Packet,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Packet {
    Request {
        id: u64,
        request: Box<Request>,
    },
    Response {
        id: u64,
        response: Box<Result<Response, Error>>,
    },

    /// Client to scheduler; `watch` also applies [`Packet::Watch`] to each message's cascade.
    /// Sent to the lane leader, it escalates messages that the scheduler ignores, and has no reply.
    Submit {
        messages: Vec<ClientMessage>,
        watch: bool,
    },
    /// Scheduler to client.
    Assigned(Box<Assignment>),
    /// Scheduler to client. After `DuplicateMessage` or `Expired`, storage has any assignment.
    Rejected(Vec<(MessageId, Error)>),
    /// Client to scheduler: relay the results of these cascades until `Unwatch` or disconnection.
    Watch(Vec<CascadeId>),
    Unwatch(Vec<CascadeId>),
    /// Compute unit to the scheduler of each cascade's shard, and from there to watching clients.
    /// Best effort: a client fetches missing results with [`Request::GetResults`].
    Results(Attested<ExecutionResult>),
    /// Compute unit to the targets' scheduler: a whole batch of deliveries and due timers for one
    /// lane. Sent to the lane leader, it escalates them.
    Deliver(Attested<Message>),

    /// Scheduler to lane leader, or any node to the control lane's leader, with the epochs of the
    /// grants under which it works, or to the control lane with its recovery epoch unless that is 0.
    /// The reply is `Status`, and from any replica of the control
    /// lane also `Registry` if the sender is behind.
    Heartbeat {
        registry_version: RegistryVersion,
        epochs: Vec<Height>,
    },
    /// From a replica in reply to a packet for the leader, and from the leader when holders change.
    Status(LaneStatus),
    Registry(Box<RegistryUpdate>),
    /// Lane leader to scheduler: request a grant for these shards.
    Offer(Vec<ShardId>),
    GrantRequest {
        nonce: u128,
        shards: Vec<ShardId>,
    },
    /// Lane leader to scheduler. `part_count` packets of `Snapshot` hold the state as of the grant.
    /// Each leader divides the state differently, so only the parts of one `term` fit together.
    Granted {
        grant: Box<CertifiedGrant>,
        term: Term,
        part_count: u32,
        /// The shards whose parts omit the client messages that expire before the given time.
        paged_shards: Vec<(ShardId, Timestamp)>,
    },
    Snapshot {
        grant: Hash,
        term: Term,
        part_index: u32,
        shard: ShardId,
        part: ShardSnapshot,
    },
    /// Scheduler to lane leader: send a `Page` of at most `max_count` omitted client messages just before `end`.
    RequestPage {
        grant: Hash,
        shard: ShardId,
        end: PageKey,
        max_count: u32,
    },
    Page {
        grant: Hash,
        shard: ShardId,
        page: MessagePage,
    },
    /// Scheduler to lane leader. Resending is harmless.
    Propose(Arc<Proposal>),
    /// Lane leader to scheduler: the proposal and all earlier ones of its grant are certified.
    Receipt {
        grant: Hash,
        sequence: u64,
        /// Present if the proposal has a client's message, which needs an assignment, unless the
        /// receipt is repeated and the leader no longer has the block in memory.
        proof: Option<Box<RecordProof>>,
    },
    /// Lane leader to scheduler: abandon this grant, unless the proposal has a receipt.
    Refused {
        grant: Hash,
        sequence: u64,
        error: Error,
    },

    /// Compute unit to lane leader: push `Feed` packets for the ascending `shards` (none
    /// unsubscribes) for [`SUBSCRIPTION_LEASE`]. A new subscription, or one with other shards, starts
    /// after `after_height` if that is recent and else at the certified height; the subscriber fills
    /// gaps with [`Request::ReadFeed`]. Blocks without entries for `shards` are held back until the
    /// next feed or renewal. The reply is `Status`.
    Subscribe {
        shards: Vec<ShardId>,
        after_height: Height,
        /// Whether the unit's thread for this lane has no time to spare for speculation.
        is_saturated: bool,
    },
    /// Lane leader to subscriber: the entries of `shards` in a block that is not certified yet.
    TentativeBlock {
        shards: Vec<ShardId>,
        block: Box<FeedBlock>,
    },
    /// A feed without shards certifies tentative blocks, and does not repeat their entries.
    Feed(Box<Feed>),

    /// Lane leader to scheduler: a new generation has replaced one of its grants by this successor.
    /// `bases` is indexed by lane.
    Renewed {
        grant: Box<CertifiedGrant>,
        bases: Vec<LaneBase>,
    },
    /// Scheduler to lane leader: it lacks the state from which this successor starts.
    ReleaseGrant(Hash),

    /// Between storage nodes, in the lane of cuts.
    Cuts(CutPacket),
    /// Between the replicas of a lane.
    Replication(Bytes),
    /// The same, for the acknowledgements of a wide lane, which may travel as datagrams.
    UnorderedReplication(Bytes),
    /// From the node's own operator: leave the restart gate without the missing members.
    AcceptDataLoss,
    /// Compute unit to the control lane's leader, repeated every few seconds: `unit` makes no progress
    /// in `shard`. The reports of all its peers in that committee suspend it.
    ReportPeer {
        shard: ShardId,
        unit: NodeId,
    },
    /// To a control lane machine. A scheduler answers a compute unit with `Pong`, and any node
    /// answers the control lane's leader with `Heartbeat`.
    Ping,
    Pong,
    /// Control lane leader to a compute unit's lane, repeated: follow these shards, whose committee memberships it is
    /// about to get. The reply is [`UnitReport::Prepared`].
    PrepareShards(Vec<ShardId>),
    /// Compute unit to the control lane's leader.
    UnitReport(UnitReport),
    /// Compute unit to the control lane's leader. It replaces the last report from the same lane.
    ReportUsage(Vec<MeterReading>),
    /// Compute unit to the other members of a committee: attest these messages, even if a memory
    /// limit keeps their source from being executed. There is no reply.
    RequestAttestations(ChannelRange),
    /// Lane leader to the committee of `source`: another member has escalated a message of this channel,
    /// so escalate its first unconfirmed message too.
    RequestEscalation {
        source: ProcessId,
        target_shard: ShardId,
    },
    /// Lane leader to the lane's replicas, every second while there are any.
    Penalties(Vec<Penalty>),
    /// Lane leader to scheduler, in reply to each heartbeat. It applies to each of its grants.
    Credit(Credit),
    /// Lane leader to scheduler, with each status while there are any: the compute units whose
    /// attestations count only without a premise.
    DistrustedUnits(Vec<Distrust>),
    /// Scheduler to the holder of their cascades' shard: results that compute units have sent to it instead.
    ForwardedResults(
        #[borsh(deserialize_with = "deserialize_list::<MAX_BATCH_ITEMS, _>")]
        Vec<Attested<ExecutionResult>>,
    ),
    /// Scheduler to lane leader: it has loaded `part_count` of the `Snapshot` parts of `grant`.
    SnapshotProgress {
        grant: Hash,
        part_count: u32,
    },
    /// Lane leader to scheduler, ahead of an escalated message: it has no slot in a log that holds
    /// `grant`, so it need not wait for a `Page`.
    AbsentMessage {
        grant: Hash,
        shard: ShardId,
        message_id: MessageId,
    },
    /// Between storage nodes, in the lane of cuts. The crate `veract-archive` reads it.
    Archive(Bytes),
    /// Lane leader to scheduler: messages of a [`Request::SubmitRepairs`] that its log lacks.
    Repair {
        messages: Attested<Message>,
        /// Other messages have taken their sequence numbers.
        are_corrections: bool,
        /// The leader waits for them, like for a forwarded `Deliver`.
        is_escalated: bool,
    },
    /// Between storage nodes.
    Validators(ValidatorPacket),
    /// From a storage node that cannot answer `request` to a validator of the lane, which replies with
    /// `Response`. With `block`, it answers only from a certified log that contains that block.
    ValidatorRequest {
        id: u64,
        request: Box<Request>,
        block: Option<veract_protocol::LaneHead>,
    },
    /// Lane leader to a scheduler's control lane, with the leader's clock. The reply is `WakeupLatency`.
    ProbeWakeups(u64),
    /// The microseconds for which the sender's threads wait for a core. It also follows each
    /// heartbeat of a compute unit unless that time is 0, and of a scheduler while it is high.
    WakeupLatency {
        latency: u32,
        /// The clock reading of the `ProbeWakeups` that it answers.
        requested_at: Option<u64>,
    },
    /// Lane leader to a home scheduler, after each heartbeat: its shards stay with a substitute only
    /// because that is faster. The home repeats it to the next leader.
    Standby,
}

/// The record of a scheduler that has ignored escalated messages.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Penalty {
    pub scheduler: NodeId,
    pub fault_count: u32,
    /// Microseconds until the record is dropped.
    pub remaining_time: u64,
}

/// The messages from `source` to `target_shard` with the numbers `first_sequence..=last_sequence`,
/// which the slots `first_slot..=last_slot` emit.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct ChannelRange {
    pub source: ProcessId,
    pub target_shard: ShardId,
    pub first_sequence: u64,
    pub last_sequence: u64,
    pub first_slot: Slot,
    pub last_slot: Slot,
}

/// Slots of one process, for a reader that knows the certified `log_hash` at `last_slot`.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct EntryRange {
    pub process: ProcessId,
    pub first_slot: Slot,
    pub last_slot: Slot,
    pub log_hash: Hash,
}

/// Rows that a scheduler lacks, from a log with `grant` and at least `certified_count` of its proposals.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct RowQuery {
    pub grant: Hash,
    pub certified_count: u64,
    pub keys: Vec<(ShardId, RowKey)>,
}

/// The keys in one [`RowQuery`].
pub const MAX_REQUESTED_ROWS: usize = 512;

/// A node sends or loads `Snapshot` parts in one round only until they hold this many items. A shard
/// with millions of processes would otherwise silence it, and so lose the grant again.
pub const SNAPSHOT_ITEMS_PER_ROUND: usize = 5_000;
/// Both sides abandon the transfer of a grant's state once no part has been loaded for this long.
pub const SNAPSHOT_TIMEOUT: u64 = 4 * veract_protocol::SECOND;

/// Time between the heartbeats of a scheduler to a lane leader.
pub const SCHEDULER_HEARTBEAT_INTERVAL: u64 = 50 * veract_protocol::MILLISECOND;

/// Time after which a subscription that is not renewed ends.
pub const SUBSCRIPTION_LEASE: u64 = 2 * veract_protocol::SECOND;
/// See [`Request::FindProcesses`].
pub const PROCESS_PAGE_SIZE: usize = 1_024;
/// The processes that a unit examines for one [`Request::RepairOutboxes`].
pub const MAX_REPAIRED_PROCESSES: usize = 16;
/// The queries in one [`Request::RunQueries`], and the payload of each.
pub const MAX_BATCHED_QUERY_COUNT: usize = 128;
pub const MAX_BATCHED_QUERY_BYTES: usize = 1 << 10;
/// Time for which a replica holds a [`Request::WaitForSlot`].
pub const MAX_SLOT_WAIT: u64 = veract_protocol::SECOND / 2;

/// The current grant of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct Holder {
    pub scheduler: NodeId,
    pub epoch: Height,
}

/// A replica's unsigned view of its lane. It guides routing, and safety does not depend on it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct LaneStatus {
    pub leader: Option<NodeId>,
    /// The certified height.
    pub height: Height,
    /// The time of the block at `height`.
    pub certified_time: Timestamp,
    /// From the leader, the time that a block would get now.
    pub time: Timestamp,
    /// The version of the replica's registry.
    pub registry_version: RegistryVersion,
    /// Indexed by `Parameters::get_shard_index`. It is empty unless the replica validates the lane.
    pub holders: Vec<Option<Holder>>,
}

/// A request. Its comment names the [`Response`] variant. Lists hold at most `MAX_BATCH_ITEMS` items.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Request {
    // To any replica of a lane. Answers reflect certified blocks only; the leader's are the freshest.
    /// `Status`.
    GetStatus,
    /// `Heads`, at slot 0 for an empty log.
    GetHeads(Vec<ProcessId>),
    /// `ProcessCounts`: the number of spawned processes of each owner in each shard.
    CountProcesses(Vec<(PublicKey, ShardId)>),
    /// `Done` once `slot` is certified, or the error `NotFound` after [`MAX_SLOT_WAIT`].
    WaitForSlot { process: ProcessId, slot: Slot },
    /// `Processes`: the `count` processes of the lane with the latest entries. In a large lane the
    /// selection may be 5 microseconds old per process. A replica that lacks `minimum` refuses.
    ListProcesses { count: u16, minimum: LanePrefix },
    /// `Log`: a prefix of the range; empty if `first_slot` is beyond the head.
    ReadLog { process: ProcessId, first_slot: Slot, last_slot: Slot, with_provenance: bool },
    /// `Entries` of a prefix of the list, without a proof, for which the replica would decode and hash
    /// a whole block. Each answer is the whole range, or empty if the replica lacks it or it exceeds one page.
    ReadEntries(Vec<EntryRange>),
    /// `Feed`: a prefix of the range; `None` if `first_height` is beyond the certified height.
    ReadFeed { shards: Vec<ShardId>, first_height: Height, last_height: Height },
    /// `Blocks`, in the same way as `ReadFeed`.
    ReadBlocks { first_height: Height, last_height: Height },
    /// `Assignment`, or the error `NotFound`. The search is faster with `process`.
    FindMessage { message_id: MessageId, process: Option<ProcessId> },
    /// `Slots`, without proofs.
    FindSlots(Vec<(ProcessId, MessageId)>),
    /// `Grant`.
    GetGrant(Hash),
    /// `Checkpoints` in ascending slot order, revoked ones included: a prefix of the range.
    ListCheckpoints { process: ProcessId, first_slot: Slot, last_slot: Slot },
    /// `Checkpoints`: the last one at or before `slot` that is not revoked, if any.
    FindCheckpoint { process: ProcessId, slot: Slot },
    /// `Cursors`: the unit's last full cursor and its later ones, in order, if above `after_height`.
    /// The answer is a prefix; repeat from its last height until it is empty.
    GetCursors { unit: NodeId, after_height: Height },

    // To the control lane of any storage node.
    /// `Registry`; `None` if the responder has nothing later.
    GetRegistry { after_version: RegistryVersion },
    /// `Blob`: a module or fraud proof.
    GetBlob(Hash),
    /// `Objects`: a prefix of the list. See `Registry::get_object_holders`.
    GetObjects(Vec<Hash>),
    /// `Done`. Only from compute units.
    PutObjects(Vec<Bytes>),

    // To a lane's leader. The answer follows certification.
    /// `Done`.
    AppendCursor(Signed<Cursor>),
    /// `IsCounted`. A unit repeats it until the threshold of signatures is reached.
    SubmitCheckpoint(Signed<Checkpoint>),
    /// `Registered`, from the control lane.
    UploadModule(Bytes),
    /// `Registered`, from the control lane. The bytes are a fraud proof file.
    SubmitFraudProof(Bytes),
    /// `Registered`, from the control lane.
    ChangeMembership(AdministratorCommand),
    /// `Registered`, from the control lane.
    UploadSignedModule(Bytes, UploadSignature),
    /// `Registered`, from the control lane.
    ChangePolicy(PolicyCommand),

    // To any node. The answers are those of the crate `veract-health`.
    /// `Json`: the node's `Observation` of itself.
    GetObservation,
    /// `Json`: the `Assessment` of the network. Only the first few storage nodes answer.
    GetAssessment,

    // To any compute unit.
    /// `State`: the state root, or the answer to `query`.
    ReadState { process: ProcessId, slot: Slot, query: Option<Bytes> },
    /// `DryRun`, at `min_timestamp` or at the timestamp of `slot` if that is later.
    DryRun {
        process: ProcessId,
        slot: Slot,
        min_timestamp: Timestamp,
        sender: PublicKey,
        payload: Bytes,
    },
    /// `Results`: at least one of the requested results. The caller asks again for the others.
    GetResults(Vec<(ProcessId, Slot)>),

    /// To any replica of a lane. `Report`, once every block in the replica's log is certified.
    GetReport(veract_protocol::ReportQuery),
    /// `States`: the heads of the processes of `shards` in one page of the unit's resident states.
    /// Only from compute units.
    ListStates { shards: Vec<ShardId>, first_index: u32 },
    /// To any replica of the process's lane. `Denial`, unless the lane has recorded that checkpoint.
    DenyOrigin(veract_protocol::OriginClaim),
    /// To any replica of the lane of `first`. `Processes`: the [`PROCESS_PAGE_SIZE`] lowest spawned
    /// processes of its shard from `first` on, or of those with `owner`, in ascending order. A replica
    /// that lacks `minimum` refuses.
    FindProcesses { first: ProcessId, owner: Option<PublicKey>, minimum: LanePrefix },
    /// To any compute unit. `State`, with the [`veract_protocol::ProcessCode`].
    ReadCode { process: ProcessId, slot: Slot },
    /// To any replica, about the lanes that one Raft log commits. `ChannelAnswers`: one for each query,
    /// unless the replica cannot serve its lane.
    PollChannels(Vec<ChannelQuery>),
    /// To any compute unit. `FeedPage`.
    ReadFeedPage(PageQuery),
    /// To any compute unit. `Answers`: one for each query, or `None` unless it is cheap and needs only memory.
    RunQueries(
        #[borsh(deserialize_with = "deserialize_list::<MAX_BATCHED_QUERY_COUNT, _>")]
        Vec<(ProcessId, Slot, Bytes)>,
    ),
    /// To any replica of the process's lane. `CertifiedCheckpoint`: the last one at `slot`, revoked or not.
    ProveCheckpoint { process: ProcessId, slot: Slot },
    /// To any replica of the process's lane. `SlotDenial`, unless its log has the slot.
    DenySlot(veract_protocol::SlotClaim),
    /// Like `ChangePolicy`, for a key whose permissions may have changed since its last command.
    ChangeConfirmedPolicy(PolicyCommand, veract_protocol::policy::PolicyConfirmation),
    /// Like `ChangeConfirmedPolicy`, with the assignment of a spawn that the command's signer owns.
    ChangeOwnerPolicy(
        PolicyCommand,
        Option<veract_protocol::policy::PolicyConfirmation>,
        Box<Assignment>,
    ),
    /// To any replica. `Done` if a committed block requires this registry version of all later
    /// proposals. Otherwise the error `Unavailable`, and an idle leader appends a block.
    EnforceRegistryVersion(RegistryVersion),
    /// Like `FindProcesses` without an owner, and includes the ids that have entries but no spawn.
    ListHeads { first: ProcessId },
    /// Like `PutObjects`. `AreStored`: for each patch, whether the node now has an intact copy.
    PatchObjects(
        #[borsh(deserialize_with = "deserialize_list::<MAX_PATCH_COUNT, _>")] Vec<ObjectPatch>,
    ),
    /// To a member of the processes' committees: attest once more what these slots have sent and the
    /// log lacks, and the pending timer after a last slot. `UnrepairedSlots`.
    RepairOutboxes(Vec<(ProcessId, Slot)>),
    /// Compute unit to the leader of the targets' lane, which forwards those that its log lacks. `Done`.
    SubmitRepairs(Attested<Message>),
    /// To any node. `Done`: its `Observation` repeats the report for a few seconds.
    ReportAudit(AuditorReport),
    /// Scheduler to its lane's leader. `Rows`: for each key the row, or `None` if it is absent.
    GetRows(RowQuery),
    /// To any replica of the process's lane. `Slots` with one item: the last slot that a replay may be
    /// unable to pass because blocks of the lane are lost, if there is one.
    FindLostSlot(ProcessId),
    /// `Assignments`: one page, with one for each proposal that has some of the messages, or the error
    /// `NotFound`. An omitted message may be stored too.
    FindAssignments(Vec<(ProcessId, MessageId)>),
    /// To any replica of a lane. `Tip`, once every block for which the replica has voted is certified.
    GetTip,
    /// Like `GetHeads` for one process. A replica that lacks the prefix refuses.
    GetHeadAfter(ProcessId, LanePrefix),
    /// To any replica of a data lane. `Status` with the holders: that of a validator, if the replica is none.
    GetHolders,
    /// To the control lane's leader. `Done` if the archive needs no disk of this or any other drained
    /// node. Until then it is `Unavailable`, and each repetition continues the check.
    CheckDrain(NodeId),
    /// To any replica of `log`, or of a data lane for the log of cuts: read the segment with the block at
    /// `height` from the device. `VerifiedHeight`, or the error `Unavailable` until its damage is repaired.
    VerifySegment { log: LaneId, height: Height },
    /// To the control lane's leader, with the encoded updates of an abandoned history from genesis on.
    /// `Registered`, once the registry has that history's revocations.
    RepeatRevocations(Bytes),
    /// `ProcessIds`, ascending: a prefix of the processes with a checkpoint that follow `after` in its
    /// shard. It is empty only if there are none. A replica that lacks `minimum` refuses.
    ListCheckpointedProcesses { after: ProcessId, minimum: LanePrefix },
    /// `Shards`: how a compute unit serves its committee memberships in the lane. Only from compute units.
    ListShards,
    /// To any node. `Certificate`: the latest of the control lane that it has seen.
    GetControlCertificate,
    /// Like `FindProcesses`. `ProcessList`.
    SignProcessList { first: ProcessId, owner: Option<PublicKey>, minimum: LanePrefix },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Response {
    Done,
    Status(LaneStatus),
    Heads(Vec<Head>),
    ProcessCounts(Vec<u64>),
    Processes(Vec<(ProcessId, Head)>),
    Log(Box<LogPage>),
    Entries(Vec<Vec<Entry>>),
    Feed(Option<Feed>),
    Blocks(Option<BlockRange>),
    Assignment(Box<Assignment>),
    Slots(#[borsh(deserialize_with = "deserialize_list::<MAX_BATCH_ITEMS, _>")] Vec<Option<Slot>>),
    Grant(Box<CertifiedGrant>),
    Checkpoints(Vec<CountedCheckpoint>),
    Cursors(Vec<(Height, Signed<Cursor>)>),
    Registry(Option<RegistryUpdate>),
    Blob(Bytes),
    Objects(
        #[borsh(deserialize_with = "deserialize_list::<MAX_BATCH_ITEMS, _>")] Vec<Option<Bytes>>,
    ),
    IsCounted(bool),
    Json(Bytes),
    /// The change is in the registry at this version.
    Registered(RegistryVersion),
    State(Signed<StateAnswer>),
    DryRun(Signed<DryRunAnswer>),
    Results(Attested<ExecutionResult>),
    Report(Box<Signed<veract_protocol::LaneReport>>),
    States {
        heads: Vec<(ProcessId, Slot, Hash)>,
        next_index: Option<u32>,
    },
    Denial(Box<Signed<veract_protocol::OriginDenial>>),
    ChannelAnswers(Vec<Option<ChannelAnswer>>),
    FeedPage(FeedPage),
    Answers(
        #[borsh(deserialize_with = "deserialize_list::<MAX_BATCHED_QUERY_COUNT, _>")]
        Vec<Option<Signed<StateAnswer>>>,
    ),
    CertifiedCheckpoint(Box<veract_protocol::CertifiedCheckpoint>),
    SlotDenial(Box<Signed<veract_protocol::SlotDenial>>),
    AreStored(Vec<bool>),
    /// The requested slots that the unit has not examined, or of which the log has lacked a message.
    UnrepairedSlots(
        #[borsh(deserialize_with = "deserialize_list::<MAX_BATCH_ITEMS, _>")]
        Vec<(ProcessId, Slot)>,
    ),
    Rows(#[borsh(deserialize_with = "deserialize_list::<MAX_REQUESTED_ROWS, _>")] Vec<Option<Row>>),
    Assignments(
        #[borsh(deserialize_with = "deserialize_list::<MAX_BATCH_ITEMS, _>")] Vec<Assignment>,
    ),
    Tip(veract_protocol::LaneTip),
    /// The last height that the answer covers, and the replica's committed height.
    VerifiedHeight {
        height: Height,
        committed_height: Height,
    },
    ProcessIds(
        #[borsh(deserialize_with = "deserialize_list::<PROCESS_PAGE_SIZE, _>")] Vec<ProcessId>,
    ),
    Shards {
        /// The unit has recovered these, and none of their messages is being ignored.
        #[borsh(deserialize_with = "deserialize_list::<65_536, _>")]
        active: Vec<ShardId>,
        /// The unit does not follow these yet, because their other members are active.
        #[borsh(deserialize_with = "deserialize_list::<65_536, _>")]
        deferred: Vec<ShardId>,
        is_saturated: bool,
    },
    Certificate(Option<std::sync::Arc<veract_protocol::Certificate>>),
    ProcessList(Box<Signed<veract_protocol::ProcessList>>),
}
