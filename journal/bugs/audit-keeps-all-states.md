# `audit` and `usage` kept all states in memory

**Found by** the developer who bounded the auditor's memory.

**How it showed.** With 64 processes of 64 MiB, each command took 8.2 GiB.

**Fix.** A round replays the slots of each process together. A state that does not fit 2 GiB then goes to an unnamed temporary file, so it is read and written at most once a round, and no order of eviction is needed.
Restoring states from the network's checkpoints would need no disk, but costs several requests per process and round.

**Cost.** On 8 loaded cores the peaks fell to 3.4 to 3.9 GiB, and the replay took 5 to 7 s instead of 2 s. Below the budget, only the sorting of a round is new.

**Test.** `audit_without_memory_gives_the_same_report_and_states`. The file of `usage` was checked only by that run, whose totals were equal.
