//! The senders that may control each process, as far as the log shows it without execution.

use imbl::OrdMap;

use crate::{Action, Controller, Entry, Message, ProcessId, Slot};

/// A process, a controller, and the first slot that names it.
pub type NamedController = ((ProcessId, Controller), Slot);

/// Each controller that a spawn or an earlier one of them has named, which includes the current one.
/// Clones are cheap.
#[derive(Clone, Debug, Default)]
pub(super) struct NamedControllers(pub OrdMap<(ProcessId, Controller), Slot>);

impl NamedControllers {
    pub fn contains(&self, process: ProcessId, controller: Controller) -> bool {
        self.0.contains_key(&(process, controller))
    }

    pub fn append_entry(&mut self, entry: &Entry) {
        if let Some(controller) = self.find_named_controller(entry) {
            self.0.entry((entry.process(), controller)).or_insert(entry.slot);
        }
    }

    pub fn revert_entry(&mut self, entry: &Entry) {
        if let Some(controller) = self.find_named_controller(entry)
            && self.0.get(&(entry.process(), controller)) == Some(&entry.slot)
        {
            self.0.remove(&(entry.process(), controller));
        }
    }

    fn find_named_controller(&self, entry: &Entry) -> Option<Controller> {
        let (sender, body) = match &entry.message {
            Message::Client(message) => (Controller::Key(message.sender), &message.body),
            Message::Delivery(delivery) => (Controller::Process(delivery.source), &delivery.body),
            Message::Timer(_) => return None,
        };
        match body.action() {
            // The process id commits to the controller, so every spawn names the same.
            Action::Spawn(spawn) => spawn.controller,
            Action::SetController(next) => {
                let sender = body.deferral().map_or(sender, |deferral| deferral.sender);
                next.filter(|_| self.contains(entry.process(), sender))
            }
            _ => None,
        }
    }
}
