//! Options that every subcommand accepts.

use std::path::{Path, PathBuf};

use anyhow::anyhow;

use crate::failure::{CommandResult, Failure};
use crate::output::Output;

/// Directory of the default local cluster, relative to the working directory.
pub const DEFAULT_CLUSTER_DIRECTORY: &str = ".veract/cluster";

#[derive(clap::Args, Clone, Debug)]
#[command(next_help_heading = "Global options")]
pub struct GlobalOptions {
    /// Genesis file of the network [default: that of the local cluster in .veract/cluster]
    #[arg(long, global = true, env = "VERACT_NETWORK", value_name = "FILE")]
    pub network: Option<PathBuf>,
    #[command(flatten)]
    pub output: Output,
}

impl GlobalOptions {
    /// Returns the genesis file path: `--network`, then `VERACT_NETWORK`, then the default cluster.
    pub fn find_network_file(&self) -> CommandResult<PathBuf> {
        if let Some(path) = &self.network {
            return Ok(path.clone());
        }
        let path = Path::new(DEFAULT_CLUSTER_DIRECTORY).join("network.toml");
        if path.exists() {
            return Ok(path);
        }
        Err(Failure::invalid_input(anyhow!(
            "no network: {} does not exist; run `veract cluster up`, pass --network FILE or set \
             VERACT_NETWORK",
            path.display()
        )))
    }
}
