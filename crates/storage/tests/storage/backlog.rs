//! A lane whose blocks arrive faster than they are sealed.

use std::sync::Arc;

use veract_log_store::{MemoryDisk, Store, StoreOptions};
use veract_protocol::{
    MILLISECOND,
    limits::{MAX_PAYLOAD_BYTES, TARGET_BATCH_BYTES},
    testing::derive_key,
};

use crate::harness::{Harness, LANE, SCHEDULER, build_network, build_proposal};

/// Returns how many of 20 messages of 1 MiB, offered 20 ms apart, are then in the log.
fn count_stored_messages(max_backlog_bytes: u64) -> usize {
    let (mut network, process) = build_network();
    let options = StoreOptions { max_backlog_bytes, ..StoreOptions::default() };
    let store =
        Store::open(Arc::new(MemoryDisk::new(0)), network.registry.network_id(), options).unwrap();
    for (lane, blocks) in &network.lanes {
        blocks.iter().for_each(|block| store.open_lane(*lane).append(block.clone()));
    }
    let mut harness = Harness::start_leader(store.clone(), &network.registry, LANE);
    harness.copy_new_blocks(&mut network);
    for _ in 0..20 {
        let message = network.sign_message(&derive_key("client"), process, &[0; MAX_PAYLOAD_BYTES]);
        harness.send_packet(SCHEDULER, build_proposal(&mut network, [message])).unwrap();
        harness.run_for(20 * MILLISECOND);
    }
    assert!(!store.is_full());
    store.open_lane(LANE).read_entries(process, 2, 21, usize::MAX).unwrap().len()
}

/// The messages fill no segment, so nothing is sealed. All sizes are in MiB, which is one message.
#[test]
fn leader_slows_its_lane_before_the_store_is_full() {
    const LIMIT: usize = 16;
    // The lane is behind above a third of the limit, and is paced from its next block on.
    const UNPACED_COUNT: usize = LIMIT / 3 + 1;
    // The pacer admits four blocks at once, and 4 MiB/s while the remaining messages are offered.
    const BURST_COUNT: usize = 4 * (TARGET_BATCH_BYTES >> 20);
    const PACED_COUNT: usize = 4 * (20 - UNPACED_COUNT) * 20 / 1_000;
    assert_eq!(count_stored_messages(512 << 20), 20);
    let count = count_stored_messages((LIMIT as u64) << 20);
    let expected_counts = UNPACED_COUNT..=UNPACED_COUNT + BURST_COUNT + PACED_COUNT;
    assert!(expected_counts.contains(&count), "{count} messages are stored");
}
