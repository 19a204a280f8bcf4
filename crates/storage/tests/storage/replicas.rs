//! Runs the replicas of one Raft log on a network without delay or loss.

use std::{mem, sync::Arc};

use veract_machine::{Address, Context, Effect, Machine, Peer, Role};
use veract_protocol::{LaneId, MILLISECOND, NodeId, Registry, testing};
use veract_storage::{StorageMachine, StorageRole};
use veract_store::Store;

/// Runs the machines that commit `lane` for two seconds, each on its replica's entry in `stores`.
pub fn run_replicas(registry: &Registry, lane: LaneId, stores: &[Arc<Store>]) {
    run_nodes(registry, lane, registry.get_replicas(lane), stores);
}

/// Runs them on `node_ids`, which need not be in the latest replica set.
pub fn run_nodes(registry: &Registry, lane: LaneId, node_ids: &[NodeId], stores: &[Arc<Store>]) {
    let registry = Arc::new(registry.clone());
    let machine_lane = registry.parameters().get_committing_lane(lane);
    let mut replicas = Vec::new();
    for (seed, (node_id, store)) in (0..).zip(node_ids.iter().zip(stores)) {
        let role = StorageRole::new(testing::build_identity(&registry, *node_id), store.clone());
        let machine = role.create_machine(machine_lane, &registry, seed).unwrap();
        replicas.push((machine, Context::new(0, testing::START_TIME, registry.clone())));
    }
    for index in (0..stores.len()).cycle().take(2_000 * stores.len()) {
        let (machine, context) = &mut replicas[index];
        context.now += MILLISECOND;
        machine.flush(context);
        let mut packets = Vec::new();
        for effect in mem::take(&mut context.effects) {
            match effect {
                Effect::Spawn(_, task) => machine.handle_completion(context, task()),
                Effect::Broadcast(recipients, packet) => packets.push((recipients, packet)),
                Effect::Send(Address { peer: Peer::Node(node), .. }, packet) => {
                    packets.push((vec![node], packet))
                }
                _ => {}
            }
        }
        let from = Address::for_node(node_ids[index], machine_lane);
        for ((machine, context), node_id) in replicas.iter_mut().zip(node_ids) {
            for (_, packet) in packets.iter().filter(|(recipients, _)| recipients.contains(node_id))
            {
                if let Ok(input) =
                    StorageMachine::prepare(&registry, machine_lane, from, packet.clone())
                {
                    machine.handle_input(context, from, input);
                }
            }
        }
    }
}
