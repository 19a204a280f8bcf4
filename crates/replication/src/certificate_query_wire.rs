//! What the hosts of all roles exchange for the restart gates of storage nodes.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veract_packets::Packet;
use veract_protocol::{Certificate, RegistryUpdate, RegistryVersion, decode, encode};

/// The first byte of these messages. That of a message between replicas is a lower format version.
const FORMAT_TAG: u8 = 128;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum CertificateQueryMessage {
    /// Storage node to any node. The reply is `Answer`.
    CertificateQuery {
        number: u64,
        registry_version: RegistryVersion,
    },
    Answer(Box<CertificateQueryAnswer>),
    /// Any node to a storage node: the latest certificates that it holds.
    Certificates(Vec<Arc<Certificate>>),
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct CertificateQueryAnswer {
    /// That of the certificate query, or 0 if a storage node passes on the result of its own.
    pub number: u64,
    /// That of the sender.
    pub registry_version: RegistryVersion,
    /// The records that the receiver lacks.
    pub update: Option<RegistryUpdate>,
    pub certificates: Vec<Arc<Certificate>>,
}

impl CertificateQueryMessage {
    pub fn to_packet(&self) -> Packet {
        Packet::Replication(encode(&(FORMAT_TAG, self)).into())
    }

    /// Returns `None` for every other packet.
    pub fn from_packet(packet: &Packet) -> Option<Self> {
        let Packet::Replication(bytes) = packet else { return None };
        decode(bytes.strip_prefix(&[FORMAT_TAG])?).ok()
    }
}
