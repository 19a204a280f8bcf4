# Index files of an old volume answered "absent"

**Found by** an independent model tester of disk faults. Two nodes were restored and later started with their previous volumes. They repaired
their segments, kept the old index files, and refused 46 stored messages as expired.

**Cause.** An index run named only the numbers of its segments. Their heights differ between nodes, and between refills of one node.

**Fix.** Version 2 of a run has an id for each source: of a segment's root and first height, or a pack's length. A start removes each run
whose ids differ, and maintenance rebuilds it.

**Rejected.** Trusting runs of version 1. Nothing in them shows their segments, and a directory may already hold stale ones. Their postings offsets
give only a segment's size, which equal payloads make equal.

**Tests.** `indexes_of_another_nodes_volume_are_rebuilt`.

**Cost,** derived from the design and not timed. The first start after the upgrade rebuilds all indexes, which reads every segment and pack once. Until a lane is done, lookups in its
sealed blocks are refused as unavailable, and old checkpoints are not found.
