//! `verify`, `audit` and `dispute`, and two committee members that collude on a checkpoint.

use std::process::Stdio;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};
use veract_client::{Completion, EventKind, StreamOptions};
use veract_examples::STRESS;
use veract_packets::{Envelope, Packet, Request, Response};
use veract_protocol::*;
use veract_transport::Connector;
use veract_vm::{Process, Vm};

use crate::Fixture;
use crate::gateway::{Gateway, read_json};

const TIMEOUT: Duration = Duration::from_secs(60);

async fn wait_until<T>(description: &str, mut poll: impl AsyncFnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Some(value) = poll().await {
            return value;
        }
        assert!(Instant::now() < deadline, "timeout while waiting until {description}");
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// Runs a command whose check must fail, and returns its JSON result.
fn run_failing_check(fixture: &Fixture, arguments: &[&str]) -> Value {
    let output = fixture.build_command(arguments).arg("--json").output().unwrap();
    assert_eq!(
        output.status.code(),
        Some(1),
        "{arguments:?}: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    serde_json::from_slice(&output.stdout).unwrap()
}

async fn send_messages(fixture: &Fixture, process: ProcessId, message_count: u64) {
    let options =
        StreamOptions { completion: Completion::Assigned, capacity: 4_096, timeout: TIMEOUT };
    let (submitter, mut events) = fixture.client.open_stream(options);
    let submit_all = async move {
        for tag in 0..message_count {
            submitter
                .submit(fixture.client.sign_message(&fixture.key, process, "echo bid"), tag)
                .await;
        }
    };
    let receive_all = async {
        while let Some(event) = events.receive().await {
            assert!(
                matches!(event.kind, EventKind::Assigned(_)),
                "message {} was not assigned",
                event.tag
            );
        }
    };
    tokio::join!(submit_all, receive_all);
}

async fn wait_for_checkpoint(fixture: &Fixture, process: ProcessId, slot: Slot) -> Checkpoint {
    wait_until(&format!("an unrevoked checkpoint counts at slot {slot}"), async || {
        fixture.client.refresh_registry().await.unwrap();
        let counted = fixture.client.find_checkpoint(process, slot).await.unwrap()?;
        (counted.checkpoint.slot == slot).then_some(counted.checkpoint)
    })
    .await
}

fn read_identity(fixture: &Fixture, node_id: NodeId) -> Identity {
    let registry = fixture.client.registry();
    let node = fixture.cluster.find_node(&registry.get_node(node_id).unwrap().name).unwrap();
    let key_file = veract_config::NodeConfig::read(&node.config).unwrap().key_file;
    Identity::new(&registry, node_id, veract_config::read_key_file(&key_file).unwrap())
}

/// Sends `request` to every replica of `lane` with the key of a stopped unit.
async fn request_as_unit(
    fixture: &Fixture,
    unit: &Identity,
    lane: LaneId,
    request: Request,
) -> Vec<Result<Response>> {
    let (registry, mut responses) = (fixture.client.registry(), Vec::new());
    let packet = Packet::Request { id: 1, request: Box::new(request) };
    let frame = Bytes::from(encode(&Envelope { source_lane: lane, target_lane: lane, packet }));
    for replica in registry.get_replicas(lane) {
        let (node, connector) = (
            registry.get_node(*replica).unwrap(),
            Connector::authenticated(unit.network_id, &unit.secret_key),
        );
        let (sender, mut receiver) =
            connector.connect(&node.address, node.public_key).await.unwrap();
        sender.send(frame.clone()).unwrap();
        while let Ok(Ok(frame)) =
            tokio::time::timeout(Duration::from_secs(2), receiver.receive()).await
        {
            if let Packet::Response { response, .. } = decode::<Envelope>(&frame).unwrap().packet {
                responses.push(*response);
                break;
            }
        }
    }
    responses
}

/// Gets `state` counted with the key files of two committee members.
async fn count_checkpoint(fixture: &Fixture, state: &Process, parent: Option<Parent>) {
    let process = state.id();
    let checkpoint = Checkpoint {
        process,
        slot: state.slot(),
        log_hash: state.log_hash(),
        state_root: state.get_state_root(),
        parent,
    };
    wait_until("the false checkpoint counts", async || {
        let registry = fixture.client.refresh_registry().await.unwrap();
        for member in &registry.get_committee(process.shard())[..2] {
            let unit = read_identity(fixture, *member);
            let objects = state.export_objects(None).map(|(_, bytes)| bytes).collect();
            request_as_unit(fixture, &unit, LaneId::CONTROL, Request::PutObjects(objects)).await;
            let request = Request::SubmitCheckpoint(Signed::new(&unit, checkpoint));
            request_as_unit(fixture, &unit, registry.get_lane(process.shard()), request).await;
        }
        fixture
            .client
            .find_checkpoint(process, state.slot())
            .await
            .unwrap()
            .filter(|counted| counted.checkpoint == checkpoint)
    })
    .await;
}

/// Returns the states at the checkpoint slots of a replay that executes `wrong_body` at `wrong_slot`.
async fn replay_dishonestly(
    fixture: &Fixture,
    process: ProcessId,
    (wrong_slot, wrong_body): (Slot, Body),
) -> Vec<Process> {
    let registry = fixture.client.registry();
    let vm = Vm::new(registry.parameters()).unwrap();
    vm.load_module(STRESS.bytes).unwrap();
    let mut state = Process::new(registry.network_id(), registry.parameters().shard_count, process);
    let (mut reader, mut states) = (fixture.client.open_log(process, 1..=Slot::MAX), Vec::new());
    while let Some(page) = reader.read_page().await.unwrap() {
        for entry in page.entries {
            let (message_id, mut entry) = (entry.message_id(), entry.into_entry());
            if let (true, Message::Client(message)) = (entry.slot == wrong_slot, &mut entry.message)
            {
                message.body = wrong_body.clone();
            }
            if vm
                .apply(&mut state, &HashedEntry::with_message_id(entry, message_id))
                .unwrap()
                .is_checkpoint_slot
            {
                states.push(state.fork());
            }
        }
    }
    states
}

/// Too few for an early checkpoint, so the checkpoint slots do not depend on timestamps.
const FIXED_CHECKPOINT_SLOTS: u64 = 500;

/// Returns a log of five checkpoint intervals and a quarter, and the interval. The last three
/// checkpoints are false.
async fn build_colluded_log(
    fixture: &Fixture,
    first_payloads: &[&'static str],
) -> (ProcessId, u64) {
    let interval = fixture.client.registry().parameters().checkpoint_slots;
    let process = fixture.spawn_example(&STRESS, 0).await;
    for payload in first_payloads {
        fixture.client.send(&fixture.key, process, *payload).await.unwrap();
    }
    send_messages(fixture, process, 2 * interval - first_payloads.len() as u64).await;
    wait_for_checkpoint(fixture, process, 2 * interval).await;
    for node in fixture.cluster.nodes().iter().filter(|node| node.role == NodeRole::Compute) {
        fixture.cluster.kill_node(&node.name).unwrap();
    }
    send_messages(fixture, process, 3 * interval + interval / 4).await;
    let lie = (2 * interval + interval / 2, Body::from_payload("grow 1"));
    count_false_checkpoints(fixture, process, lie).await;
    start_stopped_nodes(fixture);
    (process, interval)
}

/// Gets the checkpoints from the third on counted as `lie` makes them.
async fn count_false_checkpoints(fixture: &Fixture, process: ProcessId, lie: (Slot, Body)) {
    for [parent, state] in replay_dishonestly(fixture, process, lie).await[1..].array_windows() {
        count_checkpoint(
            fixture,
            state,
            Some(Parent { slot: parent.slot(), state_root: parent.get_state_root() }),
        )
        .await;
    }
}

fn start_stopped_nodes(fixture: &Fixture) {
    fixture.cluster.start_all_nodes().unwrap();
    fixture.cluster.wait_until_ready(TIMEOUT).unwrap();
}

/// Waits for the revocation and the new checkpoints. Every level must then give `state_root`.
async fn assert_rebuilt(fixture: &Fixture, process: ProcessId, interval: u64, state_root: &Value) {
    let find_conviction =
        async || fixture.client.refresh_registry().await.unwrap().convictions().first().cloned();
    let (_, conviction) = wait_until("the proof is published", find_conviction).await;
    assert_eq!(conviction.revoked_checkpoint, Some((process, 3 * interval)));
    for index in 3..=5 {
        wait_for_checkpoint(fixture, process, index * interval).await;
    }
    for level in ["full", "segment", "attested"] {
        let report = fixture.run_json(&["verify", &process.to_string(), "--level", level]);
        assert_eq!((&report["level"], &report["state_root"]), (&json!(level), state_root));
    }
    assert_eq!(fixture.run_json(&["audit"])["violations"], json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn outsider_convicts_colluders_and_the_network_rebuilds_their_checkpoints() {
    let fixture = Fixture::start_with_checkpoint_slots(Some(FIXED_CHECKPOINT_SLOTS));
    let (process, interval) = build_colluded_log(&fixture, &[]).await;
    let process_text = &process.to_string();
    let report = run_failing_check(&fixture, &["verify", process_text, "--level", "full"]);
    let false_checkpoint = &report["false_checkpoints"][0];
    assert_eq!(
        (&report["valid"], &false_checkpoint["slot"]),
        (&json!(false), &json!(3 * interval))
    );

    run_failing_check(&fixture, &["dispute", "check", process_text, "--out", "fraud.proof"]);
    fixture.run_text(&["dispute", "export", process_text, "--out", "revoked.bundle"]);
    // Another registry version gives another file for the same lie.
    fixture.client.upload_module(veract_examples::LEDGER.bytes).await.unwrap();
    run_failing_check(&fixture, &["dispute", "check", process_text, "--out", "second.proof"]);
    let [first, second, repeated] = ["fraud.proof", "second.proof", "fraud.proof"]
        .map(|file| fixture.run_json(&["dispute", "submit", file]));
    assert_eq!((&first["recorded"], &repeated), (&json!(true), &first));
    assert_eq!((&second["recorded"], &second["proof"]), (&json!(false), &Value::Null));
    let gateway = Gateway::new(&fixture.cluster.registry().nodes()[0]);
    for (name, expected) in [("fraud.proof", &first), ("second.proof", &second)] {
        let file = std::fs::read(fixture.home_directory.path().join(name)).unwrap();
        let body = read_json(gateway.post("fraud-proofs", &file), 200);
        assert_eq!((&body["recorded"], &body["hash"]), (&expected["recorded"], &expected["proof"]));
    }
    assert_rebuilt(&fixture, process, interval, &report["state_root"]).await;
    fixture.run_text(&["dispute", "export", process_text, "--out", "rebuilt.bundle"]);
    fixture.assert_failure(&["verify", "--file", "revoked.bundle"], 1, "is revoked");
    let registry = fixture.client.refresh_registry().await.unwrap();
    let updates = fixture.client.get_registry_history(registry.version()).await.unwrap();
    veract_config::write_registry_file(
        &fixture.cluster.network_file().with_extension("registry"),
        &updates,
    )
    .unwrap();
    fixture.assert_failure(&["verify", "--offline", "--file", "revoked.bundle"], 1, "is revoked");
    let rebuilt = fixture.run_json(&["verify", "--file", "rebuilt.bundle"]);
    assert_eq!(
        (&rebuilt["level"], &rebuilt["state_root"]),
        (&json!("segment"), &report["state_root"])
    );
    let published = fixture.run_json(&["dispute", "list"]);
    assert_eq!(published.as_array().unwrap().len(), 1);
    fixture.run_text(&[
        "dispute",
        "fetch",
        published[0]["proof"].as_str().unwrap(),
        "--out",
        "published.proof",
    ]);

    fixture.cluster.kill_all_nodes().unwrap();
    let verdict = fixture.run_json(&["verify", "--file", "published.proof"]);
    assert_eq!(
        (&verdict["culprits"], &verdict["revokes_checkpoint"]),
        (&false_checkpoint["signers"], &json!(true))
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn false_retirement_is_revoked_after_the_earlier_checkpoints_are_freed() {
    let fixture = Fixture::start_with_checkpoint_slots(Some(FIXED_CHECKPOINT_SLOTS));
    let (client, key, interval) =
        (&fixture.client, fixture.key.public_key(), FIXED_CHECKPOINT_SLOTS);
    let spawn = Spawn::new(client.upload_module(STRESS.bytes).await.unwrap(), key);
    let spawn = Spawn { controller: Some(Controller::Key(key)), ..spawn };
    let assignment = client.submit(client.sign_spawn(&fixture.key, ShardId(0), spawn, "")).await;
    let process = assignment.unwrap().entry().process();
    send_messages(&fixture, process, 2 * interval).await;
    wait_for_checkpoint(&fixture, process, 2 * interval).await;
    fixture.cluster.kill_all_nodes().unwrap();
    // As after a collection, no node has a state with memory.
    for node in fixture.cluster.nodes() {
        if node.role == NodeRole::Compute {
            std::fs::remove_dir_all(node.data_directory).unwrap();
        } else {
            _ = std::fs::remove_dir_all(node.data_directory.join("objects"));
            fixture.cluster.start_node(&node.name).unwrap();
        }
    }
    send_messages(&fixture, process, 3 * interval + interval / 4).await;
    count_false_checkpoints(&fixture, process, (3 * interval, Body::new(Action::Retire, ""))).await;

    let process_text = &process.to_string();
    assert_eq!(fixture.run_json(&["verify", process_text, "--level", "segment"])["retired"], true);
    // Units that replay from slot 1 record true checkpoints, which that level would trust instead.
    start_stopped_nodes(&fixture);
    let report = run_failing_check(&fixture, &["verify", process_text, "--level", "full"]);
    run_failing_check(&fixture, &["dispute", "check", process_text, "--out", "fraud.proof"]);
    fixture.run_json(&["dispute", "submit", "fraud.proof"]);
    assert_rebuilt(&fixture, process, interval, &report["state_root"]).await;
    assert_eq!(fixture.run_json(&["send", process_text, "--wait"])["status"], "success");
}

#[tokio::test(flavor = "multi_thread")]
async fn administrator_revokes_checkpoints_with_a_proof_that_is_too_large_to_publish() {
    let fixture = Fixture::start_with_checkpoint_slots(Some(FIXED_CHECKPOINT_SLOTS));
    let (process, interval) = build_colluded_log(&fixture, &["grow 3072"; 10]).await;
    let process_text = &process.to_string();
    let report = run_failing_check(&fixture, &["verify", process_text, "--level", "full"]);
    run_failing_check(&fixture, &["dispute", "check", process_text, "--out", "fraud.proof"]);
    fixture.assert_failure(&["dispute", "submit", "fraud.proof"], 2, "--as-administrator");
    fixture.run_text(&["dispute", "export", process_text, "--slot", "1", "--out", "honest.bundle"]);
    let submit_bundle = ["dispute", "submit", "honest.bundle", "--as-administrator"];
    fixture.assert_failure(&submit_bundle, 2, "not a fraud proof");
    // Another registry version gives another file for the same lie.
    fixture.client.upload_module(veract_examples::LEDGER.bytes).await.unwrap();
    run_failing_check(&fixture, &["dispute", "check", process_text, "--out", "second.proof"]);
    let [first, second] = ["fraud.proof", "second.proof"]
        .map(|file| fixture.run_json(&["dispute", "submit", file, "--as-administrator"]));
    assert_eq!(first["proof"], fixture.run_json(&["dispute", "list"])[0]["proof"]);
    assert_eq!((&second["recorded"], &second["proof"]), (&json!(false), &Value::Null));
    assert_rebuilt(&fixture, process, interval, &report["state_root"]).await;
    assert_eq!(fixture.client.registry().convictions().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn watcher_convicts_colluders_by_itself() {
    let fixture = Fixture::start_with_checkpoint_slots(Some(FIXED_CHECKPOINT_SLOTS));
    let (process, interval) = build_colluded_log(&fixture, &[]).await;
    let mut command = tokio::process::Command::from(fixture.build_command(&[
        "audit",
        "--json",
        "--follow",
        &process.to_string(),
    ]));
    let mut watcher =
        command.stdout(Stdio::piped()).stderr(Stdio::null()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(watcher.stdout.take().unwrap()).lines();
    let mut read_update = async || -> Value {
        serde_json::from_str(
            &tokio::time::timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap().unwrap(),
        )
        .unwrap()
    };
    let update = read_update().await;
    assert_eq!(update["fraud_proofs"][0]["slot"], 3 * interval);
    assert_rebuilt(&fixture, process, interval, &update["state_root"]).await;
    let slot = fixture.client.send(&fixture.key, process, "echo later").await.unwrap().slot();
    let update = read_update().await;
    assert_eq!((&update["slot"], &update["fraud_proofs"]), (&json!(slot), &json!([])));
}

#[tokio::test(flavor = "multi_thread")]
async fn cascade_verifies_online_and_its_files_offline() {
    let fixture = Fixture::start();
    let (first, second) =
        (fixture.spawn_example(&STRESS, 0).await, fixture.spawn_example(&STRESS, 1).await);
    let (process, payload) = (&first.to_string(), format!("relay 9 {second} {first}"));
    let sent = fixture.run_json(&[
        "send",
        process,
        "--data",
        &payload,
        "--wait",
        "--out",
        "message.assignment",
    ]);
    let cascade = fixture.run_json(&["verify", "--message", sent["message_id"].as_str().unwrap()]);
    assert_eq!((&cascade["valid"], &cascade["messages"][9]["depth"]), (&json!(true), &json!(10)));
    let audit = fixture.run_json(&["audit", "--delivery-timeout", "0"]);
    assert_eq!(
        ["process_count", "slot_count", "delivery_count", "answer_count"].map(|key| &audit[key]),
        [2, 12, 9, 6]
    );

    let state_root = &fixture.run_json(&["state", process, "--slot", "3"])["state_root"];
    assert_eq!(
        &fixture.run_json(&[
            "dispute",
            "export-state",
            process,
            "--slot",
            "3",
            "--out",
            "memory.bin"
        ])["state_root"],
        state_root
    );
    fixture.run_text(&["dispute", "export", process, "--slot", "3", "--out", "state.bundle"]);
    assert_eq!(
        run_failing_check(
            &fixture,
            &["verify", process, "--state-root", state_root.as_str().unwrap()]
        )["valid"],
        false
    );
    fixture.assert_failure(&["verify", process, "--slot", "99"], 2, "beyond the last slot");
    fixture.assert_failure(&["verify", &"0".repeat(48)], 2, "unknown process");
    fixture.assert_failure(&["verify", "--message", &"0".repeat(64)], 3, "not found");
    let delivery = cascade["messages"][1]["message_id"].as_str().unwrap();
    fixture.assert_failure(
        &["dispute", "refute", delivery, "--out", "none.proof"],
        1,
        "replay agrees",
    );

    fixture.cluster.kill_all_nodes().unwrap();
    assert_eq!(&fixture.run_json(&["verify", "--file", "state.bundle"])["state_root"], state_root);
    assert_eq!(
        fixture.run_json(&["verify", "--file", "message.assignment"])["entries"][0]["slot"],
        sent["slot"]
    );
    let bundle = std::fs::read(fixture.home_directory.path().join("state.bundle")).unwrap();
    fixture.write_file("truncated.bundle", &bundle[..bundle.len() / 2]);
    assert_eq!(
        run_failing_check(&fixture, &["verify", "--file", "truncated.bundle"])["valid"],
        false
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn unsettled_cascade_and_exhausted_fuel_budget_get_no_verdict() {
    let fixture = Fixture::start();
    let process = fixture.spawn_example(&STRESS, 0).await;
    for node in
        fixture.cluster.registry().nodes().iter().filter(|node| node.role == NodeRole::Compute)
    {
        fixture.cluster.kill_node(&node.name).unwrap();
    }
    let sent = fixture.run_json(&["send", &process.to_string(), "--data", "send self echo"]);
    fixture.run_text(&["dispute", "export", &process.to_string(), "--out", "state.bundle"]);
    for arguments in [
        &["verify", "--message", sent["message_id"].as_str().unwrap()][..],
        &["verify", "--file", "state.bundle", "--max-fuel", "1"],
    ] {
        let output = fixture.build_command(arguments).arg("--json").output().unwrap();
        let text = String::from_utf8_lossy(&output.stdout);
        assert!(output.status.code() == Some(3) && !text.contains("\"valid\""), "{output:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn forged_delivery_or_timer_is_neither_valid_nor_exported() {
    let fixture = Fixture::start();
    let process = fixture.spawn_example(&STRESS, 0).await;
    let sent = fixture.client.send(&fixture.key, process, "echo bid").await.unwrap();
    for node in fixture.cluster.nodes().iter().filter(|node| node.role == NodeRole::Compute) {
        fixture.cluster.kill_node(&node.name).unwrap();
    }
    let messages = vec![
        Message::Timer(Timer { process, source_slot: sent.slot(), wake_time: 1 }),
        Message::Delivery(Delivery {
            source: process,
            source_slot: sent.slot(),
            outbox_index: 0,
            sequence: 1,
            target: process,
            cascade: sent.entry().message.get_cascade(sent.entry().message_id()),
            body: Body::from_payload("echo forged"),
        }),
    ];
    let registry = fixture.client.registry();
    let lane = registry.get_lane(process.shard());
    let scheduler = registry.get_node(registry.get_home(process.shard()).unwrap()).unwrap();
    let mut connections = Vec::new();
    for member in &registry.get_committee(process.shard())[..2] {
        let unit = read_identity(&fixture, *member);
        let packet = Packet::Deliver(Attested::sign(&unit, messages.clone()));
        let connector = Connector::authenticated(unit.network_id, &unit.secret_key);
        let connection = connector.connect(&scheduler.address, scheduler.public_key).await.unwrap();
        let envelope = Envelope { source_lane: lane, target_lane: lane, packet };
        connection.0.send(Bytes::from(encode(&envelope))).unwrap();
        connections.push(connection);
    }

    let gateway = Gateway::new(scheduler);
    for id in messages.iter().map(Message::compute_id) {
        let find_message = async || fixture.client.find_message(id, Some(process)).await.ok();
        wait_until("the forged message has a slot", find_message).await;
        let expected = format!("{id} is in the log, but");
        let error = read_json(gateway.get(&format!("messages/{id}/bundle")), 400);
        assert!(error["error"].as_str().unwrap().contains(&expected), "{error}");
        let id = &id.to_string();
        fixture.assert_failure(&["verify", "--message", id], 1, &expected);
        fixture.assert_failure(
            &["dispute", "export", "--message", id, "--out", "file"],
            1,
            &expected,
        );
    }
}
