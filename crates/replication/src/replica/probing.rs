//! Measures how quickly this replica reaches its peers, whoever leads.
//!
//! A leader's own traffic cannot tell a slow leader from a wide network. Probes between all
//! replicas can, and they show which replica would be quicker (journal/decisions/generations.md).

use std::collections::{BTreeMap, VecDeque};

use veract_packets::Packet;
use veract_protocol::{MILLISECOND, NodeId, SiteId, compute_moving_average};
use veract_state_machine::{Context, Instant};

use super::Replica;
use crate::{
    timing::HEARTBEAT_INTERVAL,
    wire::{Body, Header, encode_message},
};

/// The number of round trips in the median.
const SAMPLE_COUNT: usize = 15;
const PROBE_TIMEOUT: u64 = 1_000 * MILLISECOND;
/// Limits the effect of one pause on the average stall.
const MAX_STALL_SAMPLE: u64 = 500 * MILLISECOND;

#[derive(Default)]
pub(super) struct Prober {
    /// When the next probe is due; `None` before the first.
    pub due_at: Option<Instant>,
    /// Selects the next peer.
    probe_count: usize,
    /// The last round trip to each peer, and when it ended.
    round_trips: BTreeMap<NodeId, (u64, Instant)>,
    /// When the probes were sent that may still be answered in time.
    unanswered: VecDeque<Instant>,
    /// `None` stands for a lost probe: a majority then needs more distant peers.
    recent_round_trips: VecDeque<Option<u64>>,
    pub median_round_trip: u64,
    /// The moving average of the time by which the probes were late. A node that is starved of CPU
    /// time measures short round trips whenever it runs.
    average_stall: u64,
    /// For how long the owner's oldest work has waited for another thread. It counts as a stall.
    application_delay: u64,
}

impl Prober {
    /// Records the answer of `peer` to the probe of `sent_at`.
    pub fn add_answer(&mut self, now: Instant, peer: NodeId, sent_at: Instant) {
        self.unanswered.retain(|time| *time != sent_at);
        self.round_trips.insert(peer, (now - sent_at, now));
        self.add_sample(Some(now - sent_at));
    }

    fn add_sample(&mut self, round_trip: Option<u64>) {
        self.recent_round_trips.push_front(round_trip);
        self.recent_round_trips.truncate(SAMPLE_COUNT);
        let mut answered = Vec::from_iter(self.recent_round_trips.iter().flatten().copied());
        answered.sort_unstable();
        // This replica counts itself, so a majority takes somewhat fewer than half of its peers.
        let median = answered.get(self.recent_round_trips.len() * 2 / 5).or(answered.last());
        self.median_round_trip = median.copied().unwrap_or(self.median_round_trip);
    }

    /// Returns the longest recent round trip. After the loss of a site, a quorum may need that peer.
    pub fn get_max_round_trip(&self) -> u64 {
        self.recent_round_trips.iter().flatten().copied().max().unwrap_or(0)
    }

    /// Returns the microseconds in which this replica reacts and hears from a majority.
    pub fn get_delay(&self) -> u32 {
        (self.median_round_trip + self.average_stall).try_into().unwrap_or(u32::MAX)
    }
}

/// Sends `body` without the sender's state: a probe is no evidence that its receiver is heard.
pub(super) fn send_probe_message<C>(context: &mut Context<C>, node: NodeId, body: Body) {
    let bytes = encode_message(&Header::default(), &body, &[]);
    context.broadcast(vec![node], Packet::Replication(bytes));
}

impl Replica {
    /// Sets the microseconds for which the owner's oldest work for the next block has waited.
    pub fn set_application_delay(&mut self, delay: u64) {
        self.prober.application_delay = delay;
    }

    /// Returns the microseconds by which the disk or the owner delays a block on this replica.
    pub fn get_local_delay(&self) -> u64 {
        self.get_sync_latency().max(self.prober.application_delay)
    }

    /// Returns the last round trip to `node` in microseconds, queues included.
    pub fn get_round_trip(&self, node: NodeId) -> Option<u64> {
        self.prober.round_trips.get(&node).map(|(round_trip, _)| *round_trip)
    }

    /// Returns whether `node` has answered one of the latest probes. On a large tier those reach only
    /// a sample of the peers, which differs by replica.
    pub fn is_known_alive(&self, now: Instant, node: NodeId) -> bool {
        let window = SAMPLE_COUNT as u64 * HEARTBEAT_INTERVAL;
        self.prober.round_trips.get(&node).is_some_and(|(_, ended_at)| now < ended_at + window)
    }

    /// On the leader, returns the silence in microseconds of each site of which no replica has answered
    /// this term, although one could have. It begins before the election, at the last message or probe.
    pub fn list_silent_sites<C>(&self, context: &Context<C>) -> BTreeMap<SiteId, u64> {
        let Some(leadership) = &self.leadership else { return BTreeMap::new() };
        let term_age = self.clock.get_elapsed(leadership.started_at);
        let mut sites = BTreeMap::<_, Vec<NodeId>>::new();
        for node in self.replicas() {
            if let Some(site) = context.registry.get_site(node) {
                sites.entry(site).or_default().push(node);
            }
        }
        let list_silences = |node: &NodeId| {
            let message = self.peers.get(node).map(|peer| self.clock.get_elapsed(peer.received_at));
            let answer = self.prober.round_trips.get(node).map(|(_, time)| context.now - time);
            message.into_iter().chain(answer).chain((*node == self.identity.node_id).then_some(0))
        };
        let measure_silence = |(site, nodes): (SiteId, Vec<NodeId>)| {
            let silence = nodes.iter().flat_map(list_silences).min()?;
            let round_trip = nodes.iter().filter_map(|node| self.get_round_trip(*node)).min()?;
            // The silence of one replica says nothing about its site.
            (nodes.len() > 1 && (round_trip + HEARTBEAT_INTERVAL..silence).contains(&term_age))
                .then_some((site, silence))
        };
        sites.into_iter().filter_map(measure_silence).collect()
    }

    /// Probes the next peer in each heartbeat interval. A node has many logs of single lanes, whose
    /// leaders are spread evenly instead.
    pub(super) fn run_prober<C>(&mut self, context: &mut Context<C>) {
        let (now, node_id) = (context.now, self.identity.node_id);
        let Some(stall) = now.checked_sub(self.prober.due_at.unwrap_or(now)) else { return };
        let is_probing = self.is_member() && self.membership.is_shared_log;
        self.prober.due_at = is_probing.then_some(now + HEARTBEAT_INTERVAL);
        let prober = &mut self.prober;
        let stall = stall.max(prober.application_delay);
        prober.average_stall =
            compute_moving_average(prober.average_stall, stall.min(MAX_STALL_SAMPLE), 7);
        while prober.unanswered.pop_front_if(|sent_at| now >= *sent_at + PROBE_TIMEOUT).is_some() {
            prober.add_sample(None);
        }
        // The ranking is in hash order, so consecutive peers are a fair sample of the sites.
        let ranking = &self.membership.ranking;
        let offset = usize::from(node_id.0) + prober.probe_count;
        let peers = ranking.iter().cycle().skip(offset % ranking.len().max(1)).take(2);
        if prober.due_at.is_some()
            && let Some((skipped_count, peer)) =
                peers.enumerate().find(|(_, peer)| **peer != node_id)
        {
            prober.probe_count += 1 + skipped_count;
            prober.unanswered.push_back(now);
            send_probe_message(context, *peer, Body::Probe { sent_at: now });
        }
    }
}
