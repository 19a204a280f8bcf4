//! Only an authorised auction moves funds, and only with the participant's authority.

use veract_examples::market::Market;
use veract_examples::messages::auction::{AuctionInit, AuctionMessage, CLOSE_TIMEOUT_US, Phase};
use veract_examples::messages::escrow::EscrowMessage;
use veract_examples::messages::{decode_payload, encode_payload};
use veract_protocol::{Outcome, ProcessId, ShardId};

use crate::support::*;

/// Sends the rest of its payload to the process id in the first 24 bytes.
const FORWARDER: &str = r#"(module
    (import "veract" "read_payload" (func $read_payload (param i32)))
    (import "veract" "send" (func $send (param i32 i32 i32)))
    (memory (export "memory") 1)
    (func (export "veract_handle") (param $kind i32) (param $length i32)
        (call $read_payload (i32.const 0))
        (call $send (i32.const 0) (i32.const 24) (i32.sub (local.get $length) (i32.const 24)))))"#;

/// Sends `payload` from a process that the operator spawned, but that is not an auction.
fn send_from_other_process(test: &mut TestMarket, target: ProcessId, payload: &[u8]) -> Outcome {
    let module = test.harness.load_module(&wat::parse_str(FORWARDER).unwrap()).unwrap();
    test.harness
        .spawn_process(test.market.operator, module, [&target.0, payload].concat())
        .unwrap();
    test.harness.deliver_all().unwrap().remove(0).result.outcome
}

#[test]
fn only_auctions_move_funds() {
    let mut test = TestMarket::new();
    test.submit_bid(ALICE, 0, 100);
    let snapshot = test.settle_and_check();
    let escrow = test.market.escrows[ALICE].spawn.process;
    let AuctionInit { listing, .. } =
        decode_payload(&test.market.auctions[0].spawn.body.payload).unwrap();
    let cases = [
        (EscrowMessage::Reserve { request_id: 0, amount: 1, listing }, "not an authorised auction"),
        (EscrowMessage::Credit { amount: 1, listing }, "not an authorised auction"),
        (EscrowMessage::Release { request_id: 0, amount: 100 }, "has no hold"),
        (EscrowMessage::Capture { amount: 100 }, "has no hold"),
    ];
    for (message, expected_text) in cases {
        let payload = encode_payload(&message);
        assert_aborted(&send_from_other_process(&mut test, escrow, &payload), expected_text);
        let result = test.harness.send_message(test.market.operator, escrow, payload).unwrap();
        assert_aborted(&result.outcome, "sender must be a process");
    }
    assert_eq!(test.settle_and_check(), snapshot);
}

#[test]
fn bids_draw_only_on_the_signers_escrow_agent_in_the_same_market() {
    let mut test = TestMarket::new();
    let escrows = test.take_snapshot().escrows;
    let outsider = derive_participant_key(ESCROW_COUNT);
    let mut other_market = Market::new(outsider);
    let self_funded_escrow = other_market.add_escrow(ShardId(0), outsider, u64::MAX);
    let other_auction =
        other_market.add_auction(ShardId(0), self_funded_escrow, test.market.bots[1].process, None);
    other_market.spawns().for_each(|spawn| execute_spawn(&mut test.harness, spawn));

    let (auction, alice_bid) =
        (test.market.auctions[0].spawn.process, test.market.escrows[ALICE].encode_bid(10));
    test.harness.send_message(outsider, auction, alice_bid.clone()).unwrap();
    test.harness.send_message(outsider, auction, other_market.escrows[0].encode_bid(10)).unwrap();
    test.harness
        .send_message(derive_participant_key(ALICE), other_auction, alice_bid.clone())
        .unwrap();
    test.harness.deliver_all().unwrap();
    assert_aborted(
        &send_from_other_process(&mut test, auction, &alice_bid),
        "sender must be a client key",
    );

    let snapshot = test.take_snapshot();
    assert_eq!((snapshot.escrows, snapshot.auctions[0].leader), (escrows, None));
}

#[test]
fn bid_without_an_escrow_agent_accepts_no_forged_reply_and_does_not_block_the_close() {
    let mut test = TestMarket::new();
    let (auction, payload) =
        (test.market.auctions[0].spawn.process, test.market.escrows[ALICE].encode_bid(900));
    test.harness.send_message(derive_participant_key(ESCROW_COUNT), auction, payload).unwrap();
    test.submit_bid(ALICE, 0, 100);
    test.harness.deliver_all().unwrap();
    let forged_reply = encode_payload(&AuctionMessage::Reserved { request_id: 0 });
    assert_aborted(
        &send_from_other_process(&mut test, auction, &forged_reply),
        "expects no Reserve reply",
    );
    test.harness.advance_time(AUCTION_DURATION_US + CLOSE_TIMEOUT_US).unwrap();
    let snapshot = test.take_snapshot();
    assert_eq!((snapshot.auctions[0].phase, snapshot.escrows[SELLER].earned), (Phase::Closed, 100));
}

#[test]
fn malformed_payload_traps_and_changes_nothing() {
    let mut test = TestMarket::new();
    let snapshot = test.take_snapshot();
    let (auction, bid) =
        (test.market.auctions[0].spawn.process, test.market.escrows[ALICE].encode_bid(1));
    for payload in [vec![], b"hello".to_vec(), bid[..2].to_vec(), [&bid[..], &[0]].concat()] {
        let result =
            test.harness.send_message(derive_participant_key(ALICE), auction, payload).unwrap();
        assert_aborted(&result.outcome, "is not a valid");
    }
    assert_eq!(test.settle_and_check(), snapshot);
}
