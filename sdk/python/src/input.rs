//! Arguments from Python.

use std::fmt::Display;
use std::path::PathBuf;
use std::str::FromStr;

use pyo3::exceptions::PyTypeError;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::{PyString, PyTuple};
use veract_interface::{Interface, JsonText, Role};
use veract_javascript::{Program, build_module, is_source_path};
use veract_protocol::limits::{MAX_MODULE_BYTES, check_limit};
use veract_protocol::{Bytes, Hash};

use crate::failure::{Failure, Result};
use crate::thread_exit::FilePath;

/// An id, key, hash or cursor in its text form.
pub struct Parsed<T>(pub T);

impl<T: FromStr<Err: Display>> FromPyObject<'_, '_> for Parsed<T> {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        let text = object.cast::<PyString>()?;
        Ok(Self(text.to_str()?.parse().map_err(Failure::invalid_input)?))
    }
}

/// `bytes`, or a `str` in UTF-8.
pub struct Data(pub Bytes);

impl FromPyObject<'_, '_> for Data {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        if let Ok(text) = object.cast::<PyString>() {
            return Ok(Self(Bytes::copy_from_slice(text.to_str()?.as_bytes())));
        }
        match object.extract::<PyBackedBytes>() {
            Ok(bytes) => Ok(Self(Bytes::copy_from_slice(&bytes))),
            Err(_) => Err(PyTypeError::new_err(format!(
                "a payload is bytes or str, found {}; json= takes a value that the module's \
                 interface describes",
                object.get_type().name()?
            ))),
        }
    }
}

/// The pair of a payload, and the JSON text that replaces it unless that is `None`.
pub enum Payload {
    Bytes(Bytes),
    Json(JsonText),
}

impl FromPyObject<'_, '_> for Payload {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        Ok(match object.cast::<PyTuple>()?.extract()? {
            (Data(bytes), None) => Self::Bytes(bytes),
            (_, Some(Parsed(text))) => Self::Json(text),
        })
    }
}

impl Payload {
    pub fn is_json(&self) -> bool {
        matches!(self, Self::Json(_))
    }

    pub fn encode(self, interface: Option<&Interface>, role: Role) -> Result<Bytes> {
        match (self, interface) {
            (Self::Bytes(bytes), _) => Ok(bytes),
            (Self::Json(text), Some(interface)) => {
                interface.encode_text(role, &text).map(Bytes::from).map_err(|error| {
                    Failure::invalid_input(format!("json does not match the interface: {error}"))
                })
            }
            (Self::Json(_), None) => Err(Failure::invalid_input(
                "the module has no interface description, so it takes a payload instead of json=; \
                 if it parses JSON text, pass json.dumps(value)",
            )),
        }
    }
}

/// A module's bytes, or its hash, path or `example:NAME`.
pub enum Module {
    Bytes(Bytes),
    Uploaded(Hash),
    File(PathBuf),
}

impl FromPyObject<'_, '_> for Module {
    type Error = PyErr;

    fn extract(object: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        if let Ok(bytes) = object.extract::<PyBackedBytes>() {
            return Ok(Self::Bytes(Bytes::copy_from_slice(&bytes)));
        }
        let FilePath(path) = object.extract()?;
        let text = path.to_str().filter(|_| object.is_instance_of::<PyString>());
        if let Some(name) = text.and_then(|text| text.strip_prefix("example:")) {
            let example = veract_examples::get_module(name).map_err(Failure::invalid_input)?;
            return Ok(Self::Bytes(Bytes::from_static(example.bytes)));
        }
        Ok(text.and_then(|text| text.parse().ok()).map_or(Self::File(path), Self::Uploaded))
    }
}

impl Module {
    pub async fn read_bytes(self, client: &veract_client::Client) -> Result<Bytes> {
        match self {
            Self::Bytes(bytes) => Ok(bytes),
            Self::Uploaded(hash) => {
                if !client.registry().has_module(hash)
                    && !client.get_current_registry().await?.has_module(hash)
                {
                    return Err(Failure::invalid_input(veract_protocol::Error::UnknownModule(
                        hash,
                    )));
                }
                Ok(client.get_blob(hash).await?)
            }
            Self::File(path) => tokio::task::block_in_place(|| read_module_file(&path))
                .map_err(|error| Failure::invalid_input(format!("{}: {error}", path.display()))),
        }
    }
}

fn read_module_file(
    path: &std::path::Path,
) -> std::result::Result<Bytes, Box<dyn std::error::Error>> {
    if is_source_path(path) {
        return Ok(build_module(&Program::read(path)?)?.into());
    }
    check_limit("module size in bytes", path.metadata()?.len(), MAX_MODULE_BYTES as u64)?;
    Ok(std::fs::read(path)?.into())
}
