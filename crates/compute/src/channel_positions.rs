//! Asks storage whether messages are scheduled for which this unit has no open channel.

use std::collections::BTreeMap;

use veract_packets::{ChannelQuery, Request, Response};
use veract_protocol::{Delivery, Error, MessageId, ProcessId, Result, ShardId, Slot};
use veract_vm::Applied;

use crate::{
    storage::{self, REQUEST_TIMEOUT, unpack_response},
    tasks::Io,
};

/// A sequence number for each channel from a process to a shard.
pub type ChannelPositions = BTreeMap<(ProcessId, ShardId), u64>;

/// Returns the first sequence number of `deliveries` in each of their channels.
pub fn list_first_positions(deliveries: &[(MessageId, Delivery)]) -> ChannelPositions {
    let mut positions = ChannelPositions::new();
    for (_, sent) in deliveries {
        positions.entry((sent.source, sent.target.shard())).or_insert(sent.sequence);
    }
    positions
}

/// The spawns that replays have sent. Their results wait for them, like those of the live execution.
#[derive(Default)]
pub struct ReplayedSpawns {
    /// The first slot with a spawn, if the replays are of one process.
    pub first_slot: Option<Slot>,
    last_positions: ChannelPositions,
}

impl ReplayedSpawns {
    pub fn add_slot(&mut self, applied: &Applied) {
        for (_, sent) in applied.deliveries.iter().filter(|(_, sent)| sent.body.spawn().is_some()) {
            self.first_slot.get_or_insert(sent.source_slot);
            self.last_positions.insert((sent.source, sent.target.shard()), sent.sequence);
        }
    }

    pub fn retain_sources(&mut self, is_retained: impl Fn(ProcessId) -> bool) {
        self.last_positions.retain(|(source, _), _| is_retained(*source));
    }

    /// Whether storage shows that one has no slot. Old results stay readable while a child's lane is down.
    pub async fn has_unscheduled_spawn(&self, io: &Io) -> bool {
        let count = count_scheduled(io, &self.last_positions, REQUEST_TIMEOUT).await;
        count.is_ok_and(|count| count < self.last_positions.len())
    }
}

/// Returns the number of channels that have reached their sequence number in `positions`.
pub async fn count_scheduled(io: &Io, positions: &ChannelPositions, timeout: u64) -> Result<usize> {
    let (mut lanes, mut count) = (BTreeMap::<_, Vec<_>>::new(), 0);
    for channel @ (_, shard) in positions.keys() {
        lanes.entry(io.registry().get_lane(*shard)).or_default().push(*channel);
    }
    for (lane, channels) in lanes {
        let query = ChannelQuery { lane, channels: channels.clone(), holder_digest: 0 };
        let (replica, request) =
            (storage::select_replica(io, lane)?, Request::PollChannels(vec![query]));
        let response = storage::request_from_node(io, lane, replica, request, timeout).await?;
        let answers = unpack_response!(response, Response::ChannelAnswers(answers) => answers)?;
        let Some(Some(answer)) = answers.first() else {
            storage::avoid_replica(io, lane, replica);
            return Err(Error::Unavailable(format!("replica {replica} cannot serve lane {lane}")));
        };
        let pairs = channels.iter().zip(&answer.sequences);
        count += pairs.filter(|(channel, sequence)| positions[channel] <= **sequence).count();
    }
    Ok(count)
}
