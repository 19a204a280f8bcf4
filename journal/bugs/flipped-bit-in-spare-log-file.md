# A flipped bit in a spare log file counted as lost records

**Found by** an independent model tester of the disk and backup fixes. `backup` failed, and after a restart the tier waited for `accept-data-loss`.
No release has this bug.

**Cause.** Any start of a file that was neither zeros nor a header counted as a damaged header, and the scrub left out spare files.

**Fix.** Such a file is spare if no record verifies under its sequence number, and the damage ends before the first record. Wider damage may have destroyed every
record, so it still counts at a start. The scrub zeroes it while the node runs.

**Tests.** `flipped_bit_in_a_spare_file_is_no_loss` and `scrub_repairs_an_overwritten_sector_of_a_spare_file`.

**Cost,** not timed. One page is read per spare file and scrub cycle.
