//! The virtual machine: the module cache and the public execution API.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use parking_lot::RwLock;
use veract_protocol::{
    EntryFlags, Hash, HashedEntry, Outcome, Parameters, Payload, PublicKey, Timestamp, hash_object,
};

use crate::engine::{CompiledModule, Compiler, Instance, InstanceCache, MAX_SMALL_CHUNK_COUNT};
use crate::memory::CHUNK_BYTES;
use crate::process::GuestState;
use crate::{Applied, DryRun, HostError, LoadError, Process, Trace, slot};

/// Processes that may keep an instance of their own. An instance takes about five memory mappings,
/// and Linux allows 65,530 by default.
const MAX_RESIDENT_PROCESS_COUNT: usize = 2_048;
/// What copying a chunk into an instance counts against a node-local budget.
const LOAD_FUEL_PER_CHUNK: u64 = 500;

/// Set by the first caller that loads a module; concurrent callers wait for it.
type ModuleCell = OnceLock<Result<Arc<CompiledModule>, LoadError>>;

/// Executes the processes of one network. Calls for different processes share no lock.
pub struct Vm {
    pub(crate) parameters: Parameters,
    compiler: Compiler,
    max_memory_bytes: usize,
    modules: RwLock<BTreeMap<Hash, Arc<ModuleCell>>>,
    pub(crate) instances: InstanceCache,
    #[cfg(feature = "testing")]
    pub(crate) injected_failures: crate::testing::InjectedFailures,
}

impl Vm {
    /// Creates a VM that takes its checkpoint intervals from the genesis `parameters`.
    pub fn new(parameters: &Parameters) -> Result<Self, HostError> {
        Ok(Self {
            parameters: *parameters,
            compiler: Compiler::new(false)?,
            max_memory_bytes: usize::MAX,
            modules: RwLock::default(),
            instances: InstanceCache::new(MAX_RESIDENT_PROCESS_COUNT),
            #[cfg(feature = "testing")]
            injected_failures: Default::default(),
        })
    }

    /// Makes a guest memory above `max_memory_bytes` a failure of this host, which is never a result.
    pub fn with_memory_limit(self, max_memory_bytes: usize) -> Self {
        Self { max_memory_bytes, ..self }
    }

    /// Compiles every module with the baseline compiler: sooner, to slower code with the same results.
    pub fn with_baseline_compiler(mut self) -> Self {
        self.compiler.is_baseline_only = true;
        self
    }

    /// Runs a module that is slow to optimize as baseline code, until a background thread has optimized it.
    pub fn with_tiered_compilation(mut self) -> Self {
        self.compiler.is_tiered = true;
        self
    }

    /// Records a [`Trace`] of every transaction. Guests run slower, with the same results. Call it
    /// before the first [`Vm::load_module`].
    pub fn with_tracing(self) -> Result<Self, HostError> {
        let mut compiler = Compiler::new(true)?;
        compiler.is_baseline_only = self.compiler.is_baseline_only;
        Ok(Self { compiler, ..self })
    }

    /// Returns what was recorded since the last call, which is nothing without [`Vm::with_tracing`].
    pub fn take_trace(&self) -> Trace {
        let buffer = self.compiler.trace_buffer.as_ref();
        buffer.map(|buffer| std::mem::take(&mut *buffer.lock()).into_trace()).unwrap_or_default()
    }

    /// The largest guest memory that this VM runs.
    pub fn max_memory_bytes(&self) -> usize {
        self.max_memory_bytes
    }

    /// Validates, rewrites and compiles the module `bytes` unless it is cached, and returns its
    /// object hash. Compilation blocks for milliseconds to seconds.
    pub fn load_module(&self, bytes: &[u8]) -> Result<Hash, LoadError> {
        let hash = hash_object(bytes);
        #[cfg(feature = "testing")]
        self.injected_failures.check_compilation(hash)?;
        let cell = self.modules.write().entry(hash).or_default().clone();
        match cell.get_or_init(|| self.compiler.compile_module(hash, bytes).map(Arc::new)) {
            Ok(_) => Ok(hash),
            Err(error) => {
                self.unload_module(hash);
                Err(error.clone())
            }
        }
    }

    /// Whether the module with object hash `hash` is compiled and cached.
    pub fn has_module(&self, hash: Hash) -> bool {
        self.get_module(hash).is_ok()
    }

    /// Returns the memory that a cached module occupies, which can be 200 times its file size.
    pub fn get_module_bytes(&self, hash: Hash) -> usize {
        self.get_module(hash).map_or(0, |module| module.get_byte_count())
    }

    /// Removes a module and its idle instances from the cache.
    pub fn unload_module(&self, hash: Hash) {
        self.modules.write().remove(&hash);
        self.instances.remove_module(hash);
    }

    /// Executes `entry`, which must be the next slot of `process`, after firing the due timers.
    ///
    /// A failure of the guest is a result and takes the slot. An error leaves `process` unchanged.
    /// Signatures and admission rules are the caller's to check.
    pub fn apply(&self, process: &mut Process, entry: &HashedEntry) -> Result<Applied, HostError> {
        self.apply_with_budget(process, entry, u64::MAX).map(|(applied, _)| applied)
    }

    /// Like [`Vm::apply`], but fails with [`HostError::BudgetExceeded`] if a transaction, or loading
    /// a large state for it, needs more than `fuel_budget`. The budget never changes a result.
    /// 1,000,000 fuel is typically 0.1 to 0.3 ms.
    ///
    /// Also returns the cost on this host: the fuel, plus a charge for each written chunk.
    pub fn apply_with_budget(
        &self,
        process: &mut Process,
        entry: &HashedEntry,
        fuel_budget: u64,
    ) -> Result<(Applied, u64), HostError> {
        self.apply_with_limits(process, entry, fuel_budget, usize::MAX)
    }

    /// Like [`Vm::apply_with_budget`], but also fails, with [`HostError::GrowthExceeded`], if the
    /// slot may add more than `max_growth_bytes` of memory: by growing it, by writing to unused pages, by
    /// exporting its state, or by loading that into another instance. That never changes a result either.
    pub fn apply_with_limits(
        &self,
        process: &mut Process,
        entry: &HashedEntry,
        fuel_budget: u64,
        max_growth_bytes: usize,
    ) -> Result<(Applied, u64), HostError> {
        slot::apply_entry(self, process, entry, fuel_budget, max_growth_bytes)
    }

    /// Runs the guest's query handler on the state of `process`, and discards all its effects.
    pub fn query(&self, process: &Process, payload: &[u8]) -> Result<Outcome, HostError> {
        self.query_with_budget(process, payload, u64::MAX)
    }

    /// Like [`Vm::query`], with the budget of [`Vm::apply_with_budget`].
    pub fn query_with_budget(
        &self,
        process: &Process,
        payload: &[u8],
        fuel_budget: u64,
    ) -> Result<Outcome, HostError> {
        self.query_with_limits(process, payload, fuel_budget, usize::MAX)
    }

    /// Like [`Vm::query`], with the limits of [`Vm::apply_with_limits`].
    pub fn query_with_limits(
        &self,
        process: &Process,
        payload: &[u8],
        fuel_budget: u64,
        max_growth_bytes: usize,
    ) -> Result<Outcome, HostError> {
        let payload = Payload::copy_from_slice(payload);
        slot::run_query(self, process, payload, fuel_budget, max_growth_bytes)
    }

    /// Returns what a message from `sender` would do in the next slot, at the timestamp of the last.
    pub fn dry_run(
        &self,
        process: &Process,
        sender: PublicKey,
        payload: &[u8],
    ) -> Result<DryRun, HostError> {
        let flags = EntryFlags::new(self.parameters.shard_count, false, false);
        self.dry_run_with_limit(process, (flags, 0), sender, payload, usize::MAX)
    }

    /// Like [`Vm::dry_run`], for an entry with `flags`, at `min_timestamp` if that is later, and with the `max_growth_bytes` of [`Vm::apply_with_limits`].
    pub fn dry_run_with_limit(
        &self,
        process: &Process,
        (flags, min_timestamp): (EntryFlags, Timestamp),
        sender: PublicKey,
        payload: &[u8],
        max_growth_bytes: usize,
    ) -> Result<DryRun, HostError> {
        let payload = Payload::copy_from_slice(payload);
        slot::run_dry_run(self, process, (flags, min_timestamp), sender, payload, max_growth_bytes)
    }

    pub(crate) fn get_module(&self, hash: Hash) -> Result<Arc<CompiledModule>, HostError> {
        let module = self.modules.read().get(&hash).and_then(|cell| cell.get()?.clone().ok());
        module.ok_or(HostError::ModuleNotLoaded(hash))
    }

    /// Returns an instance that holds the state `guest`.
    pub(crate) fn acquire_instance(
        &self,
        guest: &GuestState,
        fuel_budget: u64,
        max_growth_bytes: usize,
    ) -> Result<Box<Instance>, HostError> {
        #[cfg(feature = "testing")]
        self.injected_failures.check_transaction()?;
        // The state may come from another VM, with an instance of that VM's code.
        let is_tracing = self.compiler.trace_buffer.is_some();
        let resident = InstanceCache::take_resident_instance(guest);
        let mut instance = match resident.filter(|instance| instance.is_traced() == is_tracing) {
            Some(instance) => instance,
            None if guest.memory.tree.get_chunk_count() * CHUNK_BYTES > max_growth_bytes => {
                return Err(HostError::GrowthExceeded);
            }
            None => self.acquire_shared_instance(guest, fuel_budget)?,
        };
        instance.load_state(guest)?;
        Ok(instance)
    }

    fn acquire_shared_instance(
        &self,
        guest: &GuestState,
        fuel_budget: u64,
    ) -> Result<Box<Instance>, HostError> {
        let chunk_count = guest.memory.tree.get_chunk_count().saturating_sub(MAX_SMALL_CHUNK_COUNT);
        if chunk_count as u64 * LOAD_FUEL_PER_CHUNK > fuel_budget {
            return Err(HostError::BudgetExceeded);
        }
        let hash = guest.spawn.module;
        match self.instances.take_pooled_instance(guest) {
            Some(instance) => Ok(instance),
            None => {
                Instance::new(hash, self.get_module(hash)?, self.max_memory_bytes).map(Box::new)
            }
        }
    }
}
