//! Origins: the checkpointed states from which attested values follow.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Domain, Error, Hash, NodeId, NodeRole, Parent, ProcessId, Registry, Result, Signature,
    Statement, hash_value, merkle::Pruned, signed::verify_quorum,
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

/// States that no block for which the signer has voted records the origin of `claim` as a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OriginDenial {
    pub claim: OriginClaim,
    /// The replica set of the signer's last block.
    pub membership: u32,
}

impl Statement for OriginDenial {
    const DOMAIN: Domain = Domain::OriginDenial;
    const SIGNER_ROLE: NodeRole = NodeRole::Storage;
}

/// Equal denials of a majority of a lane's replicas. The statement that they concern supplies the claim.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DenialQuorum {
    pub membership: u32,
    /// In ascending signer order.
    pub signatures: Vec<(NodeId, Signature)>,
}

impl DenialQuorum {
    pub fn verify(&self, registry: &Registry, claim: OriginClaim) -> Result<()> {
        let (lane, membership) = (registry.get_lane(claim.process.shard()), self.membership);
        let replicas =
            registry.get_replica_sets(lane).get(membership as usize).ok_or_else(|| {
                Error::StaleRegistry(format!("lane {lane} has no replica set {membership}"))
            })?;
        let denial = OriginDenial { claim, membership };
        verify_quorum(registry, &denial, &self.signatures, replicas, replicas.len() / 2 + 1)
    }
}
