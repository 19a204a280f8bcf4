//! Follows cascades through the packets of a run, as a watching client and as an observer of all
//! nodes, and explains where the slowest ones waited.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    fmt::Write,
    ops::Range,
};

use veract_packets::{Holder, Packet, Request, Response};
use veract_protocol::{
    Attested, CascadeId, ExecutionResult, HashedEntry, MILLISECOND, MessageId, NodeId, ProcessId,
    SECOND, ShardId, Slot,
};
use veract_state_machine::{Address, Instant, Peer};

use crate::{World, load::HOP_COUNT};

const THRESHOLD: usize = 2;
/// One cascade in this many counts as one of the slowest.
const SLOWEST_PERIOD: usize = 20;
const PULL_SCAN_INTERVAL: u64 = 20 * MILLISECOND;
const STATUS_POLL_INTERVAL: u64 = 60 * MILLISECOND;

/// The steps of one hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    /// A second unit has sent the delivery to a scheduler.
    Attested,
    Proposed,
    /// Under another grant, or in another slot.
    ProposedAgain,
    /// A lane leader has sent the entry to a unit.
    Fed,
    Certified,
    /// A second unit has sent its result.
    Executed,
    /// The client holds two results.
    Received,
}

#[derive(Clone, Copy)]
struct Step {
    time: Instant,
    hop_index: usize,
    stage: Stage,
    sender: Option<NodeId>,
}

struct Hop {
    message_id: MessageId,
    target: ProcessId,
    certified_slot: Option<Slot>,
    /// The distinct signers, or proposals, of each stage.
    sources: BTreeMap<Stage, BTreeSet<u64>>,
}

struct Trace {
    sent_at: Instant,
    hops: Vec<Hop>,
    steps: Vec<Step>,
    pulled_at: Instant,
    is_settled: bool,
}

impl Trace {
    fn get_progress_time(&self) -> Instant {
        self.steps.last().map_or(self.sent_at, |step| step.time)
    }

    /// Returns each step with the time since its predecessor.
    fn list_waits(&self) -> impl Iterator<Item = (u64, Step)> {
        let starts = [self.sent_at].into_iter().chain(self.steps.iter().map(|step| step.time));
        self.steps.iter().zip(starts).map(|(step, start)| (step.time - start, *step))
    }
}

/// One message at one stage.
struct Observation {
    cascade: CascadeId,
    message_id: MessageId,
    target: ProcessId,
    stage: Stage,
    source: u64,
}

impl Observation {
    fn from_entry(entry: &HashedEntry, stage: Stage, source: u64) -> Self {
        let message_id = entry.message_id();
        let cascade = entry.message.get_cascade(message_id);
        Self { cascade, message_id, target: entry.process(), stage, source }
    }
}

#[derive(Default)]
pub struct Tracer {
    traces: BTreeMap<CascadeId, Trace>,
    unsettled: BTreeSet<CascadeId>,
    next_scan: Instant,
    next_status_poll: Instant,
    /// The known holders, if the client follows them. Otherwise it only retries after its timeouts.
    pub(crate) holders: Option<BTreeMap<ShardId, Holder>>,
}

impl Tracer {
    pub(crate) fn add_cascade(&mut self, id: CascadeId, now: Instant) {
        let (hops, steps) = Default::default();
        self.traces
            .insert(id, Trace { sent_at: now, hops, steps, pulled_at: now, is_settled: false });
        self.unsettled.insert(id);
    }

    pub(crate) fn observe_certification(&mut self, world: &World, entry: &HashedEntry) {
        let observation = Observation::from_entry(entry, Stage::Certified, 0);
        if let Some(hop) = self.add_observation(world.now(), None, observation) {
            hop.certified_slot = Some(entry.slot);
        }
    }

    /// Takes the recorded packets, asks for late results, and returns the newly settled cascades.
    pub(crate) fn observe_packets(&mut self, world: &mut World) -> Vec<CascadeId> {
        let mut settled = Vec::new();
        for (from, to, packet) in world.recorded_packets.replace(Vec::new()).unwrap_or_default() {
            let Peer::Node(sender) = from.peer else { continue };
            if world.network.find_cut(from.peer, to.peer).is_some() {
                continue;
            }
            for observation in list_observations(to, &packet) {
                let id = observation.cascade;
                self.add_observation(world.now(), Some(sender), observation);
                if self.traces.get(&id).is_some_and(|trace| trace.is_settled)
                    && self.unsettled.remove(&id)
                {
                    settled.push(id);
                }
            }
        }
        if world.now() >= self.next_scan {
            self.next_scan = world.now() + PULL_SCAN_INTERVAL;
            self.pull_results(world);
            if let Some(holders) =
                self.holders.as_mut().filter(|_| world.now() >= self.next_status_poll)
            {
                self.next_status_poll = world.now() + STATUS_POLL_INTERVAL;
                world.follow_holders(holders, &self.unsettled);
            }
        }
        settled
    }

    fn add_observation(
        &mut self,
        time: Instant,
        sender: Option<NodeId>,
        Observation { cascade, message_id, target, stage, source }: Observation,
    ) -> Option<&mut Hop> {
        let trace = self.traces.get_mut(&cascade).filter(|trace| !trace.is_settled)?;
        let position = trace.hops.iter().position(|hop| hop.message_id == message_id);
        let hop_index = position.unwrap_or_else(|| {
            trace.hops.push(Hop {
                message_id,
                target,
                certified_slot: None,
                sources: BTreeMap::new(),
            });
            trace.hops.len() - 1
        });
        let sources = trace.hops[hop_index].sources.entry(stage).or_default();
        let stage = match (sources.insert(source), stage, sources.len()) {
            (true, Stage::Proposed, 2..) => Some(Stage::ProposedAgain),
            (true, Stage::Proposed | Stage::Fed | Stage::Certified, _) | (true, _, THRESHOLD) => {
                Some(stage)
            }
            _ => None,
        };
        trace.steps.extend(stage.map(|stage| Step { time, hop_index, stage, sender }));
        let received = trace.steps.iter().filter(|step| step.stage == Stage::Received);
        trace.is_settled = stage == Some(Stage::Received) && received.count() == HOP_COUNT;
        Some(&mut trace.hops[hop_index])
    }

    /// Asks the committees for the missing results of the certified hops of stalled cascades.
    fn pull_results(&mut self, world: &mut World) {
        let registry = world.oracle.registry().clone();
        let mut requests = BTreeMap::<_, Vec<_>>::new();
        for id in &self.unsettled {
            let trace = self.traces.get_mut(id).expect("every cascade has a trace");
            let received = trace.steps.iter().rfind(|step| step.stage == Stage::Received);
            let wait_start = received.map_or(0, |step| step.time).max(trace.pulled_at);
            if world.now() < wait_start + world.get_pull_delay() {
                continue;
            }
            trace.pulled_at = world.now();
            for hop in &trace.hops {
                let signers = hop.sources.get(&Stage::Received).cloned().unwrap_or_default();
                let Some(slot) = hop.certified_slot.filter(|_| signers.len() < THRESHOLD) else {
                    continue;
                };
                let shard = hop.target.shard();
                for unit in registry
                    .get_committee(shard)
                    .iter()
                    .filter(|unit| !signers.contains(&unit.0.into()))
                {
                    requests
                        .entry((*unit, registry.get_lane(shard)))
                        .or_default()
                        .push((hop.target, slot));
                }
            }
        }
        for ((unit, lane), slots) in requests {
            world.send_request(unit, lane, Request::GetResults(slots));
        }
    }

    /// Describes, for each second of `period`, the stages for which the slowest twentieth of its
    /// cascades waited, and the longest waits of the slowest one.
    pub fn describe_waits(&self, world: &World, period: Range<Instant>) -> String {
        let get_latency = |trace: &Trace| {
            (if trace.is_settled { trace.get_progress_time() } else { world.now() }) - trace.sent_at
        };
        let mut text = String::new();
        for (second, start) in period.clone().step_by(SECOND as usize).enumerate() {
            let traces = self
                .traces
                .values()
                .filter(|trace| (start..start + SECOND).contains(&trace.sent_at));
            let mut traces = Vec::from_iter(traces);
            traces.sort_by_key(|trace| Reverse(get_latency(trace)));
            traces.truncate(traces.len().div_ceil(SLOWEST_PERIOD));
            let Some(slowest) = traces.first() else { continue };
            let mut totals = BTreeMap::<_, u64>::new();
            for (wait, step) in traces.iter().flat_map(|trace| trace.list_waits()) {
                *totals.entry(step.stage).or_default() += wait / traces.len() as u64;
            }
            _ = write!(text, "second {second}, mean ms until:");
            for (stage, total) in totals {
                _ = write!(text, " {stage:?} {}", total / MILLISECOND);
            }
            _ = writeln!(text, "\n  slowest, {} ms:", get_latency(slowest) / MILLISECOND);
            text += &describe_longest_waits(world, slowest, period.start);
        }
        text
    }
}

fn describe_longest_waits(world: &World, trace: &Trace, origin: Instant) -> String {
    let mut waits = Vec::from_iter(trace.list_waits());
    waits.sort_by_key(|(wait, _)| Reverse(*wait));
    waits.truncate(2);
    let describe_step = |step: Step| {
        let shard = trace.hops[step.hop_index].target.shard();
        let sender = step.sender.map_or(String::new(), |node| {
            format!(" by node {node} in site {}", world.layout.get_site_index(node))
        });
        format!(
            "hop {} to shard {shard} in lane {} was {:?}{sender} at {:.3} s",
            step.hop_index,
            world.oracle.registry().get_lane(shard),
            step.stage,
            (step.time - origin) as f64 / SECOND as f64
        )
    };
    let describe_wait =
        |(wait, step)| format!("    {} ms until {}\n", wait / MILLISECOND, describe_step(step));
    let last_step = trace.steps.last().filter(|_| !trace.is_settled);
    let stall = last_step.map(|step| format!("    unsettled since {}\n", describe_step(*step)));
    waits.into_iter().map(describe_wait).chain(stall).collect()
}

fn list_observations(to: Address, packet: &Packet) -> Vec<Observation> {
    let observe_results = |results: &Attested<ExecutionResult>| {
        let stage = if let Peer::Node(_) = to.peer { Stage::Executed } else { Stage::Received };
        Vec::from_iter(results.batch.values().map(|result| Observation {
            cascade: result.cascade,
            message_id: result.message_id,
            target: result.process,
            stage,
            source: results.signer.0.into(),
        }))
    };
    let observe_feed = |entry| Observation::from_entry(entry, Stage::Fed, 0);
    match packet {
        Packet::Deliver(messages) => Vec::from_iter(messages.batch.values().map(|message| {
            let message_id = message.compute_id();
            Observation {
                cascade: message.get_cascade(message_id),
                message_id,
                target: message.target(),
                stage: Stage::Attested,
                source: messages.signer.0.into(),
            }
        })),
        Packet::Propose(proposal) => Vec::from_iter(proposal.entries.iter().map(|entry| {
            let grant = proposal.header.grant.0.first_chunk().expect("a hash has 32 bytes");
            Observation::from_entry(entry, Stage::Proposed, u64::from_le_bytes(*grant) ^ entry.slot)
        })),
        Packet::TentativeBlock { block, .. } => block.entries.iter().map(observe_feed).collect(),
        Packet::Feed(feed) => {
            feed.blocks.iter().flat_map(|block| &block.entries).map(observe_feed).collect()
        }
        Packet::Results(results) => observe_results(results),
        Packet::Response { response, .. } => match &**response {
            Ok(Response::Results(results)) => observe_results(results),
            _ => Vec::new(),
        },
        _ => Vec::new(),
    }
}
