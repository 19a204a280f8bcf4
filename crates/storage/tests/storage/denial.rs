//! Denials of origins and slots.

use veract_protocol::{wire::*, *};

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
