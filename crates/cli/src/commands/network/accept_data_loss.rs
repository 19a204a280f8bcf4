//! `veract network accept-data-loss`.

use std::path::PathBuf;

use anyhow::anyhow;
use serde_json::json;
use veract_cluster::fetch_local_report;
use veract_config::{NodeConfig, format_lane, read_registry};
use veract_protocol::NodeRole;

use crate::commands::block_on;
use crate::commands::restore::{LOSS_DESCRIPTION, accept_restore};
use crate::failure::{Classify, CommandResult, Failure};
use crate::options::GlobalOptions;

#[derive(clap::Args)]
pub struct Arguments {
    /// Configuration of the running or restored storage node on this machine; its key authorizes the command
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Confirm that assignments which only the missing members hold may be lost and their slots
    /// bound again
    #[arg(long)]
    yes: bool,
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    let config = NodeConfig::read(&arguments.config)?;
    let backup = accept_restore(&config, arguments.yes)?;
    let network_id = read_registry(&config.network_file)?.network_id();
    let report = fetch_local_report(&config, network_id);
    if let (Some(record), Err(_)) = (backup, &report) {
        options.output.print_result(&json!({ "backup": record }), || {
            format!("The node will start from {record}. {LOSS_DESCRIPTION}")
        });
        return Ok(());
    }
    let report = report.map_err(anyhow::Error::msg).or_unavailable()?;
    let name = &report.name;
    let reason = report.get_unready_reason().filter(|_| report.role == NodeRole::Storage);
    let reason = reason.ok_or(anyhow!("{name} is not a gated storage node")).or_invalid_input()?;
    if !arguments.yes {
        return Err(Failure::invalid_input(anyhow!(
            "{name}: {reason}.\nContinuing without those nodes can lose assignments that clients \
             hold. Start them if at all possible; otherwise repeat this command with --yes."
        )));
    }
    let gated_lanes = report.lanes.iter().filter(|lane| lane.unready_reason.is_some());
    let lanes: Vec<_> = gated_lanes.map(|lane| lane.lane).collect();
    block_on(async { Ok(veract_node::accept_data_loss(&config, &lanes).await?) })?;
    let lanes: Vec<_> = lanes.into_iter().map(format_lane).collect();
    options.output.print_result(&json!({ "name": name, "lanes": lanes }), || {
        format!(
            "{name} accepts data loss in lanes {}. Each still needs a majority.",
            lanes.join(", ")
        )
    });
    Ok(())
}
