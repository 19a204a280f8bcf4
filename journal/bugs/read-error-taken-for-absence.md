# An unreadable file counted as absent

**Found by** an independent model tester of the operator's tools, for `backup` and the log positions. A search of all crates found the others.

| After one failed read of | The result was | Now |
| --- | --- | --- |
| `node.key.positions`, a node's `network.registry` or `latest.certificates` | The node started without its evidence of a rollback or membership change, and overwrote it. | Exit 3, which systemd retries. Exit 2 without permission. |
| Those files or the key, in `backup` or `accept-data-loss` | A check was skipped, or the backup lacked `network.registry` or `backup.node`. | Exit 3 |
| The destination of `backup` or `restore`, a base's segments, or an output file | It counted as empty or absent. | An error |
| An index or a snapshot, at a start | It was rebuilt, and no alert fired. | It counts as damage, unless it is intact and of another release. |

`backup` also copied a damaged `network.registry`, which `restore` then refused. It now verifies the file.

A node still ignores such a file if its checksum is wrong. Two of them are written in place, so a power loss can do that.

**Not changed.** `--base` refuses a backup of which a restore has left out blocks. Exit 0 tells the operator that the base can be deleted, and it has the only copy of those blocks.
The message wrongly advised another node, and now names the cause.

**Tests.** `read_errors` in `operations`, `damage_count_includes_an_index_or_snapshot_that_a_start_cannot_read`, and the end of `backups_of_different_times_give_one_consistent_prefix`.
The third row, and the key in the second, have no test.

**Cost.** A lasting read error stops a node until its operator moves the file aside.
