//! Fetches and compiles modules on demand.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::{Arc, Weak},
};

use parking_lot::Mutex;
use veract_machine::TaskKind;
use veract_protocol::{
    Error, Hash, LaneId, Result, ensure, hash_object,
    wire::{Request, Response},
};
use veract_vm::{Vm, is_slow_to_compile};

use crate::{
    storage::{self, unpack_response},
    tasks::Io,
};

/// Above either limit, the module that was compiled first is unloaded.
const MAX_MODULE_COUNT: usize = 4_096;
const MAX_TOTAL_MODULE_BYTES: usize = 1 << 30;

/// A node's VM, with the bound on its compiled modules.
pub struct ModuleCache {
    vm: Arc<Vm>,
    /// The hash and compiled size of each module, in order of compilation.
    compiled: Mutex<VecDeque<(Hash, usize)>>,
}

impl ModuleCache {
    pub fn new(vm: Arc<Vm>) -> Self {
        Self { vm, compiled: Mutex::default() }
    }

    pub fn vm(&self) -> &Vm {
        &self.vm
    }

    fn compile_module(&self, hash: Hash, bytes: &[u8]) -> Result<()> {
        ensure!(hash_object(bytes) == hash, InvalidProof, "blob differs from module {hash}");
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
    let response =
        storage::request_from_replicas(io, LaneId::CONTROL, Request::GetBlob(hash)).await?;
    let bytes = unpack_response!(response, Response::Blob(bytes) => bytes)?;
    io.count("compute_module_loads", 1);
    let module = bytes.clone();
    let is_slow = io.run_on_worker(TaskKind::Compute, move |_| is_slow_to_compile(&module)).await;
    let kind = if is_slow { TaskKind::SlowCompilation } else { TaskKind::Compute };
    io.run_on_worker(kind, move |io| io.modules.compile_module(hash, &bytes)).await
}
