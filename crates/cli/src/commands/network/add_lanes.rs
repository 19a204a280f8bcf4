//! `veract network add-lanes`.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::anyhow;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use serde_json::json;
use veract_client::Client;
use veract_config::{ConfigError, plan_lane_addition, remove_file_durably, write_file_durably};
use veract_health::fetch_answer;
use veract_protocol::{
    AdministratorCommand, LaneAddition, LaneId, LaneRange, MembershipChange, Node, Registry,
    RegistryChange, generate_nonce,
};

use super::administrator::{Administrator, AdministratorArguments, lock_path};
use crate::display::format_count;
use crate::failure::{Classify, CommandResult, Failure, FailureKind};
use crate::options::GlobalOptions;

/// The file beside the genesis file that marks an addition which this host opens, until the caller has
/// seen that. An addition that is still closed needs no mark, and another host may finish and report it.
const PENDING_FILE_NAME: &str = "add-lanes.pending";
const PROBE_TIMEOUT: Duration = Duration::from_secs(10);

const EXAMPLES: &str = "Examples:
  veract network add-lanes --count 4
  veract network add-lanes --count 1 --committee-size 7";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    request: Request,
    /// How long to wait for the lanes to start; the command can be repeated
    #[arg(long, value_name = "SECONDS", default_value_t = 60,
        value_parser = clap::value_parser!(u32).range(1..))]
    timeout: u32,
    #[command(flatten)]
    administrator: AdministratorArguments,
}

#[derive(clap::Args, Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Request {
    /// Lanes to add. They cannot be removed
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    count: u16,
    /// Shards of each added lane [default: up to 40, by the number of nodes]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    shards_per_lane: Option<u16>,
    /// Compute units of each added shard, up to 7, of which a majority signs [default: as in the genesis]
    #[arg(long, value_name = "N")]
    committee_size: Option<u8>,
}

impl Request {
    /// Returns `defaults` with the values of this request.
    fn apply_to(self, defaults: LaneAddition) -> LaneAddition {
        let committee_size = self.committee_size.unwrap_or(defaults.committee_size);
        LaneAddition {
            lane_count: self.count,
            shards_per_lane: self.shards_per_lane.unwrap_or(defaults.shards_per_lane),
            committee_size,
            committee_threshold: defaults.committee_threshold.max(committee_size / 2 + 1),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct PendingAddition {
    request: Request,
    first_lane: u16,
    /// That of the command which opens the lanes. The files of earlier releases have none.
    nonce: Option<u64>,
}

impl PendingAddition {
    /// Whether the command that has opened the lanes was this host's.
    fn is_opener(&self, registry: &Registry) -> bool {
        let Some(nonce) = self.nonce else { return true };
        registry.get_records_after(0).any(|record| {
            matches!(&record.change, RegistryChange::Membership(command)
                if command.change == MembershipChange::OpenLanesV2 { nonce })
        })
    }
}

pub async fn run(arguments: Arguments, options: &GlobalOptions) -> CommandResult {
    // Concurrent commands would take each other for a repetition.
    let network_file = std::path::absolute(options.find_network_file()?).or_invalid_input()?;
    let _lock = network_file.parent().map(lock_path).transpose()?;
    let administrator = Administrator::connect(&arguments.administrator, options).await?;
    let pending_file = administrator.directory.0.join(PENDING_FILE_NAME);
    let mut has_started = pending_file.exists();
    let outcome = add_lanes(&administrator, &arguments, &mut has_started).await;
    let range = outcome.map_err(|failure| Failure {
        error: match failure.kind {
            FailureKind::Unavailable if has_started => failure.error.context(
                "the lanes may still be added; repeating this command adds them only once, \
                 unless another `add-lanes` finishes them first",
            ),
            _ => failure.error,
        },
        ..failure
    })?;
    let registry = administrator.client.registry();
    let (lane_count, shard_count) =
        (registry.parameters().lane_count, registry.parameters().shard_count);
    let result = json!({
        "lane_count": lane_count,
        "shard_count": shard_count,
        "added_lane_count": range.lane_count,
        "added_shard_count": range.shard_count,
        "committee_size": range.committee_size,
        "committee_threshold": range.committee_threshold,
        "registry_version": registry.version(),
    });
    options.output.print_result(&result, || {
        format!(
            "Added {} with {}, and committees of {} of {}. The network has {lane_count} \
             lanes and {shard_count} shards.",
            format_count(range.lane_count, "lane"),
            format_count(range.shard_count, "shard"),
            range.committee_threshold,
            range.committee_size
        )
    });
    print_idle_nodes(&registry, options);
    // After the output, whose failure the caller answers with a repetition. Best effort: a leftover
    // file makes one later command report these lanes again.
    let _ = remove_file_durably(&pending_file);
    Ok(())
}

/// Says which nodes have no work under `registry`, if any.
pub fn print_idle_nodes(registry: &Registry, options: &GlobalOptions) {
    if let Some(notice) = veract_health::describe_idle_nodes(registry) {
        options.output.print_progress(format_args!("notice: {notice}"));
    }
}

/// Returns the open lanes of the request, which an earlier attempt may have added. It sets
/// `has_started` once a failure could leave them in the registry.
async fn add_lanes(
    administrator: &Administrator,
    arguments: &Arguments,
    has_started: &mut bool,
) -> CommandResult<LaneRange> {
    let (request, client) = (arguments.request, &administrator.client);
    let pending_file = administrator.directory.0.join(PENDING_FILE_NAME);
    let pending = std::fs::read(&pending_file).ok();
    let pending = pending.and_then(|bytes| serde_json::from_slice::<PendingAddition>(&bytes).ok());
    let registry = client.registry();
    let pending = pending.filter(|pending| pending.request == request);
    let pending_lane = pending.as_ref().filter(|pending| pending.is_opener(&registry));
    let pending_lane = pending_lane.map(|pending| pending.first_lane);
    let is_requested = |range: &&LaneRange| {
        (range.opened_version.is_none() || Some(range.first_lane) == pending_lane)
            && request.apply_to((*range).into()) == (*range).into()
    };
    let earlier = registry.parameters().ranges().iter().find(is_requested).copied();
    let first_lane = earlier.map_or(registry.parameters().lane_count, |range| range.first_lane);
    // An earlier attempt's command may still arrive.
    let nonce = pending.filter(|pending| pending.first_lane == first_lane);
    let nonce = nonce.and_then(|pending| pending.nonce).unwrap_or_else(generate_nonce);
    let write_pending_file = || {
        let bytes = json!(PendingAddition { request, first_lane, nonce: Some(nonce) }).to_string();
        write_file_durably(&pending_file, bytes.as_bytes())
            .map_err(ConfigError::from_io("write", &pending_file))
    };
    if earlier.is_some() {
        *has_started = true;
        administrator.save_registry(registry.version()).await;
    } else {
        open_lanes(administrator, arguments.timeout, generate_nonce(), || Ok(())).await?;
        let addition = request.apply_to(plan_lane_addition(&registry, Some(request.count)));
        let command = administrator.sign_change(MembershipChange::AddLanes(addition))?;
        check_replicas(client, &command).await?;
        *has_started = true;
        administrator.apply_command(command).await?;
    }
    open_lanes(administrator, arguments.timeout, nonce, write_pending_file).await?;
    Ok(*client.registry().parameters().get_lane_range(LaneId(first_lane)))
}

/// Refuses `command` unless all replicas of its lanes are ready, if those have Raft logs of their own.
/// A lane without a quorum could neither start nor let a replica go, and an addition cannot be undone.
async fn check_replicas(client: &Client, command: &AdministratorCommand) -> CommandResult {
    let registry = client.registry();
    if registry.parameters().has_cuts() {
        return Ok(());
    }
    let record = registry.build_record(RegistryChange::Membership(command.clone()));
    let next = registry.apply_record(&record).or_invalid_input()?;
    let added_lanes = next.parameters().lanes().skip(registry.parameters().lane_count.into());
    let replicas = BTreeSet::from_iter(added_lanes.flat_map(|lane| next.get_replicas(lane)));
    let prober = client.with_timeout(PROBE_TIMEOUT);
    let find_unready_name = async |node: &Node| {
        let report = fetch_answer(&prober, node.id).await.map(|answer| answer.observation.report);
        let is_ready = report.is_ok_and(|report| {
            report.find_replica(LaneId::CONTROL).is_some_and(|replica| !replica.is_gated)
        });
        (!is_ready).then(|| node.name.clone())
    };
    let nodes = next.nodes().iter().filter(|node| replicas.contains(&node.id));
    let names = Vec::from_iter(join_all(nodes.map(find_unready_name)).await.into_iter().flatten());
    if names.is_empty() {
        return Ok(());
    }
    let error = anyhow!(
        "no lane was added, because these replicas of the new lanes are not ready: {}. Start or remove them",
        names.join(", ")
    );
    Err(error).or_unavailable()
}

/// Opens the closed lanes, if there are any, once they work and `prepare` has succeeded.
async fn open_lanes(
    administrator: &Administrator,
    timeout_seconds: u32,
    nonce: u64,
    prepare: impl FnOnce() -> Result<(), ConfigError>,
) -> CommandResult {
    let client = administrator.client.with_timeout(Duration::from_secs(timeout_seconds.into()));
    let Some(range) = client.registry().parameters().get_closed_range().copied() else {
        return Ok(());
    };
    client.wait_for_added_lanes(&range).await?;
    prepare()?;
    // Other commands may have come between, and an earlier attempt's may have opened the lanes.
    if client.get_current_registry().await?.parameters().get_closed_range() == Some(&range) {
        administrator
            .apply_command(administrator.sign_change(MembershipChange::OpenLanesV2 { nonce })?)
            .await?;
    }
    Ok(())
}
