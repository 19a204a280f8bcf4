//! The host functions that carry a state from the old module of an upgrade to the new one.

use std::sync::Arc;

use super::{
    CallKind, Failure, HostCallResult, NOTHING_WRITTEN, Transaction, check_bounds, check_limit,
    read_bytes, write_bytes,
};
use crate::engine::CompiledModule;
use crate::memory::{CHUNK_BYTES, SparseMemory};

/// The limits of each call of an upgrade.
#[derive(Clone, Copy)]
pub struct TransferLimits {
    pub fuel: u64,
    pub state_bytes: usize,
}

/// The memory of the module that an upgrade replaces.
pub struct PreviousMemory {
    pub module: Arc<CompiledModule>,
    /// The chunks that differ from the module's image.
    pub changes: SparseMemory,
}

impl PreviousMemory {
    /// Fills `destination` from `address` on. Bytes beyond the memory are zero.
    fn copy_bytes(&self, is_initial: bool, mut address: usize, mut destination: &mut [u8]) {
        while !destination.is_empty() {
            let (index, offset) = (address / CHUNK_BYTES, address % CHUNK_BYTES);
            let changed = if is_initial { None } else { self.changes.get_chunk(index) };
            let chunk = changed.unwrap_or_else(|| self.module.image.get_chunk(index));
            let length = destination.len().min(CHUNK_BYTES - offset);
            let (part, rest) = destination.split_at_mut(length);
            part.copy_from_slice(&chunk[offset..offset + length]);
            (address, destination) = (address + length, rest);
        }
    }
}

pub struct StateTransfer {
    pub limits: TransferLimits,
    bytes: Vec<u8>,
    /// The guest's count of `bytes`. It is larger only in a call that this host cannot finish.
    size: usize,
    /// The size up to which this host keeps the bytes.
    host_limit: usize,
    /// The size beyond which the call ends without a result.
    max_growth_bytes: usize,
    /// Whether the current call has used the transfer.
    pub is_used: bool,
    /// Whether the state is of an unmarked module, and the migration has yet to accept that.
    pub needs_acceptance: bool,
    /// Present in the migration.
    pub previous_memory: Option<PreviousMemory>,
}

impl StateTransfer {
    pub fn new(limits: TransferLimits, host_limit: usize, max_growth_bytes: usize) -> Self {
        Self {
            limits,
            bytes: Vec::new(),
            size: 0,
            host_limit,
            max_growth_bytes,
            is_used: false,
            needs_acceptance: false,
            previous_memory: None,
        }
    }

    pub fn exceeds_growth_limit(&self) -> bool {
        self.size > self.max_growth_bytes
    }

    pub fn starts_with(&self, prefix: &[u8]) -> bool {
        self.bytes.starts_with(prefix)
    }

    pub fn is_complete(&self) -> bool {
        self.bytes.len() == self.size
    }
}

impl Transaction {
    pub fn write_state(&mut self, memory: &[u8], pointer: u32, length: u32) -> HostCallResult {
        let length = length as usize;
        let transfer = self.use_transfer(CallKind::Export)?;
        check_limit(
            transfer.size + length <= transfer.limits.state_bytes,
            "exported state too large",
        )?;
        let bytes = read_bytes(memory, pointer, length)?;
        transfer.size += length;
        check_limit(!transfer.exceeds_growth_limit(), "exported state exceeds max_growth_bytes")?;
        if transfer.size <= transfer.host_limit {
            transfer.bytes.extend_from_slice(bytes);
        }
        self.charge_fuel(length);
        NOTHING_WRITTEN
    }

    pub fn read_state_size(&mut self, memory: &mut [u8], pointer: u32) -> HostCallResult {
        let size = self.use_transfer(CallKind::Migrate)?.size as u32;
        let written = write_bytes(memory, pointer, &size.to_le_bytes())?;
        self.charge_fuel(0);
        Ok(written)
    }

    pub fn read_state(
        &mut self,
        memory: &mut [u8],
        offset: u32,
        pointer: u32,
        length: u32,
    ) -> HostCallResult {
        let range = offset as usize..offset as usize + length as usize;
        let bytes = self.use_transfer(CallKind::Migrate)?.bytes.get(range);
        let bytes = bytes.ok_or(Failure::from_limit("read beyond the exported state"))?;
        let written = write_bytes(memory, pointer, bytes)?;
        self.charge_fuel(written.len());
        Ok(written)
    }

    pub fn read_previous_memory(
        &mut self,
        memory: &mut [u8],
        is_initial: u32,
        address: u32,
        pointer: u32,
        length: u32,
    ) -> HostCallResult {
        let previous = self.get_transfer(CallKind::Migrate)?.previous_memory.as_ref();
        let range = check_bounds(memory, pointer, length as usize)?;
        let destination = &mut memory[range.clone()];
        previous.expect("a migration has it").copy_bytes(
            is_initial != 0,
            address as usize,
            destination,
        );
        self.charge_fuel(range.len());
        Ok(range)
    }

    pub fn accept_unmarked_export(&mut self) -> HostCallResult {
        self.get_transfer(CallKind::Migrate)?.needs_acceptance = false;
        self.charge_fuel(0);
        NOTHING_WRITTEN
    }

    fn use_transfer(&mut self, kind: CallKind) -> Result<&mut StateTransfer, Failure> {
        let transfer = self.get_transfer(kind)?;
        transfer.is_used = true;
        Ok(transfer)
    }

    fn get_transfer(&mut self, kind: CallKind) -> Result<&mut StateTransfer, Failure> {
        let transfer = self.call.transfer.as_deref_mut().filter(|_| self.call.kind == kind);
        transfer.ok_or(Failure::from_limit("no state transfer in this call"))
    }
}
