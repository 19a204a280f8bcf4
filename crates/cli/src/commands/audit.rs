//! `veract audit`: the whole network once or continuously, or chosen processes continuously.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::anyhow;
use tokio::sync::mpsc;
use veract_client::{Client, ErrorKind};
use veract_protocol::{ProcessId, SECOND, hash_object};
use veract_verifier::{
    AuditOptions, AuditReport, Error, Promise, Refutation, Verifier, Violation, Watcher,
    WatcherUpdate,
};

use super::{audit_network, block_on};
use crate::connection::connect_verifying_client;
use crate::failure::{CommandResult, Failure};
use crate::options::GlobalOptions;
use crate::output::Output;
use crate::output_file::write_file;
use crate::verification::{build_progress_printer, format_fraud, format_receipt};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

const EXAMPLES: &str = "Examples:
  veract audit --json
  veract audit --follow --state-directory auditor
  veract audit --follow PROCESS PROCESS --proof-directory proofs";

/// Check P1 to P4 over every process from public data, or follow the network and prove fraud
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// Replay the whole network, or these processes, as it grows, and submit a fraud proof for each false statement
    #[arg(long, num_args = 0.., value_name = "PROCESS")]
    follow: Option<Vec<ProcessId>>,
    /// Where --follow saves its fraud proofs [default: proofs in the state directory; with processes, .]
    #[arg(long, requires = "follow", value_name = "DIRECTORY")]
    proof_directory: Option<PathBuf>,
    #[command(flatten)]
    auditor: audit_network::Arguments,
    /// The age at which an undelivered message counts as missing, besides the time that a rule or backlog holds it
    #[arg(long, conflicts_with = "follow", default_value_t = 30, value_name = "SECONDS")]
    delivery_timeout: u32,
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    let Arguments { follow, proof_directory, auditor, delivery_timeout } = arguments;
    if follow.as_ref().is_some_and(Vec::is_empty) {
        return audit_network::run(auditor, proof_directory, options);
    } else if auditor != Default::default() {
        return Err(Failure::invalid_input(anyhow!(
            "--state-directory, --partition, --memory-budget and --listen need --follow without processes"
        )));
    }
    block_on(async {
        let client = connect_verifying_client(options).await?;
        match follow {
            None => audit_once(&client, u64::from(delivery_timeout) * SECOND, options.output).await,
            Some(processes) => {
                let proof_directory = proof_directory.unwrap_or_else(|| ".".into());
                follow_processes(&client, processes, proof_directory, options.output).await
            }
        }
    })
}

async fn audit_once(client: &Client, delivery_timeout: u64, output: Output) -> CommandResult {
    let print_progress = build_progress_printer(output, "blocks");
    crate::allocator::set_decay_time(audit_network::MEMORY_DECAY_TIME);
    let time = client.fetch_network_time().await?;
    let audit = client.run_verifier(move |verifier| {
        let options = AuditOptions {
            delivery_timeout,
            on_progress: Some(&print_progress),
            ..AuditOptions::new(time)
        };
        verifier.audit(&options, &|_| Ok(()))
    });
    let report = audit.await?;
    output.print_result(&report, || format_report(&report));
    match report.violation_count {
        0 if report.uncompilable_modules.is_empty() => Ok(()),
        0 => Err(Failure::unavailable(anyhow!(
            "no verdict on P3 and P4 for the processes of {} modules that this host cannot compile",
            report.uncompilable_modules.len()
        ))),
        count => Err(Failure::check_failed(anyhow!("the audit found {count} violations"))),
    }
}

fn format_report(report: &AuditReport) -> String {
    let counts = [
        ("processes", report.process_count),
        ("slots replayed", report.slot_count),
        ("deliveries matched", report.delivery_count),
        ("messages in flight", report.in_flight_count),
        ("messages held", report.held_count),
        ("checkpoints", report.checkpoint_count),
        ("committee answers", report.answer_count),
        ("violations", report.violation_count),
    ];
    let mut lines = Vec::from(counts.map(|(label, count)| format!("{label:<20}{count}")));
    lines.extend(report.violations.iter().map(ToString::to_string));
    lines.extend(report.uncompilable_modules.iter().map(|(hash, module)| {
        let (count, cause) = (module.process_count, module.cause.escape_debug());
        format!("not replayed: {count} processes of module {hash}, which this host cannot compile: {cause}")
    }));
    lines.extend(report.lost_blocks.iter().map(|lost| format!("not audited: {lost}")));
    if !report.lost_blocks.is_empty() {
        let count = report.skipped_slot_count;
        lines.push(format!(
            "not audited: at least {count} slots, and the admission rules after those blocks"
        ));
    }
    let is_log_violation =
        |violation: &Violation| matches!(violation.promise, Promise::P1 | Promise::P2);
    let has_stopped = !report.is_complete && report.violations.iter().any(is_log_violation);
    lines.extend(has_stopped.then(|| "later blocks were not audited".to_owned()));
    lines.join("\n")
}

async fn follow_processes(
    client: &Client,
    processes: Vec<ProcessId>,
    proof_directory: PathBuf,
    output: Output,
) -> CommandResult {
    if !proof_directory.is_dir() {
        return Err(Failure::invalid_input(anyhow!(
            "{} is not a directory",
            proof_directory.display()
        )));
    }
    let (sender, mut updates) = mpsc::channel(1);
    let watch = client.run_verifier_across_recoveries(move |verifier| {
        poll_watchers(verifier, &processes, &sender, output)
    });
    let publish = async {
        while let Some(update) = updates.recv().await {
            output.print_result(&update, || {
                format!(
                    "process {} slot {} state root {}",
                    update.process, update.slot, update.state_root
                )
            });
            update
                .warnings
                .iter()
                .for_each(|warning| output.print_progress(format_args!("warning: {warning}")));
            for refutation in update.fraud_proofs {
                publish_proof(client, refutation, &proof_directory, output).await;
            }
        }
    };
    Ok(tokio::join!(watch, publish).0?)
}

/// Sends an update whenever a process grows or has a finding. It outlasts any outage of the network.
fn poll_watchers(
    verifier: &Verifier,
    processes: &[ProcessId],
    sender: &mpsc::Sender<WatcherUpdate>,
    output: Output,
) -> Result<(), Error> {
    let watchers = processes.iter().map(|process| Ok((Watcher::start(verifier, *process)?, 0)));
    let mut watchers = watchers.collect::<Result<Vec<_>, Error>>()?;
    loop {
        for (watcher, reported_slot) in &mut watchers {
            let update = match watcher.poll(verifier) {
                Err(Error::Source(error)) => {
                    output.print_progress(format_args!("warning: {error}; retrying"));
                    continue;
                }
                update => update?,
            };
            let has_grown = std::mem::replace(reported_slot, update.slot) < update.slot;
            let has_findings = !(update.fraud_proofs.is_empty() && update.warnings.is_empty());
            if (has_grown || has_findings) && sender.blocking_send(update).is_err() {
                return Ok(());
            }
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Saves a proof, and submits it until the network accepts or refuses it.
async fn publish_proof(
    client: &Client,
    Refutation { verdict, file }: Refutation,
    directory: &Path,
    output: Output,
) {
    output.print_text(format_fraud(&client.registry(), &verdict));
    let path = directory.join(format!("{}.proof", hash_object(&file)));
    match write_file(&path, &file) {
        Ok(()) => output.print_text(format_args!("saved       {}", path.display())),
        Err(failure) => output.print_progress(format_args!("warning: {:#}", failure.error)),
    }
    loop {
        match client.submit_fraud_proof(file.clone()).await {
            Ok(receipt) => return output.print_text(format_receipt(receipt)),
            Err(error) if error.kind() == ErrorKind::Unavailable => {
                output.print_progress(format_args!("warning: {error}; retrying"))
            }
            Err(error) => {
                return output.print_progress(format_args!(
                    "warning: the network refused the proof: {error}"
                ));
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
