//! The state of the archive model.

/// The most storage nodes, added ones included, that the model supports.
pub const MAX_NODE_COUNT: usize = 7;

/// An index into the versions. It stands for the Merkle root of that version's fragments.
pub(super) type VersionId = u8;
/// The full copy of the blocks, which counts as a complete version with one data fragment.
pub(super) const BLOCKS: VersionId = 0;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Version {
    /// `k`, the number of fragments that reconstruct the file.
    pub data_count: u8,
    /// The number in its `ArchiveStart`, which repeats after a recovery.
    pub number: u8,
    /// Stands for the file hash. Each sealing of the same blocks gives another file.
    pub file: VersionId,
    /// Its parity fragments do not decode to the file.
    pub is_miscoded: bool,
    /// An added node has inherited the fragment index of another node.
    pub has_shared_index: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Record {
    Start(VersionId),
    Complete(VersionId),
}

/// What a prefix of the log names: the last complete version, and the last started one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct View {
    pub complete: VersionId,
    pub latest: VersionId,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Membership {
    /// In the certified and the latest replica set.
    Member,
    /// In neither set. It still serves its fragments, but follows no log.
    Drained,
    /// Its key is refused and its disk is gone, but the certified set still has it.
    Removed,
    #[default]
    Absent,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) struct Node {
    pub membership: Membership,
    /// Bit set of the versions whose fragment is durable on its disk.
    pub fragments: u8,
    /// Bit set of the incomplete versions for which its signature exists.
    pub signatures: u8,
    /// While it is not archive-ready: the length of the log that its restart gate guarantees.
    pub min_log_length: Option<u8>,
    /// It is one of the two nodes with a shared fragment index.
    pub shares_index: bool,
    /// It answers, but stores nothing more.
    pub is_disk_full: bool,
    /// Its disk was empty, and its refill has not ended.
    pub may_discard: bool,
    /// The length of its log when its refill ended. It deletes by no shorter one.
    pub refilled_length: u8,
}

impl Node {
    pub fn has_fragment(&self, version: VersionId) -> bool {
        self.fragments & 1 << version != 0
    }

    pub fn has_signed(&self, version: VersionId) -> bool {
        self.signatures & 1 << version != 0
    }

    pub fn is_member(&self) -> bool {
        self.membership == Membership::Member
    }

    pub fn is_in_certified_set(&self) -> bool {
        matches!(self.membership, Membership::Member | Membership::Removed)
    }

    pub fn is_running(&self) -> bool {
        matches!(self.membership, Membership::Member | Membership::Drained)
    }

    pub fn is_ready(&self) -> bool {
        self.min_log_length.is_none()
    }
}

/// How many nodes may be without archive readiness at once, without a loss of the file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Tolerance {
    /// More disks have failed than were tolerated, so the file may be lost.
    Exceeded,
    /// None, from a recovery until the complete version is redundant.
    Zero,
    /// The restart gate's `s`, from a removal until the complete version is redundant.
    Gate,
    /// `f`, half of the members' distinct fragment indexes.
    #[default]
    Half,
}

/// One state of a file's records and of the storage nodes' disks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// Sorted after each step, so that states that differ only in names are explored once.
    pub(super) nodes: [Node; MAX_NODE_COUNT],
    /// Every version that was ever encoded, with those of abandoned logs.
    pub(super) versions: Vec<Version>,
    /// The certified records.
    pub(super) log: Vec<Record>,
    /// A version whose `ArchiveStart` is not certified yet.
    pub(super) uncertified_version: Option<VersionId>,
    /// The file that its proposer holds whole, until a version is complete.
    pub(super) sealed_file: Option<VersionId>,
    /// The length of the log at its last change of the replica set, or at the last recovery.
    pub(super) set_change_length: u8,
    pub(super) addition_count: u8,
    pub(super) departure_count: u8,
    pub(super) has_recovered: bool,
    /// History variable.
    pub(super) tolerance: Tolerance,
    /// History variable: a deletion left a file that the erasure of `f` disks would lose.
    pub(super) has_unsafe_deletion: bool,
}

impl State {
    pub(super) fn get_version(&self, id: VersionId) -> Version {
        self.versions[usize::from(id)]
    }

    pub(super) fn list_versions(&self) -> std::ops::Range<VersionId> {
        0..self.versions.len() as VersionId
    }

    pub(super) fn get_log_length(&self) -> u8 {
        self.log.len() as u8
    }

    pub(super) fn get_view(&self, log_length: u8) -> View {
        let initial = View { complete: BLOCKS, latest: BLOCKS };
        self.log[..log_length.into()].iter().fold(initial, |view, record| match *record {
            Record::Start(latest) => View { latest, ..view },
            Record::Complete(complete) => View { complete, ..view },
        })
    }

    pub(super) fn get_current_view(&self) -> View {
        self.get_view(self.get_log_length())
    }

    /// Returns the bit set of the versions that the first `log_length` records name.
    pub(super) fn get_named_versions(&self, log_length: u8) -> u8 {
        self.log[..log_length.into()].iter().fold(1 << BLOCKS, |versions, record| {
            let (Record::Start(id) | Record::Complete(id)) = record;
            versions | 1 << id
        })
    }

    /// Lists one node of each group of equal nodes, with its index.
    pub(super) fn list_distinct_nodes(&self) -> impl Iterator<Item = (usize, &Node)> {
        let nodes = self.nodes.iter().enumerate();
        nodes.filter(|(index, node)| *index == 0 || self.nodes[index - 1] != **node)
    }

    pub(super) fn count_nodes(&self, is_match: impl Fn(&Node) -> bool) -> usize {
        self.nodes.iter().filter(|node| is_match(node)).count()
    }

    /// Counts the distinct fragment indexes that the matching nodes have in `version`.
    pub(super) fn count_indexes(
        &self,
        version: VersionId,
        is_match: impl Fn(&Node) -> bool,
    ) -> usize {
        let is_index_repeated = self.get_version(version).has_shared_index
            && self.count_nodes(|node| node.shares_index && is_match(node)) == 2;
        self.count_nodes(is_match) - usize::from(is_index_repeated)
    }

    /// Returns whether the matching nodes hold enough fragments to decode `id`.
    pub(super) fn can_decode(&self, id: VersionId, is_match: impl Fn(&Node) -> bool) -> bool {
        let version = self.get_version(id);
        let index_count = self.count_indexes(id, |node| node.has_fragment(id) && is_match(node));
        !version.is_miscoded && index_count >= version.data_count.into()
    }

    pub(super) fn can_reconstruct_file(&self) -> bool {
        self.list_versions().any(|id| self.can_decode(id, |_| true))
    }

    /// Tries every erasure of `f` disks, in the certified and in the latest replica set.
    pub(super) fn survives_erasures(&self) -> bool {
        [Node::is_in_certified_set, Node::is_member].into_iter().all(|is_in_set| {
            let set = (0..MAX_NODE_COUNT)
                .filter(|index| is_in_set(&self.nodes[*index]))
                .fold(0u8, |set, index| set | 1 << index);
            let mut erasures = (0..=set)
                .filter(|erased| erased & !set == 0 && erased.count_ones() == set.count_ones() / 2);
            let mut remainder = self.clone();
            erasures.all(|erased| {
                for (index, node) in remainder.nodes.iter_mut().enumerate() {
                    let is_kept = (set & !erased) & 1 << index != 0;
                    node.fragments = if is_kept { self.nodes[index].fragments } else { 0 };
                }
                remainder.can_reconstruct_file()
            })
        })
    }
}
