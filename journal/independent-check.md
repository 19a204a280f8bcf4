# Independent check of the promises

## Problem

The simulator and `veract audit` share the product's admission rules and verifier, and the simulator has no
CPU or disk cost. `crates/blackbox` was written from the documents and the public API, by a model that had not
written the product. It records what clients send and receive, and checks that against the final logs.

The checker computes message ids and log hashes from the specification, and has a native model of the guests,
timers and channels. It still relies on the product for three things: the client verifies signatures and Merkle
proofs, the VM gives state roots and fuel, and the verifier decodes fraud proofs. The fixes below are by the
checker's author; nobody else has reviewed them.

## Promises and evidence

Counts are for one three-minute run on separate machines.

| Promise | Check | Evidence |
| --- | --- | --- |
| P1: an assigned slot is never bound differently | Each assignment equals the final log at its slot | 1.77 million |
| P1: it is on a majority | A sixteenth of the certificates have a majority of distinct storage signers, and one root per height. At the end, each of the five replicas has each head. | 1 million heads |
| A retry returns the original assignment | The same bytes go to random gateways, in flight and later | 2,000 |
| No client message is forged or repeated | Each one in a log was sent, and is there once | 1.77 million |
| P2: no gaps; timestamps never decrease | Slots, hash chain and timestamps of every log | 11 million slots |
| P2, P5: a read is a tagged prefix, stale but never wrong | Pages and heads from the client, single replicas (also cut off ones) and gateways | 9,000 pages, 14,000 heads |
| P3: states are identical and replayable | State roots, queries and checkpoints, from the client, single units and gateways, equal replay. So does each attested result. | 11,000 reads, 97 checkpoints, 9.8 million results |
| P4: exactly once, in channel order; a trap drops the outbox | The deliveries in the logs are exactly those that the model sends | 9.2 million |
| Cascades finish without a client or reader | A tenth run over processes that nobody watches. Their logs are read before any of their states. | 102,600 cascades |
| A timer fires once, never early | Each timer entry was set and is due; none stays pending | 3,100 entries |
| A settlement omits no branch | Its results are the whole tree in the logs | 1.47 million |
| No fraud proof names an honest node; a liar is convicted | Each published proof is verified offline and compared with the list of dishonest nodes | 1 or 2 proofs |
| Faults cost only time | Each message completes in 120 s. Every honest node is ready, and every cascade finished, 60 s after that. | All |
| P5: without a valid majority, the network refuses | Nothing sent during such an outage is assigned during it | Local runs: 19,000 messages each |

`tests/blackbox/altered_histories.rs` alters a real history for each row, and requires the matching violation.
`loss_of_every_disk_is_reported` shows a real loss being caught. Not checked here: membership changes, full or
corrupted disks, clock faults, lying gateways, guest spawns, fairness and the documented limits.

## Runs on separate machines

Each network has one 4-core VM per node of the standard layout, and an 8-core VM for the clients. Traffic goes
through tunnels that use those cores (2 ms round trip), and processors differ by up to a factor of two, so the
latencies are no benchmark. Four networks ran side by side, with different workload seeds and the same fault
schedule. Each run offers 60,000 messages/s for 180 s to 200,000 processes: 3,000/s to one, and the rest as
ten-hop cascades. `veract audit` runs afterwards.

| Schedule | Faults, about 15 s apart and for up to 7 s |
| --- | --- |
| A | Hot scheduler killed; power loss on a storage node; hot scheduler paused; old disk; two storage nodes, a scheduler and a unit partitioned; power loss on a unit; **power loss on the whole storage tier**; equivocating scheduler; one-way partition towards the hot scheduler; unit that attests false executions; empty disk; storage node paused |
| B | One-way partition of a storage node; unit that hides outboxes; **power loss on the whole storage tier, with one old disk**; hot scheduler cut off from the units; scheduler with invalid proposals; unit paused; hot scheduler killed; storage machine replaced (one network; an empty disk in the others); storage node paused; power loss on a unit |
| C | Two storage nodes paused; unit killed; old disk; compute machine replaced (one network; a restart in the others); storage split three ways; scheduler that ignores clients (two networks) or deliveries; **power loss on all 14 nodes**; one-way partition of a scheduler; empty disk; unit that attests false executions; scheduler paused; power loss on a storage node |

In B the replacement delayed the later faults by 32 s. That left 50 s without a new fault, and moved a last
partition and kill past the end of the load.

On commit `c9063f1`, **11 of 12 runs passed** (33 minutes). The twelfth missed the liveness limit, which is
[not fixed](#open-slow-recovery-after-power-loss-on-every-node). In all twelve, 132 million slots, neither the checker nor
the audit found a wrong answer or a lost or repeated message, no fraud proof named an honest node, and no node exited by
itself. The later client change `848c8c1` has not run on separate machines.

| Schedule | Passed | Messages/s | Settlement p50 | p99 | Maximum | Convicted |
| --- | --- | --- | --- | --- | --- | --- |
| A | 4 of 4 | 58,784 to 60,119 | 0.21 to 0.30 s | 8.7 to 14.2 s | 32.8 s | Both liars |
| B | 4 of 4 | 59,841 to 60,083 | 0.29 to 0.49 s | 3.8 to 5.9 s | 8.4 s | The unit; a refused proposal is no fraud |
| C | **3 of 4** | 57,741 to 60,085 | 0.41 to 1.03 s | 48 to 61 s | Over 120 s | The unit |

Pauses of the hot process on these machines **miss the 500 ms target** at times. A killed scheduler cost up to
0.3 s in A. In B, where a dishonest scheduler was among the successors, it cost several pauses of up to 1.4 s. A
paused scheduler cost two or three pauses of 0.2 to 0.9 s each, a paused storage node 0.5 to 0.8 s, and
power loss on the whole tier 3.5 to 7.8 s. One run of A had pauses of up to 2.4 s after a paused storage node
resumed during a refill. These were not investigated.

## Local runs

Eight seeds passed on the commit that added the crate, before the fixes below: four with 15 faults and four with
41 faults 1 s apart, at 1,500 to 6,000 messages/s on an overloaded 32-core machine. They include three outages
beyond the assumptions: three of five storage nodes down, a tier that restarts without one member, and a majority
on empty disks. The network assigned nothing during any of them.

## Failures found

### Open: slow recovery after power loss on every node

In one run of schedule C (seed 43), 15 of 1.47 million messages were not settled within 120 s. The ten that the
report lists were sent within 25 s of the power loss. All their cascades were complete in the final logs. The run was not repeated.

The other three came close, with maximums of 70 to 92 s. Two things were seen, and neither has a confirmed cause:

- In all four, a backlog of about 200,000 unsettled messages lasted for a minute after the restart, while further
  faults arrived. The likely reason is that every unit replays its processes from storage at the same time.
- In both networks whose scheduler ignored deliveries, unassigned messages grew for most of the remaining load, to 152,000
  and 205,000. In the failed run the hot process paused for up to 20 s, and was still receiving assignments 43 s after the load had ended.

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
| Storage refuses a read that has waited 500 ms | `job_past_its_deadline_is_refused_and_takes_no_worker` |

Two unrelated changes landed at the same time: slot look-ups stopped decoding blocks, and clients' reads got their own
thread pool. With all five, the same schedule and seed passed, and the backlog of 80,000 messages was gone 8 s
after the tier returned. The gain of each change by itself was not measured. No local run or simulation had shown
the collapse, which needs a saturated storage node.

A restarted unit still replays every active process from its last checkpoint, up to 20,000 slots back. So
recovery takes longer on an older network than in these three-minute runs.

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
