//! The attempts to give one file a complete version.

use std::collections::{BTreeMap, BTreeSet};

use veract_log_store::ArchiveFile;
use veract_protocol::{NodeId, NodeRole, Signature};
use veract_state_machine::Instant;

use crate::{
    message::{Body, SealRequest},
    placement::{Holders, get_failure_tolerance},
    record::{ArchiveClaim, ArchiveRecord, CompletionProof, StartedVersion},
    round::{RETRY_INTERVAL, Round, STEP_TIMEOUT},
    version::{Layout, Version},
};

const MAX_TIMEOUT_DOUBLINGS: u32 = 6;

/// The members that can seal and verify. They take turns.
#[derive(Default)]
pub struct Workers {
    pub available: BTreeSet<NodeId>,
    /// The nodes that have sealed or verify a version of some job.
    pub busy: BTreeSet<NodeId>,
    /// The members that have not signed since a version timed out without them. A node can report
    /// that it is available and still fail to store anything.
    pub unsigned: BTreeSet<NodeId>,
    /// A timeout adds one to those of its own step, and each complete version takes one away.
    pub timeout_doublings: u32,
    last_selected: Option<NodeId>,
}

impl Workers {
    /// Prefers an idle node that signs, other than the coordinator, for which all lanes wait.
    fn select_node(
        &mut self,
        round: &Round,
        is_eligible: impl Fn(&Self, NodeId) -> bool,
    ) -> Option<NodeId> {
        let candidates = self.available.iter().copied().filter(|node| is_eligible(self, *node));
        let node = candidates.min_by_key(|node| {
            let is_avoided = *node == round.node_id() || self.unsigned.contains(node);
            (self.busy.contains(node), is_avoided, Some(*node) <= self.last_selected, *node)
        })?;
        self.busy.insert(node);
        self.last_selected = Some(node);
        Some(node)
    }
}

/// What the current attempt waits for.
enum Step {
    /// A layout, and an idle node.
    Waiting,
    Sealing {
        request: SealRequest,
        sealer: NodeId,
    },
    /// The commit of the `Start` record.
    Starting(Version),
    Collecting,
}

/// The signatures for the file's open version.
struct Tally {
    started: StartedVersion,
    signatures: BTreeMap<NodeId, Signature>,
    verifier: Option<NodeId>,
    verification: Option<(NodeId, Signature)>,
    /// When the request to the verifier, or the `Complete` record, is repeated.
    retry_at: Instant,
}

pub struct Job {
    number: u32,
    file: ArchiveFile,
    step: Step,
    step_started_at: Instant,
    /// The workers' value when the step was first examined, so that concurrent timeouts count once.
    timeout_doublings: Option<u32>,
    /// When the step's request or record is repeated.
    retry_at: Instant,
    tally: Option<Tally>,
    /// They get no further request until all have failed, since one node may have the only full copy.
    pub failed_sealers: BTreeSet<NodeId>,
}

impl Job {
    pub fn new(number: u32, file: ArchiveFile) -> Self {
        let (step_started_at, retry_at, tally, failed_sealers) = Default::default();
        Self {
            number,
            file,
            step: Step::Waiting,
            step_started_at,
            timeout_doublings: None,
            retry_at,
            tally,
            failed_sealers,
        }
    }

    pub fn has_open_version(&self) -> bool {
        self.tally.is_some()
    }

    pub fn list_workers(&self) -> impl Iterator<Item = NodeId> {
        let tally = self.tally.as_ref().filter(|tally| tally.verification.is_none());
        let sealer = match &self.step {
            Step::Waiting => None,
            Step::Sealing { sealer, .. } | Step::Starting(Version { sealer, .. }) => Some(*sealer),
            Step::Collecting => tally.map(|tally| tally.started.version.sealer),
        };
        sealer.into_iter().chain(tally.and_then(|tally| tally.verifier))
    }

    /// Starts a new tally unless `started` is the version of the current one.
    pub fn follow_version(&mut self, now: Instant, started: &StartedVersion) {
        if self.tally.as_ref().is_none_or(|tally| tally.started != *started) {
            let (signatures, verifier, verification, retry_at) = Default::default();
            self.file = started.version.file;
            let started = started.clone();
            self.tally = Some(Tally { started, signatures, verifier, verification, retry_at });
            self.begin_step(now, Step::Collecting);
        }
    }

    pub fn handle_sealed(&mut self, now: Instant, from: NodeId, version: Version) {
        if let Step::Sealing { request, sealer } = self.step
            && [from, version.sealer] == [sealer; 2]
            && request.matches(&version)
        {
            self.begin_step(now, Step::Starting(version));
        }
    }

    /// Returns whether the signature is valid for the open version.
    pub fn add_signature(
        &mut self,
        round: &Round,
        from: NodeId,
        (claim, signature): (ArchiveClaim, Signature),
    ) -> bool {
        let Some(tally) = &mut self.tally else { return false };
        let Version { number, layout, sealer, .. } = tally.started.version;
        let is_expected = match claim {
            ArchiveClaim::Stored(_) if tally.signatures.get(&from) == Some(&signature) => {
                return true;
            }
            ArchiveClaim::Stored(index) => {
                Holders::from_registry(&round.registry, layout).get_index(from, number)
                    == Some(index)
            }
            ArchiveClaim::Verified => from != sealer,
        };
        let digest = tally.started.compute_digest(claim);
        let key = round.registry.get_key(from, NodeRole::Storage);
        let is_valid = is_expected
            && key
                .and_then(|key| key.verify(round.registry.network_id(), digest, &signature))
                .is_ok();
        match claim {
            _ if !is_valid => {}
            ArchiveClaim::Stored(_) => _ = tally.signatures.insert(from, signature),
            ArchiveClaim::Verified => _ = tally.verification.get_or_insert((from, signature)),
        }
        is_valid
    }

    /// `layout` is that of a new version, if one may start now. Returns whether the job goes on. One
    /// without an open version ends at a timeout, and the coordinator selects its file again.
    pub fn advance(
        &mut self,
        round: &mut Round,
        workers: &mut Workers,
        layout: Option<Layout>,
    ) -> bool {
        if self.tally.as_mut().is_some_and(|tally| tally.advance(round, workers)) {
            return true;
        }
        let doublings = *self.timeout_doublings.get_or_insert(workers.timeout_doublings);
        let is_late = round.now >= self.step_started_at + (STEP_TIMEOUT << doublings);
        match self.step {
            Step::Waiting => {
                let Some(layout) = layout else { return self.tally.is_some() };
                // The job ends, so that a file which no node can seal does not hold up others.
                if workers.available.is_subset(&self.failed_sealers) {
                    self.failed_sealers.clear();
                    return self.tally.is_some();
                }
                let is_eligible = |workers: &Workers, node| {
                    !workers.busy.contains(&node) && !self.failed_sealers.contains(&node)
                };
                let Some(sealer) = workers.select_node(round, is_eligible) else {
                    return self.tally.is_some() || !self.failed_sealers.is_empty();
                };
                let request = SealRequest { number: self.number, file: self.file, layout };
                self.begin_step(round.now, Step::Sealing { request, sealer });
            }
            Step::Sealing { sealer, .. }
                if !workers.available.contains(&sealer)
                    || self.failed_sealers.contains(&sealer) && round.now >= self.retry_at =>
            {
                self.step = Step::Waiting
            }
            _ if is_late => return self.give_up_attempt(round, workers, doublings),
            _ => {}
        }
        if round.now >= self.retry_at {
            self.retry_at = round.now + RETRY_INTERVAL;
            match &self.step {
                Step::Sealing { request, sealer } => round.send(*sealer, &Body::Seal(*request)),
                Step::Starting(version) => {
                    let files = round.catalog.get_lane(version.file.lane);
                    let leaves_gap = version.number == files.file_count
                        && version.file.first_height > files.last_height + 1;
                    round.propose(&match leaves_gap {
                        true => ArchiveRecord::StartAfterGap(version.clone()),
                        false => ArchiveRecord::Start(version.clone()),
                    })
                }
                Step::Waiting | Step::Collecting => {}
            }
        }
        true
    }

    fn begin_step(&mut self, now: Instant, step: Step) {
        (self.step, self.step_started_at, self.retry_at) = (step, now, 0);
        self.timeout_doublings = None;
    }

    /// Without a majority of signers the cause is more likely the sealer than the holders.
    fn give_up_attempt(
        &mut self,
        round: &mut Round,
        workers: &mut Workers,
        doublings: u32,
    ) -> bool {
        round.count("archive_version_timeouts", 1);
        workers.timeout_doublings =
            workers.timeout_doublings.max(doublings + 1).min(MAX_TIMEOUT_DOUBLINGS);
        if let (Step::Collecting, Some(Tally { signatures, verifier, .. })) =
            (&self.step, &mut self.tally)
            && signatures.len() > get_failure_tolerance(round.active_sets()[0].len())
        {
            workers
                .unsigned
                .extend(workers.available.iter().filter(|node| !signatures.contains_key(node)));
            *verifier = None;
        }
        self.step = Step::Waiting;
        self.tally.is_some()
    }
}

impl Tally {
    /// Requests the verification, and then the completion. Returns whether no signature is missing.
    fn advance(&mut self, round: &mut Round, workers: &mut Workers) -> bool {
        let Version { layout, sealer, .. } = self.started.version;
        let (id, set) = (self.started.version.id(), &round.active_sets()[0]);
        if self.signatures.len() <= get_failure_tolerance(set.len())
            || !Holders::from_registry(&round.registry, layout)
                .is_redundant_in(set, |node| self.signatures.contains_key(&node))
        {
            return false;
        }
        let mut signatures = Vec::from_iter(self.signatures.clone());
        signatures.retain(|(signer, _)| set.contains(signer));
        let Some(verification) = self.verification else {
            if self.verifier.is_none_or(|node| !workers.available.contains(&node)) {
                (self.verifier, self.retry_at) =
                    (workers.select_node(round, |_, node| node != sealer), 0);
            }
            if let Some(verifier) = self.verifier.filter(|_| round.now >= self.retry_at) {
                self.retry_at = round.now + RETRY_INTERVAL;
                let holders = signatures.iter().map(|(signer, _)| *signer).collect();
                round.send(verifier, &Body::Verify { id, holders });
            }
            return false;
        };
        let is_next = id.number <= round.catalog.get_lane(id.lane).complete_count;
        if is_next && (self.verifier.take().is_some() || round.now >= self.retry_at) {
            self.retry_at = round.now + RETRY_INTERVAL;
            round.propose(&ArchiveRecord::Complete(CompletionProof {
                id,
                verification,
                signatures,
            }));
        }
        true
    }
}
