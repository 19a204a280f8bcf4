//! Certified runs of one process's log.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Assignment, Block, Entry, Error, Evidence, HashedEntry, NodeId, NodeRole, ProcessId, Proposal,
    ProposalHeader, Registry, Result, Signature, SignatureBatch, Slot,
    admission::check_authorization, compute_initial_log_hash, ensure, merkle::Pruned,
    proposal::collect_log_hashes,
};

/// The signatures behind the entries that one proposal added to one process.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Provenance {
    pub header: ProposalHeader,
    pub signature: Signature,
    /// The positions of those entries in the proposal.
    pub positions: Pruned<()>,
    /// Items index those entries, from 0.
    pub evidence: Vec<Evidence>,
}

impl Provenance {
    /// Covers the entries of the admitted `proposal` at the ascending `indexes`.
    pub fn new(proposal: &Proposal, indexes: &[u16]) -> Self {
        let get_leaf = |index: &u16| proposal.entries[usize::from(*index)].message_id().into();
        let renumber = |index: &u16| indexes.binary_search(index).ok().map(|offset| offset as u16);
        let evidence = proposal.evidence.iter();
        Self {
            header: proposal.header,
            signature: proposal.signature,
            positions: proposal
                .build_tree()
                .prune(indexes.iter().map(|index| (*index, ())).collect()),
            evidence: evidence
                .filter_map(|evidence| evidence.filter_map(get_leaf, renumber))
                .collect(),
        }
    }

    fn queue_signatures(
        &self,
        registry: &Registry,
        entries: &[HashedEntry],
        batch: &mut SignatureBatch,
    ) -> Result<()> {
        let root = self.positions.compute_root(&collect_log_hashes(entries))?;
        let digest = self.header.compute_digest(self.positions.leaf_count.into(), root);
        batch.push(
            registry.get_key(self.header.scheduler, NodeRole::Scheduler)?,
            digest,
            self.signature,
        );
        check_authorization(registry, self.header.registry_version, entries, &self.evidence, batch)
    }
}

/// Consecutive entries of one process.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogPage {
    pub entries: Vec<Entry>,
    /// The assignment of the last entry. The hash chain extends it to the earlier ones.
    pub anchor: Option<Assignment>,
    /// If requested, covers `entries` in order.
    pub provenance: Vec<Provenance>,
    /// The responder's last certified slot. It may be stale, and the page does not prove it.
    pub last_slot: Slot,
}

impl LogPage {
    pub fn new(last_slot: Slot) -> Self {
        Self { entries: Vec::new(), anchor: None, provenance: Vec::new(), last_slot }
    }

    /// Appends the entries of `block` that belong to `process` and `slots`, with their provenance.
    pub fn append_block(
        &mut self,
        block: &Block,
        process: ProcessId,
        slots: &RangeInclusive<Slot>,
    ) {
        for (_, proposal) in block.proposals() {
            let mut indexes = Vec::new();
            for (index, entry) in (0..=u16::MAX).zip(&proposal.entries) {
                if entry.process() == process && slots.contains(&entry.slot) {
                    indexes.push(index);
                    self.entries.push(Entry::clone(entry));
                }
            }
            if !indexes.is_empty() {
                self.provenance.push(Provenance::new(proposal, &indexes));
            }
        }
    }

    /// Returns the units that have attested each entry, in ascending order, according to `provenance`.
    pub fn list_attesters(&self) -> Vec<Vec<NodeId>> {
        let mut attesters = Vec::new();
        for run in &self.provenance {
            let mut run_attesters = vec![Vec::new(); run.positions.items.len()];
            for evidence in &run.evidence {
                for index in evidence.batch.values() {
                    let signers = run_attesters.get_mut(usize::from(*index));
                    signers.into_iter().for_each(|signers| signers.push(evidence.signer));
                }
            }
            attesters.append(&mut run_attesters);
        }
        attesters.iter_mut().for_each(|signers| signers.sort_unstable());
        attesters
    }

    /// Returns the entries after checking that they are the certified log of `process` from
    /// `first_slot` on. `check_provenance` also checks every scheduler, client and committee signature.
    pub fn verify(
        self,
        registry: &Registry,
        process: ProcessId,
        first_slot: Slot,
        check_provenance: bool,
    ) -> Result<Vec<HashedEntry>> {
        let entries: Vec<_> = self.entries.into_iter().map(HashedEntry::new).collect();
        let Some(last) = entries.last() else { return Ok(entries) };
        check_chain(registry, process, first_slot, &entries)?;
        let anchor = self.anchor.filter(|anchor| anchor.entries().any(|entry| entry == last));
        let missing_anchor =
            || Error::InvalidProof(format!("slot {} differs from its assignment", last.slot));
        anchor.ok_or_else(missing_anchor)?.verify(registry)?;
        ensure!(
            self.last_slot >= last.slot,
            InvalidProof,
            "last_slot {} precedes slot {}",
            self.last_slot,
            last.slot
        );
        if check_provenance {
            verify_provenance(registry, &entries, &self.provenance)?;
        }
        Ok(entries)
    }
}

/// Checks that `entries` lead from `first_slot` to `log_hash`, which the caller knows to be certified.
pub fn verify_entries(
    registry: &Registry,
    process: ProcessId,
    first_slot: Slot,
    entries: Vec<Entry>,
    log_hash: crate::Hash,
) -> Result<Vec<HashedEntry>> {
    let entries: Vec<_> = entries.into_iter().map(HashedEntry::new).collect();
    check_chain(registry, process, first_slot, &entries)?;
    ensure!(
        entries.last().map(HashedEntry::log_hash) == Some(log_hash),
        InvalidProof,
        "entries of process {process} do not end at log hash {log_hash}"
    );
    Ok(entries)
}

fn check_chain(
    registry: &Registry,
    process: ProcessId,
    first_slot: Slot,
    entries: &[HashedEntry],
) -> Result<()> {
    let mut previous =
        (first_slot == 1).then(|| compute_initial_log_hash(registry.network_id(), process));
    for (offset, entry) in (0..).zip(entries) {
        let slot = first_slot.saturating_add(offset);
        ensure!(
            entry.process() == process,
            InvalidProof,
            "slot {slot} is for process {}",
            entry.process()
        );
        ensure!(
            entry.slot == slot,
            InvalidProof,
            "found slot {}, expected slot {slot}",
            entry.slot
        );
        ensure!(
            previous.is_none_or(|hash| hash == entry.previous),
            InvalidProof,
            "hash chain of process {process} breaks before slot {slot}"
        );
        previous = Some(entry.log_hash());
    }
    Ok(())
}

fn verify_provenance(
    registry: &Registry,
    mut entries: &[HashedEntry],
    provenance: &[Provenance],
) -> Result<()> {
    let covered_count: usize = provenance.iter().map(|run| run.positions.items.len()).sum();
    ensure!(
        covered_count == entries.len(),
        InvalidProof,
        "signatures cover {covered_count} of {} entries",
        entries.len()
    );
    let mut batch = SignatureBatch::new(registry.network_id());
    for run in provenance {
        let (covered, remaining) = entries.split_at(run.positions.items.len());
        run.queue_signatures(registry, covered, &mut batch)?;
        entries = remaining;
    }
    batch.verify()
}
