//! The messages that only a process's controller may send.

use veract_protocol::{Action, Body, Controller, Hash, Outcome, Payload, Spawn, Status, Upgrade};

use super::{Executor, build_outcome};
use crate::HostError;
use crate::host::{Call, CallKind, Failure, Sender, StateTransfer};
use crate::limits::MAX_LISTED_UPGRADE_COUNT;
use crate::process::{Globals, GuestState};

/// Fails a call of an upgrade that ignored the transfer: its module would lose the state.
pub(super) fn check_transfer(call: &Call) -> Option<Failure> {
    let text = match call.kind {
        _ if call.transfer.as_ref()?.is_used => return None,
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
            Action::SetController(controller) => guest.spawn.controller = controller,
            Action::Retire => {
                let spawn = Spawn { controller: None, ..guest.spawn };
                let upgrades = guest.upgrades.take();
                *guest = GuestState {
                    upgrades,
                    is_retired: true,
                    ..GuestState::new(spawn, 0, Globals::new())
                };
            }
            ref action => unreachable!("{action:?} is not a control message"),
        }
        Ok(build_outcome(Status::Success.into(), 0))
    }

    /// Replaces `guest` by an instance of `module`, if the export and the migration both succeed.
    fn upgrade_guest(
        &mut self,
        guest: &mut GuestState,
        module: Hash,
        sender: Sender,
        payload: &Payload,
    ) -> Result<Outcome, HostError> {
        if self.is_module_missing {
            return Ok(build_outcome(Status::ModuleMissing.into(), 0));
        }
        let mut upgraded = match self.create_guest(Spawn { module, ..guest.spawn })? {
            Ok(upgraded) => GuestState { timers: guest.timers.clone(), ..upgraded },
            Err(failure) => return Ok(build_outcome(failure, 0)),
        };
        let build_call = |kind, transfer| Call {
            transfer: Some(transfer),
            ..Call::new(kind, sender, payload.clone())
        };
        // Each byte costs one fuel, so a copy above the budget would be wasted.
        let host_limit =
            self.vm.max_memory_bytes().min(self.fuel_budget.try_into().unwrap_or(usize::MAX));
        let (export, transfer) = self.run_and_discard(
            guest,
            build_call(CallKind::Export, StateTransfer::new(host_limit).into()),
        )?;
        let Some(mut transfer) = transfer else { return Ok(add_prefix("export: ", export)) };
        if !transfer.is_complete() {
            return Err(HostError::Engine(format!(
                "exported state exceeds the limit of {host_limit} bytes"
            )));
        }
        transfer.is_used = false;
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
