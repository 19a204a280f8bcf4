//! Evidence that something is absent from a lane, and the refusals that follow from it.
//!
//! A certificate proves what a lane holds, but not that it holds nothing later, and a replica that
//! believes that it leads may be deposed. Absence therefore takes a report from a majority of the
//! replicas. Every certified block is in the log of one of them, and a replica reports only once
//! its whole log is certified.

mod process_list;
mod tip;

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::process_list::ProcessList;
pub use self::tip::{ConfirmedHeight, LanePrefix, LaneTip, TipCollector};
use crate::limits::{MAX_TIMESTAMP_SKEW, MAX_TTL, check_limit};
use crate::{
    ClientMessage, Domain, Error, LaneId, MessageId, NodeId, NodeRole, ProcessId, RecoveryEpoch,
    Registry, RegistryVersion, Result, Signed, Slot, Statement, Term, Timestamp, ensure,
    get_term_epoch,
};

/// What a [`LaneReport`] is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReportQuery {
    /// Random, so that a report is later than the choice of its nonce.
    pub nonce: u64,
    /// Selects the lane of this process. `None` selects the control lane.
    pub process: Option<ProcessId>,
    /// A message to `process`.
    pub message_id: Option<MessageId>,
}

impl ReportQuery {
    pub fn for_message(nonce: u64, message: &ClientMessage) -> Self {
        Self { nonce, process: Some(message.target), message_id: Some(message.compute_id()) }
    }

    pub fn get_lane(&self, registry: &Registry) -> LaneId {
        self.process.map_or(LaneId::CONTROL, |process| registry.get_lane(process.shard()))
    }
}

/// A replica's view of a certified prefix that includes every block for which the replica had voted
/// when the query arrived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaneReport {
    pub query: ReportQuery,
    /// The replica set of the last block in the log that commits the lane.
    pub membership: u32,
    /// The term and time of the lane's last block.
    pub term: Term,
    pub block_time: Timestamp,
    /// The time that the replica would give a new block.
    pub clock_time: Timestamp,
    pub leader: Option<NodeId>,
    /// In the control lane, the number of registry records. Otherwise the oldest version that later
    /// proposals may use.
    pub registry_version: RegistryVersion,
    /// The head of the query's process.
    pub last_slot: Slot,
    pub is_spawned: bool,
    /// The slot of the query's message.
    pub message_slot: Option<Slot>,
}

impl Statement for LaneReport {
    const DOMAIN: Domain = Domain::LaneReport;
    const SIGNER_ROLE: NodeRole = NodeRole::Storage;
}

/// Why a message without a slot gets none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// No block can ever admit the message.
    Permanent(Error),
    /// No block can admit the message now. A copy that arrives after the cause has ended, such as
    /// after the spawn of its target, gets a slot.
    Temporary(Error),
}

/// Collects verified reports until they form a [`ReportQuorum`].
#[derive(Clone, Debug)]
pub struct ReportCollector {
    query: ReportQuery,
    reports: BTreeMap<NodeId, Signed<LaneReport>>,
}

impl ReportCollector {
    pub fn new(query: ReportQuery) -> Self {
        Self { query, reports: BTreeMap::new() }
    }

    pub fn add_report(&mut self, registry: &Registry, report: Signed<LaneReport>) -> Result<()> {
        let LaneReport { query, membership, .. } = report.statement;
        ensure!(query == self.query, InvalidProof, "report is for another query");
        let lane = query.get_lane(registry);
        ensure!(
            (membership as usize) < registry.get_replica_sets(lane).len(),
            StaleRegistry,
            "lane {lane} has no replica set {membership}"
        );
        report.verify(registry)?;
        self.reports.insert(report.signer, report);
        Ok(())
    }

    /// Returns the reports if they include a majority of the latest replica set that any of them
    /// names. A majority of that set votes for the change to the next, so it cannot miss one.
    pub fn find_quorum(&self, registry: &Registry) -> Option<ReportQuorum> {
        let membership = self.reports.values().map(|report| report.statement.membership).max()?;
        let sets = registry.get_replica_sets(self.query.get_lane(registry));
        let quorum = ReportQuorum {
            replicas: sets.get(membership as usize)?.clone(),
            reports: self.reports.values().cloned().collect(),
        };
        quorum.has_majority(|_| true).then_some(quorum)
    }
}

/// Reports that together cover every block that was certified before their nonce was chosen.
#[derive(Clone, Debug)]
pub struct ReportQuorum {
    replicas: Vec<NodeId>,
    /// In ascending signer order.
    reports: Vec<Signed<LaneReport>>,
}

impl ReportQuorum {
    /// The signed reports, from which another client can verify this quorum.
    pub fn reports(&self) -> &[Signed<LaneReport>] {
        &self.reports
    }

    pub fn get_last_slot(&self) -> Slot {
        self.get_maximum(|report| report.last_slot)
    }

    pub fn get_registry_version(&self) -> RegistryVersion {
        self.get_maximum(|report| report.registry_version)
    }

    /// For reports on the control lane: the latest recovery epoch, and the registry's version in it.
    /// A replica that has missed a recovery may report a higher version of the abandoned history.
    pub fn get_registry_position(&self) -> (RecoveryEpoch, RegistryVersion) {
        self.get_maximum(|report| (get_term_epoch(report.term), report.registry_version))
    }

    pub fn get_message_slot(&self) -> Option<Slot> {
        self.get_maximum(|report| report.message_slot)
    }

    /// Returns the leader that the report with the latest term names.
    pub fn get_leader(&self) -> Option<NodeId> {
        self.get_maximum(|report| (report.term, report.leader)).1
    }

    /// Returns why `message`, the subject of the query, has no slot and is inadmissible.
    pub fn find_refusal(&self, message: &ClientMessage) -> Option<Refusal> {
        if self.get_message_slot().is_some() {
            return None;
        }
        let (target, expires_at, time) = (message.target, message.expires_at, self.get_time());
        if self.has_expired(expires_at) {
            return Some(Refusal::Permanent(Error::Expired { expires_at, minimum: time }));
        }
        match (message.body.spawn().is_some(), self.get_maximum(|report| report.is_spawned)) {
            (true, true) => Some(Refusal::Permanent(Error::ProcessExists(target))),
            (false, false) => Some(Refusal::Temporary(Error::UnknownProcess(target))),
            _ => {
                let lifetime = expires_at.saturating_sub(time);
                let check = check_limit(
                    "time to expiry in microseconds by the network's clock",
                    lifetime,
                    MAX_TTL,
                );
                // The reported clocks lag the sender's, which may have chosen exactly the limit.
                let is_certain = lifetime > MAX_TTL + MAX_TIMESTAMP_SKEW;
                check.err().filter(|_| is_certain).map(Refusal::Temporary)
            }
        }
    }

    /// Whether every block that these reports do not cover is later than `expires_at`.
    pub fn has_expired(&self, expires_at: Timestamp) -> bool {
        if self.get_maximum(|report| report.block_time) > expires_at {
            return true;
        }
        // An idle lane certifies no later block. An earlier one that the majority lacks can still be
        // certified only if their leader has it.
        let is_late =
            |report: &LaneReport| report.clock_time > expires_at.saturating_add(MAX_TIMESTAMP_SKEW);
        self.reports.iter().any(|Signed { signer, statement: leading, .. }| {
            let is_following = |report: &LaneReport| {
                (report.leader, report.term) == (Some(*signer), leading.term) && is_late(report)
            };
            is_following(leading) && self.has_majority(is_following)
        })
    }

    /// Returns the network's time: the median of the reported clocks, or the last block's if later.
    pub fn get_time(&self) -> Timestamp {
        let mut times: Vec<_> =
            self.reports.iter().map(|report| report.statement.clock_time).collect();
        times.sort_unstable();
        times[times.len() / 2].max(self.get_maximum(|report| report.block_time))
    }

    fn has_majority(&self, is_counted: impl Fn(&LaneReport) -> bool) -> bool {
        let counted = (self.reports.iter()).filter(|report| {
            self.replicas.contains(&report.signer) && is_counted(&report.statement)
        });
        counted.count() > self.replicas.len() / 2
    }

    fn get_maximum<T: Ord>(&self, get_value: impl Fn(&LaneReport) -> T) -> T {
        let values = self.reports.iter().map(|report| get_value(&report.statement));
        values.max().expect("a quorum has a report")
    }
}
