//! What a storage node reports about a damaged disk.

use std::sync::Arc;

use veract_log_store::{Disk, MemoryDisk, Store, StoreOptions};
use veract_protocol::testing::{build_identity, derive_key};
use veract_state_machine::{Machine, Role};
use veract_storage::StorageRole;

use crate::harness::{LANE, build_network};

#[test]
fn damaged_segment_of_a_data_lane_raises_that_lanes_gauge() {
    let (mut network, process) = build_network();
    for _ in 0..100 {
        let message = network.sign_message(&derive_key("client"), process, &[0; 100]);
        network.append_messages(vec![message.into()]);
    }
    let (registry, disk) = (&network.registry, Arc::new(MemoryDisk::new(0)));
    let store =
        Store::open(disk.clone(), registry.network_id(), StoreOptions::for_simulation()).unwrap();
    let log = store.open_lane(LANE);
    network.lanes[&LANE].iter().for_each(|block| log.append(block.clone()));
    log.set_committed_height(log.get_last_height());
    store.run_maintenance().unwrap();
    let identity = build_identity(registry, registry.get_replicas(LANE)[0]);
    let role = StorageRole::new(identity, store.clone());
    let machine = role.create_machine(veract_protocol::LaneId::CUTS, registry, 0).unwrap();
    let list_gauge_values = || {
        let statuses = machine.list_lane_statuses().into_iter().filter(|(lane, _)| *lane == LANE);
        let gauges = statuses.flat_map(|(_, status)| status.gauges);
        Vec::from_iter(
            gauges.filter(|(name, _)| *name == "replication_damaged_ranges").map(|gauge| gauge.1),
        )
    };
    assert_eq!(list_gauge_values(), [0]);

    let name = &disk.list_files("lane-0/segments").unwrap()[0];
    disk.open_file(&format!("lane-0/segments/{name}")).unwrap().write_at(20, b"damage").unwrap();
    assert!(log.read_block_bytes(1).is_err());
    assert_eq!(list_gauge_values(), [1]);
}
