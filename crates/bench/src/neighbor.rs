//! A demanding process beside the measured ones, run by the `stress` example.

use veract_examples::{PlannedSpawn, STRESS};
use veract_protocol::{Body, ProcessId, SECOND, SecretKey, ShardId, Spawn};

use crate::driver::{Request, run_setup};
use crate::network::Network;
use crate::{Neighbor, Result};

/// The stress commands of one kind of neighbor.
struct Profile {
    state_mib: usize,
    command: &'static str,
    messages_per_second: u64,
}

impl From<Neighbor> for Profile {
    fn from(neighbor: Neighbor) -> Self {
        let (state_mib, command, messages_per_second) = match neighbor {
            Neighbor::Slow => (0, "spin 50000000", 5),
            // The fuel of `spin` is what triggers the checkpoints.
            Neighbor::Large => (256, "dirty 16; spin 500000", 100),
            Neighbor::Trapping => (1, "dirty 4; trap neighbor", 1_000),
            Neighbor::Multiplying => (0, "multiply 12", 1),
        };
        Self { state_mib, command, messages_per_second }
    }
}

pub struct NeighborProcess {
    profile: Profile,
    owner: SecretKey,
    process: ProcessId,
}

impl NeighborProcess {
    /// Spawns the process in `shard`, and waits until it has built its state.
    pub fn spawn(network: &Network, neighbor: Neighbor, shard: ShardId) -> Result<Self> {
        let (profile, owner) = (Profile::from(neighbor), SecretKey::generate());
        network.upload_modules(&owner, &[&STRESS])?;
        let payload = format!("grow {}", profile.state_mib * 1024).into_bytes();
        let spawn = PlannedSpawn::with_parameters(
            Spawn::new(STRESS.hash(), owner.public_key()),
            shard,
            0,
            payload,
        );
        run_setup(network, std::iter::once(Request::from_spawn(&spawn, &owner)))?;
        Ok(Self { profile, owner, process: spawn.process })
    }

    pub fn generate_requests(&self, duration_us: u64) -> impl Iterator<Item = Request<'_>> {
        let interval_us = SECOND / self.profile.messages_per_second;
        (0..duration_us).step_by(interval_us as usize).map(|offset_us| Request {
            offset_us,
            sender: &self.owner,
            target: self.process,
            nonce: offset_us,
            body: Body::from_payload(self.profile.command),
            is_hot: false,
        })
    }
}
