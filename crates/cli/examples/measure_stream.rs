//! Signs and settles messages through one stream, and prints their rate.
//! `sdk/python/examples/measure_stream.py` does the same in Python.
//!
//! Usage: `measure_stream NETWORK_FILE MESSAGE_COUNT PAYLOAD_BYTES`.

use std::time::Instant;

use anyhow::bail;
use veract_client::{Client, EventKind, StreamOptions};
use veract_protocol::{Bytes, SecretKey};

const PROCESS_COUNT: usize = 16;

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let [_, network_file, message_count, payload_bytes] = &Vec::from_iter(std::env::args())[..]
    else {
        bail!("expected NETWORK_FILE MESSAGE_COUNT PAYLOAD_BYTES");
    };
    let (message_count, payload): (usize, Bytes) =
        (message_count.parse()?, vec![b'x'; payload_bytes.parse()?].into());
    let client = Client::new(veract_config::read_registry(network_file.as_ref())?);
    let (key, mut processes) = (SecretKey::generate(), Vec::new());
    let module = client.upload_module_as(&key, veract_examples::COUNTER.bytes).await?;
    for _ in 0..PROCESS_COUNT {
        processes.push(client.spawn(&key, module, None, "").await?);
    }
    let (submitter, mut events) =
        client.open_stream(StreamOptions { capacity: 4_096, ..StreamOptions::default() });
    let started_at = Instant::now();
    tokio::spawn(async move {
        for process in processes.into_iter().cycle().take(message_count) {
            submitter.submit(client.sign_message(&key, process, payload.clone()), 0).await;
        }
    });
    while let Some(event) = events.receive().await {
        if let EventKind::Failed(error) = event.kind {
            return Err(error.into());
        }
    }
    println!("{:.0} messages/s", message_count as f64 / started_at.elapsed().as_secs_f64());
    Ok(())
}
