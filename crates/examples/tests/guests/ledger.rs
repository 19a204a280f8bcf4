//! The ledger, and with it the SDK's requests, timers and upgrades.

use veract_examples::{COUNTER, LEDGER};
use veract_harness::{Harness, derive_public_key};
use veract_protocol::{Action, Controller, ProcessId, Spawn, Status};

use crate::support::{assert_aborted, create_harness};

fn run_command(harness: &mut Harness, ledger: ProcessId, command: String) {
    let result = harness.send_message(derive_public_key("operator"), ledger, command).unwrap();
    assert!(!result.has_failure(), "{result:?}");
}

/// Returns two ledgers that trust each other, each with 1,000 in the account `a`.
fn spawn_ledgers() -> (Harness, [ProcessId; 2]) {
    let (mut harness, operator) =
        (create_harness(&[&LEDGER, &COUNTER]), derive_public_key("operator"));
    let spawn = Spawn {
        controller: Some(Controller::Key(operator)),
        ..Spawn::new(LEDGER.hash(), operator)
    };
    let ledgers =
        [(); 2].map(|()| harness.spawn_with_parameters(spawn.clone(), "").unwrap().process);
    for (ledger, peer) in [(ledgers[0], ledgers[1]), (ledgers[1], ledgers[0])] {
        run_command(&mut harness, ledger, format!("trust {peer}"));
        run_command(&mut harness, ledger, "mint a 1000".to_owned());
    }
    (harness, ledgers)
}

fn format_totals(available: u64, timeout_count: u64) -> String {
    format!(
        r#"{{"available":{available},"in_flight":0,"locked":0,"timeout_count":{timeout_count},"late_reply_count":{timeout_count}}}"#
    )
}

#[test]
fn failed_transfers_are_refunded_once_whether_their_replies_are_timely_or_late() {
    for (delay_us, timeout_count) in [(99, 0), (100, 3)] {
        let (mut harness, [source, target]) = spawn_ledgers();
        for (amount, ledger, account) in
            [(1, target, "a"), (20, target, "unopened"), (300, ProcessId([0; 24]), "a")]
        {
            run_command(
                &mut harness,
                source,
                format!("transfer a {amount} {ledger} {account} 100"),
            );
        }
        harness.skip_time(delay_us);
        harness.advance_time(1_000).unwrap();
        assert_eq!(
            harness.query_process(source, "").unwrap().output,
            format_totals(999, timeout_count)
        );
        assert_eq!(harness.query_process(target, "a").unwrap().output, "1001");
    }
}

#[test]
fn upgrades_keep_balances_locks_and_transfers_in_flight() {
    let (mut harness, [source, target]) = spawn_ledgers();
    for command in [
        "lock a 50 500".to_owned(),
        format!("transfer a 7 {target} a 100"),
        format!("transfer a 200 {target} b 100"),
    ] {
        run_command(&mut harness, source, command);
    }
    let mut upgrade = |ledger, module| {
        harness
            .send_action(derive_public_key("operator"), ledger, Action::Upgrade(module), "")
            .unwrap()
            .outcome
    };
    assert_aborted(&upgrade(source, COUNTER.hash()), "bytes of the exported state were not read");
    assert_eq!(
        [source, target].map(|ledger| upgrade(ledger, LEDGER.hash()).status),
        [Status::Success; 2]
    );
    harness.advance_time(1_000).unwrap();
    assert_eq!(harness.query_process(source, "").unwrap().output, format_totals(993, 0));
    assert_eq!(harness.query_process(target, "a").unwrap().output, "1007");
}

#[test]
fn ledger_that_has_reached_its_memory_limit_can_be_upgraded() {
    let (mut harness, operator) = (create_harness(&[&LEDGER]), derive_public_key("operator"));
    let mut spawn = Spawn::new(LEDGER.hash(), operator);
    (spawn.controller, spawn.limits.memory_pages) = (Some(Controller::Key(operator)), 8);
    let ledger = harness.spawn_with_parameters(spawn, "").unwrap().process;
    // Accounts in random order fill the nodes of a B-tree better than a migration's ascending order.
    let mint_account = |index: &u32| {
        let command = format!("mint {:08x} 1", index.wrapping_mul(0x9e37_79b9).swap_bytes());
        !harness.send_message(operator, ledger, command).unwrap().has_failure()
    };
    let account_count = (0..100_000).take_while(mint_account).count() as u64;
    assert!((5_000..100_000).contains(&account_count), "{account_count}");
    let result = harness.send_action(operator, ledger, Action::Upgrade(LEDGER.hash()), "").unwrap();
    assert!(!result.has_failure(), "{result:?}");
    assert_eq!(harness.query_process(ledger, "").unwrap().output, format_totals(account_count, 0));
}

/// Spawns a ledger of four pages with 1,000 in `account`, runs `command`, and fills its memory.
fn fill_ledger_after(harness: &mut Harness, account: &str, command: String) -> ProcessId {
    let operator = derive_public_key("operator");
    let mut spawn = Spawn::new(LEDGER.hash(), operator);
    (spawn.controller, spawn.limits.memory_pages) = (Some(Controller::Key(operator)), 4);
    let ledger = harness.spawn_with_parameters(spawn, "").unwrap().process;
    run_command(harness, ledger, format!("mint {account} 1000"));
    run_command(harness, ledger, command);
    let mut account_count = 0;
    for name_length in [20_000, 4_000, 800, 160, 32, 4] {
        let build_command = |index| format!("mint {index:0name_length$} 0");
        while !harness
            .send_message(operator, ledger, build_command(account_count))
            .unwrap()
            .has_failure()
        {
            account_count += 1;
        }
    }
    ledger
}

#[test]
fn replies_and_timers_run_when_the_memory_is_full() {
    let (mut harness, [_, target]) = spawn_ledgers();
    let verbose_module = wat::parse_str(
        r#"(module
          (import "veract" "write_output" (func $write_output (param i32 i32)))
          (memory (export "memory") 16)
          (func (export "veract_handle") (param i32 i32)
            (call $write_output (i32.const 0) (i32.const 1048576))))"#,
    );
    let verbose_module = harness.load_module(&verbose_module.unwrap()).unwrap();
    let spawn = Spawn::new(verbose_module, derive_public_key("operator"));
    let verbose = harness.spawn_with_parameters(spawn, "").unwrap().process;
    for account in ["a".repeat(64), "a".repeat(990)] {
        for (command, available, timeout_count) in [
            (format!("transfer {account} 400 {target} a 100"), 1_000, 1),
            (format!("transfer {account} 400 {verbose} a 100"), 600, 1),
            (format!("lock {account} 400 100"), 1_000, 0),
        ] {
            let ledger = fill_ledger_after(&mut harness, &account, command);
            harness.skip_time(100);
            harness.advance_time(1_000).unwrap();
            let totals = harness.query_process(ledger, "").unwrap().output;
            assert_eq!(totals, format_totals(available, timeout_count));
            let (operator, upgrade) =
                (derive_public_key("operator"), Action::Upgrade(LEDGER.hash()));
            let result = harness.send_action(operator, ledger, upgrade, vec![0; 200]).unwrap();
            assert!(!result.has_failure(), "{result:?}");
        }
    }
}
