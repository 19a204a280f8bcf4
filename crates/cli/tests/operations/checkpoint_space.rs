//! The disk space of checkpoints follows the size of the states, not their number.

use std::fs;
use std::path::Path;

use veract_cluster::{Cluster, Layout};

use crate::support::*;

const STATE_BYTES: u64 = 10 << 20;

#[test]
fn superseded_checkpoints_are_freed_and_every_slot_still_verifies() {
    let directory = ClusterDirectory::new();
    let path = directory.path();
    let layout = Layout { checkpoint_slots: Some(2), ..SMALL_LAYOUT };
    let cluster = Cluster::open_or_create(Path::new(EXECUTABLE), path, &layout).unwrap();
    for node in cluster.nodes() {
        let config = fs::read_to_string(&node.config).unwrap() + "collection_period_ms = 300\n";
        fs::write(node.config, config).unwrap();
    }
    run_json(path, "cluster up --dir .");
    run_json(path, "key generate --out user.key");
    let spawned = run_json(path, "spawn example:stress --key user.key --wait");
    let process = spawned["process"].as_str().unwrap();
    let send = |payload: &str| {
        let arguments =
            format!("send {process} --key user.key --wait --data-hex {}", hex::encode(payload));
        assert_eq!(run_json(path, &arguments)["status"], "success");
    };
    send(&format!("grow {}", STATE_BYTES >> 10));
    // Twenty checkpoints that share no leaf, the last at slot 40.
    (3..=41).for_each(|_| send("dirty 5000"));

    let measure_packs = |name: &str| -> u64 {
        let packs = fs::read_dir(path.join("data").join(name).join("objects/packs")).unwrap();
        packs.filter_map(|pack| Some(pack.ok()?.metadata().ok()?.len())).sum()
    };
    let verify =
        |options: &str| run_json(path, &format!("verify {process} --level segment{options}"));
    wait_until("the last checkpoint counts", || verify("")["start_slot"] == 40);
    // Two states, the active pack, and the growth that starts a collection.
    let max_bytes = 3 * STATE_BYTES + (32 << 20) * 2;
    wait_until("the packs shrink", || {
        ["storage-0", "storage-1", "storage-2"].iter().all(|name| measure_packs(name) < max_bytes)
    });
    assert_eq!(verify("")["start_slot"], 40);
    assert_eq!(verify(" --slot 39")["start_slot"], 38);
    assert_eq!(verify(" --slot 5")["level"], "full");
    assert_eq!(
        run_json(path, &format!("state {process} --slot 5"))["state_root"],
        verify(" --slot 5")["state_root"]
    );
    run_json(path, "audit");
}
