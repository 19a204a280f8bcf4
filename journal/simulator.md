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
start. They now [cache it](code-review.md); the simulator still restarts them without that cache.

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

Reading that code showed a third race, which no seed hit and no test covers: the leader checked a parent
on a worker, and counted the child under a later registry version. It now refuses if the version changed.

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
- Only 1 of the first 30 passing seeds suspended a compute unit, because few outages lasted 5 s. With a
  dedicated fault, 621 of 2,000 do.

## Counters of 10,000 seeds

Commit `c9063f1`. The last column is the number of seeds that reached the path.

```

counter                                                total    seeds
compute_assisted_deliveries                            18725      493
compute_backlog_reads                                1784303     8686
compute_cheap_reads                                   697680    10000
compute_checkpoint_bytes                         25779661228    10000
compute_checkpoint_fallbacks                            6620     1432
compute_checkpoint_rebuilds                           458874     8488
compute_checkpoint_restores                           353259     8868
compute_checkpoints_counted                          2140585    10000
compute_checkpoints_stored                           2215769    10000
compute_checkpoints_unstored                            2058      676
compute_committee_changes                              75337     5152
compute_cursor_bytes                                94749607    10000
compute_cursor_records                               1500948    10000
compute_delivery_retries                              506610     9649
compute_disconnect_resends                            429490     5997
compute_escalations                                   208275     7829
compute_evictions                                     753483     3299
compute_executed_slots                              52397341    10000
compute_expensive_reads                               637892     9919
compute_feed_gap_reads                                205437     9198
compute_load_failures                                  52342      976
compute_module_loads                                   76367    10000
compute_peer_reports                                     720       83
compute_polls                                       15587520    10000
compute_process_loads                                1092147     9214
compute_recovered_processes                           441115     8800
compute_recovered_shards                              266875    10000
compute_recovered_timers                                2316      948
compute_recovery_scanned_blocks                      6174709    10000
compute_replayed_slots                              33302399     9985
compute_result_replays                                123638     9743
compute_route_changes                                 792572    10000
compute_shards_left                                    26046     3679
compute_timers_sent                                  1110632    10000
compute_worker_slices                                 300295     9923
fault_clock_jump                                        7535     3606
fault_disk_corruption                                   8210     5758
fault_disk_rollback                                     8249     5113
fault_empty_disk                                        8379     5173
fault_failing_disk                                      7430     3601
fault_full_disk                                         7514     3620
fault_kill                                             22560     6969
fault_loss_delay_duplication_reordering                15078     5665
fault_one_way_partition                                15170     6626
fault_partition                                        14883     6554
fault_pause                                            14884     5629
fault_power_loss                                       42928     9104
fault_slow_tasks                                        7443     3587
lie_equivocate                                          7559      458
lie_false_execution                                   390725     1080
lie_false_log_hash                                    128189     1088
lie_forge_message                                       8439      506
lie_hide_leaf                                           7812      473
lie_hide_outbox                                       327645     1030
lie_ignore_clients                                    118020      523
lie_ignore_deliveries                                  93678      511
lie_ignore_storage                                    289750     1036
lie_repeat_message                                      5828      459
lie_shift_timestamp                                     6684      508
lie_skip_slot                                           6164      483
replication_campaigns                                 455821    10000
replication_commit_microseconds                 112003504076    10000
replication_committed_blocks                         6151555    10000
replication_direct_appends                          18752041    10000
replication_elections                                 133119    10000
replication_full_disk_syncs                              742       29
replication_gate_passes                               341332    10000
replication_leader_transfers                           28877     8739
replication_membership_changes                         15445     3705
replication_polls                                     343285    10000
replication_quorum_losses                               7976     3925
replication_refill_reads                              159817     9475
replication_refused_appends                           213614     2456
replication_repairs                                     7522     4107
replication_repeated_polls                               351      198
replication_retractions                                 9788     2724
replication_slow_leader_demotions                        919      740
replication_superseded_incarnations                    28367     6558
replication_truncations                                 3264     1915
scheduler_assigned_messages                         16618503    10000
scheduler_grants_refused                               24251     4544
scheduler_proposals_resent                            274409     9258
scheduler_rejected_messages                          9372530     9646
sim_audited_checkpoints                               576352    10000
sim_audited_deliveries                               6269971    10000
sim_audited_slots                                   16796620    10000
sim_client_messages                                 10328132    10000
sim_convictions                                         1851     1770
sim_faults                                            180263    10000
sim_halts                                               4297     2589
sim_log_reads                                         288044     9987
sim_membership_changes                                 15954     6473
sim_rejected_packets                                  159888     8281
sim_rejected_proposals                                 16052      979
sim_state_reads                                      1075713    10000
sim_virtual_milliseconds                           295018878    10000
storage_escalations_forwarded                         543619     7971
storage_expired_reads                                   9381      131
storage_failover_offers                                71860     8106
storage_home_offers                                   115343    10000
storage_proposals_refused                              45169     5849
storage_receipts_repeated                              23408     4593
storage_replays_after_repair                            4037     2749
storage_schedulers_replaced_by_escalation               4743     1909
storage_units_resumed                                   7978     2826
storage_units_suspended                                 8242     2899

10000 of 10000 seeds passed in 634s; failed: []
```
