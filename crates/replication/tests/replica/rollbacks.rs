//! Certificates from nodes outside the replica set, after every replica was rolled back.

use std::sync::Arc;

use veract_protocol::{
    Certificate, NodeId, SECOND, Statement, Term, Vote, testing::build_identity,
};
use veract_replication::{GateStatus, ObservedCertificates};

use crate::cluster::Cluster;
use crate::membership::{add_node, remove_node, wait_for_latest_set};

const OBSERVER: NodeId = NodeId(0);

fn list_observers(cluster: &Cluster) -> impl Iterator<Item = &Arc<ObservedCertificates>> {
    cluster.nodes.iter().filter_map(|node| node.observed_certificates.as_ref())
}

pub fn restart_with_observed_certificates(cluster: &mut Cluster, indexes: &[usize]) {
    indexes.iter().for_each(|index| cluster.kill_node(*index));
    for &index in indexes {
        cluster.nodes[index].observed_certificates =
            Some(Arc::new(ObservedCertificates::new(|| ())));
        cluster.start_node(index);
    }
}

/// Runs for `seconds`, in each of which a certificate query finds `certificate`.
pub fn run_certificate_queries(
    cluster: &mut Cluster,
    seconds: u64,
    certificate: Option<&Arc<Certificate>>,
) {
    for _ in 0..seconds {
        for observed_certificates in list_observers(cluster) {
            let number = observed_certificates.start_certificate_query();
            if let Some(certificate) = certificate {
                observed_certificates.add_certificate(
                    &cluster.registry,
                    OBSERVER,
                    certificate.clone(),
                );
            }
            observed_certificates.end_certificate_query(number, cluster.registry.clone());
        }
        cluster.flush_all();
        cluster.run_for(SECOND);
    }
}

/// Returns a restarted cluster, and the certificate of a block that all its disks have lost.
fn start_rolled_back_cluster() -> (Cluster, Arc<Certificate>) {
    let mut cluster = Cluster::start(3);
    let snapshots = Vec::from_iter(cluster.nodes.iter().map(|node| node.disk.take_snapshot()));
    cluster.commit_blocks(5);
    let lost = cluster.get_replica(0).get_certificate().unwrap().clone();
    for (index, snapshot) in snapshots.iter().enumerate() {
        cluster.kill_node(index);
        cluster.nodes[index].disk.restore_snapshot(snapshot);
    }
    restart_with_observed_certificates(&mut cluster, &[0, 1, 2]);
    (cluster, lost)
}

#[test]
fn lost_certificate_closes_the_gates_only_until_a_recovery_abandons_it() {
    let (mut cluster, lost) = start_rolled_back_cluster();
    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.find_leader(), None, "no certificate query has ended");
    run_certificate_queries(&mut cluster, 20, Some(&lost));
    let gate = cluster.get_replica(0).get_status().gate;
    assert!(
        matches!(gate, GateStatus::RolledBack { observer: OBSERVER, height, .. } if height == lost.vote.height),
        "{gate}"
    );
    assert_eq!(cluster.find_leader(), None);

    cluster.certified_roots.clear();
    for node in &mut cluster.nodes[..2] {
        node.process.as_mut().unwrap().replica.accept_data_loss();
    }
    run_certificate_queries(&mut cluster, 10, Some(&lost));
    cluster.wait_until_converged(SECOND);
    restart_with_observed_certificates(&mut cluster, &[0, 1, 2]);
    run_certificate_queries(&mut cluster, 10, Some(&lost));
    cluster.wait_until_converged(SECOND);
}

#[test]
fn neither_a_forged_nor_a_stored_certificate_closes_a_gate() {
    let mut cluster = Cluster::start(1);
    let stored = cluster.get_replica(0).get_certificate().unwrap().clone();
    let added = add_node(&mut cluster);
    cluster.start_node(added);
    wait_for_latest_set(&mut cluster, 10 * SECOND);
    crate::membership::drain_node(&mut cluster, 0);
    wait_for_latest_set(&mut cluster, 10 * SECOND);
    remove_node(&mut cluster, 0);
    cluster.commit_blocks(1);
    cluster.kill_node(0);

    let removed = build_identity(&cluster.registry, cluster.nodes[0].id);
    let forge_certificate = |membership, signer| {
        let vote = Vote { height: 1_000, term: Term(50), membership, ..stored.vote };
        Arc::new(Certificate {
            vote,
            signatures: vec![(signer, removed.sign(vote.compute_digest()))],
        })
    };
    let from_removed_key = forge_certificate(0, removed.node_id);
    from_removed_key.verify(&cluster.registry).unwrap();
    for certificate in [
        from_removed_key,
        forge_certificate(9, removed.node_id),
        forge_certificate(9, cluster.nodes[added].id),
        forge_certificate(2, cluster.nodes[added].id),
        stored.clone(),
    ] {
        restart_with_observed_certificates(&mut cluster, &[added]);
        run_certificate_queries(&mut cluster, 5, Some(&certificate));
        assert!(cluster.get_replica(added).is_ready());
        cluster.commit_blocks(1);
    }
}

#[test]
fn certificate_of_a_recovery_that_the_registry_lacks_stops_a_running_lane() {
    let mut cluster = Cluster::start(1);
    let stored = cluster.get_replica(0).get_certificate().unwrap().clone();
    restart_with_observed_certificates(&mut cluster, &[0]);
    run_certificate_queries(&mut cluster, 5, None);
    cluster.wait_until_converged(SECOND);
    let vote = Vote { term: veract_protocol::get_first_term(7).next(), ..stored.vote };
    let sign_vote = |id| (id, build_identity(&cluster.registry, id).sign(vote.compute_digest()));
    let signatures = cluster.nodes.iter().map(|node| sign_vote(node.id)).collect();
    run_certificate_queries(&mut cluster, 5, Some(&Arc::new(Certificate { vote, signatures })));
    assert_eq!(cluster.find_leader(), None);
}

#[test]
fn certificate_of_a_later_recovery_ends_the_reads_of_an_isolated_follower() {
    let mut cluster = Cluster::start(3);
    restart_with_observed_certificates(&mut cluster, &[2]);
    cluster.wait_until_converged(SECOND);
    cluster.connect_only(&[&[0, 1], &[2]]);
    run_certificate_queries(&mut cluster, 2, None);
    assert!(cluster.get_replica(2).is_ready());
    let stored = cluster.get_replica(2).get_certificate().unwrap().vote;
    let vote = Vote { term: veract_protocol::get_first_term(7).next(), ..stored };
    let sign_vote = |id| (id, build_identity(&cluster.registry, id).sign(vote.compute_digest()));
    let signatures = cluster.nodes[..2].iter().map(|node| sign_vote(node.id)).collect();
    run_certificate_queries(&mut cluster, 1, Some(&Arc::new(Certificate { vote, signatures })));
    assert!(!cluster.get_replica(2).is_ready());
}
