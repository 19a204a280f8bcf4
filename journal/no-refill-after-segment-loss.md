# No empty disk is refilled after an accepted loss of segments

**Found by** an independent model tester of the operator's tools. **It is open.**

**How it showed.** Every copy of a segment was lost, and the operator had accepted that. A node with an empty disk, or an added one, then never caught up. A second replacement stopped the network.

**Cause.** A refill sends every block from height 1. The receiver builds its Merkle tree and its admission state from them, so it cannot skip any.

**Attempt.** The aim was a refill with the existing messages, which skips the lost heights. Before writing it, its best possible result was tried on three real storage nodes:
an empty disk got a peer's backup, less one kind of file at a time. No code came of it.

| The disk lacks | Result after 20 s |
| --- | --- |
| Nothing | Ready |
| The admission snapshot | Not ready: `waiting for the repair of damaged blocks`. The heads, channels and grants cannot be replayed across the gap, so it cannot check a later block. |
| `accepted-losses` | Not ready: `segments are missing or unreadable`, as it must be without a consent. |
| The index run of the lost segment | Ready, and it serves unsealed slots. But that run cannot be rebuilt, so by the code every lookup of a sealed slot returns `IndexRebuilding`. |

Replicas exchange blocks and certificates, but no manifest, snapshot, index run or consent, and none of the last three follows from the blocks that remain.
So no fix is possible in the present wire format. Nor may the receiver infer the consent from peers that send no blocks: that is also how an unmounted volume looks.
A fix needs new messages for those four files, for Raft logs and under cuts, and a way to check a snapshot, which no certificate covers.

**Mitigation.** A backup has those files. `network status` and the manual now say to restore one onto the new disk.

**Tests.** The expected failure `empty_disk_is_refilled_after_an_accepted_loss_of_a_segment`, and `node_that_needs_blocks_which_all_replicas_have_lost_is_told_to_restore_a_backup`.
