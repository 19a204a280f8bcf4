//! `audit` and the follower pass blocks whose loss an operator has accepted, and say so.

use std::ops::RangeInclusive;
use std::sync::Arc;

use veract_protocol::policy::{PolicyAction, Scope};
use veract_protocol::*;
use veract_verifier::{Follower, Suspect, UsageOptions, testing::MemorySource};

use crate::follower::{OPTIONS, WITHOUT_MEMORY, forge_payload, open_follower, run_probe};
use crate::network::{CHECKPOINT_SLOTS, Network};

struct Case {
    network: Network,
    lane: LaneId,
    lost_heights: RangeInclusive<Height>,
    /// In `lane`: one with a checkpoint after its lost slots, and one that is spawned after the loss.
    senders: [ProcessId; 2],
    /// In another lane.
    neighbor: ProcessId,
}

impl Case {
    /// The lost blocks have both sides of messages, a cancelled timer, and the last slots of some processes.
    fn new() -> Self {
        let mut network = Network::new();
        let [resumed, stalled, silent, sleeping] = [0; 4].map(|shard| network.spawn_process(shard));
        let (neighbor, lane) = (network.spawn_process(1), network.registry().get_lane(ShardId(0)));
        network.send_message(sleeping, &(network.chain.time + SECOND).to_le_bytes());
        network.send_message(neighbor, &resumed.0);
        let first_height = network.chain.get_height(lane) + 1;
        network.deliver_all();
        network.send_message(sleeping, &0_u64.to_le_bytes());
        for process in [resumed, stalled, silent].repeat(3) {
            network.send_message(process, &neighbor.0);
            network.deliver_all();
        }
        let lost_heights = first_height..=network.chain.get_height(lane);
        let spawned = network.spawn_process(0);
        network.send_message(stalled, &neighbor.0);
        network.send_message(resumed, &neighbor.0);
        network.extend_log(resumed, 2 * CHECKPOINT_SLOTS + 2);
        network.deliver_all();
        Self { network, lane, lost_heights, senders: [resumed, spawned], neighbor }
    }

    fn build_source(&self) -> MemorySource {
        let mut source = self.network.build_source();
        source.lost_heights.insert(self.lane, self.lost_heights.clone());
        source
    }

    /// Returns the sources of the forged messages. The true ones stay undelivered.
    fn forge_messages(&mut self) -> Vec<ProcessId> {
        for sender in self.senders {
            self.network.send_message(sender, &[&self.neighbor.0[..], b"pay 5"].concat());
            let delivery = self.network.outbox.pop_front().unwrap();
            self.network.schedule_message(forge_payload(&delivery));
        }
        let mut senders = self.senders.to_vec();
        senders.sort_unstable();
        senders
    }

    fn catch_up(&mut self, follower: &mut Follower) {
        for _ in 0..3 {
            self.network.chain.time += 60 * SECOND;
            let source = self.build_source();
            let verifier = self.network.open_verifier(&source);
            while !follower.poll(&verifier, self.network.chain.time).unwrap() {}
            while let Some(batch) = follower.plan_slow_batch(self.network.registry()).unwrap() {
                follower.apply_slow_batch(&verifier, verifier.run_slow_batch(batch)).unwrap();
            }
        }
    }
}

#[test]
fn audit_names_lost_blocks_and_judges_the_slots_behind_them() {
    let mut case = Case::new();
    let report = case.network.audit_source(&case.build_source());
    assert!(!report.is_complete && report.violations.is_empty(), "{report:#?}");
    let [lost] = &report.lost_blocks[..] else { panic!("{report:#?}") };
    assert_eq!(
        (lost.lane, lost.first_height..=lost.last_height),
        (case.lane, case.lost_heights.clone())
    );
    // Only the lost slot of the sleeping process stays unknown.
    let slot_count = report.slot_count + report.skipped_slot_count;
    assert_eq!(slot_count + 1, case.network.results.len() as u64);
    assert!(report.checkpoint_count > 0);

    case.forge_messages();
    let report = case.network.audit_source(&case.build_source());
    for cause in ["false delivery", "missing delivery"] {
        let violations = report.violations.iter().filter(|found| found.cause.contains(cause));
        assert_eq!(violations.count(), 2, "{report:#?}");
    }
    let source = case.build_source();
    let usage = case.network.open_verifier(&source).compute_usage(&UsageOptions::default());
    assert!(usage.unwrap_err().to_string().contains("loss"));
}

#[test]
fn follower_passes_lost_blocks_and_finds_the_frauds_behind_them() {
    for options in [OPTIONS, WITHOUT_MEMORY] {
        let (mut case, store) = (Case::new(), Arc::default());
        let mut follower = open_follower(&case.network, &store, options);
        case.catch_up(&mut follower);
        let warnings = follower.take_warnings();
        assert!(matches!(&warnings[..], [text] if text.contains("not audited")), "{warnings:?}");
        let progress = follower.get_progress();
        assert_eq!(progress.audited_time, case.network.chain.time);
        // The lost slots of the silent and the sleeping process stay unknown.
        let slot_count = progress.slot_count + progress.skipped_slot_count;
        assert_eq!(slot_count + 4, case.network.results.len() as u64);
        assert_eq!(Vec::from_iter(follower.suspects.select_due()), [] as [&Suspect; 0]);
        assert_eq!(run_probe(&case.network, &case.build_source(), &mut follower).overdue_slots, []);
        follower.save().unwrap();

        let (mut follower, senders) =
            (open_follower(&case.network, &store, options), case.forge_messages());
        case.catch_up(&mut follower);
        assert_eq!(follower.suspects.count(), 2);
        let source = case.build_source();
        let missing = run_probe(&case.network, &source, &mut follower).missing;
        assert_eq!(Vec::from_iter(missing.iter().map(|item| item.source)), senders);
    }
}

#[test]
fn lost_module_and_policy_record_stop_no_audit() {
    let (mut network, process) = Network::with_log(3);
    network.chain.change_policy("client", PolicyAction::Pause(Scope::Process(process))).unwrap();
    let lost_heights = 1..=network.chain.get_height(LaneId::CONTROL);
    network.chain.change_policy("client", PolicyAction::Resume(Scope::Process(process))).unwrap();
    network.vm.unload_module(network.get_state(process, 1).module().unwrap());
    let mut case = Case {
        network,
        lane: LaneId::CONTROL,
        lost_heights,
        senders: [process; 2],
        neighbor: process,
    };
    let report = case.network.audit_source(&case.build_source());
    assert_eq!(
        (report.violation_count, report.skipped_slot_count, report.lost_blocks.len()),
        (0, 3, 1)
    );
    let mut follower = open_follower(&case.network, &Arc::default(), OPTIONS);
    case.catch_up(&mut follower);
    let progress = follower.get_progress();
    // The module can be uploaded again, so the follower waits for it.
    assert_eq!((progress.slow_process_count, progress.read_time), (1, case.network.chain.time));
}
