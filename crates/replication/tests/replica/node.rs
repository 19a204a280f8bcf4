//! One simulated storage node.

use std::sync::Arc;

use veract_log_store::{LaneLog, LaneOutline, MemoryDisk, Store, StoreOptions};
use veract_protocol::{
    BlockMetadata, HashedBlock, Height, LaneId, NodeId, Registry, Result, testing::build_identity,
};
use veract_replication::{
    Admission, Application, DEFAULT_MAX_FAN_OUT, DiskOrigin, ObservedCertificates, Replica,
};

/// Asserts that the replica reports each block once, in order.
pub struct HeightTracker(pub Height, LaneLog);

impl Application for HeightTracker {
    fn apply_block(&mut self, block: &Arc<HashedBlock>) -> Result<Admission> {
        self.0 += 1;
        assert_eq!(block.height(), self.0);
        Ok(Admission::Applied)
    }

    fn revert_after(&mut self, height: Height) {
        assert!(height < self.0);
        self.0 = height;
    }

    fn install_outline(&mut self, _: &Registry, _: LaneId, outline: LaneOutline) -> Result<()> {
        self.1.install_outline(outline).unwrap();
        self.0 = self.1.get_last_height();
        Ok(())
    }
}

/// What a crash destroys.
pub struct Process {
    pub replica: Replica,
    pub store: Arc<Store>,
    pub log: LaneLog,
    pub application: HeightTracker,
    /// The certified height that the cluster last checked.
    pub checked_height: Height,
}

impl Process {
    pub fn start(node: &Node, registry: &Registry, lane: LaneId, seed: u64) -> Self {
        let store =
            Store::open(node.disk.clone(), registry.network_id(), StoreOptions::for_simulation())
                .unwrap();
        let log = store.open_lane(lane);
        let replica =
            Replica::new(lane, build_identity(registry, node.id), store.clone(), registry, seed)
                .with_max_fan_out(registry, node.max_fan_out)
                .with_disk_origin(node.disk_origin)
                .with_observed_certificates(node.observed_certificates.clone());
        Self {
            replica,
            store,
            application: HeightTracker(log.get_last_height(), log.clone()),
            log,
            checked_height: 0,
        }
    }

    pub fn get_last_metadata(&self) -> BlockMetadata {
        self.log.read_block(self.log.get_last_height()).unwrap().metadata
    }
}

pub struct Node {
    pub id: NodeId,
    pub disk: Arc<MemoryDisk>,
    pub disk_origin: DiskOrigin,
    pub observed_certificates: Option<Arc<ObservedCertificates>>,
    /// If present, the node has this registry instead of the cluster's.
    pub stale_registry: Option<Arc<Registry>>,
    pub process: Option<Process>,
    /// Tells the current process's tasks from those of earlier ones.
    pub start_count: u64,
    pub paused_until: u64,
    pub transmitting_until: u64,
    pub wall_clock_offset: i64,
    pub sync_latency: u64,
    pub max_fan_out: usize,
}

impl Node {
    pub fn new(id: NodeId, seed: u64) -> Self {
        let disk = Arc::new(MemoryDisk::new(seed));
        Self {
            id,
            disk,
            disk_origin: DiskOrigin::Live,
            observed_certificates: None,
            stale_registry: None,
            process: None,
            start_count: 0,
            paused_until: 0,
            transmitting_until: 0,
            wall_clock_offset: 0,
            sync_latency: 300,
            max_fan_out: DEFAULT_MAX_FAN_OUT,
        }
    }
}
