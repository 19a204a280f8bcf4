//! Validates one function and computes its fuel costs, frame size and compile cost.

use wasmparser::{FuncToValidate, FunctionBody, Operator, OperatorsReader, ValidatorResources};

use super::error::{ModuleError, check_limit};
use super::limits::*;

/// A validated function body and its static costs.
pub(crate) struct FunctionProfile<'a> {
    pub body: FunctionBody<'a>,
    /// Parameters and declared locals.
    pub local_count: u32,
    /// The instruction count of each metered run, in order. See [`is_run_terminator`].
    pub run_lengths: Vec<u32>,
    /// The stack units that a call of this function holds until it returns.
    pub frame_units: u32,
    pub compile_cost: u64,
}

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

pub(super) fn profile_function<'a>(
    function: FuncToValidate<ValidatorResources>,
    body: FunctionBody<'a>,
) -> Result<FunctionProfile<'a>, ModuleError> {
    check_limit("function size in bytes", body.as_bytes().len() as u64, MAX_FUNCTION_BYTES)?;
    let mut validator = function.into_validator(Default::default());
    let mut reader = body.get_binary_reader();
    validator.read_locals(&mut reader)?;
    let local_count = validator.len_locals();
    check_limit("local count of a function", local_count.into(), MAX_LOCAL_COUNT)?;

    let mut operators = OperatorsReader::new(reader);
    let mut run_lengths = Vec::new();
    let (mut run_length, mut max_operand_count, mut edge_count) = (0, 0, 0);
    while !operators.eof() {
        let (operator, offset) = operators.read_with_offset()?;
        validator.op(offset, &operator)?;
        max_operand_count = max_operand_count.max(validator.operand_stack_height());
        edge_count += count_edges(&operator);
        run_length += 1;
        if is_run_terminator(&operator) {
            run_lengths.push(std::mem::take(&mut run_length));
        }
    }
    operators.finish()?;
    check_limit("operand stack depth", max_operand_count.into(), MAX_OPERAND_COUNT)?;

    // SSA construction and register allocation do work for each live value on each edge.
    let compile_cost = u64::from(local_count + max_operand_count) * edge_count;
    check_limit("function compile cost", compile_cost, MAX_FUNCTION_COMPILE_COST)?;
    let instruction_count: u32 = run_lengths.iter().sum();
    let frame_units =
        FRAME_BASE_UNITS + local_count + instruction_count / INSTRUCTIONS_PER_STACK_UNIT;
    Ok(FunctionProfile { body, local_count, run_lengths, frame_units, compile_cost })
}

/// Approximates the control-flow edges that `operator` adds to the rewritten function.
fn count_edges(operator: &Operator) -> u64 {
    match operator {
        Operator::BrTable { targets } => u64::from(targets.len()) + 1,
        Operator::Call { .. } | Operator::CallIndirect { .. } => 1,
        other => is_run_terminator(other).into(),
    }
}
