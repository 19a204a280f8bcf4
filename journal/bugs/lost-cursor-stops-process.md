# A lost cursor stops a process that has a later checkpoint (open)

**Found by** an independent model tester, in 10 of 10 runs. The control passed.

**How it showed.** After an accepted loss, a process with a counted checkpoint behind the loss executed nothing again. `verify --level segment` and `state` worked.

**Cause.** The units find no usable cursor, presumably because the last full one is in the lost segment. `recover_shards` then marks every process as pending from slot 1, which no replay can reach.

**Untried.** Starting each such process at its first checkpoint after the loss. That counts the outboxes of the earlier slots as delivered, which no unit knows, and the segment may return.

**Test.** None.
