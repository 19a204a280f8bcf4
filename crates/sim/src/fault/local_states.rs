//! Damage to the local states of a compute unit. It needs no restart, and no end.

use std::{io::ErrorKind, mem};

use rand::RngExt;
use veract_protocol::{NodeId, NodeRole};

use crate::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum StateDamage {
    Empty,
    /// The records that the previous rollback has replaced, or none.
    Rollback,
    FlippedBits,
    TornRecords,
    /// The records of the other units.
    Foreign,
    /// Each record is under the key of the next.
    ShiftedKeys,
    /// Writes fail until the next damage.
    Full,
}

impl StateDamage {
    pub const ALL: [Self; 7] = [
        Self::Empty,
        Self::Rollback,
        Self::FlippedBits,
        Self::TornRecords,
        Self::Foreign,
        Self::ShiftedKeys,
        Self::Full,
    ];
}

impl World {
    pub fn damage_local_states(&mut self, unit: NodeId, damage: StateDamage) {
        tracing::info!(time = self.now, %unit, ?damage, "local states are damaged");
        self.add_count("fault_local_states", 1);
        let store = self.nodes[&unit].states.clone();
        *store.write_error.lock() = (damage == StateDamage::Full).then_some(ErrorKind::StorageFull);
        let records = &mut *store.records.lock();
        match damage {
            StateDamage::Empty => records.clear(),
            StateDamage::Rollback => {
                mem::swap(records, &mut self.get_node_mut(unit).earlier_states)
            }
            StateDamage::FlippedBits | StateDamage::TornRecords => {
                for bytes in records.values_mut().filter(|bytes| !bytes.is_empty()) {
                    let index = self.random.random_range(0..bytes.len());
                    match damage == StateDamage::FlippedBits {
                        true => bytes[index] ^= 1 << self.random.random_range(0..u8::BITS),
                        false => bytes.truncate(index),
                    }
                }
            }
            StateDamage::Foreign => {
                let others =
                    self.list_nodes(NodeRole::Compute).into_iter().filter(|id| *id != unit);
                others.for_each(|id| records.extend(self.nodes[&id].states.records.lock().clone()));
            }
            StateDamage::ShiftedKeys => {
                let mut previous = records.values().next_back().cloned().unwrap_or_default();
                records.values_mut().for_each(|bytes| mem::swap(bytes, &mut previous));
            }
            StateDamage::Full => {}
        }
    }
}
