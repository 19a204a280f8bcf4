//! Copies the stored snapshot of a lane from one validator to a new one, a part at a time.

use std::collections::BTreeMap;

use veract_log_store::LaneLog;
use veract_packets::{Packet, ValidatorPacket};
use veract_protocol::{Bytes, Height, LaneId, NodeId, SECOND};
use veract_state_machine::{Address, Instant, TaskKind};

use crate::{Completion, Context};

/// A part shares its connection with pushes, so one is in flight at a time.
const PART_BYTES: usize = 256 << 10;
const PART_TIMEOUT: u64 = SECOND;
/// The first request also waits until its source has read the whole file.
const MAX_ATTEMPT_COUNT: u32 = 5;

pub fn send_packet(context: &mut Context, node: NodeId, lane: LaneId, packet: ValidatorPacket) {
    context.send(Address::for_node(node, lane), Packet::Validators(packet));
}

enum ServedSnapshot {
    /// With the node and the offset of each request that waits for it.
    Reading(BTreeMap<NodeId, u64>),
    /// It is kept for further parts until that time, also if a later one replaces it on the disk.
    Cached(Height, Bytes, Instant),
}

#[derive(Default)]
pub struct SnapshotServer(BTreeMap<LaneId, ServedSnapshot>);

impl SnapshotServer {
    pub fn handle_request(
        &mut self,
        context: &mut Context,
        (lane, log): (LaneId, &LaneLog),
        node: NodeId,
        offset: u64,
    ) {
        let served = self.0.entry(lane).or_insert_with(|| {
            let log = log.clone();
            context.spawn(TaskKind::Background, move || {
                Completion::SnapshotRead(
                    lane,
                    log.read_snapshot().ok().flatten().unwrap_or_default(),
                )
            });
            ServedSnapshot::Reading(BTreeMap::new())
        });
        match served {
            ServedSnapshot::Reading(requests) => _ = requests.insert(node, offset),
            ServedSnapshot::Cached(height, bytes, expires_at) => {
                *expires_at = context.now + 2 * PART_TIMEOUT;
                let (height, size) = (*height, bytes.len() as u64);
                let start = offset.min(size) as usize;
                let bytes = bytes.slice(start..bytes.len().min(start + PART_BYTES));
                let part = ValidatorPacket::SnapshotPart { lane, height, size, offset, bytes };
                send_packet(context, node, LaneId::CUTS, part);
            }
        }
    }

    pub fn finish_read(
        &mut self,
        context: &mut Context,
        lane: (LaneId, &LaneLog),
        (height, bytes): (Height, Bytes),
    ) {
        let previous = self.0.insert(lane.0, ServedSnapshot::Cached(height, bytes, context.now));
        if let Some(ServedSnapshot::Reading(requests)) = previous {
            requests
                .into_iter()
                .for_each(|(node, offset)| self.handle_request(context, lane, node, offset));
        }
    }

    pub fn remove_expired(&mut self, now: Instant) {
        self.0.retain(
            |_, served| !matches!(served, ServedSnapshot::Cached(.., time) if *time <= now),
        );
    }
}

/// The transfer of one validator's snapshot.
pub struct SnapshotDownload {
    lane: LaneId,
    pub source: NodeId,
    /// The height and the size that the first part has named.
    header: Option<(Height, u64)>,
    bytes: Vec<u8>,
    attempt_count: u32,
    next_attempt: Instant,
}

pub enum DownloadState {
    Running,
    Complete(Height, Bytes),
    /// The source is silent or has no snapshot.
    Failed,
}

impl SnapshotDownload {
    pub fn new(lane: LaneId, source: NodeId) -> Self {
        Self { lane, source, header: None, bytes: Vec::new(), attempt_count: 0, next_attempt: 0 }
    }

    /// Whether a request has timed out since the last part.
    pub fn is_late(&self) -> bool {
        self.attempt_count > 1
    }

    /// Requests the next part, if that is due.
    pub fn request_part(&mut self, context: &mut Context) -> DownloadState {
        if context.now >= self.next_attempt {
            if self.attempt_count == MAX_ATTEMPT_COUNT {
                return DownloadState::Failed;
            }
            (self.attempt_count, self.next_attempt) =
                (self.attempt_count + 1, context.now + PART_TIMEOUT);
            let request =
                ValidatorPacket::FetchSnapshot { lane: self.lane, offset: self.bytes.len() as u64 };
            send_packet(context, self.source, LaneId::CUTS, request);
        }
        DownloadState::Running
    }

    pub fn add_part(
        &mut self,
        context: &mut Context,
        (height, size): (Height, u64),
        offset: u64,
        part: &[u8],
    ) -> DownloadState {
        if offset != self.bytes.len() as u64 {
            return DownloadState::Running;
        }
        // No snapshot file is larger, and short parts would let a source take any time.
        if *self.header.get_or_insert((height, size)) != (height, size)
            || !(1..=u32::MAX.into()).contains(&size)
            || part.len() as u64 != (size - offset).min(PART_BYTES as u64)
        {
            return DownloadState::Failed;
        }
        self.bytes.extend_from_slice(part);
        if self.bytes.len() as u64 == size {
            return DownloadState::Complete(height, std::mem::take(&mut self.bytes).into());
        }
        (self.attempt_count, self.next_attempt) = (0, 0);
        self.request_part(context)
    }
}
