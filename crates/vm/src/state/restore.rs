//! Rebuilds a process from its state root and untrusted objects, without I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use veract_protocol::{Hash, hash_object};

use super::objects::{decode_group, decode_leaf};
use super::root::RootObject;
use crate::Process;
use crate::legacy::early_messages::MessagePage;
use crate::memory::{ChunkPath, GroupHashes, Leaf, SparseMemory, iterate_bits};
use crate::timers::TimerPage;

/// No object of a state is larger. A leaf has at most 16,387 bytes and a group 2,057.
pub const MAX_STATE_OBJECT_BYTES: usize = 1 << 20;

/// Why a state was not restored.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RestoreError {
    /// The object has the right hash, so no other source can help: the root is not a valid state.
    #[error("state object {hash} is malformed: {reason}")]
    MalformedObject { hash: Hash, reason: String },
    /// Another source may have the object.
    #[error("state object {0} is missing or damaged")]
    MissingObject(Hash),
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Level {
    Root,
    /// The groups and the pages.
    Groups,
    Leaves,
}

/// A restore in progress. Fetch [`StateRestore::list_missing_hashes`], pass each object to
/// [`StateRestore::insert_object`] in any order, and repeat until [`StateRestore::is_complete`].
/// That takes three rounds: the root, the groups and the leaves.
///
/// Memory is bounded by the objects supplied plus a few MiB, since equal leaves are stored once.
pub struct StateRestore {
    state_root: Hash,
    level: Level,
    /// The objects of `level` that have not been inserted.
    missing_hashes: BTreeSet<Hash>,
    root: Option<RootObject>,
    groups: BTreeMap<Hash, GroupHashes>,
    leaves: BTreeMap<Hash, Arc<Leaf>>,
    timer_pages: BTreeMap<Hash, Arc<TimerPage>>,
    early_pages: BTreeMap<Hash, Arc<MessagePage>>,
}

impl StateRestore {
    pub fn new(state_root: Hash) -> Self {
        let (groups, leaves, timer_pages, early_pages) = Default::default();
        Self {
            state_root,
            level: Level::Root,
            missing_hashes: [state_root].into(),
            root: None,
            groups,
            leaves,
            timer_pages,
            early_pages,
        }
    }

    /// Returns the distinct objects that the current level lacks: at most 65,536, in hash order.
    pub fn list_missing_hashes(&self) -> Vec<Hash> {
        self.missing_hashes.iter().copied().collect()
    }

    pub fn is_complete(&self) -> bool {
        self.missing_hashes.is_empty()
    }

    /// Hashes `bytes`, and returns whether they were a missing object. Damaged, repeated and
    /// unrequested objects are ignored.
    pub fn insert_object(&mut self, bytes: &[u8]) -> Result<bool, RestoreError> {
        if bytes.len() > MAX_STATE_OBJECT_BYTES {
            return Ok(false);
        }
        let hash = hash_object(bytes);
        if !self.missing_hashes.contains(&hash) {
            return Ok(false);
        }
        self.decode_object(hash, bytes)
            .map_err(|reason| RestoreError::MalformedObject { hash, reason })?;
        self.missing_hashes.remove(&hash);
        if self.missing_hashes.is_empty() {
            self.advance_level();
        }
        Ok(true)
    }

    /// Returns the process. The caller checks its id, slot and log hash against the checkpoint.
    pub fn finish(self) -> Result<Process, RestoreError> {
        let (None, Some(root)) = (self.missing_hashes.first(), self.root) else {
            return Err(RestoreError::MissingObject(
                *self.missing_hashes.first().unwrap_or(&self.state_root),
            ));
        };
        let build_error =
            |hash, reason: &str| RestoreError::MalformedObject { hash, reason: reason.to_owned() };
        let get_page = |hash: &Hash| {
            self.timer_pages
                .get(hash)
                .cloned()
                .ok_or_else(|| build_error(*hash, "expected a page of timers"))
        };
        let timer_pages = root.get_timer_pages().iter().map(get_page).collect::<Result<_, _>>()?;
        let get_early_page = |hash: &Hash| {
            let page = self.early_pages.get(hash).cloned();
            page.ok_or_else(|| build_error(*hash, "expected a page of messages"))
        };
        let early_pages =
            root.get_early_pages().iter().map(get_early_page).collect::<Result<_, _>>()?;
        let mut leaves = Vec::new();
        for &(group_index, hash) in root.get_groups() {
            let group = usize::from(group_index);
            let hashes = self
                .groups
                .get(&hash)
                .ok_or_else(|| build_error(hash, "expected a group object"))?;
            for (leaf, leaf_hash) in iterate_bits(hashes.mask).zip(&hashes.leaf_hashes) {
                if (ChunkPath { group, leaf, chunk: 0 }).to_index() >= root.get_chunk_bound() {
                    let reason = format!("leaf {leaf} of group {group} is beyond page_count");
                    return Err(RestoreError::MalformedObject { hash, reason });
                }
                leaves.push(((group, leaf), self.leaves[leaf_hash].clone()));
            }
        }
        root.into_process(SparseMemory::from_leaves(leaves), timer_pages, early_pages).ok_or_else(
            || build_error(self.state_root, "root object has invalid timers or messages"),
        )
    }

    fn decode_object(&mut self, hash: Hash, bytes: &[u8]) -> Result<(), String> {
        match self.level {
            Level::Root => self.root = Some(RootObject::from_bytes(bytes)?),
            // A root that lists such pages has no other children.
            Level::Groups if self.root.iter().any(|root| !root.get_early_pages().is_empty()) => {
                let page =
                    MessagePage::from_bytes(hash, bytes).ok_or("expected a page of messages")?;
                self.early_pages.insert(hash, page.into());
            }
            Level::Groups => match decode_group(hash, bytes) {
                Some(group) => _ = self.groups.insert(hash, group),
                None => {
                    let page = TimerPage::from_bytes(hash, bytes)
                        .ok_or("expected a group object or a page of timers")?;
                    self.timer_pages.insert(hash, page.into());
                }
            },
            Level::Leaves => {
                self.leaves
                    .insert(hash, decode_leaf(hash, bytes).ok_or("expected a leaf object")?.into());
            }
        }
        Ok(())
    }

    fn advance_level(&mut self) {
        if self.level == Level::Root {
            let groups = self.root.iter().flat_map(RootObject::get_groups);
            let pages = (self.root.iter())
                .flat_map(|root| root.get_timer_pages().iter().chain(root.get_early_pages()))
                .copied();
            (self.level, self.missing_hashes) =
                (Level::Groups, groups.map(|group| group.1).chain(pages).collect());
        } else if self.level == Level::Groups {
            let leaves = self.groups.values().flat_map(|group| &group.leaf_hashes);
            (self.level, self.missing_hashes) = (Level::Leaves, leaves.copied().collect());
        }
    }
}

/// Restores a process from objects that `get_object` returns synchronously.
pub fn restore_process<Object: AsRef<[u8]>>(
    state_root: Hash,
    mut get_object: impl FnMut(Hash) -> Option<Object>,
) -> Result<Process, RestoreError> {
    let mut restore = StateRestore::new(state_root);
    while let Some(&hash) = restore.missing_hashes.first() {
        let object = get_object(hash).ok_or(RestoreError::MissingObject(hash))?;
        if !restore.insert_object(object.as_ref())? {
            return Err(RestoreError::MissingObject(hash));
        }
    }
    restore.finish()
}
