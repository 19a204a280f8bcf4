//! Refills and repairs after an operator has accepted the loss of every copy of a segment.

use veract_log_store::{Disk, LaneLog};
use veract_protocol::{Height, SECOND, get_term_epoch};
use veract_replication::GateStatus;

use crate::cluster::Cluster;
use crate::storage_faults::{accept_data_loss, start_with_sealed_blocks};

fn remove_segment(cluster: &Cluster, index: usize, number: u32) {
    let name = format!("lane-{}/segments/{number:010}.segment", cluster.lane);
    cluster.nodes[index].disk.remove_file(&name).unwrap();
}

/// Unless it `has_boundary`, the segment is like one that an earlier release has sealed.
fn accept_segment_loss(cluster: &mut Cluster, number: u32, has_boundary: bool) {
    for index in 0..5 {
        cluster.kill_node(index);
        remove_segment(cluster, index, number);
        if !has_boundary {
            let name = format!("lane-{}/boundaries/{number:010}.nodes", cluster.lane);
            cluster.nodes[index].disk.remove_file(&name).unwrap();
        }
    }
    (0..5).for_each(|index| cluster.start_node(index));
    cluster.run_for(10 * SECOND);
    accept_data_loss(cluster);
    (0..2).for_each(|_| cluster.run_maintenance());
}

fn wait_until_ready(cluster: &mut Cluster, index: usize) {
    cluster.wait_until(20 * SECOND, |cluster| {
        let (replica, log) = (cluster.get_replica(index), &cluster.get_process(index).log);
        assert!(!replica.is_ready() || log.count_lost_segments() == 0, "it votes without segments");
        replica.get_status().gate == GateStatus::Ready
    });
}

fn list_readable_heights(log: &LaneLog, last_height: Height) -> Vec<Height> {
    (1..=last_height).filter(|height| log.read_block_bytes(*height).is_ok()).collect()
}

#[test]
fn every_disk_is_replaced_in_turn_and_keeps_the_blocks_that_survived() {
    for (number, has_boundary) in [(0, false), (1, false), (1, true)] {
        let mut cluster = start_with_sealed_blocks();
        accept_segment_loss(&mut cluster, number, has_boundary);
        let height = cluster.get_certified_height();
        let expected = list_readable_heights(&cluster.get_process(0).log, height);
        assert!((200..height as usize).contains(&expected.len()));
        for index in 0..5 {
            cluster.restart_with_empty_disk(index);
            wait_until_ready(&mut cluster, index);
            cluster.commit_blocks(100);
            cluster.run_maintenance();
            cluster.kill_node(index);
            cluster.start_node(index);
            wait_until_ready(&mut cluster, index);
            let log = &cluster.get_process(index).log;
            assert_eq!(list_readable_heights(log, height), expected);
            let last_height = log.get_last_height();
            let earlier = expected.iter().copied().filter(|_| has_boundary);
            for height in earlier.chain(height..=last_height) {
                log.prove_blocks(height..=height, last_height).unwrap();
            }
        }
        assert_eq!(cluster.get_count("replication_installed_outlines"), 5);
    }
}

#[test]
fn returning_disk_keeps_the_only_copy_of_blocks_that_its_peers_have_lost() {
    let mut cluster = Cluster::start(5);
    cluster.commit_blocks(10);
    cluster.wait_until_converged(SECOND);
    let (old_disk, old_height) =
        (cluster.nodes[4].disk.take_snapshot(), cluster.get_certified_height());
    cluster.commit_blocks(300);
    cluster.wait_until_converged(SECOND);
    cluster.run_maintenance();
    accept_segment_loss(&mut cluster, 0, false);
    let lost_height = *cluster.get_process(0).log.list_lost_ranges()[0].end();
    cluster.kill_node(4);
    cluster.nodes[4].disk.restore_snapshot(&old_disk);
    cluster.start_node(4);
    wait_until_ready(&mut cluster, 4);
    let log = &cluster.get_process(4).log;
    assert_eq!(log.list_lost_ranges(), [old_height + 1..=lost_height]);
    assert_eq!(list_readable_heights(log, lost_height), Vec::from_iter(1..=old_height));

    // The peers salvage those blocks, and keep them when no other disk has them.
    cluster.run_for(10 * SECOND);
    cluster.run_maintenance();
    (0..4).for_each(|index| cluster.kill_node(index));
    cluster.restart_with_empty_disk(4);
    (0..4).for_each(|index| cluster.start_node(index));
    wait_until_ready(&mut cluster, 4);
    cluster.run_for(10 * SECOND);
    for index in 0..5 {
        let log = &cluster.get_process(index).log;
        assert_eq!(list_readable_heights(log, lost_height), Vec::from_iter(1..=old_height));
    }

    // They also keep them while the loss awaits a second acceptance.
    cluster.run_maintenance();
    for index in 0..4 {
        cluster.kill_node(index);
        let name = format!("lane-{}/accepted-losses", cluster.lane);
        cluster.nodes[index].disk.remove_file(&name).unwrap();
    }
    cluster.restart_with_empty_disk(4);
    (0..4).for_each(|index| cluster.start_node(index));
    cluster.run_maintenance();
    (0..4).for_each(|index| cluster.kill_node(index));
    (0..4).for_each(|index| cluster.start_node(index));
    cluster.run_for(10 * SECOND);
    accept_data_loss(&mut cluster);
    let log = &cluster.get_process(0).log;
    assert_eq!(list_readable_heights(log, lost_height), Vec::from_iter(1..=old_height));
}

/// The blocks of an incomplete segment stay in memory, so a rotation among all would hold the whole volume.
#[test]
fn accepted_losses_that_a_returning_peer_has_are_repaired_in_order() {
    let mut cluster = start_with_sealed_blocks();
    cluster.commit_blocks(1_500);
    cluster.wait_until_converged(SECOND);
    cluster.run_maintenance();
    (0..5).for_each(|index| cluster.kill_node(index));
    for index in 0..4 {
        (0..24).for_each(|number| remove_segment(&cluster, index, number));
        cluster.start_node(index);
    }
    cluster.run_for(10 * SECOND);
    accept_data_loss(&mut cluster);
    assert_eq!(cluster.get_process(0).log.list_lost_ranges().len(), 24);
    cluster.start_node(4);
    cluster.wait_until(60 * SECOND, |cluster| {
        let losses = cluster.get_process(0).log.list_lost_ranges();
        let gaps = losses.windows(2).filter(|pair| pair[0].end() + 1 < *pair[1].start());
        assert!(gaps.count() <= 1, "{losses:?}");
        losses.is_empty()
    });
}

#[test]
fn segments_after_an_accepted_loss_are_repaired() {
    let mut cluster = start_with_sealed_blocks();
    accept_segment_loss(&mut cluster, 0, false);
    cluster.kill_node(4);
    (1..3).for_each(|number| remove_segment(&cluster, 4, number));
    cluster.start_node(4);
    wait_until_ready(&mut cluster, 4);
    let [repaired, intact] = [4, 0].map(|index| &cluster.get_process(index).log);
    let last_height = intact.get_committed_height();
    for height in 1..=last_height {
        assert_eq!(repaired.read_block_bytes(height), intact.read_block_bytes(height));
        let heights = height..=height;
        assert_eq!(
            repaired.prove_blocks(heights.clone(), last_height),
            intact.prove_blocks(heights, last_height)
        );
    }
}

#[test]
fn saved_loss_implies_its_recovery_after_a_power_loss() {
    let mut cluster = Cluster::start(1);
    cluster.commit_blocks(300);
    cluster.run_maintenance();
    cluster.kill_node(0);
    remove_segment(&cluster, 0, 0);
    cluster.start_node(0);
    cluster.run_maintenance();
    cluster.nodes[0].process.as_mut().unwrap().replica.accept_data_loss();
    let has_loss = |cluster: &Cluster| !cluster.get_process(0).log.list_lost_ranges().is_empty();
    cluster.wait_until(5 * SECOND, has_loss);
    cluster.run_maintenance();
    cluster.cut_power(0);
    cluster.start_node(0);
    assert!(has_loss(&cluster) && get_term_epoch(cluster.get_replica(0).get_term()) > 0);
}
