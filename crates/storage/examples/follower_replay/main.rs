//! Replays the pushes of a 1,000-node market through one follower's decoding, signature check,
//! state machines, write-ahead log and sealing. It prints CPU time and bytes per message.
//!
//! One thread runs all stages, without sockets, TLS or the log of cuts.
//! journal/measurements/components.md has its results.

mod market;

use std::{path::PathBuf, sync::Arc, time::Duration};

use clap::Parser;
use cpu_time::ThreadTime;
use veract_log_store::{DirectoryDisk, Store, StoreOptions};
use veract_packets::CutPacket;
use veract_protocol::{
    BatchContent, BatchHeader, Bytes, HashedBlock, LaneId, MILLISECOND, NodeId, Parameters,
    Registry, SECOND, Signed, Statement, ValidatedBatch, decode, encode, get_encoded_size,
    testing::{build_genesis, build_identity},
};
use veract_storage::{LaneStateMachine, ReceivedBlocks};

use crate::market::{BLOCK_INTERVAL, Market};

/// The allocator of the `veract` binary.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const LANE_COUNT: u16 = 20;
const SHARD_COUNT: u16 = 800;
const PUSH_INTERVAL: u64 = 20 * MILLISECOND;
/// The blocks of a push are committed this many pushes later.
const COMMIT_DELAY_PUSH_COUNT: usize = 3;

#[derive(Parser)]
struct Arguments {
    /// Where to create the temporary data directory. On tmpfs, fsync does nothing.
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    /// Messages per second in all lanes together.
    #[arg(long, default_value_t = 60_000)]
    rate: u64,
    /// Seconds of traffic before the measurement. Every lane must seal its spawns in that time.
    #[arg(long, default_value_t = 7)]
    warm_up: u64,
    /// Seconds of measured traffic.
    #[arg(long, default_value_t = 15)]
    duration: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Replays a node that validates no lane: the pushes have two signatures, and stay encoded.
    #[arg(long)]
    opaque: bool,
}

#[derive(Clone, Copy, Debug)]
enum Stage {
    Decoding,
    Signatures,
    LaneStateMachine,
    WriteAheadLog,
    Snapshots,
    Sealing,
}

const STAGES: [Stage; 6] = [
    Stage::Decoding,
    Stage::Signatures,
    Stage::LaneStateMachine,
    Stage::WriteAheadLog,
    Stage::Snapshots,
    Stage::Sealing,
];

/// The CPU time of each [`Stage`].
#[derive(Default)]
struct StageTimes([Duration; STAGES.len()]);

impl StageTimes {
    fn measure<T>(&mut self, stage: Stage, run: impl FnOnce() -> T) -> T {
        let start = ThreadTime::now();
        let result = run();
        self.0[stage as usize] += start.elapsed();
        result
    }
}

/// The encoded pushes of all lanes in one [`PUSH_INTERVAL`].
#[derive(Default)]
struct Round {
    packets: Vec<Bytes>,
    message_count: usize,
    proposal_count: usize,
    attestation_count: usize,
    canonical_bytes: usize,
    /// The lane, height and message count of each block.
    block_sizes: Vec<(LaneId, u64, usize)>,
}

impl Round {
    fn new(registry: &Registry, blocks: Vec<HashedBlock>, is_opaque: bool) -> Self {
        let blocks = Vec::from_iter(blocks.into_iter().map(Arc::new));
        let build_push = |lane| {
            let blocks = blocks.iter().filter(|block| block.metadata.lane == lane);
            if is_opaque {
                return encode(&build_validated_push(registry, &Vec::from_iter(blocks.cloned())))
                    .into();
            }
            let blocks = blocks.map(|block| block.bytes().clone()).collect();
            encode(&CutPacket::Push { lane, blocks, forward_to: Vec::new() }).into()
        };
        let proposals = blocks.iter().flat_map(|block| block.proposals());
        Self {
            packets: (0..LANE_COUNT).map(LaneId).map(build_push).collect(),
            message_count: blocks.iter().flat_map(|block| block.entries()).count(),
            proposal_count: proposals.clone().count(),
            attestation_count: proposals.map(|(_, proposal)| proposal.evidence.len()).sum(),
            canonical_bytes: blocks.iter().map(|block| get_encoded_size(&***block)).sum(),
            block_sizes: blocks
                .iter()
                .map(|block| (block.metadata.lane, block.height(), block.entries().count()))
                .collect(),
        }
    }
}

fn build_validated_push(registry: &Registry, blocks: &[Arc<HashedBlock>]) -> CutPacket {
    let (first, content) = (blocks[0].metadata, BatchContent::new(blocks));
    let header = BatchHeader {
        lane: first.lane,
        generation: first.term.to_generation(),
        first_height: first.height,
        // Only the check of a cut reads the roots.
        roots: blocks.iter().map(|block| block.hash()).collect(),
        content_hash: content.compute_hash(),
    };
    let [leader, validator] = [0, 1].map(|offset| {
        let index = 5 * usize::from(first.lane.0) + offset;
        build_identity(registry, registry.get_replicas(LaneId::CUTS)[index])
    });
    let signature = validator.sign(header.compute_digest());
    let batch = ValidatedBatch::new(Signed::new(&leader, header), validator.node_id, signature);
    CutPacket::PushValidated {
        batch: batch.into(),
        content: content.into(),
        forward_to: Vec::new(),
    }
}

struct Follower {
    registry: Registry,
    store: Arc<Store>,
    state_machines: Vec<LaneStateMachine>,
    /// The last height of each lane after each round.
    round_heights: Vec<Vec<u64>>,
    times: StageTimes,
}

impl Follower {
    fn open(registry: &Registry, directory: &tempfile::TempDir, is_opaque: bool) -> Self {
        let node = registry.get_replicas(LaneId::CUTS)[0];
        let disk = Arc::new(DirectoryDisk::open(directory.path(), &[]).unwrap());
        let options =
            StoreOptions::for_node(node, LANE_COUNT.into(), registry.get_replicas(LaneId(0)).len());
        let store = Store::open(disk, registry.network_id(), options).unwrap();
        let open_state_machine = |lane| open_state_machine(&store, registry, lane, node, is_opaque);
        let state_machines = registry.parameters().lanes().map(open_state_machine).collect();
        let (round_heights, times) = Default::default();
        Self { registry: registry.clone(), store, state_machines, round_heights, times }
    }

    fn count_sealed_messages(&self, rounds: &[Round]) -> usize {
        let blocks = rounds.iter().flat_map(|round| &round.block_sizes);
        let sealed = blocks
            .filter(|(lane, height, _)| *height <= self.store.open_lane(*lane).get_sealed_height());
        sealed.map(|(.., message_count)| message_count).sum()
    }

    fn replay_round(&mut self, round: &Round) {
        let Self { registry, store, state_machines, round_heights, times } = self;
        for (state_machine, packet) in state_machines.iter_mut().zip(&round.packets) {
            let mut received = [times.measure(Stage::Decoding, || {
                ReceivedBlocks::decode(decode(packet).unwrap(), |_| state_machine.is_opaque())
                    .unwrap()
            })];
            times.measure(Stage::Signatures, || {
                ReceivedBlocks::verify_signatures(registry, &received).unwrap()
            });
            times.measure(Stage::Decoding, || received[0].release_evidence());
            times.measure(Stage::LaneStateMachine, || {
                let [ReceivedBlocks { pushed, .. }] = received;
                pushed
                    .into_iter()
                    .for_each(|block| drop(state_machine.append_lane_block(block).unwrap()));
            });
        }
        times.measure(Stage::WriteAheadLog, || store.sync().unwrap());
        round_heights.push(state_machines.iter().map(LaneStateMachine::last_height).collect());
        let heights = &round_heights[round_heights.len().saturating_sub(COMMIT_DELAY_PUSH_COUNT)];
        times.measure(Stage::LaneStateMachine, || {
            for (state_machine, height) in state_machines.iter_mut().zip(heights) {
                state_machine.log.set_committed_height(*height);
                state_machine.commit_blocks(*height).unwrap();
            }
        });
        times.measure(Stage::Snapshots, || {
            state_machines
                .iter_mut()
                .filter_map(LaneStateMachine::take_snapshot_task)
                .for_each(|task| task().unwrap());
        });
        times.measure(Stage::Sealing, || {
            while store.needs_maintenance() {
                store.run_maintenance().unwrap();
            }
        });
    }
}

fn open_state_machine(
    store: &Store,
    registry: &Registry,
    lane: LaneId,
    node: NodeId,
    is_opaque: bool,
) -> LaneStateMachine {
    let open = if is_opaque { LaneStateMachine::open_opaque } else { LaneStateMachine::open };
    let mut state_machine = open(store.open_lane(lane), registry, lane, node).unwrap();
    state_machine.replay_log().unwrap();
    state_machine
}

fn generate_rounds(registry: &Registry, arguments: &Arguments) -> Vec<Round> {
    let mut market = Market::new(registry, arguments.seed);
    let mut rounds = vec![Round::new(registry, market.build_setup_blocks(), arguments.opaque)];
    for index in 0..(arguments.warm_up + arguments.duration) * SECOND / PUSH_INTERVAL {
        let [start, end] = [index, index + 1].map(|index| index * PUSH_INTERVAL / BLOCK_INTERVAL);
        let blocks = (start..end).flat_map(|_| market.build_next_blocks(arguments.rate));
        rounds.push(Round::new(registry, blocks.collect(), arguments.opaque));
    }
    rounds
}

fn main() {
    let arguments = Arguments::parse();
    // Parallel signature checks then count for this thread.
    rayon::ThreadPoolBuilder::new().num_threads(1).use_current_thread().build_global().unwrap();
    let parameters =
        Parameters { lane_count: LANE_COUNT, shard_count: SHARD_COUNT, ..Parameters::default() };
    let registry = Registry::new(build_genesis(parameters, 400, 500, 100)).unwrap();
    let all_rounds = generate_rounds(&registry, &arguments);
    let (warm_up, rounds) =
        all_rounds.split_at((1 + arguments.warm_up * SECOND / PUSH_INTERVAL) as usize);

    let directory = tempfile::tempdir_in(&arguments.directory).unwrap();
    let mut follower = Follower::open(&registry, &directory, arguments.opaque);
    warm_up.iter().for_each(|round| follower.replay_round(round));
    eprintln!("process {} starts the measurement", std::process::id());
    follower.times = StageTimes::default();
    let before = follower.store.get_statistics();
    let initial_sealed_count = follower.count_sealed_messages(&all_rounds);
    rounds.iter().for_each(|round| follower.replay_round(round));
    let after = follower.store.get_statistics();

    let sum_rounds =
        |get_count: fn(&Round) -> usize| rounds.iter().map(get_count).sum::<usize>() as f64;
    let message_count = sum_rounds(|round| round.message_count);
    let sealed_count = (follower.count_sealed_messages(&all_rounds) - initial_sealed_count) as f64;
    println!(
        "{message_count} messages, {sealed_count} sealed; {:.2} per proposal, {:.2} attestations each",
        message_count / sum_rounds(|round| round.proposal_count),
        sum_rounds(|round| round.attestation_count) / message_count,
    );
    let segment_bytes = (after.segment_bytes - before.segment_bytes) as f64 / sealed_count;
    let index_bytes = (after.index_bytes as f64 - before.index_bytes as f64) / sealed_count;
    println!(
        "bytes per message: canonical {:.0}, wire {:.0}, write-ahead log {:.0}, disk {:.0} (segments {segment_bytes:.0}, indexes {index_bytes:.0})",
        sum_rounds(|round| round.canonical_bytes) / message_count,
        sum_rounds(|round| round.packets.iter().map(Bytes::len).sum()) / message_count,
        (after.wal_written_bytes - before.wal_written_bytes) as f64 / message_count,
        segment_bytes + index_bytes,
    );
    let mut total = 0.0;
    for stage in STAGES {
        let count = if matches!(stage, Stage::Sealing) { sealed_count } else { message_count };
        let microseconds = follower.times.0[stage as usize].as_secs_f64() * 1e6 / count;
        println!("{:>14}: {microseconds:5.2} µs per message", format!("{stage:?}"));
        total += microseconds;
    }
    drop(follower);
    let start = ThreadTime::now();
    let _follower = Follower::open(&registry, &directory, arguments.opaque);
    println!("restart: {:.2?} of CPU time", start.elapsed());
    let core_count = total * arguments.rate as f64 / 1e6;
    println!("total: {total:.2} µs per message, {core_count:.2} cores");
}
