//! Follows the auctions that report to it, keeps a moving price and publishes it to another bot.
//!
//! Prices are advisory: no decision about a bid or about funds depends on them, so the bot accepts
//! reports from any process.

use veract_example_messages::auction::AuctionMessage;
use veract_example_messages::escrow::EscrowMessage;
use veract_example_messages::guest::send_encoded;
use veract_example_messages::price_bot::{BotInit, BotMessage, BotStatus};
use veract_example_messages::{STATUS_QUERY, decode_payload, encode_payload};
use veract_guest::{Context, Process, ProcessId, Result, export_process};

/// A new sample has a weight of one in this many.
const SMOOTHING_DIVISOR: u64 = 8;

struct PriceBot {
    subscriber: ProcessId,
    status: BotStatus,
}

impl Process for PriceBot {
    fn init(context: &Context, payload: &[u8]) -> Result<Self> {
        let BotInit { subscriber } = decode_payload(payload)?;
        Ok(Self {
            subscriber: subscriber.map_or(context.process, ProcessId),
            status: BotStatus::default(),
        })
    }

    fn handle_message(&mut self, context: &Context, payload: &[u8]) -> Result {
        let sender = context.sender.require_process()?;
        let status = &mut self.status;
        match decode_payload(payload)? {
            BotMessage::QuoteRequest { request_id } => {
                status.quote_count += 1;
                send_encoded(
                    context,
                    sender,
                    AuctionMessage::Quote { request_id, price: status.moving_price },
                );
            }
            BotMessage::PriceUpdate { price, escrow } => {
                add_sample(&mut status.moving_price, &mut status.price_update_count, price);
                let update = BotMessage::IndexUpdate { moving_price: status.moving_price, escrow };
                send_encoded(context, self.subscriber, update);
            }
            BotMessage::IndexUpdate { moving_price, escrow } => {
                add_sample(&mut status.index, &mut status.index_update_count, moving_price);
                send_encoded(context, escrow, EscrowMessage::Valuation { index: status.index });
            }
        }
        Ok(())
    }

    fn handle_query(&self, context: &Context, payload: &[u8]) -> Result {
        if payload == STATUS_QUERY {
            context.write_output(encode_payload(&self.status));
        } else {
            let BotStatus { moving_price, index, .. } = self.status;
            context.write_output(format!(r#"{{"moving_price":{moving_price},"index":{index}}}"#));
        }
        Ok(())
    }
}

/// Updates an exponential moving average that starts at its first sample.
fn add_sample(average: &mut u64, sample_count: &mut u64, sample: u64) {
    let divisor = if *sample_count == 0 { 1 } else { SMOOTHING_DIVISOR };
    let step = sample.abs_diff(*average).div_ceil(divisor);
    *average = if sample > *average { *average + step } else { *average - step };
    *sample_count += 1;
}

export_process!(PriceBot);

veract_guest::export_interface! {
    init: BotInit,
    message: BotMessage,
    query: veract_example_messages::StatusQuery,
    answers: { "Status": BotStatus },
}
