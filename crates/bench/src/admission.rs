//! Admits a benchmark's owners to a closed network, for the time of the run.

use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use veract_client::Client;
use veract_config::{NetworkDirectory, read_key_file};
use veract_protocol::PublicKey;
use veract_protocol::policy::{PolicyAction, Scope, StrangerBounds};

use crate::{BenchError, Result};

#[derive(Default)]
pub struct Admissions {
    administrator_key_file: PathBuf,
    owners: Mutex<Vec<PublicKey>>,
}

impl Admissions {
    pub fn new(network_file: &Path) -> Self {
        let directory = NetworkDirectory(network_file.parent().unwrap_or(Path::new("")).to_owned());
        Self { administrator_key_file: directory.administrator_key_file(), ..Self::default() }
    }

    /// Admits `owner` if the network is closed or has revoked it, and lifts its bounds on strangers, which bidders are.
    pub async fn admit_owner(&self, client: &Client, owner: PublicKey) -> Result<()> {
        let registry = client.registry();
        if !registry.policy().is_closed() && !registry.policy().is_revoked(&owner) {
            return Ok(());
        }
        if !self.administrator_key_file.exists() {
            return Err(BenchError::InvalidInput(format!(
                "the network is closed or has revoked the benchmark's key, and {} does not exist; put it there, or run `veract policy open`",
                self.administrator_key_file.display()
            )));
        }
        self.owners.lock().push(owner);
        self.set_admitted(client, owner, true).await
    }

    /// Withdraws every admission, because the keys of a run are not secret.
    pub async fn revoke_owners(&self, client: &Client) -> Result<()> {
        let owners = std::mem::take(&mut *self.owners.lock());
        for owner in owners {
            self.set_admitted(client, owner, false).await?;
        }
        Ok(())
    }

    async fn set_admitted(
        &self,
        client: &Client,
        owner: PublicKey,
        is_admitted: bool,
    ) -> Result<()> {
        let key = read_key_file(&self.administrator_key_file)?;
        let bounds = is_admitted.then(StrangerBounds::default);
        client.change_policy(&key, PolicyAction::SetAdmitted(owner, is_admitted)).await?;
        client
            .change_policy(&key, PolicyAction::SetStrangerBounds(Scope::Owner(owner), bounds))
            .await?;
        Ok(())
    }
}
