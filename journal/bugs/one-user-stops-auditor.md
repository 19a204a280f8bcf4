# One user stopped the auditor, or exhausted its memory

**Found by** independent model testers.

**How it showed.** 2,500 small messages that each caused 4,096 held ones stopped it for a minute, and took 5 GiB. So did 163,840 slots just below 2 million fuel. Colluders went unconvicted meanwhile.
With a budget of 128 MiB, a catch-up took 4.4 GiB. Colluders could also lengthen its queue of late checkpoints, which was in memory and in every save.

**Cause.** Only the fuel of one slot had a limit. The memory budget was checked after a whole round, and the auditor replayed slots that the units themselves would not execute for hours.

**Fix.** Each process has [limits in a round](../decisions/auditor-limits.md), and the rest continues as a backlog. Late checkpoints, and deliveries from backlogs, wait in the store.
The finite `audit` took 2,959 MiB for the same broadcasts. It now keeps one message per slot and channel of a large backlog, and replays the slot again for a delivery. It then took 68 MiB.

**Tests.** `follower_limits.rs`, and the VM's `threads_that_follow_each_other_share_a_pool`.
