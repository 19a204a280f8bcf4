//! A small market in a harness.

use veract_examples::market::{MODULES, Market, MarketSnapshot, STATUS_QUERY};
use veract_examples::{ExampleModule, PlannedSpawn};
use veract_harness::{Harness, derive_public_key};
use veract_protocol::{Outcome, PublicKey, SECOND, ShardId, Status};

pub const BALANCE: u64 = 1_000;
pub const AUCTION_DURATION_US: u64 = 60 * SECOND;
pub const AUCTION_COUNT: usize = 3;
pub const ESCROW_COUNT: usize = 5;
pub const SELLER: usize = 0;
pub const ALICE: usize = 1;
pub const BOB: usize = 2;

pub fn create_harness(modules: &[&ExampleModule]) -> Harness {
    let harness = Harness::new().unwrap();
    for module in modules {
        assert_eq!(harness.load_module(module.bytes).unwrap(), module.hash());
    }
    harness
}

pub fn execute_spawn(harness: &mut Harness, spawn: &PlannedSpawn) {
    let creator = spawn.body.spawn().unwrap().owner;
    let result =
        harness.submit_body(creator, spawn.process, spawn.nonce, spawn.body.clone()).unwrap();
    assert_eq!(result.outcome.status, Status::Success, "{result:?}");
}

pub fn derive_participant_key(index: usize) -> PublicKey {
    derive_public_key(&format!("participant {index}"))
}

#[track_caller]
pub fn assert_aborted(outcome: &Outcome, expected_text: &str) {
    assert_eq!(outcome.status, Status::Aborted, "{outcome:?}");
    assert!(String::from_utf8_lossy(&outcome.output).contains(expected_text), "{outcome:?}");
}

pub struct TestMarket {
    pub harness: Harness,
    pub market: Market,
}

impl TestMarket {
    pub fn new() -> Self {
        Self::spawn_in(create_harness(&MODULES), "operator")
    }

    pub fn spawn_in(mut harness: Harness, operator_name: &str) -> Self {
        let mut market = Market::new(derive_public_key(operator_name));
        for index in 0..ESCROW_COUNT {
            market.add_escrow(ShardId(index as u16), derive_participant_key(index), BALANCE);
        }
        let [_, bot] = [10, 11].map(|shard| market.add_bot(ShardId(shard)));
        for index in 0..AUCTION_COUNT {
            let seller = market.escrows[SELLER].spawn.process;
            market.add_auction(
                ShardId(12 + index as u16),
                seller,
                bot,
                Some(harness.time() + AUCTION_DURATION_US),
            );
        }
        market.spawns().for_each(|spawn| execute_spawn(&mut harness, spawn));
        Self { harness, market }
    }

    /// Executes the bid itself, and delivers nothing.
    pub fn submit_bid(&mut self, bidder: usize, auction: usize, amount: u64) -> Outcome {
        let (target, payload) = (
            self.market.auctions[auction].spawn.process,
            self.market.escrows[bidder].encode_bid(amount),
        );
        self.harness.send_message(derive_participant_key(bidder), target, payload).unwrap().outcome
    }

    pub fn take_snapshot(&self) -> MarketSnapshot {
        let query = |spawn: &PlannedSpawn| {
            self.harness.query_process(spawn.process, STATUS_QUERY).unwrap().output
        };
        self.market.decode_snapshot(&self.market.spawns().map(query).collect::<Vec<_>>()).unwrap()
    }

    /// Delivers everything, and asserts that nothing traps and that the invariants hold.
    pub fn settle_and_check(&mut self) -> MarketSnapshot {
        for execution in self.harness.deliver_all().unwrap() {
            assert_eq!(execution.result.outcome.status, Status::Success, "{execution:?}");
        }
        let snapshot = self.take_snapshot();
        assert_eq!(self.market.check_invariants(&snapshot, self.harness.time()), [""; 0]);
        snapshot
    }
}
