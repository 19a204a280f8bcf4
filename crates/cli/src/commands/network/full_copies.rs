//! Makes the replicas that stay read their segments, before the disk of a drained storage node may go.

use std::time::{Duration, Instant};

use futures::{StreamExt, stream::FuturesUnordered};
use veract_client::Client;
use veract_config::format_lane;
use veract_packets::{Request, Response};
use veract_protocol::{Height, LaneId, NodeId};

use super::remove_node::POLL_INTERVAL;

/// One log, and the replicas of which a majority must have it intact.
struct LogCheck<'a> {
    client: &'a Client,
    /// The lane whose replicas hold `log`.
    lane: LaneId,
    log: LaneId,
    replicas: Vec<NodeId>,
    /// A replica that lacks this block confirms nothing.
    min_height: Height,
    timeout: Duration,
}

/// Returns once, for each log that `drained_node` has replicated, a majority of the latest replicas
/// have read all their segments. `timeout` bounds each wait without progress, so a history of any size passes.
pub async fn verify_full_copies(
    client: &Client,
    drained_node: NodeId,
    timeout: Duration,
) -> Result<(), String> {
    let registry = client.registry();
    let cuts = registry.parameters().has_cuts().then_some((LaneId(0), LaneId::CUTS));
    let lanes = registry.parameters().lanes().chain([LaneId::CONTROL]);
    for (lane, log) in lanes.map(|lane| (lane, lane)).chain(cuts) {
        if !registry.get_replica_sets(lane).iter().any(|set| set.contains(&drained_node)) {
            continue;
        }
        // The log of cuts has no status, and each data lane's height follows from it.
        let min_height = match log == lane {
            true => client.get_lane_status(lane).await.map_err(|error| error.to_string())?.height,
            false => 0,
        };
        loop {
            let replicas = client.registry().get_replicas(lane).to_vec();
            let check = LogCheck { client, lane, log, replicas, min_height, timeout };
            match check.verify_majority().await {
                Ok(()) => break,
                Err(_) if check.is_outdated() => {}
                Err(reason) => return Err(reason),
            }
        }
    }
    Ok(())
}

impl LogCheck<'_> {
    /// Whether another command has changed the replicas.
    fn is_outdated(&self) -> bool {
        self.client.registry().get_replicas(self.lane) != self.replicas
    }

    async fn verify_majority(&self) -> Result<(), String> {
        let mut results =
            FuturesUnordered::from_iter(self.replicas.iter().map(|node| self.verify_copy(*node)));
        let (mut intact_count, mut reasons) = (0, Vec::new());
        while let Some(result) = results.next().await {
            match result {
                Ok(()) => intact_count += 1,
                Err(reason) => reasons.push(reason),
            }
            if 2 * intact_count > self.replicas.len() {
                return Ok(());
            }
        }
        Err(format!(
            "no majority of the replicas of lane {} confirms an intact copy ({})",
            format_lane(self.log),
            reasons.join("; ")
        ))
    }

    async fn verify_copy(&self, node: NodeId) -> Result<(), String> {
        let (mut verified_height, mut last_height, mut progress_at) = (0, None, Instant::now());
        loop {
            let request = Request::VerifySegment { log: self.log, height: verified_height + 1 };
            let reason = match self.client.request_node(node, self.lane, request).await {
                Ok(Response::VerifiedHeight { height, committed_height }) => {
                    let last_height =
                        *last_height.get_or_insert(committed_height.max(self.min_height));
                    if height >= last_height {
                        return Ok(());
                    } else if height > verified_height {
                        (verified_height, progress_at) = (height, Instant::now());
                        continue;
                    }
                    format!("it has {height} of {last_height} blocks")
                }
                Ok(_) => "it has given an invalid answer".to_owned(),
                Err(error) => error.to_string(),
            };
            if progress_at.elapsed() >= self.timeout || self.is_outdated() {
                let registry = self.client.registry();
                let name = registry.get_node(node).map_or("", |node| &node.name);
                return Err(format!("{name}: {reason}"));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
            // After an error the check continues with the known replicas.
            _ = self.client.refresh_registry().await;
        }
    }
}
