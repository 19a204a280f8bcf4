# The promises across three regions, with the delays on

## Question

The recorded check on [separate machines](separate-machines.md#the-promises) passed only after the delays between its regions were removed, and its backup never finished under load.
Does it pass with the delays on, with power loss, a backup and a restore? One machine cannot drop the unsynced writes of every file. Eleven storage machines are the fewest with fragments, validators and a spare in three regions.

## Method

Eleven machines of 2 cores, in regions of four, four and three with round trips of 60, 80 and 120 ms. Each ran a storage node and a compute unit, and six a scheduler: 3 lanes, 12 shards, deletion after 5 s.
A twelfth, in the first region, ran an auditor, a market of 3,000 messages/s, and the independent checker of [the combined faults](combined-faults.md), which recorded its own load for 330 s. The builds were development builds with debug assertions.

The faults were power loss on one machine, on two regions in turn and on all eleven; a partition and a one-way partition of a region; a paused region; and an erased disk. No node was dishonest, and no lane or node was added.

## Results

| | `49894756`, one run |
| --- | --- |
| Recorded messages; slots | 58,459; 207,097 |
| The checker, with the delays on | **Passed.** It read its 7,451 logs in 140 s. |
| The market's 72,500 bids: unsettled; slowest | 0; 16 s |
| `audit` of 1,097,918 slots; the auditor at the end | Passed; 0.3 s behind, with nothing missing |
| A backup under load | 231 s, without some checkpoints. The planned restore of one node came before its end, and did not run. |

**This checker allows 150 s for the logs, and the earlier one 90 s,** which this run would have missed too. It reads eight logs at a time through random nodes. A page costs the round trip to that node, and mostly one more to a majority:
its median was 85, 182 and 202 ms by region, and its p99 517 to 765 ms. So round trips take that time, and not reads of deleted blocks.

The same disks then ran `acc6ee39`, after a power loss on all machines. A backup of 547 MB without load took 52 s. After a restore of the whole network from it, all 7,451 logs were unchanged and `audit` passed.
Reading them took 163 s, so **that pass missed the 150 s,** twice, and the second comparison read the rest afterwards.

## Later builds

A second set of machines ran the same faults with another seed, in the order of the columns. The plan also restores one storage node from its backup under load, if that has ended.

| | `aeae21ed` | `49894756` | `e2c9d91f` |
| --- | --- | --- | --- |
| The checker, as it is | **Failed** | **Failed** | **Failed** |
| Its first pass over the logs, after which it reads no child's log beyond 120 s | 128 s | 135 s | 124 s |
| Feeds that did not catch up within its 60 s, of four | 4 | 0, after 54 s | 1 |
| The same history, after the remaining logs and feeds were read | No violation in 215,050 slots | Not done | No violation in 214,433 slots |
| `audit` of 1.1 million slots; unsettled bids of 72,500 | Passed; 0 | Passed; 0 | Passed; 0 |
| The market's slowest bid | 25 s | 15 s | 14 s |
| The backup under load; the restore of that node | 62 s; done | 161 s; not run | 29 s; done |
| One owner's feed from its start, on the idle network | 1,530 rows/s | 1,840 rows/s | Not timed |

So **one run of four passed within the checker's own limits**, and no completed check found a loss or wrong answer. The checker reports each unread log as thousands of violations.
The later builds' feeds may be slower, which single runs do not establish. The slowest bid of 25 s was not traced.

One more run, of `49ea5fbf`, is void: the script restarted a killed node before its lock was free, so that node stayed down. Its slowest bid took 24 s, and its backup 69 s.
