//! The checker: a pure function from a history to its violations. It uses neither the verifier
//! crate nor the admission rules.

mod deliveries;
pub mod hashes;
mod model;
mod nodes;
mod observations;
mod refusals;
mod replay;
mod signatures;
mod submissions;
mod upgrades;

use std::collections::BTreeMap;

use anyhow::Result;
pub(crate) use deliveries::has_pending_work;
use parking_lot::Mutex;
use serde::Serialize;

use crate::History;

/// Violations of one promise that a verdict describes. It counts all of them.
const MAX_LISTED_VIOLATIONS: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Promise {
    /// An assigned slot is on a majority of storage nodes, and never bound to another message.
    P1,
    /// Slots have no gaps, and readers see a prefix that is tagged with its last slot.
    P2,
    /// Every state, query output and result equals that of a replay.
    P3,
    /// Every outbox message is scheduled exactly once, in the order of its channel.
    P4,
    /// Without a valid majority, the network refuses new messages. Nothing stored is called invalid.
    P5,
    /// A client message has at most one slot, and none unless a client sent it.
    Authenticity,
    /// A timer fires once, never early, and without a reader.
    Timers,
    /// A settlement covers the message and all its descendants.
    Settlement,
    /// A feed returns the result of each slot once and in order, also when it resumes from a cursor.
    Feeds,
    /// No message that is sent after `pause` returns runs the code that the following upgrade replaces.
    Pause,
    /// Fraud proofs name the nodes that signed false statements, and no honest node.
    Accountability,
    /// Faults cost only time: every message completes, and every node recovers.
    Liveness,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct ViolationList {
    pub count: usize,
    pub examples: Vec<String>,
}

/// The violated promises. It is empty for a valid history.
pub type Verdict = BTreeMap<Promise, ViolationList>;

/// Collects violations from any thread.
#[derive(Default)]
struct Violations(Mutex<Verdict>);

impl Violations {
    fn add(&self, promise: Promise, description: String) {
        let mut verdict = self.0.lock();
        let list = verdict.entry(promise).or_default();
        list.count += 1;
        if list.examples.len() < MAX_LISTED_VIOLATIONS {
            list.examples.push(description);
        }
    }
}

/// Adds a violation of `Promise::$promise` with a formatted description unless `$condition` holds.
macro_rules! require {
    ($violations:expr, $promise:ident, $condition:expr, $($description:tt)+) => {
        if !$condition {
            $violations.add($crate::check::Promise::$promise, format!($($description)+));
        }
    };
}
use require;

/// Checks `history` against every promise. An error means that the checker could not run.
pub fn check_history(history: &History) -> Result<Verdict> {
    let violations = Violations::default();
    let replays = replay::replay_logs(history, &violations)?;
    deliveries::check_deliveries(history, &replays, &violations);
    submissions::check_submissions(history, &replays, &violations);
    observations::check_observations(history, &replays, &violations);
    refusals::check_refusals(history, &replays, &violations);
    upgrades::check_upgrades(&history.upgrades, &violations);
    nodes::check_certificates(history, &violations);
    signatures::check_vote_signatures(history, &violations);
    signatures::check_scheduler_signatures(history, &violations);
    signatures::check_client_signatures(history, &violations);
    nodes::check_convictions(history, &violations);
    for error in &history.unexpected_errors {
        violations.add(Promise::Liveness, error.clone());
    }
    Ok(violations.0.into_inner())
}
