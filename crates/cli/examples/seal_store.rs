//! Seals a stopped storage node's blocks and objects into small files, for `scripts/create-fixture.sh`.
//! A node would seal only after 32 MiB. The argument is the node's configuration file.

use std::{path::PathBuf, sync::Arc};

use anyhow::{Context, Result};
use veract_config::{NodeConfig, read_registry};
use veract_log_store::{DirectoryDisk, Store, StoreOptions};

fn main() -> Result<()> {
    let config_file = std::env::args_os().nth(1).context("usage: seal_store NODE_CONFIG")?;
    let config = NodeConfig::read(&PathBuf::from(config_file))?;
    let network_id = read_registry(&config.network_file)?.network_id();
    let disk = DirectoryDisk::open(&config.data_directory, &config.added_volumes)?;
    let options =
        StoreOptions { segment_bytes: 16 << 10, max_wal_bytes: 0, ..StoreOptions::default() };
    let store = Store::open(Arc::new(disk), network_id, options)?;
    // Under cuts, only its snapshot shows the store that a lane's blocks are committed.
    for log in store.list_lane_ids().into_iter().map(|lane| store.open_lane(lane)) {
        if let Some((height, _)) = log.read_snapshot()? {
            log.set_committed_height(height);
        }
    }
    // A full pack is sealed and indexed by the next put.
    store.put_objects(&["unreferenced".into()])?;
    while store.needs_maintenance() {
        store.run_maintenance()?;
    }
    Ok(store.sync()?)
}
