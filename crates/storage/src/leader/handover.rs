//! Sends the state of granted shards to their scheduler.

use std::collections::{BTreeSet, VecDeque};

use veract_machine::{Address, Instant, Peer};
use veract_protocol::{
    CertifiedGrant, Grant, Hash, HashedBlock, Result, SECOND, ShardId, Timestamp,
    admission::ShardSnapshot,
    get_encoded_size,
    wire::{Packet, SNAPSHOT_ITEMS_PER_ROUND, SNAPSHOT_TIMEOUT},
};

use crate::{Context, ledger::Ledger, reader::Reader};

/// Statuses and receipts queue behind the parts, and a scheduler that misses those loses its grants.
/// So a grant's unconfirmed bytes are limited to this many, or to those confirmed in the last period.
const MIN_WINDOW_BYTES: usize = 1 << 20;
const WINDOW_PERIOD: u64 = SECOND / 2;

enum Part {
    /// Copied at the grant, because client messages expire.
    Copied(ShardSnapshot),
    /// The index for `ShardState::export_log_part`.
    Log(usize),
}

/// The state of one grant that its scheduler has not confirmed.
struct Handover {
    grant: Hash,
    term: u64,
    scheduler: Address,
    /// Each part with its index and shard.
    parts: VecDeque<(u32, (ShardId, Part))>,
    /// The encoded size of each sent part.
    sent_sizes: Vec<usize>,
    confirmed_count: usize,
    /// The time and byte count of each recent confirmation.
    confirmations: VecDeque<(Instant, usize)>,
    progressed_at: Instant,
}

impl Handover {
    fn has_due_part(&self) -> bool {
        let window: usize = self.confirmations.iter().map(|(_, byte_count)| byte_count).sum();
        let unconfirmed: usize = self.sent_sizes[self.confirmed_count..].iter().sum();
        !self.parts.is_empty() && unconfirmed < window.max(MIN_WINDOW_BYTES)
    }

    fn is_complete(&self) -> bool {
        self.parts.is_empty() && self.confirmed_count == self.sent_sizes.len()
    }
}

/// The grants whose state is being sent. They take turns, and must be dropped before any rollback.
#[derive(Default)]
pub struct Handovers(VecDeque<Handover>);

/// Only while a grant is active and unused is the current state the state as of the grant.
fn is_unused(ledger: &Ledger, grant: &Hash) -> bool {
    ledger.state.grants().get(grant).is_some_and(|active| active.next_sequence == 0)
}

impl Handovers {
    pub fn has_due_parts(&self) -> bool {
        self.0.iter().any(Handover::has_due_part)
    }

    pub fn list_shards(&self, ledger: &Ledger) -> BTreeSet<ShardId> {
        let grants =
            self.0.iter().filter_map(|handover| ledger.state.grants().get(&handover.grant));
        grants.flat_map(|active| active.grant.shards.iter().copied()).collect()
    }

    /// Records that `scheduler` has loaded `part_count` parts of `grant`, and returns the newly confirmed bytes.
    pub fn record_progress(
        &mut self,
        now: Instant,
        scheduler: Address,
        grant: Hash,
        part_count: u32,
    ) -> usize {
        let is_match =
            |handover: &&mut Handover| (handover.grant, handover.scheduler) == (grant, scheduler);
        let Some(handover) = self.0.iter_mut().find(is_match) else { return 0 };
        let confirmed = handover.sent_sizes.get(handover.confirmed_count..part_count as usize);
        let byte_count = confirmed.map_or(0, |sizes| sizes.iter().sum());
        if byte_count > 0 {
            (handover.confirmed_count, handover.progressed_at) = (part_count as usize, now);
            handover.confirmations.retain(|(time, _)| now < time + WINDOW_PERIOD);
            handover.confirmations.push_back((now, byte_count));
        }
        byte_count
    }

    /// Sends the certified grant in `block`, and queues the state of its shards.
    pub fn send_grant(
        &mut self,
        context: &mut Context,
        ledger: &Ledger,
        reader: &Reader,
        term: u64,
        (block, record_index): (&HashedBlock, u16),
        grant: &Grant,
    ) -> Result<()> {
        let hash = grant.compute_hash();
        if !is_unused(ledger, &hash) {
            return Ok(());
        }
        let (mut parts, mut paged_shards) = (Vec::new(), Vec::new());
        for &shard in &grant.shards {
            let state = ledger.state.get_shard(shard)?;
            let (messages, end) = state.export_recent_messages();
            paged_shards.extend((end > 0).then_some((shard, end)));
            parts.extend((0..state.count_log_parts()).map(|index| (shard, Part::Log(index))));
            parts.extend(messages.into_iter().map(|part| (shard, Part::Copied(part))));
        }
        let scheduler = Address::for_node(grant.scheduler, grant.lane);
        let certified = CertifiedGrant {
            grant: grant.clone(),
            proof: reader.prove_record(block, record_index)?,
        };
        context.send(
            scheduler,
            Packet::Granted {
                grant: Box::new(certified),
                term,
                part_count: parts.len() as u32,
                paged_shards,
            },
        );
        self.0.push_back(Handover {
            grant: hash,
            term,
            scheduler,
            parts: (0..).zip(parts).collect(),
            sent_sizes: Vec::new(),
            confirmed_count: 0,
            confirmations: VecDeque::new(),
            progressed_at: context.now,
        });
        self.send_parts(context, ledger);
        Ok(())
    }

    /// Sends the parts of one round.
    pub fn send_parts(&mut self, context: &mut Context, ledger: &Ledger) {
        self.0.retain(|handover| {
            !handover.is_complete()
                && is_unused(ledger, &handover.grant)
                && context.now < handover.progressed_at + SNAPSHOT_TIMEOUT
        });
        let mut item_count = 0;
        while item_count < SNAPSHOT_ITEMS_PER_ROUND
            && let Some(index) = self.0.iter().position(Handover::has_due_part)
            && let Some(mut handover) = self.0.remove(index)
        {
            let Handover { grant, term, scheduler, .. } = handover;
            if let Some((part_index, (shard, part))) = handover.parts.pop_front()
                && let Ok(state) = ledger.state.get_shard(shard)
            {
                let part = match part {
                    Part::Copied(part) => part,
                    Part::Log(index) => state.export_log_part(index),
                };
                item_count += part.item_count();
                handover.sent_sizes.push(get_encoded_size(&part));
                context.send(scheduler, Packet::Snapshot { grant, term, part_index, shard, part });
                self.0.push_back(handover);
            }
        }
    }
}

/// Sends the client messages of `shard` that expire just before `end`, if `requester` holds `grant`.
pub fn send_page(
    context: &mut Context,
    ledger: &Ledger,
    requester: Address,
    grant: Hash,
    shard: ShardId,
    end: Timestamp,
) {
    if let (Some(active), Ok(state)) =
        (ledger.state.grants().get(&grant), ledger.state.get_shard(shard))
        && requester.peer == Peer::Node(active.grant.scheduler)
    {
        context.send(requester, Packet::Page { grant, shard, page: state.export_page(end) });
    }
}
