//! Block time while some voters are silent, and after outages.

use veract_protocol::{SECOND, testing::START_TIME};

use crate::cluster::Cluster;

const HOUR: i64 = 3_600 * SECOND as i64;

#[track_caller]
fn assert_current_time(cluster: &mut Cluster) {
    cluster.wait_until_converged(5 * SECOND);
    cluster.commit_blocks(1);
    let time = cluster.get_process(cluster.find_leader().unwrap()).get_last_metadata().time;
    let skew = time.abs_diff(START_TIME + cluster.now);
    assert!(skew < SECOND / 10, "block time is wrong by {skew} us");
}

#[test]
fn wrong_clocks_of_a_minority_do_not_move_time_while_another_minority_is_down() {
    for (wrong_count, offset) in [(2, 55 * SECOND as i64), (2, HOUR), (2, -HOUR), (1, -HOUR)] {
        let mut cluster = Cluster::start(2 * wrong_count + 1);
        for index in 0..wrong_count {
            cluster.nodes[index].wall_clock_offset = offset;
            cluster.kill_node(wrong_count + index);
        }
        cluster.run_for(40 * SECOND);
        assert_current_time(&mut cluster);
    }
}

#[test]
fn restarted_tier_appends_nothing_until_a_majority_of_all_clocks_agrees() {
    let mut cluster = Cluster::start(7);
    let height = cluster.get_certified_height();
    (0..7).for_each(|index| cluster.kill_node(index));
    cluster.run_for(50 * SECOND);
    cluster.nodes[..3].iter_mut().for_each(|node| node.wall_clock_offset = -HOUR);
    (0..6).for_each(|index| cluster.start_node(index));
    cluster.run_for(10 * SECOND);
    assert!(cluster.get_count("replication_elections") > 1);
    assert_eq!(cluster.get_certified_height(), height);
    cluster.start_node(6);
    assert_current_time(&mut cluster);
}

#[test]
fn restarted_leader_takes_the_time_from_running_voters() {
    let mut cluster = Cluster::start(7);
    cluster.nodes[..3].iter_mut().for_each(|node| node.wall_clock_offset = -HOUR);
    cluster.kill_node(6);
    cluster.run_for(50 * SECOND);
    // Only node 0 reaches a majority.
    cluster.connect_only(&[&[0, 1], &[0, 2], &[0, 3], &[0, 4], &[0, 5]]);
    cluster.kill_node(0);
    cluster.start_node(0);
    assert_current_time(&mut cluster);
}

#[test]
fn time_is_current_after_a_long_loss_of_the_quorum() {
    let mut cluster = Cluster::start(3);
    cluster.connect_only(&[]);
    cluster.run_for(300 * SECOND);
    cluster.blocked_links.clear();
    assert_current_time(&mut cluster);
}

#[test]
fn heartbeats_that_waited_through_a_long_pause_do_not_set_time_back() {
    let mut cluster = Cluster::start(3);
    let paused_until = cluster.now + 300 * SECOND;
    cluster.nodes[1..].iter_mut().for_each(|node| node.paused_until = paused_until);
    cluster.run_for(SECOND / 2);
    cluster.kill_node(0);
    cluster.run_for(300 * SECOND);
    assert_current_time(&mut cluster);
}
