# The status said that messages settle while a process was stalled

**Found by** a model developer, in a measurement of a process with 512 MiB of state. After a burst of writes two members of its committee were killed. Nothing settled for
60 s while they loaded the state, and `network status` said that messages settle.

**Cause.** Every rule judged a node or a shard. A unit is ready once it has *started* its recovered loads, and a load on demand never affects readiness. `slow_settlement`
averages the cascades that finish, so one that does not finish is invisible. The same held for a module that does not load, and for a message or timer that gets no slot.
Likewise a shard counted as held from its grant on, while its scheduler was still receiving its state. Schedulers now list those shards, and they count as blocked.

| Option | Verdict |
| --- | --- |
| A unit is not ready while a load runs | One large process would take every gateway of its committee out of service. |
| The age of a scheduler's oldest open cascade | It sees no timers, forgets a cascade after 10 s, cannot tell a pause from a fault, and names no cause. |
| A gauge of each unit's oldest load | Two members that load different processes block neither. |
| **Units list their processes without progress, and the assessment applies the threshold to each** | Chosen |

Once a second a lane compares the next slot of each process with a backlog against the previous scan. It visits the set that delivery cursors already visit, so its cost follows the
unfinished work and not the number of processes. A unit reports the eight lowest ids of each shard: the longest stalls would differ between members, and might not intersect.

- **No shard counts as blocked.** `/ready` fails when all shards are, so one stalled process in each would make a load balancer drop every node. `can_settle` now means that no problem is an outage.
- **A wait for the CPU is a notice.** An owner's own flood causes it, and must not page the operator. Loads and deliveries are the network's work.
- **The cause is the earliest among the members.** A member that has executed the slot sees only that its message gets no quorum.

**Measured** on eight real nodes, one run each: 512 MiB, then 500 messages that each change 30,000 blocks, then a restart of two of the three units.

| | The next message settled after | `can_settle` was true |
| --- | --- | --- |
| Before (release build) | 32 s | Throughout |
| After (development build) | 44 s | For the first 6 s, and from 2 s before the client had its result |

With 40 such messages the load took 5 s, which is below the rule's threshold. The load itself is no faster: a replay still waits for the upload of each checkpoint that it crosses.

**Tests.** `stalls.rs` in the tests of `veract-compute`, and `process_that_too_few_members_advance_is_an_outage_that_blocks_no_shard`.
