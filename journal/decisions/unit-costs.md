# A compute unit's CPU time and memory

## CPU time

At 60,000 messages/s the five units took 104 of 271 µs per message, on a loaded machine at `3f68109`. The targets for all nodes are 150 µs
there and 45 µs at saturation. **Both are missed, and the units' part is unchanged.**

| Share of the units' time, by `perf` | At 60,000/s | With a backlog |
| --- | --- | --- |
| The kernel: sockets and wake-ups | 21% | |
| Signing | 7% | 2% |
| `memmove` | 7% | 9%, over 20 callers with at most 1% each |
| The allocator | 6% | 8%; a quarter is the packed state |
| SHA-256 | 3% | 5% |
| The VM, with loading and committing the state | | 20% |
| Opening and dropping forks | | 4% |
| Adopting forks, with the outbox | | 13% |
| Results | | 6% |

With a backlog a message took 60 µs, or 20 per member, against a floor of about 3 ([CPU per message](cpu-per-message.md#roofline)). Forks were the first
suspect, and are 4%. No function has more than `memmove`.

Two remedies ran as switches in one build of `14abd5d`, in turn on an idle 32-core VM: `bench market --duration 4 --skip-audit`, twice each.

| Variant | µs per message, all nodes | p50 / p99, ms | Stored bytes per message | Kept |
| --- | --- | --- | --- | --- |
| None | 363, 346 | 32 / 41, 30 / 39 | 516, 625 | |
| One signature for a round's deliveries to all schedulers, each with its part of the tree | 349, 340 | 31 / 45, 31 / 38 | 721, 722 | No: 3%, within the noise, for more proof hashes in every replica |
| The third member of a committee attests nothing ahead of the certificate, but executes, retries and sends results | 312, 304 | 32 / 42, 31 / 40 | 582, 601 | No: see below |

Preallocation distorts stored bytes in runs this short. The silent member saves 13%, twice what it did [before run-ahead](lazy-third-executor.md), and is the largest step that we know.
The switch had no failure detection: with one of the other two members down or slow, each hop would wait for a retry, which follows a poll. It needs a scheduler
that asks the third member when a first attestation stays alone for a few round trips. That was not built.

A third attempt counted the busiest processes by slice, without a look-up for each slot. That removed a function with 1.1% of the units' time, and was dropped.

## Memory

One of three units, with 66,000 processes and 20,000 messages/s at `3f68109`, in MiB:

| Seconds | 0 | 30 | 60 | 90 | 120 |
| --- | --- | --- | --- | --- | --- |
| Resident heap | 417 | 578 | 645 | 682 | 713 |
| States | 153 | 187 | 202 | 211 | 217 |
| Forks for readers | 0 | 9 | 21 | 30 | 37 |

Only these two gauges grow. States grow as rarely used auctions get their first bids, so that is the application's data, and the budget bounds both.
The rest of the growth is the cache of recent slots filling, and [the allocator](memory.md).

## Guests that grow at once

Since the limit of workers became one per owner and node, 24 workers could each add 128 MiB twice, in the instance and in the state. A unit with a budget of
512 MiB passed 5,074 MiB after 1.3 s. Forks of run-ahead were the first guess, but nothing counted the memory of any running guest.

| Option | Why not, or why |
| --- | --- |
| A permit for every message above 4 million fuel, as replays have | Two slow loops would block a lane's other slow messages. |
| Start an owner with two workers, and double that while nothing grows | It slows every burst, and a guest can wait until it has all. |
| **The VM stops a transaction that grows by 16 MiB, and it runs again with a permit** | Only growing messages queue. The repeated work ends at the first large `memory.grow`. |

Fast eviction also starts sooner: above the budget by its largest state or by half, and no longer by 2.2 GiB. With the permit, the test peaked at 4,125 and 4,995 MiB, and with both at 4,659, against its
cap of 5,012. At most 1.4 GB was live; the allocator kept the rest, and its [shorter decay](memory.md) then gave 2,683 MiB. Each figure is one run.
A guest that reserves memory in one message and fills it in the next still needs no permit.

## Checkpoints of a large upgrade

A neighbour's p50 [rose](vm-version-2.md) with successive upgrades of 256 MiB. Here another owner ran 20 ten-hop cascades a second on the idle VM, and the process was
upgraded after 1 s and after 3 s. An upgrade takes 831 million fuel, so the second reaches a checkpoint. Each row is one run, and each cell spans the seconds' p50 in ms.

| Uploads | Seconds 0 to 3, with both upgrades | Seconds 4 to 8, with the uploads | Mean commit in those, ms |
| --- | --- | --- | --- |
| Three members each to three holders, at 40 MB/s | 12.1 to 13.4 | 14.8 to 16.6 | 2.3 to 2.5, then 2.5 to 2.9 |
| A quarter of that rate | 14.0 to 15.9 | 13.5 to 15.5 | 2.7 to 3.1, then 2.6 to 2.9 |
| Each member to one holder | 12.9 to 14.4 | 13.2 to 14.9 | 2.4 to 2.8, then 2.5 to 2.8 |

So the upgrade itself delays nobody, and the 2 ms begin when the uploads are due: nine copies, 360 MB/s, on one machine's sockets and disk. Either remedy removes the step,
but runs differ by as much as the step, and p99 stayed below 25 ms in all. Neither is kept. The slower rate needs 26 s for this checkpoint. With one uploader for each holder,
one failed member leaves a holder without the objects on which later checkpoints build.
