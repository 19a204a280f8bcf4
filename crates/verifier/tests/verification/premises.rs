//! Fraud proofs against speculative attestations.

use veract_protocol::*;
use veract_verifier::{Bundle, ComputeStatement, Cosigned, FraudProof, Level};

use crate::{
    assert_error,
    bundle::export_bundle,
    compute_fraud::{SLOT, refute_statement},
    network::Network,
};

/// A network in which slot [`SLOT`] sends nothing, and a lost block in which it sent a message.
pub struct LostBlock {
    pub network: Network,
    process: ProcessId,
    message: Message,
    pub lost_header: BlockHeader,
    /// The generation that the premises name.
    pub generation: GenerationNumber,
}

impl LostBlock {
    pub fn new() -> Self {
        let [(mut fork, process), (mut network, _)] = [SLOT - 1; 2].map(Network::with_log);
        fork.send_message(process, &process.0);
        network.extend_log(process, SLOT);
        let lane = fork.registry().get_lane(process.shard());
        let lost_header = fork.chain.lanes[&lane].last().unwrap().header().clone();
        let message = Message::Delivery(fork.outbox[0].clone());
        Self { network, process, message, lost_header, generation: GenerationNumber(0) }
    }

    /// Proves the certified block at `height` in the lane of the lost one.
    pub fn prove_block(&self, height: Height) -> BlockProof {
        let (chain, lane) = (&self.network.chain, self.lost_header.metadata.lane);
        let header = chain.lanes[&lane][height as usize - 1].header().clone();
        BlockProof { header, lane_proof: chain.prove_blocks(lane, height..=height) }
    }

    /// Returns the attestations of the message by one committee member for each of `premises`.
    fn attest_message(&self, premises: &[&BlockHeader]) -> Cosigned<Message> {
        let members = self.network.get_committee(self.process).into_iter();
        let attestations = members.zip(premises).map(|(unit, header)| {
            let identity = self.network.chain.get_identity(unit);
            let premise = Premise { block: BlockId::new(header), generation: self.generation };
            let leaves = [self.message.compute_id().into()];
            Attested::sign_with_premise(&identity, Some(premise), vec![()], &leaves)
        });
        Cosigned { value: self.message.clone(), attestations: attestations.collect() }
    }

    /// Accuses the members that attested the message with `premises`, and presents `proofs` of those.
    pub fn build_accusation(&self, premises: &[&BlockHeader], proofs: &[BlockProof]) -> FraudProof {
        let Bundle { start, segment, .. } =
            export_bundle(&self.network, self.process, SLOT, Level::Segment);
        let checkpoint = start.into_checkpoint();
        let statement = ComputeStatement::Message(self.attest_message(premises));
        FraudProof::FalseExecution { statement, premises: proofs.to_vec(), checkpoint, segment }
    }
}

#[test]
fn attestation_with_a_lost_premise_convicts_nobody() {
    let case = LostBlock::new();
    let LostBlock { network, lost_header, .. } = &case;
    let replacement = case.prove_block(lost_header.metadata.height);
    let false_proof = BlockProof { header: lost_header.clone(), ..replacement.clone() };
    for (proofs, cause) in [
        (Vec::new(), "not the premises"),
        (vec![replacement], "not the premises"),
        (vec![false_proof], "certif"),
    ] {
        assert_error(network.verify_fraud(case.build_accusation(&[lost_header], &proofs)), cause);
    }
    let mut cosigned = case.attest_message(&[lost_header]);
    let refute_message = |cosigned| refute_statement(network, ComputeStatement::Message(cosigned));
    assert_error(refute_message(cosigned.clone()), "not the premises");
    cosigned.attestations[0].premise = None;
    assert_error(refute_message(cosigned), "did not sign");
}

#[test]
fn false_attestation_with_a_certified_premise_convicts_its_signer() {
    let mut case = LostBlock::new();
    let replacement = case.prove_block(case.lost_header.metadata.height);
    let statement = ComputeStatement::Message(case.attest_message(&[&replacement.header]));
    let file = refute_statement(&case.network, statement).unwrap().file;
    let signer = case.network.get_committee(case.process)[0];
    assert_eq!(case.network.publish_proof(&file).unwrap().culprits, [signer]);
}
