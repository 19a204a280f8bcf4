//! Payloads that an auction accepts and returns.

use postcard_schema::Schema;
use serde::{Deserialize, Serialize};

use crate::escrow::Account;
use crate::{MarketModules, ProcessBytes};

/// How long a closed auction waits for bids in flight before it pays the seller. A bid that names
/// an escrow agent that was never spawned gets no reply, and must not block the payment.
pub const CLOSE_TIMEOUT_US: u64 = 600_000_000;

/// The first byte of the query for one page of bid history. The encoded `u32` page index follows.
/// The answer is the encoded `u64` amounts of that page in slot order, or empty past the last page.
pub const HISTORY_QUERY_TAG: u8 = 1;

/// The binary queries of an auction, which encode as [`crate::STATUS_QUERY`] and [`HISTORY_QUERY_TAG`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, Schema)]
pub enum AuctionQuery {
    Status,
    History { page_index: u32 },
}

/// Identifies a bid in flight within its auction. It is reused once the bid completes.
pub type RequestId = u32;

/// The init payload.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, Schema)]
pub struct AuctionInit {
    pub modules: MarketModules,
    pub listing: Listing,
}

/// What distinguishes the auctions of one market. It is also the auction's credential: with it, an
/// escrow agent can derive the auction's id and compare that with the sender.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, Schema)]
pub struct Listing {
    pub lot_number: u32,
    /// The escrow agent that is paid at the close.
    pub seller: ProcessBytes,
    pub price_bot: ProcessBytes,
    /// The first timestamp at which bids are rejected.
    pub deadline_us: Option<u64>,
}

/// A message to an auction. Numbers are positions on a bid's longest causal chain.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, Schema)]
pub enum AuctionMessage {
    /// (1) A bid, signed by the owner of `account`.
    Bid { amount: u64, account: Account },
    /// (3) The price bot's current price.
    Quote { request_id: RequestId, price: u64 },
    /// (5) The bidder's escrow agent holds the amount.
    Reserved { request_id: RequestId },
    /// (5) The bidder's available balance is below the amount. The cascade ends here.
    Declined { request_id: RequestId },
    /// (7) The loser's escrow agent released its hold.
    Released { request_id: RequestId },
}

/// The life cycle of an auction. It only moves forward.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize, Schema)]
pub enum Phase {
    #[default]
    Open,
    /// The deadline has passed, and earlier bids are still in flight.
    Closing,
    /// The leader, if any, has paid the seller.
    Closed,
}

/// A bid that an open auction received.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, Schema)]
pub struct PlacedBid {
    pub escrow: ProcessBytes,
    pub amount: u64,
    pub slot: u64,
}

/// The answer to [`crate::STATUS_QUERY`].
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, Schema)]
pub struct AuctionStatus {
    pub phase: Phase,
    /// The highest funded bid; of equal ones, that with the lowest slot.
    pub leader: Option<PlacedBid>,
    pub last_quote: u64,
    /// Bids received while open.
    pub bid_count: u64,
    /// Bids whose amount was reserved.
    pub funded_count: u64,
    /// Bids that took the lead.
    pub accepted_count: u64,
    /// Bids whose escrow agent lacked the funds.
    pub declined_count: u64,
    /// Bids received at or after the deadline.
    pub late_count: u64,
    /// Bids that await a reply.
    pub pending_count: u32,
}
