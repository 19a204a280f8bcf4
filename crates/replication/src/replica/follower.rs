//! Appends and certificates as a follower receives them.

use std::{collections::VecDeque, sync::Arc};

use raft::eraftpb::{Entry, Message, MessageType};
use veract_protocol::{
    Certificate, HashedBlock, Height, NodeId, Result, Term, ensure, get_encoded_size,
};
use veract_state_machine::Context;

use super::Replica;
use crate::{Admission, Application, clock::Uptime, log::Position, timing::HEARTBEAT_INTERVAL};

/// Later blocks are dropped, and the leader sends them again.
const MAX_DEFERRED_BLOCKS: usize = 4_096;
const MAX_PENDING_CERTIFICATES: usize = 32;

/// The blocks that follow this replica's log in that of the leader of `term`. There is at least one.
pub(super) struct DeferredBlocks {
    leader: NodeId,
    term: Term,
    blocks: VecDeque<Arc<HashedBlock>>,
    /// When the leader was last answered, or the first block arrived.
    answered_at: Uptime,
}

impl DeferredBlocks {
    fn extend(&mut self, blocks: &[Arc<HashedBlock>]) {
        for block in blocks {
            let is_next =
                self.blocks.back().is_some_and(|last| last.height() + 1 == block.height());
            if is_next && self.blocks.len() < MAX_DEFERRED_BLOCKS {
                self.blocks.push_back(block.clone());
            }
        }
    }
}

impl Replica {
    /// Returns the height up to which the log now matches the sender's, or 0 if that is unknown.
    pub(super) fn handle_append<C>(
        &mut self,
        context: &mut Context<C>,
        application: &mut impl Application,
        from: NodeId,
        term: Term,
        previous: Position,
        blocks: &[Arc<HashedBlock>],
    ) -> Height {
        if let Some(deferred) = &mut self.deferred_blocks
            && (deferred.term, Term(self.raft.term)) == (term, term)
        {
            deferred.extend(blocks);
            // The appends replace heartbeats, and none is acknowledged while the first one waits.
            let is_answer_due = self.clock.uptime >= deferred.answered_at + HEARTBEAT_INTERVAL;
            if is_answer_due {
                deferred.answered_at = self.clock.uptime;
            }
            self.step_raft(self.build_raft_message(MessageType::MsgHeartbeat, from, term));
            if !is_answer_due {
                self.raft.msgs.clear();
            }
            return self.log().get_last().height;
        }
        let entries = blocks.iter().map(|block| Entry {
            index: block.height(),
            term: block.metadata.term.0,
            ..Entry::default()
        });
        let append = self.build_raft_message(MessageType::MsgAppend, from, term);
        self.step_raft(Message {
            index: previous.height,
            log_term: previous.term.0,
            entries: entries.collect(),
            ..append
        });
        if term != self.get_term() || self.raft.msgs.pop_if(|response| !response.reject).is_none() {
            return 0;
        }
        let new_count = self.raft.raft_log.unstable_entries().len();
        self.stabilize_raft_log();
        let matched_height = previous.height + (blocks.len() - new_count) as u64;
        if new_count == 0 {
            let first_height = matched_height.min(previous.height + 1);
            self.acknowledge_after_sync(from, first_height, matched_height);
            return matched_height;
        }
        if matched_height < self.get_committed_height() {
            self.diverged_height = Some(matched_height + 1);
            context.count("replication_refused_appends", 1);
            return 0;
        }
        if matched_height < self.log().get_last().height {
            context.count("replication_truncations", 1);
            self.raft.mut_store().truncate_after(matched_height);
            self.stabilize_raft_log();
            application.revert_after(matched_height);
        }
        let blocks = blocks[blocks.len() - new_count..].iter().cloned().collect();
        self.deferred_blocks =
            Some(DeferredBlocks { leader: from, term, blocks, answered_at: self.clock.uptime });
        self.resume_append(context, application);
        self.log().get_last().height
    }

    /// Returns the leader's blocks that wait for the application, in order.
    pub fn deferred_blocks(&self) -> impl DoubleEndedIterator<Item = &Arc<HashedBlock>> {
        let deferred =
            self.deferred_blocks.iter().filter(|deferred| deferred.term == self.get_term());
        deferred.flat_map(|deferred| &deferred.blocks)
    }

    /// Returns the leader's latest certificate of a block that the log lacks. It is not verified.
    pub fn get_pending_certificate(&self) -> Option<&Arc<Certificate>> {
        self.pending_certificates.back()
    }

    /// Appends and acknowledges the deferred blocks that the application now accepts.
    pub(super) fn resume_append<C>(
        &mut self,
        context: &mut Context<C>,
        application: &mut impl Application,
    ) {
        let Some(DeferredBlocks { leader, term, mut blocks, answered_at }) =
            self.deferred_blocks.take().filter(|deferred| deferred.term == self.get_term())
        else {
            return;
        };
        let first_height = self.log().get_last().height + 1;
        if let Err(error) = self.store_blocks(application, &mut blocks) {
            if !error.is_retryable() {
                tracing::error!(lane = %self.lane, %leader, %error, "refused a block");
            }
            context.count("replication_refused_appends", 1);
        } else if !blocks.is_empty() {
            let has_advanced = self.log().get_last().height >= first_height;
            let answered_at = if has_advanced { self.clock.uptime } else { answered_at };
            self.deferred_blocks = Some(DeferredBlocks { leader, term, blocks, answered_at });
        }
        let last_height = self.log().get_last().height;
        if first_height <= last_height {
            self.stabilize_raft_log();
            self.acknowledge_after_sync(leader, first_height, last_height);
            self.apply_certificates(context, last_height);
        }
    }

    /// Moves `blocks` to the log, up to the first that the application defers.
    fn store_blocks(
        &mut self,
        application: &mut impl Application,
        blocks: &mut VecDeque<Arc<HashedBlock>>,
    ) -> Result<()> {
        while let Some(block) = blocks.front() {
            let has_records = !block.records.is_empty();
            ensure!(self.can_write_blocks(has_records), Overloaded, "the disk is full or stalled");
            if application.apply_block(block)? == Admission::Deferred {
                break;
            }
            self.write_block(block.clone());
            blocks.pop_front();
        }
        Ok(())
    }

    pub(super) fn write_block(&mut self, block: Arc<HashedBlock>) {
        self.sync_queue.record_write(block.bytes().len());
        self.raft.mut_store().append(block);
    }

    /// Makes the library read all entries from the log. `SyncQueue` tracks their durability.
    pub(super) fn stabilize_raft_log(&mut self) {
        let last_height = self.log().get_last().height;
        let raft_log = &mut self.raft.raft_log;
        raft_log.unstable.entries.clear();
        raft_log.unstable.entries_size = 0;
        raft_log.unstable.offset = last_height + 1;
        raft_log.persisted = last_height;
    }

    /// Renews the lease of `from` if it leads the current term, and takes its certificate.
    ///
    /// A follower compares the certified root with its own but skips the signatures, which the
    /// leader has verified and which every reader verifies again.
    pub(super) fn follow_leader<C>(
        &mut self,
        context: &mut Context<C>,
        from: NodeId,
        term: Term,
        certificate: Option<Arc<Certificate>>,
        matched_height: Height,
    ) {
        if term != self.get_term() || self.get_leader() != Some(from) {
            return;
        }
        self.renew_lease();
        if let Some(peer) = self.peers.get(&from) {
            self.balancer.predecessor_latency = peer.header.get_latency();
            let wall_time = context.wall_time.min(peer.header.wall_time);
            self.block_clock.follow_leader(context.now, peer.header.block_time, wall_time);
        }
        let Some(certificate) = certificate else { return };
        let height = certificate.vote.height;
        self.announced_height = self.announced_height.max(height);
        // Under load a lagging log never reaches the newest certificates, so the oldest ones are kept.
        if self.pending_certificates.back().is_none_or(|last| last.vote.height < height) {
            self.pending_certificates.truncate(MAX_PENDING_CERTIFICATES - 1);
            self.pending_certificates.push_back(certificate);
        }
        self.apply_certificates(context, matched_height);
    }

    /// Commits what is certified of a log that matches the leader's up to `matched_height`.
    fn apply_certificates<C>(&mut self, context: &mut Context<C>, matched_height: Height) {
        while let Some(certificate) = self.pending_certificates.front().cloned()
            && (self.adopt_certificate(&certificate)
                || certificate.vote.height <= self.get_committed_height())
        {
            self.pending_certificates.pop_front();
        }
        self.raft.mut_store().commit_to(self.announced_height.min(matched_height));
        self.advance_gate(context);
    }

    /// Stores `certificate` if it is newer. Returns false if the log does not hold its block yet.
    pub(super) fn adopt_certificate(&mut self, certificate: &Arc<Certificate>) -> bool {
        let vote = &certificate.vote;
        if vote.height <= self.log().get_certified_height() {
            return true;
        }
        if self.log().get_term(vote.height) != Some(vote.term) {
            return false;
        }
        let Ok(root) = self.log().lane_log.get_root(vote.height) else { return false };
        if root == vote.root && vote.lane == self.lane {
            // Other certificates wait for the next block's fsync. Without this one, a restart
            // would need the previous replica set.
            if vote.membership != self.log().get_certified_membership() {
                self.sync_queue.record_write(get_encoded_size(certificate));
            }
            self.raft.mut_store().set_certificate(certificate.clone());
            self.announced_height = self.announced_height.max(vote.height);
            self.diverged_height = None;
        } else {
            self.diverged_height.get_or_insert(vote.height);
        }
        true
    }
}
