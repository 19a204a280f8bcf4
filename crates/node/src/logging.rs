//! Structured logs on standard error.

use std::io::{IsTerminal, stderr};

use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;
use veract_config::{LogFormat, Settings};

use crate::NodeError;

/// Overrides the `log_filter` setting.
const FILTER_VARIABLE: &str = "VERACT_LOG";

/// Installs the logger, and makes a panic on any thread end the process: a node that has lost one
/// of its threads could otherwise stay reachable without making progress.
pub(crate) fn initialize_logging(settings: &Settings) -> Result<(), NodeError> {
    let filter = std::env::var(FILTER_VARIABLE).ok().or(settings.log_filter.clone());
    let filter = filter.unwrap_or("info".to_owned());
    let targets = filter.parse::<Targets>();
    let targets = targets
        .map_err(|error| NodeError::InvalidLogFilter { filter, reason: error.to_string() })?;
    let is_terminal = stderr().is_terminal();
    let default_format = if is_terminal { LogFormat::Text } else { LogFormat::Json };
    // Reporting a failed write would panic, and a full log disk must not stop the node.
    let layer = tracing_subscriber::fmt::layer().with_writer(stderr).log_internal_errors(false);
    let layer = match settings.log_format.unwrap_or(default_format) {
        LogFormat::Text => layer.with_ansi(is_terminal).boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    // A program that embeds a node may have installed its own logger.
    let _ = tracing_subscriber::registry().with(layer).with(targets).try_init();

    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        tracing::error!(%panic, "node panicked");
        std::process::abort();
    }));
    Ok(())
}
