//! The format and keys of UDP datagrams: `sender id || nonce || AES-256-GCM-SIV(kind || token || frames)`.
//!
//! Keys come from X25519 over the two nodes' registered keys, so no handshake is needed. They last as
//! long as those keys, which GCM-SIV allows with random nonces. Anyone on the path can replay a
//! datagram to the same receiver.

use aws_lc_rs::aead::{
    AES_256_GCM_SIV, Aad, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey,
};
use aws_lc_rs::{digest, hkdf};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, BufMut, Bytes};
use curve25519_dalek::edwards::CompressedEdwardsY;
use veract_protocol::{NetworkId, NodeId, PublicKey, SecretKey};

use crate::handshake::WIRE_VERSION;

const KEY_LABEL: &[u8] = b"veract datagram key";
const SENDER_BYTES: usize = size_of::<u16>();
const PREFIX_BYTES: usize = SENDER_BYTES + NONCE_LEN;
/// The most bytes that a datagram adds to its frames and their lengths.
pub(crate) const OVERHEAD_BYTES: usize = PREFIX_BYTES + 1 + size_of::<u64>() + MAX_TAG_LEN;

/// What precedes the frames, of which probes and acknowledgements have none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Header {
    Plain,
    /// Asks for an acknowledgement with this token.
    Request(u64),
    Acknowledgement(u64),
}

/// Returns `frames`, each after its length as a `u16`; `None` if a datagram with them would exceed `max_bytes`.
pub(crate) fn join_frames(frames: &[Bytes], max_bytes: u16) -> Option<Vec<u8>> {
    let byte_count: usize = frames.iter().map(|frame| size_of::<u16>() + frame.len()).sum();
    (OVERHEAD_BYTES + byte_count <= max_bytes.into()).then(|| {
        let mut content = Vec::with_capacity(byte_count);
        for frame in frames {
            content.put_u16_le(frame.len() as u16);
            content.put_slice(frame);
        }
        content
    })
}

/// The inverse of [`join_frames`]. It stops at a length that exceeds the remaining `content`.
pub(crate) fn split_frames(mut content: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let length = content.try_get_u16_le().ok()?;
        content.split_off(..usize::from(length))
    })
}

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
    outbound: LessSafeKey,
    inbound: LessSafeKey,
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
            secret.expand(&label, &AES_256_GCM_SIV).ok().map(UnboundKey::from).map(LessSafeKey::new)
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
    pub fn seal_frame(&self, header: Header, frame: &[u8]) -> Vec<u8> {
        let nonce: [u8; NONCE_LEN] = veract_protocol::generate_random_bytes();
        let mut datagram = Vec::with_capacity(frame.len() + OVERHEAD_BYTES);
        (self.node, nonce, header).serialize(&mut datagram).expect("a vector accepts any write");
        datagram.extend_from_slice(frame);
        let (nonce, content) = (Nonce::assume_unique_for_key(nonce), &mut datagram[PREFIX_BYTES..]);
        let tag = self.outbound.seal_in_place_separate_tag(
            nonce,
            Aad::from(self.node.0.to_le_bytes()),
            content,
        );
        datagram.extend_from_slice(tag.expect("a datagram is short enough").as_ref());
        datagram
    }

    /// Decrypts `datagram` in place, if the peer sealed it for this node.
    pub fn open_frame<'a>(&self, datagram: &'a mut [u8]) -> Option<(Header, &'a [u8])> {
        let (prefix, content) = datagram.split_first_chunk_mut::<PREFIX_BYTES>()?;
        let (sender, nonce) = prefix.split_at(SENDER_BYTES);
        let nonce = Nonce::try_assume_unique_for_key(nonce).ok()?;
        let mut content = &*self.inbound.open_in_place(nonce, Aad::from(sender), content).ok()?;
        Some((Header::deserialize(&mut content).ok()?, content))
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
    fn only_the_intended_receiver_reads_a_datagram() {
        let (header, frame) = (Header::Request(7), b"a frame in plain text".as_slice());
        let datagram = derive_keys(0, 1, 2).seal_frame(header, frame);
        assert_eq!(
            (read_sender(&datagram), datagram.len()),
            (Some(NodeId(1)), frame.len() + OVERHEAD_BYTES)
        );
        assert!(datagram.windows(frame.len()).all(|bytes| bytes != frame));
        assert_eq!(derive_keys(0, 2, 1).open_frame(&mut datagram.clone()), Some((header, frame)));
        for (network, node, peer) in [(0, 1, 2), (0, 3, 1), (0, 2, 3), (1, 2, 1)] {
            assert_eq!(derive_keys(network, node, peer).open_frame(&mut datagram.clone()), None);
        }
    }

    #[test]
    fn changed_and_truncated_datagrams_are_refused() {
        let datagram = derive_keys(0, 1, 2).seal_frame(Header::Plain, b"frame");
        let keys = derive_keys(0, 2, 1);
        for index in 0..datagram.len() {
            let mut changed = datagram.clone();
            changed[index] ^= 1;
            assert_eq!(keys.open_frame(&mut changed), None);
            assert_eq!(keys.open_frame(&mut datagram.clone()[..index]), None);
        }
    }

    #[test]
    fn a_small_order_key_has_no_shared_secret() {
        assert!(create_identity(0, 1).derive_keys(NodeId(2), PublicKey([0; 32])).is_none());
    }
}
