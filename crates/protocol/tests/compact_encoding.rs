//! The compact encoding keeps every block and hash, and refuses bad input quickly.

use borsh::BorshDeserialize;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use veract_protocol::{
    merkle::{Pruned, compute_root},
    *,
};

/// Draws from few values, so that they repeat within a block, or from the whole range.
struct Generator(StdRng);

impl Generator {
    fn draw_number(&mut self) -> u64 {
        match self.0.random_range(0..4) {
            0 => u64::MAX - self.0.random_range(0..2),
            1 => self.0.random::<u64>() >> self.0.random_range(0..64),
            _ => self.0.random_range(0..2),
        }
    }

    fn draw_bytes<const N: usize>(&mut self) -> [u8; N] {
        if self.0.random() { [1; N] } else { self.0.random() }
    }

    fn draw_list<T>(&mut self, max_count: usize, draw_item: impl Fn(&mut Self) -> T) -> Vec<T> {
        (0..self.0.random_range(0..=max_count)).map(|_| draw_item(self)).collect()
    }

    fn draw_option<T>(&mut self, draw_value: impl Fn(&mut Self) -> T) -> Option<T> {
        self.draw_list(1, draw_value).pop()
    }

    fn draw_body(&mut self) -> Body {
        let action = match self.0.random_range(0..5) {
            0 => Action::Spawn(Spawn::new(Hash(self.draw_bytes()), PublicKey(self.draw_bytes()))),
            1 => Action::Retire,
            _ => Action::Message,
        };
        let mut body = Body::new(action, self.draw_list(200, |this| this.0.random::<u8>()));
        if self.0.random_ratio(1, 5) {
            body.set_reply_request(ReplyRequest { is_failure_only: true, attachment: "a".into() });
        }
        body
    }

    fn draw_entry(&mut self) -> HashedEntry {
        let target = ProcessId(self.draw_bytes());
        let message = match self.0.random_range(0..3) {
            0 => Message::from(ClientMessage {
                sender: PublicKey(self.draw_bytes()),
                target,
                nonce: self.draw_number(),
                expires_at: self.draw_number(),
                body: self.draw_body(),
                signature: Signature(self.draw_bytes()),
            }),
            1 => Message::Delivery(Delivery {
                source: ProcessId(self.draw_bytes()),
                source_slot: self.draw_number(),
                outbox_index: self.draw_number() as u16,
                target,
                sequence: self.draw_number(),
                cascade: CascadeId(self.draw_bytes()),
                body: self.draw_body(),
            }),
            _ => Message::Timer(Timer {
                process: target,
                source_slot: self.draw_number(),
                wake_time: self.draw_number(),
            }),
        };
        let (previous, slot) = (Hash(self.draw_bytes()), self.draw_number());
        let flags = match self.0.random() {
            true => EntryFlags::new(self.draw_number() as u16, self.0.random(), self.0.random()),
            false => decode(&[self.0.random_range(0..2)]).unwrap(),
        };
        HashedEntry::new(Entry { previous, slot, timestamp: self.draw_number(), flags, message })
    }

    fn draw_evidence(&mut self) -> Evidence {
        let draw_index = |this: &mut Self| this.draw_number() as u16;
        let mut batch = Pruned::from_values(self.draw_list(20, draw_index));
        if self.0.random() {
            batch.leaf_count = draw_index(self);
            batch.items = self.draw_list(4, |this| (draw_index(this), draw_index(this)));
            batch.proof = self.draw_list(2, |this| Hash(this.draw_bytes()));
        }
        let draw_origin = |this: &mut Self| {
            (
                draw_index(this),
                Parent { slot: this.draw_number(), state_root: Hash(this.draw_bytes()) },
            )
        };
        let draw_premise = |this: &mut Self| {
            let (lane, height) = (LaneId(draw_index(this)), this.draw_number());
            let block = BlockId { lane, height, hash: Hash(this.draw_bytes()) };
            Premise { block, generation: GenerationNumber(this.draw_number()) }
        };
        Evidence {
            signer: NodeId(draw_index(self)),
            signature: Signature(self.draw_bytes()),
            origins: self.draw_option(|this| Origins(this.draw_list(3, draw_origin))),
            premise: self.draw_option(draw_premise),
            batch,
        }
    }

    fn draw_record(&mut self) -> Record {
        if self.0.random_ratio(1, 5) {
            return Record::Blob(self.draw_list(9, |this| this.0.random::<u8>()).into());
        }
        Record::Proposal(Proposal {
            header: ProposalHeader {
                scheduler: NodeId(self.0.random_range(0..2)),
                grant: Hash(self.draw_bytes()),
                sequence: self.draw_number(),
                registry_version: self.draw_number(),
                previous: self.draw_option(|this| ProposalLink(this.draw_bytes())),
            },
            signature: Signature(self.draw_bytes()),
            entries: self.draw_list(6, Self::draw_entry),
            evidence: self.draw_list(4, Self::draw_evidence),
        })
    }

    fn draw_block(&mut self, max_record_count: usize) -> Block {
        let metadata = BlockMetadata {
            lane: [LaneId(0), LaneId(1), LaneId::CUTS, LaneId::CONTROL][self.0.random_range(0..4)],
            height: self.draw_number(),
            term: Term(self.draw_number()),
            time: self.draw_number(),
            registry_version: self.draw_number(),
            membership: self.draw_number() as u32,
        };
        Block { metadata, records: self.draw_list(max_record_count, Self::draw_record) }
    }
}

/// Follows the specification, one hash at a time.
fn compute_expected_header(block: &Block) -> BlockHeader {
    let mut shards = std::collections::BTreeMap::<_, Vec<_>>::new();
    block.entries().for_each(|entry| {
        shards.entry(entry.process().shard()).or_default().push(entry.log_hash())
    });
    let hash_shard =
        |(shard, hashes): (_, Vec<_>)| (shard, hash_value(Domain::ShardDigest, &hashes));
    BlockHeader {
        metadata: block.metadata,
        records_root: compute_root(&Vec::from_iter(block.records.iter().map(Record::compute_hash))),
        shard_digests: shards.into_iter().map(hash_shard).collect(),
    }
}

#[test]
fn both_encodings_decode_to_the_block_with_its_hashes() {
    let mut generator = Generator(StdRng::seed_from_u64(1));
    for _ in 0..100 {
        let blocks = generator.draw_list(6, |this| this.draw_block(24));
        let compact = blocks.iter().map(|block| HashedBlock::new(block.clone()).bytes().clone());
        let canonical = blocks.iter().map(|block| encode(block).into());
        let decoded = HashedBlock::decode_all(compact.chain(canonical).collect()).unwrap();
        assert_eq!(decoded.len(), 2 * blocks.len());
        for (block, decoded) in blocks.iter().cycle().zip(decoded) {
            assert_eq!((&*decoded, decoded.header()), (block, &compute_expected_header(block)));
            assert_eq!(decoded.canonical_size(), encode(block).len());
            let read_entry = |offset: &u32| {
                CompactEntry::deserialize(&mut &decoded.bytes()[*offset as usize..]).unwrap().0
            };
            let entries = decoded.entry_offsets().iter().map(read_entry);
            assert!(entries.eq(block.entries().map(|entry| Entry::clone(entry))));
        }
    }
}

#[test]
fn released_evidence_is_decoded_again_only_for_a_reader_of_the_whole_block() {
    let mut generator = Generator(StdRng::seed_from_u64(4));
    for _ in 0..50 {
        let expected = generator.draw_block(8);
        let mut block = HashedBlock::new(expected.clone());
        block.release_evidence();
        work::take_work();
        assert_eq!(
            (block.metadata, block.list_premises()),
            (expected.metadata, expected.list_premises())
        );
        assert!(block.entries().eq(expected.entries()));
        assert!(
            block.without_evidence().proposals().all(|(_, proposal)| proposal.evidence.is_empty())
        );
        assert_eq!(work::take_work(), [0; work::OPERATION_COUNT]);
        assert_eq!(*block, expected);
    }
}

#[test]
fn truncated_or_extended_blocks_are_refused_and_changed_ones_survive_encoding() {
    let mut generator = Generator(StdRng::seed_from_u64(2));
    for _ in 0..20 {
        let bytes = HashedBlock::new(generator.draw_block(3)).bytes().clone();
        assert!((0..bytes.len()).all(|length| HashedBlock::decode(bytes.slice(..length)).is_err()));
        assert!(HashedBlock::decode([&bytes[..], &[0]].concat().into()).is_err());
        for index in 0..bytes.len() {
            let mut changed = bytes.to_vec();
            changed[index] = generator.draw_number() as u8;
            let Ok(block) = HashedBlock::decode(changed.into()) else { continue };
            let rebuilt =
                HashedBlock::decode(HashedBlock::new(Block::clone(&block)).bytes().clone());
            assert_eq!(rebuilt.map(|rebuilt| rebuilt.hash()), Ok(block.hash()));
        }
    }
}

#[test]
fn false_counts_are_refused_without_allocating_for_them() {
    let max_number = [&[0xff; 9][..], &[1]].concat();
    let proposal = [&[1, 0x80, 0, 0, 0, 0, 0, 0, 1, 0x80][..], &[0; 1 + 34 + 2 + 64]].concat();
    // It is pruned, lists origins and has no items.
    let evidence = [&proposal[..], &[0, 1, 0b1001, 0], &[0; 64], &[0]].concat();
    let valid = [&evidence[..], &[0, 0]].concat();
    assert_eq!(HashedBlock::decode(valid.into()).unwrap().proposals().count(), 1);
    for (name, prefix) in [
        ("records", &proposal[..8]),
        ("entries", &proposal),
        ("attestations", &[&proposal[..], &[0]].concat()),
        ("items", &[&proposal[..], &[0, 1]].concat()),
        ("proof hashes", &evidence),
        ("origins", &[&evidence[..], &[0]].concat()),
    ] {
        let error = HashedBlock::decode([prefix, &max_number, &[0; 999]].concat().into()).err();
        assert!(matches!(error, Some(Error::Malformed(_))), "{name}: {error:?}");
    }
}

/// Stored blocks must decode for ever, so a change of these bytes needs a new format version.
#[test]
fn encoding_of_version_1_is_unchanged() {
    let block =
        HashedBlock::decode(include_bytes!("compact_block_v1.bin").as_slice().into()).unwrap();
    assert_eq!(
        block.hash().to_string(),
        "9866fe1cc7a1db5aba011fd86841c53bd9f881224e87535cbd8ae9bf37c6772b"
    );
    assert_eq!(HashedBlock::new(Block::clone(&block)).bytes(), block.bytes());
}

#[test]
fn entry_of_version_6_adds_at_most_one_byte() {
    let mut generator = Generator(StdRng::seed_from_u64(0));
    let (mut block, entry) = (generator.draw_block(0), generator.draw_entry().into_entry());
    let mut records = std::iter::repeat_with(|| generator.draw_record());
    let Some(Record::Proposal(proposal)) =
        records.find(|record| matches!(record, Record::Proposal(_)))
    else {
        unreachable!("the iterator is endless")
    };
    let mut measure_block = |flags| {
        let mut proposal = proposal.clone();
        proposal.entries = vec![HashedEntry::new(Entry { flags, ..entry.clone() })];
        block.records = vec![Record::Proposal(proposal)];
        HashedBlock::new(block.clone()).bytes().len()
    };
    let legacy_size = measure_block(decode(&[16 | 32]).unwrap());
    let sizes = [127, 16_383].map(|count| measure_block(EntryFlags::new(count, false, false)));
    assert_eq!(sizes, [legacy_size, legacy_size + 1]);
    let marked = EntryFlags::new(127, false, false).with_flag(EntryFlags::SPREAD_SPAWNS, true);
    assert_eq!(measure_block(marked), legacy_size);
}
