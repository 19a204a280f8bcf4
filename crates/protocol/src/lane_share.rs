//! How several auditors divide the lanes.

use std::{fmt, num::NonZeroU16, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Error, LaneId};

/// The lanes whose number modulo `count` is `index`. The text form is `INDEX/COUNT`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
pub struct LaneShare {
    pub index: u16,
    pub count: NonZeroU16,
}

impl LaneShare {
    pub const ALL: Self = Self { index: 0, count: NonZeroU16::MIN };

    pub fn contains(self, lane: LaneId) -> bool {
        lane.0 % self.count == self.index
    }
}

impl fmt::Display for LaneShare {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.index, self.count)
    }
}

impl FromStr for LaneShare {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let parse_fields = || {
            let (index, count) = text.split_once('/')?;
            let share = Self { index: index.parse().ok()?, count: count.parse().ok()? };
            (share.index < share.count.get()).then_some(share)
        };
        parse_fields().ok_or_else(|| {
            Error::Malformed(
                "a partition must be INDEX/COUNT, with INDEX from 0 to COUNT - 1".into(),
            )
        })
    }
}
