//! Passes the items of a collection to its visitor, such that the collection needs no more memory
//! than it did before the upgrade. A state may have reached the memory limit.

use std::any::type_name;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::marker::PhantomData;
use std::mem::{ManuallyDrop, transmute_copy};

use serde::de::{DeserializeSeed, IntoDeserializer, MapAccess, SeqAccess};

use super::builder::Builder;
use super::decode::Decoder;
use super::{Result, StateError};

/// Ascending insertion leaves a B-tree with 6 items in each leaf of 11, and one more between two
/// leaves. Of each 12 items, a second pass therefore inserts five from the middle, which fill a leaf.
const TREE_PERIOD: usize = 12;
const SECOND_PASS_INDEXES: std::ops::Range<usize> = 5..10;

/// The items of an array, a map or, if `IS_BINARY`, a byte string, for a visitor that returns `T`.
pub(super) struct Items<'b, 'a, const IS_BINARY: bool, T> {
    decoder: &'b mut Decoder<'a>,
    length: usize,
    remaining_count: usize,
    /// Whether the visitor is Serde's own, and so does nothing but collect the items.
    is_standard_visitor: bool,
    passes: Option<TwoPasses>,
    /// One of the exact capacity, instead of the visitor's. Serde would double a large one as it grows.
    collection: Option<T>,
    /// Returns the length of a set or map, which would drop the items with equal keys.
    get_length: Option<fn(&T) -> usize>,
}

impl<'b, 'a, const IS_BINARY: bool, T> Items<'b, 'a, IS_BINARY, T> {
    /// `V` is the visitor. An item of a map has a `value_count` of 2.
    #[inline]
    pub fn new<V>(decoder: &'b mut Decoder<'a>, length: usize, value_count: usize) -> Self {
        let visitor = type_name::<V>();
        let is_standard_visitor = visitor.starts_with("serde_core::de::impls::")
            || visitor.starts_with("serde::de::impls::");
        let is_tree =
            is_standard_visitor && type_name::<T>().starts_with("alloc::collections::btree::");
        let passes = (is_tree && !IS_BINARY && length >= TREE_PERIOD).then(|| TwoPasses {
            length,
            value_count,
            start_offset: decoder.reader.get_offset(),
            end_offset: None,
            index: 0,
        });
        Self {
            decoder,
            length,
            remaining_count: length,
            is_standard_visitor,
            passes,
            collection: None,
            get_length: None,
        }
    }

    /// Returns the collection, given the `value` that the visitor returned.
    #[inline]
    pub fn finish(self, value: T) -> Result<T> {
        check_remainder(self.remaining_count, self.length)?;
        if let Some(get_length) = self.get_length {
            check_remainder(self.length - get_length(&value), self.length)?;
        }
        if let Some(offset) = self.passes.and_then(|passes| passes.end_offset) {
            self.decoder.reader.seek(offset);
        }
        Ok(self.collection.unwrap_or(value))
    }

    #[inline(always)]
    fn read_item<'de, S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        if IS_BINARY {
            let [byte] = self.decoder.read_array()?;
            return seed.deserialize(byte.into_deserializer());
        }
        self.decoder.read_value(seed)
    }

    #[inline(always)]
    fn read_next_item<'de, S: DeserializeSeed<'de>>(
        &mut self,
        seed: S,
    ) -> Result<Option<S::Value>> {
        if self.remaining_count == 0 {
            return Ok(None);
        }
        self.remaining_count -= 1;
        if let Some(passes) = &mut self.passes {
            passes.seek_next_item(self.decoder)?;
        }
        self.read_item(seed).map(Some)
    }

    /// Whether `T` may have a [`Builder`]. It is a constant, so other types get no code for one.
    #[inline(always)]
    fn may_have_builder(&self) -> bool {
        let modules = [
            "std::collections::hash::",
            "alloc::collections::vec_deque::",
            "alloc::collections::binary_heap::",
        ];
        self.is_standard_visitor
            && modules.iter().any(|module| type_name::<T>().starts_with(module))
    }

    /// Reads all items into `collection` if none has been read and `T` has a [`Builder`]. Returns
    /// whether it did.
    fn build_collection<Item>(
        &mut self,
        mut read_item: impl FnMut(&mut Self) -> Result<Item>,
    ) -> Result<bool> {
        let lookup = (self.remaining_count == self.length).then_some(self.decoder.builders);
        let Some(build) = lookup.and_then(Builder::find_function::<T, Item>) else {
            return Ok(false);
        };
        let (count, mut result) = (std::mem::take(&mut self.remaining_count), Ok(()));
        let capacity = count.min(self.decoder.reader.remaining_bytes());
        let mut items =
            (0..count).map_while(|_| read_item(self).map_err(|error| result = Err(error)).ok());
        let (collection, length) = build(capacity, &mut items);
        result?;
        self.collection = Some(collection);
        check_remainder(count - length, count).map(|()| true)
    }

    /// # Safety
    ///
    /// `S` must be `PhantomData<S::Value>`, and `T` must be `Vec<S::Value>`.
    unsafe fn read_vector<'de, S: DeserializeSeed<'de>>(&mut self) -> Result<T> {
        let length = std::mem::take(&mut self.remaining_count);
        let mut vector = Vec::with_capacity(length.min(self.decoder.reader.remaining_bytes()));
        for _ in 0..length {
            // SAFETY: the caller guarantees the type.
            vector.push(self.read_item(unsafe { create_seed::<S>() })?);
        }
        // SAFETY: the caller guarantees the type, and `vector` is not dropped.
        Ok(unsafe { transmute_copy::<Vec<S::Value>, T>(&ManuallyDrop::new(vector)) })
    }
}

/// Whether `S` is the seed of a type's own `Deserialize`.
#[inline(always)]
fn is_plain_seed<'de, S: DeserializeSeed<'de>>() -> bool {
    typeid::of::<S>() == typeid::of::<PhantomData<S::Value>>()
}

/// # Safety
///
/// [`is_plain_seed`] must hold for `S`.
#[inline(always)]
unsafe fn create_seed<'de, S: DeserializeSeed<'de>>() -> S {
    // SAFETY: the caller guarantees the type.
    unsafe { transmute_copy(&PhantomData::<S::Value>) }
}

/// Returns the `len` method of `T`, if `T` is one of the given collections.
macro_rules! find_length {
    ($($collection:ty),*) => {
        None$(.or((typeid::of::<T>() == typeid::of::<$collection>()).then_some(
            // SAFETY: the types are compared above.
            (|value| unsafe { &*std::ptr::from_ref(value).cast::<$collection>() }.len())
                as fn(&T) -> usize,
        )))*
    };
}

#[inline]
pub(super) fn check_remainder(remaining_count: usize, length: usize) -> Result {
    if remaining_count == 0 {
        return Ok(());
    }
    Err(StateError::new(format_args!("the new type drops {remaining_count} of {length} items")))
}

impl<'de, const IS_BINARY: bool, T> SeqAccess<'de> for Items<'_, '_, IS_BINARY, T> {
    type Error = StateError;

    #[inline(always)]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        if self.remaining_count == 0 {
            return Ok(None);
        }
        if self.is_standard_visitor
            && typeid::of::<T>() == typeid::of::<Vec<S::Value>>()
            && is_plain_seed::<S>()
        {
            // SAFETY: the types are compared above. A decoded value borrows nothing.
            self.collection = Some(unsafe { self.read_vector::<S>() }?);
            return Ok(None);
        }
        if self.may_have_builder()
            && is_plain_seed::<S>()
            // SAFETY: the seed's type is checked above.
            && self.build_collection(|items| items.read_item(unsafe { create_seed::<S>() }))?
        {
            return Ok(None);
        }
        if self.is_standard_visitor {
            self.get_length = find_length!(BTreeSet<S::Value>, HashSet<S::Value>);
        }
        self.read_next_item(seed)
    }

    fn size_hint(&self) -> Option<usize> {
        let is_vector =
            self.is_standard_visitor && type_name::<T>().starts_with("alloc::vec::Vec<");
        // The visitor's own collection stays empty.
        Some(if is_vector || self.may_have_builder() { 0 } else { self.remaining_count })
    }
}

impl<'de, T> MapAccess<'de> for Items<'_, '_, false, T> {
    type Error = StateError;

    #[inline]
    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        self.read_next_item(seed)
    }

    #[inline]
    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        self.decoder.read_value(seed)
    }

    #[inline]
    fn next_entry_seed<K: DeserializeSeed<'de>, V: DeserializeSeed<'de>>(
        &mut self,
        key_seed: K,
        value_seed: V,
    ) -> Result<Option<(K::Value, V::Value)>> {
        let read_entry = |items: &mut Self| {
            // SAFETY: it is called only after the types of the seeds are checked.
            let (key_seed, value_seed) = unsafe { (create_seed::<K>(), create_seed::<V>()) };
            Ok((items.read_item(key_seed)?, items.read_item(value_seed)?))
        };
        if self.may_have_builder()
            && is_plain_seed::<K>()
            && is_plain_seed::<V>()
            && self.build_collection(read_entry)?
        {
            return Ok(None);
        }
        if self.is_standard_visitor {
            self.get_length =
                find_length!(BTreeMap<K::Value, V::Value>, HashMap<K::Value, V::Value>);
        }
        let Some(key) = self.read_next_item(key_seed)? else { return Ok(None) };
        Ok(Some((key, self.read_item(value_seed)?)))
    }

    fn size_hint(&self) -> Option<usize> {
        SeqAccess::size_hint(self)
    }
}

struct TwoPasses {
    length: usize,
    value_count: usize,
    start_offset: usize,
    /// Present in the second pass.
    end_offset: Option<usize>,
    /// That of the item at the decoder's offset.
    index: usize,
}

impl TwoPasses {
    fn seek_next_item(&mut self, decoder: &mut Decoder) -> Result {
        loop {
            if self.index == self.length {
                (self.end_offset, self.index) = (Some(decoder.reader.get_offset()), 0);
                decoder.reader.seek(self.start_offset);
            }
            let is_in_second_pass = SECOND_PASS_INDEXES.contains(&(self.index % TREE_PERIOD));
            self.index += 1;
            if is_in_second_pass == self.end_offset.is_some() {
                return Ok(());
            }
            decoder.skip_values(self.value_count)?;
        }
    }
}
