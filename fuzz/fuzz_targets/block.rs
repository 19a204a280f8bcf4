//! Decodes a block, and checks that it means the same in both of its encodings, and that a
//! replica's check of its chains of proposals implies each scheduler signature.

#![no_main]

use std::sync::{Arc, LazyLock};

use veract_fuzz::frames::start_network;
use veract_protocol::{
    Block, Bytes, CompactEntry, HashedBlock, NodeRole, Registry,
    admission::verify_scheduler_signatures, encode,
};

static REGISTRY: LazyLock<Arc<Registry>> =
    LazyLock::new(|| start_network(|_| {}).0.oracle.registry().clone());

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Ok(block) = HashedBlock::decode(Bytes::copy_from_slice(input)) else { return };
    assert!(block.canonical_size() <= 21 * input.len());
    for (entry, offset) in block.entries().zip(block.entry_offsets()) {
        let CompactEntry(decoded) =
            borsh::BorshDeserialize::deserialize(&mut &block.bytes()[*offset as usize..]).unwrap();
        assert_eq!(decoded, **entry);
    }
    let are_all_signed = block.proposals().all(|(_, proposal)| {
        REGISTRY.get_key(proposal.header.scheduler, NodeRole::Scheduler).is_ok_and(|key| {
            key.verify(REGISTRY.network_id(), proposal.compute_digest(), &proposal.signature)
                .is_ok()
        })
    });
    assert_eq!(
        verify_scheduler_signatures(&REGISTRY, [&block].into_iter()).is_ok(),
        are_all_signed
    );
    let rebuilt = HashedBlock::new(Block::clone(&block));
    // The canonical encoding of an impossible lane would start like a compact one.
    let canonical = (block.metadata.lane.0 >> 8 != 0x80).then(|| encode(&*block).into());
    for bytes in [rebuilt.bytes().clone()].into_iter().chain(canonical) {
        let decoded = HashedBlock::decode(bytes).unwrap();
        assert_eq!((&*decoded, decoded.hash()), (&*block, block.hash()));
    }
});
