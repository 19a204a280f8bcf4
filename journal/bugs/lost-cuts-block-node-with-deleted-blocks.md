# A node with deleted blocks never caught up after damage to its write-ahead log

**Symptom.** One truncated file of the write-ahead log left a storage node unready for ever, at `waiting for the repair of damaged blocks` or
`fetching the blocks that the disk has lost`. No slot was lost, but `remove-node` of any other storage node waited for it. The
[history check](../measurements/combined-faults.md) found it on 11 nodes. Without deletion, the same node was ready after 3 s.

**Cause.** Cuts are small, so they stay in the write-ahead log long after their blocks are sealed, archived and deleted. The damage took the log of
cuts back to before those blocks, and with it the archive's catalog, which follows from the cuts. To follow the cuts again, the node needed the archive in three ways:

| Need | Fix |
| --- | --- |
| A validator could delete its last segment. Without a usable snapshot its lane turned opaque, and an opaque lane reads its last committed block. | Every lane keeps its last segment, as only opaque ones did. That costs a validator up to 32 MiB per lane. |
| Each cut's heads are compared with the lane's roots, which at a deleted height come from the archive. | Such a root counts as equal while the catalog lacks it, like one in a damaged segment. The cut's generation must still be that of the block, and the first head in a kept segment covers all earlier blocks. |
| A lane turned opaque only if its metadata showed that validators had been named. That metadata is in the write-ahead log too, and a tier in which every node validates has none. | A lane whose snapshot precedes its deleted blocks always starts opaque. |

**Wrong guess.** The first fix alone only changed the message, and the second sufficed on the real nodes. The simulator's test then showed the third.
Its first version passed without any fix, because a segment of under eight blocks keeps all its Merkle nodes.

**Why no test found it.** The simulator's segments have 16 KiB, so cuts are sealed about as often as blocks.

**Tests.** `last_sealed_block_is_readable_without_the_archive`, `node_that_loses_the_cuts_of_its_deleted_blocks_catches_up`.
