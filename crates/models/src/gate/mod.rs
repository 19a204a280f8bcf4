//! The restart gate with elections and certificates, for one fixed replica set.
//!
//! Member 0 starts as the leader of term 1, with a block that nobody else holds. A request and its
//! response are one step, in which the response may be lost; `Tally` explains why this covers
//! delayed responses. Every write is durable at once, and a restart may roll the disk back.

pub(crate) mod member;
mod state;

use stateright::{Model, Property};

pub use member::MAX_MEMBER_COUNT;
use member::{Gate, GateRules, Member, NONCE_COUNT, Positioned, Role, Tally};
use state::Log;
pub use state::State;

/// Name of the property that no later leader lacks a certified block.
pub const CERTIFIED_BLOCKS_SURVIVE: &str = "certified blocks survive";
/// Name of the property that a term has at most one leader.
pub const ONE_LEADER_PER_TERM: &str = "one leader per term";

/// A rule to remove from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A restarted member participates at once.
    NoGate,
    /// Responses from superseded incarnations still count.
    NoRetraction,
    /// A member may vote in the term that its poll reported.
    NoTermAdoption,
    /// A member compares candidates only with its own log.
    NoMinLogPosition,
    /// A member reports that it is past its gate as soon as its poll is complete.
    ReadyBeforeCatchUp,
}

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct GateModel {
    /// At most [`MAX_MEMBER_COUNT`].
    pub member_count: usize,
    /// How many disks are rolled back and not caught up at once. Safe up to 1 of 3, or 2 of 5.
    pub max_rolled_back_count: usize,
    /// At most 3.
    pub max_restart_count: u8,
    /// Campaigns after the initial election. Terms end at 3.
    pub max_campaign_count: u8,
    /// The states in which a disk may return.
    pub disks: &'static [Disk],
    /// Whether a poll answer or an election vote can be lost. Requests and votes always can.
    pub can_lose_responses: bool,
    /// The removed rule, if any.
    pub mutation: Option<Mutation>,
}

/// What a restarting member finds on its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    /// Everything that it wrote.
    Intact,
    /// Everything but its last block.
    Truncated,
    /// Its log, but no later term, no vote and no incarnations.
    OldMetadata,
    /// Nothing.
    Empty,
}

/// One step of the model. Members are renamed after each step, so an index is valid for one step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Restart { member: usize, disk: Disk, nonce: u8 },
    Poll { from: usize, to: usize, is_response_lost: bool },
    RepeatPoll { member: usize },
    Campaign { member: usize },
    RequestVote { from: usize, to: usize, is_response_lost: bool },
    Append { term: u8, to: usize, is_response_lost: bool },
    PassGate { member: usize },
}

impl GateModel {
    fn get_rules(&self) -> GateRules {
        let Self { member_count, mutation, .. } = *self;
        GateRules { member_count, mutation }
    }

    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn restart_member(&self, state: &mut State, index: usize, disk: Disk, nonce: u8) -> Option<()> {
        let member = &mut state.members[index];
        match disk {
            Disk::Intact => {}
            Disk::Truncated => member.log = member.log.remove_last_block(),
            Disk::OldMetadata => {
                *member = Member {
                    log: member.log,
                    term: member.log.get_position().0,
                    ..Member::default()
                }
            }
            Disk::Empty => *member = Member::default(),
        }
        member.is_rolled_back |= disk != Disk::Intact;
        member.restart(index, nonce);
        if self.has_mutation(Mutation::NoGate) {
            member.gate = Gate::Ready;
        }
        state.restart_count += 1;
        let rolled_back_count = state.members.iter().filter(|member| member.is_rolled_back).count();
        (rolled_back_count <= self.max_rolled_back_count).then_some(())
    }

    fn elect_leader(state: &mut State, index: usize) {
        let leader = &mut state.members[index];
        leader.role = Role::Leader;
        leader.log = leader.log.append_block(leader.term);
        let leader_log = &mut state.leader_logs[usize::from(leader.term)];
        state.has_duplicate_leader |= *leader_log != Log::default();
        *leader_log = leader.log;
    }

    fn append_blocks(
        &self,
        state: &mut State,
        term: u8,
        to: usize,
        is_response_lost: bool,
    ) -> Option<()> {
        let follower = &mut state.members[to];
        follower.follow_leader(term);
        follower.log = state.leader_logs[usize::from(term)];
        if is_response_lost {
            return Some(());
        }
        if follower.is_polling() || state.is_certified(term.into()) {
            return None;
        }
        let leader = state
            .members
            .iter()
            .position(|member| member.role == Role::Leader && member.term == term)?;
        let rules = self.get_rules();
        if rules.count_response(&mut state.members, leader, to) >= rules.get_quorum() {
            state.certified_terms |= 1 << term;
            state.members[leader].tally = Tally::default();
        }
        Some(())
    }

    fn list_restarts(&self, state: &State, actions: &mut Vec<Action>) {
        if state.restart_count == self.max_restart_count {
            return;
        }
        for member in 0..self.member_count {
            for &disk in self.disks {
                // A random nonce sorts below or above those of the member's earlier starts.
                actions.push(Action::Restart {
                    member,
                    disk,
                    nonce: NONCE_COUNT / 2 - state.restart_count,
                });
                if state.members[member].incarnations[member] != 0 {
                    actions.push(Action::Restart {
                        member,
                        disk,
                        nonce: NONCE_COUNT / 2 + state.restart_count,
                    });
                }
            }
        }
    }

    fn list_local_actions(&self, state: &State, index: usize, actions: &mut Vec<Action>) {
        let member = &state.members[index];
        if let Gate::CatchingUp { min_log_position } = member.gate {
            if member.log.get_position() < min_log_position {
                actions.push(Action::RepeatPoll { member: index });
            } else if member.log.get_position().0 == member.term
                && state.is_certified(member.term.into())
            {
                actions.push(Action::PassGate { member: index });
            }
        }
        if state.campaign_count < self.max_campaign_count
            && usize::from(member.term) + 1 < state.leader_logs.len()
            && member.role != Role::Leader
            && member.can_support(member.log)
        {
            actions.push(Action::Campaign { member: index });
        }
    }

    fn list_requests(
        &self,
        state: &State,
        to: usize,
        is_response_lost: bool,
        actions: &mut Vec<Action>,
    ) {
        for (from, sender) in state.members[..self.member_count].iter().enumerate() {
            if from == to
                || sender.tally.contains(to)
                || is_response_lost && !self.can_lose_responses
            {
                continue;
            }
            if sender.is_polling() {
                actions.push(Action::Poll { from, to, is_response_lost });
            } else if sender.role == Role::Candidate {
                actions.push(Action::RequestVote { from, to, is_response_lost });
            }
        }
        let receiver = &state.members[to];
        let first_term = receiver.term + u8::from(receiver.role == Role::Leader);
        for term in first_term..state.leader_logs.len() as u8 {
            if state.leader_logs[usize::from(term)] != Log::default() {
                actions.push(Action::Append { term, to, is_response_lost });
            }
        }
    }
}

impl Model for GateModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State::default();
        for member in &mut state.members[..self.member_count] {
            (member.term, member.has_voted) = (1, true);
        }
        Self::elect_leader(&mut state, 0);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.list_restarts(state, actions);
        for member in 0..self.member_count {
            self.list_local_actions(state, member, actions);
            self.list_requests(state, member, false, actions);
            self.list_requests(state, member, true, actions);
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Restart { member, disk, nonce } => {
                self.restart_member(&mut state, member, disk, nonce)?
            }
            Action::Poll { from, to, is_response_lost } => {
                self.get_rules().poll_member(&mut state.members, from, to, is_response_lost)
            }
            Action::RepeatPoll { member } => state.members[member].start_poll(),
            Action::Campaign { member } => {
                state.campaign_count += 1;
                state.members[member].start_campaign();
            }
            Action::RequestVote { from, to, is_response_lost } => {
                if self.get_rules().request_vote(&mut state.members, from, to, is_response_lost) {
                    Self::elect_leader(&mut state, from);
                }
            }
            Action::Append { term, to, is_response_lost } => {
                self.append_blocks(&mut state, term, to, is_response_lost)?
            }
            Action::PassGate { member } => {
                let member = &mut state.members[member];
                (member.gate, member.is_rolled_back) = (Gate::Ready, false);
            }
        }
        if state == *previous {
            return None;
        }
        state.sort_members(self.member_count);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(CERTIFIED_BLOCKS_SURVIVE, |_, state: &State| {
                state.has_complete_leaders()
            }),
            Property::always(ONE_LEADER_PER_TERM, |_, state: &State| !state.has_duplicate_leader),
            Property::sometimes(
                "all restarted members recover under a new leader",
                |model: &Self, state: &State| {
                    state.restart_count == model.max_restart_count
                        && state.is_certified(2)
                        && state.members.iter().all(|member| member.gate == Gate::Ready)
                },
            ),
        ]
    }
}
