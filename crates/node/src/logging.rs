//! Structured logs on standard error. Only the logger's own thread writes, so a full pipe or a slow
//! disk blocks no other.

use std::io::{IsTerminal, stderr};
use std::path::PathBuf;
use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;
use veract_config::{LogFormat, Settings};

use crate::NodeError;

/// Overrides the `log_filter` setting.
const FILTER_VARIABLE: &str = "VERACT_LOG";
/// Further lines are dropped until the writer catches up.
const MAX_QUEUED_LINES: usize = 4096;
/// A process that stops has this long to write its last lines.
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);

static WRITER_GUARD: Mutex<Option<WorkerGuard>> = Mutex::new(None);
static PANIC_MARKER: OnceLock<PathBuf> = OnceLock::new();

/// Writes the queued lines when it is dropped. The process must then exit.
pub(crate) struct Logger;

impl Drop for Logger {
    fn drop(&mut self) {
        flush_log_before_exit();
    }
}

/// Also ends the process after `EXIT_TIMEOUT`, in case a write of this or a later step blocks.
fn flush_log_before_exit() {
    _ = std::thread::Builder::new().spawn(|| {
        std::thread::sleep(EXIT_TIMEOUT);
        std::process::exit(1);
    });
    drop(WRITER_GUARD.lock().take());
}

/// Makes a panic create the empty file `path` before it ends the process. Only the first call counts.
pub(crate) fn set_panic_marker(path: PathBuf) {
    _ = PANIC_MARKER.set(path);
}

/// Installs the logger, and makes a panic on any thread end the process: a node that has lost one
/// of its threads could otherwise stay reachable without making progress.
pub(crate) fn initialize_logging(settings: &Settings) -> Result<Logger, NodeError> {
    let filter = std::env::var(FILTER_VARIABLE).ok().or(settings.log_filter.clone());
    let filter = filter.unwrap_or("info".to_owned());
    let targets = filter.parse::<Targets>();
    let targets = targets
        .map_err(|error| NodeError::InvalidLogFilter { filter, reason: error.to_string() })?;
    let is_terminal = stderr().is_terminal();
    let default_format = if is_terminal { LogFormat::Text } else { LogFormat::Json };
    let builder = NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LINES);
    let (writer, guard) = builder.thread_name("log").finish(stderr());
    *WRITER_GUARD.lock() = Some(guard);
    // The report of an internal error would be written on the calling thread.
    let layer = tracing_subscriber::fmt::layer().with_writer(writer).log_internal_errors(false);
    let layer = match settings.log_format.unwrap_or(default_format) {
        LogFormat::Text => layer.with_ansi(is_terminal).boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    // A program that embeds a node may have installed its own logger.
    let _ = tracing_subscriber::registry().with(layer).with(targets).try_init();

    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        tracing::error!(%panic, "node panicked");
        flush_log_before_exit();
        if let Some(marker) = PANIC_MARKER.get() {
            _ = std::fs::write(marker, []);
        }
        print_panic(panic);
        std::process::abort();
    }));
    Ok(Logger)
}
