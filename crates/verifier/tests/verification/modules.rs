//! A module that the verifier's engine refuses.

use veract_protocol::{ShardId, hash_object};
use veract_verifier::{Error, ReplayOptions};

use crate::network::Network;

const OTHER_MODULE: &str =
    r#"(memory (export "memory") 1) (func (export "veract_handle") (param i32 i32))"#;

#[test]
fn uncompilable_module_gives_no_verdict_and_does_not_block_the_audit() {
    let (mut network, sender) = Network::with_log(25);
    network.spawn_process(1);
    let other_module = wat::parse_str(OTHER_MODULE).unwrap();
    network.vm.load_module(&other_module).unwrap();
    network.chain.upload_module(&other_module);
    let spawn = network.chain.sign_spawn(&network.key, ShardId(1), hash_object(&other_module), b"");
    let receiver = network.schedule_message(spawn.into()).process();
    network.send_message(sender, &receiver.0);
    network.deliver_all();
    let module = network.get_state(sender, 1).module().unwrap();
    network.vm.inject_compilation_failure(Some(module));

    let report = network.run_audit();
    assert!(report.is_complete && report.violations.is_empty(), "{report:#?}");
    assert_eq!((report.process_count, report.slot_count), (3, 2));
    assert_eq!(Vec::from_iter(report.uncompilable_modules.keys()), [&module]);
    assert_eq!(report.uncompilable_modules[&module].process_count, 2);

    let result = network
        .with_verifier(|verifier| verifier.verify_process(sender, &ReplayOptions::default()));
    assert!(matches!(result, Err(Error::Compilation(_))), "{:?}", result.err());
}
