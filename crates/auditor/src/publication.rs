//! From a suspect to a conviction.

use std::path::PathBuf;
use std::time::Duration;

use veract_client::{Client, ErrorKind};
use veract_config::{create_directory_durably, write_file_durably};
use veract_verifier::{FraudVerdict, Refutation, Resolution, Suspect, Verifier};

use crate::service::{Event, Service};

/// A proof has up to 24 MiB, and storage replays it before it answers.
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(60);

impl Service<'_> {
    /// Builds, saves and submits the proofs against `suspect`.
    pub fn settle_suspect(
        &self,
        client: &Client,
        verifier: &Verifier,
        suspect: &Suspect,
    ) -> Resolution {
        let mut outcomes = verifier.investigate_suspect(suspect);
        // The conviction of a checkpoint's signer voids a proof that trusts it.
        outcomes.sort_by_key(|outcome| {
            outcome.as_ref().map(|proof| proof.verdict.trusted_checkpoint.is_none()).ok()
        });
        let resolutions = outcomes.into_iter().map(|outcome| match outcome {
            Ok(refutation) => self.publish_proof(client, refutation),
            Err(error) => {
                let resolution = Resolution::from(&error);
                self.warn(match resolution {
                    Resolution::Postponed => {
                        format!("cannot check {suspect} yet: {error}; retrying")
                    }
                    _ => format!("no proof against {suspect}: {error}"),
                });
                resolution
            }
        });
        resolutions.max().unwrap_or(Resolution::Settled)
    }

    fn publish_proof(
        &self,
        client: &Client,
        Refutation { verdict, file }: Refutation,
    ) -> Resolution {
        let path = self.save_proof(&verdict, &file);
        let path =
            path.inspect_err(|error| self.warn(format_args!("cannot save a proof: {error}"))).ok();
        let submission =
            self.runtime.block_on(client.with_timeout(SUBMISSION_TIMEOUT).submit_fraud_proof(file));
        let is_refused =
            submission.as_ref().is_err_and(|error| error.kind() != ErrorKind::Unavailable);
        let path = path
            .map(|path| if is_refused { self.keep_first_refused(&verdict, path) } else { path });
        let receipt = submission.as_ref().ok().copied();
        (self.on_event)(Event::Fraud {
            registry: &client.registry(),
            verdict: &verdict,
            path: path.as_deref(),
            receipt,
        });
        match submission {
            Ok(_) => {
                self.shared.status.lock().submitted_proof_count += 1;
                Resolution::Settled
            }
            Err(error) if error.kind() == ErrorKind::Unavailable => {
                self.warn(format_args!("cannot submit the proof: {error}; retrying"));
                Resolution::Postponed
            }
            Err(error) => {
                self.warn(format_args!(
                    "the network refused the proof: {error}; the administrator can apply it with \
                     `veract dispute submit FILE --as-administrator`"
                ));
                Resolution::Unpublished
            }
        }
    }

    /// Returns the file of the first refused proof with the process and culprits of `verdict`, and removes
    /// `path` if that is another. One suffices to convict them, and colluders could fill the disk with more.
    fn keep_first_refused(&self, verdict: &FraudVerdict, path: PathBuf) -> PathBuf {
        let mut refused_proofs = self.refused_proofs.lock();
        let key = (verdict.process, verdict.culprits.clone());
        let first = refused_proofs.entry(key).or_insert(path.clone());
        if verdict.revokes_checkpoint || !first.exists() {
            *first = path;
        } else if *first != path {
            _ = std::fs::remove_file(path);
        }
        first.clone()
    }

    /// A further attempt replaces the file.
    fn save_proof(&self, verdict: &FraudVerdict, file: &[u8]) -> std::io::Result<PathBuf> {
        let FraudVerdict { process, slot, culprits, .. } = verdict;
        let culprits = Vec::from_iter(culprits.iter().map(ToString::to_string)).join("-");
        let subject = if verdict.revokes_checkpoint { "checkpoint" } else { "slot" };
        let directory = &self.options.proof_directory;
        let path = directory.join(format!("{process}-{subject}-{slot}-units-{culprits}.proof"));
        let partial_path = path.with_extension(format!("{:x}.partial", rand::random::<u32>()));
        create_directory_durably(directory)?;
        let outcome = write_file_durably(&partial_path, file)
            .and_then(|()| std::fs::rename(&partial_path, &path))
            .and_then(|()| std::fs::File::open(directory)?.sync_all());
        outcome.map(|()| path).inspect_err(|_| _ = std::fs::remove_file(partial_path))
    }
}
