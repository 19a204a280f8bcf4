# A tier whose disks were all rolled back bound slots again

**Found by** an independent model check of the fault runs (independent-check.md), which only added a caveat to the docs.

**How it showed.** On the last release, five data directories were copied, five messages settled, and the copies were put back. All nodes
became ready, and the next message got slot 2 after slot 6. Without the rollback it got slot 7.

**Cause.** All that the restart gate knew was in the data directories.

**Fix.** A storage node saves the committed term and height of each Raft log beside its key. A start that finds a log behind that position
reports its disk as damaged, so it refills from an intact majority or waits for `accept-data-loss`, which starts a new history. A recovery
raises the terms, so the file is never lowered. The same run now waits, and works after consent.

A snapshot of each whole host also rolls that file back: see [all-hosts-rolled-back.md](all-hosts-rolled-back.md).

**Rejected, not built.** Inode numbers: they miss snapshots, and flag a harmless move of a data directory.

**Tests.** `rollback_of_all_data_directories_binds_no_slot_without_consent`. Three tests that need an undetected loss now remove the file.

**Cost.** While a log grows, at most one more fsync of the write-ahead log and one of a small file per second; the effect on latency was not measured.
A tier in which a majority has lost its data now needs `accept-data-loss`.
