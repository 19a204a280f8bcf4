//! Compares the catalog with this node's fragments, a few pages at a time. A start trusts no earlier
//! result, because a volume may have been lost or rolled back since.

use std::collections::{BTreeMap, BTreeSet};

use veract_protocol::Registry;
use veract_state_machine::{Instant, TaskKind};

use crate::{
    archive::Archive,
    catalog::Catalog,
    error::Result,
    fragments::{FragmentId, StoredFragment},
    placement::Holders,
    round::{RETRY_INTERVAL, Round},
    task::{FileCounts, PageCheck, TaskResult},
    version::{Layout, PageId, Version},
};

const MAX_PAGES_PER_TASK: usize = 16;

/// The result of a page's last check. It takes about a byte of memory per file.
struct PageSummary {
    counts: Box<[(Layout, FileCounts)]>,
    stored_bytes: u64,
}

impl PageSummary {
    fn count_held_fragments(&self) -> u64 {
        self.counts.iter().map(|(_, counts)| counts.file_count - counts.missing_count).sum()
    }
}

#[derive(Default)]
pub struct Inventory {
    pages: BTreeMap<PageId, PageSummary>,
    /// The pages that have changed since their last check began.
    unchecked: BTreeSet<PageId>,
    /// The pages with missing fragments.
    incomplete: BTreeSet<PageId>,
    /// Those of them with a file of which this node has neither its fragment nor all blocks.
    unreplicated: BTreeSet<PageId>,
    /// The pages with fragments that a complete version replaces.
    surplus: BTreeSet<PageId>,
    /// The sums over `pages`.
    pub totals: BTreeMap<Layout, FileCounts>,
    pub stored_bytes: u64,
    /// The checks that have found fewer fragments than the previous one of their page.
    pub loss_count: u64,
    is_checking: bool,
    retry_at: Instant,
}

/// Blocking.
fn check_page(
    archive: &Archive,
    catalog: &Catalog,
    registry: &Registry,
    page: PageId,
) -> Result<PageCheck> {
    let (rows, stored) =
        (catalog.read_page(&archive.disk, page)?, archive.fragments.list_fragments(page)?);
    let stored_ids = BTreeSet::from_iter(stored.iter().map(StoredFragment::id));
    let stored_bytes = stored.iter().map(StoredFragment::stored_bytes).sum();
    let (mut check, mut holders) =
        (PageCheck { stored_bytes, ..PageCheck::default() }, BTreeMap::new());
    let deleted_heights = archive.store.open_lane(page.lane).get_deleted_heights();
    for version in rows.into_iter().map(|row| row.version) {
        let layout = version.layout;
        let holders =
            holders.entry(layout).or_insert_with(|| Holders::from_registry(registry, layout));
        let index = holders.get_index(archive.identity.node_id, version.number);
        let counts = check.counts.entry(layout).or_default();
        counts.file_count += 1;
        check.has_surplus |=
            stored.iter().any(|row| catalog.is_replaced_by(&row.version, &version));
        if index.is_some_and(|index| !stored_ids.contains(&FragmentId::new(&version, index))) {
            // Nothing waits for a file that is given up, but its repair is still tried.
            counts.missing_count += u64::from(!archive.is_fragment_exempt(&version));
            check.lacks_deleted_file |=
                deleted_heights.overlaps(&(version.file.first_height..=version.file.last_height));
            check.missing.push(version);
        }
    }
    Ok(check)
}

/// Returns the first of `pages` after `previous`, in a cycle.
pub fn find_next_page(
    pages: impl Iterator<Item = PageId>,
    previous: Option<PageId>,
) -> Option<PageId> {
    pages.min_by_key(|page| (Some(*page) <= previous, *page))
}

fn set_membership(pages: &mut BTreeSet<PageId>, page: PageId, is_member: bool) {
    _ = if is_member { pages.insert(page) } else { pages.remove(&page) };
}

impl Inventory {
    /// Whether this node lacks its fragment of a file with blocks that it has deleted.
    pub fn lacks_deleted_files(&self) -> bool {
        !self.unreplicated.is_empty()
    }

    pub fn mark_changed(&mut self, pages: impl IntoIterator<Item = PageId>) {
        self.unchecked.extend(pages);
    }

    /// Whether the totals reflect every change so far.
    pub fn is_checked(&self) -> bool {
        self.unchecked.is_empty() && !self.is_checking
    }

    pub fn count_missing_fragments(&self) -> u64 {
        self.totals.values().map(|counts| counts.missing_count).sum()
    }

    pub fn find_incomplete_page(&self, previous: Option<PageId>) -> Option<PageId> {
        let later = previous
            .and_then(|previous| self.incomplete.range(previous..).find(|page| **page > previous));
        later.or(self.incomplete.first()).copied()
    }

    /// Iterates over the pages that have a file in one of `layouts`.
    pub fn list_pages_with(&self, layouts: &[Layout]) -> impl Iterator<Item = PageId> {
        let has_layout = |summary: &PageSummary| {
            summary.counts.iter().any(|(layout, _)| layouts.contains(layout))
        };
        self.pages.iter().filter(move |(_, summary)| has_layout(summary)).map(|(page, _)| *page)
    }

    pub fn list_pages_with_surplus(&self) -> impl Iterator<Item = PageId> {
        self.surplus.iter().copied()
    }

    pub fn start_check(&mut self, round: &mut Round) {
        if self.is_checking || self.unchecked.is_empty() || round.now < self.retry_at {
            return;
        }
        self.is_checking = true;
        let pages = std::iter::from_fn(|| self.unchecked.pop_last()).take(MAX_PAGES_PER_TASK);
        let (pages, catalog) = (Vec::from_iter(pages), round.catalog.clone());
        let registry = round.registry.clone();
        round.spawn(TaskKind::Background, move |archive| {
            let check = |page| (page, check_page(archive, &catalog, &registry, page));
            TaskResult::PagesChecked(pages.into_iter().map(check).collect())
        });
    }

    /// Returns the missing versions of each checked page. A page that has failed is checked again.
    pub fn finish_check(
        &mut self,
        round: &Round,
        checks: Vec<(PageId, Result<PageCheck>)>,
    ) -> Vec<(PageId, Result<Vec<Version>>)> {
        self.is_checking = false;
        let mut record_check = |page, check: Result<PageCheck>| {
            let PageCheck { counts, stored_bytes, has_surplus, lacks_deleted_file, missing } =
                check.inspect_err(|_| {
                    self.unchecked.insert(page);
                    self.retry_at = round.now + RETRY_INTERVAL;
                })?;
            self.replace_summary(
                page,
                PageSummary { counts: counts.into_iter().collect(), stored_bytes },
            );
            set_membership(&mut self.incomplete, page, !missing.is_empty());
            set_membership(&mut self.surplus, page, has_surplus);
            set_membership(&mut self.unreplicated, page, lacks_deleted_file);
            Ok(missing)
        };
        checks.into_iter().map(|(page, check)| (page, record_check(page, check))).collect()
    }

    fn replace_summary(&mut self, page: PageId, summary: PageSummary) {
        for (layout, counts) in &summary.counts {
            let total = self.totals.entry(*layout).or_default();
            total.file_count += counts.file_count;
            total.missing_count += counts.missing_count;
        }
        self.stored_bytes += summary.stored_bytes;
        let held_count = summary.count_held_fragments();
        let Some(previous) = self.pages.insert(page, summary) else { return };
        self.loss_count += u64::from(held_count < previous.count_held_fragments());
        for (layout, counts) in previous.counts {
            let total = self.totals.get_mut(&layout).expect("the totals include every page");
            total.file_count -= counts.file_count;
            total.missing_count -= counts.missing_count;
        }
        self.totals.retain(|_, total| total.file_count > 0);
        self.stored_bytes -= previous.stored_bytes;
    }
}
