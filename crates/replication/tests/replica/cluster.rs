//! A seeded event loop that checks the safety properties after every step.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use veract_log_store::MemoryDisk;
use veract_packets::Packet;
use veract_protocol::{
    Bytes, Hash, HashedBlock, Height, LaneId, MILLISECOND, NodeId, NodeRole, Parameters, Record,
    Recovery, Registry, RegistryChange, SECOND, Term, get_term_epoch,
    testing::{START_TIME, build_genesis},
};
use veract_replication::{Completion, Replica};
use veract_state_machine::{Context, Effect, TaskKind};

use crate::node::{Node, Process};

enum Event {
    Message { from: NodeId, bytes: Bytes },
    Task { start_count: u64, task: Box<dyn FnOnce() -> Completion + Send> },
    Disconnect(NodeId),
    Flush,
}

/// Nodes are addressed by their index in `nodes`.
pub struct Cluster {
    pub lane: LaneId,
    pub registry: Arc<Registry>,
    pub nodes: Vec<Node>,
    pub now: u64,
    pub random: StdRng,
    /// One-way microseconds, to which up to `jitter` is added. Jitter reorders messages.
    pub latency: u64,
    pub jitter: u64,
    /// If present, a message delays later ones from its sender at this many bytes per microsecond.
    pub bandwidth: Option<usize>,
    pub block_bytes: usize,
    /// The probability of a lost message, and also that of a duplicate.
    pub loss_probability: f64,
    pub blocked_links: BTreeSet<(usize, usize)>,
    /// Blocks that the leader proposes as fast as pacing allows.
    pub backlog: u64,
    pub counters: BTreeMap<&'static str, u64>,
    pub halt_reasons: Vec<String>,
    /// If present, receives each message with its sender.
    pub captured_messages: Option<Vec<(NodeId, Bytes)>>,
    pub certified_roots: BTreeMap<Height, Hash>,
    leaders: BTreeMap<u64, (usize, u64)>,
    events: BTreeMap<(u64, u64), (usize, Event)>,
    event_count: u64,
}

impl Cluster {
    /// Returns a cluster whose nodes are all stopped.
    pub fn new(node_count: usize, lane: LaneId, seed: u64) -> Self {
        let registry =
            Registry::new(build_genesis(Parameters::default(), 4, 5, node_count)).unwrap();
        let storage_nodes = registry.nodes().iter().filter(|node| node.role == NodeRole::Storage);
        Self {
            lane,
            nodes: storage_nodes.map(|node| Node::new(node.id, seed)).collect(),
            registry: Arc::new(registry),
            now: 0,
            random: StdRng::seed_from_u64(seed),
            latency: 100,
            jitter: 0,
            bandwidth: None,
            block_bytes: 256,
            loss_probability: 0.0,
            blocked_links: BTreeSet::new(),
            backlog: 0,
            counters: BTreeMap::new(),
            halt_reasons: Vec::new(),
            captured_messages: None,
            certified_roots: BTreeMap::new(),
            leaders: BTreeMap::new(),
            events: BTreeMap::new(),
            event_count: 0,
        }
    }

    /// Returns a converged cluster that node 0 leads.
    pub fn start(node_count: usize) -> Self {
        let mut cluster = Self::new(node_count, LaneId(0), 1);
        (0..node_count).for_each(|index| cluster.start_node(index));
        cluster.wait_until_converged(SECOND);
        assert_eq!(cluster.find_leader(), Some(0));
        cluster
    }

    pub fn start_node(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        node.start_count += 1;
        let registry = node.stale_registry.as_ref().unwrap_or(&self.registry);
        node.process = Some(Process::start(node, registry, self.lane, self.random.random()));
        self.schedule(0, index, Event::Flush);
    }

    /// Ends the process and closes its connections. Unsynced writes may survive.
    pub fn kill_node(&mut self, index: usize) {
        self.nodes[index].process = None;
        for peer in 0..self.nodes.len() {
            self.schedule(self.latency, peer, Event::Disconnect(self.nodes[index].id));
        }
    }

    pub fn cut_power(&mut self, index: usize) {
        self.nodes[index].process = None;
        self.nodes[index].disk.simulate_power_loss();
    }

    pub fn restart_with_empty_disk(&mut self, index: usize) {
        self.nodes[index].disk = Arc::new(MemoryDisk::new(self.now));
        self.start_node(index);
    }

    /// Blocks every link whose ends do not share one of `groups`, and opens the others.
    pub fn connect_only(&mut self, groups: &[&[usize]]) {
        let indexes = 0..self.nodes.len();
        let links = indexes.clone().flat_map(|from| indexes.clone().map(move |to| (from, to)));
        self.blocked_links = links
            .filter(|(from, to)| {
                !groups.iter().any(|group| group.contains(from) && group.contains(to))
            })
            .collect();
    }

    pub fn flush_all(&mut self) {
        (0..self.nodes.len()).for_each(|index| self.schedule(0, index, Event::Flush));
    }

    pub fn submit_blocks(&mut self, block_count: u64) {
        self.backlog = self.backlog.saturating_add(block_count);
        self.flush_all();
    }

    pub fn commit_blocks(&mut self, block_count: u64) {
        let expected_height = self.get_certified_height() + block_count;
        self.submit_blocks(block_count);
        self.wait_until(10 * SECOND, |cluster| cluster.get_certified_height() >= expected_height);
    }

    pub fn inject_message(&mut self, from: NodeId, to: usize, bytes: Bytes) {
        self.schedule(0, to, Event::Message { from, bytes });
    }

    pub fn get_process(&self, index: usize) -> &Process {
        self.nodes[index].process.as_ref().expect("the node is running")
    }

    pub fn get_replica(&self, index: usize) -> &Replica {
        &self.get_process(index).replica
    }

    pub fn get_count(&self, name: &str) -> u64 {
        self.counters.get(name).copied().unwrap_or(0)
    }

    pub fn get_certified_height(&self) -> Height {
        self.certified_roots.last_key_value().map_or(0, |(height, _)| *height)
    }

    fn list_processes(&self) -> impl Iterator<Item = (usize, &Process)> {
        self.nodes
            .iter()
            .enumerate()
            .filter_map(|(index, node)| Some((index, node.process.as_ref()?)))
    }

    /// Returns the leader with the highest term.
    pub fn find_leader(&self) -> Option<usize> {
        let leaders = self
            .list_processes()
            .filter_map(|(index, process)| Some((process.replica.get_leading_term()?, index)));
        leaders.max().map(|(_, index)| index)
    }

    /// Seals and scrubs on every running node.
    pub fn run_maintenance(&self) {
        for (_, process) in self.list_processes() {
            while process.store.run_maintenance().is_ok() && process.store.needs_maintenance() {}
        }
    }

    /// Waits until every running member is ready and holds exactly the certified blocks.
    #[track_caller]
    pub fn wait_until_converged(&mut self, timeout: u64) -> u64 {
        self.wait_until(timeout, |cluster| {
            let height = cluster.get_certified_height();
            let mut members =
                cluster.list_processes().filter(|(_, process)| process.replica.is_member());
            cluster.backlog == 0
                && cluster.find_leader().is_some()
                && members.all(|(_, process)| {
                    process.replica.is_ready()
                        && process.checked_height == height
                        && process.log.get_last_height() == height
                })
        })
    }

    /// Returns the elapsed time, and panics if `condition` does not hold within `timeout`.
    #[track_caller]
    pub fn wait_until(&mut self, timeout: u64, condition: impl Fn(&Self) -> bool) -> u64 {
        let start = self.now;
        while !condition(self) {
            if !self.run_step(start + timeout) {
                let statuses = self.list_processes().take(13).map(|(index, process)| {
                    format!("\n{index}: {:?}", process.replica.get_status())
                });
                panic!(
                    "condition is false after {} ms{}",
                    timeout / MILLISECOND,
                    statuses.collect::<String>()
                );
            }
        }
        self.now - start
    }

    pub fn run_for(&mut self, duration: u64) {
        let end = self.now + duration;
        while self.run_step(end) {}
    }

    fn schedule(&mut self, delay: u64, index: usize, event: Event) {
        self.event_count += 1;
        self.events.insert((self.now + delay, self.event_count), (index, event));
    }

    /// Runs the next event or deadline, or returns false if there is none up to `end`.
    fn run_step(&mut self, end: u64) -> bool {
        let deadlines = self.list_processes().filter_map(|(index, process)| {
            Some((process.replica.get_deadline()?.max(self.nodes[index].paused_until), index))
        });
        let (deadline, index) = deadlines.min().unwrap_or((u64::MAX, 0));
        let event_time = self.events.first_key_value().map_or(u64::MAX, |((time, _), _)| *time);
        self.now = deadline.min(event_time).clamp(self.now, end);
        if event_time <= self.now {
            let (_, (index, event)) = self.events.pop_first().unwrap();
            self.deliver_event(index, event);
        } else if deadline <= self.now {
            self.deliver_event(index, Event::Flush);
        }
        deadline.min(event_time) <= end
    }

    fn deliver_event(&mut self, index: usize, event: Event) {
        let node = &mut self.nodes[index];
        if let Some(delay @ 1..) = node.paused_until.checked_sub(self.now) {
            return self.schedule(delay, index, event);
        }
        let Some(Process { replica, application, .. }) = &mut node.process else { return };
        let wall_time = (START_TIME + self.now).saturating_add_signed(node.wall_clock_offset);
        let registry = node.stale_registry.as_ref().unwrap_or(&self.registry);
        let mut context = Context::new(self.now, wall_time, registry.clone());
        match event {
            Event::Message { from, bytes } => {
                match Replica::prepare(&self.registry, self.lane, bytes) {
                    Ok(message) => replica.handle_message(&mut context, application, from, message),
                    Err(_) => context.count("malformed_messages", 1),
                }
            }
            Event::Task { start_count, task } if start_count == node.start_count => {
                replica.handle_completion(&mut context, application, task())
            }
            Event::Disconnect(peer) => replica.handle_disconnect(&mut context, application, peer),
            Event::Task { .. } | Event::Flush => {}
        }
        while self.backlog > 0
            && let Some(mut block) = replica.begin_block(&context)
        {
            self.backlog -= 1;
            application.0 += 1;
            block.records.push(Record::Blob(
                self.random.random::<[u8; 256]>().repeat(self.block_bytes / 256).into(),
            ));
            replica.propose(Arc::new(HashedBlock::new(block)));
        }
        replica.flush(&mut context, application);
        assert!(
            replica.get_deadline().is_none_or(|deadline| deadline > self.now),
            "flush left a deadline due"
        );
        if let Some(required_epoch) = replica.get_required_epoch()
            && required_epoch > replica.get_started_epoch()
        {
            // This stands in for the control lane of the node.
            let epoch = (wall_time / SECOND).max(required_epoch);
            replica.set_started_epoch(epoch);
            if epoch > self.registry.recovery_epoch() {
                let change = RegistryChange::Recovery(Recovery { epoch, missing_modules: vec![] });
                let record = self.registry.build_record(change);
                self.registry = Arc::new(self.registry.apply_record(&record).unwrap());
            }
        }
        self.check_safety(index);
        self.perform_effects(index, context.effects);
    }

    fn perform_effects(&mut self, index: usize, effects: Vec<Effect<Completion>>) {
        for effect in effects {
            match effect {
                Effect::Broadcast(
                    recipients,
                    Packet::Replication(bytes) | Packet::UnorderedReplication(bytes),
                ) => self.broadcast(index, &recipients, &bytes),
                Effect::Spawn(kind, task) => {
                    let Node { start_count, sync_latency, .. } = self.nodes[index];
                    let delay = if kind == TaskKind::Sync { sync_latency } else { MILLISECOND };
                    *self.counters.entry("tasks").or_default() += 1;
                    self.schedule(delay, index, Event::Task { start_count, task });
                }
                Effect::Count(name, amount) => *self.counters.entry(name).or_default() += amount,
                Effect::Halt(reason) => {
                    self.halt_reasons.push(reason);
                    return self.kill_node(index);
                }
                _ => panic!("a replica has no other effects"),
            }
        }
    }

    fn broadcast(&mut self, index: usize, recipients: &[NodeId], bytes: &Bytes) {
        let sender = &mut self.nodes[index];
        let duration =
            self.bandwidth.map_or(0, |bandwidth| recipients.len() * bytes.len() / bandwidth);
        sender.transmitting_until = sender.transmitting_until.max(self.now) + duration as u64;
        let (from, base_delay) = (sender.id, sender.transmitting_until - self.now + self.latency);
        for (name, amount) in [
            ("encodings", 1),
            ("messages", recipients.len()),
            ("bytes", recipients.len() * bytes.len()),
        ] {
            *self.counters.entry(name).or_default() += amount as u64;
        }
        if let Some(messages) = &mut self.captured_messages {
            messages.push((from, bytes.clone()));
        }
        for recipient in recipients {
            let to = self.nodes.binary_search_by_key(recipient, |node| node.id).unwrap();
            let is_lost = self.blocked_links.contains(&(index, to))
                || self.random.random_bool(self.loss_probability);
            let copy_count = if is_lost {
                0
            } else {
                1 + usize::from(self.random.random_bool(self.loss_probability))
            };
            for _ in 0..copy_count {
                let delay = base_delay + self.random.random_range(0..=self.jitter);
                self.schedule(delay, to, Event::Message { from, bytes: bytes.clone() });
            }
        }
    }

    /// Asserts one leader per term, and that all certificates are valid and of one log.
    fn check_safety(&mut self, index: usize) {
        let node = &mut self.nodes[index];
        let process = node.process.as_mut().unwrap();
        assert_eq!(process.application.0, process.log.get_last_height());
        if let Some(term) = process.replica.get_leading_term() {
            let leader = (index, node.start_count);
            assert_eq!(
                *self.leaders.entry(term.0).or_insert(leader),
                leader,
                "term {term} has two leaders"
            );
        }
        let Some(certificate) = process.replica.get_certificate() else { return };
        let vote = certificate.vote;
        if vote.height == std::mem::replace(&mut process.checked_height, vote.height) {
            return;
        }
        // A node may still hold a certificate of an abandoned history.
        let epoch =
            self.leaders.last_key_value().map_or(0, |(term, _)| get_term_epoch(Term(*term)));
        if get_term_epoch(vote.term) < epoch.max(self.registry.recovery_epoch()) {
            return;
        }
        certificate.verify(&self.registry).unwrap();
        if let Some((height, expected_root)) =
            self.certified_roots.range(..=vote.height).next_back()
            && let Ok(root) = process.log.get_root(*height)
        {
            assert_eq!(root, *expected_root, "node {index} lost the certified block {height}");
        }
        if self.certified_roots.insert(vote.height, vote.root).is_none()
            && vote.height < self.get_certified_height()
        {
            let highest_term = self.leaders.last_key_value().map_or(0, |(term, _)| *term);
            assert!(
                vote.term < Term(highest_term),
                "the latest leader lacks a certified block above {}",
                vote.height
            );
        }
    }
}
