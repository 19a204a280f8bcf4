//! Offers the registry to a node that refuses this node's key because its own registry is older.
//!
//! Such a node cannot fetch the registry itself once every storage node that it knows is replaced.
//! The offer is anonymous, and its receiver verifies it (journal/decisions/registry-offers.md).

use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use veract_config::read_registry_updates;
use veract_packets::{Envelope, Packet, Request};
use veract_protocol::{LaneId, NodeId, Registry, RegistryUpdate, encode};
use veract_state_machine::Role;
use veract_transport::Connector;

use crate::Host;
use crate::registry_cache::FILE_NAME;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

const OFFER_INTERVAL: Duration = Duration::from_secs(2);
const OFFER_TIMEOUT: Duration = Duration::from_secs(10);

/// Sends the registry that is cached in `data_directory` to each node that refuses `host`. Only a
/// working network refills that file, so `initial_registry` replaces it if that has more records.
pub(crate) async fn offer_registry<R: Role>(
    host: Arc<Host<R>>,
    data_directory: PathBuf,
    initial_registry: Arc<Registry>,
) {
    loop {
        tokio::time::sleep(OFFER_INTERVAL).await;
        let nodes = host.take_refusing_nodes();
        if nodes.is_empty() {
            continue;
        }
        let path = data_directory.join(FILE_NAME);
        let update = tokio::task::spawn_blocking(move || read_merged_update(&path)).await;
        let updates = update.ok().flatten().into_iter().chain(
            initial_registry
                .to_update()
                .filter(|_| initial_registry.is_compatible_with(&host.get_registry())),
        );
        let Some(update) = updates.max_by_key(|update| update.records.len()) else { continue };
        let (registry, update) = (&host.get_registry(), &update);
        join_all(nodes.into_iter().map(|node| async move {
            let result =
                tokio::time::timeout(OFFER_TIMEOUT, send_offer(registry, node, update)).await;
            tracing::debug!(%node, ?result, "offered the registry");
        }))
        .await;
    }
}

/// Returns all records in one update, since the receiver ignores one without a new command.
fn read_merged_update(path: &Path) -> Option<RegistryUpdate> {
    read_registry_updates(path).ok()?.into_iter().reduce(|mut merged, update| {
        merged.records.truncate(update.base_version as usize);
        merged.records.extend(update.records);
        RegistryUpdate { proof: update.proof, ..merged }
    })
}

async fn send_offer(registry: &Registry, node: NodeId, update: &RegistryUpdate) -> Result<()> {
    let (node, lane) = (registry.get_node(node)?, LaneId::CONTROL);
    let connector = Connector::anonymous(registry.network_id());
    let (sender, mut receiver) = connector.connect(&node.address, node.public_key).await?;
    // The offer has no reply. The reply to the request after it shows that it arrived.
    let request = Packet::Request { id: 0, request: Box::new(Request::GetObservation) };
    for packet in [Packet::Registry(Box::new(update.clone())), request] {
        sender.send(encode(&Envelope { source_lane: lane, target_lane: lane, packet }).into())?;
    }
    Ok(receiver.receive().await.map(drop)?)
}
