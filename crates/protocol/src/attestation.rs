//! Batches of outbox messages or results under one compute unit's signature.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Domain, Hash, Identity, Message, NodeId, NodeRole, Origins, Parent, Premise, Registry, Result,
    Signature, bind_origin, ensure, hash_value,
    limits::{MAX_BATCH_ITEMS, deserialize_list},
    merkle::{self, Pruned},
};

/// Precedes the origins, where an attestation without them has the tag of its premise.
const ORIGINS_TAG: u8 = 3;

/// A value that can be a leaf of an attested batch.
pub trait Attestable {
    fn compute_leaf(&self) -> Hash;

    fn compute_leaves<'a>(values: impl Iterator<Item = &'a Self>) -> Vec<Hash>
    where
        Self: 'a,
    {
        values.map(Self::compute_leaf).collect()
    }
}

impl Attestable for Message {
    fn compute_leaf(&self) -> Hash {
        self.compute_id().into()
    }
}

/// All or part of a batch that a compute unit signed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Attested<T> {
    pub signer: NodeId,
    pub signature: Signature,
    /// The signer attests each item only on condition that its origin is a true state. `None` is an
    /// attestation of format version 1, which is unconditional.
    pub origins: Option<Origins>,
    /// If set, the signer attests the messages only on condition that this block is certified.
    pub premise: Option<Premise>,
    pub batch: Pruned<T>,
}

/// An attestation as the log stores it: each item is an index into a list of entries.
pub type Evidence = Attested<u16>;

impl<T: BorshSerialize> BorshSerialize for Attested<T> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.signer, self.signature).serialize(writer)?;
        if let Some(Origins(origins)) = &self.origins {
            (ORIGINS_TAG, origins).serialize(writer)?;
        }
        Premise::serialize_optional(&self.premise, writer)?;
        self.batch.serialize(writer)
    }
}

impl<T: BorshDeserialize> BorshDeserialize for Attested<T> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (signer, signature, mut tag) = BorshDeserialize::deserialize_reader(reader)?;
        let mut origins = None;
        if tag == ORIGINS_TAG {
            origins = Some(Origins(deserialize_list::<MAX_BATCH_ITEMS, _>(reader)?));
            tag = u8::deserialize_reader(reader)?;
        }
        let premise = Premise::deserialize_optional(&mut [tag].chain(&mut *reader))?;
        Ok(Self { signer, signature, origins, premise, batch: Pruned::deserialize_reader(reader)? })
    }
}

/// Returns the digest that an attestation's signature covers.
pub fn compute_attestation_digest(
    has_origins: bool,
    premise: Option<Premise>,
    leaf_count: u16,
    root: Hash,
) -> Hash {
    #[derive(BorshSerialize)]
    struct Condition(#[borsh(serialize_with = "Premise::serialize_optional")] Option<Premise>);

    let content = (Condition(premise), leaf_count, root);
    match has_origins {
        true => hash_value(Domain::Attestation, &(ORIGINS_TAG, content)),
        false => hash_value(Domain::Attestation, &content),
    }
}

impl<T> Attested<T> {
    /// Signs 1 to `MAX_BATCH_ITEMS` `values`, whose hashes are `leaves`, without a condition.
    pub fn sign_leaves(identity: &Identity, values: Vec<T>, leaves: &[Hash]) -> Self {
        Self::sign_with_premise(identity, None, values, leaves)
    }

    pub fn sign_with_premise(
        identity: &Identity,
        premise: Option<Premise>,
        values: Vec<T>,
        leaves: &[Hash],
    ) -> Self {
        Self::sign_batch(identity, None, premise, Pruned::from_values(values), leaves)
    }

    /// Signs 1 to `MAX_BATCH_ITEMS` values, each with its hash and origin.
    pub fn sign_with_origins(
        identity: &Identity,
        premise: Option<Premise>,
        items: impl IntoIterator<Item = (Hash, T, Option<Parent>)>,
    ) -> Self {
        let (mut origins, items) = (Origins::default(), items.into_iter());
        let mut leaves = Vec::with_capacity(items.size_hint().0);
        let batch = Pruned::from_values(items.map(|(hash, value, origin)| {
            origins.0.extend(origin.map(|origin| (leaves.len() as u16, origin)));
            leaves.push(bind_origin(hash, origin));
            value
        }));
        Self::sign_batch(identity, Some(origins), premise, batch, &leaves)
    }

    fn sign_batch(
        identity: &Identity,
        origins: Option<Origins>,
        premise: Option<Premise>,
        batch: Pruned<T>,
        leaves: &[Hash],
    ) -> Self {
        let root = merkle::compute_root(leaves);
        let digest = compute_attestation_digest(origins.is_some(), premise, batch.leaf_count, root);
        Self {
            signer: identity.node_id,
            signature: identity.sign_in_history(digest),
            origins,
            premise,
            batch,
        }
    }

    pub fn get_origin(&self, leaf_index: u16) -> Option<Parent> {
        self.origins.as_ref()?.get(leaf_index)
    }

    /// Returns the signed digest. `hashes` holds the hash of each item's value, in order.
    pub fn compute_digest(&self, hashes: &[Hash]) -> Result<Hash> {
        let root = match self.origins.as_ref().filter(|origins| !origins.0.is_empty()) {
            None => self.batch.compute_root(hashes)?,
            Some(Origins(origins)) => {
                let mut origins = origins.iter().peekable();
                let bind_item = |((index, _), hash): (&(u16, T), &Hash)| {
                    let origin = origins.next_if(|(other, _)| other == index);
                    bind_origin(*hash, origin.map(|(_, origin)| *origin))
                };
                let leaves: Vec<_> = self.batch.items.iter().zip(hashes).map(bind_item).collect();
                ensure!(
                    origins.next().is_none(),
                    InvalidProof,
                    "an origin of node {} is out of order or belongs to no item",
                    self.signer
                );
                self.batch.compute_root(&leaves)?
            }
        };
        let has_origins = self.origins.is_some();
        Ok(compute_attestation_digest(has_origins, self.premise, self.batch.leaf_count, root))
    }

    /// Checks that the signer is a compute unit that signed the values with `hashes`. Committees
    /// are not checked.
    pub fn verify_hashes(&self, registry: &Registry, hashes: &[Hash]) -> Result<()> {
        let digest = self.compute_digest(hashes)?;
        let key = registry.get_key(self.signer, NodeRole::Compute)?;
        key.verify(registry.history_id(), digest, &self.signature)
    }

    /// Returns this attestation with `batch`, which is a part of its own.
    fn replace_batch<U>(&self, batch: Pruned<U>) -> Attested<U> {
        let origins = self.origins.as_ref().map(|origins| origins.select(&batch));
        let Self { signer, signature, premise, .. } = *self;
        Attested { signer, signature, origins, premise, batch }
    }

    /// Replaces each value by its index in `batch.items`.
    pub fn to_item_indexes(&self) -> Attested<usize> {
        let items = self.batch.items.iter().map(|(leaf_index, _)| *leaf_index).zip(0..).collect();
        let (leaf_count, proof) = (self.batch.leaf_count, self.batch.proof.clone());
        self.replace_batch(Pruned { leaf_count, items, proof })
    }

    /// See [`Pruned::split`]. `hashes` holds the hash of each item's value, without its origin.
    pub fn split<'a>(
        &self,
        hashes: &[Hash],
        selections: impl Iterator<Item = &'a [usize]>,
    ) -> Option<Vec<Self>>
    where
        T: Clone,
    {
        let bind_item =
            |((index, _), hash): (&(u16, T), &Hash)| bind_origin(*hash, self.get_origin(*index));
        let leaves = Vec::from_iter(self.batch.items.iter().zip(hashes).map(bind_item));
        let parts = self.batch.split(&leaves, selections)?;
        Some(parts.into_iter().map(|part| self.replace_batch(part)).collect())
    }

    /// See [`Pruned::filter_map`]. `get_hash` returns the hash of a value, without its origin.
    pub fn filter_map<U>(
        &self,
        get_hash: impl Fn(&T) -> Hash,
        convert: impl FnMut(&T) -> Option<U>,
    ) -> Option<Attested<U>> {
        let get_leaf = |index, value: &T| bind_origin(get_hash(value), self.get_origin(index));
        Some(self.replace_batch(self.batch.filter_map_indexed(get_leaf, convert)?))
    }
}

impl<T: Attestable> Attested<T> {
    pub fn sign(identity: &Identity, values: Vec<T>) -> Self {
        let leaves = T::compute_leaves(values.iter());
        Self::sign_leaves(identity, values, &leaves)
    }

    /// Checks the signature and returns the hash of each item's value. Committees are not checked.
    pub fn verify(&self, registry: &Registry) -> Result<Vec<Hash>> {
        let hashes = T::compute_leaves(self.batch.values());
        self.verify_hashes(registry, &hashes).map(|()| hashes)
    }
}
