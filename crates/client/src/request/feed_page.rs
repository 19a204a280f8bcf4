//! One page of a feed: the rows that the threshold of a shard's committee has signed.

use veract_packets::{FeedPage, FeedRow, LanePosition, PageOutcome, PageQuery, Request, Response};
use veract_protocol::{Error, NodeId, Registry, Result, Timestamp, decode, ensure, hash_object};

use super::failover::Failover;
use super::{Requester, expect_response};
use crate::ClientError;
use crate::attestation::find_quorum;

pub(super) struct VerifiedPage {
    pub proof: FeedPage,
    pub rows: Vec<FeedRow>,
    pub end: LanePosition,
    pub last_time: Timestamp,
}

impl Requester {
    /// Returns the page that answers `query`. If it states that the history has changed, it has no `end`.
    pub(super) async fn request_feed_page(
        &self,
        query: &PageQuery,
    ) -> crate::Result<Result<VerifiedPage, FeedPage>> {
        let (initial, shard) = (self.get_recent_registry().await, query.shard);
        // The same members answer each page, and so continue their replays of the previous one.
        let list_members = || {
            self.refresh_old_registry();
            self.peers().order_nodes(self.registry().get_committee(shard), shard.0.into())
        };
        let (lane, request) = (initial.get_lane(shard), Request::ReadFeedPage(query.clone()));
        let mut failover =
            Failover::new(self, lane, request, initial.get_threshold(shard), list_members);
        let mut replies = Vec::<FeedPage>::new();
        loop {
            let (member, response) = failover.receive_response().await?;
            let registry = self.registry();
            let mut page =
                match response.and_then(|page| verify_reply(&registry, member, query, page)) {
                    Ok(page) => page,
                    Err(error) => {
                        failover.record_failure(member, error);
                        continue;
                    }
                };
            failover.record_success(member);
            let outcome = page.statements[0].statement.outcome;
            let earlier = replies.iter().map(|reply| &reply.statements[0]);
            let (matching, others): (Vec<_>, Vec<_>) =
                earlier.partition(|signed| signed.statement.outcome == outcome);
            if let Some(other) = others.first() {
                let cause = format!(
                    "nodes {} and {member} signed different pages of shard {shard} after block {}",
                    other.signer, query.after.height
                );
                tracing::warn!("{cause}");
                failover.record_failure(member, Error::InvalidProof(cause));
            }
            let has_signed =
                |unit| unit == member || matching.iter().any(|signed| signed.signer == unit);
            let Some(signers) = find_quorum(&registry, shard, initial.version(), has_signed) else {
                replies.push(page);
                continue;
            };
            page.statements.extend(matching.into_iter().cloned());
            page.statements.retain(|signed| signers.contains(&signed.signer));
            let PageOutcome::Rows { end, last_time, .. } = outcome else { return Ok(Err(page)) };
            let rows = decode(&page.rows).map_err(ClientError::InvalidAnswer)?;
            return Ok(Ok(VerifiedPage { proof: page, rows, end, last_time }));
        }
    }
}

/// Checks that `response` is the signed answer of `member` to `query`.
fn verify_reply(
    registry: &Registry,
    member: NodeId,
    query: &PageQuery,
    response: Response,
) -> Result<FeedPage> {
    let page = expect_response!(response, FeedPage)?;
    ensure!(
        matches!(&page.statements[..], [signed] if signed.signer == member && signed.statement.query == *query),
        InvalidProof,
        "the page of node {member} has another signer, or answers another request"
    );
    if let PageOutcome::Rows { hash, .. } = page.statements[0].statement.outcome {
        ensure!(hash == hash_object(&page.rows), InvalidProof, "the rows differ from their hash");
    }
    page.statements[0].verify(registry).map(|()| page)
}
