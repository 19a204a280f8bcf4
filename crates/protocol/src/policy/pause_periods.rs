//! When each pause began and ended, for proposals that name an older registry version.

use std::ops::Range;

use super::{OrdMap, Policy, PolicyAction, Scope};
use crate::{ProcessId, PublicKey, RegistryVersion};

/// The versions of the latest pause, by its scope and signer. `None` stands for the administrator.
pub(super) type PausePeriods = OrdMap<(Scope, Option<PublicKey>), Range<RegistryVersion>>;

/// The end of a pause that has not been lifted.
const OPEN_END: RegistryVersion = RegistryVersion::MAX;

impl Policy {
    /// Whether `process` has been paused without interruption from `version` on.
    pub fn is_paused_since(
        &self,
        process: ProcessId,
        owner: Option<PublicKey>,
        version: RegistryVersion,
    ) -> bool {
        self.is_paused(process, owner)
            && (self.iterate_pause_periods(process, owner))
                .any(|period| period.start <= version && period.end == OPEN_END)
    }

    /// Whether `process` was paused at `version` or at any later one.
    pub fn has_pause_from(
        &self,
        process: ProcessId,
        owner: Option<PublicKey>,
        version: RegistryVersion,
    ) -> bool {
        self.is_paused(process, owner)
            || self.iterate_pause_periods(process, owner).any(|period| version < period.end)
    }

    fn iterate_pause_periods(
        &self,
        process: ProcessId,
        owner: Option<PublicKey>,
    ) -> impl Iterator<Item = &Range<RegistryVersion>> {
        let scopes = [Scope::Process(process)].into_iter().chain(owner.map(Scope::Owner));
        let keys = scopes.flat_map(move |scope| [(scope, None), (scope, owner)]);
        keys.filter_map(|key| self.pause_periods.get(&key))
    }

    pub(super) fn record_pause_period(&mut self, signer: PublicKey, action: PolicyAction) {
        let signer = (signer != self.administrator).then_some(signer);
        match action {
            PolicyAction::Pause(scope) => {
                let period = self.pause_periods.entry((scope, signer)).or_default();
                if period.end != OPEN_END {
                    *period = self.version..OPEN_END;
                }
            }
            PolicyAction::Resume(scope) => {
                // The administrator lifts the pauses of all signers.
                let last_signer = signer.or(Some(PublicKey([u8::MAX; 32])));
                let periods = self.pause_periods.range((scope, signer)..=(scope, last_signer));
                let lifted = periods.filter(|(_, period)| period.end == OPEN_END);
                let lifted = lifted.map(|(key, period)| (*key, period.start..self.version));
                self.pause_periods.extend(Vec::from_iter(lifted));
            }
            _ => {}
        }
    }
}
