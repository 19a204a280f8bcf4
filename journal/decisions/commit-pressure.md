# Commits under pressure

## Problem

On 1,000 nodes, `4d126dd` certified a block in 48 ms at 60,000 messages/s. It took 70 to 230 ms at twice the rate, 190 to 340 ms in three regions, and
1.4 s when a region returned. The suspect was the cut leader's thread, with its 5,600 votes a second. Each node's counters showed four causes, and the votes were none of them.

| Counter | Cause |
| --- | --- |
| The cut leader's thread was busy 0.89 s per second, and used 0.37 cores. Followers had 0.64 and 0.30 at twice the rate. The profile had mostly ledger look-ups and frees. | That thread applied and committed all lanes, and for more than half of the time it waited for a core or a lock. |
| In the worst 20 s at twice the rate, 49 of the 100 nodes each fetched over 100 times a second, and many of them used only about 2 cores. The others relayed up to four times their share. | A replica that was 24 cuts behind got no more pushes. A source rests after each answer, however small, so fetches could never close the gap. The quorum then needed nearly every other node. |
| After a region's return, storage nodes 0, 1 and 2 read with 0.65 to 0.70 cores, and most others with 0.15. | Units rotated through all replicas and took the first of their site. Nodes 0 and 1 led the cuts and the control lane. |
| Rayon's threads used 0.10 to 0.23 cores, only on loaded nodes. | Checks split a batch of 64 signatures or more over a second pool. |

The units' choice and the pool were fixed in their own code. This entry has the rest.

## Options

| Option | Verdict |
| --- | --- |
| Count votes on another thread | On paper only. The cut leader's thread used about 0.1 cores more than a follower's, and the signatures were already on a worker. |
| Aggregate votes at the relays | On paper only. It adds a trip and a timeout to every commit. |
| Propose a cut before its blocks are applied | On paper only. It helps one node of a hundred, and an inadmissible block could enter a cut. |
| Workers append under a lease from the machine | Not needed. Each height of a generation has one block, so a block that continues the ledger's last generation is right in any order. |
| **Workers append and commit; the machine lists their blocks afterwards** | Built. The machine takes a ledger's lock only to remove blocks, to start a generation or for a few KiB. |
| Workers also store fetched blocks of other generations | Rejected. Before the first cut, the adoption would see a log that is ahead of its list of premises, and could void certified blocks. |
| Rest in proportion to an answer's size | On paper only. A replica would still chase a moving head, with duplicate checks. |
| **Push to every replica within 256 cuts** | Built. The buffer holds about that much, so only a finite gap is fetched. |
| **The leaders of the shared logs refuse units' reads** | Built, above 32 replicas. Its own gain is unknown: the units' choice was fixed in the same build. |

## Results

One run of each build on 1,000 nodes, on different machines. `f297a2f` also has other changes, to schedulers, units and the runtime.

| Mean in ms, unless stated | `4d126dd` | `f297a2f` |
| --- | --- | --- |
| Block to certificate at 60,000 messages/s | 48 | 40 to 46 |
| The same at twice the rate, by 5 s | 70 to 230 | 57 to 62 |
| There: fetches per second, in the whole tier | 4,000 | 2 to 18 |
| There: the cut leader's thread, cores; an event's wait | 0.40; 2.9 | 0.13; 0.7 |
| There: settlement p50 / p99, over 60 s and 15 s | 312 / 1,226 | 270 / 666 |
| Three regions: block to certificate | 190 to 340 | 165 to 167 |
| There: a push's wait at the cut leader | 44 | 2.2 |
| There: settlement p50 / p99 | 774 / 1,509 | 694 / 1,200 |
| A region returns: block to certificate in the worst 5 s | 1,428 | 203 |
| There: a push's wait at the cut leader | 530 | 4.7 |
| A lane leader is paused: worst second's p99 | 1,027 | 583 |
| A tenth of the machines is killed; restarts: the same | 2,670; 1,951 | 1,320; 395 |

The killed tenth had a lane leader in the first run, and none in the second. Short rounds run on the thread that delivers an event, so the cores of the cut leader's thread
understate its work in the second column.

| One change alone | Method | Before | After |
| --- | --- | --- | --- |
| Workers append and commit, with pushes for lagging replicas and refused reads | Simulator, 40 storage nodes at twice the rate, one seed: p99 by second | 188, 188, 200 | 97, 96, 98 |
| A batch takes all waiting pushes of one lane | `follower_replay`, with one and two pushes' blocks per check: µs of signatures per message | 4.8, 4.7, 5.2 | 2.5, 2.8, 3.2 |
| The same | Simulator, three times the rate: p99 by second | 2,430, 2,352 | 2,239, 2,393 |

The simulator runs a task's code before it charges its cost, so the machine may see appended blocks early, and the first row is too good. Its load is a sixtieth
of the real one and has few chains, which makes the last row too poor.

## Slow and late leaders

| Observation | Change | Result |
| --- | --- | --- |
| A rollback at start-up, for a leader that "sent no reports". The network was not idle: 200,000 spawns had just begun, and events waited 250 to 500 ms for that lane's thread. | A leader whose node still answers has a second more. | In a test, a stall of 1.2 s causes no rollback. The next run had none at that point. |
| A cut leader whose checks stalled blamed the lane leaders. | The age of its oldest check counts as its own delay. | It hands over, and blames nobody. |
| A cut leader that is ten times slower stayed for 3 s. | Time counts in proportion to the excess delay. | Simulated worst second: 3,234 ms, then 1,112. |
| A lane leader likewise, and its stop timed out after another 0.7 s. | The same, and no stop for a leader whose reports are that late. | The lane moves after 1.5 s. Worst second: 4,948 ms, then 2,148. |
| An optional move stopped the leaders in two steps. | All stop at once. | The first move in three regions took 540 ms on 1,000 nodes, and then 170. |
| The loss of the cut leader's region took 3,120 ms to elect, and a rollback. Candidates in both other regions won their pre-elections together, and split the ballots. | The worse-ranked one yields, and a voter waits for its longest round trip. | 890 ms and no rollback, simulated. |
| A replica that had been cut off waited up to 2 s for a lost fetch. | The timeout doubles only for a source that answers probes. | It catches up within 500 ms in a test that failed before. |

## What failed

- **Weighted time moved lanes for their load.** The first version weighted every delay above the limit. On 1,000 nodes it moved one leader at the spawns, with a delay of 144 ms, and one
  at a region's return, with 348 ms; the latter move took 600 ms. Credits keep a burst's delay below about 500 ms, and a slow machine's grows without bound. So the weight
  now starts when a report arrives 700 ms late. That version has not run on 1,000 nodes. The backlog after a simulated restart of all nodes still causes one planned move.
- **An overload excluded a whole site.** With two storage nodes in a site, both served "poorly" in turn, and the lane stayed in another region for a minute. Two of 3,000 seeds found it.
  A delay below 700 ms no longer takes a lane out of its site.
- **A refusal looked like lag.** The leaders first refused a unit's status requests too. In a site whose two storage nodes led the cuts and the control lane, a returning
  unit then waited for ever for its site to catch up. One regional seed in 200 found it.
- **Faster cuts removed a reference.** A leader is slow only beyond the queueing of the cuts. With the backlog at the workers that queueing vanished, and a saturated tier moved a lane by chance.
  The reference now includes the cut leader's own checks and fsync.
- **One pacing formula for all Raft logs** would have removed three constants, but halved the block rate of a lane with 100 replicas. It was reverted.

## Misses

| Target | Result | Cause | Remedies tried |
| --- | --- | --- | --- |
| p99 450 ms at twice the rate | 666 | The certificate takes 58 ms of a mean of 236, so the hops remain. Lane leaders use 3.2 cores, which is where these machines saturate, and their connection threads wait 1.2 s per second for a core. | Workers; pushes for lagging replicas. Not tried: lane leaders check other lanes' pushes in pairs. |
| 1.5 cores per follower | 1.90 to 2.02 | Workers 0.79, connections 0.2, sealing 0.2, and about 0.7 for the kernel and the tunnel. A follower verifies 20,000 signatures a second, one per grant and push. | Workers: no gain, from 1.99. Half as many pushes: 0.68 to 0.74 cores of replay became 0.50 to 0.62, for 10 ms more wait per push by calculation; in the simulator, with half as many cuts, 2.13 cores became 2.08. Not adopted. Without any signature check, which is unsafe, the simulator has 1.88. |
| 400 ms with a storage machine that is ten times slower | 1,112 and 2,148 if it leads, simulated | All lanes wait for a leader until it is replaced, and a burst must not replace it. A rollback alone costs 580 ms. | Weighted time; no stop for a late leader; units ignore a replaced leader's statuses. |
| 400 ms with 0.1% packet loss | 486 in one simulated second of four | Cascades wait about 200 ms before a hop's block, and not for their certificates. The simulator drops a packet where TCP would repeat it. | None in storage. |

A region's loss was noticed after about 0.5 s, and its new lane leaders started 0.4 s later. Its nodes needed about 18 s to catch up after 15 s of absence, as the sources' rests allow.

After a restart of all nodes, the gate is not the delay. In one local run at 20,000 messages/s, on a busy machine, the slowest of five nodes took 2 s longer than the fastest to open its store,
and then 1.5 s to replay its ledgers. The polls, the election and the first generation took under 0.1 s together. With five nodes the gate needs all, so the slowest decides.

## Simplifications

| Item | Outcome |
| --- | --- |
| Timing constants in `storage` and `replication` | Eleven that repeated another's meaning, and the commit's delay, are gone. `replication::timing` has the shared ones. No latency estimator was removed. |
| Signatures below a certificate | Still checked. A fetched MiB needs about 20 checks, and its certificate has 51. |
| One block fetcher | Not done. Raft's refill is the leader's log matching. A repair replaces sealed blocks whose tree may be unreadable, so it cannot name the root that a fetch is proven against. They share the function that reads a batch. |
