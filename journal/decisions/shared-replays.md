# Sharing the replays of reads

## Problem

After a restart, clients resubmitted 1,000 settled messages and asked for their results. Units replayed 21 million
slots of a log of 30,000, and went on after the clients had left. Each request replayed from the last checkpoint, and
kept only its final state, which is of no use to a request for an earlier slot.

## Options

| Option | Why not, or why |
| --- | --- |
| Merge equal requests | The requests differ in their slots. |
| Keep more states | Each costs a process's memory, and a request still replays from the nearest. |
| Put passed results into the cache of recent slots | Encoding 30,000 on the lane's thread stalls it, and evicts the live results. |
| **Keep the passed results as one run, and let a read wait for a replay that shortens its own** | The worker builds the run, and the lane's thread inserts a pointer. |
| One replay per process at a time | Anyone could block all reads of a process with slow ones of old slots. So a read waits only for a replay that ends within one checkpoint interval of its own slot. |

In the test, 134 concurrent requests for results in descending order replay 400 slots of a log of 400, and 50 equal
state reads replay 300. Replaying each by itself would take 26,867 and up to 15,000.

A disconnect stops a replay at its next slice. A gateway's connection outlives its callers, so an expensive read that
has not started after 2 s is refused.

## Equal queries

At 100,000 queries/s to 2,000 processes, a fifth to a quarter failed. No node refused them: each cost a head lookup, two executions, two
signatures and two checks, the backlog passed the benchmark's 65,536, and it counted the rest as failed.

A client could have joined a request in flight, but that may have pinned its slot before the call, which breaks reading one's own
write. So calls share the next request. Sharing then grows with the backlog, which bounds the work by the number of distinct queries.
A unit also repeats its signed answers, which helps across clients. The two were measured only together, with
`bench market --processes 2000 --rate 6000 --duration 3 --query-rate 100000` on an idle 32-core machine, the versions alternately.

| Version | Failed, of 300,000 | Queries' p99, ms | Bids' worst second, ms |
| --- | --- | --- | --- |
| `e729916` | 125,249; 121,132; 112,617 | Failed | 123; 115; 109 |
| `5344d52` | 0; 0; 0 | 20; 22; 21 | 29; 33; 31 |

One client sends all these queries. Many clients share only the units' answers, and 200,000 processes share less.
