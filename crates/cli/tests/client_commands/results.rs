//! The results feed in the command line, the HTTP API and the example indexer, and process lists.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Output, Stdio};

use serde_json::{Value, json};
use veract_examples::{COUNTER, STRESS};

use crate::{EXECUTABLE, Fixture, get_stdout};

fn parse_lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

pub fn run_indexer(fixture: &Fixture, ledger: &str) -> Output {
    build_indexer(fixture, &[ledger]).output().unwrap()
}

pub fn build_indexer(fixture: &Fixture, arguments: &[&str]) -> Command {
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/indexer/index_ledger.py");
    let path = format!(
        "{}:{}",
        Path::new(EXECUTABLE).parent().unwrap().display(),
        std::env::var("PATH").unwrap()
    );
    let mut indexer = Command::new("python3");
    indexer.args([script, "index.sqlite"]).args(arguments).current_dir(&fixture.home_directory);
    indexer.env("PATH", &path).env("VERACT_NETWORK", fixture.cluster.network_file());
    indexer
}

#[test]
fn feed_has_every_slot_once_across_pages_a_restart_and_a_failed_member() {
    let fixture = Fixture::start();
    let process = fixture.run_text(&["spawn", "example:stress", "--data", "event start first"]);
    let process = process.trim();
    let arguments = ["results", process, "--follow", "--json", "--to", "5003"];
    let mut follower = fixture.build_command(&arguments).stdout(Stdio::piped()).spawn().unwrap();
    let lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    let followed = std::thread::spawn(|| {
        parse_lines(&lines.map(|line| line.unwrap() + "\n").collect::<String>())
    });
    for command in ["fanout 2500 self echo a", "fanout 2500 self event fill b"] {
        fixture.run_text(&["send", process, "--data", command, "--wait"]);
    }
    let followed = followed.join().unwrap();
    assert!(follower.wait().unwrap().success());
    assert!(followed.iter().map(|line| line["slot"].as_u64().unwrap()).eq(1..=5_003));
    assert_eq!(
        json!([followed[2]["status"], followed[2]["output"], followed[2]["events"]]),
        json!(["success", "a", []])
    );

    // One member has no cached result, and another does not answer.
    let registry = fixture.cluster.registry();
    let committee =
        registry.get_committee(process.parse::<veract_protocol::ProcessId>().unwrap().shard());
    let [restarted, stopped] =
        [0, 1].map(|index| &registry.get_node(committee[index]).unwrap().name);
    fixture.cluster.kill_node(restarted).unwrap();
    fixture.cluster.start_node(restarted).unwrap();
    fixture.run_text(&["send", process, "--data", "trap last", "--wait"]);
    fixture.cluster.kill_node(stopped).unwrap();
    let read_feed = |options: &[&str]| {
        parse_lines(&fixture.run_text(&[&["results", process, "--json"], options].concat()))
    };
    assert!(read_feed(&[])[..5_003] == followed);
    assert_eq!(read_feed(&["--tag", "start", "--tag", "fill", "--to", "2505"]).len(), 3);
    assert_eq!(read_feed(&["--from", "5000", "--failed"])[0]["slot"], 5_004);
    assert_eq!(read_feed(&["--from", "5005"]).len(), 0);
    fixture.assert_failure(&["results", process, "--from", "5006"], 2, "5004");
    fixture.assert_failure(
        &["results", process, "--from", "3", "--to", "2"],
        2,
        "must be ascending",
    );

    let url = format!(
        "{}/v1/processes/{process}/results",
        registry.find_node_by_name("storage-0").unwrap().http_url
    );
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    let page = agent
        .get(format!("{url}?to=9&tag=start"))
        .call()
        .unwrap()
        .body_mut()
        .read_to_string()
        .unwrap();
    let page = &parse_lines(&page)[0];
    assert_eq!(json!([page["results"], page["next_slot"]]), json!([[followed[0]], 10]));
    let stream = agent.get(format!("{url}/events?to=5003")).header("last-event-id", "5002");
    let events = stream.call().unwrap().body_mut().read_to_string().unwrap();
    let data: String = events.lines().filter_map(|line| line.strip_prefix("data:")).collect();
    assert_eq!(parse_lines(&data)[0]["results"], json!([followed[5_002]]));
}

#[test]
fn example_indexer_resumes_and_agrees_with_the_ledger() {
    let fixture = Fixture::start();
    let ledger = fixture.run_text(&["spawn", "example:ledger"]);
    let ledger = ledger.trim();
    for (command, expected) in [
        ("mint alice 100".to_owned(), "alice 100\n"),
        (format!("transfer alice 30 {} bob 60000000", "0".repeat(48)), "alice 100\n"),
        ("lock alice 5 60000000".to_owned(), "alice 95\n"),
    ] {
        fixture.run_text(&["send", ledger, "--data", &command, "--wait"]);
        assert_eq!(get_stdout(run_indexer(&fixture, ledger)), expected);
    }
    assert_eq!(fixture.run_text(&["query", ledger, "--data", "alice"]), "95\n");
}

#[tokio::test]
async fn processes_are_listed_once_across_pages_by_owner_and_module() {
    let fixture = Fixture::start();
    let counter = fixture.spawn_example(&COUNTER, 1).await;
    let parent = fixture.spawn_example(&STRESS, 0).await;
    let commands = format!("spawn {} 1;", COUNTER.hash()).repeat(1_100);
    fixture.run_text(&["send", &parent.to_string(), "--data", &commands, "--wait"]);
    let foreign = fixture.run_text(&["spawn", "example:counter"]);
    let list_processes = |options: &[&str]| {
        let lines = parse_lines(&fixture.run_text(&[&["processes", "--json"], options].concat()));
        let ids: Vec<_> =
            lines.iter().map(|line| line["process"].as_str().unwrap().to_owned()).collect();
        assert!(ids.is_sorted_by(|left, right| left < right));
        ids
    };
    let owner = fixture.key.public_key().to_string();
    assert_eq!(list_processes(&[]).len(), 1_103);
    let counters = list_processes(&["--owner", &owner, "--module", "example:counter"]);
    assert!(counters.len() == 1_101 && counters.contains(&counter.to_string()));
    assert!(!counters.contains(&foreign.trim().to_owned()));
    assert_eq!(list_processes(&["--module", &STRESS.hash().to_string()]), [parent.to_string()]);
}
