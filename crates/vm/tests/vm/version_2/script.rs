//! Builds payloads for `guests/calls.wat`.

const PAYLOAD_ADDRESS: u32 = 1_024;
const CALL_BYTES: usize = 36;
/// The data follows the space for this many calls and the terminator.
const MAX_CALL_COUNT: usize = 5;

pub const EXPORT_ONLY: u32 = 1 << 4;
pub const MIGRATE_ONLY: u32 = 1 << 5;
/// An address that payloads do not reach.
pub const SCRATCH: u32 = 8_192;
pub const OUT_OF_BOUNDS: u32 = 1 << 20;

#[derive(Clone, Copy)]
pub enum Operation {
    Output,
    Abort,
    Send,
    Spawn,
    SetTimer,
    SpawnControlled,
    Control,
    RequestReply,
    EmitEvent,
    StartTimer,
    CancelTimer,
    WriteState,
    ReadStateSize,
    ReadState,
}

#[derive(Default)]
pub struct Script {
    calls: Vec<[u32; CALL_BYTES / 4]>,
    data: Vec<u8>,
}

impl Script {
    /// The address of the bytes of [`Script::with_data`].
    pub const DATA: u32 = PAYLOAD_ADDRESS + ((MAX_CALL_COUNT + 1) * CALL_BYTES) as u32;

    pub fn with_data(data: impl Into<Vec<u8>>) -> Self {
        Self { calls: Vec::new(), data: data.into() }
    }

    pub fn add_call(mut self, operation: Operation, arguments: &[u32]) -> Self {
        let call = self.calls.push_mut([operation as u32, u32::MAX, 1, 0, 0, 0, 0, 0, 0]);
        call[4..][..arguments.len()].copy_from_slice(arguments);
        assert!(self.calls.len() <= MAX_CALL_COUNT);
        self
    }

    /// Runs the last call only in the call kinds of `mask`.
    pub fn restrict_kinds(mut self, mask: u32) -> Self {
        self.calls.last_mut().unwrap()[1] = mask;
        self
    }

    /// Runs the last call `count` times, and adds `stride` to its first argument each time.
    pub fn repeat_call(mut self, count: u32, stride: u32) -> Self {
        self.calls.last_mut().unwrap()[2..4].copy_from_slice(&[count, stride]);
        self
    }

    /// Returns a script that starts a timer which runs this one, and stores its id at `id_address`.
    pub fn defer_until(&self, wake_time: u32, id_address: u32) -> Self {
        let payload = self.encode();
        let arguments = [0, Self::DATA, payload.len() as u32, id_address, wake_time];
        Self::with_data(payload).add_call(Operation::StartTimer, &arguments)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes: Vec<u8> =
            self.calls.as_flattened().iter().flat_map(|word| word.to_le_bytes()).collect();
        if !self.data.is_empty() {
            bytes.resize((Self::DATA - PAYLOAD_ADDRESS) as usize, 0);
            bytes.extend_from_slice(&self.data);
        }
        bytes
    }
}
