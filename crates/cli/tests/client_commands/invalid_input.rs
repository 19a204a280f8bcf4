//! Invalid input gets an error that names the cause, and stores nothing.

use std::io::Write;
use std::net::TcpStream;

use veract_client::{ClientError, get_wall_time};
use veract_examples::COUNTER;
use veract_protocol::limits::{MAX_MODULE_BYTES, MAX_PAYLOAD_BYTES, MAX_TTL};
use veract_protocol::{Error, Hash, ShardId, Spawn};

use crate::Fixture;

/// A module with a shared memory, which only threads need.
const THREADED_MODULE: &[u8] = b"\0asm\x01\0\0\0\x05\x04\x01\x03\x01\x01";

#[tokio::test]
async fn invalid_input_names_its_cause_and_stores_nothing() {
    let fixture = Fixture::start();
    let Fixture { client, key, .. } = &fixture;
    let counter = fixture.spawn_example(&COUNTER, 0).await;
    fixture.write_file("text.wasm", b"not a module");
    fixture.write_file("threads.wasm", THREADED_MODULE);
    fixture.write_file("large.wasm", &vec![0; MAX_MODULE_BYTES + 1]);
    fixture.write_file("large.bin", &vec![0; MAX_PAYLOAD_BYTES + 1]);
    let (process, unknown, outside) = (&counter.to_string(), &"00".repeat(24), &"ff".repeat(24));
    let distant_time = &(get_wall_time() + 2 * MAX_TTL).to_string();
    let cases: &[(&[&str], &str)] = &[
        (&["spawn", "text.wasm"], "invalid module"),
        (&["spawn", "threads.wasm"], "threads"),
        (&["spawn", "large.wasm"], "limit of 8388608 bytes"),
        (&["spawn", "missing.wasm"], "cannot read module file missing.wasm"),
        (&["spawn", "example:missing"], "the examples are auction"),
        (&["spawn", "example:stress", "--scheduler", "storage-0"], "no scheduler is named"),
        (&["send", "abc"], "48 hexadecimal digits"),
        (&["send", unknown], "unknown process"),
        (&["send", outside], "unknown process"),
        (&["send", process, "--data-file", "large.bin"], "limit of 1048576 bytes"),
        (&["send", process, "--data-hex", "xyz"], "not hexadecimal"),
        (&["send", process, "--expires-at", "1"], "message expired"),
        (&["send", process, "--expires-at", distant_time], "time to expiry"),
        (&["send", process, "--key", "missing.key"], "missing.key"),
        (&["send", process, "--out", "missing/assignment"], "cannot write missing/assignment"),
        (&["state", process, "--slot", "2"], "slot 2 is beyond the last slot, 1"),
        (&["log", process, "--from", "5"], "slot 5 is beyond the last slot, 1"),
        (&["log", process, "--to", "0"], "must be ascending"),
        (&["log", unknown], "unknown process"),
        (&["query", unknown], "unknown process"),
    ];
    for (arguments, expected_text) in cases {
        fixture.assert_failure(arguments, 2, expected_text);
    }

    let mut forged = client.sign_message(key, counter, "signed");
    forged.body.payload = "altered".into();
    assert!(matches!(
        client.submit(forged).await,
        Err(ClientError::Rejected(Error::InvalidSignature(_)))
    ));
    let oversized = client.send(key, counter, vec![0; MAX_PAYLOAD_BYTES + 1]).await;
    assert!(matches!(oversized, Err(ClientError::Rejected(Error::LimitExceeded { .. }))));
    let spawn = client.sign_spawn(key, ShardId(0), Spawn::new(Hash::ZERO, key.public_key()), "");
    assert_eq!(
        client.submit(spawn).await.unwrap_err(),
        ClientError::Rejected(Error::UnknownModule(Hash::ZERO))
    );

    let processes = client.list_processes(10).await.unwrap();
    assert_eq!(
        processes.iter().map(|(process, head)| (*process, head.slot)).collect::<Vec<_>>(),
        [(counter, 1)]
    );
    assert!(
        !client
            .refresh_registry()
            .await
            .unwrap()
            .has_module(veract_protocol::hash_object(THREADED_MODULE))
    );

    fixture.assert_failure(&["trace", &"11".repeat(32)], 3, "does not prove absence");
    fixture.cluster.kill_all_nodes().unwrap();
    fixture.assert_failure(&["send", process], 3, "cannot reach the network");
}

#[test]
fn stalled_request_bodies_do_not_block_other_requests() {
    let fixture = Fixture::start();
    let url = &fixture.client.registry().nodes()[0].http_url.clone();
    let start_request = |_| {
        let mut stream = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
        let headers = "host: node\r\ncontent-type: application/json\r\ncontent-length: 8323072";
        write!(stream, "POST /v1/messages/batch HTTP/1.1\r\n{headers}\r\n\r\n ").unwrap();
        stream
    };
    let _streams: Vec<_> = (0..100).map(start_request).collect();
    let request = ureq::post(format!("{url}/v1/messages/batch")).content_type("application/json");
    assert_eq!(request.send(r#"{"messages":[]}"#).unwrap().status(), 200);
}
