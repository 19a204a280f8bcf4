//! Generates the blocks of the market's twelve-message cascades, without running nodes or guests.
//!
//! Followers verify only the schedulers' signatures, so all others are random bytes.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BinaryHeap},
};

use foldhash::HashMap;
use rand::{
    RngExt, SeedableRng,
    distr::{Distribution, weighted::WeightedIndex},
    rngs::Xoshiro256PlusPlus,
};
use veract_protocol::{
    admission::ShardState,
    limits::DEFAULT_TTL,
    merkle::Pruned,
    testing::{START_TIME, build_identity},
    *,
};

pub const BLOCK_INTERVAL: u64 = 3_500;
const PROCESS_COUNT: usize = 200_000;
const ESCROW_COUNT: usize = PROCESS_COUNT / 2;
const BOT_COUNT: usize = PROCESS_COUNT / 20;
const AUCTION_COUNT: usize = PROCESS_COUNT - ESCROW_COUNT - BOT_COUNT;
const HOT_BID_SHARE: f64 = 0.15;
const ZIPF_EXPONENT: f64 = 0.9;
/// A hop takes between one and two times this long.
const MIN_HOP_TIME: u64 = 9 * MILLISECOND;
/// A process with this many slots has a checkpoint, which its attestations name as their origin.
const CHECKPOINT_SLOT_COUNT: Slot = 512;
const CURSOR_BYTES: usize = 160;

/// The role of a process in one cascade.
#[derive(Clone, Copy)]
enum Party {
    Auction,
    Bot,
    Bidder,
    Loser,
    Seller,
    Subscriber,
}

/// The target, the payload size, and the later messages that each message of a cascade causes.
const CASCADE: [(Party, usize, &[usize]); 12] = [
    (Party::Auction, 6, &[1]),
    (Party::Bot, 3, &[2]),
    (Party::Auction, 5, &[3]),
    (Party::Bidder, 62, &[4]),
    (Party::Auction, 2, &[5]),
    (Party::Loser, 5, &[6]),
    (Party::Auction, 2, &[7, 10, 11]),
    (Party::Bot, 28, &[8]),
    (Party::Subscriber, 28, &[9]),
    (Party::Bidder, 4, &[]),
    (Party::Bidder, 2, &[]),
    (Party::Seller, 4, &[]),
];

/// A message on its way to a scheduler.
struct PendingMessage {
    /// Index in [`CASCADE`].
    step: usize,
    /// Indexed by [`Party`].
    parties: [ProcessId; 6],
    message: Message,
    premise: Option<Premise>,
}

struct Scheduler {
    identity: Identity,
    next_header: ProposalHeader,
}

pub struct Market {
    registry: Registry,
    random: Xoshiro256PlusPlus,
    /// Escrow agents, then bots, then auctions.
    processes: Vec<ProcessId>,
    auction_popularity: WeightedIndex<f64>,
    bidder_popularity: WeightedIndex<f64>,
    leading_bidders: HashMap<ProcessId, ProcessId>,
    sequences: HashMap<(ProcessId, ShardId), u64>,
    heads: ShardState,
    schedulers: BTreeMap<NodeId, Scheduler>,
    /// The metadata of each lane's last block.
    lanes: Vec<BlockMetadata>,
    arrivals: BinaryHeap<Reverse<(Timestamp, usize)>>,
    in_flight: HashMap<usize, PendingMessage>,
    message_count: usize,
    /// The last arrival time on each channel, which keeps a channel in order.
    channel_times: HashMap<(ProcessId, ShardId), Timestamp>,
    time: Timestamp,
}

fn build_popularity(rank_count: usize, hot_share: f64) -> WeightedIndex<f64> {
    let mut weights =
        Vec::from_iter((1..=rank_count).map(|rank| (rank as f64).powf(-ZIPF_EXPONENT)));
    weights[0] = weights[0].max(weights.iter().sum::<f64>() * hot_share / (1.0 - hot_share));
    WeightedIndex::new(weights).expect("the weights are positive")
}

impl Market {
    pub fn new(registry: &Registry, seed: u64) -> Self {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let parameters = registry.parameters();
        let build_process = |_| {
            ProcessId::new(
                ShardId(random.random_range(0..parameters.shard_count)),
                Hash(random.random()),
            )
        };
        let build_metadata = |lane| BlockMetadata {
            lane,
            height: 0,
            term: GenerationNumber::MIN.to_term(),
            time: START_TIME,
            registry_version: 0,
            membership: 0,
        };
        Self {
            processes: (0..PROCESS_COUNT).map(build_process).collect(),
            registry: registry.clone(),
            random,
            auction_popularity: build_popularity(AUCTION_COUNT, HOT_BID_SHARE),
            bidder_popularity: build_popularity(ESCROW_COUNT, 0.0),
            leading_bidders: HashMap::default(),
            sequences: HashMap::default(),
            heads: ShardState::new(registry.network_id()),
            schedulers: BTreeMap::new(),
            lanes: parameters.lanes().map(build_metadata).collect(),
            arrivals: BinaryHeap::new(),
            in_flight: HashMap::default(),
            message_count: 0,
            channel_times: HashMap::default(),
            time: START_TIME,
        }
    }

    /// Returns two blocks for each lane: its grants, and the spawns of its processes.
    pub fn build_setup_blocks(&mut self) -> Vec<HashedBlock> {
        let (mut blocks, parameters) = (Vec::new(), self.registry.parameters().clone());
        for lane in parameters.lanes() {
            let mut homes = BTreeMap::<_, Vec<_>>::new();
            for shard in parameters.get_shards(lane) {
                homes.entry(self.get_scheduler(shard)).or_default().push(shard);
            }
            let mut grants = Vec::new();
            for (scheduler, shards) in homes {
                let grant = Grant { lane, epoch: 1, scheduler, nonce: 0, shards };
                let identity = build_identity(&self.registry, scheduler);
                let next_header = ProposalHeader::for_grant(&grant, 0);
                self.schedulers.insert(scheduler, Scheduler { identity, next_header });
                grants.push(Record::Grant(grant));
            }
            blocks.push(self.build_block(lane, grants));
        }
        let mut spawns = Vec::new();
        for target in self.processes.clone() {
            let spawn = Spawn::new(Hash::ZERO, PublicKey([1; 32]));
            let message = self.build_client_message(target, Body::from_spawn(spawn, ""));
            // The last step causes no further message.
            let step = CASCADE.len() - 1;
            spawns.push(PendingMessage { step, parties: [target; 6], message, premise: None });
        }
        blocks.extend(self.schedule_messages(spawns));
        blocks
    }

    /// Advances by [`BLOCK_INTERVAL`] at `message_rate` per second, and returns a block of each lane.
    pub fn build_next_blocks(&mut self, message_rate: u64) -> Vec<HashedBlock> {
        let count_bids = |time| (time - START_TIME) * message_rate / CASCADE.len() as u64 / SECOND;
        for _ in count_bids(self.time)..count_bids(self.time + BLOCK_INTERVAL) {
            self.start_cascade();
        }
        self.time += BLOCK_INTERVAL;
        let mut messages = Vec::new();
        while self.arrivals.peek().is_some_and(|Reverse((time, _))| *time <= self.time) {
            let Reverse((_, key)) = self.arrivals.pop().expect("the heap has an item");
            messages.extend(self.in_flight.remove(&key));
        }
        self.schedule_messages(messages)
    }

    fn get_scheduler(&self, shard: ShardId) -> NodeId {
        self.registry.get_home(shard).expect("every shard has a scheduler")
    }

    fn start_cascade(&mut self) {
        let rank = self.auction_popularity.sample(&mut self.random);
        let auction = self.processes[ESCROW_COUNT + BOT_COUNT + rank];
        let bidder = self.processes[self.bidder_popularity.sample(&mut self.random)];
        let loser = self.leading_bidders.insert(auction, bidder).unwrap_or(bidder);
        let [bot, subscriber] = [rank, rank + BOT_COUNT / 2]
            .map(|index| self.processes[ESCROW_COUNT + index % BOT_COUNT]);
        let seller = self.processes[ESCROW_COUNT - 1 - rank];
        let parties = [auction, bot, bidder, loser, seller, subscriber];
        let body = self.build_body(0, &parties);
        let message = self.build_client_message(auction, body);
        self.send_message(self.time, PendingMessage { step: 0, parties, message, premise: None });
    }

    fn build_client_message(&mut self, target: ProcessId, body: Body) -> Message {
        Message::from(ClientMessage {
            sender: PublicKey(self.random.random()),
            target,
            nonce: self.message_count as u64,
            expires_at: self.time + DEFAULT_TTL,
            body,
            signature: Signature(self.random.random()),
        })
    }

    /// A reservation holds the auction's listing, and the messages to bots name the bidder.
    fn build_body(&mut self, step: usize, parties: &[ProcessId; 6]) -> Body {
        let named_parties: &[_] = match step {
            3 => &[Party::Seller, Party::Bot],
            7 | 8 => &[Party::Bidder],
            _ => &[],
        };
        let mut payload = vec![step as u8];
        payload.extend(named_parties.iter().flat_map(|party| parties[*party as usize].0));
        payload.resize_with(CASCADE[step].1, || self.random.random());
        Body::from_payload(payload)
    }

    fn send_message(&mut self, arrival_time: Timestamp, message: PendingMessage) {
        self.message_count += 1;
        self.arrivals.push(Reverse((arrival_time, self.message_count)));
        self.in_flight.insert(self.message_count, message);
    }

    /// Puts each scheduler's `messages` into one proposal, and sends the messages that they cause.
    fn schedule_messages(&mut self, messages: Vec<PendingMessage>) -> Vec<HashedBlock> {
        let mut lanes = Vec::from_iter(self.lanes.iter().map(|_| BTreeMap::<_, Vec<_>>::new()));
        for pending in messages {
            let shard = pending.message.target().shard();
            let lane = &mut lanes[usize::from(self.registry.get_lane(shard).0)];
            lane.entry(self.get_scheduler(shard)).or_default().push(pending);
        }
        let mut blocks = Vec::new();
        for (lane, proposals) in (0..).map(LaneId).zip(lanes) {
            let mut records = Vec::from_iter(self.build_cursor(lane));
            for (scheduler, messages) in &proposals {
                records.push(Record::Proposal(self.build_proposal(*scheduler, messages)));
            }
            let block = self.build_block(lane, records);
            for (entry, cause) in block.entries().zip(proposals.values().flatten()) {
                self.send_outbox(entry, cause, Premise::new(block.header()));
            }
            blocks.push(block);
        }
        blocks
    }

    fn send_outbox(&mut self, entry: &HashedEntry, cause: &PendingMessage, premise: Premise) {
        let (source, parties) = (entry.process(), cause.parties);
        for (outbox_index, &step) in (0..).zip(CASCADE[cause.step].2) {
            let target = parties[CASCADE[step].0 as usize];
            let channel = (source, target.shard());
            let sequence = self.sequences.entry(channel).or_default();
            *sequence += 1;
            let message = Message::Delivery(Delivery {
                source,
                source_slot: entry.slot,
                outbox_index,
                target,
                sequence: *sequence,
                cascade: entry.message.get_cascade(entry.message_id()),
                body: self.build_body(step, &parties),
            });
            // Messages of one block to one scheduler travel together.
            let route =
                premise.block.hash.0[usize::from(self.get_scheduler(target.shard()).0) % 32];
            let hop_time = MIN_HOP_TIME + MIN_HOP_TIME * u64::from(route) / 256;
            let time = self.channel_times.entry(channel).or_default();
            *time = (self.time + hop_time).max(*time);
            let time = *time;
            self.send_message(
                time,
                PendingMessage { step, parties, message, premise: Some(premise) },
            );
        }
    }

    fn build_proposal(&mut self, scheduler: NodeId, messages: &[PendingMessage]) -> Proposal {
        let timestamp = self.time - self.random.random_range(0..BLOCK_INTERVAL);
        let (mut entries, mut attested) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for (index, PendingMessage { message, premise, .. }) in (0_u16..).zip(messages) {
            let head = self.heads.get_head(message.target()).unwrap();
            let entry = HashedEntry::new(Entry {
                previous: head.log_hash,
                slot: head.slot + 1,
                timestamp: timestamp.max(head.timestamp),
                flags: Default::default(),
                message: message.clone(),
            });
            self.heads.append_entry(&entry, head);
            entries.push(entry);
            let Message::Delivery(Delivery { source, source_slot, .. }) = message else { continue };
            let slot = source_slot - source_slot % CHECKPOINT_SLOT_COUNT;
            let state_root = hash_object(&encode(&(source, slot)));
            let origin = (slot > 0).then_some(Parent { slot, state_root });
            for signer in &self.registry.get_committee(source.shard())
                [..self.registry.get_threshold(source.shard())]
            {
                attested.entry((*premise, *signer)).or_default().push((index, origin));
            }
        }
        let build_evidence =
            |((premise, signer), items): (_, Vec<(u16, Option<Parent>)>)| Evidence {
                signer,
                signature: Signature(self.random.random()),
                origins: Some((0..).zip(items.iter().map(|(_, origin)| *origin)).collect()),
                premise,
                batch: Pruned::from_values(items.iter().map(|(index, _)| *index)),
            };
        let evidence = attested.into_iter().map(build_evidence).collect();
        let Scheduler { identity, next_header } =
            self.schedulers.get_mut(&scheduler).expect("every scheduler has a grant");
        let proposal = Proposal::sign(identity, *next_header, entries, evidence).0;
        *next_header = next_header.derive_successor(&proposal.compute_record_hash());
        proposal
    }

    /// Each compute unit writes a cursor about once a second.
    fn build_cursor(&mut self, lane: LaneId) -> Option<Record> {
        let units = self.registry.nodes().iter().filter(|node| node.role == NodeRole::Compute);
        let units_per_lane = (units.count() / self.lanes.len()) as u64;
        if self.random.random_range(0..SECOND) >= units_per_lane * BLOCK_INTERVAL {
            return None;
        }
        let height = self.lanes[usize::from(lane.0)].height;
        let heights = (0_u16..).flat_map(|shard| encode(&(shard, height)));
        let statement = Cursor { lane, is_full: false, data: heights.take(CURSOR_BYTES).collect() };
        let signer = self.registry.get_committee(ShardId(lane.0))[0];
        Some(Record::Cursor(Signed {
            statement,
            signer,
            signature: Signature(self.random.random()),
        }))
    }

    fn build_block(&mut self, lane: LaneId, records: Vec<Record>) -> HashedBlock {
        let metadata = &mut self.lanes[usize::from(lane.0)];
        (metadata.height, metadata.time) = (metadata.height + 1, self.time);
        HashedBlock::new(Block { metadata: *metadata, records })
    }
}
