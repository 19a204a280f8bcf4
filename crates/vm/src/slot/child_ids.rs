//! Finds the messages of a fan-out that hold no id of its children, in whatever encoding.
//!
//! A compute unit sends any other message only after the spawns before it. The call runs once more
//! with other ids, so a message that stays the same does not depend on them. No result changes by that.

use veract_protocol::{Body, Outcome, ProcessId};

use super::{Executor, Uncommitted, get_budget_divisor};
use crate::HostError;
use crate::host::Call;
use crate::process::GuestState;

/// A shorter payload cannot hold an id.
const MIN_PAYLOAD_BYTES: usize = 20;
/// A smaller fan-out waits for few confirmations anyway.
const MIN_SHARD_CHANGE_COUNT: u64 = 8;
/// Two further runs of this much fuel take less time than the confirmation that they save.
const MAX_FUEL_PER_SHARD_CHANGE: u64 = 4_000_000;

/// Returns how often a spawn that could hold an id goes to another shard than the spawn before it.
fn count_shard_changes(outbox: &[(ProcessId, Body)]) -> u64 {
    let spawns = outbox.iter().filter(|(_, body)| body.spawn().is_some());
    let changes = spawns.clone().zip(spawns.skip(1)).filter(|((previous, _), (child, body))| {
        previous.shard() != child.shard() && body.payload.len() >= MIN_PAYLOAD_BYTES
    });
    changes.count() as u64
}

impl Executor<'_> {
    /// Like [`Self::run_call`], and sets `id_free_messages` if the call is the slot's first to send.
    pub(super) fn run_call_and_compare_ids(
        &mut self,
        guest: &GuestState,
        call: Call,
    ) -> Result<(Outcome, Option<Uncommitted>), HostError> {
        let counters = (self.total_fuel, self.written_chunk_count);
        let (outcome, mut uncommitted) = self.run_call(guest, call)?;
        let is_first = self.outbox.is_empty() && self.retained_guest.is_none();
        let Some((instance, transaction)) = uncommitted.take_if(|(_, transaction)| {
            is_first
                && transaction.outbox.len() as u64 > MIN_SHARD_CHANGE_COUNT
                && transaction.call.transfer.is_none()
                && count_shard_changes(&transaction.outbox)
                    >= MIN_SHARD_CHANGE_COUNT.max(outcome.fuel_used / MAX_FUEL_PER_SHARD_CHANGE)
        }) else {
            return Ok((outcome, uncommitted));
        };
        self.roll_back_instance(guest, instance)?;
        let Call { kind, sender, ref payload, wake_time, .. } = transaction.call;
        let copy_call = || Call { wake_time, ..Call::new(kind, sender, payload.clone()) };

        (self.total_fuel, self.written_chunk_count) = counters;
        let fuel_budget = self.fuel_budget;
        // A guest with a large memory gets only a part of the budget.
        self.fuel_budget = fuel_budget.min(outcome.fuel_used * 2 * get_budget_divisor(guest));
        self.context.masks_child_ids = true;
        let masked = self.run_call(guest, copy_call());
        (self.fuel_budget, self.context.masks_child_ids) = (fuel_budget, false);
        if let Ok((_, Some((instance, masked)))) = masked {
            self.roll_back_instance(guest, instance)?;
            if masked.outbox.len() == transaction.outbox.len() {
                let pairs = transaction.outbox.iter().zip(&masked.outbox);
                self.id_free_messages = pairs.map(|(real, masked)| real == masked).collect();
            }
        }

        self.comparison_cost += outcome.fuel_used + (self.total_fuel - counters.0);
        (self.total_fuel, self.written_chunk_count) = counters;
        self.run_call(guest, copy_call())
    }
}
