//! Sends blocks to followers: recent ones from memory, old ones through reads on workers.

use bytes::Bytes;
use veract_protocol::{Height, Term};
use veract_state_machine::{Context, TaskKind};

use super::{Completion, Replica, TaskResult};
use crate::{log::read_batch, timing::RETRY_INTERVAL};

const MAX_CONCURRENT_READS: usize = 4;
/// No batch is read for a follower that has this many appends in flight.
const MAX_INFLIGHT_BATCHES: usize = 4;

impl Replica {
    /// Returns the next height that the follower `raft_id` needs, if flow control allows an append.
    fn get_sendable_height(&self, raft_id: u64) -> Option<Height> {
        let progress = self.raft.prs().get(raft_id)?;
        (!progress.is_paused() && progress.next_idx <= self.log().get_last().height)
            .then_some(progress.next_idx)
    }

    pub(super) fn replicate_blocks<C: From<Completion>>(&mut self, context: &mut Context<C>) {
        let followers = self.list_other_replicas().map(super::to_raft_id);
        let followers: Vec<_> =
            followers.filter(|raft_id| self.get_sendable_height(*raft_id).is_some()).collect();
        for raft_id in followers {
            while let Some(height) = self.get_sendable_height(raft_id) {
                let message_count = self.raft.msgs.len();
                self.raft.send_append(raft_id);
                if self.raft.msgs.len() == message_count {
                    self.start_refill_read(context, raft_id, height);
                    break;
                }
            }
        }
        self.drain_raft_messages(context);
    }

    fn start_refill_read<C: From<Completion>>(
        &mut self,
        context: &mut Context<C>,
        raft_id: u64,
        first_height: Height,
    ) {
        let Some(leadership) = &mut self.leadership else { return };
        if self
            .raft
            .prs()
            .get(raft_id)
            .is_some_and(|progress| progress.ins.count() < MAX_INFLIGHT_BATCHES)
            && self.clock.uptime >= leadership.refill_retry_at
            && leadership.refill_reads.len() < MAX_CONCURRENT_READS
            && leadership.refill_reads.insert(first_height)
        {
            let (term, last_height, lane_log) =
                (self.get_term(), self.log().get_last().height, self.log().lane_log.clone());
            context.count("replication_refill_reads", 1);
            context.spawn(TaskKind::Read, move || {
                let blocks = read_batch(&lane_log, first_height..=last_height);
                Completion(TaskResult::RefillRead { term, first_height, blocks }).into()
            });
        }
    }

    pub(super) fn handle_refill_read<C: From<Completion>>(
        &mut self,
        context: &mut Context<C>,
        term: Term,
        first_height: Height,
        blocks: Vec<Bytes>,
    ) {
        // A leader never truncates, so within one term the blocks are still those of the log.
        let Some(leadership) = self.leadership.as_mut().filter(|_| term.0 == self.raft.term) else {
            return;
        };
        leadership.refill_reads.remove(&first_height);
        if blocks.is_empty() {
            leadership.refill_retry_at = self.clock.uptime + RETRY_INTERVAL;
            return;
        }
        self.raft.mut_store().loaded_batch = Some((first_height, blocks));
        self.replicate_blocks(context);
        self.raft.mut_store().loaded_batch = None;
    }
}
