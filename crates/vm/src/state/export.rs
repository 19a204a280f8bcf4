//! State roots, and the objects that a checkpoint must store.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use veract_protocol::{Hash, hash_object};

use super::objects::{encode_group, encode_leaf, get_group_hashes};
use super::root::RootObject;
use crate::Process;
use crate::memory::{Group, GroupHashes, SparseMemory, iterate_bits, locate_child};
use crate::timers::TimerPage;

/// The hashes of one state's objects without their contents, at most 2 KiB per MiB of state. Keep
/// the manifest of the last stored checkpoint to export only what is new. The default is empty.
#[derive(Clone, Default)]
pub struct StateManifest {
    /// In ascending order of group index.
    groups: Vec<(usize, Arc<GroupHashes>)>,
    /// Those of timers and of early messages.
    pages: BTreeSet<Hash>,
}

impl StateManifest {
    fn get_group(&self, group_index: usize) -> Option<&GroupHashes> {
        let position = self.groups.binary_search_by_key(&group_index, |group| group.0).ok()?;
        Some(&self.groups[position].1)
    }
}

impl Process {
    /// Returns the state root. It hashes only the leaves written since a root was last computed on
    /// this process or on a fork that shares them.
    pub fn get_state_root(&self) -> Hash {
        hash_object(&RootObject::from_process(self).to_bytes())
    }

    /// Returns the manifest of this state, at the cost of [`Process::get_state_root`].
    pub fn get_manifest(&self) -> StateManifest {
        let tree = self.to_tree();
        let groups =
            tree.iterate_groups().map(|(index, group)| (index, get_group_hashes(group).clone()));
        let timer_pages = self.timer_pages().map(|page| page.get_hash());
        let pages = timer_pages.chain(self.early_pages().iter().map(|page| page.get_hash()));
        StateManifest { groups: groups.collect(), pages: pages.collect() }
    }

    /// Lazily encodes the objects of this state that `stored` lacks at the same position, or all of
    /// them for `None`. Children precede their parents, and the last item is the root object.
    pub fn export_objects<'a>(
        &'a self,
        stored: Option<&'a StateManifest>,
    ) -> impl Iterator<Item = (Hash, Bytes)> + 'a {
        let tree = self.to_tree();
        let groups = (0..tree.get_group_bound())
            .filter_map(move |index| Some((index, tree.get_group(index)?.node.clone())));
        let descendants = groups.flat_map(move |(index, group)| {
            export_group(group, stored.and_then(|manifest| manifest.get_group(index)))
        });
        let is_new = move |hash| stored.is_none_or(|stored| !stored.pages.contains(&hash));
        let early_pages = (self.early_pages().iter())
            .filter(move |page| is_new(page.get_hash()))
            .map(|page| (page.get_hash(), page.to_bytes().into()));
        let timer_pages = (self.timer_pages())
            .filter(move |page| is_new(page.get_hash()))
            .map(|page| (page.get_hash(), page.to_bytes().into()));
        descendants.chain(timer_pages).chain(early_pages).chain(std::iter::once_with(|| {
            let bytes = RootObject::from_process(self).to_bytes();
            (hash_object(&bytes), bytes.into())
        }))
    }

    fn timer_pages(&self) -> impl Iterator<Item = &Arc<TimerPage>> {
        self.timer_queue().into_iter().flat_map(|queue| queue.pages())
    }

    fn to_tree(&self) -> Cow<'_, SparseMemory> {
        self.guest.as_ref().map(|guest| guest.memory.to_tree()).unwrap_or_default()
    }
}

fn export_group(
    group: Arc<Group>,
    stored: Option<&GroupHashes>,
) -> impl Iterator<Item = (Hash, Bytes)> {
    let hashes = get_group_hashes(&group).clone();
    let get_stored_leaf_hash = move |position| {
        stored
            .and_then(|stored| Some(stored.leaf_hashes[locate_child(stored.mask, position).ok()?]))
    };
    let new_leaves: Vec<_> = iterate_bits(group.mask)
        .zip(hashes.leaf_hashes.iter().copied().enumerate())
        .filter(|(position, (_, hash))| get_stored_leaf_hash(*position) != Some(*hash))
        .collect();
    let leaves = new_leaves
        .into_iter()
        .map(move |(_, (rank, hash))| (hash, encode_leaf(&group.leaves[rank].node).into()));
    let is_new = stored.is_none_or(|stored| stored.hash != hashes.hash);
    leaves
        .chain(is_new.then(|| (hashes.hash, encode_group(hashes.mask, &hashes.leaf_hashes).into())))
}
