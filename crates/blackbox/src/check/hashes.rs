//! Message ids, log hashes and signed digests, computed from `docs/spec/protocol.md` without the protocol crate's
//! hash functions.

use std::ops::Range;

use borsh::BorshSerialize;
use sha2::{Digest, Sha256};
use veract_protocol::{
    Entry, ExecutionResult, Hash, Message, MessageId, NetworkId, ProcessId, ProposalSlice, Vote,
};

use crate::history::ObservedEntry;

const MERKLE_NODE_TAG: u8 = 1;
const CLIENT_MESSAGE_TAG: u8 = 4;
const DELIVERY_TAG: u8 = 5;
const TIMER_TAG: u8 = 6;
const LOG_START_TAG: u8 = 7;
const LOG_LINK_TAG: u8 = 8;
const PROPOSAL_TAG: u8 = 9;
const VOTE_TAG: u8 = 15;
const EXECUTION_RESULT_TAG: u8 = 32;

fn hash_tagged(tag: u8, value: &impl BorshSerialize) -> [u8; 32] {
    let bytes = borsh::to_vec(&(tag, value)).expect("encoding into memory cannot fail");
    Sha256::digest(bytes).into()
}

pub fn compute_message_id(message: &Message) -> MessageId {
    MessageId(match message {
        Message::Client(sent) => hash_tagged(
            CLIENT_MESSAGE_TAG,
            &(sent.sender, sent.target, sent.nonce, sent.expires_at, &sent.body),
        ),
        Message::Delivery(delivery) => hash_tagged(DELIVERY_TAG, delivery),
        Message::Timer(timer) => hash_tagged(TIMER_TAG, timer),
    })
}

/// Returns the log hash at slot 0.
pub fn compute_start_hash(network_id: NetworkId, process: ProcessId) -> Hash {
    Hash(hash_tagged(LOG_START_TAG, &(network_id, process)))
}

/// Returns the slot, message id and log hash of `entry`.
pub fn hash_entry(entry: &Entry) -> ObservedEntry {
    let message_id = compute_message_id(&entry.message);
    let link = (entry.previous, entry.slot, entry.timestamp, entry.flags, message_id);
    ObservedEntry { slot: entry.slot, message_id, log_hash: Hash(hash_tagged(LOG_LINK_TAG, &link)) }
}

pub fn compute_result_digest(result: &ExecutionResult) -> Hash {
    Hash(hash_tagged(EXECUTION_RESULT_TAG, result))
}

pub fn compute_vote_digest(vote: &Vote) -> Hash {
    Hash(hash_tagged(VOTE_TAG, vote))
}

/// Returns `None` if the slice's proof is too short.
pub fn compute_proposal_digest(slice: &ProposalSlice) -> Option<[u8; 32]> {
    let (header, leaf_count) = (&slice.header, u32::from(slice.entries.leaf_count));
    let root = fold_proof(slice, 0..leaf_count, &mut slice.entries.proof.iter())?;
    let fields = (header.scheduler, header.grant, header.sequence, header.registry_version);
    Some(match header.previous {
        None => hash_tagged(PROPOSAL_TAG, &(fields, leaf_count, root)),
        Some(link) => hash_tagged(PROPOSAL_TAG, &(u16::MAX, link, fields, leaf_count, root)),
    })
}

fn fold_proof(
    slice: &ProposalSlice,
    range: Range<u32>,
    proof: &mut std::slice::Iter<Hash>,
) -> Option<Hash> {
    match slice.entries.items.iter().find(|(index, _)| range.contains(&u32::from(*index))) {
        None => proof.next().copied(),
        Some((_, entry)) if range.len() == 1 => Some(hash_entry(entry).log_hash),
        Some(_) => {
            let split = range.start + (range.end - range.start).next_power_of_two() / 2;
            let left = fold_proof(slice, range.start..split, proof)?;
            let right = fold_proof(slice, split..range.end, proof)?;
            Some(Hash(hash_tagged(MERKLE_NODE_TAG, &(left, right))))
        }
    }
}
