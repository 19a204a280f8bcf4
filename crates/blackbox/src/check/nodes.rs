//! Checks of who signed certificates and whom fraud proofs name.

use std::collections::BTreeSet;

use foldhash::HashMap;
use veract_protocol::{Certificate, NodeRole, Vote};

use super::{Violations, require};
use crate::history::History;

/// Each certificate has a majority of the genesis storage nodes, and each height has one root.
pub(super) fn check_certificates(history: &History, violations: &Violations) {
    let nodes = (0..).zip(&history.genesis.nodes);
    let storage_nodes: BTreeSet<u16> =
        nodes.filter(|(_, node)| node.role == NodeRole::Storage).map(|(id, _)| id).collect();
    let replica_count =
        history.genesis.parameters.replication_factor.map_or(storage_nodes.len(), usize::from);
    let mut roots = HashMap::default();
    for Certificate { vote: Vote { lane, height, root, .. }, signatures } in &history.certificates {
        let signers = BTreeSet::from_iter(signatures.iter().map(|(signer, _)| signer.0));
        require!(
            violations,
            P1,
            signers.intersection(&storage_nodes).count() > replica_count / 2,
            "lane {lane} height {height} is certified by {signers:?} of {replica_count} replicas"
        );
        let first_root = *roots.entry((lane, height)).or_insert(root);
        require!(
            violations,
            P1,
            first_root == root,
            "lane {lane} height {height} is certified with the roots {first_root} and {root}"
        );
    }
}

pub(super) fn check_convictions(history: &History, violations: &Violations) {
    for node in &history.accused_nodes {
        let is_dishonest = history.dishonest_nodes.contains(node);
        require!(
            violations,
            Accountability,
            is_dishonest,
            "a fraud proof names honest node {node}"
        );
    }
    for node in &history.expected_convictions {
        let is_accused = history.accused_nodes.contains(node);
        require!(
            violations,
            Accountability,
            is_accused,
            "no fraud proof names dishonest node {node}"
        );
    }
}
