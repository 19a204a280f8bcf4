//! The JSON body of a node's `GET /status`. It is unsigned, and meant for monitoring only.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use veract_protocol::{LaneId, NetworkId, NodeId, NodeRole, RegistryVersion};
use veract_state_machine::{LaneCondition, ReplicaCondition};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeReport {
    pub name: String,
    pub role: NodeRole,
    pub node_id: NodeId,
    pub network_id: NetworkId,
    pub software_version: String,
    pub uptime_ms: u64,
    /// The operating system's id of the node's process. Release 0.1 reports none.
    pub pid: Option<u32>,
    pub registry_version: RegistryVersion,
    /// Whether there is no `fault`, and no lane has an `unready_reason`.
    pub ready: bool,
    /// Why the node as a whole cannot work, such as a full disk or a refused key.
    pub fault: Option<String>,
    pub lanes: Vec<LaneReport>,
    /// Present on a storage node of a tier that has an archive.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive: Option<ArchiveReport>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ArchiveReport {
    /// Whether the node has checked that it has all its fragments. It is no part of `NodeReport::ready`.
    pub is_ready: bool,
    /// Whether the node has started with deleted blocks, and may still lack its fragments of them. That is a `fault`.
    pub is_refilling: bool,
    /// The files that have a complete version.
    pub file_count: u64,
    /// An estimate of the files that the later sealed blocks would fill.
    pub pending_file_count: u64,
    pub missing_fragment_count: u64,
    pub fragment_bytes: u64,
    /// The fragments of the weakest file beyond those that reconstruct it; `None` without a file.
    pub spare_fragment_count: Option<i64>,
    /// Whether each file may have enough fragments on the nodes that respond. That includes drained and
    /// unready nodes, which `spare_fragment_count` leaves out.
    #[serde(default)]
    pub may_be_readable: bool,
    /// Whether this node, or one that it hears, has deleted its copy of some blocks.
    pub has_deleted_segments: bool,
}

impl ArchiveReport {
    /// Whether the nodes that respond are known to have too few fragments of a file, and some have deleted blocks.
    pub fn has_lost_file(&self) -> bool {
        self.has_deleted_segments
            && !self.may_be_readable
            && self.spare_fragment_count.is_some_and(|count| count < 0)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LaneReport {
    pub lane: LaneId,
    pub unready_reason: Option<String>,
    /// Earlier releases report none.
    #[serde(default)]
    pub condition: LaneCondition,
    /// For display only. Decisions use `condition`.
    pub gauges: BTreeMap<String, u64>,
    pub counters: BTreeMap<String, u64>,
}

impl NodeReport {
    pub fn get_unready_reason(&self) -> Option<String> {
        self.fault.clone().or_else(|| self.get_lane_unready_reason())
    }

    /// Returns this storage node's copy of `lane`, unless it has none or cannot report on it now.
    pub fn find_replica(&self, lane: LaneId) -> Option<ReplicaCondition> {
        self.lanes.iter().find(|report| report.lane == lane)?.condition.replica
    }

    /// Returns why the first unready lane is not ready.
    pub fn get_lane_unready_reason(&self) -> Option<String> {
        self.lanes.iter().find_map(|lane| {
            Some(format!("lane {}: {}", format_lane(lane.lane), lane.unready_reason.as_ref()?))
        })
    }
}

/// Returns the lane's number, `control`, or the name of a storage node's request machine.
pub fn format_lane(lane: LaneId) -> String {
    match lane {
        LaneId::CONTROL => "control".to_owned(),
        LaneId::NODE_REQUESTS => "node-requests".to_owned(),
        LaneId::CLIENT_REQUESTS => "client-requests".to_owned(),
        LaneId::ARCHIVE => "archive".to_owned(),
        _ => lane.to_string(),
    }
}
