//! Sends the state of granted shards to their scheduler.

use veract_machine::{Address, Peer};
use veract_protocol::{
    CertifiedGrant, Grant, Hash, HashedBlock, Result, ShardId, Timestamp, wire::Packet,
};

use crate::{Context, ledger::Ledger, reader::Reader};

/// Sends a certified grant with the state of its shards.
pub fn send_grant(
    context: &mut Context,
    ledger: &Ledger,
    reader: &Reader,
    term: u64,
    block: &HashedBlock,
    record_index: u16,
    grant: &Grant,
) -> Result<()> {
    // Only while the grant is active and unused is the current state the state as of the grant.
    let hash = grant.compute_hash();
    if ledger.state.grants().get(&hash).is_none_or(|active| active.next_sequence > 0) {
        return Ok(());
    }
    let (mut parts, mut paged_shards) = (Vec::new(), Vec::new());
    for shard in &grant.shards {
        let (snapshot, end) = ledger.state.get_shard(*shard)?.export_partial_snapshot();
        paged_shards.extend((end > 0).then_some((*shard, end)));
        parts.extend(snapshot.into_iter().map(|part| (*shard, part)));
    }
    let scheduler = Address::for_node(grant.scheduler, grant.lane);
    let certified =
        CertifiedGrant { grant: grant.clone(), proof: reader.prove_record(block, record_index)? };
    context.send(
        scheduler,
        Packet::Granted {
            grant: Box::new(certified),
            term,
            part_count: parts.len() as u32,
            paged_shards,
        },
    );
    for (part_index, (shard, part)) in (0..).zip(parts) {
        context.send(scheduler, Packet::Snapshot { grant: hash, term, part_index, shard, part });
    }
    Ok(())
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
