//! Payloads that an escrow agent accepts and returns.

use postcard_schema::Schema;
use serde::{Deserialize, Serialize};

use crate::MarketModules;
use crate::auction::{Listing, RequestId};

/// The init payload. The key that spawns the agent is the market's operator, and issues the balance.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, Schema)]
pub struct EscrowInit {
    pub modules: MarketModules,
    /// The public key of the participant.
    pub owner: [u8; 32],
    pub opening_balance: u64,
}

/// What an auction needs, besides the bidder's key, to derive the id of the bidder's escrow agent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, Schema)]
pub struct Account {
    pub shard: u16,
    pub opening_balance: u64,
}

/// A message to an escrow agent. Numbers are positions on a bid's longest causal chain.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, Schema)]
pub enum EscrowMessage {
    /// (4) Holds `amount` for the sender, which must be the auction of `listing`.
    Reserve { request_id: RequestId, amount: u64, listing: Listing },
    /// (6) Returns `amount` of the sender's hold to the available balance.
    Release { request_id: RequestId, amount: u64 },
    /// Debits `amount` from the sender's hold, when the participant has won.
    Capture { amount: u64 },
    /// Pays the seller. The sender must be the auction of `listing`.
    Credit { amount: u64, listing: Listing },
    /// (10) The price index after the participant's bid. Advisory: it moves no funds.
    Valuation { index: u64 },
    /// The outcome of the participant's bid. Advisory.
    BidderNotice { leading: bool },
    /// The price of the participant's lot after a bid. Advisory.
    SellerNotice { price: u64 },
    /// Undoes a `Capture` whose `Credit` failed. The sender must be the auction of `listing`.
    Refund { amount: u64, listing: Listing },
}

/// The answer to [`crate::STATUS_QUERY`]. Totals are `u128`, so sums of amounts cannot overflow.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize, Schema)]
pub struct EscrowStatus {
    pub available: u128,
    /// The sum of all holds.
    pub held: u128,
    /// The sum of all captures that were not refunded.
    pub spent: u128,
    /// The sum of all credits.
    pub earned: u128,
    pub last_valuation: u64,
    pub last_lot_price: u64,
    pub reserve_count: u64,
    pub decline_count: u64,
    pub release_count: u64,
    pub valuation_count: u64,
    pub bidder_notice_count: u64,
    /// Bidder notices that reported a lead.
    pub lead_count: u64,
    pub seller_notice_count: u64,
}
