//! The counters that order the leaders of a log: Raft terms, and generations under cuts.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::id::define_integer;

/// Orders the histories of a network. It is 0 for the first, and about the time of the recovery,
/// in seconds since 1970, for each later one.
pub type RecoveryEpoch = u64;

/// The low bits of a Raft term count the elections within its epoch.
const ELECTION_BIT_COUNT: u32 = 30;

define_integer!(
    /// A period in which a log has at most one leader; 0 precedes the first. It is a Raft term, except
    /// in a data lane under cuts, whose blocks have their [`GenerationNumber`] as their term.
    #[derive(Default)]
    Term(u64)
);
define_integer!(
    /// Orders the generations of a network; 0 precedes the first.
    #[derive(Default)]
    GenerationNumber(u64)
);

/// Returns the epoch of a Raft term. The term of a generation's block has none.
pub fn get_term_epoch(term: Term) -> RecoveryEpoch {
    term.0 >> ELECTION_BIT_COUNT
}

/// Returns the lowest Raft term of `epoch`, in which nobody leads.
pub fn get_first_term(epoch: RecoveryEpoch) -> Term {
    Term(epoch << ELECTION_BIT_COUNT)
}

impl Term {
    pub const fn next(self) -> Self {
        Self(self.0 + 1)
    }

    /// Returns the generation of a data lane's block with this term.
    pub const fn to_generation(self) -> GenerationNumber {
        GenerationNumber(self.0)
    }
}

impl GenerationNumber {
    /// A lower term is that of a block from a lane's own election.
    pub const MIN: Self = Self(1 << 32);

    /// Returns the term of this generation's blocks.
    pub const fn to_term(self) -> Term {
        Term(self.0)
    }

    /// Returns the generation that the leader of Raft term `term` starts after this one. A term has
    /// one leader, so no two generations share a number.
    pub fn compute_next(self, term: Term) -> Self {
        // After a recovery, a term counts as a millisecond from the epoch on, and has 2^20 generations.
        let first = match get_term_epoch(term) {
            0 => term.0 * Self::MIN.0,
            epoch => (epoch * 1_000 + term.0 - get_first_term(epoch).0) << 20,
        };
        Self((self.0 + 1).max(first))
    }

    /// Whether this generation started before the recovery in whose epoch Raft term `term` lies.
    pub fn precedes_recovery(self, term: Term) -> bool {
        let epoch = get_term_epoch(term);
        epoch > 0 && self < Self::default().compute_next(get_first_term(epoch))
    }
}
