//! `veract audit --follow` without processes: the continuous auditor.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::anyhow;
use veract_auditor::{AuditorError, AuditorOptions, Event, Status, run_auditor};
use veract_protocol::LaneShare;
use veract_verifier::FollowerOptions;

use super::node::{exit_on_file_removal, exit_on_stdin_close};
use crate::display::format_time;
use crate::failure::{CommandResult, Failure};
use crate::options::GlobalOptions;
use crate::output::Output;
use crate::verification::{format_fraud, format_receipt};

/// A catch-up frees states at the speed of the replay, and the allocator's default keeps 10 s of them.
pub(super) const MEMORY_DECAY_TIME: Duration = Duration::from_secs(1);

#[derive(clap::Args, Default, PartialEq)]
#[group(id = "auditor", requires = "follow", multiple = true)]
pub struct Arguments {
    /// Where the auditor saves its position and states [default: .veract/audit-NETWORK-PARTITION]
    #[arg(long, value_name = "DIRECTORY")]
    state_directory: Option<PathBuf>,
    /// Replay only the lanes whose number modulo COUNT is INDEX, so that COUNT auditors share the work [default: 0/1]
    #[arg(long, value_name = "INDEX/COUNT")]
    partition: Option<LaneShare>,
    /// The states that the auditor keeps in memory [default: 2048]
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u32).range(1..))]
    memory_budget: Option<u32>,
    /// Serve the auditor's /status and /metrics at this IP address and port
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// Lock this file, and exit when it is deleted, so that `cluster down` can find the auditor
    #[arg(long, hide = true)]
    pid_file: Option<PathBuf>,
    /// Exit when standard input closes, so that a temporary cluster ends with its parent
    #[arg(long, hide = true)]
    exit_on_stdin_close: bool,
}

pub fn run(
    arguments: Arguments,
    proof_directory: Option<PathBuf>,
    options: &GlobalOptions,
) -> CommandResult {
    crate::allocator::restart_under_mapping_limit();
    let network_file = options.find_network_file()?;
    let registry = veract_config::read_registry(&network_file)?;
    let (share, lane_count) =
        (arguments.partition.unwrap_or(LaneShare::ALL), registry.parameters().lanes().count());
    if usize::from(share.index) >= lane_count {
        options.output.print_progress(format_args!(
            "warning: partition {share} has none of the {lane_count} lanes that the network's files name"
        ));
    }
    if arguments.exit_on_stdin_close {
        exit_on_stdin_close();
    }
    if let Some(pid_file) = arguments.pid_file {
        veract_node::lock_pid_file(&pid_file)?;
        exit_on_file_removal(pid_file, network_file.to_owned());
    }
    let state_directory = arguments.state_directory.unwrap_or_else(|| {
        let network_id = registry.network_id().to_string();
        format!(".veract/audit-{}-{}-of-{}", &network_id[..8], share.index, share.count).into()
    });
    let defaults = AuditorOptions::new(network_file, state_directory);
    let memory_budget = arguments
        .memory_budget
        .map_or(defaults.follower.memory_budget, |mebibytes| (mebibytes as usize) << 20);
    let auditor_options = AuditorOptions {
        proof_directory: proof_directory.unwrap_or(defaults.proof_directory),
        follower: FollowerOptions { share, memory_budget },
        listen_address: arguments.listen,
        ..defaults
    };
    crate::allocator::set_decay_time(MEMORY_DECAY_TIME);
    let output = options.output;
    let Err(error) = run_auditor(&auditor_options, &|event| print_event(event, output));
    Err(match error {
        AuditorError::Config(_) | AuditorError::Directory(..) => {
            Failure::invalid_input(anyhow!("{error}"))
        }
        AuditorError::Listen(..) | AuditorError::Host(_) => Failure::unavailable(error),
    })
}

/// Standard output gets only the status, so a service can discard it and keep its log.
fn print_event(event: Event, output: Output) {
    let time = format_time(veract_client::get_wall_time());
    match event {
        Event::Status(status) => output.print_result(status, || format_status(status)),
        Event::Warning(text) => output.print_progress(format_args!("{time} warning: {text}")),
        Event::Fraud { registry, verdict, path, receipt } => {
            let mut lines = vec![format!("found       {time}"), format_fraud(registry, verdict)];
            lines.extend(path.map(|path| format!("saved       {}", path.display())));
            lines.extend(receipt.map(format_receipt));
            output.print_progress(lines.join("\n"));
        }
    }
}

fn format_status(Status { progress, lag_ms, .. }: &Status) -> String {
    format!(
        "{}; {} slots replayed",
        format_audited_time(progress.audited_time, *lag_ms),
        progress.slot_count
    )
}

pub fn format_audited_time(audited_time: u64, lag_ms: u64) -> String {
    match audited_time {
        0 => "no block is audited yet".to_owned(),
        time => format!("audited through {} ({:.1} s ago)", format_time(time), lag_ms as f64 / 1e3),
    }
}
