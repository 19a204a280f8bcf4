# The retry of a failed seal replaced a committed segment

**Found by** an independent model tester of failing volumes. A seal failed after the first copy of the manifest was renamed, and the node was
killed during a retry. No slot was readable afterwards, and a majority signed 40 of 40 stored messages as absent.

**Cause.** A failed write of the manifest counted as not done. The retry of a seal below the segment size took the blocks that had been committed
since, and replaced the segment and index run that the manifest on the disk already named.

**Fix.** Once the segment and its run are written, the lane keeps that manifest, and a retry writes only the manifest again. A start also
completes the second copy, which otherwise stayed older while the log released the records of its missing blocks.

**Tests.** `retry_of_a_seal_keeps_the_segment_that_a_manifest_names` and `start_completes_the_manifest_copies_of_an_interrupted_seal`.

**Cost.** None.
