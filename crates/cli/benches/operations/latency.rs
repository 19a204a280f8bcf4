//! The time of one operation on an otherwise idle network.

use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::runtime::Runtime;
use veract_examples::COUNTER;
use veract_protocol::{Bytes, ProcessId};

use crate::interfaces::{Interfaces, Operation};
use crate::throughput::settle_stream;
use crate::{is_selected, spawn_stress};

/// An operation repeats for this long, and at least `MIN_SAMPLE_COUNT` times.
const SAMPLING_TIME: Duration = Duration::from_millis(200);
const MIN_SAMPLE_COUNT: usize = 3;
const LARGE_STATE: &str = "grow 262144";

/// Texts are commands of the stress example. The first of two prepares the process.
#[derive(Clone, Copy)]
enum Case {
    Spawn,
    SendBytes(usize),
    SettleBytes(usize),
    Settle(&'static str, &'static str),
    Read(&'static str, fn(ProcessId) -> Operation),
    /// Each read follows an untimed assignment.
    ReadAfterWrite(&'static str, fn(ProcessId) -> Operation),
    Log {
        entry_count: u64,
        payload_bytes: usize,
    },
    Trace(&'static str),
}

const CASES: &[(&str, Case)] = &[
    ("Spawn", Case::Spawn),
    ("Send 32 B", Case::SendBytes(32)),
    ("Send 1 MiB", Case::SendBytes(1 << 20)),
    ("Settle 32 B", Case::SettleBytes(32)),
    ("Settle 1 MiB", Case::SettleBytes(1 << 20)),
    ("Settle 10 hops", Case::Settle("", "relay 9")),
    ("Settle 100 hops", Case::Settle("", "relay 99")),
    ("Settle a fan-out of 40", Case::Settle("", "fanout 40 self")),
    ("Settle a fan-out of 4,000", Case::Settle("", "fanout 4000 self")),
    ("Settle a tree of 32,767", Case::Settle("", "multiply 14")),
    ("Settle a trap", Case::Settle("", "trap")),
    ("Settle a trap, 256 MiB state", Case::Settle(LARGE_STATE, "dirty 1; trap")),
    ("Settle a write, 256 MiB state", Case::Settle(LARGE_STATE, "dirty 1")),
    ("Query", Case::Read("", Operation::Query)),
    ("Query after a write", Case::ReadAfterWrite("grow 1", Operation::Query)),
    ("Query after a write, 256 MiB state", Case::ReadAfterWrite(LARGE_STATE, Operation::Query)),
    ("State root after a write", Case::ReadAfterWrite("grow 1", Operation::State)),
    (
        "State root after a write, 256 MiB state",
        Case::ReadAfterWrite(LARGE_STATE, Operation::State),
    ),
    ("Log after a write", Case::ReadAfterWrite("grow 1", Operation::LastEntry)),
    ("Log of 10 entries", Case::Log { entry_count: 10, payload_bytes: 32 }),
    ("Log of 10,000 entries", Case::Log { entry_count: 10_000, payload_bytes: 32 }),
    ("Log of 100,000 entries", Case::Log { entry_count: 100_000, payload_bytes: 32 }),
    ("Log of 32 entries of 1 MiB", Case::Log { entry_count: 32, payload_bytes: 1 << 20 }),
    ("Trace a fan-out of 40", Case::Trace("fanout 40 self")),
    ("Trace a fan-out of 4,000", Case::Trace("fanout 4000 self")),
    ("Trace 10 hops", Case::Trace("relay 9")),
    ("Trace 100 hops", Case::Trace("relay 99")),
];

pub fn generate_payload(byte_count: usize) -> Bytes {
    let mut payload = vec![0_u8; byte_count];
    rand::fill(&mut payload[..]);
    payload.into()
}

pub fn print_latency_rows(runtime: &Runtime, interfaces: &Interfaces) -> Result<()> {
    let Interfaces { client, key, .. } = interfaces;
    for (name, case) in CASES.iter().filter(|(name, _)| is_selected(name)) {
        let (operation, process) = runtime.block_on(prepare_operation(interfaces, *case))?;
        let measure_interface = |call: &dyn Fn() -> Result<()>| {
            measure_median(|| {
                if matches!(case, Case::ReadAfterWrite(..)) {
                    runtime.block_on(client.send(key, process, "dirty 1"))?;
                }
                let started_at = Instant::now();
                call().map(|()| started_at.elapsed())
            })
        };
        let library = measure_interface(&|| runtime.block_on(interfaces.call_library(&operation)))?;
        let gateway = measure_interface(&|| interfaces.call_gateway(&operation))?;
        let command = measure_interface(&|| interfaces.run_command(&operation))?;
        println!("| {name} | {library:.1} | {gateway:.1} | {command:.1} |");
    }
    Ok(())
}

/// Returns the operation of `case`, and the new process that it uses.
async fn prepare_operation(interfaces: &Interfaces, case: Case) -> Result<(Operation, ProcessId)> {
    let Interfaces { client, key, .. } = interfaces;
    let process = match case {
        Case::Settle(setup, _) | Case::Read(setup, _) | Case::ReadAfterWrite(setup, _) => {
            spawn_stress(interfaces, setup).await?
        }
        Case::Trace(_) => spawn_stress(interfaces, "").await?,
        _ => client.spawn(key, COUNTER.hash(), None, "").await?,
    };
    let operation = match case {
        Case::Spawn => Operation::Spawn,
        Case::SendBytes(size) => {
            Operation::Send { process, payload: generate_payload(size), wait: false }
        }
        Case::SettleBytes(size) => {
            Operation::Send { process, payload: generate_payload(size), wait: true }
        }
        Case::Settle(_, command) => {
            Operation::Send { process, payload: command.into(), wait: true }
        }
        Case::Read(_, build_read) | Case::ReadAfterWrite(_, build_read) => build_read(process),
        Case::Log { entry_count, payload_bytes } => {
            let sign_message =
                |_| client.sign_message(key, process, generate_payload(payload_bytes));
            settle_stream(client, (0..entry_count).map(sign_message).collect()).await?;
            Operation::Log(process, 1 + entry_count)
        }
        Case::Trace(command) => {
            let (assigned, _) = client.settle(client.sign_message(key, process, command)).await?;
            Operation::Trace(assigned.entry().message_id())
        }
    };
    Ok((operation, process))
}

/// Returns the median of the times that `take_sample` returns, in milliseconds.
pub fn measure_median(mut take_sample: impl FnMut() -> Result<Duration>) -> Result<f64> {
    let (started_at, mut samples) = (Instant::now(), Vec::new());
    while samples.len() < MIN_SAMPLE_COUNT || started_at.elapsed() < SAMPLING_TIME {
        samples.push(take_sample()?);
    }
    samples.sort_unstable();
    Ok(samples[samples.len() / 2].as_secs_f64() * 1e3)
}
