# Reads of deleted blocks across regions

## Problem

The history check on 13 machines, with round trips of 60, 80 and 120 ms, lost nothing. But the auditor stayed at one position for minutes and
reported missing messages that had arrived, the checker did not finish reading the logs in 90 s, a backup had not ended after 110 s, and emptied
nodes copied checkpoints for minutes.

One machine shows all but the last: 23 nodes in the namespaces of `scripts/measure-regions.py`, after 100 s of that load (272,477 slots, 420 MB of
logs, nearly all deleted). Its load average was 50 to 270 on 32 cores, and the old binary was a release build and the new ones were not. So only large differences count.

| Reader | `6c43a3e7` | `313cb6e2` |
| --- | --- | --- |
| A new auditor, until it is current | 68 s, and a false warning | 3 to 6 s, without a warning |
| `backup` | Not done after 100 s | 82 s, of which the blocks take 15 to 18 s |
| 2,335 logs over HTTP, eight at a time | 43 s | No change intended; 46 s with the copies that lost |

## Wrong guesses

The first guess was that requests time out and their work is lost. The auditor's log had two timeouts in six minutes, and it was as slow at 2 ms.
With the first five changes below it was still not current after 100 s. A stack trace showed the cause: its poll replayed a whole log for each
checkpoint whose root it had not kept, and deletion only made each replay slower. `1ca7e558` moved those replays beside the polls, and
**nearly all of the auditor's gain is that commit's**.

The backup's time was not in its blocks either, once those were concurrent: it copied checkpoints one process at a time, as an emptied node does.
Hedged fetches were no cause: without faults, 4 of 14,000 fetches were decoded.

## Changes

| Change | Its own gain |
| --- | --- |
| `FindSlots` requests 256 lookups before it waits | 256 messages in the simulator's three regions: 2,480 to 470 ms |
| `ListCheckpoints` requests 64 blocks before it waits | 16 checkpoints there: 2,360 to 320 ms |
| The nodes of a proof are requested with its blocks | One fetch fewer per page in a test. The auditor: 3.3, 4.4 and 5.2 s without, 3.2, 3.2 and 4.3 s with, which is noise |
| Parallel readers learn their stride from the first page, not from 256 items each | None measured (3.2 s both ways, at a resolution of 1 s). With 1 MiB blocks, the first claims were read in turn |
| A round of blocks keeps what precedes a failed read | A failed poll lost up to 32 MiB. Not timed |
| The auditor reports nothing as missing in a lane in which it lags by 10 s, and proves slots for 2 s per probe | The false warning is gone. A failed poll waited for up to 256 proofs; not timed |
| `backup` reads up to 16 parts of a segment at once | The old time of that phase was not recorded. The number adapts so that a page takes a third of the timeout, because 16 pages at once would time out on a slow link |
| The copier lists 64 processes at once instead of 8, and fetches their states level by level | 16 processes at 100 ms: 10.7 to 1.0 s by the levels alone |

The warning was false because a message's age was taken from the clock, and its absence from the auditor's old position. A failed lookup counted as "no slot".

A second round, on a machine with a load of over 100:

| Change | Its gain |
| --- | --- |
| A page requests its anchor's block and proof beside its entries | Alone, in the simulator: a cold page of 8 slots takes 470 to 610 ms instead of 610 to 750 ms |
| While the cache is not busy, a file's last 256 KiB come with its footer, its postings with its directory, and a segment's second file with its first | With the first change, eight pages in turn: 460 ms, four of 180 ms, and three cached ones. Not measured alone, nor on files of the real size |
| `backup` copies the checkpoints of 16 shards at once, and repeats a failed shard alone | 256 empty shards at 200 ms: 12 s for the whole backup. Their round trips in turn are 51 s |

## What lost

**Copies in the background** (`3d4c8d71`, removed by `28832efb`). A node whose fetches took 20 ms copied a file after 8 misses, two files at a
time, and no read waited for that. The 98 longest logs took 22.4 and 28.5 s instead of 30.1 and 28.7 s, for 1.5 GB of fetches instead of 0.9 to 1.0 GB.
Both sides still counted a large lookup as several misses, which `ac546cfc` has removed. Only the simulator, with a tiny cache, showed a clear gain.

**Prefetching a long log's older states in windows of 64**, not committed: a backup took 69 s instead of 82 s while the host's load fell to a third.

**Requesting a segment's second file while its first is fetched** changed no time of 25 cold pages in the simulator's three regions. Its segments are smaller than its files. Real ones are as large, so the second round keeps it.

## What remains

- A cold page still takes three round trips: the file's footer, the postings, and the entries with their anchor. Before the second round it took 0.5 s at the median and up to 3 s, and eight readers got 10 to 14 MB/s.
- The copier waits for the slowest of each 64 listings.
- Beyond 1,024 objects per level of those 64 processes, each older checkpoint takes its own round trips again.
- The refill of an emptied node across regions was not timed. It uses the same copier.
