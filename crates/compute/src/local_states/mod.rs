//! The states that a unit keeps on its disk, so that a load replays few slots (journal/decisions/local-states.md).
//!
//! The disk is not trusted. A MAC shows that this unit has computed a state in this history of the
//! network, and the state's user checks that the certified log continues it.

mod store;

use std::{
    ops::RangeInclusive,
    sync::{Arc, atomic::AtomicUsize},
};

use aws_lc_rs::hmac;
use borsh::{BorshDeserialize, BorshSerialize};
pub use store::{MemoryStateStore, StateRecord, StateRecords, StateStore};
use veract_protocol::{CountedCheckpoint, Identity, Parent, ProcessId, Registry, Slot, encode};
use veract_vm::Process;

/// It is part of the MAC's key, so a record of another version is rejected like a damaged one.
const FORMAT_VERSION: u8 = 1;
const MAC_BYTES: usize = 32;

/// A certified state whose last checkpoint has counted.
#[derive(Clone)]
pub struct LocalState {
    pub state: Process,
    pub ancestry: Ancestry,
}

impl LocalState {
    /// Whether the log has a checkpoint after this state and up to `slot`, by its length alone.
    pub fn precedes_checkpoint(&self, registry: &Registry, slot: Slot) -> bool {
        slot - self.state.checkpoint_slot() >= registry.parameters().checkpoint_slots
    }
}

/// The checkpoints from which a state follows.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Ancestry {
    /// The last checkpoint at or before the state.
    pub parent: Option<Parent>,
    /// The checkpoint that the unit has restored instead of computing it.
    pub origin: Option<Arc<CountedCheckpoint>>,
    /// The value of [`count_revocations`] while the state was in use.
    pub revocation_count: usize,
}

/// Returns the number of convictions that have revoked a checkpoint of `process`.
pub fn count_revocations(registry: &Registry, process: ProcessId) -> usize {
    let revoked =
        registry.convictions().iter().filter_map(|(_, conviction)| conviction.revoked_checkpoint);
    revoked.filter(|(other, _)| *other == process).count()
}

/// A record that the store cannot read, or that this unit has not written in this history.
pub struct RejectedRecord;

pub struct LocalStates {
    store: Arc<dyn StateStore>,
    key: hmac::Key,
    /// The lookups that have timed out and have not ended.
    pub overdue_count: AtomicUsize,
}

impl LocalStates {
    pub fn new(store: Arc<dyn StateStore>, identity: &Identity) -> Self {
        let node_key = hmac::Key::new(hmac::HMAC_SHA256, &identity.secret_key.to_seed());
        let purpose = ("local states", FORMAT_VERSION, identity.network_id, identity.history_id);
        let key = hmac::sign(&node_key, &encode(&purpose));
        Self {
            store,
            key: hmac::Key::new(hmac::HMAC_SHA256, key.as_ref()),
            overdue_count: 0.into(),
        }
    }

    /// Writes `states`, each with whether it is retained, and returns their encoded size.
    pub fn write_states(&self, states: Vec<(LocalState, bool)>) -> std::io::Result<usize> {
        let mut body = Vec::new();
        let encode_record = |(LocalState { state, ancestry }, is_retained)| {
            body.clear();
            ancestry.serialize(&mut body).expect("writing to a vector cannot fail");
            state.encode_flat(&mut body);
            let (process, slot) = (state.id(), state.slot());
            let mut bytes = encode(&(process, slot));
            bytes.append(&mut lz4_flex::block::compress_prepend_size(&body));
            bytes.extend_from_slice(hmac::sign(&self.key, &bytes).as_ref());
            StateRecord { process, slot, is_retained, bytes }
        };
        let records = Vec::from_iter(states.into_iter().map(encode_record));
        let byte_count = records.iter().map(|record| record.bytes.len()).sum();
        self.store.write_records(records).map(|()| byte_count)
    }

    /// Returns the last state of `process` in `slots`, unless a revocation in `registry` may affect it.
    pub fn find_state(
        &self,
        registry: &Registry,
        process: ProcessId,
        slots: RangeInclusive<Slot>,
    ) -> Result<Option<LocalState>, RejectedRecord> {
        let mut record = self.store.read_latest(process).map_err(|_| RejectedRecord)?;
        // The slot is not authenticated yet, and only selects the record.
        let is_too_late = |bytes: &Vec<u8>| {
            <(ProcessId, Slot)>::deserialize(&mut &bytes[..])
                .is_ok_and(|(_, slot)| slot > *slots.end())
        };
        if record.as_ref().is_none_or(is_too_late) {
            record = self.store.read_retained(process, *slots.end()).map_err(|_| RejectedRecord)?;
        }
        let Some(bytes) = record else { return Ok(None) };
        let local = self.decode_record(&bytes).filter(|local| local.state.id() == process);
        Ok(Some(local.ok_or(RejectedRecord)?).filter(|local| {
            slots.contains(&local.state.slot())
                && local.ancestry.revocation_count == count_revocations(registry, process)
        }))
    }

    pub fn list_processes(
        &self,
        first: ProcessId,
        max_count: usize,
    ) -> std::io::Result<Vec<ProcessId>> {
        self.store.list_processes(first, max_count)
    }

    fn decode_record(&self, bytes: &[u8]) -> Option<LocalState> {
        let (mut bytes, mac) = bytes.split_last_chunk::<MAC_BYTES>()?;
        hmac::verify(&self.key, bytes, mac).ok()?;
        <(ProcessId, Slot)>::deserialize(&mut bytes).ok()?;
        let body = lz4_flex::block::decompress_size_prepended(bytes).ok()?;
        let mut body = &body[..];
        let ancestry = Ancestry::deserialize(&mut body).ok()?;
        Some(LocalState { state: Process::decode_flat(body)?, ancestry })
    }
}
