//! Ledgers that are paused, upgraded and resumed while transfers are in flight and nodes fail.

use rand::RngExt;
use veract_protocol::policy::{PolicyAction, Scope};
use veract_protocol::{MILLISECOND, SECOND, testing::derive_key};

use crate::{Layout, World, fault::FaultGenerator, ledgers::Ledgers};

const PAUSE_COUNT: usize = 4;
const BURSTS_PER_PHASE: usize = 8;

/// Runs `seed` on `layout`, and returns the most messages that one pause deferred.
///
/// # Panics
/// If a promise is broken, if funds are lost, or if a deferred message is never handled.
pub fn run_pause_scenario(seed: u64, layout: Layout) -> u64 {
    let world = &mut World::new(seed, layout);
    let mut ledgers = Ledgers::spawn_processes(world);
    let (mut generator, mut max_deferred_count) = (FaultGenerator::new(seed, world), 0);
    for index in 0..PAUSE_COUNT {
        let ledger = ledgers.funded[index % 2];
        for build_action in [PolicyAction::Pause, PolicyAction::Resume] {
            let (signer, action) = ("ledger operator", build_action(Scope::Process(ledger)));
            let (key, sequence) = (derive_key(signer), world.change_policy(signer, action));
            generator.inject_random_fault(world);
            for _ in 0..BURSTS_PER_PHASE {
                ledgers.submit_commands(world);
                generator.inject_block_loss(world);
                let duration = world.random.random_range(0..300 * MILLISECOND);
                world.run_for(duration);
            }
            world.end_all_faults();
            world.wait_until("changing the policy", 60 * SECOND, |world| {
                world.oracle.registry().policy().get_next_sequence(&key.public_key()) > sequence
            });
            max_deferred_count =
                max_deferred_count.max(world.oracle.count_deferred_messages(ledger));
        }
    }
    world.heal_and_verify();
    ledgers.check_funds(world);
    assert_eq!(ledgers.funded.map(|ledger| world.oracle.count_deferred_messages(ledger)), [0, 0]);
    max_deferred_count
}
