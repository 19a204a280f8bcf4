//! A lane leader's pushes in a generation that names validators. It sends each batch to those, and
//! divides the other replicas among the ones that answer promptly.

use std::{collections::VecDeque, sync::Arc};

use veract_log_store::LaneLog;
use veract_packets::CutPacket;
use veract_protocol::{
    BatchContent, BatchHeader, HashedBlock, Height, Identity, LaneId, MILLISECOND, NodeId,
    Registry, SECOND, SignatureBatch, Signed, ValidatedBatch, compute_moving_average,
};
use veract_replication::timing::HEARTBEAT_INTERVAL;
use veract_state_machine::{Instant, LatencyHistogram, define_histogram};

use super::fetcher::PUSH_TIMEOUT;
use crate::{
    Completion, Context,
    cut_packets::{push_to_groups, send_packet},
};

/// A batch without an answer is sent again after this long, plus the time of its bytes at the rate
/// below. The timeout doubles with each repeat.
const RESEND_TIMEOUT: u64 = 2 * HEARTBEAT_INTERVAL;
const RESEND_BYTES_PER_SECOND: u64 = 1 << 20;
/// Per validator. One that lags by more batches supplies no replica anyway.
const MAX_AWAITED_COUNT: usize = 1_024;
/// The weight of the previous average in a validator's average delay.
const DELAY_WEIGHT: u64 = 31;
/// A supplier's average delay is at most 1.5 times the lowest, plus this margin. A vote needs the blocks
/// of all lanes, so one supplier that often stalls delays every cut (journal/decisions/forwarders.md).
const SUPPLIER_MARGIN: u64 = 2 * MILLISECOND;

/// From the leader's signature until the first answer.
const VALIDATION_TIME: LatencyHistogram = define_histogram!("stage_push_to_second_signature");

struct Validator {
    node: NodeId,
    /// The last height and the time of each batch after the last that it has answered.
    awaited: VecDeque<(Height, Instant)>,
    /// The time that its last answer took; `None` before the first, and after a disconnection.
    delay: Option<u64>,
    /// The moving average of those times.
    average_delay: u64,
    /// Whether the cut leader knows of recent stalls.
    is_stalling: bool,
}

impl Validator {
    /// Returns `None` if the next answer is overdue.
    fn get_delay(&self, now: Instant) -> Option<u64> {
        let wait = self.awaited.front().map_or(0, |(_, sent_at)| now - sent_at);
        self.delay.filter(|delay| wait <= 2 * delay + PUSH_TIMEOUT)
    }
}

/// A batch that no validator has answered.
struct SentBatch {
    header: Signed<BatchHeader>,
    content: Arc<BatchContent>,
    /// The replicas to which the leader pushes it after the first answer, and all others.
    own_groups: Vec<Vec<NodeId>>,
    delegated_groups: Vec<Vec<NodeId>>,
    sent_at: Instant,
    resend_at: Instant,
}

pub struct BatchSender {
    identity: Identity,
    /// All but this node.
    validators: Vec<Validator>,
    batches: VecDeque<SentBatch>,
}

impl BatchSender {
    pub fn new(identity: Identity, validators: &[NodeId]) -> Self {
        let others = validators.iter().filter(|node| **node != identity.node_id);
        let validators = others.map(|&node| Validator {
            node,
            awaited: VecDeque::new(),
            delay: None,
            average_delay: 0,
            is_stalling: false,
        });
        Self { validators: validators.collect(), identity, batches: VecDeque::new() }
    }

    pub fn get_deadline(&self) -> Option<Instant> {
        self.batches.iter().map(|batch| batch.resend_at).min()
    }

    pub fn set_stalling_validators(&mut self, nodes: &[NodeId]) {
        for validator in &mut self.validators {
            validator.is_stalling = nodes.contains(&validator.node);
        }
    }

    pub fn handle_disconnect(&mut self, node: NodeId) {
        self.validators
            .iter_mut()
            .filter(|validator| validator.node == node)
            .for_each(|validator| validator.delay = None);
    }

    /// Sends `blocks`, which are consecutive in `log`, to the validators. `cut_leader` gets them from
    /// this node, so that one slow validator delays no cut. `groups` have the remaining replicas.
    pub fn send_batch(
        &mut self,
        context: &mut Context,
        log: &LaneLog,
        blocks: &[Arc<HashedBlock>],
        cut_leader: Option<NodeId>,
        groups: Vec<Vec<NodeId>>,
    ) {
        let (now, first, content) = (context.now, blocks[0].metadata, BatchContent::new(blocks));
        let get_root = |block: &Arc<HashedBlock>| {
            log.get_root(block.height()).expect("unsealed roots are in memory")
        };
        let header = BatchHeader {
            lane: first.lane,
            generation: first.term.to_generation(),
            first_height: first.height,
            roots: blocks.iter().map(get_root).collect(),
            content_hash: content.compute_hash(),
        };
        let (last_height, header) = (header.last_height(), Signed::new(&self.identity, header));
        let (shares, mut own_groups) = self.divide_groups(&context.registry, now, groups);
        own_groups.splice(..0, cut_leader.map(|node| vec![node]));
        let delegated_groups = shares.concat();
        for (validator, relay_groups) in self.validators.iter_mut().zip(shares) {
            if validator.awaited.len() < MAX_AWAITED_COUNT {
                validator.awaited.push_back((last_height, now));
            }
            let (header, blocks) = (header.clone(), content.encodings.clone());
            send_packet(
                context,
                validator.node,
                CutPacket::Validate { header, blocks, relay_groups },
            );
        }
        let transfer_time = content.count_bytes() as u64 * SECOND / RESEND_BYTES_PER_SECOND;
        // It waits behind the earlier batches on the same connections.
        let earliest =
            self.batches.back().map_or(0, |last| last.resend_at).max(now + RESEND_TIMEOUT);
        let (content, resend_at) = (content.into(), earliest + transfer_time);
        self.batches.push_back(SentBatch {
            header,
            content,
            own_groups,
            delegated_groups,
            sent_at: now,
            resend_at,
        });
    }

    /// The first valid `answer` for a batch lets its blocks count for a cut.
    pub fn handle_answer(
        &mut self,
        context: &mut Context,
        from: NodeId,
        answer: Signed<BatchHeader>,
    ) {
        let Some(validator) = self.validators.iter_mut().find(|validator| validator.node == from)
        else {
            return;
        };
        let last_height = answer.statement.last_height();
        while let Some((_, sent_at)) =
            validator.awaited.pop_front_if(|(height, _)| *height <= last_height)
        {
            let delay = *validator.delay.insert(context.now - sent_at);
            validator.average_delay =
                compute_moving_average(validator.average_delay, delay, DELAY_WEIGHT);
        }
        let index =
            self.batches.iter().position(|batch| batch.header.statement == answer.statement);
        let is_valid = |_: &usize| {
            let (registry, signature) = (&context.registry, [(from, answer.signature)]);
            let mut batch = SignatureBatch::new(registry.network_id());
            answer
                .statement
                .queue_signatures(registry, signature, &mut batch)
                .and_then(|()| batch.verify())
                .is_ok()
        };
        let Some(sent) = index.filter(is_valid).and_then(|index| self.batches.remove(index)) else {
            return;
        };
        context.observe_latencies(&VALIDATION_TIME, [sent.sent_at]);
        let batch = Arc::new(ValidatedBatch::new(sent.header, from, answer.signature));
        context.select_lane(LaneId::CUTS);
        push_to_groups(context, sent.own_groups, |forward_to| CutPacket::PushValidated {
            batch: batch.clone(),
            content: sent.content.clone(),
            forward_to,
        });
        context.select_lane(batch.header.lane);
        context.send_local(LaneId::CUTS, Completion::BatchValidated(batch));
    }

    /// Repeats the overdue batches above `committed_height`, whose packets may have been lost.
    pub fn resend_batches(&mut self, context: &mut Context, committed_height: Height) {
        let now = context.now;
        self.batches.retain(|batch| batch.header.statement.last_height() > committed_height);
        for batch in self.batches.iter_mut().filter(|batch| batch.resend_at <= now) {
            batch.resend_at = now + 2 * (now - batch.sent_at);
            batch.own_groups.append(&mut batch.delegated_groups);
            for validator in &self.validators {
                let (header, blocks) = (batch.header.clone(), batch.content.encodings.clone());
                let packet = CutPacket::Validate { header, blocks, relay_groups: Vec::new() };
                send_packet(context, validator.node, packet);
            }
        }
    }

    /// Returns the groups of each validator, and those that none can supply. A group goes to a
    /// validator of its site, or else to one of the fastest. A late validator stays in its group.
    fn divide_groups(
        &self,
        registry: &Registry,
        now: Instant,
        groups: Vec<Vec<NodeId>>,
    ) -> (Vec<Vec<Vec<NodeId>>>, Vec<Vec<NodeId>>) {
        let prompt =
            Vec::from_iter(self.validators.iter().enumerate().filter_map(|(index, validator)| {
                Some((index, validator.node, validator.get_delay(now)?))
            }));
        let min_delay = prompt.iter().map(|(.., delay)| *delay).min().unwrap_or(0);
        let own_site = registry.get_site(self.identity.node_id);
        let find_nearby_average = |&(index, node, delay): &(usize, NodeId, u64)| {
            (registry.get_site(node) == own_site && delay <= min_delay + PUSH_TIMEOUT)
                .then_some(self.validators[index].average_delay)
        };
        let min_average = prompt.iter().filter_map(find_nearby_average).min().unwrap_or(0);
        let (mut shares, mut own_groups) =
            (vec![Vec::<Vec<NodeId>>::new(); self.validators.len()], Vec::new());
        for mut group in groups {
            group.retain(|member| prompt.iter().all(|(_, node, _)| node != member));
            let Some(site) = group.first().map(|relay| registry.get_site(*relay)) else { continue };
            let rank_supplier = |supplier @ &(index, node, _): &(usize, NodeId, u64)| {
                let is_on_the_way = registry.get_site(node) == site && site != own_site;
                let is_fast = find_nearby_average(supplier)
                    .is_some_and(|average| average <= min_average * 3 / 2 + SUPPLIER_MARGIN);
                let is_stalling = self.validators[index].is_stalling;
                (is_on_the_way || is_fast)
                    .then(|| (!is_on_the_way, is_stalling, shares[index].len(), index))
            };
            match prompt.iter().filter_map(rank_supplier).min() {
                Some((.., index)) => shares[index].push(group),
                None => own_groups.push(group),
            }
        }
        (shares, own_groups)
    }
}
