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

## Measured

One run of each fault on a local cluster of 2 schedulers, 4 compute units and 5 storage nodes, with the
shipped Prometheus files. The machine had a load average of 75 to 110 on 32 cores. A script held each fault until
`network status` named its nodes and an alert fired, and then healed it. The faults are those of the
black-box test, applied by signal and without its load. Times are in seconds.

| Fault | Named | Alert | Status clear | Alerts clear |
| --- | --- | --- | --- | --- |
| Kill a scheduler, a unit, two storage nodes or a lane leader | 0.1 to 0.3 | 12.1 to 15.0 | 0.5 to 3.2 | 4.8 to 9.9 |
| Pause the same | 2.0 to 2.1 | 14.7 to 14.8 | 0.1 to 3.0 | 7.7 to 8.1 |
| Return on an empty or old disk | 0.1 | 14.7 to 14.9 | 0.4 | 9.9 to 10.0 |
| Kill every node | 2.1 | 14.9 | 0.8 | 3.1 |
| Three of five storage nodes down | 5.1 | 15.0 | 0.6 | 9.8 |
| The tier restarts without one member | 5.7 | 14.9 | 0.6 | 9.4 |
| A real full disk, on tmpfs | 1.2 | not run | 1.3 | not run |

The cost of surveys at 1,000 nodes was not measured.
