//! Fault injection into a cluster that the benchmark started.

use veract_cluster::Cluster;
use veract_protocol::{NodeId, ShardId};

use crate::network::Network;
use crate::{BenchError, Fault, Result};

impl Fault {
    /// Fails the node that currently serves `shard`, and returns its name.
    pub(crate) fn fail_node(
        self,
        network: &Network,
        cluster: &Cluster,
        shard: ShardId,
    ) -> Result<String> {
        let registry = network.client.registry();
        let node = self.find_target(network, shard)?.and_then(|node| registry.get_node(node).ok());
        let node = node.ok_or_else(|| {
            BenchError::Unavailable(format!("no node serves shard {shard} for --fault"))
        })?;
        match self {
            Self::PauseScheduler => cluster.pause_node(&node.name)?,
            _ => cluster.kill_node(&node.name)?,
        }
        Ok(node.name.clone())
    }

    /// Brings the node back, so that the audit also covers what it does on its return.
    pub(crate) fn restore_node(self, cluster: &Cluster, name: &str) -> Result<()> {
        match self {
            Self::PauseScheduler => cluster.resume_node(name)?,
            _ => cluster.start_node(name)?,
        }
        Ok(cluster.wait_until_ready(Cluster::DEFAULT_READY_TIMEOUT)?)
    }

    fn find_target(self, network: &Network, shard: ShardId) -> Result<Option<NodeId>> {
        let registry = network.block_on(network.client.refresh_registry())?;
        let status = network.block_on(network.client.get_lane_status(registry.get_lane(shard)))?;
        let holder =
            status.holders.get(registry.parameters().get_shard_index(shard)).copied().flatten();
        Ok(match self {
            Self::KillScheduler | Self::PauseScheduler => holder.map(|holder| holder.scheduler),
            Self::KillCompute => registry.get_committee(shard).first().copied(),
            Self::KillStorage => status.leader,
        })
    }
}
