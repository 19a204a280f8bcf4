//! The duties of the cut leader's node: selects files and layouts, and takes each version from its
//! sealing to its completion. Only progress depends on it, and a new leader continues from the catalog.

mod job;

use std::collections::{BTreeMap, BTreeSet};

use veract_log_store::ArchiveFile;
use veract_protocol::{Height, LaneId, NodeId, Signature};
use veract_state_machine::{Instant, TaskKind};

use self::job::{Job, Workers};
use crate::{
    catalog::MAX_OPEN_VERSIONS_PER_LANE,
    error::Result,
    inventory::{Inventory, find_next_page},
    message::SealRequest,
    peers::Peers,
    placement::{needs_new_version, select_layout},
    record::{ArchiveClaim, ArchiveRecord, StartedVersion},
    round::{RETRY_INTERVAL, Round, STEP_TIMEOUT},
    task::TaskResult,
    version::{FileId, Layout, PageId, Version},
};

/// The other half of a lane's open versions is left for those of old files.
const MAX_NEW_FILES_PER_LANE: usize = MAX_OPEN_VERSIONS_PER_LANE / 2;
/// Of all lanes together, so that new files come first.
const MAX_OLD_FILE_JOBS: usize = MAX_OPEN_VERSIONS_PER_LANE / 2;

/// The search for the end of a lane's next file.
enum NextFile {
    Searching,
    /// The blocks after the first height, up to the second and sealed one, fill no file.
    TooSmall(Height, Height),
    FailedAt(Instant),
    /// The file after this height.
    Found(Height, ArchiveFile),
}

#[derive(Default)]
pub struct Coordinator {
    jobs: BTreeMap<FileId, Job>,
    workers: Workers,
    next_files: BTreeMap<LaneId, NextFile>,
    /// Since when some member has been unavailable.
    degraded_since: Option<Instant>,
    /// The last page that was searched for versions to replace.
    searched_page: Option<PageId>,
    /// `Instant::MAX` while that search runs.
    search_due_at: Instant,
    /// For each page, the file whose replacement was started last.
    replaced_numbers: BTreeMap<PageId, u32>,
    abandonment_due_at: Instant,
}

impl Coordinator {
    pub fn handle_sealed(&mut self, round: &Round, from: NodeId, version: Version) {
        if let Some(job) = self.jobs.get_mut(&version.id()) {
            job.handle_sealed(round.now, from, version);
        }
    }

    pub fn handle_seal_failure(&mut self, from: NodeId, id: FileId) {
        if let Some(job) = self.jobs.get_mut(&id) {
            job.failed_sealers.insert(from);
        }
    }

    pub fn handle_signature(
        &mut self,
        round: &Round,
        from: NodeId,
        id: FileId,
        signed: (ArchiveClaim, Signature),
    ) {
        self.follow_catalog(round);
        if self.jobs.get_mut(&id).is_some_and(|job| job.add_signature(round, from, signed)) {
            self.workers.unsigned.remove(&from);
        }
    }

    pub fn advance(&mut self, round: &mut Round, peers: &Peers, inventory: &Inventory) {
        self.follow_catalog(round);
        self.abandon_lost_files(round, peers);
        let layout = self.select_layout(round, peers);
        self.workers.busy = self.jobs.values().flat_map(Job::list_workers).collect();
        self.jobs.retain(|_, job| job.advance(round, &mut self.workers, layout));
        let Some(layout) = layout else { return };
        if round.active_sets()[0].len() >= round.archive.options.min_tier_size {
            let mut lanes = Vec::from_iter(round.registry.parameters().lanes());
            // While sealers are scarce, a busy lane must not take them all.
            lanes.sort_by_key(|lane| round.catalog.list_open_versions(*lane).count());
            lanes.into_iter().for_each(|lane| self.start_next_file(round, lane, layout));
        }
        self.search_old_versions(round, peers, inventory, layout);
    }

    pub fn add_next_file(
        &mut self,
        round: &Round,
        lane: LaneId,
        result: Result<Option<ArchiveFile>>,
        heights: (Height, Height),
    ) {
        let next = match result {
            Ok(Some(file)) => NextFile::Found(heights.0, file),
            Ok(None) => NextFile::TooSmall(heights.0, heights.1),
            Err(error) => {
                tracing::debug!(%lane, %error, "the next file of the archive cannot be selected");
                NextFile::FailedAt(round.now)
            }
        };
        self.next_files.insert(lane, next);
    }

    pub fn add_old_versions(
        &mut self,
        round: &mut Round,
        peers: &Peers,
        result: Result<Vec<Version>>,
    ) {
        let (mut versions, job_count) = (result.unwrap_or_default(), self.jobs.len());
        // The files of a page take turns, so that those which no node can seal do not take all jobs.
        versions.sort_by_key(|version| {
            Some(&version.number) <= self.replaced_numbers.get(&version.id().page())
        });
        let layout = self.select_layout(round, peers);
        for (Version { number, file, .. }, layout) in
            versions.into_iter().zip(layout.iter().cycle())
        {
            let request = SealRequest { number, file, layout: *layout };
            if self.count_old_file_jobs(round) < MAX_OLD_FILE_JOBS
                && !self.jobs.contains_key(&request.id())
                && self.start_job(round, request)
            {
                self.replaced_numbers.insert(request.id().page(), number);
            }
        }
        round.count("archive_replaced_versions", (self.jobs.len() - job_count) as u64);
        self.search_due_at =
            round.now + if self.jobs.len() > job_count { 0 } else { RETRY_INTERVAL / 4 };
    }

    /// Gives each open version a job, and ends the jobs of the versions that are complete.
    fn follow_catalog(&mut self, round: &Round) {
        let open_versions = &round.catalog.open_versions;
        let completed = self
            .jobs
            .extract_if(.., |id, job| job.has_open_version() && !open_versions.contains_key(id));
        self.workers.timeout_doublings =
            self.workers.timeout_doublings.saturating_sub(completed.count() as u32);
        for (id, started) in open_versions {
            let job =
                self.jobs.entry(*id).or_insert_with(|| Job::new(id.number, started.version.file));
            job.follow_version(round.now, started);
        }
    }

    /// Returns `None` while a restart may still explain why a member is unavailable, since a version
    /// keeps its layout for as long as that is not twice too large.
    fn select_layout(&mut self, round: &Round, peers: &Peers) -> Option<Layout> {
        let set = round.active_sets().first()?;
        self.workers.available =
            set.iter().copied().filter(|node| peers.is_available(*node)).collect();
        let is_degraded = self.workers.available.len() < set.len();
        self.degraded_since = is_degraded.then(|| self.degraded_since.unwrap_or(round.now));
        if self.degraded_since.is_some_and(|since| round.now < since + STEP_TIMEOUT) {
            return None;
        }
        let chunk_bytes = round.archive.options.chunk_bytes;
        let select =
            |count| select_layout(&round.registry, round.replica.membership, count, chunk_bytes);
        let signer_count = self.workers.available.difference(&self.workers.unsigned).count();
        select(signer_count).or_else(|| {
            self.workers.unsigned.clear();
            select(self.workers.available.len())
        })
    }

    /// Returns `false` if no node can seal the file now.
    fn start_job(&mut self, round: &mut Round, request: SealRequest) -> bool {
        let mut job = Job::new(request.number, request.file);
        let has_started = job.advance(round, &mut self.workers, Some(request.layout));
        self.jobs.extend(has_started.then_some((request.id(), job)));
        has_started
    }

    /// A file that needs an accepted loss cannot be verified, and no later one is completed before it.
    /// Nor can a new version of a lost file, which would keep its job for ever.
    fn abandon_lost_files(&mut self, round: &mut Round, peers: &Peers) {
        if round.now < self.abandonment_due_at {
            return;
        }
        self.abandonment_due_at = round.now + RETRY_INTERVAL;
        for lane in round.registry.parameters().lanes() {
            if let Some(started) = round.catalog.get_first_incomplete_version(lane)
                && round
                    .archive
                    .store
                    .open_lane(lane)
                    .depends_on_accepted_loss(&started.version.file)
            {
                let start_hash = started.start_hash;
                round.propose(&ArchiveRecord::Abandon { lane, start_hash });
            }
        }
        let catalog = round.catalog.clone();
        for (&id, StartedVersion { version, start_hash, .. }) in &catalog.open_versions {
            let mut losses = peers.reports().flat_map(|(_, report)| &report.lost_versions);
            if id.number < catalog.get_lane(id.lane).complete_count
                && round.archive.store.open_lane(id.lane).lacks_accepted_blocks(&version.file)
                && (round.archive.is_file_given_up(version) || losses.any(|lost| lost.0 == id))
            {
                round.propose(&ArchiveRecord::AbandonReplacement { id, start_hash: *start_hash });
            }
        }
    }

    fn start_next_file(&mut self, round: &mut Round, lane: LaneId, layout: Layout) {
        let files = round.catalog.get_lane(lane);
        let heights = (files.last_height, round.archive.store.open_lane(lane).get_sealed_height());
        if self.jobs.contains_key(&FileId { lane, number: files.file_count })
            || (files.file_count - files.complete_count) as usize >= MAX_NEW_FILES_PER_LANE
        {
            return;
        }
        match self.next_files.get(&lane) {
            Some(NextFile::Found(last, file)) if *last == files.last_height => {
                self.start_job(
                    round,
                    SealRequest { number: files.file_count, file: *file, layout },
                );
                return;
            }
            Some(NextFile::Searching) => return,
            Some(NextFile::TooSmall(last, sealed)) if (*last, *sealed) == heights => return,
            Some(NextFile::FailedAt(time)) if round.now < time + RETRY_INTERVAL => return,
            _ => self.next_files.insert(lane, NextFile::Searching),
        };
        round.spawn(TaskKind::Background, move |archive| {
            let log = archive.store.open_lane(lane);
            let file = log.find_archive_file(files.last_height + 1, archive.options.file_bytes);
            TaskResult::NextFileFound(lane, file.map_err(Into::into), heights)
        });
    }

    fn count_old_file_jobs(&self, round: &Round) -> usize {
        self.jobs
            .keys()
            .filter(|id| id.number < round.catalog.get_lane(id.lane).complete_count)
            .count()
    }

    /// Reads a page with complete versions that are lost, or whose layout no longer fits the tier.
    fn search_old_versions(
        &mut self,
        round: &mut Round,
        peers: &Peers,
        inventory: &Inventory,
        next: Layout,
    ) {
        if round.now < self.search_due_at || self.count_old_file_jobs(round) >= MAX_OLD_FILE_JOBS {
            return;
        }
        let layouts = inventory.totals.keys().copied();
        let layouts = Vec::from_iter(
            layouts.filter(|layout| needs_new_version(&round.registry, *layout, next)),
        );
        let lost = BTreeSet::from_iter(
            peers.reports().flat_map(|(_, report)| report.lost_versions.clone()),
        );
        let lost_pages = lost.iter().map(|(id, _)| id.page());
        let pages = (!layouts.is_empty()).then(|| inventory.list_pages_with(&layouts));
        let page =
            find_next_page(pages.into_iter().flatten().chain(lost_pages), self.searched_page);
        let Some(page) = page else {
            self.search_due_at = round.now + RETRY_INTERVAL;
            return;
        };
        (self.searched_page, self.search_due_at) = (Some(page), Instant::MAX);
        round.spawn(TaskKind::Background, move |archive| {
            let needs_replacement = |version: &Version| {
                layouts.contains(&version.layout)
                    || lost.contains(&(version.id(), version.fragments_root))
            };
            let rows = archive.get_catalog().read_page(&archive.disk, page);
            TaskResult::OldVersionsFound(rows.map(|rows| {
                rows.into_iter().map(|row| row.version).filter(needs_replacement).collect()
            }))
        });
    }
}
