//! Fetches this node's fragments: of each open version, for which it then signs, and of each complete
//! version that it lacks. The second is a repair, which takes at most half of the time.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use veract_protocol::{Hash, Height, LaneId, Signature};
use veract_state_machine::{Instant, TaskKind};

use crate::{
    download::{Download, Downloads, Purpose},
    error::Result,
    fragments::FragmentId,
    inventory::Inventory,
    message::{Body, HeightBounds},
    peers::Peers,
    placement::Holders,
    record::{ArchiveClaim, StartedVersion},
    round::{RETRY_INTERVAL, Round},
    task::TaskResult,
    version::{FileId, PageId, Version},
};

/// Bounds the memory of downloads, each of which may have to reconstruct a file.
const MAX_CONCURRENT_FETCHES: usize = 4;
const MAX_REPORTED_LOSSES: usize = 16;

/// This node's part in an open version.
struct OpenFragment {
    started: StartedVersion,
    id: FragmentId,
    /// Present once the fragment is durable.
    signature: Option<Signature>,
    /// When the fetch or the signature is repeated.
    due_at: Instant,
}

#[derive(Default)]
pub struct Holder {
    open: BTreeMap<FileId, OpenFragment>,
    fetches: BTreeMap<FragmentId, Version>,
    /// The page that is being repaired, and its missing versions. `None` until its check ends.
    repair_page: Option<PageId>,
    repair_queue: Option<VecDeque<Version>>,
    /// The fragment that is being repaired, and since when.
    repair: Option<(FragmentId, Instant)>,
    repair_due_at: Instant,
    /// Whether a repair in `repair_page` has succeeded.
    has_repaired: bool,
    lost_versions: VecDeque<Version>,
}

fn find_own_fragment(round: &Round, version: &Version) -> Option<FragmentId> {
    let holders = Holders::from_registry(&round.registry, version.layout);
    Some(FragmentId::new(version, holders.get_index(round.node_id(), version.number)?))
}

impl Holder {
    pub fn list_lost_versions(&self) -> Vec<(FileId, Hash)> {
        self.lost_versions.iter().map(|lost| (lost.id(), lost.fragments_root)).collect()
    }

    /// Returns the blocks of those versions.
    pub fn list_lost_heights(&self) -> Vec<(LaneId, HeightBounds)> {
        let files = self.lost_versions.iter().map(|lost| lost.file);
        files.map(|file| (file.lane, (file.first_height, file.last_height))).collect()
    }

    /// Lists the open versions that started at or below `height`, of which this node lacks its fragment.
    pub fn list_missing_open_versions(&self, height: Height) -> impl Iterator<Item = &Version> {
        let is_missing = move |open: &&OpenFragment| {
            open.signature.is_none() && open.started.start_height <= height
        };
        self.open.values().filter(is_missing).map(|open| &open.started.version)
    }

    /// Follows the catalog's open versions, fetches their fragments and repeats their signatures.
    pub fn follow_open_versions(&mut self, round: &mut Round) {
        let catalog = round.catalog.clone();
        self.open.retain(|file, open| catalog.open_versions.get(file) == Some(&open.started));
        for (file, started) in &catalog.open_versions {
            if !self.open.contains_key(file)
                && let Some(id) = find_own_fragment(round, &started.version)
            {
                let open =
                    OpenFragment { started: started.clone(), id, signature: None, due_at: 0 };
                self.open.insert(*file, open);
            }
        }
        let mut due =
            Vec::from_iter(self.open.values_mut().filter(|open| round.now >= open.due_at));
        due.sort_by_key(|open| open.started.start_height);
        for open in due {
            if let Some((signature, leader)) = open.signature.zip(round.replica.leader) {
                open.due_at = round.now + RETRY_INTERVAL;
                let claim = ArchiveClaim::Stored(open.id.index);
                round.send(leader, &Body::Signed { id: open.id.file, claim, signature });
            } else if open.signature.is_none() && self.fetches.len() < MAX_CONCURRENT_FETCHES {
                start_fetch(round, &mut self.fetches, open.id, &open.started.version);
            }
        }
    }

    /// Takes the result of a check of `page`.
    pub fn add_missing_versions(&mut self, page: PageId, missing: Vec<Version>) {
        let missing_ids = BTreeSet::from_iter(
            missing.iter().map(|version| (version.id(), version.fragments_root)),
        );
        self.lost_versions.retain(|lost| {
            lost.id().page() != page || missing_ids.contains(&(lost.id(), lost.fragments_root))
        });
        if self.repair_page == Some(page) {
            let queue = self.repair_queue.get_or_insert_with(|| missing.into());
            queue.retain(|version| missing_ids.contains(&(version.id(), version.fragments_root)));
        }
    }

    pub fn start_repair(&mut self, round: &mut Round, inventory: &mut Inventory) {
        if self.repair.is_some() || round.now < self.repair_due_at {
            return;
        }
        if let Some(version) = self.repair_queue.as_mut().and_then(VecDeque::pop_front) {
            if let Some(id) = find_own_fragment(round, &version) {
                self.repair = Some((id, round.now));
                start_fetch(round, &mut self.fetches, id, &version);
            }
        } else if self.repair_queue.is_some() || self.repair_page.is_none() {
            if self.repair_queue.take().is_some() && !std::mem::take(&mut self.has_repaired) {
                self.repair_due_at = round.now + RETRY_INTERVAL;
            }
            self.repair_page = inventory.find_incomplete_page(self.repair_page);
            inventory.mark_changed(self.repair_page);
        }
    }

    pub fn finish_confirmation(
        &mut self,
        round: &mut Round,
        (peers, downloads): (&Peers, &mut Downloads),
        id: FragmentId,
        result: Result<bool>,
    ) {
        if result != Ok(false) {
            return self.finish_storage(round, id, result.map(drop));
        }
        let version = self.fetches[&id].clone();
        let (own_id, sealer, chunks) = (round.node_id(), version.sealer, 0..version.chunk_count());
        let mut download =
            Download::new(round, peers, Purpose::Storage(id), version, chunks, Some(id.index));
        download.sources_mut().retain(|(node, _)| *node != own_id);
        if peers.is_responsive(sealer) {
            download.sources_mut().push_front((sealer, id.index));
        }
        downloads.start(download);
    }

    pub fn finish_download(
        &mut self,
        round: &mut Round,
        peers: &Peers,
        id: FragmentId,
        download: Download,
    ) {
        if download.has_succeeded() {
            let kind = if download.has_target() { TaskKind::Background } else { TaskKind::Coding };
            return round.spawn(kind, move |archive| {
                let version = download.version.clone();
                let put_fragment = |fragment| archive.fragments.put_fragment(&version, &fragment);
                TaskResult::FragmentStored(id, download.into_fragment().and_then(put_fragment))
            });
        }
        if self.repair.is_some_and(|(repaired, _)| repaired == id)
            && download.is_loss_conclusive(round, peers)
        {
            round.archive.unrepairable_files.lock().insert(id.file);
            if !self.lost_versions.contains(&download.version) {
                self.lost_versions.truncate(MAX_REPORTED_LOSSES - 1);
                self.lost_versions.push_front(download.version);
            }
        }
        self.end_fetch(round, id, false);
    }

    pub fn finish_storage(&mut self, round: &mut Round, id: FragmentId, result: Result<()>) {
        if let Err(error) = &result {
            tracing::warn!(?id, %error, "a fragment of the archive cannot be stored");
        }
        self.end_fetch(round, id, result.is_ok());
    }

    fn end_fetch(&mut self, round: &mut Round, id: FragmentId, is_durable: bool) {
        self.fetches.remove(&id);
        if is_durable {
            round.archive.unrepairable_files.lock().remove(&id.file);
        }
        if let Some(open) = self.open.get_mut(&id.file).filter(|open| open.id == id) {
            let digest = open.started.compute_digest(ArchiveClaim::Stored(id.index));
            open.signature = is_durable.then(|| round.archive.identity.sign(digest));
            open.due_at = if is_durable { 0 } else { round.now + RETRY_INTERVAL };
        }
        if let Some((_, started_at)) = self.repair.take_if(|(repaired, _)| *repaired == id) {
            round.count("archive_repaired_fragments", is_durable.into());
            self.has_repaired |= is_durable;
            self.repair_due_at = round.now + (round.now - started_at);
        }
    }
}

/// Looks for the fragment on the disk first, unless its fetch has already begun.
fn start_fetch(
    round: &mut Round,
    fetches: &mut BTreeMap<FragmentId, Version>,
    id: FragmentId,
    version: &Version,
) {
    if fetches.insert(id, version.clone()).is_none() {
        round.spawn(TaskKind::Background, move |archive| {
            TaskResult::FragmentConfirmed(id, archive.fragments.confirm_fragment(id))
        });
    }
}
