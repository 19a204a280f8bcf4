//! The example market: time per message with one hot auction and with uniformly chosen processes.

use std::collections::{HashMap, VecDeque};
use std::sync::Barrier;
use std::time::Duration;

use rand::prelude::*;
use veract_examples::market::{MODULES, Market};
use veract_protocol::{Body, HashedEntry, Parameters, PublicKey, ShardId, Status, hash_object};
use veract_vm::{Process, Vm};

use crate::{OWNER, build_entry, build_message, create_process, measure_time, print_row};

const BID_COUNT: usize = 80_000;

/// Entries in execution order, each with the index of its process. The spawns come first.
type Log = Vec<(usize, HashedEntry)>;

pub fn measure_market(vm: &Vm) {
    for module in MODULES {
        let (_, duration) = measure_time(|| vm.load_module(module.bytes).unwrap());
        print_row(&format!("compile {}", module.name), duration);
    }
    for (process_count, thread_count) in [(3, 1), (200_000, 1), (25_000, 8)] {
        let barrier = Barrier::new(thread_count);
        let run_thread = || {
            let market = build_market(process_count);
            time_replay(vm, &market, &build_log(vm, &market), &barrier)
        };
        let (message_time, spawn_time) = std::thread::scope(|scope| {
            let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_thread)).collect();
            threads.into_iter().map(|thread| thread.join().unwrap()).max().unwrap()
        });
        print_row(&format!("{thread_count} x {process_count} processes: spawn"), spawn_time);
        print_row(&format!("{thread_count} x {process_count} processes: message"), message_time);
    }
}

fn derive_bidder_key(index: usize) -> PublicKey {
    PublicKey(hash_object(&index.to_le_bytes()).0)
}

fn build_market(process_count: usize) -> Market {
    let mut market = Market::new(OWNER);
    let get_shard = |index: usize| ShardId(index as u16 % Parameters::default().shard_count);
    let escrows: Vec<_> = (0..process_count / 2)
        .map(|index| market.add_escrow(get_shard(index), derive_bidder_key(index), 1 << 40))
        .collect();
    let bots: Vec<_> =
        (0..process_count.div_ceil(20)).map(|index| market.add_bot(get_shard(index))).collect();
    for (index, seller) in
        escrows.iter().enumerate().take(process_count - escrows.len() - bots.len())
    {
        market.add_auction(get_shard(index), *seller, bots[index % bots.len()], Some(u64::MAX));
    }
    market
}

fn create_processes(market: &Market) -> Vec<Process> {
    market.spawns().map(|spawn| create_process(spawn.process)).collect()
}

fn build_log(vm: &Vm, market: &Market) -> Log {
    let mut processes = create_processes(market);
    let indexes: HashMap<_, _> = processes.iter().map(Process::id).zip(0..).collect();
    let mut random = StdRng::seed_from_u64(1);
    let spawns =
        market.spawns().map(|spawn| build_message(OWNER, spawn.process, spawn.body.clone()));
    let bids = (1..=BID_COUNT as u64).map(|amount| {
        let bidder = random.random_range(0..market.escrows.len());
        let auction = market.auctions.choose(&mut random).unwrap().spawn.process;
        build_message(
            derive_bidder_key(bidder),
            auction,
            Body::from_payload(market.escrows[bidder].encode_bid(amount)),
        )
    });
    // Many concurrent cascades, so that a process leaves the cache between two of its messages.
    let concurrent_count = processes.len().div_ceil(10);
    let (mut inputs, mut queue, mut log) = (spawns.chain(bids), VecDeque::new(), Log::new());
    loop {
        queue.extend(inputs.by_ref().take(concurrent_count.saturating_sub(queue.len())));
        let Some(message) = queue.pop_front() else { return log };
        let index = indexes[&message.target()];
        let entry = build_entry(&processes[index], message);
        let applied = vm.apply(&mut processes[index], &entry).unwrap();
        queue.extend(
            applied.deliveries.into_iter().map(|item| veract_protocol::Message::Delivery(item.1)),
        );
        log.push((index, entry));
    }
}

/// Returns the mean time of a message and of a spawn.
fn time_replay(vm: &Vm, market: &Market, log: &Log, barrier: &Barrier) -> (Duration, Duration) {
    let mut processes = create_processes(market);
    let (spawns, messages) = log.split_at(processes.len());
    let [spawn_time, message_time] = [spawns, messages].map(|entries| {
        barrier.wait();
        let ((), duration) = measure_time(|| {
            for (index, entry) in entries {
                let applied = vm.apply(&mut processes[*index], entry).unwrap();
                assert_eq!(applied.result.outcome.status, Status::Success);
            }
        });
        duration / entries.len() as u32
    });
    (message_time, spawn_time)
}
