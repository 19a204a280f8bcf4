//! Records the sites that `network init` signed.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use veract_client::Client;
use veract_protocol::{AdministratorCommand, Registry, SiteId};

const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Submits `command` until the registry has a command with its sequence number.
pub(crate) async fn submit_site_command(
    command: AdministratorCommand,
    registries: watch::Receiver<Arc<Registry>>,
) {
    loop {
        let registry = registries.borrow().clone();
        if registry.command_count() > command.sequence {
            if registry.get_site_name(SiteId(0)).is_none() {
                tracing::warn!(
                    "another command preceded the inventory's sites; record them with `veract network set-site`"
                );
            }
            return;
        }
        // Every storage node submits it, so all but one are refused.
        if let Err(error) = Client::new(registry).change_membership(command.clone()).await {
            tracing::debug!(%error, "this node's submission of the sites was not recorded");
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}
