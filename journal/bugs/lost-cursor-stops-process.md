# A lost cursor stops a process that has a later checkpoint (open)

**Found by** an independent model tester, in 10 of 10 runs. The control passed.

**How it showed.** After an accepted loss, a process with a counted checkpoint behind the loss executed nothing again. `verify --level segment` and `state` worked.

**Cause.** Each unit's last full cursor is in the lost segment, so `read_cursors` returns no record. `recover_shards` scans from height 0, meets the loss, and marks every process as pending from slot 1, which no replay can reach.
All three units logged that fallback in the tester's case, and none in its control.

| Option | Result |
| --- | --- |
| Write an update as a full cursor if it lists all pending work anyway | Tried on real nodes. The tester's case passed in 3 of 3 runs, against 0 of 3 without it. With one other process's pending timer in the shard it still failed (1 run), since no later update lists that timer. |
| Read the surviving changes without their full cursor | Unsafe, by reading. They do not list work that has been pending since before the loss, so its outboxes and timers would be skipped. |
| Start each process at its first checkpoint after the loss | Unsafe, by reading. That counts the outboxes of the earlier slots as delivered, which no unit knows, and the segment may return. |
| Write a full cursor after each seal of a segment | Untried. It would cover timers too, but units do not learn of seals, and a series that is already stored stays as it is. |

The first was one more condition for `is_full` in `CursorWriter::build_records`. It was not kept: it helps only a lane without lasting pending work, and it changes the cursor records of every simulation, whose tests and mutations were not run with it.

**Test.** `process_with_a_checkpoint_after_an_accepted_loss_executes_again`, an expected failure.
