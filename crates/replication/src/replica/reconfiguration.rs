//! Follows the registry's replica sets, one step at a time.

use raft::{
    Changer,
    eraftpb::{ConfChangeSingle, ConfChangeType},
};
use veract_protocol::{NodeId, Registry};
use veract_state_machine::Context;

use super::{Replica, certification::Tally, to_node_id, to_raft_id};
use crate::{
    Application,
    membership::{Membership, has_majority},
    wire::Body,
};

/// A follower within this many blocks of the leader counts as caught up.
const MAX_CAUGHT_UP_LAG: u64 = 32;

impl Replica {
    /// Derives the membership again if the log or the registry has changed it.
    pub(super) fn refresh_membership(&mut self, registry: &Registry) {
        let active = self.get_active_memberships();
        if self.membership.is_current(registry, active, self.announced_membership) {
            return;
        }
        self.membership = Membership::new(
            registry,
            self.lane,
            active,
            self.announced_membership,
            self.max_fan_out,
        );
        let voters = self.membership.list_library_voters();
        if voters.is_empty() {
            return;
        }
        // Voters come first, because the library refuses a configuration without one.
        for voter in &voters {
            if !self.raft.prs().conf().voters().contains(to_raft_id(*voter)) {
                self.configure_node(*voter, ConfChangeType::AddNode);
            }
        }
        let mut nodes = self.membership.replicas.clone();
        nodes.extend(self.raft.prs().iter().map(|(raft_id, _)| to_node_id(*raft_id)));
        for node in nodes.into_iter().filter(|node| !voters.contains(node)) {
            let is_learner =
                node == self.identity.node_id || self.membership.replicas.contains(&node);
            self.configure_node(
                node,
                if is_learner {
                    ConfChangeType::AddLearnerNode
                } else {
                    ConfChangeType::RemoveNode
                },
            );
        }
    }

    /// Informs a node that missed its own removal, which would otherwise poll or campaign for ever.
    pub(super) fn notify_removed_node<C>(&self, context: &mut Context<C>, node: NodeId) {
        if !self.membership.members.contains(&node) {
            self.send_certified_membership(context, node);
        }
    }

    pub(super) fn send_certified_membership<C>(&self, context: &mut Context<C>, node: NodeId) {
        let membership = self.log().get_certified_membership();
        self.send(context, vec![node], Body::Removed { membership }, &[]);
    }

    /// Asks whether the log has skipped the sets of this node, which would stay a learner for ever.
    pub(super) fn request_removal_notice<C>(&self, context: &mut Context<C>) {
        let (node_id, latest) = (self.identity.node_id, &self.membership.ranking);
        if self.is_member()
            && self.poll.is_none()
            && !self.membership.is_voter(node_id)
            && !latest.contains(&node_id)
        {
            self.send_poll(context, latest.clone(), self.clock.uptime);
        }
    }

    /// Returns the index of a replica set whose majority has voted for every certified block, as far
    /// as this log shows. There is none while the log skips sets, whose quorums need not intersect.
    pub fn get_reportable_membership(&self) -> Option<u32> {
        let active = self.log().get_active_memberships();
        (active.last - active.certified <= 1).then_some(active.last)
    }

    fn configure_node(&mut self, node: NodeId, change_type: ConfChangeType) {
        let change = ConfChangeSingle {
            change_type,
            node_id: to_raft_id(node),
            ..ConfChangeSingle::default()
        };
        let (configuration, changes) = Changer::new(self.raft.prs())
            .simple(&[change])
            .expect("one change that leaves a voter is valid");
        let next_height = self.log().get_last().height + 1;
        self.raft.mut_prs().apply_conf(configuration, changes, next_height);
    }

    /// Returns whether the follower `node` is responsive, past its gate and near the end of the log.
    pub(super) fn is_caught_up(&self, node: NodeId) -> bool {
        self.get_responsive_peer(node).is_some_and(|peer| peer.header.is_ready)
            && self.get_peer_lag(node) <= MAX_CAUGHT_UP_LAG
    }

    /// Appends the first block of the next replica set, if that set can make progress.
    pub(super) fn advance_membership<C>(
        &mut self,
        context: &mut Context<C>,
        application: &mut impl Application,
    ) {
        let Some(next_set) = &self.membership.next_set else { return };
        let node_id = self.identity.node_id;
        // A change before the term's first certificate could race with one from an earlier term.
        let certified_term = self.get_certificate().map(|certificate| certificate.vote.term);
        if self.leadership.is_none()
            || certified_term != Some(self.get_term())
            || self.membership.is_changing()
        {
            return;
        }
        let removes_voter =
            self.membership.get_voters().iter().any(|node| !next_set.contains(node));
        if removes_voter && self.is_cut_log_recovering() {
            return;
        }
        let is_voter = |node: &NodeId| self.membership.is_voter(*node);
        let is_lagging_learner = |node: &NodeId| !is_voter(node) && !self.is_caught_up(*node);
        // A leader that leaves first transfers leadership to a voter that stays, if there is one.
        if !next_set.contains(&node_id) && self.membership.ranking.iter().any(is_voter)
            || next_set.iter().any(is_lagging_learner)
            || !has_majority(next_set, |node| node == node_id || self.is_caught_up(node))
        {
            return;
        }
        let membership = self.membership.next_membership;
        tracing::info!(lane = %self.lane, membership, "changing the replica set");
        context.count("replication_membership_changes", 1);
        self.append_empty_block(context, application, membership);
        self.refresh_membership(&context.registry);
        if let Some(leadership) = &mut self.leadership {
            leadership.tally = Tally::default();
        }
    }
}
