# A takeover under load that never ended

## Problem

On 1,000 nodes a prototype carried 600,000 messages/s, and `86881ea2` lost a tenth of its bids at 300,000 ([the third series](../measurements/time-at-full-size.md)).
At a quarter of the size, 20,000 messages/s for each scheduler lost 46%. Storage used 510 µs per message instead of 285, so a regression was suspected.

**That guess was wrong.** Both collapses were one shard that went from scheduler to scheduler. No run of the prototype lasted long enough for a shard's return under load.

## Storage had not regressed

These are cores of all 100 storage nodes, from the recordings of both series. Each is of 5 s early in the full rate.

| At about 300,000 messages/s | Prototype, paced blocks | `86881ea2` | Ratio |
| --- | --- | --- | --- |
| GB/s received | 6.49 | 6.45 | 1.0 |
| Messages/s assigned | 302,000 | 269,000 | 0.9 |
| All threads | 84.5 | 123.7 | 1.46 |
| User time | 51.8 | 82.6 | 1.60 |
| **User time of the low-priority threads,** which mostly compress segments, with unchanged code | 10.5 | 18.1 | **1.73** |
| Lane threads and event loops together | 27.1 | 46.0 | 1.70 |
| Lane threads alone | 10.1 | 24.4 | 2.43 |

- Unchanged code took 1.7 times as long for the same bytes, so the older processors suffice as an explanation. The earlier factor of 1.3 came from 60,000/s, where wake-ups dominate.
- A round moves from the event loop to its lane's thread once it averages 0.5 ms. Only the sum of both compares.
- No scheduler requested a row at full size, and standbys stored about one snapshot a second. A local profile of 20 storage nodes shows neither; its largest function in those two threads is `memmove`, with 9%.
- The remaining 10% are bytes per message: 239 instead of 215, with proposals 10 ms apart instead of 15, and resent messages.

This is an inference from counters. The two builds have not run on equal machines.

## What happened

| Second | The hot shard at full size |
| --- | --- |
| 13 | Its home has lost 1.7 of 4 cores to its host, and the shard moves. That costs little at 60,000/s. |
| 25 | The load rises to 300,000/s. |
| 27 | The home's exclusion ends, and the shard returns. |
| 28 to 62 | It moves seven more times, once to the same home, and once to a scheduler that has another shard. |

At a quarter of the size the same return came at second 21, and 12 more moves followed. Those successors received 45 to 75 MB/s instead of 15, their inboxes waited 0.3 to 1.9 s, and they assigned nothing.
A grant's state queues behind the deliveries, with a window of 128 kB, so loads took up to 7.2 s instead of 0.14. The leader allows 1 s for the first heartbeat, and 1.5 s for an escalation.
Each replacement made the units send their whole backlog again.

## Method

`scripts/measure-takeover.py` reproduces it on one machine: 10 shards on 18 schedulers, each of which has half of one core. The hot process's home is stopped for 45 of every 50 ms.
All runs had an otherwise idle machine of 32 cores, no audit, and one build with switches. A cell has the bids that timed out after 10 s, and the moves of shards.

**Return:** the home is slow from the start at 25,000 messages/s, and the load rises at second 12 for 18 s. Each cell is one run.

| Changes | 80,000/s | 110,000/s | 140,000/s |
| --- | --- | --- | --- |
| None | 30,173; 14 | 25,797; 16 | 45,579; 15 |
| Priority and the retry budget | 0; 3, with a worst p99 of 3.0 s | 39,753; 17 | 15,191; 14 |
| All five | **0; 1,** and 365 ms | **0; 1,** and 272 ms; again, and 209 ms | Not run |

The second row had the rule against returns too. It never applied, because the first substitute had a shard of its own.

**Flapping:** the home begins to stall at second 3 of 95,000/s. Its grant times out, it seems healthy without load, and the shard returns after 1 to 4 s. The host withheld up to an eighth of the CPU time in the first run of the first three rows.

| Changes | Timeouts; worst p99 in s |
| --- | --- |
| None | 42,561; 0, 2.8; 0, 9.1 |
| All five | 702; 0, 3.6; 0, 5.4 |
| Only idle substitutes and the rule against returns | 0, 3.4 |
| All but the yield | 0, 2.7 |
| All but the retry budget | 0, 2.7 |

In these runs the rule against returns covered only slow homes, and each remaining peak is a return to the home. So it now covers timeouts too.
Only the simulator has run that extension, and the final combination of three changes.

## Changes

| Change | Own gain | Decision |
| --- | --- | --- |
| **A busy shard does not return** for 300 s to a home that was slow or timed out, if its holder has no other shard | With idle substitutes it removes the second takeover, and so the collapse. | Kept. That home reports itself as not ready meanwhile. One that closed its connection, as in a restart, gets its shard back as before. |
| **Idle substitutes first.** The ranking ignored who has a shard. | It is the precondition of the first. A doubled scheduler failed, and both of its shards then moved on. | Kept |
| **Priority:** a scheduler's inbox has a queue of its own for storage nodes | Only measured with the retry budget, in the second row. No gain shows under flapping. | Kept, because of the recorded inbox waits. It costs one lookup per packet. |
| **Retry budget:** a poll resends 8 channels per pair of shards, and 2 more for each that it confirms | Retries fell to between a twentieth and a half, with the priority. Flapping was no better with it. | Removed. A lost burst of 400 channels took over 1.5 s to arrive, because its first confirmations lengthen the others' timeout. |
| **Yield** after each proposal, so that four full ones cannot delay a heartbeat | None | Removed |
| Proposals and pushes reach 15 and 30 ms at 15,000 entries/s in a lane, instead of 22,000 | Not measured. These are the prototype's best intervals at 300,000/s. At 60,000/s proposals are 3 ms apart instead of 2. | Kept |

The commit "Prefer idle substitutes, and yield after each proposal, behind switches" has all of them, and the switches below.

## Remedies of the one-machine table

`bench market --duration 8` at 60,000 messages/s, three runs each, in turn. The default's p99 is higher than in longer runs.

| Setting | p50, ms | p99, ms | CPU per message, µs |
| --- | --- | --- | --- |
| Default | 39, 35, 37 | 58, 50, 51 | 215, 206, 213 |
| 0.5 ms per uncertified cut instead of 1.5 | 36, 36, 36 | 49, 51, 48 | 205, 204, 205 |
| A busy lane pushes every 3 ms instead of 5 | 35, 34, 35 | 49, 50, 48 | 220, 218, 216 |
| Pushes every 2 ms, and those cuts | 38, 35, 39 | 50, 46, 52 | 240, 226, 242 |

**None reaches the release's 42 ms,** and the ranges of the p99 overlap. The default always ran first, which may explain the second row's lower CPU time. All stay as they were.

With a cascade window of 16,384 in schedulers and clients, `bench replay --slots 600000` wrote its log in 8.9, 7.2 and 6.4 s, against 10.6, 7.2 and 7.2.
The first pair had stolen time. That is between no gain and 12%, and the target needs 50%, so the window stays.

## A later attempt at repeated takeovers

A scheduler that stays displaced only because its substitute is faster is now [ready](stalling-workers.md). The repeats remain.

In `forced_takeover_above_the_successors_capacity_does_not_repeat` no grant timed out: an escalation replaced the successor 3.6 s after its grant, and it had
made no proposal for the last 1.6 s. **Wrong guess:** it read only old resends, and so seemed cut off from the units. With a probe by which it could
name the units that it hears, the run had the same replacement and 2,060 slots instead of 2,048, and five takeovers in 20 s. The probe was dropped.

A packet costs that successor 12.5 ms, so by arithmetic the leader's statuses, receipts and forwarded escalations alone saturate their connection. It then
misses the 3 s for an escalated message, which is a promise, and the leader cannot tell that from censorship. Longer deadlines for consecutive holders
would break that promise. What remains untried is to forward fewer escalations at a time, and to slow the units' resends.

A tester also saw a grant end 13 times in 6 minutes without a fault, at 20 million slots. `bench replay` on six loaded cores moved no shard in the 120 s
whose logs were read, with under 2 million slots, so that cause is unknown.

## What still stands in the way

| Limit | Evidence | Untried |
| --- | --- | --- |
| Storage at 600,000/s on the older processors | 3.0 of 4 cores at 480,000/s, over a third of that in the tunnel. The low-priority threads took 46 of 153 cores. No shard looped there. | Compressing later while commits lag; fewer copies of a relayed push |
| Clients under overload | Their requests took 6 of storage's cores instead of 1, and storage received 43% more packets for fewer messages. | Backing off those requests by the credit |
| A forced takeover near capacity | 1 to 3.4 s for the first one. Above the successor's capacity it can still loop. | Longer timeouts for each consecutive holder; holding clients while a shard loads |
| Lane leaders on stalling machines | [Forwarders](forwarders.md#machines-that-stall) | A mean over seconds |
