//! `veract network init`.

use std::path::PathBuf;

use serde_json::json;
use veract_config::{Inventory, NetworkDirectory, PlannedAuditor, read_key_file};
use veract_protocol::LaneId;

use crate::failure::CommandResult;
use crate::options::GlobalOptions;

const RECOMMENDED_REPLICA_COUNT: usize = 5;

const INVENTORY_EXAMPLE: &str = r#"Example inventory:
  admission = "closed"   # the default; "open" lets every key upload and spawn
  auditors = ["a1.example"]

  [[nodes]]
  role = "storage"
  hosts = ["s1.example", "s2.example", "s3.example", "s4.example", "s5.example"]

  [[nodes]]
  role = "compute"
  hosts = ["w1.example", "w2.example", "w3.example"]

  [[nodes]]
  role = "scheduler"
  hosts = ["w1.example", "w2.example"]
  count = 2   # per host

A group may set its site, such as site = "eu-west". A group of one node may set name, port and its
operator's public_key. See docs/deployment.md."#;

#[derive(clap::Args)]
#[command(after_help = INVENTORY_EXAMPLE)]
pub struct Arguments {
    /// TOML file that lists the hosts and their roles
    inventory: PathBuf,
    /// Directory for the generated files
    #[arg(long = "out", value_name = "DIRECTORY", default_value = "network")]
    output_directory: PathBuf,
    /// An existing administrator key, which signs the sites [default: generate a key]
    #[arg(long, value_name = "FILE")]
    administrator_key: Option<PathBuf>,
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    let directory = NetworkDirectory(arguments.output_directory);
    let key = arguments.administrator_key.as_deref().map(read_key_file).transpose()?;
    let inventory = Inventory::read(&arguments.inventory)?;
    let registry = directory.initialize_network_with_key(&inventory, key.as_ref())?;
    let replica_count = registry.get_replicas(LaneId(0)).len();
    if replica_count < RECOMMENDED_REPLICA_COUNT {
        options.output.print_progress(format_args!(
            "warning: each lane has {replica_count} replicas; {RECOMMENDED_REPLICA_COUNT} is the \
             smallest recommended number"
        ));
    }
    if registry.policy().is_closed() {
        options.output.print_progress(
            "The network is closed: `veract policy admit KEY` lets a key upload and spawn.",
        );
    }
    let auditors = inventory.plan_auditors()?;
    if auditors.is_empty() {
        options.output.print_progress(
            "warning: the inventory has no auditors, so colluding compute units go unnoticed unless \
             somebody runs `veract audit --follow`",
        );
    }
    let (network_id, parameters) = (registry.network_id(), registry.genesis().parameters);
    let network_file = directory.network_file().display().to_string();
    let result = json!({
        "network": network_file,
        "network_id": network_id,
        "parameters": parameters,
        "closed": registry.policy().is_closed(),
        "nodes": registry.nodes(),
        "auditors": auditors,
    });
    options.output.print_result(&result, || {
        let describe_auditor = |PlannedAuditor { name, host, .. }: &PlannedAuditor| {
            let file = directory.auditors_directory().join(format!("{name}.env"));
            format!(
                "\nGive {host} the file {}, and start veract-auditor@{name} there.",
                file.display()
            )
        };
        format!(
            "Created network {network_id}: {} nodes, {} lanes, {} shards. That is work for up to {} schedulers; \
             beyond that, `veract network add-lanes` adds shards.\n\
             Publish {network_file}, and give each host its own directories from {}.{}",
            registry.nodes().len(),
            parameters.lane_count,
            parameters.shard_count,
            parameters.shard_count,
            directory.nodes_directory().display(),
            String::from_iter(auditors.iter().map(describe_auditor)),
        )
    });
    Ok(())
}
