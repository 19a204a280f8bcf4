# A local error counted as a lost fragment

**Found by** an independent model's reading.

**How it showed.** A lack of descriptors marked fragments as damaged or absent, and after `accept-data-loss` any I/O error for 10 s gave up a lane's deleted blocks. A full node could not delete replaced fragments.

**Cause.** `StoreError::Io` had no class, and a holder answered a failed read like an absent fragment. A deletion needed the space for a compaction.

**Fix.** `IoErrorClass` tells damage, a failed device, missing fragments and inconclusive errors apart. Only the first two start a repair, and only the third gives up blocks. A holder answers `ReadFailed`, which counts as silence. A file system that refuses `O_DIRECT` reads is read through the cache. A full disk skips the compaction, and removes each pack with its last row. A pack that an earlier release has filled with old and new versions still needs a compaction, which only a later deletion in its page starts.

**Tests.** `local_error_is_neither_damage_nor_an_absent_fragment` fails each call in turn with four errors; `full_disk_frees_replaced_fragments`. No test has a file system that refuses `O_DIRECT` reads.
