//! A scheduler relays each result to the client that watches its cascade.

use std::sync::Arc;

use veract_packets::Packet;
use veract_protocol::{testing::TestNetwork, *};
use veract_scheduler::{SchedulerMachine, SchedulerRole};
use veract_state_machine::{Address, Context, Effect, Machine, Peer, Role};

const LANE: LaneId = LaneId(0);
const SHARD: ShardId = ShardId(0);

fn get_cascade(slot: Slot) -> CascadeId {
    let process = ProcessId::new(SHARD, Hash::ZERO);
    CascadeId::new(process, MessageId(hash_object(&slot.to_le_bytes()).0))
}

fn build_result(slot: Slot) -> ExecutionResult {
    ExecutionResult {
        process: ProcessId::new(SHARD, Hash::ZERO),
        slot,
        log_hash: Hash::ZERO,
        message_id: MessageId([0; 32]),
        cascade: get_cascade(slot),
        outcome: Outcome { status: Status::Success, fuel_used: 0, output: Bytes::new() },
        outbox: Default::default(),
        timers: Vec::new(),
        events: Vec::new(),
    }
}

#[test]
fn worker_splits_many_results_and_later_ones_keep_their_order() {
    let network = TestNetwork::new(Parameters::default());
    let (registry, unit) =
        (Arc::new(network.registry.clone()), network.registry.get_committee(SHARD)[0]);
    let role = SchedulerRole::new(network.get_identity(registry.get_home(SHARD).unwrap()));
    let mut machine = role.create_machine(LANE, &registry, 0).unwrap();
    let mut context = Context::new(0, network.time, registry.clone());
    let watches = [0, 1].map(|client| {
        let cascades = (client..202).step_by(2).map(get_cascade).collect();
        (Peer::Client(client), Packet::Watch(cascades))
    });
    let batches = [0..200, 200..202].map(|slots| {
        let results = slots.map(build_result).collect();
        (Peer::Node(unit), Packet::Results(Attested::sign(&network.get_identity(unit), results)))
    });
    for (peer, packet) in watches.into_iter().chain(batches) {
        let from = Address { peer, lane: LANE };
        let input = SchedulerMachine::prepare(&registry, LANE, from, packet).unwrap();
        machine.handle_input(&mut context, from, input);
        machine.flush(&mut context);
    }
    let tasks = context.effects.extract_if(.., |effect| matches!(effect, Effect::Spawn(..)));
    let Ok([Effect::Spawn(_, task)]) = <[_; 1]>::try_from(Vec::from_iter(tasks)) else {
        panic!("expected one task");
    };
    machine.handle_completion(&mut context, task());
    for now in [0, SECOND] {
        context.now = now;
        machine.flush(&mut context);
    }

    let mut slots = [Vec::new(), Vec::new()];
    for effect in context.effects {
        if let Effect::Send(Address { peer: Peer::Client(client), .. }, Packet::Results(results)) =
            effect
        {
            results.verify(&registry).unwrap();
            slots[client as usize].extend(results.batch.values().map(|result| result.slot));
        }
    }
    assert_eq!(slots, [0, 1].map(|client| Vec::from_iter((client..202).step_by(2))));
}
