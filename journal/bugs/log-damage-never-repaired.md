# Damage to the write-ahead log added up unnoticed

**Found by** an independent model tester of disk faults. One bit was flipped in a sealed record of each node's log, 30 s apart, while
status stayed healthy. A later restart lost 17 of 50 assignments, and bound their slots again.

**Cause.** The scrub left out the log. Recovery dropped everything after a damaged record, even a superseded one, and told nobody but its own
log. The gate assumes few rolled-back disks, and had no way to learn that there were more.

**Fix.**

- The scrub reads the log from the disk. At damage, maintenance starts a new file if needed, logs the needed records again from memory, and removes the file.
- Each batch starts with a marker record, which is version 4 of the format. A marker after an invalid record tells damage from a torn write in the newest file.
- Recovery continues after damage if no later record needs a lost one, and otherwise keeps the prefix and the files.
- In both cases it writes `store.damaged`. The gate treats the disk like a restored one, so the tier stops unless a majority is unmarked.

**Limits.** Damage to the very last batch of a stopped node, which [was fixed later](last-batch-damage-unnoticed.md), or the loss of its newest file, still looks like a crash. It counts against the gate's
tolerance without a mark. This fix judged a file by its first bytes, which was wrong for [a zeroed sector](zeroed-sector-deletes-log.md) and
for [a spare file](flipped-bit-in-spare-log-file.md).

**Tests.** The store's `log_damage` module, and replication `tier_stops_if_a_majority_knows_of_lost_records`. The seeded crash test now also
requires that no crash counts as damage.

**Cost,** derived from the design and not timed. 24 bytes per fsync. An idle node reads up to 8 MiB/s more from its disk. A majority that finds damage at a start needs
`accept-data-loss` even if the lost records were superseded, since nothing can show that. Earlier releases refuse the directory.
