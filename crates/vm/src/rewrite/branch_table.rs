//! Splits a `br_table` that has more targets than engines accept.

use wasm_encoder::{BlockType, InstructionSink, ValType};
use wasmparser::BrTable;

use super::ModuleError;

/// The largest `br_table` that Wasmtime and V8 compile.
pub(super) const MAX_ENGINE_TARGET_COUNT: u32 = 65_520;

/// Emits code that behaves like `table`. `index_local` is an `i32` scratch local.
///
/// Smaller tables map the index to the ordinal of its label among the distinct labels, and a last
/// table branches by that ordinal. The operand of the branch stays on the stack, so its type is
/// irrelevant. A function of `MAX_FUNCTION_BYTES` has fewer than 48,000 distinct labels in one table.
pub(super) fn emit_split_branch_table(
    sink: &mut InstructionSink,
    table: &BrTable,
    index_local: u32,
) -> Result<(), ModuleError> {
    let targets = table.targets().collect::<Result<Vec<_>, _>>()?;
    let mut labels = [&targets[..], &[table.default()]].concat();
    labels.sort_unstable();
    labels.dedup();
    let get_ordinal = |label| labels.partition_point(|other| *other < label) as u32;
    let label_count = labels.len() as u32;

    sink.local_set(index_local).block(BlockType::Result(ValType::I32));
    for _ in 0..label_count {
        sink.block(BlockType::Empty);
    }
    for part in targets.chunks(MAX_ENGINE_TARGET_COUNT as usize) {
        sink.block(BlockType::Empty).local_get(index_local);
        sink.br_table(part.iter().map(|label| get_ordinal(*label) + 1), 0).end();
        sink.local_get(index_local).i32_const(part.len() as i32).i32_sub().local_set(index_local);
    }
    sink.br(get_ordinal(table.default()));
    for ordinal in 0..label_count {
        sink.end().i32_const(ordinal as i32).br(label_count - 1 - ordinal);
    }
    sink.end().br_table(labels.iter().copied(), table.default());
    Ok(())
}
