//! The feed of many processes against a compute unit that signs false pages.

use std::time::Duration;

use veract_client::{Client, ClientError, FeedRow};
use veract_packets::LanePosition;
use veract_protocol::{Hash, ShardId};

use crate::model::PageAlteration;
use crate::server::MockNetwork;
use crate::sign_tree;

const LIES: [(&str, PageAlteration); 7] = [
    ("omission", |rows, _| drop(rows.pop())),
    ("empty page", |rows, _| rows.clear()),
    ("repetition", |rows, _| rows.extend(rows.last().cloned())),
    ("invention", |rows, _| {
        rows.extend(rows.last().cloned());
        rows.last_mut().into_iter().for_each(|row| row.result.slot += 1);
    }),
    ("order", |rows, _| rows.reverse()),
    ("module", |rows, _| rows.iter_mut().for_each(|row| row.module = Hash([1; 32]))),
    ("skipped blocks", |_, end| *end = LanePosition::after_block(end.height + 9, end.time)),
];

pub async fn read_rows(client: &Client) -> Result<Vec<FeedRow>, ClientError> {
    let (mut feed, mut rows) =
        (client.open_process_feed(Default::default(), Default::default(), None)?, Vec::new());
    while let Some(items) = feed.read_page().await? {
        rows.extend(items.into_iter().map(|item| item.row));
    }
    Ok(rows)
}

async fn check_lie(name: &str, alter_page: PageAlteration) {
    let (network, client) = MockNetwork::start();
    for _ in 0..3 {
        client.submit(sign_tree(&client, 1)).await.unwrap();
    }
    let expected = read_rows(&client).await.unwrap();
    assert!(expected.iter().map(|row| row.result.slot).eq(1..=3));
    let committee = client.registry().get_committee(ShardId(0)).to_vec();
    for byzantine_node in &committee {
        network.update(|model| {
            (model.byzantine_nodes, model.alter_page) = ([*byzantine_node].into(), alter_page)
        });
        assert_eq!(
            read_rows(&client).await.as_ref(),
            Ok(&expected),
            "{name} by node {byzantine_node}"
        );
    }
    // Without the third member, the disagreement is an error.
    network.update(|model| model.paused = [committee[0]].into());
    let error = read_rows(&client.with_timeout(Duration::from_secs(2))).await.unwrap_err();
    assert!(matches!(error, ClientError::Timeout { .. }), "{name}: {error}");
}

#[tokio::test]
async fn one_unit_cannot_omit_repeat_or_invent_a_result() {
    futures::future::join_all(LIES.map(|(name, alter_page)| check_lie(name, alter_page))).await;
}

#[tokio::test]
async fn pages_of_two_histories_are_never_merged() {
    let (network, client) = MockNetwork::start();
    client.submit(sign_tree(&client, 1)).await.unwrap();
    network.update(|model| model.get_block_time = |shard| 1 + u64::from(shard == ShardId(0)));
    let error = read_rows(&client).await.unwrap_err();
    assert!(matches!(error, ClientError::LaneHistoryChanged { .. }), "{error}");
}
