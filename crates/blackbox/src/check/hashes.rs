//! Message ids and log hashes, computed from `docs/spec/protocol.md` without the protocol crate's
//! hash functions.

use borsh::BorshSerialize;
use sha2::{Digest, Sha256};
use veract_protocol::{
    Entry, ExecutionResult, Hash, Message, MessageId, NetworkId, ProcessId, Vote,
};

use crate::history::ObservedEntry;

const CLIENT_MESSAGE_TAG: u8 = 4;
const DELIVERY_TAG: u8 = 5;
const TIMER_TAG: u8 = 6;
const LOG_START_TAG: u8 = 7;
const LOG_LINK_TAG: u8 = 8;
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
