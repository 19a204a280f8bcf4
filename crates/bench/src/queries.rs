//! An open loop of verified queries.

use std::time::Instant;

use tokio::task::JoinSet;
use veract_examples::market::STATUS_QUERY;
use veract_protocol::{ProcessId, Status};

use crate::driver::Clock;
use crate::latency::Interval;
use crate::network::Network;
use crate::{Percentiles, SideLoadReport};

/// A query that is due while this many are outstanding counts as failed.
const MAX_OUTSTANDING_QUERIES: usize = 1 << 16;

/// Queries the latest state of each process at its offset from the start of the run.
pub fn run_queries(
    network: &Network,
    clock: Clock,
    queries: impl Iterator<Item = (u64, ProcessId)>,
) -> SideLoadReport {
    let (mut count, mut latencies_us) = (0, Vec::new());
    network.block_on(async {
        let mut tasks = JoinSet::new();
        for (start_us, process) in queries {
            clock.sleep_until(start_us);
            count += 1;
            latencies_us.extend(std::iter::from_fn(|| tasks.try_join_next()).flatten().flatten());
            if tasks.len() < MAX_OUTSTANDING_QUERIES {
                let client = network.client.clone();
                tasks.spawn(async move {
                    let answer = client.query(process, None, STATUS_QUERY).await.ok()?;
                    let interval =
                        Interval { start_us, end_us: clock.get_offset_us(Instant::now()) };
                    (answer.value.status == Status::Success).then(|| interval.get_latency_us())
                });
            }
        }
        latencies_us.extend(tasks.join_all().await.into_iter().flatten());
    });
    let failed_count = count - latencies_us.len() as u64;
    SideLoadReport { count, failed_count, latency_ms: Percentiles::compute(latencies_us, count) }
}
