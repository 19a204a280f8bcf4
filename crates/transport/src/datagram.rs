//! The format and keys of authenticated UDP datagrams: `sender id || frame || HMAC-SHA256 tag`.
//!
//! Keys come from X25519 over the two nodes' registered keys, so no handshake is needed. A datagram
//! is not encrypted, and anyone on the path can replay it to the same receiver.

use bytes::Bytes;
use curve25519_dalek::edwards::CompressedEdwardsY;
use ring::{digest, hkdf, hmac};
use veract_protocol::{NetworkId, NodeId, PublicKey, SecretKey};

use crate::handshake::WIRE_VERSION;

const KEY_LABEL: &[u8] = b"veract datagram key";
const SENDER_BYTES: usize = size_of::<u16>();
const TAG_BYTES: usize = digest::SHA256_OUTPUT_LEN;
/// The bytes that a datagram adds to its frame.
pub(crate) const OVERHEAD_BYTES: usize = SENDER_BYTES + TAG_BYTES;

/// One node's side of the key agreement.
pub(crate) struct DatagramIdentity {
    network_id: NetworkId,
    node: NodeId,
    /// The Ed25519 secret scalar of RFC 8032, section 5.1.5, before clamping.
    scalar: [u8; 32],
}

/// The keys between this node and one peer. Each direction has its own, so nothing can be reflected.
pub(crate) struct DatagramKeys {
    node: NodeId,
    outbound: hmac::Key,
    inbound: hmac::Key,
}

impl DatagramIdentity {
    pub fn new(network_id: NetworkId, node: NodeId, key: &SecretKey) -> Self {
        let expanded = digest::digest(&digest::SHA512, &key.to_seed());
        let scalar = *expanded.as_ref().first_chunk().expect("a SHA-512 digest has 64 bytes");
        Self { network_id, node, scalar }
    }

    /// Returns `None` if `peer_key` is not a curve point or has small order.
    pub fn derive_keys(&self, peer: NodeId, peer_key: PublicKey) -> Option<DatagramKeys> {
        let point = CompressedEdwardsY(peer_key.0).decompress();
        let point = point.filter(|point| !point.is_small_order())?;
        let shared_secret = point.mul_clamped(self.scalar).to_montgomery();
        let secret =
            hkdf::Salt::new(hkdf::HKDF_SHA256, &self.network_id.0).extract(&shared_secret.0);
        let expand_key = |sender: NodeId, receiver: NodeId| {
            let numbers = [WIRE_VERSION, sender.0, receiver.0].map(u16::to_le_bytes);
            let label = [KEY_LABEL, numbers.as_flattened()];
            secret.expand(&label, hmac::HMAC_SHA256).ok().map(hmac::Key::from)
        };
        let (outbound, inbound) = (expand_key(self.node, peer)?, expand_key(peer, self.node)?);
        Some(DatagramKeys { node: self.node, outbound, inbound })
    }
}

/// Returns the unverified sender of `datagram`.
pub(crate) fn read_sender(datagram: &[u8]) -> Option<NodeId> {
    datagram.first_chunk().map(|bytes| NodeId(u16::from_le_bytes(*bytes)))
}

impl DatagramKeys {
    pub fn seal_frame(&self, frame: &[u8]) -> Vec<u8> {
        let mut datagram = Vec::with_capacity(frame.len() + OVERHEAD_BYTES);
        datagram.extend(self.node.0.to_le_bytes());
        datagram.extend_from_slice(frame);
        let tag = hmac::sign(&self.outbound, &datagram);
        datagram.extend_from_slice(tag.as_ref());
        datagram
    }

    /// Returns the frame of `datagram` if the peer sealed it for this node.
    pub fn open_frame(&self, datagram: &[u8]) -> Option<Bytes> {
        let (content, tag) = datagram.split_last_chunk::<TAG_BYTES>()?;
        hmac::verify(&self.inbound, content, tag).ok()?;
        content.get(SENDER_BYTES..).map(Bytes::copy_from_slice)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_identity(network: u8, node: u8) -> DatagramIdentity {
        let key = SecretKey::from_seed([node; 32]);
        DatagramIdentity::new(NetworkId([network; 32]), NodeId(node.into()), &key)
    }

    fn derive_keys(network: u8, node: u8, peer: u8) -> DatagramKeys {
        let peer_key = SecretKey::from_seed([peer; 32]).public_key();
        create_identity(network, node).derive_keys(NodeId(peer.into()), peer_key).unwrap()
    }

    #[test]
    fn only_the_intended_receiver_opens_a_datagram() {
        let datagram = derive_keys(0, 1, 2).seal_frame(b"frame");
        assert_eq!(read_sender(&datagram), Some(NodeId(1)));
        assert_eq!(derive_keys(0, 2, 1).open_frame(&datagram), Some("frame".into()));
        for (network, node, peer) in [(0, 1, 2), (0, 3, 1), (0, 2, 3), (1, 2, 1)] {
            assert_eq!(derive_keys(network, node, peer).open_frame(&datagram), None);
        }
    }

    #[test]
    fn changed_and_truncated_datagrams_are_refused() {
        let (datagram, keys) = (derive_keys(0, 1, 2).seal_frame(b"frame"), derive_keys(0, 2, 1));
        for index in 0..datagram.len() {
            let mut changed = datagram.clone();
            changed[index] ^= 1;
            assert_eq!(keys.open_frame(&changed), None);
            assert_eq!(keys.open_frame(&datagram[..index]), None);
        }
    }

    #[test]
    fn a_small_order_key_has_no_shared_secret() {
        assert!(create_identity(0, 1).derive_keys(NodeId(2), PublicKey([0; 32])).is_none());
    }
}
