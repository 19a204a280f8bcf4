//! `veract verify`: a process, a cascade or a proof file.

use std::path::PathBuf;

use anyhow::anyhow;
use serde_json::json;
use veract_protocol::{Hash, MessageId, ProcessId, Registry, Slot};
use veract_verifier::{DEFAULT_MAX_FUEL, Error, Level, ProcessReport, ReplayOptions};

use super::block_on;
use crate::connection::connect_verifying_client;
use crate::display::format_code_history;
use crate::evidence::{Account, WithEvidence};
use crate::failure::{CommandResult, Failure, FailureKind};
use crate::file_verification::verify_file;
use crate::options::GlobalOptions;
use crate::refutations::{WithRefuted, format_refuted};
use crate::verification::{
    Printed, WithValidity, build_progress_printer, format_cascade, format_nodes, format_state,
    format_trust,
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
    /// Verify an assignment, an answer, a bundle of a state or a cascade, or a fraud proof. It needs no network, but asks one for later restores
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
    /// Make no request, so that the verdict on a file covers no later restore or conviction
    #[arg(long, conflicts_with_all = ["message", "process"])]
    offline: bool,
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
        Arguments { file: Some(ref path), .. } => {
            block_on(verify_file(path, arguments.max_fuel, arguments.offline, options))
        }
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
    let refuted = client.find_refuted_messages(process, 1..=slot, Level::Segment).await?;
    let result = json!({
        "valid": failure.is_none(), "level": "attested", "process": process, "slot": slot,
        "log_hash": log_hash, "state_root": state_root, "signers": signers,
    });
    options.output.print_result(&WithRefuted { details: result, refuted: &refuted }, || {
        let trust = format!(
            "attested: not replayed, trusting {}",
            format_nodes(&client.registry(), &signers)
        );
        format_state(format_validity(failure.is_none()), process, slot, state_root, &trust)
            + &format_refuted(&client.registry(), &refuted)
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
        format_state(format_validity(report.valid), process, report.slot, report.state_root, &trust) + &format_code_history(&report.code)
            + &report.refuted.as_ref().map(|refuted| format_refuted(&client.registry(), refuted)).unwrap_or_default()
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

fn format_validity(is_valid: bool) -> &'static str {
    if is_valid { "valid" } else { "invalid" }
}

async fn verify_cascade(
    message_id: MessageId,
    level: Level,
    options: &GlobalOptions,
) -> CommandResult<Printed> {
    let client = connect_verifying_client(options).await?;
    let verification = client.run_verifier(move |verifier| {
        let find_refuted = |process, slot| verifier.find_refuted_messages(process, 1..=slot, level);
        let (report, trusted_states) = match verifier.replay_cascade(message_id, level) {
            Err(error @ Error::Invalid(_)) => {
                let assignment = verifier.find_message(message_id, None).ok().flatten();
                let entry = assignment.as_ref().and_then(|assignment| assignment.entries().next());
                let refuted =
                    entry.and_then(|entry| find_refuted(entry.process(), entry.slot).ok());
                return refuted.map(|refuted| (Err(error.clone()), refuted)).ok_or(error);
            }
            result => result?,
        };
        let subject = report.messages.iter().find(|message| message.message_id == message_id);
        let refuted = subject.map(|subject| find_refuted(subject.process, subject.slot));
        let refuted = refuted.transpose()?.unwrap_or_default();
        let first = &report.messages[0];
        let evidence = verifier.collect_evidence(first.process, first.slot)?;
        let mut account =
            Account::from_cascade(&verifier.get_registry(), &report, &evidence, &trusted_states);
        account.add_standing(verifier, &evidence);
        Ok((Ok((report, account)), refuted))
    });
    let (result, refuted) = verification.await?;
    let refuted_text = format_refuted(&client.registry(), &refuted);
    let (report, account) = match result {
        Ok(verified) => verified,
        Err(error) => {
            let details = json!({ "valid": false, "error": error.to_string() });
            let result = WithRefuted { details, refuted: &refuted };
            options.output.print_result(&result, || format!("invalid{refuted_text}"));
            return Ok(Some(error.into()));
        }
    };
    let verdict = if report.is_settled() { "valid" } else { "incomplete" };
    let details = WithRefuted { details: &report, refuted: &refuted };
    let details = WithEvidence { details: &details, evidence: Some(&account) };
    options.output.print_result(
        &WithValidity { valid: report.is_settled().then_some(true), details },
        || format!("{account}\n\n{}{refuted_text}", format_cascade(&report, verdict)),
    );
    Ok(report.pending.first().map(|pending| {
        Failure::unavailable(anyhow!(
            "the cascade is not settled: storage knows no slot for message {pending}"
        ))
    }))
}
