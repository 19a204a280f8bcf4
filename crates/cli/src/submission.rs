//! The options and steps that `send` and `spawn` share.

use std::path::{Path, PathBuf};

use anyhow::anyhow;
use serde::Serialize;
use veract_client::{AssignedMessage, Cascade, Client, ClientError};
use veract_gateway::view::{AssignmentView, CascadeView, EffectsView};
use veract_interface::{Interface, Role};
use veract_verifier::Proof;

use crate::display::format_cascade;
use crate::failure::{Classify, CommandResult, Failure};
use crate::json_payload::DecodedEffects;
use crate::message_template::MessageTemplate;
use crate::output::{Output, set_output_failure_note};
use crate::output_file::{check_output, write_file};
use crate::retry::RetryArguments;
use crate::signing_key::SigningKey;

#[derive(clap::Args)]
pub struct SubmissionArguments {
    /// Wait until the message and all its descendants are executed and attested
    #[arg(long)]
    wait: bool,
    /// Save the assignment, which `veract verify --file` checks offline
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    retry: RetryArguments,
}

/// A submitted message; `cascade` is present after `--wait`.
pub struct Receipt {
    pub assigned: AssignedMessage,
    pub cascade: Option<Cascade>,
    /// For a JSON payload, the interface of the module that ran it, which decodes the output and events.
    pub interface: Option<Interface>,
}

#[derive(Serialize)]
struct ReceiptView {
    #[serde(flatten)]
    assignment: AssignmentView,
    #[serde(flatten)]
    effects: Option<EffectsView>,
    #[serde(flatten)]
    cascade: Option<CascadeView>,
}

impl Receipt {
    /// Prints the receipt. Its text form is `heading` and the cascade.
    pub fn print(&self, output: Output, heading: String) {
        let interface = self.interface.as_ref();
        let cascade = self.cascade.as_ref();
        let view = ReceiptView {
            assignment: self.assigned.entry().into(),
            effects: cascade.and_then(Cascade::find_final_result).map(Into::into),
            cascade: cascade.map(Into::into),
        };
        let decoded = cascade
            .and_then(Cascade::find_final_result)
            .map_or_else(DecodedEffects::default, |result| {
                DecodedEffects::new(interface, Role::Output, &result.outcome, &result.events)
            });
        output.print_result(&decoded.annotate(&view), || {
            let lines = [heading].into_iter().chain(cascade.map(format_cascade));
            lines.chain(decoded.format_lines()).collect::<Vec<_>>().join("\n")
        });
    }
}

impl SubmissionArguments {
    /// Returns the arguments as if `--wait` were given.
    pub fn with_wait(self) -> Self {
        Self { wait: true, ..self }
    }

    /// Signs and submits a message, and saves its assignment. `prepare` runs the checks and uploads
    /// that precede a new message.
    pub async fn submit_message(
        &self,
        client: &Client,
        key: &SigningKey,
        template: &MessageTemplate,
        prepare: impl AsyncFnOnce() -> CommandResult,
    ) -> CommandResult<Receipt> {
        self.out.as_deref().map(check_output).transpose()?;
        let (message, interface) = self.retry.sign_message(client, key, template, prepare).await?;
        let retry_hint = format!(
            "to retry safely, repeat the command with --nonce {} --expires-at {}",
            message.nonce, message.expires_at
        );
        let outcome = if self.wait {
            let settled = match message.body.is_control() {
                true => client.settle_control(message).await,
                false => client.settle(message).await,
            };
            settled.map(|(assigned, cascade)| (assigned, Some(cascade)))
        } else {
            client.submit(message).await.map(|assigned| (assigned, None))
        };
        let (assigned, cascade) = outcome.map_err(|error| match error {
            ClientError::Rejected(_) => error.into(),
            _ => Failure { error: anyhow!("{error}; {retry_hint}"), ..error.into() },
        })?;
        set_output_failure_note(format!("the message has slot {}; {retry_hint}", assigned.slot()));
        let interface = match cascade.as_ref().and_then(Cascade::find_final_result) {
            // An upgrade may have preceded the slot.
            Some(result) if interface.is_some() && !result.process.is_immutable() => {
                client.read_interface(result.process, Some(result.slot)).await.ok().flatten()
            }
            _ => interface,
        };
        let receipt = Receipt { assigned, cascade, interface };
        if let Some(path) = &self.out {
            let saved = save_assignment(client, &receipt.assigned, path).await;
            let slot = receipt.assigned.slot();
            saved.map_err(|error| anyhow!("the message has slot {slot}, but {} was not written: {error:#}; {retry_hint}", path.display())).or_unavailable()?;
        }
        Ok(receipt)
    }
}

async fn save_assignment(
    client: &Client,
    assigned: &AssignedMessage,
    path: &Path,
) -> anyhow::Result<()> {
    let proof = Proof::Assignment(Box::new(assigned.to_assignment()));
    let bytes = client.run_verifier(move |verifier| verifier.encode_proof(proof)).await?;
    write_file(path, &bytes).map_err(|failure| failure.error)
}
