//! Finds the premises that no block will ever satisfy, and the compute units that attested them.

use std::collections::BTreeSet;

use veract_protocol::{BlockId, Height, NodeId};
use veract_state_machine::Instant;

use super::leader_monitor::LeaderMonitor;
use crate::cuts::followed_lane::FollowedLane;

/// Returns the signers of the false premises of the block at `height` of `lane`, which has been on
/// this node since `received_at`.
///
/// An honest unit names only a block that it got from the leader of that block's lane, and each
/// height of a generation has one block. So a premise is false if its height has another block, or
/// if that leader had not built it by a report that it sent after `received_at`.
pub fn find_false_signers(
    lanes: &[FollowedLane],
    monitors: &[LeaderMonitor],
    (lane, height): (&FollowedLane, Height),
    received_at: Instant,
) -> BTreeSet<NodeId> {
    let is_false = |id: &BlockId| {
        let index = usize::from(id.lane.0);
        let Some(lane) = lanes.get(index).filter(|_| index < monitors.len()) else { return true };
        // A block without two signatures may be a lying leader's second one for its height.
        match id.height <= monitors[index].received_height {
            true => lane.log.read_block_hash(id.height) != Ok(id.hash),
            false => {
                monitors[index].has_reported_since(received_at)
                    && monitors[index].built_height < id.height
            }
        }
    };
    let premises = lane.get_premises(height).unwrap_or_default();
    let false_ids = Vec::from_iter(premises.iter().filter(|id| is_false(id)));
    let block = (!false_ids.is_empty()).then(|| lane.log.read_block(height).ok()).flatten();
    let proposals = block.iter().flat_map(|block| block.proposals());
    proposals
        .flat_map(|(_, proposal)| &proposal.evidence)
        .filter(|item| item.premise.is_some_and(|premise| false_ids.contains(&&premise.block)))
        .map(|item| item.signer)
        .collect()
}
