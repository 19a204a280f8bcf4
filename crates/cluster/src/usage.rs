//! Resource use of a cluster's nodes, as the operating system reports it.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use sysinfo::{Pid, Process, ProcessRefreshKind, ProcessStatus, ProcessesToUpdate, System};

use crate::{Cluster, LocalNode, Result};

impl LocalNode {
    /// Returns the user and system time of the node's current process; zero if there is none.
    pub fn get_cpu_time(&self) -> Duration {
        Duration::from_millis(measure_process(self.find_pid(), Process::accumulated_cpu_time))
    }

    /// Returns the resident memory of the node's process; zero if there is none.
    pub fn get_memory_bytes(&self) -> u64 {
        measure_process(self.find_pid(), Process::memory)
    }

    pub(crate) fn is_paused(&self) -> bool {
        measure_process(self.find_pid(), |process| process.status() == ProcessStatus::Stop)
    }
}

pub(crate) fn measure_process<T: Default>(
    pid: Option<u32>,
    measure: impl FnOnce(&Process) -> T,
) -> T {
    let Some(pid) = pid.map(Pid::from_u32) else { return T::default() };
    let Ok(mut system) = System::new() else { return T::default() };
    let fields = ProcessRefreshKind::nothing().without_tasks().with_cpu().with_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, fields);
    system.process(pid).map(measure).unwrap_or_default()
}

impl Cluster {
    /// Returns the CPU time of all running nodes, and of the processes that this handle stopped.
    pub fn get_cpu_time(&self) -> Duration {
        let running_time: Duration = self.nodes().iter().map(LocalNode::get_cpu_time).sum();
        running_time + *self.stopped_cpu_time.lock()
    }

    /// Returns the resident memory of all running nodes.
    pub fn get_memory_bytes(&self) -> u64 {
        self.nodes().iter().map(LocalNode::get_memory_bytes).sum()
    }

    /// Returns the bytes allocated under one node's data directory, preallocated files included.
    pub fn get_disk_usage(&self, name: &str) -> Result<u64> {
        Ok(measure_directory(&self.find_node(name)?.data_directory))
    }
}

/// Skips files that the node deletes meanwhile.
fn measure_directory(directory: &Path) -> u64 {
    let measure_entry = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => measure_directory(&entry.path()),
        Ok(metadata) => metadata.blocks() * 512,
        Err(_) => 0,
    };
    fs::read_dir(directory).into_iter().flatten().flatten().map(measure_entry).sum()
}
