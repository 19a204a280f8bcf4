//! Replay of one process.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use veract_protocol::{Bytes, ProcessId, hash_object};
use veract_verifier::{Level, ReplayOptions};

use crate::{assert_error, network::Network};

#[test]
fn sequential_parallel_and_restored_replays_give_one_root() {
    let (network, process) = Network::with_log(635);
    let source = network.build_source();
    let mut verifier = network.open_verifier(&source);
    for thread_count in [1, 2, 16] {
        verifier.set_thread_count(thread_count);
        for (level, slot, start_slot) in [
            (Level::Full, 635, 0),
            (Level::Full, 300, 0),
            (Level::Segment, 635, 630),
            (Level::Segment, 300, 290),
        ] {
            let report = verifier
                .verify_process(
                    process,
                    &ReplayOptions { level, slot: Some(slot), ..Default::default() },
                )
                .unwrap();
            assert_eq!((report.valid, report.level, report.start_slot), (true, level, start_slot));
            assert_eq!(report.state_root, network.get_state(process, slot).get_state_root());
        }
    }
}

#[test]
fn log_without_checkpoints_verifies_with_progress() {
    let (mut network, process) = Network::with_log(1);
    network.records_checkpoints = false;
    network.extend_log(process, 700);
    let progress = AtomicU64::new(0);
    let on_progress = |completed_count, _| _ = progress.fetch_max(completed_count, Relaxed);
    let options = ReplayOptions {
        level: Level::Segment,
        on_progress: Some(&on_progress),
        ..Default::default()
    };
    let report =
        network.with_verifier(|verifier| verifier.verify_process(process, &options)).unwrap();
    assert_eq!(
        (report.level, report.state_root),
        (Level::Full, network.get_state(process, 700).get_state_root())
    );
    assert_eq!(progress.into_inner(), 700);
}

#[test]
fn missing_and_damaged_checkpoints_cost_only_time() {
    let (mut network, process) = Network::with_log(55);
    let [root_20, root_40, root_50] =
        [20, 40, 50].map(|slot| network.get_state(process, slot).get_state_root());
    network.objects.remove(&root_20);
    network.objects.remove(&root_50);
    network.objects.insert(root_40, Bytes::from_static(b"damaged"));
    for (level, start_slot) in [(Level::Full, 0), (Level::Segment, 30)] {
        let options = ReplayOptions { level, ..Default::default() };
        let report =
            network.with_verifier(|verifier| verifier.verify_process(process, &options)).unwrap();
        assert_eq!((report.valid, report.start_slot), (true, start_slot));
        assert_eq!(report.state_root, network.get_state(process, 55).get_state_root());
    }
}

#[test]
fn false_checkpoints_do_not_change_the_result_of_a_full_replay() {
    let (network, process) = Network::with_false_checkpoints(205, 97);
    let source = network.build_source();
    let mut verifier = network.open_verifier(&source);
    for thread_count in [1, 2, 16] {
        verifier.set_thread_count(thread_count);
        let report = verifier.verify_process(process, &ReplayOptions::default()).unwrap();
        assert!(!report.valid);
        assert!(
            report
                .false_checkpoints
                .iter()
                .map(|checkpoint| checkpoint.slot)
                .eq((100..=200).step_by(10))
        );
        assert_eq!(report.state_root, network.get_state(process, 205).get_state_root());
    }
}

#[test]
fn one_of_two_slot_ranges_finds_a_false_checkpoint() {
    let (network, process) = Network::with_false_checkpoints(60, 30);
    for split_slot in [25, 29, 30, 31, 45] {
        let validity = [(1, split_slot), (split_slot + 1, 60)].map(|(first_slot, slot)| {
            let options = ReplayOptions {
                first_slot: Some(first_slot),
                slot: Some(slot),
                ..Default::default()
            };
            network
                .with_verifier(|verifier| verifier.verify_process(process, &options))
                .unwrap()
                .valid
        });
        assert_eq!(validity, [split_slot < 30, split_slot >= 30], "split at {split_slot}");
    }
}

#[test]
fn raw_memory_holds_the_replayed_bytes() {
    let (network, process) = Network::with_log(5);
    let memory = network.with_verifier(|verifier| {
        verifier.export_memory(&verifier.replay_process(process, &ReplayOptions::default())?.1)
    });
    let memory = memory.unwrap();
    assert_eq!(
        (memory.len(), &memory[..4], &memory[1024..1029]),
        (65_536, &[5, 0, 0, 0][..], &b"paylo"[..])
    );
}

#[test]
fn unknown_process_and_slot_are_named() {
    let (network, process) = Network::with_log(3);
    let verify = |process, slot| {
        network.with_verifier(|verifier| {
            verifier.verify_process(process, &ReplayOptions { slot, ..Default::default() })
        })
    };
    assert_error(verify(ProcessId([0; 24]), None), "unknown process");
    assert_error(verify(process, Some(u64::MAX)), "beyond the last slot, 3");
    assert_error(verify(process, Some(0)), "slots start at 1");
    let options = ReplayOptions { first_slot: Some(4), ..Default::default() };
    assert_error(
        network.with_verifier(|verifier| verifier.verify_process(process, &options)),
        "slot 4 is beyond",
    );
}

#[test]
fn replay_does_not_wait_for_the_run_from_a_false_checkpoint() {
    const LAST_SLOT: u64 = 600;
    let (mut network, process) = Network::with_log(9);
    network.records_checkpoints = false;
    network.extend_log(process, LAST_SLOT);
    // The false state runs a module that spends about 2 * 10^8 fuel on each slot.
    let module = wat::parse_str(
        r#"(module (memory (export "memory") 1) (global (mut i32) (i32.const 0))
             (func (export "veract_handle") (param i32 i32)
               (local.set 0 (i32.const 40000000))
               (loop (br_if 0 (local.tee 0 (i32.sub (local.get 0) (i32.const 1)))))))"#,
    );
    let state = network.get_state(process, 10).fork();
    let (true_module, module) =
        (state.module().unwrap(), network.chain.upload_module(&module.unwrap()));
    let mut objects = Vec::from_iter(state.export_objects(None).map(|(_, bytes)| bytes.to_vec()));
    let root = objects.last_mut().unwrap();
    let offset = root.windows(32).position(|window| window == true_module.0).unwrap();
    root[offset..][..32].copy_from_slice(&module.0);
    let state_root = hash_object(root);
    let get_object = |hash| objects.iter().find(|bytes| hash_object(bytes) == hash);
    network.record_checkpoint(&veract_vm::restore_process(state_root, get_object).unwrap());

    // Progress counts every replayed page up to the total, so each call is one page of some run.
    let page_count = AtomicU64::new(0);
    let on_progress = |_, _| _ = page_count.fetch_add(1, Relaxed);
    let options = ReplayOptions { on_progress: Some(&on_progress), ..Default::default() };
    let report =
        network.with_verifier(|verifier| verifier.verify_process(process, &options)).unwrap();
    assert_eq!(report.state_root, network.get_state(process, LAST_SLOT).get_state_root());
    assert_eq!(report.false_checkpoints.len(), 1);
    // The true run has 7 or 8 pages, and the false one would have at least 6 more.
    assert!(page_count.into_inner() < 13);
}
