//! The functions that the rewrite appends, and their signatures.

use wasm_encoder::ValType::{self, I32, I64};

use super::Target;

/// An appended function. Its discriminant is its position among the appended functions and among
/// the appended types. Helpers take no stack units and their own instructions cost no fuel.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Helper {
    Grow,
    Copy,
    Fill,
    GetGlobal,
    SetGlobal,
    Enter,
}

impl Helper {
    pub fn list_for_target(target: Target) -> &'static [Helper] {
        use Helper::*;
        match target {
            Target::Portable => &[Grow, Copy, Fill, GetGlobal, SetGlobal],
            Target::NodeLocal => &[Grow, Copy, Fill, GetGlobal, SetGlobal, Enter],
        }
    }

    /// Returns the parameter and result types.
    pub fn get_signature(self) -> (&'static [ValType], &'static [ValType]) {
        match self {
            Helper::Grow => (&[I32], &[I32]),
            Helper::Copy | Helper::Fill => (&[I32, I32, I32], &[]),
            Helper::GetGlobal => (&[I32], &[I64]),
            Helper::SetGlobal => (&[I32, I64], &[]),
            Helper::Enter => (&[I32, I32, I64, I32, I32], &[I64]),
        }
    }
}
