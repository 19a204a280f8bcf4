# A tier with many lanes stopped at the open-file limit

**Found by** an independent model tester, on real nodes.

**How it showed.** With 256 lanes and the documented limit of 512, sealing and `accept` failed with "Too many open files" after under 2 GB of messages. A restart did not help.

**Cause.** Every index run and row file stayed open, and removed files were closed more slowly than many lanes replaced their snapshots.

**Fix.** [A pool](../decisions/descriptor-pool.md) bounds them, and the segments, by a share of the limit. Removed files and the archive's local copies have their own shares.
A compute unit's store had the same kind of leak: fjall keeps the descriptors of a deleted keyspace, and so their disk space. The store now drops the keyspace's files first.

**Tests.** `store_with_many_lanes_stays_within_the_minimum_open_file_limit`, `store_seals_merges_and_reads_with_fewer_descriptors_than_files`, `files_of_deleted_keyspaces_stay_within_the_disk_limit`, and those in `disk/pool.rs`.
