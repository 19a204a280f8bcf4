//! Origins: the checkpointed states from which attested values follow, and the denials of origins
//! and slots that no lane has recorded.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Domain, Error, Hash, NodeId, NodeRole, Parent, ProcessId, Registry, Result, Signature, Slot,
    Statement, hash_value, merkle::Pruned, signed::verify_quorum_in_history,
};

/// The origin of each item of a batch that has one. The other items follow from the empty state.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Origins(
    /// Leaf index and origin, in ascending index order.
    pub Vec<(u16, Parent)>,
);

/// Returns the leaf for the value with hash `leaf`, when it follows from `origin`.
pub fn bind_origin(leaf: Hash, origin: Option<Parent>) -> Hash {
    origin.map_or(leaf, |origin| hash_value(Domain::Origin, &(leaf, origin)))
}

impl Origins {
    pub fn get(&self, leaf_index: u16) -> Option<Parent> {
        let position = self.0.binary_search_by_key(&leaf_index, |(index, _)| *index).ok()?;
        Some(self.0[position].1)
    }

    /// Returns the origins of the items of `batch`.
    pub fn select<T>(&self, batch: &Pruned<T>) -> Self {
        if self.0.is_empty() {
            return Self::default();
        }
        batch.items.iter().map(|(index, _)| (*index, self.get(*index))).collect()
    }
}

impl FromIterator<(u16, Option<Parent>)> for Origins {
    fn from_iter<I: IntoIterator<Item = (u16, Option<Parent>)>>(items: I) -> Self {
        Self(items.into_iter().filter_map(|(index, origin)| Some((index, origin?))).collect())
    }
}

/// An origin that compute units have named.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OriginClaim {
    pub process: ProcessId,
    pub origin: Parent,
    /// The object hash of the units' signatures, so that a denial is later than their attestations.
    pub signatures_hash: Hash,
}

/// A slot that compute units have named.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SlotClaim {
    pub process: ProcessId,
    pub slot: Slot,
    /// The object hash of the signed statement and the proofs of its premises, so that a denial is
    /// later than both.
    pub evidence_hash: Hash,
}

/// A reference to a record in the lane of a process.
pub trait Claim: BorshSerialize + Copy + Eq {
    const DENIAL_DOMAIN: Domain;

    fn process(&self) -> ProcessId;
}

impl Claim for OriginClaim {
    const DENIAL_DOMAIN: Domain = Domain::OriginDenial;

    fn process(&self) -> ProcessId {
        self.process
    }
}

impl Claim for SlotClaim {
    const DENIAL_DOMAIN: Domain = Domain::SlotDenial;

    fn process(&self) -> ProcessId {
        self.process
    }
}

/// States that no block for which the signer has voted has the checkpoint or slot of `claim`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Denial<C> {
    pub claim: C,
    /// The replica set of the signer's last block.
    pub membership: u32,
}

pub type OriginDenial = Denial<OriginClaim>;
pub type SlotDenial = Denial<SlotClaim>;

impl<C: Claim> Statement for Denial<C> {
    const DOMAIN: Domain = C::DENIAL_DOMAIN;
    const SIGNER_ROLE: NodeRole = NodeRole::Storage;
    /// A recovery can lose what an earlier history has recorded.
    const IS_HISTORY_BOUND: bool = true;
}

/// Equal denials of a majority of a lane's replicas. The statement that they concern supplies the claim.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DenialQuorum {
    pub membership: u32,
    /// In ascending signer order.
    pub signatures: Vec<(NodeId, Signature)>,
}

impl DenialQuorum {
    pub fn verify(&self, registry: &Registry, claim: impl Claim) -> Result<()> {
        let (lane, membership) = (registry.get_lane(claim.process().shard()), self.membership);
        let replicas =
            registry.get_replica_sets(lane).get(membership as usize).ok_or_else(|| {
                Error::StaleRegistry(format!("lane {lane} has no replica set {membership}"))
            })?;
        let denial = Denial { claim, membership };
        verify_quorum_in_history(
            registry,
            registry.history_id(),
            &denial,
            &self.signatures,
            replicas,
            replicas.len() / 2 + 1,
        )
    }
}
