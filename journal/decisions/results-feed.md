# The results feed

**Problem.** An indexer fetched each result through its message's cascade, at a seventh of the write rate.

| Option | Verdict |
| --- | --- |
| Store results in the log | Multiplies the stored bytes, for data that replay reproduces. |
| The client replays the log | Trusts nobody, but needs the module, the state and the guest's CPU in every reader. `verify` remains for that. |
| Pages of `GetResults` from the committee | Chosen. No node changes: a unit signs up to 4,096 results at once, and keeps the state at which its replay stopped. |

Pages are requested one after another from the same members. Parallel pages would each replay from the previous checkpoint.

A unit answers with its cached results if it has any, which for a range that reaches the present is a suffix. The client then narrows
the range to the part before it. A dishonest member can use this, or short answers, to make pages small. It cannot make them wrong.

Filters run in the client. A unit could sign "no match in this range", but no fraud proof would cover that statement.

## Measurements

200,000 slots with one event each, older than the units' cache. `dev` profile, at `nice 15` on 32 shared cores with the load average given.

| Client | Load | Slots/s | Client CPU per slot |
| --- | --- | --- | --- |
| `veract results --json` | 200 | 43,000; 44,000; 54,000 | 5 to 6 µs |
| The same | 70 | 97,000; 96,000; 99,000 | 6 µs |
| TypeScript, hashing each member's batch | 55 | 11,000; 12,400; 12,600 | 102 to 105 µs |
| TypeScript, decoding and hashing equal batches once | 55 | 18,700; 18,600; 20,400 | 68 to 74 µs |

The last two rows alternated on one cluster. A first comparison across two runs showed only 15% less CPU time, and the change was
dropped; the load had differed threefold between them, so that comparison meant nothing.

## Listing processes

A head already holds its owner, so storage scans one shard for each page of 1,024 ids and refuses the next scan for a time in proportion to
the shard. An index by module would have added 32 bytes to every head on every node, so the client reads the spawns instead.
