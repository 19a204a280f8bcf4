//! Builds the registry from genesis and applies records to it.

use std::{collections::BTreeSet, sync::Arc};

use super::{
    AdministratorCommand, History, MembershipChange, Node, NodeStatus, Placement, RESTORE_REMEDY,
    Registry, RegistryChange, RegistryRecord, RegistryUpdate,
};
use crate::{
    Genesis, Hash, LaneId, NodeDescriptor, NodeId, NodeRole, PublicKey, Record, Result, ensure,
    limits::{MAX_NODE_COUNT, check_limit},
    policy::Policy,
};

const VERIFIED_QUORUM_CAPACITY: usize = 4_096;

impl Registry {
    /// Validates `genesis` and returns version 0.
    pub fn new(genesis: Genesis) -> Result<Self> {
        genesis.validate()?;
        let network_id = genesis.compute_network_id();
        let genesis = Arc::new(genesis);
        let mut registry = Self {
            genesis: genesis.clone(),
            parameters: genesis.parameters.into(),
            network_id,
            version: 0,
            last_record_hash: Hash(network_id.0),
            records: imbl::Vector::new(),
            proof: None,
            histories: Arc::new(vec![History { epoch: 0, first_version: 0, id: network_id }]),
            restore_epoch: 0,
            command_count: 0,
            nodes: Arc::default(),
            site_names: Arc::default(),
            placement: Arc::default(),
            modules: imbl::OrdMap::new(),
            convictions: Arc::default(),
            policy: Policy::new(&genesis),
            verified_quorums: Arc::new(quick_cache::sync::Cache::new(VERIFIED_QUORUM_CAPACITY)),
            latest_certificates: Arc::default(),
        };
        registry.add_nodes(&genesis.nodes)?;
        for role in [NodeRole::Scheduler, NodeRole::Compute, NodeRole::Storage] {
            registry.check_member_count(role)?;
        }
        registry.update_placement(true);
        Ok(registry)
    }

    /// Returns the record that applies `change` to this version.
    pub fn build_record(&self, change: RegistryChange) -> RegistryRecord {
        RegistryRecord { previous: self.last_record_hash, change }
    }

    /// Returns the next version. The caller knows that `record` is, or is about to be, in the control lane.
    pub fn apply_record(&self, record: &RegistryRecord) -> Result<Self> {
        ensure!(
            record.previous == self.last_record_hash,
            InvalidProof,
            "registry record does not follow version {}; {RESTORE_REMEDY}",
            self.version
        );
        let mut next = self.clone();
        next.version += 1;
        next.last_record_hash = Record::Registry(record.clone()).compute_hash();
        next.records.push_back(Arc::new(record.clone()));
        next.proof = None;
        match &record.change {
            RegistryChange::Recovery(recovery) => return next.apply_recovery(recovery),
            RegistryChange::Restore(recovery) => {
                next.restore_epoch = recovery.epoch;
                return next.apply_recovery(recovery);
            }
            RegistryChange::Module(hash) => return next.add_module(*hash, None),
            RegistryChange::OwnedModule(hash, owner) => {
                return next.add_module(*hash, Some(*owner));
            }
            RegistryChange::Policy(command) => {
                next.policy.apply_command(self.history_id(), next.version, command)?;
                return Ok(next);
            }
            RegistryChange::Usage(owner, usage) => {
                next.policy.apply_usage(next.version, *owner, *usage);
                return Ok(next);
            }
            RegistryChange::LostRevocations(change) => {
                next.policy.apply_lost_revocations(next.version, change);
                return Ok(next);
            }
            RegistryChange::Membership(command) => next.apply_command(command)?,
            RegistryChange::Liveness { suspended, resumed } => {
                next.set_status(suspended, NodeStatus::Suspended)?;
                next.set_status(resumed, NodeStatus::Active)?;
            }
            RegistryChange::Conviction(conviction) => next.apply_conviction(conviction)?,
        }
        next.update_placement(!matches!(
            record.change,
            RegistryChange::Liveness { .. }
                | RegistryChange::Membership(AdministratorCommand {
                    change: MembershipChange::OpenLanes | MembershipChange::OpenLanesV2 { .. },
                    ..
                })
        ));
        // `apply_update` checks a certificate under the replica sets that the records produce.
        ensure!(
            matches!(record.change, RegistryChange::Membership(_))
                || next.placement.replica_sets == self.placement.replica_sets,
            Unauthorized,
            "only the administrator changes replica sets"
        );
        Ok(next)
    }

    /// Verifies `update`, which may overlap this version, and returns the resulting registry.
    pub fn apply_update(&self, update: &RegistryUpdate) -> Result<Self> {
        self.check_version(update.base_version)?;
        let known_count = (self.version - update.base_version) as usize;
        // Equal records have equal predecessors, so the last one that both have decides.
        let shared_count = known_count.min(update.records.len());
        if let Some(index) = shared_count.checked_sub(1) {
            let version = update.base_version + shared_count as u64;
            ensure!(
                update.records[index] == *self.records[version as usize - 1],
                InvalidProof,
                "registry update has another record at version {version}; {RESTORE_REMEDY}"
            );
        }
        let mut records = update.records.iter().skip(known_count);
        let mut next =
            records.try_fold(self.clone(), |registry, record| registry.apply_record(record))?;
        if next.version > self.version {
            update.proof.verify(&next, LaneId::CONTROL, next.last_record_hash)?;
            next.proof = Some(Arc::new(update.proof.clone()));
        }
        Ok(next)
    }

    /// Like [`Self::apply_update`], for an `update` that an anonymous peer sent unasked. It must
    /// hold the administrator's next command, so a current registry costs its holder one signature check.
    pub fn apply_offered_update(&self, update: &RegistryUpdate) -> Result<Self> {
        let command = update.records.iter().find_map(|record| match &record.change {
            RegistryChange::Membership(command) if command.sequence == self.command_count => {
                Some(command)
            }
            _ => None,
        });
        let is_signed = |command: &AdministratorCommand| {
            let digest = AdministratorCommand::compute_digest(command.sequence, &command.change);
            self.administrator().verify(self.history_id(), digest, &command.signature).is_ok()
        };
        ensure!(
            command.is_some_and(is_signed),
            Unauthorized,
            "the offered registry lacks the administrator's command {}",
            self.command_count
        );
        self.apply_update(update)
    }

    fn add_module(mut self, hash: Hash, owner: Option<PublicKey>) -> Result<Self> {
        self.policy.add_module(owner)?;
        if !self.has_module(hash) {
            self.toggle_module(hash);
        }
        Ok(self)
    }

    fn apply_command(&mut self, command: &AdministratorCommand) -> Result<()> {
        let digest = AdministratorCommand::compute_digest(command.sequence, &command.change);
        let administrator = self.administrator();
        ensure!(
            administrator.verify(self.history_id(), digest, &command.signature).is_ok(),
            Unauthorized,
            "command is not signed by the administrator key {administrator}"
        );
        ensure!(
            command.sequence == self.command_count,
            Malformed,
            "command sequence is {}, expected {}",
            command.sequence,
            self.command_count
        );
        self.command_count += 1;
        let (id, status) = match &command.change {
            MembershipChange::Add(descriptor) => {
                return self.add_nodes(std::slice::from_ref(descriptor));
            }
            MembershipChange::AddToSite { descriptor, site } => {
                self.add_nodes(std::slice::from_ref(descriptor))?;
                return self.assign_site(Some(site), &[NodeId(self.nodes.len() as u16 - 1)]);
            }
            MembershipChange::SetSites(assignments) | MembershipChange::SetSitesV2(assignments) => {
                Arc::make_mut(&mut self.placement).avoids_minority_sites |=
                    matches!(command.change, MembershipChange::SetSitesV2(_));
                return assignments.iter().try_for_each(|assignment| {
                    self.assign_site(assignment.site.as_deref(), &assignment.nodes)
                });
            }
            MembershipChange::SetAdministrator(key) => return self.set_administrator(*key),
            MembershipChange::SetValidatorCount(count) => return self.set_validator_count(*count),
            MembershipChange::AddLanes(addition) => return self.add_lanes(*addition),
            MembershipChange::OpenLanes | MembershipChange::OpenLanesV2 { .. } => {
                return self.open_lanes();
            }
            MembershipChange::SetAddress { node, address, http_url } => {
                return self.set_address(*node, address, http_url);
            }
            MembershipChange::Convict(conviction) => {
                let storage_nodes = Placement::list_members(&self.nodes, NodeRole::Storage);
                ensure!(
                    !conviction.culprits.iter().any(|culprit| storage_nodes.contains(culprit)),
                    Malformed,
                    "a conviction cannot remove a storage node"
                );
                return self.apply_conviction(conviction);
            }
            MembershipChange::Drain(id) => (*id, NodeStatus::Draining),
            MembershipChange::Remove(id) => (*id, NodeStatus::Removed),
        };
        self.set_status(&[id], status)?;
        self.check_member_count(self.get_node(id)?.role)
    }

    fn apply_conviction(&mut self, conviction: &super::Conviction) -> Result<()> {
        self.set_status(&conviction.culprits, NodeStatus::Convicted)?;
        Arc::make_mut(&mut self.convictions).push((self.version, conviction.clone()));
        Ok(())
    }

    fn add_nodes(&mut self, descriptors: &[NodeDescriptor]) -> Result<()> {
        check_limit("node count", self.nodes.len() + descriptors.len(), MAX_NODE_COUNT)?;
        let (mut names, mut keys): (BTreeSet<_>, BTreeSet<_>) =
            self.nodes.iter().map(|node| (node.name.to_ascii_lowercase(), node.public_key)).unzip();
        for descriptor @ NodeDescriptor { name, public_key, .. } in descriptors {
            descriptor.validate()?;
            ensure!(
                names.insert(name.to_ascii_lowercase()),
                Malformed,
                "node name {name} is already registered"
            );
            ensure!(
                keys.insert(*public_key),
                Malformed,
                "public key {public_key} is already registered"
            );
            let id = NodeId(self.nodes.len() as u16);
            let (descriptor, status) = (descriptor.clone(), NodeStatus::Active);
            let node = Node { id, descriptor, status, site: None, site_id: None };
            Arc::make_mut(&mut self.nodes).push(node);
        }
        Ok(())
    }

    /// Sets the status of `ids`. Only suspension is reversible.
    fn set_status(&mut self, ids: &[NodeId], status: NodeStatus) -> Result<()> {
        for id in ids {
            let current = self.get_node(*id)?.status;
            if current < status || current == NodeStatus::Suspended {
                Arc::make_mut(&mut self.nodes)[usize::from(id.0)].status = status;
            }
        }
        Ok(())
    }

    pub(super) fn check_member_count(&self, role: NodeRole) -> Result<()> {
        let committee_sizes = self.parameters.ranges().iter().map(|range| range.committee_size);
        let minimum = match role {
            NodeRole::Scheduler => 1,
            NodeRole::Compute => committee_sizes.max().unwrap_or(0).into(),
            NodeRole::Storage => self.parameters().replication_factor.unwrap_or(1).into(),
        };
        let count = Placement::list_members(&self.nodes, role).len();
        ensure!(
            count >= minimum,
            Malformed,
            "network would have {count} {role} nodes and needs at least {minimum}"
        );
        Ok(())
    }

    fn update_placement(&mut self, may_move_work: bool) {
        Arc::make_mut(&mut self.placement).update(
            &self.parameters,
            &self.nodes,
            self.version,
            may_move_work,
        );
    }
}
