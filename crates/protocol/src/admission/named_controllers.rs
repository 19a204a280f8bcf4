//! The senders that may control each process, as far as the log shows it without execution.

use std::ops::RangeInclusive;

use imbl::OrdMap;

use crate::{
    Action, Controller, Entry, EntryFlags, Message, ProcessId, PublicKey, Slot, Timestamp,
};

/// A process, a controller and a slot. The slot either names that controller, and then has its
/// timestamp here, or ends its control.
pub type NamedController = ((ProcessId, Controller, Slot), Option<Timestamp>);

/// A [`NamedController`] without its process.
pub type ControllerChange = (Controller, Slot, Option<Timestamp>);

fn get_keys(process: ProcessId) -> RangeInclusive<(ProcessId, Controller, Slot)> {
    let (first, last) = (PublicKey([0; _]), ProcessId([u8::MAX; _]));
    (process, Controller::Key(first), 0)..=(process, Controller::Process(last), Slot::MAX)
}

/// It contains the sender that controls each process once its deferred messages have run. After a
/// change of control has overtaken another one, it may contain former controllers too, and it gains
/// the overtaken one's successor with that message's copy. Clones are cheap.
#[derive(Clone, Debug, Default)]
pub(super) struct NamedControllers(pub OrdMap<(ProcessId, Controller, Slot), Option<Timestamp>>);

impl NamedControllers {
    pub fn contains(&self, process: ProcessId, controller: Controller) -> bool {
        self.iterate_changes(process, controller).next().flatten().is_some()
    }

    /// Adds each controller of `items` with the first slot that names it, whose timestamp is unknown.
    pub fn import_first_slots(&mut self, items: Vec<((ProcessId, Controller), Slot)>) {
        for ((process, controller), slot) in items {
            self.0.insert((process, controller, slot), Some(Timestamp::MAX));
        }
    }

    pub fn append_entry(&mut self, entry: &Entry) {
        let Some(transfer) = ControlTransfer::from_entry(entry) else { return };
        let (process, ControlTransfer { sender, successor, deferred_at }) =
            (entry.process(), transfer);
        if let Some(sender) = sender {
            // A copy can succeed if its sender was named after the original had arrived.
            let named_at = self.iterate_changes(process, sender).flatten().next();
            let is_overtaken = deferred_at.is_some() && deferred_at <= named_at;
            if !(self.contains(process, sender) || is_overtaken) || successor == Some(sender) {
                return;
            }
            // Without this flag, the successor's operation can overtake that of a process, and fail.
            // That process is then named again, so that its copy counts.
            let is_ordered = entry.flags.contains(EntryFlags::ARRIVAL_ORDER)
                || matches!(sender, Controller::Key(_));
            if deferred_at.is_none() {
                let timestamp = (!is_ordered).then_some(entry.timestamp);
                self.0.insert((process, sender, entry.slot), timestamp);
            }
        }
        if let Some(successor) = successor {
            self.0.insert((process, successor, entry.slot), Some(entry.timestamp));
        }
    }

    pub fn revert_entry(&mut self, entry: &Entry) {
        let Some(transfer) = ControlTransfer::from_entry(entry) else { return };
        for controller in transfer.sender.into_iter().chain(transfer.successor) {
            self.0.remove(&(entry.process(), controller, entry.slot));
        }
    }

    /// Returns the changes of `process` in ascending order.
    pub fn list_changes(&self, process: ProcessId) -> Vec<ControllerChange> {
        let changes = self.0.range(get_keys(process));
        changes.map(|(&(_, controller, slot), timestamp)| (controller, slot, *timestamp)).collect()
    }

    pub fn count_changes(&self, process: ProcessId) -> usize {
        self.0.range(get_keys(process)).count()
    }

    pub fn add_changes(&mut self, process: ProcessId, changes: Vec<ControllerChange>) {
        for (controller, slot, timestamp) in changes {
            self.0.insert((process, controller, slot), timestamp);
        }
    }

    /// Removes and returns the changes of `process`.
    pub fn remove_changes(&mut self, process: ProcessId) -> Vec<ControllerChange> {
        let changes = self.list_changes(process);
        for (controller, slot, _) in &changes {
            self.0.remove(&(process, *controller, *slot));
        }
        changes
    }

    /// The latest change comes first.
    fn iterate_changes(
        &self,
        process: ProcessId,
        controller: Controller,
    ) -> impl Iterator<Item = Option<Timestamp>> {
        let keys = (process, controller, 0)..=(process, controller, Slot::MAX);
        self.0.range(keys).rev().map(|(_, timestamp)| *timestamp)
    }
}

/// What a spawn, a change of controller or a retirement does if it succeeds.
struct ControlTransfer {
    /// `None` for a spawn.
    sender: Option<Controller>,
    successor: Option<Controller>,
    /// For a copy, the timestamp of its original.
    deferred_at: Option<Timestamp>,
}

impl ControlTransfer {
    fn from_entry(entry: &Entry) -> Option<Self> {
        let (sender, body) = match &entry.message {
            Message::Client(message) => (Controller::Key(message.sender), &message.body),
            Message::Delivery(delivery) => (Controller::Process(delivery.source), &delivery.body),
            Message::Timer(_) => return None,
        };
        let successor = match body.action() {
            // The process id commits to the controller, so every spawn names the same.
            Action::Spawn(spawn) => {
                return Some(Self { sender: None, successor: spawn.controller, deferred_at: None });
            }
            Action::SetController(successor) => *successor,
            Action::Retire => None,
            _ => return None,
        };
        let deferral = body.deferral();
        Some(Self {
            sender: Some(deferral.map_or(sender, |deferral| deferral.sender)),
            successor,
            deferred_at: deferral.map(|deferral| deferral.timestamp),
        })
    }
}
