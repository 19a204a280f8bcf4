//! The check that lets drained disks go, on an archive of two files with sites, silent damage and a restore.
//!
//! [`crate::archive`] shows that one file's versions replace each other safely, so a new version is one
//! step here. The check takes one step for each file, and any fault may fall between them.

use stateright::{Model, Property};
use veract_replication::get_rollback_tolerance;

/// Name of the property that the erasure of released disks loses no file, unless more fragments than
/// the spare ones were damaged after their holders had read them.
pub const RELEASE_IS_SAFE: &str = "no released disk is needed";
/// Name of the property that a file which needs no new version outlasts `f` lost disks beside one repair.
pub const FILES_HAVE_SLACK: &str = "a settled file survives f erasures during a repair";
/// Name of the property that such a file outlasts the largest site, if an eighth of the members is elsewhere.
pub const FILES_SURVIVE_SITE: &str = "a settled file survives the loss of a site";
/// Name of the property that no choice of sites stops the archive.
pub const TIER_HAS_LAYOUT: &str = "a whole tier has a layout";

const FILE_COUNT: usize = 2;
const MAX_COPY_COUNT: usize = 8;

/// A rule to remove from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A silent member counts as a holder.
    SilenceConsents,
    /// A holder answers from its inventory, without a read.
    InventoryCounts,
    /// The check ends after the first file.
    OneFileSuffices,
    /// After a restore, one file without fragments exempts all.
    RestoreExemptsLayout,
    /// An answer counts after its holder has lost its disk.
    AnswerOutlastsDisk,
    /// A further drain does not restart the check.
    CheckOutlastsDrain,
    /// `k` is `n - f`.
    NoSlack,
    /// The members outside the largest site limit `k`, however few they are.
    SiteAlwaysLimits,
    /// They never do.
    SiteNeverLimits,
}

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct DrainModel {
    pub member_count: usize,
    /// At least three members stay.
    pub max_drain_count: u8,
    /// Damaged fragments and lost disks, in all.
    pub max_fault_count: u8,
    pub max_silent_count: usize,
    /// The members that may move to a second site, which stays the smaller one.
    pub max_remote_count: usize,
    /// Whether the tier may once be restored from a backup, which has full copies and no fragment.
    pub can_restore: bool,
    /// The removed rule, if any.
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Fragment {
    Absent,
    /// Its holder does not know that yet.
    Damaged,
    #[default]
    Intact,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    is_drained: bool,
    is_remote: bool,
    is_silent: bool,
    fragments: [Fragment; FILE_COUNT],
    /// The files for which the current check counts it.
    has_confirmed: [bool; FILE_COUNT],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct File {
    data_count: usize,
    has_full_copies: bool,
    is_loss_accepted: bool,
    /// Whether the current check has passed it without enough fragments.
    is_exempt: bool,
    /// History variable: the fragments that were damaged after the current check had counted them.
    late_damage_count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// Sorted after each step, so that states that differ only in names are explored once.
    nodes: Vec<Node>,
    files: [File; FILE_COUNT],
    /// The files that the current check has passed.
    checked_count: usize,
    drain_count: u8,
    fault_count: u8,
    is_restored: bool,
    /// History variable.
    has_unsafe_release: bool,
}

/// One step of the model. Nodes are renamed after each step, so an index is valid for one step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Encode { file: usize },
    Repair { node: usize, file: usize },
    DeleteCopies { file: usize },
    CheckFile,
    Release,
    Drain { node: usize },
    MoveToSite { node: usize },
    ToggleSilence { node: usize },
    Damage { node: usize, file: usize },
    LoseDisk { node: usize },
    AcceptLoss { file: usize },
    Restore,
}

impl State {
    fn count_members(&self, is_match: impl Fn(&Node) -> bool) -> usize {
        self.nodes.iter().filter(|node| !node.is_drained && is_match(node)).count()
    }

    fn get_member_count(&self) -> usize {
        self.count_members(|_| true)
    }

    fn get_spare_count(&self) -> usize {
        get_rollback_tolerance(self.get_member_count()).min(self.get_member_count() / 2)
    }

    fn count_intact(&self, file: usize, is_match: impl Fn(&Node) -> bool) -> usize {
        let holders = self.nodes.iter().filter(|node| node.fragments[file] == Fragment::Intact);
        holders.filter(|node| is_match(node)).count()
    }

    fn can_read(&self, file: usize, is_match: impl Fn(&Node) -> bool) -> bool {
        self.files[file].has_full_copies
            || self.count_intact(file, is_match) >= self.files[file].data_count
    }

    fn restart_check(&mut self) {
        self.checked_count = 0;
        self.nodes.iter_mut().for_each(|node| node.has_confirmed = Default::default());
        self.files
            .iter_mut()
            .for_each(|file| (file.is_exempt, file.late_damage_count) = (false, 0));
    }
}

impl DrainModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// Returns the `k` of a new version on the whole tier, unless it takes too many copies.
    fn select_data_count(&self, state: &State) -> Option<usize> {
        let (member_count, remote_count) =
            (state.get_member_count(), state.count_members(|node| node.is_remote));
        let slack_count = usize::from(!self.has_mutation(Mutation::NoSlack));
        let is_site_limit = match self.mutation {
            Some(Mutation::SiteAlwaysLimits) => remote_count > 0,
            Some(Mutation::SiteNeverLimits) => false,
            _ => remote_count * MAX_COPY_COUNT >= member_count,
        };
        let max_count = if is_site_limit { remote_count } else { member_count };
        Some((member_count.div_ceil(2) - slack_count).min(max_count))
            .filter(|count| count * MAX_COPY_COUNT >= member_count)
    }

    /// Lists the files that all members hold, and that need no new version.
    fn list_settled_files(&self, state: &State) -> impl Iterator<Item = usize> {
        (0..FILE_COUNT).filter(|file| {
            Some(state.files[*file].data_count) <= self.select_data_count(state)
                && state.count_intact(*file, |node| !node.is_drained) == state.get_member_count()
        })
    }

    fn encode_file(&self, state: &mut State, file: usize) -> Option<()> {
        let data_count = self.select_data_count(state)?;
        let signer_count = state.count_members(|node| !node.is_silent);
        let needs_version = data_count < state.files[file].data_count
            || state.count_intact(file, |_| true) < state.files[file].data_count;
        (needs_version
            && state.can_read(file, |node| !node.is_silent)
            && signer_count >= data_count + state.get_member_count() / 2)
            .then_some(())?;
        for node in &mut state.nodes {
            let is_signer = !node.is_drained && !node.is_silent;
            node.fragments[file] = if is_signer { Fragment::Intact } else { Fragment::Absent };
        }
        state.files[file].data_count = data_count;
        Some(())
    }

    fn check_file(&self, state: &mut State) -> Option<()> {
        let file = state.checked_count;
        for node in state.nodes.iter_mut().filter(|node| !node.is_drained) {
            node.has_confirmed[file] = match node.fragments[file] {
                _ if node.is_silent => self.has_mutation(Mutation::SilenceConsents),
                Fragment::Damaged => self.has_mutation(Mutation::InventoryCounts),
                fragment => fragment == Fragment::Intact,
            };
        }
        let lacks_fragments = |file| state.count_intact(file, |_| true) == 0;
        state.files[file].is_exempt = state.files[file].is_loss_accepted
            && !state.can_read(file, |node| !node.is_silent)
            || self.has_mutation(Mutation::OneFileSuffices) && file > 0
            || self.has_mutation(Mutation::RestoreExemptsLayout)
                && state.is_restored
                && (0..FILE_COUNT).any(lacks_fragments);
        state.checked_count += 1;
        self.is_confirmed(state, file).then_some(())
    }

    fn is_confirmed(&self, state: &State, file: usize) -> bool {
        let count = state.count_members(|node| {
            node.has_confirmed[file]
                && (!node.is_silent || self.has_mutation(Mutation::SilenceConsents))
        });
        state.files[file].is_exempt
            || count >= state.files[file].data_count + state.get_spare_count()
    }

    fn release_disks(&self, state: &mut State) -> Option<()> {
        (0..FILE_COUNT).all(|file| self.is_confirmed(state, file)).then_some(())?;
        state.has_unsafe_release |= (0..FILE_COUNT).any(|file| {
            state.can_read(file, |_| true)
                && !state.can_read(file, |node| !node.is_drained)
                && state.files[file].late_damage_count <= state.get_spare_count()
        });
        state.nodes.retain(|node| !node.is_drained);
        state.restart_check();
        Some(())
    }

    fn list_node_actions(&self, state: &State, node: usize, actions: &mut Vec<Action>) {
        let value = &state.nodes[node];
        let silent_count = state.nodes.iter().filter(|node| node.is_silent).count();
        if value.is_silent || silent_count < self.max_silent_count {
            actions.push(Action::ToggleSilence { node });
        }
        if state.fault_count < self.max_fault_count {
            actions.push(Action::LoseDisk { node });
            let files = (0..FILE_COUNT).filter(|file| value.fragments[*file] == Fragment::Intact);
            actions.extend(files.map(|file| Action::Damage { node, file }));
        }
        if value.is_drained {
            return;
        }
        if state.drain_count < self.max_drain_count && state.get_member_count() > 3 {
            actions.push(Action::Drain { node });
        }
        if state.count_members(|node| node.is_remote) < self.max_remote_count {
            actions.push(Action::MoveToSite { node });
        }
        let can_repair = |file: &usize| {
            !value.is_silent
                && state.count_intact(*file, |node| !node.is_silent)
                    >= state.files[*file].data_count
        };
        actions
            .extend((0..FILE_COUNT).filter(can_repair).map(|file| Action::Repair { node, file }));
    }
}

impl Model for DrainModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let file = File {
            data_count: 0,
            has_full_copies: false,
            is_loss_accepted: false,
            is_exempt: false,
            late_damage_count: 0,
        };
        let mut state = State {
            nodes: vec![Node::default(); self.member_count],
            files: [file; FILE_COUNT],
            checked_count: 0,
            drain_count: 0,
            fault_count: 0,
            is_restored: false,
            has_unsafe_release: false,
        };
        let data_count = self.select_data_count(&state).expect("one site has a layout");
        state.files = [File { data_count, ..file }; FILE_COUNT];
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for file in 0..FILE_COUNT {
            actions.extend([Action::Encode { file }, Action::DeleteCopies { file }]);
            if !state.can_read(file, |_| true) {
                actions.push(Action::AcceptLoss { file });
            }
        }
        if state.nodes.iter().any(|node| node.is_drained) {
            let is_checked = state.checked_count == FILE_COUNT;
            actions.push(if is_checked { Action::Release } else { Action::CheckFile });
        }
        if self.can_restore && !state.is_restored {
            actions.push(Action::Restore);
        }
        for node in 0..state.nodes.len() {
            if node == 0 || state.nodes[node - 1] != state.nodes[node] {
                self.list_node_actions(state, node, actions);
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Encode { file } => self.encode_file(&mut state, file)?,
            Action::Repair { node, file } => state.nodes[node].fragments[file] = Fragment::Intact,
            Action::DeleteCopies { file } => {
                let count = state.count_intact(file, |node| !node.is_drained && !node.is_silent);
                (count >= state.files[file].data_count + state.get_member_count() / 2)
                    .then_some(())?;
                state.files[file].has_full_copies = false;
            }
            Action::CheckFile => self.check_file(&mut state)?,
            Action::Release => self.release_disks(&mut state)?,
            Action::Drain { node } => {
                (state.nodes[node].is_drained, state.drain_count) = (true, state.drain_count + 1);
                if self.has_mutation(Mutation::CheckOutlastsDrain) {
                    let files = &mut state.files[..state.checked_count];
                    files.iter_mut().for_each(|file| file.is_exempt = true);
                } else {
                    state.restart_check();
                }
            }
            Action::MoveToSite { node } => state.nodes[node].is_remote = true,
            Action::ToggleSilence { node } => state.nodes[node].is_silent ^= true,
            Action::Damage { node, file } => {
                let node = &mut state.nodes[node];
                (node.fragments[file], state.fault_count) =
                    (Fragment::Damaged, state.fault_count + 1);
                state.files[file].late_damage_count += usize::from(node.has_confirmed[file]);
            }
            Action::LoseDisk { node } => {
                let node = &mut state.nodes[node];
                (node.fragments, state.fault_count) =
                    ([Fragment::Absent; FILE_COUNT], state.fault_count + 1);
                if !self.has_mutation(Mutation::AnswerOutlastsDisk) {
                    node.has_confirmed = Default::default();
                }
            }
            Action::AcceptLoss { file } => state.files[file].is_loss_accepted = true,
            Action::Restore => {
                state
                    .nodes
                    .iter_mut()
                    .for_each(|node| node.fragments = [Fragment::Absent; FILE_COUNT]);
                state
                    .files
                    .iter_mut()
                    .for_each(|file| (file.has_full_copies, file.is_loss_accepted) = (true, false));
                state.is_restored = true;
                state.restart_check();
            }
        }
        state.nodes.sort_unstable();
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(RELEASE_IS_SAFE, |_, state: &State| !state.has_unsafe_release),
            Property::always(FILES_HAVE_SLACK, |model: &Self, state: &State| {
                let survivor_count = state.get_member_count().div_ceil(2) - 1;
                model
                    .list_settled_files(state)
                    .all(|file| state.files[file].data_count <= survivor_count)
            }),
            Property::always(FILES_SURVIVE_SITE, |model: &Self, state: &State| {
                let is_survivor = |node: &Node| node.is_remote && !node.is_drained;
                state.count_members(is_survivor) * MAX_COPY_COUNT < state.get_member_count()
                    || model.list_settled_files(state).all(|file| state.can_read(file, is_survivor))
            }),
            Property::always(TIER_HAS_LAYOUT, |model: &Self, state: &State| {
                model.select_data_count(state).is_some()
            }),
            Property::sometimes(
                "all drained disks go after every fault",
                |model: &Self, state: &State| {
                    state.nodes.len() + usize::from(model.max_drain_count) == model.member_count
                        && state.fault_count == model.max_fault_count
                        && state.is_restored == model.can_restore
                },
            ),
        ]
    }
}
