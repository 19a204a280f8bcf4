# A model of the archive

## Problem

The archive replaces the full copies of old blocks by Reed-Solomon fragments, so it is the first part of storage that deletes certified data.
A draft of its rules had been checked for one replica set and a final log. Its rules for membership changes, old disks and recoveries were only argued.
`crates/models/src/archive` checks all of them together, for one file. It shares only `get_rollback_tolerance` with the product.

## The rules that it checks

With `n` members, `f` is `floor(n/2)`, and `s` is the restart gate's tolerance. Any `k` fragments of one **version** reconstruct the file. The full
copies count as a complete version with `k = 1`. Every count below is of distinct fragment indexes. **Bold** marks what the draft lacked.

| Rule | Statement |
| --- | --- |
| Start | A proposer seals certified blocks into a file. `ArchiveStart`, in the log of cuts, names the file hash, `k` and the fragments' Merkle root. After a timeout the next version starts, with `k = max(1, signers of the last one − f)`. **If no node can produce the file, that version seals the blocks again, under a new hash.** |
| Signature | A member signs once its fragment is checked against that root and durable, **and the `ArchiveStart` is certified. The signature names the root and the epoch.** |
| Verification | A second node decodes the parity fragments, and reproduces the roots. |
| Completion | `ArchiveComplete` names the latest version, and needs that verification and `k + f` signers. **Both the signers and `f` are those of the replica set at that record.** |
| Deletion | A node deletes only the versions that its certified log names before the complete one, and only if that one is redundant: the certified and the latest replica set each have `k + f` holders. **A holder is a member that reports this version's fragment now, to this process, in this epoch.** |
| Readiness | A node is archive-ready once it has its fragment of the complete version and of a later started one, by a log at least as long as its restart gate requires. |
| Recovery | A fragment is named by its Merkle root, and outlives an abandoned log. Any version may reconstruct the file. |
| Addition | An added node takes an unused fragment index, or inherits one. It is not ready until it has its fragment. |
| Removal | The control lane refuses to remove a key, of a dead node too, unless `k + s` other members hold the complete version. **It counts by a log that has the last change of the replica set, and refuses while that set has a removed node. A drain is never refused, and a drained node keeps and serves its fragments.** |

A report may be a position, such as "ready up to record `p`". It then counts for a version only if `p` is at or after its `ArchiveStart`, and the
receiver's own log reaches `p` with no later version complete.

## What they guarantee

| Property | Condition |
| --- | --- |
| After a deletion, the erasure of any `f` disks of either replica set leaves the file decodable. | None: any number of disks may have been lost, rolled back or restored before. A disk that fails after its report counts among the `f`. |
| The file is always decodable. | At most `f` nodes at once have lost or rolled back their disk, or were added, and are not archive-ready again. That includes drained nodes. While two members share an index, they count as one member in `f`. |
| The same, after a removal | At most `s` such nodes, until the complete version is redundant again |
| The same, after a recovery | No further disk fails until then. The recovery itself loses nothing. |
| Once faults end, a version becomes complete and redundant, older data is deleted, drained nodes are removed, and every member with free space is ready. | Some version is still decodable. |

## Counterexamples to the draft

| Draft | Execution | Result |
| --- | --- | --- |
| It did not say who a holder is. The obvious reading is the signers in the record. | Two of three nodes sign, and one of them loses its disk. The record is certified, and an hour later the third deletes its full copy. | One more disk loses the file. After a second loss, or a restore of a backup, the deletion itself does. |
| Or the ready members | A lagging node is ready by a log that lacks the version. | The deletion leaves fewer than `k + f` fragments. |
| A node may sign an uncertified `ArchiveStart`. | It signs, loses its disk, and passes its gate before the certificate. It is ready without the fragment, and its signature completes the version. | Loss within the tolerance, in 18 steps |
| The signers are of the set that `ArchiveStart` names. | A signer is drained and removed. Completion then moves all repair to a version with too few holders, and the older one decays. | Loss in 14 steps, with six members |
| A removal needs only `k + s` holders. | Two removals pass by the full copies. The removed nodes' signatures then complete a version. | Loss in 11 steps, with five members |
| The same | The control lane counts by a log from before the last completion, twice. | Loss in 15 steps, with seven members |
| Every version is of one file, which is never rebuilt from blocks. | The proposer loses its disk while fewer than `k` fragments exist. | No version completes, and no emptied node becomes ready again. |
| An added node inherits the index of the node that it replaces. | Both are members until the removal, and are counted as two holders. | The deletion leaves a file that `f` erasures lose. |

Two more are argued and not modelled:

- Re-encoding "when `k` could double" must count holders. A node with a full disk is reachable, so each larger `k` would time out, fall back, and start again.
- A fragment of an abandoned log serves a read only if its lane root equals that of the current log at its height.

## Other removed rules

Each is a test, and so is each row above.

| Removed rule | Result |
| --- | --- |
| The fragment is durable before its signature; the verification; `k + f` signers instead of a majority | Loss |
| Only the latest version completes | Loss, with three versions |
| Deletion waits for `ArchiveComplete`; it spares the versions that the node's log does not name | Loss |
| Redundancy in the certified set | A deletion leaves a file that `f` erasures lose. |
| Readiness; its started version; its wait for the gate | Loss |
| Fragments outlive their log; they are named by root, since version numbers repeat | Loss after a recovery |
| Any version may reconstruct the file | No progress after a recovery |
| The check of a removal | Loss |
| The next `k` follows the signers | No progress beside a full disk |

## Wrong guesses

- The draft lets a node delete only once its own fragment is durable. With current reports that adds nothing, and it keeps a full disk full. The model omits the rule, which covers both choices.
- `archive_delay` is no part of safety: the model deletes at once.
- I expected current reports to make the threshold of `ArchiveComplete` unnecessary. They do not, because that record ends the repair of the older version whether or not anyone deletes it.
- I expected five members to show each rule of removals. Two need a tolerance of two disks after the change, so their tests have seven.

## Not modelled

- Several files, their heights, sites, the spare `floor(n/50)` in `k`, and accepted losses.
- Elections. The log is one list, of which each node sees any prefix. A recovery keeps today's members, and no node goes on acting on the abandoned log.
- The delay between reports and the deletion or removal that counts them, and a deleting node's own lag in the replica sets. The guarantee is for the sets that it knows.
- The order of writes on one disk, such as the record before the deletion. Damage that nobody has detected is a lost disk that never becomes ready.
- A tier of two. There one removal beside a completion can leave exactly `k` holders.
- Progress is checked on one fair schedule from every state, whose timeouts expire only when nothing else can happen.

## Bounds

All are safe. Disks fail any number of times, and each version has any `k` from 1 to `n − f`. Times are of `check_archive` with four threads on a busy machine.

| Members | Versions | Additions | Departures | Disk states | Options | States | Run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 2 | 0 | 0 | 1 | `resealing miscoding full-disk progress` | 68,928 | Test |
| 3 | 2 | 0 | 0 | 3 | `excess progress` | 208,886 | Test |
| 3 | 2 | 0 | 0 | 3 | `recovery progress` | 29,929 | Test |
| 3 | 2 | 0 | 0 | 1 | `discards` | 116,933 | Test |
| 3 | 1 | 1 | 1 | 1 | `progress` | 130,957 | Test |
| 5 | 1 | 0 | 2 | 1 | `progress` | 156,538 | Test |
| 7 | 1 | 0 | 2 | 1 | `progress` | 2,589,249 | 13 s |
| 3 | 3 | 0 | 0 | 3 | `resealing miscoding full-disk progress` | 5,062,534 | 36 s |
| 3 | 3 | 0 | 0 | 3 | `recovery resealing progress` | 2,721,962 | 28 s |
| 3 | 2 | 0 | 0 | 3 | `excess recovery resealing progress` | 603,848 | 10 s |
| 4 | 1 | 1 | 2 | 1 | `recovery progress` | 3,241,410 | 31 s |
| 4 | 2 | 0 | 1 | 1 | `full-disk progress` | 1,736,333 | 22 s |
| 5 | 2 | 0 | 0 | 1 | `progress` | 1,342,067 | 27 s |
| 3 | 2 | 1 | 1 | 1 | | 17,383,543 | 265 s |

Five members with one version, two additions and two departures were stopped unfinished after 330 s.
