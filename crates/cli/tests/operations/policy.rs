//! Pauses, throttles, limits and admission on real nodes.

use std::path::Path;
use std::time::{Duration, Instant};

use serde_json::Value;
use veract_client::{Client, Completion, EventKind, StreamOptions};
use veract_config::read_key_file;
use veract_protocol::{LaneId, ProcessId, SecretKey, policy::Scope};

use crate::support::*;

const ADMINISTRATOR: &str = "--key administrator.key";

fn get_text(value: &Value) -> String {
    value.as_str().unwrap().to_owned()
}

/// Creates the file `NAME.key`, and returns its public key.
fn generate_key(path: &Path, name: &str) -> String {
    get_text(&run_json(path, &format!("key generate --out {name}.key"))["public_key"])
}

fn spawn_stress(path: &Path, owner: &str) -> String {
    get_text(&run_json(path, &format!("spawn example:stress --key {owner}.key --wait"))["process"])
}

fn build_send(process: &str, sender: &str, command: &str) -> String {
    format!("send {process} --key {sender}.key --data-hex {}", hex::encode(command))
}

fn get_last_slot(path: &Path, process: &str) -> u64 {
    run_json(path, &format!("log {process} --to 1"))["last_slot"].as_u64().unwrap()
}

/// Returns the number of messages that the handler of the stress process `process` has run.
fn count_handled_messages(path: &Path, process: &str) -> u64 {
    let output = get_text(&run_json(path, &format!("query {process}"))["output"]);
    serde_json::from_str::<Value>(&output).unwrap()["message_count"].as_u64().unwrap()
}

/// Returns the status of each slot of `process`.
fn list_statuses(path: &Path, process: &str) -> Vec<String> {
    let output = build_command(path, &format!("results {process} --json")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let results = serde_json::Deserializer::from_slice(&output.stdout).into_iter::<Value>();
    results.map(|result| get_text(&result.unwrap()["status"])).collect()
}

/// Returns the last slot of `process` once it has not changed for a second.
fn wait_until_still(path: &Path, process: &str) -> u64 {
    let mut last_change = (0, Instant::now());
    wait_until("the log stops growing", || {
        let slot = get_last_slot(path, process);
        if slot != last_change.0 {
            last_change = (slot, Instant::now());
        }
        last_change.1.elapsed() > Duration::from_secs(1)
    });
    last_change.0
}

#[test]
fn pause_stops_a_loop_survives_a_restart_and_loses_nothing() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let path = &cluster.directory().0;
    let (owner, _) = (generate_key(path, "owner"), generate_key(path, "stranger"));
    let process = spawn_stress(path, "owner");
    assert_failure(path, &format!("pause {process} --key stranger.key"), 2, "neither");
    assert_failure(path, &format!("pause --owner {owner} --key stranger.key"), 2, "neither");
    // The limit keeps the cascade alive until the pause, however slowly the test runs.
    run_json(path, &format!("policy limit {owner} --bytes-per-second 10000 {ADMINISTRATOR}"));
    run_json(path, &build_send(&process, "owner", "multiply 12"));
    assert_eq!(run_json(path, &format!("pause --owner {owner} {ADMINISTRATOR}"))["paused"], true);
    run_json(path, &format!("policy limit {owner} --reset {ADMINISTRATOR}"));
    let paused_slot = wait_until_still(path, &process);
    assert!(paused_slot < 8_192);

    cluster.kill_all_nodes().unwrap();
    run_json(path, "cluster up --dir .");
    let send = build_send(&process, "stranger", "");
    let output = build_command(path, &send).output().unwrap();
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && error.contains("paused by the administrator"), "{error}");
    assert_failure(path, &format!("resume --owner {owner} --key owner.key"), 2, "who alone");
    assert_failure(path, &format!("resume {process} --key owner.key"), 2, "who alone");
    assert_eq!(run_json(path, "policy show")["owners"].as_array().unwrap().len(), 2);
    let report = run_json(path, "audit --delivery-timeout 0");
    assert!(report["held_count"].as_u64().unwrap() > 0, "{report}");
    assert_eq!(get_last_slot(path, &process), paused_slot);

    assert_eq!(run_json(path, &format!("resume --owner {owner} {ADMINISTRATOR}"))["paused"], false);
    wait_until("the cascade ends", || count_handled_messages(path, &process) >= 8_191);
    let last_slot = wait_until_still(path, &process);
    assert_eq!(count_handled_messages(path, &process), 8_191);
    // A message that was in flight at the pause is deferred, and its copy takes one more slot.
    let statuses = list_statuses(path, &process);
    let count_slots = |status| statuses.iter().filter(|other| *other == status).count() as u64;
    let deferred_count = count_slots("deferred");
    assert_eq!([count_slots("success"), last_slot], [8_192, 8_192 + deferred_count]);
    let report = run_json(path, "audit");
    assert_eq!([&report["held_count"], &report["delivery_count"]], [0, 8_190 + deferred_count]);
}

#[test]
fn runaway_is_throttled_and_its_owner_is_told() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let path = &cluster.directory().0;
    let owner = generate_key(path, "owner");
    let (process, sibling) = (spawn_stress(path, "owner"), spawn_stress(path, "owner"));
    run_json(path, &format!("policy limit {owner} --cascade-bytes 200000 {ADMINISTRATOR}"));
    run_json(path, &build_send(&process, "owner", "relay 1000000000"));
    wait_until("the cascade is throttled", || {
        let view = run_json(path, &format!("policy show {process}"));
        view["owners"][0]["runaways"][0]["cascade"].is_string()
    });
    let send = format!("{} --wait", build_send(&sibling, "owner", "relay 3"));
    assert_failure(path, &send, 0, "are throttled to 262144 bytes per second, because cascade");
    let (start_time, first_slot) = (Instant::now(), get_last_slot(path, &process));
    std::thread::sleep(Duration::from_secs(2));
    let slot_count = get_last_slot(path, &process) - first_slot;
    // A message counts more than 256 bytes, and a burst of one second is allowed.
    let rate = 1_024.0 / f64::from(cluster.registry().parameters().shard_count);
    assert!(slot_count as f64 <= rate * (start_time.elapsed().as_secs_f64() + 1.5), "{slot_count}");
    wait_until("the cascade continues", || get_last_slot(path, &process) > first_slot + slot_count);
}

#[test]
fn new_network_is_closed_and_the_administrator_limits_owners() {
    let directory = ClusterDirectory::new();
    let path = directory.path();
    let [owner, user] = ["owner", "user"].map(|name| generate_key(path, name));
    let ports = veract_cluster::reserve_port_pairs(path, 5).unwrap();
    let format_node = |(role, port)| {
        format!("[[nodes]]\nrole = '{role}'\nhosts = ['127.0.0.1']\nport = {port}\n")
    };
    let roles = ["storage", "scheduler", "compute", "compute", "compute"];
    let nodes: String = roles.into_iter().zip(ports).map(format_node).collect();
    std::fs::write(path.join("inventory.toml"), format!("admitted_keys = ['{owner}']\n{nodes}"))
        .unwrap();
    assert_eq!(run_json(path, "network init inventory.toml --out .")["closed"], true);
    run_json(path, "cluster up --dir .");

    assert_failure(path, "spawn example:stress --key user.key", 2, "is not admitted");
    let process = spawn_stress(path, "owner");
    assert_failure(path, "spawn example:stress --key user.key", 2, "is not admitted");
    run_json(path, &format!("{} --wait", build_send(&process, "user", "echo bid")));
    assert_failure(path, &build_send(&process, "user", &" ".repeat(20_000)), 2, "limit of 16384");

    assert_failure(
        path,
        &format!("policy admit {user} --key owner.key"),
        2,
        "not the administrator",
    );
    run_json(path, &format!("policy admit {user} {ADMINISTRATOR}"));
    run_json(path, &format!("policy limit {user} --processes 1 --modules 0 {ADMINISTRATOR}"));
    assert_failure(path, "spawn example:counter --key user.key", 2, "module count of owner");
    spawn_stress(path, "user");
    wait_until("the process is counted", || {
        run_json(path, &format!("policy show --owner {user}"))["owners"][0]["at_process_limit"]
            == true
    });
    // Schedulers learn a registry version within a heartbeat.
    std::thread::sleep(Duration::from_secs(1));
    assert_failure(path, "spawn example:stress --key user.key", 2, "limit of 1 processes");

    let report = run_json(path, "bench market --processes 20 --rate 240 --duration 1");
    assert_eq!(report["audit"], "passed");
    let view = run_json(path, "policy show");
    let owners = view["owners"].as_array().unwrap().iter();
    assert_eq!(owners.filter(|owner| owner["admitted"] == true).count(), 3, "{view}");
}

#[test]
fn revoked_owner_changes_nothing_and_its_process_spawns_after_an_admission() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let path = &cluster.directory().0;
    let owner = generate_key(path, "owner");
    let spawned = run_json(path, "spawn example:stress --controller self --key owner.key --wait");
    let process = get_text(&spawned["process"]);
    run_json(path, &format!("policy close {ADMINISTRATOR}"));
    run_json(path, &format!("policy revoke {owner} {ADMINISTRATOR}"));
    // Schedulers learn a registry version within a heartbeat.
    std::thread::sleep(Duration::from_secs(1));
    let upgrade = format!("upgrade {process} example:stress --key owner.key");
    assert_failure(path, &upgrade, 2, "is not admitted");
    let spawn = format!("spawn {} inherit", veract_examples::STRESS.hash());
    run_json(path, &build_send(&process, "owner", &spawn));
    let bound = "policy bound --messages-per-second 0";
    for command in ["pause", "resume", bound, "policy bound --reset", "retire"] {
        assert_failure(path, &format!("{command} {process} --key owner.key"), 2, "was revoked");
    }
    wait_until_still(path, &process);
    let report = run_json(path, "audit --delivery-timeout 0");
    assert_eq!([&report["held_count"], &report["delivery_count"]], [1, 0]);
    run_json(path, &format!("policy admit {owner} {ADMINISTRATOR}"));
    wait_until("the child is spawned", || run_json(path, "audit")["delivery_count"] == 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn bound_on_strangers_holds_against_escalation_and_costs_no_grant() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let path = &cluster.directory().0;
    generate_key(path, "owner");
    let process: ProcessId = spawn_stress(path, "owner").parse().unwrap();
    run_json(path, &format!("policy bound {process} --messages-per-second 4 --key owner.key"));
    tokio::time::sleep(Duration::from_secs(1)).await;
    let client = Client::new(cluster.registry().clone());
    let spammer = (client.with_timeout(Duration::from_secs(6)), SecretKey::generate());
    let start_time = Instant::now();
    let sends = (0..100).map(|_| spammer.0.send(&spammer.1, process, ""));
    let flood = futures::future::join_all(sends);
    let bid = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        client.send(&SecretKey::generate(), process, "").await.unwrap();
        client.send(&read_key_file(&path.join("owner.key")).unwrap(), process, "").await.unwrap();
    };
    let (outcomes, ()) = tokio::join!(flood, bid);
    let errors: Vec<_> = outcomes.into_iter().filter_map(Result::err).collect();
    // The scheduler and the lane leader each have one bucket.
    let maximum = 2.0 * 4.0 * (start_time.elapsed().as_secs_f64() + 1.0);
    assert!(((100 - errors.len()) as f64) < maximum, "{} failed", errors.len());
    assert!(errors.iter().any(|error| error.to_string().contains("accepts 4 messages per second")));
    let lane: LaneId = client.registry().get_lane(process.shard());
    for node in client.registry().get_replicas(lane) {
        let url = format!("{}/metrics", client.registry().get_node(*node).unwrap().http_url);
        let metrics = ureq::get(url).call().unwrap().body_mut().read_to_string().unwrap();
        let is_sample = |line: &&str| line.starts_with("veract_storage_schedulers_replaced_by_esc");
        let samples = Vec::from_iter(metrics.lines().filter(is_sample));
        assert!(
            !samples.is_empty() && samples.iter().all(|line| line.ends_with(" 0")),
            "{metrics}"
        );
    }
}

/// A gateway sends the messages of all its users through one client.
#[tokio::test(flavor = "multi_thread")]
async fn backlog_of_one_owner_does_not_delay_another_user_of_the_same_client() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let client = Client::new(cluster.registry().clone());
    let module = client.upload_module(veract_examples::STRESS.bytes).await.unwrap();
    let [flooder, user] = [(); 2].map(|()| SecretKey::generate());
    let slow_process = client.spawn(&flooder, module, None, "").await.unwrap();
    let process = loop {
        let process = client.spawn(&user, module, None, "").await.unwrap();
        if process.shard() == slow_process.shard() {
            break process;
        }
    };
    // This exceeds the client's window and the scheduler's, and takes minutes to execute.
    let flood = Vec::from_iter((0..9_000).map(|_| {
        let (client, message) =
            (client.clone(), client.sign_message(&flooder, slow_process, "spin 30000000"));
        tokio::spawn(async move { client.settle(message).await })
    }));
    tokio::time::sleep(Duration::from_secs(1)).await;
    let client = client.with_timeout(Duration::from_secs(10));
    for _ in 0..5 {
        client.settle(client.sign_message(&user, process, "relay 3")).await.unwrap();
    }
    assert!(flood.iter().filter(|task| task.is_finished()).count() < 4_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn held_cascades_of_many_keys_do_not_block_another_user_of_the_same_client() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let (client, owner) = (Client::new(cluster.registry().clone()), SecretKey::generate());
    let module = client.upload_module(veract_examples::STRESS.bytes).await.unwrap();
    let process = client.spawn(&owner, module, None, "").await.unwrap();
    let paused = client.spawn(&owner, module, None, "").await.unwrap();
    client.pause(&owner, Scope::Process(paused)).await.unwrap();
    let (submitter, mut events) = client.open_stream(StreamOptions {
        completion: Completion::Settled,
        capacity: u32::MAX,
        timeout: Duration::from_secs(300),
    });
    const WINDOW_SIZE: u64 = 8_192;
    // Without a surplus that fills the escalations, one of those would deliver the last message.
    for tag in 0..WINDOW_SIZE + WINDOW_SIZE / 2 {
        let message =
            client.sign_message(&SecretKey::generate(), process, format!("send {paused}"));
        submitter.submit(message, tag).await;
    }
    for _ in 0..WINDOW_SIZE {
        assert!(matches!(events.receive().await.unwrap().kind, EventKind::Assigned(_)));
    }
    client.settle(client.sign_message(&owner, process, "echo")).await.unwrap();
}

/// No later leader or scheduler can then store a message under an earlier registry.
#[tokio::test]
async fn pause_returns_once_the_log_of_each_idle_lane_requires_it() {
    let cluster = start_cluster(crate::user::MINIMAL_LAYOUT);
    let client = Client::new(cluster.registry().clone());
    let key = veract_protocol::testing::derive_key("owner");
    let version = client.pause(&key, Scope::Owner(key.public_key())).await.unwrap();
    for lane in client.registry().parameters().lanes() {
        let height = client.get_lane_status(lane).await.unwrap().height;
        let blocks = client.read_blocks(lane, height..=height).await.unwrap();
        assert!(blocks[0].metadata.registry_version >= version, "lane {lane}");
    }
}
