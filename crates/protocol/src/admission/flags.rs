//! The rules for an entry's flags that only a lane's leader can check.

use crate::{Body, EntryFlags, ProcessId, Proposal, PublicKey, Registry, Result, ensure};

/// Refuses a proposal that withholds the arrival order or an upgrade's limits or check, or defers the messages
/// of a process that is not paused. `find_owner` returns the owner of a process.
///
/// A registry has no history of its pauses, so those of a proposal with another version pass. The
/// lane accepts an older version only for a short time.
pub fn check_flags(
    registry: &Registry,
    proposal: &Proposal,
    find_owner: impl Fn(ProcessId) -> Option<PublicKey>,
) -> Result<()> {
    for entry in &proposal.entries {
        ensure!(
            entry.flags.contains(EntryFlags::ARRIVAL_ORDER),
            Inadmissible,
            "the entry of message {} lacks the flag arrival_order",
            entry.message_id()
        );
        let is_upgrade = entry.message.body().is_some_and(Body::is_upgrade);
        ensure!(
            entry.flags.contains(EntryFlags::SCALED_LIMITS) == is_upgrade,
            Inadmissible,
            "exactly the entry of an upgrade has scaled limits, unlike that of message {}",
            entry.message_id()
        );
        ensure!(
            entry.flags.contains(EntryFlags::CHECKED_INTERFACE)
                == (is_upgrade && entry.message.source().is_some()),
            Inadmissible,
            "exactly the entry of a delivered upgrade has a checked interface, unlike that of message {}",
            entry.message_id()
        );
        if entry.flags.contains(EntryFlags::PAUSED)
            && proposal.header.registry_version == registry.version()
        {
            let process = entry.process();
            // Its spawn may be in this proposal, or in one that still waits for its block.
            let owner = find_owner(process);
            ensure!(
                owner.is_none() || registry.policy().is_paused(process, owner),
                Inadmissible,
                "process {process} is not paused at registry version {}",
                registry.version()
            );
        }
    }
    Ok(())
}
