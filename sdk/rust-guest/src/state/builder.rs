//! Builds the collections whose constructors need trait bounds that a decoder does not have.
//!
//! Serde's visitors grow a large collection step by step, which needs more memory than the old state
//! did, and merge equal keys without an error.

use std::any::TypeId;

/// Returns the collection of the items, with room for the given number, and its length.
pub(super) type BuildFunction<T, Item> = fn(usize, &mut dyn Iterator<Item = Item>) -> (T, usize);

/// Returns the builder whose [`BuildFunction`] has the given type.
pub(super) type BuilderLookup = fn(TypeId) -> Option<Builder>;

/// A [`BuildFunction`] without its type.
pub struct Builder {
    function_type: TypeId,
    function: *const (),
}

impl Builder {
    /// Returns the builder of `function`, if that has `function_type`.
    #[inline(always)]
    pub(super) fn match_function<T, Item>(
        function_type: TypeId,
        function: BuildFunction<T, Item>,
    ) -> Option<Self> {
        (function_type == typeid::of::<BuildFunction<T, Item>>())
            .then_some(Self { function_type, function: function as *const () })
    }

    pub(super) fn find_function<T, Item>(lookup: BuilderLookup) -> Option<BuildFunction<T, Item>> {
        let function_type = typeid::of::<BuildFunction<T, Item>>();
        let builder = lookup(function_type).filter(|found| found.function_type == function_type)?;
        // SAFETY: the types are compared above. A decoded value borrows nothing.
        Some(unsafe { std::mem::transmute::<*const (), BuildFunction<T, Item>>(builder.function) })
    }
}
