# The pause when substitutes take over

## Problem

With `--fault kill-compute` the worst second's p99 was 57 ms in a run of 10 s, and I took the target of 100 ms as met.
Runs of 14 s gave 206 to 369 ms, and one of 40 s on a quiet host 180 ms. The fault comes halfway, and a unit is suspended
after 5 s of silence, so the short run had ended just before the expensive part.

## Profile

In the two seconds after the suspension, the four remaining units joined 12 shards, took over 59,000 obligations, loaded
13,000 processes, replayed 230,000 slots and logged 6.9 MB of cursors. Their lanes had 182 rounds above 5 ms, against
one in the two seconds before. Those lanes also serve shards whose committee has only two warm members, so every hop there waits.

| Part, on the busiest lane | Time |
| --- | --- |
| One round that inserts 15,576 records and their timers | 37 ms, about 16 of them in page faults |
| Executing the new shards' backlog and traffic | The thread is about 80% busy for 0.4 s |
| Waiting for a core while workers replay | Rounds of 7 ms with under 1 ms of CPU time |

## Attempts

`veract bench market --duration 16 --fault kill-compute --skip-audit`, four variants in rotation, with 1 to 35 s of steal.

| Variant | Worst second's p99 after the suspension, ms |
| --- | --- |
| Unchanged | 377, 196, 432 |
| 128 obligations per round | 148, 126, 210 |
| Worker threads at nice 10 | 212, 203, 176 |
| Both | 344, 175, 140 |

## Decision

Neither reaches 100 ms, and neither is adopted. A lower priority has no clear gain beside the steps, and could starve sealing
under overload. The steps roughly halve the pause and are worth having, but they change recovery, and came after the
[independent check](../measurements/independent-check.md), which could not be repeated. Commit `0d3f521` has them; they have not been through the simulator either.

Not built: warming a substitute before it gets its seat. That should also help when [many units return](../measurements/scale.md#final-run) at once.
