//! The untrusted origin of the data that a verifier checks.

use veract_protocol::{
    Assignment, Attested, BlockRange, Bytes, CertifiedCheckpoint, CertifiedGrant, ConfirmedHeight,
    CountedCheckpoint, ExecutionResult, Hash, Height, LaneId, LogPage, MessageId, NodeId,
    OriginClaim, OriginDenial, ProcessId, RegistryUpdate, RegistryVersion, Result, Signed, Slot,
    SlotClaim, SlotDenial, StateAnswer,
};

/// What a log page proves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogDetail {
    /// That its entries are certified, which determines the state.
    Entries,
    /// Also every signature behind them. Storage reads whole blocks for this, so a process that is
    /// a small part of its lane costs much more per entry.
    Provenance,
}

/// Blocking reads of public data, called from many threads. The verifier checks every answer, so a
/// source can withhold data or serve a stale prefix, but cannot change a result.
pub trait DataSource: Sync {
    /// Returns some of the registry records after `after_version`, if there are any.
    fn get_registry_update(&self, after_version: RegistryVersion)
    -> Result<Option<RegistryUpdate>>;

    /// Called when data names a version after `after_version`. A source that can be stale asks
    /// further nodes for the records.
    fn find_registry_update(
        &self,
        after_version: RegistryVersion,
    ) -> Result<Option<RegistryUpdate>> {
        self.get_registry_update(after_version)
    }

    /// Returns a version with every record that was certified before this call, if the source can be stale.
    fn confirm_registry_version(&self) -> Result<RegistryVersion> {
        Ok(0)
    }

    /// Returns a module or a published fraud proof.
    fn get_blob(&self, hash: Hash) -> Result<Bytes>;

    /// Returns the checkpoint objects of `process` for a non-empty prefix of `hashes`.
    fn get_objects(&self, process: ProcessId, hashes: &[Hash]) -> Result<Vec<Bytes>>;

    /// Returns a height with every block of `lane` that was certified before this call.
    fn confirm_height(&self, lane: LaneId) -> Result<ConfirmedHeight>;

    /// Returns a non-empty prefix of the blocks from `first_height` to `last_height`. It fails with
    /// `NotFound` only if they or their proof need a segment whose loss an operator has accepted.
    fn read_blocks(
        &self,
        lane: LaneId,
        first_height: Height,
        last_height: Height,
    ) -> Result<BlockRange>;

    /// Returns the last slot of `process` that a replay may be unable to pass because blocks are lost.
    fn find_lost_slot(&self, _process: ProcessId) -> Result<Option<Slot>> {
        Ok(None)
    }

    /// Returns the last certified slot of `process`; 0 for an empty log.
    fn get_last_slot(&self, process: ProcessId) -> Result<Slot>;

    /// Called when `last_slot` precedes `slot`. A source that can be stale returns a fresh last slot.
    fn confirm_slot(&self, _process: ProcessId, _slot: Slot, last_slot: Slot) -> Result<Slot> {
        Ok(last_slot)
    }

    /// Returns a non-empty prefix of the entries from `first_slot` to `last_slot`.
    fn read_log(
        &self,
        process: ProcessId,
        first_slot: Slot,
        last_slot: Slot,
        detail: LogDetail,
    ) -> Result<LogPage>;

    /// Returns the assignment of a message, whose `target` speeds up the search.
    fn find_message(
        &self,
        message_id: MessageId,
        target: Option<ProcessId>,
    ) -> Result<Option<Assignment>>;

    /// Returns the unproven slot of each message at its target. A remote source overrides this with
    /// one request.
    fn find_slots(&self, messages: &[(ProcessId, MessageId)]) -> Result<Vec<Option<Slot>>> {
        let find_slot = |&(target, message_id): &(ProcessId, MessageId)| {
            let found = self.find_message(message_id, Some(target))?;
            let mut entries = found.iter().flat_map(Assignment::entries);
            Ok(entries.find(|entry| entry.message_id() == message_id).map(|entry| entry.slot))
        };
        messages.iter().map(find_slot).collect()
    }

    /// Returns the grant with `hash`.
    fn get_grant(&self, lane: LaneId, hash: Hash) -> Result<CertifiedGrant>;

    /// Returns a prefix of the checkpoints from `first_slot` to `last_slot`, revoked ones included.
    fn list_checkpoints(
        &self,
        process: ProcessId,
        first_slot: Slot,
        last_slot: Slot,
    ) -> Result<Vec<CountedCheckpoint>>;

    /// Returns the record of the last checkpoint that was counted at `slot`.
    fn prove_checkpoint(&self, process: ProcessId, slot: Slot) -> Result<CertifiedCheckpoint>;

    /// Asks the storage node `replica` to state that its lane has not recorded the origin of `claim`.
    fn read_denial(&self, replica: NodeId, claim: OriginClaim) -> Result<Signed<OriginDenial>>;

    /// Asks the storage node `replica` to state that its lane lacks the slot of `claim`.
    fn read_slot_denial(&self, replica: NodeId, claim: SlotClaim) -> Result<Signed<SlotDenial>>;

    /// Asks the compute unit `unit` for the state root after `slot`.
    fn read_state_root(
        &self,
        unit: NodeId,
        process: ProcessId,
        slot: Slot,
    ) -> Result<Signed<StateAnswer>>;

    /// Asks the compute unit `unit` for the results of `slots`. It may answer only some.
    fn read_results(
        &self,
        unit: NodeId,
        process: ProcessId,
        slots: &[Slot],
    ) -> Result<Attested<ExecutionResult>>;

    /// Like [`Self::read_results`], for processes of one lane. A remote source overrides this with
    /// one request.
    fn read_lane_results(
        &self,
        unit: NodeId,
        slots: &[(ProcessId, Slot)],
    ) -> Result<Attested<ExecutionResult>> {
        let mut answers =
            slots.iter().map(|(process, slot)| self.read_results(unit, *process, &[*slot]));
        let no_answer =
            || veract_protocol::Error::Unavailable(format!("compute unit {unit} gave no result"));
        answers.find_map(Result::ok).ok_or_else(no_answer)
    }
}
