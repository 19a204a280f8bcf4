//! Verifies the fraud proof of each conviction that another replica appends to the control lane.
//!
//! A conviction is permanent, so one leader's word must not suffice. A proof can take seconds to
//! replay. The append waits here meanwhile, which to Raft is a delayed or lost packet.

use std::collections::VecDeque;

use veract_protocol::{
    Bytes, Conviction, Error, Genesis, HashedBlock, NodeId, Record, RegistryChange, RegistryRecord,
    Result, ensure, get_term_epoch, hash_object,
};
use veract_replication::Prepared;
use veract_state_machine::TaskKind;
use veract_vm::Vm;

use crate::{Completion, Context, registry_log::RegistryLog};

/// Verdicts that are kept. An append that needs more passes once its convictions are certified.
const MAX_VERDICT_COUNT: usize = 4_096;

#[derive(Default)]
pub struct ConvictionChecker {
    valid_convictions: VecDeque<Conviction>,
    /// The append for which a check is running, and its sender.
    held_message: Option<(NodeId, Prepared)>,
}

impl ConvictionChecker {
    /// Returns `message` if each conviction in it is certified or verified, and otherwise starts
    /// to check the first that is not.
    pub fn filter_message(
        &mut self,
        context: &mut Context,
        registry_log: RegistryLog,
        sender: NodeId,
        message: Prepared,
    ) -> Option<Prepared> {
        let registry = context.registry.clone();
        let is_valid = |conviction: &Conviction| {
            self.valid_convictions.contains(conviction)
                || registry.convictions().iter().any(|(_, certified)| certified == conviction)
        };
        // A recovery restores lost convictions without their proofs.
        let is_restoration = |block: &HashedBlock| {
            get_term_epoch(block.metadata.term) > registry.recovery_epoch()
                && list_blobs(block).is_empty()
        };
        let unchecked = message
            .appended_blocks()
            .filter(|block| !is_restoration(block))
            .flat_map(list_convictions)
            .find(|(conviction, _)| !is_valid(conviction));
        let Some((conviction, block)) = unchecked else { return Some(message) };
        if self.held_message.is_none() {
            let (conviction, blobs) = (conviction.clone(), list_blobs(block));
            let appended =
                Vec::from_iter(message.appended_blocks().flat_map(list_records).cloned());
            context.spawn(TaskKind::Compute, move || {
                let committed = registry_log.get_records_after(0).iter().map(|item| &item.record);
                let records = committed.chain(&appended);
                let result = check_conviction(registry.genesis(), records, &conviction, &blobs);
                Completion::ConvictionChecked(conviction, result)
            });
            self.held_message = Some((sender, message));
        }
        None
    }

    /// Returns the held append if `conviction` is valid. The caller filters it again.
    pub fn finish_check(
        &mut self,
        conviction: Conviction,
        result: Result<()>,
    ) -> Option<(NodeId, Prepared)> {
        let (sender, message) = self.held_message.take()?;
        if let Err(error) = result {
            tracing::error!(leader = %sender, proof = %conviction.proof, %error, "refused a conviction");
            return None;
        }
        self.valid_convictions.push_front(conviction);
        self.valid_convictions.truncate(MAX_VERDICT_COUNT);
        Some((sender, message))
    }
}

fn list_records(block: &HashedBlock) -> impl Iterator<Item = &RegistryRecord> {
    block.records.iter().filter_map(|record| match record {
        Record::Registry(record) => Some(record),
        _ => None,
    })
}

fn list_convictions(block: &HashedBlock) -> impl Iterator<Item = (&Conviction, &HashedBlock)> {
    list_records(block).filter_map(move |record| match &record.change {
        RegistryChange::Conviction(conviction) => Some((conviction, block)),
        _ => None,
    })
}

fn list_blobs(block: &HashedBlock) -> Vec<Bytes> {
    let select_blob =
        |record: &Record| if let Record::Blob(bytes) = record { Some(bytes.clone()) } else { None };
    block.records.iter().filter_map(select_blob).collect()
}

/// Checks that one of `blobs` is the proof of exactly `conviction`. `records` are the registry's.
fn check_conviction<'a>(
    genesis: &Genesis,
    records: impl Iterator<Item = &'a RegistryRecord>,
    conviction: &Conviction,
    blobs: &[Bytes],
) -> Result<()> {
    let proof = blobs.iter().find(|blob| hash_object(blob) == conviction.proof);
    let proof =
        proof.ok_or_else(|| Error::InvalidProof("the block lacks the fraud proof".to_owned()))?;
    let vm = Vm::new(&genesis.parameters).map_err(|error| Error::Unavailable(error.to_string()))?;
    let expected = veract_verifier::verify_published_proof(genesis, records, &vm, proof)?;
    // An earlier release may have left the block uncertified.
    let expected = Conviction { requires_records: conviction.requires_records, ..expected };
    ensure!(*conviction == expected, InvalidProof, "found {conviction:?}, expected {expected:?}");
    Ok(())
}
