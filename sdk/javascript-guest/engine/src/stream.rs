//! The byte stream of an upgrade, and the reflection that `runtime/upgrade.js` needs.
//!
//! In every unsafe block, the callee accesses only live ranges and values.

use alloc::vec;
use alloc::vec::Vec;

use rquickjs_sys::JS_GetClassID;
use sha2::{Digest, Sha256};

use crate::host::NativeFunction;
use crate::internals::{list_properties, list_variables};
use crate::value::{Global, Result, Value, get_context};

#[link(wasm_import_module = "veract")]
unsafe extern "C" {
    safe fn accept_unmarked_export();
    fn write_state(pointer: *const u8, length: usize);
    fn read_state_size(size: *mut usize);
    fn read_state(offset: usize, pointer: *mut u8, length: usize);
}

/// If present, it receives the stream instead of the host.
static DIGEST: Global<Option<Sha256>> = Global::new(None);
static READ_OFFSET: Global<usize> = Global::new(0);

pub fn write_bytes(bytes: &[u8]) {
    DIGEST.with(|digest| match digest {
        Some(digest) => digest.update(bytes),
        None => unsafe { write_state(bytes.as_ptr(), bytes.len()) },
    });
}

pub fn write_tagged(tag: u8, bytes: &[u8]) {
    let mut buffer = [tag; 9];
    buffer[1..=bytes.len()].copy_from_slice(bytes);
    write_bytes(&buffer[..=bytes.len()]);
}

pub fn write_sized(tag: u8, bytes: &[u8]) {
    write_tagged(tag, &bytes.len().to_le_bytes());
    write_bytes(bytes);
}

fn read_into(pointer: *mut u8, length: usize) {
    READ_OFFSET.with(|offset| {
        unsafe { read_state(*offset, pointer, length) };
        *offset += length;
    });
}

pub fn read_array<const LENGTH: usize>() -> [u8; LENGTH] {
    let mut bytes = [0; LENGTH];
    read_into(bytes.as_mut_ptr(), LENGTH);
    bytes
}

/// Reads what [`write_sized`] wrote after its tag.
pub fn read_sized() -> Vec<u8> {
    let mut bytes = vec![0; usize::from_le_bytes(read_array())];
    read_into(bytes.as_mut_ptr(), bytes.len());
    bytes
}

fn check_object(value: &Value) -> Result<rquickjs_sys::JSValue> {
    if value.is_object() {
        Ok(value.as_raw())
    } else {
        Err(value.throw_mismatch("value", "an object"))
    }
}

pub const FUNCTIONS: &[NativeFunction] = &[
    (c"acceptUnmarkedExport", 0, |_| {
        accept_unmarked_export();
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
    (c"listVariables", 0, |_| Value::from_raw(unsafe { list_variables(get_context()) })),
];
