use veract_examples::{COUNTER, STRESS};
use veract_protocol::{testing::derive_key, *};

use crate::harness::Harness;

#[test]
fn uncompilable_module_is_reported_once_and_stops_only_its_own_processes() {
    let mut harness = Harness::new();
    let module = harness.backend.network.upload_module(COUNTER.bytes);
    harness.vm.inject_compilation_failure(Some(module));
    let spawns = [0, 0, 1].map(|shard| {
        harness.backend.network.sign_spawn(&derive_key("owner"), ShardId(shard), module, b"")
    });
    for spawn in spawns {
        harness.backend.schedule_messages(vec![spawn.into()]);
    }
    let neighbour = harness.spawn_process("owner", 0);
    harness.run_for(SECOND);
    let counters = ["compute_module_loads", "compute_uncompilable_modules"];
    let [load_count, report_count] = counters.map(|name| harness.get_counter(name));
    assert!((1..=harness.list_units().len() as u64).contains(&report_count), "{report_count}");
    assert!(harness.vm.has_module(STRESS.hash()) && !harness.vm.has_module(module));

    harness.send_command(neighbour, "relay 10");
    harness.run_until(SECOND, |harness| harness.get_head_slot(neighbour) == 12);
    harness.run_for(10 * SECOND);
    assert_eq!(counters.map(|name| harness.get_counter(name)), [load_count, report_count]);

    harness.run_for(300 * SECOND);
    assert!(harness.get_counter(counters[0]) > load_count, "the units try again");
    assert_eq!(harness.get_counter(counters[1]), report_count);
    harness.vm.inject_compilation_failure(None);
    harness.run_until(300 * SECOND, |harness| harness.vm.has_module(module));
}
