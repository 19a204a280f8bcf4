//! When the policy has held a process.

use veract_protocol::{HashedBlock, Record, Registry, SECOND, Timestamp, policy::Policy};

use crate::Result;

/// The time in which nodes apply a command that releases a process.
const RELEASE_DELAY: u64 = SECOND;

#[derive(Clone)]
pub(super) struct PolicyHistory {
    /// The version that the audited blocks have reached.
    registry: Registry,
    /// Each policy with the time from which it applied, oldest first. It is never empty, and the
    /// time before the first counts as a hold.
    policies: Vec<(Timestamp, Policy)>,
}

impl PolicyHistory {
    pub fn new(genesis_registry: Registry) -> Self {
        Self::with_start_time(genesis_registry, 0)
    }

    /// Starts with the policy of `registry`, which has applied at least since `start_time`.
    pub fn with_start_time(registry: Registry, start_time: Timestamp) -> Self {
        Self { policies: vec![(start_time, registry.policy().clone())], registry }
    }

    /// Forgets the policies that were replaced before `time`.
    pub fn remove_policies_before(&mut self, time: Timestamp) {
        let started_count = self.policies.partition_point(|(start, _)| *start < time);
        self.policies.drain(..started_count.saturating_sub(1));
    }

    /// Returns the policy that applied at `time`, if it is known.
    pub fn find_policy(&self, time: Timestamp) -> Option<&Policy> {
        self.policies.iter().rfind(|(start, _)| *start <= time).map(|(_, policy)| policy)
    }

    /// The records of lost blocks come from `latest`, and count from the time of the next record.
    pub fn apply_blocks(&mut self, blocks: &[HashedBlock], latest: &Registry) -> Result<()> {
        for block in blocks {
            for record in &block.records {
                let Record::Registry(record) = record else { continue };
                let later = || latest.get_records_after(self.registry.version());
                let lost_count = later().position(|other| other == record).unwrap_or(0);
                for record in Vec::from_iter(later().take(lost_count).chain([record])) {
                    self.registry = self.registry.apply_record(record)?;
                    self.add_policy(block.metadata.time, self.registry.policy().clone());
                }
            }
        }
        Ok(())
    }

    /// Appends `policy` if it is a later version.
    pub fn add_policy(&mut self, time: Timestamp, policy: Policy) {
        if policy.version() > self.get_current().version() {
            self.policies.push((time, policy));
        }
    }

    pub fn get_current(&self) -> &Policy {
        &self.policies[self.policies.len() - 1].1
    }

    /// Returns when the nodes have applied the last command that has made `is_held` false.
    pub fn find_release_time(&self, is_held: impl Fn(&Policy) -> bool) -> Timestamp {
        let released = self.policies.iter().rev().take_while(|(_, policy)| !is_held(policy));
        released.last().map_or(Timestamp::MAX, |(time, _)| time.saturating_add(RELEASE_DELAY))
    }

    /// Returns since when `is_held`, which is true now, has been true on all nodes.
    pub fn find_hold_time(&self, is_held: impl Fn(&Policy) -> bool) -> Timestamp {
        self.find_release_time(|policy| !is_held(policy))
    }

    /// Whether `is_held` is false now, and has been for `duration` in all between `start` and `now`.
    pub fn has_been_released_for(
        &self,
        duration: u64,
        (start, now): (Timestamp, Timestamp),
        is_held: impl Fn(&Policy) -> bool,
    ) -> bool {
        if start.saturating_add(duration) > now || is_held(self.get_current()) {
            return false;
        }
        let (mut end, mut released_time) = (now, 0);
        for (index, (time, policy)) in self.policies.iter().enumerate().rev() {
            if !is_held(policy) {
                let is_release = index > 0 && is_held(&self.policies[index - 1].1);
                let effective_time = time.saturating_add(RELEASE_DELAY * u64::from(is_release));
                released_time += end.saturating_sub(effective_time.max(start));
            }
            end = end.min(*time);
            if released_time >= duration || end <= start {
                break;
            }
        }
        released_time >= duration
    }
}
