//! Verifies signatures one at a time, and with another library than the protocol crate's verifier. It accepts
//! a subset of what `docs/spec/protocol.md` allows, which includes every signature of a `SecretKey`.

use aws_lc_rs::signature::{ED25519, UnparsedPublicKey};
use foldhash::HashSet;
use rayon::prelude::*;
use veract_protocol::{Message, NetworkId, PublicKey, Signature};

use super::hashes::{compute_message_id, compute_proposal_digest, compute_vote_digest};
use super::{Violations, require};
use crate::History;

const SIGNATURE_PREFIX: &[u8] = b"veract\x01";
/// One of this many client messages in the logs has its signature verified.
const MESSAGE_SAMPLE_INTERVAL: usize = 16;

/// Every vote in a recorded certificate has a valid signature of its genesis node.
pub(super) fn check_vote_signatures(history: &History, violations: &Violations) {
    let network_id = history.genesis.compute_network_id();
    let votes = HashSet::from_iter(history.certificates.iter().flat_map(|certificate| {
        let digest = compute_vote_digest(&certificate.vote);
        certificate.signatures.iter().map(move |&(signer, signature)| (digest, signer, signature))
    }));
    votes.into_par_iter().for_each(|(digest, signer, signature)| {
        let node = history.genesis.nodes.get(usize::from(signer.0));
        require!(
            violations,
            P1,
            node.is_some_and(|node| is_signed(network_id, node.public_key, digest.0, signature)),
            "a certificate has an invalid signature of node {signer} for vote {digest}"
        );
    });
}

/// Every recorded assignment has a valid signature of its own, although replicas verify only the
/// last one in a chain of proposals.
pub(super) fn check_scheduler_signatures(history: &History, violations: &Violations) {
    let network_id = history.genesis.compute_network_id();
    history.slices.par_iter().for_each(|slice| {
        let node = history.genesis.nodes.get(usize::from(slice.header.scheduler.0));
        let signed = node.zip(compute_proposal_digest(slice));
        require!(
            violations,
            P1,
            signed.is_some_and(|(node, digest)| is_signed(
                network_id,
                node.public_key,
                digest,
                slice.signature
            )),
            "an assignment has an invalid signature for proposal {:?}",
            slice.header
        );
    });
}

pub(super) fn check_client_signatures(history: &History, violations: &Violations) {
    let network_id = history.genesis.compute_network_id();
    let entries = history.processes.iter().flat_map(|log| &log.entries);
    let messages = entries.filter_map(|entry| match &entry.message {
        Message::Client(sent) => Some((&entry.message, sent.sender, sent.signature)),
        _ => None,
    });
    let sample = Vec::from_iter(messages.step_by(MESSAGE_SAMPLE_INTERVAL));
    sample.into_par_iter().for_each(|(message, sender, signature)| {
        let message_id = compute_message_id(message);
        require!(
            violations,
            Authenticity,
            is_signed(network_id, sender, message_id.0, signature),
            "a log has client message {message_id} with an invalid signature"
        );
    });
}

fn is_signed(
    network_id: NetworkId,
    key: PublicKey,
    digest: [u8; 32],
    signature: Signature,
) -> bool {
    let signed_bytes = [SIGNATURE_PREFIX, &network_id.0, &digest].concat();
    UnparsedPublicKey::new(&ED25519, key.0).verify(&signed_bytes, &signature.0).is_ok()
}
