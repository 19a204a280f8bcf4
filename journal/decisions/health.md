# One health assessment

## Problem

The release had four definitions of health, and none was "a message can settle". `/ready` looked at
the node's own lanes, `/v1/network` at leaders and grants, `network status` exited 0 if any node
answered, and clients reported the last refusal that they had seen. With full disks all said "ready".
A grant outlives its scheduler while there is no successor, so dead schedulers were "active".

## Options

| Option | Verdict |
| --- | --- |
| Settle a canary message | The only direct test, but it needs a key that is admitted, grows a log for ever, covers one shard at a time, and names no cause. Not built. |
| Every node polls every node's `/status` over HTTP | A million requests per scrape at 1,000 nodes. Operators also bind HTTP to loopback behind a proxy, so nodes would call each other down. Not built. |
| Add health to heartbeats, and let the control leader assess | It is blind exactly when there is no quorum. Not built. |
| Three storage nodes survey over TLS, on demand; the others ask them | Chosen. Linear cost, no quorum needed, and the answering process has proved the node's key. |

The rules are a pure function of the survey, so most are tested without a cluster. They read only
statuses, unready reasons, one gauge and one counter, and nothing about how leaders are chosen.

## Decisions

- **`/ready` fails for a total outage only.** If one committee of 800 failed every node's probe, a load
  balancer would turn a partial outage into a total one. `network status` and the alerts report both.
- **A conviction cannot be undone, so it must not fail `network status` for ever.** It counts until a
  node of its role has been added.
- **A removed node never hears of its removal,** because peers refuse its key. It now reads the
  registry as an anonymous client while it has no connection.
- **Two processes with one key** show as connections that keep replacing each other. Only storage nodes
  are believed about that. The extra process finds out by asking its own registered address.
- **Clocks are compared with the storage nodes' median,** never with the caller's, and only beyond the
  round trip of the answer.
- **Histograms are counters with static names,** so machines needed no new effect and the simulator no change.

## Subscriptions

Streams reserved 1 MiB each from the budget that their events were also charged to. The 256th stream
emptied it, so the next event of any stream did not fit, that stream ended silently, and a waiting
request took its place with status 200. Events now have their own budget, and a stream that fails ends
with an `error` event. Behind nginx, events waited in its buffer: every stream now carries
`X-Accel-Buffering: no`.

## Other instances of the kind

- `cluster status` and `network restart` read `/status`, which also said ready with a full disk.
- `network status` fell back to the local registry with a warning that its JSON lacked.
- A subscription also ended silently when storage was unreachable.

## Nodes that answer and still hold messages up

A node whose fsync blocked for 30 s, or that ran for a sixth of the time, answered every survey. So the network was "healthy".

| Symptom | Measurement | Rejected |
| --- | --- | --- |
| A blocked disk | The age of the oldest write or fsync, read without I/O | The store's health: the maintenance thread writes it, and blocks on the same disk. |
| A starved host | A thread that sleeps 25 ms and adds up how late it wakes | The survey's round trip, which is one sample and also measures distance. The rounds' wall times, which also measure honest work. |
| Slow commits | Each scheduler's mean per second, against its fastest second of about an hour | One absolute limit: 400 ms is normal across continents, and 80 times normal in one room. |
| A unit without its feed | Its height against the lane leader's of 4 s ago | The present height, with which every idle lane's next block is a race. |
| A scheduler that lost its shards | Its home shard has another holder while it runs | The lane leader's list of penalties, which is exact but needs labelled gauges in every machine's status. |

The blame for slow commits goes to what all slow paths share: one scheduler, one lane's leader, or the leader of the cuts. Slow disks in
every quorum look exactly like a slow leader of the cuts, so the fsync times are checked first. With traffic in one lane only, both
leaders are named. A partition used to blame each node that dialed; now the node with the most broken links accounts for them.

Slow client messages with fast commits are only a notice. One user's own flood or slow handlers cause them too, and must not fail
`network status` for everyone.

A node of another release refused the hello, and in one of seven answers the pipelined request broke the pipe before the version arrived.
A failed answer is now followed by a plain handshake. A new node's "full in 10 minutes" was the allocation of its write-ahead log, divided
by three seconds. Waiting for one period would only have divided it by thirty, so the first period is left out.

In one network namespace, dropping the packets between a lane leader and two of four units moved the lane, and every sampled message
settled. Dropping those to both schedulers moved it too, and the status named that leader after 6 s. `feed_lagging` has been tested only on surveys that were built by hand.

## The wrong node

Twelve nodes ran in network namespaces of their own, with a forwarder between them that delays or drops packets, under 35 cascades per second.
Each fault lasted 13 s, once per version, at a load average near 200.

| Fault | Before | Now |
| --- | --- | --- |
| 200 ms on the cut leader's links | `slow_commits` named its **successor**, and then all was "healthy" | `demoted` names it after 1.7 s |
| 400 ms on its inbound links | Replaced, and never named | `demoted` after 1.6 s |
| A lane leader is cut off from the schedulers | Replaced, and never named | `demoted` after 3.2 s |
| The same from two of four units | `partition` after 8 s | `demoted` after 4.1 s, and `partition` |
| The cut leader runs a sixth of the time | Not run | `node_slow` and `demoted`, at the first status after 4.2 s |

Latencies describe the last three seconds, in which a slow leader is replaced. So each node now reports the lanes that it gained or lost, and
the blame goes to the previous leader. Once a lane has moved, nothing is slow and nothing dials the broken link, so only the exclusion
itself can name the node. It is a notice, because it lasts up to two minutes after the cause has ended. A single broken link named only the node that dialed, and now names both ends.

Beside 300 queued slow messages of one owner, another's cascades took 20 to 40 ms, and the notice advised pausing the busiest owner. That list
counted slots, of which slow handlers have few. Owners are now also ranked by fuel. A flood of cursors needs a dishonest unit, and was not run on real nodes.

## Measured

`veract-blackbox alerts --executable veract --rate 300 --hot-rate 50 --processes 1000` gives each fault of the black-box test a standard
cluster and a Prometheus with the shipped files. It holds the fault for 30 s, also those that otherwise restart their nodes at once. One run
each, development profile, at a load average of 60 to 180 on 32 cores. Times are in seconds.

| Fault | Named | Alert | Status clear | Alerts clear |
| --- | --- | --- | --- | --- |
| Kill a scheduler, a unit, two storage nodes or a lane leader | 0.3 to 0.7 | 15.1 to 19.7 | 0.4 to 3.1 | 4.1 to 9.4 |
| Pause the same | 2.1 to 2.4 | 16.9 to 23.0 | 0.1 to 1.2 | 4.0 to 6.0 |
| Return on an empty or old disk | 0.6 to 0.7 | 13.5 to 18.0 | 1.6 to 1.8 | 7.3 to 8.0 |
| Kill every node, also with two lost disks | 2.2 to 4.4 | 13.5 to 14.2 | 0.9 to 2.1 | 4.9 to 5.5 |
| Three of five down; an incomplete restart; an empty majority | 2.4 to 2.6 | 18.5 to 23.7 | 0.0 to 1.0 | 6.1 to 10.4 |
| Lost uncertified blocks or proposals | 4.3 to 4.4 | 18.2 | 0.8 | 9.7 to 10.3 |
| Equivocation, false execution, a hidden outbox; cleared by adding a node | 3.5 to 4.5 | 16.8 to 18.2 | 0.1 to 0.3 | 6.5 to 9.3 |
| A scheduler ignores clients or deliveries | 6.0 to 7.8 | 22.1 to 23.6 | 3.1 to 5.2 | 17.2 to 20.0 |
| A scheduler makes 1% of its proposals invalid | 5.1 | 26.3 | 19.4 | 26.2 |
| A unit omits its premises | 4.4 | 18.9 | 18.8 | 24.8 |

The last two rows are from a later version. At first neither was ever named: the scheduler has its shards back at once, and an omitted premise
has no effect until a block is lost.

| Signal | Verdict |
| --- | --- |
| The count of refused proposals, and the holder with a recent grant | A stale proposal after a failover is refused too, which would blame the substitute. |
| **Refusals that end a live grant, in two of 20 seconds in one lane** | One stall ends each grant once. |
| A unit whose attestations never have a premise | So have those of an honest unit that is slower than a commit. |
| **Its attestation without a premise arrives before a peer's with one, 20 times with no premise of its own between** | An honest unit would have to hold the certificate before its peer has finished speculating, every time. |

A later run of all 24 faults, at a load average near 200, named 22 within 6.7 s, alerted within 23.3 s and cleared within 29 s. Two were late:

| Fault | Named at 300 messages/s | Cause | Named at 3,000 messages/s |
| --- | --- | --- | --- |
| Invalid proposals | 22.5 s, with no alert in the 30 s; 16.8 s | The leader's gauges showed one refusal every 3 to 8 s, and the rule needs two. They also showed one of an honest scheduler, so a single one must not count. | 5.4 s |
| A scheduler ignores clients | 10.3 s | The time includes its restart, the return of its shards and the 3 s of an escalation. Not traced further. | 7.3 s |

Telling a late proposal from a false one would let the first refusal count. That needs typed admission errors, and is the next step.

The first run found three things, and the affected rows are from a second:

- Without a quorum, naming took 8.0 to 10.2 s. The status spent 4 s looking for the control lane's leader, only to update its registry. It
  now asks a storage node that has just answered.
- Schedulers that ignored messages were merely "not ready", with no alert. They are now `displaced`.
- Every dishonest node seemed to be named in 0.4 s. That was its restart.

A real full disk on tmpfs was named in 1.2 s. The cost of surveys at 1,000 nodes was not measured.

## The dashboard

Neither Debian nor the available part of conda-forge has Grafana. The queries run in a real Prometheus, and the JSON is compiled as a literal of
the `Dashboard` type of `@grafana/schema` 13.2, which refuses unknown keys and values. That type leaves a panel's targets and options open.

On a release build of `449228b`, with `--rate 3000 --hot-rate 300 --processes 1000` and eight such runs side by side, all 24 faults passed, one run each. They were named
within 8.4 s and alerted within 26.4 s. The status cleared within 21.9 s, and the alerts within 28.3 s.
