//! One storage node's part in the archive. Each field is one duty, and this file routes their events.

use std::{collections::BTreeMap, sync::Arc};

use veract_protocol::{Bytes, LaneId, NodeId, NodeStatus};
use veract_state_machine::{Context, Instant};

use crate::{
    archive::Archive,
    catalog_follower::CatalogFollower,
    coordinator::Coordinator,
    deletion::Deletion,
    download::{Downloads, Purpose},
    drain_check::DrainCheck,
    fetcher::Fetcher,
    holder::Holder,
    inventory::Inventory,
    loss_check::LossCheck,
    message::{Body, Message, Report},
    peers::Peers,
    refill::Refill,
    round::{ReplicaView, Round, TICK_INTERVAL},
    scrub::Scrub,
    sealer::Sealer,
    segment_repair::SegmentRepair,
    server::{PeerRequest, Server},
    status::ArchiveStatus,
    task::{Completion, ResumableTask, TaskResult},
    verifier::Verifier,
    version::{FileId, Version},
    waiters::{Ticket, Waiters},
};

#[allow(clippy::large_enum_variant, reason = "events are few, and short-lived")]
enum Event {
    Message(NodeId, Body),
    Completion(TaskResult),
    Disconnect(NodeId),
}

/// What one round has for the node's other machines.
pub struct Output {
    /// To be added to the log of cuts, if this node still leads it. They may be lost.
    pub records: Vec<Bytes>,
    /// For each waiting machine, the last ticket whose chunks have arrived or failed.
    pub fetched: BTreeMap<LaneId, Ticket>,
}

/// The owner passes events to the `handle_*` methods, and then calls [`Self::flush`]. It also calls
/// `flush` when [`Self::get_deadline`] has passed.
pub struct ArchiveMachine {
    archive: Arc<Archive>,
    events: Vec<Event>,
    follower: CatalogFollower,
    inventory: Inventory,
    peers: Peers,
    downloads: Downloads,
    server: Server,
    fetcher: Fetcher,
    suspended_tasks: Waiters<ResumableTask>,
    segment_repair: SegmentRepair,
    loss_check: LossCheck,
    refill: Refill,
    deletion: Deletion,
    drain_check: DrainCheck,
    holder: Holder,
    scrub: Scrub,
    sealer: Sealer,
    verifier: Verifier,
    /// Present while this node leads the log of cuts.
    coordinator: Option<Coordinator>,
    /// Whether every page has been checked since the catalog became current.
    has_inventory: bool,
    /// The number of replica sets under which the pages were checked.
    set_count: usize,
    /// That number when no deletion last ran.
    deletion_set_count: usize,
    seed: u64,
    next_tick: Instant,
}

impl ArchiveMachine {
    /// `seed` must differ on every start.
    pub fn new(archive: Arc<Archive>, seed: u64) -> Self {
        let (events, follower, inventory, peers, holder) = Default::default();
        let (sealer, verifier, fetcher, suspended_tasks, segment_repair) = Default::default();
        Self {
            archive,
            events,
            follower,
            inventory,
            peers,
            downloads: Downloads::new(seed),
            server: Server::new(),
            fetcher,
            suspended_tasks,
            segment_repair,
            loss_check: LossCheck::default(),
            refill: Refill::default(),
            deletion: Deletion::new(seed),
            // Both number their queries from their seeds.
            drain_check: DrainCheck::new(seed ^ (1 << 63)),
            holder,
            scrub: Scrub::new(seed),
            sealer,
            verifier,
            coordinator: None,
            has_inventory: false,
            set_count: 0,
            deletion_set_count: 0,
            seed,
            next_tick: 0,
        }
    }

    /// `from` is a storage node.
    pub fn handle_message(&mut self, from: NodeId, Message(body): Message) {
        self.events.push(Event::Message(from, body));
    }

    pub fn handle_completion(&mut self, Completion(result): Completion) {
        self.events.push(Event::Completion(result));
    }

    pub fn handle_disconnect(&mut self, node: NodeId) {
        self.events.push(Event::Disconnect(node));
    }

    /// Has `ticket` returned to `machine` once the chunks that reads have requested so far are fetched.
    pub fn await_fetches(&mut self, machine: LaneId, ticket: Ticket) {
        self.fetcher.add_waiter(machine, ticket);
    }

    pub fn get_deadline(&self) -> Instant {
        self.next_tick
    }

    pub fn flush<C: From<Completion>>(
        &mut self,
        context: &mut Context<C>,
        replica: ReplicaView,
    ) -> Output {
        let round = &mut Round::new(context, self.archive.clone(), replica);
        let mut is_coordination_due = round.now >= self.next_tick;
        for event in std::mem::take(&mut self.events) {
            is_coordination_due |= !matches!(
                event,
                Event::Message(_, Body::Report(_) | Body::ReadChunks { .. } | Body::Chunks { .. })
                    | Event::Completion(TaskResult::Answered(..) | TaskResult::ChunksDecoded(..))
            );
            match event {
                Event::Message(from, body) => self.route_message(round, from, body),
                Event::Completion(result) => self.route_result(round, result),
                Event::Disconnect(node) => {
                    self.peers.remove_peer(node);
                    self.downloads.handle_disconnect(node);
                }
            }
        }
        if is_coordination_due {
            self.run_duties(round);
        }
        if round.now >= self.next_tick {
            self.next_tick = round.now + TICK_INTERVAL;
            self.run_tick(round);
        }
        self.server.start_reads(round);
        self.advance_downloads(round);
        self.loss_check.advance(round);
        while self.fetcher.can_start_download() {
            self.advance_downloads(round);
        }
        let mut fetched = self.fetcher.take_due_waiters();
        if let Some(ticket) = fetched.remove(&LaneId::ARCHIVE) {
            self.suspended_tasks
                .take_items(ticket)
                .into_iter()
                .for_each(|task| round.resume_task(task));
        }
        Output { records: round.finish(context), fetched }
    }

    fn advance_downloads(&mut self, round: &mut Round) {
        self.fetcher.start_downloads(round, &self.peers, &mut self.downloads);
        for download in self.downloads.advance(round) {
            match download.purpose {
                Purpose::Storage(id) => {
                    self.holder.finish_download(round, &self.peers, id, download)
                }
                Purpose::Verification => self.verifier.finish_download(round, download),
                Purpose::LossCheck => {
                    self.loss_check.finish_download(round, &self.peers, &download)
                }
                Purpose::Read(number) => self.fetcher.finish_download(round, number, download),
                Purpose::LocalCopy(number) => self.fetcher.decode_copy(round, number, download),
            }
        }
    }

    fn route_message(&mut self, round: &mut Round, from: NodeId, body: Body) {
        match (body, &mut self.coordinator) {
            (Body::Report(report), _) => self.peers.handle_report(round, from, report),
            (Body::Seal(request), _) => self.sealer.handle_request(round, from, request),
            (Body::Verify { id, holders }, _) => self.verifier.handle_request(
                round,
                (&self.peers, &mut self.downloads),
                from,
                id,
                &holders,
            ),
            (Body::ReadChunks { request_id, fragment, chunks, accepts_unstored }, _) => {
                match accepts_unstored
                    .then(|| self.sealer.read_chunks(fragment, chunks.clone()))
                    .flatten()
                {
                    Some(chunks) => {
                        round.send(from, &Body::Chunks { request_id, chunks: Some(chunks) })
                    }
                    None => self.server.queue_request(
                        from,
                        PeerRequest::ReadChunks {
                            request_id,
                            fragment,
                            chunks,
                            needs_intact_fragment: !accepts_unstored,
                        },
                    ),
                }
            }
            (Body::Chunks { request_id, chunks }, _) => {
                self.downloads.handle_answer(round, from, request_id, chunks)
            }
            (Body::ReadFailed { request_id }, _) => self.downloads.handle_failure(from, request_id),
            (Body::ListFragments { query_id, versions }, _) => {
                self.server.queue_request(from, PeerRequest::ListFragments { query_id, versions })
            }
            (Body::Fragments { query_id, fragments }, _) => {
                self.deletion.handle_answer(from, query_id, &fragments);
                self.drain_check.handle_answer(from, query_id, &fragments);
            }
            (Body::Sealed(version), Some(coordinator)) => {
                coordinator.handle_sealed(round, from, version)
            }
            (Body::Signed { id, claim, signature }, Some(coordinator)) => {
                coordinator.handle_signature(round, from, id, (claim, signature))
            }
            (Body::SealFailed(id), Some(coordinator)) => coordinator.handle_seal_failure(from, id),
            (Body::Sealed(_) | Body::SealFailed(_) | Body::Signed { .. }, None) => {}
        }
    }

    fn route_result(&mut self, round: &mut Round, result: TaskResult) {
        match (result, &mut self.coordinator) {
            (TaskResult::CatalogUpdated(result), _) => {
                self.inventory.mark_changed(self.follower.finish_update(round, result))
            }
            (TaskResult::PagesChecked(checks), _) => {
                for (page, check) in self.inventory.finish_check(round, checks) {
                    match check {
                        Ok(missing) => self.holder.add_missing_versions(page, missing),
                        Err(error) => self.follower.handle_error(round, &error),
                    }
                }
            }
            (TaskResult::FragmentConfirmed(id, result), _) => {
                self.holder.finish_confirmation(
                    round,
                    (&self.peers, &mut self.downloads),
                    id,
                    result,
                );
            }
            (TaskResult::FragmentStored(id, result), _) => {
                self.inventory.mark_changed([id.file.page()]);
                self.holder.finish_storage(round, id, result);
            }
            (TaskResult::Scrubbed { byte_count, ends_page, is_damaged }, _) => self
                .scrub
                .finish_task(round, &mut self.inventory, byte_count, (ends_page, is_damaged)),
            (TaskResult::Answered(requester, answer, absent_file), _) => {
                let is_known =
                    |file: &FileId| file.number < round.catalog.get_lane(file.lane).complete_count;
                // The read may have found damage.
                self.inventory.mark_changed(absent_file.filter(is_known).map(|file| file.page()));
                self.server.finish_read(round, requester, &answer);
            }
            (TaskResult::ChunksDecoded(number, bytes), _) => {
                self.fetcher.finish_run(round, number, Ok(bytes))
            }
            (TaskResult::CopyDecoded(number, bytes), _) => {
                self.fetcher.finish_copy(round, number, Some(bytes))
            }
            (TaskResult::CopyWritten(Ok(())), _) => {}
            (TaskResult::CopyWritten(Err(error)), _) => {
                tracing::warn!(%error, "cannot write the local copy of a file of the archive")
            }
            (TaskResult::SegmentRepaired(result, next_height), _) => {
                self.segment_repair.finish_task(round, result, next_height)
            }
            (TaskResult::DeletionPlanned(plan), _) => {
                self.deletion.start_query(round, &self.peers, plan)
            }
            (TaskResult::DrainVersionsRead(versions), _) => {
                self.drain_check.start_query(round, &self.peers, versions)
            }
            (TaskResult::Deleted(page, result), _) => {
                self.inventory.mark_changed(page);
                self.deletion.finish_task(round, result);
            }
            (TaskResult::Discarded(result), _) => {
                if self.refill.finish_discard(round, result) {
                    self.inventory.mark_changed(round.catalog.list_pages());
                }
            }
            (TaskResult::RefillEnded(result), _) => self.refill.finish_refill(round, result),
            (TaskResult::LossVersionFound(lane, version), _) => self.loss_check.start_download(
                round,
                (&self.peers, &mut self.downloads),
                lane,
                version,
                self.follower.has_accepted_loss,
            ),
            (TaskResult::LossRecorded(lane, result), _) => {
                self.loss_check.finish_task(round, lane, result);
                self.inventory
                    .mark_changed(round.catalog.list_pages().filter(|page| page.lane == lane));
            }
            (TaskResult::Suspended(task), _) => {
                self.fetcher.add_waiter(LaneId::ARCHIVE, self.suspended_tasks.add_item(task))
            }
            (TaskResult::Sealed(result), _) => self.sealer.finish_task(round, result),
            (TaskResult::Verified(result), _) => self.verifier.finish_task(round, result),
            (TaskResult::NextFileFound(lane, result, heights), Some(coordinator)) => {
                coordinator.add_next_file(round, lane, result, heights)
            }
            (TaskResult::OldVersionsFound(result), Some(coordinator)) => {
                coordinator.add_old_versions(round, &self.peers, result)
            }
            (TaskResult::NextFileFound(..) | TaskResult::OldVersionsFound(_), None) => {}
        }
    }

    fn run_duties(&mut self, round: &mut Round) {
        self.follower.start_update(round);
        let set_count = round.registry.get_replica_sets(LaneId::CUTS).len();
        if std::mem::replace(&mut self.set_count, set_count) != set_count {
            self.inventory.mark_changed(round.catalog.list_pages());
        }
        let is_current = self.follower.is_current(round) && !round.active_sets().is_empty();
        self.has_inventory = is_current && (self.has_inventory || self.inventory.is_checked());
        if is_current && round.is_member() {
            self.holder.follow_open_versions(round);
            if self.has_inventory {
                self.holder.start_repair(round, &mut self.inventory);
            }
        }
        if self.has_inventory && self.refill.is_complete() {
            self.deletion.advance(round, &self.inventory);
        }
        if !self.deletion.is_deleting {
            self.deletion_set_count = set_count;
        }
        self.drain_check.advance(round, &self.peers, is_current);
        self.segment_repair.start_task(round);
        self.inventory.start_check(round);
        if is_current && round.replica.leader == Some(round.node_id()) {
            self.coordinator.get_or_insert_default().advance(round, &self.peers, &self.inventory);
        } else {
            self.coordinator = None;
        }
    }

    fn run_tick(&mut self, round: &mut Round) {
        self.sealer.drop_expired_version(round);
        self.scrub.start_task(round);
        let incomplete =
            self.inventory.totals.iter().filter(|(_, counts)| counts.missing_count > 0);
        // A node that has given up its deleted blocks still depends on the files that are intact. After a loss
        // in the log of cuts no catalog names those.
        let has_lost_blocks =
            |lane| !self.archive.store.open_lane(lane).list_lost_ranges().is_empty();
        let lacks_blocks = round.registry.parameters().lanes().any(has_lost_blocks)
            && !self.follower.has_accepted_loss;
        let report = Report {
            deleted_heights: self.archive.list_deleted_heights(),
            is_available: self.follower.is_current(round) && !self.archive.store.is_full(),
            catalog_position: (round.registry.recovery_epoch(), round.catalog.applied_height),
            incomplete_layouts: self
                .has_inventory
                .then(|| incomplete.map(|(layout, _)| *layout).collect()),
            lost_versions: self.holder.list_lost_versions(),
            lost_heights: self.holder.list_lost_heights(),
            is_empty: round.archive.may_discard
                && !self.refill.is_complete()
                && self.inventory.stored_bytes == 0,
            disk_epoch: self.seed.wrapping_add(self.inventory.loss_count),
            set_count: if round.replica.is_current && !lacks_blocks {
                self.deletion_set_count as u32
            } else {
                0
            },
        };
        self.peers.exchange_reports(round, report);
        let has_open_fragments = self.has_open_fragments(|_| true);
        let is_ready = self.has_inventory
            && has_open_fragments
            && self.inventory.count_missing_fragments() == 0;
        let is_ready = is_ready || self.follower.has_accepted_loss;
        if self.archive.options.is_enabled(&round.registry) {
            self.refill.advance(round, &self.peers, self.is_refilled(round));
        }
        self.archive.set_status(self.build_status(round, is_ready));
    }

    /// Whether this node has each fragment of the matching files for which an earlier process may have signed.
    fn has_open_fragments(&self, is_match: impl Fn(FileId) -> bool) -> bool {
        let is_needed =
            |version: &Version| is_match(version.id()) && !self.archive.is_fragment_exempt(version);
        let has_all = |height| !self.holder.list_missing_open_versions(height).any(is_needed);
        self.follower.gate_height.is_some_and(has_all)
    }

    /// Whether this node has its fragment of each file with blocks that it has deleted, or has to hold none.
    /// It also needs those of a file's later versions, which its earlier signature may complete.
    fn is_refilled(&self, round: &Round) -> bool {
        let Self { inventory, .. } = self;
        let node = round.registry.get_node(round.node_id());
        let is_complete =
            |file: FileId| file.number < round.catalog.get_lane(file.lane).complete_count;
        self.has_inventory
            && inventory.is_checked()
            && !inventory.lacks_deleted_files()
            && self.has_open_fragments(is_complete)
            || self.follower.has_accepted_loss && self.archive.list_deleted_heights().is_empty()
            || node.is_ok_and(|node| node.status >= NodeStatus::Draining)
    }

    fn build_status(&self, round: &Round, is_ready: bool) -> ArchiveStatus {
        let Self { inventory, peers, .. } = self;
        let options = &round.archive.options;
        let count_pending_files = |lane| {
            let log = round.archive.store.open_lane(lane);
            log.estimate_sealed_bytes(round.catalog.get_lane(lane).complete_height)
                / options.file_bytes as u64
        };
        let is_growing = round.registry.get_replicas(LaneId::CUTS).len() >= options.min_tier_size;
        let lanes = round.registry.parameters().lanes().filter(|_| is_growing);
        let count_spare = |layout: &_| peers.count_spare_fragments(&round.registry, *layout);
        // The nodes that have given up a file count no fragment of it as missing.
        let has_lost_file = peers.has_lost_deleted_file();
        ArchiveStatus {
            is_ready,
            is_refilling: !self.refill.is_complete()
                && (self.archive.may_discard || !self.archive.list_deleted_heights().is_empty()),
            file_count: round.catalog.count_complete_files(),
            open_version_count: round.catalog.open_versions.len() as u64,
            pending_file_count: lanes.map(count_pending_files).sum(),
            missing_fragment_count: inventory.count_missing_fragments(),
            fragment_bytes: inventory.stored_bytes,
            has_deleted_segments: peers.has_deleted_segments(),
            has_inventory: self.has_inventory,
            may_be_readable: !has_lost_file
                && !inventory.totals.is_empty()
                && (inventory.totals.keys())
                    .all(|layout| peers.may_be_readable(&round.registry, *layout)),
            spare_fragment_count: (inventory.totals.keys().map(count_spare))
                .chain(has_lost_file.then_some(-1))
                .min(),
        }
    }
}
