//! Transfers the administrator's rules to a new key.

use super::{Policy, ProcessPolicy};
use crate::{PublicKey, RegistryVersion};

impl Policy {
    pub(crate) fn administrator(&self) -> PublicKey {
        self.administrator
    }

    /// Makes `key` the administrator and the signer of the previous one's rules for processes.
    pub(crate) fn replace_administrator(&mut self, version: RegistryVersion, key: PublicKey) {
        let previous = std::mem::replace(&mut self.administrator, key);
        let rules = Vec::from_iter(self.processes().filter(|(_, signer, _)| *signer == previous));
        for (process, _, rule) in rules {
            self.update_process(process, previous, |moved| *moved = ProcessPolicy::default());
            self.update_process(process, key, |merged| {
                merged.is_paused |= rule.is_paused;
                merged.stranger_bounds = rule.stranger_bounds.inherit_from(merged.stranger_bounds);
            });
        }
        if previous != key && !self.find_owner(&previous).is_some_and(|policy| policy.is_admitted) {
            self.set_admitted(previous, false);
        }
        self.record_permission_change(version, key);
        self.version = version;
    }
}
