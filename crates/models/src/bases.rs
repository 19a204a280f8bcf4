//! An empty member that starts from a base: a certified cut, and a lane without its archived blocks.
//!
//! Cut `h` covers block `h`, which is also one file. [`crate::cuts`] shows that certified cuts are final,
//! so a log is a height here. [`crate::archive`] covers the versions of a file, which a larger or smaller
//! tier needs. A member that replaces another equals a lost disk.

use stateright::{Model, Property};

/// Name of the property that each certified cut and its block can be read.
pub const HISTORY_SURVIVES: &str = "the history survives tolerated disk losses";
/// Name of the property that a certificate's voters have every block that the archive lacks.
pub const VOTERS_HOLD_BLOCKS: &str = "voters hold the blocks above the archive";

/// A rule to remove from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A lane's base may be at any certified block.
    BaseAboveArchive,
    /// A member stores further cuts before it has the blocks between its lane's base and its cut.
    VoteBeforeBlocks,
    /// A member is ready without the cuts below its base.
    ReadyBeforeCuts,
    /// A member is ready without its fragments of the blocks below its base.
    ReadyBeforeFragments,
    /// A base may replace a log that only lags.
    LaggingMemberTakesBase,
}

/// The bounds of one check. Disks are lost, rolled back and restored any number of times.
#[derive(Clone, Copy, Debug)]
pub struct BaseModel {
    /// An odd number, so that a file needs the fragments of a majority, and is complete with all.
    pub member_count: usize,
    /// At most 8.
    pub max_height: u8,
    /// The removed rule, if any.
    pub mutation: Option<Mutation>,
}

/// The sets have bit `h - 1` for height `h`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    last_height: u8,
    cuts: u8,
    blocks: u8,
    fragments: u8,
    /// The blocks up to it count as deleted.
    deleted_height: u8,
    /// Whether its disk counts as lost.
    is_refilling: bool,
}

/// One state of the members' disks.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    /// Sorted after each step, so that states that differ only in names are explored once.
    members: Vec<Member>,
    certified_height: u8,
    archived_height: u8,
    /// History variable: a certificate has had a voter without an unarchived block.
    has_unsafe_vote: bool,
}

/// One step of the model. Members are renamed after each step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    AppendCut(usize),
    Certify,
    StoreFragment(usize),
    CompleteFile,
    DeleteBlock(usize),
    LoseDisk(usize),
    RollBackDisk {
        member: usize,
        height: u8,
    },
    /// Every member gets a backup of that many cuts, which has all their blocks and no fragment.
    RestoreTier(u8),
    TakeBase {
        member: usize,
        lane_height: u8,
    },
    FetchBlock(usize),
    BackfillCut(usize),
    BecomeReady(usize),
}

/// Returns the set of the heights from 1 to `height`.
fn build_prefix(height: u8) -> u8 {
    ((1_u16 << height) - 1) as u8
}

/// Returns the set with only the lowest height of `heights`, if there is one.
fn find_first(heights: u8) -> Option<u8> {
    (heights != 0).then(|| 1 << heights.trailing_zeros())
}

impl Member {
    fn list_missing_blocks(&self) -> u8 {
        build_prefix(self.last_height) & !build_prefix(self.deleted_height) & !self.blocks
    }
}

impl State {
    fn count_members(&self, is_match: impl Fn(&Member) -> bool) -> usize {
        self.members.iter().filter(|member| is_match(member)).count()
    }

    fn has_majority(&self, is_match: impl Fn(&Member) -> bool) -> bool {
        self.count_members(is_match) > self.members.len() / 2
    }

    fn can_read_block(&self, bit: u8) -> bool {
        self.count_members(|member| member.blocks & bit != 0) > 0
            || self.has_majority(|member| member.fragments & bit != 0)
    }

    fn can_read_cut(&self, bit: u8) -> bool {
        self.count_members(|member| member.cuts & bit != 0) > 0
    }

    fn is_redundant(&self, bit: u8) -> bool {
        self.members.iter().all(|member| member.fragments & bit != 0)
    }
}

impl BaseModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn can_become_ready(&self, state: &State, member: &Member) -> bool {
        let deleted = build_prefix(member.deleted_height.min(state.archived_height));
        member.last_height >= state.certified_height
            && member.list_missing_blocks() == 0
            && (member.cuts == build_prefix(member.last_height)
                || self.has_mutation(Mutation::ReadyBeforeCuts))
            && (member.fragments & deleted == deleted
                || self.has_mutation(Mutation::ReadyBeforeFragments))
    }

    /// Returns the member after one of its own steps, if that is enabled.
    fn update_member(&self, state: &State, mut member: Member, action: Action) -> Option<Member> {
        let certified = build_prefix(state.certified_height);
        match action {
            Action::AppendCut(_) => {
                let bit = 1 << member.last_height;
                let is_enabled = member.last_height
                    < self.max_height.min(state.certified_height + 1)
                    && (bit & certified == 0
                        || state.can_read_cut(bit) && state.can_read_block(bit))
                    && (member.list_missing_blocks() == 0
                        || self.has_mutation(Mutation::VoteBeforeBlocks));
                is_enabled.then_some(())?;
                (member.cuts, member.blocks) = (member.cuts | bit, member.blocks | bit);
                member.last_height += 1;
            }
            Action::StoreFragment(_) => {
                let started = build_prefix(state.archived_height + 1) & certified;
                let bit = find_first(started & !member.fragments)?;
                member.fragments |= Some(bit).filter(|bit| state.can_read_block(*bit))?;
            }
            Action::DeleteBlock(_) => {
                let bit = 1 << member.deleted_height;
                let max_height = state.archived_height.min(member.last_height);
                (member.deleted_height < max_height && state.is_redundant(bit)).then_some(())?;
                (member.blocks, member.deleted_height) =
                    (member.blocks & !bit, member.deleted_height + 1);
            }
            Action::LoseDisk(_) => member = Member { is_refilling: true, ..Member::default() },
            Action::RollBackDisk { height, .. } => {
                (height < member.last_height).then_some(())?;
                let kept = build_prefix(height);
                (member.cuts, member.blocks) = (member.cuts & kept, member.blocks & kept);
                (member.last_height, member.fragments) = (height, member.fragments & kept);
                member.deleted_height = member.deleted_height.min(height);
                member.is_refilling = true;
            }
            Action::TakeBase { lane_height, .. } => {
                let is_lagging = member.last_height < state.certified_height;
                let may_replace = self.has_mutation(Mutation::LaggingMemberTakesBase);
                (is_lagging && (may_replace || member.is_refilling && member.last_height == 0))
                    .then_some(())?;
                (member.last_height, member.deleted_height) = (state.certified_height, lane_height);
                (member.cuts, member.blocks) = (1 << (state.certified_height - 1), 0);
            }
            Action::FetchBlock(_) => {
                let bit = find_first(member.list_missing_blocks())?;
                member.blocks |= Some(bit).filter(|bit| state.can_read_block(*bit))?;
            }
            Action::BackfillCut(_) => {
                let bit = find_first(build_prefix(member.last_height) & !member.cuts)?;
                member.cuts |= Some(bit).filter(|bit| state.can_read_cut(*bit))?;
            }
            Action::BecomeReady(_) => member.is_refilling &= !self.can_become_ready(state, &member),
            Action::Certify | Action::CompleteFile | Action::RestoreTier(_) => return None,
        }
        Some(member)
    }
}

impl Model for BaseModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let members = vec![Member::default(); self.member_count];
        vec![State { members, certified_height: 0, archived_height: 0, has_unsafe_vote: false }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Certify, CompleteFile]);
        actions.extend((1..=state.certified_height).map(RestoreTier));
        let max_lane_height = match self.has_mutation(Mutation::BaseAboveArchive) {
            true => state.certified_height,
            false => state.archived_height,
        };
        for member in 0..self.member_count {
            let steps = [
                AppendCut,
                StoreFragment,
                DeleteBlock,
                LoseDisk,
                FetchBlock,
                BackfillCut,
                BecomeReady,
            ];
            actions.extend(steps.map(|step| step(member)));
            actions.extend((1..self.max_height).map(|height| RollBackDisk { member, height }));
            actions
                .extend((0..=max_lane_height).map(|lane_height| TakeBase { member, lane_height }));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        use Action::*;
        let mut state = previous.clone();
        match action {
            Certify => {
                let is_voter = |member: &Member| member.last_height > previous.certified_height;
                state.has_majority(is_voter).then_some(())?;
                state.certified_height += 1;
                let unarchived =
                    build_prefix(state.certified_height) & !build_prefix(state.archived_height);
                let lacks_block =
                    |member: &Member| is_voter(member) && unarchived & !member.blocks != 0;
                state.has_unsafe_vote |= state.count_members(lacks_block) > 0;
            }
            CompleteFile => {
                state.is_redundant(1 << state.archived_height).then_some(())?;
                state.archived_height += 1;
            }
            RestoreTier(last_height) => {
                let cuts = build_prefix(last_height);
                state.members.fill(Member { last_height, cuts, blocks: cuts, ..Member::default() });
                state.certified_height = last_height;
                state.archived_height = state.archived_height.min(last_height);
            }
            AppendCut(index)
            | StoreFragment(index)
            | DeleteBlock(index)
            | LoseDisk(index)
            | RollBackDisk { member: index, .. }
            | TakeBase { member: index, .. }
            | FetchBlock(index)
            | BackfillCut(index)
            | BecomeReady(index) => {
                state.members[index] =
                    self.update_member(previous, state.members[index], action)?;
            }
        }
        state.members.sort_unstable();
        (!state.has_majority(|member| member.is_refilling) && state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(HISTORY_SURVIVES, |_, state: &State| {
                (0..state.certified_height)
                    .all(|index| state.can_read_cut(1 << index) && state.can_read_block(1 << index))
            }),
            Property::always(VOTERS_HOLD_BLOCKS, |_, state: &State| !state.has_unsafe_vote),
            Property::sometimes(
                "a member votes without the first cut and block",
                |model: &Self, state: &State| {
                    state.members.iter().any(|member| {
                        member.last_height > state.certified_height
                            && (member.blocks | member.fragments) & 1 == 0
                            && (member.cuts & 1 == 0 || model.max_height < 3)
                    })
                },
            ),
        ]
    }
}
