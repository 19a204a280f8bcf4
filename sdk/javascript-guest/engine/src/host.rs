//! Native functions for the host functions of the VM, and for text and hashes.
//!
//! In every unsafe block, the host accesses only the ranges that it is given, which are live.

use alloc::string::String;

use sha2::{Digest, Sha256};

use crate::internals::send_message;
use crate::value::{Result, Value};

/// The 80 bytes that `read_context` writes.
#[derive(Default)]
#[repr(C)]
pub struct RawContext {
    pub slot: u64,
    pub timestamp_us: u64,
    pub process: [u8; 24],
    pub sender_kind: u8,
    padding: [u8; 7],
    pub sender: [u8; 32],
}

#[link(wasm_import_module = "veract")]
unsafe extern "C" {
    fn read_context(context: *mut RawContext);
    fn read_delay(delay_us: *mut u64);
    pub fn read_payload(pointer: *mut u8);
    fn spawn(module: *const u8, shard: i32, pointer: *const u8, length: usize, child: *mut u8);
    fn spawn_controlled(
        module: *const u8,
        shard: i32,
        pointer: *const u8,
        length: usize,
        child: *mut u8,
    );
    fn control(target: *const u8, pointer: *const u8, length: usize);
    fn request_reply(is_failure_only: u32, pointer: *const u8, length: usize);
    pub fn emit_event(tag: *const u8, tag_length: usize, pointer: *const u8, length: usize);
    fn start_timer(wake_time_us: u64, pointer: *const u8, length: usize, id: *mut u8);
    fn cancel_timer(id: *const u8, was_pending: *mut u8);
    fn retire();
    fn set_timer(wake_time_us: u64);
    fn write_output(pointer: *const u8, length: usize);
}

impl RawContext {
    pub fn read() -> Self {
        let mut context = Self::default();
        unsafe { read_context(&mut context) };
        context
    }
}

/// A traced VM records the argument as a log line.
#[unsafe(no_mangle)]
#[inline(never)]
extern "C" fn veract_log(pointer: *const u8, length: usize) {
    core::hint::black_box((pointer, length));
}

/// The name in JavaScript, the parameter count and the implementation, which gets that many arguments.
pub type NativeFunction = (&'static core::ffi::CStr, i32, fn(&[Value]) -> Result);

/// Passes `value`, which is optional, to a host function without a result.
fn pass_data(value: &Value, name: &str, call: impl FnOnce(*const u8, usize)) -> Result {
    match value.is_nullish() && name == "payload" {
        true => call([].as_ptr(), 0),
        false => value.with_data(name, |bytes| call(bytes.as_ptr(), bytes.len()))?,
    }
    Ok(Value::UNDEFINED)
}

/// Returns the id of an immutable process that a key spawns, as `docs/spec/protocol.md` defines it.
fn derive_process_id(arguments: &[Value]) -> Result {
    const PROCESS_ID_DOMAIN: u8 = 3;
    const CREATOR_KEY_TAG: u8 = 0;
    const VM_VERSION: u8 = 1;
    let creator = arguments[1].to_id::<32>("creator")?;
    let prefix = Sha256::new_with_prefix([PROCESS_ID_DOMAIN, CREATOR_KEY_TAG])
        .chain_update(creator)
        .chain_update(arguments[2].to_unsigned::<u64>("nonce")?.to_le_bytes())
        .chain_update(arguments[3].to_id::<32>("module")?)
        .chain_update([VM_VERSION])
        .chain_update(arguments[4].to_unsigned::<u32>("memoryPages")?.to_le_bytes())
        .chain_update(arguments[5].to_unsigned::<u64>("fuelPerMessage")?.to_le_bytes())
        // The owner, which for a client's spawn is the creator.
        .chain_update(creator);
    let hash = arguments[6].with_data("initPayload", |payload| {
        prefix.chain_update(payload.len().to_le_bytes()).chain_update(payload).finalize()
    })?;
    let mut id = [0; 24];
    id[..2].copy_from_slice(&arguments[0].to_unsigned::<u16>("shard")?.to_be_bytes());
    id[2..].copy_from_slice(&hash[..22]);
    Value::from_hex_of(&id)
}

pub const FUNCTIONS: &[NativeFunction] = &[
    (c"getSlot", 0, |_| Ok(Value::from_number(RawContext::read().slot as f64))),
    (c"getTimestamp", 0, |_| Ok(Value::from_number(RawContext::read().timestamp_us as f64))),
    (c"getProcess", 0, |_| Value::from_hex_of(&RawContext::read().process)),
    (c"getDelay", 0, |_| {
        let mut delay_us = 0;
        unsafe { read_delay(&mut delay_us) };
        Ok(Value::from_number(delay_us as f64))
    }),
    (c"retire", 0, |_| {
        unsafe { retire() };
        Ok(Value::UNDEFINED)
    }),
    (c"sendMessage", 2, |arguments| {
        let target = arguments[0].to_id("target")?;
        pass_data(&arguments[1], "payload", |pointer, length| unsafe {
            send_message(&target, pointer, length)
        })
    }),
    (c"spawnProcess", 4, |arguments| {
        let (module, mut child) = (arguments[0].to_id::<32>("module")?, [0; 24]);
        let shard = match arguments[1].is_nullish() {
            true => -1,
            false => arguments[1].to_unsigned::<u16>("shard")?.into(),
        };
        pass_data(&arguments[2], "payload", |pointer, length| unsafe {
            match arguments[3].is_true() {
                true => {
                    spawn_controlled(module.as_ptr(), shard, pointer, length, child.as_mut_ptr())
                }
                false => spawn(module.as_ptr(), shard, pointer, length, child.as_mut_ptr()),
            }
        })?;
        Value::from_hex_of(&child)
    }),
    (c"sendControl", 2, |arguments| {
        let target = arguments[0].to_id::<24>("target")?;
        pass_data(&arguments[1], "body", |pointer, length| unsafe {
            control(target.as_ptr(), pointer, length)
        })
    }),
    (c"requestReply", 2, |arguments| {
        pass_data(&arguments[1], "attachment", |pointer, length| unsafe {
            request_reply(arguments[0].is_true().into(), pointer, length)
        })
    }),
    (c"emitEvent", 2, |arguments| {
        arguments[0].with_data("tag", |tag| {
            pass_data(&arguments[1], "data", |pointer, length| unsafe {
                emit_event(tag.as_ptr(), tag.len(), pointer, length)
            })
        })?
    }),
    (c"writeOutput", 1, |arguments| {
        pass_data(&arguments[0], "output", |pointer, length| unsafe {
            write_output(pointer, length)
        })
    }),
    (c"setTimer", 1, |arguments| {
        unsafe { set_timer(arguments[0].to_unsigned("the wake time")?) };
        Ok(Value::UNDEFINED)
    }),
    (c"startTimer", 2, |arguments| {
        let (wake_time_us, mut id) = (arguments[0].to_unsigned("the wake time")?, [0; 16]);
        pass_data(&arguments[1], "payload", |pointer, length| unsafe {
            start_timer(wake_time_us, pointer, length, id.as_mut_ptr())
        })?;
        Value::from_hex_of(&id)
    }),
    (c"cancelTimer", 1, |arguments| {
        let (id, mut was_pending) = (arguments[0].to_id::<16>("the timer id")?, 0);
        unsafe { cancel_timer(id.as_ptr(), &mut was_pending) };
        Ok(Value::from_bool(was_pending != 0))
    }),
    (c"writeLog", 1, |arguments| {
        pass_data(&arguments[0], "line", |pointer, length| veract_log(pointer, length))
    }),
    (c"encodeText", 1, |arguments| arguments[0].with_data("text", Value::from_bytes)?),
    (c"decodeText", 2, |arguments| {
        let bytes = arguments[0].as_bytes();
        let bytes = bytes.ok_or_else(|| arguments[0].throw_mismatch("bytes", "a Uint8Array"))?;
        match str::from_utf8(bytes) {
            Ok(_) => Value::from_text(bytes),
            Err(error) if arguments[1].is_true() => Err(crate::value::throw_type_error(
                &alloc::format!("the bytes are not text: {error}"),
            )),
            Err(_) => Value::from_text(String::from_utf8_lossy(bytes).as_bytes()),
        }
    }),
    (c"deriveProcessId", 7, derive_process_id),
    (c"computeSha256", 1, |arguments| {
        Value::from_hex_of(&arguments[0].with_data("data", |bytes| Sha256::digest(bytes))?)
    }),
];
