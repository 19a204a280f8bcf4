//! Ledgers whose funds must survive failing receivers, timeouts and upgrades.

use rand::RngExt;
use serde_json::Value;
use veract_examples::{LEDGER, PlannedSpawn, STRESS};
use veract_protocol::{
    Action, Body, ClientMessage, Controller, Hash, MILLISECOND, ProcessId, SECOND, SecretKey,
    ShardId, Spawn, testing::derive_key,
};

use crate::{World, layout::choose_value, workload::MESSAGE_TTL};

const BALANCE: u64 = 1_000_000;
const COMMANDS_PER_BURST: usize = 3;

pub(crate) struct Ledgers {
    operator: SecretKey,
    /// They trust each other.
    pub funded: [ProcessId; 2],
    /// It refuses deposits, and is retired during some runs.
    empty: ProcessId,
    next_nonce: u64,
}

impl Ledgers {
    /// Spawns and funds the ledgers, and waits for the assignments.
    pub fn spawn_processes(world: &mut World) -> Self {
        let operator = derive_key("ledger operator");
        let controller = Some(Controller::Key(operator.public_key()));
        let [first, second, empty] = [0, 1, 2].map(|nonce| {
            let spawn = Spawn { controller, ..Spawn::new(LEDGER.hash(), operator.public_key()) };
            let spawn = PlannedSpawn::with_parameters(spawn, draw_shard(world), nonce, Vec::new());
            let expires_at = world.get_time() + MESSAGE_TTL;
            world.submit_messages([spawn.sign(
                world.oracle.registry().network_id(),
                &operator,
                expires_at,
            )]);
            spawn.process
        });
        world.wait_until("spawning ledgers", 30 * SECOND, |world| world.client.is_idle());
        let mut ledgers = Self { operator, funded: [first, second], empty, next_nonce: 0 };
        for (ledger, peer) in [(first, second), (second, first)] {
            for command in [format!("trust {peer}"), format!("mint open {BALANCE}")] {
                ledgers.submit_body(world, ledger, Body::from_payload(command));
            }
        }
        world.wait_until("funding ledgers", 30 * SECOND, |world| world.client.is_idle());
        ledgers
    }

    pub fn submit_commands(&mut self, world: &mut World) {
        for _ in 0..COMMANDS_PER_BURST {
            let (ledger, body) = self.draw_command(world);
            self.submit_body(world, ledger, body);
        }
    }

    /// Requires that funds are conserved, and that each timeout had its late reply. The world is settled.
    pub fn check_funds(&self, world: &mut World) {
        let totals = self.funded.map(|ledger| {
            serde_json::from_slice::<Value>(&world.oracle.query_process(ledger, b""))
                .expect("totals are JSON")
        });
        let sum_field =
            |name| totals.iter().filter_map(|totals| totals[name].as_u64()).sum::<u64>();
        assert_eq!(
            ["available", "in_flight", "locked", "late_reply_count"].map(sum_field),
            [2 * BALANCE, 0, 0, sum_field("timeout_count")],
            "P4: ledgers have the totals {totals:?}"
        );
        world.add_count("sim_late_replies", sum_field("late_reply_count"));
    }

    fn draw_command(&self, world: &mut World) -> (ProcessId, Body) {
        let missing = ProcessId::new(draw_shard(world), Hash::ZERO);
        let random = &mut world.random;
        let [source, peer] = [(); 2].map(|()| choose_value(random, &self.funded));
        let amount = random.random_range(1..1_000);
        let delay = choose_value(random, &[1, 20, 1_000]) * MILLISECOND;
        let body = match random.random_range(0..50) {
            0 => return (self.empty, Body::new(Action::Retire, "")),
            1..=5 => Body::new(Action::Upgrade(LEDGER.hash()), ""),
            // This module cannot read a ledger's state.
            6..=7 => Body::new(Action::Upgrade(STRESS.hash()), ""),
            8..=15 => Body::from_payload(format!("lock open {amount} {delay}")),
            _ => {
                let target = choose_value(random, &[peer, peer, peer, self.empty, missing]);
                let account = choose_value(random, &["open", "open", "unopened"]);
                Body::from_payload(format!("transfer open {amount} {target} {account} {delay}"))
            }
        };
        (source, body)
    }

    fn submit_body(&mut self, world: &mut World, target: ProcessId, body: Body) {
        self.next_nonce += 1;
        let (network_id, expires_at) =
            (world.oracle.registry().network_id(), world.get_time() + MESSAGE_TTL);
        world.submit_messages([ClientMessage::sign(
            network_id,
            &self.operator,
            target,
            self.next_nonce,
            expires_at,
            body,
        )]);
    }
}

fn draw_shard(world: &mut World) -> ShardId {
    ShardId(world.random.random_range(0..world.layout.parameters.shard_count))
}
