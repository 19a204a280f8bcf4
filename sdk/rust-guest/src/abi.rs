//! The raw guest ABI, version 6.

pub const KIND_INIT: u32 = 0;
pub const KIND_MESSAGE: u32 = 1;
pub const KIND_TIMER: u32 = 2;
pub const KIND_QUERY: u32 = 3;
pub const KIND_EXPORT: u32 = 4;
pub const KIND_MIGRATE: u32 = 5;
pub const KIND_REPLY: u32 = 6;

pub const SENDER_KEY: u8 = 1;
pub const SENDER_PROCESS: u8 = 2;

/// The `shard` argument of `spawn` that leaves the choice to the network.
pub const INHERIT_SHARD: i32 = -1;

/// The limit of an attachment, and of a timer's payload.
pub const MAX_ATTACHMENT_BYTES: usize = 1_024;

/// The 80 bytes that `read_context` writes.
#[derive(Default)]
#[repr(C)]
pub struct RawContext {
    pub slot: u64,
    pub timestamp_us: u64,
    pub process: [u8; 24],
    pub sender_kind: u8,
    pub padding: [u8; 7],
    pub sender: [u8; 32],
}

const _: () = assert!(size_of::<RawContext>() == 80);

#[link(wasm_import_module = "veract")]
unsafe extern "C" {
    pub fn read_context(context: *mut RawContext);
    pub fn read_delay(delay_us: *mut u64);
    pub fn read_payload_prefix(pointer: *mut u8, length: usize);
    // `send` and `abort` are also libc symbols, which a native build must not bind to.
    #[cfg_attr(target_arch = "wasm32", link_name = "send")]
    pub fn send_message(target: *const [u8; 24], pointer: *const u8, length: usize);
    #[cfg_attr(target_arch = "wasm32", link_name = "abort")]
    pub fn abort_call(pointer: *const u8, length: usize) -> !;
    pub fn spawn(
        module: *const [u8; 32],
        shard: i32,
        pointer: *const u8,
        length: usize,
        child: *mut [u8; 24],
    );
    pub fn spawn_controlled(
        module: *const [u8; 32],
        shard: i32,
        pointer: *const u8,
        length: usize,
        child: *mut [u8; 24],
    );
    pub fn control(target: *const [u8; 24], pointer: *const u8, length: usize);
    pub fn request_reply(is_failure_only: u32, pointer: *const u8, length: usize);
    pub fn emit_event(tag: *const u8, tag_length: usize, pointer: *const u8, length: usize);
    pub fn start_timer(wake_time_us: u64, pointer: *const u8, length: usize, id: *mut [u8; 16]);
    pub fn cancel_timer(id: *const [u8; 16], was_pending: *mut u8);
    #[cfg(not(test))]
    pub fn write_state(pointer: *const u8, length: usize);
    pub fn read_state_size(size: *mut u32);
    #[cfg(not(test))]
    pub fn read_state(offset: usize, pointer: *mut u8, length: usize);
    pub safe fn accept_unmarked_export();
    pub safe fn retire();
    pub safe fn set_timer(wake_time_us: u64);
    pub fn write_output(pointer: *const u8, length: usize);
}
