//! Names the nodes whose disks `accept-data-loss` could not take into account.

use std::fmt;

use veract_cluster::fetch_reports;
use veract_protocol::{Node, NodeRole, PublicKey, Registry};

/// The admitted nodes that do not respond.
pub(super) struct UncheckedNodes<'a>(Vec<&'a Node>);

impl<'a> UncheckedNodes<'a> {
    /// Asks every node except the one with `own_key`.
    pub fn find(registry: &'a Registry, own_key: PublicKey) -> Self {
        let nodes = registry.nodes().iter();
        let nodes =
            Vec::from_iter(nodes.filter(|node| node.can_connect() && node.public_key != own_key));
        let urls = Vec::from_iter(nodes.iter().map(|node| node.http_url.as_str()));
        let reports = nodes.into_iter().zip(fetch_reports(&urls, registry.network_id()));
        Self(reports.filter(|(_, report)| report.is_err()).map(|(node, _)| node).collect())
    }

    pub fn list_names(&self) -> Vec<&str> {
        self.0.iter().map(|node| node.name.as_str()).collect()
    }
}

/// One line for the storage nodes and one for the others, each after a line break.
impl fmt::Display for UncheckedNodes<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (is_storage, risk) in [
            (true, "may hold later slots"),
            (
                false,
                "may hold later transfers and revocations, so start them before the storage nodes",
            ),
        ] {
            let nodes = self.0.iter().filter(|node| (node.role == NodeRole::Storage) == is_storage);
            let names = Vec::from_iter(nodes.map(|node| node.name.as_str()));
            if !names.is_empty() {
                write!(
                    formatter,
                    "\nThese nodes do not respond, and {risk}: {}",
                    names.join(", ")
                )?;
            }
        }
        Ok(())
    }
}
