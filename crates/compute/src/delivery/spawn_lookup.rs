//! Confirms a spawn by its id, because a false message may have taken its sequence number.
//!
//! Any other displaced message only arrives late. But the messages to a child fail until its spawn
//! has a slot, so the unit holds them and has the spawn corrected.

use foldhash::HashSet;
use futures::future::join_all;
use veract_packets::{ChannelAnswer, Request, Response};
use veract_protocol::{
    Delivery, LaneId, Message, MessageId, NodeId, ProcessId, limits::MAX_BATCH_ITEMS,
};
use veract_state_machine::Address;

use super::{batches::Leaf, is_attester, repairs::submit_repairs};
use crate::{storage, tasks::Io};

/// An unconfirmed spawn in one of the channels of a poll.
pub struct PolledSpawn {
    pub lane: LaneId,
    pub query_index: usize,
    pub channel_index: usize,
    pub sequence: u64,
    pub child: ProcessId,
    pub message_id: MessageId,
}

/// Returns those of `spawns` that have a slot, among the ones whose numbers `answers` have reached. If
/// `replica` cannot tell, as while it rebuilds its index, the number decides.
pub async fn find_scheduled_spawns(
    io: &Io,
    (replica, answers): &(NodeId, Vec<Option<ChannelAnswer>>),
    mut spawns: Vec<PolledSpawn>,
    timeout: u64,
) -> HashSet<MessageId> {
    spawns.retain(|spawn| {
        let answer = answers[spawn.query_index].as_ref();
        answer.is_some_and(|answer| spawn.sequence <= answer.sequences[spawn.channel_index])
    });
    let lanes = spawns.chunk_by(|left, right| left.lane == right.lane);
    let batches = Vec::from_iter(lanes.flat_map(|spawns| spawns.chunks(MAX_BATCH_ITEMS)));
    let look_up_batch = |spawns: &&[PolledSpawn]| {
        let keys = spawns.iter().map(|spawn| (spawn.child, spawn.message_id)).collect();
        let address = Address::for_node(*replica, spawns[0].lane);
        io.send_request(address, Request::FindSlots(keys), timeout)
    };
    let responses = join_all(Vec::from_iter(batches.iter().map(look_up_batch))).await;
    let mut scheduled = HashSet::default();
    for (spawns, response) in batches.into_iter().zip(responses) {
        let slots = if let Ok(Response::Slots(slots)) = response { slots } else { Vec::new() };
        let found = spawns.iter().enumerate().filter(|(index, _)| slots.get(*index) != Some(&None));
        scheduled.extend(found.map(|(_, spawn)| spawn.message_id));
    }
    scheduled
}

/// Whether `delivery` is a spawn whose number convicted units may have taken in advance.
pub fn may_be_displaced_spawn(io: &Io, delivery: &Delivery) -> bool {
    delivery.body.spawn().is_some()
        && io.registry().may_be_disputed(&Message::Delivery(delivery.clone()))
}

/// Has the leader of `lane` correct `spawns`. `replica` has denied their slots, and may be wrong.
pub fn correct_spawns(io: &Io, lane: LaneId, replica: NodeId, mut spawns: Vec<Leaf>) {
    if spawns.is_empty() {
        return;
    }
    storage::avoid_replica(io, lane, replica);
    spawns.retain(|(_, spawn, _)| is_attester(&io.registry(), &io.identity, spawn));
    io.start_task(async move |io| submit_repairs(&io, lane, spawns).await);
}
