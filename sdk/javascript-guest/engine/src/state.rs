//! Native functions for upgrades: the stream of primitive values, and reflection. `runtime/graph.js`
//! defines the values above these tags.
//!
//! In every unsafe block, the callee accesses only live ranges and values.

use alloc::vec;

use rquickjs_sys::{JS_GetClassID, JS_TAG_BOOL, JS_TAG_INT, JS_TAG_NULL, JS_TAG_UNDEFINED};
use sha2::{Digest, Sha256};

use crate::host::NativeFunction;
use crate::internals::{count_dense_elements, list_properties, list_variables};
use crate::value::{Global, Result, Value, get_context};

const UNDEFINED_TAG: u8 = 0;
const NULL_TAG: u8 = 1;
const FALSE_TAG: u8 = 2;
const TRUE_TAG: u8 = 3;
const INTEGER_TAG: u8 = 4;
const FLOAT_TAG: u8 = 5;
const STRING_TAG: u8 = 6;
const BYTES_TAG: u8 = 7;

#[link(wasm_import_module = "veract")]
unsafe extern "C" {
    fn write_state(pointer: *const u8, length: usize);
    fn read_state_size(size: *mut usize);
    fn read_state(offset: usize, pointer: *mut u8, length: usize);
}

/// If present, it receives the stream instead of the host.
static DIGEST: Global<Option<Sha256>> = Global::new(None);
static READ_OFFSET: Global<usize> = Global::new(0);

fn write_bytes(bytes: &[u8]) {
    DIGEST.with(|digest| match digest {
        Some(digest) => digest.update(bytes),
        None => unsafe { write_state(bytes.as_ptr(), bytes.len()) },
    });
}

fn write_tagged(tag: u8, bytes: &[u8]) {
    let mut buffer = [tag; 9];
    buffer[1..=bytes.len()].copy_from_slice(bytes);
    write_bytes(&buffer[..=bytes.len()]);
}

fn write_sized(tag: u8, bytes: &[u8]) {
    write_tagged(tag, &bytes.len().to_le_bytes());
    write_bytes(bytes);
}

/// Returns false, and writes nothing, for a BigInt, a symbol or an object.
fn write_primitive(value: &Value) -> Result<bool> {
    match (value.get_tag(), value.as_number()) {
        (JS_TAG_UNDEFINED, _) => write_bytes(&[UNDEFINED_TAG]),
        (JS_TAG_NULL, _) => write_bytes(&[NULL_TAG]),
        (JS_TAG_BOOL, _) => write_bytes(&[if value.is_true() { TRUE_TAG } else { FALSE_TAG }]),
        (JS_TAG_INT, Some(number)) => write_tagged(INTEGER_TAG, &(number as i32).to_le_bytes()),
        (_, Some(number)) => write_tagged(FLOAT_TAG, &number.to_le_bytes()),
        _ if value.is_string() => value.with_text(|bytes| write_sized(STRING_TAG, bytes))?,
        _ => return Ok(false),
    }
    Ok(true)
}

fn read_into(pointer: *mut u8, length: usize) {
    READ_OFFSET.with(|offset| {
        unsafe { read_state(*offset, pointer, length) };
        *offset += length;
    });
}

fn read_array<const LENGTH: usize>() -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    read_into(bytes.as_mut_ptr(), LENGTH);
    bytes
}

/// Reads a primitive or bytes, or calls `read_tagged` with any other tag.
fn read_value(read_tagged: &Value) -> Result {
    match read_array() {
        [UNDEFINED_TAG] => Ok(Value::UNDEFINED),
        [NULL_TAG] => Ok(Value::NULL),
        [tag @ (FALSE_TAG | TRUE_TAG)] => Ok(Value::from_bool(tag == TRUE_TAG)),
        [INTEGER_TAG] => Ok(Value::from_number(i32::from_le_bytes(read_array()).into())),
        [FLOAT_TAG] => Ok(Value::from_number(f64::from_le_bytes(read_array()))),
        [tag @ (STRING_TAG | BYTES_TAG)] => {
            let mut bytes = vec![0; usize::from_le_bytes(read_array())];
            read_into(bytes.as_mut_ptr(), bytes.len());
            if tag == STRING_TAG { Value::from_text(&bytes) } else { Value::from_bytes(&bytes) }
        }
        [tag] => read_tagged.call(&[Value::from_number(tag.into())]),
    }
}

fn check_object(value: &Value) -> Result<rquickjs_sys::JSValue> {
    if value.is_object() {
        Ok(value.as_raw())
    } else {
        Err(value.throw_mismatch("value", "an object"))
    }
}

pub const FUNCTIONS: &[NativeFunction] = &[
    (c"writePrimitive", 1, |arguments| write_primitive(&arguments[0]).map(Value::from_bool)),
    (c"writeTag", 1, |arguments| {
        write_bytes(&[arguments[0].to_unsigned("tag")?]);
        Ok(Value::UNDEFINED)
    }),
    (c"writeBytes", 1, |arguments| {
        arguments[0].with_data("bytes", |bytes| write_sized(BYTES_TAG, bytes))?;
        Ok(Value::UNDEFINED)
    }),
    (c"writeRawState", 1, |arguments| {
        arguments[0].with_data("the exported state", write_bytes)?;
        Ok(Value::UNDEFINED)
    }),
    (c"computeStreamDigest", 1, |arguments| {
        DIGEST.with(|digest| *digest = Some(Sha256::new()));
        let result = arguments[0].call(&[]);
        let digest = DIGEST.with(Option::take).unwrap_or_default().finalize();
        result.and_then(|_| Value::from_hex_of(&digest))
    }),
    (c"readValue", 1, |arguments| read_value(&arguments[0])),
    (c"readRawState", 2, |arguments| {
        let [offset, length] =
            [arguments[0].to_unsigned("offset")?, arguments[1].to_unsigned("length")?];
        READ_OFFSET.with(|current| *current = offset);
        Value::build_bytes(length, |pointer| read_into(pointer, length))
    }),
    (c"getStateSize", 0, |_| {
        let mut size = 0;
        unsafe { read_state_size(&mut size) };
        Ok(Value::from_number(size as f64))
    }),
    (c"getClassId", 1, |arguments| {
        Ok(Value::from_number(unsafe { JS_GetClassID(arguments[0].as_raw()) }.into()))
    }),
    (c"listProperties", 1, |arguments| {
        Value::from_raw(unsafe { list_properties(get_context(), check_object(&arguments[0])?) })
    }),
    (c"countDenseElements", 1, |arguments| {
        Ok(Value::from_number(unsafe { count_dense_elements(check_object(&arguments[0])?) }.into()))
    }),
    (c"listVariables", 0, |_| Value::from_raw(unsafe { list_variables(get_context()) })),
];
