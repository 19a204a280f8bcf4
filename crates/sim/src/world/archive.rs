//! The archive's invariants, checked against the nodes' disks and the oracle's history.

use std::{collections::BTreeMap, sync::Arc};

use rand::seq::SliceRandom;
use veract_archive::{
    Archive, ArchiveRecord, ArchiveStatus, DrainRequest, EncodedFile, FileId, FragmentId, Holders,
    StartedVersion, Version, get_failure_tolerance,
};
use veract_log_store::{Disk, HeightSet, MemoryDisk, StoreError};
use veract_protocol::{HashedBlock, Height, LaneId, MILLISECOND, NodeId, Record, decode};

use super::{World, archive_deletion::READ_TIMEOUT};

/// The archive according to the certified records.
#[derive(Default)]
pub struct ArchiveHistory {
    pub open_versions: BTreeMap<FileId, StartedVersion>,
    pub complete_versions: BTreeMap<FileId, Version>,
    /// The versions that were complete earlier.
    pub replaced_versions: Vec<Version>,
    /// Each node's deleted heights of each lane, as of its last deletion.
    pub(super) deleted_heights: BTreeMap<(NodeId, LaneId), HeightSet>,
    /// The heights of each lane that some node has ever deleted.
    pub(super) all_deleted_heights: BTreeMap<LaneId, HeightSet>,
    /// Each node's deleted height of each lane, as of its last base.
    pub(super) base_heights: BTreeMap<(NodeId, LaneId), Height>,
    block_count: usize,
}

impl ArchiveHistory {
    /// Whether `version` holds the same blocks as its file's others, or is the next file of its lane.
    /// Successive leaders may both start a file, with the boundaries that they have selected, and a
    /// `Start` may follow the `Abandon` of the files that it continues.
    fn accepts_start(&self, version: &Version, allows_gap: bool) -> bool {
        let find_file = |number| {
            let id = FileId { number, ..version.id() };
            let open = self.open_versions.get(&id).map(|open| &open.version);
            open.or(self.complete_versions.get(&id)).map(|version| version.file)
        };
        if let Some(file) = find_file(version.number) {
            return file == version.file;
        }
        let previous_height = (version.number.checked_sub(1))
            .map_or(Some(0), |number| find_file(number).map(|file| file.last_height));
        let first_height = version.file.first_height;
        previous_height
            .is_some_and(|height| first_height == height + 1 || allows_gap && first_height > height)
    }
}

impl World {
    pub fn get_archive(&self, node: NodeId) -> Option<&Arc<Archive>> {
        self.nodes[&node].process.as_ref().and(self.nodes[&node].archive.as_ref())
    }

    pub fn get_archive_status(&self, node: NodeId) -> ArchiveStatus {
        self.get_archive(node).map(|archive| archive.get_status()).unwrap_or_default()
    }

    /// Asks `node`, which runs, whether the archive can do without the nodes that leave in `request`.
    pub fn check_drain(&self, node: NodeId, request: DrainRequest) -> veract_protocol::Result<()> {
        let (archive, process) =
            self.get_archive(node).zip(self.nodes[&node].process.as_ref()).expect("the node runs");
        archive.check_drain(request, self.now - process.started_at)
    }

    /// Damages a file of `node` whose name contains `name_filter`, and returns its name.
    pub fn flip_random_bit(&mut self, node: NodeId, name_filter: &str) -> String {
        self.get_damaged_disk(node).flip_random_bit(name_filter).expect("a file matches")
    }

    pub fn damage_first_byte(&mut self, node: NodeId, name: &str) {
        self.damage_byte(node, name, 0);
    }

    pub fn damage_byte(&mut self, node: NodeId, name: &str, offset: u64) {
        let (disk, mut byte) = (self.get_damaged_disk(node), [0]);
        let file = disk.open_file(name).expect("the file exists");
        let result =
            file.read_at(offset, &mut byte).and_then(|()| file.write_at(offset, &[!byte[0]]));
        result.and_then(|()| file.sync_data()).expect("the disk works");
    }

    pub fn remove_file(&mut self, node: NodeId, name: &str) {
        self.get_damaged_disk(node).remove_file(name).expect("the disk works");
    }

    fn get_damaged_disk(&mut self, node: NodeId) -> &MemoryDisk {
        let (now, node) = (self.now, self.get_node_mut(node));
        node.damaged_at = Some(now);
        &node.disk
    }

    /// Removes the archive's files from the disk of `node`, as a restore does.
    pub fn erase_archive(&mut self, node: NodeId) {
        let lanes = self.oracle.registry().parameters().lanes();
        let lanes = lanes.map(|lane| format!("archive/lane-{lane}"));
        for directory in lanes.chain(["archive".to_owned()]) {
            for name in self.nodes[&node].disk.list_files(&directory).expect("a list never fails") {
                self.remove_file(node, &format!("{directory}/{name}"));
            }
        }
    }

    /// Returns the fragment that `node` should have of `version`, if it is intact.
    pub fn read_fragment(&self, node: NodeId, version: &Version) -> Option<(u16, Vec<u8>)> {
        let index = Holders::from_registry(self.oracle.registry(), version.layout)
            .get_index(node, version.number)?;
        let (id, chunks) = (FragmentId::new(version, index), 0..version.chunk_count());
        let chunks =
            self.nodes[&node].archive.as_ref()?.fragments.read_chunks(id, chunks).ok()??;
        Some((index, chunks.bytes.into()))
    }

    /// Checks the records in the newly certified blocks of the log of cuts.
    pub(super) fn check_archive_records(&mut self) {
        let blocks = self.oracle.get_lane_blocks(LaneId::CUTS)[self.archive.block_count..].to_vec();
        self.archive.block_count += blocks.len();
        for block in blocks {
            for record in &block.records {
                if let Record::Archive(bytes) = record {
                    self.check_archive_record(
                        &block,
                        decode(bytes).expect("an honest leader's record is valid"),
                    );
                }
            }
        }
    }

    fn check_archive_record(&mut self, block: &HashedBlock, record: ArchiveRecord) {
        let allows_gap = matches!(record, ArchiveRecord::StartAfterGap(_));
        let proof = match record {
            ArchiveRecord::Complete(proof) => proof,
            ArchiveRecord::Abandon { lane, start_hash } => {
                let ArchiveHistory { open_versions, complete_versions, .. } = &mut self.archive;
                let is_incomplete =
                    |id: &FileId| id.lane == lane && !complete_versions.contains_key(id);
                let first = open_versions.iter().find(|(id, _)| is_incomplete(id));
                if first.is_some_and(|(_, started)| started.start_hash == start_hash) {
                    open_versions.retain(|id, _| !is_incomplete(id));
                    self.add_count("sim_abandonments", 1);
                }
                return;
            }
            ArchiveRecord::AbandonReplacement { id, start_hash } => {
                let ArchiveHistory { open_versions, complete_versions, .. } = &mut self.archive;
                let started =
                    open_versions.get(&id).filter(|_| complete_versions.contains_key(&id));
                if started.is_some_and(|started| started.start_hash == start_hash) {
                    open_versions.remove(&id);
                    self.add_count("sim_abandoned_replacements", 1);
                }
                return;
            }
            ArchiveRecord::Start(version) | ArchiveRecord::StartAfterGap(version) => {
                let history = &mut self.archive;
                if history.accepts_start(&version, allows_gap) {
                    let (start_height, start_hash) = (block.height(), block.hash());
                    history
                        .open_versions
                        .insert(version.id(), StartedVersion { version, start_height, start_hash });
                }
                return;
            }
        };
        let (registry, membership) = (self.oracle.registry().clone(), block.metadata.membership);
        let open = self.archive.open_versions.get(&proof.id);
        let Some(started) = open.filter(|open| open.is_completed_by(&proof, &registry, membership))
        else {
            return;
        };
        let (version, set) = (
            started.version.clone(),
            &registry.get_replica_sets(LaneId::CUTS)[membership as usize],
        );
        // A signer whose disk has been damaged is one of the tolerated failures.
        let is_holder = |node: &&NodeId| {
            let has_signed = proof.signatures.iter().any(|(signer, _)| signer == *node);
            let is_exempt = self.nodes[node].damaged_at.is_some();
            has_signed && is_exempt || self.read_fragment(**node, &version).is_some()
        };
        assert!(
            set.iter().filter(is_holder).count()
                >= usize::from(version.layout.data_count) + set.len() / 2,
            "P1: {version:?} is complete, and a majority may lack the fragments to reconstruct it"
        );
        self.archive.open_versions.remove(&proof.id);
        self.archive
            .replaced_versions
            .extend(self.archive.complete_versions.insert(proof.id, version));
        self.add_count("sim_complete_versions", 1);
    }

    /// Every full file must be complete, and every member must have its fragments.
    pub(super) fn find_incomplete_archive(&self) -> Option<String> {
        let (options, registry) = (self.layout.archive.as_ref()?, self.oracle.registry());
        if let Some(open) = self.archive.open_versions.values().next() {
            return Some(format!("{open:?} is not complete"));
        }
        let members = registry.get_replicas(LaneId::CUTS);
        for node in members {
            let (status, file_count) =
                (self.get_archive_status(*node), self.archive.complete_versions.len() as u64);
            if !status.is_ready || status.file_count != file_count {
                return Some(format!(
                    "the archive has {file_count} files, and node {node} has {status:?}"
                ));
            }
        }
        let leader = self.find_leader(LaneId::CUTS)?;
        let (store, catalog) = (
            self.nodes[&leader].process.as_ref()?.store.as_ref()?,
            self.get_archive(leader)?.get_catalog(),
        );
        for lane in registry.parameters().lanes().filter(|_| members.len() >= options.min_tier_size)
        {
            let first_height = catalog.get_lane(lane).last_height + 1;
            if store.open_lane(lane).find_archive_file(first_height, options.file_bytes) != Ok(None)
            {
                return Some(format!("lane {lane} has a full file from height {first_height} on"));
            }
        }
        self.archive.complete_versions.values().find_map(|version| {
            let count =
                members.iter().filter_map(|node| self.read_fragment(*node, version)).count();
            let required_count =
                usize::from(version.layout.data_count) + get_failure_tolerance(members.len());
            (count < required_count).then(|| format!("{version:?} has only {count} fragments"))
        })
    }

    /// Requires that the files hold each lane's blocks from height 1 on, and that a random majority
    /// of the members reconstructs each.
    pub(super) fn reconstruct_archive(&mut self) {
        let mut members = self.oracle.registry().get_replicas(LaneId::CUTS).to_vec();
        let mut last_heights = BTreeMap::new();
        for id in Vec::from_iter(self.archive.complete_versions.keys().copied()) {
            let version = self.archive.complete_versions[&id].clone();
            let file = version.file;
            let previous_height = last_heights.insert(file.lane, file.last_height).unwrap_or(0);
            assert_eq!(
                file.first_height,
                previous_height + 1,
                "P1: the archive has a gap before {file:?}"
            );
            members.shuffle(&mut self.random);
            let survivors = &members[get_failure_tolerance(members.len())..];
            let fragments =
                survivors.iter().filter_map(|node| self.read_fragment(*node, &version)).collect();
            let bytes = EncodedFile::reconstruct(&version, &fragments)
                .expect("P1: the fragments are consistent")
                .get_file(&version);
            // The oracle has compared this node's log with the history.
            let store =
                self.nodes[&members[0]].process.as_ref().and_then(|process| process.store.as_ref());
            let log = store.expect("every member runs").open_lane(file.lane);
            let mut result = log.verify_archive_file(&file, bytes.clone());
            // A fetch that began during a fault may still fail. Only deleted blocks are fetched.
            let has_deleted = self.get_deleted_height(members[0], file.lane) > 0;
            let deadline = self.now + if has_deleted { READ_TIMEOUT } else { 0 };
            while matches!(result, Err(StoreError::Fetching | StoreError::Io { .. }))
                && self.now < deadline
            {
                self.run_for(50 * MILLISECOND);
                result = log.verify_archive_file(&file, bytes.clone());
            }
            assert_eq!(result, Ok(()), "P1: {version:?} does not hold the lane's blocks");
            self.add_count("sim_reconstructed_files", 1);
        }
    }
}
