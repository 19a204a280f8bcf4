//! The bytes of a message.

use std::{fmt, io, ops::Deref};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

/// With its length and tag, an inline payload takes 80 bytes.
const MAX_INLINE_BYTES: usize = 78;

/// Immutable bytes that are cheap to clone, encoded like `Vec<u8>`.
///
/// About ten nodes decode each message. A short payload is stored inline, so it costs them no
/// allocation and, unlike a view, keeps no frame in memory (journal/decisions/cpu-per-message.md).
#[derive(Clone)]
pub struct Payload(Storage);

#[derive(Clone)]
enum Storage {
    Inline { length: u8, bytes: [u8; MAX_INLINE_BYTES] },
    Shared(Bytes),
}

impl Payload {
    pub fn copy_from_slice(source: &[u8]) -> Self {
        let mut bytes = [0; MAX_INLINE_BYTES];
        let Some(prefix) = bytes.get_mut(..source.len()) else {
            return Self(Storage::Shared(Bytes::copy_from_slice(source)));
        };
        prefix.copy_from_slice(source);
        Self(Storage::Inline { length: source.len() as u8, bytes })
    }

    /// Copies `view` if it fits inline. Otherwise shares `buffer`, of which it is a part.
    #[inline]
    pub(crate) fn from_view(buffer: &Bytes, view: &[u8]) -> Self {
        match view.len() <= MAX_INLINE_BYTES {
            true => Self::copy_from_slice(view),
            false => Self(Storage::Shared(buffer.slice_ref(view))),
        }
    }

    #[inline]
    pub(crate) fn read_bytes(reader: &mut impl io::Read, length: u32) -> io::Result<Self> {
        let mut bytes = [0; MAX_INLINE_BYTES];
        let Some(prefix) = bytes.get_mut(..length as usize) else {
            // Borsh bounds what a false length can allocate.
            let length_bytes = length.to_le_bytes();
            let mut reader = io::Read::chain(&length_bytes[..], reader);
            return Bytes::deserialize_reader(&mut reader).map(Self::from);
        };
        reader.read_exact(prefix).map_err(|error| match error.kind() {
            // Like Borsh: the store tells damage from other failures by this kind.
            io::ErrorKind::UnexpectedEof => io::Error::new(
                io::ErrorKind::InvalidData,
                format!("payload of {length} bytes is truncated"),
            ),
            _ => error,
        })?;
        Ok(Self(Storage::Inline { length: length as u8, bytes }))
    }
}

impl Default for Payload {
    fn default() -> Self {
        Self::copy_from_slice(&[])
    }
}

impl Deref for Payload {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        match &self.0 {
            Storage::Inline { length, bytes } => &bytes[..usize::from(*length)],
            Storage::Shared(bytes) => bytes,
        }
    }
}

impl AsRef<[u8]> for Payload {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl<T: Into<Bytes>> From<T> for Payload {
    fn from(bytes: T) -> Self {
        Self(Storage::Shared(bytes.into()))
    }
}

impl<T: AsRef<[u8]> + ?Sized> PartialEq<T> for Payload {
    fn eq(&self, other: &T) -> bool {
        **self == *other.as_ref()
    }
}

impl Eq for Payload {}

impl fmt::Debug for Payload {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "b\"{}\"", self.escape_ascii())
    }
}

impl BorshSerialize for Payload {
    #[inline]
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        (**self).serialize(writer)
    }
}

impl BorshDeserialize for Payload {
    #[inline]
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let length = u32::deserialize_reader(reader)?;
        Self::read_bytes(reader, length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn encoding_equals_that_of_a_vector_on_both_sides_of_the_inline_limit() {
        for length in 0..=2 * MAX_INLINE_BYTES as u8 {
            let bytes: Vec<u8> = (0..length).collect();
            let encoded = encode(&bytes);
            assert_eq!(encode(&Payload::copy_from_slice(&bytes)), encoded);
            assert_eq!(decode::<Payload>(&encoded), Ok(Payload::from(bytes)));
            let error = Payload::try_from_slice(&encoded[..encoded.len() - 1]).unwrap_err();
            assert_eq!(error.kind(), io::ErrorKind::InvalidData);
        }
    }
}
