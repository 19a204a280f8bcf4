//! Set-up and payloads for chain processes.

use veract_example_messages::chain::Hop;
use veract_example_messages::encode_payload;
use veract_protocol::{PublicKey, ShardId};

use crate::{CHAIN, PlannedSpawn};

/// Plans a chain process. `index` distinguishes the processes of one creator.
pub fn plan_process(creator: PublicKey, shard: ShardId, index: u64) -> PlannedSpawn {
    PlannedSpawn::new(&CHAIN, creator, shard, index, CHAIN.hash().0.to_vec())
}

/// Encodes the message that a chain process forwards through `route`, which has the same creator.
pub fn encode_route<'a>(route: impl IntoIterator<Item = &'a PlannedSpawn>) -> Vec<u8> {
    let encode_hop = |spawn: &PlannedSpawn| {
        encode_payload(&Hop { shard: spawn.process.shard().0, nonce: spawn.nonce })
    };
    route.into_iter().flat_map(encode_hop).collect()
}

/// Parses the query output of a chain or counter process.
pub fn parse_count(output: &[u8]) -> Option<u64> {
    str::from_utf8(output).ok()?.parse().ok()
}
