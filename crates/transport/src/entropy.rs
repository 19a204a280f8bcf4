//! Random numbers and ephemeral keys for TLS, from the operating system.
//!
//! AWS-LC's own generator collects CPU jitter for 40 ms at its first use, which every command-line
//! call would wait for (journal/decisions/transport.md).

use aws_lc_rs::agreement::{self, PrivateKey, PublicKey, UnparsedPublicKey, X25519};
use rustls::crypto::{
    ActiveKeyExchange, GetRandomFailed, SecureRandom, SharedSecret, SupportedKxGroup,
};
use rustls::{Error, NamedGroup, PeerMisbehaved};
use veract_protocol::{fill_random_bytes, generate_random_bytes};

#[derive(Debug)]
pub(crate) struct OperatingSystemRandom;

impl SecureRandom for OperatingSystemRandom {
    fn fill(&self, bytes: &mut [u8]) -> Result<(), GetRandomFailed> {
        fill_random_bytes(bytes);
        Ok(())
    }
}

#[derive(Debug)]
pub(crate) struct X25519Group;

struct KeyExchange {
    private_key: PrivateKey,
    public_key: PublicKey,
}

impl SupportedKxGroup for X25519Group {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        let private_key = PrivateKey::from_private_key(&X25519, &generate_random_bytes::<32>())
            .expect("any 32 bytes are a key");
        let public_key = private_key.compute_public_key().expect("every key has a public key");
        Ok(Box::new(KeyExchange { private_key, public_key }))
    }

    fn name(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

impl ActiveKeyExchange for KeyExchange {
    fn complete(self: Box<Self>, peer_key: &[u8]) -> Result<SharedSecret, Error> {
        let invalid_key = || Error::from(PeerMisbehaved::InvalidKeyShare);
        // AWS-LC would also accept a key in DER.
        let peer_key: [u8; 32] = peer_key.try_into().map_err(|_| invalid_key())?;
        let peer_key = UnparsedPublicKey::new(&X25519, peer_key);
        agreement::agree(&self.private_key, peer_key, invalid_key(), |secret| Ok(secret.into()))
    }

    fn pub_key(&self) -> &[u8] {
        self.public_key.as_ref()
    }

    fn group(&self) -> NamedGroup {
        NamedGroup::X25519
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_sides_agree_and_a_small_order_key_is_refused() {
        let [first, second, third] = [(); 3].map(|()| X25519Group.start().unwrap());
        let (first_key, second_key) = (first.pub_key().to_vec(), second.pub_key().to_vec());
        assert_ne!(first_key, second_key);
        assert_eq!(
            first.complete(&second_key).unwrap().secret_bytes(),
            second.complete(&first_key).unwrap().secret_bytes()
        );
        assert!(third.complete(&[0; 32]).is_err());
    }
}
