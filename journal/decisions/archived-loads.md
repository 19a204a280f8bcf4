# Loads from deleted blocks

## Problem

On separate machines, the [loss of a region](region-loss.md#separate-machines) cost 5.3, 12.4 and 31.5 s at ages of 17, 62 and 107 s. In the third loss the substitutes' loads almost stopped, while
storage's read threads used 7 to 14 cores. That run deleted blocks 5 s after archiving them, which was only a suspect.

One machine shows the same, and a control without deletion does not. The cost of a slot is a cliff, not a slope: at an age of 70 s deletion doubled it, and at 150 s it made it 40 to 70 times that of the control.

| Cause | Effect |
| --- | --- |
| A quiet process has about one entry in a chunk of 16 KiB, and loads arrive in random order. | Once the deleted blocks exceed the cache of 64 MiB, most entries cost a fetch. |
| A third of the fragments is lost with the region. | Each of their chunks costs `k` fetches and a decoding. |
| A request for 128 logs failed at its first absent byte, and was repeated from its start. | It needs several retries per log, and its page shrinks from the ninth. The unit then asks for the other logs one by one. |
| A node has 64 fetches in flight. | At 140 ms that is 450 per second. |

The first two show in the counters: 1.7 to 2.2 GB were fetched for 62,000 to 87,000 replayed slots, and a third of the fetches decoded. The last two are from the code. In the profile at 70 s,
copying and decompressing frames led; fetching and decoding were small.

## Options

| Option | Result |
| --- | --- |
| **Prefetch for 32 logs of a request before it waits** | Chosen. It gains nothing alone, but it shows within a few rounds which files a wave needs. |
| **Fetch a whole file after 128 missed lookups in 10 s, and keep that local copy for five minutes** | Chosen. A copy costs the file's size, whichever fragments are lost. |
| A larger cache in memory | Not built. It moves the cliff by a few minutes of history. |
| Holders extract the entries | Not built. Nobody holds the lost third, so that still costs `k` chunks per entry. |
| One pass over a shard's blocks for all loads | Not built. Loads arrive over minutes, with their processes' next messages. |
| Count a large lookup as several misses, and cancel a copied file's queued chunks | Built in `ab51fafa`, and removed: see below. |
| Checkpoints by age | Not built: see [what remains](#what-remains). |

A copy is readable from memory at once, and is then written in paced steps to a file without a name. Unsynced, the kernel would write it back in one burst beside the write-ahead log.
Its lifetime is fixed, which bounds both the writes that a reader can cause and the effect of a damaged copy. Twelve are in memory at a time, and all take at most 16 GiB and half of the free space.
Sequential reads of blocks count no misses, so feeds and refills copy nothing.

## Measurements

Eleven storage nodes and six units, with 100,000 processes, 20,000 messages/s and an archive delay of 5 s. After 150 s, three units and three storage nodes are killed. `scripts/measure-loads.py --rate 20000 --age 150` does that;
these runs used an earlier form of it, which counts for 25 s instead of 20. Temporary switches turned the changes off.

**The 32-core host was overloaded by other work, so these are counts and CPU times, and no latency is valid.** In seven of the twelve runs p99 exceeded 10 s before the fault, also in the control.

| Build | Loads in 25 s | Read threads' CPU time per replayed slot, µs | Host's load average |
| --- | --- | --- | --- |
| Before, `6c43a3e7` | 213; 223; 223 | 786; 809; 471 | 116; 139; 223 |
| Only the prefetch | 238 | 531 | 253 |
| Only the copies | 3,187 | 127 | 263 |
| **Both**, as in `3ec910bf` | 26,985; 27,349; 21,041 | 32; 25; 29 | 152; 109; 213 |
| Both, and `ab51fafa` | 25,951; 15,174; 16,868 | 27; 29; 26 | 152; 129; 298 |
| Control: no deletion | 26,268 | 12 | 196 |

Before, no bid settled after the fault. In the run with the least other work, the worst second took 10.4 s and bids were normal after 14 s. That is far from the target of 2.5 s, and says little about an idle machine.
The copies arrived within 7 to 11 s, while the control's loads ran at full speed from the first seconds. Two runs with copies were audited, and passed.

A scan now also skips the second file of a segment once it has found the segment's last slot. That was not measured alone.

Normal operation makes no copy: the counter was 0 before the fault in the one run that printed it. So retained bytes are unchanged. A wave took 35 to 47 copies of 32 MiB on eight nodes.

### A wrong guess

The first loads are those of busy processes, whose lookups request hundreds of chunks each and count as one miss. I expected weighted misses to start the copies sooner. They arrived later: over 13 to 23 s instead of 7 to 11.
Probably single files were copied early, and since a read waits for every earlier fetch, the small lookups that find the other files stood still meanwhile. The host's noise could explain it too. Nothing showed a gain, so it was removed.

## What remains

**A load's cost is still not independent of the network's age.** It replays every slot since its checkpoint, and a quiet process has none for 512 slots per page of memory, however old they are.
`load_of_a_quiet_process_replays_few_slots_of_earlier_hours` is expected to fail: each member replays all 401 slots of a log of three days.

By extrapolation, a network of 200,000 processes that has run for days replays at least 256 slots per load on average. A third of them on three members is 50 million slots, or 600 s of storage's CPU time at the control's
12 µs, before any read of a disk. Beyond 16 GiB of such history, a node falls back to chunks, which is the row "Only the prefetch". Neither was measured.

The remedy needs three parts:

1. A checkpoint at the first slot of each period of about 30 minutes, once a process has some 16 further slots. That is at most 111 per second for 200,000 processes, and keeps most tails in local segments.
   Checkpoint slots are part of the state transition, so the rule is permanent for the entries that have it. Its cost in objects and in the holders' memory needs runs of hours.
2. Logs of at most 256 slots must look for checkpoints. They are replayed from slot 1 now.
3. Restores in batches. Each takes about five round trips, and a lane runs 32 at a time, which across regions would be under 100 per second.

None of them is built. A period of 30 minutes would also change nothing between the ages of 15 and 150 s that a benchmark compares. [Joining in steps](committee-loss.md) only keeps the replays that no threshold needs from delaying messages.

The first loss on separate machines took 5.3 s with almost no history, so age is not the only cause. An untested suspect: one owner's new cascades have 128 loads under way, and each crosses regions.
