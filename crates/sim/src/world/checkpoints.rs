//! Runs the holders' collection and copying of checkpoints. The oracle stands in for their listings.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use veract_log_store::{Store, StoreError};
use veract_protocol::{Bytes, Hash, NodeId, ProcessId, Slot};
use veract_storage::retention::{
    CheckpointListing, collect_objects, copy_kept_states, is_module_lost,
};
use veract_vm::{Process, restore_process};

use super::World;

/// A store frees no object that was put in its current period or the three before.
const PROTECTED_PERIOD_COUNT: usize = 4;

fn read_object(stores: &[&Arc<Store>], hash: Hash) -> Option<Bytes> {
    stores.iter().find_map(|store| store.get_objects(&[hash]).ok()?.pop()?)
}

/// Returns the slots and states of the checkpoints of `listing` that `stores` can restore together.
fn restore_states(stores: &[&Arc<Store>], listing: &CheckpointListing) -> BTreeMap<Slot, Process> {
    let restore_state = |(slot, root): &(Slot, Hash)| {
        Some((*slot, restore_process(*root, |hash| read_object(stores, hash)).ok()?))
    };
    listing.counted.iter().filter_map(restore_state).collect()
}

impl World {
    fn list_stores(&self) -> BTreeMap<NodeId, Arc<Store>> {
        let stores =
            self.nodes.iter().map(|(id, node)| Some((*id, node.process.as_ref()?.store.clone()?)));
        stores.flatten().collect()
    }

    fn build_listing(&self, process: ProcessId) -> Result<CheckpointListing, StoreError> {
        let (registry, mut listing) = (self.oracle.registry(), CheckpointListing::default());
        listing.add_page(registry, self.oracle.list_checkpoints(process));
        let lane = registry.get_lane(process.shard());
        let leader = self.find_leader(lane).expect("the lane has a leader");
        let log = self.list_stores()[&leader].open_lane(lane);
        let lost_slot = log.find_lost_slot(process, self.oracle.get_last_slot(process))?;
        Ok(CheckpointListing { lost_slot: lost_slot.unwrap_or(0), ..listing })
    }

    /// Makes each running storage node copy the checkpoints of its shards, and free what it does not keep.
    /// Requires that each running holder can then replay every certified slot that all nodes together
    /// could before, and still has the latest checkpoint. Every lane must have a leader.
    pub fn maintain_checkpoints(&mut self) {
        let (stores, registry) = (self.list_stores(), self.oracle.registry().clone());
        let all_stores = Vec::from_iter(stores.values());
        let list_holders = |process| {
            let holders = registry.get_object_holders(process).into_iter();
            holders.filter_map(|node| Some((node, stores.get(&node)?)))
        };
        let mut required_slots = BTreeMap::new();
        for process in self.oracle.list_processes() {
            let build_listing =
                || self.build_listing(process).expect("the leader's index is intact");
            let listing = build_listing();
            let states = restore_states(&all_stores, &listing);
            // Without a lost slot, a replay can start at the spawn.
            let first = states.range(listing.lost_slot..).next().filter(|_| listing.lost_slot > 0);
            let slots = first.into_iter().chain(states.last_key_value()).map(|(slot, _)| *slot);
            required_slots.insert(process, (BTreeSet::from_iter(slots), listing));
            for (_, store) in list_holders(process) {
                let read_objects = |hashes: &[Hash]| {
                    Vec::from_iter(hashes.iter().map(|hash| read_object(&all_stores, *hash)))
                };
                let copy_objects = |hashes: &[Hash]| {
                    let objects: Option<Vec<Bytes>> = read_objects(hashes).into_iter().collect();
                    objects.map_or(Ok(false), |objects| store.put_objects(&objects).map(|()| true))
                };
                let is_lost = |module| is_module_lost(store, module);
                copy_kept_states(build_listing(), is_lost, read_objects, copy_objects)
                    .expect("the disk works");
            }
        }
        for store in stores.values() {
            (0..PROTECTED_PERIOD_COUNT).for_each(|_| store.start_object_period());
            let summary = collect_objects(store, |process, _| self.build_listing(process));
            self.add_count("sim_freed_object_bytes", summary.expect("the disk works").freed_bytes);
        }
        for (process, (slots, listing)) in required_slots {
            for (node, store) in list_holders(process) {
                let mut states = restore_states(&[store], &listing);
                for slot in &slots {
                    let Some(state) = states.remove(slot) else {
                        panic!(
                            "P3: node {node} cannot replay {process} from its checkpoint at slot {slot}"
                        )
                    };
                    self.oracle.check_replay(process, state);
                    self.add_count("sim_replayed_checkpoints", 1);
                }
            }
        }
    }
}
