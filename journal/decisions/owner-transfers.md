# Replacing an owner's key

## Problem

A leaked owner key could never be replaced. The administrator could revoke it, but then nobody else could pause or bound its processes, and a
process that it controlled could never be upgraded. The owner is part of every spawn and of the process id, and children inherit it, so no log can change.

## Options

Only the last one was built. Each of the others failed on paper.

| Option | Verdict |
| --- | --- |
| Merge the old owner into the new key, and resolve the name in every look-up | The new key does not sign. Anyone could transfer a paused or limited owner to a victim, or borrow its admission. |
| A chain of successors that look-ups follow | A stranger's chain of 20,000 keys would be on the message path. |
| Move the rules for single processes to the new signer | The registry does not know a process's owner, so the administrator could not take one owner back from a thief. |
| **The name keeps its rules and meters, and the registry records its holder** | A holder's command is stored once for each owner that it holds. Pauses, quotas, flags and the auditor look up the same keys as before. Only the test for a stranger and the authorization of commands changed. |

## Consequences

- A command's work grows with the owners held, so a key receives at most 32 without the administrator. That count never falls, because a refused command must not apply later.
- An owner's own transfer admits no key. The first design passed the admission on, and a chain of transfers would then mint admitted keys, each with its own limits and rate of records.
- The controller is in the state root, so a transfer cannot change it. Passing control on first would leave the thief its rights meanwhile, and would not help after
  the administrator's transfer. Instead a replaced key keeps exactly one operation: passing control to its holder.
- Whoever has the key first can transfer it, so the administrator can move an owner again.

**A wrong answer.** After a thief's transfer, the administrator's reported `remaining: []` while the thief could still upgrade: clients listed only controllers that the new key had replaced.
They now list every controlling key but the new one. A thief's key looks like an intended third party's, so the command names `policy revoke` and does not fail.

## Usage

It shares the audit's readers, checks and partitions, but not its matching of deliveries. So `--owner` drops the state of every other process at its spawn.
A gateway does not serve it: the figures would have no proof, and one request would replay the network.
