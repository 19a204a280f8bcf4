//! Enforces the proposal interval of the credit.

use std::collections::{BTreeMap, VecDeque};

use veract_packets::Credit;
use veract_protocol::{Hash, NodeId, ProposalHeader, SECOND, ShardId, policy::TokenBucket};
use veract_state_machine::Instant;

/// A stalled link delivers at once what a scheduler has signed in up to 1.5 s.
const MAX_BURST_TIME: u64 = 2 * SECOND;
/// Proposals that follow an earlier credit may arrive for this long.
const INTERVAL_RETENTION: u64 = 4 * SECOND;

struct Bucket {
    grant: Hash,
    /// The proposals of `grant` that have been charged. Their copies are free.
    charged_count: u64,
    tokens: TokenBucket,
}

#[derive(Default)]
pub struct ProposalLimiter {
    /// Recent intervals, ascending, each with the last time at which it was credited.
    intervals: VecDeque<(u64, Instant)>,
    /// By a grant's scheduler and first shard, because a scheduler can get a new grant at will.
    buckets: BTreeMap<(NodeId, ShardId), Bucket>,
}

impl ProposalLimiter {
    pub fn record_interval(&mut self, now: Instant, interval: u64) {
        self.intervals.retain(|(other, time)| *other < interval && now < time + INTERVAL_RETENTION);
        self.intervals.push_back((interval, now));
    }

    /// Charges the proposals up to that with `header`, unless they exceed the rate, and returns whether it did.
    pub fn admit_proposal(
        &mut self,
        now: Instant,
        first_shard: ShardId,
        header: &ProposalHeader,
        next_sequence: u64,
    ) -> bool {
        let interval = self
            .intervals
            .front()
            .map_or(Credit::FULL.proposal_interval, |(interval, _)| *interval);
        let bucket = self.buckets.get(&(header.scheduler, first_shard));
        let charged_count = bucket
            .filter(|bucket| bucket.grant == header.grant)
            .map_or(0, |bucket| bucket.charged_count);
        let end_sequence = header.sequence.saturating_add(1);
        let new_count = end_sequence.saturating_sub(charged_count.max(next_sequence));
        let mut tokens =
            bucket.map_or(TokenBucket::with_burst_period(MAX_BURST_TIME), |bucket| bucket.tokens);
        let is_admitted = tokens.try_take_time(now, new_count.saturating_mul(interval));
        if is_admitted && new_count > 0 {
            self.buckets.insert(
                (header.scheduler, first_shard),
                Bucket { grant: header.grant, charged_count: end_sequence, tokens },
            );
        }
        is_admitted
    }
}
