//! Tells whether a payload has enough new bytes to hold a child's id, in whatever encoding.
//!
//! An id is a hash, so no bytes that existed before it help to encode it. Those are an earlier payload,
//! and the slot's input: its sender can know only the ids whose spawns have slots.

use std::cell::OnceCell;

use foldhash::HashMap;
use veract_protocol::Message;

/// An id has 22 random bytes, of which seven equal those of another payload once in 10^9 cases.
const MIN_NOVEL_BYTES: usize = 16;
/// Shorter parts of an encoded id can occur in a large input by chance.
const MIN_COPIED_BYTES: usize = 16;
/// Every copy includes one whole block of the input.
const BLOCK_BYTES: usize = MIN_COPIED_BYTES / 2;

struct IndexedBytes {
    bytes: Vec<u8>,
    /// One offset of each distinct block.
    block_offsets: HashMap<[u8; BLOCK_BYTES], usize>,
}

/// The message of the slot that has sent an outbox. It is indexed on first use.
pub struct SlotInput<'a> {
    message: &'a Message,
    index: OnceCell<IndexedBytes>,
}

fn count_equal<'a>(
    left: impl Iterator<Item = &'a u8>,
    right: impl Iterator<Item = &'a u8>,
) -> usize {
    left.zip(right).take_while(|(left, right)| left == right).count()
}

impl<'a> SlotInput<'a> {
    pub fn new(message: &'a Message) -> Self {
        Self { message, index: OnceCell::new() }
    }

    fn build_index(&self) -> IndexedBytes {
        let bytes = match self.message {
            Message::Client(message) => [&message.sender.0, &message.body.payload[..]].concat(),
            // A process's message to itself waits for no spawn.
            Message::Delivery(sent) if sent.source != sent.target => {
                [&sent.source.0, &sent.body.payload[..]].concat()
            }
            _ => Vec::new(),
        };
        let blocks = bytes.as_chunks().0.iter().copied();
        IndexedBytes { block_offsets: blocks.zip((0..).step_by(BLOCK_BYTES)).collect(), bytes }
    }

    /// Returns whether each byte of `payload` is in a part that equals a part of this input.
    pub fn mark_copied_bytes(&self, payload: &[u8]) -> Vec<bool> {
        let IndexedBytes { bytes, block_offsets } = self.index.get_or_init(|| self.build_index());
        let (mut are_copied, mut offset, mut copy_end) = (vec![false; payload.len()], 0, 0);
        while let Some(block) = payload[offset..].first_chunk() {
            let mut step = 1;
            if let Some(&origin) = block_offsets.get(block) {
                let earlier = payload[copy_end..offset].iter().rev();
                let before = count_equal(earlier, bytes[..origin].iter().rev());
                let after = count_equal(payload[offset..].iter(), bytes[origin..].iter());
                if before + after >= MIN_COPIED_BYTES {
                    (step, copy_end) = (after, offset + after);
                    are_copied[offset - before..copy_end].fill(true);
                }
            }
            offset += step;
        }
        are_copied
    }
}

/// Whether `payload` can hold an id that `reference` lacks. A byte is not new if `are_copied` marks it, or if
/// `reference` has it at the same distance from the start or from the end.
pub fn is_novel(payload: &[u8], are_copied: &[bool], reference: &[u8]) -> bool {
    let is_new = |&(offset, byte): &(usize, &u8)| {
        let end_offset = (offset + reference.len()).checked_sub(payload.len());
        !are_copied[offset]
            && reference.get(offset) != Some(byte)
            && end_offset.is_none_or(|offset| reference[offset] != *byte)
    };
    payload.iter().enumerate().filter(is_new).nth(MIN_NOVEL_BYTES - 1).is_some()
}

#[cfg(test)]
mod tests {
    use veract_protocol::{Body, CascadeId, Delivery, ProcessId, ShardId, hash_object};

    use super::*;

    fn build_id(number: u32) -> ProcessId {
        ProcessId::new(ShardId(1), hash_object(&number.to_le_bytes()))
    }

    fn build_input(source: ProcessId, payload: Vec<u8>) -> Message {
        let (target, cascade, body) = (build_id(0), CascadeId([0; _]), Body::from_payload(payload));
        let (source_slot, outbox_index, sequence) = (1, 0, 1);
        Message::Delivery(Delivery {
            source,
            source_slot,
            outbox_index,
            target,
            sequence,
            cascade,
            body,
        })
    }

    const ENCODINGS: [fn(ProcessId) -> Vec<u8>; 4] = [
        |id| id.0.to_vec(),
        |id| id.to_string().into_bytes(),
        |id| format!("{:?}", id.0).into_bytes(),
        |id| id.0.map(|byte| format!("{byte:08b}")).concat().into_bytes(),
    ];

    #[test]
    fn id_is_novel_in_every_encoding_unless_another_sender_has_supplied_it() {
        for encode_id in ENCODINGS {
            let build_payload =
                |number| [&b"link "[..], &encode_id(build_id(number)), b" end"].concat();
            let others = Vec::from_iter((1_000..2_000).flat_map(build_payload));
            let message = build_input(build_id(1), others);
            let input = SlotInput::new(&message);
            for number in 2..1_000 {
                let payload = build_payload(number);
                let are_copied = input.mark_copied_bytes(&payload);
                assert!(is_novel(&payload, &are_copied, &build_payload(number - 1)), "{number}");
            }
            for (source, expected) in [(build_id(1), false), (build_id(0), true)] {
                let (message, payload) =
                    (build_input(source, encode_id(build_id(5))), build_payload(5));
                let are_copied = SlotInput::new(&message).mark_copied_bytes(&payload);
                assert_eq!(is_novel(&payload, &are_copied, &build_payload(4)), expected);
            }
        }
    }

    #[test]
    fn counters_of_any_width_are_not_novel() {
        let build_payload =
            |index: u32| format!(r#"{{"index":{index},"name":"a worker of the pool"}}"#);
        let payload = build_payload(100_000);
        assert!(!is_novel(
            payload.as_bytes(),
            &vec![false; payload.len()],
            build_payload(7).as_bytes()
        ));
    }
}
