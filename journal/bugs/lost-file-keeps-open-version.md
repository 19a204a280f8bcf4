# The open version of a file that was then lost stayed open

**Found by** a model, by reading.

**How it showed.** A drain starts new versions, and the file's fragments are lost meanwhile. The version could not be verified, and four of those took all jobs for new versions.

**Cause.** `Abandon` covered only files without a complete version.

**Fix.** The record `AbandonReplacement` drops it, once the coordinator lacks blocks of that file because of an accepted loss.

**Test.** `open_version_of_a_file_that_is_then_lost_is_abandoned`.
