# An incremental backup called a new validator damaged

**Found by** an independent model tester of the operator's tools.

**How it showed.** `backup --base` exited 3 with `lane 0 is damaged`, at each repetition, once the node had become a validator.

**Cause.** The backup kept the base's segments, which have no postings, beside the node's new index runs, which refer to postings. A full backup could do the same if the node indexed a segment between the two copies.

**Fix.** A backup takes no index run from its first opaque segment on. A restored node rebuilds that index, as after the backup of any opaque lane.

**Rejected.** Copying such a segment again. The base may have its only intact copy, and a deleted one would have to be fetched from the archive.

**Test.** `backup_has_no_index_of_an_opaque_segment_that_it_keeps_from_its_base`.

**Cost.** Until a backup without `--base`, that lane's backups have no index, and ask the network for the height of each checkpoint that they fetch.
