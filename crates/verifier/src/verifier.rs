//! The verifier, and its checked reads from a data source.

use std::{
    ops::Range,
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Instant,
};

use parking_lot::RwLock;
use veract_protocol::{
    self as protocol, Assignment, Bytes, CountedCheckpoint, Genesis, Hash, HashedEntry, LogPage,
    MessageId, ProcessId, Registry, RegistryUpdate, RegistryVersion, Slot, ensure, hash_object,
};
use veract_vm::Vm;

use crate::{DataSource, Error, ExportLimits, LogDetail, Result, error::build_invalid_proof};

/// Receives the completed and the total amount of work, in slots or blocks, from many threads.
pub type ProgressCallback<'a> = &'a (dyn Fn(u64, u64) + Sync);

/// Checks a network's public data against its genesis file. Every method blocks.
pub struct Verifier<'a> {
    pub(crate) source: &'a dyn DataSource,
    pub(crate) vm: &'a Vm,
    pub(crate) thread_count: usize,
    pub(crate) export_limits: ExportLimits,
    pub(crate) replay_deadline: OnceLock<Instant>,
    /// The latest registry, and the update that leads to it from genesis.
    registry: RwLock<(Registry, Option<RegistryUpdate>)>,
    /// Whether any data has passed a check since the last recovery in `registry`.
    has_accepted_data: AtomicBool,
}

impl<'a> Verifier<'a> {
    /// Loads the registry from `source`. The verifier uses every core.
    pub fn new(genesis: Genesis, vm: &'a Vm, source: &'a dyn DataSource) -> Result<Self> {
        let verifier = Self {
            source,
            vm,
            thread_count: std::thread::available_parallelism().map_or(1, usize::from),
            export_limits: ExportLimits::default(),
            replay_deadline: OnceLock::new(),
            registry: RwLock::new((Registry::new(genesis)?, None)),
            has_accepted_data: AtomicBool::new(false),
        };
        verifier.refresh_registry()?;
        Ok(verifier)
    }

    /// Sets the parallelism. With 1, all reads and replays run on the calling thread, in a fixed order.
    pub fn set_thread_count(&mut self, thread_count: usize) {
        self.thread_count = thread_count.max(1);
    }

    /// Starts no slot after `deadline`, and gives no verdict instead. Only the first call counts.
    pub fn set_replay_deadline(&self, deadline: Instant) {
        _ = self.replay_deadline.set(deadline);
    }

    /// Bounds the proofs that this verifier builds.
    pub fn set_export_limits(&mut self, limits: ExportLimits) {
        self.export_limits = limits;
    }

    /// Returns the latest registry that this verifier has checked.
    pub fn get_registry(&self) -> Registry {
        self.registry.read().0.clone()
    }

    /// Returns the module or published fraud proof with `hash`.
    pub fn fetch_blob(&self, hash: Hash) -> Result<Bytes> {
        let bytes = self.source.get_blob(hash).map_err(Error::Source)?;
        ensure!(
            hash_object(&bytes) == hash,
            InvalidProof,
            "the bytes of blob {hash} have another hash"
        );
        Ok(bytes)
    }

    /// Returns the checked assignment of `message_id` alone, if the source knows it.
    pub fn find_message(
        &self,
        message_id: MessageId,
        target: Option<ProcessId>,
    ) -> Result<Option<Assignment>> {
        let Some(found) = self.source.find_message(message_id, target).map_err(Error::Source)?
        else {
            return Ok(None);
        };
        self.with_registry(|registry| Ok(found.verify(registry)?))?;
        let assignment = found.extract_message(message_id);
        ensure!(
            assignment.is_some(),
            InvalidProof,
            "the assignment does not hold message {message_id}"
        );
        Ok(assignment)
    }

    pub(crate) fn require_message(
        &self,
        message_id: MessageId,
        target: Option<ProcessId>,
    ) -> Result<Assignment> {
        let not_found =
            || Error::Source(protocol::Error::NotFound(format!("message {message_id}")));
        self.find_message(message_id, target)?.ok_or_else(not_found)
    }

    pub(crate) fn get_registry_update(&self) -> Option<RegistryUpdate> {
        self.registry.read().1.clone()
    }

    pub(crate) fn refresh_registry(&self) -> Result<Registry> {
        self.update_registry(|version| self.source.get_registry_update(version))
    }

    /// Like [`Self::refresh_registry`], and asks further nodes until it has `minimum_version`.
    pub(crate) fn refresh_registry_to(&self, minimum_version: RegistryVersion) -> Result<Registry> {
        self.update_registry(|version| match version < minimum_version {
            true => self.source.find_registry_update(version),
            false => self.source.get_registry_update(version),
        })
    }

    /// Applies the updates that `fetch_update` returns for each version reached.
    fn update_registry(
        &self,
        fetch_update: impl Fn(RegistryVersion) -> protocol::Result<Option<RegistryUpdate>>,
    ) -> Result<Registry> {
        let (registry, history) = &mut *self.registry.write();
        let initial_epoch = registry.recovery_epoch();
        while let Some(update) = fetch_update(registry.version()).map_err(Error::Source)? {
            let next = registry.apply_update(&update)?;
            if next.version() == registry.version() {
                break;
            }
            let mut records = history.take().map_or_else(Vec::new, |history| history.records);
            let known_count = records.len() - update.base_version as usize;
            records.extend(update.records.into_iter().skip(known_count));
            (*registry, *history) =
                (next, Some(RegistryUpdate { base_version: 0, records, proof: update.proof }));
        }
        // Data of two histories may differ without anybody's fault.
        if registry.recovery_epoch() != initial_epoch && self.has_accepted_data.swap(false, Relaxed)
        {
            return Err(Error::Source(protocol::Error::Unavailable(format!(
                "the data that was read so far precedes the recovery of epoch {}; start again",
                registry.recovery_epoch()
            ))));
        }
        Ok(registry.clone())
    }

    /// Runs `check`, and again with a later registry while the data names one. A registry that
    /// the source cannot supply is no evidence against the data.
    pub(crate) fn with_registry<T>(&self, check: impl Fn(&Registry) -> Result<T>) -> Result<T> {
        let mut registry = self.get_registry();
        loop {
            let error = match check(&registry) {
                Err(Error::Invalid(error @ protocol::Error::StaleRegistry(_))) => error,
                result => return result.inspect(|_| self.has_accepted_data.store(true, Relaxed)),
            };
            let stale_version = registry.version();
            registry = self.update_registry(|version| match version == stale_version {
                true => self.source.find_registry_update(version),
                false => Ok(None),
            })?;
            if registry.version() == stale_version {
                return Err(Error::Source(error));
            }
        }
    }

    /// Returns `slot` if the log of `process` has reached it; by default, the last slot.
    pub(crate) fn resolve_slot(&self, process: ProcessId, slot: Option<Slot>) -> Result<Slot> {
        let error = match (self.get_last_slot_from(process, slot.unwrap_or(1))?, slot) {
            (0, _) => protocol::Error::UnknownProcess(process),
            (_, Some(0)) => protocol::Error::Malformed("slots start at 1".into()),
            (last_slot, Some(slot)) if slot > last_slot => {
                protocol::Error::SlotBeyondHead { slot, last_slot }
            }
            (last_slot, slot) => return Ok(slot.unwrap_or(last_slot)),
        };
        Err(Error::Source(error))
    }

    /// Like [`Self::get_last_slot`], but a result below `slot` is not stale.
    pub(crate) fn get_last_slot_from(&self, process: ProcessId, slot: Slot) -> Result<Slot> {
        let (last_slot, slot) = (self.get_last_slot(process)?, slot.max(1));
        if last_slot >= slot {
            return Ok(last_slot);
        }
        let last_slot = self.source.confirm_slot(process, slot, last_slot);
        Ok(last_slot.map_err(Error::Source)?.min(Slot::MAX - 1))
    }

    /// Returns the unproven last slot of `process`, capped so that adding 1 cannot overflow.
    pub(crate) fn get_last_slot(&self, process: ProcessId) -> Result<Slot> {
        Ok(self.source.get_last_slot(process).map_err(Error::Source)?.min(Slot::MAX - 1))
    }

    pub(crate) fn fetch_page(
        &self,
        process: ProcessId,
        slots: &Range<Slot>,
        detail: LogDetail,
    ) -> Result<LogPage> {
        self.source.read_log(process, slots.start, slots.end - 1, detail).map_err(Error::Source)
    }

    /// Returns a prefix of `slots`, after checking all that `detail` covers.
    pub(crate) fn read_entries(
        &self,
        process: ProcessId,
        slots: Range<Slot>,
        detail: LogDetail,
    ) -> Result<Vec<HashedEntry>> {
        self.with_registry(|registry| {
            let page = self.fetch_page(process, &slots, detail)?;
            Ok(page.verify(registry, process, slots.start, detail == LogDetail::Provenance)?)
        })
    }

    pub fn read_entry(&self, process: ProcessId, slot: Slot) -> Result<HashedEntry> {
        let entries =
            self.read_entries(process, slot..slot.saturating_add(1), LogDetail::Provenance)?;
        entries.into_iter().next().ok_or_else(|| {
            build_invalid_proof(format!("the log of process {process} has no slot {slot}"))
        })
    }

    /// Returns the unrevoked checkpoints of `process` in `slots`, in ascending slot order. Their
    /// signatures are not checked yet: most serve only as hints for where to split a replay.
    pub(crate) fn list_checkpoints(
        &self,
        process: ProcessId,
        mut slots: Range<Slot>,
    ) -> Result<Vec<CountedCheckpoint>> {
        let mut checkpoints = Vec::new();
        while !slots.is_empty() {
            let mut page = self
                .source
                .list_checkpoints(process, slots.start, slots.end - 1)
                .map_err(Error::Source)?;
            page.retain(|counted| {
                counted.checkpoint.process == process && slots.contains(&counted.checkpoint.slot)
            });
            page.sort_by_key(|counted| counted.checkpoint.slot);
            slots.start = page.last().map_or(slots.end, |last| last.checkpoint.slot + 1);
            checkpoints.extend(page);
        }
        let registry = self.get_registry();
        checkpoints.retain(|counted| !registry.is_revoked(counted));
        // A replica that has missed a recovery ends its list with those of lost slots.
        while let Some(CountedCheckpoint { checkpoint, registry_version, .. }) = checkpoints.last()
            && *registry_version < registry.recovery_version()
            && (self.read_entry(process, checkpoint.slot))
                .is_ok_and(|entry| entry.log_hash() != checkpoint.log_hash)
        {
            checkpoints.pop();
        }
        Ok(checkpoints)
    }

    pub(crate) fn verify_checkpoint(&self, counted: &CountedCheckpoint) -> Result<()> {
        self.with_registry(|registry| Ok(counted.verify(registry)?))
    }
}
