//! The locals of a rewritten function.

use wasm_encoder::ValType;
use wasmparser::Operator;

use super::profile::FunctionProfile;
use super::{ModuleError, Target};

/// Locals appended to every function: one value of each type, then a store address.
const SCRATCH_TYPES: [ValType; 5] =
    [ValType::I32, ValType::I64, ValType::F32, ValType::F64, ValType::I32];

pub(super) struct Locals {
    pub declarations: Vec<(u32, ValType)>,
    /// The new index of each original parameter and local. Empty if no index changes.
    new_indexes: Vec<u32>,
    first_scratch_index: u32,
}

impl Locals {
    pub fn new(profile: &FunctionProfile, target: Target) -> Result<Self, ModuleError> {
        let mut declarations = Vec::new();
        for declaration in profile.body.get_locals_reader()? {
            let (count, value_type) = declaration?;
            declarations.push((count, convert_type(value_type)));
        }
        let mut locals = Self {
            declarations,
            new_indexes: Vec::new(),
            first_scratch_index: profile.local_count,
        };
        if target == Target::NodeLocal {
            locals.remove_unused(profile)?;
        }
        locals.declarations.extend(SCRATCH_TYPES.map(|value_type| (1, value_type)));
        Ok(locals)
    }

    /// Four bytes declare 10,000 locals, and the baseline compiler emits a store for each.
    fn remove_unused(&mut self, profile: &FunctionProfile) -> Result<(), ModuleError> {
        let mut is_used = vec![false; profile.local_count as usize];
        for operator in profile.body.get_operators_reader()? {
            if let Operator::LocalGet { local_index }
            | Operator::LocalSet { local_index }
            | Operator::LocalTee { local_index } = operator?
            {
                is_used[local_index as usize] = true;
            }
        }
        let declared_count: u32 = self.declarations.iter().map(|(count, _)| count).sum();
        let mut next_index = profile.local_count - declared_count;
        self.new_indexes.extend(0..next_index);
        for (count, _) in &mut self.declarations {
            let first_index = next_index;
            for is_used in &is_used[self.new_indexes.len()..][..*count as usize] {
                self.new_indexes.push(next_index);
                next_index += u32::from(*is_used);
            }
            *count = next_index - first_index;
        }
        self.first_scratch_index = next_index;
        Ok(())
    }

    /// Returns the new index of the original local `index`, if the locals were renumbered.
    pub fn get_new_index(&self, index: u32) -> Option<u32> {
        self.new_indexes.get(index as usize).copied()
    }

    pub fn get_value_local(&self, value_type: ValType) -> u32 {
        let position = SCRATCH_TYPES.iter().position(|candidate| *candidate == value_type);
        self.first_scratch_index + position.expect("every numeric type has a scratch local") as u32
    }

    pub fn get_address_local(&self) -> u32 {
        self.first_scratch_index + SCRATCH_TYPES.len() as u32 - 1
    }
}

pub(super) fn convert_type(value_type: wasmparser::ValType) -> ValType {
    match value_type {
        wasmparser::ValType::I32 => ValType::I32,
        wasmparser::ValType::I64 => ValType::I64,
        wasmparser::ValType::F32 => ValType::F32,
        wasmparser::ValType::F64 => ValType::F64,
        other => unreachable!("validation refuses the value type {other}"),
    }
}
