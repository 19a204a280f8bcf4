//! The work of Cranelift that the specified compile cost omits.
//!
//! These weights only select a compiler, so they can change with the Wasmtime version. After an
//! upgrade of Wasmtime, check them with `--example measure -- compile`.

use wasmparser::{BlockType, Operator};

use super::operators::get_replacement;

/// The prologue, and the trampoline of a function that is in the table.
const COST_PER_FUNCTION: u64 = 64;
const COST_PER_PARAMETER: u64 = 4;
const COST_PER_LOAD: u64 = 4;
/// Any value may become a block parameter at any edge.
const COST_PER_VALUE_EDGE: u64 = 2;
/// The result of a block is a variable, with a table that has an entry for every earlier block.
const RESULT_EDGES_PER_COST_UNIT: u64 = 32;

pub(super) struct OptimizerCounts {
    linear_cost: u64,
    helper_call_count: u64,
    block_result_count: u64,
}

impl OptimizerCounts {
    pub fn new(parameter_count: u32) -> Self {
        let linear_cost = COST_PER_FUNCTION + COST_PER_PARAMETER * u64::from(parameter_count);
        Self { linear_cost, helper_call_count: 0, block_result_count: 0 }
    }

    pub fn add_operator(&mut self, operator: &Operator) {
        use Operator::*;
        self.linear_cost += if is_load(operator) { COST_PER_LOAD } else { 1 };
        self.helper_call_count += u64::from(get_replacement(operator).is_some());
        if let Block { blockty } | Loop { blockty } | If { blockty } = operator {
            self.block_result_count += u64::from(*blockty != BlockType::Empty);
        }
    }

    /// `value_count` is the number of locals plus the deepest operand stack.
    pub fn compute_extra_cost(&self, value_count: u64, edge_count: u64) -> u64 {
        let edge_count = edge_count + self.helper_call_count;
        self.linear_cost
            + COST_PER_VALUE_EDGE * value_count * edge_count
            + self.block_result_count * edge_count / RESULT_EDGES_PER_COST_UNIT
    }
}

fn is_load(operator: &Operator) -> bool {
    use Operator::*;
    matches!(operator, I32Load { .. } | I64Load { .. } | F32Load { .. } | F64Load { .. })
        || matches!(operator, I32Load8S { .. } | I32Load8U { .. } | I32Load16S { .. })
        || matches!(operator, I32Load16U { .. } | I64Load8S { .. } | I64Load8U { .. })
        || matches!(operator, I64Load16S { .. } | I64Load16U { .. } | I64Load32S { .. })
        || matches!(operator, I64Load32U { .. })
}
