//! What a handler can observe and do.

use crate::{ModuleHash, ProcessId, PublicKey, Sender, abi};

/// The log entry being executed, and the effects available to its handler.
///
/// Effects apply only if the handler succeeds. One that exceeds a limit, such as the payload size,
/// traps.
#[derive(Debug)]
#[non_exhaustive]
pub struct Context {
    /// The position in this process's log, starting at 1.
    pub slot: u64,
    /// When the message arrived, in microseconds since the Unix epoch. It never decreases. A query
    /// sees the time of the last slot.
    pub timestamp_us: u64,
    /// The id of this process.
    pub process: ProcessId,
    /// The authenticated origin of the entry.
    pub sender: Sender,
}

impl Context {
    pub(crate) fn read_from_host() -> Self {
        let mut raw = abi::RawContext::default();
        // SAFETY: the host writes exactly one `RawContext`, for which all bit patterns are valid.
        unsafe { abi::read_context(&mut raw) };
        let [sender_process @ .., _, _, _, _, _, _, _, _] = raw.sender;
        let sender = match raw.sender_kind {
            abi::SENDER_KEY => Sender::Key(PublicKey(raw.sender)),
            abi::SENDER_PROCESS => Sender::Process(ProcessId(sender_process)),
            _ => Sender::None,
        };
        Self {
            slot: raw.slot,
            timestamp_us: raw.timestamp_us,
            process: ProcessId(raw.process),
            sender,
        }
    }

    /// Sends `payload` to `target` exactly once, after this process's earlier messages to it.
    pub fn send_message(&self, target: impl Into<ProcessId>, payload: impl AsRef<[u8]>) {
        let payload = payload.as_ref();
        // SAFETY: the host only reads the two ranges, which are live for the call.
        unsafe { abi::send_message(&target.into().0, payload.as_ptr(), payload.len()) }
    }

    /// Spawns a child with this process's limits and owner: in its shard, or in any once the network has grown.
    ///
    /// The id is usable at once. If `module` has not been uploaded, the child's spawn fails.
    pub fn spawn_process(&self, module: ModuleHash, payload: impl AsRef<[u8]>) -> ProcessId {
        call_spawn(module, abi::INHERIT_SHARD, payload.as_ref())
    }

    /// Like [`Self::spawn_process`], but in `shard`.
    pub fn spawn_process_in_shard(
        &self,
        module: ModuleHash,
        shard: u16,
        payload: impl AsRef<[u8]>,
    ) -> ProcessId {
        call_spawn(module, shard.into(), payload.as_ref())
    }

    /// Adds an event to the result. `tag` has 1 to 64 visible ASCII characters.
    pub fn emit_event(&self, tag: &str, data: impl AsRef<[u8]>) {
        let data = data.as_ref();
        // SAFETY: the host only reads the two ranges, which are live for the call.
        unsafe { abi::emit_event(tag.as_ptr(), tag.len(), data.as_ptr(), data.len()) }
    }

    /// Appends `bytes` to the output of the result or query answer.
    pub fn write_output(&self, bytes: impl AsRef<[u8]>) {
        let bytes = bytes.as_ref();
        // SAFETY: the host only reads the range, which is live for the call.
        unsafe { abi::write_output(bytes.as_ptr(), bytes.len()) }
    }
}

fn call_spawn(module: ModuleHash, shard: i32, payload: &[u8]) -> ProcessId {
    let mut child = [0; 24];
    // SAFETY: the host reads `module` and `payload` and writes the 24 bytes of `child`.
    unsafe { abi::spawn(&module.0, shard, payload.as_ptr(), payload.len(), &mut child) };
    ProcessId(child)
}
