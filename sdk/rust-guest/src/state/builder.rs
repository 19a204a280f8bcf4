//! Builds the collections whose constructors need trait bounds that a decoder does not have.
//!
//! Serde's visitors grow a large collection step by step, which needs more memory than the old state
//! did, and merge equal keys without an error.

use std::any::TypeId;

/// Returns the collection of the items, with room for the given number, and its length.
pub(super) type BuildFunction<T, Item> = fn(usize, &mut dyn Iterator<Item = Item>) -> (T, usize);

pub(super) type BuilderLookup = fn(&BuilderQuery) -> Option<Builder>;

/// A search for the builder whose [`BuildFunction`] has `function_type`.
pub struct BuilderQuery<'a> {
    function_type: TypeId,
    /// The type that is being searched, and the query of the type that contains it.
    parent: Option<(TypeId, &'a Self)>,
}

impl BuilderQuery<'_> {
    /// Returns the query for the fields of `T`, or `None` if a recursive type has led back to `T`.
    #[inline]
    pub fn enter_type<T: ?Sized>(&self) -> Option<BuilderQuery<'_>> {
        let type_id = typeid::of::<T>();
        let mut ancestors = std::iter::successors(self.parent, |(_, query)| query.parent);
        let query = BuilderQuery { parent: Some((type_id, self)), ..*self };
        ancestors.all(|(ancestor, _)| ancestor != type_id).then_some(query)
    }
}

/// A [`BuildFunction`] without its type.
pub struct Builder {
    function_type: TypeId,
    function: *const (),
}

impl Builder {
    /// Returns the builder of `function`, if that has the query's `function_type`.
    #[inline(always)]
    pub(super) fn match_function<T, Item>(
        &BuilderQuery { function_type, .. }: &BuilderQuery,
        function: BuildFunction<T, Item>,
    ) -> Option<Self> {
        (function_type == typeid::of::<BuildFunction<T, Item>>())
            .then_some(Self { function_type, function: function as *const () })
    }

    pub(super) fn find_function<T, Item>(lookup: BuilderLookup) -> Option<BuildFunction<T, Item>> {
        let function_type = typeid::of::<BuildFunction<T, Item>>();
        let builder = lookup(&BuilderQuery { function_type, parent: None })
            .filter(|found| found.function_type == function_type)?;
        // SAFETY: the types are compared above. A decoded value borrows nothing.
        Some(unsafe { std::mem::transmute::<*const (), BuildFunction<T, Item>>(builder.function) })
    }
}
