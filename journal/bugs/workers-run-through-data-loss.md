# Running workers went on from a lost log

**Found by** an independent model tester of the operator's tools.

**How it showed.** After `accept-data-loss`, none of four later messages arrived, even after a restart of the compute units. In other runs a
target received a message that its source never sent, and all units panicked.

**Cause.** A unit knows its position only by height, so it skipped new blocks at heights that it had seen, and logged cursors that said so.
Its attestations named no history, so storage admitted deliveries of lost slots.

**Fix.** Data logs continue only after the registry has recorded the recovery. Later certificates are invalid under a worker's old registry, and
its signatures are invalid under the new one. Storage sends it the new registry; it caches that and executes its program again, which
keeps its process id and its lock on the pid file. With a `replication_factor`, units also ignore the cursors of earlier histories.
That restart at first [failed if the program file had been replaced](recovery-ends-workers-of-replaced-program.md).

**Tests.** `running_workers_start_over_after_accepted_data_loss`, `attestation_of_a_lost_slot_admits_no_delivery`,
`delivery_that_a_recovery_has_lost_is_repeated_despite_the_cursors_of_its_source`, and the simulator's
overrides of the restart gate, whose workers now restart in the same way.

**Cost.** Each recovery restarts every scheduler and compute unit, also if nothing was lost. With a `replication_factor`, units then replay
every shard; that time was not measured.
