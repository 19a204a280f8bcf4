//! The state of the model of cuts.

use crate::gate::member::{MAX_MEMBER_COUNT, Member, Positioned};

/// The highest Raft term that the model supports.
pub const MAX_TERM: usize = 4;

/// An index into a [`History`]. It stands for the log that ends with that item, and so for its root.
pub(super) type Id = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Item<T> {
    pub parent: Id,
    pub height: u8,
    pub value: T,
}

/// Every item that was ever created, as a tree. Item 0 is its root, which every log holds.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct History<T>(Vec<Item<T>>);

impl<T: Copy> History<T> {
    pub fn new(value: T) -> Self {
        Self(vec![Item { parent: 0, height: 0, value }])
    }

    pub fn get(&self, id: Id) -> Item<T> {
        self.0[usize::from(id)]
    }

    pub fn ids(&self) -> std::ops::Range<Id> {
        0..self.0.len() as Id
    }

    pub fn append(&mut self, parent: Id, value: T) -> Id {
        self.0.push(Item { parent, height: self.get(parent).height + 1, value });
        self.0.len() as Id - 1
    }

    /// Lists the prefixes of `log`, longest first.
    pub fn list_prefixes(&self, log: Id) -> impl Iterator<Item = Id> {
        std::iter::successors(Some(log), |id| (*id > 0).then(|| self.get(*id).parent))
    }

    pub fn starts_with(&self, log: Id, prefix: Id) -> bool {
        self.list_prefixes(log).any(|id| id == prefix)
    }

    pub fn are_consistent(&self, first: Id, second: Id) -> bool {
        self.starts_with(first, second) || self.starts_with(second, first)
    }
}

/// A lane block. Two with equal values still differ, as their records may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Block {
    pub generation: u64,
    pub is_start: bool,
}

/// An entry of the Raft log. The empty block that starts a term repeats the cut before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Cut {
    pub term: u8,
    pub head: Id,
    pub generation: u64,
    pub lane_leader: u8,
    /// The `start_count` of the selected process.
    pub incarnation: u8,
}

/// A member's two logs, and what its process remembers about them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Logs {
    pub cut: Id,
    pub position: (u8, u8),
    pub lane: Id,
    /// The start block of the latest generation that this process has seen.
    pub latest_start: Id,
    /// The cut for which a leader's tally counts votes.
    pub tallied_cut: Id,
    pub start_count: u8,
    /// The last archived block, if the member took the lane's archive base instead of its blocks.
    pub archive_base: Id,
}

impl Positioned for Logs {
    fn get_position(self) -> (u8, u8) {
        self.position
    }
}

/// One state of a replica set, with the history variables that the properties read.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct State {
    pub(super) members: [Member<Logs>; MAX_MEMBER_COUNT],
    pub(super) blocks: History<Block>,
    pub(super) cuts: History<Cut>,
    /// The log of each term's leader. Appends of its prefixes may arrive at any later time.
    pub(super) leader_logs: [Option<Id>; MAX_TERM + 1],
    /// The bit set of the cuts that each term's leader has certified.
    pub(super) certified_cuts: [u32; MAX_TERM + 1],
    pub(super) restart_count: u8,
    pub(super) campaign_count: u8,
    pub(super) archive_base_count: u8,
    pub(super) has_duplicate_leader: bool,
    pub(super) has_truncated_archive_base: bool,
}

impl State {
    pub(super) fn get_last_cut(&self, member: usize) -> Cut {
        self.cuts.get(self.members[member].log.cut).value
    }

    pub(super) fn get_generation(&self, block: Id) -> u64 {
        self.blocks.get(block).value.generation
    }

    pub(super) fn set_cut_log(&mut self, member: usize, cut: Id) {
        let (item, log) = (self.cuts.get(cut), &mut self.members[member].log);
        (log.cut, log.position) = (cut, (item.value.term, item.height));
    }

    pub(super) fn is_certified(&self, cut: Id) -> bool {
        self.certified_cuts.iter().any(|cuts| cuts & 1 << cut != 0)
    }

    fn list_certified_cuts(&self) -> impl Iterator<Item = (Id, Cut)> {
        self.cuts.ids().filter(|id| self.is_certified(*id)).map(|id| (id, self.cuts.get(id).value))
    }

    pub(super) fn is_block_certified(&self, block: Id) -> bool {
        self.list_certified_cuts().any(|(_, cut)| self.blocks.starts_with(cut.head, block))
    }

    /// Lists the blocks that lane leaders built, which units may have executed.
    pub(super) fn list_built_blocks(&self) -> impl Iterator<Item = Id> {
        self.blocks.ids().filter(|id| !self.blocks.get(*id).value.is_start)
    }

    /// Returns whether every later cut covers the blocks of each certified one.
    pub(super) fn do_certified_blocks_survive(&self) -> bool {
        self.list_certified_cuts().all(|(id, certified)| {
            let terms = self.certified_cuts.iter().zip(&self.leader_logs);
            let mut later_logs = terms
                .skip_while(|(cuts, _)| *cuts & 1 << id == 0)
                .filter_map(|(_, log)| log.as_ref());
            later_logs
                .all(|log| self.blocks.starts_with(self.cuts.get(*log).value.head, certified.head))
        })
    }

    pub(super) fn has_stored_certified_blocks(&self, member_count: usize) -> bool {
        self.list_certified_cuts().all(|(_, certified)| {
            let holders = self.members[..member_count].iter().filter(|member| {
                member.is_rolled_back || self.blocks.starts_with(member.log.lane, certified.head)
            });
            holders.count() > member_count / 2
        })
    }

    pub(super) fn has_unique_blocks(&self) -> bool {
        let get_key = |id| (self.get_generation(id), self.blocks.get(id).height);
        self.blocks.ids().all(|id| (0..id).all(|other| get_key(other) != get_key(id)))
    }

    /// Returns whether no certificate contradicts the base of a generation that has worked.
    pub(super) fn has_final_bases(&self) -> bool {
        self.list_built_blocks().all(|block| {
            let mut starts =
                self.blocks.list_prefixes(block).filter(|id| self.blocks.get(*id).value.is_start);
            let start = starts.next().unwrap_or_default();
            self.list_certified_cuts().all(|(_, cut)| self.blocks.are_consistent(start, cut.head))
        })
    }

    /// Returns whether any pair of a certified cut and a built block matches.
    pub(super) fn has_cut_and_block(&self, is_match: impl Fn(Cut, Id) -> bool) -> bool {
        self.list_certified_cuts()
            .any(|(_, cut)| self.list_built_blocks().any(|block| is_match(cut, block)))
    }
}
