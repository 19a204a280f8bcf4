//! What compute units measure about owners, and what the control lane records of it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use super::Policy;
use crate::{CascadeId, NodeId, PublicKey, Registry, ShardId, Timestamp};

/// For each byte that one owner sends, other owners may send this many in answer without counting.
pub const ANSWER_FACTOR: u64 = 16;

/// Work that continues without further client messages.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Runaway {
    Cascade(CascadeId),
    /// Each timer starts a new cascade, so all timers of an owner are metered together.
    Timers,
}

impl std::fmt::Display for Runaway {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Cascade(cascade) => write!(formatter, "cascade {cascade}"),
            Self::Timers => formatter.write_str("the traffic of its timers"),
        }
    }
}

/// A quantity that is summed over all shards for one owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Meter {
    SentBytes(Runaway),
    Processes,
    /// Only between compute units: what the owner has sent beyond its allowance in `cascade`, which a
    /// timer of another owner has started.
    TimerExcess {
        cascade: CascadeId,
    },
}

/// When an owner began to send in a cascade. The owner with the lowest one has caused a flood.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Onset {
    /// The timestamp of its first slot with a large outbox.
    FanOut(Timestamp),
    /// It has no such slot. The timestamp of the first one that was metered.
    Sample(Timestamp),
}

impl Default for Onset {
    fn default() -> Self {
        Self::Sample(Timestamp::MAX)
    }
}

/// One committee member's value of a meter in one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MeterReading {
    pub owner: PublicKey,
    pub meter: Meter,
    pub shard: ShardId,
    pub value: u64,
    /// Like `value`, with the bytes from before the last throttle ended.
    pub total: u64,
    pub onset: Onset,
}

/// A finding of the control lane's leader about one owner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Usage {
    /// It has passed the owner's cascade limit, and is throttled.
    Runaway(Runaway),
    /// Lower bounds of the owner's processes, and of the shards that hold them.
    Processes { process_count: u64, shard_count: u16 },
}

/// The readings of one meter and owner, over all shards.
#[derive(Clone, Copy, Default)]
struct MeterSum {
    value: u64,
    total: u64,
    onset: Onset,
    shard_count: u16,
}

/// Returns the findings that `registry` lacks, from the latest `readings` of committee members.
pub fn find_usage(
    registry: &Registry,
    readings: impl IntoIterator<Item = (NodeId, MeterReading)>,
) -> Vec<(PublicKey, Usage)> {
    let policy = registry.policy();
    let mut findings = Vec::new();
    for (meter, sums) in sum_meters(registry, readings) {
        for (&owner, sum) in &sums {
            let usage = match meter {
                Meter::Processes => {
                    Usage::Processes { process_count: sum.value, shard_count: sum.shard_count }
                }
                Meter::SentBytes(runaway) => {
                    let excess = sum.value.saturating_sub(policy.get_max_cascade_bytes(&owner));
                    if excess == 0 || excess <= compute_allowance(policy, runaway, owner, &sums) {
                        continue;
                    }
                    Usage::Runaway(runaway)
                }
                Meter::TimerExcess { .. } => continue,
            };
            if !policy.has_usage(&owner, usage) {
                findings.push((owner, usage));
            }
        }
    }
    findings
}

/// Returns the bytes that `owner` may send in `runaway` as answers to the owners that began earlier.
fn compute_allowance(
    policy: &Policy,
    runaway: Runaway,
    owner: PublicKey,
    sums: &BTreeMap<PublicKey, MeterSum>,
) -> u64 {
    // The timers of different owners share no cascade. Units deduct the answers to those.
    if runaway == Runaway::Timers {
        return 0;
    }
    let first_total = sums.values().min_by_key(|sum| sum.onset).map_or(0, |sum| sum.total);
    let earlier = sums.iter().filter(|(_, sum)| sum.onset < sums[&owner].onset);
    // Without the cap, each further key would multiply the allowance again.
    let earlier_bytes = earlier.map(|(other, sum)| {
        sum.total.min(policy.get_max_cascade_bytes(other).saturating_add(first_total))
    });
    // A restarted unit has lost the meter of a throttled owner.
    let throttled = policy.owners().filter(|(_, rules)| rules.runaways.contains(&runaway));
    let throttled_bytes = throttled.map(|(other, _)| {
        policy.get_max_cascade_bytes(other).max(sums.get(other).map_or(0, |sum| sum.total))
    });
    earlier_bytes.chain(throttled_bytes).max().unwrap_or(0).saturating_mul(ANSWER_FACTOR)
}

/// A shard contributes what a threshold of its members have reached, so one member can neither get an
/// owner throttled nor exempt it.
fn sum_meters(
    registry: &Registry,
    readings: impl IntoIterator<Item = (NodeId, MeterReading)>,
) -> BTreeMap<Meter, BTreeMap<PublicKey, MeterSum>> {
    let mut shards = BTreeMap::<_, BTreeMap<NodeId, MeterReading>>::new();
    for (unit, reading @ MeterReading { owner, meter, shard, .. }) in readings {
        shards.entry((meter, owner, shard)).or_default().insert(unit, reading);
    }
    let mut sums = BTreeMap::<_, BTreeMap<_, MeterSum>>::new();
    for ((meter, owner, shard), readings) in shards {
        let threshold = registry.get_threshold(shard);
        let mut readings = Vec::from_iter(readings.into_values());
        let Some(index) = readings.len().checked_sub(threshold) else { continue };
        let sum = sums.entry(meter).or_default().entry(owner).or_default();
        readings.sort_by_key(|reading| reading.value);
        sum.value = sum.value.saturating_add(readings[index].value);
        readings.sort_by_key(|reading| reading.total);
        sum.total = sum.total.saturating_add(readings[index].total);
        readings.sort_by_key(|reading| reading.onset);
        sum.onset = sum.onset.min(readings[threshold - 1].onset);
        sum.shard_count += 1;
    }
    sums
}
