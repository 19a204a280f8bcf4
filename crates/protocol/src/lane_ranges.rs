//! The table that maps shards to lanes. Lanes are only appended, each time with shards of their own.

use std::{ops::Deref, sync::Arc};

use crate::{LaneId, Parameters, RegistryVersion, ShardId};

/// The lanes of the genesis, or those of one later addition. Their shards alternate among them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LaneRange {
    /// The first registry version that has these lanes.
    pub version: RegistryVersion,
    /// The first version at which new processes are placed in them.
    pub opened_version: Option<RegistryVersion>,
    pub first_lane: u16,
    pub lane_count: u16,
    pub first_shard: u16,
    /// A multiple of `lane_count`.
    pub shard_count: u16,
    pub committee_size: u8,
    pub committee_threshold: u8,
}

impl LaneRange {
    pub fn lanes(&self) -> impl Iterator<Item = LaneId> + use<> {
        (self.first_lane..self.end_lane()).map(LaneId)
    }

    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (self.first_shard..self.end_shard()).map(ShardId)
    }

    /// The network's lane count with this range.
    pub fn end_lane(&self) -> u16 {
        self.first_lane + self.lane_count
    }

    /// The network's shard count with this range.
    pub fn end_shard(&self) -> u16 {
        self.first_shard + self.shard_count
    }
}

/// The parameters at one registry version. `lane_count` and `shard_count` include the added lanes,
/// and all other fields are those of the genesis.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CurrentParameters {
    totals: Parameters,
    /// In ascending order, starting with that of the genesis.
    ranges: Arc<[LaneRange]>,
}

impl From<Parameters> for CurrentParameters {
    fn from(genesis: Parameters) -> Self {
        let Parameters { lane_count, shard_count, committee_size, committee_threshold, .. } =
            genesis;
        let range = LaneRange {
            version: 0,
            opened_version: Some(0),
            first_lane: 0,
            lane_count,
            first_shard: 0,
            shard_count,
            committee_size,
            committee_threshold,
        };
        Self { totals: genesis, ranges: Arc::new([range]) }
    }
}

impl Deref for CurrentParameters {
    type Target = Parameters;

    fn deref(&self) -> &Parameters {
        &self.totals
    }
}

impl CurrentParameters {
    pub fn ranges(&self) -> &[LaneRange] {
        &self.ranges
    }

    /// Whether lanes have been added since the genesis.
    pub fn has_grown(&self) -> bool {
        self.ranges.len() > 1
    }

    /// Returns the last range that registry `version` had.
    pub fn get_last_range_at(&self, version: RegistryVersion) -> &LaneRange {
        let range = self.ranges.iter().rfind(|range| range.version <= version);
        range.expect("the first range has version 0")
    }

    /// Returns the last range unless it is open.
    pub fn get_closed_range(&self) -> Option<&LaneRange> {
        self.ranges.last().filter(|range| range.opened_version.is_none())
    }

    /// The number of shards among which new processes are placed.
    pub fn open_shard_count(&self) -> u16 {
        self.get_closed_range().map_or(self.shard_count, |range| range.first_shard)
    }

    /// Whether every lane of `other` is among these, with the same shards.
    pub fn has_lanes_of(&self, other: &Self) -> bool {
        let get_layout = |range: &LaneRange| LaneRange { opened_version: None, ..*range };
        let prefix = self.ranges.iter().take(other.ranges.len());
        prefix.map(get_layout).eq(other.ranges.iter().map(get_layout))
    }

    pub(crate) fn append_range(&mut self, range: LaneRange) {
        (self.totals.lane_count, self.totals.shard_count) = (range.end_lane(), range.end_shard());
        self.ranges = self.ranges.iter().copied().chain([range]).collect();
    }

    pub(crate) fn open_last_range(&mut self, version: RegistryVersion) {
        let last = Arc::make_mut(&mut self.ranges).last_mut();
        last.expect("the genesis has a range").opened_version = Some(version);
    }

    /// Returns the range of `shard`; the last one for an unknown shard.
    pub fn get_shard_range(&self, shard: ShardId) -> &LaneRange {
        let range = self.ranges.iter().rfind(|range| range.first_shard <= shard.0);
        range.expect("the first range starts at shard 0")
    }

    /// Returns the range of `lane`; the last one for any but a known data lane.
    pub fn get_lane_range(&self, lane: LaneId) -> &LaneRange {
        let range = self.ranges.iter().rfind(|range| range.first_lane <= lane.0);
        range.expect("the first range starts at lane 0")
    }

    /// Returns the lane of `shard`. For an unknown shard it returns a lane that does not have it.
    pub fn get_lane(&self, shard: ShardId) -> LaneId {
        let range = self.get_shard_range(shard);
        LaneId(range.first_lane + (shard.0 - range.first_shard) % range.lane_count)
    }

    /// Returns the position of `shard` in [`Self::get_shards`] of its lane. That of an unknown shard
    /// is past the end.
    pub fn get_shard_index(&self, shard: ShardId) -> usize {
        let range = self.get_shard_range(shard);
        usize::from((shard.0 - range.first_shard) / range.lane_count)
    }

    /// Returns the shards of `lane` in ascending order; none for any but a known data lane.
    pub fn get_shards(&self, lane: LaneId) -> impl Iterator<Item = ShardId> + use<> {
        let range = self.get_lane_range(lane);
        let first = match lane.0 < range.end_lane() {
            true => range.first_shard + (lane.0 - range.first_lane),
            false => range.end_shard(),
        };
        (first..range.end_shard()).step_by(range.lane_count.into()).map(ShardId)
    }
}
