//! Reads the blocks that a node has deleted from the network, which serves them through its archive.

use std::ops::RangeInclusive;

use tokio::runtime::{Builder, Runtime};
use veract_client::Client;
use veract_protocol::{HashedBlock, Height, LaneId, Registry};

use super::create_client;

/// It connects at its first use, which only a node with deleted segments has.
pub struct BlockFetcher<'a> {
    registry: &'a Registry,
    connection: Option<(Client, Runtime)>,
}

impl<'a> BlockFetcher<'a> {
    pub fn new(registry: &'a Registry) -> Self {
        Self { registry, connection: None }
    }

    /// Returns a verified prefix of the blocks at `heights`.
    pub fn fetch_blocks(
        &mut self,
        lane: LaneId,
        heights: RangeInclusive<Height>,
    ) -> Result<Vec<HashedBlock>, String> {
        let connection = self.connection.take().map_or_else(|| self.connect(), Ok)?;
        let (client, runtime) = self.connection.insert(connection);
        runtime.block_on(client.read_blocks(lane, heights)).map_err(|error| error.to_string())
    }

    fn connect(&self) -> Result<(Client, Runtime), String> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .map_err(|error| error.to_string())?;
        Ok((runtime.block_on(async { create_client(self.registry.clone()) }), runtime))
    }
}
