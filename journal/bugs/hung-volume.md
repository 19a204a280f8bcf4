# A hung volume was reported as healthy, and blocked refills

**Found by** an independent model tester of failing volumes. With a node's added volume frozen, status was healthy after 45 s. If that node led the
cuts, a node with a new disk was still not ready after 60 s.

**Cause.** Only writes and fsyncs were timed, and the first call to block was a file's creation. It held one lock for all volumes. Later puts of
checkpoint objects waited behind it, and took every thread of the pool that also reads the blocks for a refill.

**Fix.** Opens, reads, renames, removals and `stat` are timed too. The lock is per volume, and a stalled volume gets no new file. A put fails instead
of waiting behind one that hangs.

**Limits.** The call that hangs is not abandoned, so the lane whose seal it belongs to stays slowed to 4 MiB/s until the volume returns.

**Tests.** `volume_that_hangs_in_the_creation_of_a_file_is_reported`, and store `put_does_not_wait_behind_one_that_hangs`. In the tester's case the
refill now took 1.1 s.

**Cost.** Each read registers with the volume's timer. That was not measured.
