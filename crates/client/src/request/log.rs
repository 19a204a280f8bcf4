//! Single pages of one process's log.

use std::ops::RangeInclusive;

use veract_packets::Request;
use veract_protocol::{
    Assignment, Error, HashedEntry, LogPage, ProcessId, Provenance, Registry, Slot, ensure,
};

use super::{Requester, expect_response};
use crate::{ClientError, Result, SlotMarks};

/// Consecutive certified entries of one process.
#[derive(Clone, Debug)]
pub struct LogEntries {
    pub entries: Vec<HashedEntry>,
    /// The last slot that the storage node knows. It may be stale.
    pub last_slot: Slot,
    /// The refuted messages among them. Only a [`super::LogReader`] searches for those.
    pub marks: SlotMarks,
    anchor: Option<Assignment>,
    provenance: Vec<Provenance>,
}

impl LogEntries {
    /// Returns the page from which another client can verify these entries.
    pub fn into_page(self) -> LogPage {
        let Self { entries, last_slot, anchor, provenance, .. } = self;
        LogPage {
            entries: entries.into_iter().map(HashedEntry::into_entry).collect(),
            anchor,
            provenance,
            last_slot,
        }
    }
}

impl Requester {
    /// Returns a prefix of `slots`, which is empty if they start beyond the head.
    /// `with_provenance` also fetches and checks every scheduler, client and committee signature.
    pub async fn read_log(
        &self,
        process: ProcessId,
        slots: RangeInclusive<Slot>,
        with_provenance: bool,
    ) -> Result<LogEntries> {
        self.request_log_page(process, slots, with_provenance, false, 0).await
    }

    /// `prefers_leader` suits new entries, of whose certificate the other replicas learn later. The
    /// page is not empty if the range starts at or before `known_slot`, which is certified.
    pub(super) async fn request_log_page(
        &self,
        process: ProcessId,
        slots: RangeInclusive<Slot>,
        with_provenance: bool,
        prefers_leader: bool,
        known_slot: Slot,
    ) -> Result<LogEntries> {
        let (first_slot, last_slot) = slots.into_inner();
        if first_slot == 0 || first_slot > last_slot {
            let reason = format!(
                "slot range {first_slot} to {last_slot} must be ascending and start at 1 or later"
            );
            return Err(ClientError::Rejected(Error::Malformed(reason)));
        }
        let verify = |registry: &Registry, response| {
            let page = *expect_response!(response, Log)?;
            ensure!(
                first_slot > known_slot || !page.entries.is_empty(),
                Unavailable,
                "replica lacks slot {first_slot}"
            );
            let is_in_range = page.entries.last().is_none_or(|entry| entry.slot <= last_slot);
            ensure!(is_in_range, Malformed, "log page continues beyond slot {last_slot}");
            let (last_slot, anchor, provenance) =
                (page.last_slot, page.anchor.clone(), page.provenance.clone());
            let entries = page.verify(registry, process, first_slot, with_provenance)?;
            Ok(LogEntries { entries, last_slot, marks: SlotMarks::default(), anchor, provenance })
        };
        let request = Request::ReadLog { process, first_slot, last_slot, with_provenance };
        let lane = self.resolve_process_lane(process).await?;
        if prefers_leader {
            return self.request_leader_first(lane, request, verify).await;
        }
        self.request_any_replica(lane, request, verify, |page| page.entries.is_empty()).await
    }
}
