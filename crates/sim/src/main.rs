//! Runs a range of seeds in parallel, and prints how often each recovery path was reached.

use std::{
    cell::Cell,
    num::NonZeroUsize,
    panic::{catch_unwind, set_hook},
    process::ExitCode,
    sync::{
        atomic::{AtomicU64, Ordering},
        mpsc,
    },
    thread,
    time::Instant,
};

use clap::Parser;
use tracing::level_filters::LevelFilter;
use veract_sim::{Counters, Layout, Report, list_unreached_counters, run_scenario};

/// A run of this many seeds fails unless it reaches every counter of the roles.
const FULL_COVERAGE_SEED_COUNT: u64 = 3_000;

/// Runs the production protocol code under seeded faults, and checks every promise.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds. With 3,000 or more, every counter must be reached.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The number of threads [default: all cores].
    #[arg(long)]
    jobs: Option<NonZeroUsize>,
    /// Simulates 400 schedulers, 500 compute units and 100 storage nodes.
    #[arg(long)]
    full_size: bool,
    /// Spreads the nodes over three sites, with round trips of 60, 80 and 140 ms.
    #[arg(long)]
    three_regions: bool,
    /// `info` logs faults, elections and grants; `trace` also logs every packet.
    #[arg(long, default_value = "off")]
    log: LevelFilter,
}

thread_local! {
    static CURRENT_SEED: Cell<u64> = const { Cell::new(0) };
}

impl Arguments {
    /// Returns `None` after a violation, which the panic hook has printed.
    fn run_seed(&self, seed: u64) -> Option<Report> {
        let layout =
            if self.full_size { Layout::create_full_size() } else { Layout::from_seed(seed) };
        let layout = if self.three_regions { layout.with_three_regions() } else { layout };
        CURRENT_SEED.set(seed);
        catch_unwind(|| run_scenario(seed, layout)).ok()
    }
}

fn main() -> ExitCode {
    let arguments = &Arguments::parse();
    let logger =
        tracing_subscriber::fmt().with_max_level(arguments.log).with_writer(std::io::stderr);
    logger.without_time().with_target(false).with_ansi(false).init();
    set_hook(Box::new(|violation| eprintln!("seed {} {violation}", CURRENT_SEED.get())));
    let job_count = arguments.jobs.or(thread::available_parallelism().ok()).map_or(1, usize::from);
    let (start_time, next_index) = (Instant::now(), &AtomicU64::new(0));
    let (mut totals, mut seed_counts, mut failed_seeds) =
        (Counters::new(), Counters::new(), Vec::new());
    let (sender, receiver) = mpsc::channel();
    thread::scope(|scope| {
        for sender in vec![sender; job_count] {
            scope.spawn(move || {
                let indexes = std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed));
                for index in indexes.take_while(|index| *index < arguments.count) {
                    let seed = arguments.seed.wrapping_add(index);
                    _ = sender.send((seed, arguments.run_seed(seed)));
                }
            });
        }
        for (seed, report) in receiver {
            let Some(Report { fingerprint, counters }) = report else {
                println!("seed {seed} FAILED; reproduce it with --seed {seed} --log info");
                failed_seeds.push(seed);
                continue;
            };
            let [message_count, slot_count, fault_count] =
                ["sim_client_messages", "sim_audited_slots", "sim_faults"]
                    .map(|name| counters[name]);
            println!(
                "seed {seed} passed: {message_count} client messages, {slot_count} slots, {fault_count} faults, fingerprint {fingerprint:016x}"
            );
            for (name, count) in counters {
                *totals.entry(name).or_default() += count;
                *seed_counts.entry(name).or_default() += u64::from(count > 0);
            }
        }
    });
    println!("\n{:<45} {:>14} {:>8}", "counter", "total", "seeds");
    totals
        .iter()
        .for_each(|(name, total)| println!("{name:<45} {total:>14} {:>8}", seed_counts[name]));
    let unreached = list_unreached_counters(&totals);
    println!("\nunreached counters: {unreached:?}");
    let lacks_coverage = arguments.count >= FULL_COVERAGE_SEED_COUNT && !unreached.is_empty();
    failed_seeds.sort_unstable();
    let passed_count = arguments.count - failed_seeds.len() as u64;
    println!(
        "\n{passed_count} of {} seeds passed in {:.0?}; failed: {failed_seeds:?}",
        arguments.count,
        start_time.elapsed()
    );
    ExitCode::from(u8::from(lacks_coverage || !failed_seeds.is_empty()))
}
