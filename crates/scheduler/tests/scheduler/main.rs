//! One scheduler, driven packet by packet. The simulator tests schedulers in a whole network.

mod premises;
mod rows;
mod senders;

use std::{ops::Range, sync::Arc};

use veract_packets::{Credit, LaneStatus, Packet, Request, Response, SCHEDULER_HEARTBEAT_INTERVAL};
use veract_protocol::{
    admission::{CacheLimits, MessagePage, PageKey, ShardSnapshot, ShardState, verify_proposal},
    testing::{TestNetwork, derive_key},
    *,
};
use veract_scheduler::{SchedulerMachine, SchedulerRole};
use veract_state_machine::{Address, Context, Effect, Machine, Peer, Role};

const LANE: LaneId = LaneId(0);
const SHARD: ShardId = ShardId(0);
const SCHEDULER: NodeId = NodeId(1);

/// A scheduler that has requested a grant for a shard with one spawned process.
struct Harness {
    network: TestNetwork,
    machine: SchedulerMachine,
    leader: Peer,
    process: ProcessId,
    /// The shard's heads, then its client messages.
    snapshot_parts: Vec<ShardSnapshot>,
    now: u64,
}

impl Harness {
    fn request_grant() -> (Self, CertifiedGrant) {
        Self::request_grant_with(CacheLimits::default())
    }

    fn request_grant_with(limits: CacheLimits) -> (Self, CertifiedGrant) {
        let mut network = TestNetwork::new(Parameters::default());
        let module = network.upload_module(b"module");
        let spawn = network.sign_spawn(&derive_key("client"), SHARD, module, b"");
        let (process, mut state) = (spawn.target, ShardState::new(network.registry.network_id()));
        for entry in network.append_messages(vec![spawn.into()]).entries() {
            state.admit_entry(entry, network.time).unwrap();
        }
        let role = SchedulerRole::new(network.get_identity(SCHEDULER)).with_cache_limits(limits);
        let machine = role.create_machine(LANE, &network.registry, 0).unwrap();
        let leader = network.registry.get_replicas(LANE)[0];
        let status = LaneStatus {
            leader: Some(leader),
            height: 0,
            certified_time: network.time,
            time: network.time,
            registry_version: network.registry.version(),
            holders: Vec::new(),
        };
        let (leader, snapshot_parts) = (Peer::Node(leader), state.export_snapshot());
        let mut harness = Self { network, machine, leader, process, snapshot_parts, now: 0 };
        let packets = harness
            .run_round([(leader, Packet::Status(status)), (leader, Packet::Offer(vec![SHARD]))]);
        let Some(Packet::GrantRequest { nonce, shards }) = packets.into_iter().next() else {
            panic!("expected a grant request");
        };
        let epoch = harness.network.get_height(LANE) + 1;
        let grant = Grant { lane: LANE, epoch, scheduler: SCHEDULER, nonce, shards };
        let proof = harness.network.append_block(LANE, vec![Record::Grant(grant.clone())]);
        (harness, CertifiedGrant { grant, proof })
    }

    fn with_active_grant() -> Self {
        let (mut harness, grant) = Self::request_grant();
        harness.send_grant(&grant, Term(1), &[(0, 0), (1, 1)]);
        harness
    }

    /// Announces `grant` in `term`. Each of `parts` is a part index and an index in `snapshot_parts`.
    fn send_grant(
        &mut self,
        grant: &CertifiedGrant,
        term: Term,
        parts: &[(u32, usize)],
    ) -> Vec<Packet> {
        let mut packets = vec![Packet::Granted {
            grant: grant.clone().into(),
            term,
            part_count: 2,
            paged_shards: Vec::new(),
        }];
        packets.extend(parts.iter().map(|&(part_index, content_index)| Packet::Snapshot {
            grant: grant.grant.compute_hash(),
            term,
            part_index,
            shard: SHARD,
            part: self.snapshot_parts[content_index].clone(),
        }));
        self.run_round(std::iter::repeat(self.leader).zip(packets))
    }

    fn build_submission(&mut self, message_count: usize) -> Packet {
        let key = derive_key("client");
        let messages =
            (0..message_count).map(|_| self.network.sign_message(&key, self.process, b""));
        Packet::Submit { messages: messages.collect(), watch: false }
    }

    fn send_credit(&mut self, credit: Credit) -> Vec<Packet> {
        self.run_round([(self.leader, Packet::Credit(credit))])
    }

    /// Spawns a process of another owner, and returns it with the header of its proposal.
    fn spawn_neighbor(&mut self) -> (ProcessId, ProposalHeader) {
        let module = hash_object(b"module");
        let spawn = self.network.sign_spawn(&derive_key("neighbor"), SHARD, module, b"");
        let (process, packet) =
            (spawn.target, Packet::Submit { messages: vec![spawn], watch: false });
        (process, find_proposal(&self.run_round([(Peer::Client(0), packet)])).unwrap().header)
    }

    /// Returns the committee's attestations of the first message from each of `sources` to `target`.
    /// Each 5,000 sources share a cascade.
    fn attest_deliveries(&self, sources: Range<u16>, target: ProcessId) -> Vec<(Peer, Packet)> {
        let build_delivery = |index: u16| {
            Message::Delivery(Delivery {
                source: ProcessId::new(SHARD, hash_object(&index.to_le_bytes())),
                source_slot: 1,
                outbox_index: 0,
                target,
                sequence: 1,
                cascade: CascadeId([(index / 5_000) as u8; 16]),
                body: Body::from_payload(""),
            })
        };
        let messages = Vec::from_iter(sources.map(build_delivery));
        let attest = |unit: &NodeId| {
            let attested = Attested::sign(&self.network.get_identity(*unit), messages.clone());
            (Peer::Node(*unit), Packet::Deliver(attested))
        };
        self.network.registry.get_committee(SHARD).iter().map(attest).collect()
    }

    /// Handles `inputs`, flushes, and returns the packets that the scheduler sends.
    fn run_round(&mut self, inputs: impl IntoIterator<Item = (Peer, Packet)>) -> Vec<Packet> {
        let mut context =
            Context::new(self.now, self.network.time, Arc::new(self.network.registry.clone()));
        for (peer, packet) in inputs {
            let from = Address { peer, lane: LANE };
            if let Ok(input) = SchedulerMachine::prepare(&context.registry, LANE, from, packet) {
                self.machine.handle_input(&mut context, from, input);
            }
        }
        self.machine.flush(&mut context);
        let select_packet =
            |effect| if let Effect::Send(_, packet) = effect { Some(packet) } else { None };
        context.effects.into_iter().filter_map(select_packet).collect()
    }
}

fn find_proposal(packets: &[Packet]) -> Option<&Proposal> {
    packets.iter().find_map(|packet| {
        if let Packet::Propose(proposal) = packet { Some(&**proposal) } else { None }
    })
}

/// Together the two leaders supply both part indexes, but not the heads. A delivery would then take
/// slot 1 again, which is a fraud proof against the scheduler.
#[test]
fn snapshot_parts_of_two_leaders_do_not_activate_a_grant() {
    let (mut harness, grant) = Harness::request_grant();
    harness.send_grant(&grant, Term(1), &[(1, 1)]);
    harness.send_grant(&grant, Term(2), &[(0, 1)]);
    let delivery = Message::Delivery(Delivery {
        source: harness.process,
        source_slot: 1,
        outbox_index: 0,
        target: harness.process,
        sequence: 1,
        cascade: CascadeId([0; 16]),
        body: Body::from_payload(""),
    });
    let attest_delivery = |unit: &NodeId| {
        let attested = Attested::sign(&harness.network.get_identity(*unit), vec![delivery.clone()]);
        (Peer::Node(*unit), Packet::Deliver(attested))
    };
    let inputs =
        Vec::from_iter(harness.network.registry.get_committee(SHARD).iter().map(attest_delivery));
    let get_proposed_slot = |packets: Vec<Packet>| Some(find_proposal(&packets)?.entries[0].slot);
    assert_eq!(get_proposed_slot(harness.run_round(inputs)), None);
    assert!(harness.machine.get_status().condition.loading_shards.contains(&SHARD));
    assert_eq!(get_proposed_slot(harness.send_grant(&grant, Term(1), &[(0, 0)])), Some(2));
    assert_eq!(harness.machine.get_status().condition.loading_shards, []);
}

#[test]
fn message_waits_only_for_its_own_page_and_an_escalated_one_for_none() {
    let (mut harness, certified) = Harness::request_grant();
    let (grant, leader) = (certified.grant.compute_hash(), harness.leader);
    let first_end = (harness.network.time / SECOND + 500) * SECOND;
    let paged_shards = vec![(SHARD, first_end)];
    harness.run_round([(
        leader,
        Packet::Granted {
            grant: certified.clone().into(),
            term: Term(1),
            part_count: 2,
            paged_shards,
        },
    )]);
    harness.send_grant(&certified, Term(1), &[(0, 0), (1, 1)]);
    let [escalated, stored, new] =
        [(); 3].map(|()| harness.network.sign_message(&derive_key("client"), harness.process, b""));
    let submission = (
        Peer::Client(0),
        Packet::Submit {
            messages: vec![escalated.clone(), stored.clone(), new.clone()],
            watch: false,
        },
    );
    let list_proposed_ids = |packets: Vec<Packet>| {
        Vec::from_iter(find_proposal(&packets).unwrap().entries.iter().map(HashedEntry::message_id))
    };
    let build_absence = |grant, message: &ClientMessage| {
        (leader, Packet::AbsentMessage { grant, shard: SHARD, message_id: message.compute_id() })
    };
    let inputs = [
        build_absence(grant, &escalated),
        build_absence(hash_object(b"earlier grant"), &stored),
        submission.clone(),
    ];
    assert_eq!(list_proposed_ids(harness.run_round(inputs)), [escalated.compute_id()]);

    let build_key = |time: u64| PageKey::from_second(time / SECOND);
    let build_page = |end: u64, messages| {
        (
            leader,
            Packet::Page {
                grant,
                shard: SHARD,
                page: MessagePage { start: build_key(end - SECOND), end: build_key(end), messages },
            },
        )
    };
    let expected_end = (new.expires_at / SECOND + 1) * SECOND;
    let packets = harness.run_round([build_page(first_end, Vec::new())]);
    assert!(
        matches!(packets[..], [Packet::RequestPage { end, .. }] if end == build_key(expected_end)),
        "{packets:?}"
    );
    let page = build_page(expected_end, vec![(stored.compute_id(), (1, stored.expires_at))]);
    assert_eq!(list_proposed_ids(harness.run_round([page, submission])), [new.compute_id()]);
}

#[test]
fn only_escalations_from_storage_precede_waiting_clients() {
    let mut harness = Harness::with_active_grant();
    let unit = Peer::Node(harness.network.registry.get_committee(SHARD)[0]);
    let peers = (0..10).map(Peer::Client).chain([unit, harness.leader]);
    let inputs: Vec<_> = peers.map(|peer| (peer, harness.build_submission(3))).collect();
    let Packet::Submit { messages: escalated, .. } = inputs[11].1.clone() else { unreachable!() };
    let packets = harness.run_round(inputs);
    let entries = &find_proposal(&packets).unwrap().entries;
    assert_eq!(entries.len(), 33);
    assert!(
        entries[..3]
            .iter()
            .map(HashedEntry::message_id)
            .eq(escalated.iter().map(ClientMessage::compute_id))
    );
}

/// A batch with an invalid signature is verified one by one, so both kinds of batch are submitted.
#[test]
fn signatures_with_small_order_components_get_the_verdict_of_storage() {
    for includes_invalid in [false, true] {
        let mut harness = Harness::with_active_grant();
        let cases = harness.network.sign_edge_case_messages(&derive_key("client"), harness.process);
        let cases = cases.iter().filter(|(.., is_valid)| *is_valid || includes_invalid);
        let messages = cases.clone().map(|(_, message, _)| message.clone()).collect();
        let packets =
            harness.run_round([(Peer::Client(0), Packet::Submit { messages, watch: false })]);
        let proposal = find_proposal(&packets).unwrap();
        assert_eq!(verify_proposal(&harness.network.registry, proposal), Ok(()));
        let (valid, invalid): (Vec<_>, Vec<_>) = cases.partition(|(.., is_valid)| *is_valid);
        let proposed = proposal.entries.iter().map(|entry| entry.message.clone());
        assert!(proposed.eq(valid.iter().map(|(_, message, _)| message.clone().into())));
        let rejections = packets.iter().flat_map(|packet| match packet {
            Packet::Rejected(rejections) => rejections.as_slice(),
            _ => &[],
        });
        let verdicts =
            rejections.map(|(id, error)| (*id, matches!(error, Error::InvalidSignature(_))));
        assert!(verdicts.eq(invalid.iter().map(|(_, message, _)| (message.compute_id(), true))));
    }
}

/// They would otherwise fill the window, and block their own resubmission under the next grant.
#[test]
fn cascades_of_a_refused_proposal_are_not_open() {
    let mut harness = Harness::with_active_grant();
    let has_open_count = |harness: &Harness, count| {
        harness.machine.get_status().gauges.contains(&("scheduler_open_cascades", count))
    };
    let submission = harness.build_submission(600);
    let packets = harness.run_round([(Peer::Client(0), submission)]);
    assert!(has_open_count(&harness, 512));
    let ProposalHeader { grant, sequence, .. } = find_proposal(&packets).unwrap().header;
    let error = Error::Inadmissible("the timestamps are too old".to_owned());
    harness.run_round([(harness.leader, Packet::Refused { grant, sequence, error })]);
    assert!(has_open_count(&harness, 0));
}

/// Returns the target of each proposed entry.
fn list_targets(packets: &[Packet]) -> Vec<ProcessId> {
    let proposals = packets.chunks(1).filter_map(find_proposal);
    proposals.flat_map(|proposal| &proposal.entries).map(|entry| entry.process()).collect()
}

#[test]
fn delivery_waits_neither_behind_nor_for_the_credit_of_another_owner() {
    let mut harness = Harness::with_active_grant();
    let (neighbor, _) = harness.spawn_neighbor();
    harness.send_credit(Credit { delivery_bytes: 100 * 256, ..Credit::FULL });
    let mut inputs = harness.attest_deliveries(0..1_000, harness.process);
    inputs.extend(harness.attest_deliveries(1_000..1_001, neighbor));
    let targets = list_targets(&harness.run_round(inputs));
    assert_eq!((targets.len(), targets[1]), (100, neighbor));
    let inputs = harness.attest_deliveries(1_001..1_002, neighbor);
    assert_eq!(list_targets(&harness.run_round(inputs)), [neighbor]);
}

#[test]
fn exhausted_client_credit_holds_and_then_refuses_only_that_owners_client_messages() {
    let mut harness = Harness::with_active_grant();
    let (neighbor, ProposalHeader { grant, .. }) = harness.spawn_neighbor();
    harness.run_round([(harness.leader, Packet::Receipt { grant, sequence: 0, proof: None })]);
    harness.send_credit(Credit { client_bytes: 4 * 256, ..Credit::FULL });
    let submission = harness.build_submission(10);
    assert_eq!(list_targets(&harness.run_round([(Peer::Client(0), submission)])).len(), 4);

    harness.now = SECOND;
    let message = harness.network.sign_message(&derive_key("client"), neighbor, b"");
    let mut inputs = harness.attest_deliveries(0..1, harness.process);
    inputs.push((Peer::Client(0), harness.build_submission(1)));
    inputs.push((Peer::Client(0), Packet::Submit { messages: vec![message], watch: false }));
    let packets = harness.run_round(inputs);
    assert_eq!(list_targets(&packets), [neighbor, harness.process]);
    let is_refusal = |packet: &Packet| matches!(packet, Packet::Rejected(items) if matches!(items[..], [(_, Error::Overloaded(_))]));
    assert!(packets.iter().any(is_refusal));
    let receipt = Packet::Receipt { grant, sequence: 2, proof: None };
    assert_eq!(list_targets(&harness.run_round([(harness.leader, receipt)])).len(), 4);
}

#[test]
fn proposals_grow_instead_of_exceeding_the_credited_rate() {
    let mut harness = Harness::with_active_grant();
    harness.send_credit(Credit { proposal_interval: 10 * MILLISECOND, ..Credit::FULL });
    let mut sizes = Vec::new();
    for index in 0..=40 {
        harness.now = u64::from(index) * MILLISECOND;
        let inputs = harness.attest_deliveries(index..index + 1, harness.process);
        sizes.extend(find_proposal(&harness.run_round(inputs)).map(|item| item.entries.len()));
    }
    assert_eq!(sizes, [1, 1, 1, 1, 7, 10, 10, 10]);
}

#[test]
fn queued_messages_of_a_closed_connection_are_dropped() {
    let mut harness = Harness::with_active_grant();
    harness.send_credit(Credit { client_bytes: 256, ..Credit::FULL });
    let inputs = [(0, 100), (1, 3)]
        .map(|(client, count)| (Peer::Client(client), harness.build_submission(count)));
    assert_eq!(list_targets(&harness.run_round(inputs)).len(), 1);
    let mut context = Context::new(0, 0, Arc::new(harness.network.registry.clone()));
    harness.machine.handle_disconnect(&mut context, Peer::Client(0));
    let targets = (0..20).flat_map(|_| {
        harness.now += 50 * MILLISECOND;
        list_targets(&harness.send_credit(Credit::FULL))
    });
    assert_eq!(targets.count(), 3);
}

/// A new leader sends the full credit, although the overload that ended its predecessor goes on.
#[test]
fn backlog_of_client_messages_is_released_gradually() {
    let mut harness = Harness::with_active_grant();
    harness.send_credit(Credit { client_bytes: 30 * 256, ..Credit::FULL });
    let submission = harness.build_submission(400);
    assert_eq!(list_targets(&harness.run_round([(Peer::Client(0), submission)])).len(), 30);
    assert_eq!(list_targets(&harness.send_credit(Credit::FULL)).len(), 5);
}

/// A later proposal could wait so long that the leader refuses its timestamps, which ends the grant.
#[test]
fn nothing_is_signed_while_a_proposal_has_had_no_receipt_for_one_and_a_half_seconds() {
    let mut harness = Harness::with_active_grant();
    let (_, ProposalHeader { grant, .. }) = harness.spawn_neighbor();
    for (index, now, expected_count) in [(0, 1_499, 1), (1, 1_500, 0), (2, 2_000, 0)] {
        harness.now = now * MILLISECOND;
        let mut inputs = harness.attest_deliveries(index..index + 1, harness.process);
        inputs.push((Peer::Client(0), harness.build_submission(1)));
        assert_eq!(
            list_targets(&harness.run_round(inputs)).len(),
            2 * expected_count,
            "at {now} ms"
        );
        assert!(harness.machine.get_deadline() > Some(harness.now));
    }
    let receipt = Packet::Receipt { grant, sequence: 0, proof: None };
    assert_eq!(list_targets(&harness.run_round([(harness.leader, receipt)])).len(), 4);
}

#[test]
fn broadcast_has_a_bounded_size_in_flight_and_holds_no_other_cascade() {
    let mut harness = Harness::with_active_grant();
    let (neighbor, ProposalHeader { grant, .. }) = harness.spawn_neighbor();
    let inputs = harness.attest_deliveries(0..4_000, harness.process);
    assert_eq!(list_targets(&harness.run_round(inputs)).len(), 512);
    let mut inputs = harness.attest_deliveries(5_000..5_001, harness.process);
    inputs.extend(harness.attest_deliveries(10_000..10_001, neighbor));
    assert_eq!(list_targets(&harness.run_round(inputs)), [harness.process, neighbor]);
    let receipt = Packet::Receipt { grant, sequence: 1, proof: None };
    assert_eq!(list_targets(&harness.run_round([(harness.leader, receipt)])).len(), 512);
    // Across regions the limit is higher, so that the rate stays the same.
    harness.now += 10 * MILLISECOND;
    let credit = Credit { commit_latency: 60 * MILLISECOND, ..Credit::FULL };
    assert_eq!(list_targets(&harness.send_credit(credit)).len(), 3_000 - 512);
}

/// A new leader gets every pending proposal again.
#[test]
fn leader_that_lacks_the_grant_gets_no_proposal() {
    let (mut harness, certified) = Harness::request_grant();
    harness.send_grant(&certified, Term(1), &[(0, 0), (1, 1)]);
    harness.spawn_neighbor();
    harness.now = SECOND;
    let (epoch, other) = (certified.grant.epoch, harness.network.registry.get_replicas(LANE)[1]);
    for (height, expected_count) in [(epoch - 1, 0), (epoch, 1)] {
        let status = LaneStatus {
            leader: Some(other),
            height,
            certified_time: harness.network.time,
            time: harness.network.time,
            registry_version: harness.network.registry.version(),
            holders: vec![Some(veract_packets::Holder { scheduler: SCHEDULER, epoch })],
        };
        let packets = harness.run_round([(Peer::Node(other), Packet::Status(status))]);
        assert_eq!(list_targets(&packets).len(), expected_count, "at height {height}");
    }
}

/// Returns the committee's attestations of a guest's spawn of `module`, or of its upgrade to it.
fn attest_module_use(harness: &Harness, module: Hash, is_spawn: bool) -> Vec<(Peer, Packet)> {
    let (source, spawn) = (harness.process, Spawn::new(module, derive_key("client").public_key()));
    let creator = Creator::Process { process: source, slot: 1, outbox_index: 0 };
    let (target, action) = match is_spawn {
        true => (spawn.derive_process_id(SHARD, creator, b""), Action::Spawn(spawn)),
        false => (source, Action::Upgrade(module)),
    };
    let delivery = Message::Delivery(Delivery {
        source,
        source_slot: 1,
        outbox_index: 0,
        target,
        sequence: 1,
        cascade: CascadeId([0; 16]),
        body: Body::new(action, ""),
    });
    let attest_delivery = |unit: &NodeId| {
        let attested = Attested::sign(&harness.network.get_identity(*unit), vec![delivery.clone()]);
        (Peer::Node(*unit), Packet::Deliver(attested))
    };
    harness.network.registry.get_committee(SHARD).iter().map(attest_delivery).collect()
}

/// Lets every replica answer the query in `packets`, and returns the packets of two rounds.
fn answer_probe(harness: &mut Harness, packets: &[Packet], registry_version: u64) -> Vec<Packet> {
    let find_query = |packet: &Packet| {
        let Packet::Request { request, .. } = packet else { return None };
        if let Request::GetReport(query) = **request { Some(query) } else { None }
    };
    let report = LaneReport {
        query: packets.iter().find_map(find_query).unwrap(),
        membership: 0,
        term: Term(1),
        block_time: 0,
        clock_time: 0,
        leader: None,
        registry_version,
        last_slot: 0,
        is_spawned: false,
        message_slot: None,
    };
    let sign_report = |replica: &NodeId| {
        let report = Signed::new(&harness.network.get_identity(*replica), report);
        let response = Box::new(Ok(Response::Report(report.into())));
        (Peer::Node(*replica), Packet::Response { id: 0, response })
    };
    let replicas = harness.network.registry.get_replicas(LaneId::CONTROL);
    let responses = Vec::from_iter(replicas.iter().map(sign_report));
    let mut packets = harness.run_round(responses);
    packets.extend(harness.run_round([]));
    packets
}

#[test]
fn guests_use_of_a_new_module_waits_for_the_registries_of_scheduler_and_leader() {
    for (is_spawn, is_scheduler_stale) in
        [(true, false), (true, true), (false, false), (false, true)]
    {
        let mut harness = Harness::with_active_grant();
        let stale_registry = harness.network.registry.clone();
        let module = harness.network.upload_module(b"new module");
        let current_registry = harness.network.registry.clone();
        let registry_version = current_registry.version();
        if is_scheduler_stale {
            harness.network.registry = stale_registry;
        }
        let packets = harness.run_round(attest_module_use(&harness, module, is_spawn));
        assert!(find_proposal(&packets).is_none());
        if is_scheduler_stale {
            assert!(
                find_proposal(&answer_probe(&mut harness, &packets, registry_version)).is_none()
            );
        }

        harness.network.registry = current_registry;
        harness.now += SCHEDULER_HEARTBEAT_INTERVAL;
        let epoch = harness.network.get_height(LANE);
        let status = LaneStatus {
            leader: Some(harness.network.registry.get_replicas(LANE)[0]),
            height: epoch,
            certified_time: harness.network.time,
            time: harness.network.time,
            registry_version,
            holders: vec![Some(veract_packets::Holder { scheduler: SCHEDULER, epoch })],
        };
        let mut packets = harness.run_round([(harness.leader, Packet::Status(status))]);
        packets.extend(harness.run_round([]));
        assert!(!find_proposal(&packets).unwrap().entries[0].flags.is_module_missing());
    }
}

#[test]
fn module_is_missing_once_a_majority_reports_no_later_registry() {
    let mut harness = Harness::with_active_grant();
    let module = hash_object(b"unknown module");
    let packets = harness.run_round(attest_module_use(&harness, module, true));
    assert!(find_proposal(&packets).is_none());
    // A resend during the probe needs no further one.
    harness.now += MILLISECOND;
    harness.run_round(attest_module_use(&harness, module, true));
    let registry_version = harness.network.registry.version();
    let packets = answer_probe(&mut harness, &packets, registry_version);
    assert!(find_proposal(&packets).unwrap().entries[0].flags.is_module_missing());
}

#[test]
fn delivery_to_a_resumed_process_waits_until_the_leader_has_the_resumption() {
    let mut harness = Harness::with_active_grant();
    let scope = policy::Scope::Process(harness.process);
    for action in [policy::PolicyAction::Pause(scope), policy::PolicyAction::Resume(scope)] {
        harness.network.change_policy("client", action).unwrap();
    }
    let report_version = |harness: &mut Harness, registry_version| {
        harness.now += SCHEDULER_HEARTBEAT_INTERVAL;
        let epoch = harness.network.get_height(LANE);
        let status = LaneStatus {
            leader: Some(harness.network.registry.get_replicas(LANE)[0]),
            height: epoch,
            certified_time: harness.network.time,
            time: harness.network.time,
            registry_version,
            holders: vec![Some(veract_packets::Holder { scheduler: SCHEDULER, epoch })],
        };
        let mut packets = harness.run_round([(harness.leader, Packet::Status(status))]);
        packets.extend(harness.run_round([]));
        packets
    };
    let version = harness.network.registry.version();
    report_version(&mut harness, version - 1);
    let packets = harness.run_round(harness.attest_deliveries(0..1, harness.process));
    assert!(find_proposal(&packets).is_none());
    let packets = report_version(&mut harness, version);
    assert!(!find_proposal(&packets).unwrap().entries[0].flags.contains(EntryFlags::PAUSED));
}

fn forge_signature((_, packet): &mut (Peer, Packet)) {
    let Packet::Deliver(attested) = packet else { panic!("expected deliveries") };
    attested.signature.0[32] ^= 1;
}

#[test]
fn false_signature_enters_no_proposal_and_delays_no_delivery() {
    for forger_index in 0..3 {
        let mut harness = Harness::with_active_grant();
        let mut attestations = harness.attest_deliveries(0..4, harness.process);
        forge_signature(&mut attestations[forger_index]);
        let packets = harness.run_round(attestations);
        let proposal = find_proposal(&packets).expect("two attestations are valid");
        assert_eq!(proposal.entries.len(), 4);
        verify_proposal(&harness.network.registry, proposal).unwrap();
    }
}

/// The first unit attests another message, so the check of the candidates omits the false signature.
#[test]
fn false_signature_completes_no_quorum_beside_a_different_message() {
    let mut harness = Harness::with_active_grant();
    let (neighbor, _) = harness.spawn_neighbor();
    let mut attestations = harness.attest_deliveries(0..1, harness.process);
    attestations[0] = harness.attest_deliveries(0..1, neighbor).swap_remove(0);
    forge_signature(&mut attestations[2]);
    assert!(find_proposal(&harness.run_round(attestations)).is_none());
}

#[test]
fn forger_is_ignored_for_a_second() {
    let mut harness = Harness::with_active_grant();
    let valid = Vec::from_iter(harness.attest_deliveries(0..1, harness.process).drain(..2));
    let mut forged = valid.clone();
    forge_signature(&mut forged[1]);
    assert!(find_proposal(&harness.run_round(forged)).is_none());
    harness.now += SECOND - 1;
    assert!(find_proposal(&harness.run_round(valid.clone())).is_none());
    harness.now += 1;
    assert!(find_proposal(&harness.run_round(valid)).is_some());
}

#[test]
fn proposal_costs_one_check_without_the_third_attestation() {
    let mut harness = Harness::with_active_grant();
    let attestations =
        [0..2, 2..4].map(|sources| harness.attest_deliveries(sources, harness.process));
    work::take_work();
    let packets = harness.run_round(attestations.concat());
    let counts = work::take_work();
    assert_eq!(find_proposal(&packets).unwrap().entries.len(), 4);
    let get_count = |operation: work::Operation| counts[operation as usize];
    assert_eq!(
        (get_count(work::Operation::SignatureBatch), get_count(work::Operation::SignatureCheck)),
        (1, 4)
    );
}
