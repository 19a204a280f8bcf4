# Replacing every disk could lose the salvaged blocks of an accepted loss

**Found by** an independent model tester, once. The cause is from reading, and was then shown in a test of the store.

**How it showed.** A process that was readable after `accept-data-loss` became unreadable when all disks were replaced, four at a time, each round after `/ready`.

**Cause.** An outline marked whole segments as lost. The follower was ready before its repair, which asks one peer at a time and last of all, had copied the salvaged blocks.

**Fix.** The outline carries the leader's salvaged blocks, and the follower saves them before its manifest.

**Test.** `lost_file_takes_no_other_block_from_the_log_its_backup_or_its_outline`, whose follower loses power right after the installation.

**Cost.** An outline grows by the salvaged blocks, which it sends in parts of 128 KiB, one per round trip. Four emptied nodes of ten took 15 to 30 s at a load
average of 200, and once over 60 s, whose cause was not traced.
