//! A record in the host's memory that shows a restarted replica whether its disk is intact.
//!
//! It outlasts the process and not the kernel, so no snapshot or backup of a disk contains it
//! (journal/decisions/restart-witness.md).

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use veract_protocol::{LaneId, Term, encode};

use crate::{incarnation::Incarnation, log::Position};

const WITNESS_VERSION: u8 = 1;

/// The encoded witness of one log. All zeros are none.
pub type WitnessRecord = [u8; 64];

/// Holds one [`WitnessRecord`] for each log of a node.
pub trait WitnessStore: Send + Sync {
    fn read_record(&self, lane: LaneId) -> WitnessRecord;
    /// After this call no process reads an earlier record of `lane`, also if the write fails.
    fn write_record(&self, lane: LaneId, record: WitnessRecord);
}

/// The store of a simulated host.
#[derive(Default)]
pub struct MemoryWitnessStore(Mutex<BTreeMap<LaneId, WitnessRecord>>);

impl WitnessStore for MemoryWitnessStore {
    fn read_record(&self, lane: LaneId) -> WitnessRecord {
        self.0.lock().get(&lane).copied().unwrap_or([0; _])
    }

    fn write_record(&self, lane: LaneId, record: WitnessRecord) {
        self.0.lock().insert(lane, record);
    }
}

/// What an fsync has made durable, and so the most that the replica's votes and answers rely on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct DurableState {
    pub incarnation: Incarnation,
    pub term: Term,
    pub last: Position,
    /// The sum of all known incarnations, which rises with each of them.
    pub incarnation_sum: u128,
}

impl DurableState {
    /// Returns whether one process has written both states, and this one has everything of `witness`.
    pub fn covers(&self, witness: &Self) -> bool {
        self.incarnation == witness.incarnation
            && self.term >= witness.term
            && self.last >= witness.last
            && self.incarnation_sum >= witness.incarnation_sum
    }

    pub fn from_record(record: &WitnessRecord) -> Option<Self> {
        let (version, state) = <(u8, Self)>::deserialize(&mut &record[..]).ok()?;
        (version == WITNESS_VERSION).then_some(state)
    }

    pub fn to_record(self) -> WitnessRecord {
        let (bytes, mut record) = (encode(&(WITNESS_VERSION, self)), [0; _]);
        record[..bytes.len()].copy_from_slice(&bytes);
        record
    }
}
