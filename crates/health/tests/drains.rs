//! What lets a drained storage node go, and what the status says of the archive meanwhile.

use std::collections::BTreeMap;

use veract_config::{ArchiveReport, LaneReport};
use veract_health::{
    Answer, LaneReadiness, ObjectRepair, Observation, ProblemKind, StatusScan,
    describe_pending_succession, find_drain_objection, find_spare_shortage,
};
use veract_protocol::testing::{build_descriptor, build_genesis, derive_key};
use veract_protocol::{
    AdministratorCommand, Hash, LaneId, MembershipChange, NodeId, NodeRole, Parameters, ProcessId,
    Registry, RegistryChange, ShardId,
};

fn apply_change(registry: &Registry, change: MembershipChange) -> Registry {
    let (key, sequence) = (derive_key("administrator"), registry.command_count());
    let command = AdministratorCommand::sign(registry.network_id(), &key, sequence, change);
    registry.apply_record(&registry.build_record(RegistryChange::Membership(command))).unwrap()
}

/// Returns a tier of which `staying_count` nodes stay, and its drained node.
fn build_drained_tier(staying_count: usize) -> (Registry, NodeId) {
    let parameters = Parameters { lane_count: 1, ..Parameters::default() };
    let registry = Registry::new(build_genesis(parameters, 2, 3, staying_count + 1)).unwrap();
    let node = registry.get_replicas(LaneId::CONTROL)[0];
    (apply_change(&registry, MembershipChange::Drain(node)), node)
}

/// Returns the observations of the nodes that stay, once they have taken over.
fn build_observations(registry: &Registry) -> BTreeMap<NodeId, Observation> {
    let build_observation = |id: &NodeId| {
        let (unready_reason, condition, gauges, counters) = Default::default();
        let mut lane = LaneReport { lane: LaneId(0), unready_reason, condition, gauges, counters };
        let is_validator = registry.is_assigned_validator(LaneId(0), *id);
        lane.condition.replica.get_or_insert_default().readiness =
            Some(if is_validator { LaneReadiness::Ready } else { LaneReadiness::Opaque });
        let report = serde_json::json!({
            "name": "", "role": "storage", "node_id": id, "software_version": "", "uptime_ms": 60_000,
            "network_id": registry.network_id(), "registry_version": registry.version(), "ready": true,
            "lanes": [lane],
        });
        let mut observation =
            Observation::from_report(serde_json::from_value(report).unwrap(), 0, 0);
        let checked_version = Some(registry.version());
        observation.object_repair =
            Some(ObjectRepair { checked_version, ..ObjectRepair::default() });
        (*id, observation)
    };
    registry.get_replicas(LaneId::CONTROL).iter().map(build_observation).collect()
}

#[test]
fn silence_is_no_consent() {
    let (registry, node) = build_drained_tier(3);
    for source in [None, Some(node)] {
        let mut observations = build_observations(&registry);
        for answer_count in (0..=3).rev() {
            let objection = find_drain_objection(&registry, &observations, source);
            assert_eq!(objection.is_none(), answer_count >= 2, "{objection:?}");
            observations.pop_last();
        }
    }
}

#[test]
fn holders_that_are_silent_unready_or_failing_confirm_no_checkpoint() {
    let (registry, node) = build_drained_tier(7);
    let holders = registry.get_object_holders(ProcessId::new(ShardId(0), Hash::ZERO));
    type Disturbance = fn(&mut BTreeMap<NodeId, Observation>, &NodeId);
    let disturbances: [Disturbance; 3] = [
        |observations, holder| drop(observations.remove(holder)),
        |observations, holder| {
            let observation = observations.get_mut(holder).unwrap();
            observation.report.ready = false;
            observation.report.lanes[0].unready_reason = Some("behind its gate".to_owned());
            observation.object_repair = Some(ObjectRepair::default());
        },
        |observations, holder| {
            observations.get_mut(holder).unwrap().object_repair.as_mut().unwrap().has_failed = true
        },
    ];
    for disturb_holder in disturbances {
        let mut observations = build_observations(&registry);
        disturb_holder(&mut observations, &holders[0]);
        assert_eq!(find_drain_objection(&registry, &observations, Some(node)), None);
        disturb_holder(&mut observations, &holders[1]);
        let objection = find_drain_objection(&registry, &observations, Some(node));
        assert!(objection.unwrap().contains("checkpoints"));
    }
}

#[test]
fn silent_validators_are_not_ready() {
    let registry = apply_change(&build_drained_tier(9).0, MembershipChange::SetValidatorCount(4));
    let (mut observations, validators) =
        (build_observations(&registry), registry.get_validators(LaneId(0)));
    validators[2..].iter().for_each(|node| drop(observations.remove(node)));
    assert_eq!(find_drain_objection(&registry, &observations, None), None);
    observations.remove(&validators[1]);
    assert!(find_drain_objection(&registry, &observations, None).unwrap().contains("validators"));
}

#[test]
fn status_advises_no_restore_while_drained_nodes_may_have_the_fragments() {
    let (registry, _) = build_drained_tier(3);
    let build_answer = |(node, mut observation): (NodeId, Observation)| {
        observation.report.archive = Some(ArchiveReport {
            spare_fragment_count: Some(-1),
            may_be_readable: true,
            has_deleted_segments: true,
            ..ArchiveReport::default()
        });
        (node, Ok(Answer { observation, clock_offset: -100..=100 }))
    };
    let status_scan = StatusScan {
        answers: build_observations(&registry).into_iter().map(build_answer).collect(),
        lanes: BTreeMap::new(),
        registry: registry.into(),
        served_lanes: Default::default(),
        truncated_version: None,
        time: 0,
    };
    let problems = status_scan.assess().problems;
    let problem = problems.iter().find(|problem| problem.kind == ProblemKind::ArchiveWeak).unwrap();
    assert!(problem.remedy.starts_with("Keep the drained"), "{problem}");
}

#[test]
fn small_tier_needs_no_more_spare_fragments_than_it_can_have() {
    for (member_count, spare_count, expected) in [(1, 0, None), (2, 1, None), (3, 1, Some(1))] {
        let archive =
            ArchiveReport { spare_fragment_count: Some(spare_count), ..ArchiveReport::default() };
        assert_eq!(find_spare_shortage(&build_drained_tier(member_count).0, &archive), expected);
    }
}

#[test]
fn successor_is_not_ready_while_a_lane_counts_the_removed_node() {
    let (registry, node) = build_drained_tier(2);
    let added =
        apply_change(&registry, MembershipChange::Add(build_descriptor(NodeRole::Storage, 7)));
    let removed = apply_change(&added, MembershipChange::Remove(node));
    let list_unready = |registry: &Registry, is_changing| {
        let is_unready = |(id, observation): (NodeId, Observation)| {
            let mut report = observation.report;
            report.lanes[0].condition.replica.as_mut().unwrap().is_changing_membership =
                is_changing;
            describe_pending_succession(registry, registry.get_node(id).unwrap(), &report).is_some()
        };
        Vec::from_iter(build_observations(registry).into_iter().map(is_unready))
    };
    assert_eq!(list_unready(&added, true), [false; 3]);
    assert_eq!(list_unready(&removed, true), [false, false, true]);
    assert_eq!(list_unready(&removed, false), [false; 3]);
}
