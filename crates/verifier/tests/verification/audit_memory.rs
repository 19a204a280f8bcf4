//! The states that `audit` keeps in a file.

use parking_lot::Mutex;
use veract_protocol::{Hash, SECOND, StateAnswer, StateValue};
use veract_verifier::AuditOptions;

use crate::follower::forge_payload;
use crate::network::Network;

/// Each process has slots in both rounds, and the second has a fraud of each kind.
#[test]
fn audit_without_memory_gives_the_same_report_and_states() {
    let (mut network, first) = Network::with_log(25);
    let [second, third, large] = [1, 2, 3].map(|shard| network.spawn_process(shard));
    network.send_message(first, &[second.0, third.0, first.0].concat());
    network.deliver_all();
    network.send_message(third, &network.chain.time.to_le_bytes());
    network.records_checkpoints = false;
    // A round has 32 MiB of blocks.
    (0..40).for_each(|_| _ = network.send_message(large, &vec![255; 1 << 20]));
    network.outbox.clear();
    network.records_checkpoints = true;
    network.extend_log(first, 45);
    network.record_checkpoint(&network.build_false_state(first, 33));
    network.send_message(second, &[&first.0[..], b"pay 5"].concat());
    network.schedule_message(forge_payload(network.outbox.back().unwrap()));
    let (mut source, [unit, ..]) = (network.build_source(), network.get_committee(second));
    let state = network.states[&second].last().unwrap();
    let answer = StateAnswer { value: StateValue::Root(Hash::ZERO), ..network.build_answer(state) };
    source.answers.insert((unit, second, state.slot()), network.sign_statement(unit, answer));

    let [expected, actual] = [1 << 30, 0].map(|memory_budget| {
        let options = AuditOptions {
            memory_budget,
            ..AuditOptions::new(network.chain.time + 3_600 * SECOND)
        };
        let roots = Mutex::new(std::collections::BTreeMap::new());
        let report = network.open_verifier(&source).audit(&options, &|state| {
            roots.lock().insert(state.process(), state.get_state_root());
            Ok(())
        });
        (serde_json::to_value(report.unwrap()).unwrap(), roots.into_inner())
    });
    assert_eq!(actual, expected);
    let causes = expected.0["violations"].to_string();
    for cause in
        ["false delivery", "has no slot", "has not fired", "checkpoint with", "signs a state"]
    {
        assert!(causes.contains(cause), "{cause}: {causes}");
    }
    assert_eq!(expected.1.len(), 4);
}
