//! The archive of one file: versions of Reed-Solomon fragments that replace the full copies.
//!
//! [`crate::cuts`] shows that the log of cuts is final between recoveries, so it is one list here.
//! A node acts on any prefix of it, which covers lagging and rolled-back logs. Signatures stay in
//! the network for ever. A deletion and the reports that it counts are one step, so a disk that
//! fails between them is a disk that fails after the deletion. No step waits for `archive_delay`.

mod faults;
mod progress;
mod state;

use stateright::{Model, Property};

use state::{BLOCKS, Membership, Node, Record, Tolerance, Version, VersionId};
pub use state::{MAX_NODE_COUNT, State};

/// Name of the property that some version can be decoded, unless too many disks fail at once.
pub const FILE_SURVIVES: &str = "the file survives tolerated faults";
/// Name of the property that no deletion leaves a file which the erasure of `f` disks would lose.
/// It holds after any number of earlier faults.
pub const DELETIONS_ARE_SAFE: &str = "a deletion leaves a file that survives f erasures";
/// Name of the property that a surviving file gets a redundant version once faults end.
pub const ARCHIVE_SETTLES: &str = "the archive settles once faults end";

/// A rule to remove from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// After a timeout, `k` follows the reachable members instead of the last version's signers.
    ReachableAreAvailable,
    /// Every version has the file hash of the first.
    NoResealing,
    /// A node signs before its fragment is checked and durable.
    SignBeforeFsync,
    /// A node signs for an `ArchiveStart` that is not certified.
    SignUncertifiedStart,
    /// No second node decodes the parity fragments.
    NoVerification,
    /// The signatures of a majority complete a version.
    MajorityCompletes,
    /// `ArchiveComplete` may name a version that a later one has superseded.
    SupersededVersionCompletes,
    /// `ArchiveComplete` counts signers that have left the replica set.
    FormerMembersComplete,
    /// Signers and holders are counted as nodes instead of distinct fragment indexes.
    SharedIndexCountsTwice,
    /// A redundant version replaces older data without its `ArchiveComplete`.
    DeleteBeforeComplete,
    /// A complete version replaces older data, whoever holds it now.
    NoRedundancyCheck,
    /// A version is redundant with `k + f` holders by the latest replica set alone.
    NoCertifiedSetCheck,
    /// A node that is ready by its own log counts as a holder of any version.
    ReadinessWithoutPosition,
    /// A node deletes every other version, also those that its log does not name.
    DeleteUnnamedVersions,
    /// Archive readiness needs no fragment.
    NoReadiness,
    /// Archive readiness needs only the complete version.
    ReadyWithoutStartedVersion,
    /// Archive readiness is evaluated on the log that the disk has.
    ReadyBeforeGate,
    /// A fragment is named by its version's number instead of its Merkle root.
    FragmentsNamedByNumber,
    /// Fragments are discarded with the abandoned log that names them.
    RecoveryDropsFragments,
    /// Only a version that the log names may reconstruct the file.
    DecodeOnlyNamedVersions,
    /// The control lane permits every removal.
    NoRemovalGuard,
    /// It counts the holders by a log that lacks the last change of the replica set.
    GuardBeforeSetChange,
    /// It permits a removal while the certified set has a removed node.
    ConcurrentRemovals,
    /// A refilled node is ready while it may still discard its blocks.
    ReadyBeforeRefillEnds,
}

/// What a restarting node finds on its disk. Its log may be any prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    /// Nothing.
    Empty,
    /// The version before its newest one, in place of that one.
    RolledBack,
    /// The blocks of a backup, and no fragment.
    Restored,
}

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct ArchiveModel {
    /// At least 3, and with the additions at most [`MAX_NODE_COUNT`].
    pub member_count: usize,
    /// At most 4.
    pub max_version_count: usize,
    /// The `k` of every version. Without it, each has any `k` from 1 to `n - f`.
    pub data_count: Option<u8>,
    /// Added nodes. Each takes an unused fragment index, or one inherits that of another node.
    pub max_addition_count: u8,
    /// Members that are drained, or removed without a drain.
    pub max_departure_count: u8,
    /// The states in which a disk may return. Disks fail any number of times.
    pub disks: &'static [Disk],
    /// Whether any number of disks may fail at once.
    pub can_exceed_tolerance: bool,
    /// Whether one recovery may abandon any suffix of the log.
    pub can_recover: bool,
    /// Whether a proposer may lose its file before a version of it is complete.
    pub can_lose_sealed_file: bool,
    /// Whether a proposer may compute wrong parity fragments.
    pub can_miscode: bool,
    /// Whether one member starts with a full disk.
    pub has_full_disk: bool,
    /// Whether an empty node may discard the blocks that it has fetched. Readiness is then the end of
    /// a refill, for which the blocks replace a complete version's fragment, and which precedes each deletion.
    pub can_discard: bool,
    /// Whether [`ARCHIVE_SETTLES`] is checked, which runs a whole schedule from each state.
    pub checks_progress: bool,
    /// The removed rule, if any.
    pub mutation: Option<Mutation>,
}

/// One step of the model. Nodes are renamed after each step, so an index is valid for one step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Start { data_count: u8, is_miscoded: bool },
    CertifyStart,
    Fetch { node: usize, version: u8 },
    Complete { version: u8 },
    BecomeReady { node: usize, log_length: u8 },
    Delete { node: usize, log_length: u8 },
    Discard { node: usize },
    LoseDisk { node: usize, disk: Disk },
    LoseSealedFile,
    Add { predecessor: Option<usize> },
    ChangeSet { node: usize },
    Remove { node: usize },
    Recover { log_length: u8 },
}

impl ArchiveModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// Returns whether `node` finds its fragment of `version` on its disk.
    fn finds_fragment(&self, state: &State, node: &Node, version: VersionId) -> bool {
        let has_number = |id| {
            node.has_fragment(id)
                && state.get_version(id).number == state.get_version(version).number
        };
        node.has_fragment(version)
            || self.has_mutation(Mutation::FragmentsNamedByNumber)
                && state.list_versions().any(has_number)
    }

    fn count_claims(
        &self,
        state: &State,
        version: VersionId,
        is_match: impl Fn(&Node) -> bool,
    ) -> usize {
        if self.has_mutation(Mutation::SharedIndexCountsTwice) {
            return state.count_nodes(is_match);
        }
        state.count_indexes(version, is_match)
    }

    /// Counts the members that report their fragment of `version` now.
    fn count_holders(&self, state: &State, version: VersionId) -> usize {
        self.count_claims(state, version, |node| {
            node.is_member()
                && (self.finds_fragment(state, node, version)
                    || node.is_ready() && self.has_mutation(Mutation::ReadinessWithoutPosition))
        })
    }

    /// Returns `k + f` for the replica set of the matching nodes.
    fn get_threshold(state: &State, version: VersionId, is_in_set: fn(&Node) -> bool) -> usize {
        usize::from(state.get_version(version).data_count) + state.count_nodes(is_in_set) / 2
    }

    /// The latest set is a subset of the certified one here, and removed nodes do not report.
    fn is_redundant(&self, state: &State, version: VersionId) -> bool {
        let is_in_set = if self.has_mutation(Mutation::NoCertifiedSetCheck) {
            Node::is_member
        } else {
            Node::is_in_certified_set
        };
        self.count_holders(state, version) >= Self::get_threshold(state, version, is_in_set)
    }

    fn list_decodable_versions(&self, state: &State) -> impl Iterator<Item = Version> {
        let usable_versions = if self.has_mutation(Mutation::DecodeOnlyNamedVersions) {
            state.get_named_versions(state.get_log_length())
        } else {
            u8::MAX
        };
        let is_decodable =
            move |id: &VersionId| usable_versions & 1 << id != 0 && state.can_decode(*id, |_| true);
        state.list_versions().filter(is_decodable).map(|id| state.get_version(id))
    }

    /// Any file yields the blocks, but the blocks yield no earlier file.
    fn can_read_file(&self, state: &State, file: VersionId) -> bool {
        state.sealed_file == Some(file)
            || self
                .list_decodable_versions(state)
                .any(|version| file == BLOCKS || version.file == file)
    }

    fn start_version(&self, state: &mut State, data_count: u8, is_miscoded: bool) -> Option<()> {
        let id = state.list_versions().end;
        let previous = state.get_version(state.get_current_view().latest);
        let mut file = previous.file;
        if file == BLOCKS || !self.can_read_file(state, file) {
            let can_seal = file == BLOCKS || !self.has_mutation(Mutation::NoResealing);
            (can_seal && self.can_read_file(state, BLOCKS)).then_some(())?;
            file = id;
            state.sealed_file = Some(file);
        }
        let number = previous.number + 1;
        let version = Version { data_count, number, file, is_miscoded, has_shared_index: false };
        state.versions.push(version);
        state.uncertified_version = Some(id);
        // Under all rules an uncertified record has no effect, so it needs no state of its own.
        if !self.has_mutation(Mutation::SignUncertifiedStart) {
            self.certify_start(state)?;
        }
        Some(())
    }

    fn certify_start(&self, state: &mut State) -> Option<()> {
        let id = state.uncertified_version.take()?;
        state.log.push(Record::Start(id));
        if !self.has_mutation(Mutation::SupersededVersionCompletes) {
            state.nodes.iter_mut().for_each(|node| node.signatures &= 1 << id);
        }
        Some(())
    }

    /// A signature only enables steps, so every member signs as soon as it may.
    fn add_signatures(&self, state: &mut State) {
        let view = state.get_current_view();
        let started = (view.latest != view.complete).then_some(view.latest);
        for version in started.into_iter().chain(state.uncertified_version) {
            for index in 0..MAX_NODE_COUNT {
                let node = &state.nodes[index];
                let can_sign = self.finds_fragment(state, node, version)
                    || self.has_mutation(Mutation::SignBeforeFsync);
                state.nodes[index].signatures |= u8::from(node.is_member() && can_sign) << version;
            }
        }
    }

    fn can_complete(&self, state: &State, version: VersionId) -> bool {
        let signer_count = self.count_claims(state, version, |node| {
            node.has_signed(version)
                && (node.is_in_certified_set()
                    || self.has_mutation(Mutation::FormerMembersComplete))
        });
        let threshold = if self.has_mutation(Mutation::MajorityCompletes) {
            state.count_nodes(Node::is_in_certified_set) / 2 + 1
        } else {
            Self::get_threshold(state, version, Node::is_in_certified_set)
        };
        signer_count >= threshold
            && state.uncertified_version.is_none()
            && (!state.get_version(version).is_miscoded
                || self.has_mutation(Mutation::NoVerification))
    }

    fn can_become_ready(&self, state: &State, node: &Node, log_length: u8) -> bool {
        let view = state.get_view(log_length);
        let has_full_copy = self.can_discard && node.has_fragment(BLOCKS);
        let has_started_version = self.finds_fragment(state, node, view.latest)
            || has_full_copy && [BLOCKS, view.latest].contains(&view.complete)
            || self.has_mutation(Mutation::ReadyWithoutStartedVersion);
        (self.finds_fragment(state, node, view.complete) || has_full_copy) && has_started_version
            || self.has_mutation(Mutation::NoReadiness)
    }

    fn delete_fragments(&self, state: &mut State, index: usize, log_length: u8) -> Option<()> {
        let view = state.get_view(log_length);
        let is_early = self.has_mutation(Mutation::DeleteBeforeComplete);
        let version = if is_early { view.latest } else { view.complete };
        let replaced = if self.has_mutation(Mutation::DeleteUnnamedVersions) {
            !(1 << version | 1 << view.latest)
        } else {
            state.get_named_versions(log_length) & ((1 << version) - 1)
        };
        let is_allowed = state.nodes[index].fragments & replaced != 0
            && (self.is_redundant(state, version)
                || self.has_mutation(Mutation::NoRedundancyCheck));
        is_allowed.then_some(())?;
        state.nodes[index].fragments &= !replaced;
        state.has_unsafe_deletion |= !state.survives_erasures();
        Some(())
    }

    /// Raises the tolerance, and so the demands on the protocol, as early as possible.
    fn restore_tolerance(state: &mut State) {
        let version = state.get_current_view().complete;
        let holder_count =
            state.count_indexes(version, |node| node.is_member() && node.has_fragment(version));
        if matches!(state.tolerance, Tolerance::Zero | Tolerance::Gate)
            && state.count_nodes(|node| node.membership == Membership::Removed) == 0
            && holder_count >= Self::get_threshold(state, version, Node::is_member)
        {
            state.tolerance = Tolerance::Half;
        }
    }

    /// Lists the steps that need no fault or timeout, for logs of `min_length` records or more.
    fn list_protocol_steps(&self, state: &State, min_length: u8, actions: &mut Vec<Action>) {
        let max_length = state.get_log_length();
        let mut required_versions = state.uncertified_version.map_or(0, |id| 1u8 << id);
        if required_versions != 0 {
            actions.push(Action::CertifyStart);
        }
        for view in (min_length..=max_length).map(|length| state.get_view(length)) {
            required_versions |= 1 << view.complete | 1 << view.latest;
        }
        for (node, value) in state.list_distinct_nodes() {
            match value.membership {
                Membership::Member => {}
                Membership::Drained if self.is_removal_allowed(state, node) => {
                    actions.push(Action::Remove { node })
                }
                Membership::Removed => actions.push(Action::ChangeSet { node }),
                Membership::Drained | Membership::Absent => {}
            }
            if !value.is_member() {
                continue;
            }
            let missing = state.list_versions().filter(|id| {
                required_versions & 1 << id != 0
                    && !value.is_disk_full
                    && !self.finds_fragment(state, value, *id)
                    && self.can_read_file(state, state.get_version(*id).file)
            });
            actions.extend(missing.map(|version| Action::Fetch { node, version }));
            if let Some(length) = value.min_log_length
                && let Some(log_length) = (length..=max_length)
                    .find(|length| self.can_become_ready(state, value, *length))
            {
                actions.push(Action::BecomeReady { node, log_length });
            }
            if self.can_discard && !value.is_ready() {
                continue;
            }
            let lengths = min_length.max(value.refilled_length).max(1)..=max_length;
            actions.extend(lengths.map(|log_length| Action::Delete { node, log_length }));
        }
        let completable = state.list_versions().filter(|id| self.can_complete(state, *id));
        actions.extend(completable.map(|version| Action::Complete { version }));
    }
}

impl Model for ArchiveModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let blocks = Version { data_count: 1, ..Version::default() };
        let mut state = State { versions: vec![blocks], ..State::default() };
        for (index, node) in state.nodes[..self.member_count].iter_mut().enumerate() {
            node.membership = Membership::Member;
            node.fragments = u8::from(index <= self.member_count / 2) << BLOCKS;
        }
        state.nodes[0].is_disk_full = self.has_full_disk;
        state.nodes.sort_unstable();
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.versions.len() <= self.max_version_count && state.uncertified_version.is_none() {
            let max_data_count = state.count_nodes(Node::is_member).div_ceil(2) as u8;
            let is_chosen = |count: &u8| self.data_count.is_none_or(|chosen| chosen == *count);
            for data_count in (1..=max_data_count).filter(is_chosen) {
                actions.push(Action::Start { data_count, is_miscoded: false });
                if self.can_miscode {
                    actions.push(Action::Start { data_count, is_miscoded: true });
                }
            }
        }
        self.list_protocol_steps(state, 0, actions);
        self.list_faults(state, actions);
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Start { data_count, is_miscoded } => {
                self.start_version(&mut state, data_count, is_miscoded)?
            }
            Action::CertifyStart => self.certify_start(&mut state)?,
            Action::Fetch { node, version } => state.nodes[node].fragments |= 1 << version,
            Action::Complete { version } => {
                state.log.push(Record::Complete(version));
                state.nodes.iter_mut().for_each(|node| node.signatures &= u8::MAX << version << 1);
                state.sealed_file = None;
            }
            Action::BecomeReady { node, log_length } => {
                let node = &mut state.nodes[node];
                node.min_log_length = None;
                node.refilled_length = if self.can_discard { log_length } else { 0 };
                node.may_discard &= self.has_mutation(Mutation::ReadyBeforeRefillEnds);
            }
            Action::Discard { node } => state.nodes[node].fragments &= !(1 << BLOCKS),
            Action::Delete { node, log_length } => {
                self.delete_fragments(&mut state, node, log_length)?
            }
            Action::LoseDisk { node, disk } => self.lose_disk(&mut state, node, disk)?,
            Action::LoseSealedFile => state.sealed_file = None,
            Action::Add { predecessor } => self.add_node(&mut state, predecessor),
            Action::ChangeSet { node } => Self::change_replica_set(&mut state, node),
            Action::Remove { node } => Self::remove_node(&mut state, node),
            Action::Recover { log_length } => self.recover_log(&mut state, log_length),
        }
        self.add_signatures(&mut state);
        Self::restore_tolerance(&mut state);
        state.nodes.sort_unstable();
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(FILE_SURVIVES, |_, state: &State| {
                state.tolerance == Tolerance::Exceeded || state.can_reconstruct_file()
            }),
            Property::always(DELETIONS_ARE_SAFE, |_, state: &State| !state.has_unsafe_deletion),
            Property::sometimes(
                "coded fragments replace all copies after every change",
                |model: &Self, state: &State| {
                    model.is_settled(state)
                        && state.versions.len() > model.max_version_count
                        && state.addition_count == model.max_addition_count
                        && state.departure_count == model.max_departure_count
                        && state.has_recovered == model.can_recover
                },
            ),
        ];
        if self.checks_progress {
            properties.push(Property::always(ARCHIVE_SETTLES, |model: &Self, state: &State| {
                !state.can_reconstruct_file() || model.can_settle(state)
            }));
        }
        properties
    }
}
