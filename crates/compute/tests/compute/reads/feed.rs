//! The pages of result feeds.

use veract_compute::ComputeOptions;
use veract_examples::{COUNTER, STRESS};
use veract_packets::*;
use veract_protocol::{testing::derive_key, *};

use crate::harness::Harness;

/// Returns a query for all slots of `owner` in shard 0.
pub fn build_query(harness: &Harness, owner: &str, max_bytes: u32) -> PageQuery {
    PageQuery {
        shard: ShardId(0),
        after: LanePosition::START,
        last_height: harness.backend.get_status(LaneId(0)).height,
        processes: ProcessFilter { owner: Some(derive_key(owner).public_key()), module: None },
        results: ResultFilter::default(),
        max_bytes,
        nonce: 0,
    }
}

/// Returns the outcome and the rows of each page up to the end of `query`.
pub fn read_pages(
    harness: &mut Harness,
    unit: NodeId,
    mut query: PageQuery,
) -> (Vec<PageOutcome>, Vec<FeedRow>) {
    let (mut outcomes, mut rows) = (Vec::new(), Vec::new());
    while !query.after.has_passed(query.last_height) {
        let request = Request::ReadFeedPage(query.clone());
        let response = harness.send_requests(unit, LaneId(0), vec![request]).remove(0);
        let Ok(Response::FeedPage(page)) = response else { panic!("{response:?}") };
        let outcome = *outcomes.push_mut(page.statements[0].statement.outcome);
        let PageOutcome::Rows { end, .. } = outcome else { panic!("{outcome:?}") };
        assert!(end > query.after);
        query.after = end;
        rows.extend(decode::<Vec<FeedRow>>(&page.rows).unwrap());
    }
    (outcomes, rows)
}

#[test]
fn units_sign_equal_pages_from_memory_and_from_replays() {
    let mut harness = Harness::new();
    let (process, other) = (harness.spawn_process("owner", 0), harness.spawn_process("other", 0));
    for _ in 0..3 {
        harness.send_commands(other, "echo", 500);
        harness.send_commands(process, "event tag data", 200);
        harness.run_for(100 * MILLISECOND);
    }
    let (_, applied) = harness.replay_log(process, 601);
    for max_bytes in [10_000, 1 << 20] {
        let query = build_query(&harness, "owner", max_bytes);
        let member = harness.list_members(process)[0];
        let initial_count = harness.get_counter("compute_replayed_slots");
        let (outcomes, rows) = read_pages(&mut harness, member, query.clone());
        assert!(rows.iter().map(|row| &row.result).eq(applied.iter().map(|slot| &slot.result)));
        assert_eq!(outcomes.len() > 10, max_bytes == 10_000);
        assert_eq!(harness.get_counter("compute_replayed_slots"), initial_count);

        // Each page continues the replay of the previous one, and none replays the other owner.
        let non_member = harness.list_non_members(process)[0];
        assert_eq!(read_pages(&mut harness, non_member, query), (outcomes, rows));
        assert_eq!(harness.get_counter("compute_replayed_slots"), initial_count + 601);
    }
}

#[test]
fn reader_that_stops_leaves_no_states_and_a_flood_is_refused() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    let (unit, query) = (harness.list_non_members(process)[0], build_query(&harness, "owner", 1));
    let responses =
        harness.send_requests(unit, LaneId(0), vec![Request::ReadFeedPage(query.clone()); 1_200]);
    let is_refused = |response: &&Result<Response>| matches!(response, Err(Error::Overloaded(_)));
    let refused_count = responses.iter().filter(is_refused).count();
    assert!(refused_count > 0 && responses.iter().flatten().count() + refused_count == 1_200);
    assert!(harness.get_peak_gauge("compute_feed_state_bytes") > 0);
    harness.run_for(11 * SECOND);
    assert_eq!(harness.get_peak_gauge("compute_feed_state_bytes"), 0);

    let after = LanePosition::after_block(query.last_height + 1, 0);
    for (query, cause) in [
        (PageQuery { shard: ShardId(1), ..query.clone() }, "is not in lane 0"),
        (PageQuery { after, ..query.clone() }, "below the start"),
        (PageQuery { max_bytes: u32::MAX, ..query }, "max_bytes"),
    ] {
        let response = harness.send_requests(unit, LaneId(0), vec![Request::ReadFeedPage(query)]);
        assert!(response[0].as_ref().unwrap_err().to_string().contains(cause), "{response:?}");
    }
}

#[test]
fn page_is_built_while_the_followers_lack_a_few_blocks() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    harness.lagging_replicas = harness.registry().get_replicas(LaneId(0)).to_vec();
    let leader = harness.backend.get_leader();
    harness.lagging_replicas.retain(|replica| *replica != leader);
    for member in harness.list_members(process) {
        let query = build_query(&harness, "owner", 1 << 20);
        assert_eq!(read_pages(&mut harness, member, query).1.len(), 1);
    }
}

/// Repeats `query` at a unit on which each replayed slot takes `slot_time`, and returns the rows of
/// the first page that arrives within a caller's timeout. The first attempt must fail.
fn retry_slow_page(
    harness: &mut Harness,
    unit: NodeId,
    mut query: PageQuery,
    slot_time: u64,
) -> Vec<FeedRow> {
    const CALLER_TIMEOUT: u64 = 30 * SECOND;
    for attempt in 0..4 {
        let start_time = harness.now;
        harness.start_requests(unit, LaneId(0), vec![Request::ReadFeedPage(query.clone())]);
        while harness.client_responses.is_empty() {
            assert!(harness.now < start_time + 10 * CALLER_TIMEOUT, "unit {unit} does not answer");
            let initial_count = harness.get_counter("compute_replayed_slots");
            harness.run_for(MILLISECOND);
            harness.now +=
                slot_time * (harness.get_counter("compute_replayed_slots") - initial_count);
        }
        match harness.client_responses.remove(&0).unwrap() {
            Ok(Response::FeedPage(page)) if harness.now < start_time + CALLER_TIMEOUT => {
                assert!(attempt > 0, "the page needed no retry");
                return decode(&page.rows).unwrap();
            }
            response => {
                assert!(matches!(response, Ok(_) | Err(Error::Overloaded(_))), "{response:?}")
            }
        }
        // The retry comes after the replayed states have expired, and covers more blocks.
        harness.now += 20 * SECOND;
        harness.spawn_process("other", 2);
        (query.last_height, query.nonce) =
            (harness.backend.get_status(LaneId(0)).height, attempt + 1);
    }
    panic!("no attempt got the page");
}

/// The feed has to replay an upgradable process of another module, whose fuel does not end the page.
#[test]
fn module_feed_advances_past_the_long_computation_of_another_module() {
    let mut harness = Harness::new();
    let parent = harness.spawn_process("owner", 0);
    harness.send_command(parent, &format!("spawn-controlled {}", STRESS.hash()));
    harness.run_for(100 * MILLISECOND);
    let child = *harness.backend.logs.keys().find(|process| **process != parent).unwrap();
    harness.send_commands(child, "spin 10000", 1_200);
    harness.run_for(SECOND);
    let processes = ProcessFilter { owner: None, module: Some(COUNTER.hash()) };
    let query = PageQuery { processes, ..build_query(&harness, "owner", 10_000) };
    let unit = harness.list_non_members(child)[0];
    assert_eq!(retry_slow_page(&mut harness, unit, query, 30 * MILLISECOND), []);
}

#[test]
fn feed_advances_past_slots_that_take_longer_than_its_timeout() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    harness.send_commands(process, "spin 20000000", 2);
    harness.run_for(SECOND);
    let (unit, query) =
        (harness.list_non_members(process)[0], build_query(&harness, "owner", 1 << 20));
    let rows = retry_slow_page(&mut harness, unit, query, 36 * SECOND);
    let (_, applied) = harness.replay_log(process, 3);
    assert!(rows.iter().map(|row| &row.result).eq(applied.iter().map(|slot| &slot.result)));
}

#[test]
fn feed_resumes_at_processes_that_are_slow_to_reload() {
    let mut harness = Harness::new();
    let processes = harness.spawn_processes("owner", 30, "spin 1000000");
    harness.run_for(SECOND);
    let unit = harness.list_non_members(processes[0])[0];
    let after = LanePosition::from_header(
        harness.backend.network.lanes[&LaneId(0)].last().unwrap().header(),
    );
    processes.iter().for_each(|process| harness.send_command(*process, "echo"));
    harness.run_for(SECOND);
    let query = PageQuery { after, ..build_query(&harness, "owner", 1 << 20) };
    let rows = retry_slow_page(&mut harness, unit, query, SECOND);
    assert!(rows.iter().map(|row| row.result.process).eq(processes));
}

#[test]
fn large_states_with_alternating_slots_are_not_reloaded_for_each_slot() {
    let options = ComputeOptions { memory_budget_bytes: 512 << 20, ..ComputeOptions::default() };
    let mut harness = Harness::with_settings(20_000, options);
    let processes = harness.spawn_processes("owner", 4, "grow 9000");
    for _ in 0..20 {
        processes.iter().for_each(|process| harness.send_command(*process, "echo"));
    }
    harness.run_for(SECOND);
    let initial_count = harness.get_counter("compute_replayed_slots");
    let (unit, query) =
        (harness.list_non_members(processes[0])[0], build_query(&harness, "owner", 1 << 20));
    let pages = read_pages(&mut harness, unit, query.clone());
    let replayed_count = harness.get_counter("compute_replayed_slots") - initial_count;
    assert_eq!(pages.1.len(), 84);
    assert!(replayed_count < 2 * 84, "{replayed_count} slots were replayed");
    let member = harness.list_members(processes[0])[0];
    assert_eq!(read_pages(&mut harness, member, query), pages);
}

#[test]
fn page_has_no_cached_result_of_a_slot_that_storage_has_lost() {
    let mut harness = Harness::new();
    let process = harness.spawn_process("owner", 0);
    let snapshot = harness.backend.clone();
    harness.send_command(process, "echo lost");
    harness.run_for(20 * MILLISECOND);
    (harness.backend, harness.is_feed_pushed) = (snapshot, false);
    harness.send_command(process, "echo stored");
    let (member, query) =
        (harness.list_members(process)[0], build_query(&harness, "owner", 1 << 20));
    let rows = read_pages(&mut harness, member, query).1;
    assert_eq!(rows[1].result, harness.replay_log(process, 2).1[1].result);
}

#[test]
fn owner_feed_has_the_slots_before_a_spawn() {
    let mut harness = Harness::new();
    let sender = harness.spawn_process("other", 2);
    let spawn = sign_spawn(&mut harness, "");
    harness.send_command(sender, &format!("send {} echo", spawn.target));
    harness.run_for(SECOND);
    harness.backend.schedule_messages(vec![spawn.into()]);
    let (unit, query) = (harness.list_units()[0], build_query(&harness, "owner", 1 << 20));
    let rows = read_pages(&mut harness, unit, query).1;
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row.result.slot)), [1, 2]);
}

fn sign_spawn(harness: &mut Harness, payload: &str) -> ClientMessage {
    let (key, module) = (derive_key("owner"), STRESS.hash());
    harness.backend.network.sign_spawn(&key, ShardId(0), module, payload.as_bytes())
}

/// Asserts that the results in `rows` are the whole log of each of `processes`, in order.
fn assert_complete_logs(harness: &Harness, rows: &[FeedRow], processes: &[ProcessId]) {
    assert!(rows.is_sorted_by(|first, second| first.position < second.position));
    assert!(rows.iter().all(|row| processes.contains(&row.result.process)));
    for &process in processes {
        let results = rows.iter().map(|row| &row.result).filter(|result| result.process == process);
        let (_, applied) = harness.replay_log(process, harness.get_head_slot(process));
        assert_eq!(
            Vec::from_iter(results),
            Vec::from_iter(applied.iter().map(|slot| &slot.result))
        );
    }
}

#[test]
fn slots_before_a_spawn_appear_once_from_any_position() {
    let mut harness = Harness::new();
    let spawns = ["", "trap", "", ""].map(|payload| sign_spawn(&mut harness, payload));
    let [first, failed, second, unspawned] = spawns.each_ref().map(|spawn| spawn.target);
    let [first_spawn, failed_spawn, second_spawn, _] = spawns;
    let running = harness.spawn_process("owner", 0);
    let sender = harness.spawn_process("other", 2);
    for process in [first, failed, first, second, unspawned] {
        harness.send_command(sender, &format!("send {process} echo"));
    }
    harness.run_for(SECOND);
    // A follower passes those slots while their owner is unknown.
    let (unit, early_query) = (harness.list_units()[0], build_query(&harness, "owner", 1 << 20));
    let early_pages = read_pages(&mut harness, unit, early_query.clone());
    assert_complete_logs(&harness, &early_pages.1, &[running]);

    let (key, network) = (derive_key("owner"), &mut harness.backend.network);
    let repeated_spawns = [&first_spawn, &failed_spawn].map(|spawn| {
        let (id, body) = (network.registry.network_id(), spawn.body.clone());
        ClientMessage::sign(id, &key, spawn.target, spawn.nonce, spawn.expires_at - 1, body)
    });
    let mut sign_message = |process| network.sign_message(&key, process, b"echo");
    let block = [
        sign_message(running),
        sign_message(running),
        first_spawn,
        sign_message(running),
        failed_spawn,
        second_spawn,
        sign_message(first),
        sign_message(failed),
    ];
    harness.backend.schedule_messages(block.map(Into::into).into());
    let spawn_block = harness.backend.network.lanes[&LaneId(0)].last().unwrap().header().clone();
    // Admission accepts a second spawn only after a missing module, so these bypass it.
    let backend = &mut harness.backend;
    let entries = repeated_spawns.map(|spawn| backend.network.build_entry(spawn.into()));
    for entry in &entries {
        backend.logs.get_mut(&entry.process()).unwrap().push(entry.clone());
    }
    let proposal = backend.network.build_proposal(entries.into());
    backend.network.append_proposal(proposal);
    harness.run_for(SECOND);

    let query = build_query(&harness, "owner", 1 << 20);
    let (_, rows) = read_pages(&mut harness, unit, query.clone());
    assert_complete_logs(&harness, &rows, &[running, first, failed, second]);
    assert_eq!(rows.len(), 15);
    let by_module = ProcessFilter { owner: None, module: Some(STRESS.hash()) };
    for unit in harness.list_units() {
        assert_eq!(read_pages(&mut harness, unit, early_query.clone()), early_pages);
        for (processes, max_bytes) in
            [(query.processes, 1), (query.processes, 500), (by_module, 1 << 20)]
        {
            let query = PageQuery { processes, max_bytes, ..query.clone() };
            assert_eq!(read_pages(&mut harness, unit, query).1, rows);
        }
        let mut resume_at =
            |after| read_pages(&mut harness, unit, PageQuery { after, ..query.clone() }).1;
        for (index, row) in rows.iter().enumerate() {
            assert_eq!(resume_at(row.position), rows[index + 1..]);
        }
        // The cursors of earlier releases count only the entries of the block.
        for (entry_count, row_count) in [(2, 3), (3, 6), (4, 7), (5, 9), (6, 11), (8, 13)] {
            let block_end = LanePosition::from_header(&spawn_block);
            let after = LanePosition { shard: ShardId(0), entry_count, ..block_end };
            assert_eq!(resume_at(after), rows[row_count..], "{entry_count}");
        }
    }
    let query = build_query(&harness, "other", 1 << 20);
    assert_eq!(read_pages(&mut harness, unit, query).1, []);
}

#[test]
fn many_slots_before_a_spawn_fill_several_equal_pages_on_every_unit() {
    let mut harness = Harness::new();
    let spawn = sign_spawn(&mut harness, "");
    let process = spawn.target;
    let sender = harness.spawn_process("other", 2);
    harness.send_command(sender, &format!("fanout 1500 {process} echo"));
    harness.send_commands(sender, &format!("send-bytes 1000000 {process}"), 10);
    harness.run_until(60 * SECOND, |harness| {
        harness.backend.logs.get(&process).is_some_and(|log| log.len() == 1_510)
    });
    let after = LanePosition::from_header(
        harness.backend.network.lanes[&LaneId(0)].last().unwrap().header(),
    );
    harness.backend.schedule_messages(vec![spawn.into()]);
    harness.run_for(SECOND);
    let query = PageQuery { after, ..build_query(&harness, "owner", 1 << 20) };
    let member = harness.list_members(process)[0];
    let pages = read_pages(&mut harness, member, query.clone());
    assert_complete_logs(&harness, &pages.1, &[process]);
    assert_eq!(pages.0.len(), 3);
    let non_member = harness.list_non_members(process)[0];
    assert_eq!(read_pages(&mut harness, non_member, query), pages);
}

#[test]
fn slots_after_a_spawn_without_its_module_appear_once_from_any_position() {
    let mut harness = Harness::new();
    let parent = harness.spawn_process("owner", 2);
    let creator = Creator::Process { process: parent, slot: 2, outbox_index: 0 };
    let module = hash_object(b"missing");
    let spawn = Spawn::new(module, derive_key("owner").public_key());
    let child = spawn.derive_process_id(ShardId(0), creator, b"");
    let message = format!("send {child} echo");
    for command in [&format!("spawn {module} 0"), &message, &message] {
        harness.send_command(parent, command);
        harness.run_for(SECOND);
    }
    let query = build_query(&harness, "owner", 1 << 20);
    for unit in harness.list_units() {
        let (_, rows) = read_pages(&mut harness, unit, query.clone());
        assert_complete_logs(&harness, &rows, &[child]);
        assert_eq!((rows.len(), rows[0].result.outcome.status), (3, Status::ModuleMissing));
        for (index, row) in rows.iter().enumerate() {
            let query = PageQuery { after: row.position, ..query.clone() };
            assert_eq!(read_pages(&mut harness, unit, query).1, rows[index + 1..]);
        }
    }
}

/// Schedules an earlier release's spawn without its module, and then a message. Returns the slots in
/// the owner's feed after the cursor of that spawn.
fn read_slots_after_old_spawn(is_message_old: bool) -> Vec<Slot> {
    let mut harness = Harness::new();
    let (key, backend) = (derive_key("owner"), &mut harness.backend);
    let spawn = backend.network.sign_spawn(&key, ShardId(0), hash_object(b"missing"), b"");
    let message = backend.network.sign_message(&key, spawn.target, b"echo").into();
    let flags = match is_message_old {
        true => EntryFlags::default(),
        false => EntryFlags::new(backend.network.registry.parameters().shard_count, false, false),
    };
    backend.schedule_with_flags(spawn.into(), EntryFlags::MODULE_MISSING);
    backend.schedule_with_flags(message, flags);
    harness.run_for(SECOND);
    let (unit, query) = (harness.list_units()[0], build_query(&harness, "owner", 1 << 20));
    let (_, rows) = read_pages(&mut harness, unit, query.clone());
    assert_eq!(rows.len(), 2);
    let (_, rows) = read_pages(&mut harness, unit, PageQuery { after: rows[0].position, ..query });
    rows.iter().map(|row| row.result.slot).collect()
}

#[test]
fn resumed_feed_has_an_old_slot_after_a_spawn_without_its_module() {
    assert_eq!(read_slots_after_old_spawn(true), [2]);
}

#[test]
fn resumed_feed_has_a_new_slot_after_an_old_spawn_without_its_module() {
    assert_eq!(read_slots_after_old_spawn(false), [2]);
}

#[test]
fn feed_of_a_module_replays_a_backlog_only_if_it_has_an_upgrade() {
    let (mut harness, key) = (Harness::new(), derive_key("owner"));
    let controller = Some(Controller::Key(key.public_key()));
    let spawn = Spawn { controller, ..Spawn::new(STRESS.hash(), key.public_key()) };
    let creator = Creator::Key { key: key.public_key(), nonce: 1 << 40 };
    let process = spawn.derive_process_id(ShardId(0), creator, b"");
    let schedule_body = |harness: &mut Harness, nonce, body| {
        let expires_at = harness.backend.network.time + limits::DEFAULT_TTL;
        let network_id = harness.registry().network_id();
        let message = ClientMessage::sign(network_id, &key, process, nonce, expires_at, body);
        harness.backend.schedule_messages(vec![message.into()]);
        harness.run_for(100 * MILLISECOND);
    };
    schedule_body(&mut harness, 1 << 40, Body::from_spawn(spawn, Vec::new()));
    harness.is_execution_hung = true;
    harness.send_commands(process, "spin 5000000", 3);
    harness.run_for(100 * MILLISECOND);
    let count_replayed_slots = |harness: &mut Harness| {
        let processes = ProcessFilter { owner: None, module: Some(COUNTER.hash()) };
        let query = PageQuery { processes, ..build_query(harness, "owner", 1 << 20) };
        read_pages(harness, harness.list_members(process)[0], query);
        harness.get_counter("compute_replayed_slots")
    };
    assert_eq!(count_replayed_slots(&mut harness), 0);
    let upgrade = Body::new(Action::Upgrade(COUNTER.hash()), Vec::new());
    schedule_body(&mut harness, 1, upgrade);
    assert_eq!(count_replayed_slots(&mut harness), 4);
}
