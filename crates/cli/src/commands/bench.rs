//! `veract bench`.

use anyhow::anyhow;
use veract_bench::{
    BenchError, Environment, LoadOptions, LoadReport, MarketOptions, ReplayOptions, SingleOptions,
    StateOptions,
};

use crate::failure::{Classify, CommandResult, Failure};
use crate::options::GlobalOptions;

/// Measure the network of --network, or else a temporary standard cluster
#[derive(clap::Args)]
#[command(after_help = "Examples:
  veract bench market --processes 2000 --rate 6000 --duration 10
  veract bench market --fault kill-scheduler --json
  veract bench market --trace bids.csv --network cluster/network.toml
  veract bench replay --slots 200000")]
pub struct Arguments {
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(clap::Subcommand)]
enum Benchmark {
    /// Time bids from their intended send time until their settlement is verified
    Market(MarketOptions),
    /// Time chains of ten messages that each increment a counter
    Chain(LoadOptions),
    /// Time client messages to one counter process, which receives the whole --rate
    Single(SingleOptions),
    /// Time client messages that write to one large process, at 10 per second by default
    State(StateOptions),
    /// Build one long log, restart every node, and time cold reads and verification
    Replay(ReplayOptions),
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    let output = options.output;
    let environment = Environment {
        executable: std::env::current_exe().or_unavailable()?,
        network_file: options.network.clone(),
        on_progress: &|text| output.print_progress(text),
    };
    let print_report = |report: LoadReport| {
        output.print_result(&report, || report.to_string());
        report.find_failure()
    };
    let failure = match arguments.benchmark {
        Benchmark::Market(options) => {
            print_report(veract_bench::run_market(&environment, &options)?)
        }
        Benchmark::Chain(options) => print_report(veract_bench::run_chain(&environment, &options)?),
        Benchmark::Single(options) => {
            print_report(veract_bench::run_single(&environment, &options)?)
        }
        Benchmark::State(options) => print_report(veract_bench::run_state(&environment, &options)?),
        Benchmark::Replay(options) => {
            let report = veract_bench::run_replay(&environment, &options)?;
            output.print_result(&report, || report.to_string());
            report.violations.into_iter().next()
        }
    };
    failure.map_or(Ok(()), |cause| Err(Failure::check_failed(anyhow!(cause))))
}

impl From<BenchError> for Failure {
    fn from(error: BenchError) -> Self {
        match error {
            BenchError::InvalidInput(_) => Self::invalid_input(error),
            BenchError::Unavailable(_) | BenchError::Io { .. } => Self::unavailable(error),
            BenchError::Client(error) => error.into(),
            BenchError::Cluster(error) => error.into(),
            BenchError::Config(error) => error.into(),
        }
    }
}
