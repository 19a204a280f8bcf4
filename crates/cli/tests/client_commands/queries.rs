//! Concurrent queries, which the client sends in batches.

use futures::future::try_join_all;
use veract_examples::{COUNTER, STRESS};
use veract_packets::{Request, Response};
use veract_protocol::{Hash, ProcessId, ShardId};

use crate::Fixture;

#[tokio::test(flavor = "multi_thread")]
async fn batched_queries_see_earlier_messages_and_equal_single_ones() {
    let fixture = Fixture::start();
    let Fixture { client, cluster, key, .. } = &fixture;
    let counters = (0..40).map(|_| async { Ok::<_, ()>(fixture.spawn_example(&COUNTER, 0).await) });
    let counters = try_join_all(counters).await.unwrap();
    let check_counter = async |process: ProcessId| {
        let slot = client.send(key, process, "").await?.slot();
        let answer = client.query(process, None, "").await?;
        let single = client.query(process, Some(answer.slot), "").await?;
        assert!(answer.slot >= slot && answer.statements.len() == 2, "{answer:?}");
        assert_eq!((answer.value, answer.log_hash), (single.value, single.log_hash));
        answer.statements.iter().for_each(|signed| signed.verify(&client.registry()).unwrap());
        Ok::<_, veract_client::ClientError>(())
    };
    try_join_all(counters.iter().cycle().take(400).copied().map(check_counter)).await.unwrap();

    // No unit has a state in memory now, and the last process does not exist.
    cluster.restart_all_nodes().unwrap();
    let unknown = ProcessId::new(ShardId(0), Hash::ZERO);
    let queries = counters.iter().chain([&unknown]).map(|id| client.query(*id, None, ""));
    let mut answers = futures::future::join_all(queries).await;
    assert!(answers.pop().unwrap().unwrap_err().to_string().contains("unknown process"));
    answers.into_iter().for_each(|answer| assert_eq!(answer.unwrap().slot, 11));
}

#[tokio::test]
async fn unit_leaves_out_of_a_batch_what_it_has_not_in_memory() {
    let fixture = Fixture::start();
    let Fixture { client, key, .. } = &fixture;
    let process = fixture.spawn_example(&STRESS, 0).await;
    client.settle(client.sign_message(key, process, "")).await.unwrap();
    let queries = [(2, ""), (9, ""), (1, "")];
    let request =
        Request::RunQueries(queries.map(|(slot, text)| (process, slot, text.into())).into());
    let registry = client.registry();
    let (unit, lane) = (registry.get_committee(ShardId(0))[0], registry.get_lane(ShardId(0)));
    for slot in [1, 2] {
        let request = Request::ReadState { process, slot, query: None };
        client.request_node(unit, lane, request).await.unwrap();
    }
    let response = client.request_node(unit, lane, request).await;
    let Ok(Response::Answers(answers)) = response else { panic!("{response:?}") };
    assert_eq!(Vec::from_iter(answers.iter().map(Option::is_some)), [true, false, true]);
}
