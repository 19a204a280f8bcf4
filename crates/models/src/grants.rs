//! Grants, fencing and the scheduler fraud rules, for one process and two schedulers.
//!
//! The lane is a log with a certified prefix, and a leader change may drop any uncertified suffix.
//! Requests and signed proposals stay in the network for ever, so each may be lost, delayed or
//! duplicated. The leader may grant at any time, which covers pauses and false suspicions.

use std::collections::BTreeSet;

use stateright::{Model, Property};

/// Name of the property that no fraud proof names an honest scheduler.
pub const NO_HONEST_CONVICTION: &str = "no honest scheduler is convicted";
/// Name of the property that assigned slots run 1, 2, 3 along one hash chain.
pub const SLOTS_ARE_CONSECUTIVE: &str = "assigned slots are consecutive";

const SCHEDULER_COUNT: usize = 2;
const MESSAGES: [u8; 2] = [0, 1];

/// A rule to remove from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// The leader admits a proposal whose grant no longer holds the shard.
    NoFencing,
    /// A scheduler adopts a grant that answers an earlier request.
    NoNonce,
    /// A scheduler signs under a grant that has no certificate.
    NoGrantCertificate,
    /// The leader admits a proposal that does not continue the process's head.
    NoContinuity,
}

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct GrantModel {
    /// Grant requests of all schedulers. Each stands for a start or an abandoned proposal.
    pub max_request_count: usize,
    /// Distinct proposals of all schedulers.
    pub max_proposal_count: usize,
    /// Length of the lane.
    pub max_record_count: usize,
    /// A scheduler that signs arbitrary proposals under any of its grants.
    pub dishonest_scheduler: Option<usize>,
    /// The removed rule, if any.
    pub mutation: Option<Mutation>,
}

/// A scheduler's request for a grant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Request {
    scheduler: usize,
    nonce: usize,
}

/// A grant. Equality of two values stands for equality of their hashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Grant {
    /// The index of the grant's record in the lane.
    epoch: usize,
    request: Request,
}

/// A signature that binds slot `chain.len()` under `grant`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Proposal {
    grant: Grant,
    /// All messages up to the slot, which stands for the log hash.
    chain: Vec<u8>,
}

impl Proposal {
    fn conflicts_with(&self, other: &Self) -> bool {
        self.chain.len() == other.chain.len() && self.chain != other.chain
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Record {
    Grant(Grant),
    Proposal(Proposal),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Scheduler {
    #[default]
    Stopped,
    Requesting(Request),
    /// Holds the grant and the head of the chain that it has signed.
    Active(Proposal),
}

/// One state of the lane, the schedulers and the network.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    records: Vec<Record>,
    certified_count: usize,
    schedulers: [Scheduler; SCHEDULER_COUNT],
    requests: BTreeSet<Request>,
    proposals: BTreeSet<Proposal>,
}

fn list_grants(records: &[Record]) -> impl DoubleEndedIterator<Item = Grant> {
    records.iter().filter_map(|record| match record {
        Record::Grant(grant) => Some(*grant),
        Record::Proposal(_) => None,
    })
}

fn list_proposals(records: &[Record]) -> impl DoubleEndedIterator<Item = &Proposal> {
    records.iter().filter_map(|record| match record {
        Record::Proposal(proposal) => Some(proposal),
        Record::Grant(_) => None,
    })
}

fn get_head(records: &[Record]) -> &[u8] {
    list_proposals(records).next_back().map_or(&[], |proposal| &proposal.chain)
}

fn is_successor(chain: &[u8], head: &[u8]) -> bool {
    chain.len() == head.len() + 1 && chain.starts_with(head)
}

impl State {
    fn get_certified_records(&self) -> &[Record] {
        &self.records[..self.certified_count]
    }

    /// Applies the first two fraud rules to everything that was ever signed. The third rule, two
    /// conflicting assignments, cannot apply while [`SLOTS_ARE_CONSECUTIVE`] holds.
    fn is_convicted(&self, scheduler: usize) -> bool {
        let certified = self.get_certified_records();
        self.proposals.iter().filter(|signed| signed.grant.request.scheduler == scheduler).any(
            |signed| {
                let is_equivocation = self
                    .proposals
                    .iter()
                    .any(|other| other.grant == signed.grant && other.conflicts_with(signed));
                let is_contradiction = list_grants(certified).any(|grant| grant == signed.grant)
                    && list_proposals(certified).any(|assigned| {
                        assigned.grant.epoch < signed.grant.epoch && assigned.conflicts_with(signed)
                    });
                is_equivocation || is_contradiction
            },
        )
    }

    fn has_consecutive_slots(&self) -> bool {
        list_proposals(self.get_certified_records())
            .try_fold(&[][..], |head, next| {
                is_successor(&next.chain, head).then_some(&next.chain[..])
            })
            .is_some()
    }
}

/// One step of the model.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// The scheduler loses its memory or abandons its proposals, and asks for a new grant.
    RequestGrant(Request),
    AppendGrant(Request),
    AdoptGrant(Grant),
    SignProposal(Proposal),
    AdmitProposal(Proposal),
    CertifyRecord,
    DropRecord,
}

impl GrantModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn is_admissible(&self, state: &State, proposal: &Proposal) -> bool {
        let holds_shard = list_grants(&state.records).next_back() == Some(proposal.grant);
        let continues_head = is_successor(&proposal.chain, get_head(&state.records));
        (holds_shard || self.has_mutation(Mutation::NoFencing))
            && (continues_head || self.has_mutation(Mutation::NoContinuity))
    }

    fn list_lane_actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.certified_count < state.records.len() {
            actions.extend([Action::CertifyRecord, Action::DropRecord]);
        }
        if state.records.len() < self.max_record_count {
            actions.extend(state.requests.iter().copied().map(Action::AppendGrant));
            let admissible =
                state.proposals.iter().filter(|proposal| self.is_admissible(state, proposal));
            actions.extend(admissible.cloned().map(Action::AdmitProposal));
        }
    }

    fn list_signatures(&self, state: &State, grant: Grant, head: &[u8], actions: &mut Vec<Action>) {
        if state.proposals.len() < self.max_proposal_count {
            let chains = MESSAGES.map(|message| [head, &[message]].concat());
            actions.extend(chains.map(|chain| Action::SignProposal(Proposal { grant, chain })));
        }
    }

    fn list_scheduler_actions(&self, state: &State, scheduler: usize, actions: &mut Vec<Action>) {
        if state.requests.len() < self.max_request_count {
            let nonce =
                state.requests.iter().filter(|request| request.scheduler == scheduler).count();
            actions.push(Action::RequestGrant(Request { scheduler, nonce }));
        }
        let is_dishonest = self.dishonest_scheduler == Some(scheduler);
        let visible = if is_dishonest || self.has_mutation(Mutation::NoGrantCertificate) {
            &state.records
        } else {
            state.get_certified_records()
        };
        let grants = list_grants(visible).filter(|grant| grant.request.scheduler == scheduler);
        match &state.schedulers[scheduler] {
            _ if is_dishonest => {
                for grant in grants {
                    for head in [&[][..], &MESSAGES[..1], &MESSAGES[1..]] {
                        self.list_signatures(state, grant, head, actions);
                    }
                }
            }
            Scheduler::Stopped => {}
            Scheduler::Requesting(request) => {
                let answers = grants.filter(|grant| {
                    grant.request == *request || self.has_mutation(Mutation::NoNonce)
                });
                actions.extend(answers.map(Action::AdoptGrant));
            }
            Scheduler::Active(head) => {
                self.list_signatures(state, head.grant, &head.chain, actions)
            }
        }
    }
}

impl Model for GrantModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.list_lane_actions(state, actions);
        for scheduler in 0..SCHEDULER_COUNT {
            self.list_scheduler_actions(state, scheduler, actions);
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::RequestGrant(request) => {
                state.requests.insert(request);
                state.schedulers[request.scheduler] = Scheduler::Requesting(request);
            }
            Action::AppendGrant(request) => {
                state.records.push(Record::Grant(Grant { epoch: state.records.len(), request }));
            }
            Action::AdoptGrant(grant) => {
                let chain = get_head(&state.records[..grant.epoch]).to_vec();
                state.schedulers[grant.request.scheduler] =
                    Scheduler::Active(Proposal { grant, chain });
            }
            Action::SignProposal(proposal) => {
                let scheduler = proposal.grant.request.scheduler;
                if self.dishonest_scheduler != Some(scheduler) {
                    state.schedulers[scheduler] = Scheduler::Active(proposal.clone());
                }
                state.proposals.insert(proposal);
            }
            Action::AdmitProposal(proposal) => state.records.push(Record::Proposal(proposal)),
            Action::CertifyRecord => state.certified_count += 1,
            Action::DropRecord => drop(state.records.pop()),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(NO_HONEST_CONVICTION, |model: &Self, state: &State| {
                (0..SCHEDULER_COUNT).all(|scheduler| {
                    model.dishonest_scheduler == Some(scheduler) || !state.is_convicted(scheduler)
                })
            }),
            Property::always(SLOTS_ARE_CONSECUTIVE, |_, state: &State| {
                state.has_consecutive_slots()
            }),
            Property::sometimes("a failover replaces a signed proposal", |_, state: &State| {
                list_proposals(state.get_certified_records()).any(|assigned| {
                    let mut earlier = state
                        .proposals
                        .iter()
                        .filter(|signed| signed.grant.epoch < assigned.grant.epoch);
                    earlier.any(|signed| signed.conflicts_with(assigned))
                })
            }),
        ];
        if self.dishonest_scheduler.is_some() {
            properties.push(Property::sometimes(
                "the dishonest scheduler is convicted",
                |model: &Self, state: &State| {
                    model.dishonest_scheduler.is_some_and(|scheduler| state.is_convicted(scheduler))
                },
            ));
        }
        properties
    }
}
