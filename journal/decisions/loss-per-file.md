# An accepted loss of the archive is per file

## Problem

One unreadable file made a node give up every deleted segment of its lane, and rebuild them. For that time, which is hours on a long history, intact files counted as lost.
That [lost data](../bugs/emptied-node-ready-after-accepted-loss.md), and made [drains](../bugs/drain-after-accepted-loss-trusts-silence.md) wait for dead nodes.

## Options

| Question | Option | Result |
| --- | --- | --- |
| How to find the lost files | Read one block of each, as before | Rejected. The read cache, or the one data fragment with that block, can answer for a file that is lost. That was harmless while any one failure gave up all files. |
| | Make the holders read whole fragments, as a drain does | Rejected: each of `n` nodes would make all others read their whole archive. |
| | Fetch the first chunk of `k` fragments | Chosen. A pass takes one round trip per file, and all files wait out their 10 s together. At first a fragment with known damage in a later chunk answered too, and a run of real nodes then gave up nothing. |
| The other blocks of a lost segment | Leave them to the later repair | Rejected: a backup in between would omit them, and that repair never read past a lost file within a segment. |
| | Salvage them before the commit | Chosen, with the Merkle nodes for their proofs. The repair now also steps to the next file. |
| The readable blocks of a lost file | Give them up with it | Tried. With one damaged chunk per fragment, a run of real nodes had four unreadable processes after the acceptance, and two before. |
| | Salvage them too | Chosen, up to 256 MiB per acceptance, because salvaged blocks stay in memory. |
| Which files are exempt | Those that overlap a lost segment, as before | Rejected: that includes up to two intact neighbours per loss. |
| | Those whose blocks are all missing | Rejected: it is also true of an intact file whose segments were lost with a volume. |
| | A stored set of the files' roots | Chosen. Outlines and backups carry it. Heights would repeat after a restore. |

Losses that an earlier release accepted, and losses of segments that were not deleted, name no file. There a node is ready once the fragment's repair has failed,
and a drain still counts a node that is down as a holder.

## Limits

- A node that began from a base has no boundary nodes of the skipped segments. If a lost file completes a peak that is not among its last 65,536 block hashes,
  it also gives up the deleted segments that follow that peak, because a backup could not rebuild them. It repairs those from the archive.
- Damage behind a fragment's first chunk counts only once a read or the scrub has found it. `accept-data-loss` must then be repeated.
- A block next to the lost ones has no proof if that needs a node within them which the lane has not kept.
