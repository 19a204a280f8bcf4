# The promises under combined faults, on a tier that deletes

A model that wrote none of the product recorded what clients sent and received while nodes failed, and checked that record against the final logs.
The checker shares no code with the product: it decodes the protocol from the specification, and has its own model of a bank guest with timers, spawns, replies,
upgrades and retirements. It is not in this repository.

**Result on `2298443d`:** no slot was lost, repeated or rebound, and no result, state or page was wrong. One [false exit code 1](#finds) is open.

## Method

One machine ran 11 storage nodes, 3 schedulers, 6 or 7 compute units and an auditor, with `archive_delay_seconds = 1`, five validators and two standbys per lane.
Each node had its own address and a `tmpfs` disk with a 2 ms fsync. A kill undid all or half of the node's unsynced writes to any data file, but no rename or removal.
The host was busy (load 40 to 260 on 32 cores), so no time here is a performance figure. Clients caused about 300 slots/s over HTTP and the command line.

Three streams of faults ran at once, for about 40 s: processes and links, disks, and administration. At most two disks had lost data at a time, unless a scenario says more.
Then 5 of the 11 storage nodes were stopped and the compute disks erased, and every log, feed and final state was read back, followed by `verify` and `audit`.

| Scenario | Adds | On `2298443d` |
| --- | --- | --- |
| No auditor | No repair can hide a lost message | Passed |
| Sites | Three sites that fail as a whole; clock jumps | Passed |
| Dishonest nodes | One scheduler and one unit | Passed |
| Collusion | Two units invent messages | Passed; both convicted, and `verify` named the false slots of the sampled logs |
| Collusion | Two units alter messages | Passed; both convicted, with 48 false messages and 40 corrections |
| Whole restore | From one live backup, with the workers stopped, so that nothing may be lost | Passed |
| Half erased | Five disks at once, three times | Passed |
| Override | Four nodes down, power loss and `accept-data-loss` on seven, during `add-lanes`; twice | Passed |
| Growth | Power loss during each `add-lanes`, with disks from before it | Passed |
| Market | 44,000 more processes, so that rows move to disk | Passed |
| Earlier backup | A restore from before added lanes and a replaced node | **Failed**: find 2. All that was answered before the backup survived. |
| Resize | From 11 nodes to 7, and back | Passed |
| Truncated log | The script of find 1, without other faults | Passed; ready after 1.2 s |

Each scenario ran once, with a new seed. The ten other than altered messages, resize and the truncated log had:

| | Count |
| --- | --- |
| Log | 172,384 slots of 19,815 processes, 40,132 of them in added lanes; 83,216 deliveries, 6,324 timers, 326 upgrades, 124 retirements, 263 pauses |
| Answers | 109,072 assignments, 266,907 signed results, 44,325 log pages, 79,995 feed rows, 10,515 states and queries, 2,257 refusals, 2,905 resubmissions |
| Processes and links | 57 kills (12 of a whole tier, 6 of four validators), 15 pauses, 21 partitions, 38 clock changes, 22,192 undone writes |
| Storage disks | 56 erased (22 for whole restores), 6 old, 36 damaged file sets. With compute disks: 23 with I/O errors, 11 stalled, 8 full. |
| Administration | 19 `add-lanes`, 17 replaced nodes, 7 backups, 5 restored nodes, 2 restored networks, 2 overrides |
| Paths, from the metrics (lower bounds) | 629 deleted segments, 80,719 archive reads (20,902 decoded), 187 repaired fragments, 38 bases, 106 standby snapshots, 29,645 unloaded rows |

The checker detected every alteration of two records: 47 changed histories each, and a flipped bit in each byte of an assignment. The client's signature and a location's record count are exempt, since no hash covers them.

## Promises

| Promise | Checked |
| --- | --- |
| P1 to P5 | Yes. Certificates are compared with independently computed replica sets; the signatures of every eighth assignment are verified. |
| A retry returns the original slot; a message that is refused for good is never stored; "settled" covers every descendant | Yes |
| Order per sender, failed handlers, failure replies, timers, dry runs, pauses, upgrades, retirement | Yes, against the model |
| Feeds give each result once and in order, from any gateway's cursor | Yes |
| No honest node is convicted; colluders are, and each displaced message gets one slot | Yes, but not how fast |
| Any majority reads deleted blocks; five disks may be lost at once; an empty node starts from a base; standbys replace four validators | Yes |
| A retired process's earlier states stay readable; local states and rows on disk change no answer | Yes |
| Membership changes, `add-lanes`, `backup` and `restore` work under load and lose nothing that they promise to keep | Yes |
| A damaged node repairs itself | After find 1 |
| Unavailable data is exit code 3, never a verdict | **No**: find 2 |

**Not checked:** the brief's scale, hot process and 20 million slots; real power loss and round trips; a `replication_factor` and tiers of three or five; accepted losses of segments;
lying storage nodes; colluders that withhold messages or sign false checkpoints; release upgrades; the Rust, TypeScript and Python interfaces, JavaScript guests and the explorer;
policy other than pauses; key transfers, rotations and address changes; limits, alerts and health texts. State roots are compared with each other and with `verify`, not computed.
Signatures of results are not verified, and a status 400 for a whole batch is retried, not judged.

## Finds

1. **Fixed:** [a node with deleted blocks never caught up after damage to its write-ahead log](../bugs/lost-cuts-block-node-with-deleted-blocks.md).
2. **[Fixed](../bugs/registry-reported-lost-before-recovery.md):** a whole-network restore keeps later changes from `network.registry`. In the first second after the start, `verify`, `results --follow` and `audit --follow` exited with 1:
   `the network's registry ends at version 4, and this program has version 9`, with the advice to rename that file. All nine records were kept, and later commands with the same file passed.
   `get_current_registry` took any shorter stored registry for a loss, also before the recovery had appended those records. It was seen in one of two runs. The scenario was not repeated after the fix.

## Earlier builds, and wrong guesses

| Build | Runs with a report | Slots | Other outcomes |
| --- | --- | --- | --- |
| `6c43a3e7` | 15, of which 9 passed | 244,806 | Four failed on errors of the test. In one an erased node was not ready within 60 s, and in one four feeds were not drained within 60 s, both at a load above 140 and still advancing. Three more had no report: find 1, an error of the model, and the time limit. |
| `008e45d9` | 4, of which 3 passed | 58,879 | One deleted no segment in time. Two more did not fit the time limit. One collusion had 43 false messages and 37 corrections. |

- After that run, the feed check became "no progress for 60 s, or 180 s in all". The longest drain on `2298443d` took 52 s, within the earlier limit.
- A repair of three lost segments once took 45 s, which suggested that peers' deletions slow it. With and without deletion, a node that lost its segments was ready after 12.5 s.
- The specification let a repeated deferred copy create an empty arrival queue, which could loop after a correction. The VM does not do that, so the text was corrected.
