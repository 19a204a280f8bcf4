# A restart after a clock jump expired valid messages

An independent model tester of the core reported this. Only the title of the report survived, so its steps may have differed from these: all clocks run two hours fast,
a message is stored, and the storage tier restarts with corrected clocks. New messages are then refused as expired.

**Cause.** Each Raft log resumed from its own last block. The idle control lane, from which clients take the time, fell two hours behind the cuts, by whose time messages expire.

**Fix.** On each node, the last block of either log is a lower bound for the time of the other. No format changed.

**Test.** The simulator's `control_lane_keeps_the_time_of_the_data_lanes_in_a_restart_with_corrected_clocks`.

## With a replication factor

Another independent model tester showed the same refusal with a `replication_factor`, where data lanes have their own logs.

**Failed attempt.** The last block of any log was made a lower bound for the time of all logs. A model reviewer then set two of seven clocks a day fast. They were a majority of one lane,
and so moved the time of every lane. That needs only a minority of wrong clocks, whereas this bug needs a majority, so the change was undone.

**Fix.** The control lane had followed the jump too, and forgot it only because it was idle. Its leader now appends an empty block after 10 s without one, and its last block is a lower
bound for the time of each data lane. All storage nodes vote in it, so no minority moves another lane's time.

Each restart then still left a busy lane up to 10 s further ahead of the control lane. While its time is ahead, the control lane now gets a block every 0.5 s, and resumes that long after the last one (`restarts_put_no_busy_lane_further_ahead_of_the_control_lane`).

**Limits.** Wrong clocks that are a majority of only one data lane still put that lane ahead of its clients.

**Tests.** `control_lane_keeps_the_time_of_data_lanes_with_their_own_logs` and `control_lane_keeps_that_time_under_a_replication_factor`.

**Cost.** Up to 8,640 empty blocks a day, only with a `replication_factor`. A restart of such a network no longer undoes a jump of most clocks, even if it was idle.

## A step of the client's clock

Rust's `sign_message` cannot ask the network, and added the last measured offset to the wall clock. Its messages were refused until the next check. The offset is now relative to the time since boot, which includes a suspension and no step
(`message_signed_right_after_a_step_of_the_clock_is_assigned`). A virtual machine whose pause that clock misses is wrong until the next check instead: no local clock tells such a step from a false one.
