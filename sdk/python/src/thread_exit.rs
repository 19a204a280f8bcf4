//! Keeps an exiting interpreter from aborting the process.
//!
//! A daemon thread can yield the GIL in any bytecode. Before Python 3.14, an exiting interpreter then ends
//! it with `pthread_exit`, whose unwinding aborts the process at a frame of this module.

use std::path::PathBuf;

use pyo3::ffi;
use pyo3::prelude::*;

/// Runs `operation` without the cyclic collector, which an allocation can start and which runs finalizers.
/// `operation` runs no bytecode, so no other thread sees the collector disabled.
#[allow(unsafe_code)]
pub fn run_without_collector<T>(_: Python<'_>, operation: impl FnOnce() -> T) -> T {
    struct Restorer(bool);

    impl Drop for Restorer {
        fn drop(&mut self) {
            // SAFETY: This thread holds the GIL for the whole call.
            self.0.then(|| unsafe { ffi::PyGC_Enable() });
        }
    }

    // SAFETY: The token shows that this thread holds the GIL.
    let _restorer = Restorer(unsafe { ffi::PyGC_Disable() } != 0);
    operation()
}

/// Blocks its thread for ever when it is dropped, which stops an unwinding.
struct ExitBarrier;

impl Drop for ExitBarrier {
    fn drop(&mut self) {
        loop {
            std::thread::park();
        }
    }
}

// PyO3 declares it as unable to unwind, so its callers could not reach an `ExitBarrier`.
#[allow(unsafe_code)]
unsafe extern "C-unwind" {
    fn PyOS_FSPath(path: *mut ffi::PyObject) -> *mut ffi::PyObject;
}

/// A `str`, or an object whose `__fspath__` may run bytecode.
pub struct FilePath(pub PathBuf);

impl FromPyObject<'_, '_> for FilePath {
    type Error = PyErr;

    #[allow(unsafe_code)]
    fn extract(object: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        let barrier = ExitBarrier;
        // SAFETY: `object` is alive, and this thread holds the GIL.
        let pointer = unsafe { PyOS_FSPath(object.as_ptr()) };
        std::mem::forget(barrier);
        // SAFETY: The function returns a new reference, or null with an exception.
        unsafe { Bound::from_owned_ptr_or_err(object.py(), pointer) }?.extract().map(Self)
    }
}
