//! JSON to postcard.

use std::collections::BTreeSet;
use std::fmt::Display;

use serde_json::Value;

use crate::types::{IntegerType, Type};
use crate::{InterfaceError, Result};

pub(crate) fn encode_value(value_type: &Type, value: &Value, output: &mut Vec<u8>) -> Result<()> {
    let refuse = |expected: &str| build_mismatch(expected, value);
    match value_type {
        Type::Unit => value.as_null().ok_or_else(|| refuse("null"))?,
        Type::Bool => output.push(value.as_bool().ok_or_else(|| refuse("true or false"))?.into()),
        Type::F32 => {
            let number =
                value.as_f64().map(|number| number as f32).filter(|number| number.is_finite());
            output.extend(number.ok_or_else(|| refuse("an f32"))?.to_le_bytes());
        }
        Type::F64 => output.extend(value.as_f64().ok_or_else(|| refuse("an f64"))?.to_le_bytes()),
        Type::String => {
            write_sized(value.as_str().ok_or_else(|| refuse("a string"))?.as_bytes(), output)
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
                encode_value(inner, value, output)?;
            }
        }
        Type::List(item_type) => {
            let items = value.as_array().ok_or_else(|| refuse("an array"))?;
            write_varint(items.len() as u128, output);
            encode_items(std::iter::repeat(&**item_type), items, output)?;
        }
        Type::Tuple(types) => {
            let items = value.as_array().filter(|items| items.len() == types.len());
            let items =
                items.ok_or_else(|| refuse(&format!("an array of {} items", types.len())))?;
            encode_items(types.iter(), items, output)?;
        }
        Type::Struct(fields) => encode_struct(fields, value, output)?,
        Type::Enum(variants) => {
            let found = split_variant(value).and_then(|(name, content)| {
                Some((variants.iter().position(|(candidate, _)| candidate == name)?, content))
            });
            let (index, content) =
                found.ok_or_else(|| refuse(&format!("one of {}", list_names(variants))))?;
            let (name, content_type) = &variants[index];
            write_varint(index as u128, output);
            encode_value(content_type, content, output).map_err(|error| error.within(name))?;
        }
        integer => {
            encode_integer(integer.as_integer().expect("the other types are above"), value, output)?
        }
    }
    Ok(())
}

/// Returns the name and content of `"Name"` or `{"Name": content}`.
pub(crate) fn split_variant(value: &Value) -> Option<(&str, &Value)> {
    match value {
        Value::String(name) => Some((name, &Value::Null)),
        Value::Object(members) if members.len() == 1 => {
            members.iter().next().map(|(name, content)| (&name[..], content))
        }
        _ => None,
    }
}

fn encode_items<'a>(
    types: impl Iterator<Item = &'a Type>,
    items: &[Value],
    output: &mut Vec<u8>,
) -> Result<()> {
    for (index, (item_type, item)) in types.zip(items).enumerate() {
        encode_value(item_type, item, output).map_err(|error| error.within(index))?;
    }
    Ok(())
}

fn encode_struct(fields: &[(String, Type)], value: &Value, output: &mut Vec<u8>) -> Result<()> {
    let members = value.as_object();
    let members = members
        .ok_or_else(|| build_mismatch(format!("an object with {}", list_names(fields)), value))?;
    let names: BTreeSet<_> = fields.iter().map(|(name, _)| name).collect();
    if let Some(name) = members.keys().find(|name| !names.contains(name)) {
        return Err(InterfaceError::new(format!(
            "unknown field {name:?}, expected {}",
            list_names(fields)
        )));
    }
    for (name, field_type) in fields {
        let result = match members.get(name) {
            None if !matches!(field_type, Type::Option(_)) => {
                Err(InterfaceError::new("the field is missing"))
            }
            member => encode_value(field_type, member.unwrap_or(&Value::Null), output),
        };
        result.map_err(|error| error.within(name))?;
    }
    Ok(())
}

fn encode_integer(integer_type: IntegerType, value: &Value, output: &mut Vec<u8>) -> Result<()> {
    // A number with a fraction or an exponent, which includes any above 64 bits, does not parse.
    let text = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
    let bits = match integer_type.is_signed {
        _ if text.starts_with('+') => None,
        true => text.parse::<i128>().ok().map(|number| ((number << 1) ^ (number >> 127)) as u128),
        false => text.parse::<u128>().ok(),
    };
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

fn parse_hex(value: &Value) -> Option<Vec<u8>> {
    hex::decode(value.as_str()?).ok()
}

fn list_names(members: &[(String, Type)]) -> String {
    members.iter().map(|(name, _)| &name[..]).collect::<Vec<_>>().join(", ")
}

fn build_mismatch(expected: impl Display, value: &Value) -> InterfaceError {
    InterfaceError::new(format!("found {:.80}, expected {expected}", value.to_string()))
}
