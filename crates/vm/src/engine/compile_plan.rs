//! Chooses the compiler and the threads for a module, so that compilation has bounded time and memory.
//!
//! Cranelift's cost grows with live values times control-flow edges, to 7 GB for a valid module of
//! 28 kB. Winch's is linear in the module size. Both give the same results (journal/decisions/module-profile.md).
//!
//! Wasmtime compiles in the current Rayon pool. The global one verifies signatures, so compilation
//! has one pool for slow modules and one for others.

use std::num::NonZero;
use std::sync::OnceLock;

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::HostError;
use crate::rewrite::{ModuleError, ModuleInfo, analyze_module};

/// Bounds of the optimizer cost of a module. A unit takes about 1 µs and at most 1.4 kB.
struct CostLimits {
    function: u64,
    module: u64,
}

/// SQLite and QuickJS are within these.
const CRANELIFT_LIMITS: CostLimits = CostLimits { function: 1 << 19, module: 6 << 20 };
/// About 2 s of CPU, or 200 kB of code from Rust.
const QUICK_LIMITS: CostLimits = CostLimits { function: 1 << 17, module: 1 << 20 };
const MAX_QUICK_THREAD_COUNT: usize = 4;
/// Each takes up to 0.7 GB for one function.
const MAX_SLOW_THREAD_COUNT: usize = 2;

impl CostLimits {
    fn admits(&self, info: &ModuleInfo) -> bool {
        let costs = info.functions.iter().map(|function| function.optimizer_cost);
        costs.clone().all(|cost| cost <= self.function) && costs.sum::<u64>() <= self.module
    }
}

/// How a module is compiled. It never affects a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CompileClass {
    /// By Cranelift, in at most about 2 s of CPU.
    Quick,
    /// By Cranelift, in the pool for slow modules.
    Slow,
    /// By Winch, in the pool for slow modules. The code runs slower.
    Baseline,
}

impl CompileClass {
    pub(super) fn from_module(info: &ModuleInfo) -> Self {
        if QUICK_LIMITS.admits(info) {
            Self::Quick
        } else if CRANELIFT_LIMITS.admits(info) {
            Self::Slow
        } else {
            Self::Baseline
        }
    }
}

/// Validates a module that storage may hold, and returns how it would be compiled.
pub fn classify_module(bytes: &[u8]) -> Result<CompileClass, ModuleError> {
    Ok(CompileClass::from_module(&analyze_module(bytes)?))
}

/// Runs `compile` on the threads for `class`. Each pool compiles one module at a time, because a
/// module's compiled functions stay in memory until the last one is done.
pub(super) fn run_compilation<T: Send>(
    class: CompileClass,
    compile: impl FnOnce() -> T + Send,
) -> Result<T, HostError> {
    static POOLS: [OnceLock<Mutex<ThreadPool>>; 2] = [const { OnceLock::new() }; 2];
    let cell = &POOLS[usize::from(class == CompileClass::Quick)];
    let pool = match cell.get() {
        Some(pool) => pool,
        None => {
            let pool = build_pool(class)?;
            cell.get_or_init(|| Mutex::new(pool))
        }
    };
    // A caller that is a Rayon worker must not take other work while it holds the lock.
    let run = || pool.lock().install(compile);
    let result = std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, run);
        thread.map(|thread| thread.join())
    });
    result
        .map_err(|error| HostError::Engine(format!("cannot start a compiler thread: {error}")))?
        .map_err(|_| HostError::Engine("the compiler panicked".to_owned()))
}

fn build_pool(class: CompileClass) -> Result<ThreadPool, HostError> {
    let max_thread_count =
        if class == CompileClass::Quick { MAX_QUICK_THREAD_COUNT } else { MAX_SLOW_THREAD_COUNT };
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    ThreadPoolBuilder::new()
        .num_threads((core_count / 2).clamp(1, max_thread_count))
        .thread_name(|_| "compile".to_owned())
        .build()
        .map_err(|error| HostError::Engine(error.to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quick_module_compiles_during_a_slow_compilation() {
        let [quick, slow] = [1, 5_000].map(|call_count| {
            let calls = "(call_indirect (local.get 0))".repeat(call_count);
            let handler = format!(r#"(func (export "veract_handle") (param i32 i32) {calls})"#);
            wat::parse_str(format!(r#"(memory (export "memory") 1) (table 1 funcref) {handler}"#))
                .unwrap()
        });
        let [quick, slow] = [quick, slow].map(|module| classify_module(&module).unwrap());
        assert_eq!([quick, slow], [CompileClass::Quick, CompileClass::Slow]);
        let get_thread = || std::thread::current().id();
        let run_quick = || run_compilation(quick, get_thread).unwrap();
        let (slow_thread, quick_thread) =
            run_compilation(slow, || (get_thread(), run_quick())).unwrap();
        assert_ne!(slow_thread, quick_thread);
    }
}
