//! A hash map that grows, shrinks and is copied in small steps, whatever its size.
//!
//! It uses linear hashing: the items are spread over many small tables, and an insertion splits at
//! most one of them.

use std::hash::{BuildHasher, Hash};

use foldhash::{HashMap, quality::RandomState};

use super::probing_table::ProbingTable;

/// The average number of items in a partition at which the next one splits.
pub const PARTITION_ITEM_COUNT: usize = 400;

#[derive(Clone, Debug)]
pub struct PartitionedMap<K, V> {
    /// Independent of the hashers of `partitions`.
    hasher: RandomState,
    /// Never empty.
    partitions: Vec<ProbingTable<K, V>>,
    item_count: usize,
    /// While it is present no partition splits, so the copy visits each key at most once.
    copy: Option<MapCopy<K, V>>,
}

/// The items of a map as of [`PartitionedMap::begin_copy`].
#[derive(Clone, Debug)]
pub struct MapCopy<K, V> {
    /// Each partition as it was when the copy reached it.
    partitions: Vec<Vec<(K, V)>>,
    /// The value that each later write replaced, oldest first.
    undo_log: Vec<(K, Option<V>)>,
}

impl<K: Copy + Eq + Hash, V: Copy> Default for PartitionedMap<K, V> {
    fn default() -> Self {
        let partitions = vec![ProbingTable::with_capacity(0)];
        Self { hasher: RandomState::default(), partitions, item_count: 0, copy: None }
    }
}

impl<K: Copy + Eq + Hash, V: Copy> PartitionedMap<K, V> {
    pub fn len(&self) -> usize {
        self.item_count
    }

    pub fn is_empty(&self) -> bool {
        self.item_count == 0
    }

    pub fn partition_count(&self) -> usize {
        self.partitions.len()
    }

    /// Starts loading the item with `key` into the CPU cache.
    pub fn prefetch_key(&self, key: &K) {
        self.partitions[self.find_partition(key)].prefetch_key(key);
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.partitions[self.find_partition(key)].get(key)
    }

    /// Iterates in unspecified order.
    pub fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.partitions.iter().flat_map(ProbingTable::iter).map(|(key, value)| (key, value))
    }

    /// Returns the items of one partition; `None` after the last. A write moves items only to a new
    /// last partition, so an ascending scan misses none, but may visit one twice.
    pub fn get_partition(&self, index: usize) -> Option<impl Iterator<Item = &(K, V)>> {
        self.partitions.get(index).map(ProbingTable::iter)
    }

    /// Returns the number of chunks of `partition_count` partitions; none if the map is empty.
    pub fn count_chunks(&self, partition_count: usize) -> usize {
        if self.is_empty() { 0 } else { self.partitions.len().div_ceil(partition_count) }
    }

    /// Returns the item count of each of those chunks.
    pub fn list_chunk_sizes(&self, partition_count: usize) -> impl Iterator<Item = usize> {
        let chunks =
            self.partitions.chunks(partition_count).take(self.count_chunks(partition_count));
        chunks.map(|partitions| partitions.iter().map(ProbingTable::len).sum())
    }

    /// Returns the items of one of those chunks. Together they hold each item once, if no write intervenes.
    pub fn copy_chunk(&self, partition_count: usize, index: usize) -> Vec<(K, V)> {
        let partitions = self.partitions.iter().skip(index * partition_count).take(partition_count);
        partitions.flat_map(ProbingTable::iter).copied().collect()
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        if self.item_count > self.partitions.len() * PARTITION_ITEM_COUNT && self.copy.is_none() {
            self.split_partition();
        }
        let index = self.find_partition(&key);
        let previous = self.partitions[index].insert(key, value);
        self.item_count += usize::from(previous.is_none());
        self.record_write(key, previous);
        previous
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let index = self.find_partition(key);
        let previous = self.partitions[index].remove(key);
        self.item_count -= usize::from(previous.is_some());
        self.record_write(*key, previous);
        previous
    }

    /// Starts a copy of the current items, in place of any unfinished one. Writes may continue.
    pub fn begin_copy(&mut self) {
        self.copy = Some(MapCopy { partitions: Vec::new(), undo_log: Vec::new() });
    }

    /// Copies one more partition, and returns whether there was one.
    pub fn copy_partition(&mut self) -> bool {
        let Some(copy) = &mut self.copy else { return false };
        let Some(partition) = self.partitions.get(copy.partitions.len()) else { return false };
        copy.partitions.push(partition.iter().copied().collect());
        true
    }

    /// Copies the remaining partitions and ends the copy; `None` if none has begun.
    pub fn finish_copy(&mut self) -> Option<MapCopy<K, V>> {
        while self.copy_partition() {}
        self.copy.take()
    }

    fn record_write(&mut self, key: K, previous: Option<V>) {
        if let Some(copy) = &mut self.copy {
            copy.undo_log.push((key, previous));
        }
    }

    fn find_partition(&self, key: &K) -> usize {
        let bound = self.partitions.len().next_power_of_two();
        let index = self.hasher.hash_one(key) as usize & (bound - 1);
        if index < self.partitions.len() { index } else { index - bound / 2 }
    }

    /// Adds a partition, which takes its items from the one whose index lacks its highest bit.
    fn split_partition(&mut self) {
        let new_index = self.partitions.len();
        let source_index = new_index - (1 << new_index.ilog2());
        let capacity = self.partitions[source_index].len() / 2;
        let create_half = || ProbingTable::with_capacity(capacity);
        self.partitions.push(create_half());
        for &(key, value) in
            std::mem::replace(&mut self.partitions[source_index], create_half()).iter()
        {
            let index = self.find_partition(&key);
            self.partitions[index].insert(key, value);
        }
    }
}

impl<K: Copy + Eq + Hash, V: Copy> Extend<(K, V)> for PartitionedMap<K, V> {
    fn extend<I: IntoIterator<Item = (K, V)>>(&mut self, items: I) {
        items.into_iter().for_each(|(key, value)| _ = self.insert(key, value));
    }
}

impl<K: Copy + Eq + Hash, V: Copy> MapCopy<K, V> {
    /// Returns the items as they were when the copy reached them.
    pub fn list_visited(&self) -> impl Iterator<Item = &(K, V)> {
        self.partitions.iter().flatten()
    }

    /// Returns the items in unspecified order. It takes time in proportion to their number.
    pub fn into_items(mut self) -> impl Iterator<Item = (K, V)> {
        // The oldest record of a key is inserted last.
        let originals: HashMap<_, _> = self.undo_log.into_iter().rev().collect();
        for partition in &mut self.partitions {
            partition.retain(|(key, _)| !originals.contains_key(key));
        }
        let restored = originals.into_iter().filter_map(|(key, value)| Some((key, value?)));
        self.partitions.into_iter().flatten().chain(restored)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    fn sort_items(items: impl Iterator<Item = (u32, u32)>) -> Vec<(u32, u32)> {
        let mut items = Vec::from_iter(items);
        items.sort_unstable();
        items
    }

    #[test]
    fn copy_has_the_items_at_its_start_despite_concurrent_writes() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut map, mut model) = (PartitionedMap::default(), BTreeMap::new());
        let mut write_randomly = |map: &mut PartitionedMap<_, _>, model: &mut BTreeMap<_, _>| {
            for _ in 0..2_000 {
                let (key, value) = (random.random_range(0..20_000), random.random());
                assert_eq!(map.get(&key), model.get(&key));
                match random.random_bool(0.7) {
                    true => assert_eq!(map.insert(key, value), model.insert(key, value)),
                    false => assert_eq!(map.remove(&key), model.remove(&key)),
                }
            }
        };
        for step_count in 0..10 {
            write_randomly(&mut map, &mut model);
            let expected = Vec::from_iter(model.clone());
            assert_eq!(map.len(), expected.len());
            assert_eq!(sort_items(map.iter().map(|(key, value)| (*key, *value))), expected);
            map.begin_copy();
            for _ in 0..step_count {
                map.copy_partition();
                write_randomly(&mut map, &mut model);
            }
            assert_eq!(sort_items(map.finish_copy().unwrap().into_items()), expected);
        }
    }

    #[test]
    fn partitions_stay_small_and_release_memory() {
        let mut map = PartitionedMap::default();
        map.extend((0..100_000).map(|key| (key, key)));
        assert!(map.partitions.iter().all(|items| items.len() < 3 * PARTITION_ITEM_COUNT));
        (0..100_000).for_each(|key| assert_eq!(map.remove(&key), Some(key)));
        assert!(map.partitions.iter().all(|items| items.capacity() < 16));
    }
}
