//! What each owner has used, by the audit's reading and checking of all lanes and a replay.

use std::collections::BTreeMap;

use serde::Serialize;
use veract_protocol::{HashedBlock, HashedEntry, ProcessId, PublicKey, Registry, Timestamp};
use veract_vm::Process;

use super::audited_process::AuditedProcess;
use super::partition::{WorkItem, apply_partitioned};
use super::state_file::{MEMORY_BUDGET, StateFile, StoredState};
use super::{LostBlocks, PARTITIONS_PER_THREAD};
use crate::{
    ProgressCallback, Result, Verifier, error::build_invalid_proof, execution::create_empty_state,
};

#[derive(Clone, Copy, Default)]
pub struct UsageOptions<'a> {
    /// Replay only the processes of this key, and of the owners that were transferred to it.
    pub owner: Option<PublicKey>,
    /// Count only the slots with this timestamp or an earlier one.
    pub until: Option<Timestamp>,
    pub on_progress: Option<ProgressCallback<'a>>,
}

/// The totals of the processes whose logs name `owner`. They are a function of those logs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct OwnerUsage {
    pub owner: PublicKey,
    /// The key that has this owner's rights since a transfer.
    pub transferred_to: Option<PublicKey>,
    #[serde(flatten)]
    pub totals: UsageTotals,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct UsageTotals {
    pub process_count: u64,
    pub slot_count: u64,
    /// Of messages and timers, also failed ones.
    pub fuel: u64,
    /// The sum of [`veract_protocol::Message::estimate_size`], which is also the unit of the policy.
    pub stored_bytes: u64,
}

impl UsageTotals {
    fn add_totals(&mut self, other: Self) {
        self.process_count += other.process_count;
        self.slot_count += other.slot_count;
        self.fuel = self.fuel.saturating_add(other.fuel);
        self.stored_bytes += other.stored_bytes;
    }
}

struct MeteredProcess {
    /// `None` once the process has turned out to have an owner that is not selected.
    state: Option<Box<Process>>,
    /// It replaces `state` between rounds, above the memory budget.
    stored: Option<StoredState>,
    /// From its first spawn. The slots before that count for the same owner.
    owner: Option<PublicKey>,
    totals: UsageTotals,
}

type Meters = BTreeMap<ProcessId, MeteredProcess>;

impl Verifier<'_> {
    /// Returns the usage of each owner that has a process, in order of key. A selected owner always has one.
    pub fn compute_usage(&self, options: &UsageOptions) -> Result<Vec<OwnerUsage>> {
        let heights = self.read_heights()?;
        let version = self.source.confirm_registry_version().map_err(crate::Error::Source)?;
        let registry = self.refresh_registry_to(version)?;
        let partition_count = self.thread_count * PARTITIONS_PER_THREAD;
        let mut partitions = Vec::from_iter((0..partition_count).map(|_| Meters::new()));
        let file = StateFile::new(MEMORY_BUDGET);
        let replay_round = |blocks: &[HashedBlock], lost_blocks: &[LostBlocks]| {
            if let Some(lost) = lost_blocks.first() {
                return Err(crate::Error::Source(veract_protocol::Error::Unavailable(
                    lost.to_string(),
                )));
            }
            apply_partitioned(self.thread_count, blocks, &mut partitions, |meters, items| {
                items.chunk_by(|left, right| left.process() == right.process()).try_for_each(
                    |items| {
                        let entries = items.iter().filter_map(|item| match item {
                            WorkItem::Execute(entry) => Some(*entry),
                            _ => None,
                        });
                        self.meter_entries(
                            &registry,
                            options,
                            (meters, &file),
                            &Vec::from_iter(entries),
                        )
                    },
                )
            })
        };
        let (_, violation) = self.replay_lanes(&heights, options.on_progress, replay_round)?;
        if let Some(violation) = violation {
            return Err(build_invalid_proof(violation.to_string()));
        }
        let mut owners =
            BTreeMap::from_iter(options.owner.map(|key| (key, UsageTotals::default())));
        for process in partitions.iter().flat_map(Meters::values) {
            if let Some(owner) =
                process.owner.filter(|_| process.state.is_some() || process.stored.is_some())
            {
                owners.entry(owner).or_default().add_totals(process.totals);
            }
        }
        let build_usage = |(owner, totals)| OwnerUsage {
            owner,
            transferred_to: registry.policy().find_successor(&owner),
            totals,
        };
        Ok(owners.into_iter().map(build_usage).collect())
    }

    /// `entries` are those of one process.
    fn meter_entries(
        &self,
        registry: &Registry,
        options: &UsageOptions,
        (meters, file): (&mut Meters, &StateFile),
        entries: &[&HashedEntry],
    ) -> Result<()> {
        let Some(process) = entries.first().map(|entry| entry.process()) else { return Ok(()) };
        let count_bytes = |metered: &MeteredProcess| {
            metered.state.as_ref().map_or(0, |state| state.resident_bytes())
        };
        let (mut previous_bytes, mut stored) = (0, None);
        if let Some(metered) = meters.get_mut(&process) {
            (previous_bytes, stored) = (count_bytes(metered), metered.stored.take());
            if let Some(stored) = &stored {
                metered.state = Some(file.read_state(process, stored)?.state.into());
            }
        }
        entries.iter().try_for_each(|entry| self.meter_entry(registry, options, meters, entry))?;
        if let Some(metered) = meters.get_mut(&process)
            && !file.reserve_bytes(previous_bytes, count_bytes(metered))
            && let Some(state) = metered.state.take()
        {
            metered.stored = Some(file.write_state(AuditedProcess::new(*state), stored)?);
        }
        Ok(())
    }

    fn meter_entry(
        &self,
        registry: &Registry,
        options: &UsageOptions,
        meters: &mut Meters,
        entry: &HashedEntry,
    ) -> Result<()> {
        // The timestamps of a log never decrease, so this keeps a prefix of it.
        if options.until.is_some_and(|until| entry.timestamp > until) {
            return Ok(());
        }
        let process = meters.entry(entry.process()).or_insert_with(|| MeteredProcess {
            state: Some(Box::new(create_empty_state(registry, entry.process()))),
            stored: None,
            owner: None,
            totals: UsageTotals { process_count: 1, ..UsageTotals::default() },
        });
        if let (None, Some(spawn)) = (process.owner, entry.message.spawn()) {
            process.owner = Some(spawn.owner);
            let keys = [spawn.owner, registry.policy().get_holder(&spawn.owner)];
            process.state.take_if(|_| options.owner.is_some_and(|key| !keys.contains(&key)));
        }
        let Some(state) = &mut process.state else { return Ok(()) };
        process.totals.add_totals(UsageTotals {
            process_count: 0,
            slot_count: 1,
            fuel: self.apply_entry(state, entry)?.total_fuel,
            stored_bytes: entry.message.estimate_size() as u64,
        });
        Ok(())
    }
}
