//! Chooses the scheduler to which a unit sends a result.
//!
//! That is the holder of the cascade's shard, unless the shard is hot. Hundreds of units would then
//! send its holder one small packet per commit each. Other schedulers of its lane take those instead,
//! and forward them in batches (journal/decisions/hot-scheduler.md).

use std::collections::BTreeSet;

use foldhash::HashMap;
use veract_protocol::{ExecutionResult, NodeId, NodeRole, NodeStatus, Registry, SECOND, ShardId};
use veract_state_machine::{Address, Instant, Peer};

use crate::delivery::outbox::Outbox;

/// A shard is hot if all units together send it this many results per second, by one unit's estimate,
/// and [`MIN_HOT_SHARE_FACTOR`] times the results of an average scheduler.
const MIN_HOT_RESULT_RATE: u64 = 6_000;
const MIN_HOT_SHARE_FACTOR: u64 = 4;
/// Each group has one forwarder for each committee membership of a committee, so no single one can withhold a quorum.
const FORWARDER_GROUP_COUNT: usize = 2;

/// A scheduler, and the shard whose holder it was when it was chosen.
type Holding = (Address, ShardId);

/// Routes that share a packet are adjacent in this order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ResultRoute {
    forwarder: Option<Holding>,
    holder: Holding,
}

impl ResultRoute {
    pub fn get_receiver(&self) -> Address {
        self.forwarder.unwrap_or(self.holder).0
    }

    pub fn shares_packet(&self, other: &Self) -> bool {
        (self.forwarder, self.holder.0) == (other.forwarder, other.holder.0)
    }

    pub fn is_in_lost_site(&self, registry: &Registry) -> bool {
        matches!(self.holder.0.peer, Peer::Node(holder) if registry.is_in_lost_site(holder))
    }

    /// Whether one of its schedulers has been replaced.
    pub fn is_outdated(&self, now: Instant, outbox: &mut Outbox) -> bool {
        let mut holdings = self.forwarder.into_iter().chain([self.holder]);
        holdings.any(|(scheduler, shard)| {
            outbox.find_holder(now, shard).is_some_and(|current| current != scheduler)
        })
    }
}

#[derive(Default)]
pub struct ResultRoutes {
    period_start: Instant,
    /// The results since `period_start` by the shard of their cascade, if their process is in another.
    counts: HashMap<ShardId, u64>,
    hot_shards: BTreeSet<ShardId>,
}

/// Returns the shard of the cascade of `result`, unless that is the shard of its process. Only one
/// committee sends such results, in large batches.
fn find_remote_shard(result: &ExecutionResult) -> Option<ShardId> {
    Some(result.cascade.shard()).filter(|shard| *shard != result.process.shard())
}

impl ResultRoutes {
    pub fn count_result(&mut self, result: &ExecutionResult) {
        if let Some(shard) = find_remote_shard(result) {
            *self.counts.entry(shard).or_default() += 1;
        }
    }

    /// Chooses the hot shards once per second.
    pub fn update_hot_shards(&mut self, registry: &Registry, now: Instant) {
        let elapsed = now - self.period_start;
        if elapsed < SECOND {
            return;
        }
        let [unit_count, scheduler_count] = [NodeRole::Compute, NodeRole::Scheduler].map(|role| {
            registry
                .nodes()
                .iter()
                .filter(|node| node.role == role && node.status == NodeStatus::Active)
                .count() as u64
        });
        let total: u64 = self.counts.values().sum();
        let is_hot = |(_, count): &(ShardId, u64)| {
            count * unit_count * SECOND >= MIN_HOT_RESULT_RATE * elapsed
                && count * scheduler_count >= MIN_HOT_SHARE_FACTOR * total
        };
        self.hot_shards = self.counts.drain().filter(is_hot).map(|(shard, _)| shard).collect();
        self.period_start = now;
    }

    /// Returns the route of the `result` of `unit`; `None` if the holder is unknown.
    pub fn find_route(
        &self,
        (registry, now): (&Registry, Instant),
        outbox: &mut Outbox,
        unit: NodeId,
        result: &ExecutionResult,
    ) -> Option<ResultRoute> {
        let holder = outbox.find_holder(now, result.cascade.shard())?;
        let hot_shard = find_remote_shard(result).filter(|shard| self.hot_shards.contains(shard));
        let forwarder = hot_shard.and_then(|hot_shard| {
            let source = result.process.shard();
            let committee = registry.get_committee(source);
            let committee_membership_index = committee.iter().position(|member| *member == unit)?;
            let count = FORWARDER_GROUP_COUNT * committee.len();
            let shards = || registry.parameters().get_shards(holder.lane);
            let later = shards().filter(|shard| *shard > hot_shard);
            let mut forwarders = Vec::<Holding>::with_capacity(count);
            // A lane with few schedulers has no forwarders.
            let mut candidates = later.chain(shards().take_while(|shard| *shard < hot_shard));
            while forwarders.len() < count {
                let shard = candidates.next()?;
                let scheduler = outbox.find_holder(now, shard).filter(|scheduler| {
                    *scheduler != holder && forwarders.iter().all(|(other, _)| other != scheduler)
                });
                forwarders.extend(scheduler.map(|scheduler| (scheduler, shard)));
            }
            let group_index = usize::from(source.0) % FORWARDER_GROUP_COUNT;
            Some(forwarders[group_index * committee.len() + committee_membership_index])
        });
        Some(ResultRoute { forwarder, holder: (holder, result.cascade.shard()) })
    }
}
