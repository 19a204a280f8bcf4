//! The classes of instructions that the rewrite treats specially.

use wasm_encoder::ValType;
use wasmparser::Operator;

use super::helper_types::Helper;

/// Whether `operator` is the last instruction of a metered run: a sequence that control flow
/// enters only at its first instruction and that is charged as a whole on entry.
pub(super) fn is_run_terminator(operator: &Operator) -> bool {
    use Operator::*;
    matches!(
        operator,
        Loop { .. }
            | If { .. }
            | Else
            | End
            | Br { .. }
            | BrIf { .. }
            | BrTable { .. }
            | Return
            | Unreachable
    )
}

/// Returns the helper function whose call replaces `operator`.
pub(super) fn get_replacement(operator: &Operator) -> Option<Helper> {
    match operator {
        Operator::MemoryGrow { .. } => Some(Helper::Grow),
        Operator::MemoryCopy { .. } => Some(Helper::Copy),
        Operator::MemoryFill { .. } => Some(Helper::Fill),
        _ => None,
    }
}

/// Returns the operand type and static offset of a store instruction.
pub(super) fn classify_store(operator: &Operator) -> Option<(ValType, u32)> {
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

/// Returns the result type of an instruction whose NaN bits WebAssembly leaves to the engine.
pub(super) fn classify_float_arithmetic(operator: &Operator) -> Option<ValType> {
    use Operator::*;
    match operator {
        F32Add | F32Sub | F32Mul | F32Div | F32Sqrt | F32Min | F32Max | F32Ceil | F32Floor
        | F32Trunc | F32Nearest | F32DemoteF64 => Some(ValType::F32),
        F64Add | F64Sub | F64Mul | F64Div | F64Sqrt | F64Min | F64Max | F64Ceil | F64Floor
        | F64Trunc | F64Nearest | F64PromoteF32 => Some(ValType::F64),
        _ => None,
    }
}
