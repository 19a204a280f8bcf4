//! Plays every storage node and scheduler, on one in-memory network.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use veract_packets::{ChannelQuery, Holder, LaneStatus, Request, Response};
use veract_protocol::{
    admission::{ShardState, verify_deliveries},
    testing::TestNetwork,
    *,
};

type CursorRecords = Vec<(Height, Signed<Cursor>)>;
/// Sorts the messages of one source by sequence number.
type MessageKey = (Option<ProcessId>, u64, MessageId);

#[derive(Clone)]
pub struct Backend {
    pub network: TestNetwork,
    /// The scheduler of every shard.
    pub holder: Holder,
    pub objects: BTreeMap<Hash, Bytes>,
    pub checkpoints: Vec<CountedCheckpoint>,
    pub logs: BTreeMap<ProcessId, Vec<HashedEntry>>,
    cursors: BTreeMap<(LaneId, NodeId), CursorRecords>,
    shards: Vec<ShardState>,
    attested: BTreeMap<MessageKey, (Message, BTreeSet<NodeId>)>,
    checkpoint_signatures: BTreeMap<Hash, BTreeMap<NodeId, Signature>>,
}

impl Backend {
    pub fn new(parameters: Parameters) -> Self {
        let mut network = TestNetwork::new(parameters);
        network.upload_module(veract_examples::STRESS.bytes);
        parameters.lanes().for_each(|lane| _ = network.grant_lane(lane, NodeId(0)));
        let shards =
            vec![ShardState::new(network.registry.network_id()); parameters.shard_count.into()];
        let (objects, checkpoints, logs, cursors, attested, checkpoint_signatures) =
            Default::default();
        let holder = Holder { scheduler: NodeId(0), epoch: 1 };
        Self {
            network,
            holder,
            objects,
            checkpoints,
            logs,
            cursors,
            shards,
            attested,
            checkpoint_signatures,
        }
    }

    /// Starts over as a network without cuts.
    pub fn set_replication_factor(&mut self, factor: u16) {
        let parameters = self.network.registry.genesis().parameters;
        *self = Self::new(Parameters { replication_factor: Some(factor), ..parameters });
    }

    /// Returns to `backup` and records a recovery. `kept_lane` keeps its later cursors.
    pub fn restore_other_lanes(&mut self, mut backup: Self, kept_lane: LaneId) {
        backup.network.lanes.insert(kept_lane, self.network.lanes[&kept_lane].clone());
        backup.cursors.extend(self.cursors.extract_if(.., |(lane, _), _| *lane == kept_lane));
        backup.network.time = self.network.time;
        backup.network.record_recovery(backup.network.time / SECOND);
        let lanes = backup.network.registry.parameters().lanes();
        lanes.for_each(|lane| _ = backup.network.grant_lane(lane, NodeId(0)));
        *self = backup;
    }

    pub fn get_leader(&self) -> NodeId {
        self.network.registry.get_replicas(LaneId::CONTROL)[0]
    }

    pub fn get_status(&self, lane: LaneId) -> LaneStatus {
        let registry = &self.network.registry;
        LaneStatus {
            leader: Some(self.get_leader()),
            height: self.network.get_height(lane),
            certified_time: self.network.time,
            time: self.network.time,
            registry_version: registry.version(),
            holders: registry.parameters().get_shards(lane).map(|_| Some(self.holder)).collect(),
        }
    }

    pub fn read_feed(
        &self,
        lane: LaneId,
        shards: Vec<ShardId>,
        heights: RangeInclusive<Height>,
    ) -> Option<Feed> {
        let heights = *heights.start()..=self.network.get_height(lane).min(*heights.end());
        let select_entries =
            |height| FeedBlock::new(&self.network.lanes[&lane][height as usize - 1], &shards);
        let blocks = heights.clone().map(select_entries).collect();
        (!heights.is_empty()).then(|| Feed {
            blocks,
            shards,
            proof: self.network.prove_blocks(lane, heights),
        })
    }

    pub fn add_attestations(&mut self, attested: &Attested<Message>) {
        verify_deliveries(&self.network.registry, attested).expect("a unit sends valid batches");
        for message in attested.batch.values() {
            let sequence = message.get_channel_position().unwrap().sequence;
            let key = (message.source(), sequence, message.compute_id());
            self.attested
                .entry(key)
                .or_insert((message.clone(), BTreeSet::new()))
                .1
                .insert(attested.signer);
        }
    }

    /// Schedules the admissible messages that the threshold of their committee has attested.
    pub fn schedule_attested(&mut self) {
        let registry = &self.network.registry;
        let has_threshold = |(message, signers): &&(Message, BTreeSet<NodeId>)| {
            let members = registry.get_committee(message.source().unwrap().shard()).iter();
            members.filter(|member| signers.contains(member)).count() >= registry.min_threshold()
        };
        self.schedule_messages(
            self.attested
                .values()
                .filter(has_threshold)
                .map(|(message, _)| message.clone())
                .collect(),
        );
        self.attested.retain(|_, (message, _)| {
            !self.shards[usize::from(message.target().shard().0)]
                .has_passed(&message.get_channel_position().unwrap())
                .unwrap()
        });
    }

    /// Schedules those of `messages` that are admissible, in one block for each lane.
    pub fn schedule_messages(&mut self, messages: Vec<Message>) {
        let mut lanes = BTreeMap::<LaneId, Vec<HashedEntry>>::new();
        for message in messages {
            let (target, time) = (message.target(), self.network.time);
            let shard = &mut self.shards[usize::from(target.shard().0)];
            if let Ok(head) = shard.check_message(&message, message.compute_id(), time, 0)
                && message.minimum_timestamp() <= time
            {
                let entry = self.network.build_entry(message);
                shard.append_entry(&entry, head);
                self.logs.entry(target).or_default().push(entry.clone());
                lanes
                    .entry(self.network.registry.get_lane(target.shard()))
                    .or_default()
                    .push(entry);
            }
        }
        for entries in lanes.into_values() {
            let proposal = self.network.build_proposal(entries);
            self.network.append_proposal(proposal);
        }
    }

    /// Schedules `message` with `flags` in its own block, without admission. Its target must get no
    /// message in another way.
    pub fn schedule_with_flags(&mut self, message: Message, flags: EntryFlags) {
        let (target, timestamp) = (message.target(), self.network.time);
        // This advances the last slot that `network` reports in a page of the log.
        self.network.build_entry(message.clone());
        let shard = &mut self.shards[usize::from(target.shard().0)];
        let head = shard.get_head(target).unwrap();
        let (previous, slot) = (head.log_hash, head.slot + 1);
        let entry = HashedEntry::new(Entry { previous, slot, timestamp, flags, message });
        shard.append_entry(&entry, head);
        self.logs.entry(target).or_default().push(entry.clone());
        let proposal = self.network.build_proposal(vec![entry]);
        self.network.append_proposal(proposal);
    }

    pub fn answer_request(&mut self, lane: LaneId, request: Request) -> Response {
        let get_shard = |shard: ShardId| &self.shards[usize::from(shard.0)];
        match request {
            Request::GetStatus => Response::Status(self.get_status(lane)),
            Request::GetHeads(processes) => Response::Heads(
                processes.iter().map(|id| get_shard(id.shard()).get_head(*id).unwrap()).collect(),
            ),
            Request::FindProcesses { first, .. } | Request::ListHeads { first } => {
                let is_listed = |id: &ProcessId| {
                    matches!(request, Request::ListHeads { .. })
                        || get_shard(id.shard()).get_head(*id).unwrap().is_spawned
                };
                let processes = self.logs.range(first..).map(|(id, _)| *id).filter(is_listed);
                let page = processes
                    .filter(|id| id.shard() == first.shard())
                    .take(veract_packets::PROCESS_PAGE_SIZE);
                Response::Processes(
                    page.map(|id| (id, get_shard(id.shard()).get_head(id).unwrap())).collect(),
                )
            }
            Request::CountProcesses(items) => Response::ProcessCounts(
                items
                    .iter()
                    .map(|(owner, shard)| get_shard(*shard).get_process_count(owner))
                    .collect(),
            ),
            Request::PollChannels(queries) => {
                let answer_query = |query: &ChannelQuery| {
                    let channels = query.channels.iter();
                    let sequences = channels
                        .map(|(source, shard)| get_shard(*shard).get_sequence(*source).unwrap());
                    Some(query.build_answer(sequences.collect(), self.get_status(query.lane)))
                };
                Response::ChannelAnswers(queries.iter().map(answer_query).collect())
            }
            Request::FindSlots(messages) => {
                let find_slot = |(process, message_id): (ProcessId, MessageId)| {
                    let mut entries = self.logs.get(&process)?.iter();
                    Some(entries.find(|entry| entry.message_id() == message_id)?.slot)
                };
                Response::Slots(messages.into_iter().map(find_slot).collect())
            }
            Request::ReadLog { process, first_slot, last_slot, .. } => {
                Response::Log(self.network.read_log(process, first_slot..=last_slot).into())
            }
            Request::ReadEntries(ranges) => {
                let pages = ranges.iter().map(|range| {
                    self.network.read_log(range.process, range.first_slot..=range.last_slot)
                });
                Response::Entries(pages.map(|page| page.entries).collect())
            }
            Request::ReadFeed { shards, first_height, last_height } => {
                Response::Feed(self.read_feed(lane, shards, first_height..=last_height))
            }
            Request::FindCheckpoint { process, slot } => {
                Response::Checkpoints(Vec::from_iter(self.find_checkpoint(process, slot).cloned()))
            }
            Request::GetCursors { unit, after_height } => {
                let records = self.cursors.get(&(lane, unit)).into_iter().flatten();
                Response::Cursors(
                    records.filter(|(height, _)| *height > after_height).cloned().collect(),
                )
            }
            Request::GetBlob(hash) if self.objects.contains_key(&hash) => {
                Response::Blob(self.objects[&hash].clone())
            }
            Request::GetBlob(hash) => {
                let mut modules = veract_examples::EXAMPLE_MODULES.iter();
                Response::Blob(modules.find(|module| module.hash() == hash).unwrap().bytes.into())
            }
            Request::GetObjects(hashes) => Response::Objects(
                hashes.iter().map(|hash| self.objects.get(hash).cloned()).collect(),
            ),
            Request::PutObjects(objects) => {
                self.objects.extend(objects.into_iter().map(|bytes| (hash_object(&bytes), bytes)));
                Response::Done
            }
            Request::PatchObjects(patches) => {
                Response::AreStored(patches.iter().map(|patch| self.apply_patch(patch)).collect())
            }
            Request::AppendCursor(cursor) => {
                self.network.append_block(lane, vec![Record::Cursor(cursor.clone())]);
                let records = self.cursors.entry((lane, cursor.signer)).or_default();
                records.retain(|_| !cursor.statement.is_full);
                records.push((self.network.get_height(lane), cursor));
                Response::Done
            }
            Request::SubmitCheckpoint(signed) => {
                Response::IsCounted(self.count_checkpoint(&signed))
            }
            Request::FindLostSlot(_) => Response::Slots(vec![None]),
            request => panic!("a compute unit sent {request:?}"),
        }
    }

    /// Returns the last checkpoint at or before `slot` that is not revoked.
    fn apply_patch(&mut self, ObjectPatch { hash, difference }: &ObjectPatch) -> bool {
        if let Some(difference) = difference
            && let Some(base) = self.objects.get(&difference.base)
            && let Some(object) = difference.build_object(base, *hash)
        {
            self.objects.insert(*hash, object);
        }
        self.objects.get(hash).is_some_and(|object| hash_object(object) == *hash)
    }

    pub fn find_checkpoint(&self, process: ProcessId, slot: Slot) -> Option<&CountedCheckpoint> {
        let valid =
            self.checkpoints.iter().filter(|counted| !self.network.registry.is_revoked(counted));
        let candidates = valid.filter(|counted| {
            counted.checkpoint.process == process && counted.checkpoint.slot <= slot
        });
        candidates.max_by_key(|counted| counted.checkpoint.slot)
    }

    pub fn count_checkpoint(&mut self, signed: &Signed<Checkpoint>) -> bool {
        let (checkpoint, registry) = (signed.statement, &self.network.registry);
        let is_counted = |Parent { slot, state_root }| {
            self.find_checkpoint(checkpoint.process, slot)
                .is_some_and(|counted| counted.checkpoint.state_root == state_root)
        };
        let was_counted =
            is_counted(Parent { slot: checkpoint.slot, state_root: checkpoint.state_root });
        if was_counted || !checkpoint.parent.is_none_or(is_counted) {
            return was_counted;
        }
        let signatures = self.checkpoint_signatures.entry(checkpoint.compute_digest()).or_default();
        signatures.insert(signed.signer, signed.signature);
        signatures.retain(|signer, _| {
            registry.get_committee(checkpoint.process.shard()).contains(signer)
        });
        if signatures.len() < registry.min_threshold() {
            return false;
        }
        let signatures = std::mem::take(signatures).into_iter().collect();
        self.checkpoints.push(CountedCheckpoint {
            checkpoint,
            registry_version: registry.version(),
            signatures,
        });
        true
    }
}
