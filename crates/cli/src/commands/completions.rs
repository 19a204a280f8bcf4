//! `veract completions`.

use std::io::Write;

use clap::CommandFactory;

use crate::failure::{Classify, CommandResult};
use crate::options::GlobalOptions;

/// Print a shell completion script
#[derive(clap::Args)]
pub struct Arguments {
    /// Shell that loads the script
    shell: clap_complete::Shell,
}

pub fn run(arguments: Arguments, _options: &GlobalOptions) -> CommandResult {
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut crate::Cli::command(), "veract", &mut script);
    std::io::stdout().write_all(&script).or_unavailable()
}
