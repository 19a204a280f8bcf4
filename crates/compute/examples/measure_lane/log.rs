//! Generates the entries of the example market, with the bids of `veract bench market`.

use std::collections::{HashMap, VecDeque};

use rand::{distr::weighted::WeightedIndex, prelude::*};
use veract_examples::market::Market;
use veract_protocol::{
    Body, ClientMessage, HashedEntry, Message, ProcessId, PublicKey, ShardId, Signature,
    hash_object, testing::TestNetwork,
};
use veract_vm::{Process, Vm};

const OWNER: PublicKey = PublicKey([1; 32]);
const BID_COUNT: u64 = 120_000;
const CONCURRENT_BID_COUNT: usize = 2_000;
const ZIPF_EXPONENT: f64 = 0.9;

fn derive_bidder_key(index: usize) -> PublicKey {
    PublicKey(hash_object(&index.to_le_bytes()).0)
}

fn build_message(sender: PublicKey, target: ProcessId, body: Body) -> Message {
    let signature = Signature([0; 64]);
    ClientMessage { sender, target, nonce: 0, expires_at: 0, body, signature }.into()
}

fn build_popularity(rank_count: usize) -> WeightedIndex<f64> {
    WeightedIndex::new((1..=rank_count).map(|rank| (rank as f64).powf(-ZIPF_EXPONENT))).unwrap()
}

/// Returns the spawns and the later entries of `shards`. The first auction is in the first of them.
pub fn build_log(
    network: &mut TestNetwork,
    vm: &Vm,
    shards: &[ShardId],
    (escrow_count, auction_count): (usize, usize),
) -> [Vec<HashedEntry>; 2] {
    let (mut random, mut market) = (StdRng::seed_from_u64(1), Market::new(OWNER));
    let shard_count = network.registry.parameters().shard_count;
    let mut choose_shard = || ShardId(random.random_range(0..shard_count));
    let escrows: Vec<_> = (0..escrow_count)
        .map(|index| market.add_escrow(choose_shard(), derive_bidder_key(index), 1 << 50))
        .collect();
    let bots: Vec<_> =
        (0..auction_count.div_ceil(9)).map(|_| market.add_bot(choose_shard())).collect();
    for (index, seller) in escrows.iter().enumerate().take(auction_count) {
        let shard = if index == 0 { shards[0] } else { choose_shard() };
        market.add_auction(shard, *seller, bots[index % bots.len()], Some(u64::MAX));
    }
    let (bidders, auctions) = (build_popularity(escrow_count), build_popularity(auction_count));
    let mut spawns =
        market.spawns().map(|spawn| build_message(OWNER, spawn.process, spawn.body.clone()));
    let mut bids = (1..=BID_COUNT).map(|amount| {
        let bidder = bidders.sample(&mut random);
        let auction = market.auctions[auctions.sample(&mut random)].spawn.process;
        let body = Body::from_payload(market.escrows[bidder].encode_bid(amount));
        build_message(derive_bidder_key(bidder), auction, body)
    });
    let (network_id, mut processes) = (network.registry.network_id(), HashMap::new());
    [&mut spawns as &mut dyn Iterator<Item = Message>, &mut bids].map(|inputs| {
        let (mut queue, mut log) = (VecDeque::new(), Vec::new());
        loop {
            queue.extend(inputs.take(CONCURRENT_BID_COUNT.saturating_sub(queue.len())));
            let Some(message) = queue.pop_front() else { return log };
            let entry = network.build_entry(message);
            let process = (processes.entry(entry.process()))
                .or_insert_with(|| Process::new(network_id, shard_count, entry.process()));
            let deliveries = vm.apply(process, &entry).unwrap().deliveries;
            queue.extend(deliveries.into_iter().map(|(_, item)| Message::Delivery(item)));
            log.extend(shards.contains(&entry.process().shard()).then_some(entry));
        }
    })
}
