# Restarts, waves of loads and old results with local states

## Method

One run of each version on an idle 32-core machine, without an auditor. So small differences mean nothing. The release is `aefc3b0d` with the new options of the benchmark.
"First" is the commit "Keep states on the disks of compute units" before the event loop, without an audit. "Second" is `7c1ec3e3`, which also has all other changes of its time; its host withheld 142 core-seconds.
The audits of the release and of the second passed, and every bid settled.

```sh
veract bench market --duration 180 --fault kill-all --fault-at 150 --fault-duration 1 \
    --cold-auctions 20000 --cold-history 10 --cold-at 172 --old-results 1000
```

The first had its cold bids in 2 s instead of 4, and 300 reads.

| Figure | Release | First | Second | Target |
| --- | --- | --- | --- | --- |
| Worst second's p99, s | 16.9 | 9.2 | 6.4 | 5: **missed** |
| p99 within 1.5 times normal, after the restart | Not before the cold bids, at 21 s | Never: 109 ms against 44 | 9 s, until the cold bids | 10: met |
| The same at ten times the history | | | **Not measured** | |
| Other bids during the cold ones, worst second, ms | 6,625, with a backlog left | 2,964 | 495 | 200: **missed** |
| The cold bids' p99, ms | 7,244 | 3,033 | 524 | |
| CPU time per old result, ms; its p50 latency | 74; 26 | 58; 18 | 55; 14 | 6: **missed** |
| Cores of the store's threads before the fault | | 0.51 | 0.49 | |

## The restart

| Seconds after the kill, in the second | What happens |
| --- | --- |
| 0 to 1 | The outage |
| 1 to 2.6 | Storage replays its blocks since the last snapshot: 2.1 s in the first. |
| 2.6 to 3.5 | Elections, and the units' recovery |
| 3.5 to 6 | 44,000 loads a second with 4 to 9 slots each. 25 cores are busy, 4.4 of them with storage's reads. |
| 6 to 10 | Up to 71,000 loads a second, mostly of processes that have no message yet |

So 3.5 s pass before the first load. Storage's replay follows the size of the admission state, which grows with the channels, so a longer history is likely slower. More frequent snapshots were not tried.

The second has three changes that were measured only together, and with the event loop:

| Change | Why |
| --- | --- |
| Loads for new cascades come last | In the first, each of ten hops waited for a queue of 20,000 loads. |
| Short logs are verified and replayed on the lane's thread | 14 s after the first's restart, a load took about 8 ms, by the number of pending ones, in a dozen changes of thread. |
| Processes of the last two minutes are loaded unasked | The first still made 8,000 loads a second after 20 s. The second made 3,000. |

## The wave

The cold bids double the load for 4 s, and add 31,000 loads a second with almost no replay. Only 600 loads were pending, so their queue is no longer the wait. 25 cores were busy, and the units' lane threads went from 1.5 to 6.1.
I did not separate the cost of the loads from that of the bids.

## Old results

The second's p99 was 210 ms, as long as a replay of a whole checkpoint interval, although a hot process should have a state every 512 slots. That interval grew with the state's size above 8 KiB, and a hot auction's state
grows with its pending bids, most of all in an outage. This cause is a guess from the code. The interval now grows only above 256 KiB, **which was not measured on the idle machine**. One pair of runs on a busy one, with 75,000 slots, an outage and 100 reads, showed no gain: 17 ms per read before and 19 after, with a p99 of 218 and 119 ms. So the cause is still open.
The figure also includes what the idle nodes do meanwhile. A small cluster on a busy machine, with 75,000 slots and no outage, took 5.4 ms per read for 3,000 reads, some of them from the cache of replayed results.

**The cause was in storage.** A profile of 400 reads had a third of all samples in one function. Every read of a process's entries first walked its entries in the unsealed tail, from the newest back to the requested slot, and
located each one's block by a binary search. A hot process has tens of thousands there, a result takes several such reads, and the walk held the lane's lock. Slots are consecutive, so the walk now skips as many entries as the slots differ.
I had looked only at the replays, which were 263 slots each in that run.

## A committee's return: missed, and not improved

`--fault kill-committee --fault-at 38 --fault-duration 8 --duration 66`. The versions ran at the same time on 14 cores each, at 70% of what they settled in 4 s of overload. Both audits passed.

| | Release, 89,000 messages/s | Second, 92,000 |
| --- | --- | --- |
| Median second's p99 before the fault, s | 0.5 | 0.6 |
| Worst second during the loss; after the return, s | 32; 30 | 30; 28 |

The loss makes the backlog, not the return. The three remaining units have no local state of the shards that they take over. They replayed 200,000 to 320,000 slots a second, and executed 35,000 to 75,000 messages a second
of the 92,000. On all 32 cores at 175,000 messages/s, the first executed about 135,000 with three units, and had 33 and 31 s.

The returning units do use their disks: 12,000 of 17,000 loads a second. But they execute on standby beside the three, on cores that are already full, and were still on standby 20 s later. They now skip the preload of a state that is only a few slots behind; that gained nothing visible.
[A later change](committee-loss.md) reduces the work of the loss.

## A third run

The first command again at `1f671c87`, on an idle machine, with a passing audit. It has many other changes, so no gain belongs to one.

| Figure | Second | Third | Target |
| --- | --- | --- | --- |
| Worst second's p99, s | 6.4 | 6.9 | 5: **missed** |
| p99 within 1.5 times normal, s after the restart | 9 | 12 | 10: **missed** |
| Worst second during the cold bids; their own p99, ms | 495; 524 | 129; 124 | 200: met |
| CPU time per old result; its p99 latency, ms | 55; 210 | 11.8; 75 | 6: **missed** |

- The restart has the same shape, and nothing in it was changed: over 3 s without an execution, of which storage's replay takes 20 cores in one, and then 5 s at up to twice the rate. Storage then used 12 cores instead of 5 for another 10 s, which was not traced.
  More frequent snapshots remain untried: they could save at most that replay, and would multiply the snapshots' share of the writes. Ten times the history was not measured.
- The rest of an old result was not profiled. By the code, a state of this size is retained every 2,048 slots or more, and two members each restore it and replay half an interval. A shorter interval would shorten the history that fits the disk.

## The release restarted a third slower than `18840e1`

That did not reproduce. `bench replay --slots 2000000` restarted in 4.62 s with `18840e1` and in 4.57 s with the release, one run each; [earlier](../measurements/cost-of-correctness-fixes.md) runs had 4.1 to 4.2 and 5.3 to 6.3.
Their timelines by thread were alike: storage answered after 1.6 s, and the units then made 25,000 to 28,000 loads and replayed 5.5 to 5.8 million slots, with 24 to 28 cores busy. Those are the processes that the last cursors had not passed.
The kill follows the last bid at once, so their number probably depends on the cursors' age, of up to a second. I expected the new wait for checkpoints in the readiness check; no node reported it.
