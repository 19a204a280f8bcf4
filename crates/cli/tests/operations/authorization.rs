//! A key outside the registry cannot act as a node, an operator or the administrator.

use std::time::Duration;

use veract_client::{Client, ClientError};
use veract_cluster::Layout;
use veract_config::read_key_file;
use veract_packets::{Envelope, Packet};
use veract_protocol::*;
use veract_transport::{Connector, Refusal, TransportError};

use crate::support::*;

async fn is_refused(registry: &Registry, node: &Node, key: &SecretKey) -> bool {
    let connector = Connector::authenticated(registry.network_id(), key);
    let result = connector.connect(&node.address, node.public_key).await;
    matches!(result, Err(TransportError::Refused(Refusal::UnregisteredKey)))
}

#[tokio::test]
async fn unregistered_key_cannot_act_as_a_node() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let name = cluster.prepare_node(NodeRole::Storage).unwrap().name;
    let key = read_key_file(&cluster.directory().node_key_file(&name)).unwrap();
    for node in cluster.registry().nodes() {
        assert!(is_refused(cluster.registry(), node, &key).await, "{} accepted the key", node.name);
    }
    let arguments = format!("node --config nodes/{name}/node.toml");
    assert_failure(&cluster.directory().0, &arguments, 2, "is not in the registry");
}

#[tokio::test]
async fn only_the_administrator_changes_membership_and_a_removed_key_is_refused() {
    let cluster = start_cluster(SMALL_LAYOUT);
    let (registry, directory) = (cluster.registry(), cluster.directory());
    let client = Client::new(registry.clone());
    let node_key = read_key_file(&directory.node_key_file("scheduler-0")).unwrap();
    let change = MembershipChange::Remove(registry.find_node_by_name("scheduler-0").unwrap().id);
    let sign_change =
        |key| AdministratorCommand::sign(registry.network_id(), &key, 0, change.clone());
    for key in [SecretKey::generate(), node_key.clone()] {
        let error = client.change_membership(sign_change(key)).await.unwrap_err();
        assert!(matches!(error, ClientError::Rejected(Error::Unauthorized(_))), "{error}");
    }
    let arguments = "network remove-node scheduler-0 --administrator-key nodes/storage-0/node.key";
    assert_failure(&directory.0, arguments, 2, "is not the administrator key");
    assert_eq!(client.refresh_registry().await.unwrap().command_count(), 0);
    assert!(!is_refused(registry, &registry.nodes()[0], &node_key).await);

    let administrator_key = read_key_file(&directory.administrator_key_file()).unwrap();
    client.change_membership(sign_change(administrator_key)).await.unwrap();
    let wait_for_refusal =
        async { while !is_refused(registry, &registry.nodes()[0], &node_key).await {} };
    tokio::time::timeout(TEST_TIMEOUT, wait_for_refusal).await.unwrap();
}

#[tokio::test]
async fn neither_a_client_nor_another_node_can_accept_data_loss() {
    let cluster = start_cluster(Layout { storage_count: 5, ..SMALL_LAYOUT });
    let (registry, lane) = (cluster.registry(), LaneId::CONTROL);
    cluster.kill_all_nodes().unwrap();
    let node_key = read_key_file(&cluster.directory().node_key_file("storage-4")).unwrap();
    let network_id = registry.network_id();
    let frame =
        encode(&Envelope { source_lane: lane, target_lane: lane, packet: Packet::AcceptDataLoss });
    let fetch_report = |node: &Node| veract_cluster::fetch_report(&node.http_url, network_id);
    let mut receivers = Vec::new();
    for node in &registry.nodes()[..4] {
        cluster.start_node(&node.name).unwrap();
        wait_until("the node listens", || fetch_report(node).is_ok());
        for connector in
            [Connector::anonymous(network_id), Connector::authenticated(network_id, &node_key)]
        {
            let (sender, receiver) =
                connector.connect(&node.address, node.public_key).await.unwrap();
            sender.send(frame.clone().into()).unwrap();
            receivers.push(receiver);
        }
    }
    tokio::time::sleep(Duration::from_secs(3)).await;
    for node in &registry.nodes()[..4] {
        assert!(fetch_report(node).unwrap().lanes.iter().all(|lane| lane.unready_reason.is_some()));
    }
}
