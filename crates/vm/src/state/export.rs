//! State roots, and the objects that a checkpoint must store.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use veract_protocol::{Hash, hash_object};

use super::objects::{LEAF_HEADER_BYTES, encode_group, encode_leaf, get_group_hashes};
use super::root::RootObject;
use crate::Process;
use crate::legacy::early_messages::MessagePage;
use crate::memory::{Group, GroupHashes, Leaf, SparseMemory, iterate_bits, locate_child};
use crate::timers::TimerPage;

/// The hashes of one state's objects without their contents, at most 2 KiB per MiB of state. Keep
/// the manifest of the last stored checkpoint to export only what is new. The default is empty.
#[derive(Clone, Default)]
pub struct StateManifest {
    /// In ascending order of group index.
    pub(super) groups: Vec<(usize, Arc<GroupHashes>)>,
    /// Those of timers and of early messages.
    pages: BTreeSet<Hash>,
}

impl StateManifest {
    pub(super) fn locate_group(&self, group_index: usize) -> Option<usize> {
        self.groups.binary_search_by_key(&group_index, |group| group.0).ok()
    }

    pub(super) fn get_group(&self, group_index: usize) -> Option<&GroupHashes> {
        Some(&self.groups[self.locate_group(group_index)?].1)
    }
}

/// An object that shares its contents with its state, and is encoded on demand.
pub struct StateObject {
    pub hash: Hash,
    pub(super) content: Content,
}

pub(super) enum Content {
    Leaf { group_index: usize, position: usize, leaf: Arc<Leaf> },
    Group { group_index: usize, hashes: Arc<GroupHashes> },
    Timers(Arc<TimerPage>),
    EarlyMessages(Arc<MessagePage>),
    Root(Bytes),
}

impl StateObject {
    pub fn to_bytes(&self) -> Bytes {
        match &self.content {
            Content::Leaf { leaf, .. } => encode_leaf(leaf).into(),
            Content::Group { hashes, .. } => encode_group(hashes.mask, &hashes.leaf_hashes).into(),
            Content::Timers(page) => page.to_bytes().into(),
            Content::EarlyMessages(page) => page.to_bytes().into(),
            Content::Root(bytes) => bytes.clone(),
        }
    }

    pub fn count_bytes(&self) -> usize {
        match &self.content {
            Content::Leaf { leaf, .. } => LEAF_HEADER_BYTES + leaf.chunks.as_flattened().len(),
            _ => self.to_bytes().len(),
        }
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

    /// Lazily encodes the items of [`Self::iterate_objects`].
    pub fn export_objects<'a>(
        &'a self,
        stored: Option<&'a StateManifest>,
    ) -> impl Iterator<Item = (Hash, Bytes)> + 'a {
        self.iterate_objects(stored).map(|object| (object.hash, object.to_bytes()))
    }

    /// Iterates over the objects of this state that `stored` lacks at the same position, or all of
    /// them for `None`. Children precede their parents, and the last item is the root object.
    pub fn iterate_objects<'a>(
        &'a self,
        stored: Option<&'a StateManifest>,
    ) -> impl Iterator<Item = StateObject> + 'a {
        let tree = self.to_tree();
        let groups = (0..tree.get_group_bound())
            .filter_map(move |index| Some((index, tree.get_group(index)?.node.clone())));
        let descendants = groups.flat_map(move |(index, group)| {
            list_group_objects(index, &group, stored.and_then(|manifest| manifest.get_group(index)))
        });
        let timer_pages =
            self.timer_pages().map(|page| (page.get_hash(), Content::Timers(page.clone())));
        let early_pages = (self.early_pages().iter())
            .map(|page| (page.get_hash(), Content::EarlyMessages(page.clone())));
        let pages = (timer_pages.chain(early_pages))
            .filter(move |(hash, _)| stored.is_none_or(|stored| !stored.pages.contains(hash)))
            .map(|(hash, content)| StateObject { hash, content });
        descendants.chain(pages).chain(std::iter::once_with(|| {
            let bytes = RootObject::from_process(self).to_bytes();
            StateObject { hash: hash_object(&bytes), content: Content::Root(bytes.into()) }
        }))
    }

    fn timer_pages(&self) -> impl Iterator<Item = &Arc<TimerPage>> {
        self.timer_queue().into_iter().flat_map(|queue| queue.pages())
    }

    pub(super) fn to_tree(&self) -> Cow<'_, SparseMemory> {
        self.guest.as_ref().map(|guest| guest.memory.to_tree()).unwrap_or_default()
    }
}

fn list_group_objects(
    group_index: usize,
    group: &Group,
    stored: Option<&GroupHashes>,
) -> Vec<StateObject> {
    let hashes = get_group_hashes(group).clone();
    if stored.is_some_and(|stored| stored.hash == hashes.hash) {
        return Vec::new();
    }
    let get_stored_leaf_hash = |position| {
        stored
            .and_then(|stored| Some(stored.leaf_hashes[locate_child(stored.mask, position).ok()?]))
    };
    let mut objects: Vec<_> =
        (iterate_bits(group.mask).zip(&hashes.leaf_hashes).zip(&group.leaves))
            .filter(|((position, hash), _)| get_stored_leaf_hash(*position) != Some(**hash))
            .map(|((position, hash), leaf)| StateObject {
                hash: *hash,
                content: Content::Leaf { group_index, position, leaf: leaf.node.clone() },
            })
            .collect();
    objects
        .push(StateObject { hash: hashes.hash, content: Content::Group { group_index, hashes } });
    objects
}
