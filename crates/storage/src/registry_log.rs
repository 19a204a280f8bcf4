//! The committed registry records of the control lane, and the registry that they produce.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use veract_protocol::{
    HashedBlock, Record, RecordLocation, Registry, RegistryChange, RegistryRecord, RegistryVersion,
    Result, limits::MAX_BATCH_ITEMS,
};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct LocatedRecord {
    pub location: RecordLocation,
    pub record: RegistryRecord,
}

/// In every lane but the control lane it stays empty. Clones are cheap.
#[derive(Clone)]
pub struct RegistryLog {
    records: Arc<Vec<LocatedRecord>>,
    registry: Arc<Registry>,
}

impl RegistryLog {
    /// Returns the log that holds `records`; `genesis` is the registry at version 0.
    pub fn new(genesis: Registry, records: Vec<LocatedRecord>) -> Result<Self> {
        let registry = records
            .iter()
            .try_fold(genesis, |registry, located| registry.apply_record(&located.record))?;
        Ok(Self { records: Arc::new(records), registry: Arc::new(registry) })
    }

    pub fn registry(&self) -> &Arc<Registry> {
        &self.registry
    }

    pub fn get_records_after(&self, version: RegistryVersion) -> &[LocatedRecord] {
        self.records.get(version as usize..).unwrap_or_default()
    }

    pub fn apply_block(&mut self, block: &HashedBlock) -> Result<()> {
        for (record_index, record) in (0..=u16::MAX).zip(&block.without_evidence().records) {
            if let Record::Registry(record) = record {
                self.registry = Arc::new(self.registry.apply_record(record)?);
                let located = LocatedRecord {
                    location: block.locate_record(record_index),
                    record: record.clone(),
                };
                Arc::make_mut(&mut self.records).push(located);
            }
        }
        Ok(())
    }
}

/// Returns the prefix of `records` for one update. It exceeds [`MAX_BATCH_ITEMS`] only to reach the
/// last membership change or recovery, without which its receiver may not know the signers of the
/// certificate, or that its own history has ended.
pub fn select_update_prefix(records: &[LocatedRecord]) -> &[LocatedRecord] {
    let is_required = |located: &LocatedRecord| {
        matches!(
            located.record.change,
            RegistryChange::Membership(_)
                | RegistryChange::Recovery(_)
                | RegistryChange::Restore(_)
        )
    };
    let required_count = records.iter().rposition(is_required).map_or(0, |index| index + 1);
    &records[..records.len().min(MAX_BATCH_ITEMS).max(required_count)]
}
