//! Disk losses, membership changes and recoveries.

use veract_replication::get_rollback_tolerance;

use super::state::{BLOCKS, MAX_NODE_COUNT, Membership, Node, State, Tolerance};
use super::{Action, ArchiveModel, Disk, Mutation};

const MIN_MEMBER_COUNT: usize = 3;

impl ArchiveModel {
    fn is_disk_loss_tolerated(&self, state: &State) -> bool {
        let index_count = state.count_indexes(state.get_current_view().complete, Node::is_member);
        let max_unready_count = match state.tolerance {
            Tolerance::Exceeded | Tolerance::Zero => 0,
            Tolerance::Gate => get_rollback_tolerance(index_count),
            Tolerance::Half => index_count / 2,
        };
        let has_full_copy =
            |node: &Node| self.can_discard && node.has_fragment(BLOCKS) && !node.may_discard;
        state.count_nodes(|node| node.is_running() && !node.is_ready() && !has_full_copy(node))
            <= max_unready_count
    }

    fn get_min_log_length(&self, state: &State) -> Option<u8> {
        Some(if self.has_mutation(Mutation::ReadyBeforeGate) { 0 } else { state.get_log_length() })
    }

    pub(super) fn lose_disk(&self, state: &mut State, index: usize, disk: Disk) -> Option<()> {
        let min_log_length = self.get_min_log_length(state);
        let node = &mut state.nodes[index];
        node.fragments = match disk {
            Disk::Empty => 0,
            Disk::RolledBack => {
                let newest = 1 << node.fragments.checked_ilog2()?;
                node.fragments & !newest | newest >> 1
            }
            Disk::Restored => 1 << BLOCKS,
        };
        (node.min_log_length, node.is_disk_full) = (min_log_length, false);
        (node.may_discard, node.refilled_length) = (self.can_discard && disk == Disk::Empty, 0);
        if !self.is_disk_loss_tolerated(state) {
            self.can_exceed_tolerance.then_some(())?;
            state.tolerance = Tolerance::Exceeded;
        }
        Some(())
    }

    pub(super) fn add_node(&self, state: &mut State, predecessor: Option<usize>) {
        if let Some(predecessor) = predecessor {
            state.nodes[predecessor].shares_index = true;
            state.versions[1..].iter_mut().for_each(|version| version.has_shared_index = true);
        }
        state.nodes[MAX_NODE_COUNT - 1] = Node {
            membership: Membership::Member,
            min_log_length: self.get_min_log_length(state),
            shares_index: predecessor.is_some(),
            may_discard: self.can_discard,
            ..Node::default()
        };
        state.addition_count += 1;
        state.set_change_length = state.get_log_length();
    }

    pub(super) fn change_replica_set(state: &mut State, index: usize) {
        let node = &mut state.nodes[index];
        if node.is_member() {
            node.membership = Membership::Drained;
            state.departure_count += 1;
        } else {
            *node = Node::default();
        }
        state.set_change_length = state.get_log_length();
    }

    /// The control lane's check, on reports that may be of any log since the last set change.
    pub(super) fn is_removal_allowed(&self, state: &State, index: usize) -> bool {
        if self.has_mutation(Mutation::NoRemovalGuard) {
            return true;
        }
        let is_pending = |node: &Node| node.membership == Membership::Removed;
        if state.count_nodes(is_pending) > 0 && !self.has_mutation(Mutation::ConcurrentRemovals) {
            return false;
        }
        let min_length = if self.has_mutation(Mutation::GuardBeforeSetChange) {
            0
        } else {
            state.set_change_length
        };
        let mut remainder = state.clone();
        remainder.nodes[index] = Node::default();
        let spare_count = get_rollback_tolerance(remainder.count_nodes(Node::is_member));
        (min_length..=state.get_log_length()).any(|length| {
            let version = state.get_view(length).complete;
            self.count_holders(&remainder, version)
                >= usize::from(state.get_version(version).data_count) + spare_count
        })
    }

    pub(super) fn remove_node(state: &mut State, index: usize) {
        let node = &mut state.nodes[index];
        if node.is_member() {
            *node = Node { membership: Membership::Removed, fragments: 0, ..*node };
            state.departure_count += 1;
        } else {
            *node = Node::default();
        }
        state.tolerance = state.tolerance.min(Tolerance::Gate);
    }

    /// Starts a history from a prefix of the log. Every node passes its gate again.
    pub(super) fn recover_log(&self, state: &mut State, log_length: u8) {
        state.log.truncate(log_length.into());
        let kept_versions = if self.has_mutation(Mutation::RecoveryDropsFragments) {
            state.get_named_versions(log_length)
        } else {
            u8::MAX
        };
        for node in state.nodes.iter_mut().filter(|node| node.membership != Membership::Absent) {
            (node.fragments, node.refilled_length) = (node.fragments & kept_versions, 0);
            (node.signatures, node.min_log_length) = (0, Some(log_length));
        }
        (state.uncertified_version, state.sealed_file) = (None, None);
        (state.set_change_length, state.has_recovered) = (log_length, true);
        state.tolerance = state.tolerance.min(Tolerance::Zero);
    }

    pub(super) fn list_faults(&self, state: &State, actions: &mut Vec<Action>) {
        if state.sealed_file.is_some() && self.can_lose_sealed_file {
            actions.push(Action::LoseSealedFile);
        }
        if self.can_recover && !state.has_recovered {
            let lengths = 0..state.get_log_length();
            actions.extend(lengths.map(|log_length| Action::Recover { log_length }));
        }
        let can_add = state.addition_count < self.max_addition_count;
        if can_add {
            actions.push(Action::Add { predecessor: None });
        }
        let can_depart = state.departure_count < self.max_departure_count
            && state.count_nodes(Node::is_member) > MIN_MEMBER_COUNT;
        for (node, value) in state.list_distinct_nodes().filter(|(_, node)| node.is_running()) {
            actions.extend(self.disks.iter().map(|&disk| Action::LoseDisk { node, disk }));
            // The reports of a majority may be outdated, so they prove only that a version was complete.
            if value.may_discard && state.get_current_view().complete != BLOCKS {
                actions.push(Action::Discard { node });
            }
            if can_add && state.count_nodes(|node| node.shares_index) == 0 {
                actions.push(Action::Add { predecessor: Some(node) });
            }
            if can_depart && value.is_member() {
                actions.push(Action::ChangeSet { node });
                if self.is_removal_allowed(state, node) {
                    actions.push(Action::Remove { node });
                }
            }
        }
    }
}
