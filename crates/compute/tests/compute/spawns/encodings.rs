//! Payloads that may hold a child's id in an encoding which no unit knows.

use veract_examples::STRESS;
use veract_packets::Packet;
use veract_protocol::{testing::derive_key, *};

use super::{drop_spawn_of, list_statuses, spawn_linked_children};
use crate::harness::Harness;

const CHILD_COUNT: u16 = 40;

/// A payload of 24 bytes is an id with inverted bits, to which the guest sends a message. A longer one
/// is its own module and a directory: it spawns 40 children into shards 1 and 2, each with the inverted
/// id of the preceding one, and sends the last inverted id to the directory.
const LIST_MODULE: &str = r#"(module
  (import "veract" "read_payload" (func $read_payload (param i32)))
  (import "veract" "send" (func $send (param i32 i32 i32)))
  (import "veract" "spawn" (func $spawn (param i32 i32 i32 i32 i32)))
  (memory (export "memory") 1)
  (func $invert_id (param $from i32)
    (i64.store (i32.const 100) (i64.xor (i64.load (local.get $from)) (i64.const -1)))
    (i64.store (i32.const 108) (i64.xor (i64.load offset=8 (local.get $from)) (i64.const -1)))
    (i64.store (i32.const 116) (i64.xor (i64.load offset=16 (local.get $from)) (i64.const -1))))
  (func (export "veract_handle") (param $kind i32) (param $length i32) (local $index i32)
    (call $read_payload (i32.const 0))
    (if (i32.eq (local.get $length) (i32.const 24))
      (then (call $invert_id (i32.const 0)) (call $send (i32.const 100) (i32.const 0) (i32.const 0))))
    (br_if 0 (i32.le_u (local.get $length) (i32.const 24)))
    (loop $children
      (call $spawn (i32.const 0) (i32.add (i32.and (local.get $index) (i32.const 1)) (i32.const 1))
        (i32.const 100) (select (i32.const 24) (i32.const 0) (local.get $index)) (i32.const 200))
      (call $invert_id (i32.const 200))
      (br_if $children (i32.lt_u (local.tee $index (i32.add (local.get $index) (i32.const 1))) (i32.const 40))))
    (call $send (i32.const 32) (i32.const 100) (i32.const 24))))"#;

#[test]
fn id_that_a_guest_encodes_itself_never_overtakes_its_spawn() {
    for delayed_index in [1, 2, 20, CHILD_COUNT - 1] {
        let mut harness = Harness::new();
        let (module, key) = (wat::parse_str(LIST_MODULE).unwrap(), derive_key("owner"));
        let (hash, backend) = (hash_object(&module), &mut harness.backend);
        backend.objects.insert(hash, module.clone().into());
        backend.network.upload_module(&module);
        let spawns =
            [0, 3].map(|shard| backend.network.sign_spawn(&key, ShardId(shard), hash, b""));
        let [parent, directory] = spawns.each_ref().map(|spawn| spawn.target);
        let command =
            backend.network.sign_message(&key, parent, &[&hash.0[..], &directory.0].concat());
        backend.schedule_messages(spawns.into_iter().chain([command]).map(Into::into).collect());
        harness.is_lost = Box::new(move |_, _, packet| {
            let is_delayed = |message: &Message| matches!(message, Message::Delivery(sent) if (sent.source, sent.outbox_index) == (parent, delayed_index));
            matches!(packet, Packet::Deliver(attested) if attested.batch.values().any(is_delayed))
        });
        harness.run_for(2 * SECOND);
        assert_eq!(harness.backend.logs.len(), 2 + usize::from(delayed_index));

        harness.drop_deliveries(false);
        harness.run_for(3 * SECOND);
        let children = harness.backend.logs.keys().filter(|id| ![parent, directory].contains(id));
        let statuses = Vec::from_iter(children.map(|child| list_statuses(&harness, *child)));
        assert_eq!(statuses, [[Status::Success; 2]; CHILD_COUNT as usize]);
        harness.check_exactly_once();
    }
}

/// Given its own module, it spawns 200 children into shards 1 and 2, each with 24 bytes of a random number
/// generator. It puts the inverted id of child 149 into the payload of child 150.
const FAN_OUT_MODULE: &str = r#"(module
  (import "veract" "read_payload" (func $read_payload (param i32)))
  (import "veract" "spawn" (func $spawn (param i32 i32 i32 i32 i32)))
  (memory (export "memory") 1)
  (global $seed (mut i64) (i64.const 1))
  (func $write_word (param $offset i32) (param $index i32)
    (global.set $seed (i64.add (i64.mul (i64.rotl (global.get $seed) (i64.const 29)) (i64.const 6364136223846793005)) (i64.const 1)))
    (i64.store offset=100 (local.get $offset)
      (select (i64.xor (i64.load offset=200 (local.get $offset)) (i64.const -1)) (global.get $seed)
        (i32.eq (local.get $index) (i32.const 150)))))
  (func (export "veract_handle") (param $kind i32) (param $length i32) (local $index i32)
    (br_if 0 (i32.ne (local.get $length) (i32.const 32)))
    (call $read_payload (i32.const 0))
    (loop $children
      (call $write_word (i32.const 0) (local.get $index))
      (call $write_word (i32.const 8) (local.get $index))
      (call $write_word (i32.const 16) (local.get $index))
      (call $spawn (i32.const 0) (i32.add (i32.and (local.get $index) (i32.const 1)) (i32.const 1))
        (i32.const 100) (i32.const 24) (i32.const 200))
      (br_if $children (i32.lt_u (local.tee $index (i32.add (local.get $index) (i32.const 1))) (i32.const 200))))))"#;

#[test]
fn fan_out_with_distinct_data_waits_only_where_it_names_a_child() {
    for is_named_spawn_lost in [false, true] {
        let mut harness = Harness::new();
        let (module, key) = (wat::parse_str(FAN_OUT_MODULE).unwrap(), derive_key("owner"));
        let (hash, backend) = (hash_object(&module), &mut harness.backend);
        backend.objects.insert(hash, module.clone().into());
        backend.network.upload_module(&module);
        let spawn = backend.network.sign_spawn(&key, ShardId(0), hash, b"");
        let command = backend.network.sign_message(&key, spawn.target, &hash.0);
        backend.schedule_messages(vec![spawn.into(), command.into()]);
        if !is_named_spawn_lost {
            harness.run_for(200 * MILLISECOND);
            expect_failure!(assert_eq!(harness.backend.logs.len(), 201));
            harness.run_until(10 * SECOND, |harness| harness.backend.logs.len() == 201);
            harness.check_exactly_once();
            continue;
        }
        harness.is_lost = Box::new(|_, _, packet| {
            let is_named = |message: &Message| matches!(message, Message::Delivery(sent) if sent.outbox_index == 149);
            matches!(packet, Packet::Deliver(attested) if attested.batch.values().any(is_named))
        });
        harness.run_for(10 * SECOND);
        let logs = &harness.backend.logs;
        assert_eq!(logs.keys().filter(|id| id.shard() == ShardId(1)).count(), 75);
        harness.drop_deliveries(false);
        harness.run_until(10 * SECOND, |harness| harness.backend.logs.len() == 201);
        harness.check_exactly_once();
    }
}

#[test]
fn spawn_waits_for_a_sibling_that_it_names_in_another_encoding() {
    let mut harness = Harness::new();
    let parent = harness.spawn_process("owner", 0);
    let build_payload = |sibling: ProcessId| format!("echo {:?}", sibling.0);
    let children = spawn_linked_children(&mut harness, parent, 3, build_payload);
    drop_spawn_of(&mut harness, children[1]);
    harness.run_for(SECOND);
    assert!(harness.backend.logs.contains_key(&children[0]));
    assert!(!harness.backend.logs.contains_key(&children[2]));
}

#[test]
fn spawns_with_keys_from_their_input_take_a_bounded_number_of_confirmations() {
    let build_spawn = |index: usize| {
        let key = hash_object(&index.to_le_bytes());
        format!("spawn {} {} echo {key};", STRESS.hash(), 1 + index % 2)
    };
    for spawns_per_slot in [1, 500] {
        let mut harness = Harness::new();
        let parent = harness.spawn_process("owner", 0);
        for spawns in Vec::from_iter((0..500).map(build_spawn)).chunks(spawns_per_slot) {
            harness.send_command(parent, &spawns.concat());
        }
        harness.run_until(200 * MILLISECOND, |harness| harness.backend.logs.len() == 501);
    }
}
