//! Keeps the signal handlers that turn a guest's trap into a result.
//!
//! Wasmtime installs them once in a process. The interpreter is not this library's, and
//! `faulthandler.enable()` or `disable()` replaces them, after which a trap would end the process.

use std::ptr;
use std::sync::LazyLock;

use veract_protocol::Parameters;
use veract_vm::Vm;

const TRAP_SIGNALS: [libc::c_int; 4] = [libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE];

/// Makes Wasmtime's handlers the current ones. Call it before each replay, the first included.
#[allow(unsafe_code)]
pub fn install_trap_handlers() {
    static HANDLERS: LazyLock<Vec<(libc::c_int, libc::sigaction)>> = LazyLock::new(|| {
        let previous = TRAP_SIGNALS.map(read_handler);
        // The first engine installs them. If it cannot be created, the replay reports that.
        _ = Vm::new(&Parameters::default());
        let current = TRAP_SIGNALS.map(read_handler).into_iter().zip(previous);
        let changed = current.filter(|((_, new), (_, old))| new.sa_sigaction != old.sa_sigaction);
        changed.map(|(handler, _)| handler).collect()
    });
    for (signal, handler) in HANDLERS.iter() {
        // SAFETY: `handler` was installed for `signal` before, and its code is never unloaded.
        unsafe { libc::sigaction(*signal, handler, ptr::null_mut()) };
    }
}

#[allow(unsafe_code)]
fn read_handler(signal: libc::c_int) -> (libc::c_int, libc::sigaction) {
    // SAFETY: all zeros are a valid `sigaction`, and without a new action the call only fills it.
    unsafe {
        let mut handler = std::mem::zeroed();
        libc::sigaction(signal, ptr::null(), &mut handler);
        (signal, handler)
    }
}
