//! Cuts: the entries of the one Raft log that commits all data lanes of a fully replicated network.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Block, BlockId, GenerationNumber, Hash, Height, LaneId, LaneValidators, NodeId, Parameters,
    Record, Result, ensure,
};

/// A prefix of a lane: the blocks up to `height`, whose tree has `root`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneHead {
    pub lane: LaneId,
    pub height: Height,
    pub root: Hash,
}

/// The process that leads a lane. A restarted node has another `incarnation`, so it never builds a
/// second block for a height of the same generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LeaderInstance {
    pub node: NodeId,
    pub incarnation: u64,
}

impl LeaderInstance {
    /// No process has this incarnation.
    const VACANT_INCARNATION: u64 = u64::MAX;

    /// Stands for no leader, in a lane that lacks two ready validators. `node` is one of its validators.
    pub fn new_vacant(node: NodeId) -> Self {
        Self { node, incarnation: Self::VACANT_INCARNATION }
    }

    pub fn is_vacant(&self) -> bool {
        self.incarnation == Self::VACANT_INCARNATION
    }
}

/// One selection of all lane leaders. Its first cut voids every block that no earlier cut covers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Generation {
    pub number: GenerationNumber,
    /// Indexed by lane.
    pub leaders: Vec<LeaderInstance>,
}

/// The content of a block in [`LaneId::CUTS`], apart from the archive's records, which follow it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cut {
    /// Indexed by lane, which is also the index of each head's record.
    pub heads: Vec<LaneHead>,
    pub generation: Generation,
    /// Equal in all cuts of a generation.
    pub validators: LaneValidators,
}

impl Cut {
    /// Returns `None` for a block without records, which starts a term or changes the replica set.
    /// A cut from before an addition of lanes lacks their heads.
    pub fn from_block(block: &Block) -> Result<Option<Self>> {
        let archive_records = block.records.iter().skip(1).rev();
        let archive_count =
            archive_records.take_while(|record| matches!(record, Record::Archive(_))).count();
        let records = &block.records[..block.records.len() - archive_count];
        let (validators, records) = match records {
            [others @ .., Record::Validators(validators)]
                if validators.is_named() && !others.is_empty() =>
            {
                (validators.clone(), others)
            }
            _ => (LaneValidators::default(), records),
        };
        let Some((last, others)) = records.split_last() else { return Ok(None) };
        let select_head = |(index, record): (u16, &Record)| match record {
            Record::Head(head) if head.lane == LaneId(index) => Some(*head),
            _ => None,
        };
        let heads: Option<Vec<_>> = (0..).zip(others).map(select_head).collect();
        let cut = match (heads, last) {
            (Some(heads), Record::Generation(generation)) => {
                Some(Self { heads, generation: generation.clone(), validators })
            }
            _ => None,
        };
        let has_every_lane = |cut: &Self| {
            let lane_count = cut.heads.len();
            lane_count > 0
                && cut.generation.leaders.len() == lane_count
                && [0, lane_count].contains(&cut.validators.lane_count())
        };
        ensure!(
            cut.as_ref().is_some_and(has_every_lane),
            Malformed,
            "block {} is not a cut",
            block.metadata.height
        );
        Ok(cut)
    }

    pub fn to_records(&self) -> Vec<Record> {
        let heads = self.heads.iter().copied().map(Record::Head);
        let validators =
            self.validators.is_named().then(|| Record::Validators(self.validators.clone()));
        heads.chain([Record::Generation(self.generation.clone())]).chain(validators).collect()
    }

    /// Returns the height of `lane`, which is 0 if it was added after this cut.
    pub fn get_height(&self, lane: LaneId) -> Height {
        self.heads.get(usize::from(lane.0)).map_or(0, |head| head.height)
    }

    pub fn list_heights(&self) -> Vec<Height> {
        self.heads.iter().map(|head| head.height).collect()
    }
}

/// The blocks of all lanes, as [`extend_closed_heights`] reads them.
pub trait BlockGraph {
    /// Returns the premises of a block, or `None` if the block is absent or must not be cut.
    fn get_premises(&self, lane: LaneId, height: Height) -> Option<&[BlockId]>;

    /// Whether the lane has a block with this height and hash.
    fn has_block(&self, id: &BlockId) -> bool;
}

/// Raises the closed `heights`, indexed by lane, as far as `limits` allow. Heights are closed if
/// they cover every premise of every block that they cover.
pub fn extend_closed_heights(graph: &impl BlockGraph, heights: &mut [Height], limits: &[Height]) {
    let is_covered = |heights: &[Height], premise: &BlockId| {
        heights.get(usize::from(premise.lane.0)).is_some_and(|height| premise.height <= *height)
            && graph.has_block(premise)
    };
    let mut has_advanced = true;
    while std::mem::take(&mut has_advanced) {
        for index in 0..heights.len() {
            while heights[index] < limits[index]
                && let Some(premises) = graph.get_premises(LaneId(index as u16), heights[index] + 1)
                && premises.iter().all(|premise| is_covered(heights, premise))
            {
                heights[index] += 1;
                has_advanced = true;
            }
        }
    }
}

impl Parameters {
    /// Whether cuts commit the data lanes. With a `replication_factor`, each lane commits alone,
    /// because a replica could not check premises in lanes that it does not store.
    pub fn has_cuts(&self) -> bool {
        self.replication_factor.is_none()
    }

    /// Returns the lane whose Raft log commits the blocks of `lane`.
    pub fn get_committing_lane(&self, lane: LaneId) -> LaneId {
        if self.has_cuts() && lane.0 < self.lane_count { LaneId::CUTS } else { lane }
    }
}
