//! What `verify`, `audit` and `dispute` share.

use std::fs::File;
use std::io::Read;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use anyhow::{Context, anyhow};
use serde::Serialize;
use veract_client::ProofReceipt;
use veract_protocol::{Hash, NodeId, ProcessId, Registry, Slot};
use veract_verifier::{CascadeReport, Error, FraudVerdict, Level, MAX_FILE_BYTES};

use crate::display::{format_count, format_excerpt, format_partial_bytes, format_status};
use crate::failure::{Classify, CommandResult, Failure};
use crate::output::{Output, format_table};
use crate::output_file::protect_input;

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self::from_kind((&error).into(), error)
    }
}

/// A verification that ran to its end and printed its result, with the reason if it is negative.
pub type Printed = Option<Failure>;

/// The levels at which a log is replayed.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum ReplayLevel {
    /// Replay from the previous checkpoint, and trust it
    Segment,
    /// Replay from slot 1, and trust no compute unit
    Full,
}

impl From<ReplayLevel> for Level {
    fn from(level: ReplayLevel) -> Self {
        match level {
            ReplayLevel::Segment => Self::Segment,
            ReplayLevel::Full => Self::Full,
        }
    }
}

/// A JSON object with the fields of `details` and, if there is a verdict, `valid`.
#[derive(Serialize)]
pub struct WithValidity<T> {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub valid: Option<bool>,
    #[serde(flatten)]
    pub details: T,
}

/// Returns a callback that prints a line of progress at most once a second.
pub fn build_progress_printer(
    output: Output,
    unit: &'static str,
) -> impl Fn(u64, u64) + Send + Sync {
    let (started_at, printed_second) = (Instant::now(), AtomicU64::new(0));
    move |completed_count, total_count| {
        let second = started_at.elapsed().as_secs();
        if printed_second.fetch_max(second, Ordering::Relaxed) < second {
            let percent = 100.0 * completed_count as f64 / total_count as f64;
            output.print_progress(format_args!(
                "{second:>4} s {percent:>3.0}%  {completed_count} of {total_count} {unit}"
            ));
        }
    }
}

/// Reads a proof file, and refuses an oversized one before it is in memory.
pub fn read_proof_file(path: &Path) -> CommandResult<Vec<u8>> {
    let describe_error = || format!("cannot read {}", path.display());
    let file = File::open(path).with_context(describe_error).or_invalid_input()?;
    protect_input(&file);
    let size = file.metadata().with_context(describe_error).or_invalid_input()?.len();
    if size > MAX_FILE_BYTES {
        return Err(Failure::check_failed(anyhow!(
            "{} has {size} bytes, above the limit of {MAX_FILE_BYTES}",
            path.display()
        )));
    }
    let mut bytes = Vec::new();
    bytes.try_reserve_exact(size as usize).with_context(describe_error).or_unavailable()?;
    file.take(MAX_FILE_BYTES + 1)
        .read_to_end(&mut bytes)
        .with_context(describe_error)
        .or_invalid_input()?;
    Ok(bytes)
}

pub fn format_nodes(registry: &Registry, nodes: &[NodeId]) -> String {
    let get_name = |id: &NodeId| {
        registry.get_node(*id).map_or_else(|_| format!("node {id}"), |node| node.name.clone())
    };
    nodes.iter().map(get_name).collect::<Vec<_>>().join(", ")
}

/// Names the level of a replay that started after `start_slot`, and what it trusts.
pub fn format_trust(start_slot: Slot) -> String {
    match start_slot {
        0 => "full: replayed from slot 1, trusting no compute unit".to_owned(),
        _ => {
            format!("segment: replayed from the checkpoint at slot {start_slot}, which is trusted")
        }
    }
}

pub fn format_receipt(ProofReceipt { proof, registry_version }: ProofReceipt) -> String {
    match proof {
        Some(proof) => {
            format!("fraud proof {proof} is recorded in registry version {registry_version}")
        }
        None => {
            "the fraud proof is valid, but was not recorded, because the proofs in `veract dispute \
                 list` already have its effect; keep the file if you need it"
                .to_owned()
        }
    }
}

pub fn format_fraud(registry: &Registry, verdict: &FraudVerdict) -> String {
    let FraudVerdict { fraud, process, slot, culprits, storage_signers, cause, .. } = verdict;
    let format_list = |label, nodes: &[NodeId]| {
        (!nodes.is_empty()).then(|| format!("{label}{}", format_nodes(registry, nodes)))
    };
    let lines = [
        Some(format!("fraud       {fraud} at slot {slot} of process {process}")),
        Some(format!("cause       {cause}")),
        format_list("convicts    ", culprits),
        format_list("voted twice ", storage_signers),
        verdict
            .revokes_checkpoint
            .then(|| "revokes     this checkpoint and its descendants".to_owned()),
        verdict
            .trusted_checkpoint
            .map(|slot| format!("trusts      the counted checkpoint at slot {slot}")),
    ];
    lines.into_iter().flatten().collect::<Vec<_>>().join("\n")
}

pub fn format_state(
    verdict: &str,
    process: ProcessId,
    slot: Slot,
    state_root: Hash,
    trust: &str,
) -> String {
    format!(
        "{verdict}\nprocess     {process}\nslot        {slot}\nstate root  {state_root}\nlevel       {trust}"
    )
}

pub fn format_cascade(report: &CascadeReport, verdict: &str) -> String {
    let rows = report.messages.iter().map(|message| {
        [
            message.depth.to_string(),
            message.process.to_string(),
            message.slot.to_string(),
            format!("{:?}", message.status),
            format_partial_bytes(&message.raw_output),
            message.effects.timer.as_ref().map_or_else(String::new, |timer| {
                format!(
                    "{}: {}",
                    format_status(timer.status),
                    format_excerpt(timer.output.as_bytes())
                )
            }),
        ]
    });
    let table = format_table(
        ["HOP", "PROCESS", "SLOT", "STATUS", "OUTPUT", "TIMER"],
        &rows.collect::<Vec<_>>(),
    );
    let trust = match report.level {
        Level::Full => "trusting no compute unit",
        Level::Segment => "trusting the previous checkpoints",
    };
    format!(
        "{table}\n{verdict}: {} over {} replayed at level {}, {trust}",
        format_count(report.messages.len(), "message"),
        format_count(report.depth(), "hop"),
        report.level
    )
}
