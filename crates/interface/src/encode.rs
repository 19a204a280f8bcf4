//! JSON to postcard.

use std::collections::{BTreeSet, HashMap};
use std::fmt::Display;

use crate::json::Json;
use crate::number::{parse_f32, parse_f64, parse_integer};
use crate::types::{IntegerType, Type};
use crate::{InterfaceError, Result};

/// The order in which the items of sets and maps are written.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ItemOrder {
    Given,
    /// By their bytes, so that equal values have equal encodings.
    Sorted,
}

pub(crate) fn encode_value(
    value_type: &Type,
    value: Json,
    order: ItemOrder,
    output: &mut Vec<u8>,
) -> Result<()> {
    let refuse = |expected: &str| build_mismatch(expected, value);
    match value_type {
        Type::Unit => value.is_null().then_some(()).ok_or_else(|| refuse("null"))?,
        Type::Bool => {
            output.push(value.parse::<bool>().ok_or_else(|| refuse("true or false"))?.into())
        }
        Type::F32 => {
            let number = parse_f32(value.get_text());
            output.extend(
                number.ok_or_else(|| refuse("a number that an f32 can hold"))?.to_le_bytes(),
            );
        }
        Type::F64 => {
            let number = parse_f64(value.get_text());
            output.extend(
                number.ok_or_else(|| refuse("a number that an f64 can hold"))?.to_le_bytes(),
            );
        }
        Type::Char => {
            let text = value.parse::<String>().filter(|text| text.chars().count() == 1);
            write_sized(text.ok_or_else(|| refuse("one character"))?.as_bytes(), output)
        }
        Type::String => {
            let text = value.parse::<String>();
            write_sized(text.ok_or_else(|| refuse("a string of valid Unicode"))?.as_bytes(), output)
        }
        Type::Bytes => {
            write_sized(&parse_hex(value).ok_or_else(|| refuse("hexadecimal bytes"))?, output)
        }
        Type::FixedBytes(length) => {
            let bytes = parse_hex(value).filter(|bytes| bytes.len() == *length as usize);
            output.extend(bytes.ok_or_else(|| refuse(&format!("{length} hexadecimal bytes")))?);
        }
        Type::Option(inner) => {
            output.push((!value.is_null()).into());
            if !value.is_null() {
                encode_value(inner, value, order, output)?;
            }
        }
        Type::List(item_type) => {
            encode_list(value, ItemOrder::Given, output, |_, item, output| {
                encode_value(item_type, item, order, output)
            })?
        }
        Type::Set(item_type) => {
            let mut keys = UniqueKeys::default();
            encode_list(value, order, output, |index, item, output| {
                keys.encode_key(index, item_type, item, order, output)
            })?
        }
        Type::Map(pair) => {
            let mut keys = UniqueKeys::default();
            encode_list(value, order, output, |index, item, output| {
                let items = split_tuple(item, 2)?;
                keys.encode_key(index, &pair[0], items[0], order, output)
                    .map_err(|error| error.within(0))?;
                encode_value(&pair[1], items[1], order, output).map_err(|error| error.within(1))
            })?
        }
        Type::Tuple(types) => {
            for (index, item) in split_tuple(value, types.len())?.into_iter().enumerate() {
                encode_value(&types[index], item, order, output)
                    .map_err(|error| error.within(index))?;
            }
        }
        Type::Struct(fields) => encode_struct(fields, value, order, output)?,
        Type::Enum(variants) => {
            let found = split_variant(value).and_then(|(name, content)| {
                Some((variants.iter().position(|(candidate, _)| *candidate == name)?, content))
            });
            let (index, content) =
                found.ok_or_else(|| refuse(&format!("one of {}", list_names(variants))))?;
            let (name, content_type) = &variants[index];
            write_varint(index as u128, output);
            encode_value(content_type, content, order, output)
                .map_err(|error| error.within(name))?;
        }
        integer => {
            encode_integer(integer.as_integer().expect("the other types are above"), value, output)?
        }
    }
    Ok(())
}

/// The index of each encoded key of a map or set. A guest would keep only one of two equal keys.
#[derive(Default)]
struct UniqueKeys(HashMap<Vec<u8>, usize>);

impl UniqueKeys {
    fn encode_key(
        &mut self,
        index: usize,
        key_type: &Type,
        key: Json,
        order: ItemOrder,
        output: &mut Vec<u8>,
    ) -> Result<()> {
        let start = output.len();
        encode_value(key_type, key, order, output)?;
        let mut sorted_key = Vec::new();
        match order {
            ItemOrder::Given => encode_value(key_type, key, ItemOrder::Sorted, &mut sorted_key)?,
            ItemOrder::Sorted => sorted_key.extend(&output[start..]),
        }
        match self.0.insert(sorted_key, index) {
            Some(first) => Err(InterfaceError::new(format!("it repeats the key of item {first}"))),
            None => Ok(()),
        }
    }
}

/// Returns the name and content of `"Name"` or `{"Name": content}`.
fn split_variant(value: Json<'_>) -> Option<(String, Json<'_>)> {
    match value.list_members() {
        Some(mut members) => members.pop().filter(|_| members.is_empty()),
        None => Some((value.parse()?, Json::NULL)),
    }
}

fn split_tuple(value: Json<'_>, length: usize) -> Result<Vec<Json<'_>>> {
    let items = value.list_items().filter(|items| items.len() == length);
    items.ok_or_else(|| build_mismatch(format!("an array of {length} items"), value))
}

fn encode_list(
    value: Json,
    order: ItemOrder,
    output: &mut Vec<u8>,
    mut encode_item: impl FnMut(usize, Json, &mut Vec<u8>) -> Result<()>,
) -> Result<()> {
    let items = value.list_items().ok_or_else(|| build_mismatch("an array", value))?;
    write_varint(items.len() as u128, output);
    let (start, mut sorted_items) = (output.len(), Vec::new());
    for (index, item) in items.into_iter().enumerate() {
        encode_item(index, item, output).map_err(|error| error.within(index))?;
        if order == ItemOrder::Sorted {
            sorted_items.push(output.split_off(start));
        }
    }
    sorted_items.sort_unstable();
    output.extend(sorted_items.concat());
    Ok(())
}

fn encode_struct(
    fields: &[(String, Type)],
    value: Json,
    order: ItemOrder,
    output: &mut Vec<u8>,
) -> Result<()> {
    let listed_members = value
        .list_members()
        .filter(|_| value.find_tagged_bytes().is_none())
        .ok_or_else(|| build_mismatch(format!("an object with {}", list_names(fields)), value))?;
    let names: BTreeSet<_> = fields.iter().map(|(name, _)| name).collect();
    let mut members = HashMap::new();
    for (name, member) in &listed_members {
        if !names.contains(name) {
            let expected = list_names(fields);
            return Err(InterfaceError::new(format!(
                "unknown field {name:?}, expected {expected}"
            )));
        }
        if members.insert(name, *member).is_some() {
            return Err(InterfaceError::new(format!("the field {name:?} is repeated")));
        }
    }
    for (name, field_type) in fields {
        let result = match members.get(name) {
            None if !matches!(field_type, Type::Option(_)) => {
                Err(InterfaceError::new("the field is missing"))
            }
            member => encode_value(field_type, *member.unwrap_or(&Json::NULL), order, output),
        };
        result.map_err(|error| error.within(name))?;
    }
    Ok(())
}

fn encode_integer(integer_type: IntegerType, value: Json, output: &mut Vec<u8>) -> Result<()> {
    let bits = parse_integer(value).and_then(|(is_negative, magnitude)| {
        match (integer_type.is_signed, is_negative && magnitude > 0) {
            (true, true) => Some((magnitude - 1).checked_mul(2)? + 1),
            (true, false) => magnitude.checked_mul(2),
            (false, true) => None,
            (false, false) => Some(magnitude),
        }
    });
    let bits = bits.filter(|bits| integer_type.contains(*bits));
    let bits =
        bits.ok_or_else(|| build_mismatch(format!("an integer of type {integer_type}"), value))?;
    match integer_type {
        IntegerType { bit_count: 8, is_signed: false } => output.push(bits as u8),
        IntegerType { bit_count: 8, .. } => {
            output.push((bits >> 1) as u8 ^ (bits as u8 & 1).wrapping_neg())
        }
        _ => write_varint(bits, output),
    }
    Ok(())
}

fn write_varint(mut bits: u128, output: &mut Vec<u8>) {
    while bits >= 0x80 {
        output.push(bits as u8 | 0x80);
        bits >>= 7;
    }
    output.push(bits as u8);
}

fn write_sized(bytes: &[u8], output: &mut Vec<u8>) {
    write_varint(bytes.len() as u128, output);
    output.extend(bytes);
}

fn parse_hex(value: Json) -> Option<Vec<u8>> {
    hex::decode(value.find_tagged_bytes().unwrap_or(value).parse::<String>()?).ok()
}

fn list_names(members: &[(String, Type)]) -> String {
    members.iter().map(|(name, _)| &name[..]).collect::<Vec<_>>().join(", ")
}

fn build_mismatch(expected: impl Display, value: Json) -> InterfaceError {
    InterfaceError::new(match value.find_tagged_bytes() {
        Some(digits) => format!("found the bytes {:.80}, expected {expected}", digits.get_text()),
        None => format!("found {:.80}, expected {expected}", value.get_text()),
    })
}
