//! Fetches and compiles modules on demand.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use veract_packets::{Request, Response};
use veract_protocol::{Error, Hash, LaneId, Result, SECOND, ensure, hash_object};
use veract_state_machine::{Instant, TaskKind};
use veract_vm::{CompileClass, Vm, classify_module};

use crate::{
    storage::{self, RETRY_DELAY, unpack_response},
    tasks::Io,
};

/// Above either limit, the module that was compiled first is unloaded.
const MAX_MODULE_COUNT: usize = 4_096;
const MAX_TOTAL_MODULE_BYTES: usize = 1 << 30;
/// A module that did not compile is tried again after this, since memory may have been short.
const RECOMPILATION_DELAY: u64 = 300 * SECOND;

/// A node's VM, with the bound on its compiled modules.
pub struct ModuleCache {
    vm: Arc<Vm>,
    /// The hash and compiled size of each module, in order of compilation.
    compiled: Mutex<VecDeque<(Hash, usize)>>,
    /// The modules that did not compile, with the cause and the time of the next attempt.
    failures: Mutex<BTreeMap<Hash, (Error, Instant)>>,
}

impl ModuleCache {
    pub fn new(vm: Arc<Vm>) -> Self {
        Self { vm, compiled: Mutex::default(), failures: Mutex::default() }
    }

    pub fn vm(&self) -> &Vm {
        &self.vm
    }

    fn compile_module(&self, hash: Hash, bytes: &[u8]) -> Result<()> {
        self.vm.load_module(bytes).map_err(|error| Error::Unavailable(error.to_string()))?;
        let mut compiled = self.compiled.lock();
        compiled.retain(|(other, _)| *other != hash);
        compiled.push_back((hash, self.vm.get_module_bytes(hash)));
        while (compiled.len() > MAX_MODULE_COUNT
            || compiled.iter().map(|(_, size)| size).sum::<usize>() > MAX_TOTAL_MODULE_BYTES)
            && let Some((oldest, _)) = compiled.pop_front()
        {
            self.vm.unload_module(oldest);
        }
        Ok(())
    }
}

/// Lets one task of a machine at a time load each module.
#[derive(Default)]
pub struct ModuleLocks(Mutex<BTreeMap<Hash, Weak<futures::lock::Mutex<()>>>>);

impl ModuleLocks {
    fn get_lock(&self, hash: Hash) -> Arc<futures::lock::Mutex<()>> {
        let mut locks = self.0.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(&hash).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(hash, Arc::downgrade(&lock));
        lock
    }
}

/// Makes the module with `hash` available to the VM.
pub async fn load_module(io: &Io, hash: Hash) -> Result<()> {
    let lock = io.module_locks.get_lock(hash);
    let _guard = lock.lock().await;
    if io.vm().has_module(hash) {
        return Ok(());
    }
    if let Some((error, retry_time)) = io.modules.failures.lock().get(&hash)
        && io.now() < *retry_time
    {
        return Err(error.clone());
    }
    let response =
        storage::request_from_replicas(io, LaneId::CONTROL, Request::GetBlob(hash)).await?;
    let bytes = unpack_response!(response, Response::Blob(bytes) => bytes)?;
    io.count("compute_module_loads", 1);
    let module = bytes.clone();
    let select_pool = move |_: &Io| {
        ensure!(hash_object(&module) == hash, InvalidProof, "blob differs from module {hash}");
        Ok(match classify_module(&module) {
            Ok(CompileClass::Quick) | Err(_) => TaskKind::Compute,
            Ok(CompileClass::Slow | CompileClass::Baseline) => TaskKind::SlowCompilation,
        })
    };
    let kind = io.run_on_worker(TaskKind::Compute, select_pool).await?;
    let result = io.run_on_worker(kind, move |io| io.modules.compile_module(hash, &bytes)).await;
    record_compilation(io, hash, &result);
    result
}

/// Returns how long a caller waits after a failed [`load_module`].
pub fn get_module_retry_delay(io: &Io, hash: Hash) -> u64 {
    let retry_time = io.modules.failures.lock().get(&hash).map_or(0, |(_, time)| *time);
    retry_time.saturating_sub(io.now()).max(RETRY_DELAY)
}

/// Reports the first failure of a module, and none of its repetitions.
fn record_compilation(io: &Io, module: Hash, result: &Result<()>) {
    let mut failures = io.modules.failures.lock();
    let Err(error) = result else {
        failures.remove(&module);
        return;
    };
    if failures.insert(module, (error.clone(), io.now() + RECOMPILATION_DELAY)).is_none() {
        tracing::warn!(%module, %error, "cannot compile a module; only its processes are stopped");
        io.count("compute_uncompilable_modules", 1);
    }
}
