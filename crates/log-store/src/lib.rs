//! A storage node's disk engine. See docs/storage.md.
//!
//! Blocks of all lanes go to one write-ahead log and stay in memory until maintenance seals them
//! into compressed, indexed segments. The crate starts no threads and reads no clock: callers run
//! its blocking calls on their own workers.

mod archive_disk;
mod archive_reader;
mod archived_backup;
mod backup;
mod cache;
mod checksum;
mod compression;
mod disk;
mod error;
mod files;
mod health;
mod image;
mod index;
mod lane;
mod objects;
mod options;
mod pacing;
mod recovery;
mod removed_files;
mod rows;
mod segment;
mod store;
mod wal;

pub use archive_disk::ArchiveDisk;
pub use archive_reader::{ArchiveFile, ArchiveReader, ArchivedBytes};
pub use archived_backup::FetchBlocks;
pub use backup::{CopySummary, copy_lanes, copy_store, copy_store_with_optional_lanes};
pub use compression::Compression;
pub use disk::{
    DirectoryDisk, Disk, DiskFile, DiskSnapshot, MemoryDisk, Placement, ReadOnlyDisk, VolumeStatus,
    WriteTimes,
};
pub use error::{IoErrorClass, Result, StoreError};
pub use files::Format;
pub use health::StoreHealth;
pub use image::StoreImage;
pub use lane::{
    ArchiveLoss, HeightSet, LaneLog, LaneOutline, LogBase, NodePosition, RowFileReceiver,
    RowFileWriter, SkippedBlocks, StoredSnapshot,
};
pub use objects::{CollectionSummary, ObjectRepository, ObjectSet, OfflineObjects};
pub use options::{OpenFileLimits, StoreOptions};
pub use recovery::DAMAGE_MARKER_NAME;
pub use rows::RowFiles;
pub use store::{RESTORE_MARKER_NAME, Store, StoreStatistics};
