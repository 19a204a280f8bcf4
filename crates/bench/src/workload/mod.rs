//! What to spawn and what to send. Workloads are pure functions of their [`RunIdentity`] and
//! options, so several generators derive the same one and each sends its share.

mod arrivals;
mod bids;
mod chain;
mod market;
mod popularity;
mod single;
mod state;
mod trace;

pub use arrivals::Arrivals;
pub use chain::ChainWorkload;
pub use market::MarketWorkload;
pub use popularity::Popularity;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
pub use single::SingleWorkload;
pub use state::StateWorkload;
pub use trace::Trace;
use veract_client::get_wall_time;
use veract_examples::{ExampleModule, PlannedSpawn};
use veract_protocol::{
    Bytes, CurrentParameters, ProcessId, SecretKey, ShardId, Timestamp, encode, hash_object,
};

use crate::driver::{Nonces, Recording, Request};

/// Enough keys that a batch of signatures rarely repeats one, which would make it cheaper to verify.
pub const CLIENT_KEY_COUNT: usize = 10_000;

/// A generator whose sequence is the same on every platform.
pub type Random = Xoshiro256PlusPlus;

pub trait Workload: Sync {
    fn list_modules(&self) -> Vec<&'static ExampleModule>;

    fn spawns(&self) -> impl Iterator<Item = &PlannedSpawn> + Send;

    /// Appends the spawns that depend on the start of the run. It is called once, before the load.
    fn set_start_time(&mut self, _start_time: Timestamp) {}

    fn get_duration_us(&self) -> u64;

    fn get_request_count(&self) -> u64;

    /// Returns the requests of all generators, in the order of their intended send times. Each
    /// nonce is its request's index.
    fn generate_requests(&self) -> impl Iterator<Item = Request<'_>> + Send;

    fn get_hot_process(&self, offset_us: u64) -> ProcessId;

    /// Returns the targets of requests, most popular first.
    fn list_ranked_processes(&self) -> Vec<ProcessId>;

    /// Returns the report's `accepted_bid_count`.
    fn count_accepted(&self, recording: &Recording) -> u64;

    /// Returns the violations in the final status query `outputs`, which follow [`Self::spawns`],
    /// if exactly the requests without the `absent` nonces have a slot.
    fn check_invariants(
        &self,
        outputs: &[Bytes],
        end_time: Timestamp,
        absent: &Nonces,
    ) -> Vec<String>;
}

/// What the generators of one run agree on.
#[derive(Clone, Copy)]
pub struct RunIdentity {
    /// Determines the traffic and the placement of processes.
    pub seed: u64,
    /// The agreed start, or else the time of the set-up. Keys depend on it, so that runs with one
    /// seed on one network use distinct processes.
    pub time: Timestamp,
    pub shard_count: u16,
}

impl RunIdentity {
    pub fn new(
        seed: Option<u64>,
        start_time: Option<Timestamp>,
        parameters: &CurrentParameters,
    ) -> Self {
        Self {
            // 32 bits survive JSON parsers that read numbers as doubles.
            seed: seed.unwrap_or_else(|| rand::random::<u32>().into()),
            time: start_time.unwrap_or_else(get_wall_time),
            shard_count: parameters.open_shard_count(),
        }
    }

    /// Returns an independent random sequence for each `purpose`.
    pub fn derive_random(&self, purpose: &str) -> Random {
        Random::from_seed(hash_object(&encode(&(self.seed, purpose))).0)
    }

    /// Returns the key that spawns every process. Like all keys of a run, it is not secret.
    pub fn derive_operator_key(&self) -> SecretKey {
        self.derive_key(u64::MAX)
    }

    pub fn derive_client_keys(&self, count: usize) -> Vec<SecretKey> {
        (0..count).into_par_iter().map(|index| self.derive_key(index as u64)).collect()
    }

    pub fn choose_shard(&self, random: &mut Random) -> ShardId {
        ShardId(random.random_range(0..self.shard_count))
    }

    pub fn derive_key(&self, index: u64) -> SecretKey {
        SecretKey::from_seed(hash_object(&encode(&(self.seed, self.time, index))).0)
    }
}

#[cfg(test)]
const TEST_IDENTITY: RunIdentity =
    RunIdentity { seed: 7, time: 1_800_000_000_000_000, shard_count: 20 };
