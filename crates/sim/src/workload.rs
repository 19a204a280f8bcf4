//! The processes of a run, and the messages that clients send them.

use rand::RngExt;
use veract_examples::{
    PlannedSpawn, STRESS, chain,
    market::{Market, STATUS_QUERY},
};
use veract_protocol::{
    Body, ClientMessage, Hash, ProcessId, SECOND, SecretKey, ShardId, testing::derive_key,
};

use crate::{World, layout::choose_value};

/// Longer than any run, so that every message must get a slot.
pub(crate) const MESSAGE_TTL: u64 = 500 * SECOND;
const PROCESSES_PER_KIND: u64 = 4;

pub struct Workload {
    /// Its first auction stays open, and its second closes during the run.
    pub market: Market,
    pub chain: Vec<PlannedSpawn>,
    pub stress: Vec<ProcessId>,
    /// The stress processes of added shards whose spawns have no slot yet.
    pending_stress: Vec<ProcessId>,
    /// Each shard below it has had processes.
    used_shard_count: u16,
    operator: SecretKey,
    bidders: Vec<SecretKey>,
    next_nonce: u64,
}

impl Workload {
    /// Spawns the processes, and waits for their assignments.
    pub fn spawn_processes(world: &mut World) -> Self {
        let operator = derive_key("operator");
        let creator = operator.public_key();
        let shard_count = u64::from(world.layout.parameters.shard_count);
        let first_shard = world.random.random_range(0..shard_count);
        let mut shards = (first_shard..).map(|index| ShardId((index % shard_count) as u16));
        let mut take_shard = || shards.next().expect("the range is endless");
        let mut market = Market::new(creator);
        let bidders: Vec<_> = (0..3).map(|index| derive_key(&format!("bidder-{index}"))).collect();
        for (bidder, balance) in bidders.iter().zip([1_000_000, 10_000, 1_000]) {
            market.add_escrow(take_shard(), bidder.public_key(), balance);
        }
        for deadline in
            [None, Some(world.get_time() + world.random.random_range(SECOND..8 * SECOND))]
        {
            let bot = market.add_bot(take_shard());
            market.add_auction(take_shard(), market.escrows[0].spawn.process, bot, deadline);
        }
        let chain: Vec<_> = (0..PROCESSES_PER_KIND)
            .map(|index| chain::plan_process(creator, take_shard(), index))
            .collect();
        let plan_stress =
            |nonce| PlannedSpawn::new(&STRESS, creator, take_shard(), nonce, b"grow 8".to_vec());
        let stress: Vec<_> = (0..PROCESSES_PER_KIND).map(plan_stress).collect();
        let (network_id, expires_at) =
            (world.oracle.registry().network_id(), world.get_time() + MESSAGE_TTL);
        let spawns = market.spawns().chain(&chain).chain(&stress);
        world.submit_messages(spawns.map(|spawn| spawn.sign(network_id, &operator, expires_at)));
        world.wait_until("spawning", 30 * SECOND, |world| world.client.is_idle());
        let stress = stress.iter().map(|spawn| spawn.process).collect();
        let (pending_stress, used_shard_count) = (Vec::new(), shard_count as u16);
        let next_nonce = PROCESSES_PER_KIND;
        Self {
            market,
            chain,
            stress,
            pending_stress,
            used_shard_count,
            operator,
            bidders,
            next_nonce,
        }
    }

    /// Spawns a stress process in each shard that was opened since the last call. Each makes an older
    /// process spawn a child, wherever the network puts that, and joins `stress` once it has a slot.
    pub fn follow_growth(&mut self, world: &mut World) {
        let is_spawned = |process: &mut ProcessId| world.oracle.get_last_slot(*process) > 0;
        self.stress.extend(self.pending_stress.extract_if(.., is_spawned));
        let registry = world.oracle.registry().clone();
        let shard_count = registry.parameters().open_shard_count();
        for shard in std::mem::replace(&mut self.used_shard_count, shard_count)..shard_count {
            let other = self.stress[usize::from(shard) % self.stress.len()];
            let command = format!("send {other} spawn {} inherit echo", STRESS.hash());
            let creator = self.operator.public_key();
            let spawn = PlannedSpawn::new(&STRESS, creator, ShardId(shard), 0, command.into());
            let expires_at = world.get_time() + MESSAGE_TTL;
            world.submit_messages([spawn.sign(registry.network_id(), &self.operator, expires_at)]);
            self.pending_stress.push(spawn.process);
        }
    }

    pub fn sign_message(
        &mut self,
        world: &World,
        target: ProcessId,
        payload: impl Into<Vec<u8>>,
    ) -> ClientMessage {
        self.sign_as_bidder(world, 0, target, payload.into())
    }

    pub fn sign_bid(
        &mut self,
        world: &World,
        auction_index: usize,
        bidder_index: usize,
        amount: u64,
    ) -> ClientMessage {
        let payload = self.market.escrows[bidder_index].encode_bid(amount);
        self.sign_as_bidder(
            world,
            bidder_index,
            self.market.auctions[auction_index].spawn.process,
            payload,
        )
    }

    /// Requires that funds are conserved and that each hop of each bid ran once. The world is settled.
    pub fn check_market(&self, world: &World) {
        let outputs: Vec<_> = self
            .market
            .spawns()
            .map(|spawn| world.oracle.query_process(spawn.process, STATUS_QUERY))
            .collect();
        let snapshot = self.market.decode_snapshot(&outputs).expect("statuses decode");
        let violations = self.market.check_invariants(&snapshot, world.get_time());
        assert!(violations.is_empty(), "P4: {violations:?}");
    }

    pub(crate) fn draw_message(&mut self, world: &mut World) -> ClientMessage {
        let random = &mut world.random;
        let [target, other] = [(); 2].map(|()| choose_value(random, &self.stress));
        let shard = random.random_range(0..world.layout.parameters.shard_count);
        let command = match random.random_range(0..200) {
            0..=7 => {
                let (auction, bidder) =
                    (random.random_range(0..2), random.random_range(0..self.bidders.len()));
                let amount = random.random_range(1..=self.next_nonce);
                return self.sign_bid(world, auction, bidder, amount);
            }
            8..=13 => {
                let route: Vec<_> = (0..random.random_range(2..=10))
                    .map(|_| &self.chain[random.random_range(0..self.chain.len())])
                    .collect();
                return self.sign_message(
                    world,
                    route[0].process,
                    chain::encode_route(route[1..].iter().copied()),
                );
            }
            14 => {
                self.next_nonce += 1;
                let spawn = PlannedSpawn::new(
                    &STRESS,
                    self.operator.public_key(),
                    ShardId(shard),
                    self.next_nonce,
                    format!("send {other} echo").into(),
                );
                return spawn.sign(
                    world.oracle.registry().network_id(),
                    &self.operator,
                    world.get_time() + MESSAGE_TTL,
                );
            }
            15 => format!(
                "spawn {} {shard} timer 700000 send {other} echo",
                choose_value(random, &[STRESS.hash(), STRESS.hash(), Hash([1; 32])])
            ),
            16..=21 => format!("timer {} send {other} echo", random.random_range(0..2 * SECOND)),
            22 => "clear-timer".to_owned(),
            23..=28 => format!("fanout {} {other} dirty 1", random.random_range(1..10)),
            29..=32 => format!("send {other} echo; dirty 2; trap rollback"),
            // It runs out of fuel, which takes long, so about one seed in a hundred has one.
            33 if world.now().is_multiple_of(499) => format!("spin {}", u32::MAX),
            33 => "spin 60000".to_owned(),
            34..=60 => "dirty 1".to_owned(),
            _ => "echo".to_owned(),
        };
        self.sign_message(world, target, command)
    }

    fn sign_as_bidder(
        &mut self,
        world: &World,
        bidder_index: usize,
        target: ProcessId,
        payload: Vec<u8>,
    ) -> ClientMessage {
        self.next_nonce += 1;
        let (network_id, expires_at) =
            (world.oracle.registry().network_id(), world.get_time() + MESSAGE_TTL);
        ClientMessage::sign(
            network_id,
            &self.bidders[bidder_index],
            target,
            self.next_nonce,
            expires_at,
            Body::from_payload(payload),
        )
    }
}
