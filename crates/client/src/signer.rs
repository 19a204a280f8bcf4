//! Keys that sign outside this process, such as in a hardware security module.

use futures::future::{BoxFuture, ready};
use veract_protocol::policy::{PolicyAction, PolicyCommand};
use veract_protocol::{
    Error, Hash, NetworkId, PublicKey, SecretKey, Signature, build_signed_bytes,
};

use crate::{ClientError, Result};

pub type SignerError = Box<dyn std::error::Error + Send + Sync>;

/// An Ed25519 key. Every call that waits for the network takes one, and [`SecretKey`] is one.
pub trait Signer: Send + Sync {
    fn public_key(&self) -> PublicKey;

    /// Returns the plain Ed25519 signature (RFC 8032) of `data`, which has 71 bytes.
    fn sign_bytes(&self, data: Vec<u8>) -> BoxFuture<'_, Result<Signature, SignerError>>;

    /// Signs a domain-tagged `digest`. A signature that does not match the public key is an error.
    fn sign_digest(&self, network_id: NetworkId, digest: Hash) -> BoxFuture<'_, Result<Signature>> {
        Box::pin(async move {
            let key = self.public_key();
            let refuse = |cause: String| {
                ClientError::Rejected(Error::Refused(format!("the signer of key {key} {cause}")))
            };
            let signature = self.sign_bytes(build_signed_bytes(network_id, digest)).await;
            let signature = signature.map_err(|error| refuse(format!("failed: {error}")))?;
            key.verify(network_id, digest, &signature).map(|()| signature).map_err(|_| {
                refuse("returned a signature of another key, or of other bytes".to_owned())
            })
        })
    }
}

impl Signer for SecretKey {
    fn public_key(&self) -> PublicKey {
        self.public_key()
    }

    fn sign_bytes(&self, data: Vec<u8>) -> BoxFuture<'_, Result<Signature, SignerError>> {
        Box::pin(ready(Ok(self.sign_bytes(&data))))
    }

    fn sign_digest(&self, network_id: NetworkId, digest: Hash) -> BoxFuture<'_, Result<Signature>> {
        Box::pin(ready(Ok(self.sign(network_id, digest))))
    }
}

pub(crate) async fn sign_policy_command(
    history_id: NetworkId,
    key: &dyn Signer,
    sequence: u64,
    action: PolicyAction,
) -> Result<PolicyCommand> {
    let (signer, signature) = (key.public_key(), Signature([0; 64]));
    let mut command = PolicyCommand { signer, sequence, action, signature };
    command.signature = key.sign_digest(history_id, command.compute_digest()).await?;
    Ok(command)
}
