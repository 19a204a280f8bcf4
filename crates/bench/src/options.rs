//! Benchmark options. Their doc comments are the command-line help.

use std::path::PathBuf;

use clap::{Args, ValueEnum, value_parser};
use serde::Serialize;
use veract_protocol::SECOND;
use veract_protocol::limits::MAX_PAYLOAD_BYTES;

use crate::language::Language;
use crate::{BenchError, Result};

const DEFAULT_PROCESS_COUNT: u32 = 200_000;
const DEFAULT_HOT_RATE: f64 = 3_000.0;
const DEFAULT_DURATION_SECONDS: f64 = 60.0;
const MAX_PEAK_RATE: f64 = 100_000_000.0;
/// The longest run, which bounds the per-second series.
pub(crate) const MAX_DURATION_US: u64 = 86_400 * SECOND;

/// The options that `market`, `chain`, `single` and `state` share.
#[derive(Args, Clone, Debug)]
pub struct LoadOptions {
    /// Number of processes [default: 200000, or those that --trace needs]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(4..=20_000_000))]
    pub processes: Option<u32>,
    /// Scheduled messages per second, over all processes and generators
    #[arg(long, default_value_t = 60_000.0, value_parser = parse_positive_number)]
    pub rate: f64,
    /// Messages per second to the hot process; 0 for none [default: the lesser of 3000 and RATE / 5]
    #[arg(long, value_name = "RATE")]
    pub hot_rate: Option<f64>,
    /// Length of the run [default: 60, or the whole --trace]
    #[arg(long, value_name = "SECONDS", value_parser = parse_positive_number)]
    pub duration: Option<f64>,
    /// Seed of the workload [default: random]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Fail the node that serves the hot process
    #[arg(long)]
    pub fault: Option<Fault>,
    /// Time of the fault from the start of the load [default: halfway]
    #[arg(long, value_name = "SECONDS", requires = "fault", value_parser = parse_positive_number)]
    pub fault_at: Option<f64>,
    /// Restart or resume the failed nodes after this long [default: after the load]
    #[arg(long, value_name = "SECONDS", requires = "fault", value_parser = parse_positive_number)]
    pub fault_duration: Option<f64>,
    /// Time after which a message counts as unsettled
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = value_parser!(u64).range(10..=590))]
    pub timeout: u64,
    /// Do not audit the logs and invariants afterwards; the report says so
    #[arg(long)]
    pub skip_audit: bool,
    /// Run no continuous auditor beside the temporary cluster
    #[arg(long)]
    pub no_auditor: bool,
    /// Parent directory of the temporary cluster [default: the system's temporary directory]
    #[arg(long = "dir", value_name = "DIRECTORY")]
    pub directory: Option<PathBuf>,

    /// Multiply the rate by this during bursts
    #[arg(long, help_heading = "Uneven traffic", value_name = "FACTOR", default_value_t = 1.0)]
    #[arg(value_parser = parse_positive_number)]
    pub burst_factor: f64,
    /// Period of the bursts; each period ends with one
    #[arg(long, help_heading = "Uneven traffic", value_name = "SECONDS", default_value_t = 5)]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    pub burst_interval: u32,
    /// Length of a burst
    #[arg(long, help_heading = "Uneven traffic", value_name = "SECONDS", default_value_t = 1)]
    pub burst_duration: u32,
    /// Rates that follow each other, such as 60000:20,120000:60; the hot process keeps its share of --rate
    #[arg(
        long,
        help_heading = "Uneven traffic",
        value_name = "RATE:SECONDS",
        value_delimiter = ','
    )]
    #[arg(value_parser = parse_phase, conflicts_with_all = ["duration", "burst_factor"])]
    pub phases: Vec<Phase>,
    /// Move the hot process and all popularity ranks to other processes at this interval
    #[arg(long, help_heading = "Uneven traffic", value_name = "SECONDS")]
    #[arg(value_parser = value_parser!(u32).range(1..))]
    pub hot_set_interval: Option<u32>,
    /// Add another owner's demanding process to the hot process's shard
    #[arg(long, help_heading = "Uneven traffic", alias = "neighbour")]
    pub neighbor: Option<Neighbor>,
    /// Verified queries per second from this generator
    #[arg(long, help_heading = "Uneven traffic", value_name = "RATE", default_value_t = 0)]
    #[arg(value_parser = value_parser!(u32).range(..=1_000_000))]
    pub query_rate: u32,
    /// Also bid once on each of this many auctions that no compute unit has loaded
    #[arg(long, help_heading = "Uneven traffic", value_name = "N")]
    #[arg(value_parser = value_parser!(u32).range(1..=1_000_000))]
    pub cold_auctions: Option<u32>,
    /// Time over which those bids are spread
    #[arg(long, help_heading = "Uneven traffic", value_name = "SECONDS", default_value_t = 4)]
    #[arg(requires = "cold_auctions", value_parser = value_parser!(u32).range(..=3_600))]
    pub cold_duration: u32,
    /// Time of the first of those bids from the start of the load [default: halfway]
    #[arg(long, help_heading = "Uneven traffic", value_name = "SECONDS")]
    #[arg(requires = "cold_auctions", value_parser = value_parser!(u32).range(..=86_400))]
    pub cold_at: Option<u32>,
    /// Bids that each of those auctions gets before the load
    #[arg(long, help_heading = "Uneven traffic", value_name = "N", default_value_t = 0)]
    #[arg(requires = "cold_auctions", value_parser = value_parser!(u64).range(..=10_000))]
    pub cold_history: u64,
    /// First spawn this many further processes, which get no message
    #[arg(long, help_heading = "Uneven traffic", value_name = "N", default_value_t = 0)]
    #[arg(value_parser = value_parser!(u32).range(..=100_000_000))]
    pub dormant_processes: u32,
    /// Time after those spawns, in which they leave the nodes' memory
    #[arg(long, help_heading = "Uneven traffic", value_name = "SECONDS", default_value_t = 90)]
    #[arg(requires = "dormant_processes", value_parser = value_parser!(u32).range(..=3_600))]
    pub dormant_wait: u32,
    /// Spawns per second from this generator of processes that each send one message and retire
    #[arg(long, help_heading = "Uneven traffic", value_name = "RATE", default_value_t = 0)]
    #[arg(value_parser = value_parser!(u32).range(..=1_000_000))]
    pub churn_rate: u32,
    /// After the load, read the results of this many random slots of the hot process
    #[arg(long, help_heading = "Uneven traffic", value_name = "N")]
    #[arg(value_parser = value_parser!(u64).range(1..=1_000_000))]
    pub old_results: Option<u64>,

    /// Number of generators that share this run, all with the same workload options
    #[arg(long, help_heading = "Several generators", value_name = "N", default_value_t = 1)]
    pub generator_count: usize,
    /// Index of this generator, from 0; generator 0 runs the audit
    #[arg(long, help_heading = "Several generators", value_name = "INDEX", default_value_t = 0)]
    pub generator_index: usize,
    /// Unix time at which the load starts; leave time for the set-up
    #[arg(long, help_heading = "Several generators", value_name = "SECONDS")]
    pub start_at: Option<u32>,
    /// Add every latency to the JSON report, for percentiles over all generators
    #[arg(long, help_heading = "Several generators")]
    pub with_samples: bool,
}

/// A period of the load with one rate.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Phase {
    pub rate: f64,
    pub duration_s: u32,
}

/// The options of `market`.
#[derive(Args, Clone, Debug)]
pub struct MarketOptions {
    /// Replay the bids of a CSV file with the header time_us,bidder,auction,amount
    #[arg(long, value_name = "FILE", conflicts_with_all = ["burst_factor", "hot_set_interval", "phases"])]
    pub trace: Option<PathBuf>,
    /// Replay the trace this many times faster than it was recorded
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0, requires = "trace")]
    #[arg(value_parser = parse_positive_number)]
    pub trace_speed: f64,
    /// The implementation of the market's processes
    #[arg(long, value_enum, default_value = "rust", conflicts_with = "cold_auctions")]
    pub language: Language,
    #[command(flatten)]
    pub load: LoadOptions,
}

/// The options of `single`.
#[derive(Args, Clone, Debug)]
pub struct SingleOptions {
    /// Size of each message's payload
    #[arg(long, value_name = "BYTES", default_value_t = 16)]
    #[arg(value_parser = value_parser!(u64).range(..=MAX_PAYLOAD_BYTES as u64))]
    pub payload_bytes: u64,
    #[command(flatten)]
    pub load: LoadOptions,
}

/// The options of `state`.
#[derive(Args, Clone, Debug)]
#[command(mut_arg("rate", |rate| rate.default_value("10")))]
pub struct StateOptions {
    /// Size of the process's state
    #[arg(long, value_name = "MIB", default_value_t = 512)]
    #[arg(value_parser = value_parser!(u32).range(1..=900))]
    pub state_mib: u32,
    /// Random blocks of 1 KiB that each message changes
    #[arg(long, value_name = "N", default_value_t = 320)]
    #[arg(value_parser = value_parser!(u32).range(..=100_000))]
    pub changed_blocks: u32,
    /// Iterations of a loop in each message; their fuel causes a checkpoint every 18 messages by default
    #[arg(long, value_name = "N", default_value_t = 10_000_000)]
    #[arg(value_parser = value_parser!(u32).range(..=1_000_000_000))]
    pub iterations: u32,
    #[command(flatten)]
    pub load: LoadOptions,
}

/// The options of `replay`.
#[derive(Args, Clone, Debug)]
pub struct ReplayOptions {
    /// Length of the auction's log
    #[arg(long, value_name = "N", default_value_t = 20_000_000)]
    #[arg(value_parser = value_parser!(u64).range(1..=150_000_000))]
    pub slots: u64,
    /// Seed of the workload and of the slots that are read [default: random]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Messages per second to the auction [default: as many as the cluster takes]
    #[arg(long, value_name = "RATE", value_parser = value_parser!(u64).range(1..))]
    pub hot_rate: Option<u64>,
    /// Parent directory of the temporary cluster [default: the system's temporary directory]
    #[arg(long = "dir", value_name = "DIRECTORY")]
    pub directory: Option<PathBuf>,
}

/// A node failure. It lasts for `--fault-duration`, or else until the load has ended.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    KillScheduler,
    PauseScheduler,
    KillCompute,
    KillStorage,
    PauseCompute,
    PauseStorage,
    /// Two members of the committee, so that it loses its threshold
    KillCommittee,
    /// Every node; it needs --fault-duration
    KillAll,
}

/// A process that competes with the measured ones.
#[derive(ValueEnum, Clone, Copy, Debug, PartialEq, Eq)]
pub enum Neighbor {
    /// 5 messages per second that each compute for about 100 ms
    Slow,
    /// 256 MiB of state, changed 100 times per second and checkpointed every few seconds
    Large,
    /// 1,000 messages per second that write and then trap
    Trapping,
    /// One message per second that multiplies into 8,191
    Multiplying,
}

impl LoadOptions {
    pub(crate) fn get_process_count(&self) -> usize {
        self.processes.unwrap_or(DEFAULT_PROCESS_COUNT) as usize
    }

    pub(crate) fn get_hot_rate(&self) -> f64 {
        self.hot_rate.unwrap_or(DEFAULT_HOT_RATE.min(self.rate / 5.0))
    }

    pub(crate) fn get_duration_us(&self) -> u64 {
        let phase_seconds = self.phases.iter().map(|phase| f64::from(phase.duration_s));
        let seconds = self.duration.or(phase_seconds.reduce(|total, seconds| total + seconds));
        (seconds.unwrap_or(DEFAULT_DURATION_SECONDS) * SECOND as f64) as u64
    }

    /// Returns the offsets of the fault's start and end in a load of `duration_us`.
    pub(crate) fn get_fault_offsets_us(&self, duration_us: u64) -> Result<(u64, Option<u64>)> {
        let convert = |seconds: f64| (seconds * SECOND as f64) as u64;
        let start_us = self.fault_at.map_or(duration_us / 2, convert);
        let end_us = self.fault_duration.map(|seconds| start_us.saturating_add(convert(seconds)));
        if end_us.unwrap_or(start_us) > duration_us {
            let [offset_s, duration_s] =
                [end_us.unwrap_or(start_us), duration_us].map(|time| time as f64 / SECOND as f64);
            return Err(BenchError::InvalidInput(format!(
                "--fault-at and --fault-duration reach {offset_s} s, after the load's end at {duration_s} s"
            )));
        }
        Ok((start_us, end_us))
    }

    /// Returns this generator's share of `items`.
    pub(crate) fn select_share<T>(
        &self,
        items: impl Iterator<Item = T>,
    ) -> impl Iterator<Item = T> {
        items.skip(self.generator_index).step_by(self.generator_count)
    }

    pub(crate) fn validate(&self, has_network: bool) -> Result<()> {
        let Self { generator_index, generator_count, .. } = *self;
        let (hot_rate, peak_rate) = (self.get_hot_rate(), self.rate * self.burst_factor.max(1.0));
        let problem = if !(hot_rate >= 0.0 && hot_rate.is_finite()) {
            format!("--hot-rate is {hot_rate}, expected a number that is not negative")
        } else if peak_rate > MAX_PEAK_RATE {
            format!(
                "--rate and --burst-factor give {peak_rate} messages/s, above the limit of {MAX_PEAK_RATE}"
            )
        } else if self.get_duration_us() > MAX_DURATION_US {
            format!(
                "--duration or --phases exceeds the limit of {} seconds",
                MAX_DURATION_US / SECOND
            )
        } else if generator_index >= generator_count {
            format!(
                "--generator-index {generator_index} must be below --generator-count {generator_count}"
            )
        } else if generator_count > 1
            && !(has_network && self.seed.is_some() && self.start_at.is_some())
        {
            format!("--generator-count {generator_count} requires --network, --seed and --start-at")
        } else if self.fault.is_some() && has_network {
            "--fault applies only to a cluster that the benchmark starts: omit --network and VERACT_NETWORK".to_owned()
        } else if self.cold_auctions.is_some() && has_network {
            "--cold-auctions restarts the compute units of a cluster that the benchmark starts: omit --network and VERACT_NETWORK".to_owned()
        } else if self.fault == Some(Fault::KillAll) && self.fault_duration.is_none() {
            "--fault kill-all requires --fault-duration".to_owned()
        } else {
            return Ok(());
        };
        Err(BenchError::InvalidInput(problem))
    }
}

fn parse_positive_number(text: &str) -> Result<f64, &'static str> {
    let number = text.parse().ok().filter(|number: &f64| number.is_finite() && *number > 0.0);
    number.ok_or("expected a positive number")
}

fn parse_phase(text: &str) -> Result<Phase, String> {
    let parse = |(rate, seconds): (&str, &str)| {
        let rate = parse_positive_number(rate).ok().filter(|rate| *rate <= MAX_PEAK_RATE)?;
        Some(Phase { rate, duration_s: seconds.parse().ok().filter(|seconds| *seconds > 0)? })
    };
    text.split_once(':').and_then(parse).ok_or_else(|| {
        format!(
            "expected RATE:SECONDS, with a positive rate up to {MAX_PEAK_RATE} and whole seconds"
        )
    })
}

#[cfg(test)]
pub(crate) fn parse_test_options(flags: &str) -> LoadOptions {
    let command = LoadOptions::augment_args(clap::Command::new("bench").no_binary_name(true));
    clap::FromArgMatches::from_arg_matches(&command.get_matches_from(flags.split_whitespace()))
        .unwrap()
}
