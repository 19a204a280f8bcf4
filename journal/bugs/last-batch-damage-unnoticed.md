# Damage to the last batch of the write-ahead log looked like a crash

**Found by** an independent model tester of disk faults. It was the open rest of [log-damage-never-repaired.md](log-damage-never-repaired.md).

**How it showed.** A bit flipped in the last batch of a stopped node dropped that batch, and the node did not report its disk as damaged. On a majority, that bound slots again.

**Cause.** Only the next batch's marker showed that a batch had been durable.

**Fix.** The writer puts that marker behind each batch right after its fsync. The next batch overwrites it with the same bytes, so the format is unchanged, and there is no further fsync.

**Test.** The store's `damage_to_the_last_batch_is_remembered`.

**Cost.** One more write of 24 bytes to the page cache for each fsync.

**Limits.** A power loss before the kernel has written the marker removes it. Damage that also destroys the marker, such as a truncation, still looks like a crash.
