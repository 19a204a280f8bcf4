# Models of what else deletes data

## Problem

Whatever deletes data by default needs a model, and a tester who has failed to lose data with it. The freeing of checkpoints, the merging of row files and the snapshots of standbys had no model.
That of rows covered only a scheduler's evictions, and that of bases only lost disks. A model tester who had written none of that code read it, modelled it, and ran it on real nodes.

## Models

| Model | Covers | States | Rules with a counterexample |
| --- | --- | --- | --- |
| `retention.rs` | One holder and three checkpoints: false and abandoned roots, revocations, recoveries, lagging listings, any loss or return of objects, an accepted loss, and a copy in place of the holder | 136,000 and 238,000 | 8 |
| `row_files.rs` | Two rows and three snapshots: voided blocks, a crash at each step, a peer's snapshot, and one recovery, rolled-back disk or damaged file; a concurrent backup | 297,000 and 171,000 | 8 |
| `standbys.rs` | Three honest nodes in changing roles, with recoveries and rolled-back disks, and either a liar or an accepted loss | 2,640 and 8,368 | 5 |
| `bases.rs` | Now also rolled-back disks and a restore of the tier | 102,000 and 714,000 | 5, as before |

The new ones take 3 to 5 s together. Each rule has a mutation of the product in `scripts/mutations`. Two need real nodes, whose mutated build would lengthen every CI run, so they were applied once and both were caught:
a listing that omits the lost slot, and a refill that waits for a retirement's parent.

The models assume:

- A unit stores a checkpoint before it submits it, and a holder's registry lags by less than the 45 s for which a put is protected.
- A loss that occurs during a collection counts as one after it. A checkpoint that was freed before the loss cannot help.
- After an accepted loss a node trusts an only source of a snapshot, so no liar is tolerated then.

## Finds

All four came from reading, and the first two are now counterexamples of the model.

- [Collection freed the only start after lost blocks](../bugs/collection-frees-start-after-lost-blocks.md). That lost data.
- [A refill waited for a freed checkpoint](../bugs/refill-waits-for-retired-checkpoint.md).
- [A backup could lack a usable snapshot](../bugs/backup-without-usable-snapshot.md).
- [Two writers shared a temporary file](../bugs/two-writers-share-temporary-file.md).

## What lost nothing

One run each, on a busy machine.

| Test | Result |
| --- | --- |
| A false retirement is counted, and no node has an earlier state | `dispute check` proves it from slot 1, and the committee rebuilds the checkpoints. This is now a test. |
| A retired process of 967 slots and 60 MiB of log, after a collection and with emptied compute units | Old states and queries are equal. `trace`, `verify`, three bundles, `dispute check` and `audit` pass. So does a restore of a later backup. |
| The log from before that retirement is restored, with the objects from after the collection | The process runs again with equal old states, also after another collection. |
| 7 storage nodes in three sites, 3 validators per lane, and 90,000 to 240,000 processes, most of them in row files. In turn: `add-lanes`; the loss and return of a site; full volumes, with a restart of all storage nodes; a rollback of all disks with `accept-data-loss`; an accepted loss of a segment; an erased validator; a restore of all nodes | After each step, 16 dormant and 8 earlier processes got the expected slot, and no proof was published. `audit` passed five times, and cannot run after the loss. The full volumes were memory file systems. The erased validator took 50 s to become ready. |

## Open

- After an accepted loss, a compute unit could miss a kept checkpoint, which is [fixed](../bugs/unit-misses-checkpoint-after-loss.md).
- After an accepted loss, only a lane's validators and standbys had its admission state, which is [fixed](../bugs/lane-state-on-few-nodes-after-loss.md). `restore` does not combine one backup's blocks with another's snapshot.
- A replay across an upgrade needs the old module. The collector did not know whether the control lane had lost it, which is [fixed](../bugs/collection-frees-start-after-lost-module.md).
- Nodes deleted no segment after an accepted loss, which is [fixed](archive-gaps.md).
