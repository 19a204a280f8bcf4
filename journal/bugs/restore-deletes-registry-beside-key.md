# `restore` deleted the registry beside the key, and an added node could not start

**Found by** an independent model tester of the operator's tools. `restore` removed that file before it copied anything. After a failed restore, the original node of a grown tier passed
its gate alone. In a read-only key directory the command failed. An added node that was restored from a backup older than its addition exited at each start.

**Cause.** The deletion was meant for a restore of the whole network. A node whose key no file lists reads its own control lane, and opened the store before it had removed the mark of a restore.

**Fix.** `restore` keeps the file, since a [recovery](abandoned-history-takes-over.md) now replaces or continues it. The node removes the mark first.

**Test.** `grown_tiers::added_node_starts_from_a_backup_that_precedes_its_addition`, with and without the file.

**Cost.** None.
