//! Seeded blocks shaped like market traffic. Signatures are random bytes: the store checks none.

use std::sync::Arc;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use veract_protocol::merkle::Pruned;
use veract_protocol::*;

pub const NETWORK_ID: NetworkId = NetworkId([7; 32]);

const MAX_PROPOSAL_ENTRY_COUNT: usize = 200;
const ENTRIES_PER_ATTESTATION: usize = 25;

/// Generates one lane. Process 0 gets a fifth of the entries; the rest follow Zipf's law.
#[derive(Clone)]
pub struct Workload {
    pub processes: Vec<ProcessId>,
    pub last_slots: Vec<Slot>,
    lane: LaneId,
    last_height: Height,
    /// Random bytes after each payload.
    pub padding_bytes: usize,
}

impl Workload {
    pub fn new(lane: LaneId, process_count: u32) -> Self {
        let derive_id = |index: u32| {
            ProcessId::new(ShardId(index as u16 % 64), hash_object(&encode(&(lane, index))))
        };
        let processes: Vec<_> = (0..process_count).map(derive_id).collect();
        Self {
            last_slots: vec![0; processes.len()],
            processes,
            lane,
            last_height: 0,
            padding_bytes: 0,
        }
    }

    /// Returns the next block: `records`, then proposals with `entry_count` entries in all.
    pub fn build_block(
        &mut self,
        term: Term,
        entry_count: usize,
        mut records: Vec<Record>,
    ) -> Arc<HashedBlock> {
        self.last_height += 1;
        let (lane, height) = (self.lane, self.last_height);
        let random = &mut StdRng::from_seed(hash_object(&encode(&(lane, height, term))).0);
        let time = 1_800_000_000 * SECOND + height * 517;
        for start in (0..entry_count).step_by(MAX_PROPOSAL_ENTRY_COUNT) {
            let count = MAX_PROPOSAL_ENTRY_COUNT.min(entry_count - start);
            let grant = hash_object(&encode(&lane));
            records.push(Record::Proposal(Proposal {
                header: ProposalHeader {
                    scheduler: NodeId(1),
                    grant,
                    sequence: height,
                    registry_version: 3,
                    previous: None,
                },
                signature: Signature(random.random()),
                entries: (0..count).map(|_| self.build_entry(random, time)).collect(),
                evidence: build_evidence(random, count),
            }));
        }
        let metadata =
            BlockMetadata { lane, height, term, time, registry_version: 3, membership: 0 };
        Arc::new(HashedBlock::new(Block { metadata, records }))
    }

    fn build_entry(&mut self, random: &mut StdRng, time: Timestamp) -> HashedEntry {
        let (index, source_index) = (self.sample_process(random), self.sample_process(random));
        let (target, source) = (self.processes[index], self.processes[source_index]);
        let (amount, bid_number) = (random.random_range(0..100_000u64), random.random::<u32>());
        let bidder = self.processes[self.sample_process(random)];
        let mut payload = encode(&(1u8, bidder, amount, u64::from(bid_number))).to_vec();
        payload.extend((0..self.padding_bytes).map(|_| random.random::<u8>()));
        let body = Body::from_payload(payload);
        let message = if random.random_ratio(1, 10) {
            let (sender, signature) = (PublicKey(random.random()), Signature(random.random()));
            let (nonce, expires_at) = (random.random(), time + 60 * SECOND);
            ClientMessage { sender, target, nonce, expires_at, body, signature }.into()
        } else {
            let (source_slot, cascade) =
                (self.last_slots[source_index], CascadeId(random.random()));
            let sequence = source_slot / 64;
            Message::Delivery(Delivery {
                source,
                source_slot,
                outbox_index: 0,
                target,
                sequence,
                cascade,
                body,
            })
        };
        self.last_slots[index] += 1;
        let (previous, slot) = (Hash(random.random()), self.last_slots[index]);
        HashedEntry::new(Entry {
            previous,
            slot,
            timestamp: time,
            flags: Default::default(),
            message,
        })
    }

    fn sample_process(&self, random: &mut StdRng) -> usize {
        if random.random_ratio(1, 5) {
            return 0;
        }
        ((self.processes.len() as f64).powf(random.random()) as usize).min(self.processes.len() - 1)
    }
}

fn build_evidence(random: &mut StdRng, entry_count: usize) -> Vec<Evidence> {
    let indexes: Vec<u16> = (0..entry_count as u16).collect();
    let mut evidence = Vec::new();
    for indexes in indexes.chunks(ENTRIES_PER_ATTESTATION) {
        let items = (0..).zip(indexes.iter().copied()).collect();
        let proof = (0..indexes.len().min(6) - 1).map(|_| Hash(random.random())).collect();
        let batch = Pruned { leaf_count: 100, items, proof };
        for signer in [NodeId(4), NodeId(5)] {
            let signature = Signature(random.random());
            evidence.push(Evidence {
                signer,
                signature,
                origins: None,
                premise: None,
                batch: batch.clone(),
            });
        }
    }
    evidence
}
