//! Keeps the catalog up to date with the committed blocks of the log of cuts.

use std::sync::Arc;

use veract_protocol::{Height, LaneId};
use veract_state_machine::{Instant, TaskKind};

use crate::{
    catalog::{Catalog, CatalogUpdate},
    error::{ArchiveError, Result},
    round::{RETRY_INTERVAL, Round, TICK_INTERVAL},
    task::TaskResult,
    version::PageId,
};

/// Where the next update starts.
#[derive(Clone, Copy, Default, PartialEq)]
enum Origin {
    #[default]
    Disk,
    Memory,
    /// A page is damaged.
    Empty,
}

#[derive(Default)]
pub struct CatalogFollower {
    origin: Origin,
    is_updating: bool,
    /// Whether damage has been found since the running update began.
    is_update_stale: bool,
    due_at: Instant,
    /// The committed height when the replica was first current. No earlier process of this node has
    /// signed for a later version.
    pub gate_height: Option<Height>,
    /// Whether the update fails because an operator has given up a segment of the log of cuts.
    pub has_accepted_loss: bool,
}

impl CatalogFollower {
    /// Whether the catalog is at most seconds behind the leader's.
    pub fn is_current(&self, round: &Round) -> bool {
        round.replica.is_current
            && self.origin == Origin::Memory
            && self.gate_height.is_some_and(|height| round.catalog.applied_height >= height)
    }

    pub fn start_update(&mut self, round: &mut Round) {
        let committed_height = round.archive.store.open_lane(LaneId::CUTS).get_committed_height();
        self.gate_height = self.gate_height.filter(|_| round.replica.is_current);
        if round.replica.is_current {
            self.gate_height.get_or_insert(committed_height);
        }
        let is_behind =
            self.origin != Origin::Memory || round.catalog.applied_height < committed_height;
        if self.is_updating || !is_behind || round.now < self.due_at {
            return;
        }
        (self.is_updating, self.is_update_stale) = (true, false);
        let (origin, current, registry) =
            (self.origin, round.catalog.clone(), round.registry.clone());
        round.spawn(TaskKind::Background, move |archive| {
            let catalog = match origin {
                Origin::Disk => Catalog::load(&archive.store).map(Arc::new),
                Origin::Memory => Ok(current),
                Origin::Empty => Catalog::reset(&archive.disk).map(Arc::new),
            };
            TaskResult::CatalogUpdated(
                catalog.and_then(|catalog| catalog.update(&archive.store, &registry)),
            )
        });
    }

    /// Publishes the new catalog, and returns the pages that have changed.
    pub fn finish_update(
        &mut self,
        round: &mut Round,
        result: Result<CatalogUpdate>,
    ) -> Vec<PageId> {
        self.is_updating = false;
        let cuts = round.archive.store.open_lane(LaneId::CUTS);
        self.has_accepted_loss =
            matches!(&result, Err(ArchiveError::Store(error)) if cuts.is_accepted_loss(error));
        let update = match result {
            Ok(_) if self.is_update_stale => return Vec::new(),
            Ok(update) => update,
            Err(error) => {
                self.due_at = round.now + RETRY_INTERVAL;
                self.handle_error(round, &error);
                return Vec::new();
            }
        };
        let has_advanced = update.catalog.applied_height > round.catalog.applied_height;
        self.due_at =
            round.now + if update.is_current || !has_advanced { TICK_INTERVAL } else { 0 };
        round.count("archive_ignored_records", update.ignored_count);
        round.catalog = update.catalog.into();
        round.archive.set_catalog(round.catalog.clone());
        if !update.pages.is_empty() {
            round
                .archive
                .forget_versions(|version| update.pages.contains_key(&version.id().page()));
        }
        match std::mem::replace(&mut self.origin, Origin::Memory) {
            Origin::Memory => update.pages.into_keys().collect(),
            Origin::Disk | Origin::Empty => round.catalog.list_pages().collect(),
        }
    }

    /// Rebuilds the catalog if `error` shows that it is damaged.
    pub fn handle_error(&mut self, round: &mut Round, error: &ArchiveError) {
        if !matches!(error, ArchiveError::DamagedCatalog { .. }) {
            return tracing::debug!(%error, "the catalog of the archive cannot be updated");
        }
        if self.origin != Origin::Empty {
            tracing::warn!(%error, "rebuilding the catalog from the log of cuts");
            round.count("archive_catalog_rebuilds", 1);
            round.archive.disk.record_damage();
            (self.origin, self.is_update_stale, self.gate_height) = (Origin::Empty, true, None);
        }
    }
}
