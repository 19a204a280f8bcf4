//! The rules of the auction, and the invariant checker.

use std::collections::HashMap;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use veract_examples::market::{
    AUCTION_SLOTS_PER_BID, BID_CASCADE_DEPTH, MESSAGES_PER_BID, MODULES, MarketSnapshot,
};
use veract_examples::messages::auction::{CLOSE_TIMEOUT_US, HISTORY_QUERY_TAG, Phase};
use veract_examples::messages::encode_payload;
use veract_protocol::{Entry, EntryFlags, HashedEntry, Message};

use crate::support::*;

#[test]
fn first_winning_and_losing_bids_each_cause_twelve_messages_over_ten_hops() {
    let mut test = TestMarket::new();
    for (bidder, amount) in [(ALICE, 500), (BOB, 600), (ALICE, 550)] {
        test.submit_bid(bidder, 0, amount);
        let (mut depths, mut targets, mut payload_bytes) = (HashMap::new(), Vec::new(), 0);
        let mut snapshot = test.take_snapshot();
        while let Some(execution) = test.harness.deliver_next().unwrap() {
            let previous_snapshot = std::mem::replace(&mut snapshot, test.take_snapshot());
            // A quote advances the pending bid's stage, which the status does not show.
            let is_quote = targets.len() == 1;
            assert!(is_quote || snapshot != previous_snapshot, "no state change in {execution:?}");
            let depth = depths.get(&execution.result.message_id).copied().unwrap_or(2);
            depths.extend(execution.result.outbox.iter().map(|(_, child)| (*child, depth + 1)));
            targets.push(execution.result.process);
            payload_bytes += execution.message.payload().len();
        }
        assert_eq!(1 + targets.len(), MESSAGES_PER_BID);
        assert_eq!(depths.into_values().max(), Some(BID_CASCADE_DEPTH));
        assert!(payload_bytes / targets.len() < 20, "{payload_bytes} payload bytes");
    }
    let auction = test.harness.get_process(test.market.auctions[0].spawn.process).unwrap();
    assert_eq!(auction.slot() as usize, 1 + 3 * AUCTION_SLOTS_PER_BID);
    let snapshot = test.settle_and_check();
    assert_eq!([ALICE, BOB].map(|index| snapshot.escrows[index].held), [0, 600]);
    for spawn in test.market.spawns() {
        assert_eq!(test.harness.get_process(spawn.process).unwrap().memory_bytes(), 64 << 10);
    }
}

#[test]
fn unfunded_and_zero_bids_do_not_lead() {
    let mut test = TestMarket::new();
    test.submit_bid(ALICE, 0, BALANCE);
    test.submit_bid(ALICE, 1, 1);
    test.submit_bid(BOB, 0, u64::MAX);
    assert_aborted(&test.submit_bid(BOB, 1, 0), "at least 1");
    let auctions = test.settle_and_check().auctions;
    assert_eq!((auctions[0].leader.unwrap().amount, auctions[0].declined_count), (BALANCE, 1));
    assert_eq!((auctions[1].leader, auctions[1].declined_count), (None, 1));
}

#[test]
fn bid_in_flight_at_the_deadline_wins_and_the_seller_is_paid_once() {
    let mut test = TestMarket::new();
    test.submit_bid(ALICE, 0, 100);
    test.harness.advance_time(AUCTION_DURATION_US - 1).unwrap();
    test.submit_bid(BOB, 0, 200);
    test.harness.skip_time(1);
    assert_eq!(test.submit_bid(ALICE, 0, 300).output, "closed");
    assert_eq!(test.take_snapshot().auctions[0].phase, Phase::Closing);
    let snapshot = test.settle_and_check();
    assert_eq!(
        [SELLER, ALICE, BOB].map(|index| snapshot.escrows[index].available),
        [1_200, 1_000, 800]
    );
    test.harness.advance_time(2 * CLOSE_TIMEOUT_US).unwrap();
    assert_eq!(test.settle_and_check(), snapshot);
}

#[test]
fn bid_reserved_after_the_close_timeout_is_refunded() {
    let mut test = TestMarket::new();
    test.submit_bid(ALICE, 0, 100);
    test.settle_and_check();
    test.submit_bid(BOB, 0, 200);
    for delay_us in [AUCTION_DURATION_US, CLOSE_TIMEOUT_US] {
        test.harness.skip_time(delay_us);
        // Any entry fires a due timer.
        test.submit_bid(ALICE, 0, 1);
    }
    let snapshot = test.settle_and_check();
    assert_eq!(
        [SELLER, ALICE, BOB].map(|index| snapshot.escrows[index].available),
        [1_100, 900, 1_000]
    );
}

#[test]
fn highest_bid_with_the_lowest_slot_wins_in_every_delivery_order() {
    let mut harness = create_harness(&MODULES);
    for seed in 0..40 {
        harness.shuffle_deliveries(seed);
        let mut test = TestMarket::spawn_in(harness, &format!("operator {seed}"));
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        // Odd seeds exhaust balances, so that only the invariants are predictable.
        let is_funded = seed % 2 == 0;
        let mut expected_leaders = [None; AUCTION_COUNT];
        for _ in 0..60 {
            let (bidder, auction) =
                (random.random_range(0..ESCROW_COUNT), random.random_range(0..AUCTION_COUNT));
            let amount = random.random_range(1..=if is_funded { 5 } else { BALANCE });
            test.submit_bid(bidder, auction, amount);
            if expected_leaders[auction].is_none_or(|(_, highest_amount)| amount > highest_amount) {
                expected_leaders[auction] =
                    Some((test.market.escrows[bidder].spawn.process.0, amount));
            }
            for _ in 0..random.random_range(0..8) {
                test.harness.deliver_next().unwrap();
            }
        }
        test.harness.skip_time(AUCTION_DURATION_US);
        for (status, expected_leader) in
            test.settle_and_check().auctions.iter().zip(expected_leaders)
        {
            let leader = status.leader.map(|leader| (leader.escrow, leader.amount));
            assert!(!is_funded || leader == expected_leader, "seed {seed}: {status:?}");
        }
        harness = test.harness;
    }
}

#[test]
fn history_keeps_every_amount_and_reaches_16_mib_in_20_million_slots() {
    const BID_COUNT: usize = 50_000;
    let mut test = TestMarket::new();
    let auction = test.market.auctions[0].spawn.process;
    let (bidder, mut expected_history) = (derive_participant_key(ALICE), Vec::new());
    for amount in (1_u64 << 21..).take(BID_COUNT) {
        test.harness
            .send_message(bidder, auction, test.market.escrows[ALICE].encode_bid(amount))
            .unwrap();
        test.harness.deliver_all().unwrap();
        expected_history.extend(encode_payload(&amount));
    }
    let read_page = |index: u32| {
        test.harness
            .query_process(auction, encode_payload(&(HISTORY_QUERY_TAG, index)))
            .unwrap()
            .output
    };
    let history: Vec<u8> =
        (0..).map(read_page).take_while(|page| !page.is_empty()).flatten().collect();
    assert!(history == expected_history);
    assert!(history.len() * (20_000_000 / AUCTION_SLOTS_PER_BID / BID_COUNT) >= 16 << 20);
}

#[test]
fn checker_reports_each_kind_of_violation() {
    let mut test = TestMarket::new();
    test.submit_bid(ALICE, 0, 100);
    let snapshot = test.settle_and_check();
    let assert_violation = |corrupt: fn(&mut MarketSnapshot), time, expected_text: &str| {
        let mut snapshot = snapshot.clone();
        corrupt(&mut snapshot);
        let violations = test.market.check_invariants(&snapshot, time);
        assert!(
            violations.iter().any(|violation| violation.contains(expected_text)),
            "{violations:?}"
        );
    };
    assert_violation(|snapshot| snapshot.escrows[BOB].available += 1, 0, "not conserved");
    assert_violation(
        |snapshot| snapshot.auctions[0].leader = None,
        0,
        "expected Position { held: 0",
    );
    assert_violation(|snapshot| snapshot.auctions[0].phase = Phase::Closed, 0, "earned: 100");
    assert_violation(|snapshot| snapshot.auctions[0].pending_count = 1, 0, "in flight");
    assert_violation(
        |snapshot| snapshot.escrows[ALICE].valuation_count += 1,
        0,
        "2 valuations, expected 1",
    );
    assert_violation(|snapshot| snapshot.bots[0].index_update_count = 0, 0, "0 index updates");
    assert_violation(|_| {}, u64::MAX, "is Open");
    let is_valid = |(count, amount)| {
        test.market.auctions[0].check_bids(&snapshot.auctions[0], count, amount).is_none()
    };
    assert_eq!([(1, 100), (2, 100), (1, 101)].map(is_valid), [true, false, false]);
}

#[test]
fn winner_is_refunded_if_the_seller_is_missing_or_refuses_the_credit() {
    let mut test = TestMarket::new();
    let (bot, deadline) =
        (test.market.bots[1].process, Some(test.harness.time() + AUCTION_DURATION_US));
    for seller in [veract_protocol::ProcessId([0; 24]), bot] {
        test.market.add_auction(veract_protocol::ShardId(0), seller, bot, deadline);
        execute_spawn(&mut test.harness, &test.market.auctions.last().unwrap().spawn);
        test.submit_bid(ALICE, test.market.auctions.len() - 1, 300);
    }
    test.harness.deliver_all().unwrap();
    assert_eq!(test.take_snapshot().escrows[ALICE].held, 600);
    test.harness.advance_time(AUCTION_DURATION_US).unwrap();
    let snapshot = test.take_snapshot();
    let escrow = &snapshot.escrows[ALICE];
    assert_eq!((escrow.available, escrow.held, escrow.spent), (BALANCE.into(), 0, 0));
    assert!(snapshot.auctions.iter().all(|auction| auction.leader.is_none()));
}

#[test]
fn close_timeout_counts_from_the_end_of_a_pause() {
    let mut test = TestMarket::new();
    test.submit_bid(ALICE, 0, 100);
    let mut auction =
        test.harness.get_process(test.market.auctions[0].spawn.process).unwrap().fork();
    test.harness.deliver_next().unwrap();
    let quote = test.harness.deliver_next().unwrap().unwrap().message;
    let vm = veract_vm::Vm::new(&Default::default()).unwrap();
    vm.load_module(veract_examples::AUCTION.bytes).unwrap();
    let mut apply_message = |message, timestamp, is_paused| {
        let (previous, slot) = (auction.log_hash(), auction.slot() + 1);
        let flags =
            EntryFlags::new(veract_protocol::Parameters::default().shard_count, false, is_paused);
        let entry = HashedEntry::new(Entry { previous, slot, timestamp, flags, message });
        vm.apply(&mut auction, &entry).unwrap().deliveries
    };
    let deadline = test.harness.time() + AUCTION_DURATION_US;
    let (_, copy) = apply_message(quote, deadline + 1, true).remove(0);
    let resumed_at = deadline + 2 * CLOSE_TIMEOUT_US;
    apply_message(Message::Delivery(copy), resumed_at, false);
    assert_eq!(auction.timer().unwrap().wake_time, resumed_at + CLOSE_TIMEOUT_US);
}
