//! Answers [`veract_protocol::wire::Request::DenyOrigin`].

use std::sync::Arc;

use veract_protocol::{
    Identity, OriginClaim, OriginDenial, Result, Signed, ensure, wire::Response,
};

use crate::{jobs::Step, ledger::Ledger, reader::MAX_LISTED_CHECKPOINTS, requests::defer_step};

/// Searches the whole log once it is certified. A revoked checkpoint is a valid origin too.
pub fn plan_denial(
    claim: OriginClaim,
    identity: Arc<Identity>,
    ledger: &Ledger,
    membership: u32,
) -> Result<Step> {
    let OriginClaim { process, origin, .. } = claim;
    ledger.state.get_shard(process.shard())?;
    let denial = OriginDenial { claim, membership };
    Ok(defer_step(Step::Read(Box::new(move |reader| {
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
        Ok(Response::Denial(Box::new(Signed::new(&identity, denial))).into())
    }))))
}
