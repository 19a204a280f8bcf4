//! The position of a feed of many processes, and its text.

use std::fmt;
use std::str::FromStr;

use veract_packets::{LanePosition, ProcessFilter};
use veract_protocol::{Error, Registry, Result, ShardId, ensure};

/// The first four bytes of the network id, the owner and the module; 0 for an absent one.
type Scope = [u32; 3];

/// One position in each lane, and the feed to which they belong.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct FeedCursor {
    pub(super) positions: Vec<LanePosition>,
    scope: Scope,
}

impl FeedCursor {
    pub(super) fn new(registry: &Registry, ProcessFilter { owner, module }: ProcessFilter) -> Self {
        let ids = [Some(registry.network_id().0), owner.map(|key| key.0), module.map(|id| id.0)];
        let get_prefix = |[a, b, c, d, ..]: [u8; 32]| u32::from_be_bytes([a, b, c, d]);
        Self {
            positions: registry.parameters().lanes().map(|_| LanePosition::START).collect(),
            scope: ids.map(|id| id.map_or(0, get_prefix)),
        }
    }

    /// Checks that this is a cursor of the feed that begins at `start`.
    pub(super) fn check_feed(&self, start: &Self) -> Result<()> {
        let names = ["network", "owner", "module"];
        for (name, (actual, expected)) in names.into_iter().zip(self.scope.iter().zip(&start.scope))
        {
            ensure!(
                actual == expected,
                Malformed,
                "the cursor is of a feed with another {name}: its id starts with {actual:08x}, expected {expected:08x}"
            );
        }
        Ok(())
    }

    /// Adds the start of each lane that `registry` has added since this cursor.
    pub(super) fn add_lanes(&mut self, registry: &Registry) -> Result<()> {
        let (actual, parameters) = (self.positions.len(), registry.parameters());
        let expected = parameters.lane_count;
        ensure!(
            parameters.ranges().iter().any(|range| usize::from(range.end_lane()) == actual),
            Malformed,
            "the cursor has {actual} lanes, expected {expected}"
        );
        self.positions.resize(expected.into(), LanePosition::START);
        Ok(())
    }
}

impl fmt::Display for FeedCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for position @ LanePosition { height, time, shard, entry_count } in &self.positions {
            match position.has_passed(*height) {
                true => write!(formatter, "{height:x}-{time:x}.")?,
                false => write!(formatter, "{height:x}-{time:x}-{:x}-{entry_count:x}.", shard.0)?,
            }
        }
        // The scope is last and has a fixed length, so that a truncated cursor is malformed.
        self.scope.iter().try_for_each(|prefix| write!(formatter, "{prefix:08x}"))
    }
}

fn parse_number(digits: &str) -> Option<u64> {
    let is_plain = digits.bytes().all(|digit| matches!(digit, b'0'..=b'9' | b'a'..=b'f'));
    u64::from_str_radix(digits, 16).ok().filter(|_| is_plain)
}

fn parse_position(text: &str) -> Option<LanePosition> {
    match text.split('-').map(parse_number).collect::<Option<Vec<_>>>()?[..] {
        [0, 0] => Some(LanePosition::START),
        [height @ (1..), time] => Some(LanePosition::after_block(height, time)),
        [height @ (1..), time, shard, entry_count] => Some(LanePosition {
            height,
            time,
            shard: ShardId(shard.try_into().ok()?),
            entry_count: entry_count.try_into().ok()?,
        }),
        _ => None,
    }
}

impl FromStr for FeedCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse_cursor = || {
            let (positions, scope) = text.trim().rsplit_once('.').filter(|(_, s)| s.len() == 24)?;
            let parse_prefix = |start| Some(parse_number(scope.get(start..start + 8)?)? as u32);
            Some(Self {
                positions: positions.split('.').map(parse_position).collect::<Option<_>>()?,
                scope: [parse_prefix(0)?, parse_prefix(8)?, parse_prefix(16)?],
            })
        };
        parse_cursor().ok_or_else(|| {
            Error::Malformed(match text.trim().parse::<veract_verifier::Cursor>() {
                Ok(_) => "the cursor is of one process, expected that of an owner's or module's feed",
                Err(_) => "the cursor is malformed or truncated, expected that of an owner's or module's feed",
            }.to_owned())
        })
    }
}
