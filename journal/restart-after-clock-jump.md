# A restart after a clock jump expired valid messages

An independent model tester of the core reported this. Only the title of the report survived, so its steps may have differed from these: all clocks run two hours fast,
a message is stored, and the storage tier restarts with corrected clocks. New messages are then refused as expired.

**Cause.** Each Raft log resumed from its own last block. The idle control lane, from which clients take the time, fell two hours behind the cuts, by whose time messages expire.

**Fix.** On each node, the last block of either log is a lower bound for the time of the other. No format changed.

**Test.** The simulator's `control_lane_keeps_the_time_of_the_data_lanes_in_a_restart_with_corrected_clocks`.

## With a replication factor

Another independent model tester showed the same refusal with a `replication_factor`, where data lanes have their own logs, which the fix had left out.
Now the last block of any log bounds the time of all logs of its node. Logs may share no node, so a leader whose last block is over 2 s ahead of its clock also sends
that time to the other logs' replicas once a second, in the new packet `BlockTime`. The test is `control_lane_keeps_that_time_under_a_replication_factor`.
