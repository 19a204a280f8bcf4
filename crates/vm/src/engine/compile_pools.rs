//! The threads that compile modules.
//!
//! Wasmtime compiles in the current Rayon pool. The global one verifies signatures, and an accepted
//! module can take two minutes of CPU, so compilation has one pool for slow modules and one for others.

use std::num::NonZero;
use std::sync::OnceLock;

use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::HostError;
use crate::rewrite::{ModuleInfo, analyze_module};

/// About 2 s of CPU, or 500 kB of code from Rust.
const MAX_QUICK_COMPILE_COST: u64 = 1 << 20;
const MAX_THREADS_PER_POOL: usize = 4;

/// Whether `bytes` is a valid module whose compilation takes more than about 2 s of CPU.
pub fn is_slow_to_compile(bytes: &[u8]) -> bool {
    analyze_module(bytes).is_ok_and(|info| is_slow(&info))
}

fn is_slow(info: &ModuleInfo) -> bool {
    info.functions.iter().map(|function| function.compile_cost).sum::<u64>()
        > MAX_QUICK_COMPILE_COST
}

pub(super) fn select_pool(info: &ModuleInfo) -> Result<&'static ThreadPool, HostError> {
    static POOLS: [OnceLock<ThreadPool>; 2] = [const { OnceLock::new() }; 2];
    let cell = &POOLS[usize::from(is_slow(info))];
    if let Some(pool) = cell.get() {
        return Ok(pool);
    }
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    let pool = ThreadPoolBuilder::new()
        .num_threads((core_count / 2).clamp(1, MAX_THREADS_PER_POOL))
        .thread_name(|_| "compile".to_owned())
        .build()
        .map_err(|error| HostError::Engine(error.to_string()))?;
    Ok(cell.get_or_init(|| pool))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_module_does_not_share_threads_with_a_quick_one() {
        let [quick, slow] = [1, 20_000].map(|call_count| {
            let calls = "(call_indirect (local.get 0))".repeat(call_count);
            let handler = format!(r#"(func (export "veract_handle") (param i32 i32) {calls})"#);
            wat::parse_str(format!(r#"(memory (export "memory") 1) (table 1 funcref) {handler}"#))
                .unwrap()
        });
        assert!(is_slow_to_compile(&slow) && !is_slow_to_compile(&quick));
        let find_pool = |bytes| select_pool(&analyze_module(bytes).unwrap()).unwrap();
        assert!(!std::ptr::eq(find_pool(&quick), find_pool(&slow)));
    }
}
