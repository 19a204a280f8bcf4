//! A lane as a plain list of blocks, and the comparison of every store read with it.

use std::sync::Arc;

use veract_log_store::{LaneLog, MemoryDisk, Store, StoreError, StoreOptions};
use veract_protocol::merkle::{NodeSource, Tree};
use veract_protocol::*;

use crate::workload::{NETWORK_ID, Workload};

pub const LANE: LaneId = LaneId(0);
const PROCESS_COUNT: u32 = 12;

pub fn open_store(disk: &MemoryDisk) -> Arc<Store> {
    Store::open(Arc::new(disk.clone()), NETWORK_ID, StoreOptions::for_simulation()).unwrap()
}

/// Runs maintenance until none is needed, which must happen.
pub fn finish_maintenance(store: &Store) {
    for _ in 0..10_000 {
        if !store.needs_maintenance() {
            return;
        }
        store.run_maintenance().unwrap();
    }
    panic!("maintenance does not terminate");
}

/// Appends, certifies and syncs `block_count` blocks, with maintenance after each.
pub fn extend_lane(store: &Store, model: &mut LaneModel, block_count: usize) {
    let log = store.open_lane(model.lane);
    for index in 0..block_count {
        log.append(model.build_block([5, 0, 1, 30, 2][index % 5]));
        log.set_certificate(model.certify(model.get_height()));
        store.sync().unwrap();
        finish_maintenance(store);
    }
}

#[derive(Clone)]
pub struct LaneModel {
    pub lane: LaneId,
    pub term: Term,
    pub blocks: Vec<Arc<HashedBlock>>,
    pub metadata: Option<Bytes>,
    pub certificate: Option<Certificate>,
    /// The generator's state at each height, from 0.
    workloads: Vec<Arc<Workload>>,
}

impl LaneModel {
    pub fn new(lane: LaneId) -> Self {
        let mut workload = Workload::new(lane, PROCESS_COUNT);
        // Two ids that differ only in the last byte collide in every prefix and fingerprint.
        workload.processes[1] = workload.processes[0];
        workload.processes[1].0[23] ^= 1;
        let workloads = vec![Arc::new(workload)];
        Self {
            lane,
            term: Term(1),
            blocks: Vec::new(),
            metadata: None,
            certificate: None,
            workloads,
        }
    }

    pub fn get_height(&self) -> Height {
        self.blocks.len() as Height
    }

    pub fn get_certified_height(&self) -> Height {
        self.certificate.as_ref().map_or(0, |certificate| certificate.vote.height)
    }

    pub fn build_block(&mut self, entry_count: usize) -> Arc<HashedBlock> {
        let index = self.blocks.len();
        let mut workload = Workload::clone(&self.workloads[index]);
        let blob = index.is_multiple_of(3).then(|| Record::Blob(vec![index as u8 % 20; 9].into()));
        let block = workload.build_block(self.term, entry_count, Vec::from_iter(blob));
        self.workloads.push(Arc::new(workload));
        self.blocks.push(block.clone());
        block
    }

    /// Removes the blocks above `height`, as the leader of a new term does.
    pub fn truncate_after(&mut self, height: Height) {
        self.blocks.truncate(height as usize);
        self.workloads.truncate(height as usize + 1);
        self.term.0 += 1;
    }

    pub fn certify(&mut self, height: Height) -> Certificate {
        let Ok(root) = self.build_tree().get_range_root(0..height);
        let vote = Vote { lane: self.lane, term: self.term, height, root, membership: 0 };
        self.certificate.insert(Certificate { vote, signatures: Vec::new() }).clone()
    }

    /// Whether `log` has this model's blocks, metadata and certificate.
    pub fn matches_state(&self, log: &LaneLog) -> bool {
        log.get_last_height() == self.get_height()
            && log.get_metadata() == self.metadata
            && log.get_certificate() == self.certificate
            && log.get_root(self.get_height()) == Ok(self.build_tree().root())
    }

    #[track_caller]
    pub fn assert_equal(&self, log: &LaneLog) {
        assert!(self.matches_state(log), "height {} differs from the model", log.get_last_height());
        assert_eq!(self.compare_reads(log), []);
    }

    /// Asserts that every successful read is right, and returns the errors of the others.
    pub fn compare_reads(&self, log: &LaneLog) -> Vec<StoreError> {
        let mut errors = ReadErrors::default();
        self.compare_blocks(log, &mut errors);
        for process in &self.workloads[0].processes {
            self.compare_process(log, *process, &mut errors);
        }
        self.compare_records(log, &mut errors);
        errors.0
    }

    pub fn prove_block(&self, height: Height) -> Vec<Hash> {
        self.build_tree().prove_leaves(self.get_height(), &[height - 1]).unwrap()
    }

    fn build_tree(&self) -> Tree {
        Tree::new(self.blocks.iter().map(|block| block.hash()).collect())
    }

    fn compare_blocks(&self, log: &LaneLog, errors: &mut ReadErrors) {
        let (tree, last_height) = (self.build_tree(), self.get_height());
        for block in &self.blocks {
            let height = block.height();
            assert_eq!(log.get_term(height), Some(block.metadata.term));
            errors.compare(log.read_block_bytes(height), block.bytes().clone());
            let run = log.read_block_run(height..=last_height, block.bytes().len() + 1);
            let expected = self.blocks[height as usize - 1..]
                .iter()
                .take(run.as_ref().map_or(0, Vec::len).min(2));
            errors.compare(run, expected.map(|block| block.bytes().clone()).collect());
            errors.compare(log.read_block(height).map(|block| block.hash()), block.hash());
            errors.compare(log.get_root(height), tree.get_range_root(0..height).unwrap());
            let first_height = height - height % 3 / 2;
            for tree_height in [height, height.midpoint(last_height), last_height] {
                let expected =
                    tree.prove_leaves(tree_height, &Vec::from_iter(first_height - 1..height));
                errors.compare(
                    log.prove_blocks(first_height..=height, tree_height),
                    expected.unwrap(),
                );
            }
            if let Some(entry) = block.entries().last() {
                let message_id = entry.message_id();
                errors.compare(log.find_message(message_id, None), Some(height));
                errors.compare(log.find_message(message_id, Some(entry.process())), Some(height));
                errors.compare(log.find_message(message_id, Some(ProcessId([0; 24]))), None);
                let mut colliding_id = message_id;
                colliding_id.0[31] ^= 1;
                errors.compare(log.find_message(colliding_id, None), None);
                let absent = [(entry.process(), colliding_id), (ProcessId([0; 24]), message_id)];
                let (messages, expected): (Vec<_>, Vec<_>) = (block.entries())
                    .map(|entry| {
                        ((entry.process(), entry.message_id()), Some((height, entry.slot)))
                    })
                    .chain(absent.map(|message| (message, None)))
                    .unzip();
                errors.compare(log.find_slots(&messages), expected);
            }
        }
        assert_eq!((log.get_term(0), log.get_term(last_height + 1)), (Some(Term(0)), None));
    }

    fn compare_process(&self, log: &LaneLog, process: ProcessId, errors: &mut ReadErrors) {
        let history: Vec<(Height, Entry)> = (self.blocks.iter())
            .flat_map(|block| block.entries().map(|entry| (block.height(), entry)))
            .filter(|(_, entry)| entry.process() == process)
            .map(|(height, entry)| (height, Entry::clone(entry)))
            .collect();
        let head = history.len() as Slot;
        for (first, last) in
            [(0, Slot::MAX), (head / 3, head / 2), (head, head), (head + 1, head + 9), (5, 4)]
        {
            let (mut heights, entries): (Vec<_>, Vec<_>) = history
                .iter()
                .filter(|(_, entry)| (first..=last).contains(&entry.slot))
                .cloned()
                .unzip();
            heights.dedup();
            let first_heights = heights[..heights.len().min(2)].to_vec();
            errors.compare(log.find_heights(process, first, last, 2), first_heights);
            errors.compare(log.find_heights(process, first, last, usize::MAX), heights);
            let first_entries = entries[..entries.len().min(3)].to_vec();
            let max_bytes = first_entries.iter().map(get_encoded_size).sum();
            errors.compare(log.read_entries(process, first, last, max_bytes), first_entries);
            errors.compare(log.read_entries(process, first, last, usize::MAX), entries);
        }
    }

    fn compare_records(&self, log: &LaneLog, errors: &mut ReadErrors) {
        let mut rows = Vec::new();
        for block in &self.blocks {
            let keys = block.records.iter().filter_map(|record| record.get_key(block.height()));
            rows.extend(keys.map(|key| (key, block.height())));
        }
        rows.sort();
        for &(key, _) in rows.iter().step_by(4) {
            let (before, from) = rows.split_at(rows.partition_point(|row| row.0 < key));
            let equal = &from[..from.partition_point(|row| row.0 == key)];
            errors.compare(log.find_records(key.., 3), from[..from.len().min(3)].to_vec());
            errors.compare(log.find_records(key..=key, usize::MAX), equal.to_vec());
            errors.compare(log.find_last_record(key..=key), equal.last().copied());
            errors.compare(log.find_last_record(..key), before.last().copied());
            errors.compare(log.find_last_record(key..key), None);
        }
        errors.compare(log.find_records(.., usize::MAX), rows);
    }
}

#[derive(Default)]
struct ReadErrors(Vec<StoreError>);

impl ReadErrors {
    #[track_caller]
    fn compare<T: PartialEq + std::fmt::Debug>(
        &mut self,
        actual: veract_log_store::Result<T>,
        expected: T,
    ) {
        match actual {
            Ok(actual) => assert_eq!(actual, expected),
            Err(error) => self.0.push(error),
        }
    }
}
