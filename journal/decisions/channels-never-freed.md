# Channels are never freed

**Found by** the model that [measured memory](memory.md) for 30 minutes. [Rows on disk](admission-on-disk.md) have since closed it. This run separates growth per channel from growth per message.

## Method

Two networks ran `fd57fa9` side by side for one hour, on four cores that tests shared. Each had three storage nodes, three compute units, one scheduler and one lane, and used 0.8 cores and 1.8 GB of disk.
One had 128 shards, and so kept creating channels. The control had one shard, and so at most one channel per process. Both got this load, and every chain settled:

```sh
veract bench chain --processes 20000 --rate 220 --hot-rate 0 --duration 3600 --seed 1 --skip-audit
```

Each node's anonymous resident memory was sampled every 15 s. Channels were counted afterwards from the certified logs.
The table has the medians of the two minutes before each time. Memory is the mean of a role's nodes, in MB.

| Minute | 2 | 10 | 20 | 30 | 40 | 50 | 60 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Messages, thousands | 34 | 140 | 272 | 402 | 534 | 667 | 800 |
| Channels, thousands | 11 | 72 | 134 | 188 | 239 | 285 | 329 |
| Storage node | 78 | 148 | 178 | 192 | 201 | 214 | 220 |
| Scheduler | 23 | 27 | 31 | 35 | 38 | 42 | 45 |
| Compute unit | 86 | 102 | 99 | 96 | 97 | 98 | 98 |
| Control: channels, thousands | 5 | 16 | 19 | 20 | 20 | 20 | 20 |
| Control: storage node | 75 | 142 | 162 | 169 | 171 | 182 | 181 |
| Control: scheduler | 23 | 23 | 23 | 23 | 23 | 24 | 23 |
| Control: compute unit | 86 | 99 | 94 | 90 | 89 | 88 | 88 |

The control then took 2,500 messages/s for 29 more minutes, in two runs with 1,000 new processes each.

| Messages, millions | 1.4 | 2.0 | 2.6 | 3.2 | 3.8 | 4.5 | 5.2 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Storage node | 232 | 241 | 244 | 246 | 255 | 262 | 271 |
| Scheduler | 29 | 29 | 29 | 29 | 29 | 29 | 29 |
| Compute unit | 102 | 106 | 105 | 105 | 106 | 110 | 111 |

## Result

| Slope, in bytes | Storage node | Scheduler | Compute unit |
| --- | --- | --- | --- |
| Per channel: the difference between the networks, from minute 20 | 141 | 70 | 31 |
| Per message: the control, from 1.4 million messages | 10 | 0 | 2 |

A unit's channels are part of the process states, which its budget bounds. Its growth in the second table is mostly a step after each run's start.

**A storage node's 10 bytes per message had not levelled off, so this run does not exclude a leak.** It had no heap profile. The earlier one attributed such growth to index pages
and the footers of up to 128 open segments, and these nodes had only 40 segments after 3.8 million messages.

## What grows per message

A later heap profile found bounded structures that fill slowly, and no leak. One storage node with 47 segments ran under `heaptrack`, with the system's allocator,
and was offered `bench chain --processes 1000 --rate 3000` for eight minutes on an overloaded machine. Live MB by allocation site:

| Structure | After 101 s | After 492 s | Bound |
| --- | --- | --- | --- |
| Tables of the unsealed blocks, whose capacity doubles | 7.6 | 14.3 | One segment per log, while sealing keeps up |
| Index pages | 2.8 | 7.4 | 32 MiB |
| Merkle nodes, whose capacity doubles | 8.4 | 12.6 | 32,768 blocks per log beyond the unsealed ones |
| Footers and dictionaries of open segments | 5.5 | 6.4 | 128 segments, here about 14 MB |
| All sites | 205 | 219 | |

Those four grew by 14 bytes per offered message. The other large changes were in the unsealed and cached blocks, which swing with each seal.
By the code, only 40 bytes per segment, 32 per term and the open index files follow the history. No run was long enough to reach all four bounds,
and this one cannot show a leak of about a byte per message.

## Attempts

These were worked through on the code, and none was built.

| Design | Why not |
| --- | --- |
| Forget an idle channel | Attestations do not expire, and a unit without cursors sends its outboxes again. The shard would admit number 1 a second time, and refuse the source's next number for good. |
| Forget a retired source's channels | The same replay, unless a record of the retirement stays, which is as large as the channel. |
| Let deliveries expire | An outage or pause that outlasts the expiry would lose messages. |
| Keep cold channels on the disk | The only safe bound. It needs a new stored table, reads in every replica's admission, and a look-up protocol for schedulers, which have no disk. That was too large a change to exactly-once delivery to test in the time. |

**Test.** `channels_that_are_idle_for_longer_than_any_expiry_leave_the_memory` was an expected failure.
