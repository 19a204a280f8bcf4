//! Progress: from every state, the protocol's own steps end in a redundant version.

use stateright::Model;

use super::state::{BLOCKS, Membership, Node, State};
use super::{Action, ArchiveModel, Mutation};

/// A version that no node could fetch, one for all members, and one for its signers.
const MAX_TIMEOUT_COUNT: usize = 3;

impl ArchiveModel {
    /// Returns whether the archive is complete and has replaced all earlier data.
    pub(super) fn is_settled(&self, state: &State) -> bool {
        let view = state.get_current_view();
        let replaced = state.get_named_versions(state.get_log_length()) & !(1 << view.complete);
        view.complete != BLOCKS
            && view.complete == view.latest
            && self.is_redundant(state, view.complete)
            && state.nodes.iter().all(|node| match node.membership {
                Membership::Member => {
                    node.fragments & replaced == 0 && (node.is_ready() || node.is_disk_full)
                }
                Membership::Drained | Membership::Removed => false,
                Membership::Absent => true,
            })
    }

    /// Returns the step that the lane leader takes after a timeout.
    fn choose_next_version(&self, state: &State) -> Action {
        let view = state.get_current_view();
        let uses_signers =
            view.latest != view.complete && !self.has_mutation(Mutation::ReachableAreAvailable);
        let available_count = state.count_nodes(|node| {
            node.is_member() && (!uses_signers || node.has_signed(view.latest))
        });
        let data_count = available_count.saturating_sub(state.count_nodes(Node::is_member) / 2);
        Action::Start { data_count: data_count.max(1) as u8, is_miscoded: false }
    }

    /// Runs one fair schedule without faults, whose timeouts expire only when no step is enabled.
    pub(super) fn can_settle(&self, state: &State) -> bool {
        let (mut state, mut timeout_count, mut actions) = (state.clone(), 0, Vec::new());
        while !self.is_settled(&state) {
            self.list_protocol_steps(&state, state.get_log_length(), &mut actions);
            let mut next = actions.drain(..).find_map(|action| self.next_state(&state, action));
            if next.is_none() && timeout_count < MAX_TIMEOUT_COUNT {
                timeout_count += 1;
                next = self.next_state(&state, self.choose_next_version(&state));
            }
            let Some(next) = next else { return false };
            state = next;
        }
        true
    }
}
