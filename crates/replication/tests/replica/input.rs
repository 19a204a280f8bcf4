//! Malformed, misattributed and replayed messages.

use rand::RngExt;
use veract_protocol::{
    Bytes, LaneId, MILLISECOND, NodeId, SECOND, Term,
    testing::{START_TIME, build_identity, derive_key},
};
use veract_replication::{Completion, Replica};
use veract_state_machine::Context;

use crate::cluster::Cluster;

/// Returns a cluster and all messages of its start, a few blocks and a failover.
fn capture_messages() -> (Cluster, Vec<(NodeId, Bytes)>) {
    let mut cluster = Cluster::new(3, LaneId(0), 1);
    cluster.captured_messages = Some(Vec::new());
    (0..3).for_each(|index| cluster.start_node(index));
    cluster.commit_blocks(5);
    cluster.restart_with_empty_disk(0);
    cluster.wait_until_converged(SECOND);
    let messages = cluster.captured_messages.take().unwrap();
    (cluster, messages)
}

#[test]
fn truncated_and_extended_messages_are_refused() {
    let (cluster, messages) = capture_messages();
    for (_, bytes) in messages {
        let extended = Bytes::from([&bytes[..], &[0]].concat());
        for variant in (0..bytes.len()).map(|length| bytes.slice(..length)).chain([extended]) {
            assert!(Replica::prepare(&cluster.registry, cluster.lane, variant).is_err());
        }
    }
}

#[test]
fn mutated_messages_neither_panic_nor_replace_a_committed_block() {
    for round in 0..300 {
        let (mut cluster, messages) = capture_messages();
        let height = cluster.get_certified_height();
        let mut random = <rand::rngs::StdRng as rand::SeedableRng>::seed_from_u64(round);
        let process = cluster.nodes[round as usize % 3].process.as_mut().unwrap();
        for step in 0..100 {
            let (from, bytes) = &messages[random.random_range(0..messages.len())];
            let mut bytes = bytes.to_vec();
            let index = random.random_range(0..bytes.len());
            bytes[index] = [0, 1, 2, 0xff][random.random_range(0..4)];
            if let Ok(message) = Replica::prepare(&cluster.registry, cluster.lane, bytes.into()) {
                let mut context = Context::<Completion>::new(
                    cluster.now + step * MILLISECOND,
                    START_TIME,
                    cluster.registry.clone(),
                );
                process.replica.handle_message(
                    &mut context,
                    &mut process.application,
                    *from,
                    message,
                );
                process.replica.flush(&mut context, &mut process.application);
            }
        }
        assert_eq!(process.log.get_root(height), Ok(cluster.certified_roots[&height]));
    }
}

#[test]
fn messages_from_other_roles_are_ignored() {
    let (_, messages) = capture_messages();
    let mut cluster = Cluster::new(3, LaneId(0), 2);
    cluster.start_node(1);
    messages.into_iter().for_each(|(_, bytes)| cluster.inject_message(NodeId(0), 1, bytes));
    cluster.run_for(SECOND);
    let status = cluster.get_replica(1).get_status();
    assert_eq!((status.term, status.last_height), (Term(0), 0));
}

#[test]
fn invalid_vote_never_enters_a_certificate() {
    let mut cluster = Cluster::start(5);
    let mut identity = build_identity(&cluster.registry, cluster.nodes[1].id);
    identity.secret_key = derive_key("unregistered");
    cluster.restart_with_empty_disk(1);
    let process = cluster.nodes[1].process.as_mut().unwrap();
    process.replica =
        Replica::new(cluster.lane, identity, process.store.clone(), &cluster.registry, 7);
    cluster.wait_until_converged(SECOND);
    cluster.commit_blocks(10);
    assert!(cluster.get_count("replication_invalid_votes") > 0);
}
