//! Batches of outbox messages or results under one compute unit's signature.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Domain, Hash, Identity, Message, NodeId, NodeRole, Premise, Registry, Result, Signature,
    hash_value,
    merkle::{self, Pruned},
};

/// A value that can be a leaf of an attested batch.
pub trait Attestable {
    fn compute_leaf(&self) -> Hash;

    /// Returns the leaf of each of `values`, in less time than one by one.
    fn compute_leaves<'a>(values: impl ExactSizeIterator<Item = &'a Self>) -> Vec<Hash>
    where
        Self: 'a;
}

impl Attestable for Message {
    fn compute_leaf(&self) -> Hash {
        self.compute_id().into()
    }

    fn compute_leaves<'a>(values: impl ExactSizeIterator<Item = &'a Self>) -> Vec<Hash> {
        Self::compute_ids(values)
    }
}

/// All or part of a batch that a compute unit signed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Attested<T> {
    pub signer: NodeId,
    pub signature: Signature,
    /// If set, the signer attests the messages only on condition that this block is certified.
    #[borsh(
        serialize_with = "Premise::serialize_optional",
        deserialize_with = "Premise::deserialize_optional"
    )]
    pub premise: Option<Premise>,
    pub batch: Pruned<T>,
}

/// An attestation as the log stores it: each item is an index into a list of entries.
pub type Evidence = Attested<u16>;

/// Returns the digest that an attestation's signature covers.
pub fn compute_attestation_digest(premise: Option<Premise>, leaf_count: u16, root: Hash) -> Hash {
    #[derive(BorshSerialize)]
    struct Condition(#[borsh(serialize_with = "Premise::serialize_optional")] Option<Premise>);

    hash_value(Domain::Attestation, &(Condition(premise), leaf_count, root))
}

impl<T> Attested<T> {
    /// Signs 1 to `MAX_BATCH_ITEMS` `values`, whose leaf hashes are `leaves`.
    pub fn sign_leaves(identity: &Identity, values: Vec<T>, leaves: &[Hash]) -> Self {
        Self::sign_with_premise(identity, None, values, leaves)
    }

    pub fn sign_with_premise(
        identity: &Identity,
        premise: Option<Premise>,
        values: Vec<T>,
        leaves: &[Hash],
    ) -> Self {
        let batch = Pruned::from_values(values);
        let digest =
            compute_attestation_digest(premise, batch.leaf_count, merkle::compute_root(leaves));
        Self { signer: identity.node_id, signature: identity.sign(digest), premise, batch }
    }

    /// Returns the signed digest, given the `root` of the batch.
    pub fn compute_digest(&self, root: Hash) -> Hash {
        compute_attestation_digest(self.premise, self.batch.leaf_count, root)
    }

    /// Checks that the signer is a compute unit that signed `root`. Committees are not checked.
    pub fn verify_root(&self, registry: &Registry, root: Hash) -> Result<()> {
        let digest = self.compute_digest(root);
        let key = registry.get_key(self.signer, NodeRole::Compute)?;
        key.verify(registry.network_id(), digest, &self.signature)
    }

    /// Replaces each value by its index in `batch.items`.
    pub fn to_item_indexes(&self) -> Attested<usize> {
        let items = self.batch.items.iter().map(|(leaf_index, _)| *leaf_index).zip(0..).collect();
        let batch =
            Pruned { leaf_count: self.batch.leaf_count, items, proof: self.batch.proof.clone() };
        Attested { signer: self.signer, signature: self.signature, premise: self.premise, batch }
    }

    /// See [`Pruned::filter_map`].
    pub fn filter_map<U>(
        &self,
        get_leaf: impl Fn(&T) -> Hash,
        convert: impl FnMut(&T) -> Option<U>,
    ) -> Option<Attested<U>> {
        let batch = self.batch.filter_map(get_leaf, convert)?;
        Some(Attested {
            signer: self.signer,
            signature: self.signature,
            premise: self.premise,
            batch,
        })
    }
}

impl<T: Attestable> Attested<T> {
    pub fn sign(identity: &Identity, values: Vec<T>) -> Self {
        let leaves = T::compute_leaves(values.iter());
        Self::sign_leaves(identity, values, &leaves)
    }

    /// Checks the signature and returns each item's leaf hash. Committees are not checked.
    pub fn verify(&self, registry: &Registry) -> Result<Vec<Hash>> {
        let leaves = T::compute_leaves(self.batch.values());
        self.verify_root(registry, self.batch.compute_root(&leaves)?)?;
        Ok(leaves)
    }
}
