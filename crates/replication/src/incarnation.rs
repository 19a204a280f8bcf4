//! Incarnations, which tell a member's current process from one whose disk state may be lost.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::NodeId;

use crate::compute_short_hash;

/// One start of a member. The nonce orders two starts that chose the same number.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(crate) struct Incarnation {
    pub number: u32,
    pub nonce: u64,
}

pub(crate) type IncarnationMap = BTreeMap<NodeId, Incarnation>;

/// The highest known incarnation of each member. Entries only rise.
pub(crate) struct Incarnations {
    map: IncarnationMap,
    /// Peers with equal digests omit the map from their messages.
    digest: u64,
}

impl Incarnations {
    pub fn new(map: IncarnationMap) -> Self {
        Self { digest: compute_short_hash(&map), map }
    }

    pub fn get(&self, node: NodeId) -> Incarnation {
        self.map.get(&node).copied().unwrap_or_default()
    }

    pub fn as_map(&self) -> &IncarnationMap {
        &self.map
    }

    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// Records `reported`, and returns the nodes whose incarnation rose.
    pub fn merge(
        &mut self,
        reported: impl IntoIterator<Item = (NodeId, Incarnation)>,
    ) -> Vec<NodeId> {
        let mut restarted = Vec::new();
        for (node, incarnation) in reported {
            if incarnation > self.get(node) {
                self.map.insert(node, incarnation);
                restarted.push(node);
            }
        }
        if !restarted.is_empty() {
            self.digest = compute_short_hash(&self.map);
        }
        restarted
    }
}
