//! Builds one auction's long log through the schedulers and storage.

use rand::RngExt;
use veract_examples::market::{
    AUCTION_SLOTS_PER_BID, MESSAGES_PER_BID, MODULES, Market, STATUS_QUERY,
};
use veract_examples::messages::decode_payload;
use veract_protocol::{Body, ProcessId, SECOND, SecretKey, ShardId};

use crate::driver::{Request, run_closed_loop, run_setup};
use crate::network::Network;
use crate::workload::{CLIENT_KEY_COUNT, RunIdentity};
use crate::{Environment, ReplayOptions, Result};

/// From here on an amount takes 4 bytes of bid history, which is 19 MiB at 20 million slots.
const STARTING_PRICE: u64 = 1 << 21;
const SLOTS_PER_BID: u64 = AUCTION_SLOTS_PER_BID as u64;
const BIDS_PER_PROGRESS_REPORT: u64 = 250_000;

/// Returns the number of messages to all processes while the auction reaches `slot_count`.
pub fn count_messages(slot_count: u64) -> u64 {
    slot_count / SLOTS_PER_BID * MESSAGES_PER_BID as u64
}

/// A market with one auction. Two thirds of its messages go to bots and escrow agents in all
/// shards, so the auction's entries are stored between those of others.
pub struct AuctionLog {
    market: Market,
    bidder_keys: Vec<SecretKey>,
    slot_count: u64,
}

impl AuctionLog {
    pub fn build(
        environment: &Environment,
        network: &Network,
        identity: &RunIdentity,
        options: &ReplayOptions,
        shard: ShardId,
    ) -> Result<Self> {
        let log = Self::plan_market(identity, options.slots, shard);
        let operator = identity.derive_operator_key();
        network.upload_modules(&operator, &MODULES)?;
        run_setup(network, log.market.spawns().map(|spawn| Request::from_spawn(spawn, &operator)))?;
        let report_progress = |request: &Request| {
            if request.nonce.is_multiple_of(BIDS_PER_PROGRESS_REPORT) {
                let slot = request.nonce * SLOTS_PER_BID;
                environment.report_progress(format!(
                    "building the log: {slot} of {} slots",
                    options.slots
                ));
            }
        };
        run_closed_loop(
            network,
            log.generate_requests(identity, options.hot_rate).inspect(report_progress),
        )?;
        Ok(log)
    }

    pub fn process(&self) -> ProcessId {
        self.market.auctions[0].spawn.process
    }

    /// Describes the violation unless the committee's state reflects every bid.
    pub fn check_status(&self, network: &Network) -> Result<Option<String>> {
        let answer = network.block_on(network.client.query(self.process(), None, STATUS_QUERY))?;
        let bid_count = self.get_bid_count();
        let highest_amount = if bid_count == 0 { 0 } else { STARTING_PRICE + bid_count };
        Ok(match decode_payload(&answer.value.output) {
            Ok(status) => self.market.auctions[0].check_bids(&status, bid_count, highest_amount),
            Err(error) => Some(format!("the auction has no valid status: {error}")),
        })
    }

    fn plan_market(identity: &RunIdentity, slot_count: u64, shard: ShardId) -> Self {
        let mut random = identity.derive_random("placement");
        let mut market = Market::new(identity.derive_operator_key().public_key());
        let bidder_keys = identity.derive_client_keys(CLIENT_KEY_COUNT);
        for key in &bidder_keys {
            market.add_escrow(identity.choose_shard(&mut random), key.public_key(), u64::MAX);
        }
        let [_, bot] = [(); 2].map(|()| market.add_bot(identity.choose_shard(&mut random)));
        market.add_auction(shard, market.escrows[0].spawn.process, bot, None);
        Self { market, bidder_keys, slot_count }
    }

    /// Slot 1 is the spawn.
    fn get_bid_count(&self) -> u64 {
        (self.slot_count - 1) / SLOTS_PER_BID
    }

    fn generate_requests(
        &self,
        identity: &RunIdentity,
        slots_per_second: Option<u64>,
    ) -> impl Iterator<Item = Request<'_>> + Send {
        let mut random = identity.derive_random("bids");
        // A bid of 0 traps and takes one slot, which pads the log to its exact length.
        let padding = std::iter::repeat_n(0, ((self.slot_count - 1) % SLOTS_PER_BID) as usize);
        let amounts =
            padding.chain((1..=self.get_bid_count()).map(|number| STARTING_PRICE + number));
        (0..).zip(amounts).map(move |(nonce, amount)| {
            let bidder_index = random.random_range(0..self.bidder_keys.len());
            Request {
                offset_us: slots_per_second.map_or(0, |rate| nonce * SLOTS_PER_BID * SECOND / rate),
                sender: &self.bidder_keys[bidder_index],
                target: self.process(),
                nonce,
                body: Body::from_payload(self.market.escrows[bidder_index].encode_bid(amount)),
                is_hot: true,
            }
        })
    }
}
