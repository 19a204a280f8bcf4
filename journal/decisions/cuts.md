# One commit per cascade

## Problem

Release 0.1.0 (`c9b2b94`) had a Raft log per lane. [Speculation](speculation.md) overlapped a hop with one commit, but a
proposal waited at its lane leader until its premise was certified, so ten hops still took ten commits in a row. At 1,000 nodes
speculation was slower than none and was off. `ad77d0f` is the last commit with that premise gate and with per-lane elections
under full replication.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| What commits dependent blocks together? | One Raft log that carries all blocks | Its leader would send 35 MB/s to each of ten relays and admit every proposal. On paper only. |
| | A Raft log per lane, and a second log that finalizes closed prefixes | Two commits in a row, and two kinds of election. On paper only. |
| | **Appointed lane leaders, and one Raft log of cuts** | Built. The restart gate, membership changes and repair of the existing replica serve it unchanged. |
| What does a cut sign? | A new kind of vote | Needs new rules in both verifiers. |
| | **An ordinary block with one record per lane** | A lane's certificate is the old one plus a Merkle path. |
| Where do uncut blocks wait? | In memory | A second copy of the log's append and undo code, and a write after the cut arrives. |
| | **In the lanes' logs** | One fsync covers blocks and cut. A generation truncates them. |
| How many state machines? | One per lane, with shared state | A vote depends on all lanes' tails, which other threads would change. |
| | **One for all lanes** | No races, and the simulator runs it as it is. Its thread is a lane leader's bottleneck: see below. |
| How does a scheduler continue after a rollback? | A new grant with a state snapshot | Every scheduler would reload every shard at each failure of any lane leader. |
| | The same grant | It would sign a void slot again, which is a proof of equivocation. |
| | **A successor grant that each replica derives** | An ordinary grant record, so fraud rules are unchanged. The scheduler undoes its own proposals. |
| Does a new cut leader start a generation? | Always | Simpler, but a rollback for a failure that lost nothing. |
| | **Only if a lane leader has failed** | Built. |
| Who receives a proposal first? | The committee, from the scheduler (two trips) | A premise would name a proposal that no leader has admitted, so any scheduler could force rollbacks. Not built or measured here. A prototype without admission gained 22%. |
| | **The lane leader (three trips)** | Built. |
| When are results sent? | Early, on a premise | Clients would need a proof for each premise, and a new rule in both verifiers. Not built or measured here. The same prototype gained 13%. |
| | **After the certificate** | Results and their verification are unchanged. |
| Fewer signature checks on replicas | Each checks half | Weakens the guarantee that one honest voter stops an invented entry. Rejected. |
| | Each proposal signs its predecessor | At 1,000 nodes a push holds about one proposal per grant, so it saves nothing. |

## Faults that were found before they ran

The [models](../../crates/models) found three, and a later merge one:

1. A successor kept the nonce of a grant without proposals. A duplicated request can be granted twice, so that nonce did not
   identify a state, and an honest scheduler could sign a certified slot again. Only a derived nonce is kept now.
2. A deferred first cut of a generation has already changed the lanes. A cut therefore covers only blocks of its own generation.
3. A lane leader must stop when such a cut truncates its lane, and not only when it enters the log.
4. A replica's report, and the check that a drained node has left, read the replica set from a lane's last block. Under cuts
   only the log of cuts has one.

## Pacing on 14 machines

Each node had a 4-core virtual machine, with a round trip of 2 ms. The load was 60,000 messages/s, and each row is one run of 8 s
unless it says otherwise.

| Change | Settlement p50 / p99, ms |
| --- | --- |
| Release, 20 s | 89 / 126 |
| First version, 20 s; again; and for 32 s with faults | 86 / 123; 90 / 134; p50 112 |
| First version at 1,200 messages/s | 42 / 54 |
| Cuts 1.5 ms apart per uncertified cut instead of 0.25, pushes 3 ms instead of 0.75, results and feeds 4 ms | 81 / 110 |
| The same with proposals 2.2 ms apart; 0.7 ms instead of 1.2 | 90 / 120; 101 / 139 |
| The same with datagrams | 89 / 147 |
| Cuts 3 ms, pushes 4 ms, polls 100 ms | 82 / 110 |

The guess that removing nine commits would halve the time was wrong here. A commit took 3.8 ms on these disks and had
already overlapped most of a hop. A hop is three trips, and takes 3.7 ms idle and 7 ms under load, because every packet
passes a user-space tunnel on a busy machine. What helped was to spend less on the commit, for which a cascade now waits once.
The intervals of cuts and pushes were kept.

In three regions, the first run took 25 s to spawn 200,000 processes, and had a p99 of 3.8 s. The scheduler's window assumed
that a result takes under 200 ms, and fell to its minimum. It now scales with the commit latency.

## 1,000 nodes

[The last section](#the-figures-of-the-first-release-with-cuts) has the set-up. Each row is one run, of 10 to 54 s and without an audit.

| Version | Messages/s | Assignment p50, ms | Settlement p50 / p99, ms | Observation |
| --- | --- | --- | --- | --- |
| Release | 60,000 | 50 | 490 / 740 | |
| First version | 60,000 | 132 | 651 / 9,022 | Settled 40,000/s. Six generations in 7 s, and 63 units suspended. |
| Cuts 9 ms apart | 20,000 | 42 | 182 / 694 | Each unit spent a tenth of a core, which is what 100 certificates of 51 signatures cost. |
| The same, and a quarter of the polls | 36,000 | 59 | 179 / 431 | A lane leader's machine was in a round 66% of the time. |
| Changes 1 to 5 below; cuts and pushes 18 ms apart | 60,000 | 92 | 233 / 542 | Stable |
| Nice 15 instead of 5, and no rounds on workers | 60,000 | 84 | 212 / 509 | |
| Instead: cuts 23 ms, pushes 25 ms, blocks 4 ms, proposals 3 ms | 60,000 | 86 | 209 / 1,879 | One stall of 2 s at a generation; its cause was not traced. |
| Both, with pushes 20 ms, blocks 3.5 ms, proposals 2.5 ms; the 12 s before a fault | 60,000 | | 148 to 183 / 227 to 449 by second | Kept |

The first version collapsed because lane leaders ran out of CPU time. Each is also a replica of 19 other lanes, and at this size
nearly every message has a proposal of its own, with a signature that all 100 replicas check. A leader that lagged was replaced,
by the lowest node id and so often by a slow machine or the control lane's leader, and each rollback added load. The changes were
measured together, so their separate gains are not known:

1. Pushes are checked on workers of low priority, and relays forward them first.
2. The cut leader sends certificates straight to the lane leaders.
3. Appointments prefer fast nodes and avoid the control lane's leader.
4. Uncertified blocks travel as datagrams.
5. A node with many peers requests fewer acknowledgements of datagrams.

Leaders were still replaced every 3 to 10 s, because they lagged as replicas. That now takes 3 s instead of 350 ms.

In three regions the p50 / p99 was then 1,038 / 4,098 ms, and the busiest unit executed only 55% of its slots early. The limit on forks
counted a copied chunk once per slot instead of once per fork. Fixing that, and doubling both limits of speculation, was a wrong
guess: the share stayed at 57%. A unit dropped the waiting entries beyond one round's fuel, so a hot process that had fallen behind
never returned to speculation. With those entries kept, the share on 14 nodes rose from 95% to 100%, and the run
from 1,471 / 3,811 to 644 / 967 ms; lane leaders in their sites and the scheduler's window changed too.

| Later version, on other hosts; 25 s | Settlement p50 / p99, ms | Observation |
| --- | --- | --- |
| `569bfb2`, audited | 266 / 2,056 | The control lane's leader was slow and fetched blocks. It checked them on the threads of its connections, missed heartbeats, and suspended working units four times. |
| Release | 582 / 8,807 | Not traced |
| `569bfb2` again | 226 / 586 | |
| Fetched blocks are checked on workers too (`274774b`), audited | 190 / 452 | No generation under load |

Workers also checked a narrow tier's blocks at first. The simulator then showed that a cut leader with slow workers stalls every
cut, so they do that only on a wide tier, where that weakness remains.

## Failures

[Worst seconds](#worst-seconds) has the figures. The plot shows the worst generator.

![Settlement p99 by second](../measurements/cuts-failures.svg)

| Run | Events, by second |
| --- | --- |
| All faults | 8: the cut leader is killed. 15: a lane leader is paused. 22: the hot scheduler is killed. 29: a tenth is killed. 41: all restart. |
| A tenth, with catch-up from followers only | 15: killed. 27: restarted. |
| 14 nodes in three regions | 7: one is cut off. 19: it returns. |

An earlier run of all faults, with the pacing that was kept, peaked at 474, 895, 1,422, 2,607 and 4,450 ms. So the gain of sparing the
leaders, from 13.5 to 4.8 s, is within the difference between runs.

## Not tried

- A thread of its own for each led lane, or leaders that store only their own lane promptly.
- Pushes of all lanes at the same instants, which should shorten the wait for a closed cut by about half an interval.
- A cut leader in the region that is nearest to a quorum.

## The figures of the first release with cuts

At 1,000 nodes and 60,000 messages/s, a bid settles in 190 to 265 ms at p50, against 490 to 580 ms in release 0.1.0. Its p99
was 452 ms against 740 ms in the best run of each. **The targets at that size, and most recovery targets, are missed.**

### Set-up

| Item | 1,000 nodes | 14 nodes |
| --- | --- | --- |
| Storage | 100 nodes, each on its own 4-core AMD EPYC virtual machine | 5, likewise |
| Schedulers and compute units | 400 and 500, with 4 and 5 on each of 100 such machines | 4 and 5, each on its own |
| Load | `veract bench market` on 16 more machines | On one with 8 cores |
| Build | Release, `274774b`; † adds the choice of fetch sources in `19790e9` | Release, `570831c` |

Settings are the defaults; release 0.1.0 had `send_datagrams = true` at 1,000 nodes. The round trip is 2 ms when idle. *Three regions*
puts a third of the nodes in each of three [sites](../../docs/deployment.md#sites), with round trips of 60, 80 and 140 ms.

Traffic passes through user-space tunnels, which cost about 100 µs of a machine's CPU time per packet. Hosts are shared, and their
speed varies by a factor of two. A percentile is the median generator's, and includes the first seconds of load.

### Latency

Cells give p50 / p99 in ms for every run, of 15 to 25 s. Every bid settled. The runs marked * were audited, and passed.

| Network | Release 0.1.0 | With cuts | Target | Result |
| --- | --- | --- | --- | --- |
| 1,000 nodes | 490 / 740, 582 / 8,807 | 190 / 452*; in the 14 s before a fault, 197 to 242 / 407 to 613 by second † | 120 / 200 | **Missed** |
| The same, assignment | 50 / 108, 57 / 1,513 | 77 / 151 | p99 100 | **Missed** |
| 1,000 nodes in three regions | 2,420 / 3,720, on another day | 836 / 2,845 | 700 / 1,300 | **Missed** |
| 14 nodes, alternately | 105 / 134, 95 / 125, 99 / 126 | 87 / 118, 82 / 118, 97 / 135 | 80 / 120 | **p50 missed**; p99 met in two of three |
| 14 nodes in three regions | 1,565 / 3,093, on another day | 644 / 967* | 700 / 1,200 | Met |

| At 1,000 nodes: median (worst) machine | Storage | Schedulers and compute units |
| --- | --- | --- |
| Cores in use | 2.5 (3.3) | 1.8 (2.9) |
| Sent, MB/s | 34 (58) | 2.5 (16) |
| Disk growth, MB/s | 27; release 0.1.0 had 25 | None |

### Worst seconds

Each figure is the worst second's p99, from one run at 60,000 messages/s; the region's is at 12,000. The runs without † were audited, and passed.
[Failures](#failures) plots them.

| Event | Worst second | Normal again after | Target | Result |
| --- | --- | --- | --- | --- |
| 1,000 nodes: the cut leader is killed | 676 ms | Stays normal | 800 ms; 2 s | Met |
| A lane leader is paused | 1,251 ms | 2 s | The same | **Missed** |
| The hot scheduler is killed | 975 ms | 2 s | The same | **Missed** |
| Every tenth node of each role is killed, which includes all schedulers and units of two lanes | 2.4 s; 2.5 s † | 8 s; 6 s † | 2 s; 5 s | **Missed** |
| They restart 12 s later | 13.5 s; 4.8 s † | Over 15 s; 5 s † | Stays normal | **Missed** |
| 14 nodes in three regions: one is cut off | 4.9 s | 5 s | 3.5 s | **Missed** |
| It returns | 5.4 s | Over 12 s | Stays normal | **Missed** |

### Causes of the misses

| Miss | Cause |
| --- | --- |
| Latency at 1,000 nodes | A hop takes 12 ms, and the one commit 60 ms. Nearly every message has a proposal of its own, and decoding and verifying them costs each replica a core. A lane leader also sends 10,000 packets/s, and its state machine is busy 73% of the time, so each hop queues there. Pushes and cuts are 20 ms apart to leave it that much. |
| p99 in three regions | The hot process's units executed only 57% of its slots before their certificate. By the code, they dropped a backlog that exceeded one round's fuel. They now keep it, which has not been measured at 1,000 nodes. |
| p50 on 14 nodes | A commit takes 4 ms there, so little is gained. A hop is three trips through busy tunnels: 7 ms, against 3.7 ms when idle. |
| A paused lane leader; a tenth; a lost region | Timeouts of 350 ms for a leader and 750 ms for a committee precede the rollback and the hand-over. The rest is not traced. |
| Returns | Replicas that catch up fetched from leaders, which † avoids. Units get their seats back before their lane's leader, and a returning leader failed once more. The shares of these are not traced. |
