//! Detects the option types whose `None` is ambiguous in plain MessagePack, such as `Option<Option<u8>>`.

use std::any::type_name;
use std::fmt::{self, Display};

use serde::de::{self, Visitor};

/// Whether `visitor` is Serde's for an option whose `Some` value can be encoded as nil.
#[inline]
pub(super) fn is_nested_option<'de, V: Visitor<'de>>(visitor: &V) -> bool {
    let names = ["serde::de::impls::OptionVisitor<", "serde_core::de::impls::OptionVisitor<"];
    size_of::<V>() == 0
        && names.iter().any(|name| type_name::<V>().starts_with(name))
        // SAFETY: that visitor holds only a `PhantomData`, so a copy shares nothing with it.
        && unsafe { std::ptr::read(visitor) }.visit_some(NilDecoder).is_ok()
}

/// Decodes only the values that the encoder writes as nil.
struct NilDecoder;

impl<'de> de::Deserializer<'de> for NilDecoder {
    type Error = NotNilError;

    serde::forward_to_deserialize_any! {
        bool i8 i16 i32 i64 i128 u8 u16 u32 u64 u128 f32 f64 char str string bytes byte_buf
        unit_struct seq tuple tuple_struct map struct enum identifier ignored_any
    }

    fn deserialize_any<V: Visitor<'de>>(self, _visitor: V) -> Result<V::Value, NotNilError> {
        Err(NotNilError)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, NotNilError> {
        visitor.visit_none()
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, NotNilError> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(
        self,
        _name: &str,
        visitor: V,
    ) -> Result<V::Value, NotNilError> {
        visitor.visit_newtype_struct(self)
    }
}

/// It has no text, because the memory may be full.
#[derive(Debug)]
struct NotNilError;

impl Display for NotNilError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("the type has no value that is encoded as nil")
    }
}

impl std::error::Error for NotNilError {}

impl de::Error for NotNilError {
    fn custom<T: Display>(_cause: T) -> Self {
        Self
    }
}
