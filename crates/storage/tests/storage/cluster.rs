//! Five or more storage nodes with one lane, whose leader does not lead the cuts.

use std::sync::Arc;

use veract_log_store::{LaneLog, Store};
use veract_packets::Packet;
use veract_protocol::{
    testing::{TestNetwork, build_genesis, derive_key},
    *,
};
use veract_state_machine::{Address, Machine};

use crate::{
    harness::{LANE, SCHEDULER, build_proposal, build_store},
    node::{Node, SentPacket},
    replicas::run_network,
};

pub fn spawn_processes(network: &mut TestNetwork, count: usize) -> Packet {
    let (key, module) = (derive_key("client"), hash_object(b"module"));
    let spawns =
        Vec::from_iter((0..count).map(|_| network.sign_spawn(&key, ShardId(0), module, b"")));
    build_proposal(network, spawns)
}

pub struct Cluster {
    pub network: TestNetwork,
    pub process: ProcessId,
    pub nodes: Vec<Node>,
    pub stores: Vec<Arc<Store>>,
    /// The indexes of the first leaders of the lane and of the cuts.
    pub leader_index: usize,
    pub cut_leader_index: usize,
}

impl Cluster {
    pub fn start() -> Self {
        Self::start_on(|network, _| build_store(network))
    }

    /// Like [`Self::start`]; `open_store` takes the first blocks and the index of the node.
    pub fn start_on(open_store: impl Fn(&TestNetwork, usize) -> Arc<Store>) -> Self {
        Self::start_tier(5, None, open_store)
    }

    /// Returns once the replicas that do not validate the lane have made it opaque.
    pub fn start_with_validators(node_count: usize, validator_count: u16) -> Self {
        Self::start_tier(node_count, Some(validator_count), |network, _| build_store(network))
    }

    fn start_tier(
        node_count: usize,
        validator_count: Option<u16>,
        open_store: impl Fn(&TestNetwork, usize) -> Arc<Store>,
    ) -> Self {
        let parameters = Parameters { lane_count: 1, shard_count: 1, ..Parameters::default() };
        let mut network = TestNetwork::from_genesis(build_genesis(parameters, 1, 3, node_count));
        if let Some(count) = validator_count {
            let (registry, change) =
                (&network.registry, MembershipChange::SetValidatorCount(count));
            let command = AdministratorCommand::sign(
                registry.history_id(),
                &derive_key("administrator"),
                registry.command_count(),
                change,
            );
            network.change_registry(RegistryChange::Membership(command), None);
        }
        let module = network.upload_module(b"module");
        let spawn = network.sign_spawn(&derive_key("client"), ShardId(0), module, b"");
        network.append_messages(vec![spawn.clone().into()]);
        let (registry, stores) = (
            &network.registry,
            Vec::from_iter((0..node_count).map(|index| open_store(&network, index))),
        );
        let start_node = |(id, store): (&NodeId, &Arc<Store>)| {
            Node::start(store.clone(), registry, *id, LANE, id.0.into())
        };
        let mut nodes =
            Vec::from_iter(registry.get_replicas(LANE).iter().zip(&stores).map(start_node));
        run_network(&mut nodes, SECOND, |_| true);
        // A replica keeps a lane decoded for five seconds after its last duty.
        for _ in 0..validator_count.map_or(0, |_| 6) {
            network.time += SECOND;
            nodes.iter_mut().for_each(|node| node.context.wall_time = network.time);
            run_network(&mut nodes, SECOND, |_| true);
        }
        let leads_cuts = |node: &Node| {
            node.machines[&LaneId::CUTS].get_status().gauges.contains(&("replication_is_leader", 1))
        };
        let cut_leader_index = nodes.iter().position(leads_cuts).unwrap();
        let leader_index = nodes.iter().position(|node| node.machines.contains_key(&LANE)).unwrap();
        assert_ne!(leader_index, cut_leader_index);
        let log = stores[leader_index].open_lane(LANE);
        for height in network.get_height(LANE) + 1..=log.get_last_height() {
            network.adopt_block(log.read_block(height).unwrap());
        }
        Self { network, process: spawn.target, nodes, stores, leader_index, cut_leader_index }
    }

    pub fn open_log(&self, index: usize) -> LaneLog {
        self.stores[index].open_lane(LANE)
    }

    /// Returns the generation of the last block of the node with `index`.
    pub fn get_generation(&self, index: usize) -> GenerationNumber {
        let log = self.open_log(index);
        log.get_term(log.get_last_height()).unwrap().to_generation()
    }

    pub fn send_proposal(&mut self) {
        self.send_message(b"");
    }

    /// Proposes a message with `payload` for [`Cluster::process`] to the first lane leader.
    pub fn send_message(&mut self, payload: &[u8]) {
        let message = self.network.sign_message(&derive_key("client"), self.process, payload);
        let packet = build_proposal(&mut self.network, [message]);
        let from = Address { peer: SCHEDULER, lane: LANE };
        self.nodes[self.leader_index].receive_packet(from, LANE, packet).unwrap();
    }

    /// Returns the packets that were sent meanwhile, whether or not each `is_delivered`.
    pub fn run_for(
        &mut self,
        duration: u64,
        is_delivered: impl Fn(&SentPacket) -> bool,
    ) -> Vec<Packet> {
        let mut packets = Vec::new();
        run_network(&mut self.nodes, duration, |sent| {
            packets.push(Packet::clone(&sent.packet));
            is_delivered(sent)
        });
        packets
    }

    /// Runs until the node with `index` has the first block of a later generation.
    pub fn run_until_next_generation(
        &mut self,
        index: usize,
        is_delivered: impl Fn(&SentPacket) -> bool,
    ) -> Vec<Packet> {
        let (generation, mut packets) = (self.get_generation(index), Vec::new());
        for _ in 0..10_000 {
            packets.extend(self.run_for(MILLISECOND, &is_delivered));
            if self.get_generation(index) > generation {
                return packets;
            }
        }
        panic!("no generation followed {generation} within 10 s")
    }
}
