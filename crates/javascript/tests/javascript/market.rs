//! The market in TypeScript behaves like the one in Rust.

use veract_examples::ExampleModule;
use veract_examples::market::{MODULES, Market, STATUS_QUERY};
use veract_harness::{Harness, derive_public_key};
use veract_protocol::{Bytes, SECOND, ShardId, Status};

use crate::support::build_file;

const MAX_IDLE_PROCESS_BYTES: usize = 64 << 10;

/// Runs funded, unfunded, tied and late bids. Returns every output, and the largest process's size.
fn run_market(modules: [&'static ExampleModule; 3]) -> (Vec<(Status, Bytes)>, usize) {
    let (mut harness, operator) = (Harness::with_tracing().unwrap(), derive_public_key("operator"));
    modules.iter().for_each(|module| _ = harness.load_module(module.bytes).unwrap());
    let mut market = Market::with_modules(operator, modules);
    let bidders = ["a", "b", "c"].map(derive_public_key);
    let escrows = bidders.map(|bidder| market.add_escrow(ShardId(1), bidder, 1_000));
    let bots = [2, 3].map(|shard| market.add_bot(ShardId(shard)));
    let deadline = Some(harness.time() + 30 * SECOND);
    let auctions =
        [4, 5].map(|shard| market.add_auction(ShardId(shard), escrows[0], bots[1], deadline));
    for spawn in market.spawns() {
        harness.submit_body(operator, spawn.process, spawn.nonce, spawn.body.clone()).unwrap();
    }
    let mut outcomes = Vec::new();
    for index in 0..40 {
        let payload = market.escrows[index % 3].encode_bid(1 + (index as u64 * 7 % 12) * 100);
        outcomes.push(
            harness.send_message(bidders[index % 3], auctions[index % 2], payload).unwrap().outcome,
        );
        let executions = harness.advance_time(SECOND).unwrap();
        outcomes.extend(executions.into_iter().map(|execution| execution.result.outcome));
    }
    let query_status = |process| harness.query_process(process, STATUS_QUERY).unwrap();
    let statuses = Vec::from_iter(market.spawns().map(|spawn| query_status(spawn.process).output));
    let snapshot = market.decode_snapshot(&statuses).unwrap();
    assert_eq!(market.check_invariants(&snapshot, harness.time()), [""; 0]);
    // An auction's status has process ids, which depend on the modules.
    outcomes.extend(escrows.into_iter().chain(bots).map(query_status));
    let sizes =
        market.spawns().map(|spawn| harness.get_process(spawn.process).unwrap().resident_bytes());
    (
        outcomes.into_iter().map(|outcome| (outcome.status, outcome.output)).collect(),
        sizes.max().unwrap(),
    )
}

#[test]
fn typescript_market_has_the_results_of_the_rust_one_and_small_processes() {
    let modules = MODULES.map(|module| {
        let bytes = build_file(&format!("examples/market/{}.ts", module.name));
        &*Box::leak(Box::new(ExampleModule::new(module.name, bytes.leak())))
    });
    let (outcomes, process_bytes) = run_market(modules);
    assert_eq!(outcomes, run_market(MODULES).0);
    assert!(outcomes.len() > 200 && outcomes.iter().all(|(status, _)| *status == Status::Success));
    println!("the largest process has {process_bytes} bytes");
    assert!(process_bytes <= MAX_IDLE_PROCESS_BYTES);
}
