//! `results --owner` and `results --module`.

use std::io::{BufRead, BufReader};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use serde_json::{Value, json};
use veract_examples::{COUNTER, LEDGER, STRESS};
use veract_protocol::{Controller, ShardId, Spawn};

use crate::results::build_indexer;
use crate::{Fixture, get_stdout};

fn read_lines(fixture: &Fixture, arguments: &[&str]) -> Vec<Value> {
    let text = fixture.run_text(&[&["results", "--json"], arguments].concat());
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Returns the lines without their cursors, by process and then in their order.
fn group_lines(lines: &[Value]) -> Vec<Value> {
    let mut lines = lines.to_vec();
    lines.iter_mut().for_each(|line| line["cursor"] = Value::Null);
    lines.sort_by_key(|line| line["process"].to_string());
    lines
}

#[tokio::test]
async fn feed_has_each_slot_of_the_selected_processes_once_from_any_cursor() {
    let fixture = Fixture::start();
    let (client, key) = (&fixture.client, &fixture.key);
    let stranger = fixture.run_text(&["spawn", "example:counter"]);
    let mut processes = vec![fixture.spawn_example(&STRESS, 0).await];
    for index in 0..20 {
        let shard = index % client.registry().parameters().shard_count;
        processes.push(fixture.spawn_example(&COUNTER, shard).await);
    }
    let sends =
        processes.iter().cycle().take(300).map(|process| client.send(key, *process, "echo"));
    futures::future::try_join_all(sends).await.unwrap();

    let owner = key.public_key().to_string();
    let lines = read_lines(&fixture, &["--owner", &owner]);
    let mut expected = Vec::new();
    for process in processes.iter().map(ToString::to_string) {
        let own_lines = read_lines(&fixture, &[&process]).into_iter();
        expected.extend(own_lines.map(|mut line| {
            line["process"] = process.clone().into();
            let example = if process == processes[0].to_string() { &STRESS } else { &COUNTER };
            line["module"] = example.hash().to_string().into();
            line["module_name"] = example.name.into();
            line
        }));
    }
    assert_eq!((lines.len(), group_lines(&lines)), (321, group_lines(&expected)));
    let get_cursor = |index: usize| lines[index]["cursor"].as_str().unwrap();
    for index in [0, 7, 160, 319, 320] {
        let resumed = read_lines(&fixture, &["--owner", &owner, "--after", get_cursor(index)]);
        assert_eq!(group_lines(&resumed), group_lines(&lines[index + 1..]), "{index}");
    }
    let counters = read_lines(&fixture, &["--module", &COUNTER.hash().to_string()]);
    assert_eq!(counters.len(), 321 - 16 + 1);
    assert!(counters.iter().any(|line| line["process"] == stranger.trim()));

    let arguments =
        ["results", "--json", "--owner", &owner, "--follow", "--after", get_cursor(320)];
    let mut follower = fixture.build_command(&arguments).stdout(Stdio::piped()).spawn().unwrap();
    let added = fixture.spawn_example(&COUNTER, 1).await;
    let line = BufReader::new(follower.stdout.take().unwrap()).lines().next();
    follower.kill().and_then(|()| follower.wait()).unwrap();
    assert!(line.unwrap().unwrap().contains(&added.to_string()));

    let (cursor, other_owner) = (get_cursor(7), "11".repeat(32));
    let (positions, scope) = cursor.rsplit_once('.').unwrap();
    for (owner, cursor, expected) in [
        (&owner, "1-ab", "malformed"),
        (&owner, &cursor[..cursor.len() - 1], "truncated"),
        (&owner, &format!("1-{}", "0".repeat(64)), "of one process"),
        (&owner, &format!("{positions}.00000000{}", &scope[8..]), "another network"),
        (&owner, &format!("0-0.{cursor}"), "lanes, expected"),
        (&other_owner, cursor, "another owner"),
    ] {
        fixture.assert_failure(&["results", "--owner", owner, "--after", cursor], 2, expected);
    }
}

#[tokio::test]
async fn large_results_shorten_a_page_and_none_is_lost() {
    let fixture = Fixture::start();
    let (client, key) = (&fixture.client, &fixture.key);
    let process = fixture.spawn_example(&STRESS, 0).await;
    // Each timer outputs its text, so one small message causes 1 MiB of results.
    let command = format!("start-timers 1000 0 echo {}", "x".repeat(950));
    for _ in 0..45 {
        client.send(key, process, command.clone()).await.unwrap();
    }
    let last_slot = client.send(key, process, "").await.unwrap().slot();
    let filter = veract_client::ProcessFilter { owner: Some(key.public_key()), module: None };
    let (mut feed, mut pages) =
        (client.open_process_feed(filter, Default::default(), None).unwrap(), Vec::new());
    while let Some(items) = feed.read_page().await.unwrap() {
        pages.push(Vec::from_iter(items.iter().map(|item| item.row.result.slot)));
    }
    let slots = pages.concat();
    assert!(pages.len() > 1 && slots.len() as u64 >= last_slot, "{pages:?}");
    assert!(slots.iter().copied().eq(1..=slots.len() as u64), "{pages:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn modules_and_filters_are_equal_from_caches_replays_and_over_http() {
    let fixture = Fixture::start_with_checkpoint_slots(Some(128));
    let (client, key) = (&fixture.client, &fixture.key);
    // A custom section gives the same code another hash.
    let old_module = client.upload_module(LEDGER.bytes).await.unwrap();
    let new_module = client.upload_module([LEDGER.bytes, b"\0\x02\x01x"].concat()).await.unwrap();
    let controller = Some(Controller::Key(key.public_key()));
    let spawn = Spawn { controller, ..Spawn::new(old_module, key.public_key()) };
    let spawn = client.sign_spawn(key, ShardId(0), spawn, "");
    let ledger = client.submit(spawn).await.unwrap().entry().process();
    let mints = (0..400).map(|_| client.send(key, ledger, "mint alice 1"));
    futures::future::try_join_all(mints).await.unwrap();
    client.settle(client.sign_message(key, ledger, "invalid")).await.unwrap();
    assert_eq!(client.upgrade_process(key, ledger, new_module, "").await.unwrap().slot, 403);
    client.settle(client.sign_message(key, ledger, "lock alice 1 600000000")).await.unwrap();

    let [owner, old, new] =
        [key.public_key().to_string(), old_module.to_string(), new_module.to_string()];
    let lines = read_lines(&fixture, &["--owner", &owner]);
    let get_modules = |line: &Value| json!([line["module"], line["previous_module"]]);
    assert_eq!(
        Vec::from_iter(lines[401..].iter().map(get_modules)),
        [json!([old, null]), json!([new, old]), json!([new, null])]
    );
    for is_restarted in [false, true] {
        if is_restarted {
            fixture.cluster.restart_all_nodes().unwrap();
        }
        for (arguments, expected) in [
            (&["--owner", &owner, "--after", lines[350]["cursor"].as_str().unwrap()][..], 351..404),
            (&["--owner", &owner], 0..404),
            (&["--module", &old], 0..403),
            (&["--module", &new], 402..404),
            (&["--owner", &owner, "--module", &new, "--tag", "debit", "--tag", "x"], 403..404),
            (&["--owner", &owner, "--failed"], 401..402),
            (&["--owner", &"11".repeat(32)], 0..0),
        ] {
            let actual = read_lines(&fixture, arguments);
            assert_eq!(group_lines(&actual), group_lines(&lines[expected]), "{arguments:?}");
        }
    }

    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let url = fixture.cluster.find_node("storage-0").unwrap().http_url;
    let request = agent.get(format!("{url}/v1/results/events?owner={owner}"));
    let response = request.header("last-event-id", lines[401]["cursor"].as_str().unwrap()).call();
    let events = BufReader::new(response.unwrap().into_body().into_reader()).lines();
    let pages = events.filter_map(|line| {
        Some(serde_json::from_str::<Value>(line.unwrap().strip_prefix("data:")?).unwrap())
    });
    let results = pages.flat_map(|page| page["results"].as_array().unwrap().clone());
    assert_eq!(group_lines(&Vec::from_iter(results.take(2))), group_lines(&lines[402..]));
}

#[tokio::test(flavor = "multi_thread")]
async fn example_indexer_of_an_owner_ends_equal_to_the_states_despite_kills() {
    let fixture = Fixture::start();
    let Fixture { client, cluster, key, .. } = &fixture;
    let (client, owner) = (client.with_timeout(Duration::from_secs(120)), key.public_key());
    let selection = ["--owner", &owner.to_string()];
    let is_loading = AtomicBool::new(true);
    let send_load = async {
        let mut ledgers = Vec::new();
        while is_loading.load(Relaxed) {
            if ledgers.len() < 24 {
                let shard = ledgers.len() as u16 % client.registry().parameters().shard_count;
                ledgers.push(fixture.spawn_example(&LEDGER, shard).await);
            }
            // The transfer's refund comes from a reply, and that of the lock from a timer.
            let transfer = format!("transfer a 3 {} b 60000000", ledgers[0]);
            let commands = ["mint a 10", "mint b 7", "lock b 2 1000", &transfer];
            let settle_commands = ledgers.iter().flat_map(|ledger| {
                let sign = |text: &str| client.sign_message(key, *ledger, text.to_owned());
                commands.map(|command| client.settle(sign(command)))
            });
            futures::future::try_join_all(settle_commands).await.unwrap();
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        ledgers
    };
    let runtime = tokio::runtime::Handle::current();
    let inject_faults = || {
        let registry = client.registry();
        for round in 0..4 {
            let mut indexer = build_indexer(&fixture, &[&selection[..], &["--follow"]].concat());
            let mut indexer = indexer.process_group(0).spawn().unwrap();
            // Every node is a gateway too.
            let node = match round % 2 {
                0 => registry.get_committee(ShardId(round))[0],
                _ => {
                    let status = client.get_lane_status(registry.get_lane(ShardId(round)));
                    runtime.block_on(status).unwrap().leader.unwrap()
                }
            };
            let name = &registry.get_node(node).unwrap().name;
            std::thread::sleep(Duration::from_millis(700));
            cluster.kill_node(name).unwrap();
            std::thread::sleep(Duration::from_millis(700));
            assert_eq!(indexer.try_wait().unwrap(), None, "the indexer ended by itself");
            let group = format!("-{}", indexer.id());
            assert!(Command::new("kill").args(["-KILL", "--", &group]).status().unwrap().success());
            indexer.wait().unwrap();
            cluster.start_node(name).unwrap();
            cluster.wait_until_ready(Duration::from_secs(120)).unwrap();
        }
    };
    let ledgers = tokio::task::block_in_place(|| {
        std::thread::scope(|scope| {
            let load = scope.spawn(|| runtime.block_on(send_load));
            let outcome = scope.spawn(inject_faults).join();
            is_loading.store(false, Relaxed);
            outcome.and(load.join()).unwrap()
        })
    });

    let mut expected = Vec::new();
    for ledger in ledgers {
        // A message fires the timers of the last locks, which are due by now.
        client.settle(client.sign_message(key, ledger, "mint b 1")).await.unwrap();
        for account in ["a", "b"] {
            let output = client.query(ledger, None, account).await.unwrap().value.output;
            expected.push(format!("{ledger} {account} {}\n", str::from_utf8(&output).unwrap()));
        }
    }
    expected.sort();
    let table = get_stdout(build_indexer(&fixture, &selection).output().unwrap());
    assert_eq!(table, expected.concat());
    // The audit replays every log, and so confirms the states that the queries have read.
    fixture.run_text(&["audit"]);
}

#[tokio::test]
async fn failed_spawn_has_all_its_slots_in_feeds_and_is_not_listed_under_its_module() {
    let fixture = Fixture::start();
    let spawned = fixture.run_json(&["spawn", "example:stress", "--data", "trap"]);
    let process = spawned["process"].as_str().unwrap();
    for _ in 0..3 {
        fixture.run_text(&["send", process]);
    }
    let owner =
        fixture.client.get_head(process.parse().unwrap()).await.unwrap().owner.unwrap().to_string();
    let list_slots =
        |lines: &[Value]| Vec::from_iter(lines.iter().map(|line| line["slot"].clone()));
    for filter in [["--owner", &owner], ["--module", "example:stress"]] {
        let lines = read_lines(&fixture, &filter);
        assert_eq!(list_slots(&lines), [1, 2, 3, 4]);
        // This page lacks the spawn, and after the restart no unit has its results in memory.
        fixture.cluster.restart_all_nodes().unwrap();
        let after = ["--after", lines[1]["cursor"].as_str().unwrap()];
        assert_eq!(list_slots(&read_lines(&fixture, &[filter, after].concat())), [3, 4]);
    }
    let running = fixture.run_json(&["spawn", "example:stress", "--wait"]);
    let list = fixture.run_text(&["processes", "--module", "example:stress"]);
    assert!(
        list.contains(running["process"].as_str().unwrap()) && !list.contains(process),
        "{list}"
    );
}

#[tokio::test]
async fn slots_before_a_spawn_are_in_feeds_from_any_cursor() {
    let fixture = Fixture::start();
    let (client, key) = (&fixture.client, &fixture.key);
    let sender = fixture.spawn_example(&STRESS, 0).await;
    let spawn = Spawn::new(STRESS.hash(), key.public_key());
    let spawn = client.sign_spawn(key, ShardId(1), spawn, "");
    let (process, owner) = (spawn.target.to_string(), key.public_key().to_string());
    for _ in 0..2 {
        client
            .settle(client.sign_message(key, sender, format!("send {process} echo")))
            .await
            .unwrap();
    }
    let earlier_lines = read_lines(&fixture, &["--owner", &owner]);
    let cursor = earlier_lines[2]["cursor"].as_str().unwrap();
    client.settle(spawn).await.unwrap();

    let lines = read_lines(&fixture, &["--owner", &owner, "--after", cursor]);
    let statuses = Vec::from_iter(lines.iter().map(|line| json!([line["slot"], line["status"]])));
    let expected = json!([[1, "not_spawned"], [2, "not_spawned"], [3, "success"]]);
    assert_eq!(Value::from(statuses), expected);
    assert_eq!(read_lines(&fixture, &["--module", "example:stress"]).len(), 6);
    // No unit then has the results in memory.
    fixture.cluster.restart_all_nodes().unwrap();
    for (index, line) in lines.iter().enumerate() {
        let cursor = line["cursor"].as_str().unwrap();
        let resumed = read_lines(&fixture, &["--owner", &owner, "--after", cursor]);
        assert_eq!(group_lines(&resumed), group_lines(&lines[index + 1..]));
    }
}

/// To the readers and to the last replica, the paused nodes are a majority behind a partition.
#[tokio::test]
async fn readers_that_reach_only_a_minority_fail_instead_of_waiting_or_ending() {
    let fixture = Fixture::start();
    let process = fixture.spawn_example(&COUNTER, 0).await;
    let client = fixture.client.with_timeout(Duration::from_secs(5));
    let mut reader = client.open_log(process, 1..=u64::MAX);
    assert!(reader.wait_for_page().await.unwrap().is_some());
    let leader = client.get_lane_status(veract_protocol::LaneId(0)).await.unwrap().leader;
    for node in client.registry().nodes() {
        if node.role == veract_protocol::NodeRole::Storage && Some(node.id) != leader {
            fixture.cluster.pause_node(&node.name).unwrap();
        }
    }
    let outcome = tokio::time::timeout(Duration::from_secs(60), reader.wait_for_page()).await;
    assert!(outcome.expect("the reader waits at one replica").is_err());
    let arguments = ["results", "--module", "example:counter", "--timeout", "3"];
    fixture.assert_failure(&arguments, 3, "");
}

#[tokio::test]
async fn list_of_a_module_does_not_wait_for_the_backlog_of_another() {
    let fixture = Fixture::start();
    let (client, key) = (&fixture.client, &fixture.key);
    let counter = fixture.spawn_example(&COUNTER, 0).await;
    let busy = fixture.run_json(&["spawn", "example:stress", "--controller", "self", "--wait"]);
    let busy = busy["process"].as_str().unwrap().parse().unwrap();
    let sends = (0..2_000).map(|_| client.send(key, busy, "spin 1000000000"));
    futures::future::try_join_all(sends).await.unwrap();
    let listed = fixture.run_text(&["processes", "--module", "example:counter"]);
    assert!(listed.contains(&counter.to_string()) && !listed.contains(&busy.to_string()));
}
