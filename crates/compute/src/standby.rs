//! An experiment: one member of each committee stands by until another seems to have failed.

use futures::future::join_all;
use veract_machine::Address;
use veract_protocol::{MILLISECOND, NodeId, Registry, SECOND, ShardId, wire::Request};

use crate::{lane::Event, role::list_served_shards, tasks::Io};

const PROBE_INTERVAL: u64 = 20 * MILLISECOND;
const PROBE_TIMEOUT: u64 = 500 * MILLISECOND;
pub const ACTIVATION_PERIOD: u64 = 5 * SECOND;

/// What the standby member of a committee does while the others answer its probes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StandbyMode {
    /// Executes and attests.
    Active,
    /// Executes, but attests nothing.
    Silent,
    /// Neither executes nor attests.
    Idle,
}

pub fn is_standby(registry: &Registry, unit: NodeId, shard: ShardId) -> bool {
    let members = registry.get_committee(shard);
    members.len() > registry.threshold() && members[usize::from(shard.0) % members.len()] == unit
}

/// Probes the other members. Any answer, even a refusal, shows that a member runs.
pub async fn probe_members(io: Io) {
    loop {
        io.sleep(PROBE_INTERVAL).await;
        let (registry, unit) = (io.registry(), io.identity.node_id);
        let mut shards = list_served_shards(&registry, unit, io.lane);
        shards.retain(|shard| is_standby(&registry, unit, *shard));
        let members = shards.iter().flat_map(|shard| registry.get_committee(*shard));
        let peers: std::collections::BTreeSet<_> =
            members.copied().filter(|peer| *peer != unit).collect();
        let mut probes = Vec::new();
        for peer in &peers {
            probes.push(io.send_request(
                Address::for_node(*peer, io.lane),
                Request::GetStatus,
                PROBE_TIMEOUT,
            ));
        }
        for (peer, response) in peers.iter().zip(join_all(probes).await) {
            if response.is_err_and(|error| error.is_retryable()) {
                io.emit_event(Event::MemberFailed(*peer));
            }
        }
    }
}
