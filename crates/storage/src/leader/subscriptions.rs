//! Pushes certified entries to the compute units that subscribe to their shards.

use std::{collections::BTreeMap, sync::Arc};

use veract_machine::{Address, Instant};
use veract_protocol::{
    HashedBlock, Height, NodeId, ShardId,
    wire::{Packet, SUBSCRIPTION_LEASE},
};

use crate::{Context, reader::Reader};

/// The most blocks that a new subscriber is sent, or that are held back for lack of relevant entries.
const MAX_BLOCK_LAG: Height = 64;

struct Subscription {
    shards: Vec<ShardId>,
    sent_height: Height,
    expires_at: Instant,
}

#[derive(Default)]
pub struct Subscriptions {
    subscriptions: BTreeMap<NodeId, Subscription>,
}

impl Subscriptions {
    pub fn units(&self) -> impl Iterator<Item = NodeId> {
        self.subscriptions.keys().copied()
    }

    pub fn renew_subscription(
        &mut self,
        context: &mut Context,
        reader: &Reader,
        unit: NodeId,
        shards: Vec<ShardId>,
        after_height: Height,
    ) {
        let sent_height = match self.subscriptions.remove(&unit) {
            _ if shards.is_empty() => return,
            Some(previous) if previous.shards == shards => previous.sent_height,
            _ if after_height.abs_diff(reader.height()) <= MAX_BLOCK_LAG => after_height,
            _ => reader.height(),
        };
        let mut subscription =
            Subscription { shards, sent_height, expires_at: context.now + SUBSCRIPTION_LEASE };
        subscription.send_feed(context, reader, unit);
        self.subscriptions.insert(unit, subscription);
    }

    pub fn remove_subscription(&mut self, unit: NodeId) {
        self.subscriptions.remove(&unit);
    }

    /// Sends a feed to each subscriber with entries in the newly certified `blocks`.
    pub fn send_feeds(
        &mut self,
        context: &mut Context,
        reader: &Reader,
        blocks: &[Arc<HashedBlock>],
    ) {
        self.subscriptions.retain(|_, subscription| context.now < subscription.expires_at);
        for (unit, subscription) in &mut self.subscriptions {
            let mut digests = blocks.iter().flat_map(|block| &block.header().shard_digests);
            if digests.any(|(shard, _)| subscription.shards.binary_search(shard).is_ok())
                || subscription.sent_height + MAX_BLOCK_LAG <= reader.height()
            {
                subscription.send_feed(context, reader, *unit);
            }
        }
    }
}

impl Subscription {
    /// Sends the unsent blocks that are still in memory. The subscriber requests any others.
    fn send_feed(&mut self, context: &mut Context, reader: &Reader, unit: NodeId) {
        while self.sent_height < reader.height() {
            self.sent_height += 1;
            if reader.log.get_cached_block(self.sent_height).is_some()
                && let Ok(Some(feed)) =
                    reader.read_feed(self.shards.clone(), self.sent_height..=reader.height())
            {
                self.sent_height += feed.blocks.len() as Height - 1;
                context.send(
                    Address::for_node(unit, reader.certificate.vote.lane),
                    Packet::Feed(Box::new(feed)),
                );
            }
        }
    }
}
