//! Runs a range of seeds in parallel, and prints how often each recovery path was reached.

mod summary;

use std::{
    cell::Cell,
    error::Error,
    num::NonZeroUsize,
    panic::{catch_unwind, set_hook},
    path::PathBuf,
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
use veract_protocol::SECOND;
use veract_sim::{Layout, Report, run_recovery_scenario, run_repair_scenario, run_scenario};

use crate::summary::Summary;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// One seed in this many also runs the scenarios of `--recovery` and `--repair`.
const RECOVERY_PERIOD: u64 = 10;
/// Without options, the extended variant of one seed in this many has three or four validators per lane, and frequent snapshots.
const VALIDATOR_PERIOD: u64 = 10;
/// Without options, the extended variant of one seed in this many runs again, as with `--one-row`.
const ONE_ROW_PERIOD: u64 = 5;
/// The same for `--disk-faults`. A part of those seeds has validators.
const DISK_FAULT_PERIOD: u64 = 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum Variant {
    /// Compute units have no local states.
    Base,
    /// With local states, and further kinds of fault.
    Extended,
}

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
    /// Runs the archive, with small files and on a tier of any size.
    #[arg(long)]
    archive: bool,
    /// With `--archive`, nodes delete what has been archived for this long.
    #[arg(long, value_name = "SECONDS", requires = "archive")]
    archive_delay: Option<u32>,
    /// With `--archive`, the number of storage nodes in place of the seed's.
    #[arg(long, value_name = "N", requires = "archive", value_parser = clap::value_parser!(u8).range(3..))]
    storage: Option<u8>,
    /// Gives each lane this many validators, among at least two more storage nodes.
    #[arg(long, value_name = "N")]
    validators: Option<u16>,
    /// Schedulers and storage nodes keep one head and one channel of each shard in memory.
    #[arg(long, conflicts_with_all = ["recovery", "repair"])]
    one_row: bool,
    /// Also fills and hangs the disks of leaders and validators.
    #[arg(long, conflicts_with_all = ["recovery", "repair"])]
    disk_faults: bool,
    /// Runs only a busy network with CPU time, whose latency must recover from overloads and faults.
    #[arg(long, conflicts_with_all = ["full_size", "three_regions", "archive", "validators"])]
    recovery: bool,
    /// Runs only colluding compute units, whose false and withheld messages an auditor gets repaired.
    #[arg(long, conflicts_with_all = ["full_size", "three_regions", "archive", "recovery", "variant"])]
    repair: bool,
    /// Runs only this variant of each seed [default: both].
    #[arg(long)]
    variant: Option<Variant>,
    /// Also writes the outcome to this file, for `--merge`.
    #[arg(long, value_name = "FILE")]
    summary: Option<PathBuf>,
    /// Runs no seed, and judges the summaries of disjoint ranges like one run.
    #[arg(long, value_name = "FILE", num_args = 1.., exclusive = true)]
    merge: Vec<PathBuf>,
    /// `info` logs faults, elections and grants; `trace` also logs every packet.
    #[arg(long, default_value = "off")]
    log: LevelFilter,
}

thread_local! {
    static CURRENT_SEED: Cell<u64> = const { Cell::new(0) };
    static CURRENT_VARIANT: Cell<Variant> = const { Cell::new(Variant::Base) };
}

impl Arguments {
    /// Returns `None` after a violation, which the panic hook has printed.
    fn run_seed(&self, seed: u64) -> Option<Report> {
        CURRENT_SEED.set(seed);
        let variants = self.variant.map_or(vec![Variant::Base, Variant::Extended], |one| vec![one]);
        let run_variant = |variant| {
            CURRENT_VARIANT.set(variant);
            catch_unwind(|| self.run_variant(seed, variant)).ok()
        };
        let reports = variants.into_iter().map(run_variant).collect::<Option<Vec<_>>>()?;
        reports.into_iter().flatten().reduce(|mut total, report| {
            total.fingerprint = total.fingerprint.rotate_left(1) ^ report.fingerprint;
            for (name, count) in report.counters {
                *total.counters.entry(name).or_default() += count;
            }
            total
        })
    }

    fn run_variant(&self, seed: u64, variant: Variant) -> Vec<Report> {
        let is_extended = variant == Variant::Extended;
        if self.recovery {
            return vec![run_recovery_scenario(seed, is_extended)];
        }
        if self.repair {
            return Vec::from_iter(is_extended.then(|| run_repair_scenario(seed)));
        }
        let is_default =
            !(self.full_size || self.three_regions || self.archive) && self.validators.is_none();
        let layout = match self.build_layout(seed).list_variants() {
            [base, _] if !is_extended => base,
            [_, extended] if is_default && seed % VALIDATOR_PERIOD == VALIDATOR_PERIOD / 2 => {
                extended.with_archive().with_validators(3 + (seed / VALIDATOR_PERIOD % 2) as u16)
            }
            [_, extended] => extended,
        };
        let mut reports = vec![run_scenario(seed, layout.clone())];
        if seed.is_multiple_of(DISK_FAULT_PERIOD) && is_default && is_extended && !self.disk_faults
        {
            reports.push(run_scenario(seed, layout.clone().with_disk_faults()));
        }
        if seed.is_multiple_of(ONE_ROW_PERIOD) && is_default && is_extended && !self.one_row {
            reports.push(run_scenario(seed, layout.with_one_row()));
        }
        if seed % RECOVERY_PERIOD == RECOVERY_PERIOD - 1 && is_default {
            reports.push(run_recovery_scenario(seed, is_extended));
            reports.extend(is_extended.then(|| run_repair_scenario(seed)));
        }
        reports
    }

    fn build_layout(&self, seed: u64) -> Layout {
        let layout =
            if self.full_size { Layout::create_full_size() } else { Layout::from_seed(seed) };
        let storage_count = self.storage.map_or(layout.storage_count, usize::from);
        let layout = Layout { storage_count, ..layout };
        let layout = if self.three_regions { layout.with_three_regions() } else { layout };
        let layout = match self.archive_delay {
            Some(seconds) => layout.with_deletion(u64::from(seconds) * SECOND),
            None if self.archive => layout.with_archive(),
            None => layout,
        };
        let layout = if self.one_row { layout.with_one_row() } else { layout };
        let layout = if self.disk_faults { layout.with_disk_faults() } else { layout };
        self.validators.into_iter().fold(layout, Layout::with_validators)
    }

    fn run_seeds(&self) -> Summary {
        let job_count = self.jobs.or(thread::available_parallelism().ok()).map_or(1, usize::from);
        let (start_time, next_index) = (Instant::now(), &AtomicU64::new(0));
        let (mut summary, (sender, receiver)) = (Summary::default(), mpsc::channel());
        thread::scope(|scope| {
            for sender in vec![sender; job_count] {
                scope.spawn(move || {
                    let indexes =
                        std::iter::repeat_with(|| next_index.fetch_add(1, Ordering::Relaxed));
                    for index in indexes.take_while(|index| *index < self.count) {
                        let seed = self.seed.wrapping_add(index);
                        _ = sender.send((seed, self.run_seed(seed)));
                    }
                });
            }
            for (seed, report) in receiver {
                print_outcome(seed, report.as_ref());
                summary.add_seed(seed, report);
            }
        });
        println!("ran for {:.0?}", start_time.elapsed());
        summary
    }

    fn build_summary(&self) -> Result<Summary, Box<dyn Error>> {
        if !self.merge.is_empty() {
            return Summary::merge_files(&self.merge);
        }
        // A wrong path must fail before the run.
        let file = self.summary.as_ref().map(std::fs::File::create).transpose()?;
        let summary = self.run_seeds();
        file.map(|file| serde_json::to_writer(file, &summary)).transpose()?;
        Ok(summary)
    }
}

fn print_outcome(seed: u64, report: Option<&Report>) {
    let Some(Report { fingerprint, counters }) = report else {
        return println!("seed {seed} FAILED; reproduce it with --seed {seed} --log info");
    };
    let [message_count, slot_count, fault_count, recovery_time] =
        ["sim_client_messages", "sim_audited_slots", "sim_faults", "sim_recovery_milliseconds"]
            .map(|name| counters.get(name).unwrap_or(&0));
    println!(
        "seed {seed} passed: {message_count} client messages, {slot_count} slots, {fault_count} faults, {recovery_time} ms of recovery, fingerprint {fingerprint:016x}"
    );
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let logger =
        tracing_subscriber::fmt().with_max_level(arguments.log).with_writer(std::io::stderr);
    logger.without_time().with_target(false).with_ansi(false).init();
    set_hook(Box::new(|violation| {
        eprintln!("seed {} ({:?}) {violation}", CURRENT_SEED.get(), CURRENT_VARIANT.get())
    }));
    match arguments.build_summary() {
        Ok(summary) => {
            println!("{summary}");
            ExitCode::from(u8::from(!summary.is_success()))
        }
        Err(error) => {
            eprintln!("error: {error}");
            ExitCode::from(2)
        }
    }
}
