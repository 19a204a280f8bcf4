//! Handles SIGTERM and SIGINT from the start of serving until the process exits or restarts.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, mpsc};
use std::thread::JoinHandle;

use signal_hook::consts::{SIGINT, SIGTERM};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// The only thread that accepts SIGTERM and SIGINT before a restart. `execve` can end any other thread
/// than its caller after that thread has accepted a signal and before the handler has run.
pub struct SignalThread {
    /// The thread exits when this is dropped.
    sender: mpsc::Sender<()>,
    handle: JoinHandle<()>,
}

impl SignalThread {
    /// Starts the thread, and blocks both signals in the caller and so in all threads that it starts
    /// later. The caller must be the only thread of the process that accepts them.
    pub fn start() -> io::Result<Self> {
        let (sender, receiver) = mpsc::channel();
        let builder = std::thread::Builder::new().name("stop-signals".to_owned());
        let handle = builder.spawn(move || _ = receiver.recv())?;
        change_signal_mask(libc::SIG_BLOCK)?;
        Ok(Self { sender, handle })
    }

    /// Makes the caller the only thread that accepts the signals. On return, every earlier one is handled.
    /// The caller must start no further thread, which would inherit its mask.
    pub(crate) fn transfer_to_caller(self) -> io::Result<()> {
        drop(self.sender);
        self.handle.join().expect("the thread does not panic");
        change_signal_mask(libc::SIG_UNBLOCK)
    }
}

/// Applies `operation` of `pthread_sigmask` to SIGTERM and SIGINT in the calling thread.
#[allow(unsafe_code)]
fn change_signal_mask(operation: libc::c_int) -> io::Result<()> {
    let mut signals = std::mem::MaybeUninit::<libc::sigset_t>::uninit();
    // SAFETY: `sigemptyset` initializes `signals`, which outlives the calls. The old mask may be null.
    let error_code = unsafe {
        libc::sigemptyset(signals.as_mut_ptr());
        libc::sigaddset(signals.as_mut_ptr(), SIGTERM);
        libc::sigaddset(signals.as_mut_ptr(), SIGINT);
        libc::pthread_sigmask(operation, signals.as_ptr(), std::ptr::null_mut())
    };
    if error_code == 0 { Ok(()) } else { Err(io::Error::from_raw_os_error(error_code)) }
}

pub(crate) struct StopSignals {
    terminate: Signal,
    interrupt: Signal,
    /// Set by the signal handler itself. Tokio's notification comes later, from another thread.
    is_received: Arc<AtomicBool>,
}

impl StopSignals {
    /// Installs the handlers. The caller must have entered a Tokio runtime.
    pub fn register_handlers() -> io::Result<Self> {
        let is_received = Arc::new(AtomicBool::new(false));
        for signal in [SIGTERM, SIGINT] {
            signal_hook::flag::register(signal, is_received.clone())?;
        }
        let terminate = signal(SignalKind::terminate())?;
        let signals = Self { terminate, interrupt: signal(SignalKind::interrupt())?, is_received };
        signals.exit_if_received();
        Ok(signals)
    }

    /// Returns the name of the next signal.
    pub async fn wait_for_signal(&mut self) -> &'static str {
        tokio::select! {
            _ = self.terminate.recv() => "SIGTERM",
            _ = self.interrupt.recv() => "SIGINT",
        }
    }

    /// Exits the process if a signal has arrived, and makes the handlers exit it on a later one.
    /// Nothing awaits Tokio's notification during a restart, and `execve` would discard it.
    pub fn exit_on_signal(self) -> io::Result<()> {
        for signal in [SIGTERM, SIGINT] {
            signal_hook::flag::register_conditional_shutdown(signal, 0, Arc::new(true.into()))?;
        }
        self.exit_if_received();
        Ok(())
    }

    fn exit_if_received(&self) {
        if self.is_received.load(Ordering::SeqCst) {
            signal_hook::low_level::exit(0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signal_between_a_halt_and_the_restart_exits_the_process() {
        const SIGNAL_VARIABLE: &str = "VERACT_TEST_SIGNAL";
        if let Ok(signal) = std::env::var(SIGNAL_VARIABLE) {
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
            let signals = runtime.unwrap().block_on(async { StopSignals::register_handlers() });
            signal_hook::low_level::raise(signal.parse().unwrap()).unwrap();
            signals.unwrap().exit_on_signal().unwrap();
            panic!("the restart continues after signal {signal}");
        }
        for signal in [SIGTERM, SIGINT] {
            let mut child = std::process::Command::new(std::env::current_exe().unwrap());
            child.arg("signal_between_a_halt_and_the_restart_exits_the_process");
            let output = child.env(SIGNAL_VARIABLE, signal.to_string()).output().unwrap();
            assert_eq!(output.status.code(), Some(0), "{output:?}");
        }
    }
}
