//! The messages that only a process's controller may send.

use veract_interface::{Interface, check_upgrade};
use veract_protocol::limits::MAX_FUEL_PER_MESSAGE;
use veract_protocol::{
    Action, Body, Controller, EntryFlags, Hash, Outcome, Payload, Spawn, Status, Upgrade,
};

use super::{Executor, build_outcome};
use crate::HostError;
use crate::host::{Call, CallKind, Failure, PreviousMemory, Sender, StateTransfer, TransferLimits};
use crate::limits::{MAX_LISTED_UPGRADE_COUNT, PAGE_BYTES};
use crate::process::GuestState;
use crate::script_source::SCRIPT_EXPORT_MARK;

/// The fuel that each call of an upgrade gets for each byte of the old memory.
const TRANSFER_FUEL_PER_BYTE: u64 = 1_024;
/// An exported state repeats the names of fields, so it may be this many times the memory limit.
const MAX_EXPORT_EXPANSION: usize = 16;
/// The host's cost of parsing and comparing one byte of an interface description, in fuel.
const COMPARISON_COST_PER_BYTE: u64 = 256;
const UNMARKED_MODULE_TEXT: &str = "the new module lacks the export `veract_lossless`, so its migration could lose \
    values; rebuild it with the current guest SDK, or add that export if it uses no SDK";
const UNMARKED_EXPORT_TEXT: &str = "the current module lacks the export `veract_lossless`, so its state could arrive \
    without some values, such as `#[serde(skip)]` fields; check its source, then call \
    `accept_unmarked_export` in the new module's `migrate`";
const FIRST_SCRIPT_ENGINE_TEXT: &str = "the new module has version 1 of the JavaScript engine, which cannot \
    check that the state is complete; build its source again with the current release, or give \
    its class the field `static acceptsStateLoss = true`";

/// A state may outgrow the limits of one message, and must remain upgradable.
fn compute_transfer_limits(guest: &GuestState, flags: EntryFlags) -> TransferLimits {
    let memory_limit = guest.spawn.limits.memory_pages as usize * PAGE_BYTES;
    if !flags.contains(EntryFlags::SCALED_LIMITS) {
        return TransferLimits { fuel: MAX_FUEL_PER_MESSAGE, state_bytes: memory_limit };
    }
    let memory_bytes = u64::from(guest.page_count) * PAGE_BYTES as u64;
    TransferLimits {
        fuel: MAX_FUEL_PER_MESSAGE + TRANSFER_FUEL_PER_BYTE * memory_bytes,
        state_bytes: (MAX_EXPORT_EXPANSION * memory_limit).min(u32::MAX as usize),
    }
}

/// Fails a call of an upgrade that ignored the transfer, or took a state that may be incomplete.
pub(super) fn check_transfer(call: &Call) -> Option<Failure> {
    let transfer = call.transfer.as_ref()?;
    let text = match call.kind {
        _ if transfer.is_used => transfer.needs_acceptance.then_some(UNMARKED_EXPORT_TEXT)?,
        CallKind::Export => "the module does not export its state",
        _ => "the module does not import a state",
    };
    Some(Failure::new(Status::NotUpgradable, text))
}

fn check_controller(controller: Option<Controller>, sender: Sender) -> Result<(), Failure> {
    let text = match (controller, sender) {
        (Some(Controller::Key(expected)), Sender::Key(key)) if key == expected => return Ok(()),
        (Some(Controller::Process(expected)), Sender::Process(process)) if process == expected => {
            return Ok(());
        }
        (Some(_), _) => "the sender is not the controller",
        (None, _) => "the process is immutable",
    };
    Err(Failure::new(Status::Unauthorized, text))
}

/// Names the call of an upgrade that failed.
fn add_prefix(prefix: &str, outcome: Outcome) -> Outcome {
    Outcome { output: [prefix.as_bytes(), &outcome.output].concat().into(), ..outcome }
}

impl Executor<'_> {
    pub(super) fn handle_control_message(
        &mut self,
        guest: &mut GuestState,
        sender: Sender,
        body: &Body,
    ) -> Result<Outcome, HostError> {
        if let Err(failure) = check_controller(guest.spawn.controller, sender) {
            return Ok(build_outcome(failure, 0));
        }
        match *body.action() {
            Action::Upgrade(module) => {
                return self.upgrade_guest(guest, module, sender, &body.payload);
            }
            Action::SetController(controller) => {
                guest.spawn.controller = controller;
                if let (Some(queues), Some(controller)) = (&mut guest.deferred, controller) {
                    queues.mark_controller_queue(controller);
                }
                if let Some(queue) = &mut guest.arrival_queue {
                    queue.set_controller(controller);
                }
            }
            Action::Retire => guest.retire(),
            ref action => unreachable!("{action:?} is not a control message"),
        }
        Ok(build_outcome(Status::Success.into(), 0))
    }

    /// Whether every payload of the first of `modules` keeps its meaning in the second.
    fn compare_interfaces(&mut self, modules: [Hash; 2]) -> Result<bool, HostError> {
        let modules = [self.vm.get_module(modules[0])?, self.vm.get_module(modules[1])?];
        let byte_count: usize = modules.iter().map(|module| module.interface_section.len()).sum();
        self.comparison_cost = byte_count as u64 * COMPARISON_COST_PER_BYTE;
        if self.comparison_cost > self.fuel_budget {
            return Err(HostError::BudgetExceeded);
        }
        let [old, new] = modules.map(|module| Interface::parse(&module.interface_section).ok());
        Ok(check_upgrade(old.as_ref(), new.as_ref()).is_ok())
    }

    /// Whether an upgrade must distrust `module`. Entries before version 6 ignore the mark.
    fn lacks_mark(&self, module: Hash) -> Result<bool, HostError> {
        Ok(self.context.version >= 6 && !self.vm.get_module(module)?.is_marked)
    }

    /// Replaces `guest` by an instance of `module`, if the export and the migration both succeed.
    fn upgrade_guest(
        &mut self,
        guest: &mut GuestState,
        module: Hash,
        sender: Sender,
        payload: &Payload,
    ) -> Result<Outcome, HostError> {
        if self.flags.is_module_missing() {
            return Ok(build_outcome(Status::ModuleMissing.into(), 0));
        }
        // A key's client compares them before it signs, and has an override.
        if self.flags.contains(EntryFlags::CHECKED_INTERFACE)
            && matches!(sender, Sender::Process(_))
            && !self.compare_interfaces([guest.spawn.module, module])?
        {
            let text = "the new module's interface is incompatible with the current one";
            return Ok(build_outcome(Failure::new(Status::NotUpgradable, text), 0));
        }
        if self.lacks_mark(module)? {
            return Ok(build_outcome(Failure::new(Status::NotUpgradable, UNMARKED_MODULE_TEXT), 0));
        }
        let mut upgraded = match self.create_guest(Spawn { module, ..guest.spawn })? {
            Ok(upgraded) => GuestState {
                timers: guest.timers.clone(),
                deferred: guest.deferred.clone(),
                copy_scan: guest.copy_scan.clone(),
                arrival_queue: guest.arrival_queue.clone(),
                ..upgraded
            },
            Err(failure) => return Ok(build_outcome(failure, 0)),
        };
        let build_call = |kind, transfer| Call {
            transfer: Some(transfer),
            ..Call::new(kind, sender, payload.clone())
        };
        // Each byte costs one fuel, so a copy above the budget would be wasted.
        let host_limit =
            self.vm.max_memory_bytes().min(self.fuel_budget.try_into().unwrap_or(usize::MAX));
        let limits = compute_transfer_limits(guest, self.flags);
        let (export, transfer) = self.run_and_discard(
            guest,
            build_call(
                CallKind::Export,
                StateTransfer::new(limits, host_limit, self.max_growth_bytes).into(),
            ),
        )?;
        let Some(mut transfer) = transfer else { return Ok(add_prefix("export: ", export)) };
        if !transfer.is_complete() {
            return Err(HostError::Engine(format!(
                "exported state exceeds the limit of {host_limit} bytes"
            )));
        }
        if self.flags.contains(EntryFlags::CHECKED_EXPORT)
            && transfer.starts_with(SCRIPT_EXPORT_MARK)
            && self.vm.get_module(module)?.refuses_script_fields
        {
            let output = FIRST_SCRIPT_ENGINE_TEXT.into();
            return Ok(Outcome { status: Status::NotUpgradable, output, ..export });
        }
        (transfer.is_used, transfer.needs_acceptance) =
            (false, self.lacks_mark(guest.spawn.module)?);
        transfer.previous_memory = Some(PreviousMemory {
            module: self.vm.get_module(guest.spawn.module)?,
            changes: guest.memory.to_tree().into_owned(),
        });
        let mut outcome =
            self.run_and_commit(&mut upgraded, build_call(CallKind::Migrate, transfer))?;
        outcome.fuel_used += export.fuel_used;
        if outcome.status != Status::Success {
            return Ok(add_prefix("migration: ", outcome));
        }
        let earlier = guest.upgrades.as_deref().unwrap_or_default();
        let kept = &earlier[earlier.len().saturating_sub(MAX_LISTED_UPGRADE_COUNT - 1)..];
        let upgrade =
            Upgrade { slot: self.context.slot, previous_module: guest.spawn.module, module };
        upgraded.upgrades = Some(kept.iter().copied().chain([upgrade]).collect());
        *guest = upgraded;
        Ok(outcome)
    }
}
