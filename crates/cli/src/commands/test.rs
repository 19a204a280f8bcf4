//! `veract test`.

use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use serde_json::json;
use veract_harness::{Scenario, StepReport};

use super::spawn::read_module;
use crate::failure::{Classify, CommandResult, Failure};
use crate::input::read_limited_file;
use crate::options::GlobalOptions;
use crate::output::format_table;

const MAX_SCENARIO_BYTES: usize = 16 << 20;

/// Run a scenario of spawns, messages and queries on the real VM, without a cluster
#[derive(clap::Args)]
#[command(after_help = "Example:
  veract new tally && cd tally && cargo build --release && veract test")]
pub struct Arguments {
    /// The scenario file; its module paths are relative to it
    #[arg(default_value = "scenario.toml")]
    file: PathBuf,
}

pub fn run(Arguments { file }: Arguments, options: &GlobalOptions) -> CommandResult {
    let describe_file = || format!("cannot run scenario {}", file.display());
    let bytes = read_limited_file(&file, "scenario", MAX_SCENARIO_BYTES)?;
    let scenario = Scenario::parse(&bytes).with_context(describe_file).or_invalid_input()?;
    let directory = file.parent().unwrap_or(Path::new(""));
    let modules = scenario
        .modules
        .iter()
        .map(|(name, path)| Ok((name.clone(), read_module(directory, path)?)));
    let modules = modules.collect::<CommandResult<_>>()?;
    let steps = scenario.run_steps(&modules).with_context(describe_file).or_invalid_input()?;
    let failure = steps.last().and_then(|step| step.failure.as_ref());
    options.output.print_result(&json!({ "passed": failure.is_none(), "steps": steps }), || {
        format_steps(&steps)
    });
    match failure {
        Some(cause) => Err(Failure::check_failed(anyhow!("step {} failed: {cause}", steps.len()))),
        None => Ok(()),
    }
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
