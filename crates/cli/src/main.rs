//! The `veract` binary. Each subcommand is one file in [`commands`].

mod allocator;
mod commands;
mod connection;
mod control;
mod diagnosis;
mod display;
mod evidence;
mod failure;
mod file_verification;
mod input;
mod json_payload;
mod message_template;
mod module_file;
mod options;
mod output;
mod output_file;
mod path_arguments;
mod refutations;
mod retry;
mod signing_key;
mod submission;
mod trace_display;
mod verification;

use std::process::ExitCode;

use clap::{CommandFactory, FromArgMatches, Parser};

const EXIT_CODES: &str = "Exit codes: 0 success, 1 a verification or check failed, \
                          2 bad usage or input, 3 unavailable or outcome unknown.";

/// Runs verifiable WebAssembly processes on machines that their users do not trust.
#[derive(Parser)]
#[command(name = "veract", version, after_help = EXIT_CODES)]
struct Cli {
    #[command(flatten)]
    options: options::GlobalOptions,
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    let matches = path_arguments::restrict_path_arguments(Cli::command()).get_matches();
    let Cli { options, command } =
        Cli::from_arg_matches(&matches).unwrap_or_else(|error| error.exit());
    match command.run(&options) {
        Ok(()) => ExitCode::SUCCESS,
        Err(failure) => {
            options.output.print_failure(&failure);
            ExitCode::from(failure.kind as u8)
        }
    }
}
