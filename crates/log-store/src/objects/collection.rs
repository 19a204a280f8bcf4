//! Frees objects that the caller no longer needs, by copying the others out of their packs.
//!
//! The index keeps its rows for a removed pack. They read as missing, so the search goes on.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::Ordering;

use foldhash::HashSet;
use veract_protocol::Hash;

use super::records::{decode_object, list_records};
use super::{ObjectStore, get_pack_name, list_pack_numbers};
use crate::error::{add_file_name, ignore_damage};
use crate::pacing::MIN_STEP_BYTES;

/// The current period and the three before it.
const PROTECTED_PERIOD_COUNT: usize = 4;
/// A pack is rewritten once this fraction of it can be freed.
const MIN_GARBAGE_DIVISOR: usize = 4;

/// A set of objects by hash prefix. A collision only keeps an object for longer.
#[derive(Default)]
pub struct ObjectSet(HashSet<u64>);

impl ObjectSet {
    pub fn insert(&mut self, hash: &Hash) {
        self.0.insert(get_prefix(hash));
    }

    pub fn contains(&self, hash: &Hash) -> bool {
        self.0.contains(&get_prefix(hash))
    }
}

fn get_prefix(hash: &Hash) -> u64 {
    u64::from_le_bytes(hash.0.as_chunks().0[0])
}

/// The objects of recent puts, stored or already present, by period. Their checkpoint may be
/// incomplete, so that nothing refers to them yet. Empty until the first period starts.
#[derive(Default)]
pub(super) struct RecentPuts(VecDeque<ObjectSet>);

impl RecentPuts {
    pub fn insert(&mut self, hash: &Hash) {
        self.0.front_mut().into_iter().for_each(|period| period.insert(hash));
    }

    fn contains(&self, hash: &Hash) -> bool {
        self.0.len() < PROTECTED_PERIOD_COUNT || self.0.iter().any(|period| period.contains(hash))
    }
}

/// The result of [`Store::retain_objects`](crate::Store::retain_objects).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CollectionSummary {
    pub freed_bytes: u64,
    /// The size of the objects that were kept only because they were put recently.
    pub deferred_bytes: u64,
}

impl ObjectStore {
    pub fn start_period(&self) {
        let mut recent_puts = self.recent_puts.lock();
        recent_puts.0.push_front(ObjectSet::default());
        recent_puts.0.truncate(PROTECTED_PERIOD_COUNT);
    }

    pub fn scan_objects(&self, mut visit: impl FnMut(Hash, &[u8])) -> io::Result<()> {
        let (mut object, mut seen_sync_count) = (Vec::new(), 0);
        for number in list_pack_numbers(&self.files)? {
            let pack = self.read_pack(number)?;
            for (_, hash, record) in list_records(&pack) {
                if decode_object(record, &mut object).is_ok() {
                    visit(hash, &object);
                }
            }
            self.files.yield_disk(&mut seen_sync_count);
        }
        Ok(())
    }

    /// One thread at a time.
    pub fn retain_objects(&self, needed: &ObjectSet) -> io::Result<CollectionSummary> {
        let (mut summary, active_number) =
            (CollectionSummary::default(), self.get_sealed_pack_count());
        // The caller finds the needed objects by reading others, so a wrong "absent" hides some.
        if self.has_uncertain_miss.swap(false, Ordering::Relaxed) {
            return Err(io::Error::other("objects were read while their index was being rebuilt"));
        }
        let mut first_error = None;
        for number in
            list_pack_numbers(&self.files)?.into_iter().filter(|number| *number < active_number)
        {
            // On a full disk, the packs that hold nothing of value can still be removed.
            let result = self.compact_pack(number, needed, &mut summary);
            first_error = first_error.or(result.err());
        }
        first_error.map_or(Ok(summary), Err)
    }

    fn compact_pack(
        &self,
        number: u32,
        needed: &ObjectSet,
        summary: &mut CollectionSummary,
    ) -> io::Result<()> {
        let pack = self.read_pack(number)?;
        let (mut kept, unneeded): (Vec<_>, Vec<_>) = list_records(&pack)
            .map(|(_, hash, record)| (hash, record))
            .partition(|(hash, _)| needed.contains(hash));
        let recent_puts = self.recent_puts.lock();
        let (deferred, garbage): (Vec<_>, Vec<_>) =
            unneeded.into_iter().partition(|(hash, _)| recent_puts.contains(hash));
        drop(recent_puts);
        summary.deferred_bytes += count_bytes(&deferred) as u64;
        // Copying objects that will soon be garbage costs more than waiting for them.
        let is_mostly_deferred = count_bytes(&deferred) > count_bytes(&garbage);
        let freeable_bytes = pack.len() - count_bytes(&kept) - count_bytes(&deferred);
        if is_mostly_deferred || freeable_bytes < pack.len() / MIN_GARBAGE_DIVISOR {
            summary.deferred_bytes +=
                if is_mostly_deferred { count_bytes(&garbage) as u64 } else { 0 };
            return Ok(());
        }
        kept.extend(deferred);
        let (mut batch, mut seen_sync_count) = (Vec::new(), 0);
        for (_, record) in kept {
            batch.extend_from_slice(record);
            if batch.len() >= MIN_STEP_BYTES {
                let write_guard = self.write_lock.lock();
                self.write_batch(&std::mem::take(&mut batch))?;
                drop(write_guard);
                self.files.yield_disk(&mut seen_sync_count);
            }
        }

        // A put may have found one of the other objects since, and relies on it.
        let (write_guard, recent_puts) = (self.write_lock.lock(), self.recent_puts.lock());
        let revived =
            Vec::from_iter(garbage.into_iter().filter(|(hash, _)| recent_puts.contains(hash)));
        revived.iter().for_each(|(_, record)| batch.extend_from_slice(record));
        if !batch.is_empty() {
            self.write_batch(&batch)?;
        }
        let name = get_pack_name(number);
        let file = self.files.disk.open_file(&name);
        self.removed_pack_count.fetch_add(1, Ordering::SeqCst);
        self.files.disk.remove_file(&name)?;
        drop((recent_puts, write_guard));
        file.into_iter().for_each(|file| self.files.add_removed_file(file));
        let subtract = |bytes: u64| Some(bytes.saturating_sub(pack.len() as u64));
        _ = self.stored_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, subtract);
        summary.freed_bytes += (freeable_bytes - count_bytes(&revived)) as u64;
        self.files.removed.free_space(&self.files).map_err(io::Error::other)
    }

    fn read_pack(&self, number: u32) -> io::Result<Vec<u8>> {
        let name = get_pack_name(number);
        let bytes = self.files.disk.open_file(&name).and_then(|file| file.read_all());
        Ok(ignore_damage(bytes).map_err(add_file_name(&name))?.unwrap_or_default())
    }
}

fn count_bytes(records: &[(Hash, &[u8])]) -> usize {
    records.iter().map(|(_, record)| record.len()).sum()
}
