//! Copies the stored snapshot of a lane from one validator to a new one, a part at a time.
//!
//! Its row files follow its bytes, and go from disk to disk.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use veract_log_store::{LaneLog, RowFileReceiver, RowFiles, StoredSnapshot};
use veract_packets::{Packet, ValidatorPacket};
use veract_protocol::{Bytes, Height, LaneId, NodeId, SECOND};
use veract_state_machine::{Address, Instant, TaskKind};

use crate::{Completion, Context};

/// A part shares its connection with pushes, so one is in flight at a time.
const PART_BYTES: usize = 256 << 10;
const PART_TIMEOUT: u64 = SECOND;
/// The first request also waits until its source has read the whole file.
const MAX_ATTEMPT_COUNT: u32 = 5;
/// Each file is several times as large as the one before it.
const MAX_ROW_FILE_COUNT: usize = 64;

pub fn send_packet(context: &mut Context, node: NodeId, lane: LaneId, packet: ValidatorPacket) {
    context.send(Address::for_node(node, lane), Packet::Validators(packet));
}

enum ServedSnapshot {
    /// With the node and the offset of each request that waits for it.
    Reading(BTreeMap<NodeId, u64>),
    /// It is kept for further parts until that time, also if a later one replaces it on the disk.
    Cached(StoredSnapshot, Instant),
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
                    log.read_stored_snapshot().ok().flatten().unwrap_or_default(),
                )
            });
            ServedSnapshot::Reading(BTreeMap::new())
        });
        match served {
            ServedSnapshot::Reading(requests) => _ = requests.insert(node, offset),
            ServedSnapshot::Cached(StoredSnapshot { height, bytes, row_files }, expires_at) => {
                *expires_at = context.now + 2 * PART_TIMEOUT;
                let (height, size, row_file_sizes) =
                    (*height, bytes.len() as u64, row_files.list_sizes());
                let build_part = move |bytes| ValidatorPacket::SnapshotPart {
                    lane,
                    height,
                    size,
                    row_file_sizes,
                    offset,
                    bytes,
                };
                if offset < size || row_files.is_empty() {
                    let start = offset.min(size) as usize;
                    let part = build_part(bytes.slice(start..bytes.len().min(start + PART_BYTES)));
                    return send_packet(context, node, LaneId::CUTS, part);
                }
                let row_files = row_files.clone();
                context.spawn(TaskKind::Read, move || {
                    // An empty part ends the download.
                    let bytes = row_files.read_bytes(offset - size, PART_BYTES).unwrap_or_default();
                    Completion::SnapshotPartRead(node, build_part(bytes.into()))
                });
            }
        }
    }

    pub fn finish_read(
        &mut self,
        context: &mut Context,
        lane: (LaneId, &LaneLog),
        snapshot: StoredSnapshot,
    ) {
        let previous = self.0.insert(lane.0, ServedSnapshot::Cached(snapshot, context.now));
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

/// The height of a snapshot, the size of its bytes, and those of its row files.
type SnapshotHeader = (Height, u64, Vec<u64>);

enum WriteOutcome {
    Incomplete(RowFileReceiver),
    Complete(RowFiles),
}

/// The transfer of one validator's snapshot.
pub struct SnapshotDownload {
    log: LaneLog,
    lane: LaneId,
    pub source: NodeId,
    /// As the first part has named it.
    header: Option<SnapshotHeader>,
    bytes: Vec<u8>,
    /// The received bytes, those of the row files included.
    offset: u64,
    receiver: Option<RowFileReceiver>,
    /// Present while a task has the receiver. That task fills it.
    write: Option<Arc<Mutex<Option<veract_log_store::Result<WriteOutcome>>>>>,
    attempt_count: u32,
    next_attempt: Instant,
}

pub enum DownloadState {
    Running,
    Complete(StoredSnapshot),
    /// The source is silent or has no snapshot, or its rows cannot be stored.
    Failed,
}

impl SnapshotDownload {
    pub fn new((lane, log): (LaneId, LaneLog), source: NodeId) -> Self {
        let (header, bytes, offset, receiver, write, attempt_count, next_attempt) =
            Default::default();
        Self {
            log,
            lane,
            source,
            header,
            bytes,
            offset,
            receiver,
            write,
            attempt_count,
            next_attempt,
        }
    }

    /// Whether a request has timed out since the last part.
    pub fn is_late(&self) -> bool {
        self.attempt_count > 1
    }

    /// Requests the next part, if that is due.
    pub fn request_part(&mut self, context: &mut Context) -> DownloadState {
        if let Some(write) = &self.write {
            let Some(outcome) = write.lock().take() else { return DownloadState::Running };
            self.write = None;
            match outcome {
                Ok(WriteOutcome::Incomplete(receiver)) => self.receiver = Some(receiver),
                Ok(WriteOutcome::Complete(row_files)) => return self.finish(row_files),
                Err(error) => {
                    tracing::warn!(lane = %self.lane, source = %self.source, %error, "the rows of a snapshot are not stored");
                    return DownloadState::Failed;
                }
            }
        }
        if context.now >= self.next_attempt {
            if self.attempt_count == MAX_ATTEMPT_COUNT {
                return DownloadState::Failed;
            }
            (self.attempt_count, self.next_attempt) =
                (self.attempt_count + 1, context.now + PART_TIMEOUT);
            let request = ValidatorPacket::FetchSnapshot { lane: self.lane, offset: self.offset };
            send_packet(context, self.source, LaneId::CUTS, request);
        }
        DownloadState::Running
    }

    pub fn add_part(
        &mut self,
        context: &mut Context,
        header: SnapshotHeader,
        offset: u64,
        part: Bytes,
    ) -> DownloadState {
        if offset != self.offset || self.write.is_some() {
            return DownloadState::Running;
        }
        let (_, size, row_file_sizes) = &header;
        let ends = [size].into_iter().chain(row_file_sizes).scan(0_u64, |end, size| {
            *end = end.saturating_add(*size);
            Some(*end)
        });
        let ends = Vec::from_iter(ends.filter(|end| *end > offset));
        // No snapshot file is larger, and short parts would let a source take any time.
        if *self.header.get_or_insert_with(|| header.clone()) != header
            || !(1..=u32::MAX.into()).contains(size)
            || row_file_sizes.len() > MAX_ROW_FILE_COUNT
            || row_file_sizes.contains(&0)
            || ends.first().map(|end| (end - offset).min(PART_BYTES as u64))
                != Some(part.len() as u64)
        {
            return DownloadState::Failed;
        }
        self.offset += part.len() as u64;
        (self.attempt_count, self.next_attempt) = (0, 0);
        let is_last = ends.last() == Some(&self.offset);
        if offset >= *size {
            let receiver = self.receiver.take();
            let receiver = receiver.unwrap_or_else(|| self.log.receive_row_files(header.2));
            self.write_part(context, receiver, part, is_last);
            return DownloadState::Running;
        }
        self.bytes.extend_from_slice(&part);
        if is_last { self.finish(RowFiles::default()) } else { self.request_part(context) }
    }

    fn write_part(
        &mut self,
        context: &mut Context,
        mut receiver: RowFileReceiver,
        part: Bytes,
        is_last: bool,
    ) {
        let write = self.write.insert(Arc::default()).clone();
        context.spawn(TaskKind::Background, move || {
            let outcome = receiver.append_bytes(&part).and_then(|()| match is_last {
                true => receiver.open_files().map(WriteOutcome::Complete),
                false => Ok(WriteOutcome::Incomplete(receiver)),
            });
            *write.lock() = Some(outcome);
            Completion::SnapshotPartWritten
        });
    }

    fn finish(&mut self, row_files: RowFiles) -> DownloadState {
        let height = self.header.as_ref().map_or(0, |(height, ..)| *height);
        let bytes = std::mem::take(&mut self.bytes).into();
        DownloadState::Complete(StoredSnapshot { height, bytes, row_files })
    }
}
