//! The canonical encoding (Borsh) and the hexadecimal text form of fixed-size values.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Error, Result, limits::MAX_BATCH_ITEMS};

/// Returns the canonical encoding of `value`.
pub fn encode<T: BorshSerialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(get_encoded_size(value));
    value.serialize(&mut bytes).expect("writing to a vector cannot fail");
    bytes
}

/// Returns the length of the canonical encoding of `value`.
pub fn get_encoded_size<T: BorshSerialize + ?Sized>(value: &T) -> usize {
    borsh::object_length(value).expect("collection lengths fit in 32 bits")
}

/// Decodes exactly one value; trailing bytes are an error.
pub fn decode<T: BorshDeserialize>(bytes: &[u8]) -> Result<T> {
    borsh::from_slice(bytes).map_err(|error| Error::Malformed(error.to_string()))
}

/// Decodes a `Vec<T>` like Borsh, but allocates once for up to `MAX_BATCH_ITEMS` items.
pub(crate) fn deserialize_batch<T: BorshDeserialize, R: io::Read>(
    reader: &mut R,
) -> io::Result<Vec<T>> {
    let item_count = u32::deserialize_reader(reader)? as usize;
    let mut items = Vec::with_capacity(item_count.min(MAX_BATCH_ITEMS));
    for _ in 0..item_count {
        items.push(T::deserialize_reader(reader)?);
    }
    Ok(items)
}

/// Defines a byte array type whose text and serde form is lowercase hexadecimal.
macro_rules! define_byte_array {
    ($(#[$attribute:meta])* $name:ident, $length:literal, $description:literal) => {
        $(#[$attribute])*
        #[derive(
            Clone, Copy, PartialEq, Eq, PartialOrd, Ord,
            borsh::BorshSerialize, borsh::BorshDeserialize,
        )]
        pub struct $name(pub [u8; $length]);

        impl std::hash::Hash for $name {
            /// Writes words, which hashers process inline, unlike a slice.
            #[inline]
            fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
                let (words, remainder) = self.0.as_chunks();
                words.iter().for_each(|word| state.write_u64(u64::from_le_bytes(*word)));
                remainder.iter().for_each(|byte| state.write_u8(*byte));
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                let mut digits = [0; 2 * $length];
                hex::encode_to_slice(self.0, &mut digits).expect("two digits fit each byte");
                formatter.pad(str::from_utf8(&digits).expect("hexadecimal digits are ASCII"))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, formatter)
            }
        }

        impl std::str::FromStr for $name {
            type Err = crate::Error;

            fn from_str(text: &str) -> crate::Result<Self> {
                let mut bytes = [0; $length];
                hex::decode_to_slice(text.trim(), &mut bytes).map_err(|error| {
                    crate::Error::Malformed(format!(
                        "{} must be {} hexadecimal digits: {error}", $description, 2 * $length
                    ))
                })?;
                Ok(Self(bytes))
            }
        }

        impl serde::Serialize for $name {
            fn serialize<S: serde::Serializer>(&self, serializer: S) -> std::result::Result<S::Ok, S::Error> {
                serializer.collect_str(self)
            }
        }

        impl<'de> serde::Deserialize<'de> for $name {
            fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> std::result::Result<Self, D::Error> {
                let text = <String as serde::Deserialize>::deserialize(deserializer)?;
                text.parse().map_err(serde::de::Error::custom)
            }
        }
    };
}
pub(crate) use define_byte_array;
