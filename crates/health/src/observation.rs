//! What a node says about itself.

use serde::{Deserialize, Serialize};
use veract_config::NodeReport;
use veract_packets::AuditorReport;
use veract_protocol::{Height, LaneId, NodeId, ProcessId, RegistryVersion};

/// A healthy disk under any load completes a write or fsync sooner.
const MAX_PENDING_WRITE_MS: u64 = 3_000;

/// A dial that failed this soon after its target started says nothing about the network.
const STARTUP_MILLISECONDS: u64 = 2_000;

/// A compute unit reports the stalls of this many processes of each shard, those with the lowest ids.
pub const MAX_STALLS_PER_SHARD: usize = 8;

/// The JSON in a node's answer to `Request::GetObservation`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Observation {
    pub report: NodeReport,
    /// Random at each start, so that a node recognizes another process with its key.
    pub instance_id: u64,
    /// The node's wall clock, in microseconds since the Unix epoch.
    pub time: u64,
    pub disks: Disks,
    /// Whether another process with this node's key answers at its registered address.
    pub is_duplicate: bool,
    /// Peers whose connections keep replacing each other, as those of two processes with one key do.
    pub duplicated_peers: Vec<NodeId>,
    /// Peers without a connection, each with the milliseconds since a dial to it failed.
    pub unreachable_peers: Vec<(NodeId, u64)>,
    /// Lanes in which this scheduler's proposals have waited for seconds without any receipt.
    pub stalled_lanes: Vec<LaneId>,
    /// The processes that have made no progress on this compute unit for seconds.
    pub stalled_processes: Vec<ProcessStall>,
    /// The lanes in which this scheduler has had commits throughout the last seconds.
    pub latencies: Vec<LaneLatencies>,
    /// This storage node's certified heights about four seconds ago.
    pub earlier_heights: Vec<(LaneId, Height)>,
    /// The lanes whose leadership this storage node has gained or lost since then.
    pub moved_lanes: Vec<LaneId>,
    /// The share of the last seconds in which the operating system did not run this process.
    pub stalled_percent: u8,
    /// What this node has repeatedly seen other nodes do in the last seconds.
    pub accusations: Vec<(Misconduct, NodeId)>,
    /// Why the registry file beside this storage node's key lacks the last membership change.
    pub registry_file_error: Option<String>,
    /// `None` except on a storage node.
    pub object_repair: Option<ObjectRepair>,
    /// What auditors have reported to this node in the last seconds.
    #[serde(default)]
    pub auditors: Vec<AuditorReport>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ProcessStall {
    pub process: ProcessId,
    pub cause: StallCause,
    pub duration_ms: u64,
}

/// What a process waits for. On one member, an earlier cause explains a later one on the others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum StallCause {
    Load,
    Execution,
    Delivery,
}

/// The progress of a storage node in fetching the checkpoints of which it is a holder.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ObjectRepair {
    /// It has fetched what it could for its shards in the registry of this version.
    pub checked_version: Option<RegistryVersion>,
    /// Whether it has found missing objects since.
    pub is_copying: bool,
    /// Whether it has started on a new, restored or damaged disk, and not fetched them yet.
    #[serde(default)]
    pub is_refilling: bool,
    /// The nodes that may have objects which it lacked at `checked_version`, and have not answered since.
    #[serde(default)]
    pub unavailable_sources: Vec<NodeId>,
    /// Whether a listing or its own disk has failed, so that it does not know what it lacks at `checked_version`.
    #[serde(default)]
    pub has_failed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Misconduct {
    /// A lane leader ended the scheduler's grant, because a proposal was inadmissible.
    InvalidProposals,
    /// A scheduler got the unit's attestation without a premise, and a later one with a premise from its peer.
    OmittedPremises,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LaneLatencies {
    pub lane: LaneId,
    pub commit: Latency,
    /// Like `settlement`, it needs messages from clients.
    pub assignment: Option<Latency>,
    pub settlement: Option<Latency>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Latency {
    /// The mean in the fastest of the last three seconds with traffic.
    pub recent_ms: u64,
    /// The same over about the last hour.
    pub usual_ms: u64,
}

/// Empty except on a storage node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Disks {
    /// The data directory, then the added volumes.
    pub volumes: Vec<Volume>,
    /// The store accepts no blocks while its data directory has less free space than this.
    pub reserve_bytes: u64,
    /// Whether the store accepts no blocks because it cannot seal those that it has.
    pub is_sealing_stalled: bool,
    pub maintenance_error: Option<String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Volume {
    pub total_bytes: u64,
    pub available_bytes: u64,
    /// At the rate of the last minute; `None` unless the available space is falling.
    pub seconds_until_full: Option<u64>,
    /// Why the volume takes no writes.
    pub error: Option<String>,
    /// The age of the oldest write or fsync that has not returned.
    pub pending_write_ms: u64,
    /// The mean of the last few fsyncs.
    pub sync_ms: u64,
}

impl Volume {
    pub fn is_stalled(&self) -> bool {
        self.pending_write_ms > MAX_PENDING_WRITE_MS
    }
}

impl Disks {
    /// Whether the data directory is below its reserve.
    pub fn is_full(&self) -> bool {
        self.volumes.first().is_some_and(|volume| volume.available_bytes < self.reserve_bytes)
    }
}

impl Observation {
    /// Whether this node had finished its start `duration_ms` ago.
    pub fn was_running_for(&self, duration_ms: u64) -> bool {
        self.report.uptime_ms > duration_ms.saturating_add(STARTUP_MILLISECONDS)
    }

    /// Whether only missing checkpoints keep this storage node from being ready.
    pub fn is_refilling_objects(&self) -> bool {
        self.object_repair.as_ref().is_some_and(|repair| repair.is_refilling)
            && self.report.get_lane_unready_reason().is_none()
    }

    /// Returns the observation of a node that has nothing to add to `report`.
    pub fn from_report(report: NodeReport, instance_id: u64, time: u64) -> Self {
        let (disks, duplicated_peers, unreachable_peers, stalled_lanes) = Default::default();
        let (latencies, earlier_heights, moved_lanes, stalled_percent, accusations) =
            Default::default();
        Self {
            report,
            instance_id,
            time,
            disks,
            is_duplicate: false,
            duplicated_peers,
            unreachable_peers,
            stalled_lanes,
            stalled_processes: Vec::new(),
            latencies,
            earlier_heights,
            moved_lanes,
            stalled_percent,
            accusations,
            registry_file_error: None,
            object_repair: None,
            auditors: Vec::new(),
        }
    }
}
