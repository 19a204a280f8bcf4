//! Builds payloads for `guests/script.wat`.

use std::sync::LazyLock;

pub static SCRIPT_MODULE: LazyLock<Vec<u8>> =
    LazyLock::new(|| wat::parse_str(include_str!("../guests/script.wat")).unwrap());

pub const PAGE: u32 = 1 << 16;
/// The module's data segment, which crosses a chunk boundary.
pub const IMAGE_ADDRESS: u32 = 8_190;
pub const IMAGE_TEXT: &[u8] = b"module image";
/// Holds the result of the last `Grow`.
pub const GROW_RESULT_ADDRESS: u32 = 88;
/// Holds the process id of the last `Spawn`.
pub const CHILD_ID_ADDRESS: u32 = 128;
/// Holds the `data` of [`encode_script_with_data`].
pub const DATA_ADDRESS: u32 = PAYLOAD_ADDRESS + 256;
const PAYLOAD_ADDRESS: u32 = 1_024;
const TIMER_SCRIPT_ADDRESS: u32 = 512;

#[derive(Clone, Copy, Debug)]
pub enum Command {
    Store {
        address: u32,
        value: u64,
    },
    Fill {
        address: u32,
        value: u8,
        length: u32,
    },
    Copy {
        destination: u32,
        source: u32,
        length: u32,
    },
    Grow(u32),
    Output {
        address: u32,
        length: u32,
    },
    /// The target id is at `address`, and the payload follows it.
    Send {
        address: u32,
        length: u32,
        count: u32,
    },
    /// The module hash is at `address`, and the init payload follows it.
    Spawn {
        address: u32,
        shard: i32,
        length: u32,
    },
    SetTimer(u32),
    Abort {
        address: u32,
        length: u32,
    },
    /// Runs this many loop iterations; 0 means 2^32.
    Spin(u32),
    Recurse(u32),
    /// Loads 8 bytes.
    Load(u32),
    ReadContext(u32),
    /// Outputs the page count (`u32`), the start function's run count (`u32`) and 100 plus the
    /// number of calls (`u64`).
    OutputCounters,
    Trap,
}

pub fn encode_script(commands: &[Command]) -> Vec<u8> {
    let words = commands.iter().flat_map(|command| match *command {
        Command::Store { address, value } => [1, address, value as u32, (value >> 32) as u32],
        Command::Fill { address, value, length } => [2, address, value.into(), length],
        Command::Copy { destination, source, length } => [3, destination, source, length],
        Command::Grow(page_count) => [4, page_count, 0, 0],
        Command::Output { address, length } => [5, address, length, 0],
        Command::Send { address, length, count } => [6, address, length, count],
        Command::Spawn { address, shard, length } => [7, address, shard as u32, length],
        Command::SetTimer(wake_time) => [8, wake_time, 0, 0],
        Command::Abort { address, length } => [9, address, length, 0],
        Command::Spin(count) => [10, count, 0, 0],
        Command::Recurse(depth) => [11, depth, 0, 0],
        Command::Load(address) => [12, address, 0, 0],
        Command::ReadContext(address) => [13, address, 0, 0],
        Command::OutputCounters => [14, 0, 0, 0],
        Command::Trap => [15, 0, 0, 0],
    });
    words.chain([0]).flat_map(u32::to_le_bytes).collect()
}

pub fn encode_script_with_data(commands: &[Command], data: &[u8]) -> Vec<u8> {
    let mut payload = encode_script(commands);
    payload.resize((DATA_ADDRESS - PAYLOAD_ADDRESS) as usize, 0);
    payload.extend_from_slice(data);
    payload
}

/// Returns a payload that makes the process run `commands` at `wake_time`.
pub fn encode_timer_script(wake_time: u32, commands: &[Command]) -> Vec<u8> {
    let script = encode_script(commands);
    let length = script.len() as u32;
    let copy = Command::Copy { destination: TIMER_SCRIPT_ADDRESS, source: DATA_ADDRESS, length };
    encode_script_with_data(&[copy, Command::SetTimer(wake_time)], &script)
}
