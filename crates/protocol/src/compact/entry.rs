//! Entries in the compact encoding. They refer to nothing, so that the store reads one at its offset.

use std::io::{self, Read};

use borsh::BorshDeserialize;

use super::primitives::{create_data_error, read_number, write_number, write_value};
use crate::{Body, ClientMessage, Delivery, Entry, EntryFlags, Message, Payload, Timer};

/// The flags, `previous`, the slot, the timestamp, and a timer's three fields.
pub const MIN_ENTRY_BYTES: usize = 1 + 32 + 1 + 8 + 24 + 1 + 8;

/// The low bits of an entry's first byte hold the canonical tag of its message.
const KIND_MASK: u8 = 0b11;
const CLIENT_KIND: u8 = 0;
const DELIVERY_KIND: u8 = 1;
const TIMER_KIND: u8 = 2;
/// The canonical `Entry::flags` follow. Without this flag or `SHARD_COUNT_FLAG`, they are 0.
const MARK_FLAG: u8 = 1 << 2;
/// The body is canonical. Otherwise it is a plain message: a length and the payload.
const FULL_BODY_FLAG: u8 = 1 << 3;
/// A delivery has an `outbox_index`. Otherwise it is 0.
const OUTBOX_INDEX_FLAG: u8 = 1 << 4;
/// The shard count of an entry follows whose only flag is `VERSION_6`. It excludes `MARK_FLAG`.
const SHARD_COUNT_FLAG: u8 = 1 << 5;
const FLAGS_END: u8 = 1 << 6;

/// Decodes the entry that starts at one of [`crate::HashedBlock::entry_offsets`].
pub struct CompactEntry(pub Entry);

impl BorshDeserialize for CompactEntry {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        read_entry(reader, Payload::read_bytes).map(Self)
    }
}

/// Returns the flags for which [`SHARD_COUNT_FLAG`] stands, by itself or with [`MARK_FLAG`].
fn build_usual_flags(shard_count: u16, spreads_spawns: bool) -> EntryFlags {
    EntryFlags::new(shard_count, false, false).with_flag(EntryFlags::SPREAD_SPAWNS, spreads_spawns)
}

pub fn write_entry(output: &mut Vec<u8>, entry: &Entry) {
    let Entry { previous, slot, timestamp, flags: entry_flags, message } = entry;
    let mut flags = match message {
        Message::Client(_) => CLIENT_KIND,
        Message::Delivery(Delivery { outbox_index: 0, .. }) => DELIVERY_KIND,
        Message::Delivery(_) => DELIVERY_KIND | OUTBOX_INDEX_FLAG,
        Message::Timer(_) => TIMER_KIND,
    };
    if message.body().is_some_and(|body| !body.is_plain()) {
        flags |= FULL_BODY_FLAG;
    }
    let spreads_spawns = entry_flags.contains(EntryFlags::SPREAD_SPAWNS);
    match entry_flags.shard_count() {
        None if *entry_flags == EntryFlags::default() => output.push(flags),
        Some(shard_count) if *entry_flags == build_usual_flags(shard_count, spreads_spawns) => {
            output.push(flags | SHARD_COUNT_FLAG | (MARK_FLAG * u8::from(spreads_spawns)));
            write_number(output, shard_count.into());
        }
        _ => write_value(output, &(flags | MARK_FLAG, entry_flags)),
    }
    write_value(output, previous);
    write_number(output, *slot);
    // Fields that repeat between entries are adjacent, so that a segment's compressor finds long matches.
    write_value(output, &(timestamp, message.target()));
    match message {
        Message::Client(message) => {
            write_value(output, &(message.sender, message.expires_at, message.signature));
            write_number(output, message.nonce);
        }
        Message::Delivery(delivery) => {
            write_value(output, &(delivery.source, delivery.cascade));
            write_number(output, delivery.source_slot);
            write_number(output, delivery.sequence);
            if delivery.outbox_index > 0 {
                write_number(output, delivery.outbox_index.into());
            }
        }
        Message::Timer(timer) => {
            write_value(output, &timer.wake_time);
            write_number(output, timer.source_slot);
        }
    }
    match message.body() {
        Some(body) if body.is_plain() => {
            write_number(output, body.payload.len() as u64);
            output.extend_from_slice(&body.payload);
        }
        Some(body) => write_value(output, body),
        None => {}
    }
}

/// `read_payload` reads a payload of the given length.
#[inline]
pub fn read_entry<R: Read>(
    input: &mut R,
    read_payload: impl FnOnce(&mut R, u32) -> io::Result<Payload>,
) -> io::Result<Entry> {
    let flags = u8::deserialize_reader(input)?;
    let create_error = || create_data_error(format!("entry has the unknown flags {flags:#04x}"));
    let entry_flags = match flags & (MARK_FLAG | SHARD_COUNT_FLAG) {
        0 => EntryFlags::default(),
        MARK_FLAG => read_value(input)?,
        _ => build_usual_flags(read_number(input)?, flags & MARK_FLAG != 0),
    };
    let (previous, slot) = (read_value(input)?, read_number(input)?);
    let (timestamp, target) = (read_value(input)?, read_value(input)?);
    let read_body = |input: &mut R| match flags & FULL_BODY_FLAG {
        0 => {
            let length = read_number(input)?;
            read_payload(input, length).map(Body::from_payload)
        }
        _ => read_value(input),
    };
    let message = match flags & KIND_MASK {
        CLIENT_KIND if flags < FLAGS_END => Message::from(ClientMessage {
            target,
            sender: read_value(input)?,
            expires_at: read_value(input)?,
            signature: read_value(input)?,
            nonce: read_number(input)?,
            body: read_body(input)?,
        }),
        DELIVERY_KIND if flags < FLAGS_END => Message::Delivery(Delivery {
            target,
            source: read_value(input)?,
            cascade: read_value(input)?,
            source_slot: read_number(input)?,
            sequence: read_number(input)?,
            outbox_index: if flags & OUTBOX_INDEX_FLAG == 0 { 0 } else { read_number(input)? },
            body: read_body(input)?,
        }),
        TIMER_KIND if flags < FLAGS_END => Message::Timer(Timer {
            process: target,
            wake_time: read_value(input)?,
            source_slot: read_number(input)?,
        }),
        _ => return Err(create_error()),
    };
    Ok(Entry { previous, slot, timestamp, flags: entry_flags, message })
}

#[inline]
fn read_value<T: BorshDeserialize>(input: &mut impl Read) -> io::Result<T> {
    T::deserialize_reader(input)
}
