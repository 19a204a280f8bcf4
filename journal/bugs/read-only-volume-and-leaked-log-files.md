# A read-only volume prevented a start, and failed fsyncs filled the disk

**Found by** an independent model tester of failing volumes. After ext4 had made an added volume read-only, every start exited with 3. Separately,
15 s of failed fsyncs of the directory `wal` left 31 log files with 472 MiB.

**Cause.** A start synced the last pack, which such a file system refuses. Each attempt to create a spare log file took a new sequence number,
although its rename had happened when the fsync failed.

**Fix.** A pack that cannot be synced or read is closed and kept. The sequence number rises only with a spare file that exists, so a retry replaces
what a failed attempt left.

**Tests.** `storage_node_starts_after_an_added_volume_has_turned_read_only`; store `pack_on_a_failed_volume_prevents_no_start_and_is_kept` and
`failed_creations_of_log_files_leave_at_most_one_file`. The tester's case now ends with 6 files and 69 MiB.

**Cost.** None.
