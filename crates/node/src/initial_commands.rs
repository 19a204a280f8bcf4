//! Records the sites and the validator count that `network init` signed.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use veract_client::Client;
use veract_protocol::{AdministratorCommand, Registry, RegistryChange};

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Submits each of `commands` until the registry has a command with its sequence number.
pub(crate) async fn submit_initial_commands(
    commands: Vec<AdministratorCommand>,
    registries: watch::Receiver<Arc<Registry>>,
) {
    for command in commands {
        let mut registry = registries.borrow().clone();
        while registry.command_count() <= command.sequence {
            // Every storage node submits it, so all but one are refused.
            if let Err(error) = Client::new(registry).change_membership(command.clone()).await {
                tracing::debug!(%error, "this node's submission of an initial command was not recorded");
            }
            tokio::time::sleep(RETRY_DELAY).await;
            registry = registries.borrow().clone();
        }
        let change = RegistryChange::Membership(command);
        if !registry.get_records_after(0).any(|record| record.change == change) {
            return tracing::warn!(
                "another command preceded the inventory's sites or validator count; record them \
                 with `veract network set-site` and `veract network set-validator-count`"
            );
        }
    }
}
