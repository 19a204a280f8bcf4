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
