//! Copies the checkpoints that the network keeps to a disk that lacks them.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use futures::future::join_all;
use tokio::runtime::Handle;
use veract_client::{Client, ClientError};
use veract_log_store::{ObjectRepository, Store, StoreError};
use veract_packets::{Request, Response};
use veract_protocol::{
    Bytes, Hash, LaneId, NodeId, NodeRole, ProcessId, ShardId, Slot, hash_object,
};

use crate::retention::{
    CheckpointListing, INNER_LEVEL_COUNT, LATEST_CHECKPOINT_COUNT, copy_kept_states, fetch_listing,
    is_module_lost, list_state_objects,
};

/// About 1 MiB of memory leaves.
const OBJECTS_PER_REQUEST: usize = 64;
/// Processes whose checkpoints are listed concurrently, and whose objects are prefetched together.
const MAX_CONCURRENT_LISTINGS: usize = 64;
/// The objects that are prefetched of each level of those processes' states.
const MAX_PREFETCHED_COUNT: usize = 1_024;
/// A node that has failed is not asked for this many times the duration of its failure.
const AVOIDANCE_FACTOR: u32 = 4;

#[derive(Debug, thiserror::Error)]
pub enum CopyError {
    #[error("cannot list the checkpoints: {0}")]
    Network(#[from] ClientError),
    #[error(transparent)]
    Store(#[from] StoreError),
}

/// Which storage nodes a copy asks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CopySources {
    Holders,
    /// The holders first. After a membership change or a restore, any node may have the only copy.
    AllNodes,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct CopyOutcome {
    pub copied_bytes: u64,
    /// Whether an object is missing that a node which did not answer may have.
    pub is_uncertain: bool,
    /// Whether the checkpoints of some process could not be listed. That is also uncertain.
    pub has_failed_listing: bool,
}

/// An object, or else the sources that have not answered for it.
type Lookup = Result<Bytes, Vec<NodeId>>;

/// Its calls block, and need the context of a runtime that other threads drive.
pub struct CheckpointCopier<'a> {
    client: &'a Client,
    destination: &'a (dyn ObjectRepository + Sync),
    /// The store whose control lane shows which modules are lost.
    module_store: Option<&'a Store>,
    avoided_until: RefCell<BTreeMap<NodeId, Instant>>,
    /// Those of the current shard.
    sources: Vec<NodeId>,
    outcome: Cell<CopyOutcome>,
    /// The lookups that have followed the current listings.
    prefetched: BTreeMap<Hash, Lookup>,
    unavailable_sources: RefCell<BTreeSet<NodeId>>,
    /// The processes that lacked one of their latest checkpoints at their last listing, each with the
    /// nodes that did not answer then.
    required_sources: BTreeMap<ProcessId, BTreeSet<NodeId>>,
}

impl<'a> CheckpointCopier<'a> {
    pub fn new(client: &'a Client, destination: &'a (dyn ObjectRepository + Sync)) -> Self {
        let (avoided_until, sources, outcome, unavailable_sources, required_sources) =
            Default::default();
        Self {
            client,
            destination,
            module_store: None,
            avoided_until,
            sources,
            outcome,
            prefetched: BTreeMap::new(),
            unavailable_sources,
            required_sources,
        }
    }

    /// Also copies the checkpoints that only a module which `store` has lost could recompute.
    pub(crate) fn with_module_store(self, store: &'a Store) -> Self {
        Self { module_store: Some(store), ..self }
    }

    /// Returns the nodes that did not answer for an object which the last copied shard still lacks.
    pub(crate) fn list_unavailable_sources(&self) -> BTreeSet<NodeId> {
        self.unavailable_sources.borrow().clone()
    }

    /// Returns the nodes that did not answer and may have a latest or an irreplaceable checkpoint of a process
    /// of `shard`. No other counts, since every node may have freed it, and a replay recomputes it.
    pub(crate) fn list_required_sources(&self, shard: ShardId) -> BTreeSet<NodeId> {
        let processes = self.required_sources.range(ProcessId::new(shard, Hash::ZERO)..);
        let processes = processes.take_while(|(process, _)| process.shard() == shard);
        processes.flat_map(|(_, sources)| sources).copied().collect()
    }

    /// Copies the kept checkpoints of the processes of `shard`, as if each log ended at the last slot
    /// for which `has_slot` holds.
    pub fn copy_shard(
        &mut self,
        shard: ShardId,
        sources: CopySources,
        has_slot: impl Fn(ProcessId, Slot) -> Result<bool, StoreError>,
    ) -> Result<CopyOutcome, CopyError> {
        let (registry, first) = (self.client.registry(), ProcessId::new(shard, Hash::ZERO));
        self.sources = registry.get_object_holders(first);
        for node in registry.nodes().iter().filter(|_| sources == CopySources::AllNodes) {
            if node.role == NodeRole::Storage
                && node.can_connect()
                && !self.sources.contains(&node.id)
            {
                self.sources.push(node.id);
            }
        }
        self.outcome.take();
        self.unavailable_sources.take();
        let (client, runtime, mut after) = (self.client, Handle::current(), first);
        while let page = runtime.block_on(client.list_checkpointed_processes(after))?
            && let Some(last) = page.last()
        {
            for processes in page.chunks(MAX_CONCURRENT_LISTINGS) {
                let listings = (processes.iter())
                    .map(|process| fetch_listing(client, *process, (1, Slot::MAX)));
                let listings = runtime.block_on(join_all(listings));
                self.prefetch_objects(&Vec::from_iter(listings.iter().flatten()))?;
                for (process, listing) in processes.iter().zip(listings) {
                    // One process must not hold up the copies of the others.
                    let Ok(mut listing) = listing else {
                        self.record_uncertainty();
                        self.outcome
                            .update(|outcome| CopyOutcome { has_failed_listing: true, ..outcome });
                        continue;
                    };
                    while let Some((slot, _)) = listing.counted.last()
                        && !has_slot(*process, *slot)?
                    {
                        listing.counted.pop_last();
                    }
                    let has_latest = self.copy_checkpoints(listing)?;
                    let unavailable_sources = self.list_unavailable_sources();
                    if has_latest || unavailable_sources.is_empty() {
                        self.required_sources.remove(process);
                    } else {
                        self.required_sources.insert(*process, unavailable_sources);
                    }
                }
                self.prefetched.clear();
            }
            after = *last;
        }
        Ok(self.outcome.get())
    }

    /// Looks up the roots of `listings` and their states by level, the latest first. Each process would otherwise
    /// take several round trips.
    fn prefetch_objects(&mut self, listings: &[&CheckpointListing]) -> Result<(), StoreError> {
        self.prefetched.clear();
        let list_roots = |count| {
            let counted =
                listings.iter().flat_map(|listing| listing.counted.iter().rev().take(count));
            Vec::from_iter(counted.map(|(_, root)| *root))
        };
        let mut roots = [LATEST_CHECKPOINT_COUNT, usize::MAX].map(list_roots).concat();
        self.prefetch_level(roots.clone());
        roots.retain(|root| self.prefetched.get(root).is_some_and(Result::is_ok));
        let read_known = |copier: &Self, hashes: &[Hash]| {
            let objects = hashes.iter().zip(copier.read_local_objects(hashes));
            let get_prefetched = |hash| copier.prefetched.get(hash)?.clone().ok();
            Ok(objects.map(|(hash, object)| object.or_else(|| get_prefetched(hash))).collect())
        };
        for _ in 0..INNER_LEVEL_COUNT {
            let mut hashes = Vec::new();
            for root in &roots {
                let state = list_state_objects(*root, |hashes| read_known(self, hashes))?;
                // A large state fills its own requests.
                if state.hashes.len() <= MAX_PREFETCHED_COUNT {
                    hashes.extend(state.hashes);
                }
            }
            self.prefetch_level(hashes);
        }
        Ok(())
    }

    /// Looks up the first of `hashes` that the destination lacks.
    fn prefetch_level(&mut self, mut hashes: Vec<Hash>) {
        let mut listed = BTreeSet::new();
        hashes.retain(|hash| !self.prefetched.contains_key(hash) && listed.insert(*hash));
        let missing = Vec::from_iter(self.find_missing_objects(&hashes).take(MAX_PREFETCHED_COUNT));
        for batch in missing.chunks(OBJECTS_PER_REQUEST) {
            let lookups = self.look_up_objects(batch);
            self.prefetched.extend(batch.iter().copied().zip(lookups));
        }
    }

    /// Iterates over those of `hashes` that the destination lacks.
    fn find_missing_objects(&self, hashes: &[Hash]) -> impl Iterator<Item = Hash> {
        let batches = hashes.chunks(OBJECTS_PER_REQUEST);
        let objects = batches.flat_map(|batch| batch.iter().zip(self.read_local_objects(batch)));
        objects.filter(|(_, object)| object.is_none()).map(|(hash, _)| *hash)
    }

    fn copy_checkpoints(&self, listing: CheckpointListing) -> Result<bool, StoreError> {
        let is_lost = |module| self.module_store.is_some_and(|store| is_module_lost(store, module));
        let read_objects = |hashes: &[Hash]| self.read_objects(hashes);
        copy_kept_states(listing, is_lost, read_objects, |hashes| self.copy_objects(hashes))
    }

    /// Returns whether the destination now has all of `hashes`.
    fn copy_objects(&self, hashes: &[Hash]) -> Result<bool, StoreError> {
        let missing = Vec::from_iter(self.find_missing_objects(hashes));
        for batch in missing.chunks(OBJECTS_PER_REQUEST) {
            let mut objects = vec![None; batch.len()];
            self.fetch_missing_objects(batch, &mut objects);
            let Some(objects) = objects.into_iter().collect::<Option<Vec<_>>>() else {
                return Ok(false);
            };
            self.destination.put_objects(&objects)?;
            let byte_count: u64 = objects.iter().map(|object| object.len() as u64).sum();
            self.outcome.update(|outcome| CopyOutcome {
                copied_bytes: outcome.copied_bytes + byte_count,
                ..outcome
            });
        }
        Ok(true)
    }

    /// Returns each object from the destination, or else from a source.
    fn read_objects(&self, hashes: &[Hash]) -> Vec<Option<Bytes>> {
        let mut objects = self.read_local_objects(hashes);
        for (hashes, objects) in
            hashes.chunks(OBJECTS_PER_REQUEST).zip(objects.chunks_mut(OBJECTS_PER_REQUEST))
        {
            self.fetch_missing_objects(hashes, objects);
        }
        objects
    }

    /// Objects that cannot be read count as missing. A put stores them again, on a volume that works.
    fn read_local_objects(&self, hashes: &[Hash]) -> Vec<Option<Bytes>> {
        self.destination.get_objects(hashes).unwrap_or_else(|_| vec![None; hashes.len()])
    }

    /// Fills those of `hashes` that are `None` in `objects`, as far as a source has them.
    fn fetch_missing_objects(&self, hashes: &[Hash], objects: &mut [Option<Bytes>]) {
        let missing =
            Vec::from_iter(hashes.iter().zip(objects).filter(|(_, object)| object.is_none()));
        let unknown = missing.iter().map(|(hash, _)| **hash);
        let unknown = Vec::from_iter(unknown.filter(|hash| !self.prefetched.contains_key(hash)));
        let mut lookups = self.look_up_objects(&unknown).into_iter();
        for (hash, object) in missing {
            let lookup = self.prefetched.get(hash).cloned().or_else(|| lookups.next());
            match lookup.expect("each unknown hash has a lookup") {
                Ok(bytes) => *object = Some(bytes),
                Err(failed_sources) if failed_sources.is_empty() => {}
                Err(failed_sources) => {
                    self.unavailable_sources.borrow_mut().extend(failed_sources);
                    self.record_uncertainty();
                }
            }
        }
    }

    /// Asks the sources in turn for `hashes`.
    fn look_up_objects(&self, hashes: &[Hash]) -> Vec<Lookup> {
        let (mut objects, mut failed_sources) = (vec![None; hashes.len()], Vec::new());
        for &source in &self.sources {
            let mut indexes =
                Vec::from_iter((0..hashes.len()).filter(|index| objects[*index].is_none()));
            while !indexes.is_empty() {
                let missing = indexes.iter().map(|index| hashes[*index]).collect();
                let Some(prefix) = self.request_objects(source, missing) else {
                    failed_sources.push(source);
                    break;
                };
                for (index, object) in indexes.drain(..prefix.len().min(indexes.len())).zip(prefix)
                {
                    objects[index] = object.filter(|object| hash_object(object) == hashes[index]);
                }
            }
        }
        objects.into_iter().map(|object| object.ok_or_else(|| failed_sources.clone())).collect()
    }

    fn record_uncertainty(&self) {
        self.outcome.update(|outcome| CopyOutcome { is_uncertain: true, ..outcome });
    }

    /// Returns the unverified answers of `source` for a non-empty prefix of `hashes`.
    fn request_objects(&self, source: NodeId, hashes: Vec<Hash>) -> Option<Vec<Option<Bytes>>> {
        let (started_at, mut avoided_until) = (Instant::now(), self.avoided_until.borrow_mut());
        if avoided_until.get(&source).is_some_and(|until| started_at < *until) {
            return None;
        }
        let request =
            self.client.request_node(source, LaneId::CONTROL, Request::GetObjects(hashes));
        match Handle::current().block_on(request) {
            Ok(Response::Objects(objects)) if !objects.is_empty() => Some(objects),
            _ => {
                avoided_until
                    .insert(source, Instant::now() + started_at.elapsed() * AVOIDANCE_FACTOR);
                None
            }
        }
    }
}
