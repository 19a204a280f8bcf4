//! Denials of origins and slots.

use veract_packets::*;
use veract_protocol::*;

use crate::harness::{CLIENT, Harness, build_network};

#[test]
fn replica_denies_exactly_the_origins_that_its_lane_has_not_recorded() {
    let (mut network, process) = build_network();
    let (slot, state_root) = (1, hash_object(b"state"));
    let checkpoint = Checkpoint { process, slot, log_hash: Hash::ZERO, state_root, parent: None };
    let sign_checkpoint =
        |unit: &NodeId| (*unit, network.get_identity(*unit).sign(checkpoint.compute_digest()));
    let signatures =
        network.registry.get_committee(process.shard()).iter().map(sign_checkpoint).collect();
    let counted = CountedCheckpoint { checkpoint, registry_version: 0, signatures };
    network.append_block(LaneId(0), vec![Record::Checkpoint(counted)]);
    let mut harness = Harness::new(&mut network, LaneId(0));
    for (slot, state_root, is_recorded) in
        [(1, state_root, true), (1, Hash::ZERO, false), (2, state_root, false)]
    {
        let claim = OriginClaim {
            process,
            origin: Parent { slot, state_root },
            signatures_hash: Hash::ZERO,
        };
        match harness.fetch_response(CLIENT, Request::DenyOrigin(claim)) {
            Ok(Response::Denial(denial)) if !is_recorded => {
                let quorum = DenialQuorum {
                    membership: 0,
                    signatures: vec![(denial.signer, denial.signature)],
                };
                quorum.verify(&network.registry, claim).unwrap();
            }
            Err(Error::Inadmissible(_)) if is_recorded => {}
            response => panic!("unexpected response to {claim:?}: {response:?}"),
        }
    }
}

#[test]
fn replica_denies_exactly_the_slots_that_its_log_lacks() {
    let (mut network, process) = build_network();
    let mut harness = Harness::new(&mut network, LaneId(0));
    for slot in 0..=2 {
        let claim = SlotClaim { process, slot, evidence_hash: Hash::ZERO };
        match harness.fetch_response(CLIENT, Request::DenySlot(claim)) {
            Ok(Response::SlotDenial(denial)) if slot != 1 => {
                let signatures = vec![(denial.signer, denial.signature)];
                DenialQuorum { membership: 0, signatures }
                    .verify(&network.registry, claim)
                    .unwrap();
            }
            Err(Error::Inadmissible(_)) if slot == 1 => {}
            response => panic!("unexpected response to {claim:?}: {response:?}"),
        }
    }
}

#[test]
fn child_does_not_count_if_its_parent_is_revoked_during_the_check() {
    let (mut network, process) = build_network();
    let parent =
        Checkpoint { process, slot: 1, log_hash: Hash::ZERO, state_root: Hash::ZERO, parent: None };
    let child =
        Checkpoint { slot: 2, parent: Some(Parent { slot: 1, state_root: Hash::ZERO }), ..parent };
    let members = network.registry.get_committee(process.shard()).to_vec();
    let sign_parent =
        |unit: &NodeId| (*unit, network.get_identity(*unit).sign(parent.compute_digest()));
    let signatures = members.iter().map(sign_parent).collect();
    let counted = CountedCheckpoint { checkpoint: parent, registry_version: 0, signatures };
    network.append_block(LaneId(0), vec![Record::Checkpoint(counted)]);
    let mut harness = Harness::new(&mut network, LaneId(0));
    let [first, second] = [members[0], members[1]].map(|unit| {
        let signed = Signed::new(&network.get_identity(unit), child);
        (veract_state_machine::Peer::Node(unit), veract_packets::Request::SubmitCheckpoint(signed))
    });
    assert!(matches!(
        harness.fetch_response(first.0, first.1),
        Ok(veract_packets::Response::IsCounted(false))
    ));

    // A worker checks the parent with the registry of this round.
    harness.send_request(second.0, second.1.clone());
    harness.flush_machine();
    let conviction = Conviction {
        proof: Hash::ZERO,
        culprits: vec![members[2]],
        revoked_checkpoint: Some((process, 1)),
        requires_records: true,
    };
    network.change_registry(RegistryChange::Conviction(conviction), None);
    harness.context.registry = network.registry.clone().into();
    harness.run_for(5 * MILLISECOND);
    let responses = harness.take_responses();
    assert!(matches!(responses[..], [Err(Error::StaleRegistry(_))]), "{responses:?}");
    assert!(matches!(
        harness.fetch_response(second.0, second.1),
        Ok(veract_packets::Response::IsCounted(false))
    ));
}
