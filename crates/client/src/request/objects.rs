//! Reads checkpoint objects from their holders.

use std::collections::BTreeSet;
use std::time::Instant;

use bytes::Bytes;
use veract_packets::{Request, Response};
use veract_protocol::limits::MAX_BATCH_ITEMS;
use veract_protocol::{Error, Hash, LaneId, NodeId, ProcessId, ensure};

use super::control::check_object;
use super::failover::Failover;
use super::{Requester, expect_response};
use crate::{ClientError, Result};

impl Requester {
    /// Returns the checkpoint objects of `process` with `hashes`, in the same order. An object is not
    /// found if one holder lacks it, and each other holder also lacks it or is unavailable.
    pub async fn get_objects(&self, process: ProcessId, hashes: &[Hash]) -> Result<Vec<Bytes>> {
        let holders = self.registry().get_object_holders(process);
        let mut objects = Vec::with_capacity(hashes.len());
        while let Some(missing) = hashes[objects.len()..].chunks(MAX_BATCH_ITEMS).next() {
            objects.extend(self.request_object_prefix(&holders, missing).await?);
        }
        Ok(objects)
    }

    /// All holders free the same checkpoints, and a caller may try thousands of those in turn. So this
    /// waits for an unavailable holder only while no holder has answered.
    async fn request_object_prefix(
        &self,
        holders: &[NodeId],
        hashes: &[Hash],
    ) -> Result<Vec<Bytes>> {
        let (peers, started_at) = (self.peers(), Instant::now());
        let list_holders = || {
            let mut ordered = peers.order_nodes(holders, rand::random::<u16>().into());
            ordered.sort_by_cached_key(|holder| peers.has_object_timeout(*holder));
            ordered
        };
        let request = Request::GetObjects(hashes.to_vec());
        let mut failover = Failover::new(self, LaneId::CONTROL, request, 1, list_holders);
        let mut pending = BTreeSet::from_iter(holders.iter().copied());
        pending.retain(|holder| !peers.has_object_timeout(*holder));
        let mut verdict = None;
        loop {
            if let Some((node, response)) = failover.receive_event().await? {
                let error = match response.map(|response| check_object_prefix(hashes, response)) {
                    Ok(Ok(objects)) => return Ok(objects),
                    Ok(Err(error)) => {
                        verdict = Some(match error.clone() {
                            Error::NotFound(item) => ClientError::NotFound(item),
                            error => ClientError::InvalidAnswer(error),
                        });
                        failover.exclude_node(node);
                        error
                    }
                    Err(error) if error.is_retryable() => error,
                    Err(error) => return Err(ClientError::Rejected(error)),
                };
                if !matches!(error, Error::Overloaded(_)) {
                    pending.remove(&node);
                } else if started_at.elapsed() > self.with_lookup_timeout(1).timeout {
                    pending.remove(&node);
                    peers.record_object_timeout(node);
                }
                failover.record_failure(node, error);
            }
            let is_finished = pending.iter().all(|holder| failover.is_late(*holder));
            if let Some(verdict) = verdict.take_if(|_| is_finished) {
                pending.into_iter().for_each(|holder| peers.record_object_timeout(holder));
                return Err(verdict);
            }
        }
    }
}

/// Returns the objects of `response` up to the first that is absent, and fails if there are none.
fn check_object_prefix(hashes: &[Hash], response: Response) -> Result<Vec<Bytes>, Error> {
    let present = expect_response!(response, Objects)?.into_iter().map_while(|object| object);
    let objects: Vec<_> = hashes
        .iter()
        .zip(present)
        .map(|(hash, object)| check_object(*hash, object))
        .collect::<Result<_, _>>()?;
    ensure!(!objects.is_empty(), NotFound, "checkpoint object {}", hashes[0]);
    Ok(objects)
}
