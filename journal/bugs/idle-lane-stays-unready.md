# A unit stayed unready after one engine failure

**Found by** the model that checked the weakened tests, in simulator seeds 2026 and 2027 with `--three-regions`. It was not reproduced on real nodes.

**How it showed.** Long after the fault, a compute unit still reported "execution engine failed" for a lane in which it had no seat.

**Cause.** The report lasts 3 s by the time of the lane's last round. A lane without a seat has no deadline, so that time stood still.

**Fix.** The end of the 3 s is a deadline of the lane.

**Test.** `unit_without_a_seat_is_ready_again_after_an_engine_failure`, which times out without the fix.

**Cost.** One more round after a failure.
