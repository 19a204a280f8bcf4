//! The globals and functions that the rewrite appends, and the sequences that use them.

use wasm_encoder::ValType::{I32, I64};
use wasm_encoder::{BlockType, Function, InstructionSink, ValType};

use super::analysis::MutableGlobal;
use super::helper_types::Helper;
use super::hook::HookEvent;
use super::limits::{BULK_FUEL_SHIFT, GROW_FUEL_PER_PAGE};
use super::tracing::emit_hook_call;
use super::{ModuleInfo, Target, node_local};

/// The indexes of everything that the rewrite appends.
pub(super) struct Layout {
    pub target: Target,
    pub fuel_global: u32,
    pub stack_global: u32,
    pub page_limit_global: u32,
    /// Exists only for [`Target::NodeLocal`].
    pub page_count_global: u32,
    first_function: u32,
    first_type: u32,
}

impl Layout {
    pub fn new(info: &ModuleInfo, target: Target) -> Self {
        Self {
            target,
            fuel_global: info.global_count,
            stack_global: info.global_count + 1,
            page_limit_global: info.global_count + 2,
            page_count_global: info.global_count + 3,
            first_function: info.function_types.len() as u32,
            first_type: info.types.len() as u32,
        }
    }

    /// The types of the appended globals, in index order.
    pub fn get_global_types(&self) -> &'static [ValType] {
        match self.target {
            Target::Portable => &[I64, I32, I32],
            Target::NodeLocal => &[I64, I32, I32, I32],
        }
    }

    pub fn get_function_index(&self, helper: Helper) -> u32 {
        self.first_function + helper as u32
    }

    pub fn get_type_index(&self, helper: Helper) -> u32 {
        self.first_type + helper as u32
    }

    pub fn emit_fuel_charge(&self, sink: &mut InstructionSink, cost: u32) {
        sink.global_get(self.fuel_global).i64_const(cost.into()).i64_sub();
        sink.global_set(self.fuel_global);
    }

    pub fn emit_fuel_check(&self, sink: &mut InstructionSink) {
        emit_trap_if(sink.global_get(self.fuel_global).i64_const(0).i64_lt_s());
    }

    pub fn emit_frame_entry(&self, sink: &mut InstructionSink, frame_units: u32) {
        sink.global_get(self.stack_global).i32_const(frame_units as i32).i32_sub();
        sink.global_set(self.stack_global);
        emit_trap_if(sink.global_get(self.stack_global).i32_const(0).i32_lt_s());
    }

    pub fn emit_frame_exit(&self, sink: &mut InstructionSink, frame_units: u32) {
        sink.global_get(self.stack_global).i32_const(frame_units as i32).i32_add();
        sink.global_set(self.stack_global);
    }

    /// Pushes the page count that the guest observes.
    pub fn emit_memory_size(&self, sink: &mut InstructionSink) {
        match self.target {
            Target::Portable => sink.memory_size(0),
            Target::NodeLocal => sink.global_get(self.page_count_global),
        };
    }

    pub fn build_helper(&self, info: &ModuleInfo, helper: Helper) -> Function {
        let mut function = Function::new([(1, I32)]);
        let sink = &mut function.instructions();
        match helper {
            Helper::Grow => self.emit_grow(sink, info),
            Helper::Copy => {
                self.emit_bulk_prologue(sink, helper);
                sink.memory_copy(0, 0);
            }
            Helper::Fill => {
                self.emit_bulk_prologue(sink, helper);
                sink.memory_fill(0);
            }
            Helper::GetGlobal => emit_global_dispatch(sink, info, emit_global_read),
            Helper::SetGlobal => emit_global_dispatch(sink, info, |sink, global| {
                emit_global_write(sink.local_get(1), global);
            }),
            Helper::Enter => node_local::emit_enter(sink, info, self),
        }
        sink.end();
        function
    }

    fn emit_grow(&self, sink: &mut InstructionSink, info: &ModuleInfo) {
        let (delta, page_count) = (0, 1);
        self.emit_memory_size(sink);
        sink.local_set(page_count);
        // The page count never exceeds the page limit, so the subtraction cannot wrap.
        sink.local_get(delta).global_get(self.page_limit_global).local_get(page_count).i32_sub();
        sink.i32_gt_u().if_(BlockType::Empty);
        if info.log_functions.is_some() {
            emit_hook_call(sink, info, self, HookEvent::RefusedGrowth, [delta, page_count]);
        }
        sink.i32_const(-1).return_().end();

        sink.global_get(self.fuel_global).local_get(delta).i64_extend_i32_u();
        sink.i64_const(GROW_FUEL_PER_PAGE.into()).i64_mul().i64_sub().global_set(self.fuel_global);
        self.emit_fuel_check(sink);

        match self.target {
            Target::Portable => {
                sink.local_get(delta).memory_grow(0).i32_const(-1).i32_eq().if_(BlockType::Empty);
                sink.i32_const(-1).global_set(self.page_limit_global).unreachable().end();
            }
            Target::NodeLocal => {
                sink.local_get(page_count).local_get(delta).i32_add();
                node_local::emit_resize(sink, info, self);
            }
        }
        sink.local_get(page_count);
    }

    /// Charges for the length of a bulk operation, then pushes its three operands.
    fn emit_bulk_prologue(&self, sink: &mut InstructionSink, helper: Helper) {
        let (destination, source, length) = (0, 1, 2);
        sink.global_get(self.fuel_global).local_get(length).i32_const(BULK_FUEL_SHIFT as i32);
        sink.i32_shr_u().i64_extend_i32_u().i64_sub().global_set(self.fuel_global);
        self.emit_fuel_check(sink);
        if self.target == Target::NodeLocal {
            if helper == Helper::Copy {
                node_local::emit_range_check(sink, self, source, length);
            }
            node_local::emit_range_check(sink, self, destination, length);
            node_local::emit_range_barrier(sink, destination, length, 3);
        }
        sink.local_get(destination).local_get(source).local_get(length);
    }
}

/// Traps if the `i32` on the operand stack is not zero.
pub(super) fn emit_trap_if(sink: &mut InstructionSink) {
    sink.if_(BlockType::Empty).unreachable().end();
}

/// Runs `emit_access` for the mutable global that parameter 0 selects, and traps if there is none.
fn emit_global_dispatch(
    sink: &mut InstructionSink,
    info: &ModuleInfo,
    emit_access: impl Fn(&mut InstructionSink, &MutableGlobal),
) {
    for (position, global) in (0..).zip(&info.mutable_globals) {
        sink.local_get(0).i32_const(position).i32_eq().if_(BlockType::Empty);
        emit_access(sink, global);
        sink.return_().end();
    }
    sink.unreachable();
}

/// Pushes the bits of `global` as an `i64`. Floats never cross the host boundary as floats,
/// because JavaScript does not preserve NaN payloads.
pub(super) fn emit_global_read(sink: &mut InstructionSink, global: &MutableGlobal) {
    sink.global_get(global.index);
    match global.value_type {
        wasmparser::ValType::I32 => sink.i64_extend_i32_u(),
        wasmparser::ValType::F32 => sink.i32_reinterpret_f32().i64_extend_i32_u(),
        wasmparser::ValType::F64 => sink.i64_reinterpret_f64(),
        _ => sink,
    };
}

/// Pops an `i64` and stores its bits in `global`.
pub(super) fn emit_global_write(sink: &mut InstructionSink, global: &MutableGlobal) {
    match global.value_type {
        wasmparser::ValType::I32 => sink.i32_wrap_i64(),
        wasmparser::ValType::F32 => sink.i32_wrap_i64().f32_reinterpret_i32(),
        wasmparser::ValType::F64 => sink.f64_reinterpret_i64(),
        _ => sink,
    }
    .global_set(global.index);
}
