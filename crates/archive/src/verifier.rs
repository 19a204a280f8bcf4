//! Reconstructs an open version from its holders' disks, checks its blocks, and signs that.

use std::cmp::Reverse;

use veract_protocol::NodeId;

use crate::{
    archive::Archive,
    download::{Download, Downloads, Purpose},
    error::Result,
    file_reader::FileReader,
    message::Body,
    peers::Peers,
    record::{ArchiveClaim, StartedVersion},
    round::Round,
    task::TaskResult,
    version::{FileId, Version},
};

/// A node verifies one version at a time.
#[derive(Default)]
pub struct Verifier {
    /// The version that is being verified, and the coordinator that has asked.
    active: Option<(StartedVersion, NodeId)>,
    last_verified: Option<StartedVersion>,
}

fn send_signature(round: &mut Round, coordinator: NodeId, started: &StartedVersion) {
    let (id, claim) = (started.version.id(), ArchiveClaim::Verified);
    let signature = round.archive.identity.sign(started.compute_digest(claim));
    round.send(coordinator, &Body::Signed { id, claim, signature });
}

impl Verifier {
    pub fn handle_request(
        &mut self,
        round: &mut Round,
        (peers, downloads): (&Peers, &mut Downloads),
        from: NodeId,
        id: FileId,
        holders: &[NodeId],
    ) {
        let open = round.catalog.open_versions.get(&id).cloned();
        let Some(started) = open.filter(|_| round.replica.leader == Some(from)) else { return };
        if self.last_verified.as_ref() == Some(&started) {
            send_signature(round, from, &started);
        } else if self.active.is_none() {
            let (version, chunks) = (started.version.clone(), 0..started.version.chunk_count());
            let mut download =
                Download::new(round, peers, Purpose::Verification, version, chunks, None);
            download.sources_mut().retain(|(node, _)| holders.contains(node));
            // Parity comes first, so that the decoder is tested on the bytes that it will need.
            download.sources_mut().make_contiguous().sort_by_key(|(_, index)| Reverse(*index));
            downloads.start(download);
            self.active = Some((started, from));
        }
    }

    pub fn finish_download(&mut self, round: &mut Round, download: Download) {
        if !download.has_succeeded() {
            self.active = None;
            return;
        }
        let (mut reconstructed, mut reader) = (None, FileReader::default());
        let verify_file = move |archive: &Archive| {
            let reconstruct =
                || download.reconstruct_file().map(|encoded| encoded.get_file(&download.version));
            let (bytes, file) =
                (reconstructed.get_or_insert_with(reconstruct).clone()?, download.version.file);
            let result =
                archive.store.open_lane(file.lane).verify_archive_file(&file, bytes.clone());
            result.or_else(|error| {
                let expected = reader.read_after_loss(archive, &file, error.clone())?;
                (bytes == expected).then_some(()).ok_or(error.into())
            })
        };
        round.spawn_resumable(verify_file, TaskResult::Verified);
    }

    pub fn finish_task(&mut self, round: &mut Round, result: Result<()>) {
        let (started, coordinator) = self.active.take().expect("a request has started the task");
        if let Err(error) = result {
            let Version { file, sealer, .. } = started.version;
            tracing::warn!(?file, %sealer, %error, "a version of the archive cannot be verified");
            return round.count("archive_failed_verifications", 1);
        }
        send_signature(round, coordinator, &started);
        self.last_verified = Some(started);
    }
}
