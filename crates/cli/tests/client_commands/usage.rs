//! The figures that anyone can check: usage, the times of hops, and saved answers.

use serde_json::{Value, json};
use veract_examples::{COUNTER, STRESS};
use veract_protocol::{SECOND, SecretKey, StateValue};
use veract_verifier::{Proof, ProofFile, QueryAnswer};

use crate::Fixture;

fn read_lines(fixture: &Fixture, arguments: &[&str]) -> Vec<Value> {
    let text = fixture.run_text(&[arguments, &["--json"]].concat());
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[tokio::test]
async fn usage_equals_the_sums_of_each_owners_logs_and_results() {
    let fixture = Fixture::start();
    assert_eq!(fixture.run_text(&["usage"]), "");
    let (client, stranger) = (&fixture.client, SecretKey::generate());
    let process = fixture.spawn_example(&STRESS, 0).await;
    client.spawn(&stranger, STRESS.hash(), None, "").await.unwrap();
    let spawn = format!("spawn {} 1 spin 1000; start-timers 2 0 spin 500", STRESS.hash());
    let mut until = 0;
    for payload in [&spawn, "trap no", "relay 2", "echo"] {
        let (assigned, _) = client
            .settle(client.sign_message(&stranger, process, payload.to_owned()))
            .await
            .unwrap();
        until = assigned.entry().timestamp;
    }
    let owner = fixture.key.public_key().to_string();
    let (mut slot_count, mut fuel, mut stored_bytes) = (0, 0, 0);
    for line in read_lines(&fixture, &["processes", "--owner", &owner]) {
        let process = line["process"].as_str().unwrap();
        for (entry, result) in read_lines(&fixture, &["log", process])
            .iter()
            .zip(read_lines(&fixture, &["results", process]))
        {
            // The outcome of a timer's entry repeats that of one of its timers.
            let message = (entry["kind"] != "timer").then_some(&result);
            let outcomes = result["timers"].as_array().into_iter().flatten().chain(message);
            fuel += outcomes.map(|outcome| outcome["fuel_used"].as_u64().unwrap()).sum::<u64>();
            stored_bytes += 256 + entry["payload"].as_str().unwrap().len();
            slot_count += 1;
        }
    }
    let expected = json!({
        "owner": owner, "transferred_to": null, "process_count": 2, "slot_count": slot_count,
        "fuel": fuel, "stored_bytes": stored_bytes,
    });
    let lines = read_lines(&fixture, &["usage"]);
    assert!(lines.len() == 2 && lines.contains(&expected), "{lines:?}, expected {expected}");
    client.send(&stranger, process, "").await.unwrap();
    assert_eq!(
        fixture.run_json(&["usage", "--owner", &owner, "--until", &until.to_string()]),
        expected
    );

    let new_key = SecretKey::generate();
    let new = new_key.public_key();
    client
        .transfer_owner_to_signer(&fixture.key, fixture.key.public_key(), &new_key)
        .await
        .unwrap();
    let lines = read_lines(&fixture, &["usage", "--owner", &new.to_string()]);
    let find_slot_count =
        |key: &str| &lines.iter().find(|line| line["owner"] == key).unwrap()["slot_count"];
    assert_eq!(
        json!([lines.len(), find_slot_count(&owner), find_slot_count(&new.to_string())]),
        json!([2, slot_count + 1, 0])
    );
}

#[tokio::test]
async fn usage_until_a_time_does_not_change_afterwards() {
    let fixture = Fixture::start();
    let process = fixture.spawn_example(&STRESS, 0).await;
    let future_time = (fixture.client.get_network_time() + 3_600 * SECOND).to_string();
    fixture.assert_failure(&["usage", "--until", &future_time], 2, "is in the future");

    // The timer's slot follows the start of the command, and precedes `until`.
    let assigned = fixture.client.send(&fixture.key, process, "timer 1000000 echo").await.unwrap();
    let until = (assigned.entry().timestamp + 2 * SECOND).to_string();
    assert_eq!(fixture.run_json(&["usage", "--until", &until])["slot_count"], 3);
}

#[tokio::test]
async fn trace_has_the_timestamp_of_each_hops_entry() {
    let fixture = Fixture::start();
    let (first, second) =
        (fixture.spawn_example(&STRESS, 0).await, fixture.spawn_example(&STRESS, 1).await);
    let data = format!("relay 5 {second} {first}");
    let sent = fixture.run_json(&["send", &first.to_string(), "--data", &data]);
    let message_id = sent["message_id"].as_str().unwrap();
    let trace = fixture.run_json(&["trace", message_id, "--wait"]);
    assert_eq!(trace["message_count"], 6);
    for hop in trace["messages"].as_array().unwrap() {
        let assigned =
            fixture.client.find_message(hop["message_id"].as_str().unwrap().parse().unwrap(), None);
        assert_eq!(hop["timestamp"], assigned.await.unwrap().entry().timestamp);
    }
    assert_eq!(fixture.run_text(&["trace", message_id]).matches(" ms  ").count(), 5);
}

#[tokio::test]
async fn saved_answer_verifies_offline_and_none_of_its_parts_can_be_replaced() {
    let fixture = Fixture::start();
    let process = fixture.spawn_example(&COUNTER, 0).await.to_string();
    let sent = fixture.run_json(&["send", &process]);
    let [earlier, file] = ["1", "2"].map(|slot| {
        fixture.run_text(&["query", &process, "--data", "a\nb", "--slot", slot, "--out", "answer"]);
        let bytes = std::fs::read(fixture.home_directory.path().join("answer")).unwrap();
        ProofFile::decode(&bytes, fixture.client.registry().network_id()).unwrap()
    });
    let verdict = fixture.run_json(&["verify", "--file", "answer"]);
    assert_eq!(
        json!(
            ["valid", "kind", "history", "slot", "timestamp", "payload", "output"]
                .map(|key| &verdict[key])
        ),
        json!([true, "answer", "current", 2, sent["timestamp"], "a\nb", "1"])
    );
    assert!(
        fixture
            .run_text(&["verify", "--file", "answer", "--offline"])
            .contains("query       a\\nb\n")
    );

    let (Proof::Answer(earlier), Proof::Answer(answer)) = (&earlier.proof, &file.proof) else {
        panic!()
    };
    let replace_values = |answer: &mut QueryAnswer, value: &StateValue| {
        answer.answers.iter_mut().for_each(|signed| signed.statement.value = value.clone())
    };
    type Alteration<'a> = &'a dyn Fn(&mut QueryAnswer);
    let alterations: [(Alteration, &str); 6] = [
        (&|answer| answer.query = "c".into(), "another query"),
        (&|answer| answer.answers.truncate(1), "needs 2 signers"),
        (&|answer| answer.answers[1] = answer.answers[0].clone(), "needs 2 signers"),
        (&|answer| replace_values(answer, &earlier.answers[0].statement.value), "did not sign"),
        (&|answer| answer.segment = earlier.segment.clone(), "slot"),
        (&|answer| answer.segment.log.entries.clear(), "slot"),
    ];
    for (alter, cause) in alterations {
        let mut altered = answer.clone();
        alter(&mut altered);
        fixture.write_file(
            "altered",
            &ProofFile { proof: Proof::Answer(altered), ..file.clone() }.encode(),
        );
        fixture.assert_failure(&["verify", "--file", "altered", "--offline"], 1, cause);
    }
}
