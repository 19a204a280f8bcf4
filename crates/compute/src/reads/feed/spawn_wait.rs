//! Keeps a page from showing a child's id before the child's spawn is in the log.

use futures::channel::oneshot;
use veract_protocol::{Error, ProcessId, PublicKey, Result, policy::Policy};
use veract_state_machine::Instant;

use super::{blocks::LAG_BACKOFF, rows::SelectedSlots};
use crate::{channel_positions::ReplayedSpawns, execution::Executor, tasks::Io};

/// A task's request to its machine.
pub struct SpawnLookup {
    slots: SelectedSlots,
    sender: oneshot::Sender<bool>,
}

impl SpawnLookup {
    /// Tells the task whether this unit has sent an unconfirmed spawn up to one of `slots`.
    pub fn answer(self, executor: &Executor) {
        let mut slots = self.slots.iter();
        let is_unconfirmed = slots
            .any(|(process, (_, slot))| executor.outbox.has_unconfirmed_spawn(*process, *slot));
        // The task ends only with its machine.
        _ = self.sender.send(is_unconfirmed);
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
/// A spawn that the policy may hold refuses no page, because its process must stay readable.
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
    let mut wait_count = 0;
    loop {
        let is_last_check = io.now() >= deadline;
        if is_last_check {
            let registry = io.registry();
            replayed.retain_sources(|source| {
                !may_hold_spawns(registry.policy(), source, slots[&source].0)
            });
        }
        let (sender, receiver) = oneshot::channel();
        send_lookup(SpawnLookup { slots: slots.clone(), sender });
        let is_unconfirmed = receiver.await.expect("the machine answers each look-up");
        if !is_unconfirmed && !replayed.has_unscheduled_spawn(io).await {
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
