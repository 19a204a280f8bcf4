# No empty disk is refilled after an accepted loss of segments

**Found by** an independent model tester of the operator's tools.

**How it showed.** Every copy of a segment was lost, and the operator had accepted that. A node with an empty disk, or an added one, then never caught up. A second replacement stopped the network.

**Cause.** A refill sends every block from height 1. The receiver builds its Merkle tree and its admission state from them, so it cannot skip any.

**First attempt.** The aim was a refill with the existing messages, which skips the lost heights. Before writing it, its best possible result was tried on three real storage nodes:
an empty disk got a peer's backup, less one kind of file at a time. No code came of it.

| The disk lacks | Result after 20 s |
| --- | --- |
| Nothing | Ready |
| The admission snapshot | Not ready: `waiting for the repair of damaged blocks`. The heads, channels and grants cannot be replayed across the gap, so it cannot check a later block. |
| `accepted-losses` | Not ready: `segments are missing or unreadable`, as it must be without a consent. |
| The index run of the lost segment | Ready, and it serves unsealed slots. But that run cannot be rebuilt, so by the code every lookup of a sealed slot returns `IndexRebuilding`. |

Replicas exchange blocks and certificates, but no manifest, snapshot, index run or consent, and none of the last three follows from the blocks that remain.
So no fix was possible in that wire format. Nor may the receiver infer the consent from peers that send no blocks: that is also how an unmounted volume looks.
A fix needs new messages for those four files, for Raft logs and under cuts, and a way to check a snapshot, which no certificate covers.

**Options, once the format could change.** Only the last was built.

| Option | Why not |
| --- | --- |
| Record the lost ranges in `Recovery`, and let a refill skip them | Replicas seal at different heights, so each has lost another range, and the control leader knows only its own. A range alone supplies neither the Merkle peaks nor the admission state after it. Every verifier would have to decode the new record. |
| Send the peaks after the gap, and continue with ordinary fetches | A fetch under cuts needs a proof, and blocks on both sides of the gap may have none. They would be dropped with each replaced disk. |
| Copy a peer's files | It replaces the receiver's own segments, which may be the only copy of blocks that the peer has lost. Index rows name segment numbers, so the two sets of files cannot be mixed. |
| Install the leader's list of segments and its snapshot, with every segment missing | Chosen. The node is then in the state of one that has lost a volume, whose repair, gate and crash recovery were already tested. |

**What else it needed.**

- A repair asked only for the first damaged range, and rewrote only the first damaged segment. So one accepted loss stopped every later repair on that node. Accepted ranges now come last.
- A rewrite computes a segment's Merkle nodes from the peaks before it, which may be lost. Peers now send the few nodes that span a batch's start.
- The proof of a new block needs old peaks. The manifest drops a peak once the tree has doubled, so new slots would have lost their proofs long after the loss. Those peaks are now retained.
- Blocks that were sealed before the loss need up to two nodes per level from the lost segment, and a segment that ends a power of two leaves half of the lane without proofs. Each seal now copies those nodes to the data directory, which costs one small file and its fsyncs per segment.
- A refilled node replays old cuts, whose heads and premises it cannot check inside the gap. It accepts those, because the root of the next readable head covers them.

**Cost.** The follower trusts its leader's snapshot, and has no index rows for the segments that its leader has lost.

**Refills then lost surviving slots.** An independent model tester removed the second segment of three real nodes, which held heights 62 to 111, 57 to 104, and 55 to 97. Only 62 to 97 were lost everywhere.
A repair kept only whole segments, so the other blocks stayed on one or two disks. After each disk had been replaced in turn, all lacked 55 to 97, and three slots that had been readable were gone. The tests
had missed it: their nodes sealed at equal heights, or only a block in the middle of the lane was checked.

| Option | Verdict |
| --- | --- |
| Seal at equal heights | It does not help stored lanes, and all replicas would seal at once. |
| Refill with the intersection of the peers' losses | The disk that is replaced may have had the only copy. |
| Shrink the lost segment by rewriting its neighbours | It changes a manifest in place, and invalidates index runs that cannot be rebuilt, on the disks with the only copies. |
| **Keep the blocks that the repair has fetched, save them, and serve them** | Chosen. It only adds a file. A peer skips what it has lost itself, and adds the Merkle nodes at the edges of its answer. |

The first version passed its tests, and still left the slots without proofs on real nodes. There a repair fetches the blocks before the operator accepts the loss, when the peer had not yet loaded its boundary nodes.

Salvaged blocks cost their size in memory, and a scan in each lookup of a sealed slot in that lane. Neither was measured.

**Tests.** `accepted_losses` in `veract-replication`, in `veract-storage`, and on real nodes.
