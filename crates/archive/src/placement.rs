//! Which node holds which fragment, and how many fragments a file needs.

use std::collections::{BTreeMap, BTreeSet};

use veract_protocol::{LaneId, NodeId, Registry};

use crate::version::Layout;

/// One node in this many may be slow without delaying a version.
const SLACK_DIVISOR: usize = 50;
/// The fragments of a version beyond `k + f` on a whole tier, so that `f` disks may be lost during a repair.
const MIN_SLACK_COUNT: usize = 1;
/// A version has one spare index for this many members, and at least `MIN_SPARE_COUNT`.
const SPARE_DIVISOR: usize = 8;
const MIN_SPARE_COUNT: usize = 2;
/// No version is started whose fragments would take more than this many full copies.
const MAX_COPY_COUNT: usize = 8;

/// Returns `f`: the members of a replica set that a majority can do without.
pub fn get_failure_tolerance(member_count: usize) -> usize {
    member_count / 2
}

/// The positions of the nodes that have been members since a layout's replica set. A position
/// selects one fragment of each file. No two members of one set share one.
pub struct Holders {
    layout: Layout,
    /// The size of the layout's own set, through whose positions the fragments rotate.
    rotation_count: u16,
    positions: BTreeMap<NodeId, u16>,
}

impl Holders {
    /// `sets` are the replica sets from genesis on. A node that joins takes the lowest position that
    /// no member has: that of a node which has left, or else a spare one.
    pub fn new(sets: &[Vec<NodeId>], layout: Layout) -> Self {
        let sets = sets.get(layout.membership as usize..).unwrap_or_default();
        let (mut positions, mut previous) = (BTreeMap::new(), &[][..]);
        for set in sets {
            let (kept, added): (Vec<NodeId>, Vec<NodeId>) =
                set.iter().partition(|node| previous.binary_search(*node).is_ok());
            let used = BTreeSet::from_iter(kept.iter().map(|node| positions[node]));
            positions.extend(added.into_iter().zip((0..).filter(|free| !used.contains(free))));
            previous = set;
        }
        positions.retain(|_, position| *position < layout.fragment_count);
        Self { layout, rotation_count: sets.first().map_or(0, Vec::len) as u16, positions }
    }

    pub fn from_registry(registry: &Registry, layout: Layout) -> Self {
        Self::new(registry.get_replica_sets(LaneId::CUTS), layout)
    }

    /// Returns the index of the fragment that `node` holds of the file `number`. The indexes rotate,
    /// so that all nodes serve equal shares of the reads.
    pub fn get_index(&self, node: NodeId, number: u32) -> Option<u16> {
        let (position, count) = (*self.positions.get(&node)?, self.rotation_count);
        let rotate = || ((u64::from(position) + u64::from(number)) % u64::from(count)) as u16;
        Some(if position < count { rotate() } else { position })
            .filter(|index| *index < self.layout.fragment_count)
    }

    /// Iterates over the nodes that have an index of the file `number`, former members included.
    pub fn list_indexes(&self, number: u32) -> impl Iterator<Item = (NodeId, u16)> {
        self.positions.keys().filter_map(move |node| Some((*node, self.get_index(*node, number)?)))
    }

    /// Returns the number of distinct fragments that `nodes` hold of each file.
    pub fn count_fragments(&self, nodes: impl IntoIterator<Item = NodeId>) -> usize {
        BTreeSet::from_iter(nodes.into_iter().filter_map(|node| self.positions.get(&node))).len()
    }

    /// Whether every majority of `set` has enough fragments, if the nodes with `has_fragment` have theirs.
    pub fn is_redundant_in(&self, set: &[NodeId], has_fragment: impl Fn(NodeId) -> bool) -> bool {
        self.count_fragments(set.iter().copied().filter(|node| has_fragment(*node)))
            >= usize::from(self.layout.data_count) + get_failure_tolerance(set.len())
    }
}

/// Returns the layout of a new version in the set `membership`, of which `available_count` members
/// can store a fragment. Returns `None` if coding would save too little.
pub fn select_layout(
    registry: &Registry,
    membership: u32,
    available_count: usize,
    chunk_bytes: u32,
) -> Option<Layout> {
    let set = registry.get_replica_sets(LaneId::CUTS).get(membership as usize)?;
    let reserved_count = get_failure_tolerance(set.len()) + set.len() / SLACK_DIVISOR;
    let data_count =
        available_count.saturating_sub(reserved_count).min(get_max_data_count(registry, set));
    let spare_count = (set.len() / SPARE_DIVISOR).max(MIN_SPARE_COUNT);
    (data_count * MAX_COPY_COUNT >= set.len()).then_some(Layout {
        membership,
        data_count: data_count as u16,
        fragment_count: (set.len() + spare_count) as u16,
        chunk_bytes,
    })
}

/// Whether a file in `layout` needs a new version, which would have the layout `next`.
pub fn needs_new_version(registry: &Registry, layout: Layout, next: Layout) -> bool {
    let set = &registry.get_replica_sets(LaneId::CUTS)[next.membership as usize];
    let data_count = usize::from(layout.data_count);
    let required_count = data_count + get_failure_tolerance(set.len()) + MIN_SLACK_COUNT;
    let count = Holders::from_registry(registry, layout).count_fragments(set.iter().copied());
    layout.membership <= next.membership
        && (2 * layout.data_count <= next.data_count
            || data_count > get_max_data_count(registry, set)
            || count < required_count.min(set.len()))
}

/// Returns the largest `k` in `set`. It outlasts the loss of a site, unless that would take more than
/// `MAX_COPY_COUNT` copies: the tier would then have no layout at all.
fn get_max_data_count(registry: &Registry, set: &[NodeId]) -> usize {
    let reserved_count = get_failure_tolerance(set.len()) + MIN_SLACK_COUNT;
    let site_limit = Some(count_outside_largest_site(registry, set))
        .filter(|count| count * MAX_COPY_COUNT >= set.len());
    set.len().saturating_sub(reserved_count).max(1).min(site_limit.unwrap_or(usize::MAX))
}

/// Returns the members that outlast the loss of a site, or all if the set does not span two sites.
fn count_outside_largest_site(registry: &Registry, set: &[NodeId]) -> usize {
    let mut sizes = BTreeMap::<_, usize>::new();
    let sites = set.iter().filter_map(|node| registry.get_site(*node));
    sites.for_each(|site| *sizes.entry(site).or_default() += 1);
    set.len() - sizes.values().max().filter(|_| sizes.len() > 1).unwrap_or(&0)
}
