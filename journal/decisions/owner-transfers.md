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

## Acceptance and recovery

**A wrong guess.** Separate names were meant to make the new key's signature unnecessary. But the administrator's `admit` and `resume` of a holder apply to all that it holds, and its 32 places can be filled, so
[a stranger gained from attaching itself](../bugs/stranger-attaches-to-another-key.md). These options were compared on paper.

| Option | Verdict |
| --- | --- |
| Stop expanding the administrator's commands | Stored commands would change their effect, and `revoke` of a thief would miss what it holds. |
| An offer, and a later command that accepts it | Between the two, a leaked key either keeps its rights or nobody has them. |
| A signature that only the leader checks | It needs no new record, but the recovery below does anyway, and the registry would hold no evidence of the acceptance. |
| **A stored signature of the new key** | It covers the number of earlier transfers of that owner, so it is valid once. The command's sequence would do too, but each concurrent command would then need another signature of the new key. |

The administrator's transfer [left a thief the owners of earlier rotations](../bugs/thief-keeps-earlier-owners.md).

| Option | Verdict |
| --- | --- |
| The client sends one command for each owner | It is not atomic, and a program that signs the action itself would keep the bug. |
| Take all that the thief holds | That includes the owners of its other victims. |
| Take all that the stolen key has ever held | That includes an owner that it had sold long before. |
| **Take what the key held when it was replaced, and name the rest** | An owner that the stolen key gave away separately may be sold or stolen. Only the administrator knows which, so the command lists it with the remedy. |

## Usage

It shares the audit's readers, checks and partitions, but not its matching of deliveries. So `--owner` drops the state of every other process at its spawn.
A gateway does not serve it: the figures would have no proof, and one request would replay the network.
