//! Keeps the witnesses of a storage node's replicas in shared memory, which a restart of the process
//! keeps and a restart of the host clears.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use veract_protocol::{LaneId, NetworkId, PublicKey, encode, hash_object};
use veract_replication::{WitnessRecord, WitnessStore};

const DIRECTORY: &str = "/dev/shm";
/// The control lane and the log of cuts have the highest ids. This puts them in the file's first page.
const LANE_INDEX_OFFSET: u16 = 16;

struct WitnessFile(File);

/// Returns the file with the witnesses of the storage node with `key`. Removing it while the node is
/// stopped has the effect of a reboot.
pub fn get_witness_path(network_id: NetworkId, key: PublicKey) -> PathBuf {
    Path::new(DIRECTORY)
        .join(format!("veract-{}.witness", hash_object(&encode(&(network_id, key)))))
}

/// Returns `None` if the host has no shared memory that only this user can write.
pub(crate) fn open_witness_store(
    network_id: NetworkId,
    key: PublicKey,
) -> Option<Arc<dyn WitnessStore>> {
    let path = get_witness_path(network_id, key);
    match open_private_file(&path) {
        Ok(file) => Some(Arc::new(WitnessFile(file))),
        Err(error) => {
            tracing::info!(?path, %error, "without a witness file, each restart needs a full restart quorum");
            None
        }
    }
}

fn open_private_file(path: &Path) -> io::Result<File> {
    if !is_memory_file_system(Path::new(DIRECTORY))? {
        return Err(io::Error::other("its directory is not a tmpfs"));
    }
    let mut options = File::options();
    options.read(true).write(true).create(true).truncate(false);
    let file = options.mode(0o600).custom_flags(libc::O_NOFOLLOW).open(path)?;
    let metadata = file.metadata()?;
    let is_private = metadata.is_file()
        && metadata.nlink() == 1
        && metadata.uid() == rustix::process::geteuid().as_raw()
        && metadata.mode() & 0o077 == 0;
    is_private.then_some(file).ok_or_else(|| io::Error::other("other users can access it"))
}

#[cfg(target_os = "linux")]
fn is_memory_file_system(directory: &Path) -> io::Result<bool> {
    Ok(rustix::fs::statfs(directory)?.f_type == libc::TMPFS_MAGIC as rustix::fs::FsWord)
}

#[cfg(not(target_os = "linux"))]
fn is_memory_file_system(_directory: &Path) -> io::Result<bool> {
    Ok(false)
}

fn get_offset(lane: LaneId) -> u64 {
    u64::from(lane.0.wrapping_add(LANE_INDEX_OFFSET)) * size_of::<WitnessRecord>() as u64
}

impl WitnessStore for WitnessFile {
    fn read_record(&self, lane: LaneId) -> WitnessRecord {
        let mut record = [0; _];
        self.0.read_exact_at(&mut record, get_offset(lane)).map_or([0; _], |()| record)
    }

    fn write_record(&self, lane: LaneId, record: WitnessRecord) {
        // A full tmpfs refuses only a new page, which has no earlier record.
        if let Err(error) = self.0.write_all_at(&record, get_offset(lane))
            && error.kind() != io::ErrorKind::StorageFull
        {
            self.0.set_len(0).expect("a witness file that refuses a write can be truncated");
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::unix::fs::{PermissionsExt, symlink};

    use veract_protocol::SecretKey;

    use super::*;

    #[test]
    fn records_outlast_the_store_unless_another_user_could_have_written_them() {
        let (network_id, key) = (NetworkId([0; 32]), SecretKey::generate().public_key());
        let path = get_witness_path(network_id, key);
        open_witness_store(network_id, key).unwrap().write_record(LaneId::CONTROL, [7; _]);
        let store = open_witness_store(network_id, key).unwrap();
        let lanes = [LaneId::CONTROL, LaneId::CUTS, LaneId(300)];
        assert_eq!(lanes.map(|lane| store.read_record(lane)[0]), [7, 0, 0]);

        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o606)).unwrap();
        assert!(open_witness_store(network_id, key).is_none());
        std::fs::remove_file(&path).unwrap();
        symlink(path.with_extension("target"), &path).unwrap();
        assert!(open_witness_store(network_id, key).is_none());
        std::fs::remove_file(&path).unwrap();
    }
}
