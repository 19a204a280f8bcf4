//! A disk whose calls fail with `EIO`, before or after they take effect.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use veract_log_store::{
    Disk, DiskFile, MemoryDisk, Placement, Result, Store, StoreOptions, VolumeStatus,
};

use crate::workload::NETWORK_ID;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Failure {
    /// The call has no effect, except that an fsync leaves its writes only in the cache.
    BeforeEffect,
    AfterEffect,
    /// The call has no effect, and fails with this error instead of `EIO`.
    #[allow(dead_code, reason = "the archive's tests use it")]
    Refused(rustix::io::Errno),
}

/// Decides a call's result from its operation and file name.
type Rule = Box<dyn FnMut(&str, &str) -> Option<Failure> + Send>;

#[derive(Clone)]
pub struct FaultyDisk {
    pub inner: MemoryDisk,
    pub is_stalled: Arc<AtomicBool>,
    rule: Arc<Mutex<Rule>>,
}

struct FaultyFile {
    disk: FaultyDisk,
    name: String,
    inner: Arc<dyn DiskFile>,
}

impl FaultyDisk {
    pub fn new(inner: MemoryDisk) -> Self {
        Self {
            inner,
            is_stalled: Arc::default(),
            rule: Arc::new(Mutex::new(Box::new(|_, _| None))),
        }
    }

    pub fn set_rule(&self, rule: impl FnMut(&str, &str) -> Option<Failure> + Send + 'static) {
        *self.rule.lock() = Box::new(rule);
    }

    /// Fails each `operation` on a file whose name contains `name_filter`.
    pub fn fail_calls(&self, operation: &'static str, name_filter: &'static str, failure: Failure) {
        self.set_rule(move |own, name| {
            (own == operation && name.contains(name_filter)).then_some(failure)
        });
    }

    pub fn end_failures(&self) {
        self.set_rule(|_, _| None);
    }

    pub fn open_store(&self) -> Result<Arc<Store>> {
        Store::open(Arc::new(self.clone()), NETWORK_ID, StoreOptions::for_simulation())
    }

    fn run_call<T>(
        &self,
        operation: &str,
        name: &str,
        call: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<T> {
        let failure = self.rule.lock()(operation, name);
        match failure {
            None => return call(),
            Some(Failure::Refused(errno)) => return Err(errno.into()),
            Some(Failure::AfterEffect) => drop(call()),
            Some(Failure::BeforeEffect) if operation == "sync" => {
                self.inner.set_sync_failure(true);
                drop(call());
                self.inner.set_sync_failure(false);
            }
            Some(Failure::BeforeEffect) => {}
        }
        Err(rustix::io::Errno::IO.into())
    }

    fn wrap_file(&self, name: &str, inner: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        Arc::new(FaultyFile { disk: self.clone(), name: name.to_owned(), inner })
    }
}

impl Disk for FaultyDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let file = self.run_call("open", name, || self.inner.open_file(name))?;
        Ok(self.wrap_file(name, file))
    }

    fn create_file(&self, name: &str, placement: Placement) -> io::Result<Arc<dyn DiskFile>> {
        let file = self.run_call("create", name, || self.inner.create_file(name, placement))?;
        Ok(self.wrap_file(name, file))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.run_call("rename", old_name, || self.inner.rename_file(old_name, new_name))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.run_call("remove", name, || self.inner.remove_file(name))
    }

    fn list_files(&self, directory: &str) -> io::Result<Vec<String>> {
        self.run_call("list", directory, || self.inner.list_files(directory))
    }

    fn get_available_bytes(&self, placement: Placement) -> io::Result<u64> {
        self.inner.get_available_bytes(placement)
    }

    fn check_volumes(&self) -> Vec<VolumeStatus> {
        self.inner.check_volumes()
    }

    fn is_stalled(&self) -> bool {
        self.is_stalled.load(Ordering::Relaxed)
    }

    fn generate_nonce(&self) -> [u8; 16] {
        self.inner.generate_nonce()
    }
}

impl DiskFile for FaultyFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.disk.run_call("read", &self.name, || self.inner.read_at(offset, buffer))
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.disk.run_call("write", &self.name, || self.inner.write_at(offset, bytes))
    }

    fn sync_data(&self) -> io::Result<()> {
        self.disk.run_call("sync", &self.name, || self.inner.sync_data())
    }

    fn discard_cache(&self) {
        self.inner.discard_cache();
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.disk.run_call("truncate", &self.name, || self.inner.truncate(length))
    }

    fn get_length(&self) -> io::Result<u64> {
        self.disk.run_call("stat", &self.name, || self.inner.get_length())
    }
}
