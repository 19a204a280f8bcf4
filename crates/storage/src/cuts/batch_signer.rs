//! A validator's second signature. It signs a leader's batch once its own state machine has admitted
//! the blocks, and then pushes them to its share of the replicas.

use std::{collections::VecDeque, sync::Arc};

use veract_packets::{CutPacket, Packet};
use veract_protocol::{Cut, Identity, Signed, ValidatedBatch};
use veract_state_machine::Address;

use super::followed_lane::FollowedLane;
use crate::{
    Context,
    cut_packets::{MAX_UNCERTIFIED_BYTES, ValidationRequest, push_to_groups},
};

/// With [`MAX_UNCERTIFIED_BYTES`], the limit of a lane's waiting requests. The oldest are dropped.
const MAX_REQUEST_COUNT: usize = 256;

#[derive(Default)]
struct RequestQueue {
    requests: VecDeque<ValidationRequest>,
    byte_count: usize,
}

pub struct BatchSigner {
    identity: Identity,
    /// Indexed by lane: the requests whose blocks or generation this node does not have yet.
    queues: Vec<RequestQueue>,
}

impl BatchSigner {
    pub fn new(identity: Identity) -> Self {
        Self { identity, queues: Vec::new() }
    }

    pub fn set_lane_count(&mut self, lane_count: usize) {
        self.queues.resize_with(lane_count, RequestQueue::default);
    }

    pub fn add_request(&mut self, request: ValidationRequest) {
        let queue = &mut self.queues[usize::from(request.header.statement.lane.0)];
        queue.byte_count += request.content.count_bytes();
        queue.requests.push_back(request);
        while (queue.requests.len() > MAX_REQUEST_COUNT
            || queue.byte_count > 2 * MAX_UNCERTIFIED_BYTES)
            && let Some(oldest) = queue.requests.pop_front()
        {
            queue.byte_count -= oldest.content.count_bytes();
        }
    }

    /// Answers the requests of the generation of `cut` whose heights `lanes` have reached.
    pub fn sign_batches(&mut self, context: &mut Context, cut: &Cut, lanes: &mut [FollowedLane]) {
        for (queue, lane) in self.queues.iter_mut().zip(lanes) {
            let is_due = |request: &ValidationRequest, lane: &FollowedLane| {
                let header = &request.header.statement;
                (header.generation, header.last_height())
                    <= (cut.generation.number, lane.last_height())
            };
            while let Some(index) = queue.requests.iter().position(|request| is_due(request, lane))
                && let Some(request) = queue.requests.remove(index)
            {
                queue.byte_count -= request.content.count_bytes();
                debug_assert!(
                    !queue.requests.is_empty() || queue.byte_count == 0,
                    "byte_count is not 0 without requests"
                );
                if is_admitted(&request, cut, lane) {
                    answer_request(context, &self.identity, request, lane);
                }
            }
        }
    }
}

/// Whether the leader that `cut` names has sent `request`, and the state machine of `lane` has
/// admitted its blocks after the same prefix.
fn is_admitted(request: &ValidationRequest, cut: &Cut, lane: &FollowedLane) -> bool {
    let header = &request.header.statement;
    let mut blocks = (header.first_height..).zip(&header.roots).zip(&request.content.summaries);
    header.generation == cut.generation.number
        && (cut.generation.leaders.get(usize::from(header.lane.0)))
            .is_some_and(|leader| leader.node == request.header.signer)
        && lane.has_checked_blocks(header.last_height())
        && blocks.all(|((height, root), summary)| {
            lane.log.get_root(height) == Ok(*root) && lane.has_block(height, summary.hash)
        })
}

fn answer_request(
    context: &mut Context,
    identity: &Identity,
    ValidationRequest { header, content, relay_groups }: ValidationRequest,
    lane: &mut FollowedLane,
) {
    let (leader, answer) = (header.signer, Signed::new(identity, header.statement.clone()));
    let batch = Arc::new(ValidatedBatch::new(header, answer.signer, answer.signature));
    context.send(Address::for_node(leader, lane.id()), Packet::Cuts(CutPacket::Validated(answer)));
    push_to_groups(context, relay_groups, |forward_to| CutPacket::PushValidated {
        batch: batch.clone(),
        content: content.clone(),
        forward_to,
    });
    lane.signatures.add_batch(batch);
}
