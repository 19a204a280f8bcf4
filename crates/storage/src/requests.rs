//! Translates each request into the steps that answer it.

mod channels;
mod drains;
mod repairs;
mod rows;

use std::sync::Arc;

use veract_log_store::Store;
use veract_packets::{Request, Response};
use veract_protocol::{
    Bytes, Checkpoint, Error, Hash, LaneId, MembershipChange, NodeRole, Parent, Registry,
    RegistryChange, RegistryUpdate, ReportQuery, Result, Signed, Timestamp, decode, ensure,
    hash_object,
    limits::{MAX_BLOB_BYTES, TARGET_BATCH_BYTES, check_limit},
    policy::{PolicyCommand, PolicyConfirmation, UploadSignature, verify_ownership},
};
use veract_state_machine::Instant;

use crate::{
    denial::{bind_identity, plan_denial, plan_slot_denial},
    reader::{Reader, convert_store_error},
    report::{
        enforce_registry_version, plan_report, plan_tip, require_prefix, require_recent_block,
        sign_committed_report,
    },
    shared_lane::{SharedLane, SharedNode},
    state_machine::LaneStateMachine,
    state_reader::StateReader,
    step::{Append, Step, Validation},
};

fn read_response(read: impl FnOnce(Reader) -> Result<Response> + Send + 'static) -> Step {
    Step::Read(Box::new(|reader| read(reader).map(Step::from)))
}

/// Whether `request` may have its answer from the committed blocks, if later ones get no certificate.
/// A report, a denial and a checkpoint's count must reflect every block for which the node has voted.
/// A report on a message, or for another node's report, also covers those that a cut may yet include.
pub fn accepts_committed_state(request: &Request, lane: &SharedLane, is_forwarded: bool) -> bool {
    if let Request::GetReport(ReportQuery { process: Some(_), message_id: None, .. }) = request {
        let is_direct = !is_forwarded && !lane.needs_validators();
        let state_machine = lane.state_machine.read();
        return is_direct
            && lane.get_voted_block(&state_machine).height == state_machine.committed().height;
    }
    matches!(
        request,
        Request::GetHeads(_)
            | Request::GetHeadAfter(..)
            | Request::CountProcesses(_)
            | Request::WaitForSlot { .. }
            | Request::ListProcesses { .. }
            | Request::FindProcesses { .. }
            | Request::SignProcessList { .. }
            | Request::ListHeads { .. }
            | Request::ReadLog { .. }
            | Request::FindMessage { .. }
            | Request::FindAssignments(_)
            | Request::GetBlob(_)
    )
}

pub fn plan_request(
    request: Request,
    registry: Arc<Registry>,
    now: Instant,
    node: &Arc<SharedNode>,
    state: &mut StateReader,
) -> Result<Step> {
    let lane = state.lane;
    let build_status =
        |state_machine: &LaneStateMachine| lane.build_status(state_machine, &registry, now);
    Ok(match request {
        Request::PollChannels(queries) => {
            channels::answer_queries(&queries, &registry, now, node, &mut state.item_count).into()
        }
        Request::GetStatus | Request::GetHolders => {
            Response::Status(state.read(1, |state_machine| Ok(build_status(state_machine)))?).into()
        }
        Request::GetHeads(processes) => {
            let heads = state.read_heads(&processes)?;
            state.defer_step(Response::Heads(heads))?
        }
        Request::GetRows(query) => rows::plan_rows(query, state)?,
        Request::CountProcesses(owners) => {
            let counts = state.count_processes(&owners)?;
            state.defer_step(Response::ProcessCounts(counts))?
        }
        Request::GetReport(query)
            if let Some((block, process)) = state.find_committed_block().zip(query.process) =>
        {
            let (head, membership) =
                (state.read_head(process)?, lane.get_replica_state().membership);
            let status = state.read(1, |state_machine| Ok(build_status(state_machine)))?;
            let report = sign_committed_report(
                query,
                (&registry, node),
                (&block, head),
                membership,
                status,
            )?;
            state.defer_step(report)?
        }
        Request::GetReport(query) => state.read(1, |state_machine| {
            let membership = lane.get_replica_state().membership;
            let mut status = build_status(state_machine);
            if query.process.and(query.message_id).is_some() {
                require_recent_block(lane, node, state_machine, &mut status);
            }
            plan_report(query, &registry, node.clone(), state_machine, membership, status)
        })?,
        Request::GetTip => {
            state.read(1, |state_machine| plan_tip(&registry, lane, state_machine))?
        }
        Request::GetHeadAfter(process, minimum) => {
            state.read(0, |state_machine| require_prefix(&registry, state_machine, minimum))?;
            let heads = state.read_heads(&[process])?;
            state.defer_step(Response::Heads(heads))?
        }
        Request::EnforceRegistryVersion(version) => state.read(1, |state_machine| {
            enforce_registry_version(lane, state_machine, &build_status(state_machine), version)?;
            Ok(Response::Done.into())
        })?,
        Request::DenyOrigin(claim) => {
            plan_denial(claim, bind_identity(&node.identity, &registry), state)?
        }
        Request::DenySlot(claim) => {
            plan_slot_denial(claim, bind_identity(&node.identity, &registry), state)?
        }
        Request::ReadLog { process, first_slot, last_slot, with_provenance } => {
            let head_slot = state.read_head(process)?.slot;
            let slots = first_slot.max(1)..=last_slot.min(head_slot);
            state.defer_step(read_response(move |reader| {
                Ok(Response::Log(
                    reader.read_log(process, slots, head_slot, with_provenance)?.into(),
                ))
            }))?
        }
        Request::ReadEntries(ranges) => {
            // A unit may learn of a certificate before this replica does.
            let ranges = Arc::new(ranges);
            let later_ranges = ranges.clone();
            let second_read = state.defer_step(read_response(move |reader| {
                Ok(Response::Entries(reader.read_ranges(&later_ranges)?.0))
            }))?;
            Step::Read(Box::new(move |reader| {
                let (answers, has_uncertified) = reader.read_ranges(&ranges)?;
                Ok(if has_uncertified { second_read } else { Response::Entries(answers).into() })
            }))
        }
        Request::ReadFeed { shards, first_height, last_height } => read_response(move |reader| {
            reader.read_feed(shards, first_height..=last_height).map(Response::Feed)
        }),
        Request::ReadBlocks { first_height, last_height } => read_response(move |reader| {
            reader.read_blocks(first_height..=last_height).map(Response::Blocks)
        }),
        Request::FindMessage { message_id, process } => {
            let head = process.map(|process| state.read_head(process)).transpose()?;
            let target = process.zip(head.map(|head| head.slot));
            state.defer_step(read_response(move |reader| {
                Ok(Response::Assignment(reader.find_assignment(message_id, target)?.into()))
            }))?
        }
        Request::FindAssignments(messages) => read_response(move |reader| {
            reader.find_assignments(&messages).map(Response::Assignments)
        }),
        Request::FindSlots(messages) if lane.log.list_lost_ranges().is_empty() => {
            read_response(move |reader| reader.find_slots(&messages).map(Response::Slots))
        }
        Request::FindSlots(messages) => {
            let heads = state.read_heads(&Vec::from_iter(messages.iter().map(|item| item.0)))?;
            state.defer_step(read_response(move |reader| {
                let slots = reader.find_slots(&messages)?;
                // A caller asks again for the rest, and reports them as pending once none is found.
                if slots.iter().all(Option::is_none) {
                    for ((process, message_id), head) in messages.into_iter().zip(heads) {
                        reader.find_message_slot(process, head.slot, message_id)?;
                    }
                }
                Ok(Response::Slots(slots))
            }))?
        }
        Request::FindLostSlot(process) => {
            let last_slot = state.read_head(process)?.slot;
            state.defer_step(read_response(move |reader| {
                let slot = reader.log.find_lost_slot(process, last_slot);
                Ok(Response::Slots(vec![slot.map_err(convert_store_error)?]))
            }))?
        }
        Request::VerifySegment { log, height } => {
            drains::plan_segment_check(lane.id, log, height, &registry, node)?
        }
        Request::GetGrant(hash) => {
            read_response(move |reader| Ok(Response::Grant(reader.read_grant(hash)?.into())))
        }
        Request::ListCheckpoints { process, first_slot, last_slot } => {
            read_response(move |reader| {
                reader.list_checkpoints(process, first_slot..=last_slot).map(Response::Checkpoints)
            })
        }
        Request::ListCheckpointedProcesses { after, minimum } => {
            state.read(0, |state_machine| require_prefix(&registry, state_machine, minimum))?;
            read_response(move |reader| {
                reader.list_checkpointed_processes(after).map(Response::ProcessIds)
            })
        }
        Request::FindCheckpoint { process, slot } => read_response(move |reader| {
            Ok(Response::Checkpoints(Vec::from_iter(
                reader.find_checkpoint(&registry, process, slot, false)?,
            )))
        }),
        Request::ProveCheckpoint { process, slot } => read_response(move |reader| {
            Ok(Response::CertifiedCheckpoint(reader.prove_checkpoint(process, slot)?.into()))
        }),
        Request::GetCursors { unit, after_height } => read_response(move |reader| {
            reader.read_cursors(unit, after_height).map(Response::Cursors)
        }),
        Request::SubmitRepairs(attested) => repairs::plan_repairs(attested, state)?,
        Request::SubmitCheckpoint(signed) => {
            state.defer_step(Step::Read(Box::new(move |reader| {
                plan_checkpoint(&reader, &registry, signed)
            })))?
        }
        request => return plan_control_request(request, registry, now, node, state),
    })
}

fn plan_control_request(
    request: Request,
    registry: Arc<Registry>,
    now: Instant,
    node: &SharedNode,
    state: &mut StateReader,
) -> Result<Step> {
    let (lane, store) = (state.lane.id, node.store.clone());
    ensure!(
        lane == LaneId::CONTROL,
        Malformed,
        "lane {lane} of a storage node does not serve this request"
    );
    Ok(match request {
        Request::GetRegistry { after_version } => {
            let registry_log =
                state.read(1, |state_machine| Ok(state_machine.registry_log.clone()))?;
            read_response(move |reader| {
                reader.read_registry_update(&registry_log, after_version).map(Response::Registry)
            })
        }
        Request::GetBlob(hash) => state
            .defer_step(read_response(move |reader| reader.read_blob(hash).map(Response::Blob)))?,
        Request::GetObjects(hashes) => Step::ReadObjects(Box::new(move || {
            Ok(Response::Objects(read_objects(&store, &hashes)?).into())
        })),
        Request::PutObjects(objects) => read_response(move |_| {
            store.put_objects(&objects).map_err(convert_store_error)?;
            Ok(Response::Done)
        }),
        Request::PatchObjects(patches) => read_response(move |_| {
            store.patch_objects(&patches).map(Response::AreStored).map_err(convert_store_error)
        }),
        Request::UploadModule(module) => plan_upload(registry, module, None),
        Request::UploadSignedModule(module, signature) => {
            plan_upload(registry, module, Some(signature))
        }
        Request::ChangePolicy(command) => plan_policy_change(&registry, command, None, None)?,
        Request::ChangeConfirmedPolicy(command, confirmation) => {
            plan_policy_change(&registry, command, Some(confirmation), None)?
        }
        Request::ChangeOwnerPolicy(command, confirmation, spawn) => {
            Step::Read(Box::new(move |_| {
                let spawn_time = verify_ownership(&registry, command.signer, &spawn)?;
                plan_policy_change(&registry, command, confirmation, Some(spawn_time))
            }))
        }
        Request::SubmitFraudProof(proof) => {
            let registry_log =
                state.read(1, |state_machine| Ok(state_machine.registry_log.clone()))?;
            Step::Validate(Validation::FraudProof(Box::new(move || {
                // A VM of its own frees the proof's module afterwards.
                let vm = veract_vm::Vm::new(registry.parameters())
                    .map_err(|error| Error::Unavailable(error.to_string()))?;
                let records =
                    registry_log.get_records_after(0).iter().map(|located| &located.record);
                let conviction =
                    veract_verifier::verify_fraud_proof(&registry, records, &vm, &proof)?;
                Ok(Append::Registry(RegistryChange::Conviction(conviction), Some(proof)).into())
            })))
        }
        Request::RepeatRevocations(updates) => plan_lost_revocations(registry, updates)?,
        Request::CheckDrain(id) => drains::check_drain(id, &registry, node, now)?.into(),
        Request::ChangeMembership(command) => {
            let archive = node.get_archive(&registry).cloned();
            Step::Validate(Validation::Change(Box::new(move || {
                let change = RegistryChange::Membership(command.clone());
                registry.apply_record(&registry.build_record(change.clone()))?;
                if let (MembershipChange::Remove(id), Some(archive)) = (&command.change, archive)
                    && registry.get_key(*id, NodeRole::Storage).is_ok()
                {
                    drains::check_archive(&archive, &registry, *id, now)?;
                }
                Ok(Append::Registry(change, None).into())
            })))
        }
        _ => return Err(Error::Malformed("only a compute unit serves this request".to_owned())),
    })
}

/// Like a fraud proof, `updates` holds a whole registry, so both wait in one queue.
fn plan_lost_revocations(registry: Arc<Registry>, updates: Bytes) -> Result<Step> {
    ensure!(registry.recovery_epoch() > 0, Malformed, "the registry has no recovery");
    check_limit("size of the registry updates in bytes", updates.len(), MAX_BLOB_BYTES)?;
    Ok(Step::Validate(Validation::FraudProof(Box::new(move || {
        let mut abandoned = Registry::new(registry.genesis().clone())?;
        for update in decode::<Vec<RegistryUpdate>>(&updates)? {
            abandoned = abandoned.apply_update(&update)?;
        }
        // Every registry has the default, so its append only returns the version.
        let change = registry.plan_lost_revocations(&abandoned).unwrap_or_default();
        Ok(Append::Registry(RegistryChange::LostRevocations(change), None).into())
    }))))
}

fn plan_policy_change(
    registry: &Registry,
    command: PolicyCommand,
    confirmation: Option<PolicyConfirmation>,
    spawn_time: Option<Timestamp>,
) -> Result<Step> {
    command.verify_signature(registry.history_id())?;
    if let Some(confirmation) = confirmation {
        confirmation.verify(registry.network_id(), &command)?;
    }
    let confirmed_version = confirmation.map(|confirmation| confirmation.registry_version);
    Ok(Append::Policy(command, confirmed_version, spawn_time).into())
}

fn plan_upload(registry: Arc<Registry>, module: Bytes, signature: Option<UploadSignature>) -> Step {
    Step::Validate(Validation::Change(Box::new(move || {
        let (hash, owner) = (hash_object(&module), signature.map(|signature| signature.owner));
        if !registry.has_module(hash) {
            signature.map_or(Ok(()), |signature| signature.verify(registry.network_id(), hash))?;
            registry.policy().check_upload(owner)?;
            veract_vm::validate_module(&module)
                .map_err(|error| Error::InvalidModule(error.to_string()))?;
        }
        let change = match owner {
            Some(owner) => RegistryChange::OwnedModule(hash, owner),
            None => RegistryChange::Module(hash),
        };
        Ok(Append::Registry(change, Some(module)).into())
    })))
}

/// Accepts a checkpoint's signature only once its parent counts. The parent state of a counted
/// checkpoint is then available to whoever wants to refute it.
fn plan_checkpoint(
    reader: &Reader,
    registry: &Registry,
    signed: Signed<Checkpoint>,
) -> Result<Step> {
    let checkpoint = signed.statement;
    let is_counted = |Parent { slot, state_root }, includes_uncertified| -> Result<bool> {
        let counted =
            reader.find_checkpoint(registry, checkpoint.process, slot, includes_uncertified)?;
        Ok(counted.is_some_and(|counted| {
            (counted.checkpoint.slot, counted.checkpoint.state_root) == (slot, state_root)
        }))
    };
    let state = Parent { slot: checkpoint.slot, state_root: checkpoint.state_root };
    if is_counted(state, true)? {
        return Ok(Response::IsCounted(is_counted(state, false)?).into());
    }
    Ok(match checkpoint.parent.map_or(Ok(true), |parent| is_counted(parent, false))? {
        true => Append::Checkpoint(signed, registry.version()).into(),
        false => Response::IsCounted(false).into(),
    })
}

/// Returns the objects for a prefix of `hashes` that fits one response.
fn read_objects(store: &Store, hashes: &[Hash]) -> Result<Vec<Option<Bytes>>> {
    let (mut objects, mut byte_count) = (Vec::new(), 0);
    for object in store.read_objects(hashes) {
        let object = objects.push_mut(object.map_err(convert_store_error)?);
        byte_count += object.as_ref().map_or(0, Bytes::len);
        if byte_count >= 2 * TARGET_BATCH_BYTES {
            break;
        }
    }
    Ok(objects)
}
