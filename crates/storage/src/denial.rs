//! Answers [`veract_packets::Request::DenyOrigin`] and [`veract_packets::Request::DenySlot`].

use veract_packets::Response;
use veract_protocol::{
    Identity, OriginClaim, OriginDenial, Registry, Result, Signed, SlotClaim, SlotDenial, ensure,
};

use crate::{
    reader::MAX_LISTED_CHECKPOINTS, report::require_membership, state_reader::StateReader,
    step::Step,
};

/// Returns `identity` in the history of `registry`. A storage node keeps running through a recovery.
pub fn bind_identity(identity: &Identity, registry: &Registry) -> Identity {
    Identity { history_id: registry.history_id(), ..identity.clone() }
}

/// Searches the whole log once it is certified. A revoked checkpoint is a valid origin too.
pub fn plan_denial(
    claim: OriginClaim,
    identity: Identity,
    state: &mut StateReader,
) -> Result<Step> {
    let OriginClaim { process, origin, .. } = claim;
    let last_slot = state.read_head(process)?.slot;
    let membership = require_membership(state.lane.get_replica_state().membership)?;
    let denial = OriginDenial { claim, membership };
    state.defer_step(Step::Read(Box::new(move |reader| {
        let recorded = reader.read_all_checkpoints(process, last_slot, origin.slot)?;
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
    })))
}

/// Includes the uncertified blocks, since another replica may already have their certificate.
pub fn plan_slot_denial(
    claim: SlotClaim,
    identity: Identity,
    state: &mut StateReader,
) -> Result<Step> {
    let (SlotClaim { process, slot, .. }, lane) = (claim, state.lane);
    let (membership, last_slot) = state.read(1, |state_machine| {
        let head = state_machine.state.get_shard(process.shard())?.get_head(process)?;
        Ok((require_membership(lane.get_replica_state().membership)?, head.slot))
    })?;
    ensure!(!(1..=last_slot).contains(&slot), Inadmissible, "process {process} has slot {slot}");
    let denial = Signed::new(&identity, SlotDenial { claim, membership });
    state.defer_step(Response::SlotDenial(Box::new(denial)))
}
