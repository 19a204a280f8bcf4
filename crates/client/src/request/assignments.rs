//! Fetches the assignments of many stored messages, with one proof for each proposal.

use foldhash::HashSet;
use veract_packets::{Request, Response};
use veract_protocol::{Error, LaneId, MessageId, ProcessId, Registry, ensure};

use super::source::check_history;
use super::{Requester, expect_response};
use crate::AssignedMessage;

impl Requester {
    /// Returns the assignments that `lane` has for at most `MAX_BATCH_ITEMS` `messages`. An omitted
    /// message may have one too.
    pub(crate) async fn find_assignments(
        &self,
        lane: LaneId,
        mut messages: Vec<(ProcessId, MessageId)>,
    ) -> Vec<AssignedMessage> {
        let mut missing = HashSet::from_iter(messages.iter().map(|(_, message_id)| *message_id));
        let mut found = Vec::new();
        while !messages.is_empty() {
            let request = Request::FindAssignments(messages.clone());
            let verify = |registry: &Registry, response| verify_page(registry, response, &missing);
            let Ok(page) = self.request_leader_first(lane, request, verify).await else { break };
            let is_new =
                |assigned: &AssignedMessage| missing.remove(&assigned.entry().message_id());
            found.extend(page.into_iter().filter(is_new));
            messages.retain(|(_, message_id)| missing.contains(message_id));
        }
        found
    }
}

/// Checks that `response` has valid assignments, of which at least one is for `message_ids`.
fn verify_page(
    registry: &Registry,
    response: Response,
    message_ids: &HashSet<MessageId>,
) -> Result<Vec<AssignedMessage>, Error> {
    let mut page = Vec::new();
    for assignment in expect_response!(response, Assignments)? {
        check_history(registry, &assignment.proof.lane_proof)?;
        assignment.verify(registry)?;
        page.extend(AssignedMessage::split_assignment(assignment.into()));
    }
    ensure!(
        page.iter().any(|assigned| message_ids.contains(&assigned.entry().message_id())),
        InvalidProof,
        "the assignments include none of the {} requested messages",
        message_ids.len()
    );
    Ok(page)
}
