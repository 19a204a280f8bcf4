//! The settlement rule: a message and all its descendants have threshold matching results.

use std::ops::Range;
use std::time::Duration;

use foldhash::{HashMap, HashMapExt};
use smallvec::SmallVec;
use veract_protocol::limits::check_limit;
use veract_protocol::{
    Attested, ExecutionResult, HashedEntry, LaneId, MessageId, NodeId, ProcessId, RecoveryEpoch,
    Registry, RegistryVersion, Result, Status, Timestamp, ensure, prefetch_value,
};

use crate::SlotMarks;
use crate::attestation::{AttestedResult, find_quorum};

/// The client stops following a cascade that grows beyond this many messages.
pub const MAX_CASCADE_MESSAGES: usize = 100_000;
/// It also stops once the outputs of a cascade exceed this many bytes in total.
pub const MAX_CASCADE_OUTPUT_BYTES: usize = 64 << 20;
/// The initial capacity of a cascade, in messages.
const INITIAL_CAPACITY: usize = 14;

type Attestations = SmallVec<[AttestedResult; 3]>;

/// One message of a cascade.
#[derive(Clone, Debug)]
pub struct CascadeMessage {
    pub message_id: MessageId,
    pub process: ProcessId,
    /// The index of the message whose execution sent this one.
    pub parent: Option<usize>,
    /// The indexes of the messages that this one sent, in outbox order.
    pub children: Range<usize>,
    /// The length of the causal chain up to this message; 1 for the root.
    pub depth: usize,
    /// That of its slot. Only [`crate::Requester::add_timestamps`] sets it.
    pub timestamp: Option<Timestamp>,
    /// At most one per signer. Once `is_attested`, only those of the quorum.
    attestations: Attestations,
    is_attested: bool,
}

impl CascadeMessage {
    /// The result, if the committee's threshold has attested it.
    pub fn result(&self) -> Option<&ExecutionResult> {
        self.attestations().first().map(|attestation| &**attestation)
    }

    /// The matching attestations behind [`Self::result`].
    pub fn attestations(&self) -> &[AttestedResult] {
        if self.is_attested { &self.attestations } else { &[] }
    }

    /// Returns the current committee members that have sent no result, each with the lane to ask.
    pub(crate) fn list_missing_signers(
        &self,
        registry: &Registry,
    ) -> impl Iterator<Item = (NodeId, LaneId)> {
        let shard = self.process.shard();
        let is_missing = |member: &&NodeId| {
            self.attestations.iter().all(|attestation| attestation.signer() != **member)
        };
        registry
            .get_committee(shard)
            .iter()
            .filter(is_missing)
            .map(move |member| (*member, registry.get_lane(shard)))
    }

    /// Accepts the result that has a quorum, if there is one.
    fn count_attestations(
        &mut self,
        registry: &Registry,
        since_version: RegistryVersion,
    ) -> Option<AttestedResult> {
        if self.is_attested
            || self.attestations.len() < registry.get_threshold(self.process.shard())
        {
            return None;
        }
        let mut candidates =
            self.attestations.iter().rev().filter(|candidate| candidate.process == self.process);
        let signers = candidates.find_map(|candidate| {
            find_quorum(registry, self.process.shard(), since_version, |member| {
                self.attestations
                    .iter()
                    .any(|other| other.signer() == member && other.agrees_with(candidate))
            })
        })?;
        self.attestations.retain(|attestation| signers.contains(&attestation.signer()));
        self.is_attested = true;
        self.attestations.last().cloned()
    }
}

/// A message and its known descendants. Children come from attested outboxes, so none can be omitted.
#[derive(Clone, Debug)]
pub struct Cascade {
    messages: Vec<CascadeMessage>,
    attested_count: usize,
    output_bytes: usize,
    /// The refuted messages among them, which only a trace and [`crate::Requester::wait_for_settlement`] search for.
    pub marks: SlotMarks,
}

impl Cascade {
    /// The root is first, and every parent precedes its children.
    pub fn messages(&self) -> &[CascadeMessage] {
        &self.messages
    }

    pub(crate) fn set_timestamp(&mut self, index: usize, timestamp: Timestamp) {
        self.messages[index].timestamp = Some(timestamp);
    }

    pub fn root(&self) -> &CascadeMessage {
        &self.messages[0]
    }

    /// Returns the result of the slot that ran the root's message, which is a later one if the
    /// message was deferred. Its status is `Deferred` only if that slot has no result yet.
    pub fn find_final_result(&self) -> Option<&ExecutionResult> {
        let mut message = self.root();
        // The copy is the last message of its slot's outbox.
        while message.result()?.outcome.status == Status::Deferred
            && let Some(copy) = self.messages[message.children.clone()].last()
            && copy.result().is_some()
        {
            message = copy;
        }
        message.result()
    }

    /// The attested results, in the order of [`Self::messages`].
    pub fn results(&self) -> impl Iterator<Item = &ExecutionResult> {
        self.messages.iter().filter_map(CascadeMessage::result)
    }

    pub fn is_settled(&self) -> bool {
        self.attested_count == self.messages.len()
    }

    /// Returns the number of attested slots in which the message or a timer failed.
    pub fn count_failures(&self) -> usize {
        self.results().filter(|result| result.has_failure()).count()
    }

    /// Returns the number of attested messages with [`Status::NotSpawnedYet`]. Their target id may be wrong.
    pub fn count_early_messages(&self) -> usize {
        self.results().filter(|result| result.outcome.status == Status::NotSpawnedYet).count()
    }

    /// Returns the number of messages on the longest causal chain.
    pub fn get_depth(&self) -> usize {
        self.messages.iter().map(|message| message.depth).max().unwrap_or(0)
    }

    /// Returns the messages in depth-first order, which does not depend on the arrival of results.
    pub fn list_depth_first(&self) -> Vec<&CascadeMessage> {
        let (mut ordered, mut stack) = (Vec::with_capacity(self.messages.len()), vec![0]);
        while let Some(index) = stack.pop() {
            ordered.push(&self.messages[index]);
            stack.extend(self.messages[index].children.clone().rev());
        }
        ordered
    }

    /// Returns the signed results from which another client can verify `cascades`.
    pub fn build_proofs<'a>(
        cascades: impl IntoIterator<Item = &'a Self>,
    ) -> Vec<Attested<ExecutionResult>> {
        let messages = cascades.into_iter().flat_map(Self::messages);
        AttestedResult::build_proofs(messages.flat_map(CascadeMessage::attestations))
    }

    /// Checks that the root's result, if it has one, is for the certified `entry`.
    pub(crate) fn check_root(&self, entry: &HashedEntry) -> Result<()> {
        ensure!(
            self.root().result().is_none_or(
                |result| (result.slot, result.log_hash) == (entry.slot, entry.log_hash())
            ),
            InvalidProof,
            "attested result of message {} contradicts its assignment to slot {}",
            entry.message_id(),
            entry.slot
        );
        Ok(())
    }

    pub(crate) fn check_size(&self) -> Result<()> {
        check_limit("cascade output size in bytes", self.output_bytes, MAX_CASCADE_OUTPUT_BYTES)?;
        check_limit("cascade message count", self.messages.len(), MAX_CASCADE_MESSAGES)
    }

    /// Says why the cascade is not settled after `elapsed`.
    pub(crate) fn describe_pending(&self, elapsed: Duration) -> String {
        match self.check_size() {
            Ok(()) => format!(
                "{} of {} known messages are attested after {elapsed:?}",
                self.attested_count,
                self.messages.len()
            ),
            Err(error) => error.to_string(),
        }
    }
}

/// Builds a [`Cascade`] from results that arrive in any order.
pub(crate) struct CascadeTracker {
    cascade: Cascade,
    /// The first id byte of each of the first messages. Searching them misses the cache less often
    /// than a table does.
    fingerprints: [u8; INITIAL_CAPACITY],
    /// The index of each message that has no fingerprint.
    indexes: HashMap<MessageId, usize>,
    /// Results that no attested outbox names yet.
    orphans: HashMap<MessageId, Attestations>,
    since_version: RegistryVersion,
    recovery_epoch: RecoveryEpoch,
}

impl CascadeTracker {
    /// Tracks the cascade of `message_id` under the committees from `registry` on.
    pub fn new(process: ProcessId, message_id: MessageId, registry: &Registry) -> Self {
        let cascade = Cascade {
            messages: Vec::with_capacity(INITIAL_CAPACITY),
            attested_count: 0,
            output_bytes: 0,
            marks: SlotMarks::default(),
        };
        let (fingerprints, indexes) = Default::default();
        let mut tracker = Self {
            cascade,
            fingerprints,
            indexes,
            orphans: HashMap::new(),
            since_version: registry.version(),
            recovery_epoch: registry.recovery_epoch(),
        };
        tracker.add_message(process, message_id, None);
        tracker
    }

    /// Continues under the committees from `registry` on. Returns `None` if a conviction since the
    /// start may void a result that was counted, or if its signers are no longer a quorum.
    pub fn resume_at(mut self, registry: &Registry) -> Option<Self> {
        self.discard_earlier_history(registry);
        let last_conviction = registry.convictions().last();
        if last_conviction.is_some_and(|(version, _)| *version > self.since_version) {
            return None;
        }
        let is_outdated = |message: &CascadeMessage| {
            let has_signed =
                |unit| message.attestations.iter().any(|result| result.signer() == unit);
            message.is_attested
                && find_quorum(registry, message.process.shard(), registry.version(), has_signed)
                    .is_none()
        };
        if registry.version() > self.since_version && self.cascade.messages.iter().any(is_outdated)
        {
            return None;
        }
        self.since_version = self.since_version.max(registry.version());
        Some(self)
    }

    pub fn cascade(&self) -> &Cascade {
        &self.cascade
    }

    pub fn attested_count(&self) -> usize {
        self.cascade.attested_count
    }

    pub fn into_cascade(self) -> Cascade {
        self.cascade
    }

    /// Returns the known messages that have no attested result.
    pub fn list_pending(&self) -> impl Iterator<Item = &CascadeMessage> {
        let pending_count = self.cascade.messages.len() - self.cascade.attested_count;
        self.cascade
            .messages
            .iter()
            .rev()
            .filter(|message| !message.is_attested)
            .take(pending_count)
    }

    pub fn find_pending(&self, message_id: MessageId) -> Option<&CascadeMessage> {
        self.find_message(message_id).filter(|message| !message.is_attested)
    }

    /// Whether `result` is already attested, so that another signature on it adds nothing.
    pub fn has_result(&self, result: &ExecutionResult) -> bool {
        self.find_message(result.message_id).and_then(CascadeMessage::result) == Some(result)
    }

    /// Starts loading into the CPU cache what [`Self::add_result`] changes for `message_id`.
    pub fn prefetch_message(&self, message_id: MessageId) {
        self.list_candidates(message_id)
            .for_each(|index| prefetch_value(&self.cascade.messages[index]));
    }

    /// Counts `result`, and returns an earlier result for the same message that contradicts it.
    pub fn add_result(
        &mut self,
        registry: &Registry,
        result: &AttestedResult,
    ) -> Option<AttestedResult> {
        let index = self.find_index(result.message_id);
        let (attestations, is_attested) = match index.map(|index| &mut self.cascade.messages[index])
        {
            Some(message) => (&mut message.attestations, message.is_attested),
            None => (self.orphans.entry(result.message_id).or_default(), false),
        };
        let conflict = attestations.iter().find(|earlier| !earlier.agrees_with(result)).cloned();
        if !is_attested && attestations.iter().all(|earlier| earlier.signer() != result.signer()) {
            attestations.push(result.clone());
            if let Some(index) = index {
                let first_child = self.cascade.messages.len();
                self.count_message(registry, index);
                self.count_messages_from(registry, first_child);
            }
        }
        conflict
    }

    /// Counts the stored results again. A later `registry` may put their signers in a committee.
    pub fn apply_registry(&mut self, registry: &Registry) {
        self.discard_earlier_history(registry);
        self.count_messages_from(registry, 0);
    }

    /// Starts over if `registry` follows a recovery, which may have lost the slot of any result.
    pub fn discard_earlier_history(&mut self, registry: &Registry) {
        if registry.recovery_epoch() != self.recovery_epoch {
            let root = self.cascade.root();
            *self = Self::new(root.process, root.message_id, registry);
        }
    }

    fn find_message(&self, message_id: MessageId) -> Option<&CascadeMessage> {
        self.find_index(message_id).map(|index| &self.cascade.messages[index])
    }

    fn find_index(&self, message_id: MessageId) -> Option<usize> {
        (self.list_candidates(message_id))
            .find(|index| self.cascade.messages[*index].message_id == message_id)
            .or_else(|| self.indexes.get(&message_id).copied())
    }

    /// Returns the indexes of the messages with the fingerprint of `message_id`.
    fn list_candidates(&self, message_id: MessageId) -> impl Iterator<Item = usize> {
        (0..self.cascade.messages.len().min(INITIAL_CAPACITY))
            .filter(move |index| self.fingerprints[*index] == message_id.0[0])
    }

    fn count_messages_from(&mut self, registry: &Registry, mut index: usize) {
        while index < self.cascade.messages.len() {
            self.count_message(registry, index);
            index += 1;
        }
    }

    fn count_message(&mut self, registry: &Registry, index: usize) {
        let first_child = self.cascade.messages.len();
        let message = &mut self.cascade.messages[index];
        let Some(result) = message.count_attestations(registry, self.since_version) else { return };
        message.children = first_child..first_child + result.outbox.len();
        self.cascade.attested_count += 1;
        self.cascade.output_bytes += result.estimate_output_bytes();
        for (process, message_id) in &result.outbox {
            self.add_message(*process, *message_id, Some(index));
        }
    }

    fn add_message(&mut self, process: ProcessId, message_id: MessageId, parent: Option<usize>) {
        let messages = &mut self.cascade.messages;
        let depth = parent.map_or(1, |parent| messages[parent].depth + 1);
        let attestations = self.orphans.remove(&message_id).unwrap_or_default();
        match self.fingerprints.get_mut(messages.len()) {
            Some(fingerprint) => *fingerprint = message_id.0[0],
            None => _ = self.indexes.insert(message_id, messages.len()),
        }
        messages.push(CascadeMessage {
            message_id,
            process,
            parent,
            children: 0..0,
            depth,
            timestamp: None,
            attestations,
            is_attested: false,
        });
    }
}

#[cfg(test)]
mod tests {
    use veract_protocol::testing::TestNetwork;
    use veract_protocol::{CascadeId, Hash, Outcome, Parameters, RegistryChange, Status};

    use super::*;
    use crate::{attestation::ResultBatch, budget::MemoryBudget};

    /// Returns a tracker whose root the first two of the returned committee members have attested.
    fn build_settled_tracker(network: &TestNetwork) -> (CascadeTracker, Vec<NodeId>) {
        let (process, message_id) = (ProcessId([0; 24]), MessageId([0; 32]));
        let result = ExecutionResult {
            process,
            slot: 1,
            log_hash: Hash::ZERO,
            message_id,
            cascade: CascadeId([0; 16]),
            outcome: Outcome { status: Status::Success, fuel_used: 0, output: "".into() },
            outbox: Default::default(),
            timers: Vec::new(),
            events: Vec::new(),
        };
        let members = network.registry.get_committee(process.shard()).to_vec();
        let mut tracker = CascadeTracker::new(process, message_id, &network.registry);
        for member in &members[..2] {
            let attested = Attested::sign(&network.get_identity(*member), vec![result.clone()]);
            let leaves = attested.verify(&network.registry).unwrap();
            let reservation = MemoryBudget::new(1).reserve_bytes(0).unwrap();
            for result in ResultBatch::new(attested, leaves, reservation).results() {
                tracker.add_result(&network.registry, &result);
            }
        }
        assert_eq!(tracker.attested_count(), 1);
        (tracker, members)
    }

    #[test]
    fn tracker_discards_the_results_that_precede_a_recovery() {
        let mut network = TestNetwork::new(Parameters::default());
        let [mut running, saved] = [(); 2].map(|()| build_settled_tracker(&network).0);
        network.record_recovery(1);
        running.apply_registry(&network.registry);
        let resumed = saved.resume_at(&network.registry).unwrap();
        assert_eq!([running.attested_count(), resumed.attested_count()], [0, 0]);
    }

    #[test]
    fn tracker_resumes_only_while_its_results_have_a_current_quorum() {
        for (suspended_index, is_resumed) in [(0, false), (2, true)] {
            let mut network = TestNetwork::new(Parameters::default());
            let (tracker, members) = build_settled_tracker(&network);
            let suspended = vec![members[suspended_index]];
            network
                .change_registry(RegistryChange::Liveness { suspended, resumed: Vec::new() }, None);
            assert_eq!(tracker.resume_at(&network.registry).is_some(), is_resumed);
        }
    }
}
