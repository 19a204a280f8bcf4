//! Reads the feed of every process, checks each one's slots, and prints the rate and the lag.
//!
//! Usage: `measure_feed NETWORK_FILE [SECONDS]`. With `SECONDS` it follows the feed for that long, and
//! otherwise it backfills to the end.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use veract_client::{Client, get_wall_time};

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let mut arguments = std::env::args().skip(1);
    let network_file = arguments.next().context("expected NETWORK_FILE [SECONDS]")?;
    let duration = arguments.next().map(|text| text.parse()).transpose()?.map(Duration::from_secs);
    let client = Client::new(veract_config::read_registry(network_file.as_ref())?);
    let mut feed = client.open_process_feed(Default::default(), Default::default(), None)?;
    let (started_at, mut last_slots, mut lags_ms) = (Instant::now(), HashMap::new(), Vec::new());
    loop {
        let items = match duration.map(|duration| started_at + duration) {
            Some(end) => tokio::time::timeout_at(end.into(), feed.wait_for_page()).await.ok(),
            None => feed.read_page().await.transpose(),
        };
        let Some(items) = items.transpose()? else { break };
        let now = get_wall_time();
        for row in items.iter().map(|item| &item.row) {
            let (process, slot) = (row.result.process, row.result.slot);
            let last_slot = last_slots.insert(process, slot).unwrap_or(0);
            ensure!(slot == last_slot + 1, "slot {slot} of {process} follows slot {last_slot}");
            lags_ms.push(now.saturating_sub(row.position.time) / 1_000);
        }
    }
    lags_ms.sort_unstable();
    let (count, seconds) = (lags_ms.len(), started_at.elapsed().as_secs_f64());
    let [p50, p99, max] =
        [50, 99, 100].map(|percent| lags_ms.get((count * percent).saturating_sub(1) / 100));
    println!(
        "{count} results of {} processes in {seconds:.1} s, {:.0}/s; lag in ms: p50 {p50:?}, p99 {p99:?}, max {max:?}",
        last_slots.len(),
        count as f64 / seconds
    );
    Ok(())
}
