//! The rules, on status scans that are built by hand.

mod leaders;
mod partitions;

use std::ops::Range;

use veract_config::{ArchiveReport, LaneReport, NodeReport};
use veract_health::ProblemKind::*;
use veract_health::Severity::*;
use veract_health::{
    Answer, Assessment, LaneLatencies, Latency, Misconduct, Observation, ProblemKind, ProcessStall,
    Severity, StallCause, StatusScan, Volume,
};
use veract_packets::{Holder, LaneStatus};
use veract_protocol::testing::{build_descriptor, build_genesis, derive_key};
use veract_protocol::{
    AdministratorCommand, Conviction, Genesis, Hash, LaneId, MembershipChange, Node, NodeId,
    NodeRole, Parameters, ProcessId, Registry, RegistryChange, SECOND, SiteAssignment,
};
use veract_state_machine::LOAD_FAILURE_COUNTER;

const TIME: u64 = 1_000_000 * SECOND;

fn build_answer(registry: &Registry, node: &Node) -> Answer {
    let build_lane = |lane| {
        let (unready_reason, condition, gauges, counters) = Default::default();
        LaneReport { lane, unready_reason, condition, gauges, counters }
    };
    let report = serde_json::json!({
        "name": node.name, "role": node.role, "node_id": node.id, "software_version": "",
        "network_id": registry.network_id(), "uptime_ms": 60_000, "registry_version": 0, "ready": true,
        "lanes": Vec::from_iter(registry.parameters().lanes().map(build_lane)),
    });
    let report: NodeReport = serde_json::from_value(report).unwrap();
    Answer { observation: Observation::from_report(report, 0, TIME), clock_offset: -100..=100 }
}

/// Returns the status scan of a healthy network with two schedulers and three storage nodes.
fn build_status_scan(compute_count: usize) -> StatusScan {
    build_healthy_status_scan(build_genesis(Parameters::default(), 2, compute_count, 3))
}

fn build_healthy_status_scan(genesis: Genesis) -> StatusScan {
    let registry = Registry::new(genesis).unwrap();
    let build_status = |lane| {
        let holder = Some(Holder { scheduler: NodeId(0), epoch: 1 });
        let status = LaneStatus {
            leader: registry.get_replicas(lane).first().copied(),
            height: 1,
            certified_time: TIME,
            time: TIME,
            registry_version: 0,
            holders: registry.parameters().get_shards(lane).map(|_| holder).collect(),
        };
        (lane, status)
    };
    let answers = registry.nodes().iter().map(|node| (node.id, Ok(build_answer(&registry, node))));
    StatusScan {
        answers: answers.collect(),
        lanes: registry.parameters().lanes().chain([LaneId::CONTROL]).map(build_status).collect(),
        registry: registry.into(),
        served_lanes: Default::default(),
        truncated_version: None,
        time: TIME,
    }
}

fn find_id(status_scan: &StatusScan, name: &str) -> NodeId {
    status_scan.registry.find_node_by_name(name).unwrap().id
}

fn get_answer<'a>(status_scan: &'a mut StatusScan, name: &str) -> &'a mut Answer {
    status_scan.answers.get_mut(&find_id(status_scan, name)).unwrap().as_mut().unwrap()
}

fn stop_node(status_scan: &mut StatusScan, name: &str) {
    status_scan.answers.insert(find_id(status_scan, name), Err("refused".to_owned()));
}

fn change_registry(status_scan: &mut StatusScan, change: RegistryChange) {
    let record = status_scan.registry.build_record(change);
    status_scan.registry = status_scan.registry.apply_record(&record).unwrap().into();
}

fn convict_node(status_scan: &mut StatusScan, name: &str) {
    let id = find_id(status_scan, name);
    let conviction = Conviction {
        proof: Hash([id.0 as u8; 32]),
        culprits: vec![id],
        revoked_checkpoint: None,
        requires_records: false,
    };
    change_registry(status_scan, RegistryChange::Conviction(conviction));
    status_scan.answers.remove(&id);
}

#[track_caller]
fn assert_problems(status_scan: &StatusScan, expected: &[(Severity, ProblemKind)]) -> Assessment {
    let assessment = status_scan.assess();
    let actual = assessment.problems.iter().map(|problem| (problem.severity, problem.kind));
    assert_eq!(Vec::from_iter(actual), expected, "{assessment:#?}");
    assert_eq!(assessment.healthy, expected.iter().all(|(severity, _)| *severity == Notice));
    assert_eq!(assessment.can_settle, expected.iter().all(|(severity, _)| *severity != Outage));
    assessment
}

#[test]
fn full_disks_degrade_the_network_and_then_break_its_quorum() {
    let mut status_scan = build_status_scan(3);
    assert_problems(&status_scan, &[]);
    let disks = &mut get_answer(&mut status_scan, "storage-0").observation.disks;
    (disks.volumes, disks.reserve_bytes) = (vec![Volume::default()], 128 << 20);
    assert_problems(&status_scan, &[(Degraded, DiskFull)]);
    stop_node(&mut status_scan, "storage-2");
    let expected = [(Outage, NoQuorum), (Degraded, DiskFull), (Degraded, NodeDown)];
    let outage = assert_problems(&status_scan, &expected).find_outage().unwrap().to_string();
    assert!(outage.contains("storage-0 (full disk), storage-2 (down). Free space"), "{outage}");
}

/// Makes unit `name` report stalls of the processes of shard 0 whose ids end in `suffixes`.
fn set_stalls(status_scan: &mut StatusScan, name: &str, cause: StallCause, suffixes: Range<u8>) {
    let build_stall = |suffix| {
        let mut process = ProcessId([0; 24]);
        process.0[23] = suffix;
        ProcessStall { process, cause, duration_ms: 7_000 }
    };
    get_answer(status_scan, name).observation.stalled_processes =
        suffixes.map(build_stall).collect();
}

#[test]
fn process_that_too_few_members_advance_is_an_outage_that_blocks_no_shard() {
    let mut status_scan = build_status_scan(3);
    set_stalls(&mut status_scan, "compute-0", StallCause::Load, 1..2);
    set_stalls(&mut status_scan, "compute-1", StallCause::Load, 2..3);
    assert_problems(&status_scan, &[]);

    set_stalls(&mut status_scan, "compute-2", StallCause::Delivery, 1..2);
    let assessment = assert_problems(&status_scan, &[(Outage, ProcessStalled)]);
    let cause = &assessment.problems[0].cause;
    assert!(
        cause.ends_with("01 has waited 7 s for its state, log or module to load on compute-0"),
        "{cause}"
    );
    assert_eq!(assessment.blocked_shard_count, 0);

    stop_node(&mut status_scan, "compute-2");
    let assessment =
        assert_problems(&status_scan, &[(Outage, ProcessStalled), (Degraded, NodeDown)]);
    assert_eq!(assessment.problems[0].nodes, ["compute-0", "compute-1"]);
}

#[test]
fn full_list_of_stalls_vouches_for_no_higher_id() {
    let mut status_scan = build_status_scan(3);
    set_stalls(&mut status_scan, "compute-0", StallCause::Load, 1..9);
    for (suffixes, expected) in [(0..1, &[][..]), (20..21, &[(Outage, ProcessStalled)])] {
        set_stalls(&mut status_scan, "compute-1", StallCause::Load, suffixes);
        assert_problems(&status_scan, expected);
    }
}

#[test]
fn wait_behind_the_work_of_its_owner_is_a_notice_and_an_ignored_message_an_outage() {
    for (cause, severity) in [(StallCause::Execution, Notice), (StallCause::Delivery, Outage)] {
        let mut status_scan = build_status_scan(3);
        for name in ["compute-0", "compute-1"] {
            set_stalls(&mut status_scan, name, cause, 1..2);
        }
        assert_problems(&status_scan, &[(severity, ProcessStalled)]);
    }
}

#[test]
fn shard_is_blocked_while_its_holder_loads_its_state() {
    let mut status_scan = build_status_scan(3);
    for (name, expected) in [("scheduler-1", &[][..]), ("scheduler-0", &[(Outage, NoScheduler)])] {
        let report = &mut get_answer(&mut status_scan, name).observation.report.lanes[0];
        report.condition.loading_shards = vec![veract_protocol::ShardId(0)];
        assert_eq!(assert_problems(&status_scan, expected).blocked_shard_count, expected.len());
    }
}

#[test]
fn failed_volume_costs_a_vote_only_once_sealing_stalls() {
    let mut status_scan = build_status_scan(3);
    stop_node(&mut status_scan, "storage-2");
    let volume = Volume {
        available_bytes: 1 << 40,
        error: Some("read-only".to_owned()),
        ..Volume::default()
    };
    get_answer(&mut status_scan, "storage-0").observation.disks.volumes = vec![volume];
    assert_problems(&status_scan, &[(Degraded, DiskFailed), (Degraded, NodeDown)]);
    get_answer(&mut status_scan, "storage-0").observation.disks.is_sealing_stalled = true;
    assert_problems(
        &status_scan,
        &[(Outage, NoQuorum), (Degraded, DiskFailed), (Degraded, NodeDown)],
    );
}

#[test]
fn disk_that_fills_within_hours_is_a_notice() {
    let mut status_scan = build_status_scan(3);
    for (seconds, expected) in [(7 * 3_600, &[][..]), (3_600, &[(Notice, DiskLow)])] {
        let disk = Volume {
            available_bytes: 1 << 40,
            seconds_until_full: Some(seconds),
            ..Volume::default()
        };
        get_answer(&mut status_scan, "storage-0").observation.disks.volumes = vec![disk];
        assert_problems(&status_scan, expected);
    }
}

#[test]
fn grant_of_a_dead_scheduler_does_not_count() {
    let mut status_scan = build_status_scan(3);
    stop_node(&mut status_scan, "scheduler-1");
    assert_problems(&status_scan, &[(Degraded, NodeDown)]);
    stop_node(&mut status_scan, "scheduler-0");
    assert_problems(
        &status_scan,
        &[(Outage, NoScheduler), (Degraded, NodeDown), (Degraded, NodeDown)],
    );
}

#[test]
fn only_the_shards_of_failed_committees_are_blocked() {
    let mut status_scan = build_status_scan(5);
    ["compute-0", "compute-1"].iter().for_each(|name| stop_node(&mut status_scan, name));
    let expected = [(Outage, NoCommittee), (Degraded, NodeDown), (Degraded, NodeDown)];
    let assessment = assert_problems(&status_scan, &expected);
    assert!((1..assessment.shard_count).contains(&assessment.blocked_shard_count));
}

#[test]
fn lane_needs_a_leader_and_progress() {
    let mut status_scan = build_status_scan(3);
    status_scan.lanes.remove(&LaneId::CONTROL);
    assert_problems(&status_scan, &[(Degraded, NoLeader)]);
    status_scan.lanes.remove(&LaneId(0));
    // A scheduler without a grant keeps its old proposals, which says nothing about the lane.
    get_answer(&mut status_scan, "scheduler-1").observation.stalled_lanes = vec![LaneId(2)];
    get_answer(&mut status_scan, "scheduler-0").observation.stalled_lanes = vec![LaneId(1)];
    let assessment = assert_problems(&status_scan, &[(Outage, NoLeader), (Outage, LaneStalled)]);
    assert_eq!(assessment.blocked_shard_count, 10);
}

#[test]
fn conviction_degrades_the_network_until_a_node_is_added() {
    let mut status_scan = build_status_scan(3);
    convict_node(&mut status_scan, "compute-0");
    assert_problems(&status_scan, &[(Degraded, Convicted)]);

    let mut broken_status_scan = status_scan.clone();
    convict_node(&mut broken_status_scan, "compute-1");
    let expected = [(Outage, NoCommittee), (Degraded, Convicted), (Degraded, Convicted)];
    let assessment = assert_problems(&broken_status_scan, &expected);
    assert_eq!(assessment.problems[0].nodes, ["compute-0", "compute-1"]);

    let change = MembershipChange::Add(build_descriptor(NodeRole::Compute, 3));
    let (network_id, key) = (status_scan.registry.network_id(), derive_key("administrator"));
    let command = AdministratorCommand::sign(network_id, &key, 0, change);
    change_registry(&mut status_scan, RegistryChange::Membership(command));
    let node = status_scan.registry.find_node_by_name("compute-3").unwrap();
    status_scan.answers.insert(node.id, Ok(build_answer(&status_scan.registry, node)));
    assert_problems(&status_scan, &[(Notice, Convicted)]);
}

#[test]
fn clocks_are_compared_with_the_storage_nodes_and_not_with_the_callers() {
    let mut status_scan = build_status_scan(3);
    let hour = 3_600 * SECOND as i64;
    status_scan.time -= hour as u64;
    for answer in status_scan.answers.values_mut() {
        answer.as_mut().unwrap().clock_offset = hour..=hour + 100;
    }
    // A slow answer widens the range, and is no skew.
    get_answer(&mut status_scan, "compute-0").clock_offset = hour - 1_900_000..=hour;
    assert_problems(&status_scan, &[]);
    get_answer(&mut status_scan, "storage-1").clock_offset = 0..=100;
    status_scan.lanes.get_mut(&LaneId(0)).unwrap().certified_time += 2 * hour as u64;
    let assessment =
        assert_problems(&status_scan, &[(Degraded, ClockSkew), (Degraded, BlockTimeAhead)]);
    assert!(assessment.problems[0].cause.starts_with("storage-1 has a clock 3600.0 s behind"));
}

#[test]
fn failed_dial_counts_only_if_its_target_was_running() {
    let mut status_scan = build_status_scan(3);
    let scheduler = find_id(&status_scan, "scheduler-0");
    get_answer(&mut status_scan, "compute-0").observation.unreachable_peers =
        vec![(scheduler, 500)];
    let problem = &assert_problems(&status_scan, &[(Degraded, Partition)]).problems[0];
    assert_eq!(problem.nodes, ["compute-0", "scheduler-0"]);
    get_answer(&mut status_scan, "scheduler-0").observation.report.uptime_ms = 600;
    assert_problems(&status_scan, &[]);
}

#[test]
fn dishonest_node_cannot_accuse_a_peer_or_inject_control_characters() {
    let mut status_scan = build_status_scan(3);
    let victim = find_id(&status_scan, "compute-1");
    let answer = get_answer(&mut status_scan, "compute-0");
    answer.observation.duplicated_peers = vec![victim];
    answer.observation.unreachable_peers = vec![(victim, u64::MAX), (NodeId(u16::MAX), 0)];
    answer.observation.report.lanes[0].unready_reason = Some("\n\u{1b}[2J".repeat(10_000));
    answer.clock_offset = i64::MIN..=i64::MAX;
    let cause = &assert_problems(&status_scan, &[(Degraded, NodeUnready)]).problems[0].cause;
    assert!(cause.len() < 400 && !cause.contains(char::is_control), "{cause}");
}

#[test]
fn many_failures_give_few_problems_that_name_every_node() {
    let mut status_scan = build_status_scan(100);
    (0..100).for_each(|index| stop_node(&mut status_scan, &format!("compute-{index}")));
    let problems = status_scan.assess().problems;
    assert_eq!(problems.len(), 8);
    assert_eq!(problems[1..].iter().flat_map(|problem| &problem.nodes).count(), 100);
}

#[test]
fn stalled_disk_counts_against_the_quorum() {
    let mut status_scan = build_status_scan(3);
    let volume = Volume { available_bytes: 1 << 40, pending_write_ms: 4_000, ..Volume::default() };
    get_answer(&mut status_scan, "storage-0").observation.disks.volumes = vec![volume];
    assert_problems(&status_scan, &[(Degraded, DiskStalled)]);
    stop_node(&mut status_scan, "storage-2");
    let expected = [(Outage, NoQuorum), (Degraded, DiskStalled), (Degraded, NodeDown)];
    assert_eq!(
        assert_problems(&status_scan, &expected).problems[0].nodes,
        ["storage-0", "storage-2"]
    );
}

#[test]
fn node_of_another_release_is_not_down() {
    let mut status_scan = build_status_scan(3);
    let reason = veract_transport::TransportError::VersionMismatch { expected: 3, actual: 2 };
    status_scan.answers.insert(find_id(&status_scan, "compute-0"), Err(reason.to_string()));
    assert_problems(&status_scan, &[(Degraded, VersionMismatch)]);
    status_scan.answers.values_mut().for_each(|answer| *answer = Err(reason.to_string()));
    assert_problems(&status_scan, &[(Outage, VersionMismatch)]);
}

#[test]
fn node_that_several_cannot_reach_is_named_first() {
    let mut status_scan = build_status_scan(3);
    let leader = find_id(&status_scan, "storage-1");
    for name in ["scheduler-0", "scheduler-1"] {
        get_answer(&mut status_scan, name).observation.unreachable_peers = vec![(leader, 500)];
    }
    let problem = &assert_problems(&status_scan, &[(Degraded, Partition)]).problems[0];
    assert_eq!(problem.nodes, ["storage-1", "scheduler-0", "scheduler-1"]);
}

/// Makes `leader` lead `lane`, and both schedulers hold some of its shards.
fn share_lane(status_scan: &mut StatusScan, lane: LaneId, leader: &str) {
    let leader = find_id(status_scan, leader);
    let status = status_scan.lanes.get_mut(&lane).unwrap();
    (status.leader, status.holders[0]) =
        (Some(leader), Some(Holder { scheduler: NodeId(1), epoch: 1 }));
}

#[test]
fn units_that_lack_certified_blocks_break_their_committee() {
    let mut status_scan = build_status_scan(3);
    share_lane(&mut status_scan, LaneId(0), "storage-1");
    get_answer(&mut status_scan, "storage-1").observation.earlier_heights = vec![(LaneId(0), 50)];
    let mut set_height = |name, height| {
        let report = &mut get_answer(&mut status_scan, name).observation.report.lanes[0];
        report.condition.compute.get_or_insert_default().feed_height = Some(height);
        status_scan.clone()
    };
    assert_problems(&set_height("compute-0", 50), &[]);
    assert_problems(&set_height("compute-0", 49), &[(Degraded, FeedLagging)]);
    let expected = [(Outage, NoCommittee), (Degraded, FeedLagging), (Degraded, FeedLagging)];
    let cause = &assert_problems(&set_height("compute-2", 9), &expected).problems[0].cause;
    assert!(
        cause.ends_with("compute-0, compute-2 (seconds behind the lane leader storage-1)"),
        "{cause}"
    );
}

/// Returns a status scan with two lanes under load. Each scheduler has a commit latency in each.
fn build_loaded_status_scan(usual_ms: u64, recent_times: [[u64; 2]; 2]) -> StatusScan {
    let mut status_scan = build_status_scan(3);
    share_lane(&mut status_scan, LaneId(0), "storage-0");
    share_lane(&mut status_scan, LaneId(1), "storage-1");
    let (unready_reason, condition, gauges, counters) = Default::default();
    let mut cuts = LaneReport { lane: LaneId::CUTS, unready_reason, condition, gauges, counters };
    cuts.condition.replica.get_or_insert_default().is_leader = true;
    get_answer(&mut status_scan, "storage-2").observation.report.lanes.push(cuts);
    for (name, times) in ["scheduler-0", "scheduler-1"].into_iter().zip(recent_times) {
        let build_latencies = |(index, recent_ms)| LaneLatencies {
            lane: LaneId(index),
            commit: Latency { recent_ms, usual_ms },
            assignment: None,
            settlement: None,
        };
        get_answer(&mut status_scan, name).observation.latencies =
            (0..).zip(times).map(build_latencies).collect();
    }
    status_scan
}

#[test]
fn slow_commits_name_the_node_that_all_slow_paths_pass() {
    assert_problems(&build_loaded_status_scan(2, [[200; 2]; 2]), &[]);
    assert_problems(&build_loaded_status_scan(300, [[800; 2]; 2]), &[]);
    for (times, expected) in [
        ([[5, 5], [800, 5]], "scheduler-1"),
        ([[5, 800], [5, 800]], "storage-1"),
        ([[800; 2]; 2], "storage-2"),
    ] {
        let assessment =
            assert_problems(&build_loaded_status_scan(5, times), &[(Degraded, SlowCommits)]);
        assert_eq!(assessment.problems[0].nodes, [expected]);
        assert!(assessment.problems[0].remedy.contains(expected), "{assessment:#?}");
    }
    let mut status_scan = build_loaded_status_scan(5, [[800; 2]; 2]);
    for (name, sync_ms) in [("storage-0", 400), ("storage-1", 400), ("storage-2", 1)] {
        let volume = Volume { available_bytes: 1 << 40, sync_ms, ..Volume::default() };
        get_answer(&mut status_scan, name).observation.disks.volumes = vec![volume];
    }
    let assessment = assert_problems(&status_scan, &[(Degraded, SlowCommits)]);
    assert_eq!(assessment.problems[0].nodes, ["storage-0", "storage-1"]);
}

#[test]
fn successor_of_a_slow_leader_is_not_blamed() {
    for (lane, times, leader) in
        [(LaneId::CUTS, [[800; 2]; 2], "storage-2"), (LaneId(1), [[5, 800]; 2], "storage-1")]
    {
        let mut status_scan = build_loaded_status_scan(5, times);
        for name in [leader, "storage-0"] {
            get_answer(&mut status_scan, name).observation.moved_lanes = vec![lane];
        }
        let lanes = &mut get_answer(&mut status_scan, "storage-0").observation.report.lanes;
        lanes[0].condition.replica.get_or_insert_default().is_demoted = true;
        let assessment =
            assert_problems(&status_scan, &[(Degraded, SlowCommits), (Notice, Demoted)]);
        assert!(assessment.problems.iter().all(|problem| problem.nodes == ["storage-0"]));
    }
}

#[test]
fn clients_that_wait_at_a_scheduler_are_a_notice() {
    let mut status_scan = build_loaded_status_scan(5, [[5; 2]; 2]);
    get_answer(&mut status_scan, "scheduler-1").observation.latencies[0].assignment =
        Some(Latency { recent_ms: 29_000, usual_ms: 5 });
    assert_eq!(
        assert_problems(&status_scan, &[(Notice, SlowSettlement)]).problems[0].nodes,
        ["scheduler-1"]
    );
}

#[test]
fn stall_names_its_leader_unless_other_schedulers_get_receipts() {
    let mut status_scan = build_loaded_status_scan(5, [[5; 2]; 2]);
    get_answer(&mut status_scan, "scheduler-1").observation.stalled_lanes = vec![LaneId(1)];
    let assessment = assert_problems(&status_scan, &[(Outage, LaneStalled)]);
    assert_eq!(
        (&assessment.problems[0].nodes[0][..], assessment.blocked_shard_count),
        ("scheduler-1", 1)
    );
    get_answer(&mut status_scan, "scheduler-0").observation.stalled_lanes = vec![LaneId(1)];
    assert_eq!(
        assert_problems(&status_scan, &[(Outage, LaneStalled)]).problems[0].nodes,
        ["storage-1"]
    );
}

#[test]
fn running_scheduler_whose_shards_were_moved_is_displaced() {
    let mut status_scan = build_status_scan(3);
    let (registry, id) = (status_scan.registry.clone(), find_id(&status_scan, "scheduler-1"));
    let mut shards =
        registry.parameters().lanes().flat_map(|lane| registry.parameters().get_shards(lane));
    let lane =
        registry.get_lane(shards.find(|shard| registry.get_home(*shard) == Some(id)).unwrap());
    let report = &mut get_answer(&mut status_scan, "scheduler-1").observation.report;
    report.lanes[usize::from(lane.0)].unready_reason = Some("waiting for a grant".to_owned());
    assert_eq!(
        assert_problems(&status_scan, &[(Degraded, Displaced)]).problems[0].nodes,
        ["scheduler-1"]
    );
    get_answer(&mut status_scan, "scheduler-1").observation.report.uptime_ms = 1_000;
    assert_problems(&status_scan, &[(Degraded, NodeUnready)]);
}

#[test]
fn accusation_counts_only_from_the_role_that_can_observe_it() {
    let mut status_scan = build_status_scan(3);
    let accusations = vec![
        (Misconduct::InvalidProposals, find_id(&status_scan, "scheduler-1")),
        (Misconduct::OmittedPremises, find_id(&status_scan, "compute-2")),
        (Misconduct::OmittedPremises, NodeId(999)),
    ];
    for (reporter, expected) in [
        ("compute-0", &[][..]),
        ("storage-0", &[(Degraded, InvalidProposals)]),
        ("scheduler-0", &[(Degraded, InvalidProposals), (Degraded, OmittedPremises)]),
    ] {
        get_answer(&mut status_scan, reporter).observation.accusations = accusations.clone();
        assert_problems(&status_scan, expected);
    }
    let nodes = status_scan.assess().problems.into_iter().flat_map(|problem| problem.nodes);
    assert_eq!(Vec::from_iter(nodes), ["scheduler-1", "compute-2"]);
}

#[test]
fn storage_node_is_not_blamed_while_all_schedulers_are_down() {
    let mut status_scan = build_status_scan(3);
    let lanes = &mut get_answer(&mut status_scan, "storage-0").observation.report.lanes;
    lanes[0].condition.replica.get_or_insert_default().is_demoted = true;
    stop_node(&mut status_scan, "scheduler-0");
    stop_node(&mut status_scan, "scheduler-1");
    assert_problems(
        &status_scan,
        &[(Outage, NoScheduler), (Degraded, NodeDown), (Degraded, NodeDown)],
    );
}

#[test]
fn storage_node_is_not_blamed_while_a_committee_lacks_its_threshold() {
    let mut status_scan = build_status_scan(3);
    let lanes = &mut get_answer(&mut status_scan, "storage-0").observation.report.lanes;
    lanes[0].gauges.insert("replication_is_demoted".to_owned(), 1);
    stop_node(&mut status_scan, "compute-0");
    stop_node(&mut status_scan, "compute-1");
    assert_problems(
        &status_scan,
        &[(Outage, NoCommittee), (Degraded, NodeDown), (Degraded, NodeDown)],
    );
}

fn change_membership(status_scan: &mut StatusScan, change: MembershipChange) {
    let (registry, key) = (&status_scan.registry, derive_key("administrator"));
    let command =
        AdministratorCommand::sign(registry.network_id(), &key, registry.command_count(), change);
    change_registry(status_scan, RegistryChange::Membership(command));
}

#[test]
fn added_storage_nodes_count_for_a_quorum_only_once_a_lane_has_reached_their_set() {
    let mut status_scan = build_status_scan(3);
    for index in 3..6 {
        let descriptor = build_descriptor(NodeRole::Storage, index);
        change_membership(&mut status_scan, MembershipChange::Add(descriptor));
        stop_node(&mut status_scan, &format!("storage-{index}"));
    }
    for (membership, can_settle) in [(0, true), (3, false)] {
        for index in 0..3 {
            let report =
                &mut get_answer(&mut status_scan, &format!("storage-{index}")).observation.report;
            for lane in &mut report.lanes {
                let replica = lane.condition.replica.get_or_insert_default();
                (replica.membership, replica.is_changing_membership) = (membership, true);
            }
        }
        assert_eq!(status_scan.assess().can_settle, can_settle);
    }
}

#[test]
fn earlier_placement_of_a_quorum_in_a_minority_site_is_a_notice() {
    let parameters = Parameters {
        lane_count: 4,
        shard_count: 8,
        replication_factor: Some(3),
        ..Parameters::default()
    };
    let mut status_scan = build_healthy_status_scan(build_genesis(parameters, 4, 3, 5));
    let (large, small) = status_scan.registry.get_replicas(LaneId::CONTROL).split_at(3);
    let assignments = [("large", large), ("small", small)]
        .map(|(site, nodes)| SiteAssignment { site: Some(site.to_owned()), nodes: nodes.to_vec() });
    change_membership(&mut status_scan, MembershipChange::SetSites(assignments.to_vec()));
    let assessment = assert_problems(&status_scan, &[(Notice, PlacementOutdated)]);
    assert!(assessment.problems[0].remedy.contains("set-site large=storage-0"));
    let change = status_scan.registry.build_site_change(assignments[..1].to_vec());
    change_membership(&mut status_scan, change);
    assert_problems(&status_scan, &[]);
}

#[test]
fn loads_that_fail_while_all_replicas_lack_blocks_make_the_network_unhealthy() {
    let mut status_scan = build_status_scan(3);
    let set_loading = |status_scan: &mut StatusScan, has_pending_loads| {
        let report = &mut get_answer(status_scan, "compute-0").observation.report.lanes[0];
        report.condition.compute.get_or_insert_default().has_pending_loads = has_pending_loads;
    };
    set_loading(&mut status_scan, true);
    let counters =
        &mut get_answer(&mut status_scan, "compute-0").observation.report.lanes[0].counters;
    counters.insert(LOAD_FAILURE_COUNTER.to_owned(), 1);
    for name in ["storage-0", "storage-1", "storage-2"] {
        assert_problems(&status_scan, &[]);
        let report = &mut get_answer(&mut status_scan, name).observation.report.lanes[0];
        report.condition.replica.get_or_insert_default().has_damaged_blocks = true;
    }
    let assessment = status_scan.assess();
    assert!(!assessment.healthy);
    assert_eq!(assessment.problems[0].kind.to_string(), "blocks_lost");
    // The other processes of the lane still settle, so load balancers keep the nodes.
    assert!(assessment.can_settle && assessment.find_outage().is_none());

    // Clients print only the first outage.
    let mut stalled_scan = status_scan.clone();
    for name in ["compute-0", "compute-1"] {
        set_stalls(&mut stalled_scan, name, StallCause::Load, 1..2);
    }
    let outage = stalled_scan.assess().find_outage().unwrap().to_string();
    assert!(outage.contains("lacks blocks") && !outage.contains("nothing is lost"), "{outage}");

    set_loading(&mut status_scan, false);
    assert_problems(&status_scan, &[]);
}

#[test]
fn unreadable_archive_is_degraded_once_a_node_has_deleted_blocks() {
    let mut status_scan = build_status_scan(3);
    get_answer(&mut status_scan, "storage-0").observation.report.archive = Some(ArchiveReport {
        spare_fragment_count: Some(-1),
        has_deleted_segments: true,
        ..ArchiveReport::default()
    });
    let assessment = assert_problems(&status_scan, &[(Degraded, ArchiveWeak)]);
    assert!(assessment.problems[0].remedy.contains("backup"));
}

#[test]
fn archive_is_judged_by_its_best_informed_node() {
    let mut status_scan = build_status_scan(3);
    let weak = ArchiveReport {
        pending_file_count: 1_000,
        spare_fragment_count: Some(1),
        ..ArchiveReport::default()
    };
    get_answer(&mut status_scan, "storage-0").observation.report.archive = Some(weak);
    assert_problems(&status_scan, &[(Notice, ArchiveWeak), (Notice, ArchiveLagging)]);
    let repairing = ArchiveReport {
        missing_fragment_count: 7,
        spare_fragment_count: Some(4),
        ..ArchiveReport::default()
    };
    get_answer(&mut status_scan, "storage-1").observation.report.archive = Some(repairing);
    assert_eq!(
        assert_problems(&status_scan, &[(Notice, ArchiveRepairing)]).problems[0].nodes,
        ["storage-1"]
    );
}

#[test]
fn node_that_lacks_fragments_of_its_deleted_blocks_is_degraded() {
    let mut status_scan = build_status_scan(3);
    get_answer(&mut status_scan, "storage-0").observation.report.archive = Some(ArchiveReport {
        is_refilling: true,
        missing_fragment_count: 7,
        ..ArchiveReport::default()
    });
    assert_problems(&status_scan, &[(Degraded, ArchiveRepairing)]);
}
