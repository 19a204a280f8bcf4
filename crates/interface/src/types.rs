//! The types of a description, and their limits.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{InterfaceError, Result};

const MAX_DEPTH: usize = 32;
const MAX_NAME_BYTES: usize = 64;

/// The part of Serde's data model that matters to the postcard encoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Type {
    Unit,
    Bool,
    U8,
    U16,
    U32,
    U64,
    U128,
    I8,
    I16,
    I32,
    I64,
    I128,
    F32,
    F64,
    Char,
    String,
    Bytes,
    FixedBytes(u32),
    Option(Box<Type>),
    List(Box<Type>),
    /// A list whose items differ.
    Set(Box<Type>),
    /// A list of pairs whose keys differ.
    Map(Box<[Type; 2]>),
    Tuple(Vec<Type>),
    Struct(Vec<(String, Type)>),
    Enum(Vec<(String, Type)>),
}

#[derive(Clone, Copy)]
pub(crate) struct IntegerType {
    pub bit_count: u32,
    pub is_signed: bool,
}

impl IntegerType {
    pub const LENGTH: Self = Self { bit_count: 32, is_signed: false };

    /// Whether `bits`, which are in zigzag form if the type is signed, are in its range.
    pub fn contains(self, bits: u128) -> bool {
        bits.checked_shr(self.bit_count).unwrap_or(0) == 0
    }
}

impl std::fmt::Display for IntegerType {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}{}", if self.is_signed { 'i' } else { 'u' }, self.bit_count)
    }
}

impl Type {
    pub(crate) fn as_integer(&self) -> Option<IntegerType> {
        use Type::*;
        let bit_count = match self {
            U8 | I8 => 8,
            U16 | I16 => 16,
            U32 | I32 => 32,
            U64 | I64 => 64,
            U128 | I128 => 128,
            _ => return None,
        };
        Some(IntegerType { bit_count, is_signed: matches!(self, I8 | I16 | I32 | I64 | I128) })
    }

    pub(crate) fn check(&self, depth: usize) -> Result<()> {
        if depth > MAX_DEPTH {
            return Err(InterfaceError::new(format!(
                "types are nested more than {MAX_DEPTH} deep"
            )));
        }
        match self {
            Self::Option(inner) if matches!(**inner, Self::Option(_) | Self::Unit) => Err(
                InterfaceError::new("null would be ambiguous in an option of an option or unit"),
            ),
            Self::Option(inner) | Self::List(inner) | Self::Set(inner) => inner.check(depth + 1),
            Self::Map(pair) => pair.iter().try_for_each(|item| item.check(depth + 2)),
            Self::Tuple(items) => items.iter().try_for_each(|item| item.check(depth + 1)),
            Self::Struct(members) | Self::Enum(members) => {
                check_members(members.iter().map(|(name, member)| (name, member)), depth + 1)
            }
            _ => Ok(()),
        }
    }
}

pub(crate) fn check_members<'a>(
    members: impl Iterator<Item = (&'a String, &'a Type)>,
    depth: usize,
) -> Result<()> {
    let mut names = BTreeSet::new();
    for (name, member) in members {
        if name.len() > MAX_NAME_BYTES {
            return Err(InterfaceError::new(format!(
                "a name has more than {MAX_NAME_BYTES} bytes: {name:?}"
            )));
        }
        if !names.insert(name) {
            return Err(InterfaceError::new(format!("the name {name:?} is repeated")));
        }
        member.check(depth).map_err(|error| error.within(name.escape_debug()))?;
    }
    Ok(())
}
