//! What a node's archive machine shares with its tasks and with the node's other machines.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use parking_lot::{Mutex, RwLock};
use veract_log_store::{ArchiveDisk, ArchiveReader, ArchivedBytes, Store, StoreError};
use veract_protocol::{Error, Height, Identity, LaneId};
use veract_state_machine::Instant;

use crate::{
    catalog::Catalog,
    drain_request::{DrainRequest, DrainVerdict},
    error::ArchiveError,
    fragments::FragmentStore,
    local_copies::LocalCopies,
    message::HeightBounds,
    options::ArchiveOptions,
    read_cache::{CachedFile, ReadCache, ReadLease},
    refill_marker,
    status::ArchiveStatus,
    version::{FileId, Version},
};

const MAX_CACHED_VERSION_COUNT: usize = 4_096;

pub struct Archive {
    pub options: ArchiveOptions,
    pub fragments: FragmentStore,
    pub disk: ArchiveDisk,
    pub(crate) identity: Identity,
    pub(crate) store: Arc<Store>,
    /// Whether this process may start from a base, and discard segments until its refill ends.
    pub(crate) may_discard: bool,
    catalog: RwLock<Arc<Catalog>>,
    status: RwLock<ArchiveStatus>,
    /// The request that the machine has not taken yet.
    drain_request: Mutex<Option<DrainRequest>>,
    drain_verdict: Mutex<Option<DrainVerdict>>,
    pub(crate) read_cache: Arc<ReadCache>,
    pub(crate) local_copies: Arc<LocalCopies>,
    /// The files of which this process's repair has found too few fragments.
    pub(crate) unrepairable_files: Mutex<BTreeSet<FileId>>,
    /// The versions that reads have looked up, by lane and last height.
    versions: Mutex<BTreeMap<(LaneId, Height), Arc<Version>>>,
}

impl Archive {
    /// Also makes it the source of the blocks that `store` has deleted. Blocking.
    pub fn new(identity: Identity, store: Arc<Store>, options: ArchiveOptions) -> Arc<Self> {
        let (disk, catalog) = (store.get_archive_disk(), RwLock::default());
        let fragments = FragmentStore::new(disk.clone());
        let (read_cache, (status, versions)) =
            (ReadCache::new(options.read_cache_bytes).into(), Default::default());
        let archive = Arc::new(Self {
            may_discard: options.delay.is_some() && refill_marker::is_disk_new(&store, &disk),
            local_copies: LocalCopies::new(disk.clone(), &options).into(),
            options,
            fragments,
            disk,
            identity,
            store,
            catalog,
            status,
            drain_request: Mutex::default(),
            drain_verdict: Mutex::default(),
            read_cache,
            unrepairable_files: Mutex::default(),
            versions,
        });
        let has_deleted_segments = !archive.list_deleted_heights().is_empty();
        archive.set_status(ArchiveStatus {
            has_deleted_segments,
            is_refilling: has_deleted_segments || archive.may_discard,
            ..ArchiveStatus::default()
        });
        archive.store.set_archive_reader(Arc::<Self>::downgrade(&archive));
        archive
    }

    /// Whether this process has begun with an empty disk, or continues the refill of one.
    pub fn is_refilling_empty_disk(&self) -> bool {
        self.may_discard && self.status.read().is_refilling
    }

    /// Makes later processes continue the refill of this one. Blocking.
    pub fn begin_refill(&self) -> Result<(), ArchiveError> {
        refill_marker::write_marker(&self.disk)
    }

    pub fn create_lease(&self) -> ReadLease {
        ReadLease::new(self.read_cache.clone())
    }

    /// It is empty until the machine has loaded it.
    pub fn get_catalog(&self) -> Arc<Catalog> {
        self.catalog.read().clone()
    }

    /// Returns the disk from which [`Catalog`] reads its pages.
    pub fn get_disk(&self) -> ArchiveDisk {
        self.disk.clone()
    }

    /// Returns the status as of the machine's last tick.
    pub fn get_status(&self) -> ArchiveStatus {
        self.status.read().clone()
    }

    /// Fails while the archive may need a disk besides those that stay in `request`. It starts or
    /// continues a check that reads their fragments, so the caller repeats it. Does no I/O.
    pub fn check_drain(&self, request: DrainRequest, now: Instant) -> Result<(), Error> {
        *self.drain_request.lock() = Some(request.clone());
        let objection = match &*self.drain_verdict.lock() {
            Some(verdict) if verdict.request == request && now < verdict.expires_at => {
                verdict.objection.clone()
            }
            _ => Some("the check of the archive is starting".to_owned()),
        };
        objection.map_or(Ok(()), |objection| Err(Error::Unavailable(objection)))
    }

    pub(crate) fn take_drain_request(&self) -> Option<DrainRequest> {
        self.drain_request.lock().take()
    }

    pub(crate) fn set_drain_verdict(&self, verdict: DrainVerdict) {
        *self.drain_verdict.lock() = Some(verdict);
    }

    /// Whether a block of `version` is in a segment that an operator has given up. The file may be intact. Does no I/O.
    pub(crate) fn has_accepted_loss(&self, Version { file, .. }: &Version) -> bool {
        let ranges = self.store.open_lane(file.lane).list_lost_ranges();
        ranges
            .iter()
            .any(|lost| *lost.start() <= file.last_height && file.first_height <= *lost.end())
    }

    /// Whether this node is ready without its fragment of `version`. Does no I/O.
    pub(crate) fn is_fragment_exempt(&self, version: &Version) -> bool {
        self.is_file_given_up(version)
            || self.unrepairable_files.lock().contains(&version.id())
                && self.has_accepted_loss(version)
    }

    /// Whether an operator has given up this very file, and some of its blocks are still missing. Does no I/O.
    pub(crate) fn is_file_given_up(&self, Version { file, .. }: &Version) -> bool {
        self.store.open_lane(file.lane).is_file_given_up(file)
    }

    /// Makes the machine give up the deleted blocks of each file that it cannot reconstruct. Does no I/O.
    pub fn accept_loss(&self) {
        let lanes = self.list_deleted_heights().into_keys();
        lanes.for_each(|lane| self.store.open_lane(lane).accept_archive_loss());
    }

    /// Returns the lanes of which this node has deleted segments, each with their heights. Does no I/O.
    pub(crate) fn list_deleted_heights(&self) -> BTreeMap<LaneId, Vec<HeightBounds>> {
        let list_bounds = |lane| {
            let heights = self.store.open_lane(lane).get_deleted_heights();
            (lane, Vec::from_iter(heights.into_iter().map(std::ops::RangeInclusive::into_inner)))
        };
        let lanes = self.store.list_lane_ids().into_iter().map(list_bounds);
        lanes.filter(|(_, bounds)| !bounds.is_empty()).collect()
    }

    pub(crate) fn set_status(&self, status: ArchiveStatus) {
        *self.status.write() = status;
    }

    /// Makes reads look up the versions that are `is_outdated` again.
    pub(crate) fn forget_versions(&self, is_outdated: impl Fn(&Version) -> bool) {
        self.versions.lock().retain(|_, version| !is_outdated(version));
    }

    pub(crate) fn set_catalog(&self, catalog: Arc<Catalog>) {
        *self.catalog.write() = catalog;
    }
}

impl ArchiveReader for Archive {
    fn find_file(
        &self,
        lane: LaneId,
        height: Height,
    ) -> Result<Option<Arc<dyn ArchivedBytes>>, StoreError> {
        let cached =
            self.versions.lock().range((lane, height)..).next().map(|(_, version)| version.clone());
        let version = match cached
            .filter(|version| version.file.lane == lane && version.file.first_height <= height)
        {
            Some(version) => version,
            None => match self.get_catalog().find_version(&self.disk, lane, height) {
                Ok(Some(version)) => {
                    let (version, mut versions) = (Arc::new(version), self.versions.lock());
                    if versions.len() >= MAX_CACHED_VERSION_COUNT {
                        versions.clear();
                    }
                    versions.insert((lane, version.file.last_height), version.clone());
                    version
                }
                Err(ArchiveError::Store(error)) => return Err(error),
                // The scrub finds a damaged page.
                Ok(None) | Err(_) => return Ok(None),
            },
        };
        let (cache, copies) = (self.read_cache.clone(), self.local_copies.clone());
        Ok(Some(Arc::new(CachedFile { version, cache, copies })))
    }
}
