//! Long round trips, overload, repeated attempts and wrong clocks.

use std::time::{Duration, Instant};

use futures::future::try_join_all;
use veract_client::{Client, get_wall_time};
use veract_packets::{Holder, Request, Response};
use veract_protocol::limits::DEFAULT_TTL;
use veract_protocol::testing::derive_key;
use veract_protocol::{Message, NodeId, SECOND, ShardId};

use crate::model::{INITIAL_LEADER, Model, build_process};
use crate::proxy::Link;
use crate::server::MockNetwork;
use crate::{SHORT_TIMEOUT, sign_tree};

const ROUND_TRIP: Duration = Duration::from_millis(150);

fn count_requests(model: &Model, is_counted: fn(&Request) -> bool) -> usize {
    model.requests.iter().filter(|request| is_counted(request)).count()
}

/// TCP, TLS, the registry and the holder together, and the message.
#[tokio::test]
async fn first_message_of_a_new_client_settles_in_four_round_trips() {
    let (network, client) = MockNetwork::start_with_round_trip(ROUND_TRIP);
    let scheduler = client.registry().get_home(ShardId(0)).unwrap();
    network.update(|model| model.holder = Holder { scheduler, epoch: 1 });
    let mut times = Vec::new();
    while times.len() < 5 && times.iter().all(|time| *time >= 5 * ROUND_TRIP) {
        let (client, started_at) = (Client::new(client.registry()), Instant::now());
        client.load_network_state(Some(build_process(0))).await.unwrap();
        client.settle(sign_tree(&client, 1)).await.unwrap();
        times.push(started_at.elapsed());
    }
    assert!(times.iter().any(|time| *time < 5 * ROUND_TRIP), "{times:?}");
}

#[tokio::test]
async fn long_round_trips_cause_no_hedges_or_repetitions() {
    const READ_COUNT: usize = 5;
    let (network, client) = MockNetwork::start_with_round_trip(ROUND_TRIP);
    client.settle(sign_tree(&client, 1)).await.unwrap();
    for _ in 0..3 {
        client.get_head(build_process(0)).await.unwrap();
    }
    network.update(|model| (model.requests, model.submitted) = Default::default());
    for _ in 0..READ_COUNT {
        client.settle(sign_tree(&client, 1)).await.unwrap();
        client.get_head(build_process(0)).await.unwrap();
    }
    network.update(|model| {
        let is_read = |request: &_| matches!(request, Request::GetHeads(_) | Request::FindSlots(_));
        // A stall of this machine may cause one or two.
        let read_count = count_requests(model, is_read);
        assert!(read_count <= READ_COUNT + 2, "{read_count} reads");
        assert_eq!(model.submitted.len(), READ_COUNT);
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn requests_that_wait_in_the_client_are_not_hedged() {
    const READ_COUNT: usize = 100_000;
    let (network, client) = MockNetwork::start();
    client.submit(sign_tree(&client, 1)).await.unwrap();
    let client = client.with_timeout(Duration::from_secs(120));
    let start_read = |_| {
        let client = client.clone();
        tokio::spawn(async move { client.get_head(build_process(0)).await.unwrap() })
    };
    try_join_all((0..READ_COUNT).map(start_read)).await.unwrap();
    let request_count = network
        .update(|model| count_requests(model, |request| matches!(request, Request::GetHeads(_))));
    assert!(request_count < READ_COUNT * 3 / 2, "{request_count} requests");
}

#[tokio::test]
async fn retry_continues_a_cascade_where_the_last_attempt_ended() {
    let (network, client) = MockNetwork::start();
    let message = sign_tree(&client, 2);
    network.update(|model| {
        model.is_relayed = |_| false;
        model.is_served = |result| result.process != build_process(2);
    });
    let limited_client = client.with_timeout(SHORT_TIMEOUT);
    limited_client.settle(message.clone()).await.unwrap_err();
    network.update(|model| model.requests.clear());
    let root = client.find_message(message.compute_id(), None).await.unwrap();
    limited_client.wait_for_settlement(&root).await.unwrap_err();
    network.update(|model| model.is_served = |_| true);
    assert_eq!(client.settle(message).await.unwrap().1.messages().len(), 3);
    let asks_for_root = |request: &_| matches!(request, Request::GetResults(slots) if slots.contains(&(build_process(0), 1)));
    assert_eq!(network.update(|model| count_requests(model, asks_for_root)), 0);
}

#[tokio::test]
async fn result_is_not_requested_again_while_a_unit_works_on_it() {
    let (network, client) = MockNetwork::start();
    let committee = client.registry().get_committee(ShardId(0)).to_vec();
    network.update(|model| {
        model.is_relayed = |_| false;
        model.paused = committee.iter().copied().collect();
    });
    client.with_timeout(SHORT_TIMEOUT).settle(sign_tree(&client, 1)).await.unwrap_err();
    assert_eq!(network.update(|model| model.ignored_packet_count), committee.len());
}

#[tokio::test]
async fn expiry_follows_the_majority_of_the_clocks() {
    const MINUTE: i64 = 60 * SECOND as i64;
    // The errors of this machine's clock are those of all nodes, with the opposite sign.
    for (errors, expected_offset) in [
        ([61 * SECOND as i64; 5], 61 * SECOND as i64),
        ([-10 * MINUTE; 5], -10 * MINUTE),
        ([60 * MINUTE, 0, 0, 0, 0], 0),
    ] {
        let (network, client) = MockNetwork::start();
        network.update(|model| model.clock_errors = (9..).map(NodeId).zip(errors).collect());
        let assigned = client.send(&derive_key("sender"), build_process(0), "").await.unwrap();
        client.synchronize().await.unwrap();
        let Message::Client(message) = &assigned.entry().message else { unreachable!() };
        let expected = get_wall_time().saturating_add_signed(expected_offset);
        for time in [message.expires_at - DEFAULT_TTL, client.get_network_time()] {
            assert!(time.abs_diff(expected) < 20 * SECOND, "{time}, expected {expected}");
        }
    }
}

#[tokio::test]
async fn failed_check_of_the_clock_is_repeated_before_its_time_is_used() {
    const CLOCK_ERROR: u64 = 3_600 * SECOND;
    let (network, client) = MockNetwork::start();
    let storage_nodes = || (9..14).map(NodeId);
    network.update(|model| {
        model.clock_errors = storage_nodes().map(|node| (node, CLOCK_ERROR as i64)).collect();
        model.paused = storage_nodes().filter(|node| *node != INITIAL_LEADER).take(3).collect();
    });
    client.synchronize().await.unwrap();
    client.with_timeout(SHORT_TIMEOUT).fetch_network_time().await.unwrap_err();
    network.update(|model| model.paused.clear());
    let assigned = client.send(&derive_key("sender"), build_process(0), "").await.unwrap();
    let Message::Client(message) = &assigned.entry().message else { unreachable!() };
    let signed_at = message.expires_at - DEFAULT_TTL;
    assert!(signed_at.abs_diff(get_wall_time() + CLOCK_ERROR) < 60 * SECOND);
}

#[tokio::test]
async fn requests_that_wait_for_a_paused_node_move_to_another() {
    let (network, client) = MockNetwork::start();
    client.submit(sign_tree(&client, 1)).await.unwrap();
    network.update(|model| (model.paused, model.leader) = ([INITIAL_LEADER].into(), NodeId(12)));
    let heads = try_join_all((0..3_000).map(|_| client.get_head(build_process(0)))).await.unwrap();
    assert!(heads.iter().all(|head| head.slot == 1));
    assert!(network.update(|model| model.ignored_packet_count) <= 1_024);
}

/// The nearest of them answers first.
#[tokio::test]
async fn new_client_asks_three_replicas_at_once() {
    let (network, client) = MockNetwork::start();
    let is_poll = |request: &Request| matches!(request, Request::GetStatus);
    let mut poll_counts = Vec::new();
    // The first answer cancels the attempts that are still connecting.
    while poll_counts.len() < 100 && !poll_counts.contains(&3) {
        network.update(|model| model.requests.clear());
        Client::new(client.registry()).synchronize().await.unwrap();
        tokio::time::sleep(Duration::from_millis(10)).await;
        poll_counts.push(network.update(|model| count_requests(model, is_poll)));
    }
    assert!(poll_counts.contains(&3), "{poll_counts:?}");
}

#[tokio::test]
async fn late_request_is_not_hedged_to_an_overloaded_node() {
    let (network, client) = MockNetwork::start();
    let process = client.submit(sign_tree(&client, 1)).await.unwrap().entry().process();
    // A read of this process asks the members in the committee's order.
    let [first, _, third] = client.registry().get_committee(ShardId(0))[..] else { panic!() };
    network.update(|model| (model.paused, model.overloaded) = ([first].into(), [third].into()));
    let (client, started_at) = (client.with_timeout(Duration::from_millis(900)), Instant::now());
    client.read_state(process, None).await.unwrap_err();
    let is_read = |request: &Request| matches!(request, Request::ReadState { .. });
    let read_count = network.update(|model| count_requests(model, is_read));
    // The second member gets one read, and the third one in each second.
    assert!(read_count <= 2 + started_at.elapsed().as_secs() as usize, "{read_count} reads");
}

#[tokio::test]
async fn pause_returns_only_once_its_lanes_enforce_it() {
    let (network, client) = MockNetwork::start();
    let key = derive_key("owner");
    let scope = veract_protocol::policy::Scope::Owner(key.public_key());
    let lanes = Vec::from_iter(client.registry().parameters().lanes());
    for enforcing_lanes in [&[], &lanes[1..], &lanes[..lanes.len() - 1]] {
        network.update(|model| model.enforcing_lanes = enforcing_lanes.to_vec());
        let error = client.with_timeout(SHORT_TIMEOUT).pause(&key, scope).await.unwrap_err();
        assert!(error.to_string().contains("has not confirmed it"), "{error}");
    }
    network.update(|model| model.enforcing_lanes = lanes);
    client.pause(&key, scope).await.unwrap();
}

/// Every process of the model has a deferred message that never runs.
#[tokio::test]
async fn resume_waits_for_deferred_messages_in_both_scopes_and_under_a_limit() {
    use veract_protocol::policy::{OwnerLimits, PolicyAction, PolicyCommand, Scope};

    let (network, client) = MockNetwork::start();
    let key = derive_key("owner");
    let limits = OwnerLimits { bytes_per_second: Some(1 << 30), ..OwnerLimits::default() };
    let limited_client = network.update(|model| {
        model.store_message(sign_tree(&client, 1).into());
        model.alter_response = |_, response| {
            if let Response::Heads(heads) = response {
                heads[0].owner = Some(derive_key("owner").public_key());
            }
        };
        let mut ledger = model.ledger.clone();
        let action = PolicyAction::SetLimits(key.public_key(), limits);
        ledger.change_policy("administrator", action).unwrap();
        Client::new(ledger.registry)
    });
    for (client, scope) in [
        (client, Scope::Owner(key.public_key())),
        (limited_client, Scope::Process(build_process(0))),
    ] {
        let start = Instant::now();
        let (history_id, action) = (client.registry().history_id(), PolicyAction::Resume(scope));
        client
            .submit_policy_command(PolicyCommand::sign(history_id, &key, 0, action))
            .await
            .unwrap();
        assert!(start.elapsed() >= Duration::from_millis(1_500), "{scope}");
    }
}

/// The client reaches neither the data lanes' new leader nor the scheduler that it has selected.
#[tokio::test]
async fn pause_is_not_confirmed_by_the_holder_that_a_deposed_leader_names() {
    const NEW_LEADER: NodeId = NodeId(12);
    const NEW_HOLDER: Holder = Holder { scheduler: NodeId(1), epoch: 2 };
    let (network, client) = MockNetwork::start();
    network.update(|model| {
        (model.paused, model.holder) = ([NEW_LEADER, NEW_HOLDER.scheduler].into(), NEW_HOLDER);
        model.alter_response = |node, response| match response {
            Response::Status(status) if node == INITIAL_LEADER => {
                status.holders.fill(Some(Holder { scheduler: NodeId(0), epoch: 1 }))
            }
            Response::Status(status) if !status.holders.is_empty() => {
                (status.leader, status.certified_time) = (Some(NEW_LEADER), 1)
            }
            _ => {}
        };
    });
    let key = derive_key("owner");
    let scope = veract_protocol::policy::Scope::Owner(key.public_key());
    let error = client.with_timeout(SHORT_TIMEOUT).pause(&key, scope).await.unwrap_err();
    assert!(error.to_string().contains("has not confirmed it"), "{error}");
}

#[tokio::test]
async fn new_holder_is_found_while_the_replicas_name_a_silent_leader() {
    let (network, client) = MockNetwork::start();
    client.submit(sign_tree(&client, 1)).await.unwrap();
    network.update(|model| {
        (model.paused, model.holder) =
            ([INITIAL_LEADER].into(), Holder { scheduler: NodeId(1), epoch: 2 })
    });
    client.submit(sign_tree(&client, 1)).await.unwrap();
}

#[tokio::test]
async fn new_holder_is_found_although_a_deposed_leader_names_the_old_one() {
    let (network, client) = MockNetwork::start();
    client.submit(sign_tree(&client, 1)).await.unwrap();
    network.update(|model| {
        (model.leader, model.holder) = (NodeId(12), Holder { scheduler: NodeId(1), epoch: 2 });
        model.alter_response = |node, response| match response {
            Response::Status(status) if node == INITIAL_LEADER => {
                status.leader = Some(node);
                status.holders.fill(Some(Holder { scheduler: NodeId(0), epoch: 1 }));
            }
            Response::Status(status) => status.certified_time = 1,
            _ => {}
        };
    });
    client.submit(sign_tree(&client, 1)).await.unwrap();
}

#[tokio::test]
async fn client_that_only_reads_storage_refreshes_its_registry_and_clock() {
    const CLOCK_STEP: u64 = 3_600 * SECOND;
    let (network, client) = MockNetwork::start();
    client.synchronize().await.unwrap();
    network.update(|model| {
        model.clock_errors = (9..).map(NodeId).zip([CLOCK_STEP as i64; 5]).collect();
        model.requests.clear();
    });
    let deadline = Instant::now() + Duration::from_secs(60);
    while client.get_network_time() < get_wall_time() + CLOCK_STEP / 2 {
        assert!(Instant::now() < deadline, "the clock was not checked again");
        client.get_heads(&[build_process(0)]).await.unwrap();
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    let is_refresh = |request: &Request| matches!(request, Request::GetRegistry { .. });
    assert!(network.update(|model| count_requests(model, is_refresh)) > 0);
}

/// A page takes 8 s of the timeout of 20 s, so neither hedged nor prefetched ones would arrive.
#[tokio::test]
async fn log_is_read_over_a_slow_link() {
    let downlink = Link::default();
    let (_network, client) =
        MockNetwork::start_with_downlink(Duration::from_millis(2), downlink.clone());
    for _ in 0..10 {
        client.send(&derive_key("sender"), build_process(0), vec![0; 100_000]).await.unwrap();
    }
    *downlink.lock().await = Duration::from_micros(40);
    let mut reader = client.open_log(build_process(0), 1..=10);
    for expected_slot in [1, 3] {
        let page = tokio::time::timeout(Duration::from_secs(20), reader.read_page()).await;
        assert_eq!(page.unwrap().unwrap().unwrap().entries[0].slot, expected_slot);
    }
}
