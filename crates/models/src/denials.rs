//! Lane reports on one message, by storage nodes that cannot search the lane themselves.
//!
//! A block is certified once a majority holds it, and a rollback voids any others. A reporter fixes
//! its last block when the query arrives, and asks validators about that block. One validator
//! confirms every absence. The honest ones may lag, and have any part of their index.

use stateright::{Model, Property};

/// Name of the property that no quorum denies a message that was certified before the query.
pub const STORED_MESSAGES_ARE_REPORTED: &str = "no stored message is denied";
/// Name of the property that a message which a quorum reports as expired never gets a slot.
pub const EXPIRY_IS_FINAL: &str = "an expired message never gets a slot";

/// A rule to remove from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// One validator's answer suffices.
    NoSecondValidator,
    /// A validator answers although its log ends before the block.
    LaggingValidator,
    /// A validator answers from an index that it is still rebuilding.
    IncompleteIndex,
    /// The reporter names the block only by its height.
    NoRoot,
    /// A validator answers about an uncertified block.
    UncertifiedAnswer,
    /// The reporter fixes the last block whose certificate it has.
    LastCertifiedBlock,
    /// The reporter reads the block time when it signs.
    TimeAtSigning,
    /// Reports of half of the nodes are a quorum.
    NoMajority,
}

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct DenialModel {
    /// Storage nodes that vote and report.
    pub node_count: usize,
    /// Length of the lane.
    pub max_height: usize,
    /// The removed rule, if any.
    pub mutation: Option<Mutation>,
}

/// What a block means for the message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Block {
    Unrelated,
    Message,
    /// Its time is above the message's expiry, and so is that of every later block.
    Expiry,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Report {
    #[default]
    Unrequested,
    /// The reporter waits for answers about the last block of this log.
    Fixed(Vec<Block>),
    Absent {
        is_expired: bool,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    /// The blocks that it holds, which stand for their root.
    log: Vec<Block>,
    report: Report,
}

/// One state of the lane and of one query.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// Sorted after each step, so that states that differ only in names are explored once.
    nodes: Vec<Node>,
    /// The lane leader's log.
    lane: Vec<Block>,
    certified_height: usize,
    /// Once the client has chosen its nonce: whether the message was certified then.
    was_stored: Option<bool>,
}

impl State {
    fn get_certified_blocks(&self) -> &[Block] {
        &self.lane[..self.certified_height]
    }

    fn has_expired_report(&self) -> bool {
        self.nodes.iter().any(|node| node.report == Report::Absent { is_expired: true })
    }
}

/// One step of the model. Nodes are renamed after each step, so an index is valid for one step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    BuildBlock(Block),
    /// The node replaces any void blocks, and takes the lane's next one.
    Append {
        node: usize,
    },
    RollBack,
    ChooseNonce,
    /// The query arrives, or the node starts again because its block is void.
    FixBlock {
        node: usize,
    },
    SignAbsence {
        node: usize,
    },
}

fn count_common_blocks(first: &[Block], second: &[Block]) -> usize {
    first.iter().zip(second).take_while(|(first, second)| first == second).count()
}

impl DenialModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// Returns whether the validators may confirm that the message is absent up to `fixed`.
    fn is_absence_confirmed(&self, state: &State, fixed: &[Block]) -> bool {
        let log = if self.has_mutation(Mutation::UncertifiedAnswer) {
            &state.lane
        } else {
            state.get_certified_blocks()
        };
        let confirms_honestly = |known: &[Block]| {
            let has_block = match self.mutation {
                Some(Mutation::LaggingValidator) => true,
                Some(Mutation::NoRoot) => known.len() >= fixed.len(),
                _ => known.starts_with(fixed),
            };
            has_block
                && (!known.contains(&Block::Message)
                    || self.has_mutation(Mutation::IncompleteIndex))
        };
        self.has_mutation(Mutation::NoSecondValidator)
            || (0..=log.len()).any(|height| confirms_honestly(&log[..height]))
    }

    fn is_denied(&self, state: &State) -> bool {
        let is_absent = |node: &&Node| matches!(node.report, Report::Absent { .. });
        state.nodes.iter().filter(is_absent).count()
            >= self.node_count / 2 + usize::from(!self.has_mutation(Mutation::NoMajority))
    }
}

impl Model for DenialModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { nodes: vec![Node::default(); self.node_count], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        // An unrelated block matters only before the message and its expiry.
        let blocks: &[Block] = match state.lane.last() {
            _ if state.lane.len() == self.max_height => &[],
            None | Some(Block::Unrelated) => &[Block::Unrelated, Block::Message, Block::Expiry],
            Some(Block::Message) => &[Block::Expiry],
            Some(Block::Expiry) => &[],
        };
        actions.extend(blocks.iter().copied().map(Action::BuildBlock));
        actions.push(Action::RollBack);
        if state.was_stored.is_none() {
            actions.push(Action::ChooseNonce);
        }
        for (node, value) in state.nodes.iter().enumerate() {
            actions.push(Action::Append { node });
            let can_fix = match &value.report {
                Report::Unrequested => state.was_stored.is_some(),
                Report::Fixed(fixed) => !state.lane.starts_with(fixed),
                Report::Absent { .. } => false,
            };
            if can_fix {
                actions.push(Action::FixBlock { node });
            }
            if matches!(&value.report, Report::Fixed(fixed) if self.is_absence_confirmed(state, fixed))
            {
                actions.push(Action::SignAbsence { node });
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::BuildBlock(block) => state.lane.push(block),
            Action::Append { node } => {
                let height = count_common_blocks(&state.nodes[node].log, &state.lane) + 1;
                state.nodes[node].log = state.lane.get(..height)?.to_vec();
                let holders =
                    state.nodes.iter().filter(|node| node.log.starts_with(&state.lane[..height]));
                if holders.count() > self.node_count / 2 {
                    state.certified_height = state.certified_height.max(height);
                }
            }
            Action::RollBack => state.lane.truncate(state.certified_height),
            Action::ChooseNonce => {
                state.was_stored = Some(state.get_certified_blocks().contains(&Block::Message))
            }
            Action::FixBlock { node } => {
                let node = &mut state.nodes[node];
                // The certificate of a node's last block may be on its way.
                let skipped_count = usize::from(self.has_mutation(Mutation::LastCertifiedBlock));
                let height = node.log.len().saturating_sub(skipped_count);
                node.report = Report::Fixed(node.log[..height].to_vec());
            }
            Action::SignAbsence { node } => {
                let node = &mut state.nodes[node];
                let Report::Fixed(fixed) = &node.report else { return None };
                let log =
                    if self.has_mutation(Mutation::TimeAtSigning) { &node.log } else { fixed };
                node.report = Report::Absent { is_expired: log.contains(&Block::Expiry) };
            }
        }
        state.nodes.sort_unstable();
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(STORED_MESSAGES_ARE_REPORTED, |model: &Self, state: &State| {
                !(model.is_denied(state) && state.was_stored == Some(true))
            }),
            Property::always(EXPIRY_IS_FINAL, |model: &Self, state: &State| {
                !(model.is_denied(state)
                    && state.has_expired_report()
                    && state.get_certified_blocks().contains(&Block::Message))
            }),
            Property::sometimes("a quorum reports the expiry", |model: &Self, state: &State| {
                model.is_denied(state) && state.has_expired_report()
            }),
        ]
    }
}
