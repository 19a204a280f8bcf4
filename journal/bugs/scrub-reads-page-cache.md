# The scrub read the page cache

**Found by** an independent model tester, who flipped one bit on a loop device below a running node. The node stayed healthy. With one such bit on
each node and a restart of the hosts, the tier asked for `accept-data-loss`.

**Cause.** Segments, indexes and manifests were scrubbed with ordinary reads, and a new segment stays in the cache. The write-ahead log's scrub called
`posix_fadvise(DONTNEED)` on each range, but Linux keeps every folio that crosses an end of the range. The newest records are always in such a folio.

| Option | Verdict |
| --- | --- |
| `posix_fadvise` on the whole file | It evicts what readers need, makes each commit to a recycled log file read the device, and is only advice. It remains for a file system that refuses `O_DIRECT`. |
| `O_DIRECT` for each frame | 1,000 reads of 8 KiB per call while the lane's maintenance lock is held: a second on a network disk. Not built. |
| **`O_DIRECT` with a read-ahead of 128 KiB** | 64 reads per call. ext4 holds the inode's lock during one, so a larger read of the active log file would delay a commit for longer. |

Every scrub opens its files through `Files::bypass_cache`, so the parsers are those of ordinary reads. Opening a file now costs reads of the device, so a
call scrubs eight lanes in turn instead of all, and no longer opens the index runs before its cursor.

**A second cache.** After a failed read, `report_damage` checks the segment again, to tell damage from a file that was replaced meanwhile. Through the cache
that check passed, and would have discarded the scrub's finding. It now asks the device too. The cached copy is then an asset: the segment is rewritten from it, with no peer.

**Tests.** `device_damage.rs` in the store's suite. `MemoryDisk` can flip a bit below its cache, and a test on a real file counts the bytes that the device returns.
