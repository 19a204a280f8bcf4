//! `results --owner` and `results --module`.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::Value;
use veract_examples::{COUNTER, STRESS};

use crate::Fixture;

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
    fixture.assert_failure(&["results", "--owner", &owner, "--after", "1-ab"], 2, "--after");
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
    let (mut feed, mut pages) = (client.open_process_feed(filter, None).unwrap(), Vec::new());
    while let Some(items) = feed.read_page().await.unwrap() {
        pages.push(Vec::from_iter(items.iter().map(|item| item.result().slot)));
    }
    let slots = pages.concat();
    assert!(pages.len() > 1 && slots.len() as u64 >= last_slot, "{pages:?}");
    assert!(slots.iter().copied().eq(1..=slots.len() as u64), "{pages:?}");
}
