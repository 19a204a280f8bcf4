//! `veract test`.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use serde_json::json;
use veract_harness::{Race, RunOptions, Scenario, StepReport};
use veract_protocol::MILLISECOND;

use crate::failure::{Classify, CommandResult, Failure};
use crate::input::read_limited_file;
use crate::module_file::read_module;
use crate::options::GlobalOptions;
use crate::output::{escape_text, format_table};
use crate::trace_display::{format_calls, format_functions};

const MAX_SCENARIO_BYTES: usize = 16 << 20;

/// Run a scenario of spawns, messages and queries on the real VM, without a cluster
#[derive(clap::Args)]
#[command(after_help = "Examples:
  veract new tally && cd tally && cargo build --release && veract test
  veract test --race 1000")]
pub struct Arguments {
    /// The scenario file; its module paths are relative to it
    #[arg(default_value = "scenario.toml")]
    file: PathBuf,
    /// Show the fuel by function of every step, and not only of one that fails
    #[arg(long)]
    profile: bool,
    /// Repeat the scenario in this many random orders of messages and timers
    #[arg(long, default_value_t = 0, value_name = "RUNS")]
    race: u64,
    /// The seed of the first of those runs
    #[arg(long, requires = "race", default_value_t = 0)]
    seed: u64,
    /// How long the messages of one step can be delayed in those runs
    #[arg(long, requires = "race", default_value_t = 30_000, value_name = "MILLISECONDS")]
    max_delay_ms: u64,
}

pub fn run(
    Arguments { file, profile, race, seed, max_delay_ms }: Arguments,
    options: &GlobalOptions,
) -> CommandResult {
    let describe_file = || format!("cannot run scenario {}", file.display());
    let bytes = read_limited_file(&file, "scenario", MAX_SCENARIO_BYTES)?;
    let scenario = Scenario::parse(&bytes).with_context(describe_file).or_invalid_input()?;
    let directory = file.parent().unwrap_or(Path::new(""));
    let modules = scenario
        .modules
        .iter()
        .map(|(name, path)| Ok((name.clone(), read_module(directory, path)?)));
    let modules = modules.collect::<CommandResult<_>>()?;
    let first_race = Race { seed, max_delay_us: max_delay_ms.saturating_mul(MILLISECOND) };
    let run_options = RunOptions { is_profiled: profile, race_count: race, first_race };
    let report =
        scenario.run(&modules, &run_options).with_context(describe_file).or_invalid_input()?;
    let (steps, failure) = (&report.steps, report.get_failure());
    let value = json!({ "passed": failure.is_none(), "steps": steps, "race": report.race });
    options.output.print_result(&value, || {
        let mut paragraphs = vec![format_steps(steps)];
        paragraphs
            .extend((1..).zip(steps).filter_map(|(number, step)| format_details(number, step)));
        paragraphs.extend((race > 0 && failure.is_none()).then(|| format!("passed {race} races")));
        paragraphs.join("\n\n")
    });
    let Some(cause) = failure else { return Ok(()) };
    let advice = report.race.map_or_else(String::new, |Race { seed, .. }| {
        format!(" in a race; repeat it with --race 1 --seed {seed} --max-delay-ms {max_delay_ms}")
    });
    Err(Failure::check_failed(anyhow!("step {} failed{advice}: {cause}", steps.len())))
}

/// Returns the log lines of `step`, its fuel if that was kept, and its traps unless they were expected.
fn format_details(number: usize, step: &StepReport) -> Option<String> {
    let mut calls = step.trace.calls.clone();
    if step.failure.is_none() {
        calls.retain_mut(|call| {
            call.failure = None;
            !call.log_lines.is_empty()
        });
    }
    let mut parts = format_calls(&calls, step.trace.is_truncated);
    parts.extend(format_functions(&step.trace.functions));
    let description = escape_text(&step.description);
    (!parts.is_empty()).then(|| format!("step {number}: {description:.60}\n{}", parts.join("\n")))
}

fn format_steps(steps: &[StepReport]) -> String {
    let format_row = |step: &StepReport| {
        let verdict = if step.failure.is_some() { "FAILED" } else { "ok" };
        [
            verdict.to_owned(),
            format!("{:.60}", step.description),
            step.delivery_count.to_string(),
            format!("{:.60}", step.output),
        ]
    };
    format_table(
        ["RESULT", "STEP", "DELIVERIES", "OUTPUT"],
        &Vec::from_iter(steps.iter().map(format_row)),
    )
}
