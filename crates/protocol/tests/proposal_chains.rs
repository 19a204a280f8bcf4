//! A replica verifies one signature for each chain of proposals, and still refuses whatever a lane
//! leader invents.

use veract_protocol::{
    admission::verify_scheduler_signatures,
    testing::{TestNetwork, derive_key},
    work::{Operation, take_work},
    *,
};

const LANES: [LaneId; 2] = [LaneId(0), LaneId(1)];

struct Chains {
    network: TestNetwork,
    /// Four consecutive proposals of each of two schedulers.
    proposals: [Vec<Proposal>; 2],
}

impl Chains {
    fn new() -> Self {
        let parameters = Parameters { lane_count: 2, shard_count: 2, ..Parameters::default() };
        let mut network = TestNetwork::new(parameters);
        let proposals = LANES.map(|lane| {
            network.grant_lane(lane, NodeId(lane.0));
            let process = ProcessId::new(ShardId(lane.0), Hash::ZERO);
            Vec::from_iter((0..4).map(|_| {
                let message = network.sign_message(&derive_key("user"), process, b"");
                let entry = network.build_entry(message.into());
                network.build_proposal(vec![entry])
            }))
        });
        Self { network, proposals }
    }

    /// Signs the entries of `proposal` under `header`.
    fn sign_again(&self, proposal: &Proposal, header: ProposalHeader) -> Proposal {
        let identity = self.network.get_identity(header.scheduler);
        Proposal::sign(&identity, header, proposal.entries.clone(), Vec::new()).0
    }

    /// Checks `proposals` in blocks of two, and returns the number of verified signatures.
    fn count_checks(&self, proposals: &[Proposal]) -> Result<u64> {
        let metadata = self.network.lanes[&LANES[0]][0].metadata;
        let blocks = Vec::from_iter(proposals.chunks(2).map(|proposals| {
            let records = proposals.iter().cloned().map(Record::Proposal).collect();
            HashedBlock::decode(HashedBlock::new(Block { metadata, records }).bytes().clone())
                .unwrap()
        }));
        take_work();
        verify_scheduler_signatures(&self.network.registry, blocks.iter())?;
        Ok(take_work()[Operation::SignatureCheck as usize])
    }

    #[track_caller]
    fn assert_refused(&self, proposals: &[Proposal], case: &str) {
        let result = self.count_checks(proposals);
        assert!(matches!(result, Err(Error::InvalidSignature(_))), "{case}: {result:?}");
    }
}

/// Returns `proposal` with an entry that its scheduler did not sign.
fn invent_proposal(proposal: &Proposal) -> Proposal {
    let mut entry = proposal.entries[0].clone().into_entry();
    entry.timestamp += 1;
    Proposal { entries: vec![HashedEntry::new(entry)], ..proposal.clone() }
}

#[test]
fn interleaved_chains_cost_one_signature_each() {
    let chains = Chains::new();
    let [first, second] = &chains.proposals;
    let pairs = first.iter().zip(second);
    let proposals = Vec::from_iter(pairs.flat_map(|(first, second)| [first, second]).cloned());
    assert_eq!(chains.count_checks(&proposals), Ok(2));
    // A push may start in the middle of a chain.
    assert_eq!(chains.count_checks(&proposals[3..]), Ok(2));
}

#[test]
fn proposal_before_a_gap_or_a_wrong_or_absent_link_is_verified_itself() {
    let chains = Chains::new();
    let chain = &chains.proposals[0];
    assert_eq!(chains.count_checks(&[chain[0].clone(), chain[2].clone()]), Ok(2));
    for previous in [None, Some(ProposalLink([0; 16]))] {
        let last = chains.sign_again(&chain[2], ProposalHeader { previous, ..chain[2].header });
        assert_eq!(chains.count_checks(&[chain[0].clone(), chain[1].clone(), last.clone()]), Ok(2));
        chains.assert_refused(&[chain[0].clone(), invent_proposal(&chain[1]), last], "unlinked");
    }
}

#[test]
fn altered_proposal_is_refused_at_every_index_of_a_chain() {
    type Alteration = fn(&mut Proposal);
    let alterations: [(&str, Alteration); 5] = [
        ("entry", |proposal| *proposal = invent_proposal(proposal)),
        ("signature", |proposal| proposal.signature.0[0] ^= 1),
        ("registry version", |proposal| proposal.header.registry_version += 1),
        ("link", |proposal| proposal.header.previous = Some(ProposalLink([1; 16]))),
        ("header version", |proposal| {
            proposal.header.previous = proposal.header.previous.xor(Some(ProposalLink([1; 16])));
        }),
    ];
    let chains = Chains::new();
    for (name, alter_proposal) in alterations {
        for index in 0..4 {
            let mut proposals = chains.proposals[0].clone();
            alter_proposal(&mut proposals[index]);
            chains.assert_refused(&proposals, &format!("{name} at {index}"));
            // The leader also repairs the later links, for which it has no signatures.
            for later in index + 1..4 {
                let hash = proposals[later - 1].compute_record_hash();
                proposals[later].header.previous = Some(ProposalLink::from_record_hash(&hash));
            }
            chains.assert_refused(&proposals, &format!("{name} at {index}, linked again"));
        }
    }
}

#[test]
fn inserted_proposal_of_either_version_is_refused_at_every_index() {
    let chains = Chains::new();
    let chain = &chains.proposals[0];
    for (index, model) in (0..=4).flat_map(|index| chain.iter().map(move |model| (index, model))) {
        for previous in [None, model.header.previous] {
            let mut proposals = chain.clone();
            let header = ProposalHeader { previous, ..model.header };
            proposals.insert(index, Proposal { header, ..invent_proposal(model) });
            chains.assert_refused(&proposals, &format!("{header:?} at {index}"));
        }
    }
}

#[test]
fn scheduler_cannot_vouch_for_a_proposal_of_another() {
    let chains = Chains::new();
    let invented = invent_proposal(&chains.proposals[0][0]);
    let header = invented.header.derive_successor(&invented.compute_record_hash());
    let accomplice = &chains.proposals[1][0];
    for grant in [header.grant, accomplice.header.grant] {
        let header = ProposalHeader { scheduler: accomplice.header.scheduler, grant, ..header };
        let proposals = [invented.clone(), chains.sign_again(accomplice, header)];
        chains.assert_refused(&proposals, "other scheduler");
    }
}
