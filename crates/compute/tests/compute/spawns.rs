//! The order of a spawn and of the other messages to its child.

mod encodings;
mod feeds;

use std::collections::BTreeSet;

use veract_examples::STRESS;
use veract_packets::{Packet, Request, Response};
use veract_protocol::{
    policy::{PolicyAction, Scope},
    testing::derive_key,
    *,
};

use crate::harness::Harness;

/// How the units learn of new entries.
#[derive(Clone, Copy, Debug)]
enum EntrySource {
    Feed,
    TentativeBlock,
    Recovery,
}

const ENTRY_SOURCES: [EntrySource; 3] =
    [EntrySource::Feed, EntrySource::TentativeBlock, EntrySource::Recovery];
pub const CHILD_SHARD: ShardId = ShardId(1);

/// Returns the id of the child that the next slot of `parent` spawns at `outbox_index`.
pub fn derive_child_id(
    harness: &Harness,
    parent: ProcessId,
    outbox_index: u16,
    payload: &str,
) -> ProcessId {
    let slot = harness.get_head_slot(parent) + 1;
    let creator = Creator::Process { process: parent, slot, outbox_index };
    let spawn = Spawn::new(STRESS.hash(), derive_key("owner").public_key());
    spawn.derive_process_id(CHILD_SHARD, creator, payload.as_bytes())
}

/// Schedules `messages` of one shard in one block, and runs for three seconds.
fn schedule_block(harness: &mut Harness, source: EntrySource, messages: Vec<Message>) {
    let lane = harness.registry().get_lane(messages[0].target().shard());
    harness.backend.schedule_messages(messages);
    match source {
        EntrySource::Feed => {}
        EntrySource::TentativeBlock => {
            harness.is_feed_pushed = false;
            harness.push_tentative_block(lane);
            harness.run_for(10 * MILLISECOND);
            harness.resume_feeds();
        }
        EntrySource::Recovery => harness.restart_all_units(),
    }
    harness.run_for(3 * SECOND);
}

pub fn list_statuses(harness: &Harness, process: ProcessId) -> Vec<Status> {
    let (_, slots) = harness.replay_log(process, harness.get_head_slot(process));
    slots.iter().map(|applied| applied.result.outcome.status).collect()
}

/// Drops every packet with a spawn into [`CHILD_SHARD`].
pub fn drop_spawns(harness: &mut Harness) {
    harness.is_lost = Box::new(|_, _, packet| {
        matches!(packet, Packet::Deliver(attested)
                if attested.batch.values().any(|message| message.spawn().is_some()
                    && message.target().shard() == CHILD_SHARD))
    });
}

/// Has `parent` spawn `child_count` children in two shards, each of which sends its predecessor a
/// message. Returns their ids.
pub fn spawn_chain(harness: &mut Harness, parent: ProcessId, child_count: u16) -> Vec<ProcessId> {
    spawn_linked_children(harness, parent, child_count, |child| format!("send {child}"))
}

/// Like [`spawn_chain`]. `build_payload` returns a child's payload, given its predecessor.
pub fn spawn_linked_children(
    harness: &mut Harness,
    parent: ProcessId,
    child_count: u16,
    build_payload: impl Fn(ProcessId) -> String,
) -> Vec<ProcessId> {
    let (slot, mut children) = (harness.get_head_slot(parent) + 1, Vec::<ProcessId>::new());
    let spawn = Spawn::new(STRESS.hash(), derive_key("owner").public_key());
    let build_spawn = |outbox_index| {
        let payload = children.last().copied().map_or("echo".to_owned(), &build_payload);
        let (shard, creator) = (
            ShardId(1 + outbox_index % 2),
            Creator::Process { process: parent, slot, outbox_index },
        );
        children.push(spawn.derive_process_id(shard, creator, payload.as_bytes()));
        format!("spawn {} {} {payload};", STRESS.hash(), shard.0)
    };
    harness.send_command(parent, &String::from_iter((0..child_count).map(build_spawn)));
    children
}

/// Drops every packet with the spawn of `child`.
pub fn drop_spawn_of(harness: &mut Harness, child: ProcessId) {
    harness.is_lost = Box::new(move |_, _, packet| {
        matches!(packet, Packet::Deliver(attested)
            if attested.batch.values().any(|message| message.spawn().is_some() && message.target() == child))
    });
}

#[test]
fn message_to_a_child_id_that_was_passed_on_follows_the_spawn() {
    let spawn = format!("spawn {} {}", STRESS.hash(), CHILD_SHARD.0);
    let cases = [
        vec![format!("{spawn}; send DIRECTORY send CHILD")],
        vec![spawn.clone(), "send DIRECTORY send CHILD".to_owned()],
        vec![format!("{spawn}; spawn {} 2 send CHILD", STRESS.hash())],
    ];
    for (commands, source) in cases.iter().flat_map(|case| ENTRY_SOURCES.map(|item| (case, item))) {
        let mut harness = Harness::new();
        let [parent, directory] = [0, 2].map(|shard| harness.spawn_process("owner", shard));
        let child = derive_child_id(&harness, parent, 0, "");
        // The lane of `child` has no other traffic, so only its spawn is lost.
        drop_spawns(&mut harness);
        let sign_command = |command: &String| {
            let command = command.replace("DIRECTORY", &directory.to_string());
            let command = command.replace("CHILD", &child.to_string());
            let network = &mut harness.backend.network;
            network.sign_message(&derive_key("client"), parent, command.as_bytes()).into()
        };
        let messages = commands.iter().map(sign_command).collect();
        schedule_block(&mut harness, source, messages);
        let is_escalation = |(_, packet): &(NodeId, Packet)| matches!(packet, Packet::Deliver(_));
        assert!(!harness.recorded.iter().any(is_escalation), "{commands:?} {source:?}");

        harness.drop_deliveries(false);
        harness.run_for(3 * SECOND);
        assert_eq!(list_statuses(&harness, child), [Status::Success; 2], "{commands:?} {source:?}");
        harness.check_exactly_once();
    }
}

/// Returns the slots of `process` whose results the units have sent to a scheduler.
fn list_sent_results(harness: &Harness, process: ProcessId) -> BTreeSet<Slot> {
    let batches = harness.recorded.iter().filter_map(|(_, packet)| match packet {
        Packet::Results(attested) => Some(attested.batch.values()),
        _ => None,
    });
    batches.flatten().filter(|result| result.process == process).map(|result| result.slot).collect()
}

#[test]
fn results_are_returned_only_once_the_spawns_up_to_their_slots_have_slots() {
    for source in ENTRY_SOURCES {
        let mut harness = Harness::new();
        let [parent, sender] = [0, 2].map(|shard| harness.spawn_process("owner", shard));
        let child = derive_child_id(&harness, parent, 0, "");
        harness.run_for(100 * MILLISECOND);
        drop_spawns(&mut harness);
        let commands = [format!("spawn {} {}", STRESS.hash(), CHILD_SHARD.0), "echo".to_owned()];
        let network = &mut harness.backend.network;
        let messages = commands.map(|text| {
            network.sign_message(&derive_key("client"), parent, text.as_bytes()).into()
        });
        schedule_block(&mut harness, source, messages.into());
        let count_answers = |harness: &mut Harness, units: Vec<NodeId>, slot| {
            let request = Request::GetResults(vec![(parent, slot)]);
            let is_answered =
                |unit: &NodeId| harness.send_read(*unit, parent, request.clone()).is_ok();
            units.into_iter().filter(is_answered).count()
        };
        let (members, units) = (harness.list_members(parent), harness.list_units());
        assert_eq!(list_sent_results(&harness, parent).last(), Some(&1), "{source:?}");
        assert_eq!(count_answers(&mut harness, units.clone(), 1), units.len());
        // The other units replay the slot. A second request meets their caches.
        for _ in 0..2 {
            assert_eq!(count_answers(&mut harness, units.clone(), 2), 0, "{source:?}");
        }
        assert_eq!(count_answers(&mut harness, members, 3), 0, "{source:?}");

        harness.drop_deliveries(false);
        harness.run_until(3 * SECOND, |harness| list_sent_results(harness, parent).contains(&3));
        assert!(
            list_sent_results(&harness, parent).contains(&2) && harness.get_head_slot(child) == 1
        );
        harness.send_command(sender, &format!("send {child}; request-reply"));
        harness.run_for(SECOND);
        assert_eq!(list_statuses(&harness, child), [Status::Success; 2]);
        assert_eq!(count_answers(&mut harness, units.clone(), 2), units.len());
        harness.check_exactly_once();
    }
}

/// Returns the answer of `unit` to a dry run after slot 2 whose output is `text`.
fn read_echo(
    harness: &mut Harness,
    unit: NodeId,
    process: ProcessId,
    text: &str,
) -> Result<Response> {
    let (sender, payload) = (derive_key("client").public_key(), format!("echo {text}").into());
    let request = Request::DryRun { process, slot: 2, min_timestamp: 0, sender, payload };
    harness.send_read(unit, process, request)
}

#[test]
fn answer_that_names_a_child_waits_for_its_spawn() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    let (child, unit) =
        (derive_child_id(&harness, process, 0, ""), harness.list_members(process)[0]);
    drop_spawns(&mut harness);
    harness.send_command(process, &format!("spawn {} {}", STRESS.hash(), CHILD_SHARD.0));
    harness.run_for(SECOND);
    read_echo(&mut harness, unit, process, &process.to_string()).unwrap();
    let response = read_echo(&mut harness, unit, process, &child.to_string());
    assert!(matches!(response, Err(Error::Unavailable(_))), "{response:?}");

    harness.drop_deliveries(false);
    harness.run_for(3 * SECOND);
    read_echo(&mut harness, unit, process, &child.to_string()).unwrap();
}

#[test]
fn answer_that_may_name_a_child_waits_for_the_execution_of_its_slot() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    let (child, unit) =
        (derive_child_id(&harness, process, 0, ""), harness.list_members(process)[0]);
    harness.is_execution_hung = true;
    let command = format!("spin 5000000; spawn {} {}", STRESS.hash(), CHILD_SHARD.0);
    harness.send_command(process, &command);
    harness.run_for(100 * MILLISECOND);
    assert!(!harness.backend.logs.contains_key(&child));
    read_echo(&mut harness, unit, process, "short").unwrap();
    let response = read_echo(&mut harness, unit, process, &child.to_string());
    assert!(matches!(response, Err(Error::Unavailable(_))), "{response:?}");
}

#[test]
fn result_of_a_spawn_follows_its_slot_within_one_urgent_poll() {
    let mut harness = Harness::new();
    let parent = harness.spawn_process("owner", 0);
    harness.run_for(500 * MILLISECOND);
    harness.send_command(parent, &format!("spawn {} {}", STRESS.hash(), CHILD_SHARD.0));
    harness.run_until(20 * MILLISECOND, |harness| list_sent_results(harness, parent).contains(&2));
}

#[test]
fn result_of_a_paused_process_is_returned_although_its_spawn_is_held() {
    let mut harness = Harness::new();
    let parent = harness.spawn_process("owner", 0);
    drop_spawns(&mut harness);
    harness.send_command(parent, &format!("spawn {} {}", STRESS.hash(), CHILD_SHARD.0));
    harness.run_for(SECOND);
    harness.change_policy("owner", PolicyAction::Pause(Scope::Process(parent)));
    harness.run_for(SECOND);
    let (unit, request) = (harness.list_members(parent)[0], Request::GetResults(vec![(parent, 2)]));
    harness.send_read(unit, parent, request).unwrap();
}

#[test]
fn early_message_fails_in_its_own_cascade_and_not_in_that_of_the_spawn() {
    let mut harness = Harness::new();
    let [parent, sender] = ["owner", "stranger"].map(|owner| harness.spawn_process(owner, 0));
    let child = derive_child_id(&harness, parent, 0, "");
    harness.send_command(sender, &format!("send {child} trap"));
    harness.run_for(SECOND);
    harness.send_command(parent, &format!("spawn {} {}", STRESS.hash(), CHILD_SHARD.0));
    harness.run_for(SECOND);
    assert_eq!(list_statuses(&harness, child), [Status::NotSpawned, Status::Success]);
    let (sent, received) = (harness.replay_log(sender, 2).1, harness.replay_log(child, 2).1);
    assert_eq!(received[0].result.cascade, sent[1].result.cascade);
    assert!(received[1].deliveries.is_empty());
}

#[test]
fn child_id_at_the_end_of_a_long_chain_waits_for_its_spawn() {
    for child_count in [101, 1_000] {
        let mut harness = Harness::new();
        let [parent, directory] = [0, 0].map(|shard| harness.spawn_process("owner", shard));
        let child = spawn_chain(&mut harness, parent, child_count).pop().unwrap();
        drop_spawn_of(&mut harness, child);
        harness.send_command(parent, &format!("send {directory} echo {child}"));
        harness.run_for(3 * SECOND);
        assert_eq!(harness.get_head_slot(directory), 1);

        harness.drop_deliveries(false);
        harness.run_until(20 * SECOND, |harness| harness.get_head_slot(directory) == 2);
        harness.send_command(directory, &format!("send {child}; request-reply"));
        harness.run_until(SECOND, |harness| harness.get_head_slot(directory) == 4);
        assert_eq!(list_statuses(&harness, child), [Status::Success; 2]);
        harness.check_exactly_once();
    }
}

#[test]
fn message_of_a_sibling_at_the_end_of_a_long_chain_runs_after_the_spawn() {
    let mut harness = Harness::new();
    let parent = harness.spawn_process("owner", 0);
    let child = spawn_chain(&mut harness, parent, 102)[100];
    drop_spawn_of(&mut harness, child);
    harness.run_for(3 * SECOND);
    harness.drop_deliveries(false);
    harness.run_until(10 * SECOND, |harness| {
        harness.backend.logs.get(&child).is_some_and(|log| log.len() == 2)
    });
    assert_eq!(list_statuses(&harness, child), [Status::Success; 2]);
    harness.check_exactly_once();
}

#[test]
fn spawns_that_cannot_carry_an_id_do_not_wait_for_each_other() {
    let payloads: [fn(usize) -> String; 2] =
        [|index| format!("echo {index}"), |_| format!("echo {:100}", 0)];
    for build_payload in payloads {
        let mut harness = Harness::new();
        let parent = harness.spawn_process("owner", 0);
        let build_spawn =
            |index| format!("spawn {} {} {};", STRESS.hash(), index % 4, build_payload(index));
        harness.send_command(parent, &String::from_iter((0..100).map(build_spawn)));
        harness.run_until(10 * MILLISECOND, |harness| harness.backend.logs.len() == 101);
    }
}

#[test]
fn fan_out_across_shards_takes_a_bounded_number_of_confirmations() {
    for has_messages in [false, true] {
        let mut harness = Harness::new();
        let [parent, peers @ ..] = [0, 1, 2].map(|shard| harness.spawn_process("owner", shard));
        let build_commands = |index: usize| {
            let message = format!("send {};", peers[(index + 1) % 2]).repeat(has_messages.into());
            format!("spawn {} {} echo {index:020}; {message}", STRESS.hash(), 1 + index % 2)
        };
        harness.send_command(parent, &String::from_iter((0..500).map(build_commands)));
        harness.run_until(200 * MILLISECOND, |harness| harness.backend.logs.len() == 503);
    }
}

#[test]
fn message_after_a_fan_out_waits_for_its_last_spawn() {
    let mut harness = Harness::new();
    let [parent, directory] = [0, 0].map(|shard| harness.spawn_process("owner", shard));
    let build_payload = |index: u16| format!("echo {index:020}");
    let last_child = derive_child_id(&harness, parent, 100, &build_payload(100));
    drop_spawn_of(&mut harness, last_child);
    let build_spawn =
        |index| format!("spawn {} {} {};", STRESS.hash(), 1 + index % 2, build_payload(index));
    let spawns = String::from_iter((0..=100).map(build_spawn));
    harness.send_command(parent, &format!("{spawns} send {directory}"));
    harness.run_for(3 * SECOND);
    assert_eq!(harness.get_head_slot(directory), 1);
    harness.drop_deliveries(false);
    harness.run_until(3 * SECOND, |harness| harness.get_head_slot(directory) == 2);
}

#[test]
fn spawn_waits_for_the_sibling_that_it_names_and_for_one_confirmation_of_each() {
    let mut harness = Harness::new();
    let parent = harness.spawn_process("owner", 0);
    let children = spawn_chain(&mut harness, parent, 1_000);
    drop_spawn_of(&mut harness, children[62]);
    harness.run_for(3 * SECOND);
    assert_eq!(harness.backend.logs.len(), 1 + 62);
    harness.drop_deliveries(false);
    harness.run_until(20 * SECOND, |harness| harness.backend.logs.len() == 1 + children.len());
    assert!(children.iter().all(|child| list_statuses(&harness, *child)[0] == Status::Success));
}

#[test]
fn message_to_the_process_itself_does_not_wait_for_a_spawn() {
    let mut harness = Harness::new();
    let parent = harness.spawn_process("owner", 0);
    drop_spawns(&mut harness);
    harness.send_command(parent, &format!("spawn {} {}; send self", STRESS.hash(), CHILD_SHARD.0));
    harness.run_until(SECOND, |harness| harness.get_head_slot(parent) == 3);
}

#[test]
fn slots_that_spawn_and_send_wait_for_one_confirmation_together() {
    let mut harness = Harness::new();
    let [parent, directory] = [0, 1].map(|shard| harness.spawn_process("owner", shard));
    let command = format!("send {directory}; spawn {} inherit", STRESS.hash());
    harness.send_commands(parent, &command, 200);
    harness.run_until(30 * MILLISECOND, |harness| harness.get_head_slot(directory) == 201);
    harness.check_exactly_once();
}

#[test]
fn policy_of_the_owner_applies_to_a_spawn_that_is_not_the_first_entry() {
    let owner = derive_key("owner").public_key();
    let actions = [
        [PolicyAction::Pause(Scope::Owner(owner)), PolicyAction::Resume(Scope::Owner(owner))],
        [PolicyAction::SetAdmitted(owner, false), PolicyAction::SetAdmitted(owner, true)],
    ];
    for ([restriction, release], source) in
        actions.into_iter().flat_map(|pair| ENTRY_SOURCES.map(|source| (pair, source)))
    {
        let mut harness = Harness::new();
        let parent = harness.spawn_process("owner", 0);
        let admission = PolicyAction::SetAdmitted(owner, true);
        for action in [admission, PolicyAction::SetClosed(true), restriction] {
            harness.change_policy("administrator", action);
        }
        harness.run_for(SECOND);
        let init = format!("spawn {} inherit", STRESS.hash());
        let child = derive_child_id(&harness, parent, 1, &init);
        let command = format!("send {child}; spawn {} {} {init}", STRESS.hash(), CHILD_SHARD.0);
        harness.send_command(parent, &command);
        // The outbox of the parent was attested before the restriction.
        let outbox = harness.replay_log(parent, 2).1.remove(1).deliveries;
        let messages = outbox.into_iter().map(|(_, item)| Message::Delivery(item)).collect();
        schedule_block(&mut harness, source, messages);
        assert_eq!(list_statuses(&harness, child), [Status::NotSpawned, Status::Success]);
        assert_eq!(harness.backend.logs.len(), 2, "{restriction:?} {source:?}");

        harness.change_policy("administrator", release);
        harness.run_until(SECOND, |harness| harness.backend.logs.len() == 3);
        harness.check_exactly_once();
    }
}
