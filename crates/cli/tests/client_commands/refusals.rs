//! A node that returns from a pause calls nothing invalid that was stored meanwhile.

use std::time::Duration;

use serde_json::json;
use veract_examples::COUNTER;
use veract_gateway::view::Base64;
use veract_protocol::{LaneId, ShardId, encode};

use crate::Fixture;

#[tokio::test(flavor = "multi_thread")]
async fn resumed_leader_and_scheduler_refuse_no_stored_message_or_slot() {
    let fixture = Fixture::start();
    let Fixture { cluster, client, key, .. } = &fixture;
    let old_process = fixture.spawn_example(&COUNTER, 0).await;
    let leader = client.get_lane_status(LaneId(0)).await.unwrap().leader;
    let nodes = [leader, cluster.registry().get_home(ShardId(0))]
        .map(|node| cluster.registry().get_node(node.unwrap()).unwrap());
    let agent: ureq::Agent =
        ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build().into();
    let build_body = |message| json!({ "message": Base64(encode(message).into()) }).to_string();
    let submit_body = |url: &str, body: &str| {
        agent.post(format!("{url}/v1/messages")).content_type("application/json").send(body)
    };
    // Each gateway learns the leader and the holder that it will still believe in.
    let first_message = client.sign_message(key, old_process, "");
    for node in nodes {
        assert_eq!(submit_body(&node.http_url, &build_body(&first_message)).unwrap().status(), 200);
    }

    nodes.iter().for_each(|node| cluster.pause_node(&node.name).unwrap());
    let process = fixture.spawn_example(&COUNTER, 0).await;
    let message = client.sign_message(key, process, "");
    client.submit(message.clone()).await.unwrap();
    client.send(key, old_process, "").await.unwrap();

    let (agent, body) = (&agent, &build_body(&message));
    std::thread::scope(|scope| {
        let mut requests = Vec::new();
        for url in nodes.map(|node| &node.http_url) {
            requests.push(scope.spawn(|| submit_body(url, body)));
            for (process, slot) in [(process, 2), (old_process, 3)] {
                let url = format!("{url}/v1/processes/{process}/state?slot={slot}");
                requests.push(scope.spawn(move || agent.get(url).call()));
            }
        }
        // The requests wait in the sockets of the paused nodes.
        std::thread::sleep(Duration::from_millis(100));
        nodes.iter().for_each(|node| cluster.resume_node(&node.name).unwrap());
        for request in requests {
            let mut response = request.join().unwrap().unwrap();
            let text = response.body_mut().read_to_string().unwrap();
            assert_eq!(response.status(), 200, "{text}");
        }
    });
}
