//! Access to the objects of a running store or of a backup.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use veract_protocol::{Hash, NetworkId};

use super::ObjectStore;
use crate::disk::Disk;
use crate::error::Result;
use crate::files::Files;
use crate::index::PageCache;
use crate::options::StoreOptions;

/// Content-addressed objects. All calls are blocking.
pub trait ObjectRepository {
    /// Returns each object, or `None` if it is absent or damaged.
    fn get_objects(&self, hashes: &[Hash]) -> Result<Vec<Option<Bytes>>>;

    /// Durably stores `objects`.
    fn put_objects(&self, objects: &[Bytes]) -> Result<()>;
}

/// The objects of a store that is not running. Opening them changes none of its logs.
pub struct OfflineObjects(ObjectStore);

impl OfflineObjects {
    /// Rebuilds the missing parts of the objects' index. Blocking.
    pub fn open(disk: Arc<dyn Disk>, network_id: NetworkId) -> Result<Self> {
        let (files, options) = (Files::new(disk, network_id.0), StoreOptions::default());
        let cache = Arc::new(PageCache::new(options.read_cache_bytes));
        let objects = ObjectStore::open(&files, &cache, options.segment_bytes)?;
        while objects.index.find_unindexed_source(objects.get_sealed_pack_count()).is_some() {
            objects.run_maintenance()?;
        }
        Ok(Self(objects))
    }

    /// Returns the length of all packs.
    pub fn count_stored_bytes(&self) -> u64 {
        self.0.stored_bytes.load(Ordering::Relaxed)
    }
}

impl ObjectRepository for OfflineObjects {
    fn get_objects(&self, hashes: &[Hash]) -> Result<Vec<Option<Bytes>>> {
        self.0.read_objects(hashes).map(|object| Ok(object?)).collect()
    }

    fn put_objects(&self, objects: &[Bytes]) -> Result<()> {
        Ok(self.0.put_objects(objects)?)
    }
}
