//! The registry: nodes, their work, modules and convictions, derived from genesis and the control lane.

mod change;
mod disputes;
mod groups;
mod growth;
mod lane_members;
mod latest_certificates;
mod lost_revocations;
mod placement;
mod recovery;
mod rotation;
mod sites;
mod update;
mod validators;

use std::sync::Arc;

pub use change::*;
pub use growth::LaneAddition;
pub use lost_revocations::LostRevocations;
pub use placement::Committee;
use placement::Placement;
use recovery::History;
pub use recovery::{Recovery, RegistryRelation};
pub use sites::{SiteAssignment, SiteId};
pub use validators::MIN_VALIDATOR_COUNT;

use crate::{
    CountedCheckpoint, CurrentParameters, Error, Genesis, Hash, LaneId, NetworkId, NodeDescriptor,
    NodeId, NodeRole, ProcessId, PublicKey, RecordProof, RecoveryEpoch, RegistryVersion, Result,
    ShardId, SignatureBatch, ensure, policy::Policy,
};

/// What to do about a registry whose records the network no longer has.
pub const RESTORE_REMEDY: &str = "if the network was restored from a backup or has accepted data \
                                  loss, rename network.registry and restart this program";

/// Number of storage nodes that hold the checkpoint objects of one process.
const OBJECT_REPLICA_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum NodeStatus {
    Active,
    /// Replaced in its committees, or as a validator, until its heartbeats resume.
    Suspended,
    Draining,
    Removed,
    Convicted,
}

#[derive(Clone, Debug, serde::Serialize)]
pub struct Node {
    pub id: NodeId,
    #[serde(flatten)]
    pub descriptor: NodeDescriptor,
    pub status: NodeStatus,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub site: Option<String>,
    #[serde(skip)]
    site_id: Option<SiteId>,
}

impl Node {
    /// Whether placement gives this node work.
    fn is_member(&self) -> bool {
        self.status <= NodeStatus::Suspended
    }

    /// Whether other nodes accept this node's connections.
    pub fn can_connect(&self) -> bool {
        self.status <= NodeStatus::Draining
    }
}

impl std::ops::Deref for Node {
    type Target = NodeDescriptor;

    fn deref(&self) -> &NodeDescriptor {
        &self.descriptor
    }
}

/// One version of the registry. It keeps the history that old signatures need. Clones are cheap.
#[derive(Clone, Debug)]
pub struct Registry {
    genesis: Arc<Genesis>,
    parameters: CurrentParameters,
    network_id: NetworkId,
    version: RegistryVersion,
    last_record_hash: Hash,
    /// Kept so that a recovery can restore those that the control lane has lost.
    records: imbl::Vector<Arc<RegistryRecord>>,
    /// That of the last record, if an update has supplied it.
    proof: Option<Arc<RecordProof>>,
    /// Oldest first. There is at least one.
    histories: Arc<Vec<History>>,
    restore_epoch: RecoveryEpoch,
    command_count: u64,
    nodes: Arc<Vec<Node>>,
    /// Indexed by [`SiteId`].
    site_names: Arc<Vec<String>>,
    placement: Arc<Placement>,
    /// The versions that added each module, alternating with those of recoveries that lost it.
    modules: imbl::OrdMap<Hash, Vec<RegistryVersion>>,
    convictions: Arc<Vec<(RegistryVersion, Conviction)>>,
    policy: Policy,
    verified_quorums: Arc<quick_cache::sync::Cache<Hash, ()>>,
    latest_certificates: latest_certificates::LatestCertificates,
}

impl Registry {
    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub fn parameters(&self) -> &CurrentParameters {
        &self.parameters
    }

    pub fn network_id(&self) -> NetworkId {
        self.network_id
    }

    pub fn version(&self) -> RegistryVersion {
        self.version
    }

    /// The `sequence` of the next administrator command.
    pub fn command_count(&self) -> u64 {
        self.command_count
    }

    /// Returns the number of matching attestations that a statement about `shard` needs.
    pub fn get_threshold(&self, shard: ShardId) -> usize {
        self.parameters.get_shard_range(shard).committee_threshold.into()
    }

    /// The lowest threshold of any shard, which is that of the genesis.
    pub fn min_threshold(&self) -> usize {
        self.parameters().committee_threshold.into()
    }

    /// Every node ever registered, in id order.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// Every conviction, with the version that recorded it.
    pub fn convictions(&self) -> &[(RegistryVersion, Conviction)] {
        &self.convictions
    }

    pub fn policy(&self) -> &Policy {
        &self.policy
    }

    pub fn get_node(&self, id: NodeId) -> Result<&Node> {
        let node = self.nodes.get(usize::from(id.0));
        node.ok_or_else(|| Error::StaleRegistry(format!("node {id} is not registered")))
    }

    pub fn find_node_by_key(&self, key: &PublicKey) -> Option<&Node> {
        self.nodes.iter().find(|node| node.public_key == *key)
    }

    pub fn find_node_by_name(&self, name: &str) -> Option<&Node> {
        self.nodes.iter().find(|node| node.name.eq_ignore_ascii_case(name))
    }

    /// Returns the key of a node of `role` in any status, since old signatures stay valid.
    pub fn get_key(&self, id: NodeId, role: NodeRole) -> Result<PublicKey> {
        let node = self.get_node(id)?;
        ensure!(
            node.role == role,
            Unauthorized,
            "node {} has role {}, expected {role}",
            node.name,
            node.role
        );
        Ok(node.public_key)
    }

    pub fn get_lane(&self, shard: ShardId) -> LaneId {
        self.parameters().get_lane(shard)
    }

    /// Returns every replica set of `lane`, oldest first. Consecutive sets differ by one node.
    pub fn get_replica_sets(&self, lane: LaneId) -> &[Vec<NodeId>] {
        // Under full replication all data lanes have the same sets.
        let is_cut_lane = lane == LaneId::CUTS && self.parameters().has_cuts();
        let lane = if is_cut_lane { LaneId(0) } else { lane };
        self.placement.replica_sets.get(&lane).map_or(&[], Vec::as_slice)
    }

    /// Returns the latest replica set of `lane`, in ascending order.
    pub fn get_replicas(&self, lane: LaneId) -> &[NodeId] {
        self.get_replica_sets(lane).last().map_or(&[], Vec::as_slice)
    }

    /// Returns the nodes that only earlier replica sets of `lane` have and that are not removed, the
    /// latest first. They serve the lane until it has left their sets.
    pub fn list_former_replicas(&self, lane: LaneId) -> Vec<NodeId> {
        let (latest, mut former) = (self.get_replicas(lane), Vec::new());
        for node in self.get_replica_sets(lane).iter().rev().skip(1).flatten() {
            if latest.binary_search(node).is_err()
                && self.get_node(*node).is_ok_and(Node::can_connect)
                && !former.contains(node)
            {
                former.push(*node);
            }
        }
        former
    }

    /// Returns the lanes to which a scheduler or compute unit belongs.
    pub fn get_node_lanes(&self, id: NodeId) -> &[LaneId] {
        self.placement.node_lanes.get(&id).map_or(&[], Vec::as_slice)
    }

    /// Returns the scheduler that serves `shard` while it is healthy.
    pub fn get_home(&self, shard: ShardId) -> Option<NodeId> {
        self.placement.homes.get(&shard.0)?.first().copied()
    }

    /// Returns the shards whose home is `scheduler`.
    pub fn get_home_shards(&self, scheduler: NodeId) -> Vec<ShardId> {
        let homes = self.placement.homes.iter();
        homes
            .filter(|(_, home)| home.contains(&scheduler))
            .map(|(shard, _)| ShardId(*shard))
            .collect()
    }

    /// Returns the active schedulers in the order in which `shard` is offered to them, home first.
    pub fn rank_schedulers(&self, shard: ShardId) -> Vec<NodeId> {
        let mut ranking = self.placement.rank_substitutes(
            &self.nodes,
            NodeRole::Scheduler,
            self.get_lane(shard),
            shard,
        );
        let home = self.get_home(shard);
        ranking.sort_by_key(|scheduler| Some(*scheduler) != home);
        ranking
    }

    /// Returns every committee that `shard` has had, oldest first.
    pub fn get_committees(&self, shard: ShardId) -> &[Committee] {
        self.placement
            .committees
            .get(usize::from(shard.0))
            .map_or(&[], |history| history.as_slice())
    }

    /// Returns the members of the current committee of `shard`; none for an unknown shard.
    pub fn get_committee(&self, shard: ShardId) -> &[NodeId] {
        self.get_committees(shard).last().map_or(&[], |committee| &committee.members)
    }

    pub fn get_committee_at(&self, shard: ShardId, version: RegistryVersion) -> Result<&Committee> {
        self.check_version(version)?;
        let committee =
            self.get_committees(shard).iter().rfind(|committee| committee.version <= version);
        committee.ok_or_else(|| Error::Malformed(format!("shard {shard} does not exist")))
    }

    /// Refuses a `version` that this registry has not reached.
    pub fn check_version(&self, version: RegistryVersion) -> Result<()> {
        ensure!(
            version <= self.version,
            StaleRegistry,
            "version is {}, required {version}",
            self.version
        );
        Ok(())
    }

    /// Returns the storage nodes that hold the checkpoint objects of `process`.
    pub fn get_object_holders(&self, process: ProcessId) -> Vec<NodeId> {
        let shard = process.shard();
        let mut holders = self.placement.rank_substitutes(
            &self.nodes,
            NodeRole::Storage,
            self.get_lane(shard),
            shard,
        );
        // The last holder is in another site, unless the first ones already span two.
        let first_site = holders.first().and_then(|id| self.get_site(*id));
        if let Some(index) = holders.iter().position(|id| self.get_site(*id) != first_site)
            && index >= OBJECT_REPLICA_COUNT
        {
            holders.swap(OBJECT_REPLICA_COUNT - 1, index);
        }
        holders.truncate(OBJECT_REPLICA_COUNT);
        holders
    }

    pub fn module_count(&self) -> usize {
        self.modules.len()
    }

    pub fn list_modules(&self) -> impl Iterator<Item = Hash> {
        self.modules.keys().copied()
    }

    pub fn has_module(&self, module: Hash) -> bool {
        self.has_module_at(module, self.version)
    }

    pub fn has_module_at(&self, module: Hash, version: RegistryVersion) -> bool {
        let changes = self.modules.get(&module);
        changes.is_some_and(|changes| changes.partition_point(|change| *change <= version) % 2 == 1)
    }

    /// Makes `module` present from this version on if it is absent, and the reverse.
    fn toggle_module(&mut self, module: Hash) {
        self.modules.entry(module).or_default().push(self.version);
    }

    /// Whether earlier convictions have the effect of `conviction`. Recording it again would revoke
    /// the checkpoints that were rebuilt since.
    pub fn has_conviction(&self, conviction: &Conviction) -> bool {
        let Conviction { culprits, revoked_checkpoint, .. } = conviction;
        let mut recorded = self.convictions.iter().map(|(_, earlier)| earlier);
        // A fork by storage names no culprit. It has countless proofs, so only the first is published.
        if culprits.is_empty() {
            return recorded.any(|earlier| earlier.culprits.is_empty());
        }
        // A convicted key can sign further false checkpoints, but alone it cannot have made one count.
        let is_new_revocation = revoked_checkpoint
            .is_some_and(|(process, _)| culprits.len() >= self.get_threshold(process.shard()))
            && recorded.all(|earlier| earlier.revoked_checkpoint != *revoked_checkpoint);
        let is_convicted =
            |id: &NodeId| self.get_node(*id).is_ok_and(|node| node.status == NodeStatus::Convicted);
        culprits.iter().all(is_convicted) && !is_new_revocation
    }

    /// Whether `counted` is, or may descend from, a refuted checkpoint.
    pub fn is_revoked(&self, counted: &CountedCheckpoint) -> bool {
        self.convictions.iter().any(|(version, conviction)| {
            conviction.revoked_checkpoint.is_some_and(|(process, slot)| {
                process == counted.checkpoint.process
                    && slot <= counted.checkpoint.slot
                    && counted.registry_version < *version
            })
        })
    }

    /// Verifies the signatures that `queue` adds, unless a check with `cache_key` has succeeded.
    pub(crate) fn verify_once(
        &self,
        cache_key: Hash,
        queue: impl FnOnce(&mut SignatureBatch) -> Result<()>,
    ) -> Result<()> {
        self.verified_quorums.get_or_insert_with(&cache_key, || {
            let mut batch = SignatureBatch::new(self.network_id);
            queue(&mut batch)?;
            batch.verify_on_this_thread()
        })
    }
}
