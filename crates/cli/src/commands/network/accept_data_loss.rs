//! `veract network accept-data-loss`.

use std::path::PathBuf;

use anyhow::anyhow;
use serde_json::json;
use veract_cluster::fetch_local_report;
use veract_config::{BackupRecord, LaneReport, NodeConfig, format_lane, read_key_file};
use veract_protocol::{LaneId, NodeRole};

use super::loss_check::{LossCheck, wait_for_logs};
use super::unchecked_nodes::UncheckedNodes;
use crate::commands::backup::{list_all_lanes, list_node_lanes, read_node_registry};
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
    let registry = read_node_registry(&config)?;
    let backup = BackupRecord::find(&config.data_directory)?;
    let fetch_report = || fetch_local_report(&config, registry.network_id());
    let report = wait_for_logs(&registry, fetch_report, |report| {
        report.as_ref().map_or(&[], std::slice::from_ref)
    });
    let check = LossCheck::new(&registry, report.as_ref().ok(), backup.as_ref(), &config.key_file)?;
    let key = read_key_file(&config.key_file)?.public_key();
    let unchecked = UncheckedNodes::find(&registry, key);
    if let Some(record) = &backup {
        let own_lanes = list_node_lanes(&registry, &key);
        check.check_deliveries(own_lanes.as_deref().unwrap_or_default())?;
        let known_epoch = check.get_known_epoch(&own_lanes.unwrap_or(list_all_lanes(&registry)));
        check.check_reports()?;
        accept_restore(&config, record, known_epoch, arguments.yes).map_err(|failure| Failure {
            error: anyhow!("{:#}{unchecked}", failure.error),
            ..failure
        })?;
    }
    if let (Some(record), Err(_)) = (&backup, &report) {
        let result = json!({ "backup": record, "unchecked_nodes": unchecked.list_names() });
        options.output.print_result(&result, || {
            format!("The node will start from {record}. {LOSS_DESCRIPTION}{unchecked}")
        });
        return Ok(());
    }
    let report = report.as_ref().map_err(|error| anyhow!("{error}")).or_unavailable()?;
    check.check_reports()?;
    let name = &report.name;
    let is_gated = |lane: &&LaneReport| {
        lane.unready_reason.is_some()
            && lane.condition.replica.is_some_and(|replica| !replica.is_behind)
    };
    let lanes = Vec::from_iter(report.lanes.iter().filter(is_gated).map(|lane| lane.lane));
    if lanes.is_empty() && report.archive.is_some_and(|archive| archive.has_lost_file()) {
        return accept_archive_loss(&config, name, arguments.yes, options);
    }
    let reason = report.get_unready_reason();
    let reason = reason.filter(|_| report.role == NodeRole::Storage && !lanes.is_empty());
    let reason = reason.ok_or(anyhow!("{name} is not a gated storage node")).or_invalid_input()?;
    check.check_deliveries(&lanes)?;
    check.check_registry_version(&lanes)?;
    check.check_reports()?;
    if !arguments.yes {
        return Err(Failure::invalid_input(anyhow!(
            "{name}: {reason}.\nContinuing without those nodes can lose assignments that clients \
             hold. Start them if at all possible; otherwise repeat this command with --yes.{unchecked}"
        )));
    }
    block_on(async { Ok(veract_node::accept_data_loss(&config, &lanes).await?) })?;
    let lanes: Vec<_> = lanes.into_iter().map(format_lane).collect();
    let result = json!({ "name": name, "lanes": lanes, "unchecked_nodes": unchecked.list_names() });
    options.output.print_result(&result, || {
        format!(
            "{name} accepts data loss in lanes {}. Each still needs a majority.{unchecked}",
            lanes.join(", ")
        )
    });
    Ok(())
}

/// The logs of the node `name` are intact, and the archive has lost a file.
fn accept_archive_loss(
    config: &NodeConfig,
    name: &str,
    is_confirmed: bool,
    options: &GlobalOptions,
) -> CommandResult {
    if !is_confirmed {
        return Err(Failure::invalid_input(anyhow!(
            "{name}: the storage nodes that respond have too few fragments of a file of the archive.\n\
             Giving it up loses assignments that clients hold. Start the nodes that are down, or \
             restore a backup, if at all possible; otherwise repeat this command with --yes."
        )));
    }
    block_on(async { Ok(veract_node::accept_data_loss(config, &[LaneId::ARCHIVE]).await?) })?;
    let result = json!({ "name": name, "lanes": [format_lane(LaneId::ARCHIVE)] });
    options.output.print_result(&result, || {
        format!(
            "{name} gives up the files that the archive has lost. Run this on each storage node."
        )
    });
    Ok(())
}
