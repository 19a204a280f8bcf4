//! The rules for an entry's flags that only a lane's leader can check.

use std::collections::BTreeMap;

use crate::{EntryFlags, ProcessId, Proposal, PublicKey, Registry, Result, ensure};

/// Refuses a proposal that withholds the VM's current rules, or whose flag `paused` contradicts the
/// registry. `find_owner` returns the owner of a process.
///
/// A proposal with an older version may have that flag without a pause, and may lack it for a pause that
/// began after its version. The lane accepts such a version only for a short time.
pub fn check_flags(
    registry: &Registry,
    proposal: &Proposal,
    find_owner: impl Fn(ProcessId) -> Result<Option<PublicKey>>,
) -> Result<()> {
    let (policy, version) = (registry.policy(), proposal.header.registry_version);
    let mut new_owners = BTreeMap::new();
    for entry in &proposal.entries {
        ensure!(
            entry.flags.contains(EntryFlags::VERSION_6),
            Inadmissible,
            "the entry of message {} lacks the flag version_6",
            entry.message_id()
        );
        ensure!(
            entry.flags == entry.flags.with_message_marks(&entry.message),
            Inadmissible,
            "the entry of upgrade {} lacks the mark checked_export",
            entry.message_id()
        );
        let (process, is_paused) = (entry.process(), entry.flags.contains(EntryFlags::PAUSED));
        if policy.has_restrictions() {
            if let Some(spawn) = entry.message.spawn() {
                // Without its module, a spawn gives the process no owner.
                if !entry.flags.is_module_missing() {
                    new_owners.insert(process, spawn.owner);
                }
            } else if !is_paused {
                let owner = find_owner(process)?.or_else(|| new_owners.get(&process).copied());
                ensure!(
                    !policy.is_paused_since(process, owner, version),
                    Inadmissible,
                    "process {process} is paused at registry version {version}, but the entry of \
                     message {} lacks the flag paused",
                    entry.message_id()
                );
            }
        }
        if is_paused && version == registry.version() {
            // Its spawn may be in this proposal, or in one that still waits for its block.
            let owner = find_owner(process)?;
            ensure!(
                owner.is_none() || policy.is_paused(process, owner),
                Inadmissible,
                "process {process} is not paused at registry version {}",
                registry.version()
            );
        }
    }
    Ok(())
}
