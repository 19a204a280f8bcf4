//! Times one lane of one compute unit, without a network:
//! `cargo run --release -p veract-compute --example measure_lane -- [standard|peak|hot]...`.

#[allow(dead_code)]
#[path = "../../tests/compute/harness/backend.rs"]
mod backend;
mod log;

use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};

use backend::Backend;
use veract_compute::{Completion, ComputeMachine, ComputeOptions, ComputeRole};
use veract_examples::market::MODULES;
use veract_packets::{Packet, Request, Response};
use veract_protocol::{testing::START_TIME, *};
use veract_state_machine::{Address, Context, Effect, Machine, Role};
use veract_vm::Vm;

/// The allocator of the `veract` binary.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const LANE: LaneId = LaneId(0);
const SCHEDULERS_PER_LANE: u16 = 2;

struct Load {
    name: &'static str,
    /// The numbers of escrow agents and of auctions.
    process_counts: (usize, usize),
    entries_per_block: usize,
    block_interval: u64,
    /// The blocks between a tentative block and its certificate; 0 without tentative blocks.
    certificate_lag: usize,
}

const LOADS: [Load; 3] = [
    Load {
        name: "standard",
        process_counts: (100_000, 90_000),
        entries_per_block: 15,
        block_interval: 830,
        certificate_lag: 5,
    },
    Load {
        name: "peak",
        process_counts: (100_000, 90_000),
        entries_per_block: 400,
        block_interval: 5_000,
        certificate_lag: 0,
    },
    Load {
        name: "hot",
        process_counts: (10_000, 1),
        entries_per_block: 400,
        block_interval: 3_000,
        certificate_lag: 0,
    },
];

struct Host {
    backend: Backend,
    registry: Arc<Registry>,
    machine: ComputeMachine,
    now: u64,
    height: Height,
    inputs: Vec<(Address, Packet)>,
    completions: Vec<Completion>,
    executed_slot_count: u64,
    /// The time in the machine and in the encoding of its packets.
    lane_time: Duration,
    worker_time: Duration,
}

impl Host {
    /// Runs rounds until the machine has no work at the present time.
    fn run_rounds(&mut self) {
        loop {
            let start = Instant::now();
            let mut context = Context::new(self.now, START_TIME + self.now, self.registry.clone());
            for completion in self.completions.drain(..) {
                self.machine.handle_completion(&mut context, completion);
            }
            for (from, packet) in self.inputs.drain(..) {
                self.machine.handle_input(&mut context, from, packet);
            }
            self.machine.flush(&mut context);
            let is_due = self.machine.get_deadline().is_some_and(|time| time <= self.now);
            context.effects.retain(|effect| match effect {
                Effect::Send(_, packet @ (Packet::Deliver(_) | Packet::Results(_))) => {
                    std::hint::black_box(encode(packet)).is_empty()
                }
                _ => true,
            });
            self.lane_time += start.elapsed();
            context.effects.into_iter().for_each(|effect| self.perform_effect(effect));
            if !is_due && self.inputs.is_empty() && self.completions.is_empty() {
                return;
            }
        }
    }

    fn perform_effect(&mut self, effect: Effect<Completion>) {
        match effect {
            Effect::Send(to, Packet::Request { id, request }) => {
                let response = Box::new(Ok(self.answer_request(to.lane, *request)));
                self.inputs.push((to, Packet::Response { id, response }));
            }
            Effect::Send(to, Packet::Subscribe { .. }) => {
                self.inputs.push((to, Packet::Status(self.backend.get_status(to.lane))))
            }
            Effect::Spawn(_, task) => {
                let start = Instant::now();
                self.completions.push(task());
                self.worker_time += start.elapsed();
            }
            Effect::Count("compute_executed_slots", count) => self.executed_slot_count += count,
            _ => {}
        }
    }

    /// A poll confirms every message, and finds two schedulers in each lane.
    fn answer_request(&mut self, lane: LaneId, request: Request) -> Response {
        let queries = match request {
            Request::PollChannels(queries) => queries,
            Request::FindSlots(spawns) => return Response::Slots(vec![Some(1); spawns.len()]),
            Request::AppendCursor(_) => return Response::Done,
            Request::ListStates { .. } | Request::ListShards => return Response::Done,
            Request::SubmitCheckpoint(_) => return Response::IsCounted(true),
            request => return self.backend.answer_request(lane, request),
        };
        let answers = queries.iter().map(|query| {
            let mut status = self.backend.get_status(query.lane);
            (status.height, status.certified_time) = (self.height, START_TIME + self.now);
            for (index, holder) in (0..).zip(status.holders.iter_mut().flatten()) {
                holder.scheduler =
                    NodeId(query.lane.0 * SCHEDULERS_PER_LANE + index % SCHEDULERS_PER_LANE);
            }
            Some(query.build_answer(vec![u64::MAX; query.channels.len()], status))
        });
        Response::ChannelAnswers(answers.collect())
    }

    fn push_entries(&mut self, load: &Load, shards: &[ShardId], log: Vec<HashedEntry>) {
        let network = &self.backend.network;
        let (first_header, proof) =
            (network.lanes[&LANE][0].header().clone(), network.prove_blocks(LANE, 1..=1));
        let leader = Address::for_node(self.backend.get_leader(), LANE);
        let (mut log, mut uncertified) = (log.into_iter(), VecDeque::new());
        while log.len() > 0 || !uncertified.is_empty() {
            let mut feed = Feed { shards: Vec::new(), blocks: Vec::new(), proof: proof.clone() };
            if log.len() > 0 {
                self.height += 1;
                let mut header = first_header.clone();
                header.metadata.height = self.height;
                let entries = log.by_ref().take(load.entries_per_block).collect();
                let (shards, block) = (shards.to_vec(), FeedBlock { header, entries });
                if load.certificate_lag == 0 {
                    (feed.shards, feed.blocks) = (shards, vec![block]);
                } else {
                    let header = block.header.clone();
                    uncertified.push_back(FeedBlock { header, entries: Vec::new() });
                    let block = block.into();
                    self.inputs.push((leader, Packet::TentativeBlock { shards, block }));
                    self.run_rounds();
                }
            }
            // A certificate covers two blocks.
            if uncertified.len() > load.certificate_lag || log.len() == 0 {
                feed.blocks.extend(uncertified.drain(..uncertified.len().min(2)));
            }
            if !feed.blocks.is_empty() {
                self.inputs.push((leader, Packet::Feed(feed.into())));
                self.run_rounds();
            }
            self.now += load.block_interval;
        }
    }
}

fn measure_load(load: &Load) {
    let parameters = Parameters { lane_count: 2, ..Parameters::default() };
    let (mut backend, vm) = (Backend::new(parameters), Arc::new(Vm::new(&parameters).unwrap()));
    for module in MODULES {
        backend.network.upload_module(module.bytes);
        vm.load_module(module.bytes).unwrap();
    }
    let registry = Arc::new(backend.network.registry.clone());
    let unit = registry.get_committee(ShardId(0))[0];
    let is_served = |shard: &ShardId| registry.get_committee(*shard).contains(&unit);
    let shards = Vec::from_iter(registry.parameters().get_shards(LANE).filter(is_served));
    let [spawns, bids] =
        log::build_log(&mut backend.network.clone(), &vm, &shards, load.process_counts);
    let options = ComputeOptions { memory_budget_bytes: 8 << 30, ..ComputeOptions::default() };
    let role = ComputeRole::with_vm(backend.network.get_identity(unit), options, vm);
    let mut host = Host {
        machine: role.create_machine(LANE, &registry, 1).unwrap(),
        height: backend.network.get_height(LANE),
        backend,
        registry,
        now: 0,
        inputs: Vec::new(),
        completions: Vec::new(),
        executed_slot_count: 0,
        lane_time: Duration::ZERO,
        worker_time: Duration::ZERO,
    };
    while host.machine.get_status().unready_reason.is_some() {
        host.now += MILLISECOND;
        host.run_rounds();
    }
    host.push_entries(load, &shards, spawns);
    (host.executed_slot_count, host.lane_time, host.worker_time) = Default::default();
    let slot_count = bids.len() as u32;
    // A profiler tells the measured part by its thread's name.
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().name("lane".to_owned());
        thread.spawn_scoped(scope, || host.push_entries(load, &shards, bids)).unwrap();
    });
    assert_eq!(host.executed_slot_count, u64::from(slot_count));
    let (lane_time, worker_time) = (host.lane_time / slot_count, host.worker_time / slot_count);
    println!("{}: {lane_time:.2?} per slot on the lane, {worker_time:.2?} on workers", load.name);
}

fn main() {
    let names = Vec::from_iter(std::env::args().skip(1));
    let is_selected = |load: &&Load| names.is_empty() || names.iter().any(|name| name == load.name);
    LOADS.iter().filter(is_selected).for_each(measure_load);
}
