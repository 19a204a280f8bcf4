//! The state of the restart gate model.

use std::array::from_fn;

use super::member::{Gate, MAX_MEMBER_COUNT, Member, Positioned};

/// A log, as the set of terms whose leader's block it holds. Each leader appends one block, and
/// terms rise along a log, so bit `t` stands for the block of term `t`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Log(u8);

impl Log {
    pub fn append_block(self, term: u8) -> Self {
        Self(self.0 | 1 << term)
    }

    pub fn remove_last_block(self) -> Self {
        Self(self.0 & !(1 << self.get_position().0))
    }

    pub fn starts_with(self, prefix: Self) -> bool {
        self.0 & ((2 << prefix.get_position().0) - 1) == prefix.0
    }
}

impl Positioned for Log {
    fn get_position(self) -> (u8, u8) {
        (self.0.checked_ilog2().unwrap_or(0) as u8, self.0.count_ones() as u8)
    }
}

/// One state of a replica set, with the history variables that the properties read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub(super) members: [Member<Log>; MAX_MEMBER_COUNT],
    /// The log of each term's leader. Its appends may arrive at any later time.
    pub(super) leader_logs: [Log; 4],
    /// Bit set of the terms whose block has a certificate.
    pub(super) certified_terms: u8,
    pub(super) restart_count: u8,
    pub(super) campaign_count: u8,
    pub(super) has_duplicate_leader: bool,
}

impl State {
    /// Renames the first `member_count` members into a canonical order, so that states that differ
    /// only in names are explored once. Any renaming is sound, since no rule reads a name.
    pub(super) fn sort_members(&mut self, member_count: usize) {
        let members = self.members;
        let keys: [_; MAX_MEMBER_COUNT] = from_fn(|index| {
            let Member { term, has_voted, log, incarnations, role, .. } = members[index];
            let counted_by = members.each_ref().map(|collector| collector.tally.contains(index));
            (incarnations[index], role as u8, term, has_voted, log.0, incarnations, counted_by)
        });
        let mut order: [usize; MAX_MEMBER_COUNT] = from_fn(|index| index);
        order[..member_count].sort_by_key(|index| keys[*index]);
        let rename_set =
            |set: u8| (0..member_count).map(|index| (set >> order[index] & 1) << index).sum();
        self.members = order.map(|source| {
            let mut member = members[source];
            member.incarnations = order.map(|source| member.incarnations[source]);
            member.tally.incarnations = order.map(|source| member.tally.incarnations[source]);
            member.tally.responders = rename_set(member.tally.responders);
            if let Gate::Polling { ready_responders, .. } = &mut member.gate {
                *ready_responders = rename_set(*ready_responders);
            }
            member
        });
    }

    pub(super) fn is_certified(&self, term: usize) -> bool {
        self.certified_terms & 1 << term != 0
    }

    /// Returns whether every leader's log extends every log that was certified in an earlier term.
    pub(super) fn has_complete_leaders(&self) -> bool {
        self.leader_logs.iter().enumerate().filter(|(term, _)| self.is_certified(*term)).all(
            |(term, certified)| {
                self.leader_logs[term..]
                    .iter()
                    .all(|log| *log == Log::default() || log.starts_with(*certified))
            },
        )
    }
}
