//! The only rule that lets a disk go. For each file, the nodes that stay must have just read `k`
//! distinct fragments and some spare ones. Only their answers count, so silence, an unready node and
//! a failed read all make the check wait.
//!
//! A **pass** asks them for every file in turn. It starts on a request, and goes on between requests.

use std::collections::{BTreeMap, BTreeSet};

use veract_protocol::{Height, LaneId, NodeId, NodeRole, SECOND};
use veract_state_machine::{Instant, TaskKind};

use crate::{
    drain_request::{DrainRequest, DrainVerdict},
    error::Result,
    fragment_query::FragmentQuery,
    fragments::FragmentId,
    peers::Peers,
    placement::{Holders, get_failure_tolerance},
    round::{RETRY_INTERVAL, Round, STEP_TIMEOUT},
    task::TaskResult,
    version::{FileId, Layout, Version},
};

/// Bounds the fragments that each holder reads for a query.
const VERSIONS_PER_QUERY: usize = 4;
/// A pass counts until twice the time of its reads and this margin have passed since its start. So one
/// that has waited for a repair or for new versions is repeated.
const PASS_LIFETIME_MARGIN: u64 = 3 * SECOND;

struct Pass {
    started_at: Instant,
    /// The time of the queries that have confirmed a file.
    read_duration: u64,
    /// The complete files of each lane at the start. Later ones are signed by the nodes that stay.
    file_counts: BTreeMap<LaneId, u32>,
    confirmed_count: u64,
    /// The first file that is not confirmed; `None` once all are.
    next_file: Option<FileId>,
    /// Why the last attempt at `next_file` has failed.
    objection: Option<String>,
    /// When the current attempt began, or the next one may.
    attempt_at: Instant,
    query: Option<(FragmentQuery, Vec<Version>)>,
    /// They have missed a query, and are asked again only once an attempt fails.
    silent_nodes: BTreeSet<NodeId>,
    /// They had no report when the last query was sent.
    down_nodes: BTreeSet<NodeId>,
    /// The distinct sets of nodes on which the confirmed files rely.
    holder_sets: BTreeSet<(Layout, Vec<NodeId>)>,
    /// The `Report::disk_epoch` of each node at the first query that it got.
    disk_epochs: BTreeMap<NodeId, u64>,
}

pub struct DrainCheck {
    request: Option<DrainRequest>,
    /// Whether `request` was repeated since the last pass or attempt ended.
    is_requested: bool,
    /// The committed height of the log of cuts once it had the request's last replica set.
    min_height: Option<Height>,
    pass: Option<Pass>,
    is_reading_catalog: bool,
    last_query_id: u64,
}

impl DrainRequest {
    fn check_holders(&self, round: &Round, layout: Layout, nodes: &[NodeId]) -> Result<(), String> {
        let staying = nodes.iter().copied().filter(|node| self.staying_nodes.contains(node));
        let count = Holders::from_registry(&round.registry, layout).count_fragments(staying);
        let (data_count, spare_count) = (usize::from(layout.data_count), self.spare_count);
        if count >= data_count + spare_count {
            return Ok(());
        }
        Err(format!(
            "a file of the archive needs {data_count} fragments and {spare_count} spare ones, and the storage nodes \
             that stay have confirmed {count}; start those that are down, or wait until it is repaired or encoded again"
        ))
    }

    /// Whether a majority of the nodes that stay have all blocks, and delete none without fragments among themselves.
    fn has_full_copies(&self, peers: &Peers) -> bool {
        let confirmations = peers.reports().filter(|(node, report)| {
            self.staying_nodes.contains(node) && report.set_count as usize >= self.set_count
        });
        confirmations.count() > get_failure_tolerance(self.staying_nodes.len())
            && !peers.has_deleted_segments()
    }
}

impl Pass {
    fn new(round: &Round) -> Self {
        let count_files = |lane| (lane, round.catalog.get_lane(lane).complete_count);
        let file_counts = round.catalog.list_pages().map(|page| count_files(page.lane)).collect();
        let (objection, query, silent_nodes, holder_sets, disk_epochs) = Default::default();
        let mut pass = Self {
            started_at: round.now,
            read_duration: 0,
            file_counts,
            confirmed_count: 0,
            next_file: None,
            objection,
            attempt_at: round.now,
            query,
            silent_nodes,
            down_nodes: BTreeSet::new(),
            holder_sets,
            disk_epochs,
        };
        pass.move_to_file(FileId { lane: LaneId(0), number: 0 });
        pass
    }

    /// Makes the first existing file from `first` on the next one.
    fn move_to_file(&mut self, first: FileId) {
        self.next_file = self.file_counts.range(first.lane..).find_map(|(&lane, count)| {
            let number = if lane == first.lane { first.number } else { 0 };
            (number < *count).then_some(FileId { lane, number })
        });
    }

    fn has_expired(&self, now: Instant) -> bool {
        self.next_file.is_none()
            && now >= self.started_at + 2 * self.read_duration + PASS_LIFETIME_MARGIN
    }

    fn fail_attempt(&mut self, now: Instant, objection: String) {
        (self.objection, self.attempt_at) = (Some(objection), now + RETRY_INTERVAL);
        self.silent_nodes.clear();
    }

    fn finish_query(&mut self, round: &mut Round, request: &DrainRequest) {
        let is_finished = |(query, _): &mut (FragmentQuery, _)| {
            query.pending.is_empty() || round.now >= query.sent_at + STEP_TIMEOUT
        };
        let Some((query, versions)) = self.query.take_if(is_finished) else { return };
        self.silent_nodes.extend(&query.pending);
        for version in &versions {
            let holders = Holders::from_registry(&round.registry, version.layout);
            let nodes = query.list_holders(&holders, version);
            let is_given_up = || {
                // A node that is down may have fragments of a file that only seems lost.
                let is_uncertain = !round.archive.is_file_given_up(version);
                let down_nodes = self.down_nodes.iter().filter(|_| is_uncertain);
                let possible = nodes.iter().chain(&self.silent_nodes).chain(down_nodes).copied();
                holders.count_fragments(possible) < version.layout.data_count.into()
                    && round.archive.has_accepted_loss(version)
            };
            match request.check_holders(round, version.layout, &nodes) {
                Ok(()) => _ = self.holder_sets.insert((version.layout, nodes)),
                Err(_) if is_given_up() => {}
                Err(objection) => return self.fail_attempt(round.now, objection),
            }
            round.count("archive_drain_checked_files", 1);
            self.read_duration += round.now - std::mem::replace(&mut self.attempt_at, round.now);
            (self.confirmed_count, self.objection) = (self.confirmed_count + 1, None);
            self.move_to_file(FileId { number: version.number + 1, ..version.id() });
            if self.next_file.is_none_or(|next| next.lane != version.file.lane) {
                return;
            }
        }
    }

    /// Fails unless every file is confirmed, by nodes that still respond and have lost nothing since.
    fn check_result(
        &self,
        round: &Round,
        peers: &Peers,
        request: &DrainRequest,
    ) -> Result<(), String> {
        if self.next_file.is_some() || self.has_expired(round.now) {
            let file_count: u64 = self.file_counts.values().copied().map(u64::from).sum();
            return Err(self.objection.clone().unwrap_or(format!(
                "the storage nodes that stay are reading their fragments, and have confirmed {} of {file_count} files",
                self.confirmed_count
            )));
        }
        let unchanged = peers
            .reports()
            .filter(|(node, report)| self.disk_epochs.get(node) == Some(&report.disk_epoch));
        let unchanged = BTreeSet::from_iter(unchanged.map(|(node, _)| node));
        self.holder_sets.iter().try_for_each(|(layout, nodes)| {
            let ready = BTreeSet::from_iter(peers.list_ready_holders(*layout));
            let is_intact = |node: &NodeId| unchanged.contains(node) || ready.contains(node);
            let intact = Vec::from_iter(nodes.iter().copied().filter(is_intact));
            request.check_holders(round, *layout, &intact)
        })
    }
}

impl DrainCheck {
    /// `seed` differs on every start, so that no answer to an earlier process counts.
    pub fn new(seed: u64) -> Self {
        let (request, is_requested, min_height, pass, is_reading_catalog) = Default::default();
        Self { request, is_requested, min_height, pass, is_reading_catalog, last_query_id: seed }
    }

    /// Serves the latest request, and publishes its verdict. `is_current` is that of the catalog.
    pub fn advance(&mut self, round: &mut Round, peers: &Peers, is_current: bool) {
        if let Some(request) = round.archive.take_drain_request() {
            if self.request.as_ref() != Some(&request) {
                (self.request, self.min_height, self.pass) = (Some(request), None, None);
            }
            self.is_requested = true;
        }
        let Some(request) = self.request.clone() else { return };
        let result = if request.has_full_copies(peers) {
            (self.is_requested, self.pass) = (false, None);
            Ok(())
        } else if is_current && self.has_earlier_files(round, &request) {
            self.advance_pass(round, peers, &request)
        } else {
            Err("the archive's catalog does not reflect the drain yet".to_owned())
        };
        let (expires_at, objection) = (round.now + RETRY_INTERVAL, result.err());
        round.archive.set_drain_verdict(DrainVerdict { request, expires_at, objection });
    }

    /// Whether the catalog has each version that was completed before the request's last replica set.
    fn has_earlier_files(&mut self, round: &Round, request: &DrainRequest) -> bool {
        if round.replica.membership as usize + 1 >= request.set_count {
            let cuts = round.archive.store.open_lane(LaneId::CUTS);
            self.min_height.get_or_insert(cuts.get_committed_height());
        }
        self.min_height.is_some_and(|height| round.catalog.applied_height >= height)
    }

    fn advance_pass(
        &mut self,
        round: &mut Round,
        peers: &Peers,
        request: &DrainRequest,
    ) -> Result<(), String> {
        self.pass.take_if(|pass| pass.has_expired(round.now));
        if self.pass.is_none() && !self.is_requested {
            self.request = None;
            return Err("the last check of the archive has expired".to_owned());
        }
        let pass = self.pass.get_or_insert_with(|| Pass::new(round));
        pass.finish_query(round, request);
        match pass.next_file {
            None => self.is_requested &= pass.has_expired(round.now),
            Some(_) if pass.query.is_some() || self.is_reading_catalog => {}
            Some(_) if round.now < pass.attempt_at => {}
            // Without a request, no file is read again and again.
            Some(_) if pass.objection.is_some() && !std::mem::take(&mut self.is_requested) => {}
            Some(file) => {
                (self.is_reading_catalog, pass.attempt_at) = (true, round.now);
                round.spawn(TaskKind::Background, move |archive| {
                    let rows = archive.get_catalog().read_page(&archive.disk, file.page());
                    TaskResult::DrainVersionsRead(rows.map(|rows| {
                        let rows = rows.into_iter().skip(file.row_index()).take(VERSIONS_PER_QUERY);
                        rows.map(|row| row.version).collect()
                    }))
                });
            }
        }
        pass.check_result(round, peers, request)
    }

    /// Makes the holders read their fragments of `versions`, unless too few respond for the first.
    pub fn start_query(
        &mut self,
        round: &mut Round,
        peers: &Peers,
        versions: Result<Vec<Version>>,
    ) {
        self.is_reading_catalog = false;
        let (Some(request), Some(pass)) = (&self.request, &mut self.pass) else { return };
        let versions = match versions {
            Ok(versions) => versions,
            Err(error) => return pass.fail_attempt(round.now, error.to_string()),
        };
        // The pass may have been replaced, or the catalog may be being rebuilt.
        let Some(first) = versions.first().filter(|first| Some(first.id()) == pass.next_file)
        else {
            return pass.attempt_at = round.now + RETRY_INTERVAL;
        };
        // A file that the drained nodes can still supply is not lost.
        let asks_all = versions.iter().any(|version| round.archive.has_accepted_loss(version));
        let reports = Vec::from_iter(peers.reports().filter(|(node, _)| {
            (asks_all || request.staying_nodes.contains(node)) && !pass.silent_nodes.contains(node)
        }));
        let nodes = Vec::from_iter(reports.iter().map(|(node, _)| *node));
        if let Err(objection) = request.check_holders(round, first.layout, &nodes)
            && !round.archive.has_accepted_loss(first)
        {
            return pass.fail_attempt(round.now, objection);
        }
        let registered = round.registry.nodes().iter().filter(|node| node.can_connect());
        pass.down_nodes = registered
            .filter(|node| node.role == NodeRole::Storage && !peers.is_responsive(node.id))
            .map(|node| node.id)
            .collect();
        for (node, report) in reports {
            pass.disk_epochs.entry(node).or_insert(report.disk_epoch);
        }
        self.last_query_id = self.last_query_id.wrapping_add(1);
        let nodes = BTreeSet::from_iter(nodes);
        let query = FragmentQuery::start(round, self.last_query_id, nodes, &versions);
        pass.query = Some((query, versions));
    }

    pub fn handle_answer(&mut self, from: NodeId, query_id: u64, fragments: &[FragmentId]) {
        if let Some((query, _)) = self.pass.as_mut().and_then(|pass| pass.query.as_mut()) {
            query.handle_answer(from, query_id, fragments);
        }
    }
}
