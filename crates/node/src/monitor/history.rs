//! The conditions that only several successive samples of a node show.

use std::collections::{BTreeMap, VecDeque};

use veract_protocol::{Height, LaneId, NodeId};
use veract_state_machine::ASSIGNED_MESSAGE_COUNTER;
use veract_transport::LinkHistory;

use crate::host::Snapshot;

/// The window spans one interval less than this.
const SAMPLE_COUNT: usize = 5;
/// A restart replaces a connection once. Two processes with one key do so about once a second each.
const MIN_DUPLICATE_REPLACEMENTS: u64 = 4;

struct Sample {
    disconnect_count: u64,
    replacement_counts: BTreeMap<NodeId, u64>,
    /// For each lane with proposals in flight, the count of messages that have receipts.
    assigned_counts: BTreeMap<LaneId, u64>,
    certified_heights: Vec<(LaneId, Height)>,
    led_lanes: Vec<LaneId>,
}

#[derive(Default)]
pub(super) struct History(VecDeque<Sample>);

impl History {
    pub fn record_sample(&mut self, snapshot: &Snapshot, links: &[(NodeId, LinkHistory)]) {
        if self.0.len() == SAMPLE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(Sample {
            disconnect_count: snapshot.transport.node_disconnect_count,
            replacement_counts: links
                .iter()
                .map(|(peer, link)| (*peer, link.replacement_count))
                .collect(),
            assigned_counts: list_assigned_counts(snapshot).collect(),
            certified_heights: (snapshot.report.lanes.iter())
                .filter_map(|lane| Some((lane.lane, lane.condition.replica?.certified_height)))
                .collect(),
            led_lanes: list_led_lanes(snapshot),
        });
    }

    /// Returns the lanes that this node leads in some of the samples and `snapshot`, but not in all.
    pub fn list_moved_lanes(&self, snapshot: &Snapshot) -> Vec<LaneId> {
        let led_lanes = list_led_lanes(snapshot);
        let has_moved = |lane: &LaneId| {
            self.0.iter().any(|sample| sample.led_lanes.contains(lane) != led_lanes.contains(lane))
        };
        snapshot.report.lanes.iter().map(|report| report.lane).filter(has_moved).collect()
    }

    /// Whether this node keeps losing connections, as it does if another process has its key.
    pub fn is_disconnecting(&self) -> bool {
        self.0.front().zip(self.0.back()).is_some_and(|(first, last)| {
            last.disconnect_count - first.disconnect_count >= MIN_DUPLICATE_REPLACEMENTS / 2
        })
    }

    pub fn list_duplicated_peers(&self) -> Vec<NodeId> {
        let Some((first, last)) = self.0.front().zip(self.0.back()) else { return Vec::new() };
        let peers = last.replacement_counts.iter().filter(|(peer, count)| {
            **count - first.replacement_counts.get(peer).unwrap_or(&0) >= MIN_DUPLICATE_REPLACEMENTS
        });
        peers.map(|(peer, _)| *peer).collect()
    }

    /// Returns this storage node's certified heights at the first sample of a full window.
    pub fn list_earlier_heights(&self) -> Vec<(LaneId, Height)> {
        let first = self.0.front().filter(|_| self.0.len() == SAMPLE_COUNT);
        first.map(|sample| sample.certified_heights.clone()).unwrap_or_default()
    }

    /// Returns the lanes with proposals in flight and no receipt from the first sample to `snapshot`.
    pub fn list_stalled_lanes(&self, snapshot: &Snapshot) -> Vec<LaneId> {
        let is_stalled = |(lane, count): &(LaneId, u64)| {
            self.0.len() == SAMPLE_COUNT
                && self.0.iter().all(|sample| sample.assigned_counts.get(lane) == Some(count))
        };
        list_assigned_counts(snapshot).filter(is_stalled).map(|(lane, _)| lane).collect()
    }
}

fn list_led_lanes(snapshot: &Snapshot) -> Vec<LaneId> {
    let lanes = snapshot.report.lanes.iter();
    lanes
        .filter(|lane| lane.condition.replica.is_some_and(|replica| replica.is_leader))
        .map(|lane| lane.lane)
        .collect()
}

fn list_assigned_counts(snapshot: &Snapshot) -> impl Iterator<Item = (LaneId, u64)> {
    let lanes = snapshot.report.lanes.iter();
    lanes
        .filter(|lane| {
            lane.condition.scheduler.is_some_and(|scheduler| scheduler.has_proposals_in_flight)
        })
        .map(|lane| (lane.lane, lane.counters.get(ASSIGNED_MESSAGE_COUNTER).copied().unwrap_or(0)))
}
