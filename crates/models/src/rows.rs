//! A scheduler that loads and evicts one row, such as a channel number, under a grant and its successors.
//!
//! The row's value is the number of entries that have changed it. Each of the scheduler's proposals changes
//! it once. Requests and answers stay in the network for ever. A request may reach any replica: one that
//! lags, one that still has a void suffix, or one with an uncommitted copy of the grant after other blocks.

use std::collections::BTreeSet;

use stateright::{Model, Property};

/// Name of the property that a loaded row has the value after all proposals that are not void.
pub const LOADED_ROWS_ARE_CURRENT: &str = "a loaded row is current";

/// The row's value at the first grant, and in the other history of its uncommitted copy.
const INITIAL_VALUE: u8 = 1;
const OTHER_INITIAL_VALUE: u8 = 0;

/// A rule to remove from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// The scheduler evicts a row that an uncertified proposal has changed.
    EvictionBeforeCertificate,
    /// An evicted row is not added to the filters, and so seems absent.
    NoFilterUpdate,
    /// The scheduler accepts the answer to any of its requests.
    NoRequestId,
    /// A replica answers under any grant.
    NoGrantCheck,
    /// A replica answers under a grant that it has not committed.
    NoCommitCheck,
    /// A replica answers although it lacks certified proposals.
    NoCountCheck,
}

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct RowModel {
    pub max_proposal_count: u8,
    pub max_request_count: u8,
    pub max_successor_count: u8,
    /// The removed rule, if any.
    pub mutation: Option<Mutation>,
}

/// What some replica's log has had.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ReplicaView {
    /// The number of successors.
    grant: u8,
    is_grant_committed: bool,
    proposal_count: u8,
    value: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Request {
    id: u8,
    grant: u8,
    certified_count: u8,
}

/// One state of the scheduler, the replicas and the network.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    grant: u8,
    /// The row's value at `grant`.
    base_value: u8,
    /// The proposals under `grant` that are signed, and that have a receipt.
    signed_count: u8,
    certified_count: u8,
    row: Option<u8>,
    /// The id of the request that awaits its answer.
    awaited_id: Option<u8>,
    total_proposal_count: u8,
    request_count: u8,
    views: BTreeSet<ReplicaView>,
    requests: BTreeSet<Request>,
    /// The request id and the value of each.
    answers: BTreeSet<(u8, u8)>,
}

impl State {
    fn add_view(&mut self) {
        let (grant, proposal_count) = (self.grant, self.signed_count);
        let value = self.base_value + proposal_count;
        self.views.insert(ReplicaView { grant, is_grant_committed: true, proposal_count, value });
    }
}

/// One step of the model.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// Sends a new request, or repeats the awaited one with the current grant and count.
    SendRequest,
    Answer(Request, ReplicaView),
    LoadAnswer(u8),
    SignProposal,
    CertifyProposal,
    EvictRow,
    /// A generation keeps this many proposals, and the scheduler undoes the others.
    AdoptSuccessor(u8),
}

impl RowModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn can_answer(&self, request: &Request, view: &ReplicaView) -> bool {
        (view.grant == request.grant || self.has_mutation(Mutation::NoGrantCheck))
            && (view.is_grant_committed || self.has_mutation(Mutation::NoCommitCheck))
            && (view.proposal_count >= request.certified_count
                || self.has_mutation(Mutation::NoCountCheck))
    }
}

impl Model for RowModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let uncommitted = ReplicaView {
            grant: 0,
            is_grant_committed: false,
            proposal_count: 0,
            value: OTHER_INITIAL_VALUE,
        };
        let mut state = State {
            grant: 0,
            base_value: INITIAL_VALUE,
            signed_count: 0,
            certified_count: 0,
            row: None,
            awaited_id: None,
            total_proposal_count: 0,
            request_count: 0,
            views: BTreeSet::from([uncommitted]),
            requests: BTreeSet::new(),
            answers: BTreeSet::new(),
        };
        state.add_view();
        vec![State { row: Some(INITIAL_VALUE), ..state.clone() }, state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for request in &state.requests {
            let views = state.views.iter().filter(|view| self.can_answer(request, view));
            actions.extend(views.map(|view| Action::Answer(*request, *view)));
        }
        if let Some(awaited_id) = state.awaited_id {
            let answers = (state.answers.iter())
                .filter(|(id, _)| *id == awaited_id || self.has_mutation(Mutation::NoRequestId));
            actions.extend(answers.map(|(_, value)| Action::LoadAnswer(*value)));
        }
        let is_certified = state.certified_count == state.signed_count;
        let has_request =
            state.awaited_id.is_some() || state.request_count < self.max_request_count;
        let can_evict = is_certified || self.has_mutation(Mutation::EvictionBeforeCertificate);
        let can_sign = state.total_proposal_count < self.max_proposal_count;
        actions.extend((state.row.is_none() && has_request).then_some(Action::SendRequest));
        actions.extend((state.row.is_some() && can_sign).then_some(Action::SignProposal));
        actions.extend((state.row.is_some() && can_evict).then_some(Action::EvictRow));
        actions.extend((!is_certified).then_some(Action::CertifyProposal));
        if state.grant < self.max_successor_count {
            actions
                .extend((state.certified_count..=state.signed_count).map(Action::AdoptSuccessor));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::SendRequest => {
                state.request_count += u8::from(state.awaited_id.is_none());
                let id = *state.awaited_id.get_or_insert(state.request_count);
                let (grant, certified_count) = (state.grant, state.certified_count);
                state.requests.insert(Request { id, grant, certified_count });
            }
            Action::Answer(request, view) => _ = state.answers.insert((request.id, view.value)),
            Action::LoadAnswer(value) => (state.row, state.awaited_id) = (Some(value), None),
            Action::SignProposal => {
                state.row = state.row.map(|value| value + 1);
                state.signed_count += 1;
                state.total_proposal_count += 1;
                state.add_view();
            }
            Action::CertifyProposal => state.certified_count += 1,
            Action::EvictRow => {
                state.row = self.has_mutation(Mutation::NoFilterUpdate).then_some(0)
            }
            Action::AdoptSuccessor(kept_count) => {
                if kept_count < state.signed_count {
                    state.row = Some(state.base_value + kept_count);
                }
                (state.grant, state.base_value) = (state.grant + 1, state.base_value + kept_count);
                (state.signed_count, state.certified_count) = (0, 0);
                state.add_view();
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(LOADED_ROWS_ARE_CURRENT, |_, state: &State| {
                state.row.is_none_or(|value| value == state.base_value + state.signed_count)
            }),
            Property::sometimes("a row is loaded again after a rollback", |_, state: &State| {
                state.grant > 0
                    && state.request_count > 1
                    && state.awaited_id.is_none()
                    && state.base_value + state.signed_count
                        < INITIAL_VALUE + state.total_proposal_count
            }),
        ]
    }
}
