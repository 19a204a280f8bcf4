//! Whole runs: load and faults, then collection, the checker and the product's own audit.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use veract_client::{Client, get_wall_time};
use veract_protocol::{NodeId, Registry};
use veract_verifier::AuditOptions;

use crate::History;
use crate::check::check_history;
use crate::collect::collect_final_state;
use crate::load::{Load, LoadOptions};
use crate::local::{FaultInjector, FaultPlan};
use crate::report::Report;

/// What the caller does to an existing network during a run.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct ExternalFaults {
    /// A node that is made dishonest during the run
    #[arg(long = "dishonest", value_name = "NAME")]
    pub dishonest_nodes: Vec<String>,
    /// A dishonest node that a fraud proof must name
    #[arg(long = "expect-conviction", value_name = "NAME")]
    pub expected_convictions: Vec<String>,
}

pub async fn connect_client(network_file: &Path) -> Result<Client> {
    let client = Client::new(veract_config::read_registry(network_file)?);
    client.refresh_registry().await?;
    Ok(client)
}

/// Records `duration` of load on a network whose faults, if any, end within that time.
pub async fn record_external_run(
    client: &Client,
    options: LoadOptions,
    duration: Duration,
    faults: &ExternalFaults,
) -> Result<History> {
    let dishonest_nodes = find_nodes(&client.registry(), &faults.dishonest_nodes)?;
    let expected_convictions = find_nodes(&client.registry(), &faults.expected_convictions)?;
    let load = Load::start(client, options).await?;
    eprintln!("load started");
    tokio::time::sleep(duration).await;
    Ok(complete_history(
        client,
        History { dishonest_nodes, expected_convictions, ..load.finish().await },
    )
    .await)
}

/// Records load on the cluster of `injector` until it has injected all of `plan`.
pub async fn record_local_run(
    client: &Client,
    options: LoadOptions,
    injector: &mut FaultInjector,
    plan: &FaultPlan,
) -> Result<History> {
    let load = Load::start_with_growth(client, options, plan.count_added_shards()).await?;
    tokio::task::block_in_place(|| injector.inject_faults(plan))?;
    let mut history = load.finish().await;
    if injector.has_auditor {
        // The checker then sees whom the auditor has accused.
        tokio::task::block_in_place(|| injector.wait_until_audited(client))?;
    }
    injector.annotate_history(&mut history);
    Ok(complete_history(client, history).await)
}

/// Checks `history`. With `auditor`, it also runs the audit behind `veract audit`.
pub async fn evaluate_run(history: &History, auditor: Option<&Client>) -> Result<Report> {
    let started_at = Instant::now();
    let violations = tokio::task::block_in_place(|| check_history(history))?;
    eprintln!("checked the history in {:.1?}", started_at.elapsed());
    let mut audit = None;
    if let Some(client) = auditor {
        let report = client.run_verifier(|verifier| {
            // The network is idle, so no message is in flight.
            let options =
                AuditOptions { delivery_timeout: 0, ..AuditOptions::new(get_wall_time()) };
            verifier.audit(&options, &|_| Ok(()))
        });
        audit = Some(report.await.context("the audit could not finish")?);
    }
    Ok(Report::new(history, violations, audit))
}

async fn complete_history(client: &Client, mut history: History) -> History {
    let started_at = Instant::now();
    eprintln!("reading the final logs");
    if let Err(error) = collect_final_state(client, &mut history).await {
        history.unexpected_errors.push(format!("cannot read the final state: {error:#}"));
    }
    eprintln!("read the final logs in {:.1?}", started_at.elapsed());
    history
}

fn find_nodes(registry: &Registry, names: &[String]) -> Result<Vec<NodeId>> {
    let find_node = |name: &String| {
        let node = registry.find_node_by_name(name);
        Ok(node.with_context(|| format!("no node is named {name:?}"))?.id)
    };
    names.iter().map(find_node).collect()
}
