//! What a node's archive machine shares with its tasks and with the node's other machines.

use std::sync::Arc;

use parking_lot::RwLock;
use veract_log_store::{ArchiveDisk, Store};
use veract_protocol::Identity;

use crate::{
    catalog::Catalog, fragments::FragmentStore, options::ArchiveOptions, status::ArchiveStatus,
};

pub struct Archive {
    pub options: ArchiveOptions,
    pub fragments: FragmentStore,
    pub disk: ArchiveDisk,
    pub(crate) identity: Identity,
    pub(crate) store: Arc<Store>,
    catalog: RwLock<Arc<Catalog>>,
    status: RwLock<ArchiveStatus>,
}

impl Archive {
    /// Does no I/O.
    pub fn new(identity: Identity, store: Arc<Store>, options: ArchiveOptions) -> Arc<Self> {
        let (disk, catalog) = (store.get_archive_disk(), RwLock::default());
        let fragments = FragmentStore::new(disk.clone());
        Arc::new(Self {
            options,
            fragments,
            disk,
            identity,
            store,
            catalog,
            status: RwLock::default(),
        })
    }

    /// It is empty until the machine has loaded it.
    pub fn get_catalog(&self) -> Arc<Catalog> {
        self.catalog.read().clone()
    }

    /// Returns the status as of the machine's last tick.
    pub fn get_status(&self) -> ArchiveStatus {
        self.status.read().clone()
    }

    pub(crate) fn set_status(&self, status: ArchiveStatus) {
        *self.status.write() = status;
    }

    pub(crate) fn set_catalog(&self, catalog: Arc<Catalog>) {
        *self.catalog.write() = catalog;
    }
}
