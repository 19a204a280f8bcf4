//! Decodes a block, and checks that it means the same in both of its encodings.

#![no_main]

use veract_protocol::{Block, Bytes, CompactEntry, HashedBlock, encode};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Ok(block) = HashedBlock::decode(Bytes::copy_from_slice(input)) else { return };
    assert!(block.canonical_size() <= 21 * input.len());
    for (entry, offset) in block.entries().zip(block.entry_offsets()) {
        let CompactEntry(decoded) =
            borsh::BorshDeserialize::deserialize(&mut &block.bytes()[*offset as usize..]).unwrap();
        assert_eq!(decoded, **entry);
    }
    let rebuilt = HashedBlock::new(Block::clone(&block));
    // The canonical encoding of an impossible lane would start like a compact one.
    let canonical = (block.metadata.lane.0 >> 8 != 0x80).then(|| encode(&*block).into());
    for bytes in [rebuilt.bytes().clone()].into_iter().chain(canonical) {
        let decoded = HashedBlock::decode(bytes).unwrap();
        assert_eq!((&*decoded, decoded.hash()), (&*block, block.hash()));
    }
});
