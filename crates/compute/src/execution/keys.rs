//! The keys of the executor's tables.

slotmap::new_key_type! {
    /// Identifies a record. Work that finishes after the record's removal finds nothing under it.
    pub struct ProcessKey;
    pub struct OwnerKey;
}
