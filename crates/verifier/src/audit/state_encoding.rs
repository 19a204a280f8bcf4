//! The bytes of a replayed process on disk.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::{Bytes, Hash, ProcessId, PublicKey, Timer, Timestamp, decode, encode};
use veract_vm::restore_process;

use super::audited_process::AuditedProcess;
use crate::process::CheckpointRoots;

#[derive(BorshDeserialize)]
struct SavedProcess {
    owner: Option<PublicKey>,
    last_timer: Option<(Timer, Timestamp)>,
    checkpoint_roots: CheckpointRoots,
    /// The root object is the last.
    objects: Vec<(Hash, Bytes)>,
}

pub(super) fn encode_process(audited: AuditedProcess) -> Vec<u8> {
    let AuditedProcess { state, owner, last_timer, checkpoint_roots, .. } = audited;
    // The encoding of a `SavedProcess`, without a second copy of all objects.
    let objects = Vec::from_iter(state.iterate_objects(None));
    let mut bytes = encode(&(owner, last_timer, checkpoint_roots, objects.len() as u32));
    let header_bytes = size_of::<Hash>() + size_of::<u32>();
    bytes.reserve_exact(objects.iter().map(|object| header_bytes + object.count_bytes()).sum());
    for object in objects {
        (object.hash, object.to_bytes()).serialize(&mut bytes).expect("a vector accepts any write");
    }
    bytes
}

/// Returns the owner in the encoded [`SavedProcess`], whose first field it is.
pub(super) fn decode_owner(mut bytes: &[u8]) -> Option<PublicKey> {
    Option::deserialize(&mut bytes).ok()?
}

/// Returns `None` unless `bytes` hold an intact state of `process`.
pub(super) fn decode_process(process: ProcessId, bytes: &[u8]) -> Option<AuditedProcess> {
    let SavedProcess { owner, last_timer, checkpoint_roots, objects } = decode(bytes).ok()?;
    let (state_root, objects) = (objects.last()?.0, BTreeMap::from_iter(objects));
    let state = restore_process(state_root, |hash| objects.get(&hash)).ok()?;
    let mut audited = AuditedProcess::new(state);
    (audited.owner, audited.last_timer, audited.checkpoint_roots) =
        (owner, last_timer, checkpoint_roots);
    (audited.state.id() == process).then_some(audited)
}
