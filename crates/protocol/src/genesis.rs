//! The genesis file: the root of trust of one network.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Domain, LaneId, NetworkId, PROTOCOL_VERSION, PublicKey, Result, ensure, hash_value,
    limits::{MAX_LANE_COUNT, check_limit},
};

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum NodeRole {
    Scheduler,
    Compute,
    Storage,
}

impl std::fmt::Display for NodeRole {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self::Serialize::serialize(self, formatter)
    }
}

/// A node as its operator registers it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeDescriptor {
    pub name: String,
    pub role: NodeRole,
    pub public_key: PublicKey,
    /// `host:port` of the TLS listener.
    pub address: String,
    pub http_url: String,
}

impl NodeDescriptor {
    pub(crate) fn validate(&self) -> Result<()> {
        for (field, text) in
            [("name", &self.name), ("address", &self.address), ("http_url", &self.http_url)]
        {
            check_limit(&format!("length of node {field}"), text.len(), 300)?;
            ensure!(
                !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_graphic()),
                Malformed,
                "node {field} {text:?} must be printable ASCII without spaces"
            );
        }
        self.public_key.validate()
    }
}

/// The settings of a genesis. [`crate::CurrentParameters`] adds the lanes that came later.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields, default)]
pub struct Parameters {
    pub lane_count: u16,
    /// A multiple of `lane_count`.
    pub shard_count: u16,
    /// Replicas per lane. `None` replicates every lane on every storage node.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub replication_factor: Option<u16>,
    pub committee_size: u8,
    pub committee_threshold: u8,
    /// A checkpoint falls when a process has used this many slots since its last one.
    pub checkpoint_slots: u64,
    /// A checkpoint also falls when a process has used this much fuel since its last one.
    pub checkpoint_fuel: u64,
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            lane_count: 4,
            shard_count: 20,
            replication_factor: None,
            committee_size: 3,
            committee_threshold: 2,
            checkpoint_slots: 20_000,
            checkpoint_fuel: 2_000_000_000,
        }
    }
}

impl Parameters {
    /// The lanes that hold processes.
    pub fn lanes(&self) -> impl Iterator<Item = LaneId> + use<> {
        (0..self.lane_count).map(LaneId)
    }

    pub(crate) fn validate(&self) -> Result<()> {
        let Self { lane_count, shard_count, committee_size, committee_threshold, .. } = *self;
        check_limit("lane_count", lane_count, MAX_LANE_COUNT)?;
        check_limit("committee_size", committee_size, 7)?;
        ensure!(
            lane_count > 0 && shard_count > 0 && shard_count.is_multiple_of(lane_count),
            Malformed,
            "shard_count {shard_count} must be a positive multiple of lane_count {lane_count}"
        );
        ensure!(
            committee_threshold > committee_size / 2 && committee_threshold <= committee_size,
            Malformed,
            "committee_threshold {committee_threshold} must be a majority of committee_size {committee_size}"
        );
        ensure!(
            self.checkpoint_slots > 0
                && self.checkpoint_fuel > 0
                && self.replication_factor != Some(0),
            Malformed,
            "checkpoint_slots, checkpoint_fuel and replication_factor must be positive"
        );
        Ok(())
    }
}

/// The genesis version that has `admitted_keys`. It changes no other format.
pub const CLOSED_GENESIS_VERSION: u8 = 2;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// [`crate::PROTOCOL_VERSION`], or [`CLOSED_GENESIS_VERSION`] with `admitted_keys`.
    pub version: u8,
    pub administrator: PublicKey,
    /// If present, the network starts closed, and these keys are admitted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub admitted_keys: Option<Vec<PublicKey>>,
    pub parameters: Parameters,
    /// A node's index in this list is its id.
    pub nodes: Vec<NodeDescriptor>,
}

impl Genesis {
    /// Returns the genesis of an open network.
    pub fn new(
        administrator: PublicKey,
        parameters: Parameters,
        nodes: Vec<NodeDescriptor>,
    ) -> Self {
        Self { version: PROTOCOL_VERSION, administrator, admitted_keys: None, parameters, nodes }
    }

    /// Returns the genesis of a network that starts closed to all keys but `admitted_keys`.
    pub fn close_network(self, admitted_keys: Vec<PublicKey>) -> Self {
        Self { version: CLOSED_GENESIS_VERSION, admitted_keys: Some(admitted_keys), ..self }
    }

    pub fn compute_network_id(&self) -> NetworkId {
        NetworkId(hash_value(Domain::Genesis, self).0)
    }

    /// Checks everything but the nodes.
    pub(crate) fn validate(&self) -> Result<()> {
        ensure!(
            matches!(
                (self.version, &self.admitted_keys),
                (PROTOCOL_VERSION, None) | (CLOSED_GENESIS_VERSION, Some(_))
            ),
            Malformed,
            "genesis version is {}, expected {PROTOCOL_VERSION} without admitted_keys or \
             {CLOSED_GENESIS_VERSION} with them",
            self.version
        );
        self.parameters.validate()?;
        let mut keys = self.admitted_keys.iter().flatten().chain([&self.administrator]);
        keys.try_for_each(PublicKey::validate)
    }
}

impl BorshSerialize for Genesis {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let fields = (self.version, self.administrator, self.parameters, &self.nodes);
        BorshSerialize::serialize(&fields, writer)?;
        self.admitted_keys.iter().try_for_each(|keys| BorshSerialize::serialize(keys, writer))
    }
}

impl BorshDeserialize for Genesis {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (version, administrator, parameters, nodes) =
            BorshDeserialize::deserialize_reader(reader)?;
        let admitted_keys = (version == CLOSED_GENESIS_VERSION)
            .then(|| Vec::deserialize_reader(reader))
            .transpose()?;
        Ok(Self { version, administrator, admitted_keys, parameters, nodes })
    }
}
