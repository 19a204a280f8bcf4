//! Gives a node that becomes a validator the admission state of its lane.
//!
//! It downloads the snapshots of the other validators until two agree, and replays from there. If no
//! two do, as after the loss of them all, it replays from its own last snapshot or from height 1.

use std::sync::Arc;

use veract_log_store::StoredSnapshot;
use veract_packets::ValidatorPacket;
use veract_protocol::{LaneId, NodeId, SECOND};
use veract_state_machine::{Instant, TaskKind};

use super::snapshot_transfer::{DownloadState, SnapshotDownload};
use crate::{
    Completion, Context,
    lane_replay::{Replay, ReplayOutcome},
    shared_lane::SharedNode,
    state_machine::LaneStateMachine,
};

/// Time after a failed replay, as across damaged blocks, until everything starts again.
const RETRY_DELAY: u64 = 5 * SECOND;

pub struct LaneLoader {
    lane: LaneId,
    /// The validators that have not been asked.
    sources: Vec<NodeId>,
    downloads: Vec<SnapshotDownload>,
    /// At most one from each validator.
    snapshots: Vec<(NodeId, StoredSnapshot)>,
    /// The pairs of `snapshots` that have not been compared, each with the earlier one first.
    pairs: Vec<([NodeId; 2], [StoredSnapshot; 2])>,
    /// The sources of the last pair that was taken.
    compared_nodes: Option<[NodeId; 2]>,
    /// Present between two steps, with the time of the next.
    replay: Option<(Replay, Instant)>,
    is_running: bool,
    /// Whether the replay no longer depends on other nodes.
    has_opened: bool,
    /// Set by a failure of that replay.
    pub restart_at: Option<Instant>,
    /// Whether it ends once it has stored a snapshot, or found none.
    pub is_standby: bool,
}

impl LaneLoader {
    pub fn new(lane: LaneId, sources: Vec<NodeId>) -> Self {
        let (downloads, snapshots, pairs, replay, restart_at) = Default::default();
        Self {
            lane,
            sources,
            downloads,
            snapshots,
            pairs,
            compared_nodes: None,
            replay,
            is_running: false,
            has_opened: false,
            is_standby: false,
            restart_at,
        }
    }

    pub fn is_running(&self) -> bool {
        self.is_running
    }

    /// Returns the size of the largest download, if this is a standby's loader that has ended.
    pub fn find_standby_result(&self) -> Option<u64> {
        let sizes = self.snapshots.iter().map(|(_, snapshot)| {
            snapshot.bytes.len() as u64 + snapshot.row_files.list_sizes().iter().sum::<u64>()
        });
        (self.is_standby && matches!(self.replay, Some((Replay::Open, _))))
            .then(|| sizes.max().unwrap_or(0))
    }

    pub fn advance(&mut self, context: &mut Context, node: &Arc<SharedNode>) {
        if self.is_running || self.restart_at.is_some() {
            return;
        }
        if self.replay.is_none() {
            for index in (0..self.downloads.len()).rev() {
                let state = self.downloads[index].request_part(context);
                self.update_download(index, state);
            }
            let pair;
            (self.compared_nodes, pair) = self.pairs.pop().unzip();
            let replay =
                pair.map(Replay::Decode).or_else(|| self.download_snapshots(context, node));
            let replay = replay.map(|replay| match replay {
                Replay::Open => self.take_only_snapshot(node).unwrap_or(Replay::Open),
                replay => replay,
            });
            self.replay = replay.map(|replay| (replay, 0));
        }
        if self.find_standby_result().is_none()
            && let Some((replay, _)) = self.replay.take_if(|(_, due_at)| *due_at <= context.now)
        {
            if matches!(replay, Replay::Open) {
                *self = Self { has_opened: true, ..Self::new(self.lane, Vec::new()) };
            }
            self.is_running = true;
            let (node, registry, lane) = (node.clone(), context.registry.clone(), self.lane);
            context.spawn(TaskKind::Background, move || {
                Completion::LaneReplayed(lane, replay.run_step(&node, &registry, lane))
            });
        }
    }

    pub fn handle_part(&mut self, context: &mut Context, source: NodeId, packet: ValidatorPacket) {
        if let ValidatorPacket::SnapshotPart { height, size, row_file_sizes, offset, bytes, .. } =
            packet
            && let Some(index) =
                self.downloads.iter().position(|download| download.source == source)
        {
            let state = self.downloads[index].add_part(
                context,
                (height, size, row_file_sizes),
                offset,
                bytes,
            );
            self.update_download(index, state);
        }
    }

    pub fn handle_archive_fetch(&mut self) {
        self.replay.iter_mut().for_each(|(_, due_at)| *due_at = 0);
    }

    /// Returns the state machine once it is close to the end of the lane.
    pub fn finish_step(
        &mut self,
        context: &mut Context,
        outcome: ReplayOutcome,
    ) -> Option<Box<LaneStateMachine>> {
        self.is_running = false;
        match outcome {
            ReplayOutcome::Continue(replay) => {
                let has_agreement = !self.has_opened && matches!(replay, Replay::Open);
                let name = if self.is_standby {
                    "storage_standby_snapshots"
                } else {
                    "storage_snapshots_loaded"
                };
                context.count(name, has_agreement.into());
                let is_at_start =
                    matches!(&replay, Replay::CatchUp(lane) if lane.last_height() == 0);
                context.count("storage_whole_replays", is_at_start.into());
                self.replay = Some((replay, 0));
            }
            ReplayOutcome::AwaitArchive(replay) => {
                // Ticket 0 precedes those of this machine's other waiters.
                context.send_local(LaneId::ARCHIVE, Completion::AwaitArchive(LaneId::CUTS, 0));
                self.replay = Some((replay, context.now + SECOND));
            }
            ReplayOutcome::Complete(state_machine) => return Some(state_machine),
            ReplayOutcome::Failed(error) => self.record_failure(context, &error),
        }
        None
    }

    pub fn record_failure(&mut self, context: &mut Context, error: &veract_protocol::Error) {
        if self.has_opened {
            tracing::warn!(lane = %self.lane, %error, "this new validator cannot replay its lane yet");
            self.restart_at = Some(context.now + RETRY_DELAY);
        } else {
            tracing::warn!(lane = %self.lane, nodes = ?self.compared_nodes, %error, "the snapshots of two validators are not used");
            context.count("storage_snapshots_refused", u64::from(!error.is_retryable()));
        }
    }

    /// No replay crosses an accepted loss. If only one validator has a later snapshot, this node trusts
    /// it, as a follower trusts the snapshot in an outline. Otherwise the lane would never get a leader.
    fn take_only_snapshot(&mut self, node: &SharedNode) -> Option<Replay> {
        let lost_heights = node.store.open_lane(self.lane).list_lost_ranges().pop()?;
        self.snapshots.retain(|(_, snapshot)| snapshot.height >= *lost_heights.end());
        let [(_, snapshot)] = <[_; 1]>::try_from(std::mem::take(&mut self.snapshots)).ok()?;
        Some(Replay::Decode([snapshot.clone(), snapshot]))
    }

    /// Returns the replay without a snapshot once no further pair can come.
    fn download_snapshots(&mut self, context: &mut Context, node: &SharedNode) -> Option<Replay> {
        // Silent sources fail together, which matters when all are lost.
        let is_stalled =
            self.downloads.iter().all(SnapshotDownload::is_late) && !self.downloads.is_empty();
        let target_count = if is_stalled {
            usize::MAX
        } else {
            2_usize.saturating_sub(self.snapshots.len()).max(1)
        };
        while self.downloads.len() < target_count
            && let Some(source) = self.sources.pop()
        {
            let lane = (self.lane, node.store.open_lane(self.lane));
            self.downloads.push_mut(SnapshotDownload::new(lane, source)).request_part(context);
        }
        (self.downloads.is_empty()
            || self.downloads.len() + self.snapshots.len() + self.sources.len() < 2)
            .then_some(Replay::Open)
    }

    fn update_download(&mut self, index: usize, state: DownloadState) {
        match state {
            DownloadState::Running => return,
            DownloadState::Failed => {}
            DownloadState::Complete(snapshot) => {
                let source = self.downloads[index].source;
                for (other_source, other) in &self.snapshots {
                    let mut pair = [other.clone(), snapshot.clone()];
                    pair.rotate_left((other.height > snapshot.height).into());
                    self.pairs.push(([*other_source, source], pair));
                }
                self.snapshots.push((source, snapshot));
            }
        }
        self.downloads.remove(index);
    }
}
