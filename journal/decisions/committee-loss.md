# The loss and return of two members of a busy committee

## Problem

At 70% of saturation, the loss of two of five units for 8 s delayed bids by 30 s, [also after their return](restarts-with-local-states.md#a-committees-return-missed-and-not-improved). The target for the return is 1 s.

Both units were suspended at once, and every committee was filled up to three members. So each of the three remaining units executed all messages instead of 60%, which at that load is 117% of its capacity. It also had to load 40% of all
processes. Yet only three committees in ten had lost their threshold, and each of those needed one substitute.

## Options

| Option | Verdict |
| --- | --- |
| Refuse bids while a committee is behind | Not built. The window of open cascades does that already. A refused bid is retried and keeps its start time, so it moves the wait and does not shorten it. |
| Move memberships back without preparation | Not built. It ends the overload sooner, but the backlog of the loss is still there at the return. |
| Spread the lost members' shards | Three units are left, and each had all shards. |
| Fill committees only up to their threshold | The least work, but a new rule of placement, which every verifier derives. Not built. |
| **Suspend only as many units as the thresholds need** | It changes only the control leader's choice. The other unit is suspended after 5 s, with preparation, like any single failure. |

By arithmetic, a remaining unit then executes 75% of the messages, and loads 15% of the processes. A unit that was not suspended is a member again as soon as it restarts.
The price is that more committees work with exactly two members for 5 s.

A first version also minimized the change for a committee that had lost all three members, which an existing test refused. Such a committee would wait for the slower of two loads at each hop, so it gets three substitutes as before.

## Result of that choice: still missed

`bench market --rate 175000 --fault kill-committee --fault-at 38 --fault-duration 8 --duration 66` at `1f671c87`, one audited run on 32 cores, whose host withheld 28 core-seconds. The worst second was **14.8 s during the loss and 19.5 s after the return**.
An earlier build had 33 and 31 s at that rate. Other changes lie between the two, so this change's own gain is not isolated.

The units executed 200,000 to 420,000 slots a second during the loss, against 520,000 before, while they replayed up to 450,000. A second and a third wave of replays followed, which by their times are the other unit's planned suspension and the
loads of the returning units: 15,000 to 19,000 a second, of about 30 slots each. So the loads cost more than the lost capacity, and each lane's thread shares them with its live shards.
Not tried: postponing a planned change while a lane is behind, and states that substitutes copy from the surviving members instead of replaying them.

## Second round: what the counters showed

The targets were a worst second of 3 s, and a normal p99 within 10 s of the return. All runs are `bench market --rate 175000 --fault kill-committee --fault-at 12 --fault-duration 8` on 32 virtual cores,
with every node's counters read once a second. Unless a row says otherwise it is one unaudited run, with temporary switches, and the same variant differs by seconds between runs, because each has another placement.

Before the fault a unit's lane thread is 57 to 60% busy with 52,000 slots a second, the nodes use 22 cores, and the p99 is 230 ms. The busiest surviving lane then has up to 15 shards instead of 12,
so its limit is about 78% before any load. The fault costs at least 0.75 s of detection and 0.2 s of recovery, and that backlog drains with the remaining fifth of one thread.

| Cause | Measurement | Change |
| --- | --- | --- |
| **Speculation switched itself on under the overload.** It pauses above 80,000 entries a second in a lane, and resumes below 60,000. The fault took the rate from 87,000 to below that, and the saturated units never brought it back. | Speculated slots rose from 0 to 100,000-260,000 a second, and stayed there for 30 s. A slot took 20 to 24 µs of a lane's thread instead of 11. | A unit reports saturation in its subscription, which halves both limits for 2 s. |
| **A busy process bore the whole overload.** Each ready process got one slice per rotation, whatever its backlog. | The p99 fell by exactly 1 s per second, so those bids all ended together, while assignments took under 100 ms and no load was pending. The cause is inferred from that and the code. | A process gets a further slice for each 32 other ready processes of its owner. |
| **Units loaded shards that nobody waited for**: substitutes in committees that still had two members, the planned suspension after 5 s, and the restarted unit, all 24 shards at once. | Without the planned suspension and the preloads the p99 was normal 6 s after the loss. The restart of one unit then took it to 9.6 s. | Only shards that lack a threshold start at once. The others, and all preloads, wait for spare time. |
| **A recovery scanned from the failed member's cursor**, up to 4,096 blocks back, one page at a time. Storage decodes and hashes all shards' entries for that. | At 30,000 messages/s on a slower machine, the return scanned 5,700 and 6,600 blocks in single seconds, and hashing was 43% of the read threads' time. | A lagging cursor counts only if it can outvote more work than its scan costs. A scan has four concurrent parts. |
| A takeover added 256 pending work items per flush. | Three shards of one lane were recovered 1.1 s after the registry's change, and 0.5 s with 2,048. | 2,048 |

### Each change's gain

The worst second's p99 in s, for bids sent until the return and in the 24 s after it.

| Variant | Seed | Loss | Return |
| --- | --- | --- | --- |
| Before, `06452b5b` | 0; 4 | 32; 27 | 31; 26 |
| Before, without the planned suspension | 1; 5 | 27; 30 | 25; 29 |
| Before, without it and without a return | 3 | 11.4 | |
| Deferred joins and short scans, without any measure of spare time | 0; 1 | 29; 13.2 | 30; 11.2 |
| **All but the 2,048** | 1; 2 | 4.3; 3.5 | 2.9; 1.0 |
| The same without the longer turns | 1 | 5.6 | 8.9 |
| The same without the report of saturation | 1 | 4.4 | 9.5 |
| All, and also 1,024 loads of new cascades and 128 concurrent replays | 1; 2; 4 | 3.1; 3.3; 4.4 | 2.7; 2.8; 1.1 |
| All but the 2,048, while the host withheld 199 core-seconds | 0 | 33 | 35 |

The first three rows had a sampler that took more than a core, which probably made them worse. The scans' own gain was not isolated. The last row shows how little slack there is: with a tenth of the CPU time gone, three units do not carry this rate.
The two larger limits on loads were not kept: 128 replays could take 2 GiB per lane, and the limit of 128 new cascades was chosen for a restart of every node, which these runs did not have.

### Against the release: both targets missed

`e4fe83b4` and `f107d0d2` alternately, with `--duration 40`, without the sampler. Every bid settled and every audit passed. Other changes lie between the two.

| Seed | Build | Normal p99, ms | Worst second of the loss, s | After the return, s | Last second, s | Core-seconds that the host withheld |
| --- | --- | --- | --- | --- | --- | --- |
| 11 | `e4fe83b4` | 243 | 15.5 | 17.9 | 12.3 | 46 |
| 11 | `f107d0d2` | 342 | **21.8** | **20.9** | 2.6 | 71 |
| 12 | `e4fe83b4` | 219 | 15.3 | 16.8 | 5.9 | 4 |
| 12 | `f107d0d2` | 203 | 3.4 | 1.4 | 0.56 | 0.4 |
| 13 | `e4fe83b4` | 204 | 11.5 | 14.0 | 3.9 | 0.6 |
| 13 | `f107d0d2` | 205 | 4.1 | 1.3 | 0.49 | 0.7 |

- **The worst second** is the first. About 1 s of it is detection and recovery. The rest is the drain: the busiest lane's thread is at 100% for 2 to 4 s, and a cascade waits in it at several hops.
- **The return** is not normal within 10 s, nor within 20. The two units replay 100,000 to 170,000 slots a second, and are not done after 24 s. That takes the nodes from 22 to about 25 virtual cores, and the surviving lanes from 80-90% to 90-100% busy.
  Shorter logs to replay would remove it, which is the [missing checkpoint of a quiet process](archived-loads.md#what-remains).
- **A disturbed host** still tips the surviving lanes over, as in the first pair, where the new build was the worse one. Both bad runs of the new code had such a host, but that cause was not isolated. Bids then wait 20 s and more for their assignments.

The standard run and a restart of every node were not measured with this change alone. The latter now preloads only while the lane has spare time.

### Wrong guesses

- **The loads cost more than the lost capacity**, as written above. Pending loads were gone 2 s after the change, and the p99 stayed at 10 s.
- **Joining in steps would be enough.** It changed little while speculation stayed on and the hot process starved.
- The first version checked the members with the registry that a restarted unit had cached. That named the suspended unit, so 10 of its shards seemed to lack a threshold.

### Not built

- Copying states from members: two colluders could then make an honest unit attest a false result, and get it convicted.
- Taking a closed connection as a failure, which would save about 0.5 s of the 0.75.
- Letting a suspended unit wait for saturated substitutes, as a restarted member does. On separate machines its return is what relieves them.
- A deferral without a timeout. It would let three units carry this rate through a long outage, but a runaway could then keep a restarted unit unready for ever.
