//! The encoding of an exported state: MessagePack with field and variant names.
//!
//! Plain MessagePack cannot tell some Rust values apart, so the encoding has three additions. A
//! state that needs none of them is what `rmp_serde::encode::write_named` writes, except for the
//! version mark: the first array or map with a length below 2^16 has a 32-bit length field, which every
//! decoder accepts. Without that mark, a nil may also stand for `Some(None)` or `Some(())`.
//!
//! | Value | Encoding |
//! | --- | --- |
//! | `Some(x)`, where `x` starts with nil or [`SOME`] | [`SOME`], then `x` |
//! | A negative `i128`; a `u128` from 2^127 | A 16-byte extension of that type |
//! | A `Vec<u8>` of at least [`MIN_BYTE_VECTOR_LENGTH`] | `bin 32`, which is copied and not parsed |

mod builder;
mod decode;
mod encode;
mod items;
mod lossless;
mod nested_option;
#[cfg(test)]
mod tests;

use std::fmt::{self, Display};

pub use builder::{Builder, BuilderQuery};
pub use lossless::Lossless;
use serde::{Serialize, de::DeserializeOwned};

use crate::{StateReader, StateWriter};

impl StateWriter {
    /// Writes `value` with field and variant names, so that a later version can add to them.
    pub fn write_value<T: Serialize + Lossless>(&mut self, value: &T) -> crate::Result {
        let () = T::STATE_TYPE_MUST_NOT_BE_RECURSIVE;
        self.serialize(value)
    }

    /// Like [`Self::write_value`], also for a generic recursive type. Serde never tells an encoder of a skipped
    /// field, so only [`Lossless`] can refuse one:
    ///
    /// ```compile_fail,E0277
    /// #[derive(serde::Serialize)]
    /// struct Loan {
    ///     #[serde(skip)]
    ///     debt: u8,
    /// }
    /// let _ = |writer: &mut veract_guest::StateWriter| writer.serialize(&Loan { debt: 7 });
    /// ```
    pub fn serialize(&mut self, value: &(impl Serialize + Lossless)) -> crate::Result {
        Ok(encode::encode_value(self, value)?)
    }
}

impl StateReader {
    /// Reads a value of [`StateWriter::write_value`], and fails if `T` cannot hold all of it. Mark a
    /// new field `#[serde(default)]`. To discard a field, give it the type `serde::de::IgnoredAny`.
    pub fn read_value<T: DeserializeOwned + Lossless>(&mut self) -> crate::Result<T> {
        let () = T::STATE_TYPE_MUST_NOT_BE_RECURSIVE;
        Ok(decode::decode_value(self, true)?)
    }

    /// Like [`Self::read_value`], also for a generic recursive type. Even in an unchecked field, it fails on a value
    /// under `untagged`, `tag` or `flatten`, and on a `RangeInclusive`. A skipped field does not compile:
    ///
    /// ```compile_fail,E0277
    /// #[derive(serde::Deserialize)]
    /// struct Loan {
    ///     #[serde(skip)]
    ///     debt: u8,
    /// }
    /// let _ = |reader: &mut veract_guest::StateReader| reader.deserialize::<Loan>();
    /// ```
    pub fn deserialize<T: DeserializeOwned + Lossless>(&mut self) -> crate::Result<T> {
        Ok(decode::decode_value(self, false)?)
    }

    /// Lets later reads accept the `None` of a type such as `Option<Option<T>>` or `Option<()>` from a
    /// module of an earlier SDK, which may have exported `Some(None)` or `Some(())` as the same byte.
    pub fn accept_ambiguous_none(&mut self) {
        self.is_none_exact = true;
    }
}

const FIXED_MAP: u8 = 0x80;
const FIXED_ARRAY: u8 = 0x90;
const FIXED_STRING: u8 = 0xa0;
const NIL: u8 = 0xc0;
/// MessagePack never uses this byte, so a decoder that lacks it fails.
const SOME: u8 = 0xc1;
const FALSE: u8 = 0xc2;
const TRUE: u8 = 0xc3;
const BINARY_8: u8 = 0xc4;
const BINARY_16: u8 = 0xc5;
const BINARY_32: u8 = 0xc6;
const FLOAT_32: u8 = 0xca;
const FLOAT_64: u8 = 0xcb;
const UNSIGNED_8: u8 = 0xcc;
const UNSIGNED_16: u8 = 0xcd;
const UNSIGNED_32: u8 = 0xce;
const UNSIGNED_64: u8 = 0xcf;
const SIGNED_8: u8 = 0xd0;
const SIGNED_16: u8 = 0xd1;
const SIGNED_32: u8 = 0xd2;
const SIGNED_64: u8 = 0xd3;
const EXTENSION_16_BYTES: u8 = 0xd8;
const STRING_8: u8 = 0xd9;
const STRING_16: u8 = 0xda;
const STRING_32: u8 = 0xdb;
const ARRAY_16: u8 = 0xdc;
const ARRAY_32: u8 = 0xdd;
const MAP_16: u8 = 0xde;
const MAP_32: u8 = 0xdf;

const I128_EXTENSION: u8 = 1;
const U128_EXTENSION: u8 = 2;
const MIN_BYTE_VECTOR_LENGTH: usize = 16;

type Result<T = ()> = std::result::Result<T, StateError>;

/// A value that cannot be carried over. It is boxed, so that a `Result` fits in a register.
#[derive(Debug)]
pub(crate) struct StateError(Box<ErrorDetails>);

#[derive(Debug)]
struct ErrorDetails {
    /// The names of the enclosing fields and variants, the innermost first.
    path: Vec<&'static str>,
    cause: String,
}

impl StateError {
    #[cold]
    fn new(cause: impl Display) -> Self {
        Self(Box::new(ErrorDetails { path: Vec::new(), cause: cause.to_string() }))
    }

    #[cold]
    fn add_parent(mut self, name: &'static str) -> Self {
        self.0.path.push(name);
        self
    }
}

impl Display for StateError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("state")?;
        self.0.path.iter().rev().try_for_each(|name| write!(formatter, ".{name}"))?;
        write!(formatter, ": {}", self.0.cause)
    }
}

impl std::error::Error for StateError {}

impl serde::ser::Error for StateError {
    fn custom<T: Display>(cause: T) -> Self {
        Self::new(cause)
    }
}

impl serde::de::Error for StateError {
    fn custom<T: Display>(cause: T) -> Self {
        Self::new(cause)
    }
}
