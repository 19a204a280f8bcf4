//! Streams and cursors across a restore of the whole network.

use std::io::{BufRead, BufReader, Lines};
use std::process::{Child, ChildStdout, Stdio};
use std::time::{Duration, Instant};

use serde_json::Value;
use veract_client::{Client, ClientError, Cursor, LogDivergence};
use veract_protocol::{NodeRole, ProcessId, Slot};

use crate::results::run_indexer;
use crate::{Fixture, get_stdout};

const CAUSE: &str = "restored from a backup";

pub fn restore_network(fixture: &Fixture) {
    fixture.cluster.kill_all_nodes().unwrap();
    std::fs::remove_file(fixture.cluster.network_file().with_extension("registry")).ok();
    for node in fixture.cluster.nodes() {
        std::fs::remove_dir_all(&node.data_directory).unwrap();
        if node.role == NodeRole::Storage {
            let config = node.config.to_str().unwrap();
            fixture.run_text(&["restore", "backup", "--config", config]);
            fixture.run_text(&["network", "accept-data-loss", "--config", config, "--yes"]);
        }
    }
    fixture.cluster.restart_all_nodes().unwrap();
}

/// A command that follows a log. It is killed on drop.
struct Follower(Child, Lines<BufReader<ChildStdout>>);

impl Follower {
    /// Returns once the command has printed `slot`.
    fn start(fixture: &Fixture, arguments: &[&str], slot: Slot) -> Self {
        let mut command = fixture.build_command(&[arguments, &["--json"]].concat());
        let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
        let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let get_slot = |line: String| serde_json::from_str::<Value>(&line).unwrap()["slot"].take();
        assert!(lines.any(|line| get_slot(line.unwrap()) == slot));
        Self(child, lines)
    }

    fn assert_history_error(mut self) {
        let deadline = Instant::now() + Duration::from_secs(90);
        while self.0.try_wait().unwrap().is_none() {
            assert!(Instant::now() < deadline, "the follower still runs");
            std::thread::sleep(Duration::from_millis(20));
        }
        let stderr = std::io::read_to_string(self.0.stderr.take().unwrap()).unwrap();
        assert!(stderr.contains(CAUSE), "{stderr}");
        assert_eq!(self.0.wait().unwrap().code(), Some(1));
        assert_eq!(self.1.next().transpose().unwrap(), None);
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.0.kill().ok();
    }
}

fn mint_amounts(fixture: &Fixture, ledger: &str, amounts: &[u64]) {
    for amount in amounts {
        fixture.run_text(&["send", ledger, "--data", &format!("mint alice {amount}"), "--wait"]);
    }
}

fn read_cursor(fixture: &Fixture, process: &str, slot: &str) -> String {
    let [result, entry] = ["results", "log"]
        .map(|command| fixture.run_json(&[command, process, "--from", slot, "--to", slot]));
    assert_eq!(result["cursor"], entry["cursor"]);
    result["cursor"].as_str().unwrap().to_owned()
}

/// Returns the divergence that the first read of each kind of reader reports.
async fn read_divergence(client: &Client, process: ProcessId, cursor: Cursor) -> LogDivergence {
    let mut results = client.open_results(process, 1..=Slot::MAX).unwrap();
    let mut log = client.open_log(process, 1..=Slot::MAX);
    results.seek_after(cursor);
    log.seek_after(cursor);
    let error = client.check_cursor(process, cursor).await.unwrap_err();
    assert_eq!(results.read_page().await.unwrap_err(), error);
    assert_eq!(results.wait_for_page().await.unwrap_err(), error);
    assert_eq!(log.read_page().await.unwrap_err(), error);
    assert_eq!(log.wait_for_page().await.unwrap_err(), error);
    let ClientError::HistoryChanged(change) = error else { panic!("{error}") };
    change.divergence
}

#[tokio::test(flavor = "multi_thread")]
async fn restored_network_ends_every_stream_and_refuses_every_lost_cursor() {
    let fixture = Fixture::start();
    let spawn_ledger = || fixture.run_json(&["spawn", "example:ledger"])["process"].take();
    let ids = [(); 3].map(|()| spawn_ledger());
    let [longer, equal, shorter] = ids.each_ref().map(|id| id.as_str().unwrap());
    for ledger in [longer, equal, shorter] {
        mint_amounts(&fixture, ledger, &[100]);
    }
    // A node that lags would lack the last slots, so the backup follows a restart.
    fixture.cluster.restart_all_nodes().unwrap();
    let config = fixture.cluster.find_node("storage-0").unwrap().config;
    fixture.run_text(&["backup", "--config", config.to_str().unwrap(), "--out", "backup"]);
    let lost = spawn_ledger();
    let lost = lost.as_str().unwrap();
    mint_amounts(&fixture, lost, &[100]);
    let (ledgers, mut followers) = ([longer, equal, shorter, lost], Vec::new());
    for ledger in ledgers {
        mint_amounts(&fixture, ledger, &[200, 300]);
        for arguments in [["results", ledger, "--follow"], ["log", ledger, "--follow"]] {
            followers.push(Follower::start(&fixture, &arguments, 4));
        }
    }
    for ledger in [longer, shorter] {
        followers.push(Follower::start(&fixture, &["audit", "--follow", ledger], 4));
    }
    let cursors = ledgers.map(|ledger| read_cursor(&fixture, ledger, "4"));
    let kept_cursor = read_cursor(&fixture, longer, "2");
    assert_eq!(get_stdout(run_indexer(&fixture, longer)), "alice 600\n");
    let feed = fixture.run_text(&["results", "--module", "example:ledger", "--json"]);
    let last_line: serde_json::Value = serde_json::from_str(feed.lines().last().unwrap()).unwrap();

    restore_network(&fixture);
    let feed_cursor = last_line["cursor"].as_str().unwrap();
    fixture.assert_failure(
        &["results", "--module", "example:ledger", "--after", feed_cursor],
        1,
        CAUSE,
    );
    mint_amounts(&fixture, longer, &[7, 8, 9]);
    mint_amounts(&fixture, equal, &[7, 8]);
    followers.into_iter().for_each(Follower::assert_history_error);
    let indexer = run_indexer(&fixture, longer);
    assert!(String::from_utf8_lossy(&indexer.stderr).contains(CAUSE));
    assert_eq!((indexer.status.code(), indexer.stdout), (Some(1), Vec::new()));

    let agent: ureq::Agent =
        ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().into();
    let url = fixture.cluster.find_node("storage-0").unwrap().http_url;
    let fetch = |path: String, last_event_id: &str| {
        let request = agent.get(format!("{url}/v1/processes/{path}"));
        let mut response = request.header("last-event-id", last_event_id).call().unwrap();
        (response.status().as_u16(), response.body_mut().read_to_string().unwrap())
    };
    let mut last_slots = Vec::new();
    for (ledger, cursor) in ledgers.iter().zip(&cursors) {
        let divergence =
            read_divergence(&fixture.client, ledger.parse().unwrap(), cursor.parse().unwrap());
        last_slots.push(match divergence.await {
            LogDivergence::LastSlot(slot) => Some(slot),
            LogDivergence::LogHash(_) => None,
        });
        for resource in ["results", "log"] {
            fixture.assert_failure(&[resource, ledger, "--after", cursor], 1, CAUSE);
            for (status, body) in [
                fetch(format!("{ledger}/{resource}?after={cursor}"), ""),
                fetch(format!("{ledger}/{resource}/events?after={cursor}"), ""),
                fetch(format!("{ledger}/{resource}/events"), cursor),
            ] {
                assert_eq!(status, 409, "{body}");
                assert!(body.contains(CAUSE) && body.contains("history_changed"), "{body}");
            }
        }
    }
    assert_eq!(last_slots, [None, None, Some(2), Some(0)]);

    // A cursor that the backup holds resumes, and so does a slot.
    for resource in ["results", "log"] {
        let resumed = fixture.run_text(&[resource, longer, "--after", &kept_cursor]);
        assert_eq!(resumed.lines().count(), 3);
        assert_eq!(resumed, fixture.run_text(&[resource, longer, "--from", "3"]));
        fixture.assert_failure(&[resource, equal, "--after", &kept_cursor], 1, "another process");
        fixture.assert_failure(&[resource, longer, "--after", "3"], 2, "SLOT-LOG_HASH");
        let page = fetch(format!("{longer}/{resource}?to=3&after={kept_cursor}"), "").1;
        let page: Value = serde_json::from_str(&page).unwrap();
        assert_eq!(page["cursor"], read_cursor(&fixture, longer, "3"));
        assert_eq!(fetch(format!("{longer}/{resource}/events"), "x").0, 400);
    }
    let (stream, last_cursor) =
        (format!("{longer}/results/events?to=5"), read_cursor(&fixture, longer, "5"));
    let events = fetch(stream.clone(), &kept_cursor).1;
    assert!(events.contains(&format!("id: {last_cursor}\n")), "{events}");
    assert_eq!(fetch(stream, &last_cursor), (204, String::new()));
}

#[test]
fn gateway_checks_a_cursor_at_or_beyond_the_end_of_its_range() {
    let fixture = Fixture::start();
    let ledger = fixture.run_text(&["spawn", "example:ledger"]);
    let ledger = ledger.trim();
    mint_amounts(&fixture, ledger, &[100]);
    let cursor = read_cursor(&fixture, ledger, "2");
    let agent: ureq::Agent =
        ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build().into();
    let url = fixture.cluster.find_node("storage-0").unwrap().http_url;
    for (resource, field) in [("results", "results"), ("log", "entries")] {
        let fetch_page = |query: String| {
            agent.get(format!("{url}/v1/processes/{ledger}/{resource}?{query}")).call().unwrap()
        };
        // Slot 92 with the log hash of the head.
        assert_eq!(fetch_page(format!("after=9{cursor}")).status(), 409);
        assert_eq!(fetch_page(format!("to=2&after=2-{}", "0".repeat(64))).status(), 409);
        let body = fetch_page(format!("to=2&after={cursor}")).body_mut().read_to_string().unwrap();
        let page: Value = serde_json::from_str(&body).unwrap();
        assert!(page[field] == Value::Array(Vec::new()) && page["cursor"] == cursor, "{page}");
    }
}
