//! Interface descriptions, and the Python values of payloads.

use std::sync::Arc;

use pyo3::prelude::*;
use serde_json::Value as Json;
use veract_interface::{Role, Type};

use crate::failure::{Failure, Result};
use crate::input::{Data, Payload};
use crate::value::Value;

#[pyclass(frozen, module = "veract._native")]
pub struct Interface(pub Arc<veract_interface::Interface>);

/// `subject` is the tag of an event, or the query of an answer.
fn parse_role<'a>(name: &str, subject: &'a [u8]) -> Result<Role<'a>> {
    Ok(match name {
        "init" => Role::Init,
        "message" => Role::Message,
        "output" => Role::Output,
        "query" => Role::Query,
        "answer" => Role::Answer(subject),
        "event" => Role::Event(str::from_utf8(subject).map_err(Failure::invalid_input)?),
        _ => {
            return Err(Failure::invalid_input(format!(
                "role is {name:?}, expected init, message, output, query, answer or event"
            )));
        }
    })
}

#[pymethods]
impl Interface {
    fn get_description<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        Value::from_serde(&*self.0).into_python(py)
    }

    fn encode(&self, role: &str, subject: Data, payload: Payload) -> Result<Vec<u8>> {
        Ok(payload.encode(Some(&self.0), parse_role(role, &subject.0)?)?.into())
    }

    fn decode<'py>(
        &self,
        py: Python<'py>,
        role: &str,
        subject: Data,
        payload: Data,
    ) -> PyResult<Bound<'py, PyAny>> {
        decode_payload(&self.0, parse_role(role, &subject.0)?, &payload.0)?.into_python(py)
    }
}

pub fn decode_payload(
    interface: &veract_interface::Interface,
    role: Role,
    payload: &[u8],
) -> Result<Value> {
    let decoded = interface.decode_with_type(role, payload);
    let (value, value_type) = decoded.map_err(Failure::invalid_input)?;
    Ok(convert_json(value, value_type))
}

/// JSON has strings for integers above 32 bits, which Python does not need.
fn convert_json(value: Json, value_type: &Type) -> Value {
    match (value, value_type) {
        (Json::String(digits), Type::U64 | Type::U128 | Type::I64 | Type::I128) => {
            Value::Digits(digits)
        }
        (value, Type::Option(inner)) => convert_json(value, inner),
        (Json::Array(items), Type::List(inner) | Type::Set(inner)) => {
            items.into_iter().map(|item| convert_json(item, inner)).collect()
        }
        (Json::Array(pairs), Type::Map(types)) => {
            let pair_type = Type::Tuple(types.to_vec());
            pairs.into_iter().map(|pair| convert_json(pair, &pair_type)).collect()
        }
        (Json::Array(items), Type::Tuple(types)) => {
            items.into_iter().zip(types).map(|(item, inner)| convert_json(item, inner)).collect()
        }
        (Json::Object(mut members), Type::Struct(types) | Type::Enum(types)) => {
            let convert_member = |(name, inner): &(String, Type)| {
                Some((name.clone(), convert_json(members.remove(name)?, inner)))
            };
            Value::Dictionary(types.iter().filter_map(convert_member).collect())
        }
        (value, _) => value.into(),
    }
}
