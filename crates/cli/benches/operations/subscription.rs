//! The time from sending a message to an idle process until a subscriber of its log has the entry.

use std::io::{BufRead, BufReader, Read};
use std::process::Stdio;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tokio::runtime::Runtime;
use veract_protocol::{ProcessId, Slot};

use crate::interfaces::Interfaces;
use crate::latency::measure_median;
use crate::{is_selected, spawn_stress};

const ROW_NAME: &str = "Send, until a log subscriber has it";
const IDLE_MILLISECONDS: std::ops::Range<u64> = 300..400;
/// The last slot of a process from [`spawn_stress`].
const FIRST_SLOT: Slot = 2;

pub fn print_subscription_row(runtime: &Runtime, interfaces: &Interfaces) -> Result<()> {
    if !is_selected(ROW_NAME) {
        return Ok(());
    }
    let spawn_process = || runtime.block_on(spawn_stress(interfaces, ""));

    let (process, (sender, receiver)) = (spawn_process()?, mpsc::channel());
    let mut reader = interfaces.client.open_log(process, FIRST_SLOT..=Slot::MAX);
    let task = runtime.spawn(async move {
        while reader.wait_for_page().await.is_ok() && sender.send(()).is_ok() {}
    });
    let library = measure_events(runtime, interfaces, process, receiver.into_iter())?;
    task.abort();

    let process = spawn_process()?;
    let url =
        format!("{}/v1/processes/{process}/log/events?from={FIRST_SLOT}", interfaces.http_url);
    let body = interfaces.agent.get(url).call()?.into_body().into_reader();
    let gateway = measure_events(runtime, interfaces, process, read_events(body, "data:"))?;

    let process = spawn_process()?;
    let arguments = format!("log {process} --from {FIRST_SLOT} --follow");
    let mut child = interfaces.build_command(&arguments).stdout(Stdio::piped()).spawn()?;
    let stdout = child.stdout.take().context("the command has no standard output")?;
    let command = measure_events(runtime, interfaces, process, read_events(stdout, "{"));
    child.kill().and_then(|()| child.wait())?;

    println!("| {ROW_NAME} | {library:.1} | {gateway:.1} | {:.1} |", command?);
    Ok(())
}

/// Yields once for each line that starts with `prefix`.
fn read_events(reader: impl Read, prefix: &str) -> impl Iterator<Item = ()> {
    let lines = BufReader::new(reader).lines().map_while(Result::ok);
    lines.filter(move |line| line.starts_with(prefix)).map(drop)
}

/// `events` yields once for [`FIRST_SLOT`], and then once for each later entry.
fn measure_events(
    runtime: &Runtime,
    Interfaces { client, key, .. }: &Interfaces,
    process: ProcessId,
    mut events: impl Iterator<Item = ()>,
) -> Result<f64> {
    let mut wait_for_event = || events.next().context("the subscription ended");
    wait_for_event()?;
    measure_median(|| {
        std::thread::sleep(Duration::from_millis(rand::random_range(IDLE_MILLISECONDS)));
        let started_at = Instant::now();
        runtime.block_on(client.send(key, process, ""))?;
        wait_for_event().map(|()| started_at.elapsed())
    })
}
