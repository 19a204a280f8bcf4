//! The rate of many concurrent operations, through a stream and through HTTP.

use std::time::Instant;

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use tokio::runtime::Runtime;
use veract_client::{Client, EventKind, StreamOptions};
use veract_examples::COUNTER;
use veract_gateway::view::Base64;
use veract_protocol::{ClientMessage, encode};

use crate::interfaces::{Interfaces, Operation, read_body};
use crate::latency::generate_payload;
use crate::{is_selected, spawn_stress};

/// Both interfaces keep this many small messages in flight.
const STREAM_CAPACITY: usize = 4_096;
const BATCH_CONNECTION_COUNT: usize = 4;
const MAX_BATCH_PAYLOAD_BYTES: usize = 4 << 20;
const QUERY_COUNT: usize = 10_240;
pub const CONCURRENT_QUERY_COUNT: usize = 64;

#[derive(Clone, Copy)]
enum Workload {
    Spawn,
    /// Random bytes for the counter example.
    Bytes(usize),
    /// A command of the stress example.
    Command(&'static str),
}

/// Each row's name, count of client messages, and workload. All go to one shard.
const WORKLOADS: &[(&str, usize, Workload)] = &[
    ("Spawns", 20_000, Workload::Spawn),
    ("Messages of 32 B", 50_000, Workload::Bytes(32)),
    ("Messages of 16 KiB", 4_096, Workload::Bytes(16 << 10)),
    ("Messages of 1 MiB", 64, Workload::Bytes(1 << 20)),
    ("Traps", 50_000, Workload::Command("trap")),
    ("Cascades of 10 hops", 8_192, Workload::Command("relay 9")),
    ("Cascades with a fan-out of 1,000", 64, Workload::Command("fanout 1000 self")),
];

pub fn print_throughput_rows(runtime: &Runtime, interfaces: &Interfaces) -> Result<()> {
    for &(name, count, workload) in WORKLOADS.iter().filter(|(name, ..)| is_selected(name)) {
        let messages = runtime.block_on(sign_messages(interfaces, count, workload))?;
        let stream =
            measure_rate(count, || runtime.block_on(settle_stream(&interfaces.client, messages)))?;
        let messages = runtime.block_on(sign_messages(interfaces, count, workload))?;
        let gateway = measure_rate(count, || {
            let shares = messages.chunks(count / BATCH_CONNECTION_COUNT);
            run_on_threads(shares, |share| settle_batches(interfaces, share))
        })?;
        println!("| {name} | {stream:.0} | {gateway:.0} |");
    }
    if is_selected("Queries") {
        print_query_row(runtime, interfaces)?;
    }
    Ok(())
}

async fn sign_messages(
    interfaces: &Interfaces,
    count: usize,
    workload: Workload,
) -> Result<Vec<ClientMessage>> {
    let Interfaces { client, key, .. } = interfaces;
    let counter = client.spawn(key, COUNTER.hash(), None, "").await?;
    let stress = spawn_stress(interfaces, "").await?;
    let sign_message = |_| match workload {
        Workload::Spawn => interfaces.sign_spawn(),
        Workload::Bytes(size) => client.sign_message(key, counter, generate_payload(size)),
        Workload::Command(command) => client.sign_message(key, stress, command),
    };
    Ok((0..count).map(sign_message).collect())
}

pub async fn settle_stream(client: &Client, messages: Vec<ClientMessage>) -> Result<()> {
    let options = StreamOptions { capacity: STREAM_CAPACITY as u32, ..StreamOptions::default() };
    let (submitter, mut events) = client.open_stream(options);
    tokio::spawn(async move {
        for message in messages {
            submitter.submit(message, 0).await;
        }
    });
    while let Some(event) = events.receive().await {
        if let EventKind::Failed(error) = event.kind {
            return Err(error.into());
        }
    }
    Ok(())
}

fn settle_batches(
    Interfaces { agent, http_url, .. }: &Interfaces,
    messages: &[ClientMessage],
) -> Result<()> {
    let fitting_count = MAX_BATCH_PAYLOAD_BYTES / messages[0].body.payload.len().max(1);
    for batch in messages.chunks(fitting_count.min(STREAM_CAPACITY / BATCH_CONNECTION_COUNT)) {
        let encoded: Vec<_> = batch.iter().map(|message| Base64(encode(message).into())).collect();
        let request = agent.post(format!("{http_url}/v1/messages/batch?wait=true"));
        let body = json!({ "messages": encoded }).to_string();
        let response: Value = serde_json::from_slice(&read_body(
            request.content_type("application/json").send(body)?,
        )?)?;
        let mut items = (0..batch.len()).map(|index| &response["messages"][index]);
        ensure!(items.all(|item| item["settled"] == true), "a message of a batch is not settled");
    }
    Ok(())
}

fn print_query_row(runtime: &Runtime, interfaces: &Interfaces) -> Result<()> {
    let process = runtime.block_on(spawn_stress(interfaces, ""))?;
    let start_query = |_| {
        let client = interfaces.client.clone();
        let task = tokio::spawn(async move { client.query(process, None, "").await });
        async { task.await?.map(drop).map_err(anyhow::Error::from) }
    };
    let queries =
        stream::iter(0..QUERY_COUNT).map(start_query).buffer_unordered(CONCURRENT_QUERY_COUNT);
    let library = measure_rate(QUERY_COUNT, || runtime.block_on(queries.try_collect()))?;
    let gateway = measure_rate(QUERY_COUNT, || {
        run_on_threads(0..CONCURRENT_QUERY_COUNT, |_| {
            (0..QUERY_COUNT / CONCURRENT_QUERY_COUNT)
                .try_for_each(|_| interfaces.call_gateway(&Operation::Query(process)))
        })
    })?;
    println!("| Queries, {CONCURRENT_QUERY_COUNT} at a time | {library:.0} | {gateway:.0} |");
    Ok(())
}

fn run_on_threads<T: Send>(
    items: impl Iterator<Item = T>,
    work: impl Fn(T) -> Result<()> + Sync,
) -> Result<()> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = items.map(|item| scope.spawn(|| work(item))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("no thread panics"))
    })
}

fn measure_rate(count: usize, work: impl FnOnce() -> Result<()>) -> Result<f64> {
    let started_at = Instant::now();
    work().map(|()| count as f64 / started_at.elapsed().as_secs_f64())
}
