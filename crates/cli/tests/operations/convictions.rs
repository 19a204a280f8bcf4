//! A local cluster with a convicted node.

use veract_client::Client;
use veract_cluster::Layout;
use veract_protocol::{Checkpoint, CountedCheckpoint, Hash, Identity, ProcessId, Signed};
use veract_verifier::ComputeStatement;

use crate::support::*;
use crate::user::{MINIMAL_LAYOUT, User};

/// The cluster's registry file lacks the conviction.
#[tokio::test]
async fn cluster_up_does_not_wait_for_a_convicted_unit() {
    let cluster = start_cluster(Layout { compute_count: 4, ..MINIMAL_LAYOUT });
    let (user, registry) = (User::new(&cluster), cluster.registry());
    let process: ProcessId = user.spawn_process("example:counter --wait").parse().unwrap();
    let culprit = registry.get_committee(process.shard())[0];
    let node = cluster.find_node(&registry.get_node(culprit).unwrap().name).unwrap();
    cluster.kill_node(&node.name).unwrap();
    let key_file = veract_config::NodeConfig::read(&node.config).unwrap().key_file;
    let identity =
        Identity::new(registry, culprit, veract_config::read_key_file(&key_file).unwrap());
    let checkpoint =
        Checkpoint { process, slot: 1, log_hash: Hash::ZERO, state_root: Hash::ZERO, parent: None };
    let statement = ComputeStatement::Checkpoint(CountedCheckpoint {
        checkpoint,
        registry_version: registry.version(),
        signatures: vec![(culprit, Signed::new(&identity, checkpoint).signature)],
    });
    let client = Client::new(registry.clone());
    let refutation = client.run_verifier(move |verifier| verifier.refute_statement(statement));
    client.submit_fraud_proof(refutation.await.unwrap().file).await.unwrap();
    let storage = veract_config::NodeConfig::read(&cluster.find_node("storage-0").unwrap().config);
    let file = veract_config::get_node_registry_path(&storage.unwrap().key_file);
    wait_until("storage saves the conviction", || {
        let saved = veract_config::apply_registry_file(registry.clone(), &file).unwrap();
        !saved.get_node(culprit).unwrap().can_connect()
    });

    let output = user.build_command("cluster up --dir . --timeout 30").output().unwrap();
    assert!(output.status.success(), "{output:?}");

    // This handle was opened before the conviction, like one of the first start after an upgrade.
    cluster.start_node(&node.name).unwrap();
    wait_until("the unit learns of its conviction", || {
        let states = cluster.get_node_states();
        states.iter().flat_map(|state| &state.unready_reason).any(|text| text.contains("convicted"))
    });
    cluster.wait_until_ready(TEST_TIMEOUT).unwrap();
}
