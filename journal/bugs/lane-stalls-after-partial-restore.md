# A restore was recorded twice, and a lane stayed without a leader

**Found by** a model developer, in one run of `cargo test --workspace` beside a second one.

**How it showed.** In `host_that_missed_a_restore_supplies_no_lane_to_its_waiting_replicas`, `storage-0` reported for 120 s that its lane 1 "has missed a restore of the whole
network". The run kept no node logs, and 48 more runs, 16 at a time, passed.

| Hypothesis | Verdict |
| --- | --- |
| The erased replica copied a prefix of the restored log, and then lost its leader | Wrong. The two restored replicas elect without it, and the erased host is no replica of lane 1. |
| The erased host's earlier poll answer raised the others' minimum log position | Wrong for the same reason. Such a replica also polls again after a second. |
| **The registry got a second `Restore` after lane 1 had continued** | Confirmed |

A script ran the test's steps on a release build and kept the logs: 360 runs, three at a time, at a load average of 5 to 44. One failed, with the same message:

| Second | Event |
| --- | --- |
| 45.601 | The control lane has a leader in epoch 1. Five of its six running members pass their gates within 4 ms, and the registry gets `Restore`. |
| 45.767 | `storage-1` ends its poll with a loss, and starts epoch 2. |
| 46.208 | All replicas of lane 1 have passed their gates in epoch 1. |
| 46.250 | `storage-1` leads the control lane, and records epoch 2. Lane 1 never elects again. |

**Cause.** A recovery is recorded as a `Restore` if all polled logs are from backups, and the registry has no later epoch than they have. The poll took that epoch from
each log's last block. Between the first block of epoch 1 and its certificate, every log is still marked as restored and already ends in epoch 1. A poll whose answers all
fall into those milliseconds sees backups of epoch 1. A second `Restore` follows, and a data log of epoch 1 that has passed its gate counts as one that missed it.
No data was lost. The host that had missed the restore played no part.

**Fix.** A poll answer carries the epoch that its log had when the node started. Using only the poller's own needs no new field, but fails if the poller restarts in that interval.
Exempting the data logs of a process that started from a backup was rejected: such a process can miss a true second restore.

**Test.** `blocks_of_the_first_recovery_do_not_count_as_a_later_backup` widens the interval with slow fsyncs. The test on real nodes is unchanged.
With the fix, 182 runs of the script passed, which is too few to show anything at that failure rate: the evidence is the deterministic test.
