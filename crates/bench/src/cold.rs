//! Auctions beside the measured ones, whose first bids find them loaded on no compute unit.

use veract_cluster::Cluster;
use veract_examples::market::{MESSAGES_PER_BID, MODULES, Market};
use veract_protocol::{Body, NodeRole, SecretKey};

use crate::driver::{Request, run_setup};
use crate::network::Network;
use crate::workload::RunIdentity;
use crate::{Fault, LoadOptions, Result};

/// As in the measured market.
const AUCTIONS_PER_BOT: usize = 9;
/// Above the index of every key of the measured workload.
const FIRST_KEY_INDEX: u64 = 1 << 32;
/// More than a bidder can ever have on hold.
const OPENING_BALANCE: u64 = 1 << 48;

/// A second market of the run's operator, with one bidder for each auction.
pub struct ColdAuctions {
    market: Market,
    bidder_keys: Vec<SecretKey>,
    /// The number of bids that each auction has got before the load.
    history_length: u64,
}

impl ColdAuctions {
    /// For the free-space check. A spawn is about twice the size of another message.
    pub fn estimate_message_count(options: &LoadOptions) -> u64 {
        let per_auction = (1 + options.cold_history) * MESSAGES_PER_BID as u64 + 5;
        per_auction * u64::from(options.cold_auctions.unwrap_or(0))
    }

    /// Spawns `count` auctions and settles their earlier bids. Then it restarts every compute unit of
    /// the local cluster, unless the run's fault does.
    pub fn spawn(
        network: &Network,
        identity: &RunIdentity,
        options: &LoadOptions,
        count: usize,
    ) -> Result<Self> {
        let operator = identity.derive_operator_key();
        let cold = Self::plan(identity, count, options.cold_history);
        network.upload_modules(&operator, &MODULES)?;
        run_setup(
            network,
            cold.market.spawns().map(|spawn| Request::from_spawn(spawn, &operator)),
        )?;
        let build_round = |round| (0..count).map(move |index| (index, round));
        let bids = (0..cold.history_length).flat_map(build_round);
        run_setup(network, bids.map(|(index, round)| cold.build_bid(index, round, 0)))?;
        if options.fault == Some(Fault::KillAll) {
            return Ok(cold);
        }
        let cluster = network.cluster.as_ref().expect("the options require a local cluster");
        let mut units = cluster.nodes();
        units.retain(|node| node.role == NodeRole::Compute);
        cluster.stop_nodes(&units)?;
        cluster.start_all_nodes()?;
        cluster.wait_until_ready(Cluster::DEFAULT_READY_TIMEOUT)?;
        Ok(cold)
    }

    fn plan(identity: &RunIdentity, count: usize, history_length: u64) -> Self {
        let mut random = identity.derive_random("cold placement");
        let mut choose_shard = || identity.choose_shard(&mut random);
        let mut market = Market::new(identity.derive_operator_key().public_key());
        let bidder_keys = Vec::from_iter(
            (0..count as u64).map(|index| identity.derive_key(FIRST_KEY_INDEX + index)),
        );
        for key in &bidder_keys {
            market.add_escrow(choose_shard(), key.public_key(), OPENING_BALANCE);
        }
        // A bot's id covers its predecessor. Without one, the first could be the measured market's.
        market.bots.push(market.escrows[0].spawn.clone());
        for _ in 0..=count.div_ceil(AUCTIONS_PER_BOT) {
            market.add_bot(choose_shard());
        }
        market.bots.remove(0);
        for index in 0..count {
            let seller = market.escrows[count - 1 - index].spawn.process;
            // The first bot only receives index updates.
            let bot = market.bots[1 + index % (market.bots.len() - 1)].process;
            market.add_auction(choose_shard(), seller, bot, None);
        }
        Self { market, bidder_keys, history_length }
    }

    pub fn generate_requests(
        &self,
        start_us: u64,
        period_us: u64,
    ) -> impl Iterator<Item = Request<'_>> {
        let count = self.bidder_keys.len();
        let get_offset_us = move |index| start_us + period_us * index as u64 / count as u64;
        (0..count)
            .map(move |index| self.build_bid(index, self.history_length, get_offset_us(index)))
    }

    /// Returns the bid that follows `round` lower ones at the auction `index`.
    fn build_bid(&self, index: usize, round: u64, offset_us: u64) -> Request<'_> {
        Request {
            offset_us,
            sender: &self.bidder_keys[index],
            target: self.market.auctions[index].spawn.process,
            nonce: round,
            body: Body::from_payload(self.market.escrows[index].encode_bid(round + 1)),
            is_hot: false,
        }
    }
}
