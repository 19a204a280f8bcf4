# The loss of a busy committee delayed bids long after its return

**Found by** the benchmark, with `--rate 175000 --fault kill-committee --fault-at 12 --fault-duration 8`. The worst second took 4.7 to 12 s, and two runs were still at 3 s, 28 s after the return.

**Cause.** The dip in throughput switched speculation on, which kept the remaining units saturated. The busiest processes then starved in the run queue, and units loaded shards that no threshold needed, after scans that grew with the outage.

**Fix.** [The decision](../decisions/committee-loss.md#second-round-what-the-counters-showed) has each change, its gain, and what is still missed.

**Tests.** `joins.rs` of the compute crate, `saturated_unit_pauses_the_speculation_of_a_busy_lane_only`, `turn_of_a_busy_process_grows_with_the_ready_processes_of_its_owner` and `cursor_of_a_failed_member_is_scanned_only_if_it_can_outvote_more_work`.

**Cost.** A restarted unit is ready later under load, by up to 80 s in a saturated lane, and its committees have two working members until then. A substitute waits up to 200 ms for a silent member's answer.
One dishonest member can force the replay of 64 slots for each block between the honest members' cursors. Wire version 7 gains the request `ListShards` and a field of `Subscribe`.
