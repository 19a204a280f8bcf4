//! The workload of `bench chain`.

use veract_examples::chain::{encode_route, plan_process};
use veract_examples::{CHAIN, ExampleModule, PlannedSpawn};
use veract_protocol::{Body, Bytes, ProcessId, SecretKey, Timestamp};

use super::popularity::Rotation;
use super::single::check_count;
use super::{Arrivals, CLIENT_KEY_COUNT, Popularity, RunIdentity, Workload};
use crate::LoadOptions;
use crate::driver::{Nonces, Recording, Request};

const CHAIN_LENGTH: usize = 10;

pub struct ChainWorkload {
    identity: RunIdentity,
    processes: Vec<PlannedSpawn>,
    client_keys: Vec<SecretKey>,
    arrivals: Arrivals,
    popularity: Popularity,
    rotation: Rotation,
}

impl ChainWorkload {
    pub fn new(identity: &RunIdentity, options: &LoadOptions) -> Self {
        let process_count = options.get_process_count();
        let operator = identity.derive_operator_key().public_key();
        let mut random = identity.derive_random("placement");
        let plan_at = |index| plan_process(operator, identity.choose_shard(&mut random), index);
        let hot_share = options.get_hot_rate() / options.rate;
        Self {
            identity: *identity,
            processes: (0..process_count as u64).map(plan_at).collect(),
            client_keys: identity.derive_client_keys(CLIENT_KEY_COUNT),
            arrivals: Arrivals::new(options, CHAIN_LENGTH),
            popularity: Popularity::new(
                process_count,
                hot_share,
                if hot_share > 0.0 { hot_share } else { 1.0 },
            ),
            rotation: Rotation { process_count, interval_s: options.hot_set_interval },
        }
    }

    /// Returns the intended send time and the process indexes of every chain.
    fn generate_routes(&self) -> impl Iterator<Item = (u64, [usize; CHAIN_LENGTH])> + Send {
        let mut random = self.identity.derive_random("routes");
        self.arrivals.generate_offsets(self.identity.derive_random("arrivals")).map(
            move |offset_us| {
                let choose_index = |_| {
                    self.rotation.get_index(self.popularity.sample_rank(&mut random), offset_us)
                };
                (offset_us, std::array::from_fn(choose_index))
            },
        )
    }
}

impl Workload for ChainWorkload {
    fn list_modules(&self) -> Vec<&'static ExampleModule> {
        vec![&CHAIN]
    }

    fn spawns(&self) -> impl Iterator<Item = &PlannedSpawn> + Send {
        self.processes.iter()
    }

    fn get_duration_us(&self) -> u64 {
        self.arrivals.duration_us
    }

    fn get_request_count(&self) -> u64 {
        self.arrivals.get_count()
    }

    fn generate_requests(&self) -> impl Iterator<Item = Request<'_>> + Send {
        self.generate_routes().enumerate().map(|(index, (offset_us, [first, remaining @ ..]))| {
            Request {
                offset_us,
                sender: &self.client_keys[index % CLIENT_KEY_COUNT],
                target: self.processes[first].process,
                nonce: index as u64,
                body: Body::from_payload(encode_route(
                    remaining.map(|index| &self.processes[index]),
                )),
                is_hot: first == self.rotation.get_index(0, offset_us),
            }
        })
    }

    fn get_hot_process(&self, offset_us: u64) -> ProcessId {
        self.processes[self.rotation.get_index(0, offset_us)].process
    }

    fn list_ranked_processes(&self) -> Vec<ProcessId> {
        self.processes.iter().map(|spawn| spawn.process).collect()
    }

    fn count_accepted(&self, recording: &Recording) -> u64 {
        recording.depth_counts.get(&CHAIN_LENGTH).copied().unwrap_or(0)
    }

    fn check_invariants(
        &self,
        outputs: &[Bytes],
        _end_time: Timestamp,
        absent: &Nonces,
    ) -> Vec<String> {
        let mut expected_counts = vec![0; self.processes.len()];
        (0..)
            .zip(self.generate_routes())
            .filter(|(nonce, _)| !absent.contains(nonce))
            .flat_map(|(_, (_, route))| route)
            .for_each(|index| expected_counts[index] += 1);
        let processes = self.processes.iter().zip(outputs).zip(expected_counts);
        processes
            .filter_map(|((spawn, output), expected)| check_count(spawn, output, expected))
            .collect()
    }
}
