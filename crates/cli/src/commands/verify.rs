//! `veract verify`: a process, a cascade or a proof file.

use std::path::{Path, PathBuf};

use anyhow::anyhow;
use serde_json::json;
use veract_protocol::{Error::LimitExceeded, Hash, Message, MessageId, ProcessId, Registry, Slot};
use veract_verifier::{
    CascadeReport, DEFAULT_MAX_FUEL, Error, Level, ProcessReport, ReplayOptions, Verdict, Vm,
};

use super::block_on;
use crate::connection::connect_verifying_client;
use crate::display::{
    format_bytes, format_code_history, format_excerpt, format_partial_bytes,
    format_replayed_effects, format_status,
};
use crate::evidence::{Account, WithEvidence, registry::check_registry};
use crate::failure::{Classify, CommandResult, Failure, FailureKind};
use crate::options::GlobalOptions;
use crate::output::{escape_text, format_table};
use crate::verification::{
    WithValidity, build_progress_printer, format_fraud, format_nodes, format_trust, read_proof_file,
};

const EXAMPLES: &str = "Examples:
  veract verify PROCESS
  veract verify PROCESS --from 10000001 --slot 20000000
  veract verify --message MESSAGE
  veract verify --file bid.bundle --network network.toml";

/// Verify a process's state, a message's whole cascade, or a proof file
#[derive(clap::Args)]
#[command(after_help = EXAMPLES, group = clap::ArgGroup::new("subject").required(true))]
pub struct Arguments {
    /// The process to replay
    #[arg(group = "subject")]
    process: Option<ProcessId>,
    /// Replay every sender and receiver in the cascade of this message
    #[arg(long, group = "subject")]
    message: Option<MessageId>,
    /// Verify an assignment, a bundle of a state or a cascade, or a fraud proof offline
    #[arg(long, group = "subject")]
    file: Option<PathBuf>,
    /// What to trust [default: full for a process, segment for --message]
    #[arg(long, conflicts_with = "file")]
    level: Option<LevelArgument>,
    /// The last slot to verify [default: the last of the log]
    #[arg(long, conflicts_with_all = ["message", "file"], value_name = "N")]
    slot: Option<Slot>,
    /// The first slot to verify; the last checkpoint before it is trusted
    #[arg(long, conflicts_with_all = ["message", "file"], value_name = "N")]
    from: Option<Slot>,
    /// Fail unless the state has this root
    #[arg(long, conflicts_with_all = ["message", "file"], value_name = "HASH")]
    state_root: Option<Hash>,
    /// Give no verdict on a file whose replay needs more fuel
    #[arg(long, conflicts_with_all = ["message", "process"], default_value_t = DEFAULT_MAX_FUEL, value_name = "N")]
    max_fuel: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum LevelArgument {
    /// Check signatures only, and trust the committee's threshold
    Attested,
    /// Replay from the previous checkpoint, and trust it
    Segment,
    /// Replay from slot 1, and trust no compute unit
    Full,
}

/// A verification that ran to its end and printed its result, with the reason if it is negative.
type Printed = Option<Failure>;

pub fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    let result = select_verification(&arguments, options).inspect_err(|failure| {
        if failure.kind == FailureKind::CheckFailed {
            let result = json!({ "valid": false, "error": format!("{:#}", failure.error) });
            options.output.print_result(&result, || "invalid".to_owned());
        }
    });
    result?.map_or(Ok(()), Err)
}

fn select_verification(arguments: &Arguments, options: &GlobalOptions) -> CommandResult<Printed> {
    use LevelArgument::{Attested, Full, Segment};
    let refuse = |cause: &'static str| Err(Failure::invalid_input(anyhow!(cause)));
    match *arguments {
        Arguments { file: Some(ref path), .. } => verify_file(path, arguments.max_fuel, options),
        Arguments { from: Some(from), slot: Some(slot), .. } if from > slot => {
            refuse("--from is after --slot")
        }
        Arguments { level: Some(Attested), process: Some(process), from: None, .. } => {
            block_on(verify_attested(process, arguments, options))
        }
        Arguments { level: Some(Attested), .. } => {
            refuse("--message and --from need --level segment or full")
        }
        Arguments { message: Some(message_id), level, .. } => block_on(verify_cascade(
            message_id,
            if level == Some(Full) { Level::Full } else { Level::Segment },
            options,
        )),
        Arguments { process: Some(process), level, .. } => block_on(verify_process(
            process,
            if level == Some(Segment) { Level::Segment } else { Level::Full },
            arguments,
            options,
        )),
        _ => refuse("pass PROCESS, --message or --file"),
    }
}

fn compare_claimed_root(arguments: &Arguments, state_root: Hash) -> Printed {
    let claimed = arguments.state_root.filter(|claimed| *claimed != state_root)?;
    Some(Failure::check_failed(anyhow!("the state root is {state_root}, not {claimed}")))
}

async fn verify_attested(
    process: ProcessId,
    arguments: &Arguments,
    options: &GlobalOptions,
) -> CommandResult<Printed> {
    let client = connect_verifying_client(options).await?;
    let answer = client.read_state(process, arguments.slot).await?;
    let (slot, log_hash, state_root) = (answer.slot, answer.log_hash, answer.value);
    let signers: Vec<_> = answer.statements.iter().map(|statement| statement.signer).collect();
    let failure = compare_claimed_root(arguments, state_root);
    let result = json!({
        "valid": failure.is_none(), "level": "attested", "process": process, "slot": slot,
        "log_hash": log_hash, "state_root": state_root, "signers": signers,
    });
    options.output.print_result(&result, || {
        let trust = format!(
            "attested: not replayed, trusting {}",
            format_nodes(&client.registry(), &signers)
        );
        format_state(failure.is_none(), process, slot, state_root, &trust)
    });
    Ok(failure)
}

async fn verify_process(
    process: ProcessId,
    level: Level,
    arguments: &Arguments,
    options: &GlobalOptions,
) -> CommandResult<Printed> {
    let client = connect_verifying_client(options).await?;
    let (slot, first_slot, print_progress) =
        (arguments.slot, arguments.from, build_progress_printer(options.output, "slots"));
    let verification = client.run_verifier(move |verifier| {
        verifier.verify_process(
            process,
            &ReplayOptions { level, slot, first_slot, on_progress: Some(&print_progress) },
        )
    });
    let mut report = verification.await?;
    let failure = describe_false_checkpoint(&client.registry(), &report)
        .or_else(|| compare_claimed_root(arguments, report.state_root));
    report.valid = failure.is_none();
    options.output.print_result(&report, || {
        let mut trust = format_trust(report.start_slot);
        if !report.trusted_signers.is_empty() {
            let signers = format_nodes(&client.registry(), &report.trusted_signers);
            trust += &format!("\ntrusts      {signers}, who signed that checkpoint");
        }
        format_state(report.valid, process, report.slot, report.state_root, &trust) + &format_code_history(&report.code)
            + "\nnot covered later slots, and whether other processes really sent the messages in this \
               log: their committees signed those, and `verify --message` replays them"
    });
    Ok(failure)
}

fn describe_false_checkpoint(registry: &Registry, report: &ProcessReport) -> Printed {
    let (process, checkpoint) = (report.process, report.false_checkpoints.first()?);
    let (slot, signers) = (checkpoint.slot, format_nodes(registry, &checkpoint.signers));
    Some(Failure::check_failed(anyhow!(
        "{signers} signed a false checkpoint at slot {slot}; `veract dispute check {process} \
         --slot {slot} --out FILE` writes the fraud proof"
    )))
}

fn format_state(
    is_valid: bool,
    process: ProcessId,
    slot: Slot,
    state_root: Hash,
    trust: &str,
) -> String {
    let verdict = if is_valid { "valid" } else { "invalid" };
    format!(
        "{verdict}\nprocess     {process}\nslot        {slot}\nstate root  {state_root}\nlevel       {trust}"
    )
}

async fn verify_cascade(
    message_id: MessageId,
    level: Level,
    options: &GlobalOptions,
) -> CommandResult<Printed> {
    let client = connect_verifying_client(options).await?;
    let verification = client.run_verifier(move |verifier| {
        let (report, trusted_states) = verifier.replay_cascade(message_id, level)?;
        let first = &report.messages[0];
        let evidence = verifier.collect_evidence(first.process, first.slot)?;
        let mut account =
            Account::from_cascade(&verifier.get_registry(), &report, &evidence, &trusted_states);
        account.add_standing(verifier, &evidence);
        Ok((report, account))
    });
    let (report, account) = verification.await?;
    let details = WithEvidence { details: &report, evidence: Some(&account) };
    options.output.print_result(
        &WithValidity { valid: report.is_settled().then_some(true), details },
        || format!("{account}\n\n{}", format_cascade(&report)),
    );
    Ok(report.pending.first().map(|pending| {
        Failure::unavailable(anyhow!(
            "the cascade is not settled: storage knows no slot for message {pending}"
        ))
    }))
}

fn format_cascade(report: &CascadeReport) -> String {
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
    let verdict = if report.is_settled() { "valid" } else { "incomplete" };
    let trust = match report.level {
        Level::Full => "trusting no compute unit",
        Level::Segment => "trusting the previous checkpoints",
    };
    format!(
        "{table}\n{verdict}: {} messages over {} hops replayed at level {}, {trust}",
        report.messages.len(),
        report.depth(),
        report.level
    )
}

#[derive(serde::Serialize)]
struct FileVerdict<'a> {
    #[serde(flatten)]
    verdict: &'a Verdict,
    #[serde(skip_serializing_if = "Option::is_none")]
    also_trusts: Option<&'static str>,
}

fn verify_file(path: &Path, max_fuel: u64, options: &GlobalOptions) -> CommandResult<Printed> {
    let genesis_file = options.find_network_file().map_err(|_| {
        Failure::invalid_input(anyhow!(
            "a proof file is verified against the genesis file of its network: get that network.toml \
             from a source that you trust, other than the proof's sender, and pass --network FILE"
        ))
    })?;
    let registry = veract_config::read_registry(&genesis_file).or_invalid_input()?;
    let vm = Vm::new(registry.parameters()).map_err(Error::from)?;
    let file = read_proof_file(path)?;
    let verification = veract_verifier::verify_file_for_reader(&registry, &vm, &file, max_fuel);
    let (verdict, registry, update) = verification.map_err(|error| {
        let note = match error {
            Error::Inconclusive(LimitExceeded { .. }) => ": no verdict without a higher --max-fuel",
            Error::Inconclusive(_) => ": no verdict",
            _ => "",
        };
        let Failure { kind, error } = error.into();
        Failure { kind, error: error.context(format!("{}{note}", path.display())) }
    })?;
    let also_trusts = check_registry(&genesis_file, update.as_ref())?;
    let account = Account::from_verdict(&registry, &verdict);
    let details = FileVerdict { verdict: &verdict, also_trusts };
    let details = WithEvidence { details: &details, evidence: account.as_ref() };
    options.output.print_result(&WithValidity { valid: Some(true), details }, || {
        let account = account.iter().map(|account| format!("\n\n{account}")).collect::<String>();
        let (path, network_id) = (escape_text(&path.display().to_string()), registry.network_id());
        let verdict = format_verdict(&registry, &verdict);
        let trust = also_trusts.map(|trust| format!("\nalso trusts {trust}")).unwrap_or_default();
        format!(
            "{verdict}\nfile        {path}, {} bytes\nnetwork     {network_id}{trust}{account}",
            file.len()
        )
    });
    Ok(None)
}

fn format_verdict(registry: &Registry, verdict: &Verdict) -> String {
    match verdict {
        Verdict::Assignment { entries } => {
            entries.iter().fold("valid assignment".to_owned(), |text, entry| {
                text + &format!(
                    "\nmessage {} has slot {} of process {}",
                    entry.message_id, entry.slot, entry.process
                )
            }) + "\nnot covered the outcome, because nothing was replayed"
        }
        Verdict::Bundle(bundle) => format!(
            "{}\nmessage     {}\nstatus      {:?}\noutput      {}{}",
            format_state(
                true,
                bundle.process,
                bundle.slot,
                bundle.state_root,
                &format_trust(bundle.start_slot)
            ),
            bundle.message_id,
            bundle.status,
            escape_text(&format_bytes(&bundle.raw_output)),
            format_replayed_effects(&bundle.effects) + &format_code_history(&bundle.code)
        ),
        Verdict::Cascade(cascade) => match cascade.evidence.entry.message {
            Message::Delivery(_) => {
                format_cascade(&cascade.report)
                    + "\npartial: the file lacks the start of this cascade"
            }
            _ => format_cascade(&cascade.report),
        },
        Verdict::FraudProof(fraud) => {
            format!("valid fraud proof\n{}", format_fraud(registry, fraud))
        }
    }
}
