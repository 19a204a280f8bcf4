//! The audit of P1 to P4 over every process, from the blocks of every lane.
//!
//! Reader threads check certificates and signatures. The lanes are then merged by block time, so a
//! message and its delivery meet soon and only the undelivered backlog stays in memory. Each round
//! of merged blocks goes to the lanes' admission checks, then to the partitions that replay it.

mod audited_process;
mod backlog;
mod delivery_rule;
mod follower;
mod gaps;
mod interruptions;
mod lane;
mod partition;
mod policy_history;
mod report;
mod settlement;
mod slot_limits;
mod state_encoding;
mod state_file;
mod summaries;
mod unreleased;
mod usage;

use std::thread;

use veract_protocol::{
    ConfirmedHeight, Hash, HashedBlock, LaneId, NodeId, Outcome, ProcessId, Registry, SECOND, Slot,
    Timestamp,
};
use veract_vm::Process;

pub use self::follower::*;
pub use self::gaps::LostBlocks;
pub use self::report::{AuditReport, Promise, UncompilableModule, Violation};
pub use self::usage::{OwnerUsage, UsageOptions, UsageTotals};
use self::{
    backlog::Traffic,
    delivery_rule::DeliveryRule,
    lane::{BlockChecks, BlockMerger, LaneAudit},
    partition::{Partition, apply_partitioned},
    policy_history::PolicyHistory,
    settlement::Deadlines,
    state_file::{MEMORY_BUDGET, StateFile},
};
use crate::{
    Error, ProgressCallback, Result, Verifier,
    parallel::{join_tasks, map_parallel},
};

/// More partitions than threads even out skewed processes.
const PARTITIONS_PER_THREAD: usize = 4;

#[derive(Clone, Copy)]
pub struct AuditOptions<'a> {
    /// The current time.
    pub now: Timestamp,
    /// The age in microseconds at which an unscheduled message or due timer counts as missing
    /// instead of in flight. It excludes the time for which a rule or its owner's backlog holds it.
    pub delivery_timeout: u64,
    /// The number of processes whose committees are asked for their state roots.
    pub sample_count: usize,
    /// The bytes of the states that stay in memory. The others wait in a temporary file.
    pub memory_budget: usize,
    pub on_progress: Option<ProgressCallback<'a>>,
}

impl AuditOptions<'_> {
    pub fn new(now: Timestamp) -> Self {
        Self {
            now,
            delivery_timeout: 30 * SECOND,
            sample_count: 64,
            memory_budget: MEMORY_BUDGET,
            on_progress: None,
        }
    }
}

/// The replayed state of a process after its last audited slot.
pub struct FinalState<'a> {
    verifier: &'a Verifier<'a>,
    state: &'a Process,
}

impl FinalState<'_> {
    pub fn process(&self) -> ProcessId {
        self.state.id()
    }

    pub fn slot(&self) -> Slot {
        self.state.slot()
    }

    /// `None` if no spawn has succeeded.
    pub fn module(&self) -> Option<Hash> {
        self.state.module()
    }

    pub fn get_state_root(&self) -> Hash {
        self.state.get_state_root()
    }

    pub fn query(&self, payload: &[u8]) -> Result<Outcome> {
        self.verifier.run_query(self.state, payload)
    }
}

impl Verifier<'_> {
    /// Audits every lane up to its current height. `visit_state` receives each final state, on any
    /// thread. A broken promise is a violation in the report; an error means that the audit did not run.
    pub fn audit(
        &self,
        options: &AuditOptions,
        visit_state: &(dyn Fn(&mut FinalState) -> Result<()> + Sync),
    ) -> Result<AuditReport> {
        let heights = self.read_heights()?;
        // A lagging replica's registry may lack a pause, whose held messages would count as missing.
        let confirmation = self.source.confirm_registry_version();
        let registry = self.refresh_registry_to(*confirmation.as_ref().unwrap_or(&0))?;
        let mut partitions: Vec<_> = (0..self.thread_count * PARTITIONS_PER_THREAD)
            .map(|_| Partition {
                summaries: Some(Default::default()),
                ..Partition::new(registry.clone())
            })
            .collect();
        let (mut report, file) = (AuditReport::default(), &StateFile::new(options.memory_budget));
        let mut history = PolicyHistory::new(Registry::new(registry.genesis().clone())?);
        let replay_round = |blocks: &[HashedBlock], lost_blocks: &[LostBlocks]| {
            for lost in lost_blocks {
                partitions.iter_mut().for_each(|partition| partition.gaps.add_blocks(lost));
                report.lost_blocks.push(lost.clone());
            }
            apply_partitioned(self.thread_count, blocks, &mut partitions, |partition, items| {
                partition.apply_work(self, file, items)
            })?;
            history.apply_blocks(blocks, &registry)
        };
        let (block_count, violation) =
            self.replay_lanes(&heights, options.on_progress, replay_round)?;
        let has_ended = violation.is_none();
        (report.block_count, report.is_complete) =
            (block_count, has_ended && report.lost_blocks.is_empty());
        violation.into_iter().for_each(|violation| report.add_violation(violation));
        if has_ended {
            history.add_policy(options.now, registry.policy().clone());
            let mut traffic = Traffic::default();
            for partition in &mut partitions {
                traffic.merge_traffic(std::mem::take(&mut partition.traffic));
            }
            let slots = partitions.iter().map(|partition| &partition.unreleased_slots);
            let shard_count = registry.parameters().shard_count;
            let rule = DeliveryRule::new((options.now, history), &traffic, slots, shard_count);
            let deadlines = Deadlines { verifier: self, options, rule, file };
            let finish_partition = |partition: &mut Partition| {
                let initial_count = partition.report.violation_count;
                partition.check_settlement(&deadlines)?;
                if partition.report.violation_count > initial_count {
                    confirmation.clone().map_err(Error::Source)?;
                }
                let visit_process =
                    |state: &Process| visit_state(&mut FinalState { verifier: self, state });
                partition.list_states().try_for_each(visit_process)?;
                (partition.stored_states.iter()).try_for_each(|(process, stored)| {
                    visit_process(&file.read_state(*process, stored)?.state)
                })
            };
            map_parallel(self.thread_count, partitions.iter_mut(), finish_partition)
                .into_iter()
                .collect::<Result<()>>()?;
            self.sample_committees(&partitions, file, options.sample_count, &mut report)?;
        }
        partitions.into_iter().for_each(|partition| report.merge(partition.report));
        Ok(report)
    }

    /// Returns the height of every lane, also of those that this verifier's registry has lacked.
    fn read_heights(&self) -> Result<Vec<(LaneId, ConfirmedHeight)>> {
        let confirm_height =
            |lane| Ok((lane, self.source.confirm_height(lane).map_err(Error::Source)?));
        let (_, control) = confirm_height(LaneId::CONTROL)?;
        let registry = self.refresh_registry_to(control.registry_version())?;
        let lanes = Vec::from_iter(registry.parameters().lanes());
        let heights = map_parallel(self.thread_count, lanes.into_iter(), confirm_height);
        // The control lane comes last, so that it has the records on which the others' blocks depend.
        heights.into_iter().chain([confirm_height(LaneId::CONTROL)]).collect()
    }

    /// Checks the blocks up to `heights`, and passes them to `replay_round`, with the lost ones before them. Returns their count, and
    /// the violation at which it has stopped if a log cannot be replayed.
    fn replay_lanes(
        &self,
        heights: &[(LaneId, ConfirmedHeight)],
        on_progress: Option<ProgressCallback>,
        mut replay_round: impl FnMut(&[HashedBlock], &[LostBlocks]) -> Result<()> + Send,
    ) -> Result<(u64, Option<Violation>)> {
        let registry = self.get_registry();
        let heights = Vec::from_iter(heights.iter().map(|(lane, end)| (*lane, end.height())));
        let mut lanes: Vec<_> =
            heights.iter().map(|(lane, _)| LaneAudit::new(&registry, *lane)).collect();
        let total_count =
            heights.iter().fold(0, |sum: u64, (_, height)| sum.saturating_add(*height));
        thread::scope(|scope| {
            let ranges = heights.iter().map(|(lane, height)| (*lane, 1..height.saturating_add(1)));
            let mut merger = BlockMerger::start(scope, self, ranges, BlockChecks::Signatures);
            let (mut admitted, mut replayed, mut block_count) = (Vec::new(), Vec::new(), 0);
            loop {
                let lost_blocks = std::mem::take(&mut merger.lost_blocks);
                // One round is admitted, and one freed, while the round between them is replayed.
                let admit_next = || {
                    replayed.clear();
                    self.admit_round(&mut merger, &mut lanes)
                };
                let (replay, next) = join_tasks(
                    self.thread_count,
                    || replay_round(&admitted, &lost_blocks),
                    admit_next,
                );
                replay?;
                block_count += admitted.len() as u64;
                if let Some(on_progress) = on_progress {
                    on_progress(block_count, total_count);
                }
                match next? {
                    Ok(blocks) if blocks.is_empty() => return Ok((block_count, None)),
                    Ok(blocks) => replayed = std::mem::replace(&mut admitted, blocks),
                    Err(violation) => return Ok((block_count, Some(violation))),
                }
            }
        })
    }

    /// Returns the next blocks, none at the end, or the first violation among them.
    fn admit_round(
        &self,
        merger: &mut BlockMerger,
        lanes: &mut [LaneAudit],
    ) -> Result<Result<Vec<HashedBlock>, Violation>> {
        Ok(merger.read_round()?.and_then(|round| {
            let admissions =
                map_parallel(self.thread_count, lanes.iter_mut().zip(&round), |(lane, blocks)| {
                    lane.admit_blocks(blocks)
                });
            admissions.into_iter().collect::<Result<(), _>>()?;
            Ok(round.into_iter().flatten().map(|checked| checked.block).collect())
        }))
    }

    /// Compares committee answers with the final states and results of the longest logs and of evenly spaced others.
    fn sample_committees(
        &self,
        partitions: &[Partition],
        file: &StateFile,
        sample_count: usize,
        report: &mut AuditReport,
    ) -> Result<()> {
        let registry = self.get_registry();
        let mut states = Vec::new();
        for partition in partitions {
            let resident = partition.processes.iter();
            let resident =
                resident.map(|(process, found)| (*process, found.state.slot(), found.last_leaf));
            let stored = partition.stored_states.iter();
            let stored = stored.map(|(process, found)| (*process, found.slot, found.last_leaf));
            // A state behind lost blocks may have executed no slot.
            let replayed = resident.chain(stored).filter(|(.., leaf)| *leaf != Hash::ZERO);
            states.extend(replayed.map(|(process, slot, leaf)| (process, slot, leaf, partition)));
        }
        states.sort_unstable_by_key(|&(_, slot, leaf, _)| (std::cmp::Reverse(slot), leaf));
        let (longest, others) = states.split_at(states.len().min(sample_count.div_ceil(2)));
        let other_count = sample_count - longest.len();
        let samples = longest.iter().chain(
            others.iter().step_by((others.len() / other_count.max(1)).max(1)).take(other_count),
        );
        let compare_answers = |&(process, slot, last_leaf, partition): &(_, _, _, &Partition)| {
            let state = &partition.read_state(file, process)?.state;
            let find_false_subject = |unit: NodeId| {
                if self.find_false_answer(unit, state)?.is_some() {
                    return Ok(Some("state"));
                }
                let finding = self.find_false_result(unit, process, [(slot, last_leaf)].into());
                Ok::<_, Error>(finding.ok().flatten().map(|_| "result"))
            };
            let units = registry.get_committee(process.shard()).iter();
            Ok(map_parallel(self.thread_count, units, |unit| {
                (*unit, process, slot, find_false_subject(*unit))
            }))
        };
        // Each asks the three members of a committee at once.
        let thread_count = self.thread_count.div_ceil(3);
        let answers =
            map_parallel(thread_count, Vec::from_iter(samples).into_iter(), compare_answers);
        // A unit that is down or sends an invalid answer has signed nothing false.
        for (unit, process, slot, false_answer) in
            answers.into_iter().collect::<Result<Vec<_>>>()?.concat()
        {
            report.answer_count += u64::from(false_answer.is_ok());
            if let Ok(Some(subject)) = false_answer {
                let cause =
                    format!("compute unit {unit} signs a {subject} that differs from replay");
                report.add_violation(Violation::at_slot(Promise::P3, process, slot, cause));
            }
        }
        Ok(())
    }
}
