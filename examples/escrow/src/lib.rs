//! Holds one participant's funds.
//!
//! Only an auction of the same market can create a hold or pay in, and an auction can release or
//! capture only its own hold. The auction code asks for a hold only for a bid that this agent's
//! owner signed, and for that bid's amount.

use std::collections::BTreeMap;

use veract_example_messages::auction::{AuctionMessage, RequestId};
use veract_example_messages::escrow::{EscrowInit, EscrowMessage, EscrowStatus};
use veract_example_messages::guest::{Market, send_encoded};
use veract_example_messages::{STATUS_QUERY, decode_payload, encode_payload};
use veract_guest::{Context, Process, ProcessId, Result, bail, ensure, export_process};

struct Escrow {
    market: Market,
    /// The amount held for each auction. Values are positive and sum to `status.held`.
    holds: BTreeMap<ProcessId, u128>,
    status: EscrowStatus,
}

impl Process for Escrow {
    fn init(context: &Context, payload: &[u8]) -> Result<Self> {
        // The owner is not stored: it is part of this process's id, which auctions derive.
        let EscrowInit { modules, opening_balance, owner: _ } = decode_payload(payload)?;
        Ok(Self {
            market: Market { operator: context.sender.require_key()?, modules },
            holds: BTreeMap::new(),
            status: EscrowStatus { available: opening_balance.into(), ..EscrowStatus::default() },
        })
    }

    fn handle_message(&mut self, context: &Context, payload: &[u8]) -> Result {
        let sender = context.sender.require_process()?;
        match decode_payload(payload)? {
            EscrowMessage::Reserve { request_id, amount, listing } => {
                // An existing hold shows that the sender has been authenticated before.
                if !self.holds.contains_key(&sender) {
                    self.market.authenticate_auction(sender, listing)?;
                }
                send_encoded(
                    context,
                    sender,
                    self.reserve_funds(sender, request_id, amount.into()),
                );
            }
            EscrowMessage::Release { request_id, amount } => {
                self.reduce_hold(sender, amount.into())?;
                self.status.available += u128::from(amount);
                self.status.release_count += 1;
                send_encoded(context, sender, AuctionMessage::Released { request_id });
            }
            EscrowMessage::Capture { amount } => {
                self.reduce_hold(sender, amount.into())?;
                self.status.spent += u128::from(amount);
            }
            EscrowMessage::Credit { amount, listing } => {
                self.market.authenticate_auction(sender, listing)?;
                self.status.available += u128::from(amount);
                self.status.earned += u128::from(amount);
            }
            EscrowMessage::Refund { amount, listing } => {
                self.market.authenticate_auction(sender, listing)?;
                self.status.available += u128::from(amount);
                self.status.spent -= u128::from(amount);
            }
            EscrowMessage::Valuation { index } => {
                self.status.last_valuation = index;
                self.status.valuation_count += 1;
            }
            EscrowMessage::BidderNotice { leading } => {
                self.status.lead_count += u64::from(leading);
                self.status.bidder_notice_count += 1;
            }
            EscrowMessage::SellerNotice { price } => {
                self.status.last_lot_price = price;
                self.status.seller_notice_count += 1;
            }
        }
        Ok(())
    }

    fn handle_query(&self, context: &Context, payload: &[u8]) -> Result {
        if payload == STATUS_QUERY {
            context.write_output(encode_payload(&self.status));
        } else {
            let EscrowStatus { available, held, spent, earned, .. } = self.status;
            context.write_output(format!(
                r#"{{"available":{available},"held":{held},"spent":{spent},"earned":{earned}}}"#
            ));
        }
        Ok(())
    }
}

impl Escrow {
    /// Moves `amount` into the hold of `auction` if it is available, and returns the reply.
    fn reserve_funds(
        &mut self,
        auction: ProcessId,
        request_id: RequestId,
        amount: u128,
    ) -> AuctionMessage {
        if amount > self.status.available {
            self.status.decline_count += 1;
            return AuctionMessage::Declined { request_id };
        }
        self.status.available -= amount;
        self.status.held += amount;
        self.status.reserve_count += 1;
        *self.holds.entry(auction).or_default() += amount;
        AuctionMessage::Reserved { request_id }
    }

    fn reduce_hold(&mut self, auction: ProcessId, amount: u128) -> Result {
        let Some(hold) = self.holds.get_mut(&auction) else {
            bail!("sender {auction} has no hold at this escrow agent");
        };
        ensure!(amount <= *hold, "amount {amount} exceeds the sender's hold of {hold}");
        *hold -= amount;
        if *hold == 0 {
            self.holds.remove(&auction);
        }
        self.status.held -= amount;
        Ok(())
    }
}

export_process!(Escrow);

veract_guest::export_interface! {
    init: EscrowInit,
    message: EscrowMessage,
    query: veract_example_messages::StatusQuery,
    answers: { "Status": EscrowStatus },
}
