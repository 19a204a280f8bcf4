//! Stored metadata, and the rule that an fsync precedes every vote, election vote and poll answer.

use borsh::{BorshDeserialize, BorshSerialize};
use veract_log_store::StoreError;
use veract_protocol::{Height, NodeId, Term, decode, encode};
use veract_state_machine::{Context, TaskKind};

use super::{Completion, Replica, TaskResult};
use crate::{incarnation::IncarnationMap, log::Log, sync_queue::WriteOffset, wire::Body};

/// A start on a full disk takes blocks until it has written this fraction of the reserve.
const RESERVE_DIVISOR: u64 = 4;

const METADATA_VERSION: u8 = 1;

/// The lane's metadata record. It needs no election vote: a restarted member never casts one in its
/// stored term.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Metadata {
    pub term: Term,
    pub incarnations: IncarnationMap,
}

impl Metadata {
    /// An absent or unreadable record is a rolled-back disk, which the restart gate handles.
    pub fn load(log: &Log) -> Self {
        match log.lane_log.get_metadata().map(|bytes| decode(&bytes)) {
            Some(Ok((METADATA_VERSION, metadata))) => metadata,
            _ => Self::default(),
        }
    }
}

/// Blocks that match the log of `leader`, which may be this replica.
#[derive(Clone, Copy)]
pub(super) struct Acknowledgement {
    pub leader: NodeId,
    pub term: Term,
    pub first_height: Height,
    pub last_height: Height,
}

/// An output that waits for an fsync.
pub(super) enum Output {
    Acknowledgement(Acknowledgement),
    Message(Vec<NodeId>, Body),
}

impl Replica {
    pub(super) fn is_disk_full(&self) -> bool {
        self.sync_queue.is_disk_full() || self.store.is_full()
    }

    /// Returns whether the disk can take more blocks. Its reserve is for those without records, and for a restart.
    pub fn can_write_blocks(&self, has_records: bool) -> bool {
        self.sync_queue.has_capacity()
            && !self.is_disk_hung()
            && !(has_records && self.store.is_full() && !self.may_use_reserve())
    }

    /// Whether this follower has started on a full disk, and its leader has no certificate of its term.
    /// No replica serves reads until a majority has the blocks that were in flight before that term.
    fn may_use_reserve(&self) -> bool {
        let mut certificates = self.get_certificate().into_iter().chain(&self.pending_certificates);
        !self.is_past_gate()
            && self.get_leader().is_some_and(|leader| leader != self.identity.node_id)
            && certificates.all(|certificate| certificate.vote.term < self.get_term())
            && self.sync_queue.get_written_offset()
                < self.store.get_reserve_bytes() / RESERVE_DIVISOR
    }

    /// Returns the recent microseconds from a write until this replica handles its fsync.
    pub fn get_sync_latency(&self) -> u64 {
        self.sync_queue.get_latency(self.clock.uptime).into()
    }

    /// Counts bytes that the owner has written to the store, so that a slow disk limits them too.
    pub fn record_write(&mut self, byte_count: usize) {
        self.sync_queue.record_write(byte_count);
    }

    pub(super) fn send_after_sync(&mut self, recipients: Vec<NodeId>, body: Body) {
        self.write_metadata();
        self.sync_queue.push_output(Output::Message(recipients, body));
    }

    pub(super) fn acknowledge_after_sync(
        &mut self,
        leader: NodeId,
        first_height: Height,
        last_height: Height,
    ) {
        self.write_metadata();
        let acknowledgement =
            Acknowledgement { leader, term: self.get_term(), first_height, last_height };
        self.sync_queue.push_output(Output::Acknowledgement(acknowledgement));
    }

    pub(super) fn write_metadata(&mut self) {
        let current = (self.get_term(), self.incarnations.digest());
        if current != self.written_metadata {
            self.written_metadata = current;
            let metadata = Metadata {
                term: self.get_term(),
                incarnations: self.incarnations.as_map().clone(),
            };
            let bytes = encode(&(METADATA_VERSION, metadata));
            self.sync_queue.record_write(bytes.len());
            self.log().lane_log.set_metadata(bytes.into());
        }
    }

    pub(super) fn flush_writes<C: From<Completion>>(&mut self, context: &mut Context<C>) {
        if let Some(offset) = self.sync_queue.start_sync(self.clock.uptime) {
            let store = self.store.clone();
            context.spawn(TaskKind::Sync, move || {
                Completion(TaskResult::Sync { offset, result: store.sync() }).into()
            });
        }
        self.release_outputs(context);
    }

    pub(super) fn handle_sync<C: From<Completion>>(
        &mut self,
        context: &mut Context<C>,
        offset: WriteOffset,
        result: Result<(), StoreError>,
    ) {
        match &result {
            Ok(()) => {}
            Err(StoreError::Full) => context.count("replication_full_disk_syncs", 1),
            Err(error) => {
                return context.halt(format!("fsync of lane {} failed: {error}", self.lane));
            }
        }
        self.sync_queue.finish_sync(offset, result.is_err(), self.clock.uptime);
        self.release_outputs(context);
    }

    /// Sends the outputs whose writes are durable, with one acknowledgement for all their blocks.
    fn release_outputs<C: From<Completion>>(&mut self, context: &mut Context<C>) {
        let mut combined: Option<Acknowledgement> = None;
        while let Some(output) = self.sync_queue.pop_durable_output() {
            match output {
                Output::Message(recipients, body) => self.send(context, recipients, body, &[]),
                // The blocks of an earlier term's acknowledgement may have been replaced since.
                Output::Acknowledgement(next) if next.term != self.get_term() => {}
                Output::Acknowledgement(next) => {
                    let combined = combined.get_or_insert(next);
                    combined.first_height = combined.first_height.min(next.first_height);
                    combined.last_height = combined.last_height.max(next.last_height);
                }
            }
        }
        if let Some(acknowledgement) = combined {
            self.cast_votes(context, acknowledgement);
        }
    }
}
