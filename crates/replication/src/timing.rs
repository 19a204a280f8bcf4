//! The times that the Raft logs and the cuts above them share, in microseconds.

use veract_protocol::{MILLISECOND, SECOND};

/// Between the heartbeats of a Raft leader, the reports of a lane leader, and the probes of a replica.
pub const HEARTBEAT_INTERVAL: u64 = 50 * MILLISECOND;
/// A leader whose connection has closed has this long to connect again. Meanwhile the other replicas
/// see the same disconnect.
pub const RECONNECTION_TIMEOUT: u64 = 20 * MILLISECOND;
/// Between the repetitions of a request or of a disk operation for which no commit waits.
pub const RETRY_INTERVAL: u64 = 200 * MILLISECOND;
/// The answers of a restart quorum expire after this long. It exceeds a slow disk's fsync.
pub const POLL_ROUND_DURATION: u64 = 5 * SECOND;
/// After an operator accepts data loss, a round still collects answers for this long.
pub const OVERRIDE_DELAY: u64 = SECOND;
/// How long a node must keep up before it gets a role, and a reason must last before a working leader moves.
pub const STABILITY_PERIOD: u64 = 3 * SECOND;
/// The most by which a large transfer extends a timeout.
pub const MAX_TRANSFER_TIME: u64 = 30 * SECOND;
