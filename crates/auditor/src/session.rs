//! The work on one connection to the network, until something fails.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::thread::{self, ScopedJoinHandle};
use std::time::{Duration, Instant};

use veract_client::{Client, NetworkSource};
use veract_protocol::Registry;
use veract_verifier::{
    FollowError, Follower, Probe, ProbeOutcome, Resolution, SlowBatch, Suspect, Undelivered,
    Verifier, Vm,
};

use crate::service::Service;

/// Each poll reads what the lanes have certified since the last.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(200);
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// More threads shorten a catch-up little, and each reads blocks ahead.
const MAX_THREAD_COUNT: usize = 8;
const MAX_INVESTIGATION_COUNT: usize = 8;
/// Each batch but the last has only slots that are still running. This exceeds the number of long slots.
const MAX_SLOW_BATCH_COUNT: usize = 20;
/// How often a session that has failed checks whether its last batch has ended.
const BATCH_CHECK_INTERVAL: Duration = Duration::from_millis(10);

type RunningBatch<'scope> = (SlowBatch, ScopedJoinHandle<'scope, SlowBatch>);

fn join_task<T>(task: ScopedJoinHandle<T>) -> T {
    task.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

/// Adopts the replays of `batches` that have ended, and removes the batches that have.
fn apply_slow_batches(
    verifier: &Verifier,
    follower: &mut Follower,
    batches: &mut Vec<RunningBatch>,
) -> Result<(), FollowError> {
    for (_, task) in batches.extract_if(.., |(_, task)| task.is_finished()) {
        follower.apply_slow_batch(verifier, join_task(task))?;
    }
    batches.iter().try_for_each(|(batch, _)| follower.apply_slow_batch(verifier, batch.clone()))
}

fn has_open_batch(batches: &[RunningBatch]) -> bool {
    batches.iter().any(|(batch, task)| !batch.is_overdue() && !task.is_finished())
}

impl Service<'_> {
    /// Probes, slow processes, late checkpoints and investigations run beside the polls, so a silent unit delays no replay.
    pub fn run_session(
        &self,
        client: &Client,
        vm: &Vm,
        follower: &mut Follower,
    ) -> Result<Infallible, FollowError> {
        let source = NetworkSource::new(veract_client::Requester::clone(client));
        let mut verifier = Verifier::new(client.registry().genesis().clone(), vm, &source)?;
        verifier.set_thread_count(
            thread::available_parallelism().map_or(1, usize::from).min(MAX_THREAD_COUNT),
        );
        let verifier = &verifier;
        thread::scope(|scope| {
            let mut investigations = Vec::<(Suspect, ScopedJoinHandle<Resolution>)>::new();
            let (mut slow_batches, mut probe, mut next_probe) = (Vec::new(), None, Instant::now());
            let mut checkpoint_batch = None::<ScopedJoinHandle<_>>;
            loop {
                let start_time = Instant::now();
                let outcome = follower.poll(verifier, client.get_network_time());
                if let Err(error @ (FollowError::Store(_) | FollowError::HistoryLost(_))) = outcome
                {
                    return Err(error);
                }
                let registry = verifier.get_registry();
                // A session that keeps failing, as with one lane down, must still convict.
                let is_last = outcome.is_err();
                if probe.is_none() && start_time >= next_probe {
                    let plan = follower.plan_probe(&registry, client.get_network_time())?;
                    probe = Some(scope.spawn(move || self.run_probe(client, verifier, plan)));
                    next_probe = start_time + PROBE_INTERVAL;
                }
                if let Some(task) = probe.take_if(|task| is_last || task.is_finished()) {
                    follower.apply_probe(&mut join_task(task));
                }
                apply_slow_batches(verifier, follower, &mut slow_batches)?;
                if !has_open_batch(&slow_batches)
                    && slow_batches.len() < MAX_SLOW_BATCH_COUNT
                    && let Some(batch) = follower.plan_slow_batch(&registry)?
                {
                    slow_batches
                        .push((batch.clone(), scope.spawn(|| verifier.run_slow_batch(batch))));
                }
                if is_last {
                    while has_open_batch(&slow_batches) {
                        thread::sleep(BATCH_CHECK_INTERVAL);
                    }
                    apply_slow_batches(verifier, follower, &mut slow_batches)?;
                }
                if checkpoint_batch.is_none()
                    && let Some(batch) = follower.plan_checkpoint_batch()?
                {
                    checkpoint_batch = Some(scope.spawn(|| verifier.run_checkpoint_batch(batch)));
                }
                if let Some(task) = checkpoint_batch.take_if(|task| is_last || task.is_finished()) {
                    follower.apply_checkpoint_batch(join_task(task))?;
                }
                for suspect in follower.suspects.select_due().take(MAX_INVESTIGATION_COUNT) {
                    if investigations.len() < MAX_INVESTIGATION_COUNT
                        && investigations.iter().all(|(other, _)| other != suspect)
                    {
                        let copy = suspect.clone();
                        let may_lack_slot = follower.may_lack_slot(suspect);
                        let task = scope.spawn(move || {
                            match may_lack_slot && verifier.is_suspect_lost(&copy) {
                                true => {
                                    self.warn(format_args!(
                                        "cannot check {copy}, because blocks are lost"
                                    ));
                                    Resolution::Settled
                                }
                                false => self.settle_suspect(client, verifier, &copy),
                            }
                        });
                        investigations.push((suspect.clone(), task));
                    }
                }
                for (suspect, task) in
                    investigations.extract_if(.., |(_, task)| is_last || task.is_finished())
                {
                    let resolution = join_task(task);
                    self.shared.status.lock().unprovable_count +=
                        u64::from(resolution == Resolution::Unprovable);
                    follower.suspects.resolve_suspect(&registry, &suspect, resolution);
                }
                self.update_status(follower);
                let is_idle = match outcome {
                    // The end of the session would wait for their slots.
                    Err(error) if !slow_batches.is_empty() => {
                        self.warn(format_args!("{error}; retrying"));
                        true
                    }
                    outcome => outcome?,
                };
                if is_idle {
                    thread::sleep(POLL_INTERVAL.saturating_sub(start_time.elapsed()));
                }
            }
        })
    }

    fn run_probe(&self, client: &Client, verifier: &Verifier, plan: Probe) -> ProbeOutcome {
        let mut outcome = verifier.run_probe(plan);
        // The next probe lists the same slots again, so a pass that is still running suffices.
        if !outcome.overdue_slots.is_empty()
            && let Ok(permit) = self.repair_lock.clone().try_lock_owned()
        {
            let (client, slots) = (client.clone(), std::mem::take(&mut outcome.overdue_slots));
            self.runtime.spawn(async move {
                _ = client.request_repair(&slots).await;
                drop(permit);
            });
        }
        let mut status = self.shared.status.lock();
        status.compared_result_count += outcome.compared_count;
        status.overdue_delivery_count = outcome.overdue_count;
        status.missing_delivery_count = outcome.missing.len();
        drop(status);
        self.report_missing(&client.registry(), &outcome.missing);
        outcome
    }

    /// Names each committee of the sources of `missing` that the previous call has not found.
    fn report_missing(&self, registry: &Registry, missing: &[Undelivered]) {
        let mut committees = BTreeMap::new();
        for item in missing {
            let committee = registry.get_committee(item.source.shard());
            committees.entry(committee).or_insert((item, 0)).1 += 1;
        }
        let current = committees.keys().map(|committee| committee.to_vec()).collect();
        let previous = std::mem::replace(&mut *self.reported_committees.lock(), current);
        committees.retain(|committee, _| !previous.contains(*committee));
        for (committee, (first, count)) in committees {
            let members = committee.iter();
            let members = members.filter_map(|unit| Some(&*registry.get_node(*unit).ok()?.name));
            self.warn(format_args!(
                "{count} messages or timers are missing, the first of process {} slot {}, whose committee is {}; \
                 an outage or overload delays deliveries, so run `veract network status`; if they stay \
                 missing on a healthy network, replace that committee with `veract network drain-node`",
                first.source,
                first.source_slot,
                Vec::from_iter(members).join(", "),
            ));
        }
    }

    pub fn update_status(&self, follower: &mut Follower) {
        follower.take_warnings().into_iter().for_each(|warning| self.warn(warning));
        let mut status = self.shared.status.lock();
        status.progress = follower.get_progress();
        status.suspect_count = follower.suspects.count();
        status.unpublished_proof_count = follower.suspects.count_unpublished();
    }
}
