//! An ascending auction. The highest funded bid leads, and the lower slot wins a tie.
//!
//! Any number of bids can be in flight. Each is compared with the leader when its funds are
//! reserved, by amount and slot, so the final leader does not depend on the order of the replies.

mod history;

use std::cmp::Reverse;
use std::time::Duration;

use slab::Slab;
use veract_example_messages::auction::{
    AuctionInit, AuctionMessage, AuctionStatus, CLOSE_TIMEOUT_US, HISTORY_QUERY_TAG, Listing,
    Phase, PlacedBid, RequestId,
};
use veract_example_messages::escrow::{Account, EscrowMessage};
use veract_example_messages::guest::{Market, send_encoded};
use veract_example_messages::price_bot::BotMessage;
use veract_example_messages::{ProcessBytes, STATUS_QUERY, decode_payload, encode_payload};
use veract_guest::{Context, Deadline, Process, Reply, Result, bail, ensure, export_process};

use crate::history::History;

struct Auction {
    market: Market,
    listing: Listing,
    status: AuctionStatus,
    /// Indexed by `RequestId`. Its length is `status.pending_count`.
    pending_bids: Slab<PendingBid>,
    history: History,
}

/// A bid in flight, and the only reply that may advance it.
struct PendingBid {
    bid: PlacedBid,
    stage: Stage,
    expected_sender: ProcessBytes,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Stage {
    Quote,
    Reserve,
    Release,
}

impl Process for Auction {
    fn init(context: &Context, payload: &[u8]) -> Result<Self> {
        let AuctionInit { modules, listing } = decode_payload(payload)?;
        if let Some(deadline_us) = listing.deadline_us {
            context.set_timer(Deadline::from_unix_micros(deadline_us));
        }
        Ok(Self {
            market: Market { operator: context.sender.require_key()?, modules },
            listing,
            status: AuctionStatus::default(),
            pending_bids: Slab::new(),
            history: History::default(),
        })
    }

    fn handle_message(&mut self, context: &Context, payload: &[u8]) -> Result {
        match decode_payload(payload)? {
            AuctionMessage::Bid { amount, account } => self.handle_bid(context, amount, account),
            AuctionMessage::Quote { request_id, price } => {
                self.handle_quote(context, request_id, price)
            }
            AuctionMessage::Reserved { request_id } => self.handle_reserved(context, request_id),
            AuctionMessage::Declined { request_id } => self.handle_declined(context, request_id),
            AuctionMessage::Released { request_id } => self.handle_released(context, request_id),
        }
    }

    fn handle_timer(&mut self, context: &Context) -> Result {
        if self.status.phase == Phase::Open && !self.pending_bids.is_empty() {
            self.status.phase = Phase::Closing;
            context.set_timer(Duration::from_micros(CLOSE_TIMEOUT_US));
        } else {
            self.pay_seller(context);
        }
        Ok(())
    }

    /// Only the seller's `Credit` requests a reply, and only if it fails.
    fn handle_reply(&mut self, context: &Context, _reply: Reply) -> Result {
        if let Some(PlacedBid { escrow, amount, .. }) = self.status.leader.take() {
            send_encoded(context, escrow, EscrowMessage::Refund { amount, listing: self.listing });
            context.write_output("refunded");
        }
        Ok(())
    }

    fn handle_query(&self, context: &Context, payload: &[u8]) -> Result {
        match payload {
            STATUS_QUERY => context.write_output(encode_payload(&self.status)),
            [HISTORY_QUERY_TAG, index @ ..] => {
                context.write_output(self.history.get_page(decode_payload::<u32>(index)? as usize));
            }
            _ => context.write_output(self.format_status()),
        }
        Ok(())
    }
}

impl Auction {
    fn handle_bid(&mut self, context: &Context, amount: u64, account: Account) -> Result {
        let bidder = context.sender.require_key()?;
        ensure!(amount > 0, "bid amount must be at least 1");
        if self.status.phase != Phase::Open {
            self.status.late_count += 1;
            context.write_output("closed");
            return Ok(());
        }
        // Deriving the id from the signer's key is what ties the funds to the owner's authority.
        let escrow = self.market.derive_escrow_id(bidder, account).0;
        let request_id = self.pending_bids.insert(PendingBid {
            bid: PlacedBid { escrow, amount, slot: context.slot },
            stage: Stage::Quote,
            expected_sender: self.listing.price_bot,
        }) as RequestId;
        self.status.bid_count += 1;
        self.status.pending_count += 1;
        self.history.append_amount(amount);
        send_encoded(context, self.listing.price_bot, BotMessage::QuoteRequest { request_id });
        Ok(())
    }

    fn handle_quote(&mut self, context: &Context, request_id: RequestId, price: u64) -> Result {
        let bid = self.match_reply(context, request_id, Stage::Quote)?;
        self.status.last_quote = price;
        self.expect_reply(request_id, Stage::Reserve, bid.escrow);
        let reserve =
            EscrowMessage::Reserve { request_id, amount: bid.amount, listing: self.listing };
        send_encoded(context, bid.escrow, reserve);
        Ok(())
    }

    fn handle_reserved(&mut self, context: &Context, request_id: RequestId) -> Result {
        let bid = self.match_reply(context, request_id, Stage::Reserve)?;
        let rank = |bid: PlacedBid| (bid.amount, Reverse(bid.slot));
        let leading = self.status.phase != Phase::Closed
            && self.status.leader.is_none_or(|leader| rank(bid) > rank(leader));
        let loser = if leading {
            // The first leader displaces nobody. It releases 0, so all bids take the same path.
            self.status.leader.replace(bid).unwrap_or(PlacedBid { amount: 0, ..bid })
        } else {
            bid
        };
        self.status.funded_count += 1;
        self.status.accepted_count += u64::from(leading);
        self.expect_reply(request_id, Stage::Release, loser.escrow);
        send_encoded(
            context,
            loser.escrow,
            EscrowMessage::Release { request_id, amount: loser.amount },
        );
        send_encoded(context, bid.escrow, EscrowMessage::BidderNotice { leading });
        send_encoded(
            context,
            self.listing.seller,
            EscrowMessage::SellerNotice { price: self.get_price() },
        );
        context.write_output(if leading { "leading" } else { "outbid" });
        Ok(())
    }

    fn handle_declined(&mut self, context: &Context, request_id: RequestId) -> Result {
        self.match_reply(context, request_id, Stage::Reserve)?;
        self.status.declined_count += 1;
        context.write_output("unfunded");
        self.complete_bid(context, request_id);
        Ok(())
    }

    fn handle_released(&mut self, context: &Context, request_id: RequestId) -> Result {
        let bid = self.match_reply(context, request_id, Stage::Release)?;
        let update = BotMessage::PriceUpdate { price: self.get_price(), escrow: bid.escrow };
        send_encoded(context, self.listing.price_bot, update);
        self.complete_bid(context, request_id);
        Ok(())
    }

    /// Returns the bid that awaits a `stage` reply from the current sender.
    fn match_reply(
        &self,
        context: &Context,
        request_id: RequestId,
        stage: Stage,
    ) -> Result<PlacedBid> {
        let sender = context.sender.require_process()?;
        match self.pending_bids.get(request_id as usize) {
            Some(pending) if pending.stage == stage && pending.expected_sender == sender.0 => {
                Ok(pending.bid)
            }
            _ => bail!("request {request_id} expects no {stage:?} reply from sender {sender}"),
        }
    }

    fn expect_reply(&mut self, request_id: RequestId, stage: Stage, sender: ProcessBytes) {
        let pending = &mut self.pending_bids[request_id as usize];
        pending.stage = stage;
        pending.expected_sender = sender;
    }

    fn complete_bid(&mut self, context: &Context, request_id: RequestId) {
        self.pending_bids.remove(request_id as usize);
        self.status.pending_count -= 1;
        if self.status.phase == Phase::Closing && self.pending_bids.is_empty() {
            context.clear_timer();
            self.pay_seller(context);
        }
    }

    /// Runs once. The debit and the credit share an outbox, so both are delivered exactly once.
    /// If the seller's agent is missing or refuses the credit, the lot stays unsold and the winner is refunded.
    fn pay_seller(&mut self, context: &Context) {
        self.status.phase = Phase::Closed;
        if let Some(PlacedBid { escrow, amount, .. }) = self.status.leader {
            send_encoded(context, escrow, EscrowMessage::Capture { amount });
            send_encoded(
                context,
                self.listing.seller,
                EscrowMessage::Credit { amount, listing: self.listing },
            );
            context.request_failure_reply([]);
        }
    }

    fn get_price(&self) -> u64 {
        self.status.leader.map_or(0, |leader| leader.amount)
    }

    fn format_status(&self) -> String {
        let AuctionStatus { phase, leader, bid_count, .. } = &self.status;
        let leader = match leader {
            Some(leader) => format!("\"{}\"", veract_guest::ProcessId(leader.escrow)),
            None => "null".to_owned(),
        };
        let price = self.get_price();
        format!(
            r#"{{"phase":"{phase:?}","price":{price},"leader":{leader},"bid_count":{bid_count}}}"#
        )
    }
}

export_process!(Auction);

veract_guest::export_interface! {
    init: AuctionInit,
    message: AuctionMessage,
    query: veract_example_messages::auction::AuctionQuery,
    answers: { "Status": AuctionStatus },
}
