# A disturbance must not feed itself

## Problem

On 1,000 nodes, release `e729916` took 21 s at p99 after a tenth of the machines restarted, with twelve generations in 19 s, and 10 s
at twice the rate. One deadline judged a lane leader: it had to report, to hold a recent certificate and to have supplied its blocks, all
within 350 ms. Any extra work made leaders miss it. Each miss rolled back all lanes, and the repeated work made more leaders late.

Returning nodes were that extra work: near the end of their catch-up they fetched from the lane leaders. Their return also moved lanes and
Raft leaders back, each lane with a rollback. Meanwhile nothing replaced a leader that was slow but regular.

## Options

| Question | Option | Verdict |
| --- | --- | --- |
| What ends a generation at once? | A missed deadline, doubled for each short generation | The old rule. It reacts only after several rollbacks. |
| | **Silence, timed only while a majority answers the cut leader** | Built. A cut leader with slow links then blames nobody. |
| How does a working leader lose its lane? | A hand-over within the generation | Units have executed more than was pushed, and only a generation fences grant snapshots. On paper only. |
| | Stop all leaders at once | A slow leader would stall every lane while it drains. On paper only. |
| | **Stop those that lose a lane, then the others** | Built. It costs one more round trip. |
| What measures a lane leader? | The round trip of its report | A node that runs 50 of every 300 ms answers at once whenever it runs. |
| | **The average age of the cut leader's knowledge**, from an echoed time | Built. It covers stalls and both directions of the link. |
| What measures a Raft leader? | Its commit latency | It cannot tell a slow leader from a network across continents. |
| | Voters campaign against a leader that they find slow | Needs a second kind of election, which races with the leader's appends. On paper only. |
| | **Each replica probes its peers, and a leader compares itself with the voters' median** | Built: 20 probes per second and log. Storage nodes do not lie, so a leader can depose itself. |
| Who serves a catch-up? | Leaders for the last 32 cuts | The old rule. Every lagging replica was in that range. |
| | **Leaders only for an uncertified cut** | Built. A majority holds every other cut. |
| How fast? | A rate relative to the load | An idle network could not refill an empty disk. On paper only. |
| | **A rest of four sync latencies after each answer** | Built. That latency includes the source's queues, and is 0 on an idle node. |
| Signatures below a certificate | Send a certificate with each answer, and skip them | Not built. Since [chained proposals](chained-proposals.md), a MiB of one lane needs one check per grant, about 20 at 1,000 nodes. The certificate has 51. |
| Two units attest a premise that never exists | Convict them | No proof exists, because void blocks are not kept. |
| | Hold their proposals at the lane leader | An honest scheduler's grant would wait, again and again. |
| | **The cut leader names them, and schedulers and lane leaders ignore their premises** | Built. A premise is false once its lane's leader has reported, later than the block arrived, a lower height. No honest unit can be accused. |

## Measured

The simulator's busy tier: 40 storage nodes and 10 lanes, `disturb restart-tenth` and `disturb double-rate` with `--rate 1000 --duration 6`, seed 1,
one run each. The figures are the worst second's p99 in ms. The last column also contains the split of the storage machine and the credits, which
landed between, so its gain is not that of catch-up alone.

| | Before | Silence only, and planned moves | Also catch-up and leaders by speed |
| --- | --- | --- | --- |
| p50 before the disturbance | 379 | 294 | 218 |
| A tenth is killed | 1,488 | 1,654 | 931 |
| It restarts | 1,485; one rollback | 675; none | 574; none |
| Twice the rate | 3,714; three rollbacks | 1,317; none | 2,231; none |

A restart still costs more than 1.5 times the p99 of about 300 ms, for one second. Twice the rate got worse in the last column; the cause was not traced.

| Later change, one run each | Before | After |
| --- | --- | --- |
| A leader is slow only beyond the queueing of the cuts, and no lane is fetched while a worker checks it; with other changes on main. Twice the rate: | 1,872 and a planned move | 707 and none |
| New lane leaders get the certificate of their appointment at once. Before, only the old ones did, and with every cut. A lane leader is paused: | 1,040 | 822 |

Each rule has a test of its own in `crates/sim/tests/simulation`, and `scripts/mutations/generations.toml` removes it. These run without CPU costs, on
five to twelve storage nodes, where a cascade normally takes 13 ms.

| Rule | Fault | Without it | With it |
| --- | --- | --- | --- |
| Lateness is no failure | 300 ms are added to all links between storage nodes | Two rollbacks and a move | None |
| Timeouts need a majority | The cut leader hears nobody for 600 ms | A rollback and a move | None |
| Joint failures | Three leaders fail within 100 ms | Two rollbacks | One |
| A slow lane leader moves | It runs 50 of every 300 ms | p99 240 ms | 13 ms |
| An unreachable one moves | It is cut off from the schedulers | Nothing settles | 13 ms |
| Probes | 200 ms are added to the cut leader's links | p99 1,625 ms | 13 ms |
| Their lateness counts | The cut leader runs 50 of every 300 ms | p99 247 ms | Normal |
| Futile moves stop | Every leader of one lane is slow, for 40 s | Six moves | At most four |
| Heavy pushes extend the timeout | Twice twelve messages of 1 MB, on 200 Mbit/s | Six rollbacks | None |

There a paused lane leader costs 342 ms in the worst second, a paused cut leader 427 ms, and a killed one of either kind 14 ms or less.

On 1,000 real nodes, with only silence and planned moves and the split machine, the restart of a tenth started no generation, and the schedulers' mean
settlement rose from 133 to 153 ms for 5 s. That run led to four more changes:

| Observation | Change |
| --- | --- |
| Three killed leaders caused three rollbacks in 260 ms, one as each connection closed. | A generation passes over every node that has been silent for 100 ms. |
| A lost region's lanes moved twice: anywhere, and 6 s later to their fallback sites. | They go there at once. |
| That rollback came after 1.3 s. Likely, followers that waited for blocks said nothing, which stopped the cut leader's clock. | They answer every 50 ms. |
| Returned replicas let 8,000 reads per second expire, and the tier fetched 300 times per second without any fault. | A replica that is far behind refuses reads, and none fetches while its pushes flow. |

In the next run, killing a tenth caused one rollback and the steady p99 was 200 to 245 ms. But a paused lane leader cost 1,045 ms, the restart of a tenth 1,464 ms
for one second, and the loss and return of a region still more than 20 s. Four new leaders had not started 3 s after the region's loss, which caused a second rollback.
Two causes follow from reading the code; their fixes were not measured at that size:

- After each failure a replica asked the source with the next id, and a region's nodes have consecutive ids. It could try up to 33 dead or lagging nodes in turn, with growing timeouts.
  The simulator deals nodes to its sites in turn, and so hid that. Each source is now a new draw among the nodes that answer probes.
- The cut leader sent up to 512 cuts again at each heartbeat to a follower that was only waiting for blocks. The follower now says so.

## What failed

- **A free node attracts roles.** A node that had just lost its lane for a slow uplink was the only one without a role, so both Raft leaders moved to it, and the
  new term knew no exclusions. The tier went through four rollbacks in 20 s. The excluded node now remembers its exclusion, and shows it in its headers.
- **Lost probes count.** After the loss of a region, a leader in a site of its own found itself slow, because its peers' medians ignored the nodes that no longer
  answered. I first blamed the move away from another role, and restricted that twice, without effect on this case.
- **A transfer across continents lost its election.** The old leader resumed its cuts 200 ms after the start, and so got ahead of its successor. The timeout now starts again with the request.
- **3 s for blocks that do not arrive was too long.** It looked like lateness, but a report follows its push on one connection. The timeout is that of silence again, and any new block resets it.
- **Waiting 150 ms before each fetch** kept a returning replica 53 cuts behind for ever, so it never got pushes. The wait now runs from the last push.
- **The time of a heavy push** was first measured as the gap between two reports, which misses the queue behind several pushes. It is now the age of the next report.
  With three nodes I then suspected the cut leader's heartbeats, but the cause was a second lane on the same uplink.
- **Peers alone are no reference under a burst.** On nine saturated nodes, one leader fell 160 ms behind the others by chance, and lost its lane.
- **Probes in every Raft log** exceeded the message budget of a lane with 100 replicas by a fifth. Only the cuts and the control lane probe, so under a
  `replication_factor` a data lane's leader is still judged by its fsync alone.

## Upgrades after a membership change

A network from which a storage node had been removed did not open under cuts. The first block of the log of cuts named lane 0's last replica set, but
without a certificate, so the restart gate also required the previous set, with the removed node. The log now inherits lane 0's certified set.

Tried with the real binaries, each killed and then opened, loaded and audited: one and two removals, a drain, the replacement of all three nodes, an added node that
had or had not started, and an interrupted drain, from `c9b2b94`; four of those from `e729916`; and a directory on which `e729916` had already failed.
One history still waits: `remove-node --no-wait`, and the loss of the whole tier before the control lane has left that node. Its gate needs the removed member, and
`accept-data-loss` opens it.

## Not done

[Commits under pressure](commit-pressure.md) continues this entry, and changes several of its rules.

- Three fetchers remain: Raft's refill, the repair of damaged blocks, and that of the cuts.
- A paused lane leader cost about 930 ms on 1,000 nodes before the last change, of which 390 are the timeout. A shorter one would turn a single retransmission into a rollback.
- A cut leader that also leads a lane does not extend its lease for that lane's heavy pushes.
- In the busy tier, the return of a paused lane leader doubles the p99 for a second. The cause was not traced.

## How a replica catches up at `6c43a3e7`

| Rule | Reason |
| --- | --- |
| A replica fetches after 30 ms and two of its fsyncs without a push, or after 150 ms if the cut is already certified. | A push may only be queued. |
| It asks a leader only for the blocks of a cut that is not certified yet, or that precedes its own selection. For all others it asks followers, unless half of the tier leads. It draws each new source from those that have just answered a probe. | Each hop waits for the leaders' links. |
| A follower serves such requests in turn, and rests for four times its sync latency after each answer of up to 1 MiB. It refuses those that would wait 100 ms. | Catching up takes only spare capacity. |
| A replica gets pushes once it is within 256 cuts, and buffers up to 128 MiB of them. | It then fetches only a gap. Paced fetches cannot keep up with a high load. |
| Until some seconds after it is within 24 cuts it is no relay, and for 3 s it gets no role. | Others would wait for it. |
| A fetch times out after 250 ms, or twice the time of the last answer. That doubles, up to 2 s, only if the source answers probes. | The silence of a failed node says nothing about the link. |
| A replica that lacks a cut which was certified 1 s ago refuses reads, except those of objects and of a lane that it leads. | Its callers ask another at once. |
| Above 32 replicas, the leaders of the cuts and of the control lane refuse compute units' reads of data lanes that they do not lead, except that of the status. | All lanes wait for those nodes. |
