//! Deserializes a state, and fails where the new type cannot hold a value of the old one.

use std::any::{TypeId, type_name};
use std::marker::PhantomData;
use std::mem::{ManuallyDrop, transmute_copy};

use serde::de::value::StrDeserializer;
use serde::de::{self, DeserializeOwned, DeserializeSeed, Visitor};

use super::builder::BuilderLookup;
use super::items::{Items, check_remainder};
use super::nested_option::is_nested_option;
use super::*;
use crate::StateReader;

type Names = &'static [&'static str];

pub(super) fn decode_value<T: DeserializeOwned + Lossless>(
    reader: &mut StateReader,
    allows_exemptions: bool,
) -> Result<T> {
    Decoder { reader, builders: T::find_builder, allows_exemptions }.read_value(PhantomData)
}

/// The start of a value, without the contents of a string or collection.
#[derive(Clone, Copy)]
enum Header {
    Nil,
    Some,
    Bool(bool),
    Unsigned(u64),
    Signed(i64),
    F32(f32),
    F64(f64),
    /// The type of an extension of 16 bytes.
    Extension(u8),
    String(usize),
    Binary(usize),
    /// `bin 32`.
    ByteVector(usize),
    Array(usize),
    Map(usize),
}

pub(super) struct Decoder<'a> {
    pub reader: &'a mut StateReader,
    pub builders: BuilderLookup,
    allows_exemptions: bool,
}

#[cold]
fn build_truncation_error() -> StateError {
    StateError::new("the exported state is shorter than expected")
}

impl Decoder<'_> {
    #[inline(always)]
    pub fn read_value<'de, S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        if typeid::of::<S>() != TypeId::of::<PhantomData<Vec<u8>>>() {
            return seed.deserialize(self);
        }
        let bytes = ManuallyDrop::new(self.read_byte_vector()?);
        // SAFETY: the `Value` of `PhantomData<Vec<u8>>` is `Vec<u8>`, and `bytes` is not dropped.
        Ok(unsafe { transmute_copy::<Vec<u8>, S::Value>(&bytes) })
    }

    /// Refuses `construct`, which [`Lossless`] admits only in a field that is marked as unchecked.
    fn require_exemption(&self, construct: &str) -> Result {
        if self.allows_exemptions {
            return Ok(());
        }
        Err(StateError::new(format_args!(
            "{construct} can lose a value without an error; use `read_value`, and read the \
             field as another type or mark it `#[lossless(unchecked)]`"
        )))
    }

    fn read_byte_vector(&mut self) -> Result<Vec<u8>> {
        match self.read_header()? {
            Header::String(length) | Header::Binary(length) | Header::ByteVector(length) => {
                self.read_bytes(length)
            }
            Header::Array(length) => {
                let mut bytes = Vec::with_capacity(length.min(self.reader.remaining_bytes()));
                for _ in 0..length {
                    bytes.push(de::Deserialize::deserialize(&mut *self)?);
                }
                Ok(bytes)
            }
            _ => Err(StateError::new("invalid type: expected a sequence of bytes")),
        }
    }

    #[inline(always)]
    pub fn read_array<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH]> {
        self.reader.take_array().ok_or_else(build_truncation_error)
    }

    fn read_bytes(&mut self, length: usize) -> Result<Vec<u8>> {
        self.reader.take_vector(length).ok_or_else(build_truncation_error)
    }

    #[inline(always)]
    fn peek_marker(&mut self) -> Result<u8> {
        self.reader.peek_bytes(1).map(|bytes| bytes[0]).ok_or_else(build_truncation_error)
    }

    /// Reads the 32-bit length of an array or map, which is the version mark if it fits in 16 bits.
    fn read_wide_length(&mut self) -> Result<usize> {
        let length = u32::from_be_bytes(self.read_array()?);
        self.reader.is_none_exact |= u16::try_from(length).is_ok();
        Ok(length as usize)
    }

    fn read_header(&mut self) -> Result<Header> {
        macro_rules! read_number {
            ($number:ty) => {
                <$number>::from_be_bytes(self.read_array()?) as _
            };
        }
        let [marker] = self.read_array()?;
        Ok(match marker {
            0..FIXED_MAP => Header::Unsigned(marker.into()),
            FIXED_MAP..FIXED_ARRAY => Header::Map((marker - FIXED_MAP).into()),
            FIXED_ARRAY..FIXED_STRING => Header::Array((marker - FIXED_ARRAY).into()),
            FIXED_STRING..NIL => Header::String((marker - FIXED_STRING).into()),
            NIL => Header::Nil,
            SOME => Header::Some,
            FALSE | TRUE => Header::Bool(marker == TRUE),
            BINARY_8 => Header::Binary(read_number!(u8)),
            BINARY_16 => Header::Binary(read_number!(u16)),
            BINARY_32 => Header::ByteVector(read_number!(u32)),
            FLOAT_32 => Header::F32(read_number!(f32)),
            FLOAT_64 => Header::F64(read_number!(f64)),
            UNSIGNED_8 => Header::Unsigned(read_number!(u8)),
            UNSIGNED_16 => Header::Unsigned(read_number!(u16)),
            UNSIGNED_32 => Header::Unsigned(read_number!(u32)),
            UNSIGNED_64 => Header::Unsigned(read_number!(u64)),
            SIGNED_8 => Header::Signed(read_number!(i8)),
            SIGNED_16 => Header::Signed(read_number!(i16)),
            SIGNED_32 => Header::Signed(read_number!(i32)),
            SIGNED_64 => Header::Signed(read_number!(i64)),
            EXTENSION_16_BYTES => Header::Extension(read_number!(u8)),
            STRING_8 => Header::String(read_number!(u8)),
            STRING_16 => Header::String(read_number!(u16)),
            STRING_32 => Header::String(read_number!(u32)),
            ARRAY_16 => Header::Array(read_number!(u16)),
            ARRAY_32 => Header::Array(self.read_wide_length()?),
            MAP_16 => Header::Map(read_number!(u16)),
            MAP_32 => Header::Map(self.read_wide_length()?),
            0xe0.. => Header::Signed((marker as i8).into()),
            _ => return Err(StateError::new(format_args!("marker {marker:#04x} is unknown"))),
        })
    }

    #[inline]
    fn visit_value<'de, V: Visitor<'de>>(
        &mut self,
        header: Header,
        visitor: V,
    ) -> Result<V::Value> {
        match header {
            Header::Nil => visitor.visit_unit(),
            Header::Some => visitor.visit_some(self),
            Header::Bool(value) => visitor.visit_bool(value),
            Header::Unsigned(value) => visitor.visit_u64(value),
            Header::Signed(value) => visitor.visit_i64(value),
            Header::F32(value) => visitor.visit_f32(value),
            Header::F64(value) => visitor.visit_f64(value),
            Header::Extension(I128_EXTENSION) => {
                visitor.visit_i128(i128::from_be_bytes(self.read_array()?))
            }
            Header::Extension(U128_EXTENSION) => {
                visitor.visit_u128(u128::from_be_bytes(self.read_array()?))
            }
            Header::Extension(kind) => {
                Err(StateError::new(format_args!("extension type {kind} is unknown")))
            }
            Header::String(length) => visitor.visit_string(
                String::from_utf8(self.read_bytes(length)?).map_err(StateError::new)?,
            ),
            Header::Binary(length) => visitor.visit_byte_buf(self.read_bytes(length)?),
            Header::ByteVector(length) => self.visit_items::<true, _>(length, visitor),
            Header::Array(length) => self.visit_items::<false, _>(length, visitor),
            Header::Map(length) => {
                let mut items = Items::<false, _>::new::<V>(self, length, 2);
                let value = visitor.visit_map(&mut items)?;
                items.finish(value)
            }
        }
    }

    #[inline]
    fn visit_items<'de, const IS_BINARY: bool, V: Visitor<'de>>(
        &mut self,
        length: usize,
        visitor: V,
    ) -> Result<V::Value> {
        let mut items = Items::<IS_BINARY, _>::new::<V>(self, length, 1);
        let value = visitor.visit_seq(&mut items)?;
        items.finish(value)
    }

    pub fn skip_values(&mut self, mut count: usize) -> Result {
        while count > 0 {
            let (byte_count, child_count) = match self.read_header()? {
                Header::Some => (0, 1),
                Header::Extension(_) => (16, 0),
                Header::String(length) | Header::Binary(length) | Header::ByteVector(length) => {
                    (length, 0)
                }
                Header::Array(length) => (0, length),
                Header::Map(length) => (0, length.saturating_mul(2)),
                _ => (0, 0),
            };
            count = (count - 1).saturating_add(child_count);
            if byte_count > self.reader.remaining_bytes() {
                return Err(build_truncation_error());
            } else if byte_count > 0 {
                self.reader.seek(self.reader.get_offset() + byte_count);
            }
        }
        Ok(())
    }

    /// Reads the name of a field or variant, and returns its index in `names`. The search starts at
    /// `first_index`, since fields usually keep their order.
    fn read_name(&mut self, kind: &str, names: Names, first_index: usize) -> Result<usize> {
        let Header::String(length) = self.read_header()? else {
            return Err(StateError::new(format_args!(
                "invalid type: expected the name of a {kind}"
            )));
        };
        let name = self.reader.peek_bytes(length).ok_or_else(build_truncation_error)?;
        let mut indexes = (first_index..names.len()).chain(0..first_index.min(names.len()));
        let Some(index) = indexes.find(|index| names[*index].as_bytes() == name) else {
            return Err(StateError::new(format_args!(
                "unknown {kind} `{}`, whose value would be lost; the new type has {names:?}",
                String::from_utf8_lossy(name)
            )));
        };
        self.reader.skip_peeked(length);
        Ok(index)
    }

    /// Returns the number that follows as an `f64`, if that and `is_exact` keep its value.
    fn read_float(&mut self, type_name: &str, is_exact: fn(f64) -> bool) -> Result<f64> {
        let convert = |integer: i128| (integer as f64, integer as f64 as i128 == integer);
        let (value, is_converted_exactly) = match self.read_header()? {
            Header::F32(value) => (value.into(), true),
            Header::F64(value) => (value, true),
            Header::Unsigned(value) => convert(value.into()),
            Header::Signed(value) => convert(value.into()),
            _ => return Err(StateError::new(format_args!("invalid type: expected {type_name}"))),
        };
        if is_converted_exactly && is_exact(value) {
            return Ok(value);
        }
        Err(StateError::new(format_args!("{type_name} cannot hold a number near {value} exactly")))
    }
}

macro_rules! decode_integers {
    ($($method:ident),*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
            match self.read_header()? {
                Header::Unsigned(value) => visitor.visit_u64(value),
                Header::Binary(16) => {
                    let value = u128::from_be_bytes(self.read_array()?);
                    match u64::try_from(value) {
                        Ok(value) => visitor.visit_u64(value),
                        Err(_) => visitor.visit_u128(value),
                    }
                }
                header => self.visit_value(header, visitor),
            }
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Decoder<'_> {
    type Error = StateError;

    serde::forward_to_deserialize_any!(bool char str string unit map identifier);
    decode_integers!(deserialize_u16, deserialize_u32, deserialize_u64, deserialize_u128);
    decode_integers!(deserialize_i8, deserialize_i16, deserialize_i32, deserialize_i64);

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        // Serde buffers such a value, and converts it without this decoder's checks.
        let modules = ["serde::private::de::content::", "serde::__private::de::content::"];
        if modules.iter().any(|module| type_name::<V>().starts_with(module)) {
            self.require_exemption("`untagged`, `tag` or `flatten`")?;
        }
        let header = self.read_header()?;
        self.visit_value(header, visitor)
    }

    fn deserialize_ignored_any<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.skip_values(1)?;
        visitor.visit_unit()
    }

    /// Ids and keys are arrays of bytes, so this is most of many states.
    #[inline(always)]
    fn deserialize_u8<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.reader.peek_bytes(2) {
            Some(&[value @ 0..FIXED_MAP, _]) => {
                self.reader.skip_peeked(1);
                visitor.visit_u8(value)
            }
            Some(&[UNSIGNED_8, value]) => {
                self.reader.skip_peeked(2);
                visitor.visit_u8(value)
            }
            _ => self.deserialize_any(visitor),
        }
    }

    fn deserialize_i128<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.read_header()? {
            Header::Binary(16) => visitor.visit_i128(i128::from_be_bytes(self.read_array()?)),
            header => self.visit_value(header, visitor),
        }
    }

    fn deserialize_f32<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        // A conversion to `f64` and back would change the bits of a NaN.
        if self.peek_marker()? == FLOAT_32 {
            return self.deserialize_any(visitor);
        }
        let is_exact = |value: f64| value.is_nan() || f64::from(value as f32) == value;
        visitor.visit_f32(self.read_float("f32", is_exact)? as f32)
    }

    fn deserialize_f64<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_f64(self.read_float("f64", |_| true)?)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_byte_buf(self.read_byte_vector()?)
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let marker = self.peek_marker()?;
        if marker == NIL && !self.reader.is_none_exact && is_nested_option(&visitor) {
            return Err(StateError::new(
                "an earlier SDK may have exported `Some(None)` or `Some(())` as this `None`; \
                 call `accept_ambiguous_none` on the reader to take it as `None`",
            ));
        }
        self.reader.skip_peeked(matches!(marker, NIL | SOME).into());
        if marker == NIL { visitor.visit_none() } else { visitor.visit_some(self) }
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        match self.read_header()? {
            Header::Array(0) => visitor.visit_unit(),
            header => self.visit_value(header, visitor),
        }
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        visitor.visit_newtype_struct(self)
    }

    #[inline]
    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        match self.read_header()? {
            Header::Array(length) => self.visit_items::<false, _>(length, visitor),
            Header::Binary(length) | Header::ByteVector(length) => {
                self.visit_items::<true, _>(length, visitor)
            }
            header => self.visit_value(header, visitor),
        }
    }

    #[inline]
    fn deserialize_tuple<V: Visitor<'de>>(self, _length: usize, visitor: V) -> Result<V::Value> {
        self.deserialize_seq(visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        _name: &str,
        _length: usize,
        visitor: V,
    ) -> Result<V::Value> {
        self.deserialize_seq(visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        name: &str,
        names: Names,
        visitor: V,
    ) -> Result<V::Value> {
        if type_name::<V>().starts_with("serde") && name == "RangeInclusive" {
            self.require_exemption("a `RangeInclusive`")?;
        }
        let length = match self.read_header()? {
            Header::Map(length) => length,
            header => return self.visit_value(header, visitor),
        };
        let mut fields = Fields { decoder: self, names, next_index: 0, remaining_count: length };
        let value = visitor.visit_map(&mut fields)?;
        check_remainder(fields.remaining_count, length).map(|()| value)
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        _name: &str,
        names: Names,
        visitor: V,
    ) -> Result<V::Value> {
        let has_content = self.peek_marker()? == FIXED_MAP | 1;
        self.reader.skip_peeked(has_content.into());
        let index = self.read_name("variant", names, 0)?;
        let name = names[index];
        if names[index + 1..].contains(&name) {
            return Err(StateError::new(format_args!("two variants have the name `{name}`")));
        }
        let result = match has_content {
            true => visitor.visit_enum(Variant { decoder: self, name }),
            false => visitor.visit_enum(StrDeserializer::new(name)),
        };
        result.map_err(|error| error.add_parent(name))
    }
}

/// The fields of a struct. One that `names` lacks is an error.
struct Fields<'b, 'a> {
    decoder: &'b mut Decoder<'a>,
    names: Names,
    /// One more than the index of the last field that was read.
    next_index: usize,
    remaining_count: usize,
}

impl<'de> de::MapAccess<'de> for Fields<'_, '_> {
    type Error = StateError;

    #[inline]
    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        if self.remaining_count == 0 {
            return Ok(None);
        }
        self.remaining_count -= 1;
        let index = self.decoder.read_name("field", self.names, self.next_index)?;
        self.next_index = index + 1;
        seed.deserialize(StrDeserializer::new(self.names[index])).map(Some)
    }

    #[inline]
    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        let result = self.decoder.read_value(seed);
        result.map_err(|error| error.add_parent(self.names[self.next_index - 1]))
    }
}

/// A variant whose content follows.
struct Variant<'b, 'a> {
    decoder: &'b mut Decoder<'a>,
    name: &'static str,
}

impl<'de> de::EnumAccess<'de> for Variant<'_, '_> {
    type Error = StateError;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Self)> {
        Ok((seed.deserialize(StrDeserializer::<StateError>::new(self.name))?, self))
    }
}

impl<'de> de::VariantAccess<'de> for Variant<'_, '_> {
    type Error = StateError;

    fn unit_variant(self) -> Result {
        self.decoder.read_value(PhantomData)
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<S::Value> {
        self.decoder.read_value(seed)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _length: usize, visitor: V) -> Result<V::Value> {
        de::Deserializer::deserialize_seq(self.decoder, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, names: Names, visitor: V) -> Result<V::Value> {
        de::Deserializer::deserialize_struct(self.decoder, "", names, visitor)
    }
}
