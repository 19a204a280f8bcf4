//! The first cut, on the logs that the lanes' own elections left behind.

use std::sync::Arc;

use veract_log_store::Store;
use veract_packets::{CutPacket, Packet};
use veract_protocol::{
    AdministratorCommand, BlockId, GenerationNumber, Hash, LaneId, MembershipChange, NodeId,
    NodeRole, NodeStatus, Premise, RegistryChange, SECOND, Term, encode, hash_object,
    testing::{TestNetwork, build_descriptor, derive_key},
};
use veract_state_machine::{Address, Machine, Peer};

use crate::{
    harness::build_store,
    premises::TwoLanes,
    replicas::{run_network, run_nodes, run_replicas, start_nodes},
};

const LANES: [LaneId; 2] = [LaneId(0), LaneId(1)];
const MAX_TAIL_LENGTH: usize = 4;

fn build_branch(mut lanes: TwoLanes, term: Term) -> TwoLanes {
    lanes.network.generation = term.to_generation();
    for lane in LANES.repeat(MAX_TAIL_LENGTH) {
        let message = lanes.sign_message(lane, &term.0.to_le_bytes());
        lanes.network.append_messages(vec![message.into()]);
    }
    lanes
}

/// In each lane, each replica has a prefix of the blocks of term 2 or of the conflicting ones of term 3.
#[test]
fn replicas_with_different_tails_adopt_the_most_up_to_date_one_of_each_lane() {
    let base = TwoLanes::new(3);
    let branches = [2, 3].map(|term| build_branch(base.clone(), Term(term)).network);
    for seed in 0..40_u64 {
        let networks = [0, 1, 2].map(|replica: u8| {
            let mut network = base.network.clone();
            for lane in LANES {
                let [branch, length, ..] =
                    hash_object(&encode(&(seed, replica, lane))).0.map(usize::from);
                let height = network.lanes[&lane].len() + length % (MAX_TAIL_LENGTH + 1);
                network.lanes.insert(lane, branches[branch % 2].lanes[&lane][..height].to_vec());
            }
            network
        });
        let stores = networks.each_ref().map(build_store);
        run_replicas(&base.network.registry, LaneId::CUTS, &stores);
        for lane in LANES {
            let tails = networks.iter().map(|network| network.lanes[&lane].last().unwrap());
            let expected = tails.max_by_key(|block| (block.metadata.term, block.height())).unwrap();
            for log in stores.iter().map(|store| store.open_lane(lane)) {
                let (height, case) = (expected.height(), format!("seed {seed}, lane {lane}"));
                assert!(log.get_committed_height() > height, "{case}");
                assert_eq!(log.read_block_hash(height), Ok(expected.hash()), "{case}");
                assert!(
                    log.get_term(height + 1) >= Some(GenerationNumber::MIN.to_term()),
                    "{case}"
                );
            }
        }
    }
}

/// Three of five replicas have certified the block, and two of those have lost it since.
#[test]
fn first_cut_waits_for_the_only_replica_that_still_has_a_block() {
    let base = TwoLanes::new(5);
    let longer = build_branch(base.clone(), Term(2)).network;
    let stores =
        [&base.network, &base.network, &base.network, &base.network, &longer].map(build_store);
    let node_ids = longer.registry.get_replicas(LaneId::CUTS);
    let mut nodes = start_nodes(&longer.registry, LaneId::CUTS, node_ids, &stores);
    run_network(&mut nodes, SECOND, |sent| {
        sent.from.peer != Peer::Node(node_ids[4])
            || !matches!(*sent.packet, Packet::Cuts(CutPacket::Tails(_)))
    });
    run_network(&mut nodes, SECOND, |_| true);
    let expected = longer.lanes[&LANES[0]].last().unwrap();
    for log in stores.iter().map(|store| store.open_lane(LANES[0])) {
        assert!(log.get_committed_height() > expected.height());
        assert_eq!(log.read_block_hash(expected.height()), Ok(expected.hash()));
    }
}

#[test]
fn first_cut_voids_an_uncertified_block_whose_premise_is_lost() {
    let mut lanes = TwoLanes::new(3);
    let source = Premise::new(lanes.network.lanes[&LANES[1]].last().unwrap().header());
    let block = BlockId { height: source.block.height + 1, hash: Hash::ZERO, ..source.block };
    let proposal = lanes.build_delivery([Some(Premise { block, ..source }); 2]);
    lanes.network.append_proposal(proposal);
    let stores = [(); 3].map(|()| build_store(&lanes.network));
    run_replicas(&lanes.network.registry, LaneId::CUTS, &stores);
    let void_block = lanes.network.lanes[&LANES[0]].last().unwrap();
    for log in stores.iter().map(|store| store.open_lane(LANES[0])) {
        assert!(log.get_committed_height() >= void_block.height());
        assert_ne!(log.read_block_hash(void_block.height()), Ok(void_block.hash()));
    }
}

/// How far a lane's own Raft log has followed the last membership change.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Progress {
    NotStarted,
    Uncertified,
    Finished,
}

/// Builds the network that has made `changes`, of which each lane has made the last with `progress`.
/// Returns it with the network as of its last certificates.
fn apply_changes(
    storage_count: usize,
    changes: &[Change],
    progress: [Progress; 2],
) -> (TestNetwork, TestNetwork) {
    let mut network = TwoLanes::new(storage_count).network;
    network.generation = GenerationNumber(1);
    let first_id = network.registry.get_replicas(LaneId::CUTS)[0].0;
    let mut certified = network.clone();
    for (number, change) in (1..).zip(changes) {
        let change = match *change {
            Change::Add(index) => MembershipChange::Add(build_descriptor(NodeRole::Storage, index)),
            Change::Drain(index) => MembershipChange::Drain(NodeId(first_id + index)),
            Change::Remove(index) => MembershipChange::Remove(NodeId(first_id + index)),
        };
        let (registry, key) = (&network.registry, derive_key("administrator"));
        let command = AdministratorCommand::sign(
            registry.network_id(),
            &key,
            registry.command_count(),
            change,
        );
        network.change_registry(RegistryChange::Membership(command), None);
        certified.registry = network.registry.clone();
        for (lane, progress) in LANES.into_iter().zip(progress) {
            let progress = if number < changes.len() { Progress::Finished } else { progress };
            if progress != Progress::NotStarted {
                network.append_block(lane, Vec::new());
            }
            if progress == Progress::Finished {
                certified.lanes.insert(lane, network.lanes[&lane].clone());
            }
        }
    }
    (network, certified)
}

/// A membership change of the storage node with this index.
#[derive(Clone, Copy, Debug)]
enum Change {
    Add(usize),
    Drain(u16),
    Remove(u16),
}

fn build_certified_store(network: &TestNetwork, certified: &TestNetwork) -> Arc<Store> {
    let store = build_store(network);
    for lane in LANES {
        let height = certified.get_height(lane);
        let certificate = certified.prove_blocks(lane, height..=height).certificate;
        store.open_lane(lane).set_certificate((*certificate.certificate).clone());
    }
    store
}

fn assert_blocks_are_adopted(store: &Store, network: &TestNetwork, case: &str) {
    for lane in LANES {
        let (log, last) = (store.open_lane(lane), network.lanes[&lane].last().unwrap());
        assert!(log.get_committed_height() > last.height(), "{case}");
        assert_eq!(log.read_block_hash(last.height()), Ok(last.hash()), "{case}");
    }
}

/// Starts the nodes that the previous release would have needed, which must adopt all blocks and
/// reach the latest replica set.
fn assert_network_opens(storage_count: usize, changes: &[Change], progress: [Progress; 2]) {
    let (network, certified) = apply_changes(storage_count, changes, progress);
    let (registry, case) = (&network.registry, format!("{changes:?} with {progress:?}"));
    let needs_drained_nodes = progress != [Progress::Finished; 2];
    let nodes = registry.nodes().iter().filter(|node| {
        node.role == NodeRole::Storage
            && (node.status == NodeStatus::Active || needs_drained_nodes && node.can_connect())
    });
    let node_ids = Vec::from_iter(nodes.map(|node| node.id));
    let stores =
        Vec::from_iter(node_ids.iter().map(|_| build_certified_store(&network, &certified)));
    run_nodes(registry, LaneId::CUTS, &node_ids, &stores);
    let members = registry.get_replicas(LaneId::CUTS);
    for (_, store) in node_ids.iter().zip(&stores).filter(|(id, _)| members.contains(id)) {
        let membership =
            store.open_lane(LaneId::CUTS).get_certificate().map(|last| last.vote.membership);
        assert_eq!(membership, Some(changes.len() as u32), "{case}");
        assert_blocks_are_adopted(store, &network, &case);
    }
}

#[test]
fn network_opens_without_the_nodes_that_have_left() {
    use Change::*;
    for (storage_count, changes) in [
        (5, &[Remove(0)][..]),
        (5, &[Drain(4)]),
        (5, &[Remove(1), Remove(3)]),
        (3, &[Add(3), Remove(0)]),
        (3, &[Add(3), Remove(0), Add(4), Remove(1), Add(5), Remove(2)]),
    ] {
        assert_network_opens(storage_count, changes, [Progress::Finished; 2]);
    }
}

#[test]
fn network_opens_and_finishes_a_change_at_any_stage_in_each_lane() {
    use {Change::*, Progress::*};
    let stages = [NotStarted, Uncertified, Finished];
    for progress in stages.into_iter().flat_map(|first| stages.map(|second| [first, second])) {
        assert_network_opens(5, &[Remove(0), Drain(1)], progress);
        assert_network_opens(4, &[Remove(0), Add(4)], progress);
    }
}

/// Lane 0 has left the replica set of the removed node. Lane 1 has not, and that node cannot answer.
#[test]
fn first_cut_names_a_removed_member_and_adopts_every_block_with_the_operators_data_loss_override() {
    let progress = [Progress::Finished, Progress::NotStarted];
    let (mut network, certified) = apply_changes(3, &[Change::Remove(1)], progress);
    // The control lane has left that set too, and so needs no data loss override of its own.
    network.append_block(LaneId::CONTROL, Vec::new());
    let node_ids = network.registry.get_replicas(LaneId::CUTS);
    let stores = [(); 2].map(|()| build_certified_store(&network, &certified));
    let certificate = network.prove_blocks(LaneId::CONTROL, 1..=1).certificate.certificate.clone();
    for store in &stores {
        store.open_lane(LaneId::CONTROL).set_certificate((*certificate).clone());
    }
    let mut nodes = start_nodes(&network.registry, LaneId::CUTS, node_ids, &stores);
    run_network(&mut nodes, SECOND, |_| true);
    assert!(stores.iter().all(|store| {
        store.open_lane(LANES[1]).get_last_height() == network.get_height(LANES[1])
    }));

    let expected = format!("waiting for nodes {}, or for an operator", node_ids[0].0 + 1);
    let leader = nodes.iter_mut().find(|node| {
        let statuses = node.machines[&LaneId::CUTS].list_lane_statuses();
        statuses[1].1.unready_reason.as_ref().is_some_and(|reason| reason.contains(&expected))
    });
    let operator = Address { peer: Peer::Operator, lane: LaneId::CUTS };
    let leader = leader.expect("one node names the removed member");
    leader.receive_packet(operator, LANES[1], Packet::AcceptDataLoss).unwrap();
    // The first cut waits until the control lane, whose machines have not run yet, records a recovery.
    run_network(&mut nodes, SECOND, |_| true);
    assert_eq!(stores[0].open_lane(LANES[1]).get_last_height(), network.get_height(LANES[1]));
    for node in &mut nodes {
        node.start_machine(LaneId::CONTROL);
    }
    run_network(&mut nodes, 2 * SECOND, |_| true);
    assert!(nodes.iter().all(|node| node.context.registry.recovery_epoch() > 0));
    stores
        .iter()
        .for_each(|store| assert_blocks_are_adopted(store, &network, "with a data loss override"));
}
