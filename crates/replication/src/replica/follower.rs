//! Appends and certificates as a follower receives them.

use std::sync::Arc;

use raft::eraftpb::{Entry, Message, MessageType};
use veract_machine::Context;
use veract_protocol::{Certificate, HashedBlock, Height, NodeId, Result, ensure, get_encoded_size};

use super::Replica;
use crate::{Application, log::Position};

impl Replica {
    /// Returns the height up to which the log now matches the sender's, or 0 if that is unknown.
    pub(super) fn handle_append<C>(
        &mut self,
        context: &mut Context<C>,
        application: &mut impl Application,
        from: NodeId,
        term: u64,
        previous: Position,
        blocks: &[Arc<HashedBlock>],
    ) -> Height {
        let entries = blocks.iter().map(|block| Entry {
            index: block.height(),
            term: block.metadata.term,
            ..Entry::default()
        });
        let append = self.build_raft_message(MessageType::MsgAppend, from, term);
        self.step_raft(Message {
            index: previous.height,
            log_term: previous.term,
            entries: entries.collect(),
            ..append
        });
        if term != self.raft.term || self.raft.msgs.pop_if(|response| !response.reject).is_none() {
            return 0;
        }
        let new_count = self.raft.raft_log.unstable_entries().len();
        let result = self.store_blocks(context, application, &blocks[blocks.len() - new_count..]);
        self.stabilize_raft_log();
        if let Err(error) = result {
            if !error.is_retryable() {
                tracing::error!(lane = %self.lane, leader = %from, %error, "refused a block");
            }
            context.count("replication_refused_appends", 1);
            return 0;
        }
        let matched_height = previous.height + blocks.len() as u64;
        self.acknowledge_after_sync(from, matched_height.min(previous.height + 1), matched_height);
        matched_height
    }

    /// Replaces the log from the first of `blocks` on.
    fn store_blocks<C>(
        &mut self,
        context: &mut Context<C>,
        application: &mut impl Application,
        blocks: &[Arc<HashedBlock>],
    ) -> Result<()> {
        let Some(first_height) = blocks.first().map(|block| block.height()) else { return Ok(()) };
        let has_records = blocks.iter().any(|block| !block.records.is_empty());
        ensure!(self.can_write_blocks(has_records), Overloaded, "the disk is full or stalled");
        let is_committed = first_height <= self.get_committed_height();
        if is_committed {
            self.diverged_height = Some(first_height);
        }
        ensure!(
            !is_committed,
            Unavailable,
            "block {first_height} conflicts with a committed block"
        );
        if first_height <= self.log().get_last().height {
            context.count("replication_truncations", 1);
            application.revert_after(first_height - 1);
            self.premises.checked_height = self.premises.checked_height.min(first_height - 1);
            self.raft.mut_store().truncate_after(first_height - 1);
        }
        for block in blocks {
            application.apply_block(block)?;
            self.write_block(block.clone());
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
        term: u64,
        certificate: Option<Arc<Certificate>>,
        matched_height: Height,
    ) {
        if term != self.raft.term || self.get_leader() != Some(from) {
            return;
        }
        self.renew_lease();
        self.balancer.predecessor_latency =
            self.peers.get(&from).map_or(0, |peer| peer.header.sync_latency);
        let Some(certificate) = certificate else { return };
        let height = certificate.vote.height;
        self.announced_height = self.announced_height.max(height);
        // Under load a lagging log never reaches the newest certificate, so the oldest one is kept.
        for certificate in self.pending_certificate.take().into_iter().chain([certificate]) {
            if !self.adopt_certificate(&certificate)
                && certificate.vote.height > self.get_committed_height()
            {
                self.pending_certificate.get_or_insert(certificate);
            }
        }
        self.raft.mut_store().commit_to(height.min(matched_height));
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
