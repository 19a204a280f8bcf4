//! The admission rules for messages that have no slot yet.

use crate::{
    Attestable, Attested, ClientMessage, Hash, Message, MessageId, Registry, Result, SECOND,
    SignatureBatch, ensure,
    limits::{MAX_BATCH_ITEMS, MAX_TIMESTAMP_SKEW, check_limit},
};

/// A scheduler refuses a client message that expires sooner than this, so that no client can make
/// a proposal expire on its way to a block.
pub const EXPIRY_MARGIN: u64 = MAX_TIMESTAMP_SKEW + SECOND;

/// Checks the format and signature of each message. One invalid message does not affect the others.
pub fn verify_client_messages(
    registry: &Registry,
    messages: Vec<ClientMessage>,
) -> Result<Vec<(MessageId, Result<Message>)>> {
    check_limit("submitted message count", messages.len(), MAX_BATCH_ITEMS)?;
    let message_ids: Vec<_> = messages.iter().map(ClientMessage::compute_id).collect();
    let mut batch = SignatureBatch::new(registry.network_id());
    for (message, message_id) in messages.iter().zip(&message_ids) {
        batch.push(message.sender, (*message_id).into(), message.signature);
    }
    let is_batch_valid = batch.verify().is_ok();
    let check_message = |message: ClientMessage, message_id: MessageId| {
        if !is_batch_valid {
            message.sender.verify(registry.network_id(), message_id.into(), &message.signature)?;
        }
        let message = Message::from(message);
        message.validate(registry.parameters().shard_count)?;
        let shard = message.target().shard();
        ensure!(
            shard.0 < registry.parameters().open_shard_count(),
            StaleRegistry,
            "shard {shard} is not open yet"
        );
        Ok(message)
    };
    Ok(messages
        .into_iter()
        .zip(message_ids)
        .map(|(message, id)| (id, check_message(message, id)))
        .collect())
}

/// Checks the format and signature of one unit's deliveries and timers, and returns their message ids.
pub fn verify_deliveries(registry: &Registry, deliveries: &Attested<Message>) -> Result<Vec<Hash>> {
    let message_ids = check_deliveries(registry, deliveries)?;
    deliveries.verify_hashes(registry, &message_ids).map(|()| message_ids)
}

/// Like [`verify_deliveries`], but leaves the signature and the proof for the caller to verify.
pub fn check_deliveries(registry: &Registry, deliveries: &Attested<Message>) -> Result<Vec<Hash>> {
    check_limit("attested message count", deliveries.batch.leaf_count.into(), MAX_BATCH_ITEMS)?;
    for message in deliveries.batch.values() {
        ensure!(
            message.source().is_some(),
            Malformed,
            "node {} attested a client message",
            deliveries.signer
        );
        message.validate(registry.parameters().shard_count)?;
    }
    Ok(Message::compute_leaves(deliveries.batch.values()))
}
