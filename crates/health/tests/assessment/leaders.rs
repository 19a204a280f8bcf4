//! Lanes whose leader cannot get blocks certified.

use super::*;

#[test]
fn lane_needs_two_ready_validators_and_is_degraded_without_a_third() {
    use veract_packets::LaneReadiness::*;
    let (parameters, lane) = (Parameters { lane_count: 1, ..Parameters::default() }, LaneId(0));
    let mut status_scan = build_healthy_status_scan(build_genesis(parameters, 2, 3, 7));
    let (network_id, key) = (status_scan.registry.network_id(), derive_key("administrator"));
    let command =
        AdministratorCommand::sign(network_id, &key, 0, MembershipChange::SetValidatorCount(4));
    change_registry(&mut status_scan, RegistryChange::Membership(command));
    let validators = status_scan.registry.get_validators(lane).to_vec();
    let set_readiness = |status_scan: &mut StatusScan, values: [_; 4]| {
        for (node, readiness) in validators.iter().zip(values) {
            let report = &mut status_scan
                .answers
                .get_mut(node)
                .unwrap()
                .as_mut()
                .unwrap()
                .observation
                .report;
            report.lanes[0].condition.replica.get_or_insert_default().readiness = Some(readiness);
        }
    };
    set_readiness(&mut status_scan, [Ready; 4]);
    assert_problems(&status_scan, &[]);
    set_readiness(&mut status_scan, [Ready, Ready, Ready, Indexing]);
    assert_problems(&status_scan, &[(Notice, ValidatorLoading)]);
    set_readiness(&mut status_scan, [Ready, Ready, Lagging, Opaque]);
    assert_problems(&status_scan, &[(Degraded, FewValidators), (Notice, ValidatorLoading)]);
    set_readiness(&mut status_scan, [Ready, Lagging, Lagging, Opaque]);
    // Its leader has yet to lose the lane.
    status_scan.lanes.get_mut(&lane).unwrap().leader = Some(validators[0]);
    assert!(!status_scan.assess().can_settle);
    status_scan.lanes.remove(&lane);
    let assessment =
        assert_problems(&status_scan, &[(Outage, NoLeader), (Notice, ValidatorLoading)]);
    assert!(assessment.problems[0].cause.contains("1 validators are ready"), "{assessment:?}");
    assert_eq!(assessment.problems[0].nodes.len(), 3);
}

#[test]
fn leader_that_is_behind_a_later_generation_counts_as_no_leader() {
    let mut status_scan = build_status_scan(3);
    let leader = status_scan.lanes[&LaneId(0)].leader.unwrap();
    for node in status_scan.registry.get_replicas(LaneId(0)).to_vec() {
        let answer = status_scan.answers.get_mut(&node).unwrap().as_mut().unwrap();
        let replica =
            answer.observation.report.lanes[0].condition.replica.insert(Default::default());
        (replica.term.0, replica.is_behind) = if node == leader { (1, true) } else { (2, false) };
    }
    assert_eq!(status_scan.assess().find_outage().unwrap().kind, NoLeader);
}
