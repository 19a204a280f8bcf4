//! One of three replicas starts with a block that no honest leader admitted.

use std::{mem, sync::Arc};

use veract_machine::{Address, Context, Effect, Machine, Role};
use veract_protocol::{
    testing::{TestNetwork, build_genesis, derive_key},
    *,
};
use veract_storage::{StorageMachine, StorageRole};
use veract_store::{MemoryDisk, Store, StoreOptions};
use veract_verifier::{FraudProof, Proof, ProofFile};

use crate::harness::LANE;

/// Returns a network of three storage nodes, and a valid proposal that is in none of its blocks.
fn build_network() -> (TestNetwork, Proposal) {
    let parameters = Parameters { lane_count: 1, shard_count: 1, ..Parameters::default() };
    let mut network = TestNetwork::from_genesis(build_genesis(parameters, 2, 3, 3));
    let module = network.upload_module(b"module");
    let spawn = network.sign_spawn(&derive_key("client"), ShardId(0), module, b"");
    let entry = network.build_entry(spawn.into());
    let proposal = network.build_proposal(vec![entry]);
    (network, proposal)
}

/// Gives the last block of `lane` to one replica only, and returns whether it becomes certified.
fn is_last_block_certified(network: &TestNetwork, lane: LaneId) -> bool {
    let (registry, blocks) = (Arc::new(network.registry.clone()), &network.lanes[&lane]);
    let node_ids = registry.get_replicas(lane);
    let (mut replicas, mut logs) = (Vec::new(), Vec::new());
    for (index, node_id) in node_ids.iter().enumerate() {
        let disk = Arc::new(MemoryDisk::new(0));
        let store = Store::open(disk, registry.network_id(), StoreOptions::default()).unwrap();
        let log = logs.push_mut(store.open_lane(lane));
        blocks[..blocks.len() - index.min(1)].iter().for_each(|block| log.append(block.clone()));
        let role = StorageRole::new(network.get_identity(*node_id), store);
        let machine = role.create_machine(lane, &registry, index as u64).unwrap();
        replicas.push((machine, Context::new(0, testing::START_TIME, registry.clone())));
    }
    for index in (0..3).cycle().take(6_000) {
        let (machine, context) = &mut replicas[index];
        context.now += MILLISECOND;
        machine.flush(context);
        let mut broadcasts = Vec::new();
        for effect in mem::take(&mut context.effects) {
            match effect {
                Effect::Spawn(_, task) => machine.handle_completion(context, task()),
                Effect::Broadcast(recipients, packet) => broadcasts.push((recipients, packet)),
                _ => {}
            }
        }
        let from = Address::for_node(node_ids[index], lane);
        for ((machine, context), node_id) in replicas.iter_mut().zip(node_ids) {
            for (_, packet) in
                broadcasts.iter().filter(|(recipients, _)| recipients.contains(node_id))
            {
                if let Ok(input) = StorageMachine::prepare(&registry, lane, from, packet.clone()) {
                    machine.handle_input(context, from, input);
                }
            }
        }
    }
    let last_block = blocks.last().unwrap();
    logs.iter().any(|log| {
        log.get_committed_height() >= last_block.height()
            && log.read_block(last_block.height()).unwrap().hash() == last_block.hash()
    })
}

#[test]
fn entry_that_no_scheduler_signed_is_never_certified() {
    for is_altered in [false, true] {
        let (mut network, mut proposal) = build_network();
        let mut entry = proposal.entries.remove(0).into_entry();
        entry.timestamp += u64::from(is_altered);
        proposal.entries.push(HashedEntry::new(entry));
        network.append_proposal(proposal);
        assert_eq!(is_last_block_certified(&network, LANE), !is_altered);
    }
}

#[test]
fn conviction_is_certified_only_with_a_proof_against_its_culprit() {
    let (network, proposal) = build_network();
    let [first, second] = [0, 1].map(|shift| {
        let mut entry = proposal.entries[0].clone().into_entry();
        entry.timestamp += shift;
        let (identity, entries) = (network.get_identity(NodeId(0)), vec![HashedEntry::new(entry)]);
        let (proposal, tree) = Proposal::sign(&identity, proposal.header, entries, Vec::new());
        proposal.build_slice(&tree, proposal.compute_evidence_hash(), &[0])
    });
    let proof = Proof::Fraud(FraudProof::Equivocation { first, second }.into());
    let network_id = network.registry.network_id();
    let file = Bytes::from(ProofFile { network_id, registry_update: None, proof }.encode());
    for (culprit, blob, expected) in [
        (0, Some(file.clone()), true),
        (1, Some(file.clone()), false),
        (0, Some(file.slice(1..)), false),
        (0, None, false),
    ] {
        let proof = hash_object(blob.as_ref().unwrap_or(&file));
        let conviction =
            Conviction { proof, culprits: vec![NodeId(culprit)], revoked_checkpoint: None };
        let mut extended = network.clone();
        extended.change_registry(RegistryChange::Conviction(conviction), blob);
        extended.registry = network.registry.clone();
        assert_eq!(is_last_block_certified(&extended, LaneId::CONTROL), expected);
    }
}
