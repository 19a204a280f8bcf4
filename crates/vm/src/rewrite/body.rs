//! Instruments one function body.

use wasm_encoder::{BlockType, Function, Ieee32, Ieee64, InstructionSink, ValType};
use wasmparser::Operator;

use super::branch_table::{MAX_ENGINE_TARGET_COUNT, emit_split_branch_table};
use super::helpers::Layout;
use super::locals::{Locals, convert_type};
use super::operators::{
    classify_float_arithmetic, classify_store, get_replacement, is_run_terminator,
};
use super::profile::FunctionProfile;
use super::tracing::FunctionTracer;
use super::{ModuleError, ModuleInfo, Target, node_local};

const CANONICAL_NAN_F32: u32 = 0x7fc0_0000;
const CANONICAL_NAN_F64: u64 = 0x7ff8_0000_0000_0000;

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
    let locals = Locals::new(profile, layout.target)?;
    let mut function = Function::new(locals.declarations.iter().copied());
    let mut run_lengths = profile.run_lengths.iter().copied();
    let result_type = info.get_function_type(function_index).results().first();
    let block_type =
        result_type.map_or(BlockType::Empty, |result| BlockType::Result(convert_type(*result)));

    let tracer = FunctionTracer { info, layout, function_index };
    let emit_charge = |sink: &mut InstructionSink, cost| {
        layout.emit_fuel_charge(sink, cost);
        tracer.emit_charge(sink, cost);
    };
    let emit_exit = |sink: &mut InstructionSink| {
        layout.emit_frame_exit(sink, profile.frame_units);
        tracer.emit_exit(sink);
    };

    let sink = &mut function.instructions();
    layout.emit_frame_entry(sink, profile.frame_units);
    tracer.emit_entry(sink);
    emit_charge(sink, profile.local_count + run_lengths.next().unwrap_or(0));
    layout.emit_fuel_check(sink);
    sink.block(block_type);

    let body_offset = profile.body.range().start;
    let mut operators = profile.body.get_operators_reader()?;
    while !operators.eof() {
        let (operator, start) = operators.read_with_offset()?;
        let range = start - body_offset..operators.original_position() - body_offset;
        if matches!(operator, Operator::Return) {
            emit_exit(&mut function.instructions());
        }
        emit_operator(&mut function, layout, &locals, &operator, &profile.body.as_bytes()[range])?;
        if is_run_terminator(&operator)
            && let Some(run_length) = run_lengths.next()
        {
            emit_charge(&mut function.instructions(), run_length);
        }
        if needs_fuel_check(&operator, info.import_count) {
            layout.emit_fuel_check(&mut function.instructions());
        }
    }
    emit_exit(&mut function.instructions());
    function.instructions().end();
    Ok(function)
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
    locals: &Locals,
    operator: &Operator,
    encoded: &[u8],
) -> Result<(), ModuleError> {
    let is_node_local = layout.target == Target::NodeLocal;
    if let Some(helper) = get_replacement(operator) {
        function.instructions().call(layout.get_function_index(helper));
    } else if let Operator::LocalGet { local_index } = *operator
        && let Some(index) = locals.get_new_index(local_index)
    {
        function.instructions().local_get(index);
    } else if let Operator::LocalSet { local_index } = *operator
        && let Some(index) = locals.get_new_index(local_index)
    {
        function.instructions().local_set(index);
    } else if let Operator::LocalTee { local_index } = *operator
        && let Some(index) = locals.get_new_index(local_index)
    {
        function.instructions().local_tee(index);
    } else if let Operator::BrTable { targets } = operator
        && targets.len() > MAX_ENGINE_TARGET_COUNT
    {
        let index_local = locals.get_value_local(ValType::I32);
        emit_split_branch_table(&mut function.instructions(), targets, index_local)?;
    } else if is_node_local && matches!(operator, Operator::MemorySize { .. }) {
        layout.emit_memory_size(&mut function.instructions());
    } else if is_node_local && let Some((value_type, offset)) = classify_store(operator) {
        let (value, address) = (locals.get_value_local(value_type), locals.get_address_local());
        function.instructions().local_set(value).local_tee(address).local_get(value);
        function.raw(encoded.iter().copied());
        node_local::emit_store_barrier(&mut function.instructions(), address, offset);
    } else {
        function.raw(encoded.iter().copied());
        if let Some(float_type) = classify_float_arithmetic(operator) {
            emit_nan_canonicalization(&mut function.instructions(), locals, float_type);
        }
    }
    Ok(())
}

/// Replaces a NaN of type `float_type` on the operand stack by the canonical NaN.
fn emit_nan_canonicalization(sink: &mut InstructionSink, locals: &Locals, float_type: ValType) {
    let value = locals.get_value_local(float_type);
    sink.local_tee(value);
    if float_type == ValType::F32 {
        sink.f32_const(Ieee32::new(CANONICAL_NAN_F32)).local_get(value).local_get(value).f32_eq();
    } else {
        sink.f64_const(Ieee64::new(CANONICAL_NAN_F64)).local_get(value).local_get(value).f64_eq();
    }
    sink.select();
}
