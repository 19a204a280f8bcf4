//! Answers [`veract_protocol::wire::Request::DenyOrigin`].

use std::sync::Arc;

use veract_protocol::{OriginClaim, OriginDenial, Result, Signed, ensure, wire::Response};

use crate::{
    reader::MAX_LISTED_CHECKPOINTS, shared_lane::SharedNode, state_reader::StateReader, step::Step,
};

/// Searches the whole log once it is certified. A revoked checkpoint is a valid origin too.
pub fn plan_denial(
    claim: OriginClaim,
    node: Arc<SharedNode>,
    state: &mut StateReader,
) -> Result<Step> {
    let OriginClaim { process, origin, .. } = claim;
    state.read(1, |ledger| ledger.state.get_shard(process.shard()).map(drop))?;
    let denial = OriginDenial { claim, membership: state.lane.get_replica_state().membership };
    state.defer_step(Step::Read(Box::new(move |reader| {
        let recorded = reader.list_checkpoints(process, origin.slot..=origin.slot)?;
        ensure!(
            recorded.len() < MAX_LISTED_CHECKPOINTS
                && recorded
                    .iter()
                    .all(|counted| counted.checkpoint.state_root != origin.state_root),
            Inadmissible,
            "process {process} has a checkpoint at slot {} that may have root {}",
            origin.slot,
            origin.state_root
        );
        Ok(Response::Denial(Box::new(Signed::new(&node.identity, denial))).into())
    })))
}
