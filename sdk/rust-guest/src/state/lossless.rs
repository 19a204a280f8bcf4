//! The types whose Serde code passes every value to the encoder, and takes every value from the decoder.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap, HashSet, LinkedList, VecDeque};
use std::hash::{BuildHasher, Hash};
use std::{cell, cmp, marker, num, ops, time};

use super::builder::{Builder, BuilderQuery};

/// A type that an upgrade carries whole, or else refuses.
///
/// Its derive refuses the Serde attributes that can drop a value unnoticed, and requires this trait
/// of every field. `#[lossless(unchecked)]` exempts a field, such as a cache or another crate's type.
///
/// `RangeInclusive` lacks it, because Serde omits whether the range is exhausted. A recursive type
/// does not compile, because Serde recurses once per level, and a deep value would overflow the stack.
#[diagnostic::on_unimplemented(
    message = "an upgrade could lose a part of `{Self}` without an error",
    label = "`Lossless` is not implemented for this type",
    note = "derive `veract_guest::Lossless` for it, or mark the field `#[lossless(unchecked)]`"
)]
pub trait Lossless {
    /// Depends on this constant of each contained type, so that recursion is a cycle error with this name.
    #[doc(hidden)]
    const STATE_TYPE_MUST_NOT_BE_RECURSIVE: () = ();

    /// Searches this type and those that it contains for the builder of `_query`.
    #[doc(hidden)]
    fn find_builder(_query: &BuilderQuery) -> Option<Builder> {
        None
    }
}

/// Implements the items of [`Lossless`] for a type that contains the given ones, and may have a builder.
macro_rules! implement_items {
    ([$($inner:ty),*] $($item:ty, $create:expr, $insert:expr)?) => {
        const STATE_TYPE_MUST_NOT_BE_RECURSIVE: () = {
            $(let () = <$inner>::STATE_TYPE_MUST_NOT_BE_RECURSIVE;)*
        };

        #[inline]
        fn find_builder(_query: &BuilderQuery) -> Option<Builder> {
            $(
                let builder = Builder::match_function::<Self, $item>(_query, |count, items| {
                    let mut collection: Self = $create(count);
                    items.for_each(|item| $insert(&mut collection, item));
                    let length = collection.len();
                    (collection, length)
                });
                if builder.is_some() {
                    return builder;
                }
            )?
            None$(.or_else(|| <$inner>::find_builder(_query)))*
        }
    };
}

macro_rules! implement_lossless {
    ($parameters:tt $($type:ty),+) => {
        $(implement_lossless!(@type $parameters $type);)+
    };
    (@type [$($parameter:ident),*] $type:ty) => {
        impl<$($parameter: Lossless),*> Lossless for $type {
            implement_items!([$($parameter),*]);
        }
    };
}

macro_rules! implement_for_tuples {
    () => {};
    ($first:ident $($other:ident)*) => {
        implement_lossless!([$first $(, $other)*] ($first, $($other),*));
        implement_for_tuples!($($other)*);
    };
}

implement_lossless!([] u8, u16, u32, u64, u128, usize, i8, i16, i32, i64, i128, isize, f32, f64);
implement_lossless!([](), bool, char, str, String, time::Duration, serde::de::IgnoredAny);
implement_lossless!([] num::NonZeroU8, num::NonZeroU16, num::NonZeroU32, num::NonZeroU64);
implement_lossless!([] num::NonZeroU128, num::NonZeroUsize);
implement_lossless!([] crate::ModuleHash, crate::ProcessId, crate::PublicKey);
implement_lossless!([] crate::Deadline, crate::Sender, crate::TimerId);
implement_lossless!([T][T], Vec<T>, LinkedList<T>, BTreeSet<T>);
implement_lossless!([T] Option<T>, cell::Cell<T>, cell::RefCell<T>, cmp::Reverse<T>);
implement_lossless!([T] num::Wrapping<T>, ops::Bound<T>, ops::Range<T>);
implement_lossless!([A, B] Result<A, B>, BTreeMap<A, B>);
implement_for_tuples!(A B C D E F G H I J K L M N O P);

impl<T: Lossless + ?Sized> Lossless for &T {
    implement_items!([T]);
}

impl<T: Lossless + ?Sized> Lossless for Box<T> {
    implement_items!([T]);
}

impl<T: Lossless, const LENGTH: usize> Lossless for [T; LENGTH] {
    implement_items!([T]);
}

impl<T: Lossless> Lossless for VecDeque<T> {
    implement_items!([T] T, Self::with_capacity, Self::push_back);
}

impl<T: Lossless + Ord> Lossless for BinaryHeap<T> {
    implement_items!([T] T, Self::with_capacity, Self::push);
}

impl<T: Lossless + Eq + Hash, S: BuildHasher + Default> Lossless for HashSet<T, S> {
    implement_items! {
        [T] T,
        |count| Self::with_capacity_and_hasher(count, S::default()),
        |set: &mut Self, item| _ = set.insert(item)
    }
}

impl<K: Lossless + Eq + Hash, V: Lossless, S: BuildHasher + Default> Lossless for HashMap<K, V, S> {
    implement_items! {
        [K, V] (K, V),
        |count| Self::with_capacity_and_hasher(count, S::default()),
        |map: &mut Self, (key, value)| _ = map.insert(key, value)
    }
}

impl<T: ?Sized> Lossless for marker::PhantomData<T> {}
