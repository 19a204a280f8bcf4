# `verify --file` called a file invalid if the reader's own registry records were lost

**Found by** a model reviewer of the change that makes policy commands create `network.registry`.

**How it showed.** After a restore without the administrator's registry file, an honest bundle of the new history gave exit 1 on the administrator's host.

**Cause.** Every contradiction with the reader's registry file counted against the proof file.

**Fix.** If the file has a later recovery, and a majority of the storage nodes that the reader knows has certified it, the command exits with 3 and advises to rename the registry file.

**Test.** `reader_whose_registry_records_were_lost_gives_no_verdict_on_a_later_file`.

**Cost.** None. No further file is accepted.
