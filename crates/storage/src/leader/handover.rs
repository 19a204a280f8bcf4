//! Sends the state of granted shards to their scheduler.

use std::collections::VecDeque;

use veract_machine::{Address, Peer};
use veract_protocol::{
    CertifiedGrant, Grant, Hash, HashedBlock, Result, ShardId, Timestamp,
    admission::ShardSnapshot,
    wire::{Packet, SNAPSHOT_ITEMS_PER_ROUND},
};

use crate::{Context, ledger::Ledger, reader::Reader};

enum Part {
    /// Copied at the grant, because client messages expire.
    Copied(ShardSnapshot),
    /// The index for `ShardState::export_log_part`.
    Log(usize),
}

/// The unsent state of one grant.
struct Handover {
    grant: Hash,
    term: u64,
    scheduler: Address,
    /// Each part with its index and shard.
    parts: VecDeque<(u32, (ShardId, Part))>,
}

/// The grants whose state is being sent. They take turns, and must be dropped before any rollback.
#[derive(Default)]
pub struct Handovers(VecDeque<Handover>);

/// Only while a grant is active and unused is the current state the state as of the grant.
fn is_unused(ledger: &Ledger, grant: &Hash) -> bool {
    ledger.state.grants().get(grant).is_some_and(|active| active.next_sequence == 0)
}

impl Handovers {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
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
        });
        self.send_parts(context, ledger);
        Ok(())
    }

    /// Sends the parts of one round.
    pub fn send_parts(&mut self, context: &mut Context, ledger: &Ledger) {
        let mut item_count = 0;
        while item_count < SNAPSHOT_ITEMS_PER_ROUND
            && let Some(mut handover) = self.0.pop_front()
        {
            let Handover { grant, term, scheduler, .. } = handover;
            if is_unused(ledger, &grant)
                && let Some((part_index, (shard, part))) = handover.parts.pop_front()
                && let Ok(state) = ledger.state.get_shard(shard)
            {
                let part = match part {
                    Part::Copied(part) => part,
                    Part::Log(index) => state.export_log_part(index),
                };
                item_count += part.item_count();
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
