# The simulator, and the bugs that it found

## Design

**Check at the sender.** A client history shows only what clients happened to ask, and a threshold
hides one wrong honest unit. So the oracle checks each packet as it leaves the production code, against
its own replay. That also settles "no fraud proof names an honest node" without building proofs: no
honest statement is false, and no honest proposal meets a fraud rule.

**Check the mechanism's invariant, not only its rare consequence.** A vote before the fsync loses data
only if a majority loses the same block. The oracle instead reopens each voter's disk at each restart.
Likewise, without fencing the continuity check still prevents a fork, so the oracle requires that each
certified entry is under its shard's last grant.

| Removed | Directed test | Seeds 0 to 19 that fail (`SEED_COUNT=20`) |
| --- | --- | --- |
| Fencing | caught | 12 |
| Channel deduplication | caught | 12 |
| fsync before the vote | caught | 5 |
| Restart gate | caught | 1 |

**Model who may connect.** Nodes restart with the genesis registry and refuse peers that it lacks, as
real ones with an empty disk do. Without this detail, bug 1 is invisible.

**Subsets of faults.** After bug 1, 600 seeds with a uniform mix of faults passed. Half the seeds now
draw from five fault kinds only. The next 1,531 seeds had three failures, bugs 2 and 3. At that rate the
uniform run was too short to show that the subsets made the difference.

**Signature cache.** Cargo unifies features across a workspace build, so a plain feature could reach
the node. It is off by default, and the node has a compile-time assertion against it. The quick tests
run without it. Its gain: seeds 0 to 19 took 32 CPU-seconds with it and 38 without, start-up included
(one run each, on a loaded machine, a few commits apart). That is less than expected, probably because
bursts of messages share few signatures.

## Bugs

No run broke P1 to P5. All three bugs stopped progress. Each has a test that fails with its fix reverted.
Seed numbers belong to the commit before the fix.

1. **A stale registry was permanent** (3 of the first 180 runs, such as seed 57). Only the control leader
   sent registry updates. If it had joined after genesis, a restarted node did not know it, could not
   connect, and so could never learn of it. A storage node with an empty disk also refused the polls of
   added members, which deadlocked the whole tier. Now every control replica serves updates to nodes,
   even from behind its gate, since an update proves itself. Storage nodes without a leader ask for them.
   Test: `restarted_nodes_find_a_control_leader_that_genesis_does_not_list`.
2. **One escalation could exclude an honest scheduler for 43 minutes** (seed 325; seed 1485 had the same
   symptom). Disconnections and ignored messages raised one backoff exponent, and a one-way partition
   produced dozens of disconnections in seconds. Faults now count per kind, and once per outage.
   Test: `earlier_crashes_do_not_lengthen_the_backoff_after_an_escalation`.
3. **A lane without a home scheduler had no holder while all schedulers were in backoff** (seed 1299).
   The last resort considered only schedulers with recent heartbeats, and idle ones send none to such a
   lane. They are now tried in turn.
   Test: `lane_without_a_home_recovers_while_every_scheduler_is_in_backoff`.

Nodes did not store the registry then, so one whose network file listed no surviving storage node could not
start. They now [cache it](../measurements/code-review.md); the simulator still restarts them without that cache.

## The paths that 10,000 seeds missed

Seven counters stayed zero in the first recorded run, and only reading the table showed it. A list of
required counters would go stale, so the build script takes the names from the source. The threshold of
3,000 seeds comes from the rarest counter, which 29 of 10,000 seeds reached.

| Path | Fault | Rejected option |
| --- | --- | --- |
| Revocation | Two members sign a restorable state with another `message_count`; the third restarts | A root without objects deceives nobody. A field that changes outboxes would force the oracle to accept false messages |
| Gate override | The operator overrides only on nodes with intact disks, so every check still applies | Real data loss, after which P1 does not hold |
| Host failure | A test feature of the VM fails chosen transactions | A VM with a low memory limit never lets the retry succeed |
| Invalid votes | One bit of a vote flips in flight | A wrong key also spoils the node's own votes as leader, which it does not verify |
| Quotas | Bursts at the production limits: 24 MiB of reads, 64 MiB of attestations | Smaller limits, which would be settings that only tests use |
| Relays | 37 replicas in one seed of 200 | |

Only revocation had bugs. Both need two colluders, and both tests fail without their fix.

4. **A unit kept signing descendants of a revoked checkpoint** (2 of 112 seeds with a forgery). A
   submission ended when the revocation count changed, but read that count after its upload. A revocation
   during the upload went unnoticed, and the unit repeated a false state root for ever. A chain now
   remembers the checkpoint from which it was restored.
   Test: `deceived_unit_signs_no_descendant_of_a_checkpoint_that_is_revoked_during_its_upload`.
5. **A process never got another checkpoint** (1 of 1,295 seeds with a forgery, from a generator that
   was temporarily biased towards them). Two members learned of the revocation before the lane leader,
   which told them that their rebuilt checkpoints counted already. No child could count afterwards. After
   a revocation, a unit now checks the counted record against its own registry.
   Test: `revoked_checkpoint_counts_again_although_the_lane_leader_learns_of_the_revocation_last`.

Reading that code showed a third race, which no seed hit: the leader checked a parent
on a worker, and counted the child under a later registry version. It now refuses if the version changed.
Test: `child_does_not_count_if_its_parent_is_revoked_during_the_check`.

## Speculation

A review found no path from a lost block to a log, client, cursor, checkpoint or fraud proof while storage
is honest. But one lying storage node could invent a tentative block and then report its hash as
certified; the report now carries a proof. Entries that waited for a loading process were also unbounded.

A fault drops one leader's replication packets in one lane just as a burst arrives, while its other lanes
go on. In 500 seeds, 216 had lost blocks that units had attested (1,120 blocks), 197 refused a false
premise and 98 timed out on one. None failed.

6. **Replacing two storage nodes could stop a lane for good** (found by reading; 400 seeds had passed,
   since their lanes move within moments of each other). Replicas had begun to withhold a vote until
   they store the block's premises. If the source lane moved to the new nodes first, the target lane's
   old voters never got the premise, and that lane could neither certify nor move. A first fix made a lane
   that is behind refuse other lanes' premises, which missed blocks already in its log. A leaving node now
   skips the check. Leaders also pause speculation until every lane has moved, since new voters lack premises too.
   Tests: `lanes_that_move_to_new_replicas_at_different_times_exchange_messages`,
   `uncertified_block_gets_the_votes_of_nodes_that_have_left_the_lane_of_its_premise`.

## Mistakes in the simulator

- The first oracle blamed honest schedulers for relaying a liar's results, which they do unverified by
  design. It failed 28 of 60 seeds. A statement is now checked when its signer sends it.
- A directed test expected `storage_proposals_refused` for forged entries. Storage drops those earlier,
  in its signature checks, so the test counts rejected packets for them.
- The first bursts of 4,200 messages exceeded the packet limit. The seeds passed, since escalation let a few
  through at each retry. Only the zero in `scheduler_message_pages` showed it.
- Only 1 of the first 30 passing seeds suspended a compute unit, because few outages lasted 5 s. With a
  dedicated fault, 621 of 2,000 do.

## Counters of 10,000 seeds

Commit `08ea102`. The last column is the number of seeds that reached the path. The first recorded run,
on commit `c9063f1` with fewer kinds of fault, also passed.

```
counter                                                total    seeds
compute_assisted_deliveries                            26736      607
compute_backlog_reads                                1839833     7808
compute_cheap_reads                                   714289    10000
compute_checkpoint_bytes                         26132566690    10000
compute_checkpoint_fallbacks                            6098     1229
compute_checkpoint_rebuilds                           451562     8291
compute_checkpoint_restores                           321324     8745
compute_checkpoints_counted                          2236078    10000
compute_checkpoints_stored                           2283255    10000
compute_checkpoints_unstored                           71393      859
compute_committee_changes                              66740     5064
compute_cursor_bytes                                93823590     9998
compute_cursor_records                               1434379     9996
compute_delivery_retries                              644426     9685
compute_discarded_speculations                        421102     4251
compute_disconnect_resends                            483804     5675
compute_escalations                                   228227     7922
compute_evictions                                     643497     3305
compute_executed_slots                              56120766    10000
compute_expensive_reads                               682757     9951
compute_feed_gap_reads                                234463     9284
compute_host_failures                                  50898     2170
compute_load_failures                                  84442     1849
compute_module_loads                                   76203    10000
compute_peer_reports                                     420       62
compute_polls                                       14599605    10000
compute_postponed_reads                                10227     4342
compute_process_loads                                 975437     9103
compute_recovered_processes                           424884     8636
compute_recovered_shards                              253645    10000
compute_recovered_timers                                1840      804
compute_recovery_scanned_blocks                      5560689    10000
compute_refused_reads                                  73838     2846
compute_replayed_slots                              31140415     9974
compute_result_replays                                126703     9814
compute_revoked_states                                   462      450
compute_route_changes                                 748589    10000
compute_shards_left                                    21672     3269
compute_speculated_slots                            16228943     5229
compute_timers_sent                                  1141882    10000
compute_worker_slices                                 324999     9950
fault_clock_jump                                        6185     3140
fault_disk_corruption                                   7218     5224
fault_disk_rollback                                     7150     4657
fault_empty_disk                                        7295     4705
fault_failing_disk                                      6167     3166
fault_full_disk                                         6246     3157
fault_gate_override                                     7890     3847
fault_host_failures                                     6255     3164
fault_invalid_votes                                     6343     3201
fault_kill                                             20008     6822
fault_loss_delay_duplication_reordering                12757     5208
fault_one_way_partition                                12899     6097
fault_partition                                        12882     6044
fault_pause                                            12135     5045
fault_power_loss                                       52822     9249
fault_read_flood                                        6278     3163
fault_replication_loss                                 32885     5719
fault_slow_tasks                                        6364     3230
lie_equivocate                                          5702      452
lie_false_execution                                   250095      669
lie_false_log_hash                                     72922      667
lie_false_premise                                     122962      602
lie_flood_attestations                                  1578     1297
lie_forge_checkpoint                                    1485     1485
lie_forge_message                                       6800      445
lie_hide_leaf                                           8115      487
lie_hide_outbox                                       215833      629
lie_ignore_clients                                     81634      419
lie_ignore_deliveries                                  74986      440
lie_ignore_storage                                    179468      636
lie_repeat_message                                      5501      438
lie_shift_timestamp                                     5693      473
lie_skip_slot                                           5198      416
replication_campaigns                                 472375    10000
replication_commit_microseconds                 110954326859    10000
replication_committed_blocks                         5795111    10000
replication_deferred_appends                          161946       50
replication_direct_appends                          17700253    10000
replication_elections                                 151234    10000
replication_full_disk_syncs                              553       35
replication_gate_overrides                             36802     3006
replication_gate_passes                               387141    10000
replication_invalid_votes                              61500     2078
replication_leader_transfers                           27997     8459
replication_membership_changes                         13027     3178
replication_polls                                     393441    10000
replication_quorum_losses                               7068     3628
replication_refill_reads                              146741     9618
replication_refused_appends                           168887     2053
replication_relayed_appends                           655816       50
replication_repairs                                     6699     3720
replication_repeated_polls                               647      353
replication_retractions                                 9792     2808
replication_slow_leader_demotions                        739      599
replication_superseded_incarnations                    27135     6331
replication_truncations                                17928     5426
replication_withheld_votes                             19913     2171
scheduler_assigned_messages                         17449243    10000
scheduler_batches_over_quota                           15001      737
scheduler_grants_refused                               31654     5906
scheduler_message_pages                                  362      121
scheduler_proposals_resent                            382305     9532
scheduler_rejected_messages                         12511720     9747
sim_audited_checkpoints                               603208    10000
sim_audited_deliveries                               6251438    10000
sim_audited_slots                                   17614863    10000
sim_client_messages                                 11168634    10000
sim_convictions                                         3776     2432
sim_faults                                            232842    10000
sim_halts                                               3388     2146
sim_log_reads                                         270542     9977
sim_lost_premises                                      13602     2561
sim_membership_changes                                 13838     5942
sim_rejected_packets                                  151723     8404
sim_rejected_proposals                                 14726      929
sim_state_reads                                      1058009    10000
sim_virtual_milliseconds                           290078112    10000
storage_escalations_forwarded                         467425     8194
storage_expired_reads                                 267070      186
storage_failover_offers                                56587     7362
storage_false_premises                                  9541     2399
storage_home_offers                                   110517    10000
storage_premise_timeouts                                1802     1190
storage_proposals_refused                              31490     5739
storage_receipts_repeated                              19643     4189
storage_replays_after_repair                            3719     2531
storage_schedulers_replaced_by_escalation               3474     1625
storage_units_resumed                                   6323     2449
storage_units_suspended                                 6478     2516

unreached counters: []

10000 of 10000 seeds passed in 921s; failed: []
```

## CPU time and link rates

The simulator passed 10,000 seeds of code that collapsed on 1,000 nodes, because work took no time there.

| Option | Verdict |
| --- | --- |
| Charge each round its real CPU time | Faithful, but a seed would no longer repeat. |
| A cost per packet type and size | It cannot see that a change skips signatures, which is the change to judge. |
| Count signatures and records inside the protocol crate, and price them | Chosen. Four call sites; they compile to nothing in the node. |
| Cores as a queue, first come first served | Rejected on paper: with costs scaled 36 times, one batch of signature checks takes tens of milliseconds, and would delay rounds that preempt it on a real node. Threads share the cores by weight instead. |

Calibration, on the code of `e729916` with 40 storage nodes, 10 lanes and 1,000 messages/s. Each cell is one run of seed 1.
The first guess, 60,000 records a second, forgot that a real proposal holds 1.4 messages and that a leader of one in ten lanes
has twice the work of one in twenty.

| Records per second that the costs stand for | Median storage node | p50 | Twice the rate: worst second's p99, generations | A tenth restarts: the same |
| --- | --- | --- | --- | --- |
| 60,000 | 3.1 cores | 5,200 ms | Collapsed before the event | |
| 42,000 | 2.2 cores | 900 ms | 5,284 ms, 5; not normal 6 s later | 1,374 ms, 0 |
| **36,000** | 2.3 cores | 380 ms | 4,253 ms, 4; normal 6 s later | 1,570 ms, 1 |
| 33,000 | 2.2 cores | 211 ms | 1,449 ms, 0 | 1,191 ms, 0 |
| 1,000 real nodes | 2.6 cores | 250 ms | 9,869 ms; not normal 15 s later | 21,528 ms, 12 |

So the model shows the burst's loop, in which lateness starts generations that cause more lateness. It shows the restart's
rollback, but not its collapse: four nodes catch up instead of ten, and disk reads cost nothing.

## Reproducing the failures of 1,000 nodes

Runs on 1,000 nodes had tails of 2 to 22 s that nobody had traced, and each run costs hundreds of machines. The `disturb` example could not
show them: it stopped its clock at the last certificate, had two processes per shard and no hot one, and replays and connections were free.

| Added | Why |
| --- | --- |
| A client that watches each cascade, and fetches late results | Most of the tail of a scheduler's move turned out to be results that nobody relayed. |
| 15 µs per guest transaction, scaled like the load; checkpoints scaled too | A substitute's replay took no time. |
| Three round trips and 0.5 ms per connection; a disconnect after 3 s of silence | A partition was never reported, and its end cost nothing. |
| The cut-off region's backlog, sent at its return | Its generators had kept sending. |
| A tracer of each hop's stages | Counters say what happened, and not which wait made a bid late. |

With the earlier scale, p50 was 433 ms. Three quarters of it give 36 storage nodes and 10 lanes a p50 of 139 ms and 2.1 cores, against 140 to 154 ms
and 2.0 cores on real nodes. The table has the worst p99 in ms of one run of seed 1. The smaller network has 18 storage nodes, 6 lanes and 0.8 of the earlier scale.

| Event | 1,000 real nodes, `4d126dd` | 126 simulated, `f4a14cd` | 72 simulated, `f4a14cd` | 72 simulated, `3f19df6` |
| --- | --- | --- | --- | --- |
| A region is cut off | 9,000 | 3,803 | 3,347 | 2,433 |
| It returns | 22,400 | 2,645 | 6,292 | 1,861 |
| The hot scheduler is killed | 1,935 | 762 | 413 | 302 |
| It returns | 2,664 | 603 | 553 | 442 |
| A tenth is killed | 2,670 | 1,205 | 433 | 425 |
| It restarts | 1,951 | 613 | 423 | 255 |
| All nodes restart, from then on | Not measured | | 3,379; normal after 5 s | 4,583; normal after 8 s |
| A lane leader becomes ten times slower | Not measured | | 4,948, on `0b99e74` | 1,979 |

So every event shows, at a sixth to a half of its real size, and the region's return on the larger network at an eighth. What is missing:

- At a sixtieth of the load, no window or queue that counts messages fills, and the hot scheduler is never busy.
- Sites take the node ids in turn, and the real ones had ranges. That hid the fault which sent two thirds of a site's reads to its first storage node.
- A task's effects are visible from its start, although its CPU time is charged afterwards.

## Latency after faults

The check at the end of each seed compares with a second, new network. A measurement before the faults would have shifted every seed's schedule, and a fixed limit
cannot suit delays from 0.3 to 150 ms. It has no CPU time, so it finds only state that stays slow, such as a backoff that never ends. The recovery scenario has CPU
time, and so can collapse. It takes about four times as long as a plain seed, which is why only one in ten runs it.

## What a seed requires at `6c43a3e7`

| Part | Drawn from the seed |
| --- | --- |
| Layout | 2–4 schedulers, 3–7 compute units, 3–7 storage nodes (37 in one seed of 200), 1–3 lanes; in one seed of 20, three sites with round trips of 50 to 150 ms; speculation on or off; with or without relays; full replication or a factor of 3 or 5; checkpoints every 16 or 64 slots; 64 KiB to 64 MiB per compute unit; network, disk and thread delays |
| Load | Over 1,000 client messages: bids, chains, fan-outs, timers, traps and spawns; in one seed of 50, a burst of 4,200. Reads of logs, results, states, batches of queries and pages of feeds |
| Faults | 12 or more, overlapping: kills and power loss of one node, a role or everything; pauses; one-way and two-way partitions that drop, reset or stall; loss, delay, duplication and reordering; clock jumps up to a year; slow, full, failing, empty, rolled-back and corrupted disks; old, torn, corrupt, foreign and full stores of local states; leaders that lose blocks which units have executed; invalid votes; with validators, leaders that send inadmissible blocks; failures of the execution engine; gate overrides on intact disks; floods of reads and attestations |
| Membership | Additions, drains and removals in every role |
| Dishonest nodes | Up to one scheduler and one compute unit, each with one of fourteen behaviours. They keep lying after the faults end. Or two units attest a false premise, and make a false checkpoint count, until a fraud proof revokes it |

An oracle sees each block when it is certified, and replays it without the production admission rules.
It compares honest nodes' assignments, feeds, log pages, pages of result feeds, results, messages, states and checkpoints with
that history, and applies the fraud rules to every proposal that they sign. A speculative attestation
must be true if its premise is ever certified, and no block may be certified before its premises.
Every signer of a cut must hold its blocks.
A unit that has restored a false checkpoint may sign states that follow from it, but only until it
learns of the revocation.

Then the faults end. Each message and timer must get its slot within 120 virtual seconds, without new
traffic. New messages must settle, every honest node must be ready, and every replica must hold every
block undamaged. Every revoked checkpoint must be replaced. The verifier's audit and the market's
invariants must pass.

With `--archive`, the signers of each complete version must hold its fragments. At the end every full file must be complete, every member must have its
fragments, and a random majority must reconstruct each file. With `--archive-delay SECONDS` nodes also delete: any majority must be able to
reconstruct each block at its deletion, and at the end nodes must read their deleted blocks. `--storage N` sets the size of the tier.

Last, every node stops lying, and latency must return to normal. **Normal** is a p99 over 3 s of ten-hop cascades that is at most 1.5 times
that of a new network of the same layout. Such a period must begin within 60 s. If a lane has no site, or the membership has changed, every trip of that network is the longest between sites.
With under 128 KiB per unit, it also has the other owners' idle processes.

One seed in ten also runs the **recovery scenario**, which `--recovery` runs alone. It has CPU time, steady load and, in
half of its seeds, round trips of 50 to 150 ms. Twice it offers up to ten times the load, or kills, pauses, isolates or slows leaders, a committee,
a third of the nodes or all of them, or loses packets. Within 20 s of each end, the p99 must again be at most 1.5 times that before.

Another one in ten runs the **repair scenario**, or `--repair`. Two or three members of a committee alter, invent or withhold messages, during kills, rollbacks and packet loss.
A model of the auditor convicts them one by one and requests repairs. Each true message must get one slot, and the verifier must refute exactly the false ones.
