//! Numbers, lists and back references of the compact encoding.

use std::{collections::hash_map::Entry, hash::Hash, io};

use borsh::BorshSerialize;
use foldhash::HashMap;

/// Appends the canonical encoding of `value`.
pub fn write_value<T: BorshSerialize>(output: &mut Vec<u8>, value: &T) {
    value.serialize(output).expect("writing to a vector cannot fail");
}

/// Appends `number` as LEB128.
pub fn write_number(output: &mut Vec<u8>, number: u64) {
    leb128::write::unsigned(output, number).expect("writing to a vector cannot fail");
}

#[inline]
pub fn read_number<T: TryFrom<u64>>(input: &mut impl io::Read) -> io::Result<T> {
    let number = leb128::read::unsigned(input).map_err(|error| match error {
        leb128::read::Error::IoError(error) if error.kind() != io::ErrorKind::UnexpectedEof => {
            error
        }
        _ => create_data_error("a number is truncated or exceeds 64 bits".to_owned()),
    })?;
    T::try_from(number).map_err(|_| {
        create_data_error(format!("number {number} exceeds {}", std::any::type_name::<T>()))
    })
}

/// Has the kind of Borsh's errors, by which the store tells damage from other failures.
#[cold]
pub fn create_data_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}

/// Reads `count` items. It allocates once if each has at least `typical_min_bytes`, and a false
/// `count` allocates no more than the rest of `input` could fill.
#[inline]
pub fn read_list<T>(
    input: &mut &[u8],
    count: usize,
    typical_min_bytes: usize,
    mut read_item: impl FnMut(&mut &[u8]) -> io::Result<T>,
) -> io::Result<Vec<T>> {
    let mut items = Vec::with_capacity(count.min(input.len() / typical_min_bytes));
    for _ in 0..count {
        items.push(read_item(input)?);
    }
    Ok(items)
}

/// Writes a value once per block: as 0 and the value, and later as its ordinal from 1.
pub struct ReferenceWriter<T>(HashMap<T, u64>);

impl<T> Default for ReferenceWriter<T> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}

impl<T: Copy + Eq + Hash> ReferenceWriter<T> {
    pub fn write_reference(
        &mut self,
        output: &mut Vec<u8>,
        value: T,
        write_literal: impl FnOnce(&mut Vec<u8>, &T),
    ) {
        let next_ordinal = self.0.len() as u64 + 1;
        match self.0.entry(value) {
            Entry::Occupied(entry) => write_number(output, *entry.get()),
            Entry::Vacant(entry) => {
                entry.insert(next_ordinal);
                output.push(0);
                write_literal(output, &value);
            }
        }
    }
}

/// Reads what a [`ReferenceWriter`] wrote.
pub struct ReferenceReader<T>(smallvec::SmallVec<[T; 16]>);

impl<T> Default for ReferenceReader<T> {
    fn default() -> Self {
        Self(smallvec::SmallVec::new())
    }
}

impl<T: Copy> ReferenceReader<T> {
    #[inline]
    pub fn read_reference(
        &mut self,
        input: &mut &[u8],
        read_literal: impl FnOnce(&mut &[u8]) -> io::Result<T>,
    ) -> io::Result<T> {
        let Some(index) = read_number::<usize>(input)?.checked_sub(1) else {
            return read_literal(input).inspect(|value| self.0.push(*value));
        };
        self.0.get(index).copied().ok_or_else(|| {
            create_data_error(format!("reference to value {} of {}", index + 1, self.0.len()))
        })
    }
}
