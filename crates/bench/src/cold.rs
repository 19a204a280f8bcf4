//! Auctions beside the measured ones, whose first bids find them loaded on no compute unit.

use veract_cluster::Cluster;
use veract_examples::market::{MESSAGES_PER_BID, MODULES, Market};
use veract_protocol::{Body, NodeRole, SecretKey};

use crate::Result;
use crate::driver::{Request, run_setup};
use crate::network::Network;
use crate::workload::RunIdentity;

/// As in the measured market.
const AUCTIONS_PER_BOT: usize = 9;
/// Above the index of every key of the measured workload.
const FIRST_KEY_INDEX: u64 = 1 << 32;
const BID_AMOUNT: u64 = 1;

/// A second market of the run's operator, with one bidder for each auction.
pub struct ColdAuctions {
    market: Market,
    bidder_keys: Vec<SecretKey>,
}

impl ColdAuctions {
    /// For the free-space check. A spawn is about twice the size of another message.
    pub const MESSAGES_PER_AUCTION: u64 = MESSAGES_PER_BID as u64 + 5;

    /// Spawns `count` auctions, and then restarts every compute unit of the local cluster.
    pub fn spawn(network: &Network, identity: &RunIdentity, count: usize) -> Result<Self> {
        let (operator, cold) = (identity.derive_operator_key(), Self::plan(identity, count));
        network.upload_modules(&operator, &MODULES)?;
        run_setup(
            network,
            cold.market.spawns().map(|spawn| Request::from_spawn(spawn, &operator)),
        )?;
        let cluster = network.cluster.as_ref().expect("the options require a local cluster");
        let mut units = cluster.nodes();
        units.retain(|node| node.role == NodeRole::Compute);
        cluster.stop_nodes(&units)?;
        cluster.start_all_nodes()?;
        cluster.wait_until_ready(Cluster::DEFAULT_READY_TIMEOUT)?;
        Ok(cold)
    }

    fn plan(identity: &RunIdentity, count: usize) -> Self {
        let mut random = identity.derive_random("cold placement");
        let mut choose_shard = || identity.choose_shard(&mut random);
        let mut market = Market::new(identity.derive_operator_key().public_key());
        let bidder_keys = Vec::from_iter(
            (0..count as u64).map(|index| identity.derive_key(FIRST_KEY_INDEX + index)),
        );
        for key in &bidder_keys {
            market.add_escrow(choose_shard(), key.public_key(), BID_AMOUNT);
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
        Self { market, bidder_keys }
    }

    pub fn generate_requests(
        &self,
        start_us: u64,
        period_us: u64,
    ) -> impl Iterator<Item = Request<'_>> {
        let count = self.bidder_keys.len();
        (0..count).map(move |index| Request {
            offset_us: start_us + period_us * index as u64 / count as u64,
            sender: &self.bidder_keys[index],
            target: self.market.auctions[index].spawn.process,
            nonce: 0,
            body: Body::from_payload(self.market.escrows[index].encode_bid(BID_AMOUNT)),
            is_hot: false,
        })
    }
}
