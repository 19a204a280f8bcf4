//! `veract dispute`: bundles, raw states and fraud proofs.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::anyhow;
use serde_json::json;
use veract_client::{Client, ErrorKind, ProofReceipt};
use veract_protocol::{
    Hash, MembershipChange, MessageId, NodeId, NodeRole, ProcessId, Registry, Slot,
};
use veract_verifier::{
    DEFAULT_MAX_FUEL, Divergence, Investigation, Level, Proof, ReplayOptions, Verdict, Verifier,
    Vm, abridge_proof, find_accused_slot, verify_unpublished_proof,
};

use super::block_on;
use super::network::administrator::{Administrator, AdministratorArguments};
use crate::connection::connect_verifying_client;
use crate::evidence::{Account, WithEvidence};
use crate::failure::{Classify, CommandResult, Failure};
use crate::options::GlobalOptions;
use crate::output::{Output, format_table};
use crate::output_file::write_file;
use crate::refutations::{WithRefuted, format_refuted};
use crate::verification::{
    ReplayLevel, build_progress_printer, format_fraud, format_nodes, format_receipt, format_trust,
    read_proof_file,
};

/// The repair after a submission ends once it has made no progress for this long.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(5);

const EXAMPLES: &str = "Examples:
  veract dispute export PROCESS --slot 1200 --out bid.bundle
  veract dispute export --message MESSAGE --out bid.bundle
  veract dispute check PROCESS --slot 1200 --out fraud.proof
  veract dispute submit fraud.proof";

/// Export the evidence for a state, and find, submit and download fraud proofs
#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write a bundle from which `veract verify --file` reproduces a state or a cascade offline
    Export(BundleArguments),
    /// Write the raw bytes of a process's linear memory, obtained by replay
    ExportState(ExportArguments),
    /// Compare replay with the checkpoints and the committee's state and results, and find the first wrong slot
    Check(CheckArguments),
    /// Write the fraud proof against a scheduled message that its source process never sent
    Refute {
        message: MessageId,
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
    /// Publish a fraud proof; the network replaces its culprits
    Submit {
        file: PathBuf,
        /// Verify it here, and record only its verdict: for a proof that is too large to publish
        #[arg(long)]
        as_administrator: bool,
        #[command(flatten)]
        administrator: AdministratorArguments,
    },
    /// Deliver the messages of a process that colluders have displaced or withheld; an auditor does so by itself
    Repair {
        process: ProcessId,
        /// The first slot whose messages may be missing
        #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
        from: Slot,
    },
    /// List the published fraud proofs
    List,
    /// Download a published fraud proof
    Fetch {
        proof: Hash,
        #[arg(long, value_name = "FILE")]
        out: PathBuf,
    },
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("subject").required(true))]
struct BundleArguments {
    /// The process whose state is disputed
    #[arg(group = "subject")]
    process: Option<ProcessId>,
    /// Export the whole cascade to which this message belongs
    #[arg(long, group = "subject")]
    message: Option<MessageId>,
    /// The disputed slot [default: the last of the log]
    #[arg(long, conflicts_with = "message", value_name = "N")]
    slot: Option<Slot>,
    /// Where the replay starts
    #[arg(long, default_value = "segment")]
    level: ReplayLevel,
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(clap::Args)]
struct ExportArguments {
    process: ProcessId,
    /// The disputed slot [default: the last of the log]
    #[arg(long, value_name = "N")]
    slot: Option<Slot>,
    /// Where the replay starts
    #[arg(long, default_value = "segment")]
    level: ReplayLevel,
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(clap::Args)]
struct CheckArguments {
    process: ProcessId,
    /// The disputed slot [default: the last of the log]
    #[arg(long, value_name = "N")]
    slot: Option<Slot>,
    /// The first slot to compare; the last checkpoint before it is trusted [default: 1]
    #[arg(long, value_name = "N")]
    from: Option<Slot>,
    /// A compute unit to ask [default: the process's committee]
    #[arg(long, value_name = "NAME")]
    unit: Vec<String>,
    /// Write the first fraud proof to this file
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    let output = options.output;
    block_on(async {
        let client = &connect_verifying_client(options).await?;
        match arguments.command {
            Command::Export(arguments) => export_bundle(client, arguments, output).await,
            Command::ExportState(arguments) => export_state(client, arguments, output).await,
            Command::Check(arguments) => check_state(client, arguments, output).await,
            Command::Refute { message, out } => refute_message(client, message, &out, output).await,
            Command::Submit { file, as_administrator: true, administrator } => {
                let administrator = Administrator::connect(&administrator, options).await?;
                record_conviction(&administrator, &file, output).await?;
                repair_accused_process(client, &file, output).await
            }
            Command::Submit { file, .. } => {
                submit_proof(client, &file, output).await?;
                repair_accused_process(client, &file, output).await
            }
            Command::Repair { process, from } => {
                repair_process(client, process, from, output).await
            }
            Command::List => list_proofs(client, output).await,
            Command::Fetch { proof, out } => fetch_proof(client, proof, &out, output).await,
        }
    })
}

async fn export_bundle(
    client: &Client,
    BundleArguments { process, message, slot, level, out }: BundleArguments,
    output: Output,
) -> CommandResult {
    let export = client.run_verifier(move |verifier| {
        let (mut proof, mut verdict) = match (message, process) {
            (Some(message_id), _) => export_cascade(verifier, message_id, level.into())?,
            (_, process) => {
                let process = process.expect("clap requires a process or a message");
                let (bundle, verdict) = verifier.export_bundle(process, slot, level.into())?;
                (Proof::Bundle(bundle.into()), Verdict::Bundle(verdict))
            }
        };
        if let Err(error) =
            verifier.add_refutations((&mut proof, &mut verdict), level.into(), u64::MAX)
        {
            output.print_progress(format_args!(
                "warning: the file proves no refuted messages: {error}"
            ));
        }
        let mut account = Account::from_verdict(&verifier.get_registry(), &verdict);
        if let (Some(account), Verdict::Cascade(cascade)) = (&mut account, &verdict) {
            account.add_standing(verifier, &cascade.evidence);
        }
        Ok((verifier.encode_proof(proof)?, verdict, account))
    });
    let (file, mut verdict, account) = export.await?;
    write_file(&out, &file)?;
    let refuted = verdict.replace_refuted(None).unwrap_or_default();
    let details = WithRefuted { details: &verdict, refuted: &refuted };
    output.print_result(&WithEvidence { details: &details, evidence: account.as_ref() }, || {
        let summary = match &verdict {
            Verdict::Bundle(bundle) => {
                format_export(&out, &file, bundle.slot, bundle.state_root, bundle.start_slot)
            }
            _ => format!("wrote       {}, {} bytes", out.display(), file.len()),
        } + &format_refuted(&client.registry(), &refuted);
        account.iter().fold(summary, |text, account| format!("{text}\n\n{account}"))
    });
    Ok(())
}

/// Finds the cascade by replay, so that the export needs no compute unit.
fn export_cascade(
    verifier: &Verifier,
    message_id: MessageId,
    level: Level,
) -> veract_verifier::Result<(Proof, Verdict)> {
    let report = verifier.verify_cascade(message_id, Level::Segment)?;
    if let Some(pending) = report.pending.first() {
        let cause =
            format!("the cascade is not settled: storage knows no slot for message {pending}");
        return Err(veract_verifier::Error::Source(veract_protocol::Error::Unavailable(cause)));
    }
    let messages =
        report.messages.iter().map(|message| (message.message_id, message.process, message.slot));
    let (cascade, verdict) = verifier.export_cascade(&Vec::from_iter(messages), level)?;
    Ok((Proof::Cascade(cascade.into()), Verdict::Cascade(verdict)))
}

async fn export_state(
    client: &Client,
    ExportArguments { process, slot, level, out }: ExportArguments,
    output: Output,
) -> CommandResult {
    let print_progress = build_progress_printer(output, "slots");
    let export = client.run_verifier(move |verifier| {
        let options = ReplayOptions {
            level: level.into(),
            slot,
            first_slot: None,
            on_progress: Some(&print_progress),
        };
        let (report, state) = verifier.replay_process(process, &options)?;
        Ok((verifier.export_memory(&state)?, report))
    });
    let (memory, report) = export.await?;
    write_file(&out, &memory)?;
    output.print_result(&report, || {
        format_export(&out, &memory, report.slot, report.state_root, report.start_slot)
    });
    Ok(())
}

fn format_export(
    path: &Path,
    bytes: &[u8],
    slot: Slot,
    state_root: Hash,
    start_slot: Slot,
) -> String {
    let (path, size, trust) = (path.display(), bytes.len(), format_trust(start_slot));
    format!(
        "wrote       {path}, {size} bytes\nslot        {slot}\nstate root  {state_root}\nlevel       {trust}"
    )
}

fn find_unit(registry: &Registry, name: &str) -> CommandResult<NodeId> {
    let unit = registry.find_node_by_name(name).filter(|node| node.role == NodeRole::Compute);
    Ok(unit.ok_or_else(|| Failure::invalid_input(anyhow!("no compute unit is named {name:?}")))?.id)
}

async fn check_state(
    client: &Client,
    CheckArguments { process, slot, from, unit, out }: CheckArguments,
    output: Output,
) -> CommandResult {
    let (registry, print_progress) = (client.registry(), build_progress_printer(output, "slots"));
    let units =
        unit.iter().map(|name| find_unit(&registry, name)).collect::<CommandResult<Vec<_>>>()?;
    let investigation = client.run_verifier(move |verifier| {
        let options = ReplayOptions {
            slot,
            first_slot: from,
            on_progress: Some(&print_progress),
            ..Default::default()
        };
        verifier.investigate_state(process, &options, &units)
    });
    let investigation = investigation.await?;
    let Investigation { report, agreeing_units, unchecked_units, divergences } = &investigation;
    let has_verdict = !agreeing_units.is_empty() || !divergences.is_empty();
    let mut result = json!(investigation);
    if let (false, Some(fields)) = (has_verdict, result.as_object_mut()) {
        fields.remove("valid");
    }
    output.print_result(&result, || {
        let mut summary = format!(
            "replay at level {} gives state root {} at slot {}\nagreeing units: [{}]",
            report.level,
            report.state_root,
            report.slot,
            format_nodes(&registry, agreeing_units)
        );
        if !unchecked_units.is_empty() {
            let names = format_nodes(&registry, unchecked_units);
            summary += &format!("\nnot checked, for lack of a valid answer: [{names}]");
        }
        divergences.iter().fold(summary, |text, divergence| {
            text + "\n\n" + &format_divergence(&registry, divergence)
        })
    });
    if let Some((path, refutation)) =
        out.zip(divergences.iter().find_map(|divergence| divergence.fraud_proof.as_ref()))
    {
        write_file(&path, &refutation.file)?;
        output.print_text(format_args!("wrote       {}", path.display()));
    }
    match divergences.iter().map(|divergence| divergence.first_wrong_slot).min() {
        None if !has_verdict => Err(Failure::unavailable(anyhow!(
            "no verdict: none of the compute units [{}] gave a valid answer for slot {} and the results up to it",
            format_nodes(&registry, unchecked_units),
            report.slot
        ))),
        None => Ok(()),
        Some(slot) => Err(Failure::check_failed(anyhow!(
            "a signed state or result differs from replay at slot {slot}"
        ))),
    }
}

fn format_divergence(registry: &Registry, divergence: &Divergence) -> String {
    let Divergence {
        units,
        last_correct_slot,
        first_wrong_slot,
        message,
        differences,
        fraud_proof,
    } = divergence;
    let mut lines = vec![
        format!(
            "{}: correct at slot {last_correct_slot}, wrong at slot {first_wrong_slot}",
            format_nodes(registry, units)
        ),
        format!("message     {} from {}", message.message_id, message.sender),
        format!("payload     {}", message.payload),
    ];
    lines.extend(differences.iter().map(|difference| format!("difference  {difference}")));
    lines.extend(fraud_proof.iter().map(|refutation| format_fraud(registry, &refutation.verdict)));
    lines.join("\n")
}

async fn refute_message(
    client: &Client,
    message_id: MessageId,
    path: &Path,
    output: Output,
) -> CommandResult {
    let refutation =
        client.run_verifier(move |verifier| verifier.refute_message(message_id)).await?;
    write_file(path, &refutation.file)?;
    output.print_result(&refutation, || format_fraud(&client.registry(), &refutation.verdict));
    Ok(())
}

async fn submit_proof(client: &Client, path: &Path, output: Output) -> CommandResult {
    let blob = abridge_proof(read_proof_file(path)?.into(), client.registry().network_id());
    let blob = blob.map_err(|error| match error {
        veract_protocol::Error::LimitExceeded { .. } => {
            anyhow!("{error}; the administrator can submit it with --as-administrator")
        }
        _ => error.into(),
    });
    print_receipt(client.submit_fraud_proof(blob.or_invalid_input()?).await?, output)
}

async fn record_conviction(
    administrator: &Administrator,
    path: &Path,
    output: Output,
) -> CommandResult {
    let (registry, file) = (administrator.client.registry(), read_proof_file(path)?);
    let vm = Vm::new(registry.parameters()).or_unavailable()?;
    let conviction =
        verify_unpublished_proof(&registry, &vm, &file, DEFAULT_MAX_FUEL).or_invalid_input()?;
    let proof = conviction.proof;
    if registry.has_conviction(&conviction) {
        return print_receipt(ProofReceipt::from_registry(&registry, proof), output);
    }
    let command = administrator.sign_change(MembershipChange::Convict(conviction))?;
    let registry_version = administrator.apply_command(command).await?;
    print_receipt(ProofReceipt { proof: Some(proof), registry_version }, output)
}

/// Repairs the process of a submitted proof from the accused slot on. The conviction stands in any case.
async fn repair_accused_process(client: &Client, path: &Path, output: Output) -> CommandResult {
    let accused = find_accused_slot(&read_proof_file(path)?, client.registry().network_id());
    let Some((process, slot)) = accused else { return Ok(()) };
    let repair = client.with_timeout(REPAIR_TIMEOUT).repair_process(process, slot.max(1)).await;
    if let Err(error) = repair
        && error.kind() == ErrorKind::Unavailable
    {
        output.print_progress(format_args!(
            "{error}; an auditor or `veract dispute repair {process} --from {slot}` completes it"
        ));
    }
    Ok(())
}

async fn repair_process(
    client: &Client,
    process: ProcessId,
    from: Slot,
    output: Output,
) -> CommandResult {
    let last_slot = client.repair_process(process, from).await?;
    output.print_result(
        &json!({ "process": process, "first_slot": from, "last_slot": last_slot }),
        || format!("the committee reports a slot for every message of slots {from} to {last_slot}"),
    );
    Ok(())
}

fn print_receipt(receipt: ProofReceipt, output: Output) -> CommandResult {
    let ProofReceipt { proof, registry_version } = receipt;
    let result = json!({ "recorded": proof.is_some(), "proof": proof, "registry_version": registry_version });
    output.print_result(&result, || format_receipt(receipt));
    Ok(())
}

async fn list_proofs(client: &Client, output: Output) -> CommandResult {
    let registry = client.get_current_registry().await?;
    let describe_conviction = |(version, conviction): &(u64, veract_protocol::Conviction)| {
        let revoked = conviction.revoked_checkpoint;
        let value = json!({
            "proof": conviction.proof, "registry_version": version, "culprits": conviction.culprits,
            "revoked_checkpoint": revoked.map(|(process, slot)| json!({ "process": process, "slot": slot })),
        });
        let revoked =
            revoked.map_or_else(String::new, |(process, slot)| format!("{process} slot {slot}"));
        (
            value,
            [conviction.proof.to_string(), format_nodes(&registry, &conviction.culprits), revoked],
        )
    };
    let (values, rows): (Vec<_>, Vec<_>) =
        registry.convictions().iter().map(describe_conviction).unzip();
    output
        .print_result(&values, || format_table(["PROOF", "CULPRITS", "REVOKED CHECKPOINT"], &rows));
    Ok(())
}

async fn fetch_proof(client: &Client, proof: Hash, path: &Path, output: Output) -> CommandResult {
    let file = client.get_fraud_proof(proof).await?;
    write_file(path, &file)?;
    output.print_result(&json!({ "proof": proof, "size": file.len() }), || {
        format!("wrote {}, {} bytes", path.display(), file.len())
    });
    Ok(())
}
