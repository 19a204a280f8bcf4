//! A stream keeps its promises while the nodes that it uses fail.

use std::time::Duration;

use veract_client::{EventKind, StreamOptions};
use veract_examples::{COUNTER, STRESS};
use veract_protocol::{LaneId, NodeId, ShardId};

use crate::Fixture;

const MESSAGE_COUNT: u64 = 1_000;

/// Streams two-hop cascades from shard 0, and applies `inject_fault` halfway through.
async fn stream_through_fault(inject_fault: impl AsyncFn(&Fixture)) {
    let fixture = Fixture::start();
    let (source, counter) =
        (fixture.spawn_example(&STRESS, 0).await, fixture.spawn_example(&COUNTER, 1).await);
    let (submitter, mut events) = fixture.client.open_stream(StreamOptions::default());
    for tag in 0..MESSAGE_COUNT {
        submitter
            .submit(
                fixture.client.sign_message(&fixture.key, source, format!("send {counter} {tag}")),
                tag,
            )
            .await;
        if tag == MESSAGE_COUNT / 2 {
            inject_fault(&fixture).await;
        } else if tag % 4 == 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    }
    drop(submitter);
    let (mut source_slots, mut counter_slots) = (Vec::new(), Vec::new());
    while let Some(event) = events.receive().await {
        match event.kind {
            EventKind::Assigned(assigned) => source_slots.push(assigned.slot()),
            EventKind::Settled(cascade) => {
                counter_slots.extend(cascade.results().skip(1).map(|result| result.slot))
            }
            EventKind::Failed(error) => panic!("message {} failed: {error}", event.tag),
        }
    }
    for (process, mut slots) in [(source, source_slots), (counter, counter_slots)] {
        slots.sort_unstable();
        assert_eq!(slots, Vec::from_iter(2..=MESSAGE_COUNT + 1));
        assert_eq!(fixture.client.read_state(process, None).await.unwrap().slot, MESSAGE_COUNT + 1);
    }
}

fn get_node_name(fixture: &Fixture, node: Option<NodeId>) -> &str {
    &fixture.cluster.registry().get_node(node.unwrap()).unwrap().name
}

fn get_scheduler_name(fixture: &Fixture) -> &str {
    get_node_name(fixture, fixture.cluster.registry().get_home(ShardId(0)))
}

#[tokio::test(flavor = "multi_thread")]
async fn stream_survives_a_killed_scheduler() {
    stream_through_fault(async |fixture| {
        fixture.cluster.kill_node(get_scheduler_name(fixture)).unwrap()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stream_survives_a_paused_scheduler() {
    stream_through_fault(async |fixture| {
        fixture.cluster.pause_node(get_scheduler_name(fixture)).unwrap()
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn stream_survives_a_paused_lane_leader() {
    stream_through_fault(async |fixture| {
        let leader = fixture.client.get_lane_status(LaneId(0)).await.unwrap().leader;
        fixture.cluster.pause_node(get_node_name(fixture, leader)).unwrap();
    })
    .await;
}
