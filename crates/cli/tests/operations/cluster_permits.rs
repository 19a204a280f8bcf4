//! Limits how many tests run clusters at once.
//!
//! The test runner starts one test per core, but a cluster has at least five processes, and sizes
//! its thread pools for the whole machine. Starved nodes report `node_slow` and miss timeouts.

use std::num::NonZero;
use std::sync::{Condvar, Mutex};

use crate::CORES_PER_CLUSTER;

static PERMIT_COUNT: Mutex<usize> = Mutex::new(0);
static PERMIT_RELEASED: Condvar = Condvar::new();

struct Permit;

impl Permit {
    fn acquire() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let is_exhausted = |count: &mut usize| *count >= core_count.div_ceil(CORES_PER_CLUSTER);
        *PERMIT_RELEASED.wait_while(PERMIT_COUNT.lock().unwrap(), is_exhausted).unwrap() += 1;
        Self
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        *PERMIT_COUNT.lock().unwrap() -= 1;
        PERMIT_RELEASED.notify_one();
    }
}

/// Blocks until this thread has a permit, which it keeps until it exits. Call it on the test's own
/// thread, before any timeout starts.
pub fn acquire_cluster_permit() {
    thread_local!(static PERMIT: Permit = Permit::acquire());
    PERMIT.with(|_| ());
}
