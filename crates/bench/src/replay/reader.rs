//! A compute unit that joins with an empty disk after the log is built.

use std::time::{Duration, Instant};

use veract_client::ClientError;
use veract_cluster::Cluster;
use veract_config::read_key_file;
use veract_packets::{Request, Response};
use veract_protocol::{
    AdministratorCommand, Error, Hash, MembershipChange, NodeId, NodeRole, ProcessId,
    RegistryChange, ShardId, Slot, StateAnswer, StateValue,
};

use crate::network::Network;
use crate::{BenchError, Result};

const READ_TIMEOUT: Duration = Duration::from_secs(600);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

pub struct ColdReader {
    name: String,
    id: NodeId,
    join_command: AdministratorCommand,
    /// A shard whose committee will not include this unit.
    pub foreign_shard: ShardId,
}

impl ColdReader {
    /// Creates the unit's files without registering or starting it.
    pub fn prepare(cluster: &Cluster) -> Result<Self> {
        let (registry, descriptor) = (cluster.registry(), cluster.prepare_node(NodeRole::Compute)?);
        let (name, id) = (descriptor.name.clone(), NodeId(registry.nodes().len() as u16));
        let key = read_key_file(&cluster.directory().administrator_key_file())?;
        let change = MembershipChange::Add(descriptor);
        let join_command = AdministratorCommand::sign(
            registry.history_id(),
            &key,
            registry.command_count(),
            change,
        );
        let record = registry.build_record(RegistryChange::Membership(join_command.clone()));
        let next_registry = registry.apply_record(&record).map_err(ClientError::Rejected)?;
        let foreign_shard = (0..registry.parameters().shard_count)
            .map(ShardId)
            .find(|&shard| !next_registry.get_committee(shard).contains(&id))
            .ok_or_else(|| BenchError::Unavailable(format!("{name} would join every committee")))?;
        Ok(Self { name, id, join_command, foreign_shard })
    }

    /// Kills and restarts all other nodes, then registers and starts this one.
    pub fn join_restarted_cluster(&self, network: &Network, cluster: &Cluster) -> Result<()> {
        cluster.kill_all_nodes()?;
        cluster.registry().nodes().iter().try_for_each(|node| cluster.start_node(&node.name))?;
        cluster.wait_until_ready(Cluster::DEFAULT_READY_TIMEOUT)?;
        network.block_on(network.client.change_membership(self.join_command.clone()))?;
        cluster.start_node(&self.name)?;
        cluster.wait_until_ready(Cluster::DEFAULT_READY_TIMEOUT)?;
        let registry = network.block_on(network.client.refresh_registry())?;
        if registry
            .get_committees(self.foreign_shard)
            .iter()
            .any(|committee| committee.members.contains(&self.id))
        {
            let problem = format!(
                "{} replaced a suspended committee member, so its reads would not be cold",
                self.name
            );
            return Err(BenchError::Unavailable(problem));
        }
        Ok(())
    }

    /// Returns the state root that this unit signs for `slot`.
    pub fn read_state_root(
        &self,
        network: &Network,
        process: ProcessId,
        slot: Slot,
    ) -> Result<Hash> {
        let (client, start_instant) = (network.client.with_timeout(READ_TIMEOUT), Instant::now());
        let lane = client.registry().get_lane(process.shard());
        loop {
            match network.block_on(client.request_node(
                self.id,
                lane,
                Request::ReadState { process, slot, query: None },
            )) {
                Ok(response) => {
                    return Ok(self
                        .verify_response(network, response, process, slot)
                        .map_err(ClientError::InvalidAnswer)?);
                }
                Err(error) if error.is_retryable() && start_instant.elapsed() < READ_TIMEOUT => {
                    std::thread::sleep(RETRY_INTERVAL);
                }
                Err(error) => {
                    return Err(BenchError::Unavailable(format!(
                        "{} cannot read slot {slot}: {error}",
                        self.name
                    )));
                }
            }
        }
    }

    fn verify_response(
        &self,
        network: &Network,
        response: Response,
        process: ProcessId,
        slot: Slot,
    ) -> Result<Hash, Error> {
        if let Response::State(answer) = response
            && let StateAnswer { value: StateValue::Root(root), .. } = answer.statement
            && (answer.signer, answer.statement.process, answer.statement.slot)
                == (self.id, process, slot)
        {
            return answer.verify(&network.client.registry()).map(|()| root);
        }
        Err(Error::Malformed(format!("{} sent no state root for slot {slot}", self.name)))
    }
}
