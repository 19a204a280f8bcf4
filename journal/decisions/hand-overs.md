# Hand-overs of committee seats

## Problem

A committee that lost two members stalled until their suspension, 5 s later. Their return stalled it again, for 6 s on
14 nodes and 30 s on 1,000: the registry gave the seats back after 2 s of heartbeats, and a unit only then began to
load. [Substitutes](substitutes.md) had the same pause, smaller. Two units that reached storage but no scheduler kept their seats for ever.

## Preparing a seat

| Option | Result |
| --- | --- |
| A suspended unit warms its own base shards, and says so in its heartbeat | The first unit to return also becomes the substitute for its absent neighbours, and would take those seats cold. It does nothing for substitutes. |
| Copy states from a member | One member could hand over a false state, and hashing every state to compare costs more than a short replay. |
| Follow the feed for a while | It warms only the busy processes. With Zipf traffic many bids touch one that has been idle for seconds. |
| Scan old blocks for active processes | Thousands of small blocks per unit, read from disk by storage. |
| **The control lane's leader previews the change, and names each unit's new seats** | Chosen, with lists of resident states from the members. |

On standby a unit runs the whole pipeline and only withholds its attestations, so getting the seat is a resend of its open
channels. Three cases needed care:

- A checkpoint that the standby passes may not have counted when the members fail, and none of its descendants could. Its submission waits for the seat.
- A member's list can be ahead of the standby's feed. The preloaded state is then dropped when its slot arrives.
- A unit that was away for an hour would execute the whole hour. Beyond 32,768 blocks it recovers from cursors again.

Preloading 119,000 states on the standard cluster took about 10 s, and about 75 µs of the units' CPU time each. After the
seats moved, the units loaded no further state. That machine had a load average near 90 on 32 cores, so its latencies say little.
At 12,000 messages/s it was saturated: p99 rose from 0.7 s to 4 s while the substitutes prepared, and the 30 s timeout ended the wait.

The substitutes also log 11 MB of cursors, for their timers, in records that were large enough to hold up their lane.
At 600 messages/s the worst second was 954 ms with records of 512 KiB and 646 ms with 48 KiB, against 210 and 270 ms
before the fault. That is one noisy run each. A fixed 48 KiB would take a million timers 700 commits, longer than peers
wait for a cursor, so an update is cut into about 24 records.

## Replacing a committee

Waiting for preparation is pointless once the threshold is gone, and 5 s of silence is too long. The timeout is 750 ms: one
heartbeat interval, and a retransmission or a new connection at a round trip of 150 ms. A new leader pings every node,
because a unit needs several probes to find it. Starting the preparation at 500 ms would overlap it with the timeout,
but a standby would have to hold its results, and a false suspicion would start loads. It was not built.

**Wrong guess: a leader that is cut off cannot do harm, since it cannot commit.** The simulator's log showed it append the
suspension of the three healthy units 19 ms before it stepped down. Had the partition ended then, that block would have
committed. An urgent change now needs heartbeats from most schedulers and units.

## Units that reach no scheduler

Schedulers confirm nothing, so such a unit saw only stalled channels, and escalated them. The lane leader then found that
the scheduler used none of those attestations, which is its rule for replacing the scheduler, and the next one does no
better. This comes from reading the code. A unit now pings one scheduler per heartbeat, and reports when none has
answered for three. The leader believes it only if it hears one of those schedulers itself. A unit that is cut off from
only some schedulers is still handled by moving their shards.

## Results

In the simulator, with 14 nodes; the longest five-hop cascade of each period, in ms.

| Case | Before | During | After the return |
| --- | --- | --- | --- |
| Two members lose power | 20 | 690, and 20 from the next second on | 20 |
| Two members are cut off from the schedulers | 20 | 1,040, and 20 from the next second on | 20 |
| Both units of a region lose power | 420 | 1,315, then 780 with the scheduler in the other region | 420 |

The simulator has no model of CPU time, so it shows round trips and not contention.

## Channel windows

A channel with a backlog got a window of 192 while another owner used its lane. That is a rate limit, and a steady load
above it never drained a burst: in the simulator, the backlog of 6,000 messages/s grew from 10,300 to 20,200 in 2.5 s
after one burst. A larger constant only moves that rate. The window now doubles while its round trip stays within 1.5
times that of the smallest window, and the backlog returns to its earlier size. What a true flood now costs its
neighbours was not measured.

## Timing constants

This added eleven timeouts and intervals: four for failure detection, three for planning, three for standby and one for
preloading. None is derived from a measured round trip; they are sized for 150 ms.

## Lost regions, and quiet returns

On 1,000 nodes, a fifth of the bids never settled while a region was cut off, and one lane offered its shards 205 times in 10 s.
The simulator did not show it, because its connections took no time. A first connection takes three round trips, so an offer to
a substitute 140 ms away needs 560 ms, and expired after 400. The next offer went to another unconnected one. An expired
offer can now be accepted while its shards have no holder. With connections that take time, and a lane leader that far from the substitutes,
the simulator needed 2.2 s and 121 offers without that, and 0.9 s and 61 with it. It did not show the stall for the whole outage, so
this cause is likely but not proven.

**Wrong guess: the lost schedulers of the lane are tried one by one.** They are if a lane has fewer shards than schedulers, which
took 22.8 s in my first layout. In a real layout each has held a grant, so it is already suspected, and ranking them last changed
nothing. That rule was removed again.

| Change | Evidence | Gain |
| --- | --- | --- |
| Units return lane by lane | All 50 prepared together | On 1,000 nodes they returned in groups within 10 s. |
| Loads leave a replica that lags | Each range that it lacked cost a proof from the lane's leader | No proofs in the test, against a timeout |
| Polls leave such a replica, and a refused poll is not urgent | After a region returned: 298,000 retries and 41,000 expired reads in 5 s, and 50,000 polls/s instead of 18,000 | The first version failed at that size; see below |
| A former member attests for 250 ms more | A cascade met a seat change, at which the scheduler still counted the old committee | 95 to 20 ms in the simulator |
| A replay does not wait for a dead object holder | A substitute was not prepared after 10 s | It is, in the same run |

- I blamed the 95 ms on forks that a standby had withheld, and the unprepared substitute on false marks of lag. Both were possible and
  are fixed, but a trace of the packets showed the causes in the table.
- Pausing between batches of preloads was considered and dropped: latency during a batch would be the same, and preparation twice as long.

### Judging lag by the age of blocks failed

In the next run on 1,000 nodes commits took 1.7 s after the region's return, so every replica's new blocks were old. Units marked
19,000 replicas as lagging, left their own sites, likely for the one that did lag, and 3,600 loads failed. Meanwhile all 165 returning
units were declared prepared. Now an old block only starts a comparison with the lane leader's height, a suspended unit probes its
site's replicas before each answer, and a return that was not prepared kept the substitutes for 300 s instead of 30. On 1,000
nodes the return was no quicker for it, and the longer timeout was taken back: in 35 of 10,639 seeds a unit was still suspended 120 s after
the faults had ended. A lost site still returns as a whole, because placement would give the first group all its lanes.

### Loading stalled shards first: removed

With two of five units lost, 24 seats load at once, but only 4 committees are stalled. `5344d52` postponed the other seats by 2 s.
At first that ignored sites, so a threshold needed a remote member, and the longest simulated cascade took 855 ms instead of 675.
With that fixed it still lost. `bench market` on an idle 32-core machine at 60,000 messages/s, the versions alternately; p99 in ms:

| Fault | Second | `e729916` | `5344d52` |
| --- | --- | --- | --- |
| `kill-committee` | The first | 1,486; 1,492; 1,836 | 2,047; 2,108; 1,856 |
| | The third | 66; 72; 88 | 206; 606; 542 |
| | The worst after the restart | 163; 221; 181 | 210; 181; 212 |
| `kill-compute` | The worst, while substitutes prepare | 801; 124; 124 | 113; 131; 124 |

The postponed loads made a second peak, and the first did not shrink, so the other shards' loads are not what a stalled one waits for.
That version also gave one owner's loads three threads instead of four. Both changes were undone.

This added four timing constants: two for lag, the overlap of seats, and the delay of forwarded meter readings.

## Returns that cost nothing, and what a region's loss waits for

Each figure is one run on 1,000 nodes at 60,000 messages/s, as the worst second's p99 in ms. Changes to the schedulers and to storage
lie between the builds too.

| Event | `4d126dd` | `f297a2f` | Target |
| --- | --- | --- | --- |
| A tenth of the machines is killed | 2,670 | 1,320 | 2,000 |
| They restart | 1,951 | 395, against about 260 | 1.5 times normal |
| A region is cut off; bids of the other two | 8,995 | 8,183 | 3,500 |
| It returns | 22,000 and more; 3,703 bids timed out | 6,682, and normal after 7 s; none timed out | Normal |

### A restarted unit believed its old registry

In the 5 s of the restart, units recovered 234 shards, scanned 200,725 blocks and replayed 1.1 million slots, although they return ten at
a time. A unit starts with the registry that it cached before its failure, so it recovered its seats from its own old cursors before it heard of its suspension, and
then kept them on standby. It now waits for a replica's registry version first. In the first 2 s the units then recovered and replayed nothing;
in the next 5 s the first groups followed with 95 shards, 7,478 blocks and 251,000 slots. The 40 returning schedulers were the other suspect. Units learned of them by
[a poll every 500 ms](delivery-polls.md), and both changes are in the second run.

### A returning site

Its units found their own replicas behind, and read 15 s of feed from the other sites, [most of them from the cut leader](delivery-polls.md#all-units-of-a-site-chose-one-replica).
A certificate took 1,428 ms. A suspended unit now does nothing until its site's storage has caught up, and that wait no longer counts
towards the 30 s after which seats move unprepared. A unit can prolong only its own wait, because most of a site's units must report it. The old
probe had also taken a refusal for a pass. A certificate now took 203 ms in the same 5 s.

What remains is mostly load. The clients of the lost region sent 15 s of bids at once, so the schedulers assigned 497,000 and 358,000 messages
in two periods of 5 s instead of 300,000. The hot scheduler's thread was busy for 4.2 s of the second period, and its lane was moved once for
serving poorly. The site's seats had not returned 21 s after it did, because most of its replicas were still fetching blocks.

### The loss

| After the cut, about | `4d126dd` | `f297a2f` |
| --- | --- | --- |
| The committees change | 1 s | 1 s |
| All but a few shards are recovered | 3.5 s, and the last at 4.6 s | 1.8 s, and the last at 2.8 s |
| The substitutes' grants are active | 2.6 s | 1.8 s |
| Bids have their assignments | 8 s | 8 s |

**Wrong guess: the units' recovery sets this tail.** It became twice as fast, and the tail stayed. The hot process's new scheduler
received 513 client messages in the first 5 s and 4,442 in the next, and none waited there. The clients had not found it. A client asks
for a lane's leader in the order of the replicas' ids, one search at a time, so it ran into the lost site's 33 consecutive nodes until its
timeout of about 7 s. That explanation comes from the code and from the equal times.

### One machine

`bench market` on an idle 32-core machine at 60,000 messages/s, the versions alternately, with the counters read every 0.5 or 1 s; p99 in ms.

| Fault | Second | `3f68109` | `f297a2f` |
| --- | --- | --- | --- |
| `kill-compute` | The worst, when the substitutes start | 542; 106; 115 | 134; 113; 121 |
| `kill-committee`, and a restart after 3 s | The first | 1,683; 1,550; 1,839 | 1,913; 1,591; 1,879 |
| | The two after the restart | 164, 170; 111, 151; 128, 112 | 70, 56; 62, 60; 58, 55 |
| | The worst, while the return is prepared | 170; 151; 128 | 161; 202; 215 |

The earlier 4 s for 7 s after a restart appeared in neither version. The first second is the 750 ms of detection, and then 20,000 loads.

The peak of `kill-compute` is the first half second of the standby. The substitutes join 12 shards at once, and every message needs a load: 6,000 to
8,000 of them, with 180,000 replayed slots. The units' lane threads go from 2.6 to 5.1 cores, over eight threads, while each affected committee needs both
of its remaining members. A certificate takes 1 or 2 ms longer. The later preloading uses as much CPU time, but at a p99 of 45 to 70 ms.

A unit now joins a few shards at a time. Waiting for each step's recovery was tried first. Across regions a step then took about a second, and a
suspension that had needed less than 10 s missed that limit. So a step waits only for states to preload.
Its gain on an idle machine was not measured separately.

### A restart of every node

Units keep no state, so each member replays the log of every process that gets a message, and most logs are too short for a checkpoint.
One trace of `f297a2f` on a busy machine had 10,000 processes, 9,000 messages/s and a history of 360,000 slots. Storage took about a second to
open, and the module another to compile. The units then loaded 13,500 states and replayed 490,000 slots in 6 s, after which latency was normal.
The replay thus grows with the history, as does that of storage.

After 152 s at 60,000 messages/s on an idle machine, no bid settled for 16 s, and latency was normal after 26 s. A first extrapolation gave storage's own
start 11 s of that. A trace on a busy machine refuted it: storage's replay ends within 4 s and takes 15 s of CPU time, but its reads of scattered entries
for the units' loads take 107 s, with one 8 KiB frame per entry. Shortening that needs checkpoints for short logs or states on the units' disks.
