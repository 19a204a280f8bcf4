# A backup took damage for the end of the write-ahead log

**Found by** two independent model testers, of the operator's tools and of reports. With one flipped bit in the newest log file, `backup` and
`restore` succeeded with 6 of 51 slots. Without the oldest file, the restored network had none.

**Cause.** The capture ended at the first invalid record of the last file, and never asked whether the first file continued the segments.

**Fix.** A later batch marker shows that an invalid record was durable; in a file of an earlier release, any later record does. The capture reads
the file again, since a running node may have been writing, and then fails. The captured state is also recovered in memory, by the code of a start,
and the backup fails if that finds lost records. That covers a missing file and missing manifests.

**Limits.** Damage to the last batch looks like a torn write. Only the [comparison with the network](backup-of-incomplete-node.md) notices it.

**Tests.** Store `source_with_a_damaged_or_incomplete_log_is_refused` and `source_without_the_manifests_of_a_lane_is_refused`.

**Cost.** The log is read and replayed several times per backup. That was not timed.
