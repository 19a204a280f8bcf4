# Each lane's read caches kept states of any size

**Found by** the developer of [the permits](permits-count-calls.md), by reading.

**How it showed.** With a budget of 256 MiB and six lanes, one query of a process of 300 MiB in each lane left units at 2,455 to 3,674 MiB, 15 s later.

**Cause.** Three caches of each lane counted a large state as two thirds of their budget, or always kept the latest.

**First attempt.** A build that dropped such states met the budget, but each retry started over: a read of an old slot of 8 MiB was at slot 430 of 1,718 at its timeout of 90 s, instead of ending after 40 s.

**Fix.** The lanes' caches count real bytes, and pass larger states to one cache of the unit. It holds its largest state and 384 MiB of others. A replay that has retries is not displaced, so the earliest one finishes.
The same run left 643 to 648 MiB, with peaks of 1,736 to 2,271. That is one run each, on a loaded machine.

**Tests.** `large_reads.rs`, with the former expected failure, and `all_lanes_keep_one_largest_state_and_unfinished_replays_keep_theirs`.

**Cost.** Replays of states above 180 MiB that need retries finish one after another in a unit, and not one in each lane. Alternating queries of two such states that a unit does not execute each restore theirs.
