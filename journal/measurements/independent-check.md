# Independent check of the promises

**On `449228b`, five of six black-box runs passed, and the sixth was cut off without a verdict.** They had 10.6 million slots. 10,000 simulator seeds passed and reached every
counter. See [the check after the work on tail latency](#after-the-work-on-tail-latency), which also says what was not checked. The other sections describe earlier commits.

**On commit `3c8743b`, 12 of 12 runs on separate machines passed:** six of three minutes at 60,000 messages/s, and six
of four minutes at 12,000. That is 42.5 minutes and 84 million slots. Neither the checker nor the audit found a violation,
no fraud proof named an honest node, and no node exited by itself. Several [pauses](#pauses-of-the-hot-process) miss their targets.

**On `4d126dd` and `19a614d`, 40 of 42 runs passed**, with 104 million slots, and two ended without a verdict. See
[the check after the split of the storage machine](#after-the-split-of-the-storage-machine).

## Problem

The simulator and `veract audit` share the product's admission rules and verifier, and the simulator has no
CPU or disk cost. `crates/blackbox` was written from the documents and the public API, by a model that had not
written the product. It records what clients send and receive, and checks that against the final logs. Another model,
which wrote neither the product nor the checker, made the final runs.

The checker computes message ids and log hashes from the specification, and has a native model of the guests,
timers and channels. It verifies a sample of the votes and client signatures itself. It still relies on the product for three
things: the client verifies the other signatures and the Merkle proofs, the VM gives state roots and fuel, and the verifier
decodes fraud proofs.

## Promises and evidence

The promises are those of the design, the README and `docs/`. Counts are totals of the twelve final runs.

| Promise | Check | Evidence |
| --- | --- | --- |
| P1: an assigned slot is never bound differently | Each assignment equals the final log at its slot | 16.6 million |
| P1: it is on a majority | A sixteenth of the certificates have valid votes of a majority of distinct storage nodes, and one root per height. At the end, each of the five replicas has each head. | 6.6 million heads |
| P1: conflicting signatures for one slot are a fraud proof | A scheduler that equivocates must be convicted | 4 of 4 |
| A retry returns the original assignment, also after expiry | The same bytes go to random gateways in flight, and to schedulers at any later time | 286,000 |
| A scheduler cannot fork, skip, forge or repeat | Each client message in a log was sent, and is there once. A sixteenth have their signature verified. | 16.6 million; 4 runs with invalid proposals |
| P2: no gaps; timestamps never decrease | Slots, hash chain and timestamps of every log | 84 million slots |
| P2, P5: a read is a tagged prefix, stale but never wrong | Pages and heads from the client, single replicas (also cut off ones) and gateways | 129,000 pages, 217,000 heads |
| P3: states are identical and replayable; queries leave no trace | State roots, queries and checkpoints, from the client, single units and gateways, equal replay. So does each result of a settlement. | 192,000 reads, 37,600 checkpoints |
| P4: exactly once, in channel order; a trap drops the outbox | The deliveries in the logs are exactly those that the model sends | 67.5 million |
| One dishonest unit achieves nothing | The same checks, while a unit lies | Every run |
| Logs and answers never depend on a lost block | The same checks, while leaders fail | Units executed 69 to 94% of their slots before the certificate, and discarded at least 3,900 speculations |
| Cascades finish without a client or reader | A tenth run over processes that nobody watches. Their logs are read before any of their states. | 748,000 cascades |
| A timer fires once, never early | Each timer entry was set and is due; none stays pending | 43,600 entries |
| A settlement omits no branch | Its results are the whole tree in the logs | 14.4 million |
| A liar is convicted, the proof verifies offline, and none names an honest node | Each published proof is verified offline and compared with the list of dishonest nodes | 16 proofs |
| A scheduler that ignores messages is replaced | Its messages complete | 4 runs |
| A replica with an empty or old disk catches up; a unit needs no disk | Every honest node is ready within 60 s of the last message, and each replica has each head | Every run |
| Faults cost only time | Each message completes in 120 s, and unwatched cascades within 60 s of the first final read | All; the longest settlement took 62 s |
| Anyone can audit with the genesis file | `veract audit`'s checks replay every lane after each run | 12 complete, without a violation |
| 200,000 processes, 60,000 messages/s, 3,000/s to one process, ten hops | The load of the large runs | 59,738 to 60,125 messages/s |

`tests/blackbox/altered_histories.rs` alters a real history for each kind of violation, and requires the checker to report it.
`loss_of_every_disk_is_reported` shows a real loss being caught.

These promises are **not checked by the final runs**:

| Promise | Checked instead by |
| --- | --- |
| P5: without a valid majority, nothing is assigned | [Local runs](#local-runs), which record exact outages. The final runs have outages, but check only that nothing is wrong. |
| Full or corrupted disks, failed fsyncs and wrong clocks cost no data | The [failure scenarios](../../docs/spec/failure-scenarios.md) and the [simulator](../../docs/simulator.md) |
| Membership changes, rolling restarts, removed keys, `accept-data-loss`, a `replication_factor` and datagrams | `crates/cli/tests/operations` |
| Clients refuse a lying gateway or replica | `crates/client/tests/mock_network`; `npm run test:cluster` |
| A storage node cannot forge an entry or conviction alone | `crates/storage/tests/storage/lying_replica.rs` |
| Replay convicts colluding units; bundles verify offline; the three verification levels | `crates/verifier/tests/verification` |
| Every engine gives the same bytes | `cargo test -p veract-vm`; `npm test` |
| Guest spawns | The simulator |
| Fairness, overload, and the documented limits | `crates/compute/tests/compute/fairness.rs`, [overload](../decisions/overload.md), `crates/cli/tests/limits` |
| Later releases read this version's files | The [compatibility fixtures](../../docs/formats.md#compatibility-fixtures) |
| 1,000 nodes, logs of 20 million slots, and the latency figures | [Scale](../measurements/earlier-figures.md#scale) and [performance](../../docs/performance.md), which list their misses |

## Final runs

Each run has a new network of the standard layout (5 storage nodes, 4 schedulers, 5 compute units, 2 lanes), with default
settings, release builds and one AMD EPYC VM per node. Traffic goes through tunnels that use those cores (3 ms round trip),
and processors differ by up to a factor of two, so the latencies are no benchmark. Four networks ran side by side.

| Size | Cores per node; for the clients | Load |
| --- | --- | --- |
| Large | 4; 8 | `veract-blackbox external --rate 60000 --processes 200000 --duration 180 --resubmission-rate 100` |
| Small | 2; 4 | The same with `--rate 12000 --processes 20000 --duration 245` |

One process, the hot one, gets 3,000 messages/s, and the rest are ten-hop cascades. The leader below is that of its lane.

| Schedule | Faults, about 14 s apart and most for 3 to 7 s |
| --- | --- |
| A | Hot scheduler killed; power loss on the leader; hot scheduler paused; old disk; the leader, another storage node, a scheduler and a unit partitioned; power loss on a unit; **power loss on the whole storage tier**; equivocating scheduler; one-way partition towards the hot scheduler; unit that attests false executions; empty disk; leader paused |
| B | One-way partition from the leader; unit that hides outboxes; **power loss on the whole storage tier, with one old disk**; hot scheduler cut off from the units; its successor sends invalid proposals; unit paused; hot scheduler killed; **storage machine replaced** (seed 43; an empty disk in the others); leader paused; leader and hot scheduler killed together; power loss on a unit; leader partitioned (a follower with seed 43) |
| C | The leader and another storage node paused; unit killed; old disk; **compute machine replaced** (seed 43; a restart in the others); storage split three ways; hot scheduler ignores deliveries (seeds 43 and 44) or clients; **power loss on all 14 nodes**; one-way partition from a scheduler; empty disk; unit that attests false executions; scheduler paused; power loss on a storage node |
| L | After A, B or C: a second unit omits its premises; **uncertified blocks are lost** (the followers pause, the tier is killed, and the leader returns with an empty disk); leader killed; blocks are lost again, and every scheduler is killed too; leader and hot scheduler paused together |

A power loss drops unsynced writes and closes no connection. A dishonest node stays so for the rest of the run, and each
one's counter shows that it deviated. The schedules were rebuilt from the description of the earlier runs, whose scripts were
not kept. So C with seed 43 has the faults and the workload of the run that once failed, plus the resubmissions, but not its exact timing.

| Schedule | Size | Seed | Result | Messages/s | Settlement p50, s | p99 | Maximum | Convicted |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | Large | 43 | Passed | 60,121 | 0.16 | 11.1 | 14.6 | The scheduler and the unit |
| A | Large | 41 | Passed | 60,099 | 0.20 | 10.4 | 14.4 | The scheduler and the unit |
| B | Large | 43 | Passed | 60,028 | 0.39 | 6.4 | 8.4 | The unit |
| B | Large | 41 | Passed | 59,738 | 0.41 | 6.7 | 8.4 | The unit |
| C | Large | 43 | Passed | 60,125 | 0.16 | 22.8 | 34.4 | The unit |
| C | Large | 41 | Passed | 60,107 | 0.18 | 21.7 | 61.6 | The unit |
| A + L | Small | 44 | Passed | 12,133 | 0.14 | 4.7 | 7.3 | The scheduler and the unit |
| A + L | Small | 42 | Passed | 12,133 | 0.17 | 5.1 | 7.7 | The scheduler and the unit |
| B + L | Small | 44 | Passed | 12,132 | 0.17 | 4.8 | 5.9 | The unit |
| B + L | Small | 42 | Passed | 12,131 | 0.22 | 4.5 | 6.7 | The unit |
| C + L | Small | 44 | Passed | 12,132 | 0.15 | 7.9 | 10.7 | The unit |
| C + L | Small | 42 | Passed | 12,132 | 0.17 | 8.6 | 12.3 | The unit |

Those are all the nodes that equivocated, attested false executions or hid outboxes. Refused proposals, ignored messages and
omitted premises convicted nobody. No run was repeated or left out.

### Pauses of the hot process

Each figure is the longest pause between assignments in ms, from a fault until the next one, as a range over the runs.
The report lists no pause under 200 ms. The targets are 500 ms for a killed or paused scheduler, and 1,000 ms for a killed leader.

| Fault | Large | Small |
| --- | --- | --- |
| Hot scheduler killed | 272 to 362 | Under 200 |
| The same, with a dishonest successor | 466 to 483 | Under 200, and **966** |
| Hot scheduler paused | 408, and **1,290** | 273, and **699** |
| Its substitute paused, in C | 347, and **624** | 248 to 391 |
| One-way partition towards it | 610 to 1,199 | 588 to 944 |
| It is cut off from the units | 264 to 391 | 269 to 316 |
| It ignores deliveries, before the power loss | 313 | 271 |
| It ignores clients, each time that it gets its shards | Up to 3,727 | Up to 4,217 |
| Another scheduler equivocates or sends invalid proposals | 327 to 398 | Under 200 |
| Leader killed, in A and B | | Under 200 |
| Power loss on the leader | 455 to 468 | 474 to 477 |
| Leader paused | 470 to 606 | 479 to 566 |
| Leader partitioned, also one way | 490 to 724 | 473 to 596 |
| Leader and hot scheduler killed | **1,296 to 1,671** | **1,132 to 1,214** |
| Leader and hot scheduler paused, in A and B | | 1,074 to 1,656 |
| Power loss on the other lane's preferred leader | 522 to 539 | 498 to 530 |
| Old disk; empty disk in A and B | Under 200 | Under 200 |
| Unit killed, paused, replaced or without power; dishonest unit in A and B | Under 200 | Up to 272 |
| Storage split three ways for 6 s | 5,433 to 6,031 | 5,658 to 5,791 |
| Uncertified blocks lost, in A and B | | 2,483 to 4,510 |
| Power loss on the storage tier, for 3 to 4 s | 5,728 to 9,224 | 4,613 to 6,189 |
| Power loss on all nodes, for about 4 s | 8,818 to 9,863 | 6,933 to 7,467 |

The later faults of C overlap with the returns of its dishonest scheduler, so most rows leave them out. The longest such pause was
10.3 s: the tier lost uncertified blocks, forgot its penalties, and gave the shards back to the scheduler that ignores clients.

The table also leaves out pauses of 280 to 821 ms that began, with or without a fault, in the second in which the recorder stored its
2^19th or 2^20th message. It then copies its list of submissions under a lock, so they are probably its own.

### What the runs show

None of these breaks a promise, and none is fixed.

- **A new leader gives a failed scheduler a second.** It cannot know that the scheduler has gone, and waits for `GRACE_PERIOD`. That
  explains the pauses when both fail together. It also explains the 1,290 ms: leadership returned to the preferred leader 0.2 s after the
  scheduler was paused.
- **A scheduler that ignores clients stalls its shards for 3 to 4 s at each return**, after 10, 20 and 40 s. A restart of the whole tier
  starts that sequence again.
- **Recovery from a power loss on all nodes took 39 to 50 s at 60,000 messages/s**, until a sample (one in 5 s) had under 4,000 unsettled messages. The backlog
  reached 147,000, and three more faults arrived meanwhile. Why one settlement took 62 s was not found.
- **A restarted tier passed its gate after 2.1 to 4.8 s** in the large runs: the lower figure after 40 s of load, and 3.7 s or more after 100 s.
- Honest units reported 23 checkpoints as "missing or damaged", in four runs, and fell back to earlier states. All were during or soon after a
  storage fault.

## Earlier runs

These ran on commits before the final one.

**On `c9063f1`, 11 of 12 runs passed** (33 minutes), all large, with A, B and C four times each. The twelfth
[missed the liveness limit](#slow-recovery-after-power-loss-on-every-node). In all twelve, 132 million slots, neither the checker nor
the audit found a wrong answer or a lost or repeated message, no fraud proof named an honest node, and no node exited by
itself. Those schedules did not aim at leaders. In B the replacement delayed the later faults by 32 s, which left 50 s without a new
fault, and moved the last two past the end of the load.

| Schedule | Passed | Messages/s | Settlement p50 | p99 | Maximum | Convicted |
| --- | --- | --- | --- | --- | --- | --- |
| A | 4 of 4 | 58,784 to 60,119 | 0.21 to 0.30 s | 8.7 to 14.2 s | 32.8 s | Both liars |
| B | 4 of 4 | 59,841 to 60,083 | 0.29 to 0.49 s | 3.8 to 5.9 s | 8.4 s | The unit; a refused proposal is no fraud |
| C | **3 of 4** | 57,741 to 60,085 | 0.41 to 1.03 s | 48 to 61 s | Over 120 s | The unit |

Pauses of the hot process missed the 500 ms target at times. A killed scheduler cost up to
0.3 s in A. In B, where a dishonest scheduler was among the successors, it cost several pauses of up to 1.4 s. A
paused scheduler cost two or three pauses of 0.2 to 0.9 s each, a paused storage node 0.5 to 0.8 s, and
power loss on the whole tier 3.5 to 7.8 s. One run of A had pauses of up to 2.4 s after a paused storage node
resumed during a refill. These were not investigated.

**After the [recovery fixes](../decisions/recovery.md), 8 of 8 runs passed**: A, B and C with seeds 41 and 43, and a schedule of leader faults. Their raw
reports were not kept, so the final runs' author could not check these findings:

- A paused hot scheduler cost 555 to 698 ms, and a leader and scheduler that were killed together 1.6 to 2.3 s.
- After a one-way partition had healed, the failback was repeated, with pauses of 3.1 and 2.0 s. The final runs had no such pause.
- Storage took 3 to 4 s to open after a power loss.
- Senders slowed to about 1,300 messages/s while a committee was down.

### Local runs

Eight seeds passed on the commit that added the crate, before the fixes below: four with 15 faults and four with
41 faults 1 s apart, at 1,500 to 6,000 messages/s on an overloaded 32-core machine. They include three outages
beyond the assumptions: three of five storage nodes down, a tier that restarts without one member, and a majority
on empty disks. The network assigned nothing during any of them.

## Failures found

The final runs found none. The checker's author wrote the fixes for the congestion collapse and the lost log.

### Slow recovery after power loss on every node

On `c9063f1`, in one run of schedule C (seed 43), 15 of 1.47 million messages were not settled within 120 s. The ten that the
report lists were sent within 25 s of the power loss. All their cascades were complete in the final logs.

The other three came close, with maximums of 70 to 92 s. Two things were seen:

- In all four, a backlog of about 200,000 unsettled messages lasted for a minute after the restart, while further
  faults arrived. The guess was that every unit replays its processes at the same time.
- In both networks whose scheduler ignored deliveries, unassigned messages grew for most of the remaining load, to 152,000
  and 205,000. In the failed run the hot process paused for up to 20 s, and was still receiving assignments 43 s after the load had ended.

[Recovery after outages](../decisions/recovery.md) has the reproduction, the causes and the fixes. The main cause was not replay: restarted units
loaded processes 32 at a time, each waiting for round trips. Clients also resent refused messages too fast, and a new leader forgot a
scheduler's penalty. On the final commit, C with seed 43 passed, and its longest settlement took 34 s.

### Congestion collapse after a compute restart and a storage outage

Schedule A failed on `582e4c8`. Two units were reloading their processes when the storage tier lost power. The
backlog never drained: about 440,000 messages timed out, and an emptied storage node had not caught up after
two minutes. The final logs could not be read from it, so that run gives no verdict on safety.

Storage nodes spent almost three of their four cores on reads, mostly decoding and hashing blocks. Each log page
needed a proof for its last entry, and each slot look-up its block, so both cost as much as a whole block, and
blocks grow with the backlog. The read queue had no deadline, while callers retried elsewhere after 1 s.

| Change | Regression test |
| --- | --- |
| A unit that knows a certified log hash from its feed loads the entries up to it without a proof (`ReadEntries`) | `active_process_is_loaded_without_a_proof_from_storage`, `entries_without_a_proof_must_lead_to_the_known_log_hash` |
| Those loads go to five replicas instead of one | |
| Storage refuses a read that has waited 500 ms | `job_past_its_deadline_is_refused_and_takes_no_worker`. The final check found that `707a2a9` had dropped it, and it is restored. |

Two unrelated changes landed at the same time: slot look-ups stopped decoding blocks, and clients' reads got their own
thread pool. With all five, the same schedule and seed passed, and the backlog of 80,000 messages was gone 8 s
after the tier returned. The gain of each change by itself was not measured. No local run or simulation had shown
the collapse, which needs a saturated storage node.

A restarted unit then replayed every active process from its last checkpoint, up to 20,000 slots back.
[Early checkpoints](../../docs/compute.md#checkpoints) have since shortened that. Recovery of a network older than four minutes was not tested here.

### A state of a lost log was accepted

Beyond the assumptions, an idle tier lost nothing with three or four of five disks rolled back. With all five it
bound a slot again, which it cannot detect. But `veract state` and `verify --level attested` then returned the state
of the *lost* log as valid, because running units still held it and the client compared only the slot. The Rust client,
and so every gateway, now also compares the log hash with storage's. Tests:
`state_of_a_lost_log_is_refused_after_every_disk_is_rolled_back`, which fails without the change, and
`state_of_another_log_than_the_stored_one_is_refused`.

### A fault in the test's own script

The first run, on `da910b7`, took a dead process's pid file for a running node, and restarted only two of five storage
nodes after the power loss. The network assigned nothing for the remaining 85 s, as it should. The script was
corrected, and the run is not counted.

## After the change to cuts

A checker that wrote none of the code ran `veract-blackbox local --seed SEED --resubmission-rate 100`, in the development profile. No
run found a safety violation.

| Commit | Seed and faults | On 10 cores of a busy machine | On an idle machine of 8 cores |
| --- | --- | --- | --- |
| `274774b` | 7001, all | Passed | |
| `570831c` | 7102, `--leader-faults` | Passed; one refill took 44 s of the limit of 60 | |
| `960d538` | 7103, all | Passed | |
| `960d538` | 7104, `--leader-faults` | An emptied node was not ready after 60 s | Passed |
| `960d538` | 7105, all | 3,495 messages did not complete in 120 s | Passed |
| `73793fb` | 7106, `--leader-faults`; 7107, all | | Passed |

The two runs that failed shared their cores with each other, and had backlogs of 190,000 and 310,000 messages. The authors repeated
them on idle machines, at `73793fb`, where the largest backlogs were 10,000 and 38,000.

These runs inject no partition, loss of unsynced writes, disk or clock fault, or membership change, and use no wide tier; the simulator
does. They do not check the results feed, upgrades, pauses, origins or the TypeScript client.

The checker found three replaced tests weaker than before. The relay test accepts a copy to any other client. The cascade tests
slow only fsyncs, and no longer every task of a storage node. One counter is exempt from the simulator's coverage rule.

## After the split of the storage machine

A model that wrote none of the code reviewed the changes since `e729916` and made these runs. All verdicts on tests and code are
model-labelled. No run found a violation of P1 to P5, and no fraud proof named an honest node.

### Runs

Each `local` run had a VM of 8 cores, release builds, and `--resubmission-rate 100` at the default 10,000 messages/s. A full plan has
15 kinds of fault, with a dishonest scheduler and unit. Settlement times include the outages, and are ranges over the runs.

| Commit | Faults | Seeds | Result | Settlement p50, s | p99 | Maximum |
| --- | --- | --- | --- | --- | --- | --- |
| `4d126dd` | Full plan | 9000 to 9007, 9100 to 9107 | 15 passed; **9100 has no verdict** | 0.11 to 0.20 | 9.4 to 20.1 | 33.1 |
| `4d126dd` | `--faults 41 --fault-interval 4` | 9008, 9009, 9108, 9109 | 4 passed | 0.20 to 0.53 | 12.1 to 16.5 | 23.9 |
| `4d126dd` | `--leader-faults` | 9010 to 9013, 9110 to 9113 | 8 passed | 0.11 to 0.19 | 3.3 to 4.7 | 6.5 |
| `4d126dd` | Separate machines, 5 storage nodes, 12,000 messages/s | 9201 | Passed | 0.21 | 17.2 | 21.0 |
| `4d126dd` | Separate machines, 36 storage nodes, 6,000 messages/s | 9202 | Passed | 0.10 | 12.5 | 15.7 |
| `19a614d` | Full plan | 9371 to 9379 | 8 passed; **9373 has no verdict** | 0.10 to 0.24 | 9.5 to 27.0 | 41.9 |
| `19a614d` | `--leader-faults` | 9380 to 9382 | 3 passed | 0.10 to 0.14 | 3.2 to 3.9 | 5.4 |

On `19a614d` the clients, the checker and the dishonest nodes were still those of `4d126dd`, so no run has that commit's change to clients'
refusals. No run was repeated or left out.

The two `external` runs lasted 235 s, with 2 cores per storage node. The wide one had 7 lanes, 10 schedulers and 10 units, and is the first
with relays. Both had power losses that drop unsynced writes: on single machines, on the storage tier, and on every node. Their
leaders of lanes or cuts were killed and paused, and they had a partition, a one-way partition, empty disks, and a dishonest scheduler and unit. The
narrow one also had an old disk.

| Other runs | Result |
| --- | --- |
| `24bbc53` on a busy shared machine, 3,000 messages/s, faults 6 s apart | Seed 8001 (full plan) and 8003 (leader faults) passed. **8002** (leader faults) **has no verdict.** |
| The simulator at `19a614d` | Seeds 0 to 9,999 passed, and 0 to 639 with `--three-regions`. They ran in slices of at most 500, so the rule that every counter is reached did not apply. |

**The three runs without a verdict** stopped because a killed node could not listen again: `Address already in use`. A local cluster takes
ports from 12,000 to 31,999, and assumes that the kernel's ephemeral range is above those. On the VMs it is 16,384 to 32,767, so an
outgoing connection probably held the port. `crates/cluster` now reads that range and prefers other ports; the runs were not repeated. Seed 8002 ran with its own temporary directory,
which probably hid its reservations from the machine's other clusters. The histories of these runs were not checked.

Two observations break no promise, and were not traced:

- A power loss on the storage tier paused the hot process for 9.7 to 11.0 s, of which the nodes were down for about 4 to 5. On `3c8743b`, outages of 3 to 4 s
  cost 4.6 to 9.9 s. The versions were not compared alternately.
- Units logged "checkpoint is unusable" 963 times in the 42 runs, which include empty disks. Every state that a client read still equalled replay.

### What the runs verify

| Promise | Evidence in the 40 runs |
| --- | --- |
| P1 | 38.5 million assignments equal the final logs, and every replica has every head. A sixteenth have their votes verified and, since proposals are chained, also their own scheduler signature. |
| P2 | 103.6 million slots, which passed through the compact encoding |
| P3 | 534,000 states and queries, 46,000 checkpoints and 36.8 million settlements equal replay |
| P4 | 64.9 million deliveries, 170,000 timer entries and 712,000 unwatched cascades. Units discarded at least 101,000 speculations. |
| P5 | 1.04 million heads and pages, and 1.8 million messages that were sent while storage had no valid majority |
| A retry returns the original assignment | 1.1 million resubmissions |
| Liars are convicted; faults cost only time; anyone can audit | 38 convicted nodes, all dishonest. Every message completed within the limit, and all 40 audits were complete and clean. |

**The black-box checker does not verify** these promises, besides [those above](#promises-and-evidence). Only their authors' tests do.

| Area | Promises |
| --- | --- |
| Pauses and upgrades | Deferred messages and their order, scaled limits, compatibility checks, revocation |
| Reads | Cursors that name their history, the results feeds, signed answers about a process's code, the TypeScript client and the explorer |
| Run-ahead | Slow handlers on workers, and spawns. The workload's handlers are cheap. |
| Roles and load | That a planned move voids nothing, that slow leaders and schedulers are replaced, credits, fairness and metering. Some of this code ran, but no check measures it. |
| Operations | Data of earlier releases, durable backups, health reports and regions |
| Scale | More than 12,000 messages/s, 20,000 processes or 36 storage nodes |

### Changed tests

Every test that existed at `e729916` is as strict as before, or was deleted with the code that it tested.

| Change | Verdict |
| --- | --- |
| The lagging replica of `paused_scheduler_with_a_lagging_replica_…` is no longer the cut leader | As strict. The case that failed got its own test, `cut_leader_whose_workers_stall_…`. |
| A forged push is not refused at its arrival | As strict: it must still stay out of the log. |
| `unsealed_blocks_stay_bounded_…` became `sync_never_seals_…` | As strict for the new design, in which writers must respect `is_full`. |
| `lanes_prefer_different_leaders` uses a replication factor | As strict, with `raft_leaders_move_to_nodes_without_other_roles` for cuts. |
| The ranking test moved; the mutation patches became switches | As strict: both bounds and all seven mutations remain. |
| Wire, log and description versions, cursors as event ids, "outcome unknown", a counter that starts at 0 | Expected values follow the intended behaviour. |
| The tests of SIMD hashing and key tables | Deleted with that code. The comparison with `ed25519-zebra` remains. |
| The oracle accepted uncertified entries in a load (`90e6cd3`) | Weaker, and reverted in `222b83b`. |

Several tests that are newer than `e729916` were loosened:

| Test | Change | Verdict |
| --- | --- | --- |
| `larger_proposals_absorb_a_burst` | After it failed: p99 from 250 to 1,000 ms, and recovery from 2 to 3 s | **Weaker.** Its author reported this, which preceded its first commit. |
| `leader_slows_its_lane_…` | After it failed: from 13 to 15 messages | **Weaker**, likewise. The new bound follows from the byte limit. |
| `unit_gets_no_seat_back_while_…` | From 45 to 30 s | **Weaker**, like its rule, whose timeout returned to that of `e729916`. |
| `slow_scheduler_gives_up_its_shards_…` | A throttled scheduler may also lose its shard for silence | Weaker on the cause, and stricter on the number of moves |
| `returning_nodes_fetch_from_no_leader_…` | From a lag below 8 cuts to a lag of 0 in one of five samples | Comparable |
| Five windows and a burst in `leaders.rs` | Changed before their first commit | Not reviewable |

Two simulations failed on `6794a14` and pass on `4d126dd`. Neither failure came from the oracle: `region_is_cut_off_and_returns` missed a latency limit, and
`lanes_that_move_with_their_cuts_…` had 6 of 11 slots in time. Their causes were not found.

### Code review

The review was by reading. It covered the fence and the shared ledger, reads in steps, a leader's start, truncation and fetching, proposal chains, the
signature verifier, the compact codec, the store's fsync order, speculative workers, early loads and deferred messages. It did not cover the supervisor's and the credits' policies, the guest SDK's
state codec, or the clients. Catch-up without signature checks and direct I/O were not built.

It found two wrong orders, which `2bc40ab` fixes:

- A controlling process sends a paused process a message, and then retires it. The message was deferred and the retirement was not, so the state was discarded before the message ran.
- A message that arrived during a pause, before a timer's wake time, ran after that timer. A bid in time then met a closed auction.

One change remains for programs of earlier releases, and [is documented](../../docs/upgrades.md#fixing-a-live-process): a deferred message sees the timestamp of its second slot.

## After the work on tail latency

A model that wrote no node or client code made these runs, and reviewed the changes since `3f68109`. All verdicts on tests and code are model-labelled.

### Runs on the final node code

All are of `449228b`. One change followed, `659e483`, which only reorders the nodes that a unit asks for a checkpoint's objects. It was reviewed, and **is in none of these runs**. Neither is `50e2c65`, which names the distrusted units to the schedulers earlier, after `false_premises_of_one_committee_cause_one_short_rollback` failed. Only the test suite and further seeds cover those two.

The simulator passed **seeds 0 to 9,999**, with 33 million slots and 234,645 faults. Merged, they reach every counter. 500 have three regions, and 1,000 also ran the recovery scenario. Latency returned to
normal in all 6,400 checks, and the oracle checked 385,000 pages of feeds and 596,000 batched queries.

Each black-box run had its own standard cluster on a VM of 8 cores, release builds, 10,000 messages/s and `--resubmission-rate 100`. Times are in seconds, and include the outages.

| Seed | Faults | Result | Duration | Settlement p50 | p99 | Maximum | p99 of the last second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30000 | Full plan, 12 s apart | Passed | 248 | 0.17 | 11.8 | 14.9 | 0.12 |
| 30001 | 13 leader faults, 8 s apart | Passed | 136 | 0.17 | 3.6 | 4.6 | 0.17 |
| 30010 | Full plan, 12 s apart | Passed | 233 | 0.15 | 11.2 | 14.8 | 0.19 |
| 30011 | Full plan, 4 s apart | Passed | 89 | 0.23 | 14.1 | 18.0 | 0.47 |
| 30020 | 41 faults, 4 s apart | Passed | 332 | 0.27 | 16.7 | 27.2 | 0.16 |
| 30021 | 21 leader faults, 3 s apart | **No verdict:** the machines' budget ended after 85 s of load | | | | | |

That is 17 minutes and 99 faults, on three machines. No run was repeated or left out. **No run on this code had nodes on separate machines with the black-box checker**, more than 10,000
messages/s, regions, or a start on an earlier release. The 1,000-node runs have only the benchmark's audit.

| Promise | Evidence in the five runs |
| --- | --- |
| P1 | 4.0 million assignments equal the final logs, and every replica has every head. |
| P2 | 10.6 million slots |
| P3 | 47,843 states and queries, 4,509 checkpoints and 3.8 million settlements equal replay. |
| P4 | 6.6 million deliveries and 17,192 timer entries |
| P5 | 94,060 heads and pages, and 224,477 messages that were sent while storage had no valid majority |
| A retry returns the original assignment | 113,003 resubmissions |
| Feeds | 6.2 million results |
| Pause, upgrade and resume | 409 upgrades |
| Liars are convicted; faults cost only time; anyone can audit | 5 convicted nodes, all dishonest. Every message completed, and all five audits were complete and clean. |

### Networks of earlier releases

Each release ran ten nodes at 4,000 messages/s and four loops of 31-hop cascades, and all were killed at once under that load. The release build of `449228b` then opened the directory.

| Written by | Ready after | Assignments that verify, and equal the log | Bundles | Fraud proofs | Audit |
| --- | --- | --- | --- | --- | --- |
| `c9b2b94` | 1.3 s | 509 of 509 | 8 | 1 | 134,469 slots, complete and clean |
| `e729916` | 1.2 s | 578 of 578 | 8, and one of a cascade | 1 | 136,183 slots, complete and clean |

Every file also verifies in TypeScript. The bundled states have the same roots at all three levels, and the last twelve cascades before each kill settled. Neither release's binary can lie, so each
fraud proof joins two conflicting assignments from a rollback of every disk, and that release verified and published it. The [second fixture](../../docs/formats.md#compatibility-fixtures) has one of a false execution.

### New checks

| Promise | Check |
| --- | --- |
| A feed returns each slot once and in order, also from a cursor | Black box: two feeds of one process reopen from their cursor's text after each page, and a feed of an owner's module from the middle of a fifth of its pages. Each result equals replay, and each feed reaches the last assignment. |
| A committee's page of a feed is complete; a batch of queries equals single ones | Simulator: every seed reads both, and the oracle compares them with the certified blocks. |
| A pause loses, repeats and reorders nothing, and no later message runs the old code | Black box: an owner pauses, upgrades and resumes a process throughout, while another process sends it 20 numbered messages a second. |
| Slow handlers on workers give the same states | Black box: a quarter of the fan-outs first run 300,000 loop iterations, which the model repeats. |
| Latency returns to normal | [Simulator](../decisions/simulator.md#latency-after-faults). The black box only reports the p99 of each second. |

The black box still does not check guest spawns, revocations, compatibility checks, limits and fairness, backups, regions, the TypeScript client or the explorer. It
injects no partition, loss of unsynced writes, disk or clock fault, or membership change on a local cluster. The simulator's latency check skips the seeds that end with an
unconvicted liar, which are 56%.

### The audit that failed

The run across three regions on `4d126dd` ended with 37 auctions short of 3,567 bids, after 3,703 bids had timed out. Of those, 3,582 never got an assignment, all at the five
generators of the region that was cut off. So the shortfall is within the bids that the network never confirmed, and 15 of them got a slot without their client's knowledge. That is no
proof for each bid: the logs are gone. The audit had expected every bid that was sent.

It now reads which bids are in the logs, once the others have expired, and checks the invariants for exactly those. An absent bid passes only if its generator holds no assignment, and an
assigned bid that timed out must still settle. The generators share no channel, so the first one lists the absent bids, and `merge-reports.py` compares them with each generator's unassigned ones.

### A test for each collapse and long tail

The original descriptions of the faults that were fixed before `e729916` are lost, so the first four rows and the seventh follow the problems in [client timing](../decisions/client-timing.md),
[shared replays](../decisions/shared-replays.md) and [hand-overs](../decisions/hand-overs.md). The new tests were written after their fixes, and were not shown to fail without them.

| Fault | Tests |
| --- | --- |
| Most of 100,000 concurrent queries fail | client `requests_that_wait_in_the_client_are_not_hedged`, `concurrent_queries_share_requests_and_one_liar_changes_no_answer`, `late_request_is_not_hedged_to_an_overloaded_node` |
| Replays multiply, and outlive their readers | compute `requests_for_old_results_and_states_share_one_replay`, `replay_stops_when_its_reader_disconnects` |
| A retry repeats a whole cascade's reads; long round trips cause hedges | client `retry_continues_a_cascade_where_the_last_attempt_ended`, `long_round_trips_cause_no_hedges_or_repetitions` |
| A new client's first message takes 13 round trips | client `first_message_of_a_new_client_settles_in_four_round_trips` |
| A scheduler and a committee member pause together | sim `latency_is_normal_while_the_hot_scheduler_and_a_member_of_its_committee_stay_paused` (new) |
| Two units of a committee fail, and return | sim `latency_is_normal_soon_after_two_members_are_killed_and_after_they_restart` (new), `committee_that_loses_its_threshold_is_replaced_quickly_and_returns_prepared` |
| Units reach storage, but no scheduler | sim `units_that_reach_no_scheduler_are_replaced_until_they_do` |
| All nodes restart; thousands of processes are cold | sim `latency_is_normal_within_ten_seconds_of_a_power_loss_on_every_node` (new), `cascade_of_unloaded_processes_needs_no_commit_per_hop`; compute `cheap_loads_need_neither_a_task_nor_an_owner_lookup_each` |
| A tenth of the machines restarts | sim `returning_nodes_fetch_from_no_leader_and_relay_nothing`, `silent_leaders_are_replaced_together_and_their_return_moves_nothing`, `units_of_many_lanes_return_a_few_at_a_time` |
| The rate doubles | sim `burst_that_saturates_the_tier_starts_no_generation`, `larger_proposals_absorb_a_burst` |
| A region is cut off, and returns | sim `region_is_cut_off_and_returns`, `shards_of_a_lost_region_get_holders`, `new_leader_does_not_wait_for_the_schedulers_of_a_lost_site` |
| A scheduler or leader is starved | sim `slow_scheduler_gives_up_its_shards_without_a_rollback_or_a_stall`, `starved_leader_gives_up_its_role_without_a_rollback` |
| A storage machine is ten times slower | sim `follower_that_is_ten_times_slower_delays_nothing`, `latency_is_normal_again_while_a_lane_leader_stays_ten_times_slower`, `latency_is_normal_again_while_the_cut_leader_stays_ten_times_slower` (all new) |
| The cut leader's links are slow | sim `leader_with_a_long_delay_gives_up_its_role`, `cut_leader_with_a_slow_downlink_gives_up_its_role_and_blames_no_lane_leader` |
| A lane leader is cut off from its workers | sim `leader_that_its_schedulers_or_units_cannot_reach_gives_up_its_lane` |
| Large messages meet thin links | sim `large_messages_on_uplinks_of_200_megabits_start_no_generation`, `node_with_a_slow_uplink_loses_its_lane_once` |
| A path drops large datagrams, or one packet in a thousand | transport `large_frames_arrive_on_a_path_that_drops_large_datagrams_silently`, `frames_beyond_the_window_use_the_connection_until_an_acknowledgement`; sim `loss_of_one_packet_in_a_thousand_costs_a_few_retries` (new) |
| A flooding client exits | sim `latency_is_normal_soon_after_a_flooding_client_has_exited`; scheduler `queued_messages_of_a_closed_connection_are_dropped` |
| Every disk fills during a write | sim `states_are_read_after_every_disk_has_filled_in_the_middle_of_a_write` (new); storage `reads_show_the_certified_state_while_a_block_gets_no_certificate` |

### Changed tests

| Change | Verdict |
| --- | --- |
| `larger_proposals_absorb_a_burst` is back at 250 ms and 2 s, and `unit_gets_no_seat_back_while_…` at 45 s | Stricter. Both were weakened in the previous work. |
| `leader_slows_its_lane_…` derives its bound | The same bound, 6 to 15 |
| `sites_shorten_a_cascade_across_regions`: under 450 ms and 100 ms below the control, instead of under three quarters of it | **Weaker on the ratio**, and stricter on the latency. The control had fallen from 720 to 550 ms, and the case stayed at 415. |
| `load_does_not_wait_behind_those_of_another_owner` had only slow replays for a while | Stricter: after the review it has both kinds. Only the slow ones can still be pending at its end. |
| `loads_move_from_lagging_replicas_…` runs with two sets of lagging replicas | As strict: the time limit applies to both, and one must meet a lagging replica. |
| `each_repeat_doubles_the_exclusion_…` times the return from the move | Stricter: within 1 s instead of a window of 5 s |
| The forged push goes to the cut leader of five nodes, instead of a single node | As strict |
| `control_is_not_lost_silently` expects refusals instead of warnings; the policy's counts exempt pauses; channel polls, feed items and cursors have new types | Expected values follow the intended behaviour. |
| `leaders_of_the_shared_logs_…` also expects them to answer a status request | As strict for reads; it waits 50 ms for the answers instead of 10. |
| Two cases left the new test of untrusted text | As strict: neither printed the text. |
| The reference network of the simulator's latency check, after it failed two of 3,000 seeds and six with `--three-regions` | **Weaker** for networks with 64 KiB per unit, where it now has the same other owners. Also **weaker** across regions if the membership has changed or a lane has no site: then every trip of the reference is the longest. See below. The checker changed its own test. A second model read both changes, and agrees that they are weaker: in those networks the check now finds a collapse, but not a lane that stays in a worse site. Other networks keep the first reference. |

### Code review

The review was by reading. It covered appends and commits on workers, block undo, channel polls, elections, grants, forwarded and retained results, the cascade limit, cheap replays,
feed pages, batches of queries, abridged proofs and the policy's limiter. It did not cover the credits' controllers, health rules, the explorer, TypeScript, the guest SDK, the allocator or the signature backend.
It found no violation of P1 to P5.

| Finding | State |
| --- | --- |
| `pause` returned after 1.5 s, or when a scheduler did not answer, although that scheduler could still assign messages to the old code | Fixed: it waits for the holders of its shards, or times out. |
| A broadcast at its cascade's limit held its owner's other cascades | Fixed |
| Seed 20063: in a unit with 64 KiB, other owners' idle states displace an owner's active ones for over a minute, and ten hops take 266 ms instead of 49. The first guess, that longer logs caused it, was wrong. | Not changed. It needs no fault, and follows from the owners' equal shares. |
| Seed 21878, and 2060, 2066, 2085, 2100, 2135 and 2203 across regions, of which all but 2085 and 2203 were traced: a site loses its only scheduler, nodes without a site join, or the sites are too small for lanes. Leaders then stay wherever a fault has put them, and a cascade takes 1.6 to 1.7 times as long, or nearly four times in the last seed. | Not changed: placement is promised only for lanes that have a site. |
| Recovery seeds 20059 and 22709: an overload excluded both storage nodes of a site as slow, and the lane stayed in another site | Fixed |
| Seed 2171 across regions: a returned unit stayed suspended for ever, because both storage nodes of its site led a shared log and refused its status requests, which counted as lag | Fixed |
| Seed 2133 across regions: a scheduler stayed unready while its lane worked in another site | Fixed |
