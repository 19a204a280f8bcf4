//! Builds and encodes a file at the coordinator's request, and serves all its fragments from memory
//! while the version is open. A node seals one file at a time.

use std::{ops::Range, sync::Arc};

use veract_protocol::NodeId;
use veract_state_machine::Instant;

use crate::{
    archive::Archive,
    coding::{EncodedFile, ProvenChunks},
    error::{ArchiveError, Result},
    file_reader::FileReader,
    fragments::FragmentId,
    message::{Body, SealRequest},
    round::{Round, STEP_TIMEOUT},
    task::TaskResult,
    version::{FileId, Version},
};

struct SealedVersion {
    version: Version,
    encoded: Arc<EncodedFile>,
    /// It is dropped at this time, unless it is open.
    expires_at: Instant,
}

#[derive(Default)]
pub struct Sealer {
    /// The coordinator whose request is being executed, and its file.
    requester: Option<(NodeId, FileId)>,
    sealed: Option<SealedVersion>,
}

/// Blocking.
fn seal_file(
    archive: &Archive,
    request: SealRequest,
    reader: &mut FileReader,
) -> Result<(Version, Arc<EncodedFile>)> {
    let SealRequest { number, file, layout } = request;
    let bytes = archive.store.open_lane(file.lane).build_archive_file(&file);
    let bytes = bytes.or_else(|error| reader.read_after_loss(archive, &file, error))?;
    if !layout.is_valid_for(bytes.len()) {
        return Err(ArchiveError::InvalidLayout { layout, file_bytes: bytes.len() });
    }
    let (file_bytes, encoded) = (bytes.len() as u32, EncodedFile::new(&layout, bytes));
    let (fragments_root, sealer) = (encoded.root(), archive.identity.node_id);
    Ok((Version { number, file, file_bytes, layout, fragments_root, sealer }, encoded.into()))
}

impl Sealer {
    pub fn handle_request(&mut self, round: &mut Round, from: NodeId, request: SealRequest) {
        if round.replica.leader != Some(from)
            || request.file.lane.0 >= round.registry.parameters().lane_count
        {
            return;
        }
        if let Some(sealed) = self.sealed.as_mut().filter(|sealed| request.matches(&sealed.version))
        {
            sealed.expires_at = round.now + STEP_TIMEOUT;
            round.send(from, &Body::Sealed(sealed.version.clone()));
        } else if self.requester.is_none() {
            (self.requester, self.sealed) = (Some((from, request.id())), None);
            let mut reader = FileReader::default();
            round.spawn_resumable(
                move |archive| seal_file(archive, request, &mut reader),
                TaskResult::Sealed,
            );
        }
    }

    pub fn finish_task(&mut self, round: &mut Round, result: Result<(Version, Arc<EncodedFile>)>) {
        let (requester, id) = self.requester.take().expect("a request has started the task");
        match result {
            Ok((version, encoded)) => {
                round.count("archive_sealed_files", 1);
                round.send(requester, &Body::Sealed(version.clone()));
                let expires_at = round.now + STEP_TIMEOUT;
                self.sealed = Some(SealedVersion { version, encoded, expires_at });
            }
            Err(error) => {
                tracing::warn!(%error, "a file of the archive cannot be sealed");
                round.send(requester, &Body::SealFailed(id));
            }
        }
    }

    pub fn read_chunks(&self, fragment: FragmentId, chunks: Range<u32>) -> Option<ProvenChunks> {
        let SealedVersion { version, encoded, .. } = self.sealed.as_ref()?;
        let is_match = FragmentId::new(version, fragment.index) == fragment;
        is_match.then(|| encoded.get_fragment(fragment.index)?.prove_chunks(version, chunks))?
    }

    pub fn drop_expired_version(&mut self, round: &Round) {
        let Some(sealed) = &mut self.sealed else { return };
        let open = round.catalog.open_versions.get(&sealed.version.id());
        if open.is_some_and(|open| open.version == sealed.version) {
            sealed.expires_at = round.now + STEP_TIMEOUT;
        }
        self.sealed.take_if(|sealed| round.now >= sealed.expires_at);
    }
}
