//! The byte stream of an upgrade.
//!
//! In every unsafe block, the callee accesses only live ranges and values.

use alloc::vec;
use alloc::vec::Vec;

use rquickjs_sys::JS_NewUint8ArrayCopy;
use sha2::{Digest, Sha256};

use crate::host::NativeFunction;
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

/// Reads `length` bytes directly into a `Uint8Array`, because the memory may not hold them twice.
pub fn read_bytes(length: usize) -> Result {
    // Without a source, QuickJS zeroes the array.
    let array = unsafe { JS_NewUint8ArrayCopy(get_context(), core::ptr::null(), length as _) };
    let array = Value::from_raw(array)?;
    if let Some(bytes) = array.as_bytes() {
        read_into(bytes.as_ptr().cast_mut(), length);
    }
    Ok(array)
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
        read_bytes(length)
    }),
    (c"getReadOffset", 0, |_| Ok(Value::from_number(READ_OFFSET.with(|offset| *offset) as f64))),
    (c"getStateSize", 0, |_| {
        let mut size = 0;
        unsafe { read_state_size(&mut size) };
        Ok(Value::from_number(size as f64))
    }),
];
