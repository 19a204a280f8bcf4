//! The options and steps that `send` and `spawn` share.

use std::path::{Path, PathBuf};

use anyhow::anyhow;
use serde::Serialize;
use veract_client::{AssignedMessage, Cascade, Client, ClientError};
use veract_gateway::view::{AssignmentView, CascadeView, EffectsView};
use veract_interface::{Interface, Role};
use veract_protocol::limits::DEFAULT_TTL;
use veract_protocol::{Body, ClientMessage, ProcessId, SecretKey, Timestamp};
use veract_verifier::Proof;

use crate::display::format_cascade;
use crate::failure::{Classify, CommandResult, Failure};
use crate::json_payload::DecodedEffects;
use crate::output::Output;
use crate::output_file::{check_output, write_file};

#[derive(clap::Args)]
pub struct SubmissionArguments {
    /// Wait until the message and all its descendants are executed and attested
    #[arg(long)]
    wait: bool,
    /// Save the assignment, which `veract verify --file` checks offline
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// With --expires-at, repeats a message exactly, so that it takes one slot at most [default: random]
    #[arg(long, value_name = "NUMBER", requires = "expires_at")]
    nonce: Option<u64>,
    /// Expiry time in microseconds since the Unix epoch [default: in 60 seconds]
    #[arg(long, value_name = "TIME")]
    expires_at: Option<Timestamp>,
}

/// A submitted message; `cascade` is present after `--wait`.
pub struct Receipt {
    pub assigned: AssignedMessage,
    pub cascade: Option<Cascade>,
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
        self.print_decoded(output, None, heading);
    }

    /// Like [`Self::print`], with the message's output and events as `interface` describes them.
    pub fn print_decoded(&self, output: Output, interface: Option<&Interface>, heading: String) {
        let cascade = self.cascade.as_ref();
        let view = ReceiptView {
            assignment: self.assigned.entry().into(),
            effects: cascade.and_then(|cascade| cascade.root().result()).map(Into::into),
            cascade: cascade.map(Into::into),
        };
        let decoded = cascade
            .and_then(|cascade| cascade.root().result())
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

    pub fn choose_nonce(&self) -> u64 {
        self.nonce.unwrap_or_else(rand::random)
    }

    /// Signs and submits a message, and saves its assignment.
    pub async fn submit_message(
        &self,
        client: &Client,
        key: &SecretKey,
        target: ProcessId,
        nonce: u64,
        body: Body,
    ) -> CommandResult<Receipt> {
        self.out.as_deref().map(check_output).transpose()?;
        let expires_at = self.expires_at.unwrap_or_else(|| client.get_network_time() + DEFAULT_TTL);
        let message = ClientMessage::sign(
            client.registry().network_id(),
            key,
            target,
            nonce,
            expires_at,
            body,
        );
        let receipt = if self.wait {
            let settled = match message.body.is_control() {
                true => client.settle_control(message).await,
                false => client.settle(message).await,
            };
            settled.map(|(assigned, cascade)| Receipt { assigned, cascade: Some(cascade) })
        } else {
            client.submit(message).await.map(|assigned| Receipt { assigned, cascade: None })
        };
        let retry_hint = format!(
            "to retry safely, repeat the command with --nonce {nonce} --expires-at {expires_at}"
        );
        let receipt = receipt.map_err(|error| match error {
            ClientError::OutcomeUnknown { .. } | ClientError::Unsettled { .. } => {
                Failure::unavailable(anyhow!("{error}; {retry_hint}"))
            }
            _ => error.into(),
        })?;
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
