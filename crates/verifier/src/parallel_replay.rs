//! Replay of one log on many cores, split at its checkpoints.

use std::{
    ops::ControlFlow,
    sync::{
        OnceLock,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
        mpsc::{Receiver, channel},
    },
};

use veract_protocol::{CountedCheckpoint, Slot};
use veract_vm::Process;

use crate::{
    Error,
    LogDetail::Provenance,
    ProgressCallback, Result, Verifier,
    channel_order::ChannelOrder,
    execution::get_checkpoint_state,
    parallel::{join_tasks, map_parallel},
    process::CheckpointRoots,
};

/// More segments than threads even out segments of unequal cost. Each one costs a state download.
const SEGMENTS_PER_THREAD: usize = 2;

/// A checkpoint at which one segment ends and the next starts.
struct Boundary<'a> {
    counted: &'a CountedCheckpoint,
    /// Whether a worker has taken the next segment.
    is_claimed: AtomicBool,
    /// Set once that worker has tried to restore the checkpoint, or has continued from its own state.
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
    /// The final state, or the index of the boundary whose state the run has reached.
    end: ControlFlow<Process, usize>,
}

/// Replays segments concurrently without trusting the checkpoints between them.
///
/// A worker stops at a boundary only if it has reproduced that checkpoint and the next worker has
/// restored it. Otherwise it continues from its own state. The result is the chain of runs that
/// begins with the first, so runs from false checkpoints are discarded. That chain never waits for
/// them, and they are cancelled when it ends: a false state can make every slot use all its fuel.
pub(crate) struct ParallelReplay<'a> {
    verifier: &'a Verifier<'a>,
    start: Process,
    last_slot: Slot,
    checkpoints: &'a [CountedCheckpoint],
    /// Boundary `k` ends segment `k`.
    boundaries: Vec<Boundary<'a>>,
    is_finished: AtomicBool,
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
            .map(|counted| Boundary {
                counted,
                is_claimed: AtomicBool::new(false),
                is_restored: OnceLock::new(),
            })
            .collect();
        Self {
            verifier,
            start,
            last_slot,
            checkpoints,
            boundaries,
            is_finished: AtomicBool::new(false),
            replayed_count: AtomicU64::new(0),
            on_progress,
        }
    }

    pub fn run(&self) -> Result<(Process, CheckpointRoots)> {
        let (senders, receivers): (Vec<_>, Vec<_>) =
            self.boundaries.iter().map(|_| channel()).unzip();
        let thread_count = self.verifier.thread_count;
        // The workers claim segments from last to first, and so meet the first run.
        let run_workers = || {
            map_parallel(
                thread_count - 1,
                senders.into_iter().enumerate().rev(),
                |(index, sender)| self.run_worker(index).map(|run| _ = sender.send(run)),
            )
        };
        let join_runs = || {
            let result = self.join_runs(&receivers);
            self.is_finished.store(true, Relaxed);
            result
        };
        join_tasks(thread_count, run_workers, join_runs).1
    }

    /// Replays from the start, and appends each run that continues it. `runs` has one per boundary.
    fn join_runs(&self, runs: &[Receiver<Result<Run>>]) -> Result<(Process, CheckpointRoots)> {
        let Observations { mut roots, mut channels } = Observations::default();
        let mut run = self.replay_from(self.start.clone(), 0)?;
        loop {
            roots.extend(run.observations.roots);
            channels.append_run(run.observations.channels)?;
            run = match run.end {
                ControlFlow::Break(state) => {
                    let slots = self.start.slot() + 1..self.last_slot + 1;
                    self.verifier.check_corrections(state.id(), slots, &channels.corrections)?;
                    return Ok((state, roots));
                }
                ControlFlow::Continue(index) => {
                    runs[index].recv().expect("a restored boundary has a run")?
                }
            };
        }
    }

    /// Replays from boundary `index`. Returns `None` if it is claimed or cannot be restored.
    fn run_worker(&self, index: usize) -> Option<Result<Run>> {
        let Boundary { counted, is_claimed, is_restored } = &self.boundaries[index];
        if self.is_finished.load(Relaxed) || is_claimed.swap(true, Relaxed) {
            return None;
        }
        let restored =
            self.verifier.restore_state(self.start.id(), get_checkpoint_state(counted)).ok();
        is_restored.get_or_init(|| restored.is_some());
        Some(self.replay_from(restored?, index + 1))
    }

    fn replay_from(&self, mut state: Process, first_index: usize) -> Result<Run> {
        let mut observations = Observations::default();
        for (index, Boundary { counted, is_claimed, is_restored }) in
            self.boundaries.iter().enumerate().skip(first_index)
        {
            self.replay_segment(&mut state, counted.checkpoint.slot, &mut observations)?;
            if !is_claimed.swap(true, Relaxed) {
                is_restored.get_or_init(|| false);
            }
            if state.get_state_root() == counted.checkpoint.state_root && *is_restored.wait() {
                return Ok(Run { observations, end: ControlFlow::Continue(index) });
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
                if self.is_finished.load(Relaxed) {
                    return Err(Error::Host("the run was cancelled".to_owned()));
                }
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
