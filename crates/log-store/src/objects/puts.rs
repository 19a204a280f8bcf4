//! Stores objects. Concurrent puts compress in parallel and share one fsync (journal/decisions/large-states.md).

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use veract_protocol::{Hash, hash_object};

use super::{Location, ObjectStore};
use crate::checksum::append_record;
use crate::compression::{Compression, compress_into};
use crate::error::ignore_unreadable;
use crate::pacing::MIN_STEP_BYTES;

struct NewRecord {
    hash: Hash,
    /// That of a damaged copy in the active pack.
    previous_location: Option<Location>,
    bytes: Vec<u8>,
}

pub(super) struct PendingPut {
    records: Vec<NewRecord>,
    /// It changes only under the write lock.
    is_durable: AtomicBool,
}

impl ObjectStore {
    /// Durably stores those of `objects` that have no intact copy yet.
    pub fn put_objects(&self, objects: &[Bytes]) -> io::Result<()> {
        let hashes: Vec<_> = objects.iter().map(|object| hash_object(object)).collect();
        self.protect_objects(hashes.iter())?;
        let (mut open_pack, mut records, mut byte_count) = (None, Vec::new(), 0);
        for (object, hash) in objects.iter().zip(hashes) {
            let previous_location = self.active_pack.read().locations.get(&hash).copied();
            if ignore_unreadable(self.read_object(&hash, &mut open_pack))?.flatten().is_some() {
                continue;
            }
            let mut bytes = Vec::new();
            append_record(&mut bytes, 0, |output| {
                output.extend_from_slice(&hash.0);
                compress_into(Compression::Zstd, object, output)
            })?;
            byte_count += bytes.len();
            records.push(NewRecord { hash, previous_location, bytes });
            if byte_count >= MIN_STEP_BYTES {
                self.write_records(std::mem::take(&mut records))?;
                byte_count = 0;
            }
        }
        if records.is_empty() { Ok(()) } else { self.write_records(records) }
    }

    /// Writes `records` with those of all other waiting puts, unless one of those has done so first.
    fn write_records(&self, records: Vec<NewRecord>) -> io::Result<()> {
        let own = Arc::new(PendingPut { records, is_durable: false.into() });
        self.pending_puts.lock().push(own.clone());
        let lock_result = self.lock_unless_stalled(&self.write_lock);
        let mut pending = self.pending_puts.lock();
        pending.retain(|put| !Arc::ptr_eq(put, &own));
        let _write_guard = lock_result?;
        if own.is_durable.load(Ordering::Relaxed) {
            return Ok(());
        }
        // If this write fails, each of the others writes its own records.
        let mut puts = std::mem::take(&mut *pending);
        drop(pending);
        puts.push(own);
        let (mut seen_hashes, mut batch) = (BTreeSet::new(), Vec::new());
        let active_pack = self.active_pack.read();
        for NewRecord { hash, previous_location, bytes } in puts.iter().flat_map(|put| &put.records)
        {
            // The members of a committee may put the same object at the same time.
            let location = active_pack.locations.get(hash);
            if seen_hashes.insert(hash)
                && location.is_none_or(|location| Some(*location) == *previous_location)
            {
                batch.extend_from_slice(bytes);
            }
        }
        drop(active_pack);
        if !batch.is_empty() {
            self.write_batch(&batch)?;
        }
        puts.iter().for_each(|put| put.is_durable.store(true, Ordering::Relaxed));
        Ok(())
    }
}
