//! Executes one slot within the limits that this host sets. They change no result.

use veract_protocol::{HashedEntry, Slot};
use veract_vm::{Applied, HostError, Process};

use super::{AuditReport, UncompilableModule};
use crate::{Error, Result, Verifier, error::build_inconclusive};

/// What hashing and matching a message costs, in fuel.
const FUEL_PER_SENT_MESSAGE: u64 = 5_000;
/// A smaller module counts as this many bytes, because fetching it takes a request.
const MIN_MODULE_BYTES: usize = 64 << 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SlotLimit {
    Fuel,
    Growth,
    Modules,
    OutboxLength,
}

/// A slot that exceeds one of these fails with [`Error::Inconclusive`], and changes nothing.
pub(super) struct SlotLimits {
    /// Each slot uses some up.
    pub fuel_credit: Option<u64>,
    pub max_growth_bytes: usize,
    /// The bytes of the modules that may still be compiled. The last one may exceed them.
    pub module_credit: usize,
    pub max_outbox_length: Option<usize>,
    /// The cost of the last slot, also if it has exceeded a limit. It can exceed the credit that it has had.
    pub last_cost: u64,
    /// The last limit that a slot has exceeded.
    pub exceeded_limit: SlotLimit,
}

impl Default for SlotLimits {
    fn default() -> Self {
        Self {
            fuel_credit: None,
            max_growth_bytes: usize::MAX,
            module_credit: usize::MAX,
            max_outbox_length: None,
            last_cost: 0,
            exceeded_limit: SlotLimit::Fuel,
        }
    }
}

impl SlotLimits {
    pub fn reject_slot(&mut self, slot: Slot, limit: SlotLimit) -> Error {
        self.exceeded_limit = limit;
        build_inconclusive(format!("slot {slot} exceeds the limit {limit:?}"))
    }
}

/// Applies `entry`. If it needs a module that cannot be compiled, this counts its process in `report`.
pub(super) fn apply_within_limits(
    verifier: &Verifier,
    state: &mut Process,
    entry: &HashedEntry,
    limits: &mut SlotLimits,
    report: &mut AuditReport,
) -> Result<Applied> {
    loop {
        let SlotLimits { fuel_credit, max_growth_bytes, .. } = *limits;
        let fuel_budget = fuel_credit.unwrap_or(u64::MAX);
        let (hash, failure) =
            match verifier.vm.apply_with_limits(state, entry, fuel_budget, max_growth_bytes) {
                Err(HostError::ModuleNotLoaded(hash)) => (hash, None),
                Err(HostError::CompilationFailed { module, reason }) => (module, Some(reason)),
                Err(error @ (HostError::BudgetExceeded | HostError::GrowthExceeded)) => {
                    (limits.fuel_credit, limits.last_cost) =
                        (fuel_credit.and(Some(0)), fuel_credit.unwrap_or(0));
                    let is_fuel = matches!(error, HostError::BudgetExceeded);
                    let limit = if is_fuel { SlotLimit::Fuel } else { SlotLimit::Growth };
                    return Err(limits.reject_slot(entry.slot, limit));
                }
                result => {
                    let (applied, cost) = result?;
                    limits.fuel_credit = fuel_credit.map(|credit| credit.saturating_sub(cost));
                    limits.last_cost =
                        cost + applied.deliveries.len() as u64 * FUEL_PER_SENT_MESSAGE;
                    return Ok(applied);
                }
            };
        let known_failure =
            report.uncompilable_modules.get(&hash).map(|module| module.cause.clone());
        let cause = match failure.or(known_failure) {
            Some(cause) => cause,
            None if limits.module_credit == 0 => {
                limits.last_cost = 0;
                return Err(limits.reject_slot(entry.slot, SlotLimit::Modules));
            }
            None => {
                let bytes = verifier.fetch_blob(hash)?;
                let byte_count = bytes.len().max(MIN_MODULE_BYTES);
                limits.module_credit = limits.module_credit.saturating_sub(byte_count);
                match verifier.vm.load_module(&bytes).map_err(Error::from) {
                    Err(Error::Compilation(cause)) => cause,
                    result => {
                        result?;
                        continue;
                    }
                }
            }
        };
        let module = UncompilableModule { cause: cause.clone(), process_count: 0 };
        report.uncompilable_modules.entry(hash).or_insert(module).process_count += 1;
        return Err(Error::Compilation(cause));
    }
}
