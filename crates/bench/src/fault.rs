//! Fault injection into a cluster that the benchmark started.

use veract_cluster::Cluster;
use veract_protocol::{NodeId, ShardId};

use crate::network::Network;
use crate::{BenchError, Fault, Result};

impl Fault {
    /// Fails the nodes that currently serve `shard`, and returns their names.
    pub(crate) fn fail_nodes(
        self,
        network: &Network,
        cluster: &Cluster,
        shard: ShardId,
    ) -> Result<Vec<String>> {
        let (ids, registry) = (self.find_targets(network, shard)?, network.client.registry());
        let nodes = ids.into_iter().filter_map(|id| registry.get_node(id).ok());
        let names: Vec<_> = nodes.map(|node| node.name.clone()).collect();
        if names.is_empty() {
            return Err(BenchError::Unavailable(format!(
                "no node serves shard {shard} for --fault"
            )));
        }
        match self {
            Self::KillAll => cluster.kill_all_nodes()?,
            _ if self.is_pause() => names.iter().try_for_each(|name| cluster.pause_node(name))?,
            _ => names.iter().try_for_each(|name| cluster.kill_node(name))?,
        }
        Ok(names)
    }

    pub(crate) fn restore_nodes(self, cluster: &Cluster, names: &[String]) -> Result<()> {
        let restore_node = if self.is_pause() { Cluster::resume_node } else { Cluster::start_node };
        Ok(names.iter().try_for_each(|name| restore_node(cluster, name))?)
    }

    fn is_pause(self) -> bool {
        matches!(self, Self::PauseScheduler | Self::PauseCompute | Self::PauseStorage)
    }

    fn find_targets(self, network: &Network, shard: ShardId) -> Result<Vec<NodeId>> {
        let registry = network.block_on(network.client.refresh_registry())?;
        let status = network.block_on(network.client.get_lane_status(registry.get_lane(shard)))?;
        let holder =
            status.holders.get(registry.parameters().get_shard_index(shard)).copied().flatten();
        let members = registry.get_committee(shard).iter().copied();
        Ok(match self {
            Self::KillScheduler | Self::PauseScheduler => {
                Vec::from_iter(holder.map(|holder| holder.scheduler))
            }
            Self::KillCompute | Self::PauseCompute => members.take(1).collect(),
            Self::KillCommittee => members.take(2).collect(),
            Self::KillStorage | Self::PauseStorage => Vec::from_iter(status.leader),
            Self::KillAll => registry.nodes().iter().map(|node| node.id).collect(),
        })
    }
}
