//! Processes beside the measured ones that get no message after their spawn.

use std::sync::LazyLock;
use std::time::Duration;

use veract_examples::{COUNTER, ExampleModule, PlannedSpawn};
use veract_protocol::{SECOND, SecretKey, ShardId};

use crate::driver::{Request, run_setup};
use crate::network::Network;
use crate::workload::RunIdentity;
use crate::{LoadOptions, Result};

/// Above the index of every other key of a run.
const OWNER_KEY_INDEX: u64 = 1 << 48;

/// Its init sends an empty message to the process in its payload, and retires.
static RETIRING_MODULE: LazyLock<ExampleModule> = LazyLock::new(|| {
    let text = r#"(module
      (import "veract" "read_payload" (func $read_payload (param i32)))
      (import "veract" "send" (func $send (param i32 i32 i32)))
      (import "veract" "retire" (func $retire))
      (memory (export "memory") 1)
      (func (export "veract_handle") (param i32 i32)
        (call $read_payload (i32.const 0))
        (call $send (i32.const 0) (i32.const 0) (i32.const 0))
        (call $retire)))"#;
    ExampleModule::new("retiring", wat::parse_str(text).expect("the text is valid").leak())
});

/// For the free-space check. A spawn is about twice the size of another message.
pub fn estimate_message_count(options: &LoadOptions) -> u64 {
    let churn_count = u64::from(options.churn_rate) * options.get_duration_us() / SECOND;
    2 * u64::from(options.dormant_processes) + 3 * churn_count
}

/// Each generator has its own key.
fn derive_owner(identity: &RunIdentity, options: &LoadOptions) -> SecretKey {
    identity.derive_key(OWNER_KEY_INDEX + options.generator_index as u64)
}

fn plan_counter(identity: &RunIdentity, owner: &SecretKey, nonce: u64) -> PlannedSpawn {
    let shard = ShardId((nonce % u64::from(identity.shard_count)) as u16);
    PlannedSpawn::new(&COUNTER, owner.public_key(), shard, nonce, Vec::new())
}

/// Spawns this generator's share of `--dormant-processes`, and waits for `--dormant-wait`.
pub fn spawn_dormant(
    network: &Network,
    identity: &RunIdentity,
    options: &LoadOptions,
) -> Result<()> {
    let owner = derive_owner(identity, options);
    network.upload_modules(&owner, &[&COUNTER])?;
    // The first nonces are those of the receivers of `Churn`.
    let nonces = (0..options.dormant_processes.into())
        .map(|index: u64| index + u64::from(identity.shard_count));
    let spawns = options.select_share(nonces).map(|nonce| plan_counter(identity, &owner, nonce));
    run_setup(network, spawns.map(|spawn| Request::from_spawn(&spawn, &owner)))?;
    std::thread::sleep(Duration::from_secs(options.dormant_wait.into()));
    Ok(())
}

/// A stream of new processes, each of which opens a channel and retires.
pub struct Churn {
    owner: SecretKey,
    /// One in each shard.
    receivers: Vec<PlannedSpawn>,
    rate: u64,
}

impl Churn {
    pub fn spawn(network: &Network, identity: &RunIdentity, options: &LoadOptions) -> Result<Self> {
        let owner = derive_owner(identity, options);
        network.upload_modules(&owner, &[&COUNTER, &RETIRING_MODULE])?;
        let nonces = 0..identity.shard_count.into();
        let receivers = Vec::from_iter(nonces.map(|nonce| plan_counter(identity, &owner, nonce)));
        run_setup(network, receivers.iter().map(|spawn| Request::from_spawn(spawn, &owner)))?;
        Ok(Self { owner, receivers, rate: options.churn_rate.into() })
    }

    pub fn generate_requests(&self, duration_us: u64) -> impl Iterator<Item = Request<'_>> {
        (0..self.rate * duration_us / SECOND).map(|nonce| {
            let get_receiver =
                |offset| &self.receivers[(nonce + offset) as usize % self.receivers.len()];
            let (shard, payload) =
                (get_receiver(0).process.shard(), get_receiver(1).process.0.to_vec());
            let spawn =
                PlannedSpawn::new(&RETIRING_MODULE, self.owner.public_key(), shard, nonce, payload);
            Request {
                offset_us: nonce * SECOND / self.rate,
                ..Request::from_spawn(&spawn, &self.owner)
            }
        })
    }
}
