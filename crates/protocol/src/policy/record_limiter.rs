//! Limits how fast owners grow the registry, which every proof file holds.
//!
//! The control lane's leader applies it. A lifetime total would let anyone use up the pauses and
//! uploads with which others repair their processes, so totals only start a rate limit.

use std::collections::BTreeMap;

use super::{UNPACED_COMMAND_COUNT_PER_OWNER, UNPACED_OWNER_COMMAND_COUNT};
use crate::{
    PublicKey, Registry, RegistryChange, Result, SECOND, ensure,
    limits::{MAX_MODULE_COUNT, check_limit},
};

/// Below a client's default timeout, so a paced command succeeds by its retries.
const RECORD_INTERVAL: u64 = 20 * SECOND;
const BURST_RECORD_COUNT: u64 = 100;

/// Times are microseconds on any monotonic clock.
#[derive(Default)]
pub struct RecordLimiter {
    /// When each bucket is full again. Keys that cost nothing to create share the bucket `None`.
    full_times: BTreeMap<Option<PublicKey>, u64>,
}

impl RecordLimiter {
    /// Charges `change`, which is valid and follows `registry`, or refuses it.
    pub fn admit_change(
        &mut self,
        registry: &Registry,
        now: u64,
        change: &RegistryChange,
    ) -> Result<()> {
        let policy = registry.policy();
        let check_module_count =
            || check_limit("module count", registry.module_count() + 1, MAX_MODULE_COUNT);
        let bucket = match change {
            RegistryChange::Policy(command) if command.signer != policy.administrator => {
                let rules = policy.find_owner(&command.signer);
                if command.sequence >= UNPACED_COMMAND_COUNT_PER_OWNER {
                    Some(command.signer)
                } else if policy.owner_command_count < UNPACED_OWNER_COMMAND_COUNT {
                    return Ok(());
                } else {
                    rules
                        .filter(|rules| rules.is_admitted || rules.is_revoked)
                        .map(|_| command.signer)
                }
            }
            RegistryChange::Module(_) => return check_module_count(),
            RegistryChange::OwnedModule(_, owner) if *owner != policy.administrator => {
                let is_listed = policy.find_owner(owner).is_some_and(|rules| rules.is_admitted);
                match check_module_count() {
                    Err(_) if is_listed => Some(*owner),
                    result => return result,
                }
            }
            _ => return Ok(()),
        };
        self.full_times.retain(|_, full_at| now < *full_at);
        let full_at = self.full_times.entry(bucket).or_insert(now);
        ensure!(
            *full_at + RECORD_INTERVAL <= now + BURST_RECORD_COUNT * RECORD_INTERVAL,
            RateLimited,
            "{} may add one registry record per {} s",
            bucket.map_or("all keys that the administrator has not admitted".into(), |key| {
                format!("key {key}")
            }),
            RECORD_INTERVAL / SECOND
        );
        *full_at += RECORD_INTERVAL;
        Ok(())
    }
}
