//! Payloads that a price bot accepts and returns.

use postcard_schema::Schema;
use serde::{Deserialize, Serialize};

use crate::ProcessBytes;
use crate::auction::RequestId;

/// The init payload.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, Schema)]
pub struct BotInit {
    /// The bot that receives this bot's moving price. Without one, the bot sends it to itself.
    pub subscriber: Option<ProcessBytes>,
}

/// A message to a price bot. Numbers are positions on a bid's longest causal chain.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, Schema)]
pub enum BotMessage {
    /// (2) Asks for the moving price.
    QuoteRequest { request_id: RequestId },
    /// (8) An auction's price after a bid by the owner of `escrow`.
    PriceUpdate { price: u64, escrow: ProcessBytes },
    /// (9) Another bot's moving price after that bid.
    IndexUpdate { moving_price: u64, escrow: ProcessBytes },
}

/// The answer to [`crate::STATUS_QUERY`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, Schema)]
pub struct BotStatus {
    /// The exponential moving average of the prices of this bot's auctions.
    pub moving_price: u64,
    /// The exponential moving average of the moving prices that this bot received.
    pub index: u64,
    pub quote_count: u64,
    pub price_update_count: u64,
    pub index_update_count: u64,
}
