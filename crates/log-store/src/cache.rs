//! A concurrent, size-bounded cache whose evictions are the same in every run.

use std::hash::Hash;

use foldhash::fast::FixedState;
use quick_cache::sync::DefaultLifecycle;
use quick_cache::{OptionsBuilder, Weighter};

/// The library's default depends on the core count, which would make simulations irreproducible.
const SHARD_COUNT: usize = 8;

#[derive(Clone)]
struct StoredWeight;

impl<K, V> Weighter<K, (V, u64)> for StoredWeight {
    fn weight(&self, _key: &K, value: &(V, u64)) -> u64 {
        value.1
    }
}

pub(crate) struct Cache<K, V>(quick_cache::sync::Cache<K, (V, u64), StoredWeight, FixedState>);

impl<K: Eq + Hash, V: Clone> Cache<K, V> {
    pub fn new(max_weight: usize, typical_weight: usize) -> Self {
        let options = OptionsBuilder::new()
            .shards(SHARD_COUNT)
            .estimated_items_capacity((max_weight / typical_weight).max(1))
            .weight_capacity(max_weight as u64)
            .build()
            .expect("both capacities are set");
        let (hasher, lifecycle) = (FixedState::default(), DefaultLifecycle::default());
        Self(quick_cache::sync::Cache::with_options(options, StoredWeight, hasher, lifecycle))
    }

    pub fn retain(&self, is_kept: impl Fn(&K) -> bool) {
        self.0.retain(|key, _| is_kept(key));
    }

    pub fn remove(&self, key: &K) {
        self.0.remove(key);
    }

    /// Returns the cached value, or caches the value and weight that `load_value` returns.
    pub fn get_or_load<E>(
        &self,
        key: K,
        load_value: impl FnOnce() -> Result<(V, usize), E>,
    ) -> Result<V, E> {
        if let Some((value, _)) = self.0.get(&key) {
            return Ok(value);
        }
        let (value, weight) = load_value()?;
        self.0.insert(key, (value.clone(), weight as u64));
        Ok(value)
    }
}
