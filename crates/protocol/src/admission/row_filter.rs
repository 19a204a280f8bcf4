//! Bloom filters that show which rows of a shard are absent without a read or a request.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::RowKey;

/// It gives about 0.5% false positives.
const KEYS_PER_WORD: usize = 4;
const BITS_PER_KEY: u32 = 6;
/// The filters of one shard at a scheduler: a million rows. Beyond it, the scheduler requests every row
/// that it lacks, so neither its memory nor a failover follows the history.
const MAX_SHARD_FILTER_BYTES: usize = 2 << 20;
const MIN_EVICTED_KEY_COUNT: usize = 4_096;

/// A superset of some keys. All bits of a key are in one word, so a test takes one cache miss. Files
/// and packets hold the words, so the hash function is part of their formats.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RowFilter {
    pub first_key: RowKey,
    pub last_key: RowKey,
    /// Without words, it contains every key of the range.
    words: Vec<u64>,
}

impl RowFilter {
    /// Returns a filter of `keys`, which must be ascending and not empty.
    pub fn from_keys(keys: &[RowKey]) -> Self {
        let mut filter = Self::with_capacity(keys.len());
        keys.iter().for_each(|key| filter.insert_key(*key));
        Self { first_key: keys[0], last_key: keys[keys.len() - 1], ..filter }
    }

    fn with_capacity(key_count: usize) -> Self {
        let words = vec![0; key_count.div_ceil(KEYS_PER_WORD)];
        Self { first_key: RowKey::MIN, last_key: RowKey::MAX, words }
    }

    pub fn may_contain(&self, key: RowKey) -> bool {
        (self.first_key..=self.last_key).contains(&key) && {
            let (index, mask) = self.locate_key(key);
            self.words.get(index).is_none_or(|word| word & mask == mask)
        }
    }

    fn insert_key(&mut self, key: RowKey) {
        let (index, mask) = self.locate_key(key);
        self.words[index] |= mask;
    }

    /// Returns the index of the key's word, and its bits. The mixer is that of SplitMix64.
    fn locate_key(&self, key: RowKey) -> (usize, u64) {
        let mix_bits = |mut value: u64| {
            value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
            value ^ value >> 31
        };
        let (seed, process) = match key {
            RowKey::Head(process) => (1, process),
            RowKey::Channel(source) => (2, source),
        };
        let words = process.0.as_chunks().0.iter().map(|bytes| u64::from_le_bytes(*bytes));
        let hash = words.fold(mix_bits(seed), |hash, word| mix_bits(hash ^ word));
        let index = (u128::from(hash) * self.words.len() as u128) >> u64::BITS;
        let mask = (0..BITS_PER_KEY).fold(0, |mask, bit| mask | 1 << (hash >> (6 * bit) & 63));
        (index as usize, mask)
    }
}

/// A superset of the keys of one shard's rows that exist and are not in a scheduler's memory. It only grows.
#[derive(Clone, Debug, Default)]
pub struct RowFilters {
    filters: Vec<Arc<RowFilter>>,
    byte_count: usize,
    /// The keys that the last of `filters` can still take.
    free_count: usize,
    evicted_count: usize,
}

impl RowFilters {
    pub fn is_empty(&self) -> bool {
        self.filters.is_empty()
    }

    pub fn into_filters(self) -> Vec<Arc<RowFilter>> {
        self.filters
    }

    pub fn may_contain(&self, key: RowKey) -> bool {
        self.filters.iter().any(|filter| filter.may_contain(key))
    }

    pub fn add_filter(&mut self, filter: Arc<RowFilter>) {
        self.byte_count += size_of_val(&filter.words[..]);
        self.free_count = 0;
        self.filters.push(filter);
        if self.byte_count > MAX_SHARD_FILTER_BYTES {
            self.filters = vec![RowFilter::with_capacity(0).into()];
        }
    }

    pub fn add_key(&mut self, key: RowKey) {
        if self.may_contain(key) {
            return;
        }
        if self.free_count == 0 {
            let capacity = MIN_EVICTED_KEY_COUNT.max(2 * self.evicted_count);
            self.add_filter(RowFilter::with_capacity(capacity).into());
            self.free_count = capacity;
            return self.add_key(key);
        }
        let filter = self.filters.last_mut().expect("a filter has free capacity");
        Arc::make_mut(filter).insert_key(key);
        (self.free_count, self.evicted_count) = (self.free_count - 1, self.evicted_count + 1);
    }
}

impl Extend<Arc<RowFilter>> for RowFilters {
    fn extend<I: IntoIterator<Item = Arc<RowFilter>>>(&mut self, filters: I) {
        filters.into_iter().for_each(|filter| self.add_filter(filter));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ProcessId;

    fn build_key(index: u64) -> RowKey {
        let mut bytes = [0; 24];
        bytes[16..].copy_from_slice(&index.to_be_bytes());
        RowKey::Channel(ProcessId(bytes))
    }

    #[test]
    fn filter_has_its_keys_and_few_others() {
        let keys = Vec::from_iter((0..20_000).map(|index| build_key(2 * index)));
        let filter = RowFilter::from_keys(&keys);
        assert!(keys.iter().all(|key| filter.may_contain(*key)));
        let others = (0..20_000).filter(|index| filter.may_contain(build_key(2 * index + 1)));
        assert!(others.count() < 200);
    }

    #[test]
    fn stored_filters_keep_their_bits() {
        assert_eq!(RowFilter::from_keys(&[build_key(1)]).words, [282_024_871_071_744]);
    }

    #[test]
    fn growing_filters_keep_every_key_in_bounded_memory() {
        let mut filters = RowFilters::default();
        (0..100_000).for_each(|index| filters.add_key(build_key(index)));
        assert!((0..100_000).all(|index| filters.may_contain(build_key(index))));
        assert!((100_000..110_000).filter(|id| filters.may_contain(build_key(*id))).count() < 400);
        (100_000..1_200_000).for_each(|index| filters.add_key(build_key(index)));
        assert!(filters.may_contain(build_key(0)) && filters.may_contain(build_key(1_199_999)));
        assert_eq!(filters.into_filters(), [RowFilter::with_capacity(0).into()]);
    }
}
