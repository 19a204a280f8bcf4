//! Typed reads from the replicas of a lane.
//!
//! Heads, process lists and slots have no proof. They come from a storage node that
//! proved its registered key. Heads and slots may be stale.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use futures::future::try_join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use veract_packets::{Request, Response};
use veract_protocol::admission::Head;
use veract_protocol::limits::MAX_BATCH_ITEMS;
use veract_protocol::{
    CertifiedGrant, CountedCheckpoint, Error, Feed, Hash, HashedBlock, Height, LaneId, MessageId,
    ProcessId, Registry, ShardId, Slot, ensure,
};

use super::source::check_history;
use super::{Requester, expect_response};
use crate::{AssignedMessage, ClientError, Result};

impl Requester {
    /// Returns the head of each of `processes`, at slot 0 for an empty log.
    pub async fn get_heads(&self, processes: &[ProcessId]) -> Result<Vec<Head>> {
        self.request_items(
            processes,
            |process| *process,
            Request::GetHeads,
            |response| expect_response!(response, Heads),
        )
        .await
    }

    /// Returns the head of `process`, and refuses a process without entries.
    pub async fn get_head(&self, process: ProcessId) -> Result<Head> {
        self.get_head_from(process, 1).await
    }

    /// Returns a head of `process` at `slot` or later, and refuses a `slot` that is not certified.
    pub(super) async fn get_head_from(&self, process: ProcessId, slot: Slot) -> Result<Head> {
        let head = self.get_heads(&[process]).await?[0];
        if head.slot >= slot {
            return Ok(head);
        }
        self.require_slot(process, slot, head.slot).await?;
        let verify = |_: &Registry, response| {
            let head = expect_response!(response, Heads)?.pop().filter(|head| head.slot >= slot);
            head.ok_or_else(|| Error::Unavailable(format!("replica lacks slot {slot}")))
        };
        let lane = self.resolve_process_lane(process).await?;
        self.request_leader_first(lane, Request::GetHeads(vec![process]), verify).await
    }

    /// Returns the `count` processes with the latest entries, latest first.
    pub async fn list_processes(&self, count: u16) -> Result<Vec<(ProcessId, Head)>> {
        let verify = |_: &Registry, response| expect_response!(response, Processes);
        let (heights, registry) = self.confirm_heights().await?;
        let requests = registry.parameters().lanes().zip(heights).map(|(lane, height)| {
            let request = Request::ListProcesses { count, minimum: height.prefix() };
            self.request_leader_first(lane, request, verify)
        });
        let mut processes = try_join_all(requests).await?.concat();
        processes.sort_by_key(|(process, head)| (std::cmp::Reverse(head.timestamp), *process));
        processes.truncate(count.into());
        Ok(processes)
    }

    /// Returns the slot of each message at its target. `None` means unknown, not absent.
    pub async fn find_slots(
        &self,
        messages: &[(ProcessId, MessageId)],
    ) -> Result<Vec<Option<Slot>>> {
        self.request_items(
            messages,
            |(process, _)| *process,
            Request::FindSlots,
            |response| expect_response!(response, Slots),
        )
        .await
    }

    /// Returns the assignment of `message_id`. Without its target `process`, every lane is searched.
    pub async fn find_message(
        &self,
        message_id: MessageId,
        process: Option<ProcessId>,
    ) -> Result<AssignedMessage> {
        let lanes = match process {
            Some(process) => vec![self.resolve_process_lane(process).await?],
            None => {
                // "Not found" is no claim of absence, so a registry that lacks added lanes suffices.
                _ = self.with_lookup_timeout(1).refresh_registry().await;
                self.registry().parameters().lanes().collect()
            }
        };
        let verify = |registry: &Registry, response| {
            if let Response::Assignment(assignment) = &response {
                check_history(registry, &assignment.proof.lane_proof)?;
            }
            verify_assignment(registry, response, message_id)
        };
        let search_lane = |lane| {
            self.request_leader_first(lane, Request::FindMessage { message_id, process }, verify)
        };
        let mut searches: FuturesUnordered<_> = lanes.into_iter().map(search_lane).collect();
        let mut failure = ClientError::NotFound(format!("message {message_id}"));
        while let Some(search) = searches.next().await {
            match search {
                Ok(assigned) => return Ok(assigned),
                Err(ClientError::NotFound(_)) => {}
                Err(error) => failure = error,
            }
        }
        Err(failure)
    }

    /// Returns the entries of the ascending `shards` in a prefix of `heights`; `None` beyond the
    /// certified height.
    pub async fn read_feed(
        &self,
        lane: LaneId,
        shards: &[ShardId],
        heights: RangeInclusive<Height>,
    ) -> Result<Option<Feed>> {
        let (first_height, last_height) = heights.into_inner();
        let verify = |registry: &Registry, response| {
            let Some(feed) = expect_response!(response, Feed)? else { return Ok(None) };
            ensure!(
                feed.shards == shards && feed.first_height() == first_height,
                InvalidProof,
                "feed is not for shards {shards:?} from height {first_height}"
            );
            feed.verify(registry, lane).map(|()| Some(feed))
        };
        let request = Request::ReadFeed { shards: shards.to_vec(), first_height, last_height };
        self.request_any_replica(lane, request, verify, Option::is_none).await
    }

    /// Returns the certified blocks in a prefix of `heights`; none beyond the certified height.
    pub async fn read_blocks(
        &self,
        lane: LaneId,
        heights: RangeInclusive<Height>,
    ) -> Result<Vec<HashedBlock>> {
        let (first_height, last_height) = heights.into_inner();
        let verify = |registry: &Registry, response| {
            let Some(range) = expect_response!(response, Blocks)? else { return Ok(Vec::new()) };
            let mut blocks = range.verify(registry, lane, first_height)?;
            blocks.retain(|block| block.height() <= last_height);
            Ok(blocks)
        };
        self.request_any_replica(
            lane,
            Request::ReadBlocks { first_height, last_height },
            verify,
            Vec::is_empty,
        )
        .await
    }

    /// Returns the index of the replica set that signed a replica's last certificate of `lane`.
    pub async fn get_certified_membership(&self, lane: LaneId) -> Result<Option<u32>> {
        // Earlier blocks may be lost, or only in the archive.
        let get_height = |_: &Registry, response| Ok(expect_response!(response, Status)?.height);
        let height = self.request_leader_first(lane, Request::GetStatus, get_height).await?.max(1);
        let verify = |registry: &Registry, response| {
            let Some(range) = expect_response!(response, Blocks)? else {
                ensure!(height == 1, Unavailable, "replica lacks block {height} of lane {lane}");
                return Ok(None);
            };
            let membership = range.proof.certificate.certificate.vote.membership;
            range.verify(registry, lane, height)?;
            Ok(Some(membership))
        };
        let request = Request::ReadBlocks { first_height: height, last_height: height };
        self.request_leader_first(lane, request, verify).await
    }

    pub async fn get_grant(&self, lane: LaneId, hash: Hash) -> Result<CertifiedGrant> {
        let verify = |registry: &Registry, response| {
            let grant = expect_response!(response, Grant)?;
            let actual = grant.verify(registry)?;
            ensure!(actual == hash, InvalidProof, "grant has hash {actual}, expected {hash}");
            Ok(*grant)
        };
        self.request_leader_first(lane, Request::GetGrant(hash), verify).await
    }

    /// Returns the checkpoints in a prefix of `slots`, ascending, revoked ones included.
    pub async fn list_checkpoints(
        &self,
        process: ProcessId,
        slots: RangeInclusive<Slot>,
    ) -> Result<Vec<CountedCheckpoint>> {
        let request = Request::ListCheckpoints {
            process,
            first_slot: *slots.start(),
            last_slot: *slots.end(),
        };
        self.request_checkpoints(process, slots, request).await
    }

    /// Returns the last checkpoint at or before `slot` that is not revoked.
    pub async fn find_checkpoint(
        &self,
        process: ProcessId,
        slot: Slot,
    ) -> Result<Option<CountedCheckpoint>> {
        let mut checkpoints = self
            .request_checkpoints(process, 0..=slot, Request::FindCheckpoint { process, slot })
            .await?;
        let registry = self.get_recent_registry().await;
        Ok(checkpoints.pop().filter(|counted| !registry.is_revoked(counted)))
    }

    /// Returns the last slot of `process` that a replay may be unable to pass because blocks of its lane
    /// are lost. No proof covers the answer.
    pub async fn find_lost_slot(&self, process: ProcessId) -> Result<Option<Slot>> {
        let verify =
            |_: &Registry, response| Ok(expect_response!(response, Slots)?.pop().flatten());
        let lane = self.resolve_process_lane(process).await?;
        self.request_leader_first(lane, Request::FindLostSlot(process), verify).await
    }

    async fn request_checkpoints(
        &self,
        process: ProcessId,
        slots: RangeInclusive<Slot>,
        request: Request,
    ) -> Result<Vec<CountedCheckpoint>> {
        let verify = |registry: &Registry, response| {
            let checkpoints = expect_response!(response, Checkpoints)?;
            for counted in &checkpoints {
                let is_expected = counted.checkpoint.process == process
                    && slots.contains(&counted.checkpoint.slot);
                ensure!(
                    is_expected,
                    InvalidProof,
                    "checkpoint is not for slots {slots:?} of process {process}"
                );
                counted.verify(registry)?;
            }
            Ok(checkpoints)
        };
        self.request_leader_first(self.resolve_process_lane(process).await?, request, verify).await
    }

    /// Returns one answer per item, from concurrent requests of at most `MAX_BATCH_ITEMS` items.
    async fn request_items<I: Copy, T>(
        &self,
        items: &[I],
        get_process: fn(&I) -> ProcessId,
        build_request: fn(Vec<I>) -> Request,
        get_answers: fn(Response) -> Result<Vec<T>, Error>,
    ) -> Result<Vec<T>> {
        let mut indexes_by_lane = BTreeMap::<LaneId, Vec<usize>>::new();
        for (index, item) in items.iter().enumerate() {
            let lane = self.resolve_process_lane(get_process(item)).await?;
            indexes_by_lane.entry(lane).or_default().push(index);
        }
        let mut requests = Vec::new();
        for (lane, indexes) in &indexes_by_lane {
            for indexes in indexes.chunks(MAX_BATCH_ITEMS) {
                let verify = move |_: &Registry, response| {
                    let answers = get_answers(response)?;
                    let (actual, expected) = (answers.len(), indexes.len());
                    ensure!(
                        actual == expected,
                        Malformed,
                        "response has {actual} items, expected {expected}"
                    );
                    Ok(indexes.iter().copied().zip(answers).collect::<Vec<_>>())
                };
                let request = build_request(indexes.iter().map(|index| items[*index]).collect());
                requests.push(self.request_leader_first(*lane, request, verify));
            }
        }
        let mut answers: Vec<_> = try_join_all(requests).await?.into_iter().flatten().collect();
        answers.sort_by_key(|(index, _)| *index);
        Ok(answers.into_iter().map(|(_, answer)| answer).collect())
    }
}

/// Checks that `response` is a valid assignment of `message_id`.
fn verify_assignment(
    registry: &Registry,
    response: Response,
    message_id: MessageId,
) -> Result<AssignedMessage, Error> {
    let assignment = expect_response!(response, Assignment)?;
    assignment.verify(registry)?;
    (AssignedMessage::split_assignment(assignment.into())
        .find(|assigned| assigned.entry().message_id() == message_id))
    .ok_or_else(|| Error::InvalidProof(format!("assignment does not include message {message_id}")))
}
