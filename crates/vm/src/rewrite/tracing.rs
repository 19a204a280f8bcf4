//! Instrumentation for debugging, on top of the node-local one. It costs no fuel and changes no result.
//!
//! Each function has counters after the rest of the control memory. Log output and a refused
//! `memory.grow` reach the host through the second element of the resize table.

use wasm_encoder::InstructionSink;

use super::ModuleInfo;
use super::helper_types::Helper;
use super::helpers::Layout;
use super::hook::HookEvent;
use super::limits::PAGE_BYTES;
use super::node_local::{CONTROL_PAGE_COUNT, address_control_memory, get_resize_table_index};

/// The position in the resize table of the host's `(event, first, second)` function.
pub const HOOK_TABLE_INDEX: u32 = 1;
pub const COUNTERS_OFFSET: usize = CONTROL_PAGE_COUNT * PAGE_BYTES;

/// The `i64` counters of one function, in the order of their addresses.
#[derive(Clone, Copy)]
pub enum Counter {
    OwnFuel,
    /// The remaining fuel at each outermost entry, minus that at each outermost exit.
    TotalFuel,
    CallCount,
    /// The number of its frames on the stack.
    Depth,
}

pub const COUNTER_COUNT: usize = 4;

pub(super) fn count_counter_pages(info: &ModuleInfo) -> usize {
    (info.function_types.len() * COUNTER_COUNT * 8).div_ceil(PAGE_BYTES)
}

/// Calls the hook with two locals.
pub(super) fn emit_hook_call(
    sink: &mut InstructionSink,
    info: &ModuleInfo,
    layout: &Layout,
    event: HookEvent,
    [first, second]: [u32; 2],
) {
    sink.i32_const(event as i32).local_get(first).local_get(second);
    sink.i32_const(HOOK_TABLE_INDEX as i32);
    sink.call_indirect(get_resize_table_index(info), layout.get_type_index(Helper::Copy));
}

/// Emits the code that updates the counters of one function. It emits nothing unless `info` is traced.
pub(super) struct FunctionTracer<'a> {
    pub info: &'a ModuleInfo<'a>,
    pub layout: &'a Layout,
    pub function_index: u32,
}

impl FunctionTracer<'_> {
    pub fn emit_entry(&self, sink: &mut InstructionSink) {
        let Some(log_functions) = &self.info.log_functions else { return };
        self.emit_addition(sink, Counter::CallCount, |sink| _ = sink.i64_const(1));
        self.emit_outermost_fuel(sink, 1);
        self.emit_addition(sink, Counter::Depth, |sink| _ = sink.i64_const(1));
        if let Some(&event) = log_functions.get(&self.function_index) {
            let parameter_count =
                self.info.get_function_type(self.function_index).params().len() as u32;
            let locals = [parameter_count - 2, parameter_count - 1];
            emit_hook_call(sink, self.info, self.layout, event, locals);
        }
    }

    pub fn emit_charge(&self, sink: &mut InstructionSink, cost: u32) {
        self.emit_addition(sink, Counter::OwnFuel, |sink| _ = sink.i64_const(cost.into()));
    }

    pub fn emit_exit(&self, sink: &mut InstructionSink) {
        self.emit_addition(sink, Counter::Depth, |sink| _ = sink.i64_const(-1));
        self.emit_outermost_fuel(sink, -1);
    }

    /// Adds `sign` times the remaining fuel to the total, unless the function has a frame.
    fn emit_outermost_fuel(&self, sink: &mut InstructionSink, sign: i64) {
        self.emit_addition(sink, Counter::TotalFuel, |sink| {
            sink.global_get(self.layout.fuel_global).i64_const(sign).i64_mul().i64_const(0);
            sink.i32_const(0).i64_load(self.address_counter(Counter::Depth)).i64_eqz().select();
        });
    }

    fn emit_addition(
        &self,
        sink: &mut InstructionSink,
        counter: Counter,
        emit_amount: impl FnOnce(&mut InstructionSink),
    ) {
        if self.info.log_functions.is_some() {
            let address = self.address_counter(counter);
            emit_amount(sink.i32_const(0).i32_const(0).i64_load(address));
            sink.i64_add().i64_store(address);
        }
    }

    fn address_counter(&self, counter: Counter) -> wasm_encoder::MemArg {
        let position = self.function_index as usize * COUNTER_COUNT + counter as usize;
        address_control_memory(COUNTERS_OFFSET + 8 * position)
    }
}
