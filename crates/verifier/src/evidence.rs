//! Who sent a message, when, and between which other messages.

use std::ops::RangeInclusive;

use veract_protocol::{Hash, HashedEntry, LogPage, Message, NodeId, ProcessId, Slot};

use crate::{LogDetail, Result, Verifier, error::build_invalid_proof};

/// Rivals on each side of a message.
const MAX_RIVAL_COUNT: usize = 3;
/// Slots on each side of a message that are read from the network in search of its rivals.
const SEARCHED_SLOT_COUNT: Slot = 32;

/// What a verified log says about one of its entries.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Evidence {
    pub entry: HashedEntry,
    /// The scheduler that signed the entry's slot and timestamp.
    pub scheduler: NodeId,
    /// The process's module at that slot, if it is known.
    pub module: Option<Hash>,
    /// The nearest client messages before and after the entry, in slot order.
    pub rivals: Vec<HashedEntry>,
    /// The slots in which rivals were sought.
    pub searched_slots: RangeInclusive<Slot>,
}

/// Returns the scheduler of each entry of `page`. It is proved once the page's provenance is.
pub(crate) fn list_schedulers(page: &LogPage) -> Vec<NodeId> {
    let runs = page.provenance.iter();
    runs.flat_map(|run| run.positions.items.iter().map(|_| run.header.scheduler)).collect()
}

impl Evidence {
    /// `entries` are consecutive, and `scheduler` is that of the one at `index`.
    pub(crate) fn new(
        entries: &[HashedEntry],
        index: usize,
        scheduler: NodeId,
        module: Option<Hash>,
    ) -> Self {
        let is_rival = |entry: &&HashedEntry| {
            matches!(entry.message, Message::Client(_)) && entry.message.spawn().is_none()
        };
        let earlier = entries[..index].iter().rev().filter(is_rival).take(MAX_RIVAL_COUNT);
        let later = entries[index + 1..].iter().filter(is_rival).take(MAX_RIVAL_COUNT);
        let mut rivals = Vec::from_iter(earlier.chain(later).cloned());
        rivals.sort_by_key(|rival| rival.slot);
        let searched_slots = entries[0].slot..=entries[entries.len() - 1].slot;
        Self { entry: entries[index].clone(), scheduler, module, rivals, searched_slots }
    }
}

impl Verifier<'_> {
    /// Reads and checks the log around `slot`. The module is known if the process cannot be upgraded.
    pub fn collect_evidence(&self, process: ProcessId, slot: Slot) -> Result<Evidence> {
        let slot = self.resolve_slot(process, Some(slot))?;
        let scheduler = self.with_registry(|registry| {
            let page = self.fetch_page(process, &(slot..slot + 1), LogDetail::Provenance)?;
            let scheduler = list_schedulers(&page).first().copied();
            let entries = page.verify(registry, process, slot, true)?;
            (scheduler.filter(|_| !entries.is_empty()))
                .ok_or_else(|| build_invalid_proof(format!("the log has no slot {slot}")))
        })?;
        let first_slot = slot.saturating_sub(SEARCHED_SLOT_COUNT).max(1);
        let last_slot =
            self.get_last_slot(process)?.clamp(slot, slot.saturating_add(SEARCHED_SLOT_COUNT));
        let mut entries = Vec::new();
        while let next_slot = first_slot + entries.len() as Slot
            && next_slot <= last_slot
        {
            let page = self.read_entries(process, next_slot..last_slot + 1, LogDetail::Entries)?;
            if page.is_empty() {
                return Err(build_invalid_proof(format!("the log has no slot {next_slot}")));
            }
            entries.extend(page);
        }
        let first_entry = self.read_entries(process, 1..2, LogDetail::Entries)?.into_iter().next();
        let spawn = first_entry.as_ref().and_then(|entry| entry.message.spawn());
        let module = spawn.filter(|spawn| spawn.controller.is_none()).map(|spawn| spawn.module);
        Ok(Evidence::new(&entries, (slot - first_slot) as usize, scheduler, module))
    }
}
