//! Workers that run, but lack a connection to the caller or to each other.

use super::*;

#[test]
fn committee_without_a_threshold_that_reaches_its_scheduler_is_an_outage() {
    let mut status_scan = build_status_scan(3);
    let [holder, substitute] =
        ["scheduler-0", "scheduler-1"].map(|name| find_id(&status_scan, name));
    for (name, scheduler) in [("compute-0", holder), ("compute-1", substitute)] {
        get_answer(&mut status_scan, name).observation.unreachable_peers = vec![(scheduler, 500)];
    }
    assert!(status_scan.assess().can_settle);

    get_answer(&mut status_scan, "compute-1").observation.unreachable_peers = vec![(holder, 500)];
    let assessment = assert_problems(&status_scan, &[(Outage, NoCommittee), (Degraded, Partition)]);
    assert_eq!(assessment.blocked_shard_count, assessment.shard_count);
    let cause = &assessment.problems[0].cause;
    assert!(cause.ends_with("compute-0, compute-1 (no connection to scheduler-0)"), "{cause}");

    get_answer(&mut status_scan, "scheduler-0").observation.report.uptime_ms = 600;
    assert!(status_scan.assess().can_settle);
}

#[test]
fn workers_without_an_answer_block_only_the_lanes_whose_leaders_lack_them() {
    let parameters = Parameters { lane_count: 2, ..Parameters::default() };
    let mut status_scan = build_healthy_status_scan(build_genesis(parameters, 2, 3, 3));
    for name in ["scheduler-0", "compute-0", "compute-1"] {
        stop_node(&mut status_scan, name);
    }
    status_scan.served_lanes.insert(LaneId(0));
    let assessment = status_scan.assess();
    assert_eq!(2 * assessment.blocked_shard_count, assessment.shard_count);

    status_scan.served_lanes.insert(LaneId(1));
    assert_problems(&status_scan, &[(Degraded, NodeDown); 3]);
    stop_node(&mut status_scan, "storage-1");
    stop_node(&mut status_scan, "storage-2");
    assert_eq!(status_scan.assess().find_outage().unwrap().kind, NoQuorum);
}
