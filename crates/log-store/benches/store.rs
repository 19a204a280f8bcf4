//! Writes market-shaped blocks to a real directory, then restarts and reads them back.
//!
//! Run with `cargo bench -p veract-log-store --bench store -- --help`.

#[path = "../tests/suite/workload.rs"]
mod workload;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use clap::Parser;
use rustix::time::{ClockId, clock_gettime};
use veract_log_store::{DirectoryDisk, LaneLog, Store, StoreOptions};
use veract_protocol::{Bytes, LaneId, MessageId, ProcessId, Slot, Term, hash_object};
use workload::{NETWORK_ID, Workload};

/// The allocator of the `veract` binary.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const LANE_COUNT: u16 = 4;
const PROCESSES_PER_LANE: u32 = 50_000;
const PAGE_SLOT_COUNT: u64 = 50_000;

#[derive(Parser)]
struct Arguments {
    /// Where to create the temporary data directory. On tmpfs, fsync does nothing.
    #[arg(long, default_value = ".")]
    directory: PathBuf,
    /// Entries to write in all lanes together.
    #[arg(long, default_value_t = 6_000_000)]
    entries: u64,
    /// Entries per second in all lanes together.
    #[arg(long, default_value_t = 600_000)]
    rate: u64,
    #[arg(long, default_value_t = 300)]
    block_entries: u64,
    #[arg(long, default_value_t = 16)]
    reader_threads: u64,
    /// Passed by `cargo bench`. Without it, as under `cargo test`, nothing runs.
    #[arg(long, hide = true)]
    bench: bool,
}

struct LaneReport {
    workload: Workload,
    append_cpu_time: Duration,
    sync_cpu_time: Duration,
    commit_latencies: Vec<Duration>,
}

fn main() {
    let arguments = Arguments::parse();
    if !arguments.bench {
        return;
    }
    let directory = tempfile::tempdir_in(&arguments.directory).unwrap();
    let workload = measure_writes(&open_store(directory.path()), &arguments);
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    if let Some(peak_memory) = status.lines().find_map(|line| line.strip_prefix("VmHWM:")) {
        println!("peak memory while writing: {}", peak_memory.trim());
    }
    let (store, restart_time) = measure_time(|| open_store(directory.path()));
    println!(
        "restart: {restart_time:.0?}, {} MB unsealed",
        store.get_statistics().unsealed_bytes / 1_000_000
    );
    let log = store.open_lane(LaneId(0));
    measure_history_reads(&log, &workload);
    measure_parallel_reads(&log, &workload, arguments.reader_threads);
    measure_lookups(&log, &workload);
    measure_objects(&store, &log);
}

fn open_store(directory: &Path) -> Arc<Store> {
    let disk = Arc::new(DirectoryDisk::open(directory, &[]).unwrap());
    Store::open(disk, NETWORK_ID, StoreOptions::default()).unwrap()
}

fn measure_time<T>(run: impl FnOnce() -> T) -> (T, Duration) {
    let start = Instant::now();
    (run(), start.elapsed())
}

fn measure_cpu_time(run: impl FnOnce()) -> Duration {
    let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let start = read_clock();
    run();
    read_clock() - start
}

fn measure_writes(store: &Store, arguments: &Arguments) -> Workload {
    let mut maintenance_cpu_time = Duration::ZERO;
    let (mut reports, elapsed) = measure_time(|| {
        thread::scope(|scope| {
            let spawn_writer =
                |lane| scope.spawn(move || write_lane(store, LaneId(lane), arguments));
            let writers: Vec<_> = (0..LANE_COUNT).map(spawn_writer).collect();
            while store.needs_maintenance() || writers.iter().any(|writer| !writer.is_finished()) {
                if store.needs_maintenance() {
                    maintenance_cpu_time += measure_cpu_time(|| store.run_maintenance().unwrap());
                }
                thread::sleep(Duration::from_millis(1));
            }
            Vec::from_iter(writers.into_iter().map(|writer| writer.join().unwrap()))
        })
    });
    let statistics = store.get_statistics();
    let entry_count = statistics.entry_count as u32;
    let mut latencies = Vec::from_iter(reports.iter().flat_map(|report| &report.commit_latencies));
    latencies.sort();
    let [p50, p99, p999] = [500, 990, 999].map(|rank| latencies[latencies.len() * rank / 1000]);
    let rate = f64::from(entry_count) / elapsed.as_secs_f64();
    println!("write: {rate:.0} entries/s; commit p50 {p50:.1?}, p99 {p99:.1?}, p99.9 {p999:.1?}");
    println!(
        "CPU per entry: append {:?}, sync {:?}, maintenance {:?}",
        reports.iter().map(|report| report.append_cpu_time).sum::<Duration>() / entry_count,
        reports.iter().map(|report| report.sync_cpu_time).sum::<Duration>() / entry_count,
        maintenance_cpu_time / entry_count,
    );
    let sizes = [
        statistics.wal_written_bytes,
        statistics.segment_bytes,
        statistics.index_bytes,
        statistics.unsealed_bytes,
    ];
    let [logged, sealed, index, unsealed] = sizes.map(|bytes| bytes / statistics.entry_count);
    println!(
        "bytes per entry: {logged} logged; stored {sealed} sealed + {index} index + {unsealed} unsealed"
    );
    reports.swap_remove(0).workload
}

/// Appends every block that is due, then syncs, as a replica does under load.
fn write_lane(store: &Store, lane: LaneId, arguments: &Arguments) -> LaneReport {
    let (log, mut workload) = (store.open_lane(lane), Workload::new(lane, PROCESSES_PER_LANE));
    let entries_per_round = arguments.block_entries * u64::from(LANE_COUNT);
    let interval = Duration::from_secs_f64(entries_per_round as f64 / arguments.rate as f64);
    let (mut append_cpu_time, mut sync_cpu_time) = (Duration::ZERO, Duration::ZERO);
    let (mut commit_latencies, mut due_time) = (Vec::new(), Instant::now());
    while log.get_last_height() < arguments.entries / entries_per_round {
        thread::sleep(due_time.saturating_duration_since(Instant::now()));
        let due_count = (due_time.elapsed().div_duration_f64(interval) as u32 + 1).min(32);
        due_time += interval * due_count;
        let build_block =
            |_| workload.build_block(Term(1), arguments.block_entries as usize, Vec::new());
        let blocks: Vec<_> = (0..due_count).map(build_block).collect();
        let start = Instant::now();
        append_cpu_time +=
            measure_cpu_time(|| blocks.into_iter().for_each(|block| log.append(block)));
        sync_cpu_time += measure_cpu_time(|| store.sync().unwrap());
        commit_latencies.extend((0..due_count).map(|_| start.elapsed()));
        log.set_committed_height(log.get_last_height());
    }
    LaneReport { workload, append_cpu_time, sync_cpu_time, commit_latencies }
}

/// Reads slots in pages of 2 MiB, and checks that exactly those slots are returned.
fn read_slots(log: &LaneLog, process: ProcessId, mut next_slot: Slot, last_slot: Slot) {
    while next_slot <= last_slot {
        let entries = log.read_entries(process, next_slot, last_slot, 2 << 20).unwrap();
        assert!(!entries.is_empty(), "slot {next_slot} is missing");
        for entry in entries {
            assert_eq!((entry.process(), entry.slot), (process, next_slot));
            next_slot += 1;
        }
    }
}

fn measure_history_reads(log: &LaneLog, workload: &Workload) {
    let lane_entry_count: u64 = workload.last_slots.iter().sum();
    for index in [0, 7, 70, 7_000] {
        let percentage = 100.0 * workload.last_slots[index] as f64 / lane_entry_count as f64;
        let slot_count = workload.last_slots[index].min(PAGE_SLOT_COUNT);
        let ((), elapsed) =
            measure_time(|| read_slots(log, workload.processes[index], 1, slot_count));
        println!(
            "read {slot_count} slots of a process with {percentage:.3}% of its lane: {elapsed:.1?}"
        );
    }
}

fn measure_parallel_reads(log: &LaneLog, workload: &Workload, thread_count: u64) {
    let (process, last_slot) = (workload.processes[0], workload.last_slots[0]);
    let pass_count = 20_000_000u64.div_ceil(last_slot * thread_count);
    let read_passes = || (0..pass_count).for_each(|_| read_slots(log, process, 1, last_slot));
    let ((), elapsed) = measure_time(|| {
        thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(read_passes))));
    });
    let slot_count = last_slot * pass_count * thread_count;
    println!(
        "read {slot_count} slots ({last_slot} distinct) on {thread_count} threads: {elapsed:.2?}"
    );
}

fn measure_lookups(log: &LaneLog, workload: &Workload) {
    let print_mean_time = |name: &str, run: &dyn Fn(u64)| {
        println!("{name}: {:.0?}", measure_time(|| (0..1_000).for_each(run)).1 / 1_000);
    };
    let get_height = |index| 1 + index * log.get_last_height() / 1_000;
    print_mean_time("read_block", &|index| drop(log.read_block(get_height(index)).unwrap()));
    print_mean_time("prove_blocks", &|index| {
        log.prove_blocks(get_height(index)..=get_height(index), log.get_last_height()).unwrap();
    });
    print_mean_time("find_message, absent", &|index| {
        let message_id = MessageId(hash_object(&index.to_le_bytes()).0);
        assert_eq!(log.find_message(message_id, None), Ok(None));
    });
    print_mean_time("whole history of a quiet process", &|index| {
        let index = 10_000 + index as usize;
        read_slots(log, workload.processes[index], 1, workload.last_slots[index]);
    });
}

fn measure_objects(store: &Store, log: &LaneLog) {
    let heights = (1..=log.get_last_height()).cycle();
    let bytes: Bytes =
        heights.flat_map(|height| log.read_block_bytes(height).unwrap()).take(64 << 20).collect();
    let objects: Vec<_> = bytes.chunks(4096).map(|chunk| bytes.slice_ref(chunk)).collect();
    let hashes: Vec<_> = objects.iter().map(|object| hash_object(object)).collect();
    let ((), put_time) = measure_time(|| store.put_objects(&objects).unwrap());
    let (found_objects, get_time) = measure_time(|| store.get_objects(&hashes).unwrap());
    assert!(found_objects.iter().flatten().eq(&objects));
    println!("64 MiB in 4 KiB objects: put {put_time:.0?}, get {get_time:.0?}");
}
