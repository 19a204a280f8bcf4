//! The false history that starts at a forged checkpoint.
//!
//! Collusion exceeds the trust model, so a unit that restores this checkpoint signs false state
//! roots and query answers. That is permitted only until the unit learns of the revocation. The
//! forged field affects no result or message, so those must stay true throughout.

use veract_examples::STRESS;
use veract_protocol::{
    Bytes, Checkpoint, CountedCheckpoint, Hash, ProcessId, RegistryVersion, StateAnswer,
    hash_object,
};
use veract_vm::{Process, Vm, restore_process};

use super::Oracle;

pub(crate) struct Forgery {
    pub checkpoint: Checkpoint,
    pub objects: Vec<Bytes>,
    /// The certified record of `checkpoint`.
    pub counted: Option<CountedCheckpoint>,
    state: Process,
}

impl Oracle {
    pub(crate) fn forgery(&self) -> Option<&Forgery> {
        self.forgery.as_ref()
    }

    /// Returns the stress processes that have a counted checkpoint.
    pub fn list_forgeable_processes(&self) -> Vec<ProcessId> {
        let processes = self.processes.iter().filter(|(_, history)| {
            history.state.module() == Some(STRESS.hash()) && !history.checkpoints.is_empty()
        });
        processes.map(|(process, _)| *process).collect()
    }

    /// Builds a false version of the last counted checkpoint of the forgeable `process`.
    pub(crate) fn forge_checkpoint(&mut self, process: ProcessId) {
        let history = &self.processes[&process];
        let genuine = history.checkpoints.last().expect("the process is forgeable").checkpoint;
        let state = history.replay_state(&self.vm, genuine.slot);
        let objects = forge_objects(&state, &read_status_fields(&self.vm, &state));
        let state_root = hash_object(objects.last().expect("a state has a root object"));
        let state = restore_process(state_root, |hash| {
            objects.iter().find(|object| hash_object(object) == hash)
        });
        let state = state.expect("the forged objects are well-formed");
        let checkpoint = Checkpoint { state_root, ..genuine };
        let previous = self.forgery.replace(Forgery { checkpoint, objects, counted: None, state });
        assert!(previous.is_none(), "a run has at most one forged checkpoint");
    }

    pub(crate) fn find_unrevoked_forgery(&self) -> Option<&CountedCheckpoint> {
        self.forgery()?.counted.as_ref().filter(|counted| !self.registry.is_revoked(counted))
    }

    /// Returns the forged state if a unit with registry `version` may have derived `answer` from it.
    pub(super) fn find_forged_origin(
        &self,
        answer: &StateAnswer,
        version: RegistryVersion,
    ) -> Option<&Process> {
        let Forgery { checkpoint, state, .. } = self.forgery()?;
        let is_revoked = self.registry.convictions().iter().any(|(convicted_at, conviction)| {
            *convicted_at <= version && conviction.revoked_checkpoint.is_some()
        });
        (!is_revoked
            && answer.process == checkpoint.process
            && answer.parent?.slot >= checkpoint.slot)
            .then_some(state)
    }

    /// Describes a slot whose checkpoint was revoked and has not counted again.
    pub(crate) fn describe_missing_checkpoint(&self) -> Option<String> {
        let checkpoints = &self.processes[&self.forgery()?.checkpoint.process].checkpoints;
        let (revoked, valid): (Vec<_>, Vec<_>) =
            checkpoints.iter().partition(|counted| self.registry.is_revoked(counted));
        let missing = (revoked.iter().map(|counted| counted.checkpoint))
            .find(|revoked| valid.iter().all(|counted| counted.checkpoint.slot != revoked.slot))?;
        Some(format!("no checkpoint replaces the revoked {missing:?}"))
    }
}

/// Returns the fields of a stress process as they appear in its memory.
fn read_status_fields(vm: &Vm, state: &Process) -> Vec<u8> {
    let output = vm.query(state, &[]).expect("the host does not fail").output;
    let status: serde_json::Value = serde_json::from_slice(&output).expect("the status is JSON");
    let checksum = status["checksum"].as_str().and_then(|text| u64::from_str_radix(text, 16).ok());
    let fields = [status["message_count"].as_u64(), status["timer_count"].as_u64(), checksum];
    fields.map(|field| field.expect("the status has this field").to_le_bytes()).concat()
}

/// Returns the objects of `state`, children before parents, with the first bit of `fields` flipped.
fn forge_objects(state: &Process, fields: &[u8]) -> Vec<Bytes> {
    let find_offset =
        |bytes: &[u8], part: &[u8]| bytes.windows(part.len()).position(|window| window == part);
    let mut replacement: Option<(Hash, Hash)> = None;
    let forge_object = |(hash, bytes): (Hash, Bytes)| {
        let mut forged = bytes.to_vec();
        match replacement {
            None => find_offset(&bytes, fields).inspect(|offset| forged[*offset] ^= 1),
            Some((old, new)) => find_offset(&bytes, &old.0)
                .inspect(|offset| forged[*offset..][..new.0.len()].copy_from_slice(&new.0)),
        }
        .inspect(|_| replacement = Some((hash, hash_object(&forged))));
        forged.into()
    };
    let objects = state.export_objects(None).map(forge_object).collect();
    assert!(replacement.is_some(), "the memory of process {} lacks {fields:?}", state.id());
    objects
}
