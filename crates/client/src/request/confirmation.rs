//! The majority checks on which every claim to a complete or current read rests.

use std::sync::Arc;
use std::time::Instant;

use futures::future::try_join_all;
use veract_packets::Request;
use veract_protocol::{
    ConfirmedHeight, Error, Hash, LaneId, MessageId, ProcessId, Registry, ReportQuery, Slot,
    Timestamp, TipCollector, generate_nonce,
};

use super::failover::Failover;
use super::{Requester, expect_response};
use crate::timing::Backoff;
use crate::{ClientError, Result};

impl Requester {
    /// Returns a height with every block of `lane` that was certified before this call. It needs a
    /// majority of the replicas. This client's registry then has every lane with a process.
    pub async fn confirm_height(&self, lane: LaneId) -> Result<ConfirmedHeight> {
        self.check_lane(lane)?;
        let collect_tips = |timeout| {
            let requester = self.with_timeout(timeout);
            Box::pin(async move { requester.collect_tips(lane).await })
        };
        let confirmed = self.shared.tips.share_request(lane, self.timeout, collect_tips).await?;
        self.wait_for_registry(confirmed.registry_version()).await.map(|_| confirmed)
    }

    /// Returns the confirmed height of each data lane, indexed by lane, and a registry with those lanes.
    pub(super) async fn confirm_heights(&self) -> Result<(Vec<ConfirmedHeight>, Arc<Registry>)> {
        let mut heights = Vec::new();
        loop {
            let registry = self.registry();
            let lanes = Vec::from_iter(registry.parameters().lanes().skip(heights.len()));
            if lanes.is_empty() {
                return Ok((heights, registry));
            }
            let confirmations = lanes.into_iter().map(|lane| self.confirm_height(lane));
            heights.extend(try_join_all(confirmations).await?);
        }
    }

    async fn collect_tips(&self, lane: LaneId) -> Result<ConfirmedHeight> {
        let majority = self.registry().get_replicas(lane).len() / 2 + 1;
        let mut failover =
            Failover::new(self, lane, Request::GetTip, majority, || self.list_leader_first(lane));
        let (mut collector, initial_epoch) =
            (TipCollector::new(lane), self.registry().recovery_epoch());
        loop {
            let (node, response) = failover.receive_response().await?;
            let tip = response.and_then(|response| expect_response!(response, Tip));
            if let Ok(tip) = tip
                && tip.prefix.recovery_epoch > self.registry().recovery_epoch()
            {
                self.check_history().await?;
            }
            let registry = self.registry();
            if registry.recovery_epoch() != initial_epoch {
                // The nodes that have answered so far are not asked again, and no longer count.
                return Box::pin(self.collect_tips(lane)).await;
            }
            match tip.and_then(|tip| collector.add_tip(&registry, node, tip)) {
                Ok(()) => failover.record_success(node),
                Err(error) => {
                    if let Error::StaleRegistry(_) = error {
                        self.start_registry_refresh();
                    }
                    failover.record_failure(node, error);
                }
            }
            if let Some(confirmed) = collector.find_confirmation(&registry) {
                return Ok(confirmed);
            }
        }
    }

    /// Returns a last slot of `process` that is at least the one which was certified before this call.
    pub async fn confirm_last_slot(&self, process: ProcessId) -> Result<Slot> {
        let lane = self.resolve_process_lane(process).await?;
        let request = Request::GetHeadAfter(process, self.confirm_height(lane).await?.prefix());
        let verify = |_: &Registry, response| {
            let head = expect_response!(response, Heads)?.pop();
            head.ok_or_else(|| Error::Malformed("response has no head".to_owned()))
        };
        Ok(self.request_leader_first(lane, request, verify).await?.slot)
    }

    /// Returns once every block of any data lane with a time up to `time` is certified or void.
    pub(super) async fn wait_for_final_blocks(&self, time: Timestamp) -> Result<()> {
        let ((_, registry), started_at) = (self.confirm_heights().await?, Instant::now());
        let wait_for_lane = async |lane| {
            // A later block that is certified needs no further proof, and no space on any disk.
            if self.poll_lane_status(lane, false).await?.certified_time > time {
                return Ok(());
            }
            let shard = registry.parameters().get_shards(lane).next();
            let process = shard.map(|shard| ProcessId::new(shard, Hash::ZERO));
            // A query about a message makes an idle leader append a block, which outlasts its restart.
            let message_id = Some(MessageId([0; _]));
            loop {
                let query = ReportQuery { nonce: generate_nonce(), process, message_id };
                if self.read_reports(query).await?.has_expired(time) {
                    return Ok(());
                } else if started_at.elapsed() >= self.timeout {
                    let cause = format!("lane {lane} may still certify blocks up to time {time}");
                    return Err(ClientError::Timeout { timeout: self.timeout, cause });
                }
                tokio::time::sleep(Backoff::Recovery.get_delay(started_at.elapsed())).await;
            }
        };
        let waits = Vec::from_iter(registry.parameters().lanes().map(wait_for_lane));
        try_join_all(waits).await.map(drop)
    }
}
