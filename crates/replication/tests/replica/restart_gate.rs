//! Executions in which a rolled-back disk would otherwise lose a block or elect two leaders.

use veract_protocol::{MILLISECOND, SECOND, Term};
use veract_replication::GateStatus;

use crate::cluster::Cluster;

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
const D: usize = 3;
const E: usize = 4;

fn wait_for_poll(cluster: &mut Cluster, index: usize) {
    cluster.wait_until(10 * MILLISECOND, |cluster| {
        cluster.get_replica(index).get_status().gate == GateStatus::CatchingUp
    });
}

fn restart_after_power_loss(cluster: &mut Cluster) {
    for index in 0..cluster.nodes.len() {
        cluster.cut_power(index);
    }
    cluster.run_for(SECOND);
    cluster.blocked_links.clear();
    for index in 0..cluster.nodes.len() {
        cluster.start_node(index);
    }
}

#[test]
fn certified_blocks_survive_power_loss_on_every_node() {
    let mut cluster = Cluster::start(5);
    for block_count in 1..8 {
        cluster.commit_blocks(block_count);
        let height = cluster.get_certified_height();
        restart_after_power_loss(&mut cluster);
        let holders =
            (0..5).filter(|index| cluster.get_process(*index).log.get_last_height() >= height);
        assert!(holders.count() >= 3);
        cluster.wait_until_converged(SECOND);
        assert_eq!(
            cluster.get_process(E).log.get_root(height),
            Ok(cluster.certified_roots[&height])
        );
    }
}

#[test]
fn leader_retracts_the_vote_of_a_superseded_incarnation() {
    let mut cluster = Cluster::start(5);
    cluster.connect_only(&[&[A, B]]);
    cluster.submit_blocks(1);
    cluster.run_for(5 * MILLISECOND);
    assert_eq!(cluster.get_process(B).log.get_last_height(), 2);

    cluster.connect_only(&[&[B, C, D, E]]);
    cluster.restart_with_empty_disk(B);
    wait_for_poll(&mut cluster, B);
    cluster.connect_only(&[&[A, C], &[B, D, E]]);
    cluster.run_for(200 * MILLISECOND);
    assert_eq!(cluster.get_process(C).log.get_last_height(), 2);
    assert_eq!(cluster.get_certified_height(), 1);

    cluster.wait_until(SECOND, |cluster| cluster.get_certified_height() == 2);
    assert_ne!(cluster.find_leader(), Some(A));
    cluster.blocked_links.clear();
    cluster.wait_until_converged(SECOND);
}

#[test]
fn member_that_has_not_caught_up_cannot_complete_the_poll_of_another() {
    let mut cluster = Cluster::start(5);
    cluster.connect_only(&[&[A, B, C]]);
    cluster.commit_blocks(1);
    cluster.connect_only(&[&[B, C, D, E]]);
    cluster.restart_with_empty_disk(B);
    wait_for_poll(&mut cluster, B);
    cluster.restart_with_empty_disk(C);

    cluster.run_for(20 * SECOND);
    assert_eq!(cluster.find_leader(), None);
    cluster.blocked_links.clear();
    cluster.wait_until_converged(SECOND);
    assert_eq!(cluster.get_process(C).log.get_term(2), Some(Term(1)));
}

#[test]
fn rolled_back_voter_does_not_elect_a_second_leader_in_one_term() {
    let mut cluster = Cluster::start(5);
    cluster.connect_only(&[]);
    cluster.run_for(SECOND);
    // C and D both become candidates for term 2, and a slow fsync holds back their requests.
    let request_delay = 400 * MILLISECOND;
    let [first_request_time, _] = [C, D].map(|candidate| {
        cluster.connect_only(&[&[candidate, A], &[candidate, B]]);
        let latency = std::mem::replace(&mut cluster.nodes[candidate].sync_latency, request_delay);
        cluster.wait_until(SECOND, |cluster| {
            cluster.get_replica(candidate).get_status().term == Term(2)
        });
        cluster.nodes[candidate].sync_latency = latency;
        cluster.now + request_delay
    });
    // A and B elect C, but its first block reaches nobody.
    cluster.connect_only(&[&[C, A], &[C, B]]);
    cluster.run_for(first_request_time - cluster.now);
    cluster.blocked_links.extend([(C, A), (C, B)]);
    cluster.wait_until(MILLISECOND, |cluster| {
        cluster.get_replica(C).get_leading_term() == Some(Term(2))
    });

    cluster.connect_only(&[&[B, A], &[B, D, E]]);
    cluster.captured_messages = Some(Vec::new());
    cluster.restart_with_empty_disk(B);
    wait_for_poll(&mut cluster, B);
    // The fsync for its poll answer released the request of D. A duplicate arrives after the poll.
    for (from, bytes) in cluster.captured_messages.take().unwrap() {
        cluster.inject_message(from, B, bytes);
    }
    cluster.run_for(5 * MILLISECOND);
    assert_eq!(cluster.get_replica(D).get_leading_term(), None);
    cluster.blocked_links.clear();
    cluster.wait_until_converged(2 * SECOND);
}

/// Only A holds an uncommitted block after a power loss. All members poll A, and then A dies.
fn lose_sole_holder(node_count: usize) -> Cluster {
    let mut cluster = Cluster::start(node_count);
    cluster.connect_only(&[]);
    cluster.submit_blocks(1);
    cluster.run_for(5 * MILLISECOND);
    // A answers first, so every poll includes it.
    cluster.nodes[B..].iter_mut().for_each(|node| node.sync_latency = MILLISECOND);
    restart_after_power_loss(&mut cluster);
    assert_eq!(cluster.get_process(A).log.get_last_height(), 2);
    (0..node_count).for_each(|index| wait_for_poll(&mut cluster, index));
    cluster.kill_node(A);
    cluster
}

#[test]
fn seven_members_elect_a_leader_without_the_holder_of_the_longest_log() {
    let mut cluster = lose_sole_holder(7);
    cluster.wait_until_converged(2 * SECOND);
    assert!(cluster.get_count("replication_repeated_polls") >= 4);
}

#[test]
fn five_members_wait_for_the_holder_of_the_longest_log_or_the_operator() {
    for is_data_loss_accepted in [false, true] {
        let mut cluster = lose_sole_holder(5);
        cluster.run_for(30 * SECOND);
        assert_eq!(cluster.find_leader(), None);
        for index in B..=E {
            let gate = cluster.get_replica(index).get_status().gate;
            assert_eq!(gate, GateStatus::Polling { waiting_for: vec![cluster.nodes[A].id] });
        }
        if is_data_loss_accepted {
            let processes = cluster.nodes.iter_mut().filter_map(|node| node.process.as_mut());
            processes.take(3).for_each(|process| process.replica.accept_data_loss());
        } else {
            cluster.start_node(A);
        }
        cluster.wait_until_converged(2 * SECOND);
    }
}

#[test]
fn override_on_a_majority_also_releases_the_holder_of_the_longest_log() {
    let mut cluster = Cluster::start(5);
    cluster.connect_only(&[&[A, E]]);
    cluster.submit_blocks(1);
    cluster.run_for(20 * MILLISECOND);
    restart_after_power_loss(&mut cluster);
    cluster.kill_node(A);
    cluster.run_for(10 * SECOND);
    let heights = [B, C, D, E].map(|index| cluster.get_process(index).log.get_last_height());
    assert_eq!((heights, cluster.find_leader()), ([1, 1, 1, 2], None));
    for node in &mut cluster.nodes[B..E] {
        node.process.as_mut().unwrap().replica.accept_data_loss();
    }
    // E learns of the override in its next round, within 5 s, and then waits for 1 s like the others.
    cluster.wait_until_converged(8 * SECOND);
    cluster.commit_blocks(1);
}

#[test]
fn member_with_an_empty_disk_refills_an_idle_lane() {
    let mut cluster = Cluster::start(5);
    cluster.commit_blocks(1_500);
    cluster.run_maintenance();
    cluster.restart_with_empty_disk(D);
    assert!(!cluster.get_replica(D).is_ready());
    cluster.wait_until_converged(300 * MILLISECOND);
    assert_eq!(cluster.get_certified_height(), 1_501);
    assert!(cluster.get_count("replication_refill_reads") >= 3);
}

#[test]
fn refill_resumes_after_its_whole_window_is_lost() {
    let mut cluster = Cluster::start(3);
    cluster.connect_only(&[&[A, B]]);
    cluster.commit_blocks(300);
    cluster.blocked_links.clear();
    cluster.wait_until_converged(SECOND);
}

#[test]
fn member_with_an_old_disk_refills_under_load() {
    let mut cluster = Cluster::start(5);
    cluster.commit_blocks(20);
    let snapshot = cluster.nodes[D].disk.take_snapshot();
    cluster.submit_blocks(u64::MAX);
    cluster.run_for(300 * MILLISECOND);
    cluster.kill_node(D);
    cluster.nodes[D].disk.restore_snapshot(&snapshot);
    let height = cluster.get_certified_height();
    cluster.start_node(D);
    cluster.wait_until(300 * MILLISECOND, |cluster| cluster.get_replica(D).is_ready());
    assert!(cluster.get_process(D).log.get_last_height() >= height);
    assert_eq!(cluster.get_replica(A).get_leading_term(), Some(Term(1)));
}
