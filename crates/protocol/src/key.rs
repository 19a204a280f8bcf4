//! Ed25519 keys and signatures under the ZIP-215 rules.

use std::sync::{Arc, LazyLock};

use aws_lc_rs::encoding::AsBigEndian;
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use curve25519_dalek::constants::EIGHT_TORSION;
use rayon::prelude::*;

use crate::{
    Error, Hash, NetworkId, NodeId, PROTOCOL_VERSION, Registry, Result,
    encoding::define_byte_array,
    ensure,
    signature_cache::{
        ALL_SIGNATURES, HAS_SIGNATURE_CACHE, RECENT_SIGNATURES, SignatureCache, verify_uncached,
    },
    work::{Operation, record_work},
    zip215::Equation,
};

/// Signatures per thread in a large batch. Larger chunks barely lower the cost per signature.
const MIN_CHUNK_SIZE: usize = 32;
const MAX_CHUNK_SIZE: usize = 256;
const TARGET_CHUNK_COUNT: usize = 8;

define_byte_array!(
    /// An Ed25519 public key.
    PublicKey, 32, "a public key"
);
define_byte_array!(
    /// An Ed25519 signature.
    Signature, 64, "a signature"
);

impl PublicKey {
    /// Refuses a key of small order, for which anyone can sign, and a non-canonical encoding.
    pub fn validate(&self) -> Result<()> {
        fn get_y_coordinate(mut point: [u8; 32]) -> [u8; 32] {
            point[31] &= 0x7f;
            point
        }
        static SMALL_ORDER: LazyLock<[[u8; 32]; 8]> =
            LazyLock::new(|| EIGHT_TORSION.map(|point| get_y_coordinate(point.compress().0)));

        let y = get_y_coordinate(self.0);
        let is_reduced = y[0] < 0xed || y[1..31] != [0xff; 30] || y[31] != 0x7f;
        ensure!(
            is_reduced && !SMALL_ORDER.contains(&y),
            InvalidSignature,
            "public key {self} has small order or a non-canonical encoding"
        );
        Ok(())
    }

    /// Verifies one signature over a domain-tagged `digest`.
    pub fn verify(&self, network_id: NetworkId, digest: Hash, signature: &Signature) -> Result<()> {
        let mut batch = SignatureBatch::new(network_id);
        batch.push(*self, digest, *signature);
        batch.verify()
    }
}

/// An Ed25519 private key. Its `Debug` form shows only the public key.
///
/// AWS-LC signs, because it is the faster library. It cannot verify under the ZIP-215 rules.
#[derive(Clone)]
pub struct SecretKey(Arc<Ed25519KeyPair>);

impl SecretKey {
    pub fn generate() -> Self {
        Self::from_seed(crate::generate_random_bytes())
    }

    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed").into())
    }

    pub fn to_seed(&self) -> [u8; 32] {
        let seed = self.0.seed().and_then(|seed| seed.as_be_bytes()).expect("the key has a seed");
        seed.as_ref().try_into().expect("a seed has 32 bytes")
    }

    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.0.public_key().as_ref().try_into().expect("a public key has 32 bytes"))
    }

    /// Signs a domain-tagged `digest` for one network.
    pub fn sign(&self, network_id: NetworkId, digest: Hash) -> Signature {
        self.sign_bytes(&build_signed_bytes(network_id, digest))
    }

    pub fn sign_bytes(&self, data: &[u8]) -> Signature {
        record_work(Operation::Signing, 1);
        let signature = self.0.sign(data);
        Signature(signature.as_ref().try_into().expect("a signature has 64 bytes"))
    }
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "SecretKey(public key {})", self.public_key())
    }
}

/// Returns the bytes that Ed25519 signs: `"veract" || version || network id || digest`.
pub fn build_signed_bytes(network_id: NetworkId, digest: Hash) -> Vec<u8> {
    [b"veract".as_slice(), &[PROTOCOL_VERSION], &network_id.0, &digest.0].concat()
}

/// A node's registry index and key.
#[derive(Clone, Debug)]
pub struct Identity {
    pub network_id: NetworkId,
    /// [`Registry::history_id`] when the process started. A compute unit restarts when it changes.
    pub history_id: NetworkId,
    pub node_id: NodeId,
    pub secret_key: SecretKey,
}

impl Identity {
    pub fn new(registry: &Registry, node_id: NodeId, secret_key: SecretKey) -> Self {
        let (network_id, history_id) = (registry.network_id(), registry.history_id());
        Self { network_id, history_id, node_id, secret_key }
    }

    /// Signs what follows from a log, which is only true in one history.
    pub fn sign_in_history(&self, digest: Hash) -> Signature {
        self.secret_key.sign(self.history_id, digest)
    }

    pub fn sign(&self, digest: Hash) -> Signature {
        self.secret_key.sign(self.network_id, digest)
    }
}

/// Signatures to verify together. Nothing is checked before [`SignatureBatch::verify`].
#[must_use]
pub struct SignatureBatch {
    network_id: NetworkId,
    items: Vec<BatchItem>,
}

/// A signature with its key, its digest and its network id or history id.
pub(crate) type BatchItem = (PublicKey, Hash, Signature, NetworkId);

impl SignatureBatch {
    pub fn new(network_id: NetworkId) -> Self {
        Self { network_id, items: Vec::new() }
    }

    pub fn push(&mut self, key: PublicKey, digest: Hash, signature: Signature) {
        self.push_in_history(self.network_id, key, digest, signature);
    }

    /// Like [`Self::push`], for a signature that covers `history_id` instead of this batch's id.
    pub fn push_in_history(
        &mut self,
        history_id: NetworkId,
        key: PublicKey,
        digest: Hash,
        signature: Signature,
    ) {
        self.items.push((key, digest, signature, history_id));
    }

    /// Succeeds if every signature is valid; otherwise names the key of an invalid one.
    pub fn verify(self) -> Result<()> {
        self.verify_with_cache(None)
    }

    /// Like [`Self::verify`], but skips the signatures that recent calls have found valid.
    pub(crate) fn verify_unless_recent(self) -> Result<()> {
        let cache = (self.items.len() < 2 * MIN_CHUNK_SIZE).then_some(&RECENT_SIGNATURES);
        self.verify_with_cache(cache)
    }

    fn verify_with_cache(mut self, cache: Option<&SignatureCache>) -> Result<()> {
        self.items.sort_unstable();
        self.items.dedup();
        // The counts ignore the cache, which simulations share.
        record_work(Operation::SignatureBatch, self.items.len().min(1));
        record_work(Operation::SignatureCheck, self.items.len());
        if let Some(cache) = HAS_SIGNATURE_CACHE.then_some(&ALL_SIGNATURES).or(cache) {
            let items = std::mem::take(&mut self.items);
            return verify_uncached(cache, items, |items| self.verify_chunk(items));
        }
        if self.items.len() < 2 * MIN_CHUNK_SIZE {
            return self.verify_on_this_thread();
        }
        let chunk_size =
            (self.items.len() / TARGET_CHUNK_COUNT).clamp(MIN_CHUNK_SIZE, MAX_CHUNK_SIZE);
        let chunks = self.items.par_chunks(chunk_size);
        chunks.find_map_first(|chunk| self.verify_chunk(chunk).err()).map_or(Ok(()), Err)
    }

    /// For a caller that holds a lock: a pool thread runs other jobs while it waits for its own.
    pub(crate) fn verify_on_this_thread(self) -> Result<()> {
        self.verify_chunk(&self.items)
    }

    fn verify_chunk(&self, items: &[BatchItem]) -> Result<()> {
        items.iter().try_for_each(|(key, ..)| key.validate())?;
        let describe_failure = |(key, .., network_id): &BatchItem| {
            Error::InvalidSignature(format!(
                "key {key} did not sign this content for network {network_id}"
            ))
        };
        let build_equation = |(key, digest, signature, network_id): &BatchItem| {
            Equation::new(*key, &build_signed_bytes(*network_id, *digest), signature)
        };
        let equations = Vec::from_iter(items.iter().map(build_equation));
        Equation::find_unsatisfied(&equations)
            .map_or(Ok(()), |index| Err(describe_failure(&items[index])))
    }
}
