//! Grants, fencing and the scheduler fraud rules, for one process and two schedulers.
//!
//! The lane is a log with a certified prefix, and a leader change may drop any uncertified suffix.
//! Requests and signed proposals stay in the network for ever, so each may be lost, delayed or
//! duplicated. The leader may grant at any time, which covers pauses and false suspicions.
//!
//! A generation starts by dropping such a suffix and appending the successor of the last grant,
//! which [`veract_protocol::Grant::derive_successor`] computes. With validators, a generation starts
//! with an empty block instead, and the lane leader appends the successor.

use std::collections::BTreeSet;

use stateright::{Model, Property};
use veract_protocol::{LaneId, NodeId, ShardId};

/// Name of the property that no fraud proof names an honest scheduler.
pub const NO_HONEST_CONVICTION: &str = "no honest scheduler is convicted";
/// Name of the property that assigned slots run 1, 2, 3 along one hash chain.
pub const SLOTS_ARE_CONSECUTIVE: &str = "assigned slots are consecutive";
/// Name of the property that a scheduler starts each grant from the head that precedes it.
pub const GRANTS_CONTINUE_THE_LOG: &str = "schedulers continue the log before their grant";
/// Name of the property that no proposal is admitted under a grant of an earlier generation.
pub const GRANTS_END_WITH_THEIR_GENERATION: &str = "grants end with their generation";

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
    /// After a rollback a scheduler signs the undone slots under its old grant.
    NoSuccessor,
    /// A scheduler adopts a successor and keeps the proposals that the rollback voided.
    NoUndo,
    /// A scheduler adopts a successor whose epoch is not above that of its grant.
    NoEpochOrder,
    /// A restarted scheduler adopts the successor of its earlier grant, with a snapshot.
    SuccessorAfterRestart,
    /// The successor of a grant without proposals keeps even a requested nonce.
    RequestedNonceIsKept,
    /// Other records may lie between a generation's empty block and the successor that it makes due.
    SuccessorIsNotFirst,
    /// A validator that loads a snapshot of the empty block does not know that a successor is due.
    SnapshotOmitsDueSuccessor,
    /// The second validator accepts a successor with any number of kept proposals.
    UncheckedSuccessor,
}

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct GrantModel {
    /// Grant requests of all schedulers. Each stands for a start or an abandoned proposal.
    pub max_request_count: usize,
    /// Distinct proposals of all schedulers.
    pub max_proposal_count: usize,
    /// Successors in the lane at once.
    pub max_successor_count: usize,
    /// Empty first blocks in the lane at once. With 0, a successor needs none.
    pub max_empty_block_count: usize,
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
    nonce: u128,
}

/// A grant. Equality of two values stands for equality of their hashes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Grant {
    /// The index of the grant's record in the lane.
    epoch: usize,
    request: Request,
}

impl Grant {
    fn derive_successor(self, proposal_count: usize, epoch: usize) -> Self {
        let Request { scheduler, nonce } = self.request;
        let grant = veract_protocol::Grant {
            lane: LaneId(0),
            epoch: self.epoch as u64,
            scheduler: NodeId(scheduler as u16),
            nonce,
            shards: vec![ShardId(0)],
        };
        let successor = grant.derive_successor(proposal_count as u64, epoch as u64);
        let request = Request { scheduler: successor.scheduler.0.into(), nonce: successor.nonce };
        Self { epoch: successor.epoch as usize, request }
    }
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
    Successor(Grant),
    Proposal(Proposal),
    /// The first block of a generation, in a lane with validators.
    EmptyBlock,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
enum Scheduler {
    #[default]
    Stopped,
    Requesting(Request),
    Active {
        /// The grant, and the head of the chain that the scheduler has signed.
        head: Proposal,
        /// The length of that chain when the scheduler adopted the grant.
        base_length: usize,
    },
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
        Record::Grant(grant) | Record::Successor(grant) => Some(*grant),
        Record::Proposal(_) | Record::EmptyBlock => None,
    })
}

fn list_proposals(records: &[Record]) -> impl DoubleEndedIterator<Item = &Proposal> {
    records.iter().filter_map(|record| match record {
        Record::Proposal(proposal) => Some(proposal),
        _ => None,
    })
}

fn list_successors(records: &[Record]) -> impl Iterator<Item = Grant> {
    records.iter().filter_map(|record| match record {
        Record::Successor(grant) => Some(*grant),
        _ => None,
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

    fn are_grants_continued(&self) -> bool {
        self.schedulers.iter().all(|scheduler| match scheduler {
            Scheduler::Active { head, base_length } => {
                let certified = self.get_certified_records();
                !list_grants(certified).any(|grant| grant == head.grant)
                    || head.chain[..*base_length] == *get_head(&certified[..head.grant.epoch])
            }
            _ => true,
        })
    }

    fn have_grants_ended(&self) -> bool {
        self.get_certified_records().iter().enumerate().all(|(index, record)| match record {
            Record::Proposal(proposal) => {
                let since_grant = self.records.get(proposal.grant.epoch..index).unwrap_or(&[]);
                !since_grant.contains(&Record::EmptyBlock)
            }
            _ => true,
        })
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
    AppendEmptyBlock,
    AppendSuccessor(Grant),
    /// The scheduler undoes all but the first `kept_count` proposals of its grant.
    AdoptSuccessor {
        successor: Grant,
        kept_count: usize,
    },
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

    fn derive_successor(&self, grant: Grant, proposal_count: usize, epoch: usize) -> Grant {
        if proposal_count == 0 && self.has_mutation(Mutation::RequestedNonceIsKept) {
            return Grant { epoch, ..grant };
        }
        grant.derive_successor(proposal_count, epoch)
    }

    fn list_renewals(
        &self,
        state: &State,
        head: &Proposal,
        base_length: usize,
        actions: &mut Vec<Action>,
    ) {
        for successor in list_successors(state.get_certified_records()) {
            if successor.epoch > head.grant.epoch || self.has_mutation(Mutation::NoEpochOrder) {
                let kept_count = (0..=head.chain.len() - base_length).find(|count| {
                    self.derive_successor(head.grant, *count, successor.epoch) == successor
                });
                actions.extend(
                    kept_count.map(|kept_count| Action::AdoptSuccessor { successor, kept_count }),
                );
            }
        }
    }

    /// Returns the index of the first empty block whose successor is due.
    fn find_due_block(&self, records: &[Record]) -> Option<usize> {
        let is_postponed = self.has_mutation(Mutation::SuccessorIsNotFirst);
        let ends_wait = |record: &Record| match record {
            Record::Successor(_) => true,
            Record::EmptyBlock => false,
            Record::Grant(_) | Record::Proposal(_) => !is_postponed,
        };
        let start = records.iter().rposition(ends_wait).map_or(0, |index| index + 1);
        (start..records.len()).find(|index| records[*index] == Record::EmptyBlock)
    }

    /// Lists the successor of the last grant among the first `record_count` records.
    fn list_next_successors(&self, state: &State, record_count: usize, actions: &mut Vec<Action>) {
        let records = &state.records[..record_count];
        if let Some(grant) = list_grants(records).next_back()
            && list_successors(&state.records).count() < self.max_successor_count
        {
            let kept_count = list_proposals(&records[grant.epoch..]).count();
            let min_count =
                if self.has_mutation(Mutation::UncheckedSuccessor) { 0 } else { kept_count };
            actions.extend((min_count..=kept_count).map(|count| {
                Action::AppendSuccessor(self.derive_successor(grant, count, state.records.len()))
            }));
        }
    }

    fn list_lane_actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.certified_count < state.records.len() {
            actions.extend([Action::CertifyRecord, Action::DropRecord]);
        }
        if state.records.len() == self.max_record_count {
            return;
        }
        let empty_blocks = state.records.iter().filter(|record| **record == Record::EmptyBlock);
        if !state.records.is_empty() && empty_blocks.count() < self.max_empty_block_count {
            actions.push(Action::AppendEmptyBlock);
        }
        if self.max_empty_block_count == 0 {
            self.list_next_successors(state, state.records.len(), actions);
        } else if let Some(index) = self.find_due_block(&state.records) {
            self.list_next_successors(state, index, actions);
            if !self.has_mutation(Mutation::SuccessorIsNotFirst)
                && !self.has_mutation(Mutation::SnapshotOmitsDueSuccessor)
            {
                return;
            }
        }
        actions.extend(state.requests.iter().copied().map(Action::AppendGrant));
        let admissible =
            state.proposals.iter().filter(|proposal| self.is_admissible(state, proposal));
        actions.extend(admissible.cloned().map(Action::AdmitProposal));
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
            actions.push(Action::RequestGrant(Request { scheduler, nonce: nonce as u128 }));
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
                if self.has_mutation(Mutation::SuccessorAfterRestart) {
                    let own = list_successors(visible)
                        .filter(|grant| grant.request.scheduler == scheduler);
                    actions.extend(own.map(Action::AdoptGrant));
                }
            }
            Scheduler::Active { head, base_length } => {
                self.list_renewals(state, head, *base_length, actions);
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
                    Scheduler::Active { base_length: chain.len(), head: Proposal { grant, chain } };
            }
            Action::AppendEmptyBlock => state.records.push(Record::EmptyBlock),
            Action::AppendSuccessor(successor) => state.records.push(Record::Successor(successor)),
            Action::AdoptSuccessor { successor, kept_count } => {
                let scheduler = &mut state.schedulers[successor.request.scheduler];
                let Scheduler::Active { head, base_length } = scheduler else { return None };
                if !self.has_mutation(Mutation::NoUndo) {
                    head.chain.truncate(*base_length + kept_count);
                }
                if !self.has_mutation(Mutation::NoSuccessor) {
                    head.grant = successor;
                }
                *base_length = head.chain.len();
            }
            Action::SignProposal(proposal) => {
                let scheduler = &mut state.schedulers[proposal.grant.request.scheduler];
                if let Scheduler::Active { head, .. } = scheduler {
                    *head = proposal.clone();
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
            Property::always(GRANTS_CONTINUE_THE_LOG, |_, state: &State| {
                state.are_grants_continued()
            }),
            Property::always(GRANTS_END_WITH_THEIR_GENERATION, |_, state: &State| {
                state.have_grants_ended()
            }),
            Property::sometimes(
                "a later grant replaces a signed proposal",
                |model: &Self, state: &State| {
                    let certified = state.get_certified_records();
                    list_proposals(certified).any(|assigned| {
                        let mut earlier = state
                            .proposals
                            .iter()
                            .filter(|signed| signed.grant.epoch < assigned.grant.epoch);
                        earlier.any(|signed| signed.conflicts_with(assigned))
                            && (model.max_successor_count == 0
                                || list_successors(certified).any(|grant| grant == assigned.grant))
                    })
                },
            ),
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
