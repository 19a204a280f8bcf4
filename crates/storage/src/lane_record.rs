//! What a replica stores about a data lane besides its blocks, once a generation has named validators.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veract_log_store::LaneLog;
use veract_protocol::{ValidatedBatch, decode, encode};

/// Version 1 of a lane's metadata is that of a Raft log.
const RECORD_VERSION: u8 = 2;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct LaneRecord {
    pub is_opaque: bool,
    /// The signatures for the lane's heads in the uncertified cuts of this replica's log.
    pub batches: Vec<Arc<ValidatedBatch>>,
}

impl LaneRecord {
    pub fn load(log: &LaneLog) -> Option<Self> {
        let (version, record): (u8, Self) = decode(&log.get_metadata()?).ok()?;
        (version == RECORD_VERSION).then_some(record)
    }

    /// It is durable no later than the next cut.
    pub fn store(&self, log: &LaneLog) {
        log.set_metadata(encode(&(RECORD_VERSION, self)).into());
    }
}
