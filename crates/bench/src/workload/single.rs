//! The workload of `bench single`: client messages to one counter process.

use veract_examples::chain::parse_count;
use veract_examples::{COUNTER, ExampleModule, PlannedSpawn};
use veract_protocol::{Body, Bytes, ProcessId, SecretKey, Timestamp};

use super::{Arrivals, CLIENT_KEY_COUNT, RunIdentity, Workload};
use crate::LoadOptions;
use crate::driver::{Nonces, Recording, Request};

pub struct SingleWorkload {
    identity: RunIdentity,
    spawn: PlannedSpawn,
    client_keys: Vec<SecretKey>,
    arrivals: Arrivals,
    payload: Bytes,
}

impl SingleWorkload {
    pub fn new(identity: &RunIdentity, options: &LoadOptions, payload_bytes: usize) -> Self {
        let mut random = identity.derive_random("placement");
        let (operator, shard) =
            (identity.derive_operator_key().public_key(), identity.choose_shard(&mut random));
        let mut payload = vec![0; payload_bytes];
        rand::Rng::fill_bytes(&mut random, &mut payload);
        Self {
            identity: *identity,
            spawn: PlannedSpawn::new(&COUNTER, operator, shard, 0, Vec::new()),
            client_keys: identity.derive_client_keys(CLIENT_KEY_COUNT),
            arrivals: Arrivals::new(options, 1),
            payload: payload.into(),
        }
    }
}

impl Workload for SingleWorkload {
    fn list_modules(&self) -> Vec<&'static ExampleModule> {
        vec![&COUNTER]
    }

    fn spawns(&self) -> impl Iterator<Item = &PlannedSpawn> + Send {
        std::iter::once(&self.spawn)
    }

    fn get_duration_us(&self) -> u64 {
        self.arrivals.duration_us
    }

    fn get_request_count(&self) -> u64 {
        self.arrivals.get_count()
    }

    fn generate_requests(&self) -> impl Iterator<Item = Request<'_>> + Send {
        let offsets = self.arrivals.generate_offsets(self.identity.derive_random("arrivals"));
        offsets.enumerate().map(|(index, offset_us)| Request {
            offset_us,
            sender: &self.client_keys[index % CLIENT_KEY_COUNT],
            target: self.spawn.process,
            nonce: index as u64,
            body: Body::from_payload(self.payload.clone()),
            is_hot: true,
        })
    }

    fn get_hot_process(&self, _offset_us: u64) -> ProcessId {
        self.spawn.process
    }

    fn list_ranked_processes(&self) -> Vec<ProcessId> {
        vec![self.spawn.process]
    }

    fn count_accepted(&self, recording: &Recording) -> u64 {
        recording.message_count - recording.trap_count
    }

    fn check_invariants(
        &self,
        outputs: &[Bytes],
        _end_time: Timestamp,
        absent: &Nonces,
    ) -> Vec<String> {
        let expected = self.get_request_count() - absent.len() as u64;
        Vec::from_iter(check_count(&self.spawn, &outputs[0], expected))
    }
}

/// Describes the violation unless a counter or chain process's query `output` is `expected`.
pub(super) fn check_count(spawn: &PlannedSpawn, output: &[u8], expected: u64) -> Option<String> {
    let actual = parse_count(output);
    (actual != Some(expected))
        .then(|| format!("process {} has count {actual:?}, expected {expected}", spawn.process))
}
