# Journal

Why Veract is built as it is, with the options that lost and their numbers. Each entry describes the build of its time, and [the manual](../README.md#documentation) the current one.

- [Decisions](#decisions): one file per key decision.
- [Measurements](#measurements): runs, independent checks and reviews.
- [Bugs](bugs/): a short entry for each bug that lost data, gave a wrong answer or stalled the network. The file's name states the symptom.

## Measurements

- [The archive's figures, and what they leave open](measurements/archive-figures.md)
- [Finds of two independent tests of the archive's deletion](measurements/archive-test-finds.md)
- [The bugs of `e4fe83b4`](measurements/bug-round.md)
- [The promises across three regions, with the delays on](measurements/regions-with-delays.md)
- [The baseline](measurements/baseline.md)
- [Independent checks of `6605493`](measurements/checks-after-correctness-fixes.md)
- [Independent code review](measurements/code-review.md)
- [Code size and timing constants](measurements/code-size.md)
- [The promises under combined faults, on a tier that deletes](measurements/combined-faults.md)
- [Costs of single components](measurements/components.md)
- [What the fixes after `18840e1` cost on the message path](measurements/cost-of-correctness-fixes.md)
- [Figures of earlier builds](measurements/earlier-figures.md)
- [An independent test of the repair of fraud](measurements/fraud-repair-test.md)
- [Independent check of the promises](measurements/independent-check.md)
- [An independent reading of the manual](measurements/manual-review.md)
- [Speed of the other operations](measurements/interface-performance.md)
- [Runs on one machine](measurements/one-machine.md)
- [Robustness checks](measurements/robustness-checks.md)
- [From one machine to 1,000 nodes](measurements/scale.md)
- [Second independent review](measurements/second-review.md)
- [Thirty minutes of load with faults](measurements/soak.md)
- [Where the time goes at full size](measurements/time-at-full-size.md)
- [Stalling machines at full size](measurements/stalls-at-full-size.md)
- [The promises and the targets on separate machines](measurements/separate-machines.md)
- [The targets on one machine, at `008e45d9` and `2298443d`](measurements/targets-on-one-machine.md)
- [Weakened tests](measurements/weakened-tests.md)
- [Upgrades of loaded networks from the four releases](measurements/upgrades-from-releases.md)

## Decisions

### The message path

- [cuts](decisions/cuts.md): All lanes share one log of cuts, so a cascade takes one commit instead of ten.
- [speculation](decisions/speculation.md): A hop runs before its predecessor is certified.
- [run-ahead](decisions/run-ahead.md): Every handler runs on tentative entries, in a queue per process.
- [channels](decisions/channels.md): Exactly-once delivery is counted from a process to a shard, not per pair of processes.
- [settlement](decisions/settlement.md): A client follows attested results until its cascade is closed.
- [results-wait-for-spawns](decisions/results-wait-for-spawns.md): A result waits for the spawns of its slot, and an earlier message to the child fails.
- [confirmed-heights](decisions/confirmed-heights.md): A read is complete only by the tips of a storage majority, which have a type of their own.
- [client-backlogs](decisions/client-backlogs.md): No work of a client waits for a scan of its backlog.
- [refusals](decisions/refusals.md): What makes a refusal definite, although a scheduler or leader may be stale.
- [signed-formats](decisions/signed-formats.md): SHA-256 and Borsh, and what is signed per message.
- [evidence-encoding](decisions/evidence-encoding.md): How the log encodes the attestations of a delivery.
- [entry-version-6](decisions/entry-version-6.md): One entry version carries all new rules, instead of a flag for each.
- [lazy-third-executor](decisions/lazy-third-executor.md): All three members execute, because a lazy third saved only 7 to 15%.
- [delivery-cursors](decisions/delivery-cursors.md): How a unit without state finds its undelivered outboxes and timers.
- [delivery-polls](decisions/delivery-polls.md): How a unit learns that storage has its deliveries.

### Speed

- [event-loop](decisions/event-loop.md): One thread per node reads every connection and runs the rounds.
- [hop-latency](decisions/hop-latency.md): Further event loops for the connections of a hop; what slowed the return of a storage node.
- [node-runtime](decisions/node-runtime.md): Which thread runs a state machine, to avoid wake-ups.
- [cpu-per-message](decisions/cpu-per-message.md): The profiles of the message path, and each optimization's gain.
- [batch-overhead](decisions/batch-overhead.md): Three quarters of the CPU time went to costs per batch.
- [proposal-gathering](decisions/proposal-gathering.md): A block waits briefly for the other busy scheduler.
- [chained-proposals](decisions/chained-proposals.md): A proposal vouches for its predecessors, so replicas verify fewer signatures.
- [deferred-verification](decisions/deferred-verification.md): A scheduler verifies attestations in one batch when it proposes.
- [compact-blocks](decisions/compact-blocks.md): The encoding of blocks, and a follower's cost per message.
- [lane-threads](decisions/lane-threads.md): What leaves a compute unit's lane threads, and what limits the peak.
- [unit-costs](decisions/unit-costs.md): Where a compute unit's CPU time and memory go.
- [storage-threads](decisions/storage-threads.md): A storage node has a thread per job, so a hop does not wait behind replication.
- [forwarders](decisions/forwarders.md): Few active workers beat forwarders that regroup packets.
- [takeover-under-load](decisions/takeover-under-load.md): The collapse at 300,000 messages/s was one shard that kept moving, not storage.
- [hot-scheduler](decisions/hot-scheduler.md): The scheduler of the hot process sets the p99.
- [query-batches](decisions/query-batches.md): Queries share requests and signatures.
- [transport](decisions/transport.md): One authenticated connection per pair of nodes, with raw public keys.
- [datagrams](decisions/datagrams.md): Sparse traffic uses datagrams, which saves acknowledgements.
- [relay-tree](decisions/relay-tree.md): Wide lanes relay blocks and votes through a tree.
- [hand-written-primitives](decisions/hand-written-primitives.md): Which replacements of libraries pay for themselves.
- [shared-mechanisms](decisions/shared-mechanisms.md): One backoff, moving average and token bucket; why compute has no enum of events.
- [profile-guided-build](decisions/profile-guided-build.md): What profile-guided optimization gains, and why releases do not use it.

### Load and limits

- [credits](decisions/credits.md): A lane leader gives each scheduler a proposal interval and byte windows.
- [commit-pressure](decisions/commit-pressure.md): What keeps commits short when the load rises.
- [overload](decisions/overload.md): How the network keeps its goodput at three times its capacity.
- [flow-control](decisions/flow-control.md): All flow-control mechanisms, and why they are not one.
- [delivery-flow-control](decisions/delivery-flow-control.md): A unit bounds the memory of undelivered messages.
- [bulk-traffic](decisions/bulk-traffic.md): Bulk traffic is paced, so that other owners keep their latency.
- [owner-policy](decisions/owner-policy.md): Pauses, throttles and limits of owners, without fees.
- [metering](decisions/metering.md): Who pays for failure replies, timers and floods.
- [shared-runaways](decisions/shared-runaways.md): A throttle applies in full, although it may name the wrong owner.
- [memory](decisions/memory.md): Why memory grew under a lasting load.
- [pauses](decisions/pauses.md): The causes of slow seconds in long runs.

### Storage

- [replication-pipeline](decisions/replication-pipeline.md): How much of the Raft library the replication uses.
- [write-ahead-log](decisions/write-ahead-log.md): The log's layout, its fsyncs, and how it tells a torn tail from damage.
- [storage-layout](decisions/storage-layout.md): Segments and indexes serve reads by process and by block.
- [storage-capacity](decisions/storage-capacity.md): The changes that made room in the tier, judged together.
- [archive](decisions/archive.md): Old segments become Reed-Solomon fragments that any majority reconstructs.
- [drain-check](decisions/drain-check.md): A disk goes only after the nodes that stay have read their fragments, and every tier keeps a spare one.
- [archive-deletion](decisions/archive-deletion.md): When a node deletes its full copy, and how reads reach deleted blocks.
- [validators](decisions/validators.md): Five validators do a lane's work, and the other nodes only hash, store and vote.
- [validator-placement](decisions/validator-placement.md): Who validates a lane, and what the other nodes answer.
- [new-validators](decisions/new-validators.md): A new validator loads a snapshot only if two validators agree on it.
- [standbys](decisions/standbys.md): Standbys keep a lane's state, for the loss of most of its validators.
- [bases](decisions/bases.md): An empty node starts from a base instead of replaying the history.
- [admission-on-disk](decisions/admission-on-disk.md): Idle processes and channels are rows in sorted files, with memory as a cache.
- [descriptor-pool](decisions/descriptor-pool.md): The store reopens its immutable files by name, within a share of the open-file limit.
- [archive-gaps](decisions/archive-gaps.md): The archive and the deleted segments may have gaps around accepted losses.
- [loss-per-file](decisions/loss-per-file.md): An accepted loss gives up only the archive's files that are lost.
- [deletion-models](decisions/deletion-models.md): Models and loss tests of freed checkpoints, row files, standbys and bases.
- [channels-never-freed](decisions/channels-never-freed.md): What a channel cost in memory before rows moved to disk.
- [object-collection](decisions/object-collection.md): When checkpoint objects are freed.
- [backup](decisions/backup.md): How backups are taken from running nodes, and what restoring costs.
- [growth](decisions/growth.md): Lanes are appended in two steps, with a table of shard ranges.

### Failures

- [restart-gate](decisions/restart-gate.md): A restarted node proves that its disk is current before it votes.
- [restart-witness](decisions/restart-witness.md): A failed attempt to let a restarted process trust its disk.
- [generations](decisions/generations.md): Only silence replaces a leader, so that a disturbance does not feed itself.
- [stalled-replicas](decisions/stalled-replicas.md): When a node that cannot store the next cut stops leading, and counts as behind.
- [terms-and-generations](decisions/terms-and-generations.md): Terms and generations have distinct types.
- [registry-offers](decisions/registry-offers.md): How a node with an old registry learns of peers that it refuses.
- [scheduler-handovers](decisions/scheduler-handovers.md): What a hand-over between schedulers costs.
- [slow-schedulers](decisions/slow-schedulers.md): A slow scheduler is replaced, not only a silent one.
- [stalling-nodes](decisions/stalling-nodes.md): Nodes measure their wait for a core, and roles leave the storage nodes that stall.
- [stalling-workers](decisions/stalling-workers.md): Work leaves schedulers and compute units whose hosts stall.
- [hand-overs](decisions/hand-overs.md): How committee seats pass between units.
- [substitutes](decisions/substitutes.md): The pause when substitutes take over a committee's seats.
- [committee-loss](decisions/committee-loss.md): How many substitutes a committee gets at once, and how fast units join shards under load.
- [recovery](decisions/recovery.md): How backlogs drain after an outage.
- [local-states](decisions/local-states.md): Compute units keep states on disk, as a cache that cannot cause a false statement.
- [restarts-with-local-states](decisions/restarts-with-local-states.md): Restarts, waves of loads and old results with those states.
- [cold-loads](decisions/cold-loads.md): Loads of many small processes must not delay active ones.
- [large-states](decisions/large-states.md): Each changed chunk of a large state is uploaded once.
- [shared-replays](decisions/shared-replays.md): Reads of old results share one replay.
- [sites](decisions/sites.md): A lane's workers stay in one site, so that hops do not cross regions.
- [region-loss](decisions/region-loss.md): Where the time goes when a region is lost and returns.
- [archived-loads](decisions/archived-loads.md): A node copies whole files of the archive when many processes are loaded from them.
- [remote-archive-reads](decisions/remote-archive-reads.md): Lookups and copies of checkpoints share their round trips across regions.
- [health](decisions/health.md): Every interface shows one assessment of health.

### Trust

- [trust-gaps](decisions/trust-gaps.md): What one lying node of each role can do.
- [origins](decisions/origins.md): Attestations name their start state, so that colluders cannot frame an honest unit.
- [auditor](decisions/auditor.md): A continuous auditor replays whole blocks, and needs no key.
- [auditor-limits](decisions/auditor-limits.md): Each process has a share of a round's time and memory, and the rest continues as a backlog.
- [repair](decisions/repair.md): After a conviction, a correction delivers each displaced or withheld message once.
- [verification](decisions/verification.md): How verification and audits run in parallel with bounded memory.
- [checkpoint-intervals](decisions/checkpoint-intervals.md): A checkpoint every 20,000 slots balances downloads and replays.
- [readable-evidence](decisions/readable-evidence.md): Proof files say who sent what, and with which outcome.
- [typescript-verifier](decisions/typescript-verifier.md): A second verifier, written from the specification, tests that it is complete.
- [administrator-rotation](decisions/administrator-rotation.md): The administrator's key is replaced by a command in the registry.
- [restore-limits](decisions/restore-limits.md): Which losses of a restore have no safe fix.
- [assumption-limits](decisions/assumption-limits.md): The faults beyond the assumptions, and why each stays.
- [owner-transfers](decisions/owner-transfers.md): A leaked owner's key is replaced without changing a log.

### Processes

- [vm-rewrite](decisions/vm-rewrite.md): Modules are rewritten for determinism by appending only.
- [vm-state](decisions/vm-state.md): One copy-on-write tree serves commits, rollbacks, forks, roots and checkpoints.
- [vm-version-2](decisions/vm-version-2.md): Upgrades, failure replies and reliable timers.
- [module-profile](decisions/module-profile.md): Validation accepts only what all three engines can run.
- [timer-order](decisions/timer-order.md): One rule orders timers and messages.
- [timer-outcomes](decisions/timer-outcomes.md): A slot that fires a timer reports both outcomes.
- [deferred-messages](decisions/deferred-messages.md): A paused process defers its messages until after an upgrade.
- [state-encoding](decisions/state-encoding.md): The encoding and limits of the state that an upgrade transfers.
- [upgrade-compatibility](decisions/upgrade-compatibility.md): Where an incompatible upgrade is refused.
- [self-retirement](decisions/self-retirement.md): A process can retire itself.
- [javascript-collector](decisions/javascript-collector.md): A collection's work follows the process's fuel limit.
- [javascript-names-and-old-exports](decisions/javascript-names-and-old-exports.md): How an upgrade identifies bundled classes, and treats an exporter that it cannot replace.
- [javascript-export-check-in-the-vm](decisions/javascript-export-check-in-the-vm.md): Why a migration compares an old module's heap, and no scan reads its source.
- [javascript-engine](decisions/javascript-engine.md): How QuickJS fits the VM's stack, fuel and compiler.
- [javascript-modules](decisions/javascript-modules.md): A JavaScript module is a snapshot of the engine, with its source.
- [compute-tasks](decisions/compute-tasks.md): How a unit without I/O runs work of many steps.
- [market-protocol](decisions/market-protocol.md): The example market's protocol, and what it needed of the guest SDK.
- [guest-debugging](decisions/guest-debugging.md): How guests are traced.

### Clients

- [interface-descriptions](decisions/interface-descriptions.md): A module describes its interface in a custom section.
- [exact-input](decisions/exact-input.md): Clients sign exactly the value that was typed.
- [client-timing](decisions/client-timing.md): The client's timeouts, hedges and clock.
- [results-feed](decisions/results-feed.md): Results are reproduced by replay instead of stored in the log.
- [process-feed](decisions/process-feed.md): One feed covers many processes.
- [cursors](decisions/cursors.md): A cursor names its history, so that a restore is noticed.
- [python-client](decisions/python-client.md): The Python client binds the Rust client.
- [install-speed](decisions/install-speed.md): Which build settings an installed binary gets.

### Models and tests

- [simulator](decisions/simulator.md): The simulator checks each packet at its sender, against its own replay.
- [cut-model](decisions/cut-model.md): Three models cover cuts, generations and successor grants.
- [grant-model](decisions/grant-model.md): The fraud rules never convict a scheduler that only crashed.
- [archive-model](decisions/archive-model.md): The archive's rules, and the loss that follows without each.
- [validator-model](decisions/validator-model.md): The validators' rules, and the fault that follows without each.
- [validators-in-the-cut-models](decisions/validators-in-the-cut-models.md): The older models, with replicas that lack grants and old blocks.
- [denial-model](decisions/denial-model.md): How nodes that cannot search a lane take part in a denial.
- [correction-model](decisions/correction-model.md): The rules that keep a repair from repeating a message.
- [rule-mutations](decisions/rule-mutations.md): Each rule of the storage tier has a mutation that a test catches.
- [fault-tests](decisions/fault-tests.md): Each kind of fault, and its test.
- [ci-time](decisions/ci-time.md): Where the time of CI goes.
