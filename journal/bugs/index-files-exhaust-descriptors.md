# A tier with many lanes stopped at the open-file limit

**Found by** an independent model tester, on real nodes.

**How it showed.** With 256 lanes and the documented limit of 512, sealing and `accept` failed with "Too many open files" after under 2 GB of messages. A restart did not help.

**Cause.** Every index run and row file stayed open, and removed files were closed more slowly than many lanes replaced their snapshots.

**Fix.** [A pool](../decisions/descriptor-pool.md) bounds them, and the segments, by a share of the limit. Removed files and the archive's local copies have their own shares.
A compute unit's store had the same kind of leak: fjall keeps the descriptors of a deleted keyspace, and so their disk space. The store now drops the keyspace's files first.
With `compute_disk_mib = 8`, after 130 s of a market at 5,000 messages/s, each of three units of `e4fe83b4` held 14 to 16 deleted files with 39 to 46 MB, by `/proc`. Those of `849b8590` held none. That is one run each.

**Tests.** `store_with_many_lanes_stays_within_the_minimum_open_file_limit`, `store_seals_merges_and_reads_with_fewer_descriptors_than_files`, `files_of_deleted_keyspaces_stay_within_the_disk_limit`, and those in `disk/pool.rs`.
