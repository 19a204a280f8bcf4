# Validators and the archive in the models of grants, premises and cuts

## Problem

The [models of cuts](cut-model.md) assume that every replica knows every grant, block hash and block. With [validators](validator-model.md) most replicas know no grant,
and with the [archive](archive-model.md) they lack old blocks. Three rules replace those assumptions. Each was added to an existing model behind a
bound that is 0 or absent by default, before it was built, and the earlier tests kept their state counts. **Bold** marks what the draft lacked.

## Successor grants, in `grants`

A generation's first block is empty. The leader's next block starts with the successor grants, and a snapshot records that they are due. Several
generations without such a block make one successor due. **The second validator derives the successors itself.**

| Removed rule | Result |
| --- | --- |
| No other record precedes the successors | A proposal is certified in between. Its scheduler undoes it, signs the slot again, and is convicted although honest. |
| The second validator checks the number of kept proposals | The same conviction, by one lying leader |
| A snapshot records that successors are due | A leader that loads it admits proposals under a grant of the earlier generation. |

So two lying validators can get an honest scheduler convicted. The draft's list of their powers lacked that.

## Old premises, in `premises`

Every node keeps the 65,536 block hashes up to each head of the previous cut. An older premise is never closed, and causes a rollback that blames nobody.
**A lane leader refuses a premise that is already that old, although as a validator it may know the block.** Its units then attest without a premise.

| Removed rule | Result |
| --- | --- |
| An expired premise is not closed | The delivery of a void block's message is certified. |
| The leader refuses it | After the rollback the same attestation is admitted again, and no cut can cover it. |
| The hashes follow the previous cut, and not a node's own heads | A replica that is ahead cannot check a cut that its leader finds closed. |

The model also reaches a true premise that expires after its admission, which is why the rollback may blame no unit. Two points are only argued:

- An election can remove the previous cut, so a node must keep the hashes up to its last **certified** cut's heads as well.
- Two colluding units could aim at the limit, and cause rollbacks that blame nobody. So the leader's limit should be half of the replicas'.

## Archive bases, in `cuts`

An empty node gets a lane's **base** instead of its archived blocks: the certified record, the Merkle peaks, the term starts and the hashes above.
It neither votes nor campaigns until its log holds that record, but it casts election votes. It discards the base if the epoch changes first.
**Only a follower takes a base. No cut removes a block of a base: one that ends at or below it is stored without a comparison, and one that continues another
chain is refused. The cuts that a node has stored in this way are discarded with the base.**

| Removed rule | Result |
| --- | --- |
| No cut removes a block of a base | An emptied node has term 0. A deposed leader's cut reaches it after the base, and names another block at that height. |
| Only a follower takes a base | A deposed leader takes one, and starts a generation below it. |
| The base of an earlier epoch neither stays nor counts for a vote | A certified block is on a minority. |

I expected that a vote or a campaign before the record would lose a block. Within one epoch neither does, in any of the bounds below: a base is certified,
so a cut that conflicts with it can get no certificate, and a node without its cuts wins no election. So the model permits both, which covers a node that waits. Keep the wait
anyway: it is what lets a node discard those cuts after a recovery. Election votes before the record are needed for progress, which this model does not check.

The model has no recoveries. Its mutation for them gives one member a base of an earlier epoch from the start. Nor does it check where a base comes from: the peaks
and hashes must be verified against the record's lane root.

The product [simplifies some of these rules](validators.md#rules-that-became-simpler), and its [bases](bases.md) include the log of cuts.

## Bounds

All are safe. Times are with four threads on a busy machine.

| Model | Bounds | States | Run |
| --- | --- | --- | --- |
| `grants` | 1 request, 2 proposals, 2 successors, 6 records, 2 empty blocks | 13,729 | Test |
| `grants` | 2 requests, 3 proposals, 2 successors, 6 records, 2 empty blocks | 878,196 | 8 s |
| `premises` | 4 blocks, 1 Start, 1 kept hash | 30,065 | Test |
| `premises` | 5 blocks, 2 Starts, 1 kept hash | 1,849,711 | 15 s |

The runs of `cuts` have three members and one base. A restart empties the disk.

| Blocks | Starts | Elections | Restarts | States | Run |
| --- | --- | --- | --- | --- | --- |
| 1 | 1 | 1 | 0 | 39,762 | Test |
| 1 | 0 | 1 | 1 | 269,805 | Test |
| 0 | 2 | 1 | 1 | 3,574,033 | 42 s |
| 2 | 1 | 1 | 0 | 775,564 | 8 s |
| 1 | 1 | 2 | 0 | 1,291,432 | 16 s |
| 1 | 1 | 1 | 1 | 13,250,534 | 187 s |

The counterexample of a deposed leader's cut needs a Start, an election and a restart, so the tests do not show that its rule suffices. Rows 3 and 6 do.
