//! Keeps the witness of a replica, and lets one whose disk matches it resume like a paused process.

use std::sync::Arc;

use veract_protocol::Term;

use super::Replica;
use crate::{
    WitnessStore, gate::DiskOrigin, incarnation::Incarnation, sync_queue::WriteOffset,
    witness::DurableState,
};

#[derive(Default)]
pub(super) struct Resumption {
    pub store: Option<Arc<dyn WitnessStore>>,
    /// Whether the disk has everything that the last incarnation on this host had made durable, and
    /// no peer has reported another incarnation since.
    pub is_resumed: bool,
    /// The state that the last written metadata has. Its `last` is unused.
    written: DurableState,
    /// That of the latest finished fsync, with its offset.
    durable: (WriteOffset, DurableState),
    /// What the store holds.
    witness: Option<DurableState>,
}

impl Replica {
    /// Lets the replica pass its restart gate with a majority, if `store` shows that its disk is intact.
    pub fn with_witness_store(mut self, store: Option<Arc<dyn WitnessStore>>) -> Self {
        self.resumption.store = store;
        self
    }

    /// At the start of the process, returns the incarnation that resumes the one of the witness. It
    /// follows that one directly, so that any start on another disk or host supersedes it.
    pub(super) fn find_resumed_incarnation(&mut self) -> Option<Incarnation> {
        let record = self.resumption.store.as_ref()?.read_record(self.lane);
        self.resumption.witness = DurableState::from_record(&record);
        let witness = self.resumption.witness?;
        self.record_written_metadata(self.get_term());
        let is_intact =
            self.disk_origin == DiskOrigin::Live && self.get_written_state().covers(&witness);
        let nonce = witness.incarnation.nonce.checked_add(1).filter(|_| is_intact)?;
        Some(Incarnation { nonce, ..witness.incarnation })
    }

    pub(super) fn record_written_metadata(&mut self, term: Term) {
        self.resumption.written = DurableState {
            incarnation: self.incarnations.get(self.identity.node_id),
            term,
            incarnation_sum: self.incarnations.compute_sum(),
            ..DurableState::default()
        };
    }

    /// Returns the state that an fsync which starts now makes durable.
    pub(super) fn get_written_state(&self) -> DurableState {
        DurableState { last: self.log().get_last(), ..self.resumption.written }
    }

    /// Precedes the outputs that waited for the fsync at `offset`.
    pub(super) fn record_durable_state(&mut self, offset: WriteOffset, state: DurableState) {
        if offset > self.resumption.durable.0 {
            self.resumption.durable = (offset, state);
            self.update_witness();
        }
    }

    /// Writes the witness if the disk has everything that any incarnation has voted for, and otherwise
    /// removes it.
    pub(super) fn update_witness(&mut self) {
        let is_complete = self.is_past_gate() || self.resumption.is_resumed;
        let Resumption { store: Some(store), durable: (offset, state), witness, .. } =
            &mut self.resumption
        else {
            return;
        };
        // Until its first fsync, a resumed replica has the state of its predecessor's witness.
        let next =
            is_complete.then_some(if *offset == 0 { *witness } else { Some(*state) }).flatten();
        if next != *witness {
            *witness = next;
            store.write_record(self.lane, next.map_or([0; _], DurableState::to_record));
        }
    }
}
