//! A data source over blocks in memory, for tests and simulations.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{collections::BTreeMap, ops::RangeInclusive, sync::Arc};

use veract_protocol::{
    merkle::{NodeSource, Tree},
    *,
};

use crate::{DataSource, LogDetail};

/// Small pages, so that short logs exercise pagination.
const PAGE_LENGTH: usize = 100;

struct Lane {
    blocks: Vec<Arc<HashedBlock>>,
    tree: Tree,
    certificate: Arc<LaneCertificate>,
}

impl Lane {
    fn prove_blocks(&self, heights: RangeInclusive<Height>) -> LaneProof {
        let indexes: Vec<_> = heights.map(|height| height - 1).collect();
        let Ok(path) = self.tree.prove_leaves(self.blocks.len() as u64, &indexes);
        LaneProof { path, certificate: self.certificate.clone() }
    }
}

/// Serves whatever blocks it is given, without checking them.
#[derive(Default)]
pub struct MemorySource {
    lanes: BTreeMap<LaneId, Lane>,
    /// The blocks that hold entries of each process.
    process_blocks: BTreeMap<ProcessId, Vec<Arc<HashedBlock>>>,
    /// Heights to report instead of the true ones, as if those lanes grew after the question.
    pub reported_heights: BTreeMap<LaneId, Height>,
    /// The blocks whose loss an operator has accepted.
    pub lost_heights: BTreeMap<LaneId, RangeInclusive<Height>>,
    /// Whether it refuses a slot beyond the head, as a majority of replicas does.
    pub confirms_heads: bool,
    /// Whether no majority confirms a head, as on the minority's side of a partition.
    pub is_isolated: bool,
    /// Whether no majority confirms a height.
    pub lacks_majority: bool,
    /// Whether only [`DataSource::find_registry_update`] returns records, as behind a deposed leader.
    pub has_stale_leader: bool,
    /// Whether [`DataSource::find_slots`] claims a slot for every message, as a dishonest replica can.
    pub invents_slots: bool,
    /// Bit `i` makes the `i`-th next call of [`DataSource::get_last_slot`] fail, as in a failover.
    pub head_failure_mask: AtomicU64,
    /// A read of the log of each process waits for its lock, as if it were a slow slot.
    pub log_locks: BTreeMap<ProcessId, parking_lot::Mutex<()>>,
    /// The storage nodes that sign denials.
    pub replicas: Vec<Identity>,
    /// Checkpoint objects by hash.
    pub objects: BTreeMap<Hash, Bytes>,
    /// The signed answers of compute units, by unit, process and slot.
    pub answers: BTreeMap<(NodeId, ProcessId, Slot), Signed<StateAnswer>>,
    pub results: BTreeMap<(NodeId, ProcessId, Slot), Attested<ExecutionResult>>,
}

impl MemorySource {
    pub fn get_height(&self, lane: LaneId) -> Result<Height> {
        let height = self.lanes.get(&lane).map_or(0, |lane| lane.blocks.len() as Height);
        Ok(self.reported_heights.get(&lane).copied().unwrap_or(height))
    }

    /// Leaves the blocks of the lanes as the only source of the entries of `process`.
    pub fn remove_process_log(&mut self, process: ProcessId) {
        self.process_blocks.remove(&process);
    }

    /// Adds or replaces a lane: its `blocks` from height 1, of which `certificate` covers a prefix.
    pub fn add_lane(
        &mut self,
        mut blocks: Vec<Arc<HashedBlock>>,
        certificate: Arc<LaneCertificate>,
    ) {
        blocks.truncate(certificate.head().height as usize);
        self.process_blocks.retain(|_, blocks| blocks[0].metadata.lane != certificate.head().lane);
        for block in &blocks {
            for entry in block.entries() {
                let process_blocks = self.process_blocks.entry(entry.process()).or_default();
                if process_blocks.last().is_none_or(|last| !Arc::ptr_eq(last, block)) {
                    process_blocks.push(block.clone());
                }
            }
        }
        let tree = Tree::new(blocks.iter().map(|block| block.hash()).collect());
        self.lanes.insert(certificate.head().lane, Lane { blocks, tree, certificate });
    }

    fn prove_block(&self, block: &HashedBlock) -> LaneProof {
        self.lanes[&block.metadata.lane].prove_blocks(block.height()..=block.height())
    }

    fn is_lost(&self, block: &HashedBlock) -> bool {
        let heights = self.lost_heights.get(&block.metadata.lane);
        heights.is_some_and(|heights| heights.contains(&block.height()))
    }

    fn list_blocks(&self) -> impl Iterator<Item = &Arc<HashedBlock>> {
        self.lanes.values().flat_map(|lane| &lane.blocks).filter(|block| !self.is_lost(block))
    }

    fn list_records(&self) -> impl Iterator<Item = &Record> {
        self.list_blocks().flat_map(|block| &block.records)
    }

    fn get_process_blocks(&self, process: ProcessId) -> &[Arc<HashedBlock>] {
        self.process_blocks.get(&process).map_or(&[], Vec::as_slice)
    }

    fn sign_denial<C: Claim>(
        &self,
        replica: NodeId,
        claim: C,
        is_absent: bool,
    ) -> Result<Signed<Denial<C>>> {
        let identity =
            self.replicas.iter().find(|identity| identity.node_id == replica && is_absent);
        let identity =
            identity.ok_or_else(|| Error::Unavailable(format!("denial of node {replica}")))?;
        Ok(Signed::new(identity, Denial { claim, membership: 0 }))
    }
}

impl DataSource for MemorySource {
    fn get_registry_update(
        &self,
        after_version: RegistryVersion,
    ) -> Result<Option<RegistryUpdate>> {
        if self.has_stale_leader { Ok(None) } else { self.find_registry_update(after_version) }
    }

    fn find_registry_update(
        &self,
        after_version: RegistryVersion,
    ) -> Result<Option<RegistryUpdate>> {
        let (mut records, mut last_position) = (Vec::new(), None);
        for block in self.lanes.get(&LaneId::CONTROL).iter().flat_map(|lane| &lane.blocks) {
            for (index, record) in (0..).zip(&block.records) {
                if let Record::Registry(record) = record {
                    records.push(record.clone());
                    last_position = Some((block, index));
                }
            }
        }
        Ok(last_position.filter(|_| records.len() as u64 > after_version).map(|(block, index)| {
            RegistryUpdate {
                base_version: after_version,
                records: records.split_off(after_version as usize),
                proof: block.prove_record(index, self.prove_block(block)),
            }
        }))
    }

    fn confirm_registry_version(&self) -> Result<RegistryVersion> {
        Ok(self.find_registry_update(0)?.map_or(0, |update| update.records.len() as u64))
    }

    fn get_blob(&self, hash: Hash) -> Result<Bytes> {
        let blob = self.list_records().find_map(|record| match record {
            Record::Blob(bytes) if hash_object(bytes) == hash => Some(bytes.clone()),
            _ => None,
        });
        blob.ok_or_else(|| Error::NotFound(format!("blob {hash}")))
    }

    fn get_objects(&self, _: ProcessId, hashes: &[Hash]) -> Result<Vec<Bytes>> {
        let get_object = |hash| {
            self.objects.get(hash).cloned().ok_or_else(|| Error::NotFound(format!("object {hash}")))
        };
        hashes.iter().map(get_object).collect()
    }

    fn confirm_height(&self, lane: LaneId) -> Result<ConfirmedHeight> {
        ensure!(!self.lacks_majority, Unavailable, "no majority confirms lane {lane}");
        self.get_height(lane).map(ConfirmedHeight::assume_height)
    }

    fn read_blocks(
        &self,
        lane: LaneId,
        first_height: Height,
        last_height: Height,
    ) -> Result<BlockRange> {
        let last_height =
            last_height.min(first_height + PAGE_LENGTH as u64 - 1).min(self.get_height(lane)?);
        let last_height =
            last_height.min(self.lanes.get(&lane).map_or(0, |lane| lane.blocks.len() as Height));
        ensure!(
            (1..=last_height).contains(&first_height),
            Unavailable,
            "block {first_height} of lane {lane}"
        );
        let lane = &self.lanes[&lane];
        let blocks = lane.blocks[first_height as usize - 1..last_height as usize].iter();
        ensure!(!blocks.clone().any(|block| self.is_lost(block)), NotFound, "lost blocks");
        Ok(BlockRange {
            blocks: blocks.map(|block| block.bytes().clone()).collect(),
            proof: lane.prove_blocks(first_height..=last_height),
        })
    }

    fn find_lost_slot(&self, process: ProcessId) -> Result<Option<Slot>> {
        let precedes_loss = |block: &&Arc<HashedBlock>| {
            let heights = self.lost_heights.get(&block.metadata.lane);
            heights.is_some_and(|heights| block.height() <= *heights.end())
        };
        let blocks = self.get_process_blocks(process).iter().filter(precedes_loss);
        let entries = blocks.flat_map(|block| block.entries());
        Ok(entries.filter(|entry| entry.process() == process).map(|entry| entry.slot).max())
    }

    fn confirm_slot(&self, _: ProcessId, slot: Slot, last_slot: Slot) -> Result<Slot> {
        veract_protocol::ensure!(
            !self.is_isolated,
            Unavailable,
            "no majority confirms slot {slot}"
        );
        match self.confirms_heads {
            true => Err(veract_protocol::Error::SlotBeyondHead { slot, last_slot }),
            false => Ok(last_slot),
        }
    }

    fn get_last_slot(&self, process: ProcessId) -> Result<Slot> {
        let mask = self.head_failure_mask.load(Relaxed);
        self.head_failure_mask.store(mask >> 1, Relaxed);
        ensure!(mask & 1 == 0, Unavailable, "the lane has no leader");
        let entries =
            self.get_process_blocks(process).last().into_iter().flat_map(|block| block.entries());
        Ok(entries
            .filter(|entry| entry.process() == process)
            .map(|entry| entry.slot)
            .max()
            .unwrap_or(0))
    }

    fn read_log(
        &self,
        process: ProcessId,
        first_slot: Slot,
        last_slot: Slot,
        detail: LogDetail,
    ) -> Result<LogPage> {
        drop(self.log_locks.get(&process).map(|lock| lock.lock()));
        let slots = first_slot..=last_slot.min(first_slot + PAGE_LENGTH as u64 - 1);
        let is_selected =
            |entry: &HashedEntry| entry.process() == process && slots.contains(&entry.slot);
        let blocks = self
            .get_process_blocks(process)
            .iter()
            .filter(|block| block.entries().any(is_selected));
        let (mut page, mut last_block) = (LogPage::new(self.get_last_slot(process)?), None);
        for block in blocks {
            ensure!(!self.is_lost(block), Unavailable, "slots of process {process} are lost");
            page.append_block(block, process, &slots);
            last_block = Some(block);
        }
        page.provenance.retain(|_| detail == LogDetail::Provenance);
        page.anchor = last_block.and_then(|block| {
            block.prove_entry(|entry| page.entries.last() == Some(entry), self.prove_block(block))
        });
        Ok(page)
    }

    fn find_message(
        &self,
        message_id: MessageId,
        _: Option<ProcessId>,
    ) -> Result<Option<Assignment>> {
        ensure!(!self.is_isolated, Unavailable, "no majority answers for message {message_id}");
        let is_match = |entry: &HashedEntry| entry.message_id() == message_id;
        let block = self.list_blocks().find(|block| block.entries().any(is_match));
        Ok(block.and_then(|block| block.prove_entry(is_match, self.prove_block(block))))
    }

    fn find_slots(&self, messages: &[(ProcessId, MessageId)]) -> Result<Vec<Option<Slot>>> {
        let find_slot = |(_, message_id): &(ProcessId, MessageId)| {
            let mut entries = self.list_blocks().flat_map(|block| block.entries());
            let entry = entries.find(|entry| entry.message_id() == *message_id);
            entry.map(|entry| entry.slot).or(self.invents_slots.then_some(1))
        };
        Ok(messages.iter().map(find_slot).collect())
    }

    fn get_grant(&self, _: LaneId, hash: Hash) -> Result<CertifiedGrant> {
        for block in self.list_blocks() {
            for (index, record) in (0..).zip(&block.records) {
                if let Record::Grant(grant) = record
                    && grant.compute_hash() == hash
                {
                    return Ok(CertifiedGrant {
                        grant: grant.clone(),
                        proof: block.prove_record(index, self.prove_block(block)),
                    });
                }
            }
        }
        Err(Error::NotFound(format!("grant {hash}")))
    }

    fn list_checkpoints(
        &self,
        process: ProcessId,
        first_slot: Slot,
        last_slot: Slot,
    ) -> Result<Vec<CountedCheckpoint>> {
        let checkpoints = self.list_records().filter_map(|record| match record {
            Record::Checkpoint(counted) if counted.checkpoint.process == process => Some(counted),
            _ => None,
        });
        Ok(checkpoints
            .filter(|counted| (first_slot..=last_slot).contains(&counted.checkpoint.slot))
            .cloned()
            .collect())
    }

    fn prove_checkpoint(&self, process: ProcessId, slot: Slot) -> Result<CertifiedCheckpoint> {
        let mut last = None;
        for block in self.list_blocks() {
            for (index, record) in (0..).zip(&block.records) {
                if let Record::Checkpoint(counted) = record
                    && (counted.checkpoint.process, counted.checkpoint.slot) == (process, slot)
                {
                    let proof = block.prove_record(index, self.prove_block(block));
                    last = Some(CertifiedCheckpoint { counted: counted.clone(), proof });
                }
            }
        }
        last.ok_or_else(|| Error::NotFound(format!("checkpoint at slot {slot}")))
    }

    fn read_denial(&self, replica: NodeId, claim: OriginClaim) -> Result<Signed<OriginDenial>> {
        let OriginClaim { process, origin, .. } = claim;
        let recorded = self.list_checkpoints(process, origin.slot, origin.slot)?;
        let is_absent =
            recorded.iter().all(|counted| counted.checkpoint.state_root != origin.state_root);
        self.sign_denial(replica, claim, is_absent)
    }

    fn read_slot_denial(&self, replica: NodeId, claim: SlotClaim) -> Result<Signed<SlotDenial>> {
        let slots = 1..=self.get_last_slot(claim.process)?;
        self.sign_denial(replica, claim, !slots.contains(&claim.slot))
    }

    fn read_state_root(
        &self,
        unit: NodeId,
        process: ProcessId,
        slot: Slot,
    ) -> Result<Signed<StateAnswer>> {
        let answer = self.answers.get(&(unit, process, slot));
        answer.cloned().ok_or_else(|| Error::Unavailable(format!("compute unit {unit}")))
    }

    /// Answers only the last slot that it can, as a unit with a cache of recent results does.
    fn read_results(
        &self,
        unit: NodeId,
        process: ProcessId,
        slots: &[Slot],
    ) -> Result<Attested<ExecutionResult>> {
        let result = slots.iter().rev().find_map(|slot| self.results.get(&(unit, process, *slot)));
        result.cloned().ok_or_else(|| Error::Unavailable(format!("compute unit {unit}")))
    }
}
