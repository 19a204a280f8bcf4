# One I/O error made a node delete its write-ahead log

**Found by** an independent model tester of disk faults. Each of three nodes got one `EIO` from a read at a start, or from the rename that
recycles a file, at different times. After a later restart without faults, 20 of 23 assignments were gone, and slots were bound again.

**Cause.** `is_damage` took `EIO` for proof of damage. Recovery read a file that it could not read as empty, and recorded offset 0 as its
end. The next start read it, found another end, and deleted all later files. A failed rename was ignored in the same way, which left a stale
file before a gap, with the same result. Manifests, packs and every `stat` had the same mistake.

**Fix.**

- `is_damage` covers only wrong or missing bytes. `is_unreadable` adds the errors of a disk, and is used only where the reaction is to
  write an equal copy: of a segment, an index, a manifest or the log's records.
- A start reads everything before it changes anything, and stops at an error with the file's name.
- The oldest file leaves the pool only when its name is durably gone. A retry syncs a directory whose last fsync failed.
- A failed `stat` is not a missing file.
- Recovery renames the files that it cannot replay to `.damaged`, and deletes only files without records.
- A gap no longer ends the log if no later record needs a lost one. So a directory that an earlier release left with a stale file opens whole.
- An unreadable pack is kept and closed. A collection frees nothing after a read that an incomplete index answered with "absent".

**Rejected.** Always replaying past a gap. If every replica has lost the same block, a committed cut then names a block that nobody has, and
not even `accept-data-loss` could start the tier. So such a replay is checked against the lanes' heights and the last cut, and falls back to the prefix.

**Tests.** `any_call_can_fail_without_effect` and `any_call_can_fail_after_its_effect` fail every disk call of a workload in turn. Also
`unreadable_log_or_manifest_stops_the_start_and_changes_nothing`, `failed_recycling_leaves_no_gap_in_the_log`,
`start_keeps_the_records_after_a_stale_file`, `failed_lookup_is_not_a_missing_file` and
`nothing_is_freed_after_a_read_that_an_incomplete_index_answered`.

**Cost.** A node with a sector of its log or a manifest that can never be read does not start until the operator has
[copied the file](../../docs/operations.md#damaged-disks). Files that end in `.damaged` take space until they are deleted by hand.
