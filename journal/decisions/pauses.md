# Pauses, memory growth and restart time

## Problem

In ten minutes of `veract bench market --query-rate 5000` at `848c8c1`, settlement p50 was 81 ms but p99
321 ms, the worst second's p99 was 1,156 ms, and the nodes grew to 15.5 GB. Restarting every node took
4.2 s after 2 million slots and 18.6 s after 20 million.

## Method

`VERACT_LOG=info,pauses=debug` logs slow rounds with their wall and thread CPU time, and slow fsyncs.
Profiles (`perf record -a -F 1999`) were searched for threads that stayed on a core for 5 ms or more.
Both machines are 32-vCPU AMD EPYC virtual machines with one virtual disk (ext4 with `discard`) and a
memory balloon. The **shared** one also ran compilers and tests; the **idle** one ran nothing else.
Speculation and the CPU work landed in the same period, so the totals below include their effects.

## Results

All on the idle machine. The old and new code did not run alternately: the old figures are earlier runs.

`veract bench market --duration 600 --query-rate 5000`, one run each. The new run skipped the audit, and
its virtual CPUs waited 270 s for the host, which coincided with eight of its 20 slowest seconds.

| Figure | `848c8c1` | `15efc7f` |
| --- | --- | --- |
| Settlement p50 / p99 / p99.9 / maximum, ms | 81 / 321 / 784 / 1,224 | 49 / 104 / 169 / 289 |
| Query p50 / p99 / p99.9, ms | 7.1 / 46 / 273 | 6.1 / 21 / 36 |
| CPU time per message, µs | 303 | 328 |
| Node memory at the end, GB | 15.5 | 13.1 |
| Rounds above 1 / 5 / 25 ms, of 38.9 million | | 855,000 / 7,170 / 140 |

| Minute of `15efc7f` | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Median second's p99, ms | 98 | 75 | 67 | 61 | 61 | 60 | 55 | 55 | 56 | 55 |
| Worst second's p99, ms | 263 | 190 | 218 | 187 | 120 | 160 | 143 | 145 | 158 | 149 |
| Median memory, GB | 7.4 | 9.9 | 10.9 | 11.2 | 11.6 | 12.1 | 12.5 | 12.9 | 12.9 | 13.1 |

**The targets of 50 ms, of 1 ms per round and of level memory are missed.** In the second half, compute units
grew by 0.1 GB and storage nodes by 0.9 GB. A slow second recurred every 61 s, which is about the computed
interval of ledger snapshots. `9e011bc` therefore streams snapshots and gives each replica its own interval;
the [ten-minute runs](../measurements/one-machine.md#ten-minutes-with-queries) since then show no such period. With a purge every 20 s, memory was 9.2 GB after three minutes, not 11.

`veract bench market --duration 8 ARGUMENTS` at `9e011bc`, in turn, three times:

| Arguments | Unrelated bids' p50, ms | Their p99, ms | p99 at `2185da5` |
| --- | --- | --- | --- |
| None | 36, 36, 35 | 48, 48, 49 | |
| `--hot-set-interval 2` | 36, 36, 37 | 47, 45, 47 | 107 |
| `--neighbor slow` | 37, 35, 37 | 53, 47, 49 | 97 |
| `--neighbor large` (the only audited runs) | 48, 40, 40 | 71, 52, 52 | 156 |

The large neighbor still costs 4 to 12 ms at p50. Its three members each upload every object to three holders.

`veract bench replay --slots N`, one run each:

| Slots | Restart before, s | At `9f62b02`, s | First read before, ms | At `9f62b02`, ms |
| --- | --- | --- | --- | --- |
| 2 million | 4.2 | 5.1 | 23 | 250 |
| 20 million | 18.6 | 8.1 | 44 | 131 |

At 2 million slots the average process is still below 512 slots, so early checkpoints gain little. The slower
short restart and first read are not explained.

## Changes

Few changes were timed alone from end to end. The third column is the evidence that each one has by itself.

| Cause | Change | Own evidence | Cost |
| --- | --- | --- | --- |
| The first touch of a huge page takes 7.7 ms (median of 512; 0.11 ms if the host still backs it) | No transparent huge pages | `c721365` on the shared machine, 5 s: p99 159 and 113 ms and 7.9 GB with them; 109 ms and 5.8 GB without (one run) | Peak throughput: 251,000 to 320,000 messages/s against 306,000 to 341,000 |
| Any thread that frees memory also purges, once a second | A purge thread, which waits for an idle 10 s | See the first wrong guess | A busy node keeps its peak memory for up to 30 minutes |
| A snapshot cloned the admission state on the lane's thread; tables doubled; a second of message ids expired at once | Linear hashing over tables of about 400 items, a copy in steps with an undo log, and an expiry budget | Not timed alone. One step now handles hundreds of items instead of the whole state | A second hash per look-up |
| Five nodes wrote segments at full speed | 256 KiB steps with pauses that shrink with the backlog; segment sizes that differ by node | Probe with five writers, shared machine: fsync p50 2.95 ms and p90 6.0 unpaced, 0.64 and 2.5 paced, 0.48 and 1.7 alone | Blocks stay in memory longer |
| Removing a file discards its blocks at once | Truncation in paced steps | The same probe: removing five files of 24 MiB stalled an fsync for 6 to 26 ms; paced steps were within the machine's noise of 10 ms | Space returns seconds later |
| The caches of slots and forks filled their budgets, 4 GB in all, and rehashed on the way | Expiry by age; small tables, reserved in advance; large states freed on a worker | Before, rounds of 11 to 16 ms in `clear_page_erms` and `reserve_rehash`. After, forks hold 0.45 GB | A result older than 5 s needs a replay |
| A cursor scanned all records once a second | A set of the records with unfinished work | Before, 3 ms of one lane's samples in one burst | One insertion and removal in a small set per message |
| A query ahead of the unit's execution read storage, so a delay added load | It waits up to 50 ms | Reads through storage: 8,084 of 111,000 before, 86 of 1.8 million after | A read beyond the head fails 50 ms later |
| A checkpoint of 256 MiB was copied whole and sent in 2 MiB batches | Paced 256 KiB batches, encoded when due | Before, 180 ms of copying and page faults on each member | A first checkpoint of 256 MiB takes at least 6 s |
| Comparing large forks located every leaf | Groups with equal masks are compared in order | Before, 4% of a lane's thread | None |
| After a restart, each active process was replayed from up to 20,000 slots back: 4 s of 6.4 s | Early checkpoints; a restore needs no log proof if the head is known | The restart table above | About 24 checkpoints/s in the first three minutes at 60,000 messages/s. Checkpoint slots now depend on timestamps |
| A ledger replayed its blocks on one thread | Blocks are decoded in parallel | Not measured | None known |

## Options for the restart

| Option | Result |
| --- | --- |
| A lower `checkpoint_slots` | Not built: at 500, one process at 100,000 messages/s needs 200 chained submissions a second. |
| States on the compute unit's disk | Not built: it does not help a substitute or a reader, and adds a format that revocations must reach. |
| Report ready before the loads | It changes the figure and not the wait. |
| **A checkpoint after 512 slots per page, at the first slot of a new 10 s period** | Needs no new field in the state. A busy process gets one more checkpoint in 10 s at most, and one above 2.5 MiB none. |

## Wrong guesses

- Moving the purge to its own thread, every 20 s, was supposed to hide it. In a run of 180 s, most of the
  20 slowest seconds were within 2 s of a purge, with fsyncs of 15 to 27 ms. The likely path is the balloon,
  which hands freed pages to the host. Index merges had nearly the same period, so both were changed at once.
- The ledger's clone and the cursor scan were the first suspects. Page faults were larger than either.
- Storing only the non-zero lines of each leaf was built, and replaced at once by the single allocation of
  `crates/vm/src/packed.rs`, which also makes a fork cheap.

## Not done

- Dropping sealed segments from the page cache would save background page faults, but restarts read them at random.
- These still take time in proportion to the state, on a lane's thread: the export of shards for a grant, a full
  cursor (every 300 records), the doubling of a unit's record table, and `ListProcesses`.
- A ledger replays up to 500 bytes of blocks per item of its state, and unexpired message ids are items. So
  a restart takes longer after a minute of high client traffic.
