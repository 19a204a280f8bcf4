# Delivery cursors

## Problem

A compute unit that restarts or joins a committee has no state. It must find every undelivered
outbox and pending timer of its shards without replaying all their processes, and one member of the
committee may lie. The options below were compared by argument, except where a figure is given.

## What a cursor says

| Option | Result |
| --- | --- |
| The current height, with every unconfirmed process as an exception | At 60,000 messages/s, the messages of the last poll interval are always unconfirmed. By arithmetic, adding and removing them costs about 1 MB/s of log. |
| **The height of 400 ms ago** | Nearly everything below it is confirmed, so a healthy cursor holds heights and timer changes only. Recovery scans 400 ms more. |
| Only a set of processes; find the slot by comparing checkpointed sequence numbers with storage | Needs no trust in a slot, but recovery of one lane would wait for every target lane. |

In a run with 20,000 processes, 120,000 messages and two killed units, the four units that were
running at the end had logged 272 KB of cursors. On a machine so overloaded that cascades took 7 s,
cursors for 560,000 messages took 5.8 MB, so exceptions do cost log space when confirmation is slow.

## How cursors are merged

| Option | Result |
| --- | --- |
| The cursor with the median height | Unsafe: a liar places a cursor without exceptions between the honest two. |
| The two highest cursors, with the union of their exceptions | Safe, but a liar lists a hot process at slot 1 and forces its whole replay. |
| **A vote for each process** | Claims are ordered: `Replay(slot)` by slot, then `Wake(time)` by time, then nothing. An entry above a cursor's height counts as that cursor's `Replay`. The second highest claim is at most that of an honest member. |

The vote needs the blocks above the lowest cursor, so a liar could force a scan from height 0. A
cursor more than 4,096 blocks below the second highest is therefore left out.

## Wrong guesses

- The first design scanned only up to the second highest cursor and let the live feed supply the
  rest. A liar with a higher cursor could then claim `Replay(12)` for a process whose slots 10 and 11
  lie above the honest cursor; the honest claim is "nothing", so the lie wins and two outboxes are
  skipped. The scan now runs to the certified height. A seeded test checks 20,000 random triples.
- Timers were going to be recovered from the cursors. A unit would then attest something that it had
  not executed. `Wake` is now only the time at which the process is loaded, which also keeps 90,000
  idle auctions out of a restart.
- Timers were going to be confirmed by polls of their heads. The unit's own feed already shows the
  entry that fires a timer, so those polls do not exist.
