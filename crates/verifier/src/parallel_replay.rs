//! Replay of one log on many cores, split at its checkpoints.

use std::{
    ops::ControlFlow,
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use veract_protocol::{CountedCheckpoint, Slot};
use veract_vm::Process;

use crate::{
    LogDetail::Provenance, ProgressCallback, Result, Verifier, channel_order::ChannelOrder,
    execution::get_checkpoint_state, parallel::map_parallel, process::CheckpointRoots,
};

/// More segments than threads even out segments of unequal cost. Each one costs a state download.
const SEGMENTS_PER_THREAD: usize = 2;

/// A checkpoint at which one segment ends and the next starts.
struct Boundary<'a> {
    counted: &'a CountedCheckpoint,
    /// Set once the worker of the next segment has tried to restore the checkpoint.
    is_restored: OnceLock<bool>,
}

/// What a worker notes about the entries that it replays.
#[derive(Default)]
struct Observations {
    roots: CheckpointRoots,
    channels: ChannelOrder,
}

/// The work of one worker: one or more consecutive segments.
struct Run {
    observations: Observations,
    /// The final state, or the index of the segment that starts from the state reached.
    end: ControlFlow<Process, usize>,
}

/// Replays segments concurrently without trusting the checkpoints between them.
///
/// A worker stops at a boundary only if it has reproduced that checkpoint and the next worker has
/// restored it. Otherwise it continues from its own state. The result is the chain of runs that
/// begins with the first, so runs from false checkpoints are discarded.
pub(crate) struct ParallelReplay<'a> {
    verifier: &'a Verifier<'a>,
    start: Process,
    last_slot: Slot,
    checkpoints: &'a [CountedCheckpoint],
    /// Boundary `k` ends segment `k`.
    boundaries: Vec<Boundary<'a>>,
    replayed_count: AtomicU64,
    on_progress: Option<ProgressCallback<'a>>,
}

impl<'a> ParallelReplay<'a> {
    pub fn new(
        verifier: &'a Verifier<'a>,
        start: Process,
        last_slot: Slot,
        checkpoints: &'a [CountedCheckpoint],
        on_progress: Option<ProgressCallback<'a>>,
    ) -> Self {
        let thread_count = verifier.thread_count;
        let segment_count = if thread_count == 1 { 1 } else { thread_count * SEGMENTS_PER_THREAD };
        let step = (checkpoints.len() + 1).div_ceil(segment_count);
        let boundaries = (checkpoints.iter().skip(step - 1).step_by(step))
            .filter(|counted| counted.checkpoint.slot < last_slot)
            .map(|counted| Boundary { counted, is_restored: OnceLock::new() })
            .collect();
        Self {
            verifier,
            start,
            last_slot,
            checkpoints,
            boundaries,
            replayed_count: AtomicU64::new(0),
            on_progress,
        }
    }

    pub fn run(&self) -> Result<(Process, CheckpointRoots)> {
        // Segments are claimed from last to first, so a worker never waits for an unclaimed one.
        let indexes = (0..self.boundaries.len() + 1).rev();
        let runs =
            map_parallel(self.verifier.thread_count, indexes, |index| self.run_worker(index));
        let (mut next_index, Observations { mut roots, mut channels }) = Default::default();
        for (index, run) in runs.into_iter().rev().enumerate() {
            if let Some(run) = run.filter(|_| index == next_index).transpose()? {
                roots.extend(run.observations.roots);
                channels.append_run(run.observations.channels)?;
                match run.end {
                    ControlFlow::Break(state) => return Ok((state, roots)),
                    ControlFlow::Continue(index) => next_index = index,
                }
            }
        }
        unreachable!("a run ends at the last slot or at a restored boundary")
    }

    /// Returns `None` if the checkpoint that starts segment `index` cannot be restored.
    fn run_worker(&self, index: usize) -> Option<Result<Run>> {
        let start = match index.checked_sub(1).map(|previous| &self.boundaries[previous]) {
            None => self.start.clone(),
            Some(Boundary { counted, is_restored }) => {
                let restored = self
                    .verifier
                    .restore_state(self.start.id(), get_checkpoint_state(counted))
                    .ok();
                is_restored.get_or_init(|| restored.is_some());
                restored?
            }
        };
        Some(self.replay_from(start, index))
    }

    fn replay_from(&self, mut state: Process, first_index: usize) -> Result<Run> {
        let mut observations = Observations::default();
        for (index, Boundary { counted, is_restored }) in
            self.boundaries.iter().enumerate().skip(first_index)
        {
            self.replay_segment(&mut state, counted.checkpoint.slot, &mut observations)?;
            if state.get_state_root() == counted.checkpoint.state_root && *is_restored.wait() {
                return Ok(Run { observations, end: ControlFlow::Continue(index + 1) });
            }
        }
        self.replay_segment(&mut state, self.last_slot, &mut observations)?;
        Ok(Run { observations, end: ControlFlow::Break(state) })
    }

    fn replay_segment(
        &self,
        state: &mut Process,
        last_slot: Slot,
        observations: &mut Observations,
    ) -> Result<()> {
        // At least two readers per worker, so that a download overlaps the signature checks.
        let thread_count = self.verifier.thread_count;
        let reader_count =
            thread_count.div_ceil(self.boundaries.len() + 1).max(2).min(thread_count);
        let first_index =
            self.checkpoints.partition_point(|counted| counted.checkpoint.slot <= state.slot());
        let mut checkpoints = self.checkpoints[first_index..].iter().peekable();
        self.verifier.read_until(state, last_slot, Provenance, reader_count, |state, entries| {
            for entry in entries {
                observations.channels.append_entry(entry)?;
                self.verifier.apply_entry(state, entry)?;
                while checkpoints.next_if(|counted| counted.checkpoint.slot == entry.slot).is_some()
                {
                    observations
                        .roots
                        .insert(entry.slot, (entry.log_hash(), state.get_state_root()));
                }
            }
            self.report_progress(entries.len() as u64);
            Ok(())
        })
    }

    fn report_progress(&self, slot_count: u64) {
        let replayed_count = self.replayed_count.fetch_add(slot_count, Relaxed) + slot_count;
        let total_count = self.last_slot - self.start.slot();
        if let Some(on_progress) = self.on_progress {
            on_progress(replayed_count.min(total_count), total_count);
        }
    }
}
