//! Reads certified data from the disk and attaches its proofs. Every call may block.

use std::{
    collections::{BTreeSet, HashSet},
    ops::RangeInclusive,
    sync::Arc,
};

use veract_log_store::{LaneLog, StoreError};
use veract_packets::{EntryRange, PROCESS_PAGE_SIZE};
use veract_protocol::{
    Assignment, BlockRange, Bytes, CertifiedCheckpoint, CertifiedGrant, CountedCheckpoint, Cursor,
    Entry, Error, Feed, FeedBlock, Hash, HashedBlock, HashedEntry, Height, LaneCertificate,
    LaneProof, LogPage, MessageId, NodeId, ProcessId, Record, RecordKey, RecordProof, Registry,
    RegistryUpdate, RegistryVersion, Result, ShardId, Signed, Slot, ensure,
    limits::{MAX_BATCH_ITEMS, TARGET_BATCH_BYTES},
};

use crate::registry_log::{RegistryLog, select_update_prefix};

/// One request decodes about this many block bytes at most.
const MAX_SCANNED_BYTES: usize = 16 << 20;
/// A scan that lacks a block of the archive also requests this many later ones.
const PREFETCHED_BLOCK_COUNT: usize = 64;
/// A read of ranges requests the bytes of this many from the archive before it waits for them.
const PREFETCHED_RANGE_COUNT: usize = 32;
const MAX_ASSIGNMENTS_PER_PAGE: usize = 256;
pub const MAX_LISTED_CHECKPOINTS: usize = 256;

/// Every store failure is retryable at another replica.
pub fn convert_store_error(error: StoreError) -> Error {
    Error::Unavailable(error.to_string())
}

/// Another replica may have the index of `heights`.
fn describe_unknown(item: &str, heights: &RangeInclusive<Height>) -> Error {
    Error::Unavailable(format!(
        "{item} may be in blocks whose loss an operator has accepted, such as heights {heights:?}"
    ))
}

/// A view of one lane up to a certificate.
#[derive(Clone)]
pub struct Reader {
    pub log: LaneLog,
    pub certificate: Arc<LaneCertificate>,
    /// The limits of a page are divided by 2 to this power.
    pub page_shift: u8,
}

impl Reader {
    pub fn new(log: LaneLog, certificate: Arc<LaneCertificate>) -> Self {
        Self { log, certificate, page_shift: 0 }
    }

    pub fn height(&self) -> Height {
        self.certificate.head().height
    }

    pub fn prove_blocks(&self, heights: RangeInclusive<Height>) -> Result<LaneProof> {
        let path = self.log.prove_blocks(heights, self.height()).map_err(convert_store_error)?;
        Ok(LaneProof { path, certificate: self.certificate.clone() })
    }

    pub fn prove_record(&self, block: &HashedBlock, record_index: u16) -> Result<RecordProof> {
        Ok(block.prove_record(record_index, self.prove_blocks(block.height()..=block.height())?))
    }

    /// Returns a prefix of `slots`, all of which are certified; `last_slot` is the head.
    pub fn read_log(
        &self,
        process: ProcessId,
        slots: RangeInclusive<Slot>,
        last_slot: Slot,
        with_provenance: bool,
    ) -> Result<LogPage> {
        let mut page = LogPage::new(last_slot);
        if slots.is_empty() {
            return Ok(page);
        }
        let find_heights = |first, last| {
            self.log
                .find_heights(process, first, last, self.reduce_limit(MAX_BATCH_ITEMS))
                .map_err(convert_store_error)
        };
        if with_provenance {
            self.scan_blocks(find_heights(*slots.start(), *slots.end())?, |block| {
                let first_index = page.entries.len();
                page.append_block(block, process, &slots);
                page.entries[first_index..].iter().map(|entry| entry.message.estimate_size()).sum()
            })
            .map_err(convert_store_error)?;
        } else {
            let max_bytes = self.reduce_limit(TARGET_BATCH_BYTES);
            let entries = self.log.read_entries(process, *slots.start(), *slots.end(), max_bytes);
            if entries == Err(StoreError::Fetching) {
                self.prefetch_anchor(process, &slots);
            }
            page.entries = entries.map_err(convert_store_error)?;
        }
        let slot = page.entries.last().map_or(*slots.start(), |entry| entry.slot);
        let height = find_heights(slot, slot)?.first().copied();
        let anchor =
            self.prove_entry(height, |entry| entry.slot == slot && entry.process() == process)?;
        page.anchor =
            Some(anchor.ok_or_else(|| Error::Unavailable(format!("slot {slot} is not indexed")))?);
        Ok(page)
    }

    /// Reads a prefix of `ranges`. A range yields no entries unless they are certified, fit one page and
    /// end at its log hash. Also returns whether one of them ends in an uncertified block.
    pub fn read_ranges(&self, ranges: &[EntryRange]) -> Result<(Vec<Vec<Entry>>, bool)> {
        let (mut answers, mut byte_count, mut has_uncertified) = (Vec::new(), 0, false);
        let mut miss_count = 0;
        for range in ranges.iter().take(self.reduce_limit(ranges.len())) {
            match self.read_range(range, &mut has_uncertified) {
                Ok(entries) => {
                    byte_count +=
                        entries.iter().map(|entry| entry.message.estimate_size()).sum::<usize>();
                    let last_hash =
                        entries.last().map(|entry| HashedEntry::new(entry.clone()).log_hash());
                    answers.push(if last_hash == Some(range.log_hash) { entries } else { vec![] });
                }
                Err(StoreError::Fetching) => miss_count += 1,
                Err(error) if self.log.is_accepted_loss(&error) => answers.push(Vec::new()),
                Err(error) => return Err(convert_store_error(error)),
            }
            if byte_count >= TARGET_BATCH_BYTES || miss_count == PREFETCHED_RANGE_COUNT {
                break;
            }
        }
        match miss_count {
            0 => Ok((answers, has_uncertified)),
            _ => Err(convert_store_error(StoreError::Fetching)),
        }
    }

    /// Returns a page of `range`, or no entries unless its last slot is certified.
    fn read_range(
        &self,
        &EntryRange { process, first_slot, last_slot, .. }: &EntryRange,
        has_uncertified: &mut bool,
    ) -> Result<Vec<Entry>, StoreError> {
        let last_height = self.log.find_heights(process, last_slot, last_slot, 1)?.pop();
        if last_height.is_none_or(|height| height > self.height()) {
            *has_uncertified |= last_height.is_some();
            return Ok(Vec::new());
        }
        let max_bytes = self.reduce_limit(TARGET_BATCH_BYTES);
        self.log.read_entries(process, first_slot, last_slot, max_bytes)
    }

    /// Returns `NotFound` if blocks or their proof need a segment whose loss was accepted.
    fn convert_block_error(&self, error: StoreError) -> Error {
        match self.log.is_accepted_loss(&error) {
            true => Error::NotFound(format!("{error}, and an operator has accepted their loss")),
            false => convert_store_error(error),
        }
    }

    pub fn read_feed(
        &self,
        shards: Vec<ShardId>,
        heights: RangeInclusive<Height>,
    ) -> Result<Option<Feed>> {
        let convert_error = |error| self.convert_block_error(error);
        let mut blocks = Vec::new();
        self.scan_blocks(self.limit_heights(&heights), |block| {
            let block = blocks.push_mut(FeedBlock::new(block, &shards));
            block.entries.iter().map(|entry| entry.message.estimate_size()).sum()
        })
        .map_err(convert_error)?;
        let proof = self.prove_prefix(&heights, blocks.len()).map_err(convert_error)?;
        Ok(proof.map(|proof| Feed { shards, blocks, proof }))
    }

    pub fn read_blocks(&self, heights: RangeInclusive<Height>) -> Result<Option<BlockRange>> {
        let (mut blocks, mut byte_count) = (Vec::new(), 0);
        let last_height = self.limit_heights(&heights).last().unwrap_or(0);
        while let height = (*heights.start()).max(1) + blocks.len() as Height
            && height <= last_height
            && byte_count < TARGET_BATCH_BYTES
        {
            let run =
                self.log.read_block_run(height..=last_height, TARGET_BATCH_BYTES - byte_count);
            let run = run.map_err(|error| self.convert_block_error(error))?;
            byte_count += run.iter().map(Bytes::len).sum::<usize>();
            blocks.extend(run);
        }
        let proof = self.prove_prefix(&heights, blocks.len());
        let proof = proof.map_err(|error| self.convert_block_error(error))?;
        Ok(proof.map(|proof| BlockRange { blocks, proof }))
    }

    /// `target` is the message's process with its last slot, if the caller knows it.
    pub fn find_assignment(
        &self,
        message_id: MessageId,
        target: Option<(ProcessId, Slot)>,
    ) -> Result<Assignment> {
        let process = target.map(|(process, _)| process);
        let height =
            self.find_or_exclude(target, || self.find_message_height(message_id, process))?;
        let assignment = self.prove_entry(height, |entry| entry.message_id() == message_id)?;
        assignment.ok_or_else(|| Error::NotFound(format!("message {message_id}")))
    }

    /// Returns a page of the assignments of `messages`, in the order of their blocks.
    pub fn find_assignments(&self, messages: &[(ProcessId, MessageId)]) -> Result<Vec<Assignment>> {
        let locations = self.log.find_slots(messages).map_err(convert_store_error)?;
        let mut heights =
            BTreeSet::from_iter(locations.iter().flatten().map(|(height, _)| *height));
        heights.retain(|height| *height <= self.height() && !self.log.is_block_lost(*height));
        let message_ids: HashSet<_> = messages.iter().map(|(_, message_id)| *message_id).collect();
        let mut slices = Vec::new();
        self.scan_blocks(heights, |block| {
            let first_index = slices.len();
            let found = block.slice_proposals(|entry| message_ids.contains(&entry.message_id()));
            slices.extend(
                found.map(|(index, slice)| (block.height(), block.locate_record(index), slice)),
            );
            let entries =
                slices[first_index..].iter().flat_map(|(_, _, slice)| slice.entries.values());
            entries.map(|entry| entry.message.estimate_size()).sum()
        })
        .map_err(convert_store_error)?;
        ensure!(!slices.is_empty(), NotFound, "assignments of {} messages", messages.len());
        // Each proof repeats the certificate.
        let page = slices.into_iter().take(self.reduce_limit(MAX_ASSIGNMENTS_PER_PAGE));
        page.map(|(height, location, slice)| {
            Ok(Assignment {
                slice,
                proof: location.into_proof(self.prove_blocks(height..=height)?),
            })
        })
        .collect()
    }

    /// Returns the slot of each message that is certified and can be found. `None` proves nothing.
    pub fn find_slots(&self, messages: &[(ProcessId, MessageId)]) -> Result<Vec<Option<Slot>>> {
        let locations = self.log.find_slots(messages).map_err(convert_store_error)?;
        let get_slot = |(height, slot)| (height <= self.height()).then_some(slot);
        Ok(locations.into_iter().map(|location| location.and_then(get_slot)).collect())
    }

    /// Returns the slot of `message_id` in the log of `process`, which ends at `last_slot`. `None`
    /// means that it has none.
    pub fn find_message_slot(
        &self,
        process: ProcessId,
        last_slot: Slot,
        message_id: MessageId,
    ) -> Result<Option<Slot>> {
        let find_slot = || Ok(self.find_slots(&[(process, message_id)])?.pop().flatten());
        self.find_or_exclude(Some((process, last_slot)), find_slot)
    }

    pub fn read_grant(&self, hash: Hash) -> Result<CertifiedGrant> {
        let key = RecordKey::for_grant(hash);
        if let Some((block, index)) = self.read_record(key)?
            && let Record::Grant(grant) = &block.records[index]
        {
            return Ok(CertifiedGrant {
                grant: grant.clone(),
                proof: self.prove_record(&block, index as u16)?,
            });
        }
        Err(Error::NotFound(format!("grant {hash}")))
    }

    pub fn read_blob(&self, hash: Hash) -> Result<Bytes> {
        let key = RecordKey::for_blob(hash);
        let is_lost = || {
            let records = self.find_records(key..=key, MAX_BATCH_ITEMS).unwrap_or_default();
            !records.is_empty() && records.iter().all(|(_, height)| self.log.is_block_lost(*height))
        };
        let record = self.read_record(key).map_err(|error| match is_lost() {
            true => Error::NotFound(format!("blob {hash}, whose loss an operator has accepted")),
            false => error,
        })?;
        match record.as_ref().map(|(block, index)| &block.records[*index]) {
            Some(Record::Blob(bytes)) => Ok(bytes.clone()),
            _ => Err(Error::NotFound(format!("blob {hash}"))),
        }
    }

    pub fn list_checkpoints(
        &self,
        process: ProcessId,
        slots: RangeInclusive<Slot>,
    ) -> Result<Vec<CountedCheckpoint>> {
        let mut keys = RecordKey::for_checkpoint(process, *slots.start(), 0)
            ..=RecordKey::for_checkpoint(process, *slots.end(), Height::MAX);
        let mut checkpoints = Vec::new();
        loop {
            let first_key = *keys.start();
            let records = self.find_records(keys.clone(), MAX_LISTED_CHECKPOINTS)?;
            let is_last_page = records.len() < MAX_LISTED_CHECKPOINTS;
            let mut records = records.into_iter();
            while let Some((key, height)) = records.next() {
                if height <= self.log.get_deleted_height()
                    && matches!(self.log.read_block(height), Err(StoreError::Fetching))
                {
                    self.prefetch_blocks(records.map(|(_, height)| height));
                    return Err(convert_store_error(StoreError::Fetching));
                }
                match self.read_checkpoints(key, height) {
                    Err(_) if self.log.is_block_lost(height) => keys = key..=*keys.end(),
                    found => checkpoints.extend(found?),
                }
            }
            // An empty answer ends a listing, so a page of lost records must not give one.
            if is_last_page || !checkpoints.is_empty() || keys.start() == &first_key {
                return Ok(checkpoints);
            }
        }
    }

    /// Returns the processes of the next page of checkpoint records after those of `after`, in its shard.
    /// Uncertified records count too, because an empty page ends a listing.
    pub fn list_checkpointed_processes(&self, after: ProcessId) -> Result<Vec<ProcessId>> {
        let build_last_key = |process| RecordKey::for_checkpoint(process, Slot::MAX, Height::MAX);
        let last = ProcessId::new(after.shard(), Hash([u8::MAX; _]));
        let keys = build_last_key(after)..=build_last_key(last);
        let rows = self.log.find_records(keys, PROCESS_PAGE_SIZE).map_err(convert_store_error)?;
        let mut processes = Vec::from_iter(rows.iter().map(|row| row.0.get_checkpoint_process()));
        processes.dedup();
        Ok(processes)
    }

    /// Returns every checkpoint at `slot` of `process`, whose log ends at `last_slot`, or at least
    /// [`MAX_LISTED_CHECKPOINTS`]. Unlike [`Self::list_checkpoints`], it fails if one may be lost.
    pub fn read_all_checkpoints(
        &self,
        process: ProcessId,
        last_slot: Slot,
        slot: Slot,
    ) -> Result<Vec<CountedCheckpoint>> {
        // A checkpoint's record follows the block of its slot.
        let check_index = || {
            let loss = self.log.list_unindexed_losses().map_err(convert_store_error)?.pop();
            let Some(heights) = loss.filter(|_| slot <= last_slot) else { return Ok(()) };
            let slot_heights = self.log.find_heights(process, slot, slot, 1);
            match self.ignore_accepted_loss(slot_heights)?.first() > Some(heights.end()) {
                true => Ok(()),
                false => Err(describe_unknown("a checkpoint's record", &heights)),
            }
        };
        check_index()?;
        let [first_key, last_key] =
            [0, Height::MAX].map(|height| RecordKey::for_checkpoint(process, slot, height));
        let mut checkpoints = Vec::new();
        for (key, height) in self.find_records(first_key..=last_key, MAX_LISTED_CHECKPOINTS)? {
            checkpoints.extend(self.read_checkpoints(key, height)?);
        }
        check_index().map(|()| checkpoints)
    }

    /// Returns the record of the last certified checkpoint at `slot`, revoked or not.
    pub fn prove_checkpoint(&self, process: ProcessId, slot: Slot) -> Result<CertifiedCheckpoint> {
        let [first_key, last_key] =
            [0, self.height()].map(|height| RecordKey::for_checkpoint(process, slot, height));
        if let Some((key, _)) =
            self.log.find_last_record(first_key..=last_key).map_err(convert_store_error)?
            && let Some((block, index)) = self.read_record(key)?
            && let Record::Checkpoint(counted) = &block.records[index]
        {
            let proof = self.prove_record(&block, index as u16)?;
            return Ok(CertifiedCheckpoint { counted: counted.clone(), proof });
        }
        Err(Error::NotFound(format!("checkpoint of process {process} at slot {slot}")))
    }

    /// Returns the last checkpoint at or before `slot` that is not revoked. Units name it as an origin,
    /// so it is certified unless `includes_uncertified`.
    pub fn find_checkpoint(
        &self,
        registry: &Registry,
        process: ProcessId,
        slot: Slot,
        includes_uncertified: bool,
    ) -> Result<Option<CountedCheckpoint>> {
        let first_key = RecordKey::for_checkpoint(process, 0, 0);
        let mut end_key = RecordKey::for_checkpoint(process, slot, Height::MAX);
        while let Some((key, height)) =
            self.log.find_last_record(first_key..end_key).map_err(convert_store_error)?
        {
            end_key = key;
            if self.log.is_block_lost(height) {
                continue;
            }
            let Some(counted) = self.read_checkpoints(key, height)?.pop() else { break };
            if !registry.is_revoked(&counted) && (includes_uncertified || height <= self.height()) {
                return Ok(Some(counted));
            }
        }
        Ok(None)
    }

    /// Returns a prefix of the cursors of `unit` above `after_height`, from its last full one on.
    pub fn read_cursors(
        &self,
        unit: NodeId,
        after_height: Height,
    ) -> Result<Vec<(Height, Signed<Cursor>)>> {
        if after_height >= self.height() {
            return Ok(Vec::new());
        }
        let get_keys = |is_full, first| {
            RecordKey::for_cursor(unit, is_full, first)
                ..=RecordKey::for_cursor(unit, is_full, self.height())
        };
        let full = self
            .log
            .find_last_record(get_keys(true, after_height + 1))
            .map_err(convert_store_error)?;
        let changes = self.find_records(
            get_keys(false, full.map_or(after_height + 1, |(_, height)| height)),
            MAX_BATCH_ITEMS,
        )?;
        let mut heights: Vec<_> =
            full.into_iter().chain(changes).map(|(_, height)| height).collect();
        heights.dedup();
        let mut cursors = Vec::new();
        let scan = self.scan_blocks(heights, |block| {
            let select_cursor = |record: &Record| match record {
                Record::Cursor(cursor) if cursor.signer == unit => {
                    cursors.push((block.height(), cursor.clone()));
                    cursor.statement.data.len()
                }
                _ => 0,
            };
            block.records.iter().map(select_cursor).sum()
        });
        match scan {
            Err(error) if !self.log.is_accepted_loss(&error) => Err(convert_store_error(error)),
            // Without its later cursors, a unit only repeats more work.
            _ => Ok(cursors),
        }
    }

    pub fn read_registry_update(
        &self,
        registry_log: &RegistryLog,
        base_version: RegistryVersion,
    ) -> Result<Option<RegistryUpdate>> {
        let later = registry_log.get_records_after(base_version);
        let certified =
            &later[..later.partition_point(|located| located.location.height() <= self.height())];
        let certified = select_update_prefix(certified);
        let Some(last) = certified.last() else { return Ok(None) };
        let height = last.location.height();
        let proof = last.location.clone().into_proof(self.prove_blocks(height..=height)?);
        let records = certified.iter().map(|located| located.record.clone()).collect();
        Ok(Some(RegistryUpdate { base_version, records, proof }))
    }

    /// Returns the result of `find`, which looks for a message of `target`: a process with its last
    /// slot, or any. Fails instead of returning `None` if lost blocks without an index may hold it.
    fn find_or_exclude<T>(
        &self,
        target: Option<(ProcessId, Slot)>,
        find: impl Fn() -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let list_losses = || self.log.list_unindexed_losses();
        let (losses, found) = (list_losses(), find()?);
        if found.is_some() {
            return Ok(found);
        }
        let is_indexed =
            |(process, last_slot)| self.log.check_slots_indexed(process, last_slot).is_ok();
        let losses = losses.map_err(convert_store_error)?;
        let is_excluded = losses.is_empty() || target.is_some_and(is_indexed);
        ensure!(list_losses().as_ref() == Ok(&losses), Unavailable, "the index has changed");
        match losses.last().filter(|_| !is_excluded) {
            Some(heights) => Err(describe_unknown("the message", heights)),
            None => Ok(None),
        }
    }

    /// Returns no items in place of those that need an accepted loss.
    fn ignore_accepted_loss<T>(&self, result: Result<Vec<T>, StoreError>) -> Result<Vec<T>> {
        match result {
            Err(error) if self.log.is_accepted_loss(&error) => Ok(Vec::new()),
            result => result.map_err(convert_store_error),
        }
    }

    fn read_block(&self, height: Height) -> Result<Arc<HashedBlock>> {
        self.log.read_block(height).map_err(convert_store_error)
    }

    /// Visits blocks until the sizes that `visit` returns fill a response, or the scan limit is reached.
    fn scan_blocks(
        &self,
        heights: impl IntoIterator<Item = Height>,
        mut visit: impl FnMut(&HashedBlock) -> usize,
    ) -> Result<(), StoreError> {
        let (mut scanned_bytes, mut response_bytes) = (0, 0);
        let mut heights = heights.into_iter().take(self.reduce_limit(MAX_BATCH_ITEMS));
        while let Some(height) = heights.next() {
            let block = match self.log.read_block(height) {
                Err(StoreError::Fetching) if scanned_bytes >= TARGET_BATCH_BYTES => break,
                Err(StoreError::Fetching) => {
                    self.prefetch_blocks(heights);
                    return Err(StoreError::Fetching);
                }
                block => block?,
            };
            scanned_bytes += block.bytes().len();
            response_bytes += visit(&block);
            if scanned_bytes >= MAX_SCANNED_BYTES || response_bytes >= TARGET_BATCH_BYTES {
                break;
            }
        }
        Ok(())
    }

    /// Has the archive fetch the first of `heights`, so that they do not each take a round trip.
    fn prefetch_blocks(&self, heights: impl Iterator<Item = Height>) {
        let heights = heights.take(PREFETCHED_BLOCK_COUNT);
        heights.for_each(|height| _ = self.log.read_block_bytes(height));
    }

    /// Has the block and the proof of the last of `slots` fetched beside a page's entries, if so few
    /// slots probably fit one page.
    fn prefetch_anchor(&self, process: ProcessId, slots: &RangeInclusive<Slot>) {
        let last_slot = *slots.end();
        if last_slot - slots.start() < MAX_BATCH_ITEMS as Slot
            && let Ok(&[height]) =
                self.log.find_heights(process, last_slot, last_slot, 1).as_deref()
        {
            _ = self.log.read_block_bytes(height);
            _ = self.log.prove_blocks(height..=height, self.height());
        }
    }

    fn limit_heights(
        &self,
        heights: &RangeInclusive<Height>,
    ) -> impl Iterator<Item = Height> + use<> {
        let max_count = self.reduce_limit(MAX_BATCH_ITEMS);
        ((*heights.start()).max(1)..=self.height().min(*heights.end())).take(max_count)
    }

    fn reduce_limit(&self, limit: usize) -> usize {
        (limit >> self.page_shift).max(1)
    }

    /// Proves the first `count` blocks of `heights`; `None` if `count` is 0.
    fn prove_prefix(
        &self,
        heights: &RangeInclusive<Height>,
        count: usize,
    ) -> Result<Option<LaneProof>, StoreError> {
        let first = (*heights.start()).max(1);
        let prove_blocks =
            || self.log.prove_blocks(first..=first + count as Height - 1, self.height());
        let path = (count > 0).then(prove_blocks).transpose()?;
        Ok(path.map(|path| LaneProof { path, certificate: self.certificate.clone() }))
    }

    fn prove_entry(
        &self,
        height: Option<Height>,
        is_match: impl Fn(&HashedEntry) -> bool,
    ) -> Result<Option<Assignment>> {
        let Some(height) = height else { return Ok(None) };
        Ok(self.read_block(height)?.prove_entry(is_match, self.prove_blocks(height..=height)?))
    }

    fn find_message_height(
        &self,
        message_id: MessageId,
        process: Option<ProcessId>,
    ) -> Result<Option<Height>> {
        let height = self.log.find_message(message_id, process).map_err(convert_store_error)?;
        Ok(height.filter(|height| *height <= self.height()))
    }

    fn find_records(
        &self,
        keys: RangeInclusive<RecordKey>,
        max_count: usize,
    ) -> Result<Vec<(RecordKey, Height)>> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let mut records = self.log.find_records(keys, max_count).map_err(convert_store_error)?;
        records.retain(|(_, height)| *height <= self.height());
        Ok(records)
    }

    /// Returns the block and record index of the certified record with `key`.
    fn read_record(&self, key: RecordKey) -> Result<Option<(Arc<HashedBlock>, usize)>> {
        // A module is uploaded again after the loss of its blob.
        let records = self.find_records(key..=key, MAX_BATCH_ITEMS)?;
        let record = records.iter().min_by_key(|(_, height)| self.log.is_block_lost(*height));
        let Some(&(_, height)) = record else { return Ok(None) };
        let block = self.read_block(height)?;
        let index = block.records.iter().position(|record| record.get_key(height) == Some(key));
        Ok(index.map(|index| (block, index)))
    }

    fn read_checkpoints(&self, key: RecordKey, height: Height) -> Result<Vec<CountedCheckpoint>> {
        let select_checkpoint = |record: &Record| match record {
            Record::Checkpoint(counted) if record.get_key(height) == Some(key) => {
                Some(counted.clone())
            }
            _ => None,
        };
        Ok(self.read_block(height)?.records.iter().filter_map(select_checkpoint).collect())
    }
}
