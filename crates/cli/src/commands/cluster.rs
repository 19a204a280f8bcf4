//! `veract cluster`.

use std::env::current_exe;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::Serialize;
use veract_cluster::{AUDITOR_NAME, AuditorState, Cluster, Layout, NodeState};
use veract_config::{ArchiveDelay, NodeConfig};
use veract_protocol::{NetworkId, NodeRole};

use super::network::administrator::Administrator;
use super::network::set_validator_count::{apply_count, build_count_parser};
use crate::display::format_count;
use crate::failure::{Classify, CommandResult};
use crate::options::{DEFAULT_CLUSTER_DIRECTORY, GlobalOptions};
use crate::output::{Output, format_table};

/// Run a network on this machine, one process per node
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Directory of the cluster's keys, configurations, logs and data
    #[arg(long = "dir", global = true, value_name = "DIRECTORY", default_value = DEFAULT_CLUSTER_DIRECTORY)]
    directory: PathBuf,
    /// How long to wait for nodes to become ready
    #[arg(long, global = true, value_name = "SECONDS", default_value_t = Cluster::DEFAULT_READY_TIMEOUT.as_secs())]
    timeout: u64,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create the cluster if needed, start the nodes that are down and an auditor, and wait until all are ready
    Up(LayoutArguments),
    /// Show each node's process, files and readiness
    Status,
    /// Stop all nodes and the auditor, and keep their data
    Down,
    /// Restart nodes one at a time, waiting for each to catch up
    Restart {
        /// Nodes to restart, or `auditor` [default: all that are running]
        names: Vec<String>,
    },
}

#[derive(clap::Args)]
struct LayoutArguments {
    /// Schedulers of a new cluster [default: 4]
    #[arg(long, value_name = "N")]
    schedulers: Option<u16>,
    /// Compute units of a new cluster [default: 5]
    #[arg(long, value_name = "N")]
    compute: Option<u16>,
    /// Storage nodes of a new cluster [default: 5]
    #[arg(long, value_name = "N")]
    storage: Option<u16>,
    /// Replicas per lane. Fewer are faster, but an assignment is then on a majority of those
    /// replicas only [default: every storage node]
    #[arg(long, value_name = "N")]
    replication_factor: Option<u16>,
    /// Most slots between a process's checkpoints in a new cluster [default: 20000]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    checkpoint_slots: Option<u64>,
    /// On ten or more storage nodes, delete the full copies of blocks that have been in the archive for
    /// this long, or `never`. The cluster keeps the value, and a running node applies it when it restarts [default: 3600]
    #[arg(long, value_name = "SECONDS")]
    archive_delay: Option<ArchiveDelay>,
    /// Run no auditor, which convicts compute units that collude, and stop the one that runs
    #[arg(long, env = "VERACT_NO_AUDITOR", value_parser = clap::builder::FalseyValueParser::new())]
    no_auditor: bool,
    /// Storage nodes that decode, check and serve each lane. It also changes an existing cluster
    /// [default: 5 on ten or more storage nodes, and otherwise all]
    #[arg(long, value_name = "N", value_parser = build_count_parser(), conflicts_with = "replication_factor")]
    validator_count: Option<u16>,
}

impl LayoutArguments {
    fn override_layout(&self, base: Layout) -> Layout {
        Layout {
            scheduler_count: self.schedulers.map_or(base.scheduler_count, usize::from),
            compute_count: self.compute.map_or(base.compute_count, usize::from),
            storage_count: self.storage.map_or(base.storage_count, usize::from),
            replication_factor: self.replication_factor.or(base.replication_factor),
            checkpoint_slots: self.checkpoint_slots.or(base.checkpoint_slots),
        }
    }
}

#[derive(Serialize)]
struct Status {
    network: String,
    network_id: NetworkId,
    ready: bool,
    nodes: Vec<NodeState>,
    auditor: AuditorState,
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    let Arguments { command, directory, timeout } = arguments;
    let (timeout, output) = (Duration::from_secs(timeout), options.output);
    let executable = current_exe().or_unavailable()?;
    let cluster = match &command {
        Command::Up(layout) => Cluster::open_or_create(
            &executable,
            &directory,
            &layout.override_layout(Layout::default()),
        ),
        _ => Cluster::open(&executable, &directory),
    }?;
    // Every command would take such a node for a stopped one.
    cluster.nodes().iter().try_for_each(|node| node.check_visible())?;
    match command {
        Command::Up(layout) => {
            warn_about_ignored_layout(&cluster, &layout, output);
            for node in cluster.nodes().iter().filter(|_| layout.archive_delay.is_some()) {
                NodeConfig::edit_settings(&node.config, |settings| {
                    settings.archive_delay_seconds = layout.archive_delay
                })?;
            }
            // One that has outlived all nodes may be of an earlier release.
            if layout.no_auditor || list_running_nodes(&cluster).is_empty() {
                cluster.stop_auditor()?;
            }
            cluster.start_all_nodes()?;
            if !layout.no_auditor {
                cluster.start_auditor()?;
            }
            cluster.wait_until_ready(timeout)?;
            if let Some(count) = layout.validator_count {
                let options = GlobalOptions { network: Some(cluster.network_file()), output };
                super::block_on(async {
                    apply_count(
                        &Administrator::connect(&Default::default(), &options).await?,
                        count,
                    )
                    .await
                })?;
                cluster.wait_until_ready(timeout)?;
            }
            print_status(&cluster, output);
            print_network_hint(&cluster, &directory, output);
        }
        Command::Status => print_status(&cluster, output),
        Command::Down => {
            let stopped = list_running_nodes(&cluster);
            cluster.stop_auditor()?;
            cluster.stop_nodes(&cluster.nodes())?;
            output.print_result(&serde_json::json!({ "stopped": stopped }), || {
                format!(
                    "Stopped {}. The data stays in {}.",
                    format_count(stopped.len(), "node"),
                    directory.display()
                )
            });
        }
        Command::Restart { names } => {
            let restarts_auditor = names.iter().any(|name| name == AUDITOR_NAME)
                || names.is_empty() && cluster.get_auditor_state().pid.is_some();
            let mut names = if names.is_empty() { list_running_nodes(&cluster) } else { names };
            names.retain(|name| name != AUDITOR_NAME);
            restart_nodes(&cluster, &names, timeout, output)?;
            if restarts_auditor {
                output.print_progress("Restarting the auditor");
                cluster.stop_auditor()?;
                cluster.start_auditor()?;
            }
            print_status(&cluster, output);
        }
    }
    Ok(())
}

fn list_running_nodes(cluster: &Cluster) -> Vec<String> {
    let nodes = cluster.nodes().into_iter();
    nodes.filter(|node| node.find_pid().is_some()).map(|node| node.name).collect()
}

/// Stops a node only while all are ready, so a restart never costs more than one replica.
fn restart_nodes(
    cluster: &Cluster,
    names: &[String],
    timeout: Duration,
    output: Output,
) -> CommandResult {
    let nodes = names.iter().map(|name| cluster.find_node(name)).collect::<Result<Vec<_>, _>>()?;
    for node in nodes {
        cluster.wait_until_ready(timeout)?;
        output.print_progress(format_args!("Restarting {}", node.name));
        cluster.stop_nodes(std::slice::from_ref(&node))?;
        cluster.start_node(&node.name)?;
    }
    Ok(cluster.wait_until_ready(timeout)?)
}

fn warn_about_ignored_layout(cluster: &Cluster, requested: &LayoutArguments, output: Output) {
    let count_nodes = |role| cluster.nodes().iter().filter(|node| node.role == role).count();
    let actual = Layout {
        scheduler_count: count_nodes(NodeRole::Scheduler),
        compute_count: count_nodes(NodeRole::Compute),
        storage_count: count_nodes(NodeRole::Storage),
        replication_factor: cluster.registry().parameters().replication_factor,
        checkpoint_slots: Some(cluster.registry().parameters().checkpoint_slots),
    };
    if requested.override_layout(actual) != actual {
        output.print_progress(
            "warning: the cluster exists and keeps its layout; see `veract network add-node`",
        );
    }
}

fn print_network_hint(cluster: &Cluster, directory: &Path, output: Output) {
    if !output.json && directory != DEFAULT_CLUSTER_DIRECTORY {
        let network_file = cluster.network_file();
        output.print_progress(format_args!(
            "\nTo use it, pass --network or set VERACT_NETWORK to {}",
            network_file.display()
        ));
    }
}

fn print_status(cluster: &Cluster, output: Output) {
    let nodes = cluster.get_node_states();
    let status = Status {
        network: cluster.network_file().display().to_string(),
        network_id: cluster.registry().network_id(),
        ready: nodes.iter().all(|state| state.ready),
        nodes,
        auditor: cluster.get_auditor_state(),
    };
    let format_row = |state: &NodeState| {
        [
            state.node.name.clone(),
            state.pid.map_or("-".to_owned(), |pid| pid.to_string()),
            state.node.http_url.clone(),
            state.unready_reason.clone().unwrap_or("ready".to_owned()),
        ]
    };
    output.print_result(&status, || {
        let rows = Vec::from_iter(status.nodes.iter().map(format_row));
        let auditor = status
            .auditor
            .pid
            .map_or("does not run".to_owned(), |pid| format!("runs as process {pid}"));
        format!(
            "{}\n\nThe auditor {auditor}.",
            format_table(["NODE", "PID", "HTTP", "STATE"], &rows)
        )
    });
}
