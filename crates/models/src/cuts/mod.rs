//! Cuts and generations on top of elections and the restart gate, for one data lane.
//!
//! Member 0 starts as the cut leader of term 1, in a certified generation. Polls, election votes and votes
//! work as in [`crate::gate`]. Appends and pushed blocks stay in the network for ever. Each write is
//! a step of its own, so a restart can come between a cut's blocks and the cut. [`crate::premises`]
//! covers what needs a second lane.
//!
//! A member may take a lane's archive base instead of the blocks up to it. It cannot compare a cut
//! with blocks below that base, and cannot remove them. It votes and campaigns without waiting for
//! the base's record, which covers a member that does wait.

mod state;

use stateright::{Model, Property};
use veract_protocol::{GenerationNumber, Term};

use crate::gate::{
    self, ONE_LEADER_PER_TERM,
    member::{Gate, GateRules, Member, NONCE_COUNT, Role, Tally},
};
use state::{Block, Cut, History, Id, Logs};
pub use state::{MAX_TERM, State};

/// Name of the property that every later cut covers the blocks of a certified one.
pub const CERTIFIED_BLOCKS_SURVIVE: &str = "certified blocks survive";
/// Name of the property that a majority stores each certified block, or has lost its disk.
pub const CERTIFIED_BLOCKS_ARE_STORED: &str = "certified blocks are stored";
/// Name of the property that a generation and a height identify at most one block.
pub const BLOCKS_ARE_UNIQUE: &str = "a generation has one block per height";
/// Name of the property that a rollback on which a lane leader has built is never reversed.
pub const BASES_ARE_FINAL: &str = "the base of a working generation is final";
/// Name of the property that no member has to remove a block of its archive base.
pub const ARCHIVE_BASES_STAY: &str = "no archive base is truncated";

/// A rule to remove from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A Start's base is the last certificate that its leader formed or began with.
    BaseIsLastCertificate,
    /// A lane leader works as soon as its Start is in its log.
    NoStartCertificate,
    /// Replicas also vote for cuts of earlier terms.
    VoteForEarlierTerm,
    /// A replica appends a cut before its blocks.
    CutBeforeBlocks,
    /// A pushed block replaces the blocks with which it conflicts.
    PushTruncates,
    /// A restarted lane leader resumes its selection.
    NoIncarnation,
    /// A lane leader resumes its generation when the Start that ended it is lost.
    NoRetirement,
    /// The number of a generation is that of its predecessor plus 1.
    NumberWithoutTerm,
    /// A restarted member participates at once.
    NoGate,
    /// A cut of a deposed leader replaces the blocks of an archive base with which it conflicts.
    CutTruncatesArchiveBase,
    /// A leader or a candidate takes an archive base.
    LeaderTakesArchiveBase,
    /// Member 2 keeps an archive base of height 1 from an earlier epoch, and votes.
    AbandonedArchiveBaseVotes,
    /// A rule of the restart gate, other than the whole gate.
    Gate(gate::Mutation),
}

/// What a restarting member finds on its disk. Its write-ahead log orders cuts after their blocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    /// Everything that it wrote.
    Intact,
    /// Everything but the blocks above its last cut, which it need not have synced.
    Unsynced,
    /// Everything but its last cut and the blocks that only this cut covers.
    Truncated,
    /// Nothing.
    Empty,
}

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct CutModel {
    /// 3 or 5. One disk of 3, or two of 5, may be rolled back at once.
    pub member_count: usize,
    /// The member that leads the lane in the first generation.
    pub first_lane_leader: u8,
    /// Blocks that lane leaders build.
    pub max_block_count: usize,
    /// Generations after the first.
    pub max_start_count: usize,
    /// Campaigns after the initial election. Terms end at [`MAX_TERM`].
    pub max_campaign_count: u8,
    /// At most 3.
    pub max_restart_count: u8,
    /// Archive bases that members take. Each may end at any certified block.
    pub max_archive_base_count: u8,
    /// The states in which a disk may return.
    pub disks: &'static [Disk],
    /// The removed rule, if any.
    pub mutation: Option<Mutation>,
}

/// How far a follower gets with an append.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Progress {
    /// It has truncated its logs and stored the cut's blocks, but not the cut.
    Deferred,
    Stored,
    Voted,
}

/// One step of the model. Cuts and blocks are numbered in the order of their creation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Restart { member: usize, disk: Disk },
    Poll { from: usize, to: usize },
    RepeatPoll { member: usize },
    PassGate { member: usize },
    Campaign { member: usize },
    RequestVote { from: usize, to: usize },
    BuildBlock { member: usize },
    Push { block: u8, to: usize },
    ProposeCut { leader: usize },
    Start { leader: usize, lane_leader: usize },
    Append { term: u8, cut: u8, to: usize, progress: Progress },
    TakeArchiveBase { member: usize, block: u8 },
}

impl CutModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn get_rules(&self) -> GateRules {
        let mutation = match self.mutation {
            Some(Mutation::Gate(mutation)) => Some(mutation),
            _ => None,
        };
        GateRules { member_count: self.member_count, mutation }
    }

    fn restart_member(&self, state: &mut State, index: usize, disk: Disk) -> Option<()> {
        let start_count = state.members[index].log.start_count + 1;
        match disk {
            Disk::Truncated => {
                state.set_cut_log(index, state.cuts.get(state.members[index].log.cut).parent)
            }
            Disk::Empty => state.members[index] = Member::default(),
            Disk::Intact | Disk::Unsynced => {}
        }
        let (head, member) = (state.get_last_cut(index).head, &mut state.members[index]);
        if disk != Disk::Intact && state.blocks.starts_with(member.log.lane, head) {
            let base = member.log.archive_base;
            member.log.lane = if state.blocks.starts_with(base, head) { base } else { head };
        }
        member.log = Logs { start_count, latest_start: 0, tallied_cut: 0, ..member.log };
        member.is_rolled_back |= matches!(disk, Disk::Truncated | Disk::Empty);
        member.restart(index, NONCE_COUNT / 2 - state.restart_count);
        if self.has_mutation(Mutation::NoGate) {
            member.gate = Gate::Ready;
        }
        state.restart_count += 1;
        let rolled_back_count = state.members.iter().filter(|member| member.is_rolled_back).count();
        (rolled_back_count <= self.member_count / 2).then_some(())
    }

    fn append_own_cut(state: &mut State, leader: usize, cut: Cut) {
        let Member { term, log, .. } = state.members[leader];
        let id = state.cuts.append(log.cut, Cut { term, ..cut });
        state.set_cut_log(leader, id);
        state.leader_logs[usize::from(term)] = Some(id);
    }

    fn start_term(state: &mut State, leader: usize) {
        let term = usize::from(state.members[leader].term);
        state.has_duplicate_leader |= state.leader_logs[term].is_some();
        Self::append_own_cut(state, leader, state.get_last_cut(leader));
    }

    fn start_generation(&self, state: &mut State, leader: usize, lane_leader: usize) {
        let (previous, Member { term, log, .. }) =
            (state.get_last_cut(leader), state.members[leader]);
        let mut base = previous.head;
        if self.has_mutation(Mutation::BaseIsLastCertificate) {
            let is_known =
                |id: &Id| state.is_certified(*id) && state.cuts.get(*id).value.term == term;
            base = state
                .cuts
                .get(state.cuts.list_prefixes(log.cut).find(is_known).unwrap_or(0))
                .value
                .head;
        }
        let generation = if self.has_mutation(Mutation::NumberWithoutTerm) {
            previous.generation + 1
        } else {
            GenerationNumber(previous.generation).compute_next(Term(term.into())).0
        };
        let head = state.blocks.append(base, Block { generation, is_start: true });
        self.store_head(state, leader, head);
        let incarnation = state.members[lane_leader].log.start_count;
        let lane_leader = lane_leader as u8;
        Self::append_own_cut(
            state,
            leader,
            Cut { term, head, generation, lane_leader, incarnation },
        );
    }

    /// Makes the lane log of `member` hold `head`, in place of any conflicting blocks.
    fn store_head(&self, state: &mut State, member: usize, head: Id) {
        let log = state.members[member].log;
        if state.blocks.starts_with(log.lane, head) {
            return;
        }
        state.has_truncated_archive_base |= !state.blocks.starts_with(head, log.archive_base);
        state.members[member].log.lane = head;
        let start =
            state.blocks.list_prefixes(head).find(|id| state.blocks.get(*id).value.is_start);
        let is_later =
            |start: &Id| state.get_generation(*start) > state.get_generation(log.latest_start);
        state.members[member].log.latest_start = start.filter(is_later).unwrap_or(log.latest_start);
    }

    /// Gets the blocks of a cut that ends at `head`, except those that an archive base stands for.
    fn fetch_blocks(&self, state: &mut State, member: usize, head: Id) -> Option<()> {
        let (base, height) =
            (state.members[member].log.archive_base, state.blocks.get(head).height);
        if self.has_mutation(Mutation::AbandonedArchiveBaseVotes) && member == 2 && height == 1 {
            return Some(());
        }
        if !state.blocks.starts_with(head, base)
            && !self.has_mutation(Mutation::CutTruncatesArchiveBase)
        {
            return (height <= state.blocks.get(base).height).then_some(());
        }
        // Any replica serves blocks by root.
        let mut holders = state.members[..self.member_count].iter();
        holders.any(|holder| state.blocks.starts_with(holder.log.lane, head)).then_some(())?;
        self.store_head(state, member, head);
        Some(())
    }

    fn receive_append(
        &self,
        state: &mut State,
        term: u8,
        cut: Id,
        to: usize,
        progress: Progress,
    ) -> Option<()> {
        state.members[to].follow_leader(term);
        let log = state.members[to].log;
        if !state.cuts.starts_with(log.cut, cut) {
            let common =
                state.cuts.list_prefixes(cut).find(|id| state.cuts.starts_with(log.cut, *id))?;
            state.set_cut_log(to, if progress == Progress::Deferred { common } else { cut });
            if progress == Progress::Deferred || !self.has_mutation(Mutation::CutBeforeBlocks) {
                self.fetch_blocks(state, to, state.cuts.get(cut).value.head)?;
            }
        }
        if progress == Progress::Voted { self.count_vote(state, term, cut, to) } else { Some(()) }
    }

    fn count_vote(&self, state: &mut State, term: u8, cut: Id, voter: usize) -> Option<()> {
        let is_signable = state.cuts.get(cut).value.term == term
            || self.has_mutation(Mutation::VoteForEarlierTerm);
        if !is_signable || state.members[voter].is_polling() || state.is_certified(cut) {
            return None;
        }
        let leader = state
            .members
            .iter()
            .position(|member| member.role == Role::Leader && member.term == term)?;
        let collector = &mut state.members[leader];
        if collector.log.tallied_cut != cut {
            (collector.log.tallied_cut, collector.tally) = (cut, Tally::default());
        }
        let rules = self.get_rules();
        if rules.count_response(&mut state.members, leader, voter) >= rules.get_quorum() {
            state.certified_cuts[usize::from(term)] |= 1 << cut;
            let collector = &mut state.members[leader];
            (collector.log.tallied_cut, collector.tally) = (0, Tally::default());
        }
        Some(())
    }

    fn is_lane_leader(&self, state: &State, index: usize) -> bool {
        let (cut, log) = (state.get_last_cut(index), state.members[index].log);
        let mut generation_cuts = state
            .cuts
            .list_prefixes(log.cut)
            .take_while(|id| state.cuts.get(*id).value.generation == cut.generation);
        let is_start_certified = generation_cuts.any(|id| state.is_certified(id));
        usize::from(cut.lane_leader) == index
            && state.get_generation(log.lane) == cut.generation
            && (cut.incarnation == log.start_count || self.has_mutation(Mutation::NoIncarnation))
            && (is_start_certified || self.has_mutation(Mutation::NoStartCertificate))
            && (state.get_generation(log.latest_start) <= cut.generation
                || self.has_mutation(Mutation::NoRetirement))
    }

    fn list_gate_actions(&self, state: &State, index: usize, actions: &mut Vec<Action>) {
        let member = &state.members[index];
        if state.restart_count < self.max_restart_count {
            actions.extend(
                self.disks.iter().map(|disk| Action::Restart { member: index, disk: *disk }),
            );
        }
        if let Gate::CatchingUp { min_log_position } = member.gate {
            let is_current =
                |id| state.is_certified(id) && state.cuts.get(id).value.term == member.term;
            if member.log.position < min_log_position {
                actions.push(Action::RepeatPoll { member: index });
            } else if state.cuts.list_prefixes(member.log.cut).any(is_current) {
                actions.push(Action::PassGate { member: index });
            }
        }
        if state.campaign_count < self.max_campaign_count
            && usize::from(member.term) < MAX_TERM
            && member.role != Role::Leader
            && member.can_support(member.log)
        {
            actions.push(Action::Campaign { member: index });
        }
        for to in (0..self.member_count).filter(|to| *to != index && !member.tally.contains(*to)) {
            if member.is_polling() {
                actions.push(Action::Poll { from: index, to });
            } else if member.role == Role::Candidate {
                actions.push(Action::RequestVote { from: index, to });
            }
        }
    }

    fn list_leader_actions(&self, state: &State, index: usize, actions: &mut Vec<Action>) {
        let block_count = state.list_built_blocks().count();
        if block_count < self.max_block_count && self.is_lane_leader(state, index) {
            actions.push(Action::BuildBlock { member: index });
        }
        let (member, cut) = (&state.members[index], state.get_last_cut(index));
        if member.role != Role::Leader {
            return;
        }
        // This may cover a start block that the deferred append of a lost Start left.
        if member.log.lane != cut.head && state.blocks.starts_with(member.log.lane, cut.head) {
            actions.push(Action::ProposeCut { leader: index });
        }
        if state.blocks.ids().len() - block_count <= self.max_start_count {
            // The selection matters only while a block can still be built.
            let choice_count =
                if block_count < self.max_block_count { self.member_count } else { 1 };
            actions.extend(
                (0..choice_count).map(|lane_leader| Action::Start { leader: index, lane_leader }),
            );
        }
    }

    fn list_archive_bases(&self, state: &State, member: usize, actions: &mut Vec<Action>) {
        let Member { role, log, .. } = state.members[member];
        if state.archive_base_count == self.max_archive_base_count
            || role != Role::Follower && !self.has_mutation(Mutation::LeaderTakesArchiveBase)
        {
            return;
        }
        let missing = state.blocks.ids().filter(|block| {
            state.is_block_certified(*block) && !state.blocks.starts_with(log.lane, *block)
        });
        actions.extend(missing.map(|block| Action::TakeArchiveBase { member, block }));
    }

    fn list_deliveries(&self, state: &State, to: usize, actions: &mut Vec<Action>) {
        let receiver = &state.members[to];
        for block in state.list_built_blocks().filter(|block| *block != receiver.log.lane) {
            let is_continuation = state.get_generation(block)
                == state.get_generation(receiver.log.lane)
                && state.blocks.starts_with(block, receiver.log.lane);
            let is_conflict = !state.blocks.are_consistent(block, receiver.log.lane);
            if is_continuation || is_conflict && self.has_mutation(Mutation::PushTruncates) {
                actions.push(Action::Push { block, to });
            }
        }
        for term in receiver.term + u8::from(receiver.role == Role::Leader)..=MAX_TERM as u8 {
            let Some(log) = state.leader_logs[usize::from(term)] else { continue };
            for cut in state.cuts.list_prefixes(log) {
                let steps: &[_] = if !state.cuts.starts_with(receiver.log.cut, cut) {
                    &[Progress::Deferred, Progress::Stored, Progress::Voted]
                } else if cut == 0 {
                    &[Progress::Stored]
                } else if !state.is_certified(cut) {
                    &[Progress::Voted]
                } else {
                    &[]
                };
                actions.extend(steps.iter().map(|&progress| Action::Append {
                    term,
                    cut,
                    to,
                    progress,
                }));
            }
        }
    }
}

impl Model for CutModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let generation = GenerationNumber::MIN.0;
        let lane_leader = self.first_lane_leader;
        let mut state = State {
            members: Default::default(),
            blocks: History::new(Block { generation, is_start: true }),
            cuts: History::new(Cut { term: 1, head: 0, generation, lane_leader, incarnation: 0 }),
            leader_logs: std::array::from_fn(|term| (term == 1).then_some(0)),
            certified_cuts: std::array::from_fn(|term| (term == 1).into()),
            restart_count: 0,
            campaign_count: 0,
            archive_base_count: 0,
            has_duplicate_leader: false,
            has_truncated_archive_base: false,
        };
        for index in 0..self.member_count {
            (state.members[index].term, state.members[index].has_voted) = (1, true);
            state.set_cut_log(index, 0);
        }
        state.members[0].role = Role::Leader;
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for member in 0..self.member_count {
            self.list_gate_actions(state, member, actions);
            self.list_leader_actions(state, member, actions);
            self.list_deliveries(state, member, actions);
            self.list_archive_bases(state, member, actions);
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Restart { member, disk } => self.restart_member(&mut state, member, disk)?,
            Action::Poll { from, to } => {
                self.get_rules().poll_member(&mut state.members, from, to, false)
            }
            Action::RepeatPoll { member } => state.members[member].start_poll(),
            Action::PassGate { member } => {
                let member = &mut state.members[member];
                (member.gate, member.is_rolled_back) = (Gate::Ready, false);
            }
            Action::Campaign { member } => {
                state.campaign_count += 1;
                state.members[member].start_campaign();
            }
            Action::RequestVote { from, to } => {
                if self.get_rules().request_vote(&mut state.members, from, to, false) {
                    Self::start_term(&mut state, from);
                }
            }
            Action::BuildBlock { member } => {
                let block =
                    Block { generation: state.get_last_cut(member).generation, is_start: false };
                let log = &mut state.members[member].log;
                log.lane = state.blocks.append(log.lane, block);
            }
            Action::Push { block, to } => state.members[to].log.lane = block,
            Action::ProposeCut { leader } => {
                let cut =
                    Cut { head: state.members[leader].log.lane, ..state.get_last_cut(leader) };
                Self::append_own_cut(&mut state, leader, cut);
            }
            Action::Start { leader, lane_leader } => {
                self.start_generation(&mut state, leader, lane_leader)
            }
            Action::Append { term, cut, to, progress } => {
                self.receive_append(&mut state, term, cut, to, progress)?
            }
            Action::TakeArchiveBase { member, block } => {
                self.store_head(&mut state, member, block);
                state.members[member].log.archive_base = block;
                state.archive_base_count += 1;
            }
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(CERTIFIED_BLOCKS_SURVIVE, |_, state: &State| {
                state.do_certified_blocks_survive()
            }),
            Property::always(CERTIFIED_BLOCKS_ARE_STORED, |model: &Self, state: &State| {
                state.has_stored_certified_blocks(model.member_count)
            }),
            Property::always(BLOCKS_ARE_UNIQUE, |_, state: &State| state.has_unique_blocks()),
            Property::always(BASES_ARE_FINAL, |_, state: &State| state.has_final_bases()),
            Property::always(ONE_LEADER_PER_TERM, |_, state: &State| !state.has_duplicate_leader),
        ];
        if self.max_archive_base_count > 0 {
            properties.extend([
                Property::always(ARCHIVE_BASES_STAY, |_, state: &State| {
                    !state.has_truncated_archive_base
                }),
                Property::sometimes("an archive base is ahead of its log", |_, state: &State| {
                    state.members.iter().any(|member| {
                        let head = state.cuts.get(member.log.cut).value.head;
                        !state.blocks.starts_with(head, member.log.archive_base)
                    })
                }),
            ]);
        }
        if self.max_start_count > 0 {
            properties.push(Property::sometimes("a rollback voids a block", |_, state: &State| {
                state.has_cut_and_block(|cut, block| !state.blocks.are_consistent(cut.head, block))
            }));
        }
        if self.max_campaign_count > 0 {
            properties.push(Property::sometimes(
                "a new cut leader continues a generation",
                |_, state: &State| {
                    state.has_cut_and_block(|cut, block| {
                        cut.term > 1
                            && cut.head == block
                            && cut.generation == GenerationNumber::MIN.0
                    })
                },
            ));
        }
        properties
    }
}
