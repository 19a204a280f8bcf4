//! Deletions, discards and bases in a lane whose archive has gaps, abandoned files and lost files.
//!
//! [`crate::archive`] shows that a redundant version outlasts the tolerated faults, so a file is
//! intact or lost here, and only a catastrophe loses it. The nodes seal at different heights.
//! The coordinator may skip and abandon anything, so no deletion depends on its honesty.

use stateright::{Model, Property};

/// Name of the property that a node reads from the archive only blocks which an intact file held
/// when it began to, so that no step but a catastrophe removes a copy without a replacement.
pub const DELETIONS_ARE_COVERED: &str = "each deleted block was in an intact, complete file";
/// Name of the property that a node has no step left only if it has deleted each segment that intact
/// files cover and that no accepted loss touches.
pub const DELETION_CONTINUES: &str = "no loss holds up the deletion of other segments";

/// A set of blocks, with one bit for each.
type Blocks = u8;

const BLOCK_COUNT: u32 = 6;
const ALL_BLOCKS: Blocks = (1 << BLOCK_COUNT) - 1;
const NODE_COUNT: usize = 3;
const SEGMENTS: [&[Blocks]; NODE_COUNT] =
    [&[0b11, 0b1100, 0b11_0000], &[0b1, 0b110, 0b1_1000, 0b10_0000], &[0b111, 0b11_1000]];

/// A rule to remove from the protocol.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation {
    /// A deletion takes every segment up to the end of the redundant files.
    DeletePrefix,
    /// It takes a segment that only overlaps them.
    DeleteOverlapping,
    /// The files of one query may have a gap between them.
    QueryCrossesGap,
    /// A file whose loss was accepted counts as redundant.
    LostFileCounts,
    /// An abandonment also drops the last complete file.
    AbandonCompleteFile,
    /// An empty node discards every segment up to the last block that a majority has deleted.
    DiscardPrefix,
    /// A base skips every block up to the end of the last file.
    BaseSkipsGap,
    /// A node deletes a segment only after all earlier ones.
    DeleteInOrder,
}

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct GapModel {
    /// Lost files and segments, in all.
    pub max_loss_count: u8,
    /// The removed rule, if any.
    pub mutation: Option<Mutation>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct File {
    blocks: Blocks,
    is_lost: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    deleted: Blocks,
    /// The segments whose loss it has accepted.
    lost: Blocks,
}

/// One state of the model.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    /// The complete files, in their order.
    files: Vec<File>,
    open_file: Option<Blocks>,
    nodes: [Node; NODE_COUNT],
    loss_count: u8,
    /// History variable: whether a node has deleted a block that no intact file held.
    has_uncovered_deletion: bool,
}

/// One step of the model.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    Start(Blocks),
    Complete,
    Abandon,
    /// After a query for the files from `first_file` to `last_file`.
    Delete {
        node: usize,
        first_file: usize,
        last_file: usize,
    },
    /// The node's disk is replaced. It fetches every block, and discards what it may.
    Refill {
        node: usize,
    },
    /// The node's disk is replaced, and it starts from a base.
    InstallBase {
        node: usize,
    },
    LoseFile(usize),
    /// Every node loses its segment with this block, and accepts that.
    LoseBlock(Blocks),
    /// The node accepts the loss of all its deleted segments.
    GiveUp {
        node: usize,
    },
    /// The node fetches the lost segments that others can supply.
    Repair {
        node: usize,
    },
}

/// Returns the blocks up to the last of `blocks`.
fn extend_to_prefix(blocks: Blocks) -> Blocks {
    blocks.checked_ilog2().map_or(0, |last| (2 << last) - 1)
}

/// Returns the blocks of the matching segments of `node`.
fn select_segments(node: usize, is_match: impl Fn(Blocks) -> bool) -> Blocks {
    SEGMENTS[node].iter().filter(|segment| is_match(**segment)).sum()
}

impl State {
    fn get_intact_blocks(&self) -> Blocks {
        self.files.iter().filter(|file| !file.is_lost).map(|file| file.blocks).sum()
    }

    fn get_archived_blocks(&self) -> Blocks {
        self.files.iter().map(|file| file.blocks).sum()
    }

    fn get_readable_blocks(&self) -> Blocks {
        let stored = self.nodes.iter().map(|node| ALL_BLOCKS & !node.deleted & !node.lost);
        stored.fold(self.get_intact_blocks(), |all, blocks| all | blocks)
    }

    /// `covered` are the blocks for which the step is safe.
    fn delete_blocks(&mut self, node: usize, blocks: Blocks, covered: Blocks) {
        self.has_uncovered_deletion |= blocks & !self.nodes[node].deleted & !covered != 0;
        self.nodes[node].deleted |= blocks;
    }
}

impl GapModel {
    fn has_mutation(&self, mutation: Mutation) -> bool {
        self.mutation == Some(mutation)
    }

    /// Returns the segments that `node` deletes after a query for `files`.
    fn select_deletion(&self, state: &State, node: usize, files: &[File]) -> Blocks {
        let Node { deleted, lost } = state.nodes[node];
        let is_usable = |file: &File| match file.blocks & lost != 0 {
            true => self.has_mutation(Mutation::LostFileCounts),
            false => !file.is_lost,
        };
        let blocks: Blocks = files.iter().map(|file| file.blocks).sum();
        // The store gets only the first and the last height.
        let mut heights = extend_to_prefix(blocks) & Blocks::MAX << blocks.trailing_zeros();
        if !files.iter().all(is_usable)
            || heights != blocks && !self.has_mutation(Mutation::QueryCrossesGap)
        {
            return 0;
        }
        if self.has_mutation(Mutation::DeletePrefix) {
            heights = extend_to_prefix(heights);
        }
        select_segments(node, |segment| {
            let is_next = extend_to_prefix(segment) & !segment & !deleted == 0;
            let is_within = match self.has_mutation(Mutation::DeleteOverlapping) {
                true => segment & heights != 0,
                false => segment & !heights == 0,
            };
            is_within
                && segment & (lost | deleted) == 0
                && (is_next || !self.has_mutation(Mutation::DeleteInOrder))
        })
    }

    /// A disk is replaced only while the others can supply what it holds.
    fn replace_disk(state: &mut State, node: usize) -> Option<()> {
        let readable = state.get_readable_blocks();
        state.nodes[node] = Node { deleted: 0, lost: ALL_BLOCKS };
        (state.get_readable_blocks() == readable).then_some(())?;
        state.nodes[node].lost = select_segments(node, |segment| segment & !readable != 0);
        Some(())
    }

    fn has_settled_deletions(&self, state: &State, node: usize) -> bool {
        let Node { deleted, lost } = state.nodes[node];
        let files = state.files.iter().filter(|file| !file.is_lost && file.blocks & lost == 0);
        let covered: Blocks = files.map(|file| file.blocks).sum();
        let can_delete = (0..state.files.len()).any(|last| {
            (0..=last)
                .any(|first| self.select_deletion(state, node, &state.files[first..=last]) != 0)
        });
        can_delete || select_segments(node, |segment| segment & !covered == 0) & !deleted == 0
    }
}

impl Model for GapModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Complete, Action::Abandon]);
        actions.extend((0..BLOCK_COUNT - 1).map(|first| Action::Start(0b11 << first)));
        for node in 0..NODE_COUNT {
            for last_file in 0..state.files.len() {
                let delete = |first_file| Action::Delete { node, first_file, last_file };
                actions.extend((0..=last_file).map(delete));
            }
            actions.extend([Action::Refill { node }, Action::InstallBase { node }]);
            actions.extend([Action::GiveUp { node }, Action::Repair { node }]);
        }
        if state.loss_count < self.max_loss_count {
            actions.extend((0..state.files.len()).map(Action::LoseFile));
            actions.extend((0..BLOCK_COUNT).map(|index| Action::LoseBlock(1 << index)));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let (mut state, intact) = (previous.clone(), previous.get_intact_blocks());
        match action {
            Action::Start(blocks) => {
                (blocks & extend_to_prefix(state.get_archived_blocks()) == 0).then_some(())?;
                state.open_file.get_or_insert(blocks);
            }
            Action::Complete => {
                let is_readable = |blocks: &Blocks| blocks & !previous.get_readable_blocks() == 0;
                let blocks = state.open_file.take().filter(is_readable)?;
                state.files.push(File { blocks, is_lost: false });
            }
            Action::Abandon => {
                state.open_file.take()?;
                if self.has_mutation(Mutation::AbandonCompleteFile) {
                    state.files.pop();
                }
            }
            Action::Delete { node, first_file, last_file } => {
                let blocks =
                    self.select_deletion(&state, node, &state.files[first_file..=last_file]);
                state.delete_blocks(node, blocks, intact);
            }
            Action::Refill { node } => {
                Self::replace_disk(&mut state, node)?;
                let others = (0..NODE_COUNT).filter(|other| *other != node);
                let mut heights =
                    others.fold(ALL_BLOCKS, |all, other| all & state.nodes[other].deleted);
                if self.has_mutation(Mutation::DiscardPrefix) {
                    heights = extend_to_prefix(heights);
                }
                // It discards only what it has just fetched, so a lost file's blocks came from a full copy.
                let fetched = heights & !state.nodes[node].lost;
                state.delete_blocks(
                    node,
                    select_segments(node, |segment| segment & !fetched == 0),
                    intact,
                );
            }
            Action::InstallBase { node } => {
                // A leader offers none while a file lacks fragments, or while it has an accepted loss.
                let (archived, leader) = (state.get_archived_blocks(), (node + 1) % NODE_COUNT);
                (archived == intact && state.nodes[leader].lost == 0).then_some(())?;
                Self::replace_disk(&mut state, node)?;
                let skipped = match self.has_mutation(Mutation::BaseSkipsGap) {
                    true => extend_to_prefix(archived),
                    false => (1 << archived.trailing_ones()) - 1,
                };
                state.delete_blocks(
                    node,
                    select_segments(node, |segment| segment & !skipped == 0),
                    intact,
                );
            }
            Action::LoseFile(index) => {
                (state.files[index].is_lost, state.loss_count) = (true, state.loss_count + 1);
            }
            Action::LoseBlock(block) => {
                for (index, node) in state.nodes.iter_mut().enumerate() {
                    node.lost |=
                        select_segments(index, |segment| segment & block != 0) & !node.deleted;
                }
                state.loss_count += 1;
            }
            Action::GiveUp { node } => {
                let node = &mut state.nodes[node];
                (node.deleted & !intact != 0).then_some(())?;
                node.lost |= std::mem::take(&mut node.deleted);
            }
            Action::Repair { node } => {
                let readable = state.get_readable_blocks();
                state.nodes[node].lost &= select_segments(node, |segment| segment & !readable != 0);
            }
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(DELETIONS_ARE_COVERED, |_, state: &State| {
                let archived = state.get_archived_blocks();
                !state.has_uncovered_deletion
                    && state.nodes.iter().all(|node| node.deleted & !archived == 0)
            }),
            Property::always(DELETION_CONTINUES, |model: &Self, state: &State| {
                (0..NODE_COUNT).all(|node| model.has_settled_deletions(state, node))
            }),
            Property::sometimes("every node deletes after an accepted loss", |_, state: &State| {
                state.nodes.iter().all(|node| node.lost != 0 && node.deleted > node.lost)
            }),
        ]
    }
}
