//! Answers a compute unit's poll of its channels into several lanes.

use veract_packets::{ChannelAnswer, ChannelQuery, Response};
use veract_protocol::{ProcessId, Registry, Result, ShardId};
use veract_state_machine::Instant;

use crate::{shared_lane::SharedNode, state_reader::StateReader};

/// Returns the answers to `queries`, and adds the number of visited items to `item_count`.
pub fn answer_queries(
    queries: &[ChannelQuery],
    registry: &Registry,
    now: Instant,
    node: &SharedNode,
    item_count: &mut usize,
) -> Response {
    let answer_query = |query: &ChannelQuery| {
        let lane = node.get_lane(query.lane)?;
        lane.check_lag()?;
        let mut state = StateReader::new(&lane, None);
        let answer = read_answer(query, registry, now, &mut state);
        *item_count += state.item_count;
        answer
    };
    Response::ChannelAnswers(queries.iter().map(answer_query).map(Result::ok).collect())
}

/// The answer reflects the committed blocks. The search of the uncommitted ones needs no lock.
fn read_answer(
    query: &ChannelQuery,
    registry: &Registry,
    now: Instant,
    state: &mut StateReader,
) -> Result<ChannelAnswer> {
    let (lane, channels) = (state.lane, &query.channels);
    let (latest, tail, status) = state.read(1 + channels.len(), |state_machine| {
        lane.get_reader(state_machine)?;
        for (source, shard) in channels {
            state_machine.state.get_shard(*shard)?.prefetch_channel(*source);
        }
        let get_sequence = |(source, shard): &(ProcessId, ShardId)| {
            state_machine.state.get_shard(*shard)?.get_sequence(*source)
        };
        let latest = channels.iter().map(get_sequence).collect::<Result<Vec<_>>>()?;
        let mut tail = Vec::new();
        if !channels.is_empty() {
            let heights = state_machine.committed().height + 1..;
            let blocks = heights.map_while(|height| state_machine.get_tail_block(height));
            blocks.for_each(|(_, undo)| tail.extend_from_slice(undo.deliveries()));
        }
        Ok((latest, tail, lane.build_status(state_machine, registry, now)))
    })?;
    let mut sequences = foldhash::HashMap::from_iter(channels.iter().copied().zip(latest));
    state.item_count += tail.len();
    for (source, shard, sequence) in tail {
        sequences.entry((source, shard)).and_modify(|last| *last = (sequence - 1).min(*last));
    }
    Ok(query.build_answer(channels.iter().map(|channel| sequences[channel]).collect(), status))
}
