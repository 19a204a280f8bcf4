# The archive

## Problem

Every storage node keeps every block: 1.7 TB per node and day at 60,000 messages/s, however many nodes there are. The plan was to replace
old segments by Reed-Solomon fragments, with two records in the log of cuts that voters check, a lane's leader as the sealer, and
files that are only ever copied or reconstructed. An exhaustive model (`crates/models`) and the code changed several of those rules.

## Rules that changed

| Planned | Built | Why |
| --- | --- | --- |
| Voters check `Complete`. | The log orders opaque records. Every node checks them off the commit path, and an invalid one has no effect. | A check needs 98 signatures on 100 nodes and the catalog, which is on disk. A damaged catalog would have stopped a voter. The result is the same, since the catalog is a function of the log. |
| Each record is a block of its own. | Records follow the heads of an ordinary cut. | Finding the last cut scans backwards over other blocks, which is quadratic while an idle network archives its backlog. Under load they now cost no commit. |
| The lane's leader seals. | Any idle member does, in turn. | Each hop waits for the leader, and a sealer sends twice the file. |
| A file is never rebuilt from blocks, so a restore keeps whole files. | Every version is sealed anew from blocks, and may have other bytes. | In the model, a sealer that loses its disk with fewer than `k` fragments out blocked its lane for ever. One path now also covers restores and new layouts, and backups need no change. |
| A version has a number and a file hash. | It is identified by the hash of its `Start`'s block. | Numbers repeat after a recovery. The first `k` fragments are the file, so their root covers it. |
| `Complete` counts signers in the version's own set. | It counts them in the set of its block. | Repair moves on to the new version, so the old one decays; the model lost a file across a change of members. |
| The next version counts the last one's signers as available. | A member that has missed a version does not count until it signs one. | A node that reports itself available and stores nothing would have made every file time out once, and `k` double back and forth. |
| Fragments are hashed whole. | They are Merkle trees of 16 KiB chunks. | A range read from one holder is then authenticated, and the hashes are also the checksums on disk, at 0.2%. |
| Any `k` from 1. | No version below `n/8`. | With 51 of 100 nodes a sealer would hold 112 copies of 32 MiB, to save nothing. |

## Options for the catalog and the fragments

| Option | Verdict |
| --- | --- |
| The index of the log of cuts as the catalog | Each lookup would fold and verify records, and depend on a log of 4 GB a day. |
| A sorted-run index of fragments, like that of objects | It needs merges and open files. A fragment's place can be computed instead. |
| Pages of 128 files: one catalog page, one directory and one pack | Chosen. A write rewrites at most 50 kB, nothing is opened at a start, and a page is the unit of checks and of compaction. |
| A saved watermark of what the node holds | A volume can be lost or rolled back while the watermark stays. The check after a start reads two small files per page instead, in the background. |

A node's index names its own segments, whose boundaries differ between nodes on purpose. Aligning them with the files fails for existing data and
for early seals, and a second index would cost every node the decoding of every block again. So a file carries its own table of processes, and
the node's index only selects the heights.

## Not done

Files still hold each entry's previous hash and all Merkle nodes, up to a quarter of their bytes. A later format of the file can omit them.
