//! Single statements signed by a node.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Domain, Hash, Identity, NetworkId, NodeId, NodeRole, Registry, Result, Signature, ensure,
    hash_value,
};

/// A value that nodes of one role sign.
pub trait Statement: BorshSerialize {
    const DOMAIN: Domain;
    const SIGNER_ROLE: NodeRole;
    /// Whether its signature covers the history id instead of the network id.
    const IS_HISTORY_BOUND: bool = matches!(Self::SIGNER_ROLE, NodeRole::Compute);

    /// Returns the digest that a signature covers.
    fn compute_digest(&self) -> Hash {
        hash_value(Self::DOMAIN, self)
    }
}

/// A statement with one node's signature.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signed<T> {
    pub statement: T,
    pub signer: NodeId,
    pub signature: Signature,
}

impl<T: Statement> Signed<T> {
    pub fn new(identity: &Identity, statement: T) -> Self {
        let signature = match T::IS_HISTORY_BOUND {
            true => identity.sign_in_history(statement.compute_digest()),
            false => identity.sign(statement.compute_digest()),
        };
        Self { statement, signer: identity.node_id, signature }
    }

    /// Checks the signer's role and signature, but not its membership of a committee or replica set.
    pub fn verify(&self, registry: &Registry) -> Result<()> {
        let id = if T::IS_HISTORY_BOUND { registry.history_id() } else { registry.network_id() };
        self.verify_signature(registry, id)
    }

    /// Like [`Self::verify`], for a record of the current log, which may precede a recovery.
    pub fn verify_stored(&self, registry: &Registry) -> Result<()> {
        self.verify(registry).or_else(|error| {
            let mut earlier_ids = registry.history_ids().skip(1);
            earlier_ids.find_map(|id| self.verify_signature(registry, id).ok()).ok_or(error)
        })
    }

    fn verify_signature(&self, registry: &Registry, id: NetworkId) -> Result<()> {
        let key = registry.get_key(self.signer, T::SIGNER_ROLE)?;
        key.verify(id, self.statement.compute_digest(), &self.signature)
    }
}

/// Checks that `signatures`, in ascending signer order, come from `threshold` or more of `members`.
pub(crate) fn verify_quorum<T: Statement>(
    registry: &Registry,
    statement: &T,
    signatures: &[(NodeId, Signature)],
    members: &[NodeId],
    threshold: usize,
) -> Result<()> {
    verify_quorum_in_history(
        registry,
        registry.network_id(),
        statement,
        signatures,
        members,
        threshold,
    )
}

/// Like [`verify_quorum`], for signatures that cover the history `id`.
pub(crate) fn verify_quorum_in_history<T: Statement>(
    registry: &Registry,
    id: NetworkId,
    statement: &T,
    signatures: &[(NodeId, Signature)],
    members: &[NodeId],
    threshold: usize,
) -> Result<()> {
    ensure!(
        signatures.is_sorted_by(|left, right| left.0 < right.0),
        InvalidProof,
        "signers are repeated or not in ascending order"
    );
    ensure!(
        signatures.len() >= threshold,
        InvalidProof,
        "{} votes are below the quorum of {threshold}",
        signatures.len()
    );
    let digest = statement.compute_digest();
    registry.verify_once(hash_value(T::DOMAIN, &(id, digest, signatures, members)), |batch| {
        for (signer, signature) in signatures {
            ensure!(members.contains(signer), InvalidProof, "signer {signer} is not a member");
            batch.push_in_history(
                id,
                registry.get_key(*signer, T::SIGNER_ROLE)?,
                digest,
                *signature,
            );
        }
        Ok(())
    })
}
