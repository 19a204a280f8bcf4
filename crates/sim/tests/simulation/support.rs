//! A world with the standard workload, and steady load on one process.

use veract_protocol::testing::derive_key;
use veract_protocol::{
    Body, ClientMessage, LaneId, MILLISECOND, MessageId, NodeId, ProcessId, SECOND, Timestamp,
};
use veract_sim::{Layout, Workload, World};

pub struct Simulation {
    pub world: World,
    pub workload: Workload,
    /// The process under test, and its lane and home scheduler.
    pub process: ProcessId,
    pub lane: LaneId,
    pub home: NodeId,
}

impl Simulation {
    pub fn new(seed: u64) -> Self {
        Self::with_layout(seed, Layout::default())
    }

    pub fn with_layout(seed: u64, layout: Layout) -> Self {
        let mut world = World::new(seed, layout);
        let workload = Workload::spawn_processes(&mut world);
        // Leadership reaches the preferred replicas in this time.
        world.run_for(4 * SECOND);
        let (process, registry) = (workload.stress[0], world.oracle.registry());
        let (lane, home) =
            (registry.get_lane(process.shard()), registry.get_home(process.shard()).unwrap());
        Self { world, workload, process, lane, home }
    }

    pub fn get_holder(&self) -> NodeId {
        self.world.oracle.get_grant(self.process.shard()).unwrap().scheduler
    }

    pub fn get_leader(&self) -> NodeId {
        self.world.find_leader(self.lane).unwrap()
    }

    pub fn list_followers(&self) -> Vec<NodeId> {
        let replicas = self.world.oracle.registry().get_replicas(self.lane).iter();
        replicas.copied().filter(|node| *node != self.get_leader()).collect()
    }

    pub fn get_committee(&self) -> Vec<NodeId> {
        self.world.oracle.registry().get_committee(self.process.shard()).to_vec()
    }

    /// Returns a stress process in another lane.
    pub fn find_remote_process(&self) -> ProcessId {
        let is_remote = |process: &&ProcessId| {
            self.world.oracle.registry().get_lane(process.shard()) != self.lane
        };
        *self.workload.stress.iter().find(is_remote).unwrap()
    }

    pub fn send_command(&mut self, command: &str) -> MessageId {
        let message = self.workload.sign_message(&self.world, self.process, command);
        let message_id = message.compute_id();
        self.world.submit_messages([message]);
        message_id
    }

    /// Sends `command`, and returns the time until the client holds its assignment.
    pub fn assign_command(&mut self, command: &str, timeout: u64) -> u64 {
        let message_id = self.send_command(command);
        self.world.wait_until("assignment", timeout, |world| {
            world.client.assignments.contains_key(&message_id)
        })
    }

    pub fn sign_with_expiry(&self, nonce: u64, expires_at: Timestamp) -> ClientMessage {
        let (network_id, key) = (self.world.oracle.registry().network_id(), derive_key("client"));
        ClientMessage::sign(
            network_id,
            &key,
            self.process,
            nonce,
            expires_at,
            Body::from_payload(""),
        )
    }

    /// Sends a message with the default expiry, runs for `duration`, and returns whether the message has a slot.
    pub fn is_assigned_within(&mut self, duration: u64) -> bool {
        let message = self.sign_with_expiry(0, self.world.get_time() + 60 * SECOND);
        let message_id = message.compute_id();
        self.world.submit_messages([message]);
        self.world.run_for(duration);
        self.world.client.assignments.contains_key(&message_id)
    }

    /// Sends 3,000 messages/s for `duration`, and returns the longest time without a new slot.
    pub fn run_hot_load(&mut self, duration: u64) -> u64 {
        let (mut gap, mut longest_gap) = (0, 0);
        for _ in 0..duration / (5 * MILLISECOND) {
            let last_slot = self.world.oracle.get_last_slot(self.process);
            let messages: Vec<_> = (0..15)
                .map(|_| self.workload.sign_message(&self.world, self.process, ""))
                .collect();
            self.world.submit_messages(messages);
            self.world.run_for(5 * MILLISECOND);
            gap = if self.world.oracle.get_last_slot(self.process) > last_slot {
                0
            } else {
                gap + 5 * MILLISECOND
            };
            longest_gap = gap.max(longest_gap);
        }
        longest_gap
    }

    pub fn heal_and_verify(&mut self) {
        self.world.heal_and_verify();
        self.workload.check_market(&self.world);
    }
}
