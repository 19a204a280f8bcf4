//! A hash table with linear probing, for one partition of a `PartitionedMap`.
//!
//! An item's address follows from its hash, so a batch can prefetch all its items. The standard
//! table first reads a control byte, which makes two cache misses in series.

use std::hash::{BuildHasher, Hash};

use foldhash::quality::RandomState;

use crate::prefetch_value;

const MIN_BUCKET_COUNT: usize = 4;
/// Most searches end within this many buckets.
const PREFETCHED_BUCKET_COUNT: usize = 2;

/// Invariants: some bucket is empty, and none between an item's home bucket and the item is.
#[derive(Clone, Debug)]
pub struct ProbingTable<K, V> {
    hasher: RandomState,
    buckets: Vec<Option<(K, V)>>,
    item_count: usize,
}

impl<K: Copy + Eq + Hash, V: Copy> ProbingTable<K, V> {
    /// Returns a table that `item_count` items fill to 40%.
    pub fn with_capacity(item_count: usize) -> Self {
        let buckets = vec![None; MIN_BUCKET_COUNT + item_count * 5 / 2];
        Self { hasher: RandomState::default(), buckets, item_count: 0 }
    }

    pub fn len(&self) -> usize {
        self.item_count
    }

    /// The item count above which the table grows.
    pub fn capacity(&self) -> usize {
        self.buckets.len() * 2 / 3
    }

    pub fn iter(&self) -> impl Iterator<Item = &(K, V)> {
        self.buckets.iter().flatten()
    }

    pub fn prefetch_key(&self, key: &K) {
        let buckets = &self.buckets[self.find_home(key)..];
        prefetch_value(buckets.get(..PREFETCHED_BUCKET_COUNT).unwrap_or(buckets));
    }

    pub fn get(&self, key: &K) -> Option<&V> {
        self.buckets[self.find_bucket(key)].as_ref().map(|(_, value)| value)
    }

    pub fn insert(&mut self, key: K, value: V) -> Option<V> {
        let index = self.find_bucket(&key);
        let previous = self.buckets[index].replace((key, value));
        self.item_count += usize::from(previous.is_none());
        if self.item_count > self.capacity() {
            self.resize_buckets();
        }
        previous.map(|(_, value)| value)
    }

    pub fn remove(&mut self, key: &K) -> Option<V> {
        let mut gap = self.find_bucket(key);
        let (_, value) = self.buckets[gap].take()?;
        let mut index = self.get_next_index(gap);
        while let Some((key, _)) = &self.buckets[index] {
            // An item moves back unless its home is after the gap. Wrapping keeps distances in order.
            if index.wrapping_sub(self.find_home(key)) >= index.wrapping_sub(gap) {
                self.buckets.swap(gap, index);
                gap = index;
            }
            index = self.get_next_index(index);
        }
        self.item_count -= 1;
        if self.item_count < self.capacity() / 3 {
            self.resize_buckets();
        }
        Some(value)
    }

    fn find_home(&self, key: &K) -> usize {
        ((u128::from(self.hasher.hash_one(key)) * self.buckets.len() as u128) >> u64::BITS) as usize
    }

    fn get_next_index(&self, index: usize) -> usize {
        if index + 1 == self.buckets.len() { 0 } else { index + 1 }
    }

    /// Returns the bucket that holds `key`, or else the empty one that would take it.
    fn find_bucket(&self, key: &K) -> usize {
        debug_assert!(self.item_count < self.buckets.len(), "a search needs an empty bucket");
        let mut index = self.find_home(key);
        while self.buckets[index].as_ref().is_some_and(|(other, _)| other != key) {
            index = self.get_next_index(index);
        }
        index
    }

    #[cold]
    fn resize_buckets(&mut self) {
        let previous = std::mem::replace(self, Self::with_capacity(self.item_count));
        previous.iter().for_each(|&(key, value)| _ = self.insert(key, value));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn random_operations_match_an_ordered_map_while_the_table_grows_and_shrinks() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut table, mut expected) = (ProbingTable::with_capacity(0), BTreeMap::new());
        for step in 0..200_000 {
            let key = random.random_range(0..[8, 300][step / 100_000]);
            if random.random_bool([0.9, 0.5, 0.02][step / 2_000 % 3]) {
                assert_eq!(table.insert(key, step), expected.insert(key, step));
            } else {
                assert_eq!(table.remove(&key), expected.remove(&key));
            }
            assert_eq!(
                (table.len(), table.get(&(key / 2))),
                (expected.len(), expected.get(&(key / 2)))
            );
        }
        assert_eq!(table.iter().copied().collect::<BTreeMap<u32, _>>(), expected);
    }
}
