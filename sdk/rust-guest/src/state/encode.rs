//! Serializes a state.

use std::any::TypeId;

use serde::ser::{self, Serialize};

use super::*;
use crate::StateWriter;

pub(crate) fn encode_value(writer: &mut StateWriter, value: &impl Serialize) -> Result {
    Encoder { writer, some_offset: 0, some_count: 0, has_version_mark: false }.write_value(value)
}

struct Encoder<'a> {
    writer: &'a mut StateWriter,
    /// `some_count` nested `Some` values start at `some_offset` of the output.
    some_offset: u64,
    some_count: u32,
    has_version_mark: bool,
}

impl<'a> Encoder<'a> {
    #[inline(always)]
    fn write_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
        let bytes = if typeid::of::<T>() == TypeId::of::<Vec<u8>>() {
            // SAFETY: `T` is `Vec<u8>`, which has no lifetime that the comparison could ignore.
            unsafe { &*std::ptr::from_ref(value).cast::<Vec<u8>>() }
        } else if typeid::of::<T>() == TypeId::of::<&Vec<u8>>() {
            // SAFETY: `T` is `&Vec<u8>`, as for the items of a collection, and it outlives `value`.
            unsafe { *std::ptr::from_ref(value).cast::<&Vec<u8>>() }
        } else {
            return value.serialize(self);
        };
        if bytes.len() < MIN_BYTE_VECTOR_LENGTH {
            return bytes.serialize(self);
        }
        self.write_marked(BINARY_32, (bytes.len() as u32).to_be_bytes());
        self.writer.append_bytes(bytes);
        Ok(())
    }

    #[inline(always)]
    fn write_marked<const LENGTH: usize>(&mut self, marker: u8, bytes: [u8; LENGTH]) {
        self.writer.append_marked(marker, bytes);
    }

    /// `fixed_marker` holds a `length` below 16 itself.
    #[inline]
    fn write_length(&mut self, [fixed_marker, marker_16, marker_32]: [u8; 3], length: usize) {
        match length {
            0..0x1_0000 if !self.has_version_mark => {
                self.has_version_mark = true;
                self.write_marked(marker_32, (length as u32).to_be_bytes())
            }
            0..16 => self.write_marked(fixed_marker | length as u8, []),
            16..0x1_0000 => self.write_marked(marker_16, (length as u16).to_be_bytes()),
            _ => self.write_marked(marker_32, (length as u32).to_be_bytes()),
        }
    }

    #[inline]
    fn write_sized(&mut self, [marker_8, marker_16, marker_32]: [u8; 3], bytes: &[u8]) {
        match bytes.len() {
            length @ 0..0x100 => self.write_marked(marker_8, [length as u8]),
            length @ 0x100..0x1_0000 => self.write_marked(marker_16, (length as u16).to_be_bytes()),
            length => self.write_marked(marker_32, (length as u32).to_be_bytes()),
        }
        self.writer.append_bytes(bytes);
    }

    #[inline]
    fn write_string(&mut self, text: &str) {
        if text.len() < 32 {
            self.write_marked(FIXED_STRING | text.len() as u8, []);
            self.writer.append_bytes(text.as_bytes());
        } else {
            self.write_sized([STRING_8, STRING_16, STRING_32], text.as_bytes());
        }
    }

    /// Without its top bit, a 128-bit integer has the same value in both types.
    fn write_wide_integer(&mut self, extension: u8, bits: u128) -> Result {
        match bits >> 127 {
            0 => self.write_marked(BINARY_8, [16]),
            _ => self.write_marked(EXTENSION_16_BYTES, [extension]),
        }
        self.writer.append_bytes(&bits.to_be_bytes());
        Ok(())
    }

    fn write_variant_name(&mut self, variant: &str) -> &mut Self {
        self.write_marked(FIXED_MAP | 1, []);
        self.write_string(variant);
        self
    }

    #[inline]
    fn open_collection(&mut self, markers: [u8; 3], length: Option<usize>) -> Collection<'_, 'a> {
        let length = match length {
            Some(length) => {
                self.write_length(markers, length);
                Length::Declared(length)
            }
            None => Length::ReservedAt(self.writer.reserve_length(markers[2])),
        };
        Collection { encoder: self, length, item_count: 0 }
    }
}

const ARRAY_MARKERS: [u8; 3] = [FIXED_ARRAY, ARRAY_16, ARRAY_32];
const MAP_MARKERS: [u8; 3] = [FIXED_MAP, MAP_16, MAP_32];

macro_rules! widen_integers {
    ($wide_method:ident: $($method:ident $narrow:ty),*) => {$(
        #[inline]
        fn $method(self, value: $narrow) -> Result {
            self.$wide_method(value.into())
        }
    )*};
}

impl<'b, 'a> ser::Serializer for &'b mut Encoder<'a> {
    type Ok = ();
    type Error = StateError;
    type SerializeSeq = Collection<'b, 'a>;
    type SerializeTuple = Collection<'b, 'a>;
    type SerializeTupleStruct = Collection<'b, 'a>;
    type SerializeTupleVariant = Collection<'b, 'a>;
    type SerializeMap = Collection<'b, 'a>;
    type SerializeStruct = Collection<'b, 'a>;
    type SerializeStructVariant = Collection<'b, 'a>;

    widen_integers!(serialize_u64: serialize_u16 u16, serialize_u32 u32);
    widen_integers!(serialize_i64: serialize_i8 i8, serialize_i16 i16, serialize_i32 i32);

    fn is_human_readable(&self) -> bool {
        false
    }

    fn serialize_bool(self, value: bool) -> Result {
        self.write_marked(if value { TRUE } else { FALSE }, []);
        Ok(())
    }

    #[inline(always)]
    fn serialize_u8(self, value: u8) -> Result {
        match value {
            0..0x80 => self.write_marked(value, []),
            _ => self.write_marked(UNSIGNED_8, [value]),
        }
        Ok(())
    }

    fn serialize_u64(self, value: u64) -> Result {
        match value {
            0..0x100 => return self.serialize_u8(value as u8),
            0x100..0x1_0000 => self.write_marked(UNSIGNED_16, (value as u16).to_be_bytes()),
            0x1_0000..0x1_0000_0000 => self.write_marked(UNSIGNED_32, (value as u32).to_be_bytes()),
            _ => self.write_marked(UNSIGNED_64, value.to_be_bytes()),
        }
        Ok(())
    }

    fn serialize_i64(self, value: i64) -> Result {
        match value {
            0.. => return self.serialize_u64(value as u64),
            -0x20..0 => self.write_marked(value as u8, []),
            -0x80..-0x20 => self.write_marked(SIGNED_8, [value as u8]),
            -0x8000..-0x80 => self.write_marked(SIGNED_16, (value as i16).to_be_bytes()),
            -0x8000_0000..-0x8000 => self.write_marked(SIGNED_32, (value as i32).to_be_bytes()),
            _ => self.write_marked(SIGNED_64, value.to_be_bytes()),
        }
        Ok(())
    }

    fn serialize_u128(self, value: u128) -> Result {
        self.write_wide_integer(U128_EXTENSION, value)
    }

    fn serialize_i128(self, value: i128) -> Result {
        self.write_wide_integer(I128_EXTENSION, value as u128)
    }

    fn serialize_f32(self, value: f32) -> Result {
        self.write_marked(FLOAT_32, value.to_be_bytes());
        Ok(())
    }

    fn serialize_f64(self, value: f64) -> Result {
        self.write_marked(FLOAT_64, value.to_be_bytes());
        Ok(())
    }

    fn serialize_char(self, value: char) -> Result {
        self.serialize_str(value.encode_utf8(&mut [0; 4]))
    }

    fn serialize_str(self, value: &str) -> Result {
        self.write_string(value);
        Ok(())
    }

    fn serialize_bytes(self, value: &[u8]) -> Result {
        self.write_sized([BINARY_8, BINARY_16, BINARY_32], value);
        Ok(())
    }

    fn serialize_none(self) -> Result {
        self.serialize_unit()
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result {
        let offset = self.writer.count_bytes();
        self.some_count = if offset == self.some_offset { self.some_count + 1 } else { 1 };
        self.some_offset = offset;
        self.write_value(value)
    }

    fn serialize_unit(self) -> Result {
        if self.writer.count_bytes() == self.some_offset {
            (0..self.some_count).for_each(|_| self.write_marked(SOME, []));
        }
        self.write_marked(NIL, []);
        Ok(())
    }

    fn serialize_unit_struct(self, _name: &'static str) -> Result {
        self.write_marked(FIXED_ARRAY, []);
        Ok(())
    }

    fn serialize_unit_variant(self, _: &'static str, _: u32, variant: &'static str) -> Result {
        self.serialize_str(variant)
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &'static str, value: &T) -> Result {
        self.write_value(value)
    }

    fn serialize_newtype_variant<T: Serialize + ?Sized>(
        self,
        _name: &'static str,
        _index: u32,
        variant: &'static str,
        value: &T,
    ) -> Result {
        let result = self.write_variant_name(variant).write_value(value);
        result.map_err(|error| error.add_parent(variant))
    }

    #[inline]
    fn serialize_seq(self, length: Option<usize>) -> Result<Collection<'b, 'a>> {
        Ok(self.open_collection(ARRAY_MARKERS, length))
    }

    #[inline]
    fn serialize_tuple(self, length: usize) -> Result<Collection<'b, 'a>> {
        self.serialize_seq(Some(length))
    }

    fn serialize_tuple_struct(self, _: &'static str, length: usize) -> Result<Collection<'b, 'a>> {
        self.serialize_seq(Some(length))
    }

    fn serialize_tuple_variant(
        self,
        _name: &'static str,
        _index: u32,
        variant: &'static str,
        length: usize,
    ) -> Result<Collection<'b, 'a>> {
        self.write_variant_name(variant).serialize_seq(Some(length))
    }

    #[inline]
    fn serialize_map(self, length: Option<usize>) -> Result<Collection<'b, 'a>> {
        Ok(self.open_collection(MAP_MARKERS, length))
    }

    #[inline]
    fn serialize_struct(self, _name: &'static str, length: usize) -> Result<Collection<'b, 'a>> {
        self.serialize_map(Some(length))
    }

    fn serialize_struct_variant(
        self,
        _name: &'static str,
        _index: u32,
        variant: &'static str,
        length: usize,
    ) -> Result<Collection<'b, 'a>> {
        self.write_variant_name(variant).serialize_map(Some(length))
    }
}

enum Length {
    Declared(usize),
    /// The value of [`StateWriter::reserve_length`].
    ReservedAt(usize),
}

struct Collection<'b, 'a> {
    encoder: &'b mut Encoder<'a>,
    length: Length,
    item_count: usize,
}

impl Collection<'_, '_> {
    #[inline(always)]
    fn write_item<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
        self.item_count += 1;
        self.encoder.write_value(value)
    }

    #[inline]
    fn close(self) -> Result {
        let Self { encoder, length, item_count } = self;
        match length {
            Length::Declared(length) if length == item_count => {}
            Length::Declared(length) => {
                let cause =
                    format_args!("a collection declared {length} items, and has {item_count}");
                return Err(StateError::new(cause));
            }
            Length::ReservedAt(index) => encoder.writer.fill_length(index, item_count as u32),
        }
        Ok(())
    }
}

macro_rules! implement_collection {
    ($interface:ident { $($methods:tt)* }) => {
        impl ser::$interface for Collection<'_, '_> {
            type Ok = ();
            type Error = StateError;

            $($methods)*

            #[inline]
            fn end(self) -> Result {
                self.close()
            }
        }
    };
    (items: $($interface:ident $method:ident),*) => {$(
        implement_collection!($interface {
            #[inline(always)]
            fn $method<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
                self.write_item(value)
            }
        });
    )*};
    (fields: $($interface:ident),*) => {$(
        implement_collection!($interface {
            #[inline]
            fn serialize_field<T: Serialize + ?Sized>(
                &mut self,
                name: &'static str,
                value: &T,
            ) -> Result {
                self.encoder.write_string(name);
                self.write_item(value).map_err(|error| error.add_parent(name))
            }
        });
    )*};
}

implement_collection!(items: SerializeSeq serialize_element, SerializeTuple serialize_element);
implement_collection!(
    items: SerializeTupleStruct serialize_field, SerializeTupleVariant serialize_field
);
implement_collection!(fields: SerializeStruct, SerializeStructVariant);
implement_collection!(SerializeMap {
    fn serialize_key<T: Serialize + ?Sized>(&mut self, key: &T) -> Result {
        self.write_item(key)
    }

    fn serialize_value<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
        self.encoder.write_value(value)
    }
});
