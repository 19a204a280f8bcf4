# The promises and the targets on separate machines

## Questions that only separate machines answer

1. Do the promises hold through real power loss, which drops unsynced writes of every file, and with three regions? One machine only imitates that for the write-ahead log.
   The smallest network with fragments, validators and a spare has 13 machines. The scripts of the larger runs are rehearsed on them too.
2. With the takeover loop of schedulers fixed, does the default build meet the targets of 1,000 nodes, with audits? Every storage node receives every message, so only the full size shows it.
3. Do machines add capacity? The same cluster grows from a quarter to a half and to the full size, and each size runs one ramp.
4. With local copies of archive files, does a region's loss still cost more as the network ages? The quarter size suffices.

## The promises

11 storage nodes of 2 cores in three regions, 60, 80 and 120 ms apart, with deletion on and an auditor. The [independent checker](combined-faults.md) recorded its own load for 300 s, beside a market of 3,000 messages/s.
The faults were power loss on one machine, on two regions in turn and on all machines; a partition and a one-way partition of a region; a paused region; an erased disk; added lanes; and an added and a removed storage node.
Each build ran once, with a new seed. No node was dishonest, and no disk was old or failing.

| | `6c43a3e7` | `2298443d` |
| --- | --- | --- |
| Recorded messages; slots | 25,815; 67,229 | 28,379; 71,273 |
| The market's 70,000 bids: unsettled; slowest | 0; 65 s | 0; 67 s |
| The check, with the delays between regions | **Failed:** 1,123 logs were not read within 90 s | **Failed:** 221 logs were not |
| The same check, after the delays were removed | Passed | Passed |
| The continuous auditor at the end | Over 250 s behind, with up to 1,553 false "missing" messages | 0.2 s behind, with none |
| A backup under load | Unfinished after 110 s, when its machine lost power | The same |

Neither run lost a slot or gave a wrong answer to a client. The first led to the [fixes of reads across regions](../decisions/remote-archive-reads.md), and the slow logs and backups are a known issue.
So the planned restore became a second erased disk. After the second run, without load and delays, a backup of 879 MB took 37 s, and the restored node was ready after 5 s. An audit of all 916,536 slots then passed while four storage nodes were off.

## The full size

The machines and the method are those of [the earlier series](time-at-full-size.md), with 16 generators and four auditors, and [runs-2298443d](runs-2298443d/) has the phases. Each row is one run.
**The hosts took 7 to 23% of the machines' time, and over half of some.** So these latencies compare with the control, and not with earlier series.

| Load | p50 / p99, ms | Cores | Target | Audit |
| --- | --- | --- | --- | --- |
| `aefc3b0d`, 60,000/s for 25 s, as the control | 267 / 1,887 | 313 | | Skipped |
| 60,000/s for 60 s | 287 / 1,161 | 213 | Cores met. The p99 is below the control's, but **misses** 251 ms. | Passed |
| 300,000/s for 60 s, with 15,000/s to one process | 408 / 5,157 | 318 | 400 ms: **missed** | Passed |
| 600,000/s for 30 s, after a ramp | 2,132 / 15,992 | 391, for 542,000/s | 1 s: **missed** | Passed |

- **Every bid settled,** within timeouts of 20, 30 and 60 s. The previous series had 10 and 15 s, so the last row would have had timeouts there too. The four auditors ended at most 0.6 s behind.
- At 60,000/s the p99 was 759 ms from second 5 to 30, and 1,311 ms afterwards. The slowest machine was a lane leader that lost 2.4 of its 4 cores, and kept its lane. A block waited 91 ms for its certificate, against 40 in the previous series.
- At 300,000/s the p99 was 1,278 ms from second 10 to 30. The logs show six moves of shards, and no [endless takeover](../decisions/takeover-under-load.md). The worst seconds came in the half that had four of them.
- At 600,000/s the storage machines used 2.6 to 2.7 cores, with 3.5 to 5 threads waiting, and a commit took 417 ms. That limit is unchanged: every storage node receives every message.
- **Retention** at 60,000/s, over 39 s and with standbys, was 42.2 GB per node and day on average, and 59.4 at most. Fragments took 30.7 of it, and indexes 6.4 on average but up to 21.8. The busiest node misses 50 GB.

Two further runs measured nothing, because one command started the second while the first was still starting. That cost three minutes of the full size. The loss of a tenth of the machines was not run.

## Capacity

![The highest tried rate with a p99 below 1 s](capacity.svg)

[capacity.csv](capacity.csv) has every step. The quarter's bar is from `008e45d9`, whose machines lost about 10% to their hosts. With `2298443d` they lost 16%, and the same rates had 1.3 to 1.7 s.

**By this measure, more machines did not add capacity.** A cut waits for its slowest lane and a bid for its slowest scheduler, so more machines bring more stalls. The highest throughput does rise:
321,000, 393,000 and 542,000 messages/s. The quarter had timeouts from 350,000/s, with a passing audit, and the half from 400,000/s, without a final audit. Moving lane leaders off stalling machines is still untried.

## A region's loss

The set-up of [the earlier run](../decisions/region-loss.md#separate-machines), with a timeout of 60 s. Every bid settled, and both audits passed. Cells have the other two regions' worst second at the loss, and after the return.

| Age at the loss | `86881ea2` | `008e45d9` | `2298443d` |
| --- | --- | --- | --- |
| 17 s | 5.3; 2.4 s | 5.9; 2.8 s | 12.1; 3.0 s |
| 62 s | 12.4; 6.3 s | 8.8; 2.2 s | 8.2; 5.1 s |
| 107 s | 31.5 s | 8.4; 4.1 s | 7.2; 3.9 s |

With [local copies](../decisions/archived-loads.md) the cost no longer grows over these ages. **All miss 2.5 and 2 s.** The first loss, and its spread from 5 to 12 s, was not traced.
In the middle run the auditor tried to [refute two true messages](../bugs/true-message-counted-as-unprovable.md), and in the last one none.
