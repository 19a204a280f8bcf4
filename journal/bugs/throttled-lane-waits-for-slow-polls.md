# A lane over its budget waited for slow polls

**Found by** the simulator's seed 119, with `--archive --archive-delay 1 --validators 3 --variant extended`.

**How it showed.** After all faults had ended, the p99 at 50 messages/s grew by 0.6 s each second, to 25 s. A new network with the same memory per lane had 76 ms.

**Cause.** A lane runs no process while its unconfirmed deliveries exceed an eighth of its memory, and only a poll confirms them. Six added lanes had left a budget of two messages,
and had raised the poll interval from 40 to 280 ms, which the reference lacks. Polls were urgent while a message waited for a window, but not while the lane waited for this budget.

**Wrong guess.** Evictions, and replays from deleted blocks. The trace had neither.

**Fix.** Polls are urgent while the lane is over that budget. An owner that exceeds only its own share still waits for the normal interval, so a runaway causes no further polls.

**Test.** `lane_whose_unconfirmed_deliveries_exceed_their_budget_keeps_up_with_its_load` has a p99 of 94 ms, and fails its bound of 1 s without the fix.
`latency_is_normal_after_the_faults_of_earlier_failing_seeds` runs this seed, and 155, 2010, 2068 and 20063, which passed before the fix too.
