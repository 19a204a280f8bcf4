//! The only rule that deletes anything that another node may count on. This node deletes segments, or fragments of earlier versions,
//! once a complete version of their blocks is older than the delay and **redundant**: in the certified
//! replica set and in every later one, `k + f` members have just answered that they hold distinct, intact fragments.
//!
//! A record's signatures do not show that. The signers may have lost their disks, or left, since.

use std::collections::BTreeSet;

use veract_log_store::ArchiveFile;
use veract_protocol::{Height, LaneId, NodeId, SECOND, Timestamp};
use veract_state_machine::{Instant, TaskKind};

use crate::{
    archive::Archive,
    catalog::{Catalog, CompleteVersion},
    error::Result,
    fragment_query::FragmentQuery,
    fragments::FragmentId,
    inventory::Inventory,
    peers::Peers,
    placement::Holders,
    round::{RETRY_INTERVAL, Round},
    task::{DeletionPlan, TaskResult},
    version::{FileId, PageId, Version},
};

/// A pass over all lanes that deletes nothing is followed by a pause of this fraction of the delay.
const PAUSE_DIVISOR: u64 = 16;
const MAX_PAUSE: u64 = 60 * SECOND;
/// Bounds the fragments that each holder reads for a query. A query names more versions only if one
/// segment needs them.
const VERSIONS_PER_QUERY: usize = 2;
/// Answers count only within this time of their query.
const QUERY_TIMEOUT: u64 = 2 * SECOND;

/// What the next step would delete.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Target {
    Segments(LaneId),
    Fragments(PageId),
}

pub struct Deletion {
    /// The rest of the current pass.
    targets: BTreeSet<Target>,
    has_deleted: bool,
    query: Option<(FragmentQuery, DeletionPlan)>,
    /// Whether a task deletes what an earlier query has allowed.
    pub is_deleting: bool,
    last_query_id: u64,
    /// `Instant::MAX` while a task or query runs.
    due_at: Instant,
}

/// Returns what could be deleted of `target`, if the versions completed by `max_time` are redundant. Blocking.
fn plan_deletion(
    archive: &Archive,
    catalog: &Catalog,
    target: Target,
    max_time: Timestamp,
) -> Result<Option<DeletionPlan>> {
    let page = match target {
        Target::Fragments(page) => page,
        Target::Segments(lane) => return plan_segment_deletion(archive, catalog, lane, max_time),
    };
    let (mut plan, stored) = (DeletionPlan::default(), archive.fragments.list_fragments(page)?);
    for row in
        catalog.read_page(&archive.disk, page)?.into_iter().filter(|row| row.time <= max_time)
    {
        let replaced =
            stored.iter().filter(|stored| catalog.is_replaced_by(&stored.version, &row.version));
        let count = plan.fragments.len();
        plan.fragments.extend(replaced.map(|stored| stored.id()));
        plan.versions.extend((plan.fragments.len() > count).then_some(row.version));
        if plan.versions.len() == VERSIONS_PER_QUERY {
            break;
        }
    }
    Ok((!plan.fragments.is_empty()).then_some(plan))
}

/// Returns the files of the first segments of `lane` that could be deleted. It passes over the segments
/// with a block in a gap, or in a file with an accepted loss, which may never become redundant. Blocking.
fn plan_segment_deletion(
    archive: &Archive,
    catalog: &Catalog,
    lane: LaneId,
    max_time: Timestamp,
) -> Result<Option<DeletionPlan>> {
    let (log, mut first_height) = (archive.store.open_lane(lane), 1);
    while let Some(candidate) = log.find_deletable_heights(first_height..=Height::MAX)
        && let Some(first) = catalog.find_next_version(&archive.disk, lane, *candidate.start())?
    {
        // A segment may continue in the next page.
        let page = first.id().page();
        let pages = [page, PageId { number: page.number + 1, ..page }];
        let rows = [
            catalog.read_page(&archive.disk, pages[0])?,
            catalog.read_page(&archive.disk, pages[1])?,
        ];
        let rows = rows.into_iter().flatten().skip(first.id().row_index());
        let (mut versions, mut heights) = (Vec::new(), None);
        let (mut next_height, mut later_height) = (*candidate.start(), None);
        for CompleteVersion { version, .. } in rows.take_while(|row| row.time <= max_time) {
            if version.file.first_height > next_height {
                later_height = Some(version.file.first_height);
                break;
            } else if archive.has_accepted_loss(&version) {
                later_height = Some(version.file.last_height + 1);
                break;
            }
            heights = log.find_deletable_heights(*candidate.start()..=version.file.last_height);
            next_height = version.file.last_height + 1;
            versions.push(version);
            if heights.is_some() && versions.len() >= VERSIONS_PER_QUERY {
                break;
            }
        }
        match (heights, later_height) {
            (Some(heights), _) => {
                versions.retain(|version| version.file.first_height <= *heights.end());
                return Ok(Some(DeletionPlan { versions, fragments: Vec::new() }));
            }
            (None, Some(height)) => first_height = height,
            (None, None) => break,
        }
    }
    Ok(None)
}

impl Deletion {
    /// `seed` differs on every start, so that no answer to an earlier process counts.
    pub fn new(seed: u64) -> Self {
        Self {
            targets: BTreeSet::new(),
            has_deleted: false,
            query: None,
            is_deleting: false,
            last_query_id: seed,
            due_at: 0,
        }
    }

    /// The catalog must be current, so that it names every version of which this node has a fragment.
    pub fn advance(&mut self, round: &mut Round, inventory: &Inventory) {
        let Some(delay) = round.archive.options.delay else { return };
        if let Some((query, plan)) = self.query.take_if(|(query, _)| {
            query.pending.is_empty() || round.now >= query.sent_at + QUERY_TIMEOUT / 2
        }) {
            self.finish_query(round, &query, plan);
        }
        if round.now < self.due_at {
            return;
        }
        let Some(target) = self.targets.pop_first() else {
            let lanes = round.registry.parameters().lanes().map(Target::Segments);
            self.targets =
                lanes.chain(inventory.list_pages_with_surplus().map(Target::Fragments)).collect();
            let pause = (delay / PAUSE_DIVISOR).clamp(RETRY_INTERVAL, MAX_PAUSE);
            self.due_at = round.now
                + if std::mem::take(&mut self.has_deleted) { RETRY_INTERVAL } else { pause };
            return;
        };
        self.due_at = Instant::MAX;
        let (catalog, max_time) =
            (round.catalog.clone(), round.replica.block_time.saturating_sub(delay));
        round.spawn(TaskKind::Background, move |archive| {
            TaskResult::DeletionPlanned(plan_deletion(archive, &catalog, target, max_time))
        });
    }

    /// Asks the members which fragments of the planned versions they hold. That makes them read the
    /// fragments, so it asks nothing while too few members respond.
    pub fn start_query(
        &mut self,
        round: &mut Round,
        peers: &Peers,
        plan: Result<Option<DeletionPlan>>,
    ) {
        let can_be_redundant = |version: &Version| {
            let holders = Holders::from_registry(&round.registry, version.layout);
            round
                .active_sets()
                .iter()
                .all(|set| holders.is_redundant_in(set, |node| peers.is_responsive(node)))
        };
        let Some(plan) =
            plan.ok().flatten().filter(|plan| plan.versions.iter().any(can_be_redundant))
        else {
            self.due_at = 0;
            return;
        };
        self.last_query_id = self.last_query_id.wrapping_add(1);
        let members = BTreeSet::from_iter(round.active_sets().iter().flatten().copied());
        let query = FragmentQuery::start(round, self.last_query_id, members, &plan.versions);
        self.query = Some((query, plan));
    }

    pub fn handle_answer(&mut self, from: NodeId, query_id: u64, fragments: &[FragmentId]) {
        if let Some((query, _)) = &mut self.query {
            query.handle_answer(from, query_id, fragments);
        }
    }

    pub fn finish_task(&mut self, round: &mut Round, result: Result<(u32, u32)>) {
        (self.due_at, self.is_deleting) = (0, false);
        match result {
            Ok((segment_count, fragment_count)) => {
                round.count("archive_deleted_segments", segment_count.into());
                round.count("archive_deleted_fragments", fragment_count.into());
                self.has_deleted |= segment_count + fragment_count > 0;
            }
            Err(error) => tracing::warn!(%error, "what the archive replaces cannot be deleted"),
        }
    }

    fn finish_query(&mut self, round: &mut Round, query: &FragmentQuery, plan: DeletionPlan) {
        let is_redundant = |version: &&Version| {
            let holders = Holders::from_registry(&round.registry, version.layout);
            let (sets, nodes) = (round.active_sets(), query.list_holders(&holders, version));
            !sets.is_empty()
                && sets.iter().all(|set| holders.is_redundant_in(set, |node| nodes.contains(&node)))
        };
        let DeletionPlan { versions, fragments } = &plan;
        // This process may have been paused since its query.
        self.is_deleting = round.now <= query.sent_at + QUERY_TIMEOUT;
        if !self.is_deleting {
            self.due_at = 0;
        } else if !fragments.is_empty() {
            let files = BTreeSet::from_iter(versions.iter().filter(is_redundant).map(Version::id));
            let fragments =
                Vec::from_iter(fragments.iter().copied().filter(|id| files.contains(&id.file)));
            round.spawn(TaskKind::Background, move |archive| {
                TaskResult::Deleted(
                    fragments.first().map(|id| id.file.page()),
                    delete_fragments(archive, &fragments).map(|count| (0, count)),
                )
            });
        } else {
            let last = versions.iter().take_while(is_redundant).last();
            let ArchiveFile { lane, first_height, .. } = versions[0].file;
            let last_height = last.map_or(0, |last| last.file.last_height);
            round.spawn(TaskKind::Coding, move |archive| {
                let count =
                    archive.store.open_lane(lane).delete_segments(first_height..=last_height);
                TaskResult::Deleted(None, count.map(|count| (count, 0)).map_err(Into::into))
            });
        }
    }
}

/// Deletes `fragments`, which share a page, except those of a version that has been started again. Blocking.
fn delete_fragments(archive: &Archive, fragments: &[FragmentId]) -> Result<u32> {
    let Some(page) = fragments.first().map(|id| id.file.page()) else { return Ok(0) };
    archive.fragments.delete_fragments(page, || {
        let catalog = archive.get_catalog();
        let complete = catalog.read_page(&archive.disk, page)?.into_iter().map(|row| row.version);
        let open = catalog.open_versions.values().map(|open| open.version.clone());
        let needed: BTreeSet<(FileId, _)> =
            complete.chain(open).map(|version| (version.id(), version.fragments_root)).collect();
        Ok(fragments
            .iter()
            .copied()
            .filter(|id| !needed.contains(&(id.file, id.fragments_root)))
            .collect())
    })
}
