//! Stores the data lanes' old blocks as Reed-Solomon fragments. See docs/archive.md.
//!
//! The log of cuts orders the archive's records without reading them. Each storage node derives the
//! same [`Catalog`] from them, and runs an [`ArchiveMachine`] that keeps its own fragments complete.

mod archive;
mod catalog;
mod catalog_follower;
mod coding;
mod coordinator;
mod deletion;
mod download;
mod drain_check;
mod drain_request;
mod error;
mod fetcher;
mod file_reader;
mod fragment_query;
mod fragments;
mod holder;
mod inventory;
mod local_copies;
mod loss_check;
mod machine;
mod message;
mod options;
mod peers;
mod placement;
mod read_cache;
mod record;
mod refill;
mod refill_marker;
mod round;
mod scrub;
mod sealer;
mod segment_repair;
mod server;
mod status;
mod task;
mod verifier;
mod version;
mod waiters;

pub use archive::Archive;
pub use catalog::{Catalog, CompleteVersion};
pub use coding::{EncodedFile, Fragment, decode_data};
pub use drain_request::DrainRequest;
pub use error::{ArchiveError, Result};
pub use fragments::{FragmentId, FragmentStore};
pub use machine::{ArchiveMachine, Output};
pub use message::Message;
pub use options::ArchiveOptions;
pub use placement::{Holders, get_failure_tolerance};
pub use read_cache::ReadLease;
pub use record::{ArchiveClaim, ArchiveRecord, CompletionProof, StartedVersion};
pub use round::ReplicaView;
pub use status::ArchiveStatus;
pub use task::Completion;
pub use version::{FileId, Layout, Version};
pub use waiters::{Ticket, Waiters};
