//! `veract node`.

use std::io;
use std::path::PathBuf;

use crate::failure::CommandResult;
use crate::options::GlobalOptions;

/// Run one node in the foreground
#[derive(clap::Args)]
pub struct Arguments {
    /// The node's configuration, as written by `network init` or `cluster up`
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Exit when standard input closes, so that a temporary cluster ends with its parent
    #[arg(long, hide = true)]
    exit_on_stdin_close: bool,
}

pub fn run(arguments: Arguments, _options: &GlobalOptions) -> CommandResult {
    if arguments.exit_on_stdin_close {
        std::thread::spawn(|| {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            std::process::exit(0);
        });
    }
    Ok(veract_node::run_node(&arguments.config)?)
}
