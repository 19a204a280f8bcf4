//! Plans the reports and denials of a node that cannot search their lane (journal/decisions/denial-model.md).
//!
//! The node fixes its last block, certified or not, and every field that it knows itself. Once that
//! block is certified, two validators whose logs contain it must agree on the rest.

use veract_packets::{Request, Response};
use veract_protocol::{
    BlockMetadata, Error, Identity, LaneHead, LaneReport, OriginDenial, Registry, Result, Signed,
    SlotDenial,
};
use veract_state_machine::Instant;

use crate::{
    denial::bind_identity,
    reader::convert_store_error,
    report::{begin_report, require_membership},
    shared_lane::SharedLane,
    step::{Confirmation, SignAgreement, Step, ValidatorQuery},
};

/// Returns the step that answers `request` through the validators of `lane`.
pub fn plan_query(
    request: Request,
    identity: &Identity,
    registry: &Registry,
    now: Instant,
    lane: &SharedLane,
) -> Result<Step> {
    let state_machine = lane.state_machine.read();
    let block: BlockMetadata = *state_machine.state.metadata();
    let get_membership = || require_membership(lane.get_replica_state().membership);
    let sign: SignAgreement = match request {
        Request::GetReport(query) => {
            let status = lane.build_status(&state_machine, registry, now);
            let report = begin_report(query, registry, &block, get_membership()?, &status)?;
            let identity = identity.clone();
            Box::new(move |first, second| {
                let report = complete_report(report, first, second)?;
                Some(Response::Report(Box::new(Signed::new(&identity, report))))
            })
        }
        Request::DenyOrigin(claim) => {
            let denial = OriginDenial { claim, membership: get_membership()? };
            let identity = bind_identity(identity, registry);
            let is_denial = move |answer: &Response| matches!(answer, Response::Denial(signed) if signed.statement.claim == claim);
            Box::new(move |first, second| {
                (is_denial(first) && is_denial(second))
                    .then(|| Response::Denial(Box::new(Signed::new(&identity, denial))))
            })
        }
        Request::DenySlot(claim) => {
            let denial = SlotDenial { claim, membership: get_membership()? };
            let identity = bind_identity(identity, registry);
            let is_denial = move |answer: &Response| matches!(answer, Response::SlotDenial(signed) if signed.statement.claim == claim);
            Box::new(move |first, second| {
                (is_denial(first) && is_denial(second))
                    .then(|| Response::SlotDenial(Box::new(Signed::new(&identity, denial))))
            })
        }
        Request::SubmitCheckpoint(_) | Request::SubmitRepairs(_) => {
            return Err(Error::NotLeader { leader: lane.get_leader_id() });
        }
        request => {
            return Ok(ValidatorQuery { request: request.into(), confirmation: None }.into());
        }
    };
    let root = lane.log.get_root(block.height).map_err(convert_store_error)?;
    let head = LaneHead { lane: lane.id, height: block.height, root };
    let confirmation = Some(Confirmation { block: head, sign });
    let query = ValidatorQuery { request: request.into(), confirmation };
    Ok(Step::AfterCertification(block, Box::new(query.into())))
}

/// Adds to `report` what two validators say about its process and message, if they agree. Their logs
/// may be longer than this node's, and what they lack is then absent from this node's too.
fn complete_report(report: LaneReport, first: &Response, second: &Response) -> Option<LaneReport> {
    let [first, second] = [first, second].map(|answer| match answer {
        Response::Report(signed) if signed.statement.query == report.query => {
            Some(signed.statement)
        }
        _ => None,
    });
    let (first, second) = (first?, second?);
    let LaneReport { is_spawned, message_slot, .. } = first;
    let last_slot = first.last_slot.max(second.last_slot);
    ((is_spawned, message_slot) == (second.is_spawned, second.message_slot)).then_some(LaneReport {
        last_slot,
        is_spawned,
        message_slot,
        ..report
    })
}
