//! The client of the network that the global options name.

use std::time::Duration;

use anyhow::Context;
use tokio::runtime::Builder;
use veract_client::{Client, ClientError, DEFAULT_TIMEOUT, ErrorKind};
use veract_protocol::ProcessId;

use crate::diagnosis::append_outage_cause;
use crate::failure::{Classify, CommandResult, Failure};
use crate::options::GlobalOptions;

/// Reads the genesis file, and loads the current registry and the network's time.
pub async fn connect_client(options: &GlobalOptions) -> CommandResult<Client> {
    connect_client_for(options, None, false).await
}

/// Like [`connect_client`], for a command whose exit code is a verdict on the network.
pub async fn connect_verifying_client(options: &GlobalOptions) -> CommandResult<Client> {
    connect_client_for(options, None, true).await
}

/// With a `target`, it also connects to that process's scheduler. Otherwise it asks a majority of the
/// storage nodes for a recovery that the first responder has missed, whose lost slots a read would show.
/// With `gives_verdict`, a registry file that the recovery has outdated is no failed check.
async fn connect_client_for(
    options: &GlobalOptions,
    target: Option<ProcessId>,
    gives_verdict: bool,
) -> CommandResult<Client> {
    let path = options.find_network_file()?;
    let client = Client::new(veract_config::read_registry(&path).or_invalid_input()?);
    let base = client.registry();
    let mut state = client.load_network_state(target).await;
    if target.is_none() && matches!(state, Ok(()) | Err(ClientError::InvalidAnswer(_))) {
        let has_recovered = match gives_verdict {
            true => client.adopt_later_history(&base).await.or_unavailable()?,
            false => client.check_history().await?,
        };
        if has_recovered {
            state = client.load_network_state(target).await;
        }
    }
    if let Err(error @ ClientError::InvalidAnswer(_)) = state {
        return Err(error.into());
    }
    let state = state.with_context(|| format!("cannot reach the network of {}", path.display()));
    match state.or_unavailable() {
        Ok(()) => Ok(client),
        Err(failure) => Err(append_outage_cause(&client, failure).await),
    }
}

#[derive(clap::Args, Clone, Copy)]
pub struct TimeoutArguments {
    /// Seconds to wait for each answer from the network
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_TIMEOUT.as_secs() as u32,
        value_parser = clap::value_parser!(u32).range(1..))]
    timeout: u32,
}

impl TimeoutArguments {
    /// Runs `command` with a connected client, and then lets it publish any fraud that it saw.
    pub fn run_client(
        self,
        options: &GlobalOptions,
        command: impl AsyncFnOnce(&Client) -> CommandResult,
    ) -> CommandResult {
        self.run_client_for(options, None, command)
    }

    /// Like [`Self::run_client`], and quicker if `command` sends a message to `target`.
    pub fn run_client_for(
        self,
        options: &GlobalOptions,
        target: Option<ProcessId>,
        command: impl AsyncFnOnce(&Client) -> CommandResult,
    ) -> CommandResult {
        // One message or read needs no worker threads, and starting them would dominate its time.
        let runtime = Builder::new_current_thread().enable_all().build().or_unavailable()?;
        let result = runtime.block_on(async {
            let client = connect_client_for(options, target, false)
                .await?
                .with_timeout(Duration::from_secs(self.timeout.into()));
            let result = command(&client).await;
            client.wait_for_fraud_reports().await;
            match result {
                Ok(()) => Ok(()),
                Err(failure) => Err(append_outage_cause(&client, failure).await),
            }
        });
        crate::commands::stop_runtime(runtime);
        result
    }
}

impl From<ClientError> for Failure {
    fn from(error: ClientError) -> Self {
        Self::from_kind(error.kind(), error)
    }
}

impl Failure {
    pub fn from_kind(kind: ErrorKind, error: impl Into<anyhow::Error>) -> Self {
        match kind {
            ErrorKind::CheckFailed => Self::check_failed(error),
            ErrorKind::InvalidInput => Self::invalid_input(error),
            ErrorKind::Unavailable => Self::unavailable(error),
        }
    }
}
