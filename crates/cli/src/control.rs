//! The options and steps that `upgrade`, `set-controller` and `retire` share.

use std::str::FromStr;

use anyhow::anyhow;
use veract_client::{Client, ClientError};
use veract_protocol::{Body, Controller, Error, ProcessId, PublicKey, Status};

use crate::connection::TimeoutArguments;
use crate::display::format_outcome;
use crate::failure::{Classify, CommandResult};
use crate::input::KeyArguments;
use crate::message_template::MessageTemplate;
use crate::options::GlobalOptions;
use crate::signing_key::SigningKey;
use crate::submission::SubmissionArguments;

/// `self`, `none`, a public key or a process id.
#[derive(Clone, Copy)]
pub enum ControllerArgument {
    Signer,
    Explicit(Option<Controller>),
}

impl ControllerArgument {
    pub fn resolve(self, signer: PublicKey) -> Option<Controller> {
        match self {
            Self::Signer => Some(Controller::Key(signer)),
            Self::Explicit(controller) => controller,
        }
    }
}

impl FromStr for ControllerArgument {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        Ok(match text.trim().to_ascii_lowercase().as_str() {
            "self" => Self::Signer,
            "none" => Self::Explicit(None),
            id => Self::Explicit(Some(id.parse().map_err(|_| {
                "expected self, none, a public key (64 hexadecimal digits) or a process id (48)"
            })?)),
        })
    }
}

/// Refuses a `module` that a process with a controller would run for ever.
pub fn check_upgradable(module: &[u8]) -> CommandResult {
    suggest_override(Client::check_upgradable(module), "--allow-final accepts that")
}

/// Adds `remedy` to the error of a check that refused the input.
pub fn suggest_override(check: veract_client::Result<()>, remedy: &str) -> CommandResult {
    match check {
        Err(ClientError::Rejected(Error::Refused(cause))) => {
            Err(anyhow!("{cause}; {remedy}")).or_invalid_input()
        }
        other => Ok(other?),
    }
}

#[derive(clap::Args)]
pub struct ControlArguments {
    #[command(flatten)]
    submission: SubmissionArguments,
    #[command(flatten)]
    key: KeyArguments,
    #[command(flatten)]
    timeout: TimeoutArguments,
}

impl ControlArguments {
    /// Sends `process` the body that `build_body` returns for the signer, and fails unless the
    /// process accepts it. `operation` names it in the output. `prepare` checks a new message.
    pub fn run_operation(
        self,
        options: &GlobalOptions,
        operation: &str,
        process: ProcessId,
        build_body: impl FnOnce(PublicKey) -> Body,
        prepare: impl AsyncFnOnce(&Client, &SigningKey) -> CommandResult,
    ) -> CommandResult {
        let (key, submission) = (self.key.read_key()?, self.submission.with_wait());
        self.timeout.run_client(options, async |client| {
            let template = MessageTemplate::Body(process, build_body(key.public_key()));
            let prepare = async || prepare(client, &key).await;
            let receipt = submission.submit_message(client, &key, &template, prepare).await?;
            receipt
                .print(options.output, format!("{operation} has slot {}", receipt.assigned.slot()));
            let result = receipt.cascade.as_ref().and_then(|cascade| cascade.find_final_result());
            match result.filter(|result| result.outcome.status != Status::Success) {
                Some(result) if result.outcome.status == Status::Deferred => Err(anyhow!(
                    "{operation} waits behind earlier messages, and runs after the pause; do not repeat it"
                ))
                .or_unavailable(),
                Some(result) => Err(anyhow!(
                    "{operation} failed and changed nothing: {}",
                    format_outcome(&result.outcome)
                ))
                .or_check_failed(),
                None => Ok(()),
            }
        })
    }
}
