//! A member's restart gate and elections, over any kind of log.

use veract_protocol::NodeId;
use veract_replication::is_restart_quorum;

use super::Mutation;

/// The largest replica set that the models support.
pub const MAX_MEMBER_COUNT: usize = 5;

pub(crate) trait Positioned: Copy {
    /// Returns `(last term, height)`, which orders logs as Raft's election restriction does.
    fn get_position(self) -> (u8, u8);
}

/// The highest known incarnation of each member, encoded as `number * NONCE_COUNT + nonce`.
pub(crate) type Incarnations = [u8; MAX_MEMBER_COUNT];
pub(crate) const NONCE_COUNT: u8 = 8;

pub(crate) fn merge_incarnations(target: &mut Incarnations, source: &Incarnations) {
    for (known, reported) in target.iter_mut().zip(source) {
        *known = (*known).max(*reported);
    }
}

/// The responses that a candidate, leader or polling member has received.
///
/// `incarnations` is separate from the member's own knowledge, so receiving a response early has
/// no other effect. An immediate response therefore also models one with an arbitrary delay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Tally {
    /// Bit set of the members whose response counts.
    pub responders: u8,
    pub incarnations: Incarnations,
}

impl Tally {
    pub fn contains(&self, member: usize) -> bool {
        self.responders & 1 << member != 0
    }

    pub fn add_response(&mut self, from: usize, reported: &Incarnations, should_retract: bool) {
        self.responders |= 1 << from;
        if should_retract {
            for (member, (known, reported)) in self.incarnations.iter().zip(reported).enumerate() {
                let is_superseded =
                    if member == from { reported < known } else { reported > known };
                if is_superseded {
                    self.responders &= !(1 << member);
                }
            }
        }
        merge_incarnations(&mut self.incarnations, reported);
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) enum Gate {
    Polling {
        ready_responders: u8,
        term: u8,
        min_log_position: (u8, u8),
    },
    /// The member votes only for logs at or above `min_log_position`.
    CatchingUp {
        min_log_position: (u8, u8),
    },
    #[default]
    Ready,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) enum Role {
    #[default]
    Follower,
    Candidate,
    Leader,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Member<L> {
    pub term: u8,
    pub has_voted: bool,
    pub log: L,
    pub incarnations: Incarnations,
    pub gate: Gate,
    pub role: Role,
    pub tally: Tally,
    /// History variable: the disk went back, and the member has not passed its gate since.
    pub is_rolled_back: bool,
}

impl<L: Positioned> Member<L> {
    pub fn observe_term(&mut self, term: u8) {
        if term > self.term {
            self.term = term;
            self.has_voted = false;
            if self.role != Role::Follower {
                self.role = Role::Follower;
                self.tally = Tally::default();
            }
        }
    }

    pub fn start_poll(&mut self) {
        self.gate = Gate::Polling { ready_responders: 0, term: 0, min_log_position: (0, 0) };
        self.role = Role::Follower;
        self.tally = Tally::default();
    }

    /// Takes a new incarnation and closes the gate.
    pub fn restart(&mut self, index: usize, nonce: u8) {
        self.incarnations[index] = get_next_incarnation(self.incarnations[index], nonce);
        self.start_poll();
    }

    pub fn start_campaign(&mut self) {
        self.observe_term(self.term + 1);
        (self.role, self.has_voted) = (Role::Candidate, true);
    }

    /// Handles the term of an append.
    pub fn follow_leader(&mut self, term: u8) {
        self.observe_term(term);
        if self.role == Role::Candidate {
            (self.role, self.tally) = (Role::Follower, Tally::default());
        }
    }

    pub fn is_polling(&self) -> bool {
        matches!(self.gate, Gate::Polling { .. })
    }

    /// Returns whether the gate and the election restriction allow a vote for a holder of `log`.
    pub fn can_support(&self, log: L) -> bool {
        let min_log_position = match self.gate {
            Gate::Polling { .. } => return false,
            Gate::CatchingUp { min_log_position } => min_log_position,
            Gate::Ready => (0, 0),
        };
        log.get_position() >= min_log_position.max(self.log.get_position())
    }
}

fn get_next_incarnation(known: u8, nonce: u8) -> u8 {
    (known / NONCE_COUNT + 1) * NONCE_COUNT + nonce
}

/// The steps that involve two members.
pub(crate) struct GateRules {
    pub member_count: usize,
    pub mutation: Option<Mutation>,
}

impl GateRules {
    pub fn get_quorum(&self) -> usize {
        self.member_count / 2 + 1
    }

    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// Adds the response of `from` to the tally of `collector`, together with the collector's own,
    /// and returns the number of members that count.
    pub fn count_response<L: Positioned>(
        &self,
        members: &mut [Member<L>],
        collector: usize,
        from: usize,
    ) -> usize {
        let should_retract = !self.has_mutation(Mutation::NoRetraction);
        for responder in [from, collector] {
            let reported = members[responder].incarnations;
            members[collector].tally.add_response(responder, &reported, should_retract);
        }
        members[collector].tally.responders.count_ones() as usize
    }

    pub fn poll_member<L: Positioned>(
        &self,
        members: &mut [Member<L>],
        from: usize,
        to: usize,
        is_response_lost: bool,
    ) {
        let proposed = members[from].incarnations[from];
        let recorded = members[to].incarnations[from].max(proposed);
        members[to].incarnations[from] = recorded;
        if is_response_lost {
            return;
        }
        self.count_response(members, from, to);
        let responder = members[to];
        let member = &mut members[from];
        if recorded > proposed {
            member.incarnations[from] = get_next_incarnation(recorded, proposed % NONCE_COUNT);
            return member.start_poll();
        }
        let Gate::Polling { ready_responders, term, min_log_position } = &mut member.gate else {
            return;
        };
        let is_ready = responder.gate == Gate::Ready
            || self.has_mutation(Mutation::ReadyBeforeCatchUp) && !responder.is_polling();
        *ready_responders =
            (*ready_responders | u8::from(is_ready) << to) & member.tally.responders;
        *term = responder.term.max(*term);
        *min_log_position = responder.log.get_position().max(*min_log_position);

        let minority = self.member_count - self.get_quorum();
        if ready_responders.count_ones() as usize > minority
            || self.is_restart_quorum(from, member.tally)
        {
            let (term, min_log_position) = (*term, *min_log_position);
            self.complete_poll(member, term, min_log_position);
        }
    }

    fn is_restart_quorum(&self, poller: usize, tally: Tally) -> bool {
        let replica_sets = [(0..self.member_count as u16).map(NodeId).collect()];
        let has_answered = |member: NodeId| tally.contains(member.0.into());
        is_restart_quorum(NodeId(poller as u16), &replica_sets, (0, 0), has_answered)
    }

    fn complete_poll<L: Positioned>(
        &self,
        member: &mut Member<L>,
        term: u8,
        min_log_position: (u8, u8),
    ) {
        member.observe_term(term);
        member.has_voted |= !self.has_mutation(Mutation::NoTermAdoption);
        merge_incarnations(&mut member.incarnations, &member.tally.incarnations);
        member.tally = Tally::default();
        let min_log_position =
            if self.has_mutation(Mutation::NoMinLogPosition) { (0, 0) } else { min_log_position };
        member.gate = Gate::CatchingUp { min_log_position };
    }

    /// Returns whether `from` has won its election.
    pub fn request_vote<L: Positioned>(
        &self,
        members: &mut [Member<L>],
        from: usize,
        to: usize,
        is_response_lost: bool,
    ) -> bool {
        let candidate = members[from];
        let voter = &mut members[to];
        voter.observe_term(candidate.term);
        if voter.term > candidate.term || voter.has_voted || !voter.can_support(candidate.log) {
            return false;
        }
        voter.has_voted = true;
        let is_elected =
            !is_response_lost && self.count_response(members, from, to) >= self.get_quorum();
        if is_elected {
            (members[from].role, members[from].tally) = (Role::Leader, Tally::default());
        }
        is_elected
    }
}
