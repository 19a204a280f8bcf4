//! The chain and counter examples.

use veract_examples::chain::{encode_route, parse_count, plan_process};
use veract_examples::{CHAIN, COUNTER};
use veract_harness::derive_public_key;
use veract_protocol::ShardId;
use veract_protocol::limits::MAX_PAYLOAD_BYTES;

use crate::support::{create_harness, execute_spawn};

/// This also pins the SDK's id derivation to the protocol's: a different id would lose the message.
#[test]
fn chain_visits_its_route_in_order() {
    let (mut harness, key) = (create_harness(&[&CHAIN]), derive_public_key("creator"));
    let spawns = [0, 1, 19].map(|index| plan_process(key, ShardId(index), u64::from(index) << 40));
    spawns.iter().for_each(|spawn| execute_spawn(&mut harness, spawn));
    let route = [2, 2, 1, 0].map(|index| &spawns[index]);
    harness.send_message(key, spawns[0].process, encode_route(route)).unwrap();
    let visited: Vec<_> =
        harness.deliver_all().unwrap().iter().map(|execution| execution.result.process).collect();
    assert_eq!(visited, route.map(|spawn| spawn.process));
    let counts =
        spawns.map(|spawn| parse_count(&harness.query_process(spawn.process, "").unwrap().output));
    assert_eq!(counts, [2, 1, 2].map(Some));
}

#[test]
fn counter_counts_any_payload() {
    let (mut harness, key) = (create_harness(&[&COUNTER]), derive_public_key("creator"));
    let counter = harness.spawn_process(key, COUNTER.hash(), "ignored").unwrap().process;
    for (count, length) in (1..).zip([0, 1, 160, 161, MAX_PAYLOAD_BYTES]) {
        let outcome = harness.send_message(key, counter, vec![0xff; length]).unwrap().outcome;
        assert_eq!(parse_count(&outcome.output), Some(count));
    }
    assert_eq!(harness.query_process(counter, "count").unwrap().output, "5");
}
