//! Set-up, bids and invariants of the example market.
//!
//! 1. Upload [`MODULES`], and describe the processes with a [`Market`].
//! 2. Sign each of [`Market::spawns`] with the operator's key, and wait for the assignments.
//! 3. Send [`Escrow::encode_bid`] payloads to auctions, each signed by the escrow agent's owner.
//! 4. At rest, send [`STATUS_QUERY`] to every process and call [`Market::decode_snapshot`] and
//!    [`Market::check_invariants`].

mod invariants;

pub use invariants::MarketSnapshot;
pub use veract_example_messages::STATUS_QUERY;
use veract_example_messages::auction::{AuctionInit, AuctionMessage, Listing};
use veract_example_messages::escrow::{Account, EscrowInit};
use veract_example_messages::price_bot::BotInit;
use veract_example_messages::{MARKET_SPAWN_NONCE, MarketModules, decode_payload, encode_payload};
use veract_example_messages::{escrow::EscrowMessage, price_bot::BotMessage};
use veract_protocol::{ProcessId, PublicKey, ShardId, Timestamp};

use crate::{AUCTION, ESCROW, ExampleModule, PRICE_BOT, PlannedSpawn};

/// The modules that a market needs.
pub static MODULES: [&ExampleModule; 3] = [&AUCTION, &ESCROW, &PRICE_BOT];
const AUCTION_INDEX: usize = 0;
const ESCROW_INDEX: usize = 1;
const PRICE_BOT_INDEX: usize = 2;

/// The messages that a funded bid on an open auction causes, itself included.
pub const MESSAGES_PER_BID: usize = 12;
/// How many of those lie on the longest causal chain.
pub const BID_CASCADE_DEPTH: usize = 10;
/// How many of those go to the auction.
pub const AUCTION_SLOTS_PER_BID: usize = 4;

/// An escrow agent.
#[derive(Clone, Debug)]
pub struct Escrow {
    pub spawn: PlannedSpawn,
    pub opening_balance: u64,
}

impl Escrow {
    /// Encodes a bid that this agent funds. It is valid at every auction of the market.
    pub fn encode_bid(&self, amount: u64) -> Vec<u8> {
        let account =
            Account { shard: self.spawn.process.shard().0, opening_balance: self.opening_balance };
        encode_payload(&AuctionMessage::Bid { amount, account })
    }
}

/// An auction.
#[derive(Clone, Debug)]
pub struct Auction {
    pub spawn: PlannedSpawn,
    /// The escrow agent that is paid at the close.
    pub seller: ProcessId,
    pub deadline: Option<Timestamp>,
}

/// The processes that one operator key spawns.
#[derive(Clone, Debug)]
pub struct Market {
    pub operator: PublicKey,
    /// [`MODULES`], or another implementation of each.
    pub modules: [&'static ExampleModule; 3],
    pub escrows: Vec<Escrow>,
    pub bots: Vec<PlannedSpawn>,
    pub auctions: Vec<Auction>,
}

impl Market {
    /// Creates a market with no processes.
    pub fn new(operator: PublicKey) -> Self {
        Self::with_modules(operator, MODULES)
    }

    /// Like [`Self::new`], with `modules` in the place of [`MODULES`].
    pub fn with_modules(operator: PublicKey, modules: [&'static ExampleModule; 3]) -> Self {
        Self { operator, modules, escrows: Vec::new(), bots: Vec::new(), auctions: Vec::new() }
    }

    /// Adds the escrow agent of `owner`, who must not have one yet.
    pub fn add_escrow(
        &mut self,
        shard: ShardId,
        owner: PublicKey,
        opening_balance: u64,
    ) -> ProcessId {
        let init =
            EscrowInit { modules: self.get_module_hashes(), owner: owner.0, opening_balance };
        let spawn = PlannedSpawn::new(
            self.modules[ESCROW_INDEX],
            self.operator,
            shard,
            MARKET_SPAWN_NONCE,
            encode_payload(&init),
        );
        self.escrows.push_mut(Escrow { spawn, opening_balance }).spawn.process
    }

    /// Adds a price bot that publishes to the previously added bot. The first publishes to itself.
    pub fn add_bot(&mut self, shard: ShardId) -> ProcessId {
        let init = BotInit { subscriber: self.bots.last().map(|bot| bot.process.0) };
        let nonce = self.bots.len() as u64;
        self.bots
            .push_mut(PlannedSpawn::new(
                self.modules[PRICE_BOT_INDEX],
                self.operator,
                shard,
                nonce,
                encode_payload(&init),
            ))
            .process
    }

    /// Adds an auction. `seller` is an escrow agent, and `price_bot` a bot, of this market.
    pub fn add_auction(
        &mut self,
        shard: ShardId,
        seller: ProcessId,
        price_bot: ProcessId,
        deadline: Option<Timestamp>,
    ) -> ProcessId {
        let lot_number = self.auctions.len() as u32;
        let listing =
            Listing { lot_number, seller: seller.0, price_bot: price_bot.0, deadline_us: deadline };
        let init = AuctionInit { modules: self.get_module_hashes(), listing };
        let spawn = PlannedSpawn::new(
            self.modules[AUCTION_INDEX],
            self.operator,
            shard,
            MARKET_SPAWN_NONCE,
            encode_payload(&init),
        );
        self.auctions.push_mut(Auction { spawn, seller, deadline }).spawn.process
    }

    /// Every process: escrow agents, then bots, then auctions. They can be spawned in any order.
    pub fn spawns(&self) -> impl Iterator<Item = &PlannedSpawn> {
        let escrows = self.escrows.iter().map(|escrow| &escrow.spawn);
        escrows.chain(&self.bots).chain(self.auctions.iter().map(|auction| &auction.spawn))
    }

    /// Returns the module name of `target` and the name of the message in `payload`, for display.
    /// It takes time linear in the number of processes.
    pub fn describe_message(
        &self,
        target: ProcessId,
        payload: &[u8],
    ) -> Option<(&'static str, String)> {
        let module = self.spawns().find(|spawn| spawn.process == target)?.body.spawn()?.module;
        let (name, text) = if module == self.modules[AUCTION_INDEX].hash() {
            (AUCTION.name, format!("{:?}", decode_payload::<AuctionMessage>(payload).ok()?))
        } else if module == self.modules[ESCROW_INDEX].hash() {
            (ESCROW.name, format!("{:?}", decode_payload::<EscrowMessage>(payload).ok()?))
        } else {
            (PRICE_BOT.name, format!("{:?}", decode_payload::<BotMessage>(payload).ok()?))
        };
        Some((name, text.split(' ').next()?.to_owned()))
    }

    fn get_module_hashes(&self) -> MarketModules {
        let [auction, escrow] =
            [AUCTION_INDEX, ESCROW_INDEX].map(|index| self.modules[index].hash().0);
        MarketModules { auction, escrow }
    }
}
