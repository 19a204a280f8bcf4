//! Replaces the administrator's key and the addresses of nodes.

use std::sync::Arc;

use super::Registry;
use crate::{NodeDescriptor, NodeId, PublicKey, Result};

impl Registry {
    /// The key that signs the next administrator command.
    pub fn administrator(&self) -> PublicKey {
        self.policy.administrator()
    }

    pub(super) fn set_administrator(&mut self, key: PublicKey) -> Result<()> {
        key.validate()?;
        self.policy.replace_administrator(self.version, key);
        Ok(())
    }

    pub(super) fn set_address(&mut self, id: NodeId, address: &str, http_url: &str) -> Result<()> {
        let (address, http_url) = (address.to_owned(), http_url.to_owned());
        let descriptor =
            NodeDescriptor { address, http_url, ..self.get_node(id)?.descriptor.clone() };
        descriptor.validate()?;
        Arc::make_mut(&mut self.nodes)[usize::from(id.0)].descriptor = descriptor;
        Ok(())
    }
}
