//! Times each client operation, small and large, through the Rust client, its streams, the HTTP API
//! and the command line.
//!
//! Run it with `cargo bench -p veract --bench operations [-- FILTER]`. It starts its own standard
//! cluster, and measures the rows whose name contains `FILTER`.

mod interfaces;
mod latency;
mod subscription;
mod throughput;

use std::path::Path;

use anyhow::Result;
use tokio::runtime::Runtime;
use veract_cluster::{Cluster, Layout};
use veract_examples::{COUNTER, STRESS};
use veract_protocol::{ProcessId, SecretKey};

use crate::interfaces::{EXECUTABLE, Interfaces};
use crate::throughput::CONCURRENT_QUERY_COUNT;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

fn main() -> Result<()> {
    let cluster =
        Cluster::start_temporary(Path::new(EXECUTABLE), &std::env::temp_dir(), &Layout::default())?;
    let (runtime, home_directory) = (Runtime::new()?, tempfile::TempDir::new()?);
    let interfaces = Interfaces {
        client: veract_client::Client::new(cluster.registry().clone()),
        key: SecretKey::generate(),
        network_file: cluster.network_file(),
        home_directory: home_directory.path().to_owned(),
        agent: ureq::Agent::config_builder()
            .proxy(None)
            .max_idle_connections(CONCURRENT_QUERY_COUNT)
            .max_idle_connections_per_host(CONCURRENT_QUERY_COUNT)
            .build()
            .into(),
        http_url: cluster.nodes()[0].http_url.clone(),
    };
    for module in [&COUNTER, &STRESS] {
        runtime.block_on(interfaces.client.upload_module(module.bytes))?;
    }
    println!("| Median time in ms | Rust client | HTTP | Command |\n| --- | --- | --- | --- |");
    subscription::print_subscription_row(&runtime, &interfaces)?;
    latency::print_latency_rows(&runtime, &interfaces)?;
    println!("\n| Completed per second | Rust stream | HTTP |\n| --- | --- | --- |");
    throughput::print_throughput_rows(&runtime, &interfaces)
}

fn is_selected(row_name: &str) -> bool {
    let filter = std::env::args().skip(1).find(|argument| !argument.starts_with("--"));
    filter.is_none_or(|filter| row_name.contains(&filter))
}

/// Returns a new process of the stress example, once it has run `command`.
async fn spawn_stress(
    Interfaces { client, key, .. }: &Interfaces,
    command: &str,
) -> Result<ProcessId> {
    let process = client.spawn(key, STRESS.hash(), None, "").await?;
    client.settle(client.sign_message(key, process, command.to_owned())).await?;
    Ok(process)
}
