//! Handles SIGTERM and SIGINT from the start of serving until the process exits or restarts.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use signal_hook::consts::{SIGINT, SIGTERM};
use tokio::signal::unix::{Signal, SignalKind, signal};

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
