//! The restart gate's state and thresholds. `veract-models` checks these rules.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::{LaneId, NodeId, RecoveryEpoch, Registry, Term, get_term_epoch};

use crate::{
    clock::Uptime, later_sets::KnownSets, log::Position, membership::has_majority,
    sync_queue::WriteOffset,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Gate {
    /// The member stores blocks, but signs no vote, casts no election vote and does not campaign.
    Polling,
    /// `min_log_position` is the most up-to-date log that the poll reported. Every log at or above it holds
    /// all committed blocks that an earlier incarnation voted for, so only those get an election vote.
    CatchingUp {
        min_log_position: Position,
    },
    /// The log has caught up with a leader, and is durable once `offset` is.
    Syncing {
        offset: WriteOffset,
    },
    Ready,
}

impl Gate {
    /// Returns the lowest log that gets an election vote, or `None` until the poll has ended.
    pub fn get_min_log_position(self) -> Option<Position> {
        match self {
            Self::Polling => None,
            Self::CatchingUp { min_log_position } => Some(min_log_position),
            Self::Syncing { .. } | Self::Ready => Some(Position::default()),
        }
    }
}

/// Where a member's log comes from, until the member has passed its gate.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DiskOrigin {
    /// Nothing shows that the disk lacks a block which it once held.
    #[default]
    Live,
    /// The disk was filled from a backup, and so lacks every later block.
    Restored,
    /// Like `Restored`, and an operator has accepted the loss of those blocks. `known_epoch` is that of
    /// the last recovery that the host knew of at that time.
    RestoredWithDataLossOverride { known_epoch: RecoveryEpoch },
    /// A start found that records which were durable are gone.
    Damaged,
}

impl DiskOrigin {
    pub fn has_data_loss_override(self) -> bool {
        matches!(self, Self::RestoredWithDataLossOverride { .. })
    }

    pub(crate) fn is_restored(self) -> bool {
        self == Self::Restored || self.has_data_loss_override()
    }
}

/// A member's state, taken after it recorded the poller's incarnation.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct PollAnswer {
    pub is_ready: bool,
    /// Whether an operator has accepted data loss on the member, which is not past its gate yet.
    pub is_overridden: bool,
    pub origin: DiskOrigin,
    /// The epoch of the log at the member's start. A leader may have extended the log since.
    pub initial_epoch: RecoveryEpoch,
    /// The last epoch that the member's process has started.
    pub started_epoch: RecoveryEpoch,
    pub term: Term,
    pub last: Position,
    /// The latest replica set that the log shows to be certified.
    pub certified_membership: u32,
    pub last_membership: u32,
}

/// One round of a poll. Answers expire with their round, which bounds the interval during which
/// at most [`get_rollback_tolerance`] disks are assumed to be rolled back.
#[derive(Clone, Default)]
pub(crate) struct Poll {
    /// Also identifies the round in requests and answers.
    pub started_at: Uptime,
    pub retry_at: Uptime,
    /// The members that were asked again because their own poll arrived.
    pub prompted: BTreeSet<NodeId>,
    /// The poller's own state, and the answers of incarnations that are not known to be superseded.
    pub answers: BTreeMap<NodeId, PollAnswer>,
    /// The index of the replica set that counts instead of those which the answers report.
    pub forced_membership: Option<u32>,
    /// The latest replica sets that a member has sent because the poller's registry lacked them.
    pub later_sets: Option<Box<KnownSets>>,
    /// The members that have sent `Body::Serving`.
    pub serving: BTreeSet<NodeId>,
    /// Since when the answers have satisfied [`Self::allows_override`].
    pub overridable_since: Option<Uptime>,
}

/// Returns how many of `member_count` disks may be rolled back and not yet caught up at once.
pub fn get_rollback_tolerance(member_count: usize) -> usize {
    if member_count < 5 { 1 } else { (member_count / 5).max(2) }
}

pub(crate) fn count_minority(members: &[NodeId]) -> usize {
    members.len() - raft::majority(members.len())
}

/// Returns whether every quorum of `members` has one that answered `poller` from an intact disk.
pub(crate) fn intersects_quorums(
    poller: NodeId,
    members: &[NodeId],
    has_answered: impl Fn(NodeId) -> bool,
) -> bool {
    let others = members.iter().filter(|member| **member != poller);
    // A member's own disk is one of those that are assumed to be rolled back.
    let tolerance = get_rollback_tolerance(members.len()) + usize::from(!members.contains(&poller));
    others.clone().filter(|member| has_answered(**member)).count()
        >= (count_minority(members) + tolerance).min(others.count())
}

/// Returns whether the members that answered `poller`, all of which may have restarted, hold every
/// committed block of a log that skips no set. The memberships are the highest that they reported.
pub fn is_restart_quorum(
    poller: NodeId,
    replica_sets: &[Vec<NodeId>],
    (certified_membership, last_membership): (u32, u32),
    has_answered: impl Fn(NodeId) -> bool,
) -> bool {
    let first = certified_membership.clamp(last_membership.saturating_sub(1), last_membership);
    let sets = replica_sets.get(first as usize..=last_membership as usize);
    sets.is_some_and(|sets| sets.iter().all(|set| intersects_quorums(poller, set, &has_answered)))
}

impl Poll {
    /// Returns the indexes of the replica sets in which an earlier incarnation may have counted.
    pub fn get_memberships(&self) -> BTreeSet<usize> {
        if let Some(forced) = self.forced_membership {
            return BTreeSet::from([forced as usize]);
        }
        // A log of an earlier epoch may name sets of an abandoned registry.
        let get_epoch = |answer: &PollAnswer| get_term_epoch(answer.last.term);
        let epoch = self.answers.values().map(get_epoch).max();
        let answers = self.answers.values().filter(|answer| Some(get_epoch(answer)) == epoch);
        let certified = answers.clone().map(|answer| answer.certified_membership).max();
        let certified = certified.unwrap_or(0);
        // Leaders with different registries may have proposed different successors of that set.
        let current = answers.filter(|answer| answer.certified_membership == certified);
        let indexes = current.map(|answer| answer.last_membership).chain([certified]);
        indexes.map(|index| index as usize).collect()
    }

    /// Returns the sets of [`Self::get_memberships`], unless `replica_sets` lacks one.
    fn select_sets<'a>(&self, replica_sets: &'a [Vec<NodeId>]) -> Option<Vec<&'a Vec<NodeId>>> {
        self.get_memberships().into_iter().map(|index| replica_sets.get(index)).collect()
    }

    /// Returns the poll that decides on a loss. It counts the latest of `replica_sets` if that holds
    /// a restored log, because the nodes of the backup's set may have been replaced.
    pub fn to_recovery_poll(&self, replica_sets: &[Vec<NodeId>]) -> Self {
        let forced =
            Self { forced_membership: Some(replica_sets.len() as u32 - 1), ..self.clone() };
        let restored = self.answers.values().filter(|answer| answer.origin.is_restored());
        match restored.map(|answer| answer.last).max() {
            Some(last) if last <= forced.get_min_log_position(replica_sets) => forced,
            _ => self.clone(),
        }
    }

    /// Returns whether the answers intersect every quorum that can have included `poller`.
    pub fn is_complete(&self, poller: NodeId, replica_sets: &[Vec<NodeId>]) -> bool {
        // Beside a restored disk, an empty one is a second loss and not a new member's.
        let has_restored_disk = self.has_restored_disk();
        self.covers_sets(poller, replica_sets, |answer| {
            answer.origin == DiskOrigin::Live && (answer.last.height > 0 || !has_restored_disk)
        })
    }

    /// Returns whether a majority of each reported set has recorded the poller's incarnation.
    pub fn has_majority(&self, replica_sets: &[Vec<NodeId>]) -> bool {
        let has_answered = |node| self.answers.contains_key(&node);
        let sets = self.select_sets(replica_sets);
        sets.is_some_and(|sets| sets.iter().all(|members| has_majority(members, has_answered)))
    }

    /// Like [`Self::is_complete`], if disks whose loss an operator has accepted count as intact.
    pub fn is_complete_with_data_loss_override(
        &self,
        poller: NodeId,
        replica_sets: &[Vec<NodeId>],
    ) -> bool {
        self.answers.values().any(|answer| answer.origin.has_data_loss_override())
            && self.covers_sets(poller, replica_sets, |answer| {
                answer.origin == DiskOrigin::Live || answer.origin.has_data_loss_override()
            })
    }

    /// Returns whether a lane may keep deliveries from the slots that the restored disks lack.
    ///
    /// A data loss override on a stopped node presumes that every storage node is restored. All of them are members
    /// of the control lane, so its poll checks that, and a data lane waits for the control lane's recovery.
    pub fn may_be_partial_restore(&self, registry: &Registry, lane: LaneId) -> bool {
        let parameters = registry.parameters();
        if parameters.has_cuts() || parameters.lane_count == 1 {
            return false;
        }
        let known_epochs = self.answers.values().filter_map(|answer| match answer.origin {
            DiskOrigin::RestoredWithDataLossOverride { known_epoch } => Some(known_epoch),
            _ => None,
        });
        let Some(known_epoch) = known_epochs.max() else { return false };
        if lane != LaneId::CONTROL && registry.recovery_epoch() <= known_epoch {
            return true;
        }
        let mut answers = registry.get_replicas(lane).iter().filter_map(|id| self.answers.get(id));
        answers.any(|answer| {
            answer.origin == DiskOrigin::Live
                && answer.last.height > 0
                && get_term_epoch(answer.last.term) <= known_epoch
        })
    }

    /// Returns whether `lane` has a log of its own, and silent members may hold slots whose messages
    /// other lanes keep. `accept-data-loss` checks that too, but members can stop before the poll ends.
    pub fn may_lose_source_slots(&self, registry: &Registry, lane: LaneId) -> bool {
        let parameters = registry.parameters();
        let lacks_intact_half = |members: &Vec<NodeId>| {
            let answers = members.iter().filter_map(|member| self.answers.get(member));
            let intact = answers
                .filter(|answer| answer.origin == DiskOrigin::Live && answer.last.height > 0);
            2 * intact.count() < members.len()
        };
        let sets = registry.get_replica_sets(lane);
        lane != LaneId::CONTROL
            && !parameters.has_cuts()
            && parameters.lane_count > 1
            && parameters.get_lane_range(lane).opened_version.is_some()
            && !self.answers.values().any(|answer| answer.origin.is_restored())
            && self.select_sets(sets).is_none_or(|sets| sets.into_iter().all(lacks_intact_half))
    }

    /// Returns the lowest epoch of the backups, if all logs that answered and have blocks are from one.
    pub fn find_restored_epoch(&self) -> Option<RecoveryEpoch> {
        let answers = self.answers.values().filter(|answer| answer.last.height > 0);
        let epochs =
            answers.map(|answer| answer.origin.is_restored().then_some(answer.initial_epoch));
        epochs.min().flatten()
    }

    pub fn has_restored_disk(&self) -> bool {
        self.answers.values().any(|answer| answer.origin != DiskOrigin::Live)
    }

    fn covers_sets(
        &self,
        poller: NodeId,
        replica_sets: &[Vec<NodeId>],
        is_intact: impl Fn(&PollAnswer) -> bool,
    ) -> bool {
        let has_restored_disk = self.has_restored_disk();
        let covers_set = |members: &Vec<NodeId>| {
            let answers = members.iter().filter_map(|member| self.answers.get_key_value(member));
            let ready =
                answers.clone().filter(|(node, answer)| **node != poller && answer.is_ready);
            let intact = answers.filter(|(_, answer)| is_intact(answer));
            ready.count() > count_minority(members)
                || intersects_quorums(poller, members, |member| self.answers.contains_key(&member))
                    && (!has_restored_disk || intact.count() > count_minority(members))
        };
        self.select_sets(replica_sets).is_some_and(|sets| sets.into_iter().all(covers_set))
    }

    /// Returns whether every quorum of the reported sets has a member that is past its gate.
    pub fn has_ready_members(&self, replica_sets: &[Vec<NodeId>]) -> bool {
        let has_ready_observer = |members: &Vec<NodeId>| {
            let answers = members.iter().filter_map(|member| self.answers.get(member));
            answers.filter(|answer| answer.is_ready).count() > count_minority(members)
        };
        self.select_sets(replica_sets).is_some_and(|sets| sets.into_iter().all(has_ready_observer))
    }

    /// Returns whether the answers show that `lane` has not gone on in a later set than they report.
    pub fn has_latest_membership(&self, poller: NodeId, registry: &Registry, lane: LaneId) -> bool {
        let replica_sets = registry.get_replica_sets(lane);
        if self.select_sets(replica_sets).is_none() {
            return false;
        }
        if self.has_ready_members(replica_sets) {
            return true;
        }
        let own = KnownSets::new(registry, lane);
        let has_answered = |node| self.answers.contains_key(&node);
        self.select_known_sets(&own).excludes_unreported_sets(
            poller,
            &self.get_memberships(),
            has_answered,
        )
    }

    /// Returns whether an operator's data loss override may end this poll. It starts an epoch that outranks
    /// every other log, so no majority may be able to serve beside it.
    pub fn allows_override(&self, poller: NodeId, registry: &Registry, lane: LaneId) -> bool {
        let own = KnownSets::new(registry, lane);
        let known = self.select_known_sets(&own);
        let Some(certified) = self.get_memberships().pop_first() else { return false };
        let members = own.sets.get(certified).or(known.sets.get(certified));
        let has_data_loss_override =
            |node| self.answers.get(&node).is_some_and(|answer| answer.is_overridden);
        members.is_some_and(|set| has_majority(set, |node| self.answers.contains_key(&node)))
            && (self.has_latest_membership(poller, registry, lane)
                || known.can_abandon_sets(certified + 1, has_data_loss_override))
    }

    fn select_known_sets<'a>(&'a self, own: &'a KnownSets) -> &'a KnownSets {
        self.later_sets.as_deref().filter(|later| later.version > own.version).unwrap_or(own)
    }

    /// Returns whether operators have accepted data loss on a majority of every replica set.
    pub fn is_overridden(&self, replica_sets: &[Vec<NodeId>]) -> bool {
        let is_overridden =
            |member| self.answers.get(&member).is_some_and(|answer| answer.is_overridden);
        let sets = self.select_sets(replica_sets);
        sets.is_some_and(|sets| sets.iter().all(|members| has_majority(members, is_overridden)))
    }

    /// Returns the most up-to-date log of a voter. A learner's log could never win an election.
    pub fn get_min_log_position(&self, replica_sets: &[Vec<NodeId>]) -> Position {
        let sets = self.select_sets(replica_sets).unwrap_or_else(|| replica_sets.iter().collect());
        sets.into_iter()
            .flatten()
            .filter_map(|voter| self.answers.get(voter))
            .map(|answer| answer.last)
            .max()
            .unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_required_answers(member_count: u16, is_ready: bool) -> usize {
        let sets = [(0..member_count).map(NodeId).collect::<Vec<_>>()];
        let answer = PollAnswer {
            is_ready,
            is_overridden: false,
            origin: DiskOrigin::Live,
            initial_epoch: 0,
            started_epoch: 0,
            term: Term(0),
            last: Position::default(),
            certified_membership: 0,
            last_membership: 0,
        };
        let mut poll = Poll::default();
        let answer_count = sets[0].iter().position(|member| {
            poll.answers.insert(*member, answer);
            poll.is_complete(NodeId(0), &sets)
        });
        answer_count.expect("the answers of all members complete a poll")
    }

    #[test]
    fn thresholds_match_the_documented_table() {
        for (member_count, ready_count, any_count) in
            [(1, 0, 0), (3, 2, 2), (5, 3, 4), (7, 4, 5), (100, 50, 69)]
        {
            assert_eq!(count_required_answers(member_count, true), ready_count);
            assert_eq!(count_required_answers(member_count, false), any_count);
        }
    }
}
