//! Loopback ports that stay free while their node is down.
//!
//! A node's port is in the genesis file, so it cannot change. Ports outside the kernel's ephemeral
//! range come first, because no outgoing connection takes them. A cluster reserves blocks of them
//! with symbolic links to its directory, so a reservation ends when the directory is deleted.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::net::{Ipv4Addr, TcpListener};
use std::num::NonZeroU16;
use std::ops::RangeInclusive;
use std::os::unix::fs::{DirBuilderExt, MetadataExt, symlink};
use std::path::Path;

use rand::seq::SliceRandom;
use rustix::process::geteuid;
use veract_config::ConfigError;

use crate::{ClusterError, Result};

const PORT_RANGE: std::ops::Range<u16> = 12_000..32_000;
const PORTS_PER_BLOCK: u16 = 8;

/// Returns `pair_count` ports, each followed by a second free port. `cluster_directory` must be an
/// existing absolute path.
pub fn reserve_port_pairs(cluster_directory: &Path, pair_count: usize) -> Result<Vec<NonZeroU16>> {
    let reservations = std::env::temp_dir().join(format!("veract-ports-{}", geteuid().as_raw()));
    let port_count = 2 * pair_count;
    let block_count = port_count.div_ceil(PORTS_PER_BLOCK.into());
    let blocks = reserve_blocks(&reservations, cluster_directory, block_count)
        .map_err(ConfigError::from_io("reserve ports in", &reservations))?
        .ok_or(ClusterError::PortsExhausted { port_count })?;
    let ports = blocks.into_iter().flat_map(|first| (first..first + PORTS_PER_BLOCK).step_by(2));
    Ok(ports.filter_map(NonZeroU16::new).take(pair_count).collect())
}

/// Returns the first port of each reserved block, or `None` if too few blocks are free.
fn reserve_blocks(
    reservations: &Path,
    cluster_directory: &Path,
    block_count: usize,
) -> io::Result<Option<Vec<u16>>> {
    let _lock = lock_reservations(reservations)?;
    let get_link = |first_port: u16| reservations.join(first_port.to_string());
    let setting = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let candidates = list_candidate_blocks(parse_port_range(&setting));
    let is_free = |&first_port: &u16| !get_link(first_port).exists() && can_bind_block(first_port);
    let blocks: Vec<u16> = candidates.into_iter().filter(is_free).take(block_count).collect();
    if blocks.len() < block_count {
        return Ok(None);
    }
    for link in blocks.iter().copied().map(get_link) {
        if link.is_symlink() {
            fs::remove_file(&link)?;
        }
        symlink(cluster_directory, link)?;
    }
    Ok(Some(blocks))
}

fn parse_port_range(setting: &str) -> Option<RangeInclusive<u16>> {
    let mut ports = setting.split_whitespace();
    Some(ports.next()?.parse().ok()?..=ports.next()?.parse().ok()?)
}

/// Returns the first port of every block in random order, those that overlap `ephemeral_range` last.
fn list_candidate_blocks(ephemeral_range: Option<RangeInclusive<u16>>) -> Vec<u16> {
    let mut candidates: Vec<u16> = PORT_RANGE.step_by(PORTS_PER_BLOCK.into()).collect();
    candidates.shuffle(&mut rand::rng());
    if let Some(range) = ephemeral_range {
        candidates.sort_by_key(|&first_port| {
            (first_port..first_port + PORTS_PER_BLOCK).any(|port| range.contains(&port))
        });
    }
    candidates
}

fn lock_reservations(directory: &Path) -> io::Result<File> {
    DirBuilder::new().recursive(true).mode(0o700).create(directory)?;
    if directory.symlink_metadata()?.uid() != geteuid().as_raw() {
        return Err(io::Error::other("another user owns the directory"));
    }
    let lock = File::open(directory)?;
    lock.lock()?;
    Ok(lock)
}

fn can_bind_block(first_port: u16) -> bool {
    (first_port..first_port + PORTS_PER_BLOCK)
        .all(|port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok())
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn blocks_outside_the_ephemeral_range_come_first() {
        let candidates = list_candidate_blocks(parse_port_range("16387\t32767\n"));
        let (outside, overlapping) = candidates.split_at((16_384 - 12_000) / 8);
        assert!(outside.iter().all(|&first_port| first_port < 16_384));
        assert_eq!(overlapping.len(), (32_000 - 16_384) / 8);
    }

    #[test]
    fn concurrent_clusters_get_distinct_ports_without_listening() {
        let directories = [(); 8].map(|()| tempfile::tempdir().unwrap());
        let ports: BTreeSet<_> = std::thread::scope(|scope| {
            let threads = directories.each_ref().map(|directory| {
                scope.spawn(|| reserve_port_pairs(directory.path(), 100).unwrap())
            });
            threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
        });
        assert_eq!(ports.len(), 800);
    }
}
