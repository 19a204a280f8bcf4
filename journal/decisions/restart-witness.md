# A witness in memory for the restart gate

This attempt failed. Commit `21753b0b` has it, and it was removed because it [bound slots twice](#why-it-was-removed) where the gate waits.

## Problem

The restart gate trusts no disk after a restart. With two of five storage nodes lost, a restart of a third stopped the network, and so did a restart during some membership changes.
[No gate can do better](../bugs/restart-beside-lost-members.md) from the disks and the messages alone, because an old disk has the same bytes as an intact one. That proof assumes that a restart clears all memory. Most restarts clear only the process's.

## Options

Only the last one was built.

| Option | Why not |
| --- | --- |
| Trust the positions beside the key | They lag by a second, and return with a snapshot of the host. |
| Trust a disk whose inodes and change times are the same | A rollback of the volume keeps both. |
| Take the workers' certificates as proof that nothing was lost | Workers are untrusted, and save them late. |
| A stopping node tells its peers its last position | It covers SIGTERM, and no crash. |
| Three survivors agree to count the other two in no quorum | If a partition then changes sides, a connected majority cannot elect. |
| List an added node's set only once it has started | A rolled-back disk also lacks that second record, so a poll would have to assume it. |
| Keep the last durable state in shared memory | Built and removed |

## The rule

After each fsync, and before any vote that waited for it, a replica that is past its gate writes a **witness** of 64 bytes to a tmpfs: its incarnation, term, last block and the sum of the incarnations that it knows.
No snapshot or backup of a disk contains it, and a reboot clears it. A process whose disk covers the witness has forgotten nothing, so it is as safe as a paused one, and **resumes** with the answers of a majority that has forgotten nothing either.
In every other case the gate is unchanged.

The witness is outdated if the key has run on another host since. So the resumed incarnation keeps its number, and raises only its nonce by one. Any other start then supersedes it, and the first answer from a member that knows of it ends the resumption.

## Checks

| Check | Result |
| --- | --- |
| Model, three members, two restarts with an empty, intact, witnessed or former host's disk | Safe. With a new incarnation number it loses a block. |
| Model, five members, one witnessed restart | Safe |
| Seeded faults of `veract-replication`, with kills, reboots and rollbacks under a kept witness | Seeds 0 to 35 pass. |
| Real nodes: two of five dead, and a third killed and started | Messages settled again in three runs of three. |
| The simulator | Half of its random layouts had witnesses, and none broke a promise in the part of the suite that ran. |

I expected the model to lose a block if a resumed member counted any answer. It does not on the schedule that I had in mind, because the voters of the next election still retract the superseded incarnation.

## Why it was removed

| Found by | Schedule, with one old disk of three | Wrong assumption |
| --- | --- | --- |
| A model reviewer, by reading | A's process is stopped, and its virtual machine gets a snapshot with memory. A resumes with C alone, and they confirm a slot. C stops, and A returns to the snapshot. It resumes under the same incarnation with B, which saw nothing, and the slot is bound again. | That memory never goes back. I had written that into the promises, which weakened them. |
| An independent model tester, on real nodes, in four runs of four | Two nodes are restored from a backup, and the third's key joins them on an empty disk of another host. After further slots, that key starts on its former host beside the lagging node. Both resume, and a slot is bound again. | That every later start supersedes the witness. A restore makes the peers forget incarnations, so the later one had a lower number. |

The model had neither a second use of one witness nor restores. The second schedule could be closed by comparing epochs. The first cannot: any record on the host returns with the host, and the one member that knows is the silent one.
Only a counter in hardware or in an outside service would not return.
