//! A stand-in for the continuous auditor. It takes from the oracle what the real one finds by replay.

use std::collections::BTreeMap;

use veract_packets::Request;
use veract_protocol::{ProcessId, SECOND, Slot, limits::MAX_BATCH_ITEMS};
use veract_verifier::Refutation;

use crate::World;

/// The age at which the auditor asks for the repair of a message.
const REPAIR_DELAY: u64 = SECOND;

impl World {
    /// Submits a proof against the attesters of a false message, and asks for the overdue messages.
    pub(super) fn run_auditor(&mut self) {
        if !self.client.has_control_requests()
            && !self.oracle.is_recovering()
            && let Some(message_id) = self.oracle.find_unpunished_forgery()
        {
            let Refutation { file, .. } = (self.oracle)
                .run_verifier(|verifier| verifier.refute_message(message_id))
                .unwrap_or_else(|error| panic!("fraud: no proof against {message_id}: {error}"));
            self.client.queue_control_request(Request::SubmitFraudProof(file.into()));
        }
        self.request_repair(self.oracle.list_overdue_slots(self.get_time() - REPAIR_DELAY));
    }

    /// Asks each member of their committees once to repair `slots`.
    pub fn request_repair(&mut self, slots: impl IntoIterator<Item = (ProcessId, Slot)>) {
        let (registry, mut shards) = (self.oracle.registry().clone(), BTreeMap::<_, Vec<_>>::new());
        for (process, slot) in slots {
            shards.entry(process.shard()).or_default().push((process, slot));
        }
        for (shard, mut slots) in shards {
            slots.truncate(MAX_BATCH_ITEMS);
            for unit in registry.get_committee(shard) {
                self.send_request(
                    *unit,
                    registry.get_lane(shard),
                    Request::RepairOutboxes(slots.clone()),
                );
            }
        }
    }
}
