//! What a task returns to Python. Tasks build it without the interpreter, which they never enter.

use pyo3::prelude::*;
use pyo3::sync::PyOnceLock;
use pyo3::types::{PyBytes, PyDict, PyInt, PyList, PyString, PyTuple};
use pyo3::{IntoPyObjectExt, intern};
use veract_protocol::{Bytes, Controller, Hash, MessageId, ProcessId, PublicKey};

use crate::failure::Failure;
use crate::thread_exit::run_without_collector;

type Conversion = dyn FnOnce(Python<'_>) -> PyResult<Py<PyAny>> + Send;

pub enum Value {
    None,
    Bool(bool),
    Integer(u64),
    /// An integer of any size, in decimal.
    Digits(String),
    Float(f64),
    Text(String),
    Bytes(Bytes),
    List(Vec<Value>),
    Dictionary(Vec<(String, Value)>),
    /// The name of a class of `veract.records`, and its fields in order.
    Record(&'static str, Vec<Value>),
    Exception(Failure),
    Object(Box<Conversion>),
}

/// Builds a [`Value::Record`].
macro_rules! record {
    ($class:ident($($field:expr),* $(,)?)) => {
        $crate::value::Value::Record(stringify!($class), vec![$($field.into()),*])
    };
}
pub(crate) use record;

impl Value {
    pub fn from_object(object: impl for<'py> IntoPyObject<'py> + Send + 'static) -> Self {
        Self::Object(Box::new(|py| object.into_py_any(py)))
    }

    /// Returns the JSON form of `value`.
    pub fn from_serde(value: impl serde::Serialize) -> Self {
        serde_json::json!(value).into()
    }

    pub fn into_python(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        run_without_collector(py, || self.convert_value(py))
    }

    /// Returns the number of values in this one, itself included.
    pub fn count_values(&self) -> usize {
        1 + match self {
            Self::List(items) | Self::Record(_, items) => {
                items.iter().map(Self::count_values).sum()
            }
            Self::Dictionary(members) => members.iter().map(|(_, item)| item.count_values()).sum(),
            _ => 0,
        }
    }

    fn convert_value(self, py: Python<'_>) -> PyResult<Bound<'_, PyAny>> {
        let convert_items = |items: Vec<Self>| {
            items.into_iter().map(|item| item.convert_value(py)).collect::<PyResult<Vec<_>>>()
        };
        match self {
            Self::None => Ok(py.None().into_bound(py)),
            Self::Bool(value) => value.into_bound_py_any(py),
            Self::Integer(value) => value.into_bound_py_any(py),
            Self::Digits(digits) => py.get_type::<PyInt>().call1((digits,)),
            Self::Float(value) => value.into_bound_py_any(py),
            Self::Text(text) => text.into_bound_py_any(py),
            Self::Bytes(bytes) => Ok(PyBytes::new(py, &bytes).into_any()),
            Self::List(items) => Ok(PyList::new(py, convert_items(items)?)?.into_any()),
            Self::Dictionary(members) => {
                let dictionary = PyDict::new(py);
                for (name, value) in members {
                    dictionary.set_item(name, value.convert_value(py)?)?;
                }
                Ok(dictionary.into_any())
            }
            Self::Record(class_name, fields) => build_record(py, class_name, fields),
            Self::Exception(failure) => failure.into_exception(py),
            Self::Object(convert) => Ok(convert(py)?.into_bound(py)),
        }
    }
}

/// Fills a record without its `__init__`, which is bytecode. See [`crate::thread_exit`].
fn build_record<'py>(
    py: Python<'py>,
    class_name: &str,
    fields: Vec<Value>,
) -> PyResult<Bound<'py, PyAny>> {
    static RECORDS: PyOnceLock<Py<PyModule>> = PyOnceLock::new();
    let records = RECORDS.get_or_try_init(py, || py.import("veract.records").map(Bound::unbind))?;
    let class = records.bind(py).getattr(class_name)?;
    let names = class.getattr(intern!(py, "__match_args__"))?.cast_into::<PyTuple>()?;
    assert_eq!(names.len(), fields.len(), "field count of {class_name}");
    let record = class.call_method1(intern!(py, "__new__"), (&class,))?;
    for (name, field) in names.iter().zip(fields) {
        record.setattr(name.cast_into::<PyString>()?, field.convert_value(py)?)?;
    }
    Ok(record)
}

macro_rules! define_conversions {
    ($($source:ty),+ => $convert:expr) => {$(
        impl From<$source> for Value {
            fn from(value: $source) -> Self {
                $convert(value)
            }
        }
    )+};
}

define_conversions!(bool => Value::Bool);
define_conversions!(u64 => Value::Integer);
define_conversions!(usize => |count| Value::Integer(count as u64));
define_conversions!(String => Value::Text);
define_conversions!(Bytes => Value::Bytes);
define_conversions!(Failure => Value::Exception);
define_conversions!(Controller, Hash, MessageId, ProcessId, PublicKey => |id| Value::Text(format!("{id}")));

impl<T: Into<Self>> From<Option<T>> for Value {
    fn from(value: Option<T>) -> Self {
        value.map_or(Self::None, Into::into)
    }
}

impl<T: Into<Self>> FromIterator<T> for Value {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        Self::List(items.into_iter().map(Into::into).collect())
    }
}

impl From<serde_json::Value> for Value {
    fn from(value: serde_json::Value) -> Self {
        use serde_json::Value as Json;
        match value {
            Json::Null => Self::None,
            Json::Bool(value) => Self::Bool(value),
            Json::Number(number) => match number.as_f64().filter(|_| number.is_f64()) {
                Some(value) => Self::Float(value),
                None => {
                    number.as_u64().map_or_else(|| Self::Digits(number.to_string()), Self::Integer)
                }
            },
            Json::String(text) => Self::Text(text),
            Json::Array(items) => items.into_iter().collect(),
            Json::Object(members) => Self::Dictionary(
                members.into_iter().map(|(name, value)| (name, value.into())).collect(),
            ),
        }
    }
}
