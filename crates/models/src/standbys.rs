//! The stored snapshots of one lane, which standbys and new validators take from their peers.
//!
//! A snapshot is true or false as a whole. Any node may be a validator, a standby or neither at any time,
//! which covers every change of members. One more node is Byzantine, and offers any snapshot.
//! [`crate::validators`] covers what a validator signs with its state.

use stateright::{Model, Property};

/// Name of the property that each honest validator has the state of the certified log.
pub const VALIDATORS_HAVE_TRUE_STATES: &str = "each honest validator has the true state";
/// Name of the property that a refresh keeps a node able to start without reading lost blocks.
pub const REFRESH_KEEPS_START: &str = "no refresh replaces a later snapshot";

/// A rule to remove from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A node stores a snapshot that only one source has offered.
    NoSecondSource,
    /// It stores the later of two snapshots without comparing them.
    NoComparison,
    /// It compares snapshots that are not of its own log's blocks.
    NoRootCheckOfSources,
    /// It starts from its own snapshot although a recovery has ended that history.
    NoRootCheckAtStart,
    /// It replaces its own snapshot by an earlier one.
    EarlierSnapshotReplacesLater,
}

/// The bounds of one check. Disks are lost and rolled back any number of times.
#[derive(Clone, Copy, Debug)]
pub struct StandbyModel {
    /// The honest ones.
    pub node_count: usize,
    pub max_height: u8,
    /// Whether the loss of blocks may be accepted. After it a node trusts an only source, so there is no
    /// Byzantine node then.
    pub has_accepted_loss: bool,
    /// The removed rule, if any.
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Snapshot {
    height: u8,
    /// A recovery has replaced one of its blocks.
    is_abandoned: bool,
    is_false: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    snapshot: Snapshot,
    /// Whether a validator's state is true. Other nodes have none.
    is_state_true: Option<bool>,
}

/// One state of the lane and the honest nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// Sorted after each step, so that states that differ only in names are explored once.
    nodes: Vec<Node>,
    height: u8,
    /// No replay from below it is possible.
    lost_height: u8,
    /// The greatest height of an abandoned history, which an old disk may have a snapshot of.
    abandoned_height: u8,
    /// History variable for the property.
    has_lost_start: bool,
}

/// One step of the model. Nodes are renamed after each step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    AppendBlock,
    AcceptLoss,
    /// A recovery keeps that many blocks, and all nodes restart.
    Recover(u8),
    WriteSnapshot(usize),
    /// A standby or a new validator has downloaded these, the earlier one first.
    Refresh(usize, [Snapshot; 2]),
    BecomeValidator(usize),
    BecomeOpaque(usize),
    /// The disk returns to a snapshot that an honest node can have had. Height 0 is an empty disk.
    RollBackDisk(usize, Snapshot),
}

impl StandbyModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    fn list_refreshes(&self, state: &State, node: usize, actions: &mut Vec<Action>) {
        let peers = state.nodes.iter().enumerate().filter(|(index, _)| *index != node);
        let mut offers = Vec::from_iter(peers.map(|(index, peer)| (index, peer.snapshot)));
        for height in (1..=state.height).filter(|_| !self.has_accepted_loss) {
            let build_offer = |is_false| Snapshot { height, is_abandoned: false, is_false };
            offers.extend([false, true].map(|is_false| (self.node_count, build_offer(is_false))));
        }
        let trusts_one = state.lost_height > 0 || self.has_mutation(Mutation::NoSecondSource);
        for (first_source, first) in &offers {
            let seconds = offers.iter().filter(|(source, second)| match source == first_source {
                true => trusts_one && second == first,
                false => first.height <= second.height,
            });
            actions.extend(seconds.map(|(_, second)| Action::Refresh(node, [*first, *second])));
        }
    }

    /// Returns the snapshot that a node with `own` stores after it has downloaded two.
    fn compare_snapshots(
        &self,
        state: &State,
        own: Snapshot,
        [first, second]: [Snapshot; 2],
    ) -> Option<Snapshot> {
        let is_of_log = |snapshot: Snapshot| {
            (1..=state.height).contains(&snapshot.height)
                && (!snapshot.is_abandoned || self.has_mutation(Mutation::NoRootCheckOfSources))
        };
        let is_wrong = |snapshot: Snapshot| snapshot.is_false || snapshot.is_abandoned;
        // The blocks between may overwrite what is wrong in the first.
        let may_agree =
            is_wrong(first) || !is_wrong(second) || self.has_mutation(Mutation::NoComparison);
        let is_later = own.is_abandoned
            || own.height < second.height
            || self.has_mutation(Mutation::EarlierSnapshotReplacesLater);
        let can_replay = first.height >= state.lost_height || second.height < state.lost_height;
        // It is stored with the root of the node's own log.
        let stored = Snapshot { is_abandoned: false, is_false: is_wrong(second), ..second };
        (is_of_log(first) && is_of_log(second) && can_replay && may_agree && is_later)
            .then_some(stored)
    }

    /// Returns the snapshot from which `node` replays, if no lost block follows it.
    fn find_start(&self, state: &State, node: &Node) -> Option<Snapshot> {
        let is_usable = node.snapshot.height <= state.height
            && (!node.snapshot.is_abandoned || self.has_mutation(Mutation::NoRootCheckAtStart));
        let start = if is_usable { node.snapshot } else { Snapshot::default() };
        (start.height >= state.lost_height).then_some(start)
    }
}

impl Model for StandbyModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { nodes: vec![Node::default(); self.node_count], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend((state.height < self.max_height).then_some(AppendBlock));
        actions.extend((self.has_accepted_loss && state.lost_height == 0).then_some(AcceptLoss));
        actions.extend((state.lost_height..state.height).map(Recover));
        for (node, value) in state.nodes.iter().enumerate() {
            if value.is_state_true.is_some() {
                actions.extend([WriteSnapshot(node), BecomeOpaque(node)]);
            } else {
                actions.push(BecomeValidator(node));
                self.list_refreshes(state, node, actions);
            }
            let kept = (0..=state.height).map(|height| (height, false));
            for (height, is_abandoned) in
                kept.chain((1..=state.abandoned_height).map(|height| (height, true)))
            {
                actions
                    .push(RollBackDisk(node, Snapshot { height, is_abandoned, is_false: false }));
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::AppendBlock => state.height += 1,
            Action::AcceptLoss => state.lost_height = state.height,
            Action::Recover(height) => {
                for node in &mut state.nodes {
                    node.snapshot.is_abandoned |= node.snapshot.height > height;
                    node.is_state_true = None;
                }
                state.abandoned_height = state.abandoned_height.max(state.height);
                state.height = height;
            }
            Action::WriteSnapshot(index) => {
                let is_false = !state.nodes[index].is_state_true?;
                state.nodes[index].snapshot =
                    Snapshot { height: state.height, is_abandoned: false, is_false };
            }
            Action::Refresh(index, pair) => {
                let before = previous.nodes[index];
                state.nodes[index].snapshot =
                    self.compare_snapshots(previous, before.snapshot, pair)?;
                state.has_lost_start |= self.find_start(previous, &before).is_some()
                    && self.find_start(previous, &state.nodes[index]).is_none();
            }
            Action::BecomeValidator(index) => {
                let start = self.find_start(previous, &previous.nodes[index])?;
                state.nodes[index].is_state_true = Some(!start.is_false && !start.is_abandoned);
            }
            Action::BecomeOpaque(index) => state.nodes[index].is_state_true = None,
            Action::RollBackDisk(index, snapshot) => {
                state.nodes[index] = Node { snapshot, is_state_true: None }
            }
        }
        state.nodes.sort_unstable();
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(VALIDATORS_HAVE_TRUE_STATES, |_, state: &State| {
                state.nodes.iter().all(|node| node.is_state_true != Some(false))
            }),
            Property::always(REFRESH_KEEPS_START, |_, state: &State| !state.has_lost_start),
            Property::sometimes(
                "a node starts from a snapshot after a recovery",
                |_, state: &State| {
                    let has_started =
                        |node: &Node| node.is_state_true.is_some() && node.snapshot.height > 0;
                    state.abandoned_height > 0 && state.nodes.iter().any(has_started)
                },
            ),
        ]
    }
}
