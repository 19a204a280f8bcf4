//! The types whose Serde code passes every value to the encoder, and takes every value from the decoder.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap, HashSet, LinkedList, VecDeque};
use std::{cell, cmp, marker, num, ops, time};

/// A type that an upgrade carries whole, or else refuses.
///
/// Its derive refuses the Serde attributes that can drop a value unnoticed, and requires this trait
/// of every field. `#[lossless(unchecked)]` exempts a field, such as a cache or another crate's type.
#[diagnostic::on_unimplemented(
    message = "an upgrade could lose a part of `{Self}` without an error",
    label = "`Lossless` is not implemented for this type",
    note = "derive `veract_guest::Lossless` for it, or mark the field `#[lossless(unchecked)]`"
)]
pub trait Lossless {
    /// The derive names each field's type here, so that the compiler checks it.
    #[doc(hidden)]
    fn check_fields() {}
}

macro_rules! implement_lossless {
    ($parameters:tt $($type:ty),+) => {
        $(implement_lossless!(@type $parameters $type);)+
    };
    (@type [$($parameter:ident),*] $type:ty) => {
        impl<$($parameter: Lossless),*> Lossless for $type {}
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
implement_lossless!([] crate::Sender, crate::TimerId);
implement_lossless!([T][T], Vec<T>, VecDeque<T>, LinkedList<T>, BinaryHeap<T>, BTreeSet<T>);
implement_lossless!([T] Option<T>, cell::Cell<T>, cell::RefCell<T>, cmp::Reverse<T>);
implement_lossless!([T] num::Wrapping<T>, ops::Bound<T>, ops::Range<T>, ops::RangeInclusive<T>);
implement_lossless!([A, B] Result<A, B>, BTreeMap<A, B>);
implement_for_tuples!(A B C D E F G H I J K L M N O P);

impl<T: Lossless + ?Sized> Lossless for &T {}
impl<T: Lossless + ?Sized> Lossless for Box<T> {}
impl<T: Lossless, const LENGTH: usize> Lossless for [T; LENGTH] {}
impl<T: Lossless, S> Lossless for HashSet<T, S> {}
impl<K: Lossless, V: Lossless, S> Lossless for HashMap<K, V, S> {}
impl<T: ?Sized> Lossless for marker::PhantomData<T> {}
