//! Counts the executed slots for operators.

use veract_protocol::Status;

use super::Executor;
use crate::Context;

impl Executor {
    /// Counts the slots in `self.log`. The caller drains them before the next call.
    pub fn count_logged_slots(&mut self, context: &mut Context) {
        if self.log.slots.is_empty() {
            return;
        }
        self.options.workload.add_slots(self.log.runs.drain(..));
        let results = self.log.slots.iter().map(|(_, result, _)| result);
        for result in results.filter(|result| result.has_failure()) {
            context.count("compute_failed_slots", 1);
            let traps = [Status::Trapped, Status::OutOfFuel, Status::StackOverflow];
            if result.outcomes().any(|outcome| traps.contains(&outcome.status)) {
                context.count("compute_traps", 1);
            }
        }
    }
}
