# A start deleted a log file whose first sector was zeros

**Found by** an independent model tester of the disk and backup fixes. `dd conv=noerror,sync` leaves such a sector. `backup` succeeded
without the file's 20 messages, and a start deleted them and bound their slots again.

**Cause.** A file that began with zeros counted as unused.

**Fix.** The file is searched for short records that verify under its sequence number. A batch marker shows that its first batch was durable, so it is damaged:
`backup` fails, and a start keeps it and marks the store. With other records only, it may be a torn first batch, and is kept without the mark. Before the upgrade
from a release without markers, any record counts as damage.

**Limits.** A file whose short records were all zeroed still looks unused. A payload that imitates a marker can make a torn first batch count as damage, but is never replayed.

**Test.** `newest_file_without_its_first_sector_is_kept_and_counts_as_damaged`.

**Cost,** not timed. A start and a backup search each new spare file, of up to 16 MiB.
