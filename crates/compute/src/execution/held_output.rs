//! Releases a slot that an output rule holds although its messages are already being scheduled.
//!
//! A threshold of members then executed it before the rule applied. This member meets it later, or
//! again after a restart.

use std::collections::BTreeMap;

use veract_packets::{ChannelQuery, Request, Response};
use veract_protocol::{Error, ProcessId, Result, SECOND, ShardId, Slot};
use veract_vm::Applied;

use super::{
    ExecutionEvent, Executor, ProcessKey,
    record::{Activity, Hold},
};
use crate::{
    storage::{self, unpack_response},
    tasks::Io,
};

/// A message may still be in flight, and a replica may lag, so the check is repeated.
const CHECK_COUNT: usize = 3;
const CHECK_INTERVAL: u64 = 3 * SECOND;

impl Executor {
    /// Asks storage whether a message of `applied`, the held slot of the process `key`, is scheduled.
    pub(super) fn check_held_output(&self, key: ProcessKey, applied: &Applied) {
        let (source, slot) = (applied.result.process, applied.result.slot);
        let mut first_sequences = BTreeMap::new();
        for (_, delivery) in &applied.deliveries {
            first_sequences.entry(delivery.target.shard()).or_insert(delivery.sequence);
        }
        self.io.start_task(async move |io| {
            let mut check_count = 0;
            while check_count < CHECK_COUNT {
                match is_any_scheduled(&io, source, &first_sequences).await {
                    Ok(true) => return io.emit_event(ExecutionEvent::OutputScheduled(key, slot)),
                    Ok(false) => check_count += 1,
                    Err(error) => tracing::debug!(%source, slot, %error, "channel poll failed"),
                }
                io.sleep(CHECK_INTERVAL).await;
            }
        });
    }

    pub(super) fn release_scheduled_output(&mut self, key: ProcessKey, slot: Slot) {
        let Some(record) = self.records.get_mut(key) else { return };
        record.scheduled_slot = slot.max(record.scheduled_slot);
        if record.activity == Activity::Held(Hold::Output) && record.next_slot <= slot {
            self.release_process(key);
        }
    }
}

/// Whether the channel from `source` to a shard has reached the sequence number in `sequences`.
async fn is_any_scheduled(
    io: &Io,
    source: ProcessId,
    sequences: &BTreeMap<ShardId, u64>,
) -> Result<bool> {
    let mut lanes = BTreeMap::<_, Vec<_>>::new();
    for shard in sequences.keys() {
        lanes.entry(io.registry().get_lane(*shard)).or_default().push((source, *shard));
    }
    for (lane, channels) in lanes {
        let query = ChannelQuery { lane, channels: channels.clone(), holder_digest: 0 };
        let (replica, request) =
            (storage::select_replica(io, lane)?, Request::PollChannels(vec![query]));
        let response =
            storage::request_from_node(io, lane, replica, request, CHECK_INTERVAL).await?;
        let answers = unpack_response!(response, Response::ChannelAnswers(answers) => answers)?;
        let Some(Some(answer)) = answers.first() else {
            storage::avoid_replica(io, lane, replica);
            return Err(Error::Unavailable(format!("replica {replica} cannot serve lane {lane}")));
        };
        let mut pairs = channels.iter().zip(&answer.sequences);
        if pairs.any(|((_, shard), last_sequence)| sequences[shard] <= *last_sequence) {
            return Ok(true);
        }
    }
    Ok(false)
}
