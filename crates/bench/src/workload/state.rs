//! The workload of `bench state`: client messages that write to one large process.

use veract_examples::{ExampleModule, PlannedSpawn, STRESS};
use veract_protocol::limits::MAX_FUEL_PER_MESSAGE;
use veract_protocol::{Body, Bytes, ProcessId, SecretKey, Spawn, Timestamp};

use super::{Arrivals, RunIdentity, Workload};
use crate::StateOptions;
use crate::driver::{Nonces, Recording, Request};

pub struct StateWorkload {
    identity: RunIdentity,
    spawn: PlannedSpawn,
    sender: SecretKey,
    arrivals: Arrivals,
    command: Bytes,
    state_kib: u32,
}

impl StateWorkload {
    pub fn new(identity: &RunIdentity, options: &StateOptions) -> Self {
        let (sender, state_kib) = (identity.derive_operator_key(), options.state_mib << 10);
        let shard = identity.choose_shard(&mut identity.derive_random("placement"));
        let mut spawn = Spawn::new(STRESS.hash(), sender.public_key());
        spawn.limits.fuel_per_message = MAX_FUEL_PER_MESSAGE;
        let payload = format!("grow {state_kib}").into_bytes();
        Self {
            identity: *identity,
            spawn: PlannedSpawn::with_parameters(spawn, shard, 0, payload),
            sender,
            arrivals: Arrivals::new(&options.load, 1),
            command: format!("dirty {}; spin {}", options.changed_blocks, options.iterations)
                .into(),
            state_kib,
        }
    }
}

impl Workload for StateWorkload {
    fn list_modules(&self) -> Vec<&'static ExampleModule> {
        vec![&STRESS]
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
            sender: &self.sender,
            target: self.spawn.process,
            nonce: index as u64,
            body: Body::from_payload(self.command.clone()),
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
        let status: serde_json::Value = serde_json::from_slice(&outputs[0]).unwrap_or_default();
        let message_count = self.get_request_count() - absent.len() as u64;
        [("message_count", message_count), ("state_kib", self.state_kib.into())]
            .into_iter()
            .filter(|(key, expected)| status[key] != *expected)
            .map(|(key, expected)| {
                let (process, actual) = (self.spawn.process, &status[key]);
                format!("process {process} has {key} {actual}, expected {expected}")
            })
            .collect()
    }
}
