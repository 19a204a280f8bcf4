//! Sends the resident state of granted shards to their scheduler, with filters of the other rows.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use veract_packets::{Packet, SNAPSHOT_ITEMS_PER_ROUND, SNAPSHOT_TIMEOUT};
use veract_protocol::{
    CertifiedGrant, Grant, Hash, HashedBlock, Result, SECOND, ShardId, Term,
    admission::{MAX_PAGE_ITEMS, PageKey, RowFilters, ShardSnapshot},
    get_encoded_size,
};
use veract_state_machine::{Address, Instant, Peer};

use crate::{Context, reader::Reader, state_machine::LaneStateMachine};

/// Statuses and receipts queue behind the parts, and a scheduler that misses those loses its grants.
/// So a grant's unconfirmed bytes are limited to this many, or to those confirmed in the last period.
const MIN_WINDOW_BYTES: usize = 128 << 10;
/// An offer queues behind the parts too, so this is below its timeout.
const WINDOW_PERIOD: u64 = SECOND * 3 / 10;
/// Items in one `Snapshot` packet, which keeps it under 60 kB. Each packet shows progress to both sides.
const PACKET_ITEMS: usize = 512;

enum Part {
    /// Copied at the grant, because client messages expire.
    Copied(ShardSnapshot),
    /// The index for `ShardState::export_log_part`.
    Log(usize),
}

/// The state of one grant that its scheduler has not confirmed.
struct Handover {
    grant: Hash,
    term: Term,
    scheduler: Address,
    /// The unsent items. No part is empty.
    parts: VecDeque<(ShardId, Part)>,
    /// The encoded size of each sent packet.
    sent_sizes: Vec<usize>,
    confirmed_count: usize,
    /// The time and byte count of each recent confirmation.
    confirmations: VecDeque<(Instant, usize)>,
    progressed_at: Instant,
    /// An eviction would remove rows from the unsent parts, which the sent filters lack.
    _pin: Arc<()>,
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
fn is_unused(state_machine: &LaneStateMachine, grant: &Hash) -> bool {
    state_machine.state.grants().get(grant).is_some_and(|active| active.next_sequence == 0)
}

impl Handovers {
    pub fn has_due_parts(&self) -> bool {
        self.0.iter().any(Handover::has_due_part)
    }

    pub fn list_shards(&self, state_machine: &LaneStateMachine) -> BTreeSet<ShardId> {
        let grants =
            self.0.iter().filter_map(|handover| state_machine.state.grants().get(&handover.grant));
        grants.flat_map(|active| active.grant.shards.iter().copied()).collect()
    }

    /// Whether the scheduler has confirmed the whole state of `grant` in this round.
    pub fn is_loaded(&self, grant: Hash) -> bool {
        self.0.iter().any(|handover| handover.grant == grant && handover.is_complete())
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
        state_machine: &LaneStateMachine,
        reader: &Reader,
        term: Term,
        (block, record_index): (&HashedBlock, u16),
        grant: &Grant,
    ) -> Result<()> {
        let hash = grant.compute_hash();
        if !is_unused(state_machine, &hash) {
            return Ok(());
        }
        let (mut parts, mut paged_shards, mut packet_count) = (VecDeque::new(), Vec::new(), 0);
        for &shard in &grant.shards {
            let state = state_machine.state.get_shard(shard)?;
            let (messages, end) = state.export_recent_messages();
            paged_shards.extend((end > 0).then_some((shard, end)));
            let log_parts = (0..).map(Part::Log).zip(state.list_log_part_sizes());
            let mut filters = RowFilters::default();
            let shard_index = state_machine.state.get_shard_index(shard) as u16;
            filters.extend(state_machine.row_files().list_filters(shard_index));
            // One filter fills a packet.
            let filters = filters.into_filters().into_iter().map(|filter| vec![filter]);
            let copied = [messages, state.export_omitted_counts()].into_iter();
            let copied = copied.chain(filters.map(ShardSnapshot::Filters)).map(|part| {
                let item_count = part.item_count();
                (Part::Copied(part), item_count)
            });
            let shard_parts = log_parts.chain(copied);
            for (part, item_count) in shard_parts.filter(|(_, item_count)| *item_count > 0) {
                packet_count += item_count.div_ceil(PACKET_ITEMS);
                parts.push_back((shard, part));
            }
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
                part_count: packet_count as u32,
                paged_shards,
            },
        );
        self.0.push_back(Handover {
            grant: hash,
            term,
            scheduler,
            parts,
            sent_sizes: Vec::new(),
            confirmed_count: 0,
            confirmations: VecDeque::new(),
            progressed_at: context.now,
            _pin: state_machine.pin_rows(),
        });
        self.send_parts(context, state_machine);
        Ok(())
    }

    /// Sends the parts of one round.
    pub fn send_parts(&mut self, context: &mut Context, state_machine: &LaneStateMachine) {
        self.0.retain(|handover| {
            !handover.is_complete()
                && is_unused(state_machine, &handover.grant)
                && context.now < handover.progressed_at + SNAPSHOT_TIMEOUT
        });
        let mut item_count = 0;
        while item_count < SNAPSHOT_ITEMS_PER_ROUND
            && let Some(index) = self.0.iter().position(Handover::has_due_part)
            && let Some(mut handover) = self.0.remove(index)
        {
            let Handover { grant, term, scheduler, .. } = handover;
            if let Some((shard, part)) = handover.parts.pop_front()
                && let Ok(state) = state_machine.state.get_shard(shard)
            {
                let mut remainder = match part {
                    Part::Copied(part) => part,
                    Part::Log(index) => state.export_log_part(index),
                };
                let part = remainder.take_items(PACKET_ITEMS);
                if remainder.item_count() > 0 {
                    handover.parts.push_front((shard, Part::Copied(remainder)));
                }
                let part_index = handover.sent_sizes.len() as u32;
                item_count += part.item_count();
                handover.sent_sizes.push(get_encoded_size(&part));
                context.send(scheduler, Packet::Snapshot { grant, term, part_index, shard, part });
                self.0.push_back(handover);
            }
        }
    }
}

/// Sends the client messages of `shard` with the keys just before `end`, if `requester` holds `grant`.
pub fn send_page(
    context: &mut Context,
    state_machine: &LaneStateMachine,
    requester: Address,
    grant: Hash,
    shard: ShardId,
    end: PageKey,
    max_count: u32,
) {
    if let (Some(active), Ok(state)) =
        (state_machine.state.grants().get(&grant), state_machine.state.get_shard(shard))
        && requester.peer == Peer::Node(active.grant.scheduler)
    {
        let page = state.export_page(end, max_count.clamp(1, MAX_PAGE_ITEMS) as usize);
        context.send(requester, Packet::Page { grant, shard, page });
    }
}
