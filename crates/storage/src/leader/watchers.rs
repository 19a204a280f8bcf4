//! Tells the leaders of other lanes the hashes of the certified blocks for which they wait.

use std::{collections::BTreeMap, ops::RangeInclusive};

use veract_machine::Address;
use veract_protocol::{
    Height,
    wire::{MAX_WATCHED_BLOCKS, Packet},
};

use crate::{Context, reader::Reader};

/// The heights that each watcher has not been sent yet.
#[derive(Default)]
pub struct Watchers(BTreeMap<Address, RangeInclusive<Height>>);

impl Watchers {
    /// Replaces the watch of `watcher`. Heights far from the certified one are ignored, so that one
    /// proposal with an absurd premise does not displace the premises of others.
    pub fn add_watch(
        &mut self,
        context: &mut Context,
        reader: &Reader,
        watcher: Address,
        heights: RangeInclusive<Height>,
    ) {
        let first_height = reader.height().saturating_sub(MAX_WATCHED_BLOCKS) + 1;
        let last_height = reader.height() + MAX_WATCHED_BLOCKS;
        self.0
            .insert(watcher, first_height.max(*heights.start())..=last_height.min(*heights.end()));
        self.send_hashes(context, reader);
    }

    pub fn send_hashes(&mut self, context: &mut Context, reader: &Reader) {
        self.0.retain(|watcher, heights| {
            let (first_height, last_height) =
                (*heights.start(), reader.height().min(*heights.end()));
            if first_height <= last_height {
                // After a restart, only the latest hashes are in memory.
                let resident = (first_height..=last_height).rev();
                let mut hashes: Vec<_> = resident
                    .map_while(|height| reader.log.get_resident_block_hash(height))
                    .collect();
                hashes.reverse();
                let first_height = last_height + 1 - hashes.len() as Height;
                if let Ok(proof) = reader.prove_blocks(first_height..=last_height) {
                    context.send(*watcher, Packet::CertifiedBlocks { first_height, hashes, proof });
                }
                *heights = last_height + 1..=*heights.end();
            }
            !RangeInclusive::is_empty(heights)
        });
    }
}
