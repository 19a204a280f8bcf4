# Weakened tests

A model that wrote none of these tests checked them. All verdicts are model-labelled. "Other seeds" are 16 runs with a shifted seed,
made only as evidence: no committed seed changed. The check also found [a bug](../bugs/idle-lane-stays-unready.md).

## Limit tests

CI ran two of the ten ignored tests, and now runs all. Each passed six of six runs on a busy machine of 32 cores. The eight new ones took 77 to 126 s together.
No cap is above the allowance of `docs/limits.md`: 2.5 GiB for anonymous clients, and 5,632 MiB for a unit of these tests, which has two lanes.
Lower caps came from measured peaks, and were kept because they are stricter.

| Test | Seconds | Highest peak, MiB | Cap |
| --- | --- | --- | --- |
| `floods_of_the_largest_frames_…` | 15 to 20 | 1,148 in the two runs since waiting frames are charged | 2,000 |
| `unread_responses_…` | 3 to 4 | 1,194 | 2,624, from 3,000 |
| `idle_connections_…` | 2 to 14 | 89 | 600 |
| `watches_…` | 2 to 5 | 404 | 1,000 |
| `bundle_export_…` | 1 to 5 | 889 | 2,000 |
| `large_results_…` | 32 to 50 | 1,881 | 2,500 |
| `client_stops_following_…` | 10 to 27 | 139 | 800 |
| `endless_loop_…` | 4 to 7 | 59 | 300 |
| `process_with_nearly_the_largest_memory_…` | 4 to 8 | 2,875 | 4,000 |
| `states_far_above_the_budget_…` | 28 to 112 | 3,547 | 5,012 |

The last loads only one lane. Four of its runs exceeded the budget plus one lane's 2.5 GiB, so the allowance held for the unit, but not for that lane.
These runs precede permits that reserve bytes. `market_keeps_its_latency_beside_runaways` stays ignored: it measures speed, and a smaller run of it is in CI.

## Tests that were weakened before `18840e1`

| Test | Verdict and evidence | Now |
| --- | --- | --- |
| The latency check skipped seeds with an unconvicted liar | Weaker | Liars turn honest, and every seed is checked. Seeds 0 to 199 pass. |
| Its reference with 64 KiB, and across regions | Weaker, and bounds only speed. With the first reference, seed 20063 and 2 of 80 seeds across regions (2010, 2068) still fail, after every other check has passed. The other seven earlier seeds pass, probably by a changed schedule. | **Not restored** for those networks. Others have exactly the first reference again. |
| `sites_shorten_a_cascade_…` | Weaker, and bounds only speed. The ratio fails for 6 other seeds, whose control takes 430 to 560 ms; with sites they take 410 to 420. | The ratio is back, beside the 450 ms. |
| `region_is_cut_off_and_returns`, `lanes_that_move_with_their_cuts_…` | The old failures did not recur in other seeds, and **their causes remain unknown**. One seed of the first had no suspension after 10 s: its single lost unit's substitutes had begun to prepare, and cascades kept ending. | Unchanged |
| The relay test | Weaker | Exactly one copy for each recorded watcher |
| The cascade tests | Weaker | Every storage task is slow again. |
| The coverage rule | Weaker | No exemption. One seed in 200 ends with an uncompilable module, and must settle. |
| The benchmark's audit | The old audit was wrong to require bids that were never confirmed. An assigned bid that is absent fails the audit, and any unsettled bid fails the run. With all nodes killed for 14 s, 759 of 2,500 bids were absent: exactly those without an assignment. The run across regions was not repeated. | Unchanged |
| `slow_scheduler_gives_up_its_shards_…` | Weaker | Both assertions apply, and hold for all other seeds. |
| `leader_slows_its_lane_…` | It bounds a pacing rate. 15 follows from the threshold of a third, the burst and 4 MiB/s, and the store must still not be full. | Unchanged |
| Five windows in `leaders.rs` | No commit has their earlier values. They bound the time until latency is normal. | Unchanged |
| `units_of_many_lanes_return_…` | Weaker, but the old test was wrong: a unit starts to scan while its replica still gives it seats. That count fails for 12 other seeds; none recovers a shard. | A second test restarts at once, with every other assertion. |

## Later changes

| Change | Verdict | Now |
| --- | --- | --- |
| The simulated client drops fraud proofs at a recovery | Right: they convict nobody, and it accuses again. | Unchanged |
| The oracle accepts earlier histories | Weaker: without an end, and the client kept such assignments. | The client asks again. After healing, every lane and active node must be in the last history. |
| `host_of_an_abandoned_history_…` gained 1 s per restart | Weaker. Two cases need none. The third has three polls instead of one, because it restarts more than once per second; a poll is safe. | Two cases are restored. The third runs both ways. |
| The backup under load | As strict: a second restore has the earlier assertions. | Unchanged |
| Two `block_clock` tests | As strict: the same values, as ranges | Unchanged |
| `module_name` in a feed test | Stricter: one more field of an equality | Unchanged |
| The black box takes an upgrade's final result | Weaker: it kept the assignment's slot, so old code could run unnoticed before a deferred upgrade. | It takes the result's slot. |
| `held_cascades_of_many_keys_…` | Stricter: half as many messages again | Unchanged |
| The mock tests of `pause` | Weaker: one flag stood for all lanes. No scheduler reported a registry, so by reading, the deposed leader's test also passed without the fix. | One lagging lane fails the pause, and the schedulers report again. |
| The expected failure of a clock step | It was wrong to step the nodes' clocks, but its replacement sent no message. | A real client sends right after a step of its own clock. |
| TypeScript's test of a larger stack was removed | Stricter: that case must now give the other engines' results on the default stack. | Unchanged |

## Changes that a second model checker found weaker

It read them, and ran nothing.

| Test | Verdict | Action |
| --- | --- | --- |
| `own_timeout_of_a_deferred_message_…` was removed | The timer still fires early. | Restored as an expected failure |
| `scheduler_can_neither_invent_a_pause_…` | One case lacked two flags at once. | Each flag has a case. |
| `results_of_lost_slots_…`, `state_of_a_lost_log_…` | The rolled-back tier now needs consent, which restarts the units. No test covers the log hash checks of results any more. | `results_of_another_log_than_the_stored_one_are_refused` and `page_has_no_cached_result_of_a_slot_that_storage_has_lost` do. |
| `checkpoint_survives_the_replacement_of_each_disk_in_turn` | It also waits for the object check, so it omits a replacement right after readiness. | Restored; see [the fix](../bugs/ready-without-checkpoints.md) |
| `child_id_at_the_end_of_a_long_chain_…` | It sends no request. | Restored, with a request. It failed, and the order of spawns was fixed. |
| `backup_of_one_node_of_five_…` | It can pass with a local copy. | The node has no objects, which the test asserts. |
| `units_become_ready_…`, `cluster_up_does_not_wait_…` | As expected failures they had timeouts of 15 and 5 s, and now of 90 and 30 s. Both catch the hang. | Unchanged |

## Changes that a third model checker read

It found the three restored tests above stricter than before, and all changes but these as strict or stricter.

| Test | Verdict | Action |
| --- | --- | --- |
| `loop_that_sends_messages_is_detected_within_three_slots`, and the golden log `cancelled-loop` | Weaker: the first became an expected failure, because its fix [reordered finite chains](../bugs/late-message-overtakes-chain.md) and was undone. | A known issue |
| `state_of_a_lost_log_…` | Its replacement covered only the head slot. | An earlier slot has a test. |
| [The limit on concurrent clusters](../bugs/cluster-tests-starve-each-other.md) | No timeout, seed or assertion changed, but with less accidental load it could hide a race. | Unchanged |

## Changes that a fourth model checker read

It ran nothing, and found all other changes as strict or stricter.

| Test | Verdict | Action |
| --- | --- | --- |
| `checkpoint_survives_the_replacement_of_each_disk_in_turn` | Its set-up now forces a second copy, so it misses an upload that reached one holder. That is allowed, so the old set-up was a race. | `node_on_an_empty_disk_is_not_ready_before_…` had the same race, and has the same set-up now. |
| `follower_of_decoded_results_outlasts_…` | Stricter, with reset connections instead of paused storage | None |
| `cascade_with_an_unavailable_branch_is_never_settled` | Stricter: it also requires the new error. | None |
| `units_become_ready_after_an_accepted_loss_of_segments` | The sends of its set-up have a longer timeout, which is harmless. | None |

A fifth checker found the [host's tests](../bugs/host-test-races.md) as strict, and a retry in `dispute_check_without_any_answer_gives_no_verdict` weaker. That test now waits in its set-up, and asserts once.

## Tests that were weakened between `fb4ac2ba` and `0d1772e1`

A model that wrote none of these changes restored them. No restored test found a broken promise.

| Change | Verdict | Now |
| --- | --- | --- |
| The black box skipped corrections in its check of a channel's order. | Weaker: any reordered delivery passed with the mark. | Another message must hold its number. |
| Its fault runs had an auditor. | Weaker: a repair could hide a lost delivery or timer. | Both tests run without one, and again with one. |
| `Fault::Dishonest` waited for the conviction. | Weaker: no liar met a later fault. | It does not wait. |
| Damaged local states and false blocks displaced draws of the simulator's generator. | Weaker: two side events returned without an ordinary fault, and `InvalidVotes` was halved. | The generator makes the draws of `fb4ac2ba` again. Each new kind has its own stream, in a second run of the seed. |
| Validators replaced a tenth of the layouts. | Weaker | They are in that second run. |
| Simulated units always had local states. | Weaker: fewer loads replayed from a checkpoint. | They have none by default. Six directed tests of restarts and the random scenarios run both ways, except `run_repair_scenario`, which always has them. |
| The simulator's client ignored a status without holders. | Weaker: any node could send one unnoticed. | That fails the run unless the network has had validators and the sender is no leader. The client then asks the leader. |
| The model of corrections had three messages and 7 mutations. | Weaker, although the removed ones were for a replaced design. | Four messages and [17 mutations](../decisions/correction-model.md) |
| The cold auctions' test set three options. | Weaker | It runs with and without them. |
| Cluster tests run no auditor. | As strict, but the default had one test. | `cluster_commands` and `administration` have the default. |

**A seed's schedule still moves with the product.** The generator and the packet delays share one stream, so any change to the packets shifts the later faults.
A stream for the generator alone would end that, but would replace every seed's schedule once more.

**One expected failure passes without local states**: `idle_processes_of_other_owners_…`. It keeps them, as real units do.

### Unexplained results

| Result | Cause | Fix, and its test |
| --- | --- | --- |
| Seeds 1235 and 1076 stayed slow. | Both pass at `0d1772e1`, so the state that was reported for them was rebuilt in a directed test. Signers of a false premise were distrusted for ever, and no proof convicts them unless their forged checkpoint counts. Each hop of their shards then waits for a certificate and a resend. | [The distrust ends](../../docs/replication.md#generations) after 30 s, doubling with each repeat. `latency_is_normal_again_after_the_last_false_premise`. Every run now also fails if an honest unit was distrusted. |
| A scheduler that falsifies every proposal regained its grant. | A home got a new grant after each refusal, since a late proposal is refused too. Only an escalation excluded it. | Five timely false proposals in a row exclude it, and one after each exclusion. `scheduler_that_falsifies_every_proposal_loses_its_shards` |
| Two storage nodes outlived a test. | A node whose directory is deleted before its pid file exists creates both again, and runs for ever. That was reproduced with a pipe as the genesis file. Which test leaked is unknown. | It also exits without its configuration. `node_exits_if_its_cluster_is_deleted_before_it_has_a_pid_file` |
| `promises_hold_when_executed_blocks_are_lost` failed under load. | Reproduced on two or four cores of a machine with a load average of 78 to 200. Each time an emptied disk was not ready within 60 s. | In part, see below. `new_disk_is_ready_after_far_fewer_round_trips_than_it_has_shards` |
| `nothing_that_was_signed_…` failed once. | **Unknown.** 15 runs on one core, nine of them beside 8 or 40 busy loops, passed. Its `verify --file` gives no verdict if storage is silent for three look-up timeouts, which would fit. | None. The guess that the length of the lost registry matters was wrong, and has a test now. |

The distrust's doubling is never reset. With the schedulers' probation of 60 s, two units could have forced a rollback every 90 s. Nodes exchange remaining times, and adopt only a
higher fault count, because the later of two expiries would grow by each round trip.

A new disk checked its shards' checkpoints one after another, each with several round trips per process. These are single runs at different loads, so they show causes and no gains:

| Design | Where the 60 s went |
| --- | --- |
| One shard at a time, two cores | 3 s for the log. Then listing 12 shards did not end, although they had no checkpoints. |
| Listing 16 shards together, four cores. It is the commit "List the checkpoints of several shards together during a refill". | 36 to 41 s for the log, then 5 to 7 s of listing and over 17 s of copies in series |
| **Eight whole checks together**, four cores | 60 s for the log alone |

So the test still fails when 14 nodes have too little CPU time for its 9,000 messages/s: each slow refill lengthens the log that the next must copy. Its timeout is unchanged.

## Checks that were weakened after that restoration

| Change | Verdict | Now |
| --- | --- | --- |
| After any state rebuild, the simulator's client accepted a status without holders. | Weaker: it exempted every node for the rest of the run. | Only nodes that have rebuilt a state are exempt. |
| Layouts with little compute memory added no lanes (`d6c9e974`). | Weaker: a [known latency issue](../decisions/growth.md#open) also removed their safety checks under growth. | They grow. The latency check's reference has the same memory per lane as the grown network. |
| Directed tests had no local states by default. | Weaker: their unit restarts did not run production's configuration. | 15 more tests that kill units run both ways. |
| `da55f1c9` recorded two vectors again: `v6-paused-upgrade.json` and `generated-v6.json.gz`. | Entry version 6 is unreleased, and a retirement now [checkpoints](../decisions/self-retirement.md). | Unchanged |

With `--archive --archive-delay 1 --validators 3 --variant extended`, seed 178 now passes. **Seed 119 passes its safety checks and still fails the latency check**:
its p99 by second is 40 to 653 ms, and the limit is 103 ms. Its reference has a p99 of 69 ms with a sixth of the memory too, so the share alone does not explain it.

Two more followed from the first full run of all checks. `backup_of_an_opaque_lane_…` had four storage nodes, so its opaque node had become a standby, which keeps an index. It now has six, and takes the
node that is no standby; its assertions are unchanged. The mutation `snapshots-agree` had come to remove only the comparison of rows, which `row-comparison` covers. It removes that of messages again.

## A review of those restorations

Another model read `dcca3e3c`, `6b0553f0`, `f4904028`, `65e440c7` and `e4beae85`, and three files that the earlier review had skipped.

| Change | Verdict | Now |
| --- | --- | --- |
| `backup_of_an_opaque_lane_…` moved to a node that is no standby. | Weaker: no test backed up an opaque lane that has an index, which is what its first layout has become. | `backup_of_a_standby_…` runs that layout with the same assertions, and requires the index. It passes. |
| The exemption of nodes that have rebuilt a state | As strict for each seed's first run, which damages no rows. In the second it still covers all lanes of such a node until the end. | Unchanged |
| The latency reference of a grown network has less memory. | It bounds only speed, and `empty_added_lanes_do_not_slow_…` is the expected failure with the whole budget. The seeds' added lanes are back. | Unchanged |
| 15 tests run with and without local states. | Stricter: the first variant has the earlier layout, seed and limits. | Unchanged |
| `archive-smaller-pages` has a new test. | Stricter: it removes one rule instead of two. The earlier test remains, and the lease has its own mutation. | Unchanged |
| Three mutations follow fallible lookups. | They remove the same conditions. | Unchanged |
| `snapshots-agree` | As strict: it and `row-comparison` each remove one half of the earlier comparison. | Unchanged |
| Compute's mock `backend.rs` | As strict: `min_threshold` is the earlier threshold without added lanes, a failed lookup panics, and `FindSlots` is new. | Unchanged |
| The black box's `plan.rs` | As strict: growth is optional, has its own generator, and is in no earlier test. | Unchanged |
| The node's `host.rs` | Stricter: one more test. A client's packet for an unknown lane must still close its connection. | Unchanged |

## Changes from `6c43a3e7` to `2298443d`

A model that wrote none of them read the changes. It ran only the tests that it changed.

| Change | Verdict | Now |
| --- | --- | --- |
| The black-box checker's library, `ed25519-zebra`, became the nodes' verifier too. | Weaker: it could not find a signature that this library wrongly accepts. | It verifies with AWS-LC, which accepts a subset of ZIP-215. |
| The tests of `zip215.rs` lost their comparison with that library. | As strict: the seeds and cases are the same, each has a fixed verdict, and a single check must still agree with a batch. | Unchanged |
| `stored_proof_files_verify_offline` expects no `module_name`. | Right: earlier builds of the examples have no name any more. The verified state is still compared. | Unchanged |
| `modules_that_86597d0_uploaded_…` | As strict: the four hashes replace their names. | Unchanged |
| The mutation `leader-backoff` | It removes the same doubling, which the schedulers' exclusions now share. The test and the required violation are the same. | Unchanged |
| The table of pacing intervals | It follows the new `FULL_ENTRY_RATE`, and has one more row below it. | Unchanged |
| The followers' `poll_after` also runs the late checkpoints. | As strict: the auditor does the same, and no assertion changed. | Unchanged |
| `retired_state_supersedes_…` moved to `crates/node/tests`. | As strict: the same six states and expected slots | Unchanged |
| The power-loss test of an upgrade expects directory version 5. | As strict. A new test opens a directory of version 4. | Unchanged |
| The model of bases | Stricter: two more faults, and the same properties | Unchanged |
| The simulator's `TruncatedWal` | Only a new test injects it. The generator is the same, so every seed keeps its schedule. | Unchanged |
| `new_disk_is_ready_after_…` shares its setup, which has open admission. | As strict: the same shards, round trip and timeout | Unchanged |
| The verifier's `MemorySource` ends a page at its last block, and can fail on request. | As strict: by default nothing fails, and no assertion changed. | Unchanged |

The product's changes were read for lost data and wrong answers:

| Change | Result |
| --- | --- |
| Signatures | Both of the library's checks decode `A` and `R` with the same function as before, require a canonical `s`, and multiply by the cofactor. So they accept the same signatures. |
| Local copies of archive files | They are decoded from chunks whose proofs were checked, and later reads check the frames' checksums. They have no file name, and only reads use them, so no holder counts one. |
| Checkpoints after an accepted loss, and the checks of backups | Only more is kept or refused. A failed lookup of the lost slot ends the collection. |
| Shared backoffs and token buckets | The same delays and limits. An exclusion's end now never moves earlier with a further fault. |
| Debug assertions | They compare a node's own counters and sequences, and the heights of its leader's blocks. None was found that a client or a correct peer can falsify, and release builds omit them. |
| `index_ledger.py --owner` | **It omitted the ledgers of earlier builds without a message.** A warning now names each skipped module that has ledger events. |
| A hash of deleted blocks that the catalog lacks counts as equal. | That also applies to a premise, which no later root covers. So a false premise on a deleted block could pass at a node without that page of the catalog, as one on a damaged segment already could. The proposer's limit on a premise's age still applies. This is by reading, and was not reproduced. |
