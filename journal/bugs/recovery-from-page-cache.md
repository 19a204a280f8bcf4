# Recovery took pages that only the cache held for durable

**Found by** an independent model tester of failing volumes, with real device errors under ext4. A node was stopped during an fsync that
then failed, and started again without a reboot. After that on each node and a remount, 21 of 38 assignments were gone.

**Cause.** Linux marks a page clean when its writeback fails, and reports the error once. The store dropped such pages after a failed
fsync, but a process that is killed in the call never gets there. The next start synced without an error, read the pages from the cache, and recorded
their end in the next file's header. Once the pages were evicted, a start found a shorter file and deleted all later ones.

**Fix.** Recovery syncs every log file and the last pack, and drops their cached pages before it reads a byte, headers included. The scrub of
the log also reads from the disk. `MemoryDisk` now keeps the sectors of a failed fsync only in its cache, as Linux does.

**Limits.** It relies on `posix_fadvise`, and was run on ext4 only. Writing the recovered bytes again would not need that, but would overwrite
acknowledged records on a device that has just failed a write.

**Tests.** `pages_of_a_failed_fsync_are_not_recovered_from_the_cache` and `objects_that_follow_a_failed_fsync_survive_a_power_loss`.

**Cost,** derived from the design and not timed. A restart reads the log, up to about 256 MiB, and one pack from the disk even if they were cached.
