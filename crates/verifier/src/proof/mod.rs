//! Proof files: assignments, dispute bundles and fraud proofs that verify from genesis alone.

mod answer;
mod bundle;
mod cascade;
mod compressed;
mod fraud;
mod logged_evidence;
mod publication;
mod refutations;
mod revocation;
mod segment;
mod start;
mod statement;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use veract_protocol::{
    self as protocol, Assignment, Genesis, Hash, MessageId, NetworkId, ProcessId, Registry,
    RegistryUpdate, Slot, encode, ensure, limits::check_limit,
};
use veract_vm::Vm;

pub use self::{
    answer::{AnswerVerdict, QueryAnswer},
    bundle::{Bundle, BundleVerdict, ExportLimits},
    cascade::{CascadeBundle, CascadeVerdict, MAX_CASCADE_BUNDLES},
    compressed::{Compressed, MAX_EXPANDED_BYTES},
    fraud::{FraudProof, FraudVerdict},
    logged_evidence::LoggedEvidence,
    publication::{
        abridge_proof, find_accused_slot, restore_proof, verify_fraud_proof,
        verify_published_proof, verify_unpublished_proof,
    },
    refutations::Refutations,
    segment::Segment,
    start::{BundleStart, TrustedState},
    statement::{ComputeStatement, Cosigned},
};
pub(crate) use self::{
    fraud::check_start,
    revocation::are_all_convicted,
    statement::{Basis, Subject, compare_results, list_checkpoint_signers},
};
use crate::{Cursor, Error, RefutedMessages, Result, Verifier};

/// The first bytes of every proof file.
pub const FILE_MAGIC: [u8; 8] = *b"VERACTPF";
pub const FILE_VERSION: u8 = 1;
/// The largest proof file: enough for 1 GiB of process memory and its log segment.
pub const MAX_FILE_BYTES: u64 = 2_000_000_000;
/// The fuel after which the offline replay of a file is abandoned, unless the caller allows more.
pub const DEFAULT_MAX_FUEL: u64 = 100_000_000_000;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Proof {
    Assignment(Box<Assignment>),
    Bundle(Box<Bundle>),
    Fraud(Box<FraudProof>),
    Cascade(Box<CascadeBundle>),
    Answer(Box<QueryAnswer>),
}

/// What follows [`FILE_MAGIC`] and [`FILE_VERSION`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProofFile {
    pub network_id: NetworkId,
    /// Leads from genesis to the registry under which `proof` verifies.
    pub registry_update: Option<RegistryUpdate>,
    pub proof: Proof,
}

/// What a valid proof file establishes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Verdict {
    Assignment { entries: Vec<AssignedEntry> },
    Bundle(BundleVerdict),
    FraudProof(FraudVerdict),
    Cascade(CascadeVerdict),
    Answer(AnswerVerdict),
}

impl Verdict {
    /// Returns the end of each log prefix on which the verdict depends. A fraud proof has none.
    pub fn list_positions(&self) -> Vec<(ProcessId, Cursor)> {
        match self {
            Self::Assignment { entries } => Vec::from_iter(entries.iter().map(
                |&AssignedEntry { process, slot, log_hash, .. }| {
                    (process, Cursor { slot, log_hash })
                },
            )),
            Self::Bundle(bundle) => vec![bundle.get_position()],
            Self::Cascade(cascade) => cascade.positions.clone(),
            &Self::Answer(AnswerVerdict { process, slot, log_hash, .. }) => {
                vec![(process, Cursor { slot, log_hash })]
            }
            Self::FraudProof(_) => Vec::new(),
        }
    }

    /// Returns the process and slot of the message that the file is about, which is a cascade's first.
    pub fn get_subject(&self) -> Option<(ProcessId, Slot)> {
        match self {
            Self::Assignment { entries } => entries.last().map(|entry| (entry.process, entry.slot)),
            Self::Bundle(bundle) => Some((bundle.process, bundle.slot)),
            Self::Cascade(CascadeVerdict { evidence, .. }) => {
                Some((evidence.entry.process(), evidence.entry.slot))
            }
            Self::Answer(answer) => Some((answer.process, answer.slot)),
            Self::FraudProof(_) => None,
        }
    }

    /// Replaces the refuted messages of a bundle or cascade, and returns those that it had.
    pub fn replace_refuted(&mut self, other: Option<RefutedMessages>) -> Option<RefutedMessages> {
        match self {
            Self::Bundle(BundleVerdict { refuted, .. })
            | Self::Cascade(CascadeVerdict { refuted, .. }) => std::mem::replace(refuted, other),
            Self::Assignment { .. } | Self::FraudProof(_) | Self::Answer(_) => None,
        }
    }
}

/// How a valid file relates to the network's current history. A [`Verdict`] is about the file's own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FileHistory {
    /// No recovery is known, and the reader is offline.
    Unchecked,
    /// Storage nodes have answered, but no majority has confirmed the file's slots. That is no verdict.
    Unconfirmed,
    Current,
    /// A recovery has followed the file, and kept its slots or the conviction of its culprits.
    Kept,
    /// A recovery or a rollback has lost a slot of the file.
    Lost,
    /// A recovery has followed the file, and nothing more is known.
    Ended,
}

impl FileHistory {
    /// Returns what a reader can tell without the network. Epochs order histories; versions do not.
    pub fn from_registries(file_registry: &Registry, reader_registry: &Registry) -> Self {
        match file_registry.recovery_epoch() < reader_registry.recovery_epoch() {
            true => Self::Ended,
            false => Self::Unchecked,
        }
    }

    /// Returns the history for a reader whom storage nodes have answered without confirming the file.
    /// A fraud proof shows its signatures, whatever has become of its slots.
    pub fn without_confirmation(self, verdict: &Verdict) -> Self {
        match (self, verdict) {
            (_, Verdict::FraudProof(_)) => self,
            (Self::Unchecked, _) => Self::Unconfirmed,
            _ => self,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct AssignedEntry {
    pub process: ProcessId,
    pub slot: Slot,
    pub message_id: MessageId,
    pub log_hash: Hash,
}

/// What the check of a proof depends on.
#[derive(Clone, Copy)]
pub(crate) struct Context<'a> {
    pub registry: &'a Registry,
    /// `registry`, or the reader's later version of it. Its convictions and revocations apply.
    pub known_registry: &'a Registry,
    pub vm: &'a Vm,
    /// No slot starts after the replay has used more fuel than this.
    pub max_fuel: u64,
    pub max_expanded_bytes: u64,
}

impl Context<'_> {
    /// Deducts `fuel_used` by one replay from the budget of those that follow.
    fn spend_fuel(&mut self, fuel_used: u64) -> Result<()> {
        check_limit("fuel used by the replay", fuel_used, self.max_fuel)
            .map_err(Error::Inconclusive)?;
        self.max_fuel -= fuel_used;
        Ok(())
    }
}

impl Proof {
    fn get_bundles_mut(&mut self) -> &mut [Bundle] {
        match self {
            Self::Bundle(bundle) => std::slice::from_mut(&mut **bundle),
            Self::Cascade(cascade) => &mut cascade.bundles,
            Self::Assignment(_) | Self::Fraud(_) | Self::Answer(_) => &mut [],
        }
    }
}

impl ProofFile {
    pub fn encode(&self) -> Vec<u8> {
        encode(&(FILE_MAGIC, FILE_VERSION, self))
    }

    /// Decodes a file of the network `network_id`, without checking its proof.
    pub fn decode(bytes: &[u8], network_id: NetworkId) -> Result<Self> {
        check_limit("proof file size in bytes", bytes.len() as u64, MAX_FILE_BYTES)?;
        let Some([version, body @ ..]) = bytes.strip_prefix(&FILE_MAGIC) else {
            return Err(protocol::Error::Malformed(
                "not a proof file: the VERACTPF header is missing".into(),
            )
            .into());
        };
        ensure!(
            *version == FILE_VERSION,
            Malformed,
            "proof file version is {version}, expected {FILE_VERSION}"
        );
        if let Some(found) = body.first_chunk().copied().map(NetworkId) {
            ensure!(
                found == network_id,
                InvalidProof,
                "the file is for network {found}, expected network {network_id}"
            );
        }
        Ok(borsh::from_slice(body).map_err(|error| {
            protocol::Error::Malformed(format!("proof file is truncated or damaged: {error}"))
        })?)
    }

    fn build_registry(&self, genesis: &Genesis) -> Result<Registry> {
        let registry = Registry::new(genesis.clone())?;
        let Some(update) = &self.registry_update else { return Ok(registry) };
        ensure!(
            update.base_version == 0,
            Malformed,
            "the file omits the first {} registry records; `veract dispute fetch` adds them",
            update.base_version
        );
        Ok(registry.apply_update(update)?)
    }
}

/// Verifies a proof file offline, so the verdict covers no later recovery: see [`FileHistory`].
/// A replay that needs more than `max_fuel` is [`crate::Error::Inconclusive`].
pub fn verify_file(genesis: &Genesis, vm: &Vm, bytes: &[u8], max_fuel: u64) -> Result<Verdict> {
    Ok(verify_file_with_registry(genesis, vm, bytes, max_fuel)?.0)
}

/// Like [`verify_file`], and also returns the file's registry, which names the nodes of the verdict,
/// and the update that leads to it.
pub fn verify_file_with_registry(
    genesis: &Genesis,
    vm: &Vm,
    bytes: &[u8],
    max_fuel: u64,
) -> Result<(Verdict, Registry, Option<RegistryUpdate>)> {
    verify_file_for_reader(&Registry::new(genesis.clone())?, vm, bytes, max_fuel)
}

/// Like [`verify_file_with_registry`], for a reader who has verified `reader_registry`. If that is
/// later than the file's, its convictions and revocations apply too.
pub fn verify_file_for_reader(
    reader_registry: &Registry,
    vm: &Vm,
    bytes: &[u8],
    max_fuel: u64,
) -> Result<(Verdict, Registry, Option<RegistryUpdate>)> {
    let file = ProofFile::decode(bytes, reader_registry.network_id())?;
    let registry = &file.build_registry(reader_registry.genesis())?;
    let known_registry =
        std::cmp::max_by_key(reader_registry, registry, |registry| registry.version());
    let context =
        Context { registry, known_registry, vm, max_fuel, max_expanded_bytes: MAX_EXPANDED_BYTES };
    let verdict = match &file.proof {
        Proof::Assignment(assignment) => verify_assignment(registry, assignment),
        Proof::Bundle(bundle) => bundle.verify(context).map(Verdict::Bundle),
        Proof::Fraud(proof) => proof.verify(context).map(Verdict::FraudProof),
        Proof::Cascade(cascade) => cascade.verify(context).map(Verdict::Cascade),
        Proof::Answer(answer) => answer.verify(context).map(Verdict::Answer),
    };
    Ok((verdict?, registry.clone(), file.registry_update))
}

fn verify_assignment(registry: &Registry, assignment: &Assignment) -> Result<Verdict> {
    assignment.verify(registry)?;
    let entries = assignment.entries().map(|entry| AssignedEntry {
        process: entry.process(),
        slot: entry.slot,
        message_id: entry.message_id(),
        log_hash: entry.log_hash(),
    });
    Ok(Verdict::Assignment { entries: entries.collect() })
}

impl Verifier<'_> {
    /// Returns the file for `proof`, with the network's current registry.
    pub fn encode_proof(&self, proof: Proof) -> Result<Vec<u8>> {
        let network_id = self.refresh_registry()?.network_id();
        let bytes =
            ProofFile { network_id, registry_update: self.get_registry_update(), proof }.encode();
        check_limit("proof file size in bytes", bytes.len() as u64, MAX_FILE_BYTES)
            .map_err(Error::Source)?;
        Ok(bytes)
    }
}
