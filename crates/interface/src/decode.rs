//! Postcard to JSON.

use serde_json::{Map, Value};

use crate::types::{IntegerType, Type};
use crate::{InterfaceError, Result};

/// Some types take no bytes, so a payload's size alone does not bound that of its JSON.
const BASE_VALUE_COUNT: usize = 1_024;
const VALUE_COUNT_PER_BYTE: usize = 8;
const MAX_VALUE_COUNT: usize = 1 << 20;

pub(crate) fn decode_payload(value_type: &Type, payload: &[u8]) -> Result<Value> {
    let value_limit =
        (BASE_VALUE_COUNT + VALUE_COUNT_PER_BYTE * payload.len()).min(MAX_VALUE_COUNT);
    let mut decoder = Decoder { bytes: payload, value_count: 0, value_limit };
    let value = decoder.read_value(value_type)?;
    match decoder.bytes.len() {
        0 => Ok(value),
        count => Err(InterfaceError::new(format!("{count} bytes follow the value"))),
    }
}

struct Decoder<'a> {
    bytes: &'a [u8],
    value_count: usize,
    value_limit: usize,
}

impl<'a> Decoder<'a> {
    fn count_value(&mut self) -> Result<()> {
        self.value_count += 1;
        if self.value_count > self.value_limit {
            return Err(InterfaceError::new(format!(
                "the payload has more than {} values",
                self.value_limit
            )));
        }
        Ok(())
    }

    fn read_value(&mut self, value_type: &Type) -> Result<Value> {
        self.count_value()?;
        Ok(match value_type {
            Type::Unit => Value::Null,
            Type::Bool => self.read_flag()?.into(),
            Type::F32 => convert_float(f32::from_le_bytes(self.read_array()?).into())?,
            Type::F64 => convert_float(f64::from_le_bytes(self.read_array()?))?,
            Type::Char => Some(self.read_string()?)
                .filter(|text| text.chars().count() == 1)
                .ok_or_else(|| InterfaceError::new("the string is not one character"))?
                .into(),
            Type::String => self.read_string()?.into(),
            Type::Bytes => hex::encode(self.read_sized()?).into(),
            Type::FixedBytes(length) => hex::encode(self.read_bytes(*length as usize)?).into(),
            Type::Option(inner) => {
                if self.read_flag()? {
                    self.read_value(inner)?
                } else {
                    Value::Null
                }
            }
            Type::List(item_type) | Type::Set(item_type) => {
                let count = self.read_length()?;
                self.read_items(std::iter::repeat_n(&**item_type, count))?
            }
            Type::Map(pair) => {
                let count = self.read_length()?;
                let read_pair = |index| {
                    self.count_value()?;
                    self.read_items(pair.iter()).map_err(|error| error.within(index))
                };
                (0..count).map(read_pair).collect::<Result<_>>()?
            }
            Type::Tuple(types) => self.read_items(types.iter())?,
            Type::Struct(fields) => self.read_members(fields)?,
            Type::Enum(variants) => {
                let index = self.read_length()?;
                match variants.get(index) {
                    Some((name, Type::Unit)) => name.clone().into(),
                    Some(variant) => self.read_members(std::slice::from_ref(variant))?,
                    None => {
                        return Err(InterfaceError::new(format!(
                            "variant index {index} is unknown"
                        )));
                    }
                }
            }
            integer => {
                self.read_integer(integer.as_integer().expect("the other types are above"))?
            }
        })
    }

    fn read_items<'t>(&mut self, types: impl Iterator<Item = &'t Type>) -> Result<Value> {
        let read_item =
            |(index, item_type)| self.read_value(item_type).map_err(|error| error.within(index));
        types.enumerate().map(read_item).collect()
    }

    fn read_members(&mut self, members: &[(String, Type)]) -> Result<Value> {
        let mut object = Map::new();
        for (name, member_type) in members {
            object.insert(
                name.clone(),
                self.read_value(member_type).map_err(|error| error.within(name))?,
            );
        }
        Ok(object.into())
    }

    /// Integers above 32 bits are strings, because many JSON parsers round them.
    fn read_integer(&mut self, integer_type: IntegerType) -> Result<Value> {
        if integer_type.bit_count == 8 {
            let [byte] = self.read_array()?;
            return Ok(if integer_type.is_signed { (byte as i8).into() } else { byte.into() });
        }
        let bits = self.read_varint(integer_type)?;
        let signed = (bits >> 1) as i128 ^ -((bits & 1) as i128);
        Ok(match (integer_type.bit_count <= 32, integer_type.is_signed) {
            (true, true) => (signed as i32).into(),
            (true, false) => (bits as u32).into(),
            (false, true) => signed.to_string().into(),
            (false, false) => bits.to_string().into(),
        })
    }

    fn read_varint(&mut self, integer_type: IntegerType) -> Result<u128> {
        let mut bits = 0;
        for shift in (0..integer_type.bit_count).step_by(7) {
            let [byte] = self.read_array()?;
            let part = u128::from(byte & 0x7f);
            bits |= part << shift;
            if byte < 0x80 && part.leading_zeros() >= shift && integer_type.contains(bits) {
                return Ok(bits);
            } else if byte < 0x80 {
                break;
            }
        }
        Err(InterfaceError::new(format!("the integer exceeds {integer_type}")))
    }

    fn read_length(&mut self) -> Result<usize> {
        Ok(self.read_varint(IntegerType::LENGTH)? as usize)
    }

    fn read_flag(&mut self) -> Result<bool> {
        match self.read_array()? {
            [byte @ 0..=1] => Ok(byte == 1),
            [byte] => Err(InterfaceError::new(format!("found the byte {byte}, expected 0 or 1"))),
        }
    }

    fn read_string(&mut self) -> Result<&'a str> {
        str::from_utf8(self.read_sized()?)
            .map_err(|_| InterfaceError::new("the string is not UTF-8"))
    }

    fn read_sized(&mut self) -> Result<&'a [u8]> {
        let length = self.read_length()?;
        self.read_bytes(length)
    }

    fn read_array<const LENGTH: usize>(&mut self) -> Result<[u8; LENGTH]> {
        Ok(self.read_bytes(LENGTH)?.try_into().expect("the slice has that length"))
    }

    fn read_bytes(&mut self, length: usize) -> Result<&'a [u8]> {
        self.bytes.split_off(..length).ok_or_else(|| InterfaceError::new("the payload ends here"))
    }
}

fn convert_float(number: f64) -> Result<Value> {
    number
        .is_finite()
        .then(|| number.into())
        .ok_or_else(|| InterfaceError::new("the number is not finite"))
}
