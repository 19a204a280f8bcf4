//! `veract verify --file`.

use std::path::Path;

use anyhow::anyhow;
use veract_client::Client;
use veract_gateway::view::{Base64, OutcomeView, decode_text};
use veract_protocol::{Error::LimitExceeded, Message, Registry};
use veract_verifier::{AnswerVerdict, Error, FileHistory, Verdict, Vm};

use crate::display::{
    format_bytes, format_code_history, format_replayed_effects, format_status, format_time,
};
use crate::evidence::{Account, WithEvidence, registry::check_registry};
use crate::failure::{Classify, CommandResult, Failure};
use crate::options::GlobalOptions;
use crate::output::escape_text;
use crate::refutations::{WithRefuted, find_or_warn, format_refuted};
use crate::verification::{
    Printed, WithValidity, format_cascade, format_fraud, format_nodes, format_state, format_trust,
    read_proof_file,
};

const UNCHECKED_RESTORES: &str = "later restores, which may have erased what this file shows, and later fraud proofs, which may have revoked a state that it trusts: no storage majority has confirmed it";
const ENDED_HISTORY: &str = "a history that has ended: the network has recovered from a loss of data \
                             since this file was written";

#[derive(serde::Serialize)]
struct FileVerdict<'a> {
    #[serde(flatten)]
    verdict: &'a Verdict,
    #[serde(flatten)]
    answer: Option<AnswerContent<'a>>,
    history: FileHistory,
    #[serde(skip_serializing_if = "Option::is_none")]
    also_trusts: Option<String>,
}

#[derive(serde::Serialize)]
struct AnswerContent<'a> {
    level: &'static str,
    payload: Option<&'a str>,
    payload_base64: Base64,
    #[serde(flatten)]
    outcome: OutcomeView,
}

impl<'a> AnswerContent<'a> {
    fn from_verdict(verdict: &'a Verdict) -> Option<Self> {
        let Verdict::Answer(AnswerVerdict { query, outcome, .. }) = verdict else { return None };
        let (payload, payload_base64) = (decode_text(query), Base64(query.clone()));
        Some(Self { level: "attested", payload, payload_base64, outcome: outcome.into() })
    }
}

pub async fn verify_file(
    path: &Path,
    max_fuel: u64,
    is_offline: bool,
    options: &GlobalOptions,
) -> CommandResult<Printed> {
    let genesis_file = options.find_network_file().map_err(|_| {
        Failure::invalid_input(anyhow!(
            "a proof file is verified against the genesis file of its network: get that network.toml \
             from a source that you trust, other than the proof's sender, and pass --network FILE"
        ))
    })?;
    let local = veract_config::read_registry(&genesis_file).or_invalid_input()?;
    let (file, client) = (read_proof_file(path)?, Client::new(local.clone()));
    let is_online = !is_offline && client.probe_storage().await.is_ok();
    let has_majority = is_online && client.load_current_history().await.is_ok();
    let latest = client.registry();
    // A recovery may have lost convictions that only the local file still has.
    let known = if latest.is_compatible_with(&local) { &*latest } else { &local };
    let vm = Vm::new(known.parameters()).map_err(Error::from)?.with_tiered_compilation();
    let verify = |file: &[u8]| veract_verifier::verify_file_for_reader(known, &vm, file, max_fuel);
    let mut verification = verify(&file);
    if let Err(Error::Inconclusive(cause)) = &verification
        && has_majority
        && !matches!(cause, LimitExceeded { .. })
    {
        let original = file.clone();
        let completion =
            client.run_verifier(move |verifier| verifier.add_checkpoint_records(&original));
        verification = completion.await.and_then(|completed| verify(&completed)).or(verification);
    }
    let (mut verdict, registry, update) =
        verification.map_err(|error| describe_failure(path, error))?;
    let administrator_trust =
        check_registry(&registry, update.as_ref(), &local, &latest, &genesis_file)?;
    let history = match FileHistory::from_registries(&registry, &latest) {
        _ if has_majority => client.find_file_history(&registry, &verdict).await,
        history if is_online => history.without_confirmation(&verdict),
        history => history,
    };

    let mut refuted = verdict.replace_refuted(None).unwrap_or_default();
    // The file's writer may have omitted any, and later convictions add more.
    if let (FileHistory::Current | FileHistory::Kept, Some((process, slot))) =
        (history, verdict.get_subject())
    {
        refuted = find_or_warn(&client, options.output, process, 1..=slot).await.unwrap_or(refuted);
    }
    let has_ended = !matches!(
        history,
        FileHistory::Current | FileHistory::Unchecked | FileHistory::Unconfirmed
    );
    let trusts =
        Vec::from_iter(administrator_trust.into_iter().chain(has_ended.then_some(ENDED_HISTORY)));
    let mut account = Account::from_verdict(&registry, &verdict);
    if let (Some(account), FileHistory::Unchecked | FileHistory::Unconfirmed) =
        (&mut account, history)
    {
        account.add_omission(UNCHECKED_RESTORES);
    }
    let also_trusts = (!trusts.is_empty()).then(|| trusts.join("; "));
    let details = FileVerdict {
        verdict: &verdict,
        answer: AnswerContent::from_verdict(&verdict),
        history,
        also_trusts,
    };
    let details = WithRefuted { details, refuted: &refuted };
    let details = WithEvidence { details: &details, evidence: account.as_ref() };
    let (valid, label, explanation) = describe_history(history);
    options.output.print_result(&WithValidity { valid, details }, || {
        let account = account.iter().map(|account| format!("\n\n{account}")).collect::<String>();
        let (path, network_id) = (escape_text(&path.display().to_string()), registry.network_id());
        let verdict = format_verdict(&registry, &verdict, label) + &format_refuted(&registry, &refuted);
        let trust = administrator_trust.map(|trust| format!("\nalso trusts {trust}")).unwrap_or_default();
        format!(
            "{verdict}\nfile        {path}, {} bytes\nnetwork     {network_id}\nhistory     {explanation}{trust}{account}",
            file.len()
        )
    });
    Ok(match valid {
        Some(true) => None,
        Some(false) => Some(Failure::check_failed(anyhow!("{explanation}"))),
        None => Some(Failure::unavailable(anyhow!("no verdict: {explanation}"))),
    })
}

fn describe_failure(path: &Path, error: Error) -> Failure {
    let note = match error {
        Error::Inconclusive(LimitExceeded { .. }) => ": no verdict without a higher --max-fuel",
        Error::Inconclusive(_) => ": no verdict",
        _ => "",
    };
    let Failure { kind, error } = error.into();
    Failure { kind, error: error.context(format!("{}{note}", path.display())) }
}

/// Returns the value of `valid`, the word that replaces "valid" in text, and an explanation.
fn describe_history(history: FileHistory) -> (Option<bool>, &'static str, String) {
    let explain = |consequence| format!("the file is of {ENDED_HISTORY}, {consequence}");
    match history {
        FileHistory::Current => {
            (Some(true), "valid", "the current one, by a storage majority".to_owned())
        }
        FileHistory::Unchecked => (
            Some(true),
            "valid",
            format!("not checked, so this does not cover {UNCHECKED_RESTORES}"),
        ),
        FileHistory::Unconfirmed => (
            None,
            "unconfirmed",
            "storage nodes answer, but no majority confirms that the network still has what the \
             file shows; --offline verifies the file without that check"
                .to_owned(),
        ),
        FileHistory::Kept => (Some(true), "kept", explain("and has kept what it shows")),
        FileHistory::Ended => {
            (None, "outdated", explain("and the current history does not confirm it"))
        }
        FileHistory::Lost => (
            Some(false),
            "lost",
            explain("and a restore has lost its records; their slots may hold other messages now"),
        ),
    }
}

fn format_verdict(registry: &Registry, verdict: &Verdict, label: &str) -> String {
    match verdict {
        Verdict::Assignment { entries } => {
            entries.iter().fold(format!("{label} assignment"), |text, entry| {
                text + &format!(
                    "\nmessage {} has slot {} of process {}",
                    entry.message_id, entry.slot, entry.process
                )
            }) + "\nnot covered the outcome, because nothing was replayed"
        }
        Verdict::Bundle(bundle) => format!(
            "{}\nmessage     {}\nstatus      {:?}\noutput      {}{}",
            format_state(
                label,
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
                format_cascade(&cascade.report, label)
                    + "\npartial: the file lacks the start of this cascade"
            }
            _ => format_cascade(&cascade.report, label),
        },
        Verdict::Answer(answer) => format!(
            "{label} answer\nprocess     {}\nslot        {}, at {}\nquery       {}\nstatus      {}\n\
             output      {}\nlevel       attested: not replayed, trusting {}\nnot covered later slots",
            answer.process,
            answer.slot,
            format_time(answer.timestamp),
            format_single_line(&answer.query),
            format_status(answer.outcome.status),
            format_single_line(&answer.outcome.output),
            format_nodes(registry, &answer.signers)
        ),
        Verdict::FraudProof(fraud) => {
            format!("{label} fraud proof\n{}", format_fraud(registry, fraud))
        }
    }
}

/// A line break in a guest's text would forge a line of the verdict.
fn format_single_line(bytes: &[u8]) -> String {
    escape_text(&format_bytes(bytes)).replace('\n', "\\n")
}
