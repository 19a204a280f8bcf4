//! Client signatures at the boundaries of the ZIP-215 rules.

use curve25519_dalek::{EdwardsPoint, Scalar, constants::EIGHT_TORSION};
use sha2::{Digest, Sha512};

use super::TestNetwork;
use crate::{
    Body, ClientMessage, NetworkId, ProcessId, PublicKey, SECOND, SecretKey, Signature,
    build_signed_bytes,
};

impl TestNetwork {
    /// Returns named messages on whose signatures Ed25519 implementations differ, and whether each is valid.
    pub fn sign_edge_case_messages(
        &self,
        key: &SecretKey,
        target: ProcessId,
    ) -> [(&'static str, ClientMessage, bool); 5] {
        let network_id = self.registry.network_id();
        let message = ClientMessage::sign(
            network_id,
            key,
            target,
            1 << 40,
            self.time + 60 * SECOND,
            Body::from_payload("bid"),
        );
        let mut unreduced = message.clone();
        let mut carry = 1;
        for (byte, order_byte) in
            unreduced.signature.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes())
        {
            let sum = u16::from(*byte) + u16::from(order_byte) + carry;
            (*byte, carry) = (sum as u8, sum >> 8);
        }
        [
            (
                "key with a small-order component",
                sign_with_torsion(network_id, message.clone(), 5, [1, 0]),
                true,
            ),
            (
                "R with a small-order component",
                sign_with_torsion(network_id, message.clone(), 5, [0, 3]),
                true,
            ),
            (
                "key of small order",
                sign_with_torsion(network_id, message.clone(), 0, [1, 0]),
                false,
            ),
            ("S not reduced", unreduced, false),
            ("ordinary", message, true),
        ]
    }
}

/// Signs `message` with the scalar `secret`, after adding points of order 8 to its key and to `R`.
fn sign_with_torsion(
    network_id: NetworkId,
    mut message: ClientMessage,
    secret: u64,
    torsion: [usize; 2],
) -> ClientMessage {
    let (secret, nonce) = (Scalar::from(secret), Scalar::from(77_u64));
    let [key, commitment] = [(secret, torsion[0]), (nonce, torsion[1])].map(|(scalar, index)| {
        (EdwardsPoint::mul_base(&scalar) + EIGHT_TORSION[index]).compress().0
    });
    message.sender = PublicKey(key);
    let signed_bytes = build_signed_bytes(network_id, message.compute_id().into());
    let challenge = Scalar::from_bytes_mod_order_wide(
        &Sha512::digest([&commitment[..], &key, &signed_bytes].concat()).into(),
    );
    message.signature = Signature(
        [commitment, (nonce + challenge * secret).to_bytes()].concat().try_into().unwrap(),
    );
    message
}
