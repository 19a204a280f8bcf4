//! The HTTP API, used as a caller would that trusts only the genesis file.

use std::io::{BufRead, BufReader};

use serde_json::{Value, json};
use ureq::http::Response;
use veract_examples::STRESS;
use veract_gateway::view::Base64;
use veract_protocol::*;

use crate::Fixture;

pub struct Gateway {
    agent: ureq::Agent,
    url: String,
}

impl Gateway {
    pub fn new(node: &Node) -> Self {
        let agent =
            ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build().into();
        Self { agent, url: format!("{}/v1", node.http_url) }
    }

    pub fn get(&self, path: &str) -> Response<ureq::Body> {
        self.agent.get(format!("{}/{path}", self.url)).header("origin", "null").call().unwrap()
    }

    pub fn post(&self, path: &str, body: &[u8]) -> Response<ureq::Body> {
        self.agent
            .post(format!("{}/{path}", self.url))
            .content_type("application/json")
            .send(body)
            .unwrap()
    }

    fn submit_message(&self, path: &str, message: &ClientMessage) -> Response<ureq::Body> {
        self.post(path, json!({ "message": encode_message(message) }).to_string().as_bytes())
    }
}

fn encode_message(message: &ClientMessage) -> Base64 {
    Base64(encode(message).into())
}

#[track_caller]
pub fn read_json(mut response: Response<ureq::Body>, expected_status: u16) -> Value {
    let text = response.body_mut().read_to_string().unwrap();
    assert_eq!(response.status(), expected_status, "{text}");
    assert_eq!(response.headers()["access-control-allow-origin"], "*");
    serde_json::from_str(&text).unwrap()
}

fn get_proof_bytes(proof: &Value) -> Bytes {
    serde_json::from_value::<Base64>(proof.clone()).unwrap().0
}

#[test]
fn answers_of_every_role_carry_valid_proofs() {
    let fixture = Fixture::start();
    let Fixture { client, key, .. } = &fixture;
    for name in ["scheduler-0", "compute-0", "storage-0"] {
        let gateway = Gateway::new(fixture.cluster.registry().find_node_by_name(name).unwrap());
        let get_proof = |path: &str| get_proof_bytes(&read_json(gateway.get(path), 200)["proof"]);
        assert_eq!(
            &decode::<Genesis>(&get_proof("genesis")).unwrap(),
            fixture.cluster.registry().genesis()
        );
        let deadline = std::time::Instant::now() + client.timeout();
        while read_json(gateway.get("network"), 200)["healthy"] != true {
            assert!(std::time::Instant::now() < deadline, "{name} never reports a healthy network");
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
        assert_eq!(
            read_json(gateway.post("modules", STRESS.bytes), 200)["hash"],
            json!(STRESS.hash())
        );
        assert_eq!(
            gateway.get(&format!("modules/{}", STRESS.hash())).body_mut().read_to_vec().unwrap(),
            STRESS.bytes
        );
        let registry = &fixture
            .cluster
            .registry()
            .apply_update(&decode(&get_proof("registry")).unwrap())
            .unwrap();

        let spawn = client.sign_spawn(
            key,
            ShardId(0),
            Spawn::new(STRESS.hash(), key.public_key()),
            "relay 2",
        );
        let (process, message_id) = (spawn.target, spawn.compute_id());
        for response in [
            gateway.submit_message("messages?wait=true", &spawn),
            gateway.get(&format!("messages/{message_id}/cascade")),
        ] {
            let settled = read_json(response, 200);
            decode::<Assignment>(&get_proof_bytes(&settled["proof"]))
                .unwrap()
                .verify(registry)
                .unwrap();
            let results: Vec<Attested<ExecutionResult>> =
                decode(&get_proof_bytes(&settled["results_proof"])).unwrap();
            assert!(
                results.iter().map(|batch| batch.verify(registry).unwrap().len()).sum::<usize>()
                    >= 2 * 3
            );
            assert_eq!(settled["cascade"]["message_count"], 3);
        }
        decode::<Assignment>(&get_proof(&format!("messages/{message_id}")))
            .unwrap()
            .verify(registry)
            .unwrap();
        let page: LogPage =
            decode(&get_proof(&format!("processes/{process}/log?to=1&provenance=true"))).unwrap();
        assert_eq!(page.verify(registry, process, 1, true).unwrap()[0].message_id(), message_id);

        for response in [
            gateway.get(&format!("processes/{process}/state")),
            gateway.post(&format!("processes/{process}/query"), b""),
        ] {
            let answers: Vec<Signed<StateAnswer>> =
                decode(&get_proof_bytes(&read_json(response, 200)["proof"])).unwrap();
            assert_eq!(
                answers
                    .iter()
                    .filter(|answer| answer.statement.slot == 3 && answer.verify(registry).is_ok())
                    .count(),
                2
            );
        }
        let dry_run = gateway
            .post(&format!("processes/{process}/dry-run?sender={}", key.public_key()), b"echo <b>");
        let dry_run = read_json(dry_run, 200);
        assert_eq!(dry_run["output"], "<b>");
        let head = read_json(gateway.get(&format!("processes/{process}")), 200);
        assert!(dry_run["timestamp"].as_u64().unwrap() > head["timestamp"].as_u64().unwrap());
        assert_eq!(
            read_json(gateway.get("processes?count=1"), 200),
            json!([read_json(gateway.get(&format!("processes/{process}")), 200)])
        );
        assert_eq!(
            read_json(gateway.get(&format!("processes/{process}/checkpoints")), 200)["checkpoints"],
            json!([])
        );
        fixture.write_file(
            "bundle",
            &gateway
                .get(&format!("processes/{process}/bundle?slot=2"))
                .body_mut()
                .read_to_vec()
                .unwrap(),
        );
        assert_eq!(fixture.run_json(&["verify", "--file", "bundle"])["slot"], 2);
    }
}

#[tokio::test]
async fn batch_items_fail_alone_and_subscribers_see_the_others() {
    let fixture = Fixture::start();
    let (gateway, process) = (
        Gateway::new(&fixture.cluster.registry().nodes()[0]),
        fixture.spawn_example(&STRESS, 0).await,
    );
    let subscription = gateway.get(&format!("processes/{process}/log/events?from=2"));
    let mut messages: Vec<_> =
        (0..100).map(|_| fixture.client.sign_message(&fixture.key, process, "")).collect();
    messages[50].signature.0[0] ^= 1;
    let body = json!({ "messages": messages.iter().map(encode_message).collect::<Vec<_>>() });
    let batch =
        read_json(gateway.post("messages/batch?wait=true", body.to_string().as_bytes()), 200);
    assert_eq!(batch["messages"][50]["failure"]["kind"], "invalid_input");
    assert_eq!(
        batch["messages"].as_array().unwrap().iter().filter(|item| item["settled"] == true).count(),
        99
    );
    let assignments: Vec<Assignment> = decode(&get_proof_bytes(&batch["proof"])).unwrap();
    assignments
        .iter()
        .for_each(|assignment| assignment.verify(fixture.cluster.registry()).unwrap());
    assert_eq!(assignments.iter().flat_map(Assignment::entries).count(), 99);

    let lines = BufReader::new(subscription.into_body().into_reader()).lines().map(Result::unwrap);
    let pages =
        lines.filter_map(|line| serde_json::from_str::<Value>(line.strip_prefix("data: ")?).ok());
    let slots = pages
        .flat_map(|page| page["entries"].as_array().unwrap().clone())
        .map(|entry| entry["slot"].as_u64().unwrap());
    assert_eq!(slots.take(99).collect::<Vec<_>>(), Vec::from_iter(2..=100));
}

#[tokio::test]
async fn errors_are_json_and_the_document_is_complete() {
    let fixture = Fixture::start();
    let (gateway, process) = (
        Gateway::new(&fixture.cluster.registry().nodes()[0]),
        fixture.spawn_example(&STRESS, 0).await,
    );
    let cases = [
        (gateway.get("processes/abc"), 400, "48 hexadecimal digits"),
        (gateway.get(&format!("processes/{process}/state?slot=9")), 400, "beyond the last slot"),
        (gateway.get(&format!("processes/{process}/state?solt=1")), 400, "unknown field"),
        (gateway.get(&format!("processes/{}/log", "00".repeat(24))), 400, "unknown process"),
        (gateway.get(&format!("messages/{}", Hash::ZERO)), 404, "does not prove absence"),
        (gateway.post("modules", b"text"), 400, "invalid module"),
        (gateway.post("fraud-proofs", b"text"), 400, "not a proof file"),
        (gateway.post("messages", br#"{"message": "!"}"#), 422, "invalid base64"),
        (gateway.post("messages", br#"{"message": "AAAA"}"#), 400, "malformed"),
    ];
    for (response, expected_status, expected_text) in cases {
        let body = read_json(response, expected_status);
        assert!(body["error"].as_str().unwrap().contains(expected_text), "{body}");
    }
    let oversized = gateway
        .agent
        .post(format!("{}/processes/{process}/query", gateway.url))
        .header("expect", "100-continue");
    assert_eq!(
        read_json(oversized.send(vec![0; limits::MAX_PAYLOAD_BYTES + 1]).unwrap(), 413)["kind"],
        "invalid_input"
    );

    let document = read_json(gateway.get("openapi.json"), 200);
    assert!(document["paths"]["/v1/messages"]["post"]["requestBody"].is_object());
    for reference in document.to_string().split("#/components/schemas/").skip(1) {
        let (name, _) = reference.split_once('"').unwrap();
        assert!(
            document["components"]["schemas"][name].is_object(),
            "schema {name} is not defined"
        );
    }
    for (path, operations) in document["paths"].as_object().unwrap() {
        let path = (path.trim_start_matches("/v1/").replace("{process}", &process.to_string()))
            .replace("{hash}", &Hash::ZERO.to_string())
            .replace("{message_id}", &Hash::ZERO.to_string())
            + "?solt=1";
        for method in operations.as_object().unwrap().keys() {
            let response =
                if method == "get" { gateway.get(&path) } else { gateway.post(&path, b"{}") };
            let error = read_json(response, 400)["error"].to_string();
            assert!(error.contains("unknown field `solt`"), "{method} {path}: {error}");
        }
    }
}

#[tokio::test]
async fn event_source_gets_a_failure_status_only_if_reconnecting_cannot_help() {
    let fixture = Fixture::start();
    let process = fixture.spawn_example(&STRESS, 0).await;
    let gateway =
        Gateway::new(fixture.cluster.registry().find_node_by_name("scheduler-0").unwrap());
    let subscribe = |path: String, accept: &str| {
        let request = gateway.agent.get(format!("{}/{path}", gateway.url)).header("accept", accept);
        let mut response = request.call().unwrap();
        (response.status().as_u16(), response.body_mut().read_to_string().unwrap())
    };
    let foreign_cursor = format!("processes/{process}/log/events?after=1-{}", Hash::ZERO);
    assert_eq!(subscribe(foreign_cursor, "text/event-stream").0, 409);

    for name in ["storage-0", "storage-1", "storage-2"] {
        fixture.cluster.kill_node(name).unwrap();
    }
    let log_path = format!("processes/{process}/log/events");
    let results_path = format!("processes/{process}/results/events");
    let paths = [log_path.clone(), results_path, "results/events".to_owned()];
    std::thread::scope(|scope| {
        for path in paths {
            scope.spawn(|| {
                let (status, text) = subscribe(path, "text/event-stream");
                assert!(
                    status == 200 && text.starts_with("event: error\ndata: {"),
                    "{status} {text}"
                );
            });
        }
        assert_eq!(subscribe(log_path, "*/*").0, 503);
    });
}

#[tokio::test]
async fn waiting_readers_of_one_process_keep_out_no_other_request() {
    let fixture = Fixture::start();
    let (process, other) =
        (fixture.spawn_example(&STRESS, 0).await, fixture.spawn_example(&STRESS, 0).await);
    let registry = fixture.cluster.registry();
    let gateway = Gateway::new(registry.find_node_by_name("scheduler-0").unwrap());
    let units =
        Vec::from_iter(registry.nodes().iter().filter(|node| node.role == NodeRole::Compute));
    units.iter().for_each(|unit| fixture.cluster.pause_node(&unit.name).unwrap());
    let (sender, statuses) = std::sync::mpsc::channel();
    let outcome = std::thread::scope(|scope| {
        for _ in 0..40 {
            scope.spawn(|| {
                sender.send(gateway.get(&format!("processes/{process}/results")).status())
            });
        }
        // The first refusal shows that the readers hold all that they can get.
        let first_status = statuses.recv().unwrap();
        let paths = [format!("processes/{other}/log"), format!("processes/{other}/results?from=2")];
        let other_statuses = paths.map(|path| gateway.get(&path).status().as_u16());
        units.iter().for_each(|unit| fixture.cluster.resume_node(&unit.name).unwrap());
        (first_status.as_u16(), other_statuses)
    });
    assert_eq!(outcome, (503, [200, 200]));
}
