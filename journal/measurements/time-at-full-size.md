# Where the time goes at full size

## Questions that only separate machines answer

One machine of 32 cores has no network, 14 nodes, and batches of hundreds of messages. So it cannot show:

1. Where a bid's time goes on 1,000 nodes, now that lanes have five validators and nodes an event loop, and what saturates first as the load rises.
   This needs the full size, because the batch sizes follow the number of nodes. The scripts are rehearsed on 19 machines first.
2. How many bytes each of 100 storage nodes retains per message, at the batch sizes of that network. The same run answers it.
3. Whether fewer active schedulers and committees carry more than 800 shards do. Packet counts say so, but each active node then needs a larger share of one machine.

## Method

The 1,000 nodes of [Scale](../measurements/earlier-figures.md#scale) on 200 machines of 4 cores, 16 generators and one auditor. `scripts/record-machine.py` runs on every machine, and
`scripts/report-phases.py` prints the tables of one period. A bid's percentiles are exact. A phase's mean is exact, and its percentiles are interpolated in
buckets that grow by a factor of 2 to 2.5, so one below 1 ms only means "below 1". Each figure is one run. The hosts are shared, and took 9 to 18% of the
machines' time on average, and over 60% of some. That is far more than in earlier runs, so the latencies do not compare with theirs.

## The limit

A bid crosses the network 38 times: once to its scheduler, three times for each of nine hops, once to the last lane leader, three times for a
second signature and the cut leader, twice for the cut and its votes, and four times for the certificate and the result. An idle round trip takes 2 ms here.
With one fsync of 1 ms, and 0.3 ms per hop for signatures and execution, **the least time is 42 ms**. At the median round trip under load, 2.9 ms, it is 59 ms.

## The first table: `0d1772e1` at 60,000 messages/s

150,000 bids of 30 s. The auditor replayed all 8.3 million slots of the run, and found no false statement.

| Phase | Times per bid | Mean, ms | Typical | Slowest 1% | Machines' means: half / 90% / last | Share of the mean |
| --- | --- | --- | --- | --- | --- | --- |
| **The bid, at the client** | | | **274**, 6.5 times the limit | **1,396** | | |
| The bid, at its scheduler | | 266 | 228 | 1,476 | 236 / 274 / 518 | 100% |
| An entry waits for its proposal | 10 | 8.9 | 7.9 | 25 | 8.3 / 9.2 / 86 | 33% |
| A proposal waits for its block | 10 | 1.4 | 1.4 | 4.9 | 1.5 / 1.5 / 1.6 | 5% |
| A unit executes, and sends the outbox | 9 | Below 0.1 | | | 0.0 / 0.0 / 1.7 | 0% |
| The first attestation waits for the second | 9 | 2.4 | 0.8 | 23 | 1.7 / 2.8 / 93 | 8% |
| The last block waits for its certificate | 1 | 65 | 67 | 234 | 64 / 65 / 88 | 24% |
| Of that: its push; the second signature; the cut's votes | | 9.8; 5.1; 22 | | | | |
| The network and its queues, as the remainder | 30 trips | 2.5 | | | | 29% |
| A round trip, measured apart | | 6.5 | 2.9 | 55 | 5.1 / 10.8 / 39 | |

| Time of the least busy 90% of the machines | Computing | Nodes' system calls | Sending and receiving in the tunnel, and other kernel work | Disk | Taken by the host | Idle |
| --- | --- | --- | --- | --- | --- | --- |
| 20 lane leaders | 13% | 6% | 17% | 1% | 9% | 54% |
| 79 other validators | 9% | 5% | 12% | 2% | 16% | 57% |
| 100 machines of schedulers and units | 15% | 5% | 14% | 0% | 18% | 48% |

- **The machines mostly wait,** for pacers, for the commit and for packets. A bid's own computing is about 1% of its time.
- **The last ones were slower machines.** The eight whose threads waited longest for a core had lost 1.7 to 2.5 of their 4 cores to their hosts. All eight
  used fewer cores than the median machine. Their round trips took 12 to 39 ms. A cascade visits up to ten schedulers, so
  one machine in a hundred reaches a tenth of the bids.
- **The largest phase was a fault in a controller.** Every lane's credit stayed at one proposal per 20 ms for the whole run. See [below](#a-load-spike-that-never-ended).

## More load

[runs-0d1772e1](runs-0d1772e1/) has every table. The hot process gets a twentieth of the messages. Every bid settled. With 40 shards, 40 schedulers and at most 120
units are active, on random machines, and the auditor was 8 s behind when that run ended.

| Messages/s | 800 shards: p50 / p99, ms | Cores | Packets/s | 40 shards: p50 / p99, ms | Cores | Packets/s |
| --- | --- | --- | --- | --- | --- | --- |
| 60,000 | 274 / 1,396 | 257 | 841,000 | 272 / 555 | 159 | 524,000 |
| 120,000 | 316 / 1,073 | 333 | 1,202,000 | 351 / 2,255, with one stall | 184 | 615,000 |
| 180,000 | 341 / 1,416 | 388 | 1,527,000 | 339 / 890 | 219 | 745,000 |
| 300,000 | | | | 447 / 2,067 | 260 | 863,000 |

At 300,000/s the last machine had more work: the hot process's scheduler assigned 20,500 messages/s, and handled 13,000 events/s. Its lane's thread was in a round 96% of the time,
but on a core for only 40%, and its inbox wait was 59 ms. The median storage machine rose from 0.9 to 1.5 cores, which extrapolates to a limit near a million messages/s.

Two runs failed through mistakes in their scripts. In one, generators computed different start times, and so different process ids. In the other, a control with
`aefc3b0d` on the same machines, copying the binary took so long that the start time had passed. So no run compares the builds on equal hosts.

## A load spike that never ended

A lane whose load rises to 2.5 times its usual one while its commits are late holds a longer proposal interval, of up to 20 ms. Two things made that permanent.

| Fault | Fix |
| --- | --- |
| The usual load was not updated during a spike. After an idle period it is 0, so any later load remained a spike, and each late commit renewed the interval. | It follows the load whenever the lag is within its target. A spike from idle ends within 7 s. |
| The nominal latency was twice that of the luckiest block, which is built just before a push and a cut. The lag is the age of the oldest block, which on 100 nodes is always 20 ms more. So ordinary commits were late. | The nominal latency follows the oldest block of each commit. |

No smaller network showed it, because pushes are 3 ms apart there, and the least nominal latency of 50 ms hides the difference.

## Questions for the second series

1. With the load spike fixed and few active workers, what limits 300,000 and 600,000 messages/s? Every storage node receives every message, so only the full rate on 100 nodes shows it.
2. Do shorter intervals for pushes and cuts, or longer ones for proposals, pay? Do forwarders beat few active workers? The simulator has no tunnels and no stolen time.
3. What does `aefc3b0d` achieve on the same hosts?

## The second series

One prototype with the fix above, [few active workers and forwarders](../decisions/forwarders.md), and switches, on another 225 machines. Each row is one run of 35 s on a new
network, without an audit, and each cell has the p50 / p99 of 5 or 10 s in ms. [runs-prototypes](runs-prototypes/) has the tables.

| Design | Hot process | 60,000/s | 180,000/s | 300,000/s | 450,000/s | 600,000/s |
| --- | --- | --- | --- | --- | --- | --- |
| 800 shards with forwarders | A twentieth | 296 / 882 | 500 / 3,157 | 593 / 7,463 | | |
| 40 shards, blocks paced by load | A twentieth | **149 / 462** | | 250 / 769 | | |
| The same | 3,000/s | | | 284 / 468 | 366 / 2,908 | 1,002 / 7,737, and 238 timeouts |
| 40 shards, proposals 15 ms apart, pushes up to 30 ms | 3,000/s | | | 296 / 632 | 325 / 762 | **371 / 1,348** |

- **The fix's own gain** is the wait for a proposal, which fell from 9.2 to 0.3 ms per hop with 40 shards. The p50 fell from 272 to 149 ms, on other hosts and with the active
  workers spread. It costs cores, 200 against 159, because proposals are small again.
- **Pacing proposals beats pacing blocks.** Both batch the units' packets, but the first also saves seven eighths of the proposals, each of which has a signature that five validators check.
- **The tail at 60,000/s was one machine.** A lane leader had lost 2.5 of its 4 cores, and its second signature took 28 ms instead of 2.8. It kept its lane. A cut must be closed, so all lanes waited for it.
- At 600,000/s storage machines use 2.4 of 4 cores, over a third of that in the tunnel, and the workers' machines 1.4. One auditor of 4 cores replays about 300,000 slots/s.
- The first six runs of this series measured nothing: their script passed `--timeout 8`, which the benchmark refuses, and nobody read the first run's output before the others
  started. That cost 7 minutes of 900 cores, and with them the runs with shorter pushes and with `aefc3b0d`. Rehearse every change of a script, however small.

## Questions for the third series

1. Does the default build meet the three targets of 1,000 nodes, with audits? Two runs at full size.
2. Do machines add capacity? One run each at a quarter and at half of that size.
3. Do the simulator's figures for [a region's loss](../decisions/region-loss.md) hold with real connections that time out? The quarter size has three regions with two lanes each, which suffices.

The scripts have changed, so they are rehearsed on 19 small machines again.

## The third series: `86881ea2`

The default settings, except an `archive_delay_seconds` of 5. This build adds [idle rows on disk](../../docs/storage.md#admission-state), [standbys](../decisions/standbys.md), and proposals that are paced by load. It precedes
an adjustment of the rule for load spikes. The 223 machines had **older processors,** without AVX-512, and less stolen time. Two of them had silent links before the runs began.
[runs-86881ea2](runs-86881ea2/) has the tables. Each row is one run.

| Load | p50 / p99, ms | Cores | Target | Audit |
| --- | --- | --- | --- | --- |
| 60,000/s for 25 s | 146 / 349 | 236 | 251 ms and 220 cores: **missed** | Skipped |
| Then 300,000/s for 60 s, with 15,000/s to one process | 452 / none: a tenth of the bids timed out after 10 s | 394, for 262,000/s | 400 ms: **missed** | Skipped. The auditor was 17 s behind, and had found nothing. |
| 600,000/s for 30 s | 2,286 / none: a quarter timed out after 15 s | 409, for 400,000/s | 1 s: **missed** | **Failed:** some assigned bids had not settled 15 s after the load. The replay was ended after 75 s, with its generator's report. |

| Phase at 60,000/s, from second 5 to 20 | Times per bid | Mean, ms | Typical | Slowest 1% | Machines' means: half / 90% / last | Share of the mean |
| --- | --- | --- | --- | --- | --- | --- |
| **The bid, at the client** | | | **143**, 3.4 times the limit | **349** | | |
| The bid, at its scheduler | | 136 | 152 | 434 | 125 / 135 / 209 | 100% |
| An entry waits for its proposal | 10 | 1.7 | 0.9 | 21 | 1.9 / 2.5 / 2.8 | 12% |
| A proposal waits for its block | 10 | 1.4 | 1.4 | 4.9 | 1.4 / 1.5 / 1.6 | 10% |
| The first attestation waits for the second | 9 | 0.9 | 0.6 | 14 | 0.7 / 1.0 / 5.3 | 6% |
| The last block waits for its certificate | 1 | 40 | 39 | 96 | 40 / 40 / 42 | 29% |
| The network and its queues, as the remainder | 30 trips | 1.9 | | | | 42% |
| A round trip, measured apart | | 3.7 | 2.4 | 25 | 3.3 / 4.3 / 18 | |

Up to the 90%, the workers' machines computed for 9% of the time, spent 17% in system calls and the tunnel, lost 5% to their hosts, and were idle for 70%. Validators had 11%, 19%, 3% and 65%, and 2% on disk.
The last machines had again lost 1.2 to 2.1 cores.

### What stands in the way

| Limit | Measurement | Untried |
| --- | --- | --- |
| At 60,000/s: trips and the commit | They are 71% of a bid's time. The mean round trip is 1.85 times the idle one, because each packet wakes a tunnel process. A commit waits about 20 ms for its push and its cut. | Pushes and cuts 10 ms apart at a low load, for more cores |
| Its tail: machines that stall | Above, and in [forwarders](../decisions/forwarders.md#machines-that-stall) | Moving leaders and schedulers by a mean over seconds |
| From 300,000/s: the storage machines | At 600,000/s offered they used 2.8 to 3.1 of 4 cores, with 3.5 to 9 threads waiting. A cut's votes took 211 ms instead of 10, and the credit held the clients, whose retries and escalations add work. | A profile of this build |
| One scheduler | At a quarter of the size, 15,000 messages/s for each of ten schedulers had a p99 of 572 ms. With 20,000, 46% of the bids timed out. The inbox of one scheduler's machine waited 0.7 s. | More active schedulers under load; refusing bids earlier |

**The prototype carried 600,000/s, and this build did not.** The processors explain part of that: at 60,000/s, with equal numbers of events, storage's event loops and block checks took 1.3 times as long.
But at 300,000/s storage nodes used 510 µs per message instead of 285, which is 1.8 times, and their lane threads 2.5 times as much. The rows on disk, the standbys, twice as many blocks and the retries
are all candidates. No run separates them. [A later analysis](../decisions/takeover-under-load.md) of the counters found no regression, but a shard that kept moving.

Whether machines add capacity is not settled. A quarter of the size sustained 150,000/s, and the prototype at full size 450,000/s with a p99 below 1 s, but on other processors. Half the size was not run.
