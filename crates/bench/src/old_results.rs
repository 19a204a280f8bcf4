//! Reads the results of random old slots of one process, as late retries and disputes do.

use std::time::Instant;

use futures::{StreamExt, stream};
use rand::RngExt;
use serde::Serialize;
use veract_protocol::ProcessId;

use crate::network::Network;
use crate::workload::Random;
use crate::{Percentiles, Result, SideLoadReport};

const CONCURRENT_READ_COUNT: usize = 8;

#[derive(Clone, Debug, Serialize)]
pub struct OldResultReport {
    #[serde(flatten)]
    pub reads: SideLoadReport,
    /// The CPU time of all nodes; `None` unless they run on this machine.
    pub cpu_ms_per_read: Option<f64>,
}

/// Reads `count` verified results of `process`, one per request.
pub fn read_old_results(
    network: &Network,
    process: ProcessId,
    count: u64,
    mut random: Random,
) -> Result<OldResultReport> {
    let head_slot = network.block_on(network.client.get_head(process))?.slot.max(1);
    let read_result = async |slot| {
        let start_instant = Instant::now();
        network.client.open_results(process, slot..=slot).ok()?.read_page().await.ok()??;
        u32::try_from(start_instant.elapsed().as_micros()).ok()
    };
    let reads = (0..count).map(|_| read_result(random.random_range(1..=head_slot)));
    let usage_before = network.measure_usage();
    let outcomes: Vec<_> =
        network.block_on(stream::iter(reads).buffer_unordered(CONCURRENT_READ_COUNT).collect());
    let cpu_ms_per_read = usage_before.zip(network.measure_usage()).map(|(before, after)| {
        after.cpu_time.saturating_sub(before.cpu_time).as_secs_f64() * 1e3 / count as f64
    });
    let latencies_us = Vec::from_iter(outcomes.into_iter().flatten());
    let failed_count = count - latencies_us.len() as u64;
    let latency_ms = Percentiles::compute(latencies_us, count);
    Ok(OldResultReport {
        reads: SideLoadReport { count, failed_count, latency_ms },
        cpu_ms_per_read,
    })
}
