//! Instruments one function body.

use wasm_encoder::{BlockType, Function, Ieee32, Ieee64, InstructionSink, ValType};
use wasmparser::Operator;

use super::helpers::{Helper, Layout};
use super::profile::{FunctionProfile, is_run_terminator};
use super::{ModuleError, ModuleInfo, Target, node_local};

const CANONICAL_NAN_F32: u32 = 0x7fc0_0000;
const CANONICAL_NAN_F64: u64 = 0x7ff8_0000_0000_0000;

/// Locals appended to every function: one value of each type, then a store address.
const SCRATCH_TYPES: [ValType; 5] =
    [ValType::I32, ValType::I64, ValType::F32, ValType::F64, ValType::I32];

#[derive(Clone, Copy)]
struct ScratchLocals {
    first_index: u32,
}

impl ScratchLocals {
    fn get_value_local(self, value_type: ValType) -> u32 {
        let position = SCRATCH_TYPES.iter().position(|candidate| *candidate == value_type);
        self.first_index + position.expect("every numeric type has a scratch local") as u32
    }

    fn get_address_local(self) -> u32 {
        self.first_index + SCRATCH_TYPES.len() as u32 - 1
    }
}

/// Returns the instrumented body of the function at `function_index`.
///
/// The original body becomes a block, so that a branch to the function's own label also reaches
/// the epilogue that releases the frame's stack units.
pub(super) fn instrument_function(
    info: &ModuleInfo,
    layout: &Layout,
    function_index: u32,
    profile: &FunctionProfile,
) -> Result<Function, ModuleError> {
    let mut function = Function::new(read_locals(profile)?);
    let mut run_lengths = profile.run_lengths.iter().copied();
    let result_type = info.get_function_type(function_index).results().first();
    let block_type =
        result_type.map_or(BlockType::Empty, |result| BlockType::Result(convert_type(*result)));

    let sink = &mut function.instructions();
    layout.emit_frame_entry(sink, profile.frame_units);
    layout.emit_fuel_charge(sink, profile.local_count + run_lengths.next().unwrap_or(0));
    layout.emit_fuel_check(sink);
    sink.block(block_type);

    let scratch = ScratchLocals { first_index: profile.local_count };
    let body_offset = profile.body.range().start;
    let mut operators = profile.body.get_operators_reader()?;
    while !operators.eof() {
        let (operator, start) = operators.read_with_offset()?;
        let range = start - body_offset..operators.original_position() - body_offset;
        if matches!(operator, Operator::Return) {
            layout.emit_frame_exit(&mut function.instructions(), profile.frame_units);
        }
        emit_operator(&mut function, layout, scratch, &operator, &profile.body.as_bytes()[range]);
        if is_run_terminator(&operator)
            && let Some(run_length) = run_lengths.next()
        {
            layout.emit_fuel_charge(&mut function.instructions(), run_length);
        }
        if needs_fuel_check(&operator, info.import_count) {
            layout.emit_fuel_check(&mut function.instructions());
        }
    }
    layout.emit_frame_exit(&mut function.instructions(), profile.frame_units);
    function.instructions().end();
    Ok(function)
}

fn read_locals(profile: &FunctionProfile) -> Result<Vec<(u32, ValType)>, ModuleError> {
    let mut locals = Vec::new();
    for declaration in profile.body.get_locals_reader()? {
        let (count, value_type) = declaration?;
        locals.push((count, convert_type(value_type)));
    }
    locals.extend(SCRATCH_TYPES.map(|value_type| (1, value_type)));
    Ok(locals)
}

/// With checks on function entry, at loop headers and after calls, at most one function body runs
/// between two checks. The host decides exhaustion from the final fuel, so the positions of the
/// checks do not affect any result.
fn needs_fuel_check(operator: &Operator, import_count: u32) -> bool {
    match operator {
        Operator::Loop { .. } | Operator::CallIndirect { .. } => true,
        Operator::Call { function_index } => *function_index >= import_count,
        _ => false,
    }
}

/// Emits `operator`, whose original bytes are `encoded`, or its replacement.
fn emit_operator(
    function: &mut Function,
    layout: &Layout,
    scratch: ScratchLocals,
    operator: &Operator,
    encoded: &[u8],
) {
    let is_node_local = layout.target == Target::NodeLocal;
    if let Some(helper) = get_replacement(operator) {
        function.instructions().call(layout.get_function_index(helper));
    } else if is_node_local && matches!(operator, Operator::MemorySize { .. }) {
        layout.emit_memory_size(&mut function.instructions());
    } else if is_node_local && let Some((value_type, offset)) = classify_store(operator) {
        let (value, address) = (scratch.get_value_local(value_type), scratch.get_address_local());
        function.instructions().local_set(value).local_tee(address).local_get(value);
        function.raw(encoded.iter().copied());
        node_local::emit_store_barrier(&mut function.instructions(), address, offset);
    } else {
        function.raw(encoded.iter().copied());
        emit_nan_canonicalization(&mut function.instructions(), scratch, operator);
    }
}

fn get_replacement(operator: &Operator) -> Option<Helper> {
    match operator {
        Operator::MemoryGrow { .. } => Some(Helper::Grow),
        Operator::MemoryCopy { .. } => Some(Helper::Copy),
        Operator::MemoryFill { .. } => Some(Helper::Fill),
        _ => None,
    }
}

/// Returns the operand type and static offset of a store instruction.
fn classify_store(operator: &Operator) -> Option<(ValType, u32)> {
    use Operator::*;
    let (value_type, memarg) = match operator {
        I32Store { memarg } | I32Store8 { memarg } | I32Store16 { memarg } => {
            (ValType::I32, memarg)
        }
        I64Store { memarg }
        | I64Store8 { memarg }
        | I64Store16 { memarg }
        | I64Store32 { memarg } => (ValType::I64, memarg),
        F32Store { memarg } => (ValType::F32, memarg),
        F64Store { memarg } => (ValType::F64, memarg),
        _ => return None,
    };
    Some((value_type, memarg.offset as u32))
}

/// Replaces a NaN result of `operator` by the canonical NaN if WebAssembly leaves its bits open.
fn emit_nan_canonicalization(
    sink: &mut InstructionSink,
    scratch: ScratchLocals,
    operator: &Operator,
) {
    use Operator::*;
    match operator {
        F32Add | F32Sub | F32Mul | F32Div | F32Sqrt | F32Min | F32Max | F32Ceil | F32Floor
        | F32Trunc | F32Nearest | F32DemoteF64 => {
            let value = scratch.get_value_local(ValType::F32);
            sink.local_tee(value).f32_const(Ieee32::new(CANONICAL_NAN_F32));
            sink.local_get(value).local_get(value).f32_eq().select();
        }
        F64Add | F64Sub | F64Mul | F64Div | F64Sqrt | F64Min | F64Max | F64Ceil | F64Floor
        | F64Trunc | F64Nearest | F64PromoteF32 => {
            let value = scratch.get_value_local(ValType::F64);
            sink.local_tee(value).f64_const(Ieee64::new(CANONICAL_NAN_F64));
            sink.local_get(value).local_get(value).f64_eq().select();
        }
        _ => {}
    }
}

fn convert_type(value_type: wasmparser::ValType) -> ValType {
    match value_type {
        wasmparser::ValType::I32 => ValType::I32,
        wasmparser::ValType::I64 => ValType::I64,
        wasmparser::ValType::F32 => ValType::F32,
        wasmparser::ValType::F64 => ValType::F64,
        other => unreachable!("validation refuses the value type {other}"),
    }
}
