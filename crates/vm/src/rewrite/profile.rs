//! Validates one function and computes its fuel costs, frame size and compile cost.

use wasmparser::{FuncToValidate, FunctionBody, Operator, OperatorsReader, ValidatorResources};

use super::error::{ModuleError, check_limit};
use super::limits::*;
use super::operators::{
    classify_float_arithmetic, classify_store, get_replacement, is_run_terminator,
};
use super::optimizer_cost::OptimizerCounts;

/// A validated function body and its static costs.
pub(crate) struct FunctionProfile<'a> {
    pub body: FunctionBody<'a>,
    /// Parameters and declared locals.
    pub local_count: u32,
    /// The instruction count of each metered run, in order. See [`is_run_terminator`].
    pub run_lengths: Vec<u32>,
    /// The stack units that a call of this function holds until it returns.
    pub frame_units: u32,
    /// The quantity that validation limits.
    pub compile_cost: u64,
    /// An upper estimate of Cranelift's time and memory, which only selects a compiler.
    pub optimizer_cost: u64,
}

pub(super) fn profile_function<'a>(
    function: FuncToValidate<ValidatorResources>,
    body: FunctionBody<'a>,
) -> Result<FunctionProfile<'a>, ModuleError> {
    check_limit("function size in bytes", body.as_bytes().len() as u64, MAX_FUNCTION_BYTES)?;
    let mut validator = function.into_validator(Default::default());
    let mut optimizer_counts = OptimizerCounts::new(validator.len_locals());
    let mut reader = body.get_binary_reader();
    validator.read_locals(&mut reader)?;
    let local_count = validator.len_locals();
    check_limit("local count of a function", local_count.into(), MAX_LOCAL_COUNT)?;

    let mut operators = OperatorsReader::new(reader);
    let mut run_lengths = Vec::new();
    let (mut run_length, mut max_operand_count, mut edge_count, mut compile_cost) = (0, 0, 0, 0);
    // The control stack height of each open loop.
    let mut open_loops = Vec::new();
    while !operators.eof() {
        let (operator, offset) = operators.read_with_offset()?;
        validator.op(offset, &operator)?;
        max_operand_count = max_operand_count.max(validator.operand_stack_height());
        open_loops.pop_if(|height| *height > validator.control_stack_height());
        if matches!(operator, Operator::Loop { .. }) {
            open_loops.push(validator.control_stack_height());
            check_limit("loop nesting depth", open_loops.len() as u64, MAX_LOOP_DEPTH)?;
        }
        edge_count += count_edges(&operator);
        optimizer_counts.add_operator(&operator);
        compile_cost += estimate_compile_cost(&operator);
        run_length += 1;
        if is_run_terminator(&operator) {
            run_lengths.push(std::mem::take(&mut run_length));
        }
    }
    operators.finish()?;
    check_limit("operand stack depth", max_operand_count.into(), MAX_OPERAND_COUNT)?;

    // SSA construction and register allocation do work for each live value on each edge.
    let value_count = u64::from(local_count + max_operand_count);
    let optimizer_cost =
        compile_cost + optimizer_counts.compute_extra_cost(value_count, edge_count);
    compile_cost += value_count * edge_count / 4;
    let instruction_count: u32 = run_lengths.iter().sum();
    let frame_units =
        FRAME_BASE_UNITS + local_count + instruction_count / INSTRUCTIONS_PER_STACK_UNIT;
    Ok(FunctionProfile {
        body,
        local_count,
        run_lengths,
        frame_units,
        compile_cost,
        optimizer_cost,
    })
}

/// Approximates the control-flow edges that `operator` adds to the rewritten function.
fn count_edges(operator: &Operator) -> u64 {
    match operator {
        Operator::BrTable { targets } => u64::from(targets.len()) + 1,
        Operator::Call { .. } | Operator::CallIndirect { .. } => 1,
        other => is_run_terminator(other).into(),
    }
}

/// Estimates the compile time of `operator` and its instrumentation, in units of about 2 µs.
fn estimate_compile_cost(operator: &Operator) -> u64 {
    let is_instrumented = classify_store(operator).is_some()
        || classify_float_arithmetic(operator).is_some()
        || get_replacement(operator).is_some();
    match operator {
        Operator::CallIndirect { .. } => 64,
        _ if is_instrumented || count_edges(operator) > 0 || has_internal_branch(operator) => 16,
        _ => 1,
    }
}

/// Whether the machine code of `operator` checks its operands with branches.
fn has_internal_branch(operator: &Operator) -> bool {
    use Operator::*;
    let is_division = matches!(operator, I32DivS | I32RemS | I64DivS | I64RemS);
    let is_truncation =
        matches!(operator, I32TruncF32S | I32TruncF32U | I32TruncF64S | I32TruncF64U)
            || matches!(operator, I64TruncF32S | I64TruncF32U | I64TruncF64S | I64TruncF64U)
            || matches!(
                operator,
                I32TruncSatF32S | I32TruncSatF32U | I32TruncSatF64S | I32TruncSatF64U
            )
            || matches!(
                operator,
                I64TruncSatF32S | I64TruncSatF32U | I64TruncSatF64S | I64TruncSatF64U
            );
    is_division || is_truncation || matches!(operator, F32ConvertI64U | F64ConvertI64U)
}
