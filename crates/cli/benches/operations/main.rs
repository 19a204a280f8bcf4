//! Times each client operation through the Rust client, the HTTP API and the command line.
//!
//! Run it with `cargo bench -p veract --bench operations`. It starts its own standard cluster.

mod interfaces;

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::runtime::Runtime;
use veract_client::{EventKind, StreamOptions};
use veract_cluster::{Cluster, Layout};
use veract_examples::{COUNTER, STRESS};
use veract_protocol::{Bytes, ProcessId, SecretKey};

use crate::interfaces::{EXECUTABLE, Interfaces, Operation};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const STREAMED_MESSAGE_COUNT: u64 = 100_000;
const STREAMED_PROCESS_COUNT: usize = 200;
const QUERY_COUNT: usize = 20_000;
const CONCURRENT_QUERY_COUNT: usize = 64;
/// An operation repeats for this long, and at least `MIN_SAMPLE_COUNT` times.
const SAMPLING_TIME: Duration = Duration::from_millis(300);
const MIN_SAMPLE_COUNT: usize = 3;

fn main() -> Result<()> {
    let cluster =
        Cluster::start_temporary(Path::new(EXECUTABLE), &std::env::temp_dir(), &Layout::default())?;
    let (runtime, home_directory) = (Runtime::new()?, tempfile::TempDir::new()?);
    let interfaces = Interfaces {
        client: veract_client::Client::new(cluster.registry().clone()),
        key: SecretKey::generate(),
        network_file: cluster.network_file(),
        home_directory: home_directory.path().to_owned(),
        agent: ureq::Agent::config_builder().proxy(None).build().into(),
        http_url: cluster.nodes()[0].http_url.clone(),
    };
    let operations = runtime.block_on(prepare_operations(&interfaces))?;
    println!("| Median time in ms | Rust client | HTTP | Command |\n| --- | --- | --- | --- |");
    for (name, operation) in &operations {
        let library = measure_median(|| runtime.block_on(interfaces.call_library(operation)))?;
        let gateway = measure_median(|| interfaces.call_gateway(operation))?;
        let command = measure_median(|| interfaces.run_command(operation))?;
        println!("| {name} | {library:.1} | {gateway:.1} | {command:.1} |");
    }
    Ok(())
}

/// Builds the processes that the operations use, and prints the throughput of doing so.
async fn prepare_operations(interfaces: &Interfaces) -> Result<Vec<(&'static str, Operation)>> {
    let Interfaces { client, key, .. } = interfaces;
    let counter = client.spawn(key, client.upload_module(COUNTER.bytes).await?, None, "").await?;
    let stress = client.spawn(key, client.upload_module(STRESS.bytes).await?, None, "").await?;
    let large_state = client.spawn(key, STRESS.hash(), None, "grow 65536").await?;
    measure_stream(interfaces, &[counter], "increment").await?;
    let spawns = (0..STREAMED_PROCESS_COUNT).map(|_| client.spawn(key, STRESS.hash(), None, ""));
    measure_stream(interfaces, &try_join_all(spawns).await?, "relay 11").await?;
    measure_queries(interfaces, counter).await?;
    let (deep, wide) = ("relay 1000", "fanout 1000 self echo");
    let build_trace = async |payload| {
        let (assigned, _) = client.settle(client.sign_message(key, stress, payload)).await?;
        anyhow::Ok(Operation::Trace(assigned.entry().message_id()))
    };
    let build_send = |process, payload: Bytes, wait| Operation::Send { process, payload, wait };
    Ok(vec![
        ("Spawn", Operation::Spawn),
        ("Send 32 B", build_send(counter, vec![1; 32].into(), false)),
        ("Send 1 MiB", build_send(counter, rand::random_iter().take(1 << 20).collect(), false)),
        ("Settle 1 message", build_send(counter, vec![1; 32].into(), true)),
        ("Settle a trap", build_send(stress, "trap".into(), true)),
        ("Settle 10 hops", build_send(stress, "relay 9".into(), true)),
        ("Settle a fan-out of 1,000", build_send(stress, wide.into(), true)),
        ("Query", Operation::Query(counter)),
        ("State root of 64 MiB", Operation::State(large_state)),
        ("Log of 10 entries", Operation::Log(counter, 10)),
        ("Log of 100,000 entries", Operation::Log(counter, STREAMED_MESSAGE_COUNT)),
        ("Trace a fan-out of 1,000", build_trace(wide).await?),
        ("Trace 1,000 hops", build_trace(deep).await?),
    ])
}

async fn measure_stream(
    Interfaces { client, key, .. }: &Interfaces,
    processes: &[ProcessId],
    payload: &'static str,
) -> Result<()> {
    let targets = processes.iter().cycle().take(STREAMED_MESSAGE_COUNT as usize);
    let messages: Vec<_> =
        targets.map(|process| client.sign_message(key, *process, payload)).collect();
    let (submitter, mut events) =
        client.open_stream(StreamOptions { capacity: 4_096, ..StreamOptions::default() });
    let (started_at, cpu_start, mut settled_count) =
        (Instant::now(), cpu_time::ProcessTime::now(), 0);
    tokio::spawn(async move {
        for message in messages {
            submitter.submit(message, 0).await;
        }
    });
    while let Some(event) = events.receive().await {
        match event.kind {
            EventKind::Assigned(_) => {}
            EventKind::Settled(cascade) => settled_count += cascade.messages().len() as u32,
            EventKind::Failed(error) => return Err(error.into()),
        }
    }
    let rate = f64::from(settled_count) / started_at.elapsed().as_secs_f64();
    let cpu_time = cpu_start.elapsed() / settled_count;
    println!(
        "Stream of {payload:?}: {rate:.0} settled messages/s, {cpu_time:.1?} of client CPU each"
    );
    Ok(())
}

async fn measure_queries(interfaces: &Interfaces, process: ProcessId) -> Result<()> {
    let started_at = Instant::now();
    let start_query = |_| {
        let client = interfaces.client.clone();
        let task = tokio::spawn(async move { client.query(process, None, "").await });
        async { task.await?.map(drop).map_err(anyhow::Error::from) }
    };
    stream::iter(0..QUERY_COUNT)
        .map(start_query)
        .buffer_unordered(CONCURRENT_QUERY_COUNT)
        .try_collect::<()>()
        .await?;
    let rate = QUERY_COUNT as f64 / started_at.elapsed().as_secs_f64();
    println!("{CONCURRENT_QUERY_COUNT} concurrent queries: {rate:.0} queries/s");
    Ok(())
}

/// Returns the median time of `operation` in milliseconds.
fn measure_median(operation: impl Fn() -> Result<()>) -> Result<f64> {
    let (started_at, mut samples) = (Instant::now(), Vec::new());
    while samples.len() < MIN_SAMPLE_COUNT || started_at.elapsed() < SAMPLING_TIME {
        let sample_start = Instant::now();
        operation()?;
        samples.push(sample_start.elapsed());
    }
    samples.sort_unstable();
    Ok(samples[samples.len() / 2].as_secs_f64() * 1e3)
}
