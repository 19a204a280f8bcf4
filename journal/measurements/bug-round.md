# The bugs of `e4fe83b4`

Independent model testers reproduced bugs 1 to 58 on that release. A model listed K1 to K84 from its documents; those that this page omits are unchanged.
Each linked entry has the cause, the fix and the test. Unless its row says otherwise, a fixed bug's script passed three times in a row, and once without its trigger.
Those runs used development builds of the fixing commit on a loaded machine, and were not all repeated on later commits.
One wrapper that fixers used for them always printed exit code 0, so only the scripts' printed verdicts support those counts. Afterwards 67 scripts ran once more, without options, on `3401d524` or `f107d0d2`, and exited with 0.
Five of them were adapted to `transfer-owner --new-key`, and that of bug 2 first failed in its set-up on an overloaded machine.

| Id | Bug | State |
| --- | --- | --- |
| 1 | [A drain returns without answers](../bugs/drain-returns-without-answers.md) | Fixed |
| 2 | [Drains skip the archive after a restore](../bugs/drain-after-restore-skips-archive.md) | Fixed |
| 3 | [A second site stops the archive](../bugs/second-site-stops-archive.md) | Fixed |
| 4, K1 | [A drain counts damaged fragments](../bugs/drain-counts-damaged-fragments.md) | Fixed |
| 5, K2 | [No spare fragment below 50 nodes](../bugs/loss-during-repair.md) | Fixed |
| 6 | [A local error counts as a lost fragment](../bugs/local-error-counts-as-lost-fragment.md) | Fixed; no script |
| 7 | [A repair overtakes a spawn](../bugs/repair-overtakes-spawn.md) | Fixed |
| 8 | [A collection exceeds the fuel](../bugs/javascript-collection-stops-process.md) | Fixed for new modules |
| 9 | [An upgrade resets inherited state](../bugs/javascript-upgrade-resets-inherited-state.md) | Fixed, also [for a controlling process](../bugs/javascript-controller-upgrade-loses-state.md). An old module's heap is [compared](../decisions/javascript-export-check-in-the-vm.md) instead of its source. |
| 10 | [An upgrade swaps bundled classes](../bugs/javascript-upgrade-exchanges-bundled-classes.md) | Fixed |
| 11 | [A reply is misread after an upgrade to Rust](../bugs/javascript-reply-misread-after-upgrade-to-rust.md) | Fixed |
| 12, K23 | [An unread rejection loses a refund](../bugs/javascript-unread-rejection-loses-refund.md) | Fixed for new modules; no script |
| 13 | [Forked workers share keys](../bugs/forked-workers-share-keys.md) | Fixed |
| 14 | [A thief keeps earlier owners](../bugs/thief-keeps-earlier-owners.md) | Fixed; adapted script |
| 15 | [A stranger attaches to a key](../bugs/stranger-attaches-to-another-key.md) | Fixed; one adapted script |
| 16, K7 | [A restore undoes a transfer](../bugs/restore-undoes-owner-transfer.md) | Fixed, with an adapted script. A node that starts after the recovery revokes the key again; **open** until it starts |
| 17 | [A transfer omits processes](../bugs/transfer-omits-processes.md) | Fixed; adapted script |
| 18 | [The auditor reports unread blocks](../bugs/auditor-reports-unread-blocks.md) | Fixed |
| 19 | [A range ends at a stale head](../bugs/range-ends-at-stale-head.md) | Fixed. Twice the script killed the indexer after 120 s in the partition, for an unknown cause. |
| 20 | [Usage differs for one time](../bugs/usage-differs-for-one-time.md) | Fixed; the lagging variant ran once |
| 21 | [A gateway hides added lanes](../bugs/gateway-hides-added-lanes.md) | Fixed |
| 22, K9, K10, K53 | [A stale replica confirms a lost module](../bugs/stale-replica-confirms-lost-module.md) | Fixed |
| 23, 24, K46 | [A replaced leader keeps leading](../bugs/replaced-leader-kept-leading.md) | Fixed; one adapted script. The seeds of K46 were not reproduced. |
| 25 | [Full validators get no substitutes](../bugs/validators-with-full-disks-got-no-substitutes.md) | Fixed |
| 26 | [Python signs bytes as other values](../bugs/python-signs-bytes-as-other-values.md) | Fixed |
| 27 | [An `await` gets another reply](../bugs/javascript-await-gets-other-reply.md) | Fixed |
| 28 | [`awaitReply` postpones a deadline](../bugs/javascript-await-reply-postpones-deadline.md) | Fixed |
| 29 | [A deferred operation is reported as failed](../bugs/python-reports-deferred-operation-as-failed.md) | Fixed |
| 30 | [An erased cast changes a value](../bugs/typescript-erased-cast-changes-value.md) | Fixed |
| 31 | [A forged message runs unmarked](../bugs/forged-message-runs-unmarked-after-pause.md) | Fixed; a bundle omits the mark of a kept message of version 5 |
| 32 | [The audit accepts a forged timer](../bugs/audit-accepts-forged-timer.md) | Fixed |
| 33 | [The auditor misjudges held messages](../bugs/auditor-misjudges-held-messages.md) | Fixed. A message from before a limit is reported only after the time that 34 MiB need at that rate. |
| 34 | [Dispute commands succeed too early](../bugs/dispute-commands-report-success-too-early.md) | Fixed |
| 35 | [An incremental backup calls a validator damaged](../bugs/incremental-backup-of-new-validator.md) | Fixed |
| 36 | [The status reports a lost file in drains](../bugs/status-reports-lost-file-during-drains.md) | Fixed |
| 37 | [The explorer's reports contradict their pages](../bugs/explorer-reports-contradict-their-pages.md) | Fixed; no script |
| 38, 39 | [Added lanes wait at the gate](../bugs/added-lanes-waited-at-the-restart-gate.md) | Fixed |
| 40, K45 | [A drain stalls a recovery](../bugs/drain-stalls-recovery.md) | Fixed |
| 41 | [One user stops the auditor](../bugs/one-user-stops-auditor.md) | Fixed, also for [a single slow slot](../bugs/slow-slot-delays-other-backlogs.md); **open** for 16 such slots and for late checkpoints, without a test |
| 42 | [The auditor exceeds its memory budget](../bugs/one-user-stops-auditor.md) | Fixed, 706 MiB at ten times the size. Under an address-space cap it [retries](../bugs/auditor-skips-failed-slots.md) instead of skipping. |
| 43 | [An oversized proof blocks later ones](../bugs/oversized-proof-blocks-later-proofs.md) | Fixed |
| 44 | [The auditor's store after a failed compaction](../bugs/auditor-store-outlives-failed-compaction.md) | Fixed; unit tests only |
| 45 | [A decoded feed stops at a missing module](../bugs/decoded-feed-stops-at-missing-module.md) | Fixed |
| 46 | [Python's stream withholds outcomes](../bugs/python-stream-withholds-outcomes.md) | Fixed |
| 47 | [Python's interpreter crashes](../bugs/python-interpreter-crashes.md) | Fixed |
| 48 | [A recorded upload times out](../bugs/recorded-upload-times-out.md) | Fixed by reading; no test, and one run of its script |
| 49 | [A client without a validator cannot send](../bugs/client-without-a-validator-could-not-send.md) | Fixed |
| 49 | [A signer's agent blocks the command](../bugs/signer-agent-blocks-command.md) | Fixed |
| 50 | [JavaScript's memory is never freed](../bugs/javascript-memory-is-never-freed.md) | Fixed |
| 51 | [A JavaScript process cannot be upgraded](../bugs/javascript-process-cannot-be-upgraded.md) | Fixed; **open** for a well-filled process of 16 pages that `e4fe83b4` built |
| 52 | [Extensions, byte order marks and large bundles](../bugs/javascript-bundle-exceeds-module-limit.md) | Fixed, up to 1.95 MB; **open** for data that does not compress |
| 53 | [A failover stalls a busy client](../bugs/failover-stalls-busy-client.md) | Fixed |
| 54 | [Discarded calls keep memory](../bugs/discarded-calls-keep-memory.md) | Fixed, 465 MiB at ten times the size; [two further kinds](../bugs/instances-exceed-budget.md) too |
| 55 | [The auditor reports paced messages](../bugs/auditor-misjudges-held-messages.md) | Fixed |
| 55 | [The status accuses an honest unit](../bugs/honest-unit-accused.md) | Fixed |
| 56 | [Many shards stall a unit](../bugs/recovery-of-many-shards.md) | Fixed; three runs without a control |
| 57 | [Index files exhaust the descriptors](../bugs/index-files-exhaust-descriptors.md) | Fixed. The script passed twice, without a control, and the tenfold run did not finish. |
| 58, K56 | [A stalling lane leader keeps its lane](../bugs/stalling-leader-slows-every-bid.md) | Fixed on one machine; [no proven gain at full size](stalls-at-full-size.md) |
| K3, K24, K25, K27, K28, K35 | Faults beyond the assumptions | Stated; [no safe fix](../decisions/assumption-limits.md), argued on paper |
| K4 | [Damage to the log's last batch](../bugs/last-batch-damage-unnoticed.md) | Fixed, except right after a power loss; the tolerance of a large tier stays |
| K5 | [A lane's state is on few nodes after a loss](../bugs/lane-state-on-few-nodes-after-loss.md) | Fixed in the simulator |
| K6 | [Losses with a `replication_factor`](../bugs/override-outlasts-intact-replicas.md) | The gate counts intact replicas again, and the override names silent nodes; **open** for a restore, with [no safe fix](../decisions/restore-limits.md) on paper |
| K8, K15 | [Overrides](../bugs/upgrade-without-lossless.md); [the order of timers](../decisions/timer-order.md) | Stated rules; nothing was built |
| K11 | [A forgery before a restore has no mark](../bugs/forgery-before-restore.md) | Fixed; **open** with a `replication_factor` |
| K12 | [A premise on an unreadable block passes](../bugs/premise-on-unreadable-block-passes.md) | Fixed at the cut leader |
| K13, K14 | [A child's id precedes its spawn](../bugs/query-names-unspawned-child.md) | Fixed for queries and [feeds](../bugs/feed-row-precedes-spawn.md). **Open** for dry runs, held parents and displaced spawns, for which no code was tried. |
| K16 | [An unchecked file exits with 0](../bugs/unconfirmed-file-exits-zero.md) | Fixed if any storage node answers; **open** otherwise, since a file must verify offline |
| K17 | [Feeds have no marks](../bugs/readers-without-marks.md) | Fixed |
| K18 | [Later disks ask for an override](../decisions/assumption-limits.md) | **Open** |
| K19 | [False reports of a lagging auditor](../bugs/lagging-auditor-reports-missing-messages.md) | Two causes fixed, by reading. Two runs across regions then ended with no missing message, as did one before the fix. |
| K20 | [A drained node is ready](../bugs/drained-node-is-ready.md) | Fixed; the rest is **open** |
| K21 | [Restarts advance a lane's time; a clock step refuses messages](../bugs/restart-after-clock-jump.md) | Fixed |
| K22 | [An earlier bundle gets no verdict](../bugs/recordless-bundle.md) | Fixed in `verify --file` online; **open** offline and in TypeScript |
| K26 | [Two withholders are not convicted](../decisions/repair.md) | **Open**; argued on paper |
| K29 | [An invented parent](../bugs/invented-parent-protects-false-answer.md) | Fixed, without a run on real nodes; **open** for an old origin |
| K30 | A stranger's loop throttles a service | **Open.** [An attempt](../decisions/shared-runaways.md) broke the promised rate of a throttle, and was removed. |
| K31, K32 | [Keys block a pause](../bugs/free-keys-block-pause.md); [a former controller writes](../bugs/former-controller-writes-to-paused-log.md) | **Open**, except that an owner with a runaway can pause |
| K33 | Timers evade their meter | Fixed after a restart. Across lanes they are recorded, but holding them blocked a service's users for 268 s and was removed: **open**. |
| K34 | [A flood delays other owners](../bugs/flood-delays-other-owners.md) | **Open.** An attempt timed out honest bursts, and was removed. |
| K36 | The auditor's queue of late checkpoints | Fixed; the rest is **open** |
| K37, K51 | A long upgrade; a loop of timers under a byte limit | **Open**; nothing was built |
| K38, K39 | An intact majority waits after a restart | **Open.** [An attempt](../decisions/restart-witness.md) bound a slot twice, and was removed. |
| K40 | [No deletion after an accepted loss](../bugs/no-deletion-after-accepted-loss.md) | Fixed |
| K41 | [A unit misses the checkpoint after a loss](../bugs/unit-misses-checkpoint-after-loss.md) | Fixed, also [for the auditor](../bugs/audit-stops-at-accepted-loss.md); `audit` then exits with 0 and names the lost blocks |
| K42 | [Takeovers repeat](../decisions/takeover-under-load.md) | **Open**; a scheduler that is displaced as slow stays ready |
| K43 | [Four failed validators stop a lane](../decisions/standbys.md) | Standbys follow the sites; the stop is **open** |
| K44 | [A restart on full disks refuses reads](../bugs/full-tier-restart-refuses-reads.md) | Fixed |
| K47 | [Read caches exceed their budget](../bugs/read-caches-exceed-budget.md) | Fixed; **open** for the delay behind a slow read |
| K48 | [Deleted files stay open](../bugs/index-files-exhaust-descriptors.md) | Fixed |
| K49 | What grows for ever | **Open**; partly measured |
| K50 | [A send times out on a slow uplink](../bugs/escalation-competes-with-upload.md) | Fixed against mocks; [the failover](../bugs/failover-on-slow-link.md) is **open** |
| K52 | [An earlier snapshot waits after a loss](../bugs/earlier-snapshot-waits-after-loss.md) | Fixed in the simulator; [the held slot](../bugs/held-for-delivered-spawn.md) was already fixed |
| K58 | [A busy committee's loss](../bugs/busy-committee-loss.md) | Improved; see [Speed](#speed) |
| K59 | [The standard run's latency](../decisions/hop-latency.md) | Improved; see [Speed](#speed) |
| K60 | [Reads and backups across regions](../decisions/remote-archive-reads.md) | A backup under load takes 29 to 69 s instead of 161 to 231; **open** for a cold page's three round trips |
| K64 | [A slow fan-out](../bugs/encoded-ids.md) | **Open.** An attempt lost messages, and was removed. |
| K67 | [A stopped network's backup lacks checkpoints](../bugs/stopped-backup-lacks-checkpoints.md) | **Open**; not attempted |
| K68 | [The check across regions](regions-with-delays.md) | No loss or wrong answer with the delays on, but the final reads **miss** the checker's time limits in three runs of four |
| K69, K73, K74 | Unexplained failures of tests | **Open**; not attempted |
| K70 | One failure of `nothing_that_was_signed…` | The cause is **unknown**; 108 runs passed, on a machine with a load average near 250 |
| K71 | [Seed 119 stays slow](../bugs/throttled-lane-waits-for-slow-polls.md) | Fixed; it and seed 155 are committed tests |
| K72 | Loosened latency references | Seeds 2010, 2068 and 20063 are committed tests, with the loosened references, which are **not restored**. Without the allowance for added lanes, 1 of 60 seeds fails. |

## New finds

Three model testers examined `e4fe83b4`, and found 3 bugs in the core, 10 in the clients and 9 in the operator's tools, of which one was found twice.
The core's tester checked 15 recorded histories of 451,725 slots, with 259 power losses, and found no lost slot or wrong answer.
Five more then attacked the fixes, and found 23: five each for replicas, keys and the archive, six for JavaScript, and two for the verdicts. Most of these fixes had one run of their script.

| Tester | Bug | State |
| --- | --- | --- |
| Core | [A cut leader without validators stops a lane](../bugs/cut-leader-without-validators-stopped-a-lane.md) | Fixed |
| Core, operator | [An accepted loss blocks drains](../bugs/accepted-loss-blocks-drains.md) | Fixed |
| Core | [A loss in the archive cannot be accepted](../bugs/archive-loss-cannot-be-accepted.md) | Fixed |
| Clients | [Five kinds of JavaScript upgrade change values](../bugs/javascript-upgrade-changes-values-of-new-version.md) | Fixed |
| Clients | [A gateway defeats the checks of control](../bugs/stale-code-defeats-checks.md) | Fixed, also [for lists](../bugs/gateway-omits-processes.md) |
| Clients | [A gateway aborts Node, or keeps a backfill from ending (two)](../bugs/gateway-stops-typescript-client.md) | Fixed |
| Clients | [Waiting readers block a gateway](../bugs/waiting-readers-block-gateway.md) | Fixed for up to three backlogged processes |
| Clients | [A transfer to a revoked key succeeds](../bugs/transfer-leaves-owner-without-rights.md) | Fixed |
| Operator | [A restart after a replacement stops the tier](../bugs/restart-after-replacement-stops-tier.md) | Fixed |
| Operator | [A restart waits for lost fragments](../bugs/archive-loss-cannot-be-accepted.md) | Fixed |
| Operator | [No alert while units cannot reach the schedulers](../bugs/outage-judged-by-one-nodes-links.md) | Fixed |
| Operator | [One partitioned node raises an outage](../bugs/outage-judged-by-one-nodes-links.md) | Fixed |
| Operator | [A rotation stops the administrator's spawns](../bugs/transfer-leaves-owner-without-rights.md) | Fixed |
| Operator | [An owner's pause does not end a failing load](../bugs/owner-pause-does-not-end-failing-load.md) | Fixed |
| Operator | [A backup fails beside a replaced leader](../bugs/replaced-leader-kept-leading.md) | No longer shows |
| Operator | [A stale marker skips `add-lanes`](../bugs/add-lanes-reports-another-hosts-addition.md) | Fixed |
| Replicas | [A stale replica defeats the checks of control](../bugs/stale-code-defeats-checks.md) | Fixed |
| Replicas | Regression: a full tier refuses lists | Fixed; see [the decision](../decisions/confirmed-heights.md) |
| Replicas | [Demoted nodes leave all lanes without a leader](../bugs/demoted-nodes-left-all-lanes-without-a-leader.md) | Fixed |
| Replicas | [A survivor stays behind after a recovery](../bugs/survivor-stayed-behind-after-a-recovery.md) | Fixed |
| Replicas | [Stale answers name no end](../bugs/stale-code-defeats-checks.md) | Fixed |
| Keys | [Regression: Python's stream drops input](../bugs/python-stream-withholds-outcomes.md) | Fixed; **open** for one message of a closed stream |
| Keys | [Regression: a repeated transfer undoes a later one](../bugs/thief-keeps-earlier-owners.md) | Fixed |
| Keys | [A query outruns the execution](../bugs/query-names-unspawned-child.md) | Fixed |
| Keys | [One key's backlog delays another at a gateway](../bugs/backlog-delays-other-keys.md) | Fixed |
| Keys | Expired stored messages time out | Fixed; see [the decision](../decisions/client-backlogs.md) |
| Archive | [An accepted loss drops or skips intact files (two)](../bugs/accepted-loss-drops-intact-files.md) | Fixed |
| Archive | [A drain counts a damaged full copy](../bugs/drain-counts-damaged-full-copy.md) | Fixed in the commands; no tester has attacked it |
| Archive | [Read errors are reported as a lost file](../bugs/local-error-counts-as-lost-fragment.md) | Fixed |
| Archive | Regression: a small tier's dead node is not restarted | Fixed; no test |
| JavaScript | Regressions: the collector leaks, or exceeds the fuel on text (two) | Fixed; see [the decision](../decisions/javascript-collector.md) |
| JavaScript | [Minified private fields and numbered classes swap](../bugs/javascript-upgrade-exchanges-bundled-classes.md) | Fixed |
| JavaScript | An old module loses state past the checks | Fixed; see 9 |
| JavaScript | [A full process of 16 pages cannot be upgraded](../bugs/javascript-process-cannot-be-upgraded.md) | Fixed; see 51 |
| JavaScript | [Regression: a `TypeError` commits half a change](../bugs/javascript-unread-rejection-loses-refund.md) | Fixed |
| Verdicts | [Regression: the auditor blames a backlog from before a limit](../bugs/auditor-misjudges-held-messages.md) | Fixed; its script was not repeated |
| Verdicts | [A resumed process's messages count as missing](../bugs/auditor-misjudges-held-messages.md) | Fixed |

The fixers also found [a crash at a command's exit](../bugs/command-crashes-at-exit.md), [a catch-up from a leader](../bugs/catch-up-ended-at-a-leader.md) and
[multiplied timeouts of the archive](../bugs/concurrent-archive-timeouts-multiply.md), and left the others that [the known issues](../../docs/known-issues.md) list.

Three more testers attacked the moves, the deletion after accepted losses, and the auditor's, policy's and upgrades' limits, and found 11. The first checked five histories of 221,432 slots, with 57 faults during moves, and found no violation.

| Tester | Bug | State |
| --- | --- | --- |
| Moves | Regressions: lanes flap, or move onto a stalling node, when half of the replicas stall (two) | Fixed in the simulator; see [the decision](../decisions/stalling-nodes.md) |
| Moves | Regression: a unit that was suspended for stalls stays out when it is needed | Fixed in the simulator; see [the decision](../decisions/stalling-workers.md) |
| Deletion | [Lost data: a drain trusts silence after an accepted loss](../bugs/drain-after-accepted-loss-trusts-silence.md) | Fixed in the simulator |
| Deletion | [Lost data: emptied nodes are ready without their fragments](../bugs/emptied-node-ready-after-accepted-loss.md) | Fixed [for each file](../decisions/loss-per-file.md); **open** for a node that began from a base, without a test |
| Limits | [Regression: a paused process hides its siblings' fraud](../bugs/paused-process-hides-fraud-of-siblings.md) | Fixed |
| Limits | [A slow slot delays other convictions](../bugs/slow-slot-delays-other-backlogs.md) | Fixed; see 41 |
| Limits | [The auditor rereads a table's index](../bugs/auditor-rereads-table-index.md) | Fixed for new stores |
| Limits | [Lost state: a comment hides a base class](../bugs/javascript-controller-upgrade-loses-state.md) | Fixed |
| Limits | [Regression: honest bursts time out](../bugs/flood-delays-other-owners.md) | The change was removed |
| Limits | [1,000 processes overrun a byte limit once](../bugs/concurrent-slots-overrun-byte-limit.md) | Fixed, up to one second of the rate and one slot |

One of four overload runs of the first tester failed its audit, and the reason was not kept. A later tester's 12 audits after three overloads passed, and its one such failure was the benchmark's own timeouts. The fixers found [a storm of name lookups](../bugs/monitoring-resolves-every-host.md),
[a damaged hash that passed the scrub](../bugs/damaged-chunk-hash-passes-scrub.md) and [a mistake of the simulator's oracle](../bugs/oracle-applied-start-after-abandonment.md).

Three testers then examined `49894756`, and found 13: nine in the clients, and two each in the core and the operator's tools. The core's checked 23 histories, of 24 with 449,877 slots, under 74 power losses,
131,911 failed disk calls and 135 partitions, and found no lost assignment or wrong state. A loaded network of `e4fe83b4` upgraded in place with all 12,466 slots, in Rust and TypeScript; that run passed again on `49ea5fbf`.
Five more attacked the next fixes, and found 21. Each fixed bug's script passed at least once afterwards, unless its row says otherwise.

| Tester | Bug | State |
| --- | --- | --- |
| Clients | [Lost state: four refactorings detach a JavaScript process's state](../bugs/javascript-upgrade-detaches-state.md) | Fixed; **open** for one of them from a module of `e4fe83b4`, and for a base class that reuses a private name |
| Clients | [Python names a deferred message's target as its sender](../bugs/python-deferred-sender.md) | Fixed |
| Clients | [A gateway hides a refuted message](../bugs/readers-without-marks.md) | Fixed |
| Clients | [Module images and sparse states exceed a unit's budget (two)](../bugs/instances-exceed-budget.md) | Fixed |
| Clients | [A stranger stops or exhausts a module's readers (two)](../bugs/stranger-stops-module-readers.md) | Fixed; a hostile decoded feed still takes 1.1 GiB |
| Clients | [A gateway keeps a list from ending](../bugs/gateway-omits-processes.md) | Fixed |
| Clients | [Python still aborts at exit](../bugs/python-interpreter-crashes.md) | Fixed |
| Core | [A restarted drained node serves nothing](../bugs/restarted-drained-node-serves-nothing.md) | Fixed |
| Core | [A displaced scheduler is unready under a new leader](../bugs/displaced-scheduler-unready-under-new-leader.md) | Fixed |
| Operator | [Stale positions mark intact disks as damaged](../bugs/stale-positions-mark-intact-disks.md) | Fixed |
| Operator | [An empty added lane blocks a recovery](../bugs/override-outlasts-intact-replicas.md) | Fixed |
| Guests | [Six silent losses and three false refusals in upgrades](../bugs/javascript-controller-upgrade-loses-state.md) | Fixed |
| Guests | Regression: a well-filled old process of 16 pages has no checked upgrade | **Open**; its script still fails |
| Verdicts | [Regressions: a subscription ends when idle; marks stall readers (two)](../bugs/readers-without-marks.md) | Fixed |
| Verdicts | [A gateway hides marks](../bugs/readers-without-marks.md) | Fixed |
| Verdicts | [Regression: a paced spawn stops a module's feed](../bugs/feed-row-precedes-spawn.md) | Fixed |
| Verdicts | [A process stalls after its units' cursors are lost](../bugs/lost-cursor-stops-process.md) | **Open**; a partial attempt was not kept |
| Storage | [Regression: a slot is bound twice](../decisions/restart-witness.md) | The change was removed |
| Storage | [An accepted loss drops readable slots](../decisions/loss-per-file.md) | Fixed, up to 256 MiB |
| Late | [Regression: a derived id overtakes its spawn](../bugs/encoded-ids.md) | The change was removed |
| Late | [Regression: a feed loads a large state for ever](../bugs/feed-reloads-large-state.md) | Fixed |
| Late | A slow gateway leaves TypeScript's marks undecided at a short timeout | **Open**; no test |
| Last | [Regression: an upgrade replaces an equal object by a constant](../bugs/javascript-upgrade-detaches-state.md) | Fixed by a refusal; its cases were not rerun, and no tester has attacked that |

The fixers also found [revocations that depend on their order](../bugs/lost-revocations-depend-on-order.md), [a registry that was served before its recovery](../bugs/registry-served-before-its-recovery.md),
[refills that drop salvaged blocks](../bugs/refill-drops-salvaged-blocks.md) and [a mistake of the simulator's client](../bugs/oracle-missed-rebuild-at-start.md).

## Speed

| Row | Control | Now | Target |
| --- | --- | --- | --- |
| [A storage node stalls](../decisions/stalling-nodes.md), at 8,000/s: worst ratio of the p99 | 4.6 | 1.38 | 1.5: met, before the last change and below the script's default rate |
| [A scheduler or unit stalls](../decisions/stalling-workers.md) | 0.9 to 1.2 | 0.72 to 1.64 | Not proven: development builds on a loaded machine |
| [1,000 nodes](stalls-at-full-size.md), 60,000/s: p99 | 392 to 548 ms | 391 to 438 ms | A third: **missed** |
| The same, 300,000/s with the hot process; one run | 724 ms | 604 ms | 1 s: met |
| [The standard run](../decisions/hop-latency.md) against `aefc3b0d`: p99; CPU time | 115, 51, 40 ms; 319 to 348 µs | 62, 54, 42 ms; 218 to 251 µs | p99 **missed** by 2 ms in the only calm pair, whose CPU time was 0.63 times |
| A storage node's kill and return at 200,000/s, against `aefc3b0d`: worst second | 3.8, 0.9, 0.36 s | 2.0, 0.40, 0.48 s | Within 0.5 s on a calm host, but above the control in the only calm pair |
| [A committee's loss](../decisions/committee-loss.md) at 175,000/s: worst second | 17.9, 16.8, 14.0 s | 21.8, 3.4, 4.1 s | 3 s, and normal within 10 s: **missed** |
| A committee's loss at ten times the age (K55) | | Not attempted | **Missed** |

## Costs

`veract bench market --no-auditor --duration 15`, with release builds on an idle 32-core machine, alternately. `91abd81b` has the main fixes, but not the later ones.

| Build | p50, ms | p99, ms | CPU time per message, µs |
| --- | --- | --- | --- |
| `e4fe83b4` | 42.7, 41.1, 42.9 | 59.9, 53.6, 58.4 | 232, 219, 224 |
| `91abd81b` | 39.6, 42.2, 44.0 | 51.6, 57.0, 61.9 | 217, 221, 230 |

These are from a loaded machine, and some compare a development build with a release build:

| Fix | Cost |
| --- | --- |
| [A spare fragment](../decisions/drain-check.md) | 20% more fragments on 11 and 12 nodes, and one new encoding of the history |
| A drain reads its fragments | 1.3 to 2.2 s instead of about 0.55 s for 400 MiB, growing with the history |
| [Majority checks](../decisions/confirmed-heights.md) | 0.6 to 2 ms for a checked HTTP read, and up to 20 ms for a command |
| JavaScript's upgrades | An empty one takes 39 instead of 24 million fuel. Each binary has 1.3 MB for the first engine. |
| Python's stream with a signer | 1,100 to 1,301 messages/s instead of 1,419 to 2,270 |

An upgrade to a JavaScript module that `e4fe83b4` built is refused by default. A unit keeps about 500 instances of JavaScript instead of 2,048, with an unmeasured effect on throughput.
A message above 32 KiB is escalated later, and each fsync of the write-ahead log takes about 4 µs more.
Several harmless JavaScript refactorings, such as moving a field's initial object into a constant, now need a line in `migrate`.
In three alternating runs of development builds, the standard run's p99 was 55, 81 and 240 ms on `49894756`, and 618, 51 and 46 ms on `e2c9d91f`. The slow runs were not traced, so that shows no cost or gain.

A restarted compute unit is ready later under load, by up to 80 s if it is saturated. A unit that is suspended for stalls makes the status `degraded`. Reads through the descriptor pool were not timed.

New versions: frames 7, messages between replicas 5, JavaScript's export and source section 2, refutations in bundles 2, the policy action `transfer_owner_v2`, the host function `read_limits`,
the entry mark `checked_export`, registry change 9, `deleted-segments` 2, the archive records `StartAfterGap`, `Abandon` and `AbandonReplacement`,
the file `lost-archive-files`, the host function `read_previous_memory`, fraud statement 5, the command `open_lanes_v2`, and signed lists of processes.
The fixtures `v7` and `v7-archive` hold data of `e4fe83b4`.

## Changed tests

Testers who had not written them reviewed the changes, apart from the last few commits.

| Test | Change |
| --- | --- |
| Tests of the archive | One more lost disk or a larger tier, since each file has a spare fragment and the old faults lose nothing. That includes `accepted_loss_of_deleted_blocks_ends_while_one_validator_survives`. One drain test has nine nodes and 30 s instead of seven and 20 s. |
| `node_that_is_available_and_never_signs_lowers_the_data_count` | Its limit was raised to 600 s after a failure, and is 60 s again. |
| Two new tests of JavaScript's collector | Weaker than first written: a collection may take a third of the fuel instead of a quarter, and no query runs at full memory. |
| `reads_show_the_certified_state_while_a_block_gets_no_certificate`, `read_of_a_void_block_is_refused`, and the mock of a former leader | They follow the rule that a tip omits blocks which no cut covers. The mock is slightly easier. |
| TypeScript's upgrade of a paused process that times out | It passes the module's bytes, because an upgrade by hash now downloads them, which its mock cannot forward. |
| A test of the auditor under an owner's rule | It asserted the bug, and now requires the repair and the report. |
| `loop_of_a_stranger…`, an expected failure | Its bound rose from 500 ms to 1 s. |
| The simulator's check of statuses without holders | [Weaker for a damaged node with deleted blocks](../bugs/oracle-missed-rebuild-at-start.md), where it was wrong. A reviewer asks that the exemption end once the node reports holders, which is **not done**. |
| `fan_out_with_distinct_data…`, now an expected failure | It waits 10 s instead of 2 and 3, since the removed change had made it quick. |
| Tests of the archive's losses, JavaScript's old exports, lists, read caches and the auditor's lag | They follow the new rules. A reviewer found seven changes weaker; one left with its fix, and the other six were restored. |
| `forced_takeover…`, an expected failure | It observes 20 s instead of 6. |
| `expensive_process_delays_no_other…` | It avoids equal signers. |
| The new mutation `members-with-equal-load` | Removed, because no test catches it. |
| Mutations that their tests missed | Five tests have further cases, and `lacks_blocks` has its own. |

`burst_that_saturates_the_tier_starts_no_generation` once failed with 1 of 16 other seeds, and now with none of 15. `returning_nodes_fetch_from_no_leader_and_relay_nothing` fails with 1 of 15, for an untraced cause. So a change of timing can fail them.

Two tests of large inputs failed once, while a full build ran beside them, and then passed seven times each. In `process_with_nearly_the_largest_memory_runs_and_is_read` a unit
reached 4,021 MiB instead of 2,076, probably because [a lagging member built a second copy](../bugs/lagging-member-copies-state.md). The output of `watches_far_above_the_limits_use_bounded_memory` was lost.

## Not checked

- Many new tests were never run without their fix. For those, the evidence is a mutation, or the finder's script on the release.
- `leader_that_lags_behind_the_next_generation_stops_leading` also passes without the rule for a missed generation. Only the test with faulty disks catches that mutation.
- The table of calls beside a stale replica only classifies TypeScript's writes.
- `/ready`, the status and `network restart` use the nodes' inventories, and read no fragment. The simulator frees and copies checkpoints in two tests, and not in its random runs.
- No accepted loss has met a real power loss or a partition.
- No tester has attacked the fixes of 43 and 56, K21, K29, K44 and K50, the lost revocations, or a restore beside a node that missed it; 29 and 37 only in part. Most fixes of the testers' own finds met only their scripts.
- The earlier reproductions of disks and volumes passed on an intermediate build. 22 of operators and recoveries passed once, 16 of them with a change that was then removed. Those of storage were not repeated.
- No loaded network of `aefc3b0d` was upgraded, and none of any release on separate machines.
- Several lesser open bugs have no expected failure, which [the known issues](../../docs/known-issues.md) say for each. K54, K55, K57, K61 to K63, K65 and K66 were not attempted.
