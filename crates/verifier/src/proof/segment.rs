//! A start state and a run of the log: the input of an offline replay.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use veract_protocol::{
    Action, Bytes, Controller, Entry, ExecutionResult, Hash, HashedEntry, LogPage, Message, Parent,
    ProcessId, Slot, Status, ensure, get_encoded_size, hash_object,
    limits::{check_limit, deserialize_list},
};
use veract_vm::{HostError, Process, restore_process};

use super::{Compressed, Context, MAX_EXPANDED_BYTES};
use crate::{
    Error, LogDetail, Result, Verifier,
    error::build_invalid_proof,
    execution::{check_position, create_empty_state},
};

/// Twice the leaves of the largest state.
pub(super) const MAX_OBJECT_COUNT: usize = 1 << 17;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Segment {
    /// The objects of the start state, the process's modules as they were uploaded, and the
    /// certified records of checkpoints that follow a revocation.
    #[borsh(deserialize_with = "deserialize_list::<MAX_OBJECT_COUNT, _>")]
    pub objects: Vec<Bytes>,
    /// Every entry after the start state.
    pub log: LogPage,
}

/// The end of a segment's replay.
pub(crate) struct SegmentEnd {
    pub state: Process,
    /// The result of the last slot, unless the segment is empty.
    pub last_result: Option<ExecutionResult>,
    pub entries: Vec<HashedEntry>,
    pub fuel_used: u64,
    pub objects: HashMap<Hash, Bytes>,
}

/// The slots that a proof needs from its segment.
pub(super) struct SegmentBounds {
    pub process: ProcessId,
    pub start: Option<Parent>,
    pub last_slot: Slot,
}

impl Segment {
    /// Checks the log against its certificate and replays it.
    pub(super) fn replay(
        self,
        context: Context,
        bounds: SegmentBounds,
        detail: LogDetail,
    ) -> Result<SegmentEnd> {
        self.replay_with_observer(context, bounds, detail, |_, _, _| {})
    }

    /// Like [`Self::replay`], and passes each entry to `observe`, with its result and the state after it.
    pub(super) fn replay_with_observer(
        self,
        context: Context,
        SegmentBounds { process, start, last_slot }: SegmentBounds,
        detail: LogDetail,
        mut observe: impl FnMut(&HashedEntry, &ExecutionResult, &Process),
    ) -> Result<SegmentEnd> {
        let (registry, start_slot) = (context.registry, start.map_or(0, |start| start.slot));
        let entry_count = self.log.entries.len() as u64;
        ensure!(
            last_slot.checked_sub(start_slot) == Some(entry_count),
            InvalidProof,
            "{entry_count} entries do not lead from slot {start_slot} to slot {last_slot}"
        );
        let check_provenance = detail == LogDetail::Provenance;
        let entries =
            self.log.verify(registry, process, start_slot.saturating_add(1), check_provenance)?;
        let objects: HashMap<Hash, Bytes> =
            self.objects.into_iter().map(|bytes| (hash_object(&bytes), bytes)).collect();
        let mut state = match start {
            None => create_empty_state(registry, process),
            Some(Parent { slot, state_root }) => check_position(
                restore_process(state_root, |hash| objects.get(&hash))?,
                process,
                slot,
            )?,
        };
        let get_module = |hash| {
            ensure!(
                registry.has_module(hash),
                InvalidProof,
                "module {hash} is not in the registry"
            );
            let error = || build_invalid_proof(format!("module {hash} is missing or altered"));
            objects.get(&hash).ok_or_else(error)
        };
        let load_module = |hash| Ok::<_, Error>(context.vm.load_module(get_module(hash)?)?);
        state.module().map(load_module).transpose()?;
        context.vm.check_state(&state)?;
        let (mut fuel_used, mut last_result) = (0_u64, None);
        for entry in &entries {
            check_limit("fuel used by the replay", fuel_used, context.max_fuel)
                .map_err(Error::Inconclusive)?;
            let applied = loop {
                match context.vm.apply(&mut state, entry) {
                    Err(HostError::ModuleNotLoaded(hash)) => load_module(hash)?,
                    applied => break applied?,
                };
            };
            // The verdict must not depend on the modules that the VM has already loaded.
            find_used_module(entry, &applied.result).map(get_module).transpose()?;
            fuel_used = fuel_used.saturating_add(applied.total_fuel);
            observe(entry, &applied.result, &state);
            last_result = Some(applied.result);
        }
        Ok(SegmentEnd { state, last_result, entries, fuel_used, objects })
    }
}

/// Returns the module of a spawn or upgrade, unless its `result` shows that it was not loaded.
fn find_used_module(entry: &Entry, result: &ExecutionResult) -> Option<Hash> {
    use Status::{AlreadySpawned, Deferred, ModuleMissing, NotSpawned, Retired, Unauthorized};
    let unused = [AlreadySpawned, Deferred, ModuleMissing, NotSpawned, Retired, Unauthorized];
    entry.message.module().filter(|_| !unused.contains(&result.outcome.status))
}

/// Returns the modules that the replay may need. It omits the upgrades of senders that no controller
/// ever named, so that strangers cannot inflate a proof.
fn list_modules<'a>(start: &Process, entries: impl Iterator<Item = &'a Entry>) -> BTreeSet<Hash> {
    let (mut modules, mut controllers) =
        (BTreeSet::from_iter(start.module()), BTreeSet::from_iter(start.controller()));
    for entry in entries.filter(|entry| !entry.flags.is_module_missing()) {
        let (sender, body) = match &entry.message {
            Message::Client(message) => (Controller::Key(message.sender), &message.body),
            Message::Delivery(delivery) => (Controller::Process(delivery.source), &delivery.body),
            Message::Timer(_) => continue,
        };
        let sender = body.deferral().map_or(sender, |deferral| deferral.sender);
        match *body.action() {
            Action::Spawn(ref spawn) if start.spawn().is_none() => {
                modules.insert(spawn.module);
                controllers.extend(spawn.controller);
            }
            Action::Upgrade(module) if controllers.contains(&sender) => _ = modules.insert(module),
            Action::SetController(next) if controllers.contains(&sender) => {
                controllers.extend(next)
            }
            _ => {}
        }
    }
    modules
}

impl Verifier<'_> {
    /// Collects the segment from `start` to `last_slot`. The caller verifies the finished proof.
    /// `records` are those of the checkpoints on which it depends.
    pub(crate) fn build_segment(
        &self,
        start: &Process,
        records: Vec<Bytes>,
        last_slot: Slot,
        detail: LogDetail,
    ) -> Result<Compressed> {
        self.build_bounded_segment(
            start,
            records,
            last_slot,
            detail,
            self.export_limits.max_log_bytes,
        )
    }

    pub(super) fn build_bounded_segment(
        &self,
        start: &Process,
        records: Vec<Bytes>,
        last_slot: Slot,
        detail: LogDetail,
        max_log_bytes: u64,
    ) -> Result<Compressed> {
        let (mut log, mut size) = (LogPage::new(last_slot), 0);
        let mut slots = start.slot() + 1..last_slot + 1;
        while !slots.is_empty() {
            let page = self.fetch_page(start.id(), &slots, detail)?;
            ensure!(
                !page.entries.is_empty(),
                InvalidProof,
                "the log ends before slot {}",
                slots.start
            );
            slots.start += page.entries.len() as u64;
            size += get_encoded_size(&page) as u64;
            check_limit("log segment size in bytes", size, max_log_bytes).map_err(Error::Source)?;
            log.entries.extend(page.entries);
            log.provenance.extend(page.provenance);
            log.anchor = page.anchor;
        }
        let mut modules = list_modules(start, log.entries.iter());
        if modules.len() > 1 {
            modules = self.list_used_modules(start.fork(), &log.entries)?;
        }
        let mut objects: Vec<_> = start.export_objects(None).map(|(_, bytes)| bytes).collect();
        for hash in modules {
            objects.push(self.fetch_blob(hash)?);
        }
        objects.extend(records);
        Compressed::new(&Segment { objects, log }).map_err(Error::Source)
    }

    /// Returns the modules that the replay of `entries` loads. Only it shows who is still the controller.
    fn list_used_modules(&self, mut state: Process, entries: &[Entry]) -> Result<BTreeSet<Hash>> {
        let (mut modules, mut fuel_used) = (BTreeSet::from_iter(state.module()), 0_u64);
        for entry in entries {
            check_limit("fuel used by the replay", fuel_used, self.export_limits.max_fuel)
                .map_err(Error::Inconclusive)?;
            let applied = self.apply_entry(&mut state, &HashedEntry::new(entry.clone()))?;
            fuel_used = fuel_used.saturating_add(applied.total_fuel);
            modules.extend(find_used_module(entry, &applied.result));
        }
        Ok(modules)
    }

    /// Runs `check` on a proof that this verifier has built, with no limit on fuel.
    pub(crate) fn with_proof_context<T>(&self, check: impl Fn(Context) -> Result<T>) -> Result<T> {
        self.refresh_registry()?;
        self.with_registry(|registry| {
            check(Context {
                registry,
                known_registry: registry,
                vm: self.vm,
                max_fuel: self.export_limits.max_fuel,
                max_expanded_bytes: MAX_EXPANDED_BYTES,
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use veract_protocol::testing::{TestNetwork, derive_key};
    use veract_protocol::{
        Body, CascadeId, Deferral, Delivery, Parameters, ShardId, Spawn, decode, encode,
    };

    use super::*;

    #[test]
    fn module_of_a_deferred_upgrade_is_listed() {
        let mut network = TestNetwork::new(Parameters::default());
        let modules = [b"old", b"new"].map(|module| network.upload_module(module));
        let (key, sender) = (derive_key("owner"), Controller::Process(ProcessId([1; 24])));
        let mut message = network.sign_spawn(&key, ShardId(0), modules[0], b"");
        let spawn = Spawn { controller: Some(sender), ..Spawn::new(modules[0], key.public_key()) };
        message.body = Body::from_spawn(spawn, "");
        let (target, mut body) = (message.target, Body::new(Action::Upgrade(modules[1]), ""));
        body.set_deferral(Deferral { sender, sequence: 0, timestamp: 0 });
        let copy = Delivery {
            source: target,
            source_slot: 1,
            outbox_index: 0,
            target,
            sequence: 1,
            cascade: CascadeId([1; 16]),
            body,
        };
        let entries = [message.into(), Message::Delivery(copy)]
            .map(|message| network.build_entry(message).into_entry());
        let start = Process::new(network.registry.network_id(), 1, target);
        assert_eq!(list_modules(&start, entries.iter()), BTreeSet::from(modules));
    }

    #[test]
    fn segment_with_more_objects_than_any_state_is_refused() {
        for (count, is_valid) in [(MAX_OBJECT_COUNT, true), (MAX_OBJECT_COUNT + 1, false)] {
            let segment = Segment { objects: vec![Bytes::new(); count], log: LogPage::new(0) };
            assert_eq!(decode::<Segment>(&encode(&segment)).is_ok(), is_valid);
        }
    }
}
