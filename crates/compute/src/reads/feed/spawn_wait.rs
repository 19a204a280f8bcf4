//! Keeps a page from showing a child's id before the child's spawn is in the log.

use std::collections::BTreeSet;

use futures::channel::oneshot;
use veract_protocol::{Error, ProcessId, PublicKey, Result, policy::Policy};
use veract_state_machine::Instant;

use super::{blocks::LAG_BACKOFF, rows::SelectedSlots};
use crate::{
    channel_positions::ReplayedSpawns,
    execution::{BacklogStatus, Executor},
    tasks::Io,
};

/// A task's request to its machine.
pub struct SpawnLookup {
    slots: SelectedSlots,
    sender: oneshot::Sender<SpawnStatus>,
}

struct SpawnStatus {
    /// Whether this unit has sent an unconfirmed spawn up to one of the slots.
    is_unconfirmed: bool,
    /// The processes whose slots wait for a hold, a quota or the pace of their own bulk traffic.
    held_processes: Vec<ProcessId>,
}

impl SpawnLookup {
    pub fn answer(self, executor: &Executor) {
        let mut slots = self.slots.iter();
        let is_unconfirmed = slots
            .any(|(process, (_, slot))| executor.outbox.has_unconfirmed_spawn(*process, *slot));
        let held = self.slots.iter().filter(|(process, (_, slot))| {
            let status = executor.get_backlog_status(**process, *slot);
            matches!(status, Some(BacklogStatus::Held | BacklogStatus::Throttled))
        });
        let held_processes = held.map(|(process, _)| *process).collect();
        // The task ends only with its machine.
        _ = self.sender.send(SpawnStatus { is_unconfirmed, held_processes });
    }
}

/// Whether `policy` can keep a spawn of `process` from its slot for hours, or for ever.
fn may_hold_spawns(policy: &Policy, process: ProcessId, owner: PublicKey) -> bool {
    let rules = policy.find_owner(&owner);
    policy.find_pause(process, Some(owner)).is_some()
        || policy.has_output_rules(&owner)
        || rules.is_some_and(|rules| {
            rules.limits.bytes_per_second.is_some() || !rules.runaways.is_empty()
        })
}

/// Waits until the spawns up to `slots` have slots, and refuses the page if one has none at `deadline`.
/// A spawn that the policy or a quota may hold refuses no page, because its process must stay readable.
pub async fn wait_for_spawns(
    io: &Io,
    send_lookup: impl Fn(SpawnLookup),
    slots: &SelectedSlots,
    mut replayed: ReplayedSpawns,
    deadline: Instant,
) -> Result<()> {
    if slots.is_empty() {
        return Ok(());
    }
    replayed.retain_sources(|process| slots.contains_key(&process));
    // A paced process is released for moments, so every look-up counts.
    let (mut wait_count, mut held_processes) = (0, BTreeSet::new());
    loop {
        let (sender, receiver) = oneshot::channel();
        send_lookup(SpawnLookup { slots: slots.clone(), sender });
        let status = receiver.await.expect("the machine answers each look-up");
        held_processes.extend(status.held_processes);
        let is_last_check = io.now() >= deadline;
        if is_last_check {
            let registry = io.registry();
            replayed.retain_sources(|source| {
                !held_processes.contains(&source)
                    && !may_hold_spawns(registry.policy(), source, slots[&source].0)
            });
        }
        if !status.is_unconfirmed && !replayed.has_unscheduled_spawn(io).await {
            return Ok(());
        }
        if is_last_check {
            let reason = "a row of the page may name a child process whose spawn has no slot yet";
            return Err(Error::Unavailable(reason.to_owned()));
        }
        io.sleep(LAG_BACKOFF.get_delay(wait_count)).await;
        wait_count += 1;
    }
}
