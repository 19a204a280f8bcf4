//! Signed statements that differ from a follower's replay, and the proofs against them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::{
    Attestable, Backoff, CountedCheckpoint, ExecutionResult, Hash, MILLISECOND, Message, MessageId,
    NodeId, ProcessId, Registry, SECOND, Slot, Statement, Timer,
};

use super::cache::{CachedPartition, is_retryable};
use crate::{
    ComputeStatement, Cosigned, Error, Level, Refutation, Result, Verifier, are_all_convicted,
    audit::partition::{Side, get_partition_index},
};

/// Further suspects are only counted.
const MAX_SUSPECT_COUNT: usize = 1 << 18;
/// The wait doubles with each proof that cannot be published.
const RETRY_BACKOFF: Backoff = Backoff::new(500 * MILLISECOND, 600 * SECOND);
/// The wait between two suspects of a group stops doubling after this many refusals.
const MAX_GROUP_BACKOFF_COUNT: u32 = 4;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Suspect {
    Checkpoint(CountedCheckpoint),
    Result(Cosigned<ExecutionResult>),
    /// A delivery or timer in the log of `target`.
    Message {
        message_id: MessageId,
        source: ProcessId,
        source_slot: Slot,
        target: ProcessId,
        /// In ascending order; empty if they are not known.
        signers: Vec<NodeId>,
    },
}

/// Suspects that one proof usually settles: those of one process and one set of signers.
/// Checkpoints have no signers here, so they come first.
type GroupKey = (Option<Vec<NodeId>>, ProcessId);

impl Suspect {
    pub(super) fn from_message(
        message_id: MessageId,
        source: ProcessId,
        source_slot: Slot,
        target: ProcessId,
    ) -> Self {
        Self::Message { message_id, source, source_slot, target, signers: Vec::new() }
    }

    pub(super) fn from_timer(message_id: MessageId, timer: &Timer) -> Self {
        Self::from_message(message_id, timer.process, timer.source_slot, timer.process)
    }

    /// Returns the slot whose replay decides it.
    pub(super) fn get_slot(&self) -> (ProcessId, Slot) {
        match self {
            Self::Checkpoint(CountedCheckpoint { checkpoint, .. }) => {
                (checkpoint.process, checkpoint.slot)
            }
            Self::Result(Cosigned { value, .. }) => (value.process, value.slot),
            Self::Message { source, source_slot, .. } => (*source, *source_slot),
        }
    }

    fn get_keys(&self) -> (GroupKey, (Slot, Hash)) {
        match self {
            Self::Checkpoint(CountedCheckpoint { checkpoint, .. }) => {
                ((None, checkpoint.process), (checkpoint.slot, checkpoint.compute_digest()))
            }
            // A result can be large, so a group keeps one.
            Self::Result(Cosigned { value, attestations }) => {
                let signers = attestations.iter().map(|attestation| attestation.signer);
                ((Some(signers.collect()), value.process), (0, Hash::ZERO))
            }
            Self::Message { message_id, source, source_slot, signers, .. } => {
                ((Some(signers.clone()), *source), (*source_slot, (*message_id).into()))
            }
        }
    }
}

impl std::fmt::Display for Suspect {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let subject = match self {
            Self::Checkpoint(_) => "the checkpoint".to_owned(),
            Self::Result(_) => "a result".to_owned(),
            Self::Message { message_id, .. } => format!("message {message_id}"),
        };
        let (process, slot) = self.get_slot();
        write!(formatter, "{subject} of process {process} slot {slot}")
    }
}

/// How the investigation of a suspect has ended, from the best to the worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Resolution {
    /// It is true, or the network has accepted the proofs against it.
    Settled,
    /// No proof exists, as against an honest unit that built on a false checkpoint.
    Unprovable,
    /// The network was unavailable.
    Postponed,
    /// A proof exceeds a limit, or the network has refused it.
    Unpublished,
}

impl From<&Error> for Resolution {
    fn from(error: &Error) -> Self {
        match error {
            Error::Invalid(_) => Self::Unprovable,
            error if is_retryable(error) => Self::Postponed,
            _ => Self::Unpublished,
        }
    }
}

#[derive(Default)]
struct Group {
    suspects: BTreeMap<(Slot, Hash), Suspect>,
    retry_time: Option<Instant>,
    /// For each suspect that has ended as [`Resolution::Unpublished`], how often, and its retry time.
    refusals: BTreeMap<(Slot, Hash), (u32, Instant)>,
}

impl Group {
    /// After a refusal it prefers the newest suspect, whose proof may start at a later checkpoint.
    fn select_due(&self, now: Instant) -> Option<&Suspect> {
        if self.retry_time.is_some_and(|time| time > now) {
            return None;
        }
        let is_due = |key| self.refusals.get(key).is_none_or(|(_, time)| *time <= now);
        match self.refusals.is_empty() {
            true => self.suspects.values().next(),
            false => self.suspects.iter().rfind(|(key, _)| is_due(key)).map(|(_, found)| found),
        }
    }
}

#[derive(Default)]
pub struct Suspects {
    groups: BTreeMap<GroupKey, Group>,
    count: usize,
    /// The suspected messages, resolved or not, whose source's slot the replay may still reach.
    early_messages: Vec<Suspect>,
    /// The messages that have found the queue full since the last warning.
    pub(super) dropped_count: u64,
}

impl Suspects {
    pub fn insert_suspect(&mut self, suspect: Suspect) {
        if self.count >= MAX_SUSPECT_COUNT && matches!(suspect, Suspect::Message { .. }) {
            self.dropped_count += 1;
            return;
        }
        if matches!(suspect, Suspect::Message { .. })
            && self.early_messages.len() < MAX_SUSPECT_COUNT
        {
            self.early_messages.push(suspect.clone());
        }
        let (group_key, key) = suspect.get_keys();
        let replaced = self.groups.entry(group_key).or_default().suspects.insert(key, suspect);
        self.count += usize::from(replaced.is_none());
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn count_unpublished(&self) -> usize {
        self.groups.values().filter(|group| !group.refusals.is_empty()).count()
    }

    pub(super) fn list_all(&self) -> Vec<Suspect> {
        self.groups.values().flat_map(|group| group.suspects.values().cloned()).collect()
    }

    /// Drops the suspected messages that the replay of their source has now sent, and matches them with
    /// their deliveries. A lane's height is unproven, so a lagging replica can make a true message a suspect.
    pub(super) fn remove_replayed(
        &mut self,
        registry: &Registry,
        partitions: &mut [CachedPartition],
    ) {
        self.early_messages.retain(|suspect| {
            let Suspect::Message { message_id, source, source_slot, signers, .. } = suspect else {
                return false;
            };
            let CachedPartition { partition, send_windows, .. } =
                &mut partitions[get_partition_index(*source, partitions.len())];
            if partition.unmatched.get(message_id).is_some_and(|found| found.side == Side::Sent) {
                partition.unmatched.remove(message_id);
                send_windows.record_delivery(*source, *source_slot);
                let (group_key, key) = suspect.get_keys();
                self.groups.entry(group_key).and_modify(|group| _ = group.suspects.remove(&key));
                return false;
            }
            !are_all_convicted(registry, signers)
                && partition
                    .processes
                    .get(source)
                    .is_none_or(|found| found.state.slot() < *source_slot)
        });
    }

    /// Drops the suspects whose proofs would change nothing in `registry`.
    pub(super) fn remove_settled(&mut self, registry: &Registry) {
        self.groups.retain(|(signers, _), group| {
            match signers {
                None => group.suspects.retain(|_, suspect| {
                    !matches!(suspect, Suspect::Checkpoint(counted) if registry.is_revoked(counted))
                }),
                Some(signers) if !signers.is_empty() && are_all_convicted(registry, signers) => {
                    group.suspects.clear()
                }
                Some(_) => {}
            }
            group.refusals.retain(|key, _| group.suspects.contains_key(key));
            !group.suspects.is_empty()
        });
        self.count = self.groups.values().map(|group| group.suspects.len()).sum();
    }

    /// Returns the next suspects to investigate. Their conviction settles the others of their signers.
    pub fn select_due(&self) -> impl Iterator<Item = &Suspect> {
        let (now, mut selected_signers) = (Instant::now(), BTreeSet::new());
        (self.groups.iter())
            .filter_map(move |((signers, _), group)| Some((signers, group.select_due(now)?)))
            .filter(move |(signers, _)| {
                Option::iter(signers).all(|signers| selected_signers.insert(signers))
            })
            .map(|(_, suspect)| suspect)
    }

    pub fn resolve_suspect(
        &mut self,
        registry: &Registry,
        suspect: &Suspect,
        resolution: Resolution,
    ) {
        let (group_key @ (_, process), key) = suspect.get_keys();
        let Some(group) = self.groups.get_mut(&group_key) else { return };
        let mut revocations = registry
            .convictions()
            .iter()
            .filter_map(|(_, conviction)| conviction.revoked_checkpoint);
        match resolution {
            // Every message from a false state is false, and each attempt replays the whole log.
            Resolution::Unprovable
                if group_key.0.is_some() && revocations.any(|revoked| revoked.0 == process) =>
            {
                group.suspects.clear()
            }
            Resolution::Settled | Resolution::Unprovable => {
                group.suspects.remove(&key);
                group.retry_time = None;
            }
            Resolution::Postponed | Resolution::Unpublished => {
                let now = Instant::now();
                let refusal_count = (group.refusals.len() as u32).min(MAX_GROUP_BACKOFF_COUNT);
                group.retry_time = Some(now + RETRY_BACKOFF.get_duration(refusal_count));
                if resolution == Resolution::Unpublished {
                    let (count, retry_time) = group.refusals.entry(key).or_insert((0, now));
                    *count += 1;
                    *retry_time = now + RETRY_BACKOFF.get_duration(*count);
                }
            }
        }
        self.remove_settled(registry);
    }
}

impl Verifier<'_> {
    /// Returns one outcome for each false statement of `suspect`. A true suspect has none.
    /// Only public data enters a proof, so a damaged follower cannot accuse an honest unit.
    pub fn investigate_suspect(&self, suspect: &Suspect) -> Vec<Result<Refutation>> {
        let refute_statement = |statement: ComputeStatement| {
            // A recovery voids the signatures before it.
            self.with_registry(|registry| statement.verify_signatures(registry))?;
            self.refute_statement(statement)
        };
        let outcomes = match self.list_statements(suspect) {
            Ok(statements) => Vec::from_iter(statements.into_iter().map(refute_statement)),
            Err(error) => return vec![Err(error)],
        };
        // The first replay may have failed, and a true message has no proof against it either.
        if let Suspect::Message { message_id, source, source_slot, target, .. } = suspect
            && outcomes.iter().any(|outcome| matches!(outcome, Err(Error::Invalid(_))))
            && outcomes.iter().all(Result::is_err)
        {
            match self.replay_slot(*source, *source_slot) {
                Ok(replay) if has_sent(&replay, (*target, *message_id)) => return Vec::new(),
                Err(error) if is_retryable(&error) => return vec![Err(error)],
                _ => {}
            }
        }
        outcomes
    }

    /// The log holds only a threshold of a message's attestations, so this also asks the committee
    /// for the result of the source's slot.
    fn list_statements(&self, suspect: &Suspect) -> Result<Vec<ComputeStatement>> {
        let (message_id, source, source_slot, target) = match suspect {
            Suspect::Checkpoint(counted) => {
                return Ok(vec![ComputeStatement::Checkpoint(counted.clone())]);
            }
            Suspect::Result(result) => return Ok(vec![ComputeStatement::Result(result.clone())]),
            Suspect::Message { message_id, source, source_slot, target, .. } => {
                (*message_id, *source, *source_slot, *target)
            }
        };
        let (mut statements, registry) =
            (self.read_attestations(message_id, Some(target))?, self.get_registry());
        statements.retain(|statement| !are_all_convicted(&registry, &statement.list_signers()));
        if !statements.is_empty()
            && let Ok(replay) = self.replay_slot(source, source_slot)
        {
            if has_sent(&replay, (target, message_id)) {
                return Ok(Vec::new());
            }
            let signers =
                Vec::from_iter(statements.iter().flat_map(ComputeStatement::list_signers));
            let others = registry.get_committee(source.shard()).iter();
            let leaves = BTreeMap::from([(source_slot, replay.0.compute_leaf())]);
            for unit in others.filter(|unit| !signers.contains(unit)) {
                let finding = self.find_false_result(*unit, source, leaves.clone());
                statements.extend(finding.ok().flatten().map(ComputeStatement::Result));
            }
        }
        Ok(statements)
    }

    /// Starts from a checkpoint. The follower checks each, and a false one is a suspect itself.
    fn replay_slot(&self, process: ProcessId, slot: Slot) -> Result<SlotReplay> {
        let entry = self.read_entry(process, self.resolve_slot(process, Some(slot))?)?;
        let (mut state, _) = self.load_state(process, slot - 1, Level::Segment)?;
        Ok((self.apply_entry(&mut state, &entry)?.result, state.timer()))
    }
}

/// The result of a slot, and the timer after it.
type SlotReplay = (ExecutionResult, Option<Timer>);

fn has_sent((result, timer): &SlotReplay, message: (ProcessId, MessageId)) -> bool {
    result.outbox.contains(&message)
        || timer.is_some_and(|timer| Message::Timer(timer).compute_id() == message.1)
}
