//! Limits how fast owners grow the registry, which every proof file holds.
//!
//! The control lane's leader applies it. A lifetime total would let anyone use up the pauses and
//! uploads with which others repair their processes, so totals only start a rate limit. A pause must not
//! wait for that either. Only a `resume` makes room for another, so pauses at most double the rate.

use std::collections::BTreeMap;

use super::{
    OwnerPolicy, Policy, PolicyAction, PolicyCommand, Scope, TokenBucket,
    UNPACED_COMMAND_COUNT_PER_OWNER, UNPACED_OWNER_COMMAND_COUNT,
};
use crate::{
    Assignment, Error, PublicKey, Registry, RegistryChange, Result, SECOND, Spawn, Timestamp,
    ensure,
    limits::{MAX_MODULE_COUNT, check_limit},
};

/// Below a client's default timeout, so a paced command succeeds by its retries.
const RECORD_INTERVAL: u64 = 20 * SECOND;
const BURST_RECORD_COUNT: u64 = 100;

/// Who shares one rate. Keys and processes cost nothing to create, but the age of a process cannot be forged.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Bucket {
    Key(PublicKey),
    /// The unlisted owners of a process whose age in seconds has this binary logarithm.
    Owners(u32),
    OtherKeys,
}

impl std::fmt::Display for Bucket {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Key(key) => write!(formatter, "key {key}"),
            Self::Owners(_) => {
                formatter.write_str("all unadmitted owners whose processes are of a similar age")
            }
            Self::OtherKeys => {
                formatter.write_str("all keys that the administrator has not admitted")
            }
        }
    }
}

/// Times are microseconds on any monotonic clock.
#[derive(Default)]
pub struct RecordLimiter {
    /// Full buckets are absent.
    buckets: BTreeMap<Bucket, TokenBucket>,
}

impl RecordLimiter {
    /// Charges `change`, which is valid and follows `registry`, or refuses it. The signer of a
    /// command has shown that it owns a process of `process_age`.
    pub fn admit_change(
        &mut self,
        registry: &Registry,
        now: u64,
        change: &RegistryChange,
        process_age: Option<u64>,
    ) -> Result<()> {
        let policy = registry.policy();
        let check_module_count =
            || check_limit("module count", registry.module_count() + 1, MAX_MODULE_COUNT);
        let bucket = match change {
            RegistryChange::Policy(command) if command.signer != policy.administrator => {
                if is_exempt_pause(policy, command) {
                    return Ok(());
                } else if command.sequence >= UNPACED_COMMAND_COUNT_PER_OWNER {
                    Bucket::Key(command.signer)
                } else if policy.owner_command_count < UNPACED_OWNER_COMMAND_COUNT {
                    return Ok(());
                } else if is_listed(policy.find_owner(&command.signer)) {
                    Bucket::Key(command.signer)
                } else if let Some(age) = process_age {
                    Bucket::Owners((age / SECOND).max(1).ilog2())
                } else {
                    Bucket::OtherKeys
                }
            }
            RegistryChange::Module(_) => return check_module_count(),
            RegistryChange::OwnedModule(_, owner) if *owner != policy.administrator => {
                let is_admitted = policy.find_owner(owner).is_some_and(|rules| rules.is_admitted);
                match check_module_count() {
                    Err(_) if is_admitted => Bucket::Key(*owner),
                    result => return result,
                }
            }
            _ => return Ok(()),
        };
        self.buckets.retain(|_, tokens| !tokens.is_full(now));
        let full = TokenBucket::with_burst_period(BURST_RECORD_COUNT * RECORD_INTERVAL);
        ensure!(
            self.buckets.entry(bucket).or_insert(full).try_take_time(now, RECORD_INTERVAL),
            RateLimited,
            "{bucket} may add one registry record per {} s",
            RECORD_INTERVAL / SECOND
        );
        Ok(())
    }
}

impl Policy {
    /// Whether a command of `signer` shares its rate with all unlisted keys, unless it comes with a spawn.
    pub fn needs_ownership_proof(&self, signer: &PublicKey) -> bool {
        self.owner_command_count >= UNPACED_OWNER_COMMAND_COUNT
            && *signer != self.administrator
            && !is_listed(self.find_owner(signer))
    }
}

/// Returns the timestamp of the spawn in `assignment` whose process belongs to `owner`.
pub fn verify_ownership(
    registry: &Registry,
    owner: PublicKey,
    assignment: &Assignment,
) -> Result<Timestamp> {
    assignment.verify(registry)?;
    let mut entries = assignment.entries();
    let is_held = |spawn: &Spawn| registry.policy().get_holder(&spawn.owner) == owner;
    let entry = entries.find(|entry| entry.message.spawn().is_some_and(is_held));
    let build_error =
        || Error::InvalidProof(format!("the assignment has no spawn of owner {owner}"));
    Ok(entry.ok_or_else(build_error)?.timestamp)
}

fn is_listed(rules: Option<&OwnerPolicy>) -> bool {
    rules.is_some_and(|rules| rules.is_admitted)
}

/// Whether `command` pauses what its signer has not paused yet, within the bounds on standing pauses.
fn is_exempt_pause(policy: &Policy, command: &PolicyCommand) -> bool {
    let (signer, rules) = (command.signer, policy.find_owner(&command.signer));
    let is_new = match command.action {
        PolicyAction::Pause(Scope::Owner(_)) => rules.is_none_or(|rules| !rules.is_paused_by_owner),
        // The registry cannot check that the process exists.
        PolicyAction::Pause(Scope::Process(process)) => {
            rules.is_none_or(|rules| rules.paused_process_count < UNPACED_COMMAND_COUNT_PER_OWNER)
                && policy.processes.get(&(process, signer)).is_none_or(|rules| !rules.is_paused)
        }
        _ => false,
    };
    // Keys that the administrator has not listed cost nothing, so their pauses share a bound.
    let rule_count = policy.restricted_owners.len() + policy.processes.len();
    // A runaway has cost its owner a whole cascade limit, and is what a pause is most needed for.
    let is_for_runaway = rules.is_some_and(|rules| {
        matches!(command.action, PolicyAction::Pause(Scope::Owner(_)) if !rules.runaways.is_empty())
            || rules.paused_process_count < rules.runaways.len() as u64
    });
    is_new
        && (is_listed(rules) || is_for_runaway || (rule_count as u64) < UNPACED_OWNER_COMMAND_COUNT)
}
